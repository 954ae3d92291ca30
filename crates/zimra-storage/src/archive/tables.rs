//! The sorted tables of the archive store: an `lsm_tree` tree, whose sequence numbers are the
//! numbers of the journal's batches.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use lsm_tree::compaction::Leveled;
use lsm_tree::config::{CompressionPolicy, PartitioningPolicy, PinningPolicy};
use lsm_tree::{
    AbstractTree, AnyTree, Cache, CompressionType, Config, DescriptorTable, SeqNo, Table,
};
use rustc_hash::FxHashSet;
use xxhash_rust::xxh3::{Xxh3, xxh3_128};

use super::error::Failure;
use crate::directory::{create_directory, remove_if_present, sync_directory};
use crate::error::IoContext;
use crate::verification::read_from_disk;
use crate::{Snapshot, StorageError};

/// Every read sees the latest batch, so no older value of a key is kept for a snapshot.
pub(super) const LATEST: SeqNo = SeqNo::MAX;
/// Most satellites are nearly idle, so the store relies on the operating system's page cache.
const BLOCK_CACHE_BYTES: u64 = 64 * 1024;
/// A compaction of the flushed tables rewrites the first level, which holds four tables.
pub(super) const TABLE_BYTES: u64 = 8 * 1024 * 1024;
/// `lsm_tree` starts that at this many flushed tables. Small ones wait for one of the other two bounds.
const MIN_FLUSHED_TABLE_COUNT: usize = 4;
pub(super) const MAX_FLUSHED_TABLE_COUNT: usize = 16;
pub(super) const MAX_FLUSHED_BYTES: u64 = 5 * 1024 * 1024;
const MAX_OPEN_FILES: usize = 64;
const TABLES_DIRECTORY: &str = "tables";
const POINTER_FILE: &str = "current";

/// Opens or creates the tables in `directory`. If `is_copy_target`, flushed tables have the format
/// of the last level, to which they move without being rewritten.
pub(super) fn open_tables(directory: &Path, is_copy_target: bool) -> Result<AnyTree, Failure> {
    create_directory(directory)?;
    delete_stray_entries(&directory.join(TABLES_DIRECTORY))?;
    // Without a pointer `lsm_tree` creates an empty tree, and never deletes the tables that it finds.
    let has_tables = fs::read_dir(directory.join(TABLES_DIRECTORY)).is_ok_and(|it| it.count() > 0);
    if has_tables || directory.join(POINTER_FILE).symlink_metadata().is_ok() {
        verify_table_list(directory)?;
    }
    let lz4 = CompressionType::Lz4;
    let upper_compression = if is_copy_target { lz4 } else { CompressionType::None };
    // Every read visits the two small upper levels, so their filters and indexes stay in memory. Of
    // a deeper table, only the index of their partitions does.
    let partitioning = PartitioningPolicy::new([is_copy_target, is_copy_target, true]);
    let config = Config::new(directory, Default::default(), Default::default())
        .use_cache(Arc::new(Cache::with_capacity_bytes(BLOCK_CACHE_BYTES)))
        .use_descriptor_table(Some(Arc::new(DescriptorTable::new(MAX_OPEN_FILES))))
        .data_block_compression_policy(CompressionPolicy::new([
            upper_compression,
            upper_compression,
            lz4,
        ]))
        .filter_block_partitioning_policy(partitioning.clone())
        .index_block_partitioning_policy(partitioning)
        .filter_block_pinning_policy(PinningPolicy::all(true))
        .index_block_pinning_policy(PinningPolicy::all(true));
    Ok(config.open()?)
}

/// `lsm_tree` takes a file with another name than a table's for damage, and panics at a directory.
/// Such an entry may be a copy of a table, as a purge would delete too.
fn delete_stray_entries(directory: &Path) -> Result<(), Failure> {
    if !directory.is_dir() {
        return Ok(());
    }
    for entry in fs::read_dir(directory).describe_error("list", directory)? {
        let path = entry.describe_error("list", directory)?.path();
        let id = path.file_name().and_then(|name| name.to_str()?.parse::<u64>().ok());
        if path.is_dir() || id.is_none_or(|id| directory.join(id.to_string()) != path) {
            tracing::warn!(path = %path.display(), "deleting an entry that is not a table");
            remove_if_present(&path)?;
        }
    }
    Ok(())
}

/// `lsm_tree` stores the number and checksum of its list of tables in `current`, but never verifies
/// the checksum. A flipped bit in that list can reorder a key's values.
pub(super) fn verify_table_list(directory: &Path) -> Result<(), Failure> {
    let read_file = |name: &str| {
        let mut content = Vec::<u8>::new();
        read_from_disk(&directory.join(name), u64::MAX, |chunk| content.extend(chunk))
            .map(|()| content)
    };
    if let Some((number, checksum)) = read_file(POINTER_FILE)?.split_first_chunk() {
        let table_list = read_file(&format!("v{}", u64::from_le_bytes(*number)))?;
        // The last byte is the type of the checksum.
        if checksum.strip_suffix(&[0]) == Some(&xxh3_128(&table_list).to_le_bytes()) {
            return Ok(());
        }
    }
    Err(Failure::Damage("the list of tables is missing, or does not match its checksum".to_owned()))
}

