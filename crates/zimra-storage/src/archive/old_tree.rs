//! [`OldTree`]: the tables that a purge replaces piece by piece, when the disk has no room for a
//! second copy of all of them.
//!
//! The tree is renamed, and an empty one takes its place. Current values are then copied in key
//! order, as ordinary batches, except those whose key the new tree already has. An old table is
//! dropped once the new tree's tables have all of its keys. So a key's value is that of the new tree
//! if it has one, and otherwise that of the old tree, and the copy can restart from the first key.

use std::fs;
use std::ops::Bound;
use std::path::Path;
use std::sync::{Mutex, MutexGuard, PoisonError};

use lsm_tree::{AbstractTree, AnyTree, Guard};

use super::database::{NUMBER_KEY, TREE_DIRECTORY};
use super::error::Failure;
use super::tables::{self, LATEST, TABLE_BYTES};
use crate::directory::{remove_if_present, sync_parent};
use crate::error::IoContext;

pub(super) const OLD_TREE_DIRECTORY: &str = "tree.old";
/// The empty tree before it takes its place, and the old tree while it is deleted.
const TEMPORARY_DIRECTORY: &str = "tree.tmp";
/// Writes wait while a batch of this size is copied.
const BATCH_BYTES: u64 = 512 * 1024;
/// This many batches are flushed together.
pub(super) const BATCHES_PER_STEP: u64 = TABLE_BYTES / BATCH_BYTES;

pub(super) struct OldTree {
    pub(super) tree: AnyTree,
    /// The last key that is known to be copied.
    cursor: Mutex<Bound<Vec<u8>>>,
}

impl OldTree {
    /// Opens the old tree of the store in `directory`, if it has one, and completes any rename.
    pub(super) fn open(directory: &Path) -> Result<Option<Self>, Failure> {
        let old_path = directory.join(OLD_TREE_DIRECTORY);
        if !old_path.try_exists().describe_error("find", &old_path)? {
            remove_if_present(&directory.join(TEMPORARY_DIRECTORY))?;
            return Ok(None);
        }
        if directory.join(TEMPORARY_DIRECTORY).exists() {
            rename_directory(directory, TEMPORARY_DIRECTORY, TREE_DIRECTORY)?;
        }
        // Neither tree is complete without the other, so neither may start empty.
        tables::verify_table_list(&directory.join(TREE_DIRECTORY))?;
        tables::verify_table_list(&old_path)?;
        let tree = tables::open_tables(&old_path, false)?;
        Ok(Some(Self { tree, cursor: Mutex::new(Bound::Unbounded) }))
    }

    /// Makes the tree of the closed store in `directory` the old one.
    pub(super) fn create(directory: &Path) -> Result<(), Failure> {
        tables::open_tables(&directory.join(TEMPORARY_DIRECTORY), false)?;
        rename_directory(directory, TREE_DIRECTORY, OLD_TREE_DIRECTORY)
    }

    /// Durably deletes the old tree of the closed store in `directory`.
    pub(super) fn delete(directory: &Path) -> Result<(), Failure> {
        rename_directory(directory, OLD_TREE_DIRECTORY, TEMPORARY_DIRECTORY)?;
        let path = directory.join(TEMPORARY_DIRECTORY);
        remove_if_present(&path)?;
        Ok(sync_parent(&path)?)
    }

    fn lock_cursor(&self) -> MutexGuard<'_, Bound<Vec<u8>>> {
        self.cursor.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Passes the next entries that `new_tree` lacks to `write_batch`. No other write may run
    /// meanwhile. Returns false if all entries were already copied.
    pub(super) fn copy_next_batch(
        &self,
        new_tree: &AnyTree,
        write_batch: impl FnOnce(Vec<(Vec<u8>, Vec<u8>)>) -> Result<(), Failure>,
    ) -> Result<bool, Failure> {
        let mut cursor = self.lock_cursor();
        let (mut entries, mut size_bytes, mut last_key) = (Vec::new(), 0, None);
        for entry in self.tree.range((cursor.clone(), Bound::Unbounded), LATEST, None) {
            let (key, value) = entry.into_inner()?;
            let is_deleted = value.is_empty() && *key != *NUMBER_KEY;
            if !is_deleted && !new_tree.contains_key(&key, LATEST)? {
                entries.push((key.to_vec(), value.to_vec()));
            }
            size_bytes += (key.len() + value.len()) as u64;
            last_key = Some(key);
            if size_bytes >= BATCH_BYTES {
                break;
            }
        }
        let Some(last_key) = last_key else { return Ok(false) };
        write_batch(entries)?;
        *cursor = Bound::Excluded(last_key.to_vec());
        Ok(true)
    }

    /// Drops the tables whose keys are all copied. The copies must be in the new tree's tables.
    pub(super) fn drop_copied_tables(&self) -> Result<(), Failure> {
        if let Bound::Excluded(last_key) = &*self.lock_cursor() {
            self.tree.drop_range::<&[u8], _>(..=last_key.as_slice())?;
            // Earlier lists of tables would keep the files from being deleted.
            let directory = &self.tree.tree_config().path;
            self.tree.get_version_history_lock().maintenance(directory, LATEST)?;
        }
        Ok(())
    }
}

/// Returns the free space that a copy of `tree` needs. One table of each sorted run may be partly
/// copied, beside a step's journal, its table and a compaction of four tables.
pub(super) fn estimate_copy_bytes(tree: &AnyTree) -> u64 {
    let version = tree.current_version();
    let runs = version.iter_levels().flat_map(|level| level.iter());
    let sizes = runs.filter_map(|run| run.iter().map(|table| table.metadata.file_size).max());
    sizes.sum::<u64>() + 6 * TABLE_BYTES
}

fn rename_directory(directory: &Path, old_name: &str, new_name: &str) -> Result<(), Failure> {
    let path = directory.join(old_name);
    fs::rename(&path, directory.join(new_name)).describe_error("rename", &path)?;
    Ok(sync_parent(&path)?)
}
