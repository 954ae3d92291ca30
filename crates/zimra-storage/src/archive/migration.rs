//! Converts an archive store of directory formats 1 to 3, which is a fjall database.
//!
//! Its tables are kept, and its journals are added to them. The checksum of a journal batch omits
//! the batch's sequence number, so the batches are applied in the order of the files instead.

use std::fs;
use std::path::{Path, PathBuf};

use lsm_tree::AbstractTree;

use super::database::TREE_DIRECTORY;
use super::error::Failure;
use super::tables::{LATEST, open_tables};
use crate::directory::{remove_if_present, sync_parent};
use crate::error::IoContext;

/// The subdirectory that marks an unconverted store.
pub(super) const KEYSPACES_DIRECTORY: &str = "keyspaces";
const START_TAG: u8 = 1;
const ITEM_TAG: u8 = 2;
const END_TAG: u8 = 3;
const END_MAGIC: &[u8] = b"FJL\x03";

struct Batch {
    sequence_number: u64,
    entries: Vec<(Vec<u8>, Vec<u8>)>,
}

/// Converts the store in `directory`. It may be interrupted at any step.
pub(super) fn migrate_store(directory: &Path) -> Result<(), Failure> {
    let [keyspaces_directory, tree_directory] =
        [KEYSPACES_DIRECTORY, TREE_DIRECTORY].map(|name| directory.join(name));
    let journal_paths = Vec::from_iter(
        list_numbered_paths(directory, ".jnl")?.map(|it| it.1).filter(|it| !it.is_dir()),
    );
    // Keyspace 0 holds fjall's own metadata.
    if let Some((1.., keyspace_path)) =
        list_numbered_paths(&keyspaces_directory, "")?.rfind(|it| it.1.is_dir())
    {
        apply_journals(&keyspace_path, &journal_paths)?;
        fs::rename(&keyspace_path, &tree_directory).describe_error("rename", &keyspace_path)?;
        sync_parent(&tree_directory)?;
        sync_parent(&keyspace_path)?;
    }
    let other_paths = [directory.join("version"), directory.join("lock"), keyspaces_directory];
    for path in journal_paths.iter().chain(&other_paths) {
        remove_if_present(path)?;
        sync_parent(path)?;
    }
    Ok(())
}

fn apply_journals(keyspace_path: &Path, journal_paths: &[PathBuf]) -> Result<(), Failure> {
    let mut batches = Vec::new();
    for path in journal_paths {
        let content = fs::read(path).describe_error("read", path)?;
        let mut input = content.as_slice();
        while let Some(batch) = take_batch(&mut input) {
            batches.push(batch);
        }
        // The batches after a torn or damaged one are not a prefix of the store's history.
        if input.iter().any(|byte| *byte != 0) {
            tracing::warn!(path = %path.display(), "the journal has a torn or damaged batch");
            break;
        }
    }
    let tree = open_tables(keyspace_path, false)?;
    let flushed_number = tree.get_highest_persisted_seqno().unwrap_or(0);
    // Journals that end before the tables do would overwrite newer values.
    if batches.iter().any(|batch| batch.sequence_number >= flushed_number) {
        for (number, batch) in (flushed_number + 1..).zip(batches) {
            batch.entries.into_iter().for_each(|(key, value)| _ = tree.insert(key, value, number));
        }
        tree.rotate_memtable();
        tree.flush(&tree.get_flush_lock(), LATEST)?;
    }
    Ok(())
}

/// Returns the entries of `directory` whose names are a number and `suffix`, in ascending order.
fn list_numbered_paths(
    directory: &Path,
    suffix: &str,
) -> Result<std::vec::IntoIter<(u64, PathBuf)>, Failure> {
    let mut paths = Vec::new();
    for entry in fs::read_dir(directory).describe_error("list", directory)? {
        let entry = entry.describe_error("list", directory)?;
        let name = entry.file_name();
        let number = name.to_str().and_then(|name| name.strip_suffix(suffix)?.parse().ok());
        let number = number.filter(|number: &u64| name == *format!("{number}{suffix}"));
        paths.extend(number.map(|number| (number, entry.path())));
    }
    paths.sort();
    Ok(paths.into_iter())
}

/// Removes a valid batch from `input`: a start marker, items, and an end marker with their checksum.
fn take_batch(input: &mut &[u8]) -> Option<Batch> {
    let mut rest = input.strip_prefix(&[START_TAG])?;
    let item_count = u32::from_le_bytes(take_array(&mut rest)?);
    let sequence_number = u64::from_le_bytes(take_array(&mut rest)?);
    let items_start = rest;
    let items: Vec<_> = (0..item_count).map(|_| take_item(&mut rest)).collect::<Option<_>>()?;
    let checksum = xxhash_rust::xxh3::xxh3_64(&items_start[..items_start.len() - rest.len()]);
    rest = rest.strip_prefix(&[END_TAG])?.strip_prefix(&checksum.to_le_bytes())?;
    let entries = items.into_iter().map(Item::decompress).collect::<Option<_>>()?;
    *input = rest.strip_prefix(END_MAGIC)?;
    Some(Batch { sequence_number, entries })
}

struct Item<'a> {
    key: &'a [u8],
    stored_value: &'a [u8],
    /// The length of the value after decompression with LZ4, or `None` if it is not compressed.
    decompressed_length: Option<usize>,
}

impl Item<'_> {
    fn decompress(self) -> Option<(Vec<u8>, Vec<u8>)> {
        let value = match self.decompressed_length {
            Some(length) => lz4_flex::decompress(self.stored_value, length).ok()?,
            None => self.stored_value.to_vec(),
        };
        Some((self.key.to_vec(), value))
    }
}

fn take_item<'a>(input: &mut &'a [u8]) -> Option<Item<'a>> {
    // The store never removed a key, so every item has the value type 0.
    let [ITEM_TAG, 0, compression] = take_array(input)? else { return None };
    let _keyspace_number: [u8; 8] = take_array(input)?;
    let key_length = u16::from_le_bytes(take_array(input)?);
    let value_length = u32::from_le_bytes(take_array(input)?);
    let stored_length = u32::from_le_bytes(take_array(input)?);
    Some(Item {
        key: input.split_off(..usize::from(key_length))?,
        stored_value: input.split_off(..stored_length as usize)?,
        decompressed_length: (compression != 0).then_some(value_length as usize),
    })
}

fn take_array<const LENGTH: usize>(input: &mut &[u8]) -> Option<[u8; LENGTH]> {
    input.split_off(..LENGTH)?.try_into().ok()
}
