//! The contract between the archive and the ordered store that holds it on disk.

use std::ops::ControlFlow;

use crate::Timestamp;

/// A failed operation of a [`KeyValueStore`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    /// The store's files are corrupt, and it stays unusable until [`KeyValueStore::reset`].
    #[error("the store is corrupt: {0}")]
    Corrupt(String),
    /// The operation failed, for example on a full disk, and may succeed later.
    #[error("the store is unavailable: {0}")]
    Unavailable(String),
}

/// What a write does to the values that it overwrites.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteKind {
    /// They may stay in the store's files.
    Update,
    /// They hold deleted text, which must leave the store's files within its time limit.
    Erasure,
    /// Like [`Self::Erasure`], with a limit that has run since this wall time.
    ErasureSince(Timestamp),
}

/// Receives the key and value of each entry of a range, and may end the scan.
pub type EntryVisitor<'a> = dyn FnMut(&[u8], &[u8]) -> ControlFlow<()> + 'a;

/// A durable map from bytes to bytes, in lexicographic key order. Every method blocks.
pub trait KeyValueStore: Send + Sync {
    /// Returns the value of `key`.
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError>;

    /// Like [`Self::get`], for a small value that is read often. The store may keep it in memory.
    fn get_cached(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        self.get(key)
    }

    /// Visits the entries whose keys are in `first..=last`, in ascending order.
    fn scan_range(
        &self,
        first: &[u8],
        last: &[u8],
        visit: &mut EntryVisitor<'_>,
    ) -> Result<(), StoreError>;

    /// Writes all `entries`, whose keys are distinct, atomically, and returns once they are synced.
    /// After a failure, they may still appear later, but only once they are synced. An empty value
    /// deletes its key.
    fn write_batch(
        &self,
        entries: Vec<(Vec<u8>, Vec<u8>)>,
        kind: WriteKind,
    ) -> Result<(), StoreError>;

    /// Like [`Self::write_batch`] for `entries` that add no content, so that a full disk accepts them too.
    fn write_removal(
        &self,
        entries: Vec<(Vec<u8>, Vec<u8>)>,
        kind: WriteKind,
    ) -> Result<(), StoreError> {
        self.write_batch(entries, kind)
    }

    /// Returns whether the store has found damage, for example in the background, and waits for
    /// [`Self::reset`]. Unlike the other methods, it never blocks.
    fn is_corrupt(&self) -> bool {
        false
    }

    /// Replaces a corrupt store with an empty one.
    fn reset(&self) -> Result<(), StoreError>;
}
