//! The free space of a file system, and the reserves that order who stops writing first.
//!
//! Every check compares one figure, which covers both blocks and inodes.

use std::path::Path;

use crate::StorageError;
use crate::error::IoContext;

/// The disk counts as full below this much free space, which is left for deletions and for handing
/// cells off, and until twice as much is free again.
pub(crate) const RESERVED_BYTES: u64 = 128 * 1024 * 1024;
/// Copies from other holders end where a full disk has recovered, so they never make it count as full.
pub(crate) const COPY_RESERVE_BYTES: u64 = 2 * RESERVED_BYTES;
/// Uploads end well before the log counts the disk as full.
pub(crate) const UPLOAD_RESERVE_BYTES: u64 = 4 * RESERVED_BYTES;
/// The inodes that correspond to `RESERVED_BYTES`, at ext4's default of one for each 16 KiB.
const MAX_RESERVED_INODE_COUNT: u64 = RESERVED_BYTES / (16 * 1024);
/// A file system with few inodes reserves their number divided by this.
const INODE_RESERVE_DIVISOR: u64 = 16;

/// Returns the free space of the file system that holds `path`. Inodes that have reached a reserve
/// count as the bytes of that reserve.
pub(crate) fn measure_available_bytes(path: &Path) -> Result<u64, StorageError> {
    let statistics = rustix::fs::statvfs(path).describe_error("measure the free space of", path)?;
    let free_bytes = statistics.f_bavail.saturating_mul(statistics.f_frsize);
    Ok(limit_by_inodes(free_bytes, statistics.f_favail, statistics.f_files))
}

/// `inode_count` is 0 on a file system that has no limit of inodes.
fn limit_by_inodes(free_bytes: u64, free_inode_count: u64, inode_count: u64) -> u64 {
    let reserved_count = (inode_count / INODE_RESERVE_DIVISOR).min(MAX_RESERVED_INODE_COUNT);
    match free_inode_count.saturating_mul(RESERVED_BYTES).checked_div(reserved_count) {
        // Above all reserves, inodes do not limit the size of a write, such as a purge's.
        Some(inode_bytes) if inode_bytes < UPLOAD_RESERVE_BYTES => free_bytes.min(inode_bytes),
        _ => free_bytes,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FREE_BYTES: u64 = 1 << 40;

    #[test]
    fn shortage_of_inodes_ends_uploads_then_copies_then_other_writes() {
        for (inode_count, expected) in
            [(1_600, [400, 200, 100]), (1 << 26, [32_768, 16_384, 8_192])]
        {
            let least_counts =
                [UPLOAD_RESERVE_BYTES, COPY_RESERVE_BYTES, RESERVED_BYTES].map(|reserve_bytes| {
                    (0..).find(|it| limit_by_inodes(FREE_BYTES, *it, inode_count) >= reserve_bytes)
                });
            assert_eq!(least_counts, expected.map(Some));
        }
    }

    #[test]
    fn sufficient_or_unlimited_inodes_leave_the_free_bytes() {
        for (free_count, inode_count) in [(0, 0), (400, 1_600), (u64::MAX, u64::MAX)] {
            assert_eq!(limit_by_inodes(FREE_BYTES, free_count, inode_count), FREE_BYTES);
        }
        assert_eq!(limit_by_inodes(7, 399, 1_600), 7);
    }
}
