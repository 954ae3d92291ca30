//! [`MemoryStore`]: an archive store for tests and simulation.

use std::collections::BTreeMap;
use std::ops::Bound::Included;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard};

use zimra_protocol::{EntryVisitor, KeyValueStore, StoreError, WriteKind};

/// A [`KeyValueStore`] in memory.
#[derive(Debug, Default)]
pub struct MemoryStore {
    entries: Mutex<BTreeMap<Vec<u8>, Vec<u8>>>,
    failing_sync_count: AtomicU32,
    is_unreadable: AtomicBool,
}

impl MemoryStore {
    /// Returns the entries, for example to copy, roll back or corrupt them.
    pub fn lock_entries(&self) -> MutexGuard<'_, BTreeMap<Vec<u8>, Vec<u8>>> {
        self.entries.lock().expect("no thread panics while it holds the entries")
    }

    /// Makes the syncs of the next `count` batches fail.
    pub fn inject_sync_failures(&self, count: u32) {
        self.failing_sync_count.store(count, Relaxed);
    }

    /// Loses all entries, and makes every read fail until the store is reset.
    pub fn inject_read_failure(&self) {
        self.lock_entries().clear();
        self.is_unreadable.store(true, Relaxed);
    }

    fn check_readable(&self) -> Result<(), StoreError> {
        if self.is_unreadable.load(Relaxed) {
            return Err(StoreError::Corrupt("an injected fault failed a read".to_owned()));
        }
        Ok(())
    }
}

impl KeyValueStore for MemoryStore {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        self.check_readable()?;
        Ok(self.lock_entries().get(key).cloned())
    }

    fn scan_range(
        &self,
        first: &[u8],
        last: &[u8],
        visit: &mut EntryVisitor<'_>,
    ) -> Result<(), StoreError> {
        self.check_readable()?;
        for (key, value) in self.lock_entries().range::<[u8], _>((Included(first), Included(last)))
        {
            if visit(key, value).is_break() {
                break;
            }
        }
        Ok(())
    }

    fn write_batch(
        &self,
        entries: Vec<(Vec<u8>, Vec<u8>)>,
        _: WriteKind,
    ) -> Result<(), StoreError> {
        if self.failing_sync_count.fetch_update(Relaxed, Relaxed, |it| it.checked_sub(1)).is_ok() {
            return Err(StoreError::Unavailable("an injected fault failed a sync".to_owned()));
        }
        let mut stored = self.lock_entries();
        for (key, value) in entries {
            if value.is_empty() {
                stored.remove(&key)
            } else {
                stored.insert(key, value)
            };
        }
        Ok(())
    }

    fn is_corrupt(&self) -> bool {
        self.is_unreadable.load(Relaxed)
    }

    fn reset(&self) -> Result<(), StoreError> {
        if self.is_unreadable.swap(false, Relaxed) {
            self.lock_entries().clear();
        }
        Ok(())
    }
}
