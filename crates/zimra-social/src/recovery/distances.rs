//! Arithmetic on a stream's sequence numbers, in which a gap has no length.

use super::{Gaps, SKIPPED_POSITION_COUNT};
use crate::streams::StreamKey;

impl Gaps {
    /// Counts the numbers above `after` and up to `last` that `stream` has not skipped.
    pub fn count_records(&self, stream: StreamKey, after: u64, last: u64) -> u64 {
        let overlaps = self
            .list_sequences(stream)
            .map(|gap| (gap.end - 1).min(last).saturating_sub((gap.start - 1).max(after)));
        last.saturating_sub(after) - overlaps.sum::<u64>()
    }

    /// Returns the number that is `distance` records after the record `sequence`.
    pub fn add_distance(&self, stream: StreamKey, sequence: u64, distance: u64) -> u64 {
        self.list_sequences(stream).fold(sequence.saturating_add(distance), |end, gap| {
            let is_passed = sequence < gap.start && gap.start <= end;
            if is_passed { end.saturating_add(gap.end - gap.start) } else { end }
        })
    }

    /// Returns the record before the newest `distance` ones up to `last`, or 0. `last` may be in a gap.
    pub fn subtract_distance(&self, stream: StreamKey, last: u64, distance: u64) -> u64 {
        match self.count_records(stream, 0, last).saturating_sub(distance) {
            0 => 0,
            record_count => self.add_distance(stream, 0, record_count),
        }
    }

    /// Returns whether two positions of an inbox that are `distance` apart may have a recovery between them.
    /// A lost position is in the first half of the skipped ones, because no replica lags by more.
    pub fn may_span_positions(&self, distance: u64) -> bool {
        !self.is_empty() && distance >= SKIPPED_POSITION_COUNT / 2
    }

    /// Returns the first number from `sequence` on that `stream` has not skipped.
    pub(crate) fn skip_gap(&self, stream: StreamKey, sequence: u64) -> u64 {
        let gap = self.list_sequences(stream).find(|gap| gap.contains(&sequence));
        gap.map_or(sequence, |gap| gap.end)
    }
}

#[cfg(test)]
mod tests {
    use zimra_protocol::CellId;

    use super::*;

    #[test]
    fn arithmetic_agrees_with_the_list_of_records() {
        let (mut gaps, stream) = (Gaps::default(), StreamKey::Reports(CellId(1)));
        gaps.account_indexes.insert(0, ());
        [1..4, 6..10, 11..20].into_iter().for_each(|it| gaps.insert_sequences(stream.to_id(), it));
        let records = [4, 5, 10, 20, 21, 22];
        for (index, &sequence) in records.iter().enumerate() {
            for (distance, &later) in (0..).zip(&records[index..]) {
                assert_eq!(gaps.add_distance(stream, sequence, distance), later);
            }
        }
        for (first, last) in (0..=22).flat_map(|first| (0..=22).map(move |last| (first, last))) {
            let earlier = records.into_iter().filter(|it| *it <= last);
            let count = earlier.clone().filter(|it| *it > first).count();
            assert_eq!(gaps.count_records(stream, first, last), count as u64);
            let expected = earlier.rev().nth(first as usize).unwrap_or(0);
            assert_eq!(gaps.subtract_distance(stream, last, first), expected);
        }
    }
}
