//! [`MemoryStore`]: an archive store for tests and simulation.

use std::collections::BTreeMap;
use std::ops::Bound::Included;
use std::sync::{Mutex, MutexGuard};

use zimra_protocol::{EntryVisitor, KeyValueStore, StoreError};

/// A [`KeyValueStore`] in memory.
#[derive(Debug, Default)]
pub struct MemoryStore(Mutex<BTreeMap<Vec<u8>, Vec<u8>>>);

impl MemoryStore {
    /// Returns the entries, for example to copy, roll back or corrupt them.
    pub fn lock_entries(&self) -> MutexGuard<'_, BTreeMap<Vec<u8>, Vec<u8>>> {
        self.0.lock().expect("no thread panics while it holds the entries")
    }
}

impl KeyValueStore for MemoryStore {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        Ok(self.lock_entries().get(key).cloned())
    }

    fn scan_range(
        &self,
        first: &[u8],
        last: &[u8],
        visit: &mut EntryVisitor<'_>,
    ) -> Result<(), StoreError> {
        for (key, value) in self.lock_entries().range::<[u8], _>((Included(first), Included(last)))
        {
            if visit(key, value).is_break() {
                break;
            }
        }
        Ok(())
    }

    fn write_batch(&self, entries: Vec<(Vec<u8>, Vec<u8>)>) -> Result<(), StoreError> {
        self.lock_entries().extend(entries);
        Ok(())
    }

    fn reset(&self) -> Result<(), StoreError> {
        self.lock_entries().clear();
        Ok(())
    }
}
