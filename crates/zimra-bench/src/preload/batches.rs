//! [`BatchBuilder`]: collects one cell's items into import batches of a bounded size.

use std::mem;

use zimra_protocol::import::{ImportBatch, ImportedAccount, ImportedConversation, ImportedPreview};
use zimra_protocol::{AccountKey, Timestamp, codec};

use crate::population::Conversation;

pub(super) const MAX_BATCH_BYTES: usize = 256 * 1024;
const MESSAGES_PER_ITEM: usize = 256;

pub(crate) struct BatchBuilder {
    full_batches: Vec<ImportBatch>,
    batch: ImportBatch,
    batch_bytes: usize,
}

impl BatchBuilder {
    pub(crate) fn new(created_at: Timestamp) -> Self {
        let batch = ImportBatch { created_at, ..ImportBatch::default() };
        Self { full_batches: Vec::new(), batch, batch_bytes: 0 }
    }

    pub(crate) fn push_account(&mut self, account: ImportedAccount) {
        self.reserve_bytes(codec::measure_size(&account));
        self.batch.accounts.push(account);
    }

    pub(super) fn push_preview(&mut self, preview: ImportedPreview) {
        self.reserve_bytes(codec::measure_size(&preview));
        self.batch.previews.push(preview);
    }

    pub(super) fn push_peer_handle(&mut self, peer: AccountKey, handle: String) {
        self.reserve_bytes(codec::measure_size(&(peer, &handle)));
        self.batch.peer_handles.push((peer, handle));
    }

    /// Adds `conversation`, with the sender and text of each of its `messages`.
    pub(crate) fn push_conversation(
        &mut self,
        conversation: &Conversation,
        messages: impl Iterator<Item = (AccountKey, String)>,
    ) {
        let mut remaining = messages.peekable();
        for first_sequence in (1..).step_by(MESSAGES_PER_ITEM) {
            let Conversation { key, members } = conversation.clone();
            let messages = remaining.by_ref().take(MESSAGES_PER_ITEM).collect();
            let item = ImportedConversation { key, members, first_sequence, messages };
            self.reserve_bytes(codec::measure_size(&item));
            self.batch.conversations.push(item);
            if remaining.peek().is_none() {
                break;
            }
        }
    }

    /// Returns the batches, in the order in which they must be imported.
    pub(crate) fn into_batches(mut self) -> Vec<ImportBatch> {
        self.full_batches.push(self.batch);
        self.full_batches
    }

    fn reserve_bytes(&mut self, item_bytes: usize) {
        if self.batch_bytes > 0 && self.batch_bytes + item_bytes > MAX_BATCH_BYTES {
            let empty = ImportBatch { created_at: self.batch.created_at, ..ImportBatch::default() };
            self.full_batches.push(mem::replace(&mut self.batch, empty));
            self.batch_bytes = 0;
        }
        self.batch_bytes += item_bytes;
    }
}
