//! [`SendIntents`]: the sends to other cells that their senders' inboxes may not reflect yet.

use serde::{Deserialize, Serialize};
use zimra_protocol::{AccountKey, ConversationKey, IdempotencyKey};

use super::commands::{CloseIntent, ResolveIntent};
use super::delivery::merge_view;
use crate::checkpoint::checkpoint_fields;
use crate::{CellState, Effects, Table};

/// One execution of a send. A retry has another id, so that no execution closes another's intent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct IntentId {
    /// The sender.
    pub index: u32,
    /// A random number.
    pub nonce: u64,
}

/// What a holder needs to find a message in its conversation's home cell.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SendIntent {
    /// The conversation.
    pub conversation: ConversationKey,
    /// The key of the send.
    pub key: IdempotencyKey,
}

/// The open intents of one cell's accounts. Only versions up to 0.4.0 opened any.
#[derive(Default)]
pub struct SendIntents {
    intents: Table<IntentId, SendIntent>,
}

checkpoint_fields!(SendIntents { intents });

impl SendIntents {
    /// Returns an intent unless it is closed.
    pub fn get_intent(&self, id: IntentId) -> Option<&SendIntent> {
        self.intents.get(&id)
    }

    /// Lists all open intents.
    pub fn list_ids(&self) -> impl Iterator<Item = IntentId> {
        self.intents.iter().map(|(id, _)| *id)
    }

    /// Lists the open intents of the account `index`.
    pub fn list_account_intents(
        &self,
        index: u32,
    ) -> impl Iterator<Item = (&IntentId, &SendIntent)> {
        self.intents.range(IntentId { index, nonce: 0 }..=IntentId { index, nonce: u64::MAX })
    }

    pub(super) fn open_intent(&mut self, id: IntentId, intent: SendIntent) {
        self.intents.insert(id, intent);
    }
}

pub(super) fn close_intent(state: &mut CellState, command: CloseIntent, effects: &mut Effects) {
    state.send_intents.intents.remove(&command.id);
    if let Some(command) = command.merge {
        merge_view(state, command, &[], effects);
    }
}

pub(super) fn resolve_intent(
    state: &mut CellState,
    ResolveIntent(command): ResolveIntent,
    effects: &mut Effects,
) {
    let owner = AccountKey { cell: state.cell, index: command.id.index };
    let conversation = state.send_intents.get_intent(command.id).map(|it| it.conversation);
    close_intent(state, command, effects);
    if let Some(conversation) = conversation {
        state.messaging.inboxes.mark_row_changed(owner, conversation, effects);
    }
}
