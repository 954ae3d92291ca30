//! The sorted tables of the archive store: an `lsm_tree` tree, whose sequence numbers are the
//! numbers of the journal's batches.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;

use lsm_tree::compaction::Leveled;
use lsm_tree::config::{CompressionPolicy, PartitioningPolicy, PinningPolicy};
use lsm_tree::{AbstractTree, AnyTree, Cache, CompressionType, Config, DescriptorTable, SeqNo};

use super::error::Failure;
use crate::directory::{RESERVED_BYTES, create_directory, measure_available_bytes, sync_directory};
use crate::error::IoContext;

/// Every read sees the latest batch, so no older value of a key is kept for a snapshot.
pub(super) const LATEST: SeqNo = SeqNo::MAX;
/// Most satellites are nearly idle, so the store relies on the operating system's page cache.
const BLOCK_CACHE_BYTES: u64 = 256 * 1024;
/// Every fourth flush rewrites the first level, which holds four tables.
const TABLE_BYTES: u64 = 8 * 1024 * 1024;
const MAX_OPEN_FILES: usize = 64;

/// Opens or creates the tables in `directory`.
pub(super) fn open_tables(directory: &Path) -> Result<AnyTree, Failure> {
    create_directory(directory)?;
    verify_table_list(directory)?;
    let [plain, lz4] = [CompressionType::None, CompressionType::Lz4];
    // Every read visits the two small upper levels, so their filters and indexes stay in memory. Of
    // a deeper table, only the index of their partitions does.
    let partitioning = PartitioningPolicy::new([false, false, true]);
    let config = Config::new(directory, Default::default(), Default::default())
        .use_cache(Arc::new(Cache::with_capacity_bytes(BLOCK_CACHE_BYTES)))
        .use_descriptor_table(Some(Arc::new(DescriptorTable::new(MAX_OPEN_FILES))))
        .data_block_compression_policy(CompressionPolicy::new([plain, plain, lz4]))
        .filter_block_partitioning_policy(partitioning.clone())
        .index_block_partitioning_policy(partitioning)
        .filter_block_pinning_policy(PinningPolicy::all(true))
        .index_block_pinning_policy(PinningPolicy::all(true));
    Ok(config.open()?)
}

/// `lsm_tree` stores the number and checksum of its list of tables in `current`, but never verifies
/// the checksum. A flipped bit in that list can reorder a key's values.
fn verify_table_list(directory: &Path) -> Result<(), Failure> {
    let pointer_path = directory.join("current");
    let pointer = match fs::read(&pointer_path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        result => result.describe_error("read", &pointer_path)?,
    };
    if let Some((number, checksum)) = pointer.split_first_chunk() {
        let path = directory.join(format!("v{}", u64::from_le_bytes(*number)));
        let table_list = fs::read(&path).describe_error("read", &path)?;
        if checksum.starts_with(&xxhash_rust::xxh3::xxh3_128(&table_list).to_le_bytes()) {
            return Ok(());
        }
    }
    Err(Failure::Damage("the list of tables does not match its checksum".to_owned()))
}

/// Runs one compaction if one is due, and returns whether it did.
pub(super) fn compact_next_level(tree: &AnyTree) -> Result<bool, Failure> {
    let version = tree.current_version().id();
    tree.compact(Arc::new(Leveled::default().with_table_target_size(TABLE_BYTES)), LATEST)?;
    Ok(tree.current_version().id() != version)
}

/// Rewrites all tables without their overwritten values, and deletes the old files.
pub(super) fn rewrite_tables(tree: &AnyTree) -> Result<(), Failure> {
    let (directory, required_bytes) = (&tree.tree_config().path, tree.disk_space());
    if measure_available_bytes(directory)? < required_bytes + RESERVED_BYTES {
        let detail =
            format!("purging deleted text needs {required_bytes} more bytes of free space");
        return Err(Failure::Temporary(detail));
    }
    if tree.table_count() > 0 {
        tree.major_compact(TABLE_BYTES, LATEST)?;
    }
    Ok(sync_directory(&directory.join("tables"))?)
}
