//! [`SegmentLog`]: checksummed batches in numbered files. The write-ahead log and the archive's
//! journal are each one.
//!
//! Files are created at the new end and deleted at the old end, and the directory is synced after
//! each change. So the files that survive a crash have no gap. No batch is appended to a file of an
//! earlier process or after a failed write, because the tail of such a file is unknown.

mod appender;
mod format;
mod recovery;
mod sync_marker;
mod tail_copy;

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, mem, thread};

use rustix::io::Errno;
use serde::Serialize;

use self::appender::Appender;
use self::format::Checksum;
use self::sync_marker::SyncMarker;
use self::tail_copy::{TAIL_COPY_BYTES, TailCopy};
use crate::directory::{remove_if_present, sync_parent};
use crate::error::IoContext;
use crate::verification::{BLOCK_BYTES, read_range_from_disk};
use crate::{Snapshot, StorageError};

const NO_SPACE_RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// Within these bounds, the buffer of batches keeps the capacity that the last one needed.
const MIN_BUFFER_BYTES: usize = 8 * 1024;
const MAX_BUFFER_BYTES: usize = 256 * 1024;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Segment {
    pub(crate) number: u64,
    pub(crate) length_bytes: u64,
    tail_copy_offset: Option<u64>,
    /// The CRC-32 of the first `length_bytes` of the [content](TailCopy::restore_content).
    content_checksum: u32,
}

impl Segment {
    fn new(number: u64) -> Self {
        Self { number, length_bytes: 0, tail_copy_offset: None, content_checksum: 0 }
    }

    /// Records that `batch` was appended at `offset`, and returns by how much the segment has grown.
    fn add_batch(&mut self, offset: u64, batch: &[u8]) -> u64 {
        static ZEROS: [u8; BLOCK_BYTES + TAIL_COPY_BYTES] = [0; _];
        let padding_bytes = (offset - self.length_bytes) as usize;
        let mut hasher = crc32fast::Hasher::new_with_initial(self.content_checksum);
        hasher.update(&ZEROS[..padding_bytes]);
        hasher.update(batch);
        self.content_checksum = hasher.finalize();
        self.length_bytes = offset + batch.len() as u64;
        self.tail_copy_offset.get_or_insert(tail_copy::compute_offset(batch.len()) as u64);
        (padding_bytes + batch.len()) as u64
    }

    /// Returns the checksum of the content in the file at `path`, which may be growing.
    fn read_checksum(&self, path: &Path) -> Result<u32, StorageError> {
        // A write of the copy follows that of all earlier bytes, so the copy is read first.
        let mut copy = None;
        if let Some(offset) = self.tail_copy_offset {
            let mut bytes = Vec::new();
            let range = offset..offset + TAIL_COPY_BYTES as u64;
            read_range_from_disk(path, range, |chunk| bytes.extend_from_slice(chunk))?;
            copy = Some(TailCopy::decode(offset, &bytes));
        }
        let (mut hasher, mut offset) = (crc32fast::Hasher::new(), 0);
        read_range_from_disk(path, 0..self.length_bytes, |chunk| {
            copy.iter().for_each(|copy| copy.restore_content(offset, chunk));
            hasher.update(chunk);
            offset += chunk.len() as u64;
        })?;
        Ok(hasher.finalize())
    }
}

pub(crate) struct SegmentLog {
    directory: PathBuf,
    /// The segments that are complete, oldest first.
    sealed: VecDeque<Segment>,
    /// The segment that receives the next batch. Its file is created with its first batch.
    current: Segment,
    appender: Option<(Appender, PathBuf)>,
    /// The checksum of the last batch that was synced.
    last_checksum: Checksum,
    sync_marker: SyncMarker,
    total_bytes: u64,
    encoded_batch: Vec<u8>,
    encoded_checksum: Checksum,
    is_sync_failure_injected: bool,
    /// Whether new segments stay in memory, for a replay that follows at once.
    pub(crate) uses_page_cache: bool,
    deletion: Option<thread::JoinHandle<Result<(), StorageError>>>,
}

