//! Reads a log at start-up.
//!
//! Reading stops at the first batch that is unreadable or does not verify, and the segments after
//! it are deleted. A segment continues its predecessor at the batch that its header names, and
//! supersedes whatever follows that batch there.
//!
//! The sync of the last batch may have failed. A cache then still returns the batch, and a second
//! sync succeeds without writing it. So that batch is written again, to a new segment,
//! unless the sync marker shows that its sync succeeded.

use std::collections::VecDeque;
use std::fs::File;
use std::io::Read;
use std::path::Path;

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::format::{Checksum, DecodedSegment, decode_segment};
use super::{
    Segment, SegmentLog, delete_segment, get_segment_path, list_segment_numbers, measure_used_bytes,
};
use crate::StorageError;
use crate::directory::create_directory;
use crate::error::{IoContext, is_media_error};

impl SegmentLog {
    /// Opens or creates the log in `directory`, and passes each batch to `visit_batch` with the
    /// number of its segment. Also returns the size of what followed the last valid batch.
    /// `should_wait_for_space` is as in [`Self::write_batch`].
    pub(crate) fn open<B: Serialize + DeserializeOwned>(
        directory: &Path,
        should_wait_for_space: impl FnMut() -> bool,
        visit_batch: impl FnMut(u64, B),
    ) -> Result<(Self, u64), StorageError> {
        create_directory(directory)?;
        let numbers = list_segment_numbers(directory)?;
        let mut reader = LogReader {
            segments: VecDeque::new(),
            last_segment: None,
            discarded_bytes: 0,
            has_ended: false,
            visit_batch,
        };
        for &number in &numbers {
            reader.add_segment(number, read_intact_prefix(&get_segment_path(directory, number))?);
        }
        let LogReader { segments, last_segment, discarded_bytes, mut visit_batch, .. } = reader;
        let discarded_numbers = &numbers[segments.len()..];
        if discarded_bytes > 0 {
            tracing::warn!(
                directory = %directory.display(),
                last_valid_segment = segments.back().map(|segment| segment.number),
                discarded_segment_count = discarded_numbers.len(),
                discarded_bytes,
                "the log has a torn or damaged batch; keeping only the records before it"
            );
        }
        // Newest first, or a crash could leave a discarded segment as the start of the log.
        for &number in discarded_numbers.iter().rev() {
            delete_segment(directory, number)?;
        }
        let Some((number, DecodedSegment { batches, checksums, .. })) = last_segment else {
            return Ok((Self::new(directory, segments, Checksum(rand::random())), discarded_bytes));
        };
        let last_index = batches.len() - 1;
        let mut log = Self::new(directory, segments, checksums[last_index]);
        if log.sync_marker.has_batch(number, checksums[last_index + 1]) {
            log.last_checksum = checksums[last_index + 1];
        } else {
            log.encode_batch(&batches[last_index]);
            log.write_batch(should_wait_for_space)?;
            if last_index == 0 {
                // If this segment were lost later, recovery would take the gap for damage.
                log.delete_newest_sealed()?;
            }
        }
        batches.into_iter().for_each(|batch| visit_batch(number, batch));
        Ok((log, discarded_bytes))
    }
}

/// Returns the content of the file at `path`, up to the first block that the disk cannot read.
fn read_intact_prefix(path: &Path) -> Result<Vec<u8>, StorageError> {
    let mut content = Vec::new();
    match File::open(path).and_then(|mut file| file.read_to_end(&mut content)) {
        Err(error) if is_media_error(&error) => {
            let offset = content.len();
            tracing::warn!(path = %path.display(), offset, %error, "a log segment is unreadable");
        }
        result => _ = result.describe_error("read", path)?,
    }
    Ok(content)
}

struct LogReader<B, F> {
    segments: VecDeque<Segment>,
    /// Its batches are visited once it is known which of them the next segment supersedes.
    last_segment: Option<(u64, DecodedSegment<B>)>,
    discarded_bytes: u64,
    has_ended: bool,
    visit_batch: F,
}

impl<B: DeserializeOwned, F: FnMut(u64, B)> LogReader<B, F> {
    fn add_segment(&mut self, number: u64, mut content: Vec<u8>) {
        let mut end_offset = 0;
        if !self.has_ended
            && let Some(segment) = decode_segment(&mut content)
            && self.continue_after(segment.checksums[0])
        {
            end_offset = segment.end_offset;
            self.segments.push_back(Segment {
                number,
                length_bytes: content.len() as u64,
                tail_copy_offset: segment.tail_copy_offset,
                content_checksum: crc32fast::hash(&content),
            });
            // The log continues here, so the previous segment's tail was never part of it.
            self.discarded_bytes = segment.damaged_copy_bytes as u64;
            self.last_segment = Some((number, segment));
        } else {
            self.has_ended = true;
        }
        self.discarded_bytes += measure_used_bytes(&content[end_offset..]) as u64;
    }

    /// Visits the last segment's batches up to `checksum`, or returns false if it has no such batch.
    fn continue_after(&mut self, checksum: Checksum) -> bool {
        let Some((number, segment)) = &mut self.last_segment else { return true };
        let Some(count) = segment.checksums.iter().rposition(|it| *it == checksum) else {
            return false;
        };
        segment.batches.drain(..count).for_each(|batch| (self.visit_batch)(*number, batch));
        true
    }
}
