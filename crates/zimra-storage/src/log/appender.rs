//! [`Appender`]: appends whole blocks to one file with as little work per sync as possible.
//!
//! It uses direct I/O, and extends the file with zeros ahead of small writes, so that most syncs
//! allocate no block. A block that holds data is never written again, so a write that a power loss
//! garbles cannot damage what was already synced.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use crate::verification::{BLOCK_BYTES, enable_direct_io};

const MAX_WRITE_BYTES: usize = 512 * 1024;
const ZERO_FILL_BYTES: usize = 128 * 1024;
/// A longer write would use up the zeros too soon to repay the cost of writing them.
const SMALL_WRITE_BYTES: usize = ZERO_FILL_BYTES / 4;

pub(super) struct Appender {
    file: File,
    /// Contains `MAX_WRITE_BYTES` at an address that is aligned for direct I/O.
    buffer: Box<[u8]>,
    /// The appended blocks.
    length: u64,
    /// The appended blocks and the zeros after them.
    file_length: u64,
}

impl Appender {
    pub(super) fn create(path: &Path, uses_page_cache: bool) -> io::Result<Self> {
        let file = File::create_new(path)?;
        if !uses_page_cache {
            enable_direct_io(&file);
        }
        let buffer = vec![0; MAX_WRITE_BYTES + BLOCK_BYTES].into();
        Ok(Self { file, buffer, length: 0, file_length: 0 })
    }

    /// Appends a prefix of `bytes`, padded with zeros to whole blocks, and returns the length of the
    /// prefix. An empty `bytes` writes zeros and appends nothing. A failed call may be repeated.
    pub(super) fn append_prefix(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let alignment = self.buffer.as_ptr().align_offset(BLOCK_BYTES);
        let blocks = &mut self.buffer[alignment..][..MAX_WRITE_BYTES];
        let byte_count = bytes.len().min(MAX_WRITE_BYTES);
        blocks[..byte_count].copy_from_slice(&bytes[..byte_count]);

        let padded_bytes = byte_count.next_multiple_of(BLOCK_BYTES);
        let mut write_bytes = padded_bytes.max(BLOCK_BYTES);
        if self.length + write_bytes as u64 > self.file_length && byte_count <= SMALL_WRITE_BYTES {
            write_bytes += ZERO_FILL_BYTES;
        }
        blocks[byte_count..write_bytes].fill(0);
        self.file.write_all_at(&blocks[..write_bytes], self.length)?;

        self.file_length = self.file_length.max(self.length + write_bytes as u64);
        self.length += padded_bytes as u64;
        Ok(byte_count)
    }

    pub(super) fn sync_data(&self) -> io::Result<()> {
        self.file.sync_data()
    }
}
