//! Unread counts. Only others' live messages count.
//!
//! An account's own message raises its read position. So the count is the distance from there to
//! the last record, without the *exclusions*: deleted messages, changes to the group, and the
//! numbers that the account cannot read. They form a set, so repeated notices change nothing.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use zimra_protocol::limits::MAX_UNREAD_RUNS;

use super::row::RowKey;
use crate::Table;
use crate::checkpoint::checkpoint_fields;

/// Ascending ranges of sequence numbers, with an unread message between any two.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct ExcludedRanges(Vec<Range<u64>>);

impl ExcludedRanges {
    fn contains_sequence(&self, sequence: u64) -> bool {
        let index = self.0.partition_point(|range| range.end <= sequence);
        self.0.get(index).is_some_and(|range| range.start <= sequence)
    }

    /// Adds `new`, which is not empty, and returns whether the set has changed.
    fn insert_range(&mut self, mut new: Range<u64>) -> bool {
        let start_index = self.0.partition_point(|range| range.end < new.start);
        let end_index = self.0.partition_point(|range| range.start <= new.end);
        for range in &self.0[start_index..end_index] {
            if range.start <= new.start && new.end <= range.end {
                return false;
            }
            new = range.start.min(new.start)..range.end.max(new.end);
        }
        self.0.splice(start_index..end_index, [new]);
        if self.0.len() > MAX_UNREAD_RUNS {
            // Moving the oldest range up to the next one keeps the count.
            let oldest = self.0.remove(0);
            self.0[0].start -= oldest.end - oldest.start;
        }
        true
    }
}

/// One account's progress in reading a conversation.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ReadState {
    /// The read position.
    pub read_sequence: u64,
    excluded: ExcludedRanges,
}

impl ReadState {
    /// Returns whether the record `sequence` counts as unread, once the inbox has it.
    pub fn is_unread(&self, sequence: u64) -> bool {
        sequence > self.read_sequence && !self.excluded.contains_sequence(sequence)
    }

    /// Counts the unread messages up to `last_sequence`.
    pub fn count_unread(&self, last_sequence: u64) -> u64 {
        let (start, end) = (self.read_sequence + 1, last_sequence + 1);
        let count_overlap =
            |range: &Range<u64>| range.end.min(end).saturating_sub(range.start.max(start));
        end.saturating_sub(start) - self.excluded.0.iter().map(count_overlap).sum::<u64>()
    }
}

/// A row of the inbox of the account with this index.
pub(super) type RowId = (u32, RowKey);

/// The exclusions above each row's read position. Most rows have none.
#[derive(Default)]
pub(crate) struct Exclusions {
    ranges: Table<RowId, ExcludedRanges>,
}

checkpoint_fields!(Exclusions { ranges });

impl Exclusions {
    pub(super) fn get_read_state(&self, row: RowId, read_sequence: u64) -> ReadState {
        ReadState { read_sequence, excluded: self.ranges.get(&row).cloned().unwrap_or_default() }
    }

    /// Excludes those of `sequences` that are above `read_sequence`. Returns whether any is new.
    pub(super) fn exclude_range(
        &mut self,
        row: RowId,
        read_sequence: u64,
        sequences: Range<u64>,
    ) -> bool {
        let range = sequences.start.max(read_sequence + 1)..sequences.end;
        !range.is_empty() && self.ranges.get_or_default(row).insert_range(range)
    }

    /// Removes the ranges that end at or before `read_sequence`.
    pub(super) fn remove_read_ranges(&mut self, row: RowId, read_sequence: u64) {
        let Some(ExcludedRanges(ranges)) = self.ranges.get_mut(&row) else { return };
        ranges.retain(|range| range.end - 1 > read_sequence);
        if ranges.is_empty() {
            self.ranges.remove(&row);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_are_bounded_and_keep_the_count() {
        let mut state = ReadState::default();
        let run_count = 10 * MAX_UNREAD_RUNS as u64;
        for sequence in (1..=run_count).map(|index| 2 * index) {
            assert!(state.excluded.insert_range(sequence..sequence + 1));
            assert!(!state.excluded.insert_range(sequence..sequence + 1));
        }
        assert_eq!(state.excluded.0.len(), MAX_UNREAD_RUNS);
        assert_eq!(state.count_unread(2 * run_count), run_count);
        state.read_sequence = 2 * (run_count - 7);
        assert_eq!(state.count_unread(2 * run_count), 7);
    }
}
