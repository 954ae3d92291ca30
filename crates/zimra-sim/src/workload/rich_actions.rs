//! Quotes, edits, reactions and shared positions, and what the final reads must show of them.

use std::collections::{BTreeMap, BTreeSet};

use zimra_protocol::api::{
    AccountRequest, Conversation, ConversationKind, ConversationRequest, Message, MessageContent,
    Operation, PositionUpdate, PostRequest, SendOptions,
};
use zimra_protocol::{AccountId, ConversationId};

use super::Session;
use super::read_back::check_equal;

/// What the accounts have asked to share.
#[derive(Default)]
pub(super) struct SharedPositions {
    /// The highest delivery and read positions that were sent, and then those that were acknowledged.
    bounds: BTreeMap<(AccountId, ConversationId), [[u64; 2]; 2]>,
    private_readers: BTreeSet<AccountId>,
    /// Each account that may have blocked another, with that one.
    blocks: BTreeSet<(AccountId, AccountId)>,
}

impl Session {
    /// Precedes the account's actions.
    pub(super) async fn choose_settings(&self) -> Result<(), String> {
        let simulation = &self.device.simulation;
        if simulation.parameters.has_rich_actions && simulation.random.draw_bool(0.3) {
            let request = AccountRequest::UpdateSettings {
                share_read_position: Some(false),
                conversations_from: None,
            };
            self.device.execute_operation(request).await.map_err(|error| error.to_string())?;
            simulation
                .workload
                .shared_positions
                .borrow_mut()
                .private_readers
                .insert(self.user.account_id);
        }
        Ok(())
    }

    /// Returns `None` if the account lacks the conversation or message.
    pub(super) fn build_rich_request(&self) -> Option<ConversationRequest> {
        let random = &self.device.simulation.random;
        let conversations = Vec::from_iter(self.user.conversations.borrow().clone());
        let (conversation_id, last_sequence) = random.try_choose_item(&conversations)?;
        let choose_sequence = |last: u64| last.saturating_sub(random.draw_number(0..4));
        let sequence = choose_sequence(last_sequence);
        Some(match random.draw_number(0..4) {
            0 => {
                let options = SendOptions {
                    reply_to_sequence: Some(sequence).filter(|&it| it > 0 && random.draw_bool(0.5)),
                    read_sequence: random.draw_bool(0.7).then(|| choose_sequence(last_sequence)),
                    ..SendOptions::default()
                };
                let (text, options) = (self.generate_text(), options.into_field());
                ConversationRequest::SendMessage { conversation_id, text, options }
            }
            1 => {
                let (conversation_id, sequence) =
                    random.try_choose_item(&self.user.messages.borrow())?;
                ConversationRequest::EditMessage {
                    conversation_id,
                    sequence,
                    text: self.generate_text(),
                }
            }
            2 => {
                let emoji = random.choose_item(&[Some("👍"), Some("🎉"), None]).map(str::to_owned);
                ConversationRequest::SetReaction { conversation_id, sequence, emoji }
            }
            _ => {
                let items = random.choose_subset(&conversations, 0.5).into_iter().map(
                    |(conversation_id, last)| {
                        let [delivered_sequence, read_sequence] = [last; 2].map(choose_sequence);
                        PositionUpdate { conversation_id, delivered_sequence, read_sequence }
                    },
                );
                ConversationRequest::SetPositions { items: items.collect() }
            }
        })
    }

    /// Records what `operation` shares, before it is sent and again once it `is_acknowledged`.
    pub(super) fn record_positions(&self, operation: &Operation, is_acknowledged: bool) {
        let (mut shared, account) =
            (self.device.simulation.workload.shared_positions.borrow_mut(), self.user.account_id);
        match operation {
            Operation::Conversation(ConversationRequest::SetPositions { items }) => {
                let is_private = shared.private_readers.contains(&account);
                for &PositionUpdate { conversation_id, delivered_sequence, read_sequence } in items
                {
                    let bounds = shared.bounds.entry((account, conversation_id)).or_default();
                    let [delivered, read] = &mut bounds[usize::from(is_acknowledged)];
                    *delivered = delivered_sequence.max(read_sequence).max(*delivered);
                    *read = if is_private { 0 } else { read_sequence.max(*read) };
                }
            }
            &Operation::Post(PostRequest::SetBlocked { account_id, is_blocked: true }) => {
                shared.blocks.insert((account, account_id));
            }
            _ => {}
        }
    }