impl SegmentLog {
    fn new(directory: &Path, sealed: VecDeque<Segment>, last_checksum: Checksum) -> Self {
        let number = sealed.back().map_or(0, |segment| segment.number) + 1;
        Self {
            directory: directory.to_owned(),
            total_bytes: sealed.iter().map(|segment| segment.length_bytes).sum(),
            sealed,
            current: Segment::new(number),
            sync_marker: SyncMarker::new(directory),
            appender: None,
            last_checksum,
            encoded_batch: Vec::new(),
            encoded_checksum: last_checksum,
            is_sync_failure_injected: false,
            uses_page_cache: false,
            deletion: None,
        }
    }

    pub(crate) fn get_current(&self) -> Segment {
        self.current
    }

    pub(crate) fn get_oldest_sealed(&self) -> Option<Segment> {
        self.sealed.front().copied()
    }

    pub(crate) fn get_total_bytes(&self) -> u64 {
        self.total_bytes
    }

    pub(crate) fn get_directory(&self) -> &Path {
        &self.directory
    }

    /// Returns the path of the oldest segment, which does not exist in an empty log.
    pub(crate) fn get_oldest_path(&self) -> PathBuf {
        get_segment_path(&self.directory, self.get_oldest_number())
    }

    pub(crate) fn get_oldest_number(&self) -> u64 {
        self.sealed.front().unwrap_or(&self.current).number
    }

    /// Returns the segments that have a batch, oldest first.
    pub(crate) fn list_segments(&self) -> Vec<Segment> {
        let segments = self.sealed.iter().chain([&self.current]);
        segments.filter(|segment| segment.length_bytes > 0).copied().collect()
    }

    /// Encodes the next batch, and returns its length in bytes.
    pub(crate) fn encode_batch(&mut self, batch: &impl Serialize) -> usize {
        if self.appender.is_none() {
            format::append_header(&mut self.encoded_batch, self.last_checksum);
        }
        self.encoded_checksum =
            format::append_batch(&mut self.encoded_batch, self.last_checksum, batch);
        self.encoded_batch.len()
    }

    /// Returns whether [`Self::write_batch`] may be called without an encoded batch. It then writes
    /// and syncs a block of zeros, which tests the disk and takes no space.
    pub(crate) fn can_probe(&self) -> bool {
        self.appender.is_some()
    }

    /// Cuts the encoded batch at a random length, as a power loss might.
    pub(crate) fn tear_batch(&mut self) {
        self.encoded_batch.truncate(rand::random_range(0..=self.encoded_batch.len()));
    }

    /// Makes the next sync fail, after its write has succeeded.
    pub(crate) fn inject_sync_failure(&mut self) {
        self.is_sync_failure_injected = true;
    }

    /// Writes and syncs the encoded batch. On a full disk it waits for as long as
    /// `should_wait_for_space` returns true. After a failure, the next batch supersedes this one.
    pub(crate) fn write_batch(
        &mut self,
        should_wait_for_space: impl FnMut() -> bool,
    ) -> Result<(), StorageError> {
        let result = self.write_and_sync(should_wait_for_space);
        match result {
            Ok(_) if self.encoded_batch.is_empty() => {}
            Ok(offset) => {
                self.total_bytes += self.current.add_batch(offset, &self.encoded_batch);
                self.last_checksum = self.encoded_checksum;
                self.sync_marker.record_batch(self.current.number, self.last_checksum);
            }
            Err(_) => self.seal_current(),
        }
        let capacity = self.encoded_batch.len().next_power_of_two();
        self.encoded_batch.clear();
        self.encoded_batch.shrink_to(capacity.clamp(MIN_BUFFER_BYTES, MAX_BUFFER_BYTES));
        result.map(drop)
    }

    /// Returns the offset of the batch.
    fn write_and_sync(
        &mut self,
        mut should_wait: impl FnMut() -> bool,
    ) -> Result<u64, StorageError> {
        let (appender, path) = match &mut self.appender {
            Some(appender) => appender,
            None => {
                let path = get_segment_path(&self.directory, self.current.number);
                // The file exists if the write of its first batch failed.
                remove_if_present(&path)?;
                let appender = wait_for_space(&mut should_wait, || {
                    Appender::create(&path, self.uses_page_cache)
                });
                self.appender.insert((appender.describe_error("create", &path)?, path))
            }
        };
        let offset = appender
            .append_batch(&self.encoded_batch, should_wait)
            .describe_error("write", path)?;
        if mem::take(&mut self.is_sync_failure_injected) {
            return Err(Errno::IO).describe_error("sync", path);
        }
        appender.sync_data().describe_error("sync", path)?;
        if self.current.length_bytes == 0 {
            sync_parent(path)?;
        }
        Ok(offset)
    }

