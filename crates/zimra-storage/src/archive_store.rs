//! [`ArchiveStore`]: the archive's [`KeyValueStore`], in the LSM store fjall.

use std::io::ErrorKind;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::{fs, io};

use fjall::compaction::Leveled;
use fjall::config::PartitioningPolicy;
use fjall::{Database, Keyspace, KeyspaceCreateOptions, LsmError, PersistMode};
use zimra_protocol::{EntryVisitor, KeyValueStore, StoreError};

/// Most satellites are nearly idle, so the store relies on the operating system's page cache.
const BLOCK_CACHE_BYTES: u64 = 1024 * 1024;
/// An idle store keeps two memtables, since fjall frees a flushed one only when the next is full.
const MEMTABLE_BYTES: u64 = 768 * 1024;
/// Every fourth flush rewrites the first level, which holds four tables.
const TABLE_BYTES: u64 = 8 * 1024 * 1024;
/// The least value that fjall accepts. Journal files are sparse.
const MAX_JOURNAL_BYTES: u64 = 64 * 1024 * 1024;
const MAX_OPEN_FILES: usize = 64;

/// A satellite's archive shards. It opens no file and starts no thread until its first use.
pub struct ArchiveStore {
    directory: PathBuf,
    state: Mutex<State>,
}

enum State {
    Closed,
    Open(Handles),
    Corrupt(String),
}

#[derive(Clone)]
struct Handles {
    keyspace: Keyspace,
    database: Database,
}

impl ArchiveStore {
    /// Returns the store in `directory`, which is created on first use.
    pub fn new(directory: impl Into<PathBuf>) -> Self {
        Self { directory: directory.into(), state: Mutex::new(State::Closed) }
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn open_database(&self) -> fjall::Result<Handles> {
        let database = Database::builder(&self.directory)
            .worker_threads(1)
            .cache_size(BLOCK_CACHE_BYTES)
            .max_journaling_size(MAX_JOURNAL_BYTES)
            .max_cached_files(Some(MAX_OPEN_FILES))
            .open()?;
        // A whole table's filter or index exceeds the small cache, and would be read for every key.
        let create_options = || {
            KeyspaceCreateOptions::default()
                .max_memtable_size(MEMTABLE_BYTES)
                .compaction_strategy(Arc::new(
                    Leveled::default().with_table_target_size(TABLE_BYTES),
                ))
                .filter_block_partitioning_policy(PartitioningPolicy::all(true))
                .index_block_partitioning_policy(PartitioningPolicy::all(true))
        };
        Ok(Handles { keyspace: database.keyspace("archive", create_options)?, database })
    }

    fn run_operation<T>(
        &self,
        operation: impl FnOnce(Handles) -> fjall::Result<T>,
    ) -> Result<T, StoreError> {
        let handles = match &mut *self.lock_state() {
            State::Open(handles) => Ok(handles.clone()),
            State::Corrupt(detail) => return Err(StoreError::Corrupt(detail.clone())),
            closed => {
                self.open_database().inspect(|handles| *closed = State::Open(handles.clone()))
            }
        };
        handles.and_then(operation).map_err(|error| {
            let detail = format!("{}: {error}", self.directory.display());
            if is_corruption(&error) {
                *self.lock_state() = State::Corrupt(detail.clone());
                return StoreError::Corrupt(detail);
            }
            // After a failed write, fjall refuses all writes until it is opened again.
            *self.lock_state() = State::Closed;
            StoreError::Unavailable(detail)
        })
    }

    /// Keeps the files of the latest corrupt store beside the new one, for an operator to inspect.
    fn rename_corrupt_files(&self) -> io::Result<()> {
        if !self.directory.try_exists()? {
            return Ok(());
        }
        let destination = self.directory.with_extension("corrupt");
        if destination.try_exists()? {
            fs::remove_dir_all(&destination)?;
        }
        fs::rename(&self.directory, destination)
    }
}

fn is_corruption(error: &fjall::Error) -> bool {
    match error {
        fjall::Error::Io(error) | fjall::Error::Storage(LsmError::Io(error)) => {
            // A truncated or missing file, a corrupt offset, or an interrupted creation.
            matches!(
                error.kind(),
                ErrorKind::UnexpectedEof
                    | ErrorKind::InvalidData
                    | ErrorKind::InvalidInput
                    | ErrorKind::NotFound
                    | ErrorKind::AlreadyExists
            )
        }
        fjall::Error::Poisoned | fjall::Error::Locked => false,
        _ => true,
    }
}

impl KeyValueStore for ArchiveStore {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        self.run_operation(|handles| Ok(handles.keyspace.get(key)?.map(|value| value.to_vec())))
    }

