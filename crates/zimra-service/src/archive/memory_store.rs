//! [`MemoryStore`]: an archive store for tests and simulation.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::Included;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard};

use zimra_protocol::api::MediaPurpose;
use zimra_protocol::{
    CellId, EntryVisitor, KeyValueStore, MediaDirectory, MediaName, MediaStage, MediaStore,
    StoreError, WriteKind,
};

type FileRead = Result<Vec<u8>, StoreError>;

/// A [`KeyValueStore`] and [`MediaStore`] in memory. Files are entries of the kinds `F` and `P`, so
/// whatever copies, rolls back or damages the entries does the same to them.
#[derive(Debug, Default)]
pub struct MemoryStore {
    entries: Mutex<BTreeMap<Vec<u8>, Vec<u8>>>,
    failing_sync_count: AtomicU32,
    is_unreadable: AtomicBool,
    is_full: AtomicBool,
    /// By key, what a buffered read of a file returns until that is written again.
    cached_reads: Mutex<BTreeMap<Vec<u8>, FileRead>>,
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

    /// Makes the store refuse, or accept again, every write other than a removal.
    pub fn set_full(&self, is_full: bool) {
        self.is_full.store(is_full, Relaxed);
    }

    /// Makes buffered reads of the file with `key` return `result`, until it is written again. An error
    /// fails the reads from the disk too.
    pub fn inject_cached_read(&self, key: Vec<u8>, result: FileRead) {
        self.lock_cached_reads().insert(key, result);
    }

    fn lock_cached_reads(&self) -> MutexGuard<'_, BTreeMap<Vec<u8>, FileRead>> {
        self.cached_reads.lock().expect("no thread panics while it holds the cached reads")
    }

    fn read_range(&self, key: &[u8], range: Range<usize>, is_buffered: bool) -> FileRead {
        let cached = self.lock_cached_reads().get(key).cloned().transpose()?;
        let entries = self.lock_entries();
        let bytes = cached.as_ref().filter(|_| is_buffered).or(entries.get(key));
        let range = bytes.and_then(|bytes| bytes.get(range.start..range.end.min(bytes.len())));
        Ok(range.unwrap_or_default().to_vec())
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
        kind: WriteKind,
    ) -> Result<(), StoreError> {
        if self.is_full.load(Relaxed) {
            return Err(StoreError::Unavailable("an injected fault filled the disk".to_owned()));
        }
        self.write_removal(entries, kind)
    }

    fn write_removal(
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

fn build_file_key((cell, number): MediaDirectory, name: MediaName, stage: MediaStage) -> Vec<u8> {
    let mut key = super::PartitionId { cell, number }.build_file_key(name);
    key[1] = if stage == MediaStage::Complete { b'F' } else { b'P' };
    key
}

fn parse_file_key(key: &[u8]) -> Option<(MediaDirectory, MediaName)> {
    let read_number = |offset| Some(u32::from_be_bytes(*key.get(offset..)?.first_chunk()?));
    let purpose = *MediaPurpose::ALL.get(usize::from(*key.get(14)?))?;
    let name = MediaName { owner: read_number(10)?, purpose, sequence: read_number(15)? };
    Some(((CellId(read_number(2)?), read_number(6)?), name))
}

impl MemoryStore {
    fn list_all_files(&self) -> BTreeSet<(MediaDirectory, MediaName)> {
        let entries = self.lock_entries();
        entries.range(vec![1, b'F']..vec![1, b'Q']).filter_map(|it| parse_file_key(it.0)).collect()
    }
}

impl MediaStore for MemoryStore {
    fn read_file(
        &self,
        directory: MediaDirectory,
        name: MediaName,
        stage: MediaStage,
        range: Range<usize>,
    ) -> Result<Vec<u8>, StoreError> {
        self.read_range(&build_file_key(directory, name, stage), range, true)
    }

    fn read_file_from_disk(
        &self,
        directory: MediaDirectory,
        name: MediaName,
        stage: MediaStage,
        range: Range<usize>,
    ) -> Result<Vec<u8>, StoreError> {
        self.read_range(&build_file_key(directory, name, stage), range, false)
    }

    fn write_part(
        &self,
        directory: MediaDirectory,
        name: MediaName,
        offset: usize,
        part: &[u8],
    ) -> Result<(), StoreError> {
        let key = build_file_key(directory, name, MediaStage::Partial);
        let mut bytes = self.lock_entries().get(&key).cloned().unwrap_or_default();
        bytes.resize(bytes.len().max(offset + part.len()), 0);
        bytes[offset..][..part.len()].copy_from_slice(part);
        self.write_batch(vec![(key, bytes)], WriteKind::Update)
    }

    fn write_file(
        &self,
        directory: MediaDirectory,
        name: MediaName,
        bytes: &[u8],
    ) -> Result<(), StoreError> {
        let key = build_file_key(directory, name, MediaStage::Complete);
        self.lock_cached_reads().remove(&key);
        self.write_batch(vec![(key, bytes.to_vec())], WriteKind::Update)?;
        self.remove_file(directory, name, MediaStage::Partial)
    }

    fn remove_file(
        &self,
        directory: MediaDirectory,
        name: MediaName,
        stage: MediaStage,
    ) -> Result<(), StoreError> {
        self.lock_entries().remove(&build_file_key(directory, name, stage));
        Ok(())
    }

    fn list_directories(&self) -> Result<Vec<MediaDirectory>, StoreError> {
        let directories = BTreeSet::from_iter(self.list_all_files().into_iter().map(|it| it.0));
        Ok(Vec::from_iter(directories))
    }

    fn list_files(&self, directory: MediaDirectory) -> Result<Vec<MediaName>, StoreError> {
        let files = self.list_all_files().into_iter();
        Ok(files.filter(|file| file.0 == directory).map(|file| file.1).collect())
    }
}
