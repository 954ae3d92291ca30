//! Reads files from the disk instead of the page cache, which hides damage until it is evicted.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::{Duration, Instant};

use rustix::fs::{OFlags, fcntl_setfl};

use crate::StorageError;
use crate::error::{IoContext, is_media_error};

pub(crate) const BLOCK_BYTES: usize = zimra_protocol::DISK_BLOCK_BYTES;
const READ_BYTES: usize = 256 * 1024;

/// Returns the time of the first verification. It is random within `interval`, so that frequent
/// restarts do not prevent it, and the satellites of a host do not read at the same time.
pub(crate) fn draw_first_verification_time(interval: Duration) -> Instant {
    Instant::now() + interval.mul_f64(rand::random())
}

/// Makes reads and writes of `file` bypass the page cache, if its file system supports that.
pub(crate) fn enable_direct_io(file: &File) {
    if let Err(error) = fcntl_setfl(file, OFlags::DIRECT) {
        tracing::debug!(%error, "the file system has no direct I/O; using the page cache");
    }
}

/// Passes up to `limit_bytes` of the file at `path` to `visit_chunk`. The content ends early where
/// the file is missing or the disk cannot read it, so that the caller's checksum differs.
pub(crate) fn read_from_disk(
    path: &Path,
    limit_bytes: u64,
    mut visit_chunk: impl FnMut(&[u8]),
) -> Result<(), StorageError> {
    read_range_from_disk(path, 0..limit_bytes, |chunk| visit_chunk(chunk))
}

/// Like [`read_from_disk`], for a `range` that starts at a block.
pub(crate) fn read_range_from_disk(
    path: &Path,
    range: Range<u64>,
    visit_chunk: impl FnMut(&mut [u8]),
) -> Result<(), StorageError> {
    match read_chunks(path, range, visit_chunk) {
        Err(error) if error.kind() == ErrorKind::NotFound || is_media_error(&error) => Ok(()),
        result => result.describe_error("read", path),
    }
}

fn read_chunks(
    path: &Path,
    range: Range<u64>,
    mut visit_chunk: impl FnMut(&mut [u8]),
) -> io::Result<()> {
    let file = File::open(path)?;
    enable_direct_io(&file);
    let end_offset = range.end.min(file.metadata()?.len());
    let mut buffer = vec![0; READ_BYTES + BLOCK_BYTES];
    let alignment = buffer.as_ptr().align_offset(BLOCK_BYTES);
    let mut offset = range.start;
    while offset < end_offset {
        let chunk_bytes = (end_offset - offset).min(READ_BYTES as u64) as usize;
        let blocks = &mut buffer[alignment..][..chunk_bytes.next_multiple_of(BLOCK_BYTES)];
        let byte_count = file.read_at(blocks, offset)?.min(chunk_bytes);
        if byte_count == 0 {
            break;
        }
        visit_chunk(&mut blocks[..byte_count]);
        offset += byte_count as u64;
    }
    Ok(())
}
