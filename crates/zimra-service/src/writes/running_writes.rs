//! [`RunningWrites`]: the writes that have passed the check for a suspension, and may yet commit.

use std::cell::RefCell;

use rustc_hash::FxHashMap;
use zimra_protocol::{AccountKey, IdempotencyKey};

type WriteId = (AccountKey, IdempotencyKey);

/// The number of handlers that this worker runs for each write.
#[derive(Default)]
pub(crate) struct RunningWrites(RefCell<FxHashMap<WriteId, usize>>);

impl RunningWrites {
    /// Marks the write of `account` with `key` as running until the result is dropped.
    pub(super) fn begin_write(&self, account: AccountKey, key: &IdempotencyKey) -> WriteGuard<'_> {
        let id = (account, key.clone());
        *self.0.borrow_mut().entry(id.clone()).or_default() += 1;
        WriteGuard { writes: self, id }
    }

    pub(super) fn contains_write(&self, account: AccountKey, key: &IdempotencyKey) -> bool {
        self.0.borrow().contains_key(&(account, key.clone()))
    }
}

pub(super) struct WriteGuard<'a> {
    writes: &'a RunningWrites,
    id: WriteId,
}

impl Drop for WriteGuard<'_> {
    fn drop(&mut self) {
        let mut counts = self.writes.0.borrow_mut();
        if let Some((id, count @ 2..)) = counts.remove_entry(&self.id) {
            counts.insert(id, count - 1);
        }
    }
}