    fn scan_range(
        &self,
        first: &[u8],
        last: &[u8],
        visit: &mut EntryVisitor<'_>,
    ) -> Result<(), StoreError> {
        self.run_operation(|handles| {
            for entry in handles.keyspace.range(first..=last) {
                let (key, value) = entry.into_inner()?;
                if visit(&key, &value).is_break() {
                    break;
                }
            }
            Ok(())
        })
    }

    fn write_batch(&self, entries: Vec<(Vec<u8>, Vec<u8>)>) -> Result<(), StoreError> {
        self.run_operation(|handles| {
            let mut batch = handles.database.batch().durability(Some(PersistMode::SyncData));
            for (key, value) in entries {
                batch.insert(&handles.keyspace, key, value);
            }
            batch.commit()
        })
    }

    /// Does nothing unless the store is corrupt, so that two reports of one fault reset it once.
    fn reset(&self) -> Result<(), StoreError> {
        let mut state = self.lock_state();
        if let State::Corrupt(_) = *state {
            self.rename_corrupt_files().map_err(|error| {
                StoreError::Unavailable(format!(
                    "cannot rename {}: {error}",
                    self.directory.display()
                ))
            })?;
            *state = State::Closed;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::ops::ControlFlow;

    use super::*;

    fn build_entry(key: &str, value: &str) -> (Vec<u8>, Vec<u8>) {
        (key.into(), value.into())
    }

    #[test]
    fn store_opens_lazily_and_keeps_entries_across_restarts() {
        let parent = tempfile::tempdir().unwrap();
        let directory = parent.path().join("archive");
        let store = ArchiveStore::new(&directory);
        assert!(!directory.exists());
        let entries = ["a", "b", "c", "d"].map(|key| build_entry(key, &key.repeat(3)));
        store.write_batch(entries.to_vec()).unwrap();
        drop(store);

        let store = ArchiveStore::new(&directory);
        assert_eq!(store.get(b"d"), Ok(Some(b"ddd".to_vec())));
        assert_eq!(store.get(b"e"), Ok(None));
        let mut scanned = Vec::new();
        let mut collect_entry = |key: &[u8], value: &[u8]| {
            scanned.push((key.to_vec(), value.to_vec()));
            ControlFlow::Continue(())
        };
        store.scan_range(b"b", b"c", &mut collect_entry).unwrap();
        assert_eq!(scanned, entries[1..3]);
    }

    #[test]
    fn corrupt_store_is_refused_until_it_is_reset_once() {
        let parent = tempfile::tempdir().unwrap();
        let directory = parent.path().join("archive");
        ArchiveStore::new(&directory).write_batch(vec![build_entry("key", "original")]).unwrap();
        let journal_path = directory.join("0.jnl");
        let mut journal = fs::read(&journal_path).unwrap();
        let offset = journal.windows(8).position(|bytes| bytes == b"original").unwrap();
        journal[offset] ^= 1;
        journal.truncate(4096);
        fs::write(&journal_path, journal).unwrap();

        let store = ArchiveStore::new(&directory);
        assert!(matches!(store.get(b"key"), Err(StoreError::Corrupt(_))));
        store.reset().unwrap();
        assert_eq!(store.get(b"key"), Ok(None));
        assert!(parent.path().join("archive.corrupt/0.jnl").exists());
        store.write_batch(vec![build_entry("key", "repaired")]).unwrap();
        store.reset().unwrap();
        assert_eq!(store.get(b"key"), Ok(Some(b"repaired".to_vec())));
    }

    #[test]
    fn corrupt_store_is_reset_even_if_its_directory_was_deleted() {
        let parent = tempfile::tempdir().unwrap();
        let store = ArchiveStore::new(parent.path().join("archive"));
        *store.lock_state() = State::Corrupt("a table file is missing".to_owned());
        assert_eq!(store.reset(), Ok(()));
        assert_eq!(store.get(b"key"), Ok(None));
    }
}