    /// Returns whether this account and `other` may ever have had a block between them.
    pub(super) fn may_have_block(&self, other: AccountId) -> bool {
        let (shared, account) =
            (self.device.simulation.workload.shared_positions.borrow(), self.user.account_id);
        [(account, other), (other, account)].iter().any(|pair| shared.blocks.contains(pair))
    }

    /// Compares `row` with the `history` of its conversation, and with what its peer has shared.
    /// `unblocked_records` are those of the senders that have no block with this user, as each has read its own.
    pub(super) fn check_final_row(
        &self,
        row: &Conversation,
        history: &[Message],
        unblocked_records: &BTreeMap<u64, &Message>,
    ) -> Result<(), String> {
        let account = self.user.account_id;
        let is_message = |it: &Message| matches!(it.content, MessageContent::Text(_));
        let unread = history.iter().filter(|it| {
            it.sequence > row.read_sequence
                && it.sender_id != account
                && is_message(it)
                && !it.is_withheld()
        });
        check_equal("unread_count", row.unread_count, unread.count() as u64)?;

        let mut expected = Vec::<Message>::new();
        for (index, record) in history.iter().enumerate() {
            // A member that has returned also sees the annotations of its absence.
            let absence_start =
                history[..index].last().map_or(record.sequence, |it| it.sequence + 1);
            let absent = unblocked_records.range(absence_start..record.sequence).map(|(_, it)| *it);
            for annotation in absent.chain([record]) {
                expected.iter_mut().for_each(|it| it.apply_annotation(annotation));
            }
            expected.push(remove_annotations(record.clone(), true));
        }
        for (message, expected) in history.iter().zip(&expected) {
            check_equal("a message with its annotations", message, expected)?;
            if let MessageContent::Edit { target_sequence, ref text } = message.content {
                let target = history.iter().find(|it| it.sequence == target_sequence);
                if target.is_none() {
                    let edit = (text.as_str(), message.is_withheld());
                    check_equal("the edit of a message that is not readable", edit, ("", true))?;
                }
                check_equal(
                    "the deleted target of an edit",
                    target.filter(|it| !is_message(it)),
                    None,
                )?;
            }
        }
        let is_shown = |it: &Message| {
            it.content.get_target().is_none() && it.content != MessageContent::DeletedAnnotation
        };
        let last_message =
            expected.into_iter().rfind(is_shown).map(|it| remove_annotations(it, false));
        check_equal("last_message", &row.last_message, &last_message)?;

        let ConversationKind::Direct { peer } = &row.kind else { return Ok(()) };
        let shared = self.device.simulation.workload.shared_positions.borrow();
        let [sent, acknowledged] =
            shared.bounds.get(&(peer.account_id, row.conversation_id)).copied().unwrap_or_default();
        let lowest = if self.may_have_block(peer.account_id) { [0; 2] } else { acknowledged };
        let positions = [row.peer_positions.delivered_sequence, row.peer_positions.read_sequence];
        let nearest = [0, 1].map(|index| positions[index].clamp(lowest[index], sent[index]));
        check_equal("the peer's positions", positions, nearest)
    }
}

/// Removes the reactions of `message`, and with `includes_edit` its edit.
fn remove_annotations(mut message: Message, includes_edit: bool) -> Message {
    if let Some(details) = &mut message.details {
        details.reactions.clear();
        details.edit.take_if(|_| includes_edit);
    }
    message.details.take_if(|it| **it == Default::default());
    message
}
