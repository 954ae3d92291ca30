//! [`RunningWrites`]: the writes that have passed their admission, and may yet commit.

use std::cell::RefCell;

use slab::Slab;
use zimra_protocol::{AccountKey, IdempotencyKey};

/// The write of each handler that this worker runs. Only the repeat of a refused write searches it.
#[derive(Default)]
pub(crate) struct RunningWrites(RefCell<Slab<(AccountKey, IdempotencyKey)>>);

impl RunningWrites {
    /// Marks the write of `account` with `key` as running until the result is dropped.
    pub(super) fn begin_write(&self, account: AccountKey, key: &IdempotencyKey) -> WriteGuard<'_> {
        WriteGuard { writes: self, index: self.0.borrow_mut().insert((account, key.clone())) }
    }

    pub(super) fn contains_write(&self, account: AccountKey, key: &IdempotencyKey) -> bool {
        self.0.borrow().iter().any(|(_, write)| write.0 == account && write.1 == *key)
    }
}

pub(super) struct WriteGuard<'a> {
    writes: &'a RunningWrites,
    index: usize,
}

impl Drop for WriteGuard<'_> {
    fn drop(&mut self) {
        self.writes.0.borrow_mut().remove(self.index);
    }
}