    /// Completes the current segment, unless it is empty.
    pub(crate) fn seal_current(&mut self) {
        if self.appender.take().is_some() && self.current.length_bytes > 0 {
            self.sealed.push_back(self.current);
            self.current = Segment::new(self.current.number + 1);
        }
    }

    /// Adds all batches to `snapshot`. No later one is written to their files.
    pub(crate) fn link_segments(&mut self, snapshot: &Snapshot) -> Result<(), StorageError> {
        self.seal_current();
        let mut paths = self.sealed.iter().map(|it| get_segment_path(&self.directory, it.number));
        paths.try_for_each(|path| snapshot.link_file(&path))
    }

    fn delete_newest_sealed(&mut self) -> Result<(), StorageError> {
        let Some(segment) = self.sealed.pop_back() else { return Ok(()) };
        self.total_bytes -= segment.length_bytes;
        delete_segment(&self.directory, segment.number)
    }

    pub(crate) fn is_deleting(&self) -> bool {
        self.deletion.as_ref().is_some_and(|thread| !thread.is_finished())
    }

    /// Starts to delete the sealed segments below `end_number`. Another thread does it, because
    /// each can take tens of milliseconds.
    pub(crate) fn start_deletion(&mut self, end_number: u64) -> Result<(), StorageError> {
        self.finish_deletion()?;
        let count = self.sealed.partition_point(|segment| segment.number < end_number);
        let segments = Vec::from_iter(self.sealed.drain(..count));
        self.total_bytes -= segments.iter().map(|segment| segment.length_bytes).sum::<u64>();
        let directory = self.directory.clone();
        let thread = thread::Builder::new().name("log-deletion".into()).spawn(move || {
            segments.iter().try_for_each(|segment| delete_segment(&directory, segment.number))
        });
        self.deletion =
            Some(thread.describe_error("start a thread that deletes from", &self.directory)?);
        Ok(())
    }

    /// Waits for the last deletion, and returns its result.
    pub(crate) fn finish_deletion(&mut self) -> Result<(), StorageError> {
        self.deletion
            .take()
            .map_or(Ok(()), |thread| thread.join().expect("deletion does not panic"))
    }
}

/// Reads `segments` from the disk, and returns the number of the newest whose file in `directory`
/// differs from what was written.
pub(crate) fn find_damaged_segment(
    directory: &Path,
    segments: &[Segment],
) -> Result<Option<u64>, StorageError> {
    for segment in segments.iter().rev() {
        let path = get_segment_path(directory, segment.number);
        if segment.read_checksum(&path)? != segment.content_checksum {
            return Ok(Some(segment.number));
        }
    }
    Ok(None)
}

/// Returns the length of `bytes` without the zeros at their end.
fn measure_used_bytes(bytes: &[u8]) -> usize {
    bytes.iter().rposition(|byte| *byte != 0).map_or(0, |index| index + 1)
}

/// Repeats `operation` while it fails for lack of space and `should_wait` returns true.
fn wait_for_space<T>(
    mut should_wait: impl FnMut() -> bool,
    mut operation: impl FnMut() -> io::Result<T>,
) -> io::Result<T> {
    loop {
        match operation() {
            Err(error)
                if matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
                    && should_wait() =>
            {
                thread::sleep(NO_SPACE_RETRY_INTERVAL);
            }
            result => return result,
        }
    }
}

fn get_segment_path(directory: &Path, number: u64) -> PathBuf {
    directory.join(format!("{number:012}.log"))
}

/// Returns the numbers of the segment files in `directory`, in ascending order.
fn list_segment_numbers(directory: &Path) -> Result<Vec<u64>, StorageError> {
    let mut numbers = Vec::new();
    for entry in fs::read_dir(directory).describe_error("list", directory)? {
        let path = entry.describe_error("list", directory)?.path();
        let number = path.file_stem().and_then(|stem| stem.to_str()?.parse().ok());
        numbers.extend(number.filter(|number| get_segment_path(directory, *number) == path));
    }
    numbers.sort_unstable();
    Ok(numbers)
}

fn delete_segment(directory: &Path, number: u64) -> Result<(), StorageError> {
    let path = get_segment_path(directory, number);
    remove_if_present(&path)?;
    sync_parent(&path)
}