/// Verifies the list of tables of the open `tree`, and writes it again from memory if it is damaged.
/// Returns whether it was. No compaction may be running.
pub(super) fn repair_table_list(tree: &AnyTree) -> Result<bool, Failure> {
    let (directory, _flush_lock) = (&tree.tree_config().path, tree.get_flush_lock());
    match verify_table_list(directory) {
        Err(Failure::Damage(_)) => {
            // No key is empty, so this drops no table. It only writes a new list.
            tree.drop_range::<&[u8], _>(&[][..]..=&[][..])?;
            verify_table_list(directory).map(|()| true)
        }
        result => result.map(|()| false),
    }
}

/// Verifies the whole files of the tables of `trees` that have the highest id below `end_id`. Returns
/// that id and their size, or `None` if there is no such table.
pub(super) fn verify_next_table(
    trees: &[&AnyTree],
    end_id: u64,
) -> Result<Option<(u64, u64)>, Failure> {
    let versions = Vec::from_iter(trees.iter().map(|tree| tree.current_version()));
    let list_tables = || versions.iter().flat_map(|version| version.iter_tables());
    let Some(id) = list_tables().map(|table| table.id()).filter(|id| *id < end_id).max() else {
        return Ok(None);
    };
    let mut size_bytes = 0;
    for table in list_tables().filter(|table| table.id() == id) {
        let mut hasher = Xxh3::new();
        read_from_disk(&table.path, u64::MAX, |chunk| hasher.update(chunk))?;
        if hasher.digest128() != table.checksum().into_u128() {
            return Err(Failure::Damage(format!("table {id} does not match its checksum")));
        }
        size_bytes += table.metadata.file_size;
    }
    Ok(Some((id, size_bytes)))
}

/// Adds the current list of tables of `tree`, and those tables, to `snapshot`.
pub(super) fn link_tables(tree: &AnyTree, snapshot: &Snapshot) -> Result<(), StorageError> {
    let directory = &tree.tree_config().path;
    let pointer_path = directory.join(POINTER_FILE);
    let mut version = tree.current_version();
    loop {
        // The lock keeps the list's files as they are, and `version` keeps its tables.
        let guard = tree.get_version_history_lock();
        let pointer = fs::read(&pointer_path).describe_error("read", &pointer_path)?;
        if pointer.starts_with(&version.id().to_le_bytes()) {
            snapshot.link_file(&pointer_path)?;
            snapshot.link_file(&directory.join(format!("v{}", version.id())))?;
            break;
        }
        drop(guard);
        let previous = std::mem::replace(&mut version, tree.current_version());
        if previous.id() == version.id() {
            return Err(std::io::ErrorKind::InvalidData).describe_error("link", &pointer_path);
        }
    }
    version.iter_tables().try_for_each(|table| snapshot.link_file(&table.path))
}

/// Runs one compaction if one is due, and returns whether it did. Until the oldest flushed table has
/// `min_age`, only their count makes one due.
pub(super) fn compact_next_level(tree: &AnyTree, min_age: Duration) -> Result<bool, Failure> {
    let version = tree.current_version();
    let flushed = version.l0();
    let is_recent = |table: &Table| {
        let created_at = UNIX_EPOCH + Duration::from_nanos(*table.metadata.created_at as u64);
        created_at.elapsed().is_ok_and(|age| age < min_age)
    };
    if (MIN_FLUSHED_TABLE_COUNT..MAX_FLUSHED_TABLE_COUNT).contains(&flushed.table_count())
        && (flushed.size() < MAX_FLUSHED_BYTES
            || flushed.iter().flat_map(|run| run.iter()).all(is_recent))
    {
        return Ok(false);
    }
    // A version keeps its tables from being deleted.
    let version_id = version.id();
    drop(version);
    tree.compact(Arc::new(Leveled::default().with_table_target_size(TABLE_BYTES)), LATEST)?;
    Ok(tree.current_version().id() != version_id)
}

/// Rewrites all tables without their overwritten values. That needs their size in free space.
pub(super) fn rewrite_tables(tree: &AnyTree) -> Result<(), Failure> {
    if tree.table_count() > 0 {
        tree.major_compact(TABLE_BYTES, LATEST)?;
    }
    Ok(())
}

/// Durably deletes the files that are not tables of `tree`, which no other thread may be using.
/// `lsm_tree` deletes a replaced table only after its last read, and ignores a failure.
pub(super) fn delete_replaced_tables(tree: &AnyTree) -> Result<(), Failure> {
    let (directory, version) =
        (tree.tree_config().path.join(TABLES_DIRECTORY), tree.current_version());
    let names = FxHashSet::from_iter(version.iter_tables().map(|table| table.id().to_string()));
    for entry in fs::read_dir(&directory).describe_error("list", &directory)? {
        let entry = entry.describe_error("list", &directory)?;
        if !names.contains(&*entry.file_name().to_string_lossy()) {
            remove_if_present(&entry.path())?;
        }
    }
    Ok(sync_directory(&directory)?)
}
