//! Reads the log at start-up.
//!
//! Replay stops at the first batch that does not verify, and deletes the segments after it. Each
//! group is then returned exactly as it was at that point, or not at all: a group whose beginning
//! was deleted on the strength of a truncation that is now lost is left out. To replication a
//! damaged disk is therefore an old or empty disk, which its restart rule tolerates.

use std::collections::{BTreeMap, VecDeque};
use std::fs;
use std::path::Path;

use bytes::Bytes;
use zimra_protocol::{GroupId, LogRecord};

use super::format::{self, Checksum, Entry};
use super::retention::Retention;
use super::segments::{Segment, Segments, delete_segment, get_segment_path, list_segment_numbers};
use crate::StorageError;
use crate::directory::sync_parent;
use crate::error::IoContext;

/// What a log held at start-up.
#[derive(Debug, Default)]
pub struct Replay {
    /// The retained records, in log order within each group.
    pub records: Vec<LogRecord>,
    /// The size of what followed the last valid batch: a torn write, or damage.
    pub discarded_bytes: u64,
}

pub(super) fn replay_log(directory: &Path) -> Result<(Segments, Retention, Replay), StorageError> {
    let numbers = list_segment_numbers(directory)?;
    let mut reader = LogReader::default();
    for &number in &numbers {
        let path = get_segment_path(directory, number);
        reader.read_segment(number, &fs::read(&path).describe_error("read", &path)?);
    }
    let LogReader { segments, last_checksum, groups, discarded_bytes, .. } = reader;
    let discarded_numbers = &numbers[segments.len()..];
    if discarded_bytes > 0 {
        tracing::warn!(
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
    // The previous process may have ended between a write and its sync.
    if let Some(segment) = segments.back() {
        let path = get_segment_path(directory, segment.number);
        fs::File::open(&path).and_then(|file| file.sync_data()).describe_error("sync", &path)?;
        sync_parent(&path)?;
    }
    let (retention, records) = collect_records(groups);
    let last_checksum = last_checksum.unwrap_or_else(|| Checksum(rand::random()));
    let segments = Segments::new(directory, segments, last_checksum);
    Ok((segments, retention, Replay { records, discarded_bytes }))
}

fn collect_records(groups: BTreeMap<GroupId, GroupRecords>) -> (Retention, Vec<LogRecord>) {
    let (mut retention, mut records) = (Retention::default(), Vec::new());
    for (group, GroupRecords { first_index, has_beginning, payloads }) in groups {
        if !has_beginning {
            tracing::warn!(?group, "discarding a replica whose first records are missing");
            continue;
        }
        for (segment, payload) in payloads {
            retention.add_record(group, first_index, payload.len(), segment);
            records.push(LogRecord { group, payload });
        }
    }
    (retention, records)
}

/// Consecutive records of one group.
#[derive(Default)]
struct GroupRecords {
    first_index: u64,
    /// Whether the group retains no record before `first_index`.
    has_beginning: bool,
    /// Each payload with the number of its segment.
    payloads: Vec<(u64, Bytes)>,
}

#[derive(Default)]
struct LogReader {
    segments: VecDeque<Segment>,
    last_checksum: Option<Checksum>,
    groups: BTreeMap<GroupId, GroupRecords>,
    discarded_bytes: u64,
    has_ended: bool,
}

impl LogReader {
    fn read_segment(&mut self, number: u64, content: &[u8]) {
        let mut input = content;
        self.has_ended = self.has_ended || self.read_batches(number, &mut input) == 0;
        if !self.has_ended {
            self.segments.push_back(Segment { number, length_bytes: content.len() as u64 });
            // The log continues here, so the previous segment's tail was never part of it.
            self.discarded_bytes = 0;
        }
        let last_used = input.iter().rposition(|byte| *byte != 0);
        self.discarded_bytes += last_used.map_or(0, |index| index as u64 + 1);
    }

    /// Applies the batches that continue the log, and returns their number.
    fn read_batches(&mut self, segment: u64, input: &mut &[u8]) -> usize {
        let Some(mut previous) = format::take_header(input) else { return 0 };
        if self.last_checksum.is_some_and(|last| last != previous) {
            return 0;
        }
        let mut batch_count = 0;
        while let Some((entries, checksum)) = format::take_batch(input, previous) {
            entries.into_iter().for_each(|entry| self.apply_entry(segment, entry));
            previous = checksum;
            self.last_checksum = Some(checksum);
            batch_count += 1;
        }
        batch_count
    }

    fn apply_entry(&mut self, segment: u64, entry: Entry) {
        match entry {
            Entry::Append { group, index, payload } => {
                let records = self.groups.entry(group).or_default();
                // Index 0 also follows the records of a group that an earlier replay left out.
                if index == 0 || records.payloads.is_empty() {
                    let has_beginning = index == 0;
                    *records = GroupRecords { first_index: index, has_beginning, payloads: vec![] };
                }
                records.payloads.push((segment, payload));
            }
            Entry::Truncate { group, index } => {
                let Some(records) = self.groups.get_mut(&group) else { return };
                let Some(discarded_count) = index.checked_sub(records.first_index) else { return };
                if discarded_count >= records.payloads.len() as u64 {
                    self.groups.remove(&group);
                } else {
                    records.payloads.drain(..discarded_count as usize);
                    (records.first_index, records.has_beginning) = (index, true);
                }
            }
        }
    }
}
