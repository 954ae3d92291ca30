//! [`SyncProgress`]: tells a worker which of its log batches are durable.
//!
//! The log's thread stores the number and then reads whether it is awaited. The worker does the
//! opposite, so at least one of them sees that a turn is needed.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

#[derive(Default)]
pub(crate) struct SyncProgress {
    batch_number: AtomicU64,
    is_awaited: AtomicBool,
}

impl SyncProgress {
    /// Returns whether the worker needs a turn.
    pub(crate) fn record_sync(&self, batch_number: u64) -> bool {
        self.batch_number.store(batch_number, SeqCst);
        self.is_awaited.load(SeqCst)
    }

    /// Returns whether the worker, which has handled the syncs up to `handled_number`, needs a turn.
    pub(crate) fn set_awaited(&self, is_awaited: bool, handled_number: u64) -> bool {
        if self.is_awaited.load(SeqCst) != is_awaited {
            self.is_awaited.store(is_awaited, SeqCst);
        }
        is_awaited && self.get_batch_number() > handled_number
    }

    pub(crate) fn get_batch_number(&self) -> u64 {
        self.batch_number.load(SeqCst)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_awaited_sync_needs_a_turn_whichever_side_comes_first() {
        let progress = SyncProgress::default();
        assert!(!progress.record_sync(1));
        assert!(!progress.set_awaited(false, 0));
        assert!(progress.set_awaited(true, 0));
        assert!(!progress.set_awaited(true, 1));
        assert!(progress.record_sync(2));
    }
}
