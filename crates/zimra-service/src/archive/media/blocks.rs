//! The format of a stored file, partial or complete: blocks at fixed offsets, each followed by a CRC-32.
//!
//! The checksum also covers the file's hash and the block's index. So a block that was never written, is
//! damaged, or belongs to a lost file of the same name is simply absent.

use std::ops::Range;

use bytes::Bytes;
use zimra_protocol::api::{FileBytes, FileDescriptor};
use zimra_protocol::limits::MEDIA_BLOCK_BYTES;

pub(super) const BLOCK_BYTES: usize = MEDIA_BLOCK_BYTES as usize;
const CHECKSUM_BYTES: usize = size_of::<u32>();
pub(super) const STORED_BLOCK_BYTES: usize = BLOCK_BYTES + CHECKSUM_BYTES;

/// Consecutive blocks of a file, each of which may be absent.
pub(super) type Blocks = Vec<Option<FileBytes>>;

pub(super) fn count_blocks(file: &FileDescriptor) -> usize {
    (file.byte_count as usize).div_ceil(BLOCK_BYTES)
}

fn compute_checksum(file: &FileDescriptor, index: usize, block: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&file.sha256);
    hasher.update(&(index as u32).to_le_bytes());
    hasher.update(block);
    hasher.finalize().to_le_bytes()
}

/// Returns the stored form of `content`, which starts at the block `first_index`.
pub(super) fn encode_blocks(file: &FileDescriptor, first_index: usize, content: &[u8]) -> Vec<u8> {
    let mut stored = Vec::with_capacity(content.len().div_ceil(BLOCK_BYTES) * STORED_BLOCK_BYTES);
    for (index, block) in (first_index..).zip(content.chunks(BLOCK_BYTES)) {
        stored.extend_from_slice(block);
        stored.extend(compute_checksum(file, index, block));
    }
    stored
}

/// Returns the blocks `indexes`, whose stored form is `stored` or starts with it.
pub(super) fn decode_blocks(file: &FileDescriptor, indexes: Range<usize>, stored: Bytes) -> Blocks {
    let mut chunks = stored.chunks(STORED_BLOCK_BYTES);
    Vec::from_iter(indexes.map(|index| {
        let size_bytes = (file.byte_count as usize).checked_sub(index * BLOCK_BYTES)?;
        let (block, checksum) = chunks.next()?.split_at_checked(size_bytes.min(BLOCK_BYTES))?;
        (checksum.starts_with(&compute_checksum(file, index, block)))
            .then(|| FileBytes(stored.slice_ref(block)))
    }))
}

/// Fills the absent ones of `blocks` from `others`.
pub(super) fn merge_blocks(blocks: &mut [Option<FileBytes>], others: Blocks) {
    for (block, other) in blocks.iter_mut().zip(others) {
        *block = block.take().or(other);
    }
}

/// Returns the content of `blocks`, unless one is absent.
pub(super) fn join_blocks(blocks: &[Option<FileBytes>]) -> Option<Vec<u8>> {
    let mut content = Vec::with_capacity(blocks.len() * BLOCK_BYTES);
    for block in blocks {
        content.extend_from_slice(&block.as_ref()?.0);
    }
    Some(content)
}

/// Returns the runs of indexes at which `flags` is true, each of at most `max_length`.
pub(super) fn list_runs(flags: impl Iterator<Item = bool>, max_length: usize) -> Vec<Range<usize>> {
    let mut runs = Vec::<Range<usize>>::new();
    for (index, _) in flags.enumerate().filter(|it| it.1) {
        match runs.last_mut() {
            Some(run) if run.end == index && run.len() < max_length => run.end += 1,
            _ => runs.push(index..index + 1),
        }
    }
    runs
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn block_is_absent_if_it_is_damaged_truncated_or_of_another_file() {
        let content = Vec::from_iter((0..2500).map(|index| index as u8));
        let file = FileDescriptor::new("image/png".parse().unwrap(), &content);
        let mut stored = encode_blocks(&file, 0, &content);
        assert_eq!(stored.len(), 2512);
        let list_absent = |file, stored: &[u8]| {
            let blocks = decode_blocks(file, 0..3, Bytes::copy_from_slice(stored));
            Vec::from_iter((0..3).filter(|&index| blocks[index].is_none()))
        };
        assert_eq!(join_blocks(&decode_blocks(&file, 0..3, stored.clone().into())), Some(content));
        assert_eq!(list_absent(&file, &stored[..2511]), [2]);
        let other_file = FileDescriptor { sha256: [0; 32], ..file };
        assert_eq!(list_absent(&other_file, &stored), [0, 1, 2]);
        stored[1500] ^= 1;
        assert_eq!(list_absent(&file, &stored), [1]);
    }

    #[test]
    fn checksum_has_its_documented_input() {
        let file = FileDescriptor::new("image/png".parse().unwrap(), b"content");
        let input = [&file.sha256[..], &[2, 0, 0, 0], b"content"].concat();
        let expected = [&b"content"[..], &crc32fast::hash(&input).to_le_bytes()].concat();
        assert_eq!(encode_blocks(&file, 2, b"content"), expected);
    }
}
