//! Writes and replays a write-ahead log of one segment. `docs/formats.md` gives its layout.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::time::Duration;

use bytes::Bytes;
use zimra_protocol::{GroupId, LogOperation, LogRecord, SatelliteId};
use zimra_storage::{Replay, SatelliteDirectory, Wal, WalConfig};

/// The position of the checksum that ends a segment's header.
const HEADER_CHECKSUM_OFFSET: usize = 12;
const VERSION_OFFSET: usize = 8;
/// The size to which a batch is padded in version 2, and the first batch in version 3.
const BLOCK_BYTES: usize = 4096;
/// What follows the first batch in version 3.
const TAIL_COPY_BYTES: usize = 4 * BLOCK_BYTES;

static FIRST_SEGMENT_PATH: LazyLock<PathBuf> = LazyLock::new(|| {
    let record = LogRecord { group: GroupId::Directory(0), payload: Bytes::new() };
    write_segment(vec![LogOperation::Append(record)]).0
});

fn open_log(path: &Path) -> (Wal, Replay) {
    let directory = SatelliteDirectory::open(path, "fuzz", SatelliteId(0)).unwrap();
    let deleted_text_retention = Duration::from_secs(86_400);
    let verification_interval = deleted_text_retention;
    let config =
        WalConfig { deleted_text_retention, verification_interval, may_erase_text: |_| true };
    Wal::open(&directory, config, drop).expect("a damaged log opens")
}

/// Returns the relative path and the content of a segment that holds `operations`.
pub fn write_segment(operations: Vec<LogOperation>) -> (PathBuf, Vec<u8>) {
    let directory = tempfile::tempdir().unwrap();
    open_log(directory.path()).0.submit_batch(0, 1, operations);
    let entries = fs::read_dir(directory.path().join("wal")).unwrap();
    let path = entries.map(|entry| entry.unwrap().path()).min().unwrap();
    let mut content = fs::read(&path).unwrap();
    let used_bytes = repair_checksums(&mut content);
    content.truncate(used_bytes);
    (path.strip_prefix(directory.path()).unwrap().into(), content)
}

/// Returns the records of a log that consists of `segment`.
pub fn replay_segment(segment: &[u8]) -> Vec<LogRecord> {
    let directory = tempfile::tempdir().unwrap();
    drop(SatelliteDirectory::open(directory.path(), "fuzz", SatelliteId(0)).unwrap());
    fs::create_dir(directory.path().join("wal")).unwrap();
    fs::write(directory.path().join(&*FIRST_SEGMENT_PATH), segment).unwrap();
    open_log(directory.path()).1.records
}

/// Makes the checksum of every complete batch valid, and returns the offset after the last one.
pub fn repair_checksums(segment: &mut [u8]) -> usize {
    let read_field = |segment: &[u8], offset: usize| {
        Some(u32::from_le_bytes(*segment.get(offset..)?.first_chunk()?))
    };
    let mut checksum = read_field(segment, HEADER_CHECKSUM_OFFSET).unwrap_or_default();
    let version = read_field(segment, VERSION_OFFSET);
    let mut offset = HEADER_CHECKSUM_OFFSET + 4;
    let mut used_bytes = offset;
    while let Some(length @ 1..) = read_field(segment, offset + 4)
        && let end = offset + 8 + length as usize
        && let Some(covered) = segment.get(offset + 4..end)
    {
        let mut hasher = crc32fast::Hasher::new_with_initial(checksum);
        hasher.update(covered);
        checksum = hasher.finalize();
        segment[offset..][..4].copy_from_slice(&checksum.to_le_bytes());
        used_bytes = end;
        offset = match version {
            Some(2) => end.next_multiple_of(BLOCK_BYTES),
            Some(3) if offset < BLOCK_BYTES => end.next_multiple_of(BLOCK_BYTES) + TAIL_COPY_BYTES,
            _ => end,
        };
    }
    used_bytes
}
