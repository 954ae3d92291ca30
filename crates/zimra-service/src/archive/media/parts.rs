//! The partial file of an upload.
//!
//! A power loss can garble every disk block that a write touches. So each block of a part has a disk block
//! of its own, and a repeated part is not written again. Release 6 has written parts at their offsets in the
//! complete file, so the disk blocks start after those.

use std::ops::Range;

use zimra_protocol::{DISK_BLOCK_BYTES, MediaStage};

use super::StoredFile;
use super::blocks::{
    Blocks, STORED_BLOCK_BYTES, count_blocks, decode_blocks, encode_blocks, list_runs, merge_blocks,
};
use super::holder::MediaHolder;
use crate::archive::holder::HolderError;

/// Returns the bytes of the partial file that hold the blocks `indexes`.
fn locate_blocks(file: &StoredFile, indexes: Range<usize>) -> Range<usize> {
    let start = (count_blocks(&file.descriptor) * STORED_BLOCK_BYTES).div_ceil(DISK_BLOCK_BYTES);
    (start + indexes.start) * DISK_BLOCK_BYTES..(start + indexes.end) * DISK_BLOCK_BYTES
}

impl MediaHolder {
    pub(super) fn read_parts(
        &self,
        file: &StoredFile,
        indexes: Range<usize>,
    ) -> Result<Blocks, HolderError> {
        let (directory, range) =
            (file.partition.to_directory(), locate_blocks(file, indexes.clone()));
        let padded = self.store.read_file(directory, file.name, MediaStage::Partial, range)?;
        let stored =
            padded.chunks(DISK_BLOCK_BYTES).map(|it| &it[..it.len().min(STORED_BLOCK_BYTES)]);
        let stored = Vec::from_iter(stored).concat();
        let mut blocks = decode_blocks(&file.descriptor, indexes.clone(), stored.into());
        merge_blocks(&mut blocks, self.read_blocks(file, MediaStage::Partial, indexes)?);
        Ok(blocks)
    }

    /// Syncs `content`, which starts at the block `first_index`. Unless `is_padded`, it uses the layout
    /// of release 6.
    pub(super) fn write_part(
        &self,
        file: &StoredFile,
        first_index: usize,
        content: &[u8],
        is_padded: bool,
    ) -> Result<(), HolderError> {
        let (directory, name) = (file.partition.to_directory(), file.name);
        let write =
            |offset, bytes: &[u8]| Ok(self.store.write_part(directory, name, offset, bytes)?);
        let stored = encode_blocks(&file.descriptor, first_index, content);
        if !is_padded {
            return write(first_index * STORED_BLOCK_BYTES, &stored);
        }
        let blocks = stored.chunks(STORED_BLOCK_BYTES);
        let range = locate_blocks(file, first_index..first_index + blocks.len());
        let mut padded = vec![0; range.len()];
        for (disk_block, block) in padded.chunks_mut(DISK_BLOCK_BYTES).zip(blocks) {
            disk_block[..block.len()].copy_from_slice(block);
        }
        // After a failed sync, the page cache can have blocks that the disk lacks.
        let previous =
            self.store.read_file_from_disk(directory, name, MediaStage::Partial, range.clone())?;
        let mut previous = previous.chunks(DISK_BLOCK_BYTES);
        let is_changed = padded.chunks(DISK_BLOCK_BYTES).map(|it| previous.next() != Some(it));
        let mut runs = list_runs(is_changed, usize::MAX);
        // An empty write still syncs the file, whose earlier write may be in progress.
        runs.extend(runs.is_empty().then_some(0..0));
        runs.into_iter().try_for_each(|run| {
            let (start, end) = (run.start * DISK_BLOCK_BYTES, run.end * DISK_BLOCK_BYTES);
            write(range.start + start, &padded[start..end])
        })
    }
}
