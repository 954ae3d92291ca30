//! [`Appender`]: appends to one file with as little work per sync as possible.
//!
//! It writes whole aligned blocks with direct I/O, and extends the file with zeros ahead of small
//! writes, so that most syncs change no metadata. The last, partial block is written again with
//! the same leading bytes, so a torn write cannot change data that was already synced.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use rustix::fs::{OFlags, fcntl_setfl};

const BLOCK_BYTES: usize = 4096;
const MAX_WRITE_BYTES: usize = 512 * 1024;
const ZERO_FILL_BYTES: usize = 128 * 1024;
/// A longer write would use up the zeros too soon to repay the cost of writing them.
const SMALL_WRITE_BYTES: usize = ZERO_FILL_BYTES / 4;

pub(super) struct Appender {
    file: File,
    /// From its first aligned address, holds the file's last, partial block.
    buffer: Box<[u8]>,
    /// The appended bytes.
    length: u64,
    /// The appended bytes and the zeros after them.
    file_length: u64,
}

impl Appender {
    pub(super) fn create(path: &Path) -> io::Result<Self> {
        let file = File::create_new(path)?;
        if let Err(error) = fcntl_setfl(&file, OFlags::DIRECT) {
            tracing::debug!(%error, "the file system has no direct I/O; using the page cache");
        }
        let buffer = vec![0; MAX_WRITE_BYTES + BLOCK_BYTES].into();
        Ok(Self { file, buffer, length: 0, file_length: 0 })
    }

    /// Appends a prefix of `bytes` and returns its length. A failed call may be repeated.
    pub(super) fn append_prefix(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let alignment = self.buffer.as_ptr().align_offset(BLOCK_BYTES);
        let blocks = &mut self.buffer[alignment..][..MAX_WRITE_BYTES];
        let start = self.length as usize % BLOCK_BYTES;
        let byte_count = bytes.len().min(MAX_WRITE_BYTES - start);
        let end = start + byte_count;
        blocks[start..end].copy_from_slice(&bytes[..byte_count]);

        let offset = self.length - start as u64;
        let mut padded_end = end.next_multiple_of(BLOCK_BYTES);
        if offset + padded_end as u64 > self.file_length && byte_count <= SMALL_WRITE_BYTES {
            padded_end += ZERO_FILL_BYTES;
        }
        blocks[end..padded_end].fill(0);
        self.file.write_all_at(&blocks[..padded_end], offset)?;

        blocks.copy_within(end - end % BLOCK_BYTES..end, 0);
        self.length += byte_count as u64;
        self.file_length = self.file_length.max(offset + padded_end as u64);
        Ok(byte_count)
    }

    pub(super) fn sync_data(&self) -> io::Result<()> {
        self.file.sync_data()
    }
}
