//! [`Database`]: the open files of an archive store, a journal and sorted tables.
//!
//! A batch is synced in the journal before it enters the memtable, where reads see it. A journal
//! segment is deleted only after its batches are synced in a table.
//!
//! An empty value deletes its key. While an old tree exists it is stored as such, because a tombstone
//! would uncover that tree's value.

use std::ops::ControlFlow;
use std::path::Path;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use lsm_tree::{AbstractTree, AnyTree, Guard};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use zimra_protocol::EntryVisitor;

use super::error::Failure;
use super::old_tree::{BATCHES_PER_STEP, OldTree};
use super::tables::{self, LATEST};
use crate::directory::create_directory;
use crate::log::{SegmentLog, find_damaged_segment};
use crate::{Snapshot, StorageError};

pub(super) const TREE_DIRECTORY: &str = "tree";
/// A read visits fewer tables with a larger memtable, but every satellite keeps one in memory. So it
/// grows beyond `MIN_MEMTABLE_BYTES` only for `MEMTABLE_GROWTH_DURATION` after the last flush.
const MEMTABLE_BYTES: u64 = 1536 * 1024;
pub(super) const MIN_MEMTABLE_BYTES: u64 = MEMTABLE_BYTES / 4;
const MEMTABLE_GROWTH_DURATION: Duration = Duration::from_secs(20);
/// While the maintenance thread is busy with a long compaction, a write flushes at this size.
const MAX_MEMTABLE_BYTES: u64 = 32 * 1024 * 1024;
/// Writes are refused while this many flushes wait for a compaction. `lsm_tree` allows 255.
const MAX_UNCOMPACTED_RUN_COUNT: usize = 128;

/// The cache of values is emptied at this size.
const MAX_CACHED_VALUE_COUNT: usize = 16_384;

/// A compaction removes tombstones with their batch numbers, so a batch that deletes also writes this key.
pub(super) const NUMBER_KEY: &[u8] = &[0];

type ValueCache = FxHashMap<Vec<u8>, Option<Vec<u8>>>;

#[derive(Serialize, Deserialize)]
struct JournalBatch {
    /// Consecutive from 1. Of two values of a key, that with the higher number counts.
    number: u64,
    entries: Vec<(ByteBuf, ByteBuf)>,
}

struct Journal {
    log: SegmentLog,
    last_number: u64,
}

pub(super) struct Database {
    pub(super) tree: AnyTree,
    /// Has the keys that `tree` lacks. Reads visit it first, because keys move from it to `tree`.
    pub(super) old_tree: Option<OldTree>,
    journal: Mutex<Journal>,
    memtable_created_at: Mutex<Instant>,
    /// It ends with this opening, because the next one may find an earlier state.
    cached_values: Mutex<ValueCache>,
}

impl Database {
    pub(super) fn open(directory: &Path) -> Result<Self, Failure> {
        create_directory(directory)?;
        let old_tree = OldTree::open(directory)?;
        let tree = tables::open_tables(&directory.join(TREE_DIRECTORY), old_tree.is_some())?;
        let old_number = old_tree.as_ref().and_then(|old| old.tree.get_highest_persisted_seqno());
        let mut last_number = tree.get_highest_persisted_seqno().max(old_number).unwrap_or(0);
        let mut has_gap = false;
        let replay_batch = |_, batch: JournalBatch| {
            has_gap |= batch.number > last_number + 1;
            if batch.number == last_number + 1 {
                last_number = batch.number;
                insert_batch(&tree, &batch, old_tree.is_some());
            }
        };
        let (log, _) = SegmentLog::open(&directory.join("journal"), || false, replay_batch)?;
        if has_gap {
            return Err(Failure::Damage(format!("the journal lacks batch {}", last_number + 1)));
        }
        let journal = Mutex::new(Journal { log, last_number });
        let memtable_created_at = Mutex::new(Instant::now());
        Ok(Self { tree, old_tree, journal, memtable_created_at, cached_values: Mutex::default() })
    }

    /// Returns the old tree, if there is one, and then the current one.
    pub(super) fn list_trees(&self) -> Vec<&AnyTree> {
        self.old_tree.iter().map(|old| &old.tree).chain([&self.tree]).collect()
    }

    pub(super) fn get_value(&self, key: &[u8]) -> lsm_tree::Result<Option<Vec<u8>>> {
        let old_value = self.old_tree.as_ref().map_or(Ok(None), |old| old.tree.get(key, LATEST))?;
        Ok(self
            .tree
            .get(key, LATEST)?
            .or(old_value)
            .filter(|it| !it.is_empty())
            .map(|value| value.to_vec()))
    }

