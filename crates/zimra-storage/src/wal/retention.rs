//! [`Retention`]: which part of the log each group still needs.

use bytes::Bytes;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use zimra_protocol::{GroupId, LogOperation, LogRecord};

/// An upper bound on what a record takes beside its payload and the padding of its batch.
const RECORD_OVERHEAD_BYTES: u64 = 40;

/// An operation as it is stored. `index` counts a group's records from its first one, which lets
/// replay notice that the beginning of a group is missing.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Entry {
    Append {
        group: GroupId,
        index: u64,
        payload: Bytes,
    },
    /// Discards the group's records before `index`.
    Truncate {
        group: GroupId,
        index: u64,
    },
}

/// A position in one group's sequence of records.
#[derive(Clone, Copy, Debug)]
struct Position {
    /// The number of earlier records.
    index: u64,
    /// The size of the earlier records.
    offset_bytes: u64,
    /// No record from this position on is in an earlier segment.
    segment: u64,
}

/// The records that a group retains.
#[derive(Debug)]
struct Extent {
    start: Position,
    end: Position,
    /// Not stored, because a checkpoint in progress does not survive a restart either.
    mark: Option<Mark>,
}

#[derive(Debug)]
struct Mark {
    position: Position,
    /// The segment of the last record before `position`.
    previous_segment: u64,
}

#[derive(Debug, Default)]
pub(super) struct Retention {
    extents: FxHashMap<GroupId, Extent>,
    live_bytes: u64,
    newest_garbage_segment: Option<u64>,
}

impl Retention {
    /// Returns the size of all retained records.
    pub(super) fn get_live_bytes(&self) -> u64 {
        self.live_bytes
    }

    /// Returns the newest segment in which a truncation has discarded a record since start-up.
    pub(super) fn get_newest_garbage_segment(&self) -> Option<u64> {
        self.newest_garbage_segment
    }

    /// Returns the groups that need `segment` or an older one, each with its live bytes.
    pub(super) fn list_groups_needing(&self, segment: u64) -> impl Iterator<Item = (GroupId, u64)> {
        let extents =
            self.extents.iter().filter(move |(_, extent)| extent.start.segment <= segment);
        extents.map(|(group, extent)| (*group, extent.end.offset_bytes - extent.start.offset_bytes))
    }

    /// Returns the number of the oldest segment that any group needs, or `u64::MAX`.
    pub(super) fn get_oldest_needed_segment(&self) -> u64 {
        self.extents.values().map(|extent| extent.start.segment).min().unwrap_or(u64::MAX)
    }

    /// Applies an operation that is about to be written to `segment`, and returns its stored form.
    pub(super) fn apply_operation(
        &mut self,
        operation: LogOperation,
        segment: u64,
    ) -> Option<Entry> {
        match operation {
            LogOperation::Append(LogRecord { group, payload }) => {
                let index = self.add_record(group, 0, payload.len(), segment);
                Some(Entry::Append { group, index, payload })
            }
            LogOperation::Mark(group) => {
                let extent = self.extents.get_mut(&group)?;
                let position = Position { segment, ..extent.end };
                extent.mark = Some(Mark { position, previous_segment: extent.end.segment });
                None
            }
            LogOperation::TruncateToMark(group) => {
                let extent = self.extents.get_mut(&group)?;
                let Mark { position: mark, previous_segment } = extent.mark.take()?;
                self.newest_garbage_segment =
                    self.newest_garbage_segment.max(Some(previous_segment));
                self.live_bytes -= mark.offset_bytes - extent.start.offset_bytes;
                extent.start = mark;
                if mark.index == extent.end.index {
                    self.extents.remove(&group);
                }
                Some(Entry::Truncate { group, index: mark.index })
            }
        }
    }

    /// Retains one more record, and returns its index: `first_index` if the group had no record.
    pub(super) fn add_record(
        &mut self,
        group: GroupId,
        first_index: u64,
        payload_bytes: usize,
        segment: u64,
    ) -> u64 {
        let start = Position { index: first_index, offset_bytes: 0, segment };
        let extent = self.extents.entry(group).or_insert(Extent { start, end: start, mark: None });
        let Position { index, offset_bytes, .. } = extent.end;
        let record_bytes = payload_bytes as u64 + RECORD_OVERHEAD_BYTES;
        extent.end =
            Position { index: index + 1, offset_bytes: offset_bytes + record_bytes, segment };
        self.live_bytes += record_bytes;
        index
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entries_match_their_golden_file() {
        zimra_golden::Golden::default()
            .add_type::<Vec<Entry>>("batch")
            .assert_file("golden/wal.txt");
    }
}
