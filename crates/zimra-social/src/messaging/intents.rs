//! [`SendIntents`]: the sends to other cells that their senders' inboxes may not reflect yet.

use serde::{Deserialize, Serialize};
use zimra_protocol::{ConversationKey, IdempotencyKey};

use crate::Table;
use crate::checkpoint::checkpoint_fields;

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

/// The open intents of one cell's accounts. It holds about as many as there are sends in flight.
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
        #[cfg(feature = "defects")]
        if crate::defects::is_enabled(crate::defects::Defect::DropSendIntent) {
            return;
        }
        self.intents.insert(id, intent);
    }

    pub(super) fn close_intent(&mut self, id: IntentId) {
        self.intents.remove(&id);
    }
}
