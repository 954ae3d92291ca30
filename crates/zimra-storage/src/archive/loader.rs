//! [`ArchiveLoader`]: writes the archive store of a satellite that has never run.
//!
//! It writes each entry once, but leaves the shape that slow writes leave: compacted tables,
//! flushed tables that await a compaction, and a journal with the memtable's entries. The first
//! flush and compaction are therefore due as early as in a store that has grown to that size.

use std::path::{Path, PathBuf};
use std::time::Duration;

use lsm_tree::AnyTree;
use zimra_protocol::StoreError;

use super::database::{Database, MIN_MEMTABLE_BYTES, TREE_DIRECTORY};
use super::error::Failure;
use super::tables::{self, MAX_FLUSHED_TABLE_COUNT, TABLE_BYTES};

/// What a memtable counts for an entry beside its key and value.
const ENTRY_OVERHEAD_BYTES: u64 = size_of::<lsm_tree::InternalValue>() as u64;

type Entry<'a> = (&'a [u8], &'a [u8]);

/// Fills a new store with entries whose keys are all distinct.
pub struct ArchiveLoader {
    directory: PathBuf,
    /// It is created with its first table.
    tree: Option<AnyTree>,
}

impl ArchiveLoader {
    /// Returns the loader of the store in `directory`, which the first entry creates.
    pub fn new(directory: &Path) -> Self {
        Self { directory: directory.to_owned(), tree: None }
    }

    /// Writes `entries` to compacted tables. It is for a store too large for one [`Self::finish`].
    pub fn write_entries(&mut self, mut entries: Vec<Entry<'_>>) -> Result<(), StoreError> {
        let result = self.write_compacted_tables(&mut entries);
        result.map_err(|failure| self.describe_failure(failure))
    }

    /// Writes the last `entries`, and closes the store. A repeat without entries does nothing.
    pub fn finish(&mut self, mut entries: Vec<Entry<'_>>) -> Result<(), StoreError> {
        let result = self.write_last_entries(&mut entries);
        result.map_err(|failure| self.describe_failure(failure))
    }

    fn write_last_entries(&mut self, entries: &mut [Entry<'_>]) -> Result<(), Failure> {
        // The first flush moves to the last level at once.
        let flush_count = entries.iter().map(measure_entry).sum::<u64>() / MIN_MEMTABLE_BYTES;
        let uncompacted_count = flush_count.saturating_sub(1) % MAX_FLUSHED_TABLE_COUNT as u64;
        let compacted_bytes = (flush_count - uncompacted_count) * MIN_MEMTABLE_BYTES;
        let (compacted, mut remainder) = split_entries(entries, compacted_bytes);
        self.write_compacted_tables(compacted)?;
        for _ in 0..uncompacted_count {
            let flushed;
            (flushed, remainder) = split_entries(remainder, MIN_MEMTABLE_BYTES);
            flushed.sort();
            self.write_table(flushed)?;
        }
        self.tree = None;
        if !remainder.is_empty() {
            let entries = remainder.iter().map(|(key, value)| (key.to_vec(), value.to_vec()));
            Database::open(&self.directory)?.write_batch(entries.collect(), false)?;
        }
        Ok(())
    }

    fn write_compacted_tables(&mut self, mut entries: &mut [Entry<'_>]) -> Result<(), Failure> {
        // A stable sort merges the runs that are sorted already.
        entries.sort();
        while !entries.is_empty() {
            let table;
            (table, entries) = split_entries(entries, TABLE_BYTES);
            self.write_table(table)?;
        }
        while self
            .tree
            .as_ref()
            .map_or(Ok(false), |it| tables::compact_next_level(it, Duration::ZERO))?
        {}
        Ok(())
    }

    fn write_table(&mut self, sorted_entries: &[Entry<'_>]) -> Result<(), Failure> {
        let tree = match &self.tree {
            Some(tree) => tree,
            None => {
                self.tree.insert(tables::open_tables(&self.directory.join(TREE_DIRECTORY), false)?)
            }
        };
        let mut ingestion = tree.ingestion()?;
        sorted_entries.iter().try_for_each(|&(key, value)| ingestion.write(key, value))?;
        Ok(ingestion.finish()?)
    }

    fn describe_failure(&self, failure: Failure) -> StoreError {
        let (Failure::Damage(cause) | Failure::Temporary(cause)) = failure;
        StoreError::Unavailable(format!("{}: {cause}", self.directory.display()))
    }
}

fn measure_entry((key, value): &Entry<'_>) -> u64 {
    (key.len() + value.len()) as u64 + ENTRY_OVERHEAD_BYTES
}

/// Splits off the shortest prefix that has at least `size_bytes`, or all of `entries`.
fn split_entries<'a, 'b>(
    entries: &'a mut [Entry<'b>],
    size_bytes: u64,
) -> (&'a mut [Entry<'b>], &'a mut [Entry<'b>]) {
    let (mut length, mut prefix_bytes) = (0, 0);
    while prefix_bytes < size_bytes && length < entries.len() {
        prefix_bytes += measure_entry(&entries[length]);
        length += 1;
    }
    entries.split_at_mut(length)
}
