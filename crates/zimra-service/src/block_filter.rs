//! Removes from a reply what a block keeps from its reader.
//!
//! The reader's cell stores the blocks in both directions before they are acknowledged. It is asked
//! after the read, so nothing that was written after a block passes.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use zimra_protocol::api::{
    AccountSummary, Conversation, ConversationKind, Message, MessageContent, Response,
};
use zimra_protocol::{AccountId, AccountKey, ConversationId, ConversationKey, Error};
use zimra_social::CellState;

use crate::Service;

/// Asks the cell of an account for its blocks with each of some others.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindBlocks(pub(crate) AccountKey, pub(crate) Vec<AccountKey>);

/// The sender of the title of each group in a reply.
pub(crate) type TitleSenders = Vec<(ConversationId, AccountKey)>;

/// The blocks between a reader and another account.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BlockPair {
    pub(crate) is_blocking: bool,
    is_blocked_by: bool,
    /// Whether a group withholds the text of the other account.
    is_withheld: bool,
}

impl BlockPair {
    fn from_state(state: &CellState, reader: AccountKey, other: AccountKey) -> Self {
        Self {
            is_blocking: state.publishing.is_blocking(reader.index, other),
            is_blocked_by: state.publishing.blocks.is_blocked_by(reader.index, other),
            is_withheld: state.publishing.blocks.is_withheld(reader.index, other),
        }
    }

    pub(crate) fn has_block(self) -> bool {
        self.is_blocking || self.is_blocked_by
    }
}

pub(crate) fn find_blocks(
    service: &Service,
    FindBlocks(reader, others): &FindBlocks,
) -> Result<Vec<BlockPair>, Error> {
    let state = service.host.read_cell(reader.cell)?;
    Ok(others.iter().map(|&other| BlockPair::from_state(&state, *reader, other)).collect())
}

impl Service {
    /// Returns whether either of the two accounts blocks the other.
    pub(crate) async fn has_block(
        &self,
        reader: AccountKey,
        other: AccountKey,
    ) -> Result<bool, Error> {
        let pairs = self.call_cell(reader.cell, FindBlocks(reader, vec![other])).await?;
        Ok(pairs.into_iter().any(BlockPair::has_block))
    }

    /// Returns `response` as `reader` may see it. For a reader without blocks, that takes one lookup.
    pub(crate) async fn apply_blocks(
        &self,
        reader: AccountKey,
        response: Response,
    ) -> Result<Response, Error> {
        self.apply_blocks_with_titles(reader, response, &TitleSenders::new()).await
    }

    /// Like [`Self::apply_blocks`], for a `response` with conversations.
    pub(crate) async fn apply_blocks_with_titles(
        &self,
        reader: AccountKey,
        mut response: Response,
        title_senders: &TitleSenders,
    ) -> Result<Response, Error> {
        if self
            .host
            .read_cell(reader.cell)
            .is_ok_and(|it| !it.publishing.blocks.has_any(reader.index))
        {
            return Ok(response);
        }
        let mut keys = BTreeMap::new();
        let collect_key = &mut |id| {
            keys.extend(self.shared.cipher.decrypt_account(id).map(|key| (id, key)));
            BlockPair::default()
        };
        Filter { service: self, get_blocks: collect_key, title_senders }
            .filter_response(&mut response);
        let pairs = self
            .call_cell(reader.cell, FindBlocks(reader, keys.values().copied().collect()))
            .await?;
        let pairs = BTreeMap::from_iter(keys.into_keys().zip(pairs));
        let get_blocks = &mut |id| pairs.get(&id).copied().unwrap_or_default();
        Filter { service: self, get_blocks, title_senders }.filter_response(&mut response);
        Ok(response)
    }

    /// Like [`Self::apply_blocks`], for the message of an event. `state` is that of the reader's cell.
    pub(crate) fn apply_blocks_to_event(
        &self,
        state: &CellState,
        reader: AccountKey,
        message: &mut Message,
    ) {
        if state.publishing.blocks.has_any(reader.index) {
            let get_blocks = &mut |id| {
                let other = self.shared.cipher.decrypt_account(id);
                other.map(|it| BlockPair::from_state(state, reader, it)).unwrap_or_default()
            };
            Filter { service: self, get_blocks, title_senders: &TitleSenders::new() }
                .filter_message(message);
        }
    }
}

struct Filter<'a> {
    service: &'a Service,
    get_blocks: &'a mut dyn FnMut(AccountId) -> BlockPair,
    title_senders: &'a TitleSenders,
}

impl Filter<'_> {
    fn filter_response(&mut self, response: &mut Response) {
        match response {
            Response::Profile(profile) => {
                let has_block = self.filter_names(&mut profile.account);
                if has_block {
                    (profile.bio, profile.avatar) = (String::new(), None);
                }
            }
            Response::Accounts(page) => {
                page.items.iter_mut().for_each(|it| _ = self.filter_names(it))
            }
            Response::Conversation(conversation) => self.filter_conversation(conversation),
            Response::Conversations(page) => {
                page.items.iter_mut().for_each(|it| self.filter_conversation(it))
            }
            Response::Messages { items, .. } => {
                items.iter_mut().for_each(|it| self.filter_message(it))
            }
            _ => {}
        }
    }

    /// Leaves only the handle, which never changes. Returns whether there is a block.
    fn filter_names(&mut self, account: &mut AccountSummary) -> bool {
        let has_block = (self.get_blocks)(account.account_id).has_block();
        if has_block {
            account.display_name.clone_from(&account.handle);
        }
        has_block
    }

    fn filter_conversation(&mut self, conversation: &mut Conversation) {
        if let ConversationKind::Direct { peer } = &mut conversation.kind {
            self.filter_names(peer);
        }
        if let ConversationKind::Group { title } = &mut conversation.kind
            && let Some(&(_, sender)) =
                self.title_senders.iter().find(|it| it.0 == conversation.conversation_id)
            && (self.get_blocks)(self.service.shared.cipher.encrypt_account(sender)).is_withheld
        {
            *title = Default::default();
        }
        for member in conversation.members.iter_mut().flatten() {
            self.filter_names(&mut member.account);
        }
        conversation.last_message.iter_mut().for_each(|it| self.filter_message(it));
    }

    /// A direct conversation refuses records during a block. A group accepts them for its other
    /// members, so each of the two accounts gets those of the other with their numbers and without their content.
    fn filter_message(&mut self, message: &mut Message) {
        let conversation = self.service.shared.cipher.decrypt_conversation(message.conversation_id);
        if !matches!(conversation, Some(ConversationKey::Group { .. })) {
            return;
        }
        if let Some(details) = &mut message.details {
            details.reactions.retain(|it| !(self.get_blocks)(it.account_id).is_withheld);
        }
        message.details.take_if(|it| **it == Default::default());
        if !(self.get_blocks)(message.sender_id).is_withheld {
            return;
        }
        match &mut message.content {
            MessageContent::Text(text)
            | MessageContent::Edit { text, .. }
            | MessageContent::TitleChanged(text) => text.clear(),
            MessageContent::Reaction { emoji, .. } => *emoji = None,
            _ => return,
        }
        let details = message.details.get_or_insert_default();
        (details.attachments, details.edit, details.is_withheld) = (Vec::new(), None, true);
    }
}