    pub(super) fn scan_range(
        &self,
        first: &[u8],
        last: &[u8],
        visit: &mut EntryVisitor<'_>,
    ) -> lsm_tree::Result<()> {
        let mut visit = |key: &[u8], value: &[u8]| match value {
            [] => ControlFlow::Continue(()),
            _ => visit(key, value),
        };
        let scan_tree =
            |tree: &AnyTree| tree.range(first..=last, LATEST, None).map(Guard::into_inner);
        let mut old_entries =
            self.old_tree.as_ref().map(|old| scan_tree(&old.tree)).into_iter().flatten();
        let mut old_entry = old_entries.next().transpose()?;
        for entry in scan_tree(&self.tree).map(Some).chain([None]) {
            let entry = entry.transpose()?;
            let next_key = entry.as_ref().map(|(key, _)| key);
            while let Some((key, value)) =
                old_entry.take_if(|(key, _)| next_key.is_none_or(|next| *key <= *next))
            {
                if Some(&key) != next_key && visit(&key, &value).is_break() {
                    return Ok(());
                }
                old_entry = old_entries.next().transpose()?;
            }
            if entry.is_some_and(|(key, value)| visit(&key, &value).is_break()) {
                break;
            }
        }
        Ok(())
    }

    pub(super) fn get_cached_value(&self, key: &[u8]) -> lsm_tree::Result<Option<Vec<u8>>> {
        let mut cached_values = self.lock_cached_values();
        if let Some(value) = cached_values.get(key) {
            return Ok(value.clone());
        }
        if cached_values.len() == MAX_CACHED_VALUE_COUNT {
            cached_values.clear();
        }
        let value = self.get_value(key)?;
        cached_values.insert(key.to_vec(), value.clone());
        Ok(value)
    }

    fn lock_cached_values(&self) -> MutexGuard<'_, ValueCache> {
        self.cached_values.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn lock_journal(&self) -> MutexGuard<'_, Journal> {
        self.journal.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(super) fn write_batch(
        &self,
        entries: Vec<(Vec<u8>, Vec<u8>)>,
        is_sync_failing: bool,
    ) -> Result<(), Failure> {
        if self.is_compaction_behind() {
            return Err(Failure::Temporary("compaction is too far behind".to_owned()));
        }
        if self.tree.active_memtable().size() > MAX_MEMTABLE_BYTES {
            self.flush_memtable()?;
        }
        self.append_batch(&mut self.lock_journal(), entries, is_sync_failing)
    }

    fn append_batch(
        &self,
        journal: &mut Journal,
        entries: Vec<(Vec<u8>, Vec<u8>)>,
        is_sync_failing: bool,
    ) -> Result<(), Failure> {
        // The tables could not record the number of an empty batch.
        if entries.is_empty() {
            return Ok(());
        }
        let entries = entries.into_iter().map(|(key, value)| (key.into(), value.into())).collect();
        let batch = JournalBatch { number: journal.last_number + 1, entries };
        journal.log.encode_batch(&batch);
        if is_sync_failing {
            journal.log.inject_sync_failure();
        }
        journal.log.write_batch(|| false)?;
        journal.last_number = batch.number;
        insert_batch(&self.tree, &batch, self.old_tree.is_some());
        let mut cached_values = self.lock_cached_values();
        for (key, value) in batch.entries {
            if let Some(cached_value) = cached_values.get_mut(key.as_slice()) {
                *cached_value = Some(value.into_vec()).filter(|it| !it.is_empty());
            }
        }
        Ok(())
    }

    /// Calls `link_markers`, and adds all batches to `snapshot`. Flushes, compactions and purges go on,
    /// so the files are linked in the order in which a batch passes through them.
    pub(super) fn link_files(
        &self,
        snapshot: &Snapshot,
        link_markers: impl FnOnce() -> Result<(), StorageError>,
    ) -> Result<(), StorageError> {
        let mut journal = self.lock_journal();
        link_markers()?;
        journal.log.link_segments(snapshot)?;
        self.list_trees().into_iter().try_for_each(|tree| tables::link_tables(tree, snapshot))
    }

    pub(super) fn is_compaction_behind(&self) -> bool {
        self.tree.l0_run_count() >= MAX_UNCOMPACTED_RUN_COUNT
    }

    pub(super) fn needs_flush(&self) -> bool {
        let is_young = self.lock_creation_time().elapsed() < MEMTABLE_GROWTH_DURATION;
        let limit_bytes = if is_young { MEMTABLE_BYTES } else { MIN_MEMTABLE_BYTES };
        self.tree.active_memtable().size() > limit_bytes
    }

    fn lock_creation_time(&self) -> MutexGuard<'_, Instant> {
        self.memtable_created_at.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Moves all batches from the journal to a table.
    pub(super) fn flush_memtable(&self) -> Result<(), Failure> {
        let flush_lock = self.tree.get_flush_lock();
        let end_segment = {
            let mut journal = self.lock_journal();
            self.tree.rotate_memtable();
            *self.lock_creation_time() = Instant::now();
            journal.log.seal_current();
            journal.log.get_current().number
        };
        self.tree.flush(&flush_lock, LATEST)?;
        Ok(self.lock_journal().log.start_deletion(end_segment)?)
    }

