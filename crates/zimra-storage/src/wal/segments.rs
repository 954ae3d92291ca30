//! [`Segments`]: the log's numbered files.
//!
//! Files are created at the new end and deleted at the old end, and the directory is synced after
//! each change. So the files that survive a crash are consecutive. A process never appends to a
//! file of an earlier process, whose tail may be torn.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, thread};

use super::appender::Appender;
use super::format::{self, Checksum, Entry};
use crate::StorageError;
use crate::directory::sync_parent;
use crate::error::IoContext;

const NO_SPACE_RETRY_INTERVAL: Duration = Duration::from_millis(200);
const RETAINED_BUFFER_BYTES: usize = 256 * 1024;

#[derive(Clone, Copy, Debug)]
pub(super) struct Segment {
    pub(super) number: u64,
    pub(super) length_bytes: u64,
}

pub(super) struct Segments {
    directory: PathBuf,
    /// The segments that are complete, oldest first.
    sealed: VecDeque<Segment>,
    /// The segment that receives the next batch. Its file is created with its first batch.
    current: Segment,
    appender: Option<Appender>,
    last_checksum: Checksum,
    total_bytes: u64,
    encoded_batch: Vec<u8>,
    deletion: Option<thread::JoinHandle<Result<(), StorageError>>>,
}

impl Segments {
    pub(super) fn new(
        directory: &Path,
        sealed: VecDeque<Segment>,
        last_checksum: Checksum,
    ) -> Self {
        let number = sealed.back().map_or(0, |segment| segment.number) + 1;
        Self {
            directory: directory.to_owned(),
            total_bytes: sealed.iter().map(|segment| segment.length_bytes).sum(),
            sealed,
            current: Segment { number, length_bytes: 0 },
            appender: None,
            last_checksum,
            encoded_batch: Vec::new(),
            deletion: None,
        }
    }

    pub(super) fn get_current(&self) -> Segment {
        self.current
    }

    pub(super) fn get_oldest_sealed(&self) -> Option<Segment> {
        self.sealed.front().copied()
    }

    pub(super) fn get_total_bytes(&self) -> u64 {
        self.total_bytes
    }

    pub(super) fn measure_available_bytes(&self) -> Result<u64, StorageError> {
        let statistics = rustix::fs::statvfs(&self.directory)
            .describe_error("measure the free space of", &self.directory)?;
        Ok(statistics.f_bavail.saturating_mul(statistics.f_frsize))
    }

    /// Encodes the next batch, and returns its length in bytes.
    pub(super) fn encode_batch(&mut self, entries: &[Entry]) -> usize {
        if self.appender.is_none() {
            format::append_header(&mut self.encoded_batch, self.last_checksum);
        }
        self.last_checksum =
            format::append_batch(&mut self.encoded_batch, self.last_checksum, entries);
        self.encoded_batch.len()
    }

    /// Cuts the encoded batch at a random length, as a power loss might.
    pub(super) fn tear_batch(&mut self) {
        self.encoded_batch.truncate(rand::random_range(0..=self.encoded_batch.len()));
    }

    /// Writes and syncs the encoded batch. It calls `on_no_space` and waits while the disk is full.
    pub(super) fn write_batch(
        &mut self,
        mut on_no_space: impl FnMut(),
    ) -> Result<(), StorageError> {
        let path = get_segment_path(&self.directory, self.current.number);
        let appender = match &mut self.appender {
            Some(appender) => appender,
            None => self.appender.insert(
                wait_for_space(&mut on_no_space, || Appender::create(&path))
                    .describe_error("create", &path)?,
            ),
        };
        let mut bytes = &self.encoded_batch[..];
        while !bytes.is_empty() {
            let byte_count = wait_for_space(&mut on_no_space, || appender.append_prefix(bytes))
                .describe_error("write", &path)?;
            bytes = &bytes[byte_count..];
        }
        appender.sync_data().describe_error("sync", &path)?;
        if self.current.length_bytes == 0 {
            sync_parent(&path)?;
        }
        self.current.length_bytes += self.encoded_batch.len() as u64;
        self.total_bytes += self.encoded_batch.len() as u64;
        self.encoded_batch.clear();
        self.encoded_batch.shrink_to(RETAINED_BUFFER_BYTES);
        Ok(())
    }

    /// Completes the current segment, unless it is empty.
    pub(super) fn seal_current(&mut self) {
        if self.appender.take().is_some() {
            self.sealed.push_back(self.current);
            self.current = Segment { number: self.current.number + 1, length_bytes: 0 };
        }
    }

    pub(super) fn is_deleting(&self) -> bool {
        self.deletion.as_ref().is_some_and(|thread| !thread.is_finished())
    }

    /// Starts to delete the sealed segments below `end_number`. Another thread does it, because
    /// each can take tens of milliseconds.
    pub(super) fn start_deletion(&mut self, end_number: u64) -> Result<(), StorageError> {
        self.finish_deletion()?;
        let count = self.sealed.partition_point(|segment| segment.number < end_number);
        let segments = Vec::from_iter(self.sealed.drain(..count));
        self.total_bytes -= segments.iter().map(|segment| segment.length_bytes).sum::<u64>();
        let directory = self.directory.clone();
        let thread = thread::Builder::new().name("wal-deletion".into()).spawn(move || {
            segments.iter().try_for_each(|segment| delete_segment(&directory, segment.number))
        });
        self.deletion =
            Some(thread.describe_error("start a thread that deletes from", &self.directory)?);
        Ok(())
    }

    /// Waits for the last deletion, and returns its result.
    pub(super) fn finish_deletion(&mut self) -> Result<(), StorageError> {
        self.deletion
            .take()
            .map_or(Ok(()), |thread| thread.join().expect("deletion does not panic"))
    }
}

/// Repeats `operation` until it no longer fails for lack of space.
fn wait_for_space<T>(
    mut on_no_space: impl FnMut(),
    mut operation: impl FnMut() -> io::Result<T>,
) -> io::Result<T> {
    loop {
        match operation() {
            Err(error)
                if matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) =>
            {
                on_no_space();
                thread::sleep(NO_SPACE_RETRY_INTERVAL);
            }
            result => return result,
        }
    }
}

pub(super) fn get_segment_path(directory: &Path, number: u64) -> PathBuf {
    directory.join(format!("{number:012}.log"))
}

/// Returns the numbers of the segment files in `directory`, in ascending order.
pub(super) fn list_segment_numbers(directory: &Path) -> Result<Vec<u64>, StorageError> {
    let mut numbers = Vec::new();
    for entry in fs::read_dir(directory).describe_error("list", directory)? {
        let path = entry.describe_error("list", directory)?.path();
        let number = path.file_stem().and_then(|stem| stem.to_str()?.parse().ok());
        numbers.extend(number.filter(|number| get_segment_path(directory, *number) == path));
    }
    numbers.sort_unstable();
    Ok(numbers)
}

pub(super) fn delete_segment(directory: &Path, number: u64) -> Result<(), StorageError> {
    let path = get_segment_path(directory, number);
    fs::remove_file(&path).describe_error("delete", &path)?;
    sync_parent(&path)
}
