//! [`Appender`]: appends batches to one file with as little work per sync as possible.
//!
//! It uses direct I/O, and extends the file with zeros ahead of small writes, so that most syncs
//! allocate no block.
//!
//! A power loss can garble any block that is being written, so no write touches the only copy of a
//! synced batch. The *tail* is what follows the last whole block. A batch that continues it is written
//! with it, in turn to the file's [tail copy](super::tail_copy) and to their own position. A batch for
//! which the copy has no room starts at the next block instead.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use super::tail_copy::{self, TAIL_COPY_BYTES};
use super::wait_for_space;
use crate::verification::{BLOCK_BYTES, enable_direct_io};

const MAX_WRITE_BYTES: usize = 512 * 1024;
const ZERO_FILL_BYTES: usize = 128 * 1024;
/// A longer write would use up the zeros too soon to repay the cost of writing them.
const SMALL_WRITE_BYTES: usize = ZERO_FILL_BYTES / 4;
/// A batch is not written twice to save less padding than its size divided by this.
const PADDING_SHARE_DIVISOR: usize = 8;

pub(super) struct Appender {
    file: BlockFile,
    /// The offset of `tail`, which is that of a block.
    tail_offset: u64,
    tail: Vec<u8>,
    /// Whether the tail copy has all of `tail`. Otherwise its own position has.
    is_tail_copied: bool,
    /// It is set by the first batch.
    tail_copy_offset: Option<u64>,
}

impl Appender {
    pub(super) fn create(path: &Path, uses_page_cache: bool) -> io::Result<Self> {
        let file = File::create_new(path)?;
        if !uses_page_cache {
            enable_direct_io(&file);
        }
        Ok(Self {
            file: BlockFile { file, length: 0 },
            tail_offset: 0,
            tail: Vec::new(),
            is_tail_copied: false,
            tail_copy_offset: None,
        })
    }

    /// Writes `batch`, and returns its offset. An empty one writes zeros and appends nothing. No call
    /// may follow a failure, nor precede the sync of the previous batch.
    pub(super) fn append_batch(
        &mut self,
        batch: &[u8],
        mut should_wait: impl FnMut() -> bool,
    ) -> io::Result<u64> {
        let end_offset = self.tail_offset + self.tail.len() as u64;
        let next_block_offset = end_offset.next_multiple_of(BLOCK_BYTES as u64);
        if batch.is_empty() {
            wait_for_space(should_wait, || self.file.write_blocks(next_block_offset, &[]))?;
            return Ok(end_offset);
        }
        if !self.is_tail_copied {
            let padding_bytes = (next_block_offset - end_offset) as usize;
            // The zeros make the file as long as its content, and have reserved the space for it.
            if let Some(copy_offset) = self.tail_copy_offset
                && padding_bytes > batch.len() / PADDING_SHARE_DIVISOR
                && self.tail.len() + batch.len() <= tail_copy::MAX_TAIL_BYTES
                && end_offset + batch.len() as u64 <= self.file.length
            {
                self.tail.extend_from_slice(batch);
                let header = tail_copy::encode_header(self.tail_offset, &self.tail);
                let parts = [&header[..], &self.tail];
                wait_for_space(should_wait, || self.file.write_blocks(copy_offset, &parts))?;
                self.is_tail_copied = true;
                return Ok(end_offset);
            }
            self.start_tail(next_block_offset);
        }
        let batch_offset = self.tail_offset + self.tail.len() as u64;
        self.write_in_place(batch, &mut should_wait)?;
        if self.tail_copy_offset.is_none() {
            let copy_offset = tail_copy::compute_offset(batch.len()) as u64;
            self.tail_copy_offset = Some(copy_offset);
            self.start_tail(copy_offset + TAIL_COPY_BYTES as u64);
        }
        Ok(batch_offset)
    }

    fn start_tail(&mut self, offset: u64) {
        self.tail.clear();
        self.tail_offset = offset;
    }

    /// Writes the tail and `bytes` at their own position.
    fn write_in_place(
        &mut self,
        mut bytes: &[u8],
        mut should_wait: impl FnMut() -> bool,
    ) -> io::Result<()> {
        while !bytes.is_empty() {
            let prefix;
            (prefix, bytes) = bytes.split_at(bytes.len().min(MAX_WRITE_BYTES - self.tail.len()));
            let parts = [&self.tail[..], prefix];
            wait_for_space(&mut should_wait, || self.file.write_blocks(self.tail_offset, &parts))?;
            let byte_count = self.tail.len() + prefix.len();
            let whole_bytes = byte_count - byte_count % BLOCK_BYTES;
            let written_tail_bytes = whole_bytes.min(self.tail.len());
            self.tail.drain(..written_tail_bytes);
            self.tail.extend_from_slice(&prefix[whole_bytes - written_tail_bytes..]);
            self.tail_offset += whole_bytes as u64;
        }
        self.is_tail_copied = false;
        Ok(())
    }

    pub(super) fn sync_data(&self) -> io::Result<()> {
        self.file.file.sync_data()
    }
}

struct BlockFile {
    file: File,
    length: u64,
}

impl BlockFile {
    /// Writes `parts` at `offset`, padded with zeros to at least one whole block. A failed call may
    /// be repeated.
    fn write_blocks(&mut self, offset: u64, parts: &[&[u8]]) -> io::Result<()> {
        let byte_count: usize = parts.iter().map(|part| part.len()).sum();
        let mut write_bytes = byte_count.max(1).next_multiple_of(BLOCK_BYTES);
        if offset + write_bytes as u64 > self.length && byte_count <= SMALL_WRITE_BYTES {
            write_bytes += ZERO_FILL_BYTES;
        }
        // Direct I/O needs an aligned address. A retained buffer would have the size of the largest write.
        let mut buffer = Vec::<u8>::with_capacity(write_bytes + BLOCK_BYTES);
        let start = buffer.as_ptr().align_offset(BLOCK_BYTES);
        buffer.resize(start, 0);
        parts.iter().for_each(|part| buffer.extend_from_slice(part));
        buffer.resize(start + write_bytes, 0);
        self.file.write_all_at(&buffer[start..], offset)?;
        self.length = self.length.max(offset + write_bytes as u64);
        Ok(())
    }
}