    /// Like [`Self::flush_memtable`], and waits until the journal's segments are deleted.
    pub(super) fn empty_journal(&self) -> Result<(), Failure> {
        self.flush_memtable()?;
        Ok(self.lock_journal().log.finish_deletion()?)
    }

    /// Verifies the journal's files. If one is damaged, replaces them with a table of the memtable,
    /// which has all of their batches, and returns true.
    pub(super) fn repair_journal(&self) -> Result<bool, Failure> {
        let journal = self.lock_journal();
        let (directory, segments) =
            (journal.log.get_directory().to_owned(), journal.log.list_segments());
        drop(journal);
        let damaged_segment = find_damaged_segment(&directory, &segments)?;
        // A segment that a flush has deleted meanwhile is not damaged.
        let is_damaged = damaged_segment >= Some(self.lock_journal().log.get_oldest_number());
        if is_damaged {
            create_directory(&directory)?;
            self.empty_journal()?;
        }
        Ok(is_damaged)
    }

    /// Copies about one table from the old tree. Returns whether more may remain.
    pub(super) fn copy_old_entries(&self) -> Result<bool, Failure> {
        let Some(old_tree) = &self.old_tree else { return Ok(false) };
        for _ in 0..BATCHES_PER_STEP {
            let mut journal = self.lock_journal();
            let write_batch = |entries| self.append_batch(&mut journal, entries, false);
            if !old_tree.copy_next_batch(&self.tree, write_batch)? {
                return Ok(false);
            }
        }
        self.empty_journal()?;
        old_tree.drop_copied_tables()?;
        Ok(true)
    }

    /// Leaves no value that was overwritten before this call in the journal or a current table.
    pub(super) fn purge_overwritten_values(&self) -> Result<(), Failure> {
        self.empty_journal()?;
        tables::rewrite_tables(&self.tree)
    }
}

impl Drop for Database {
    fn drop(&mut self) {
        // The next opening must not list a segment that then disappears. It deletes any that remain.
        let _ = self.lock_journal().log.finish_deletion();
    }
}

fn insert_batch(tree: &AnyTree, batch: &JournalBatch, has_old_tree: bool) {
    for (key, value) in &batch.entries {
        if value.is_empty() && !has_old_tree && key.as_slice() != NUMBER_KEY {
            tree.remove(key.as_slice(), batch.number);
            tree.insert(NUMBER_KEY, [], batch.number);
        } else {
            tree.insert(key.as_slice(), value.as_slice(), batch.number);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::archive::tables::{MAX_FLUSHED_BYTES, MAX_FLUSHED_TABLE_COUNT, compact_next_level};

    /// Writes at least `size_bytes` of new keys, which are spread over the whole key space.
    fn write_entries(database: &Database, size_bytes: u64) {
        let create_entry = |_| (rand::random::<[u8; 16]>().to_vec(), vec![1; 1024]);
        assert!(
            database.write_batch((0..size_bytes / 1024).map(create_entry).collect(), false).is_ok()
        );
    }

    #[test]
    fn memtable_that_fills_slowly_is_flushed_at_a_smaller_size() {
        let directory = tempfile::tempdir().unwrap();
        let database = Database::open(directory.path()).ok().unwrap();
        *database.lock_creation_time() -= MEMTABLE_GROWTH_DURATION;
        write_entries(&database, MIN_MEMTABLE_BYTES / 2);
        assert!(!database.needs_flush());
        write_entries(&database, MIN_MEMTABLE_BYTES / 2);
        assert!(database.needs_flush());
        assert!(database.flush_memtable().is_ok());
        write_entries(&database, MIN_MEMTABLE_BYTES);
        assert!(!database.needs_flush());
        write_entries(&database, MEMTABLE_BYTES - MIN_MEMTABLE_BYTES);
        assert!(database.needs_flush());
    }

    #[test]
    fn smaller_or_more_frequent_flushes_cause_no_more_compactions() {
        for (flush_bytes, min_age, expected_bytes) in [
            (MIN_MEMTABLE_BYTES, Duration::ZERO, MAX_FLUSHED_BYTES),
            (MEMTABLE_BYTES, Duration::ZERO, MAX_FLUSHED_BYTES),
            (MEMTABLE_BYTES, Duration::MAX, MAX_FLUSHED_TABLE_COUNT as u64 * MEMTABLE_BYTES),
        ] {
            let directory = tempfile::tempdir().unwrap();
            let database = Database::open(directory.path()).ok().unwrap();
            let flush_and_compact = || {
                write_entries(&database, flush_bytes);
                assert!(database.flush_memtable().is_ok());
                compact_next_level(&database.tree, min_age).ok().unwrap()
            };
            assert!(flush_and_compact(), "the first table moves to the last level");
            let flush_count = (1..=MAX_FLUSHED_TABLE_COUNT).find(|_| flush_and_compact()).unwrap();
            let flushed_bytes = flush_count as u64 * flush_bytes;
            assert!(flushed_bytes.abs_diff(expected_bytes) < flush_bytes, "{flush_count}");
        }
    }
}
