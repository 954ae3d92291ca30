//! Unread counts. Only others' live messages count.
//!
//! An account's own message raises its read position, or else is excluded. So the count is the distance
//! from there to the last record, without the *exclusions*: deleted messages, changes to the group, and the
//! numbers that the account cannot read. They form a set, so repeated notices change nothing.
//!
//! Long runs are ranges, of which a row has few. The others are bits, so that the set needs no limit.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use zimra_protocol::api::{PeerPositions, RowStatus};

use super::row::{Row, RowKey};
use crate::{Rules, Table};

/// The ranges of a row under the rules before [`Rules::V0_5`], which had no bits.
const MAX_RANGE_COUNT_V0_4: usize = 256;
/// The sequence numbers of one entry of [`Exclusions::blocks`].
const BLOCK_LENGTH: u64 = u64::BITS as u64;

/// Ascending ranges of sequence numbers that do not touch.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ExcludedRanges(Vec<Range<u64>>);

impl ExcludedRanges {
    /// Returns the bits of the block `block_index` that are in a range.
    fn build_mask(&self, block_index: u64) -> u64 {
        let first = self.0.partition_point(|range| range.end <= block_index * BLOCK_LENGTH);
        let masks = self.0[first..].iter().map(|range| build_mask(block_index, range));
        masks.take_while(|&mask| mask != 0).fold(0, |all, mask| all | mask)
    }

    /// Adds `new`, which is not empty, and returns whether the set has changed.
    fn insert_range(&mut self, mut new: Range<u64>, rules: Rules) -> bool {
        let start_index = self.0.partition_point(|range| range.end < new.start);
        let end_index = self.0.partition_point(|range| range.start <= new.end);
        for range in &self.0[start_index..end_index] {
            if range.start <= new.start && new.end <= range.end {
                return false;
            }
            new = range.start.min(new.start)..range.end.max(new.end);
        }
        self.0.splice(start_index..end_index, [new]);
        if rules < Rules::V0_5 && self.0.len() > MAX_RANGE_COUNT_V0_4 {
            let oldest = self.0.remove(0);
            self.0[0].start -= oldest.end - oldest.start;
        }
        true
    }
}

/// Returns the bits of the block `block_index` whose sequence numbers are in `sequences`.
fn build_mask(block_index: u64, sequences: &Range<u64>) -> u64 {
    let select_below = |sequence: u64| {
        let bit_count = sequence.saturating_sub(block_index * BLOCK_LENGTH).min(BLOCK_LENGTH);
        ((1_u128 << bit_count) - 1) as u64
    };
    select_below(sequences.end) & !select_below(sequences.start)
}

/// One account's progress in reading a conversation.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ReadState {
    /// The read position.
    pub read_sequence: u64,
    /// What the peer of a direct conversation has shared.
    pub peer_positions: PeerPositions,
    /// Whether the row is a request, hidden or muted.
    pub status: RowStatus,
    /// The records that count as unread although a block may withhold them.
    pub unchecked_sequences: Option<Range<u64>>,
    ranges: ExcludedRanges,
    /// The index and the bits of each block.
    blocks: Vec<(u64, u64)>,
}

impl ReadState {
    /// Sets `status`.
    pub fn with_status(self, status: RowStatus) -> Self {
        Self { status, ..self }
    }

    /// Keeps the record `sequence` from counting as unread.
    pub fn exclude_sequence(&mut self, sequence: u64) {
        self.exclude_bits(sequence / BLOCK_LENGTH, 1 << (sequence % BLOCK_LENGTH));
    }

    fn exclude_bits(&mut self, block_index: u64, bits: u64) {
        let bits = bits & !self.ranges.build_mask(block_index);
        match self.blocks.binary_search_by_key(&block_index, |it| it.0) {
            Ok(index) => self.blocks[index].1 |= bits,
            Err(index) => self.blocks.insert(index, (block_index, bits)),
        }
    }

    /// Adds the `withheld` messages of `row`, which has no ranges there.
    pub(super) fn add_withheld(&mut self, withheld: &Exclusions, row: RowId) {
        for (block_index, bits) in withheld.list_blocks(row, &(0..u64::MAX)) {
            self.exclude_bits(block_index, bits);
        }
        self.unchecked_sequences = withheld.recounts.get(&row).cloned();
    }

    /// Counts the unread messages up to `last_sequence`.
    pub fn count_unread(&self, last_sequence: u64) -> u64 {
        let (start, end) = (self.read_sequence + 1, last_sequence + 1);
        let count_overlap =
            |range: &Range<u64>| range.end.min(end).saturating_sub(range.start.max(start));
        let count_bits = |&(index, bits): &(u64, u64)| {
            u64::from((bits & build_mask(index, &(start..end))).count_ones())
        };
        let counts = self.ranges.0.iter().map(count_overlap);
        end.saturating_sub(start) - counts.chain(self.blocks.iter().map(count_bits)).sum::<u64>()
    }
}

/// A row of the inbox of the account with this index.
pub(super) type RowId = (u32, RowKey);

/// The exclusions above each row's read position. Most rows have none.
#[derive(Default)]
pub(crate) struct Exclusions {
    pub(crate) ranges: Table<RowId, ExcludedRanges>,
    /// By block index, a bit for each exclusion that is in no range.
    pub(crate) blocks: Table<(RowId, u64), u64>,
    /// The records whose exclusions a forced recovery, or the rules before [`Rules::V0_5`], may have lost.
    pub(crate) recounts: Table<RowId, Range<u64>>,
    /// Those of `recounts` that a read has shown unfinished. Their rows change when they finish.
    pub(crate) deferred_recounts: Table<RowId, ()>,
}

impl Exclusions {
    pub(super) fn get_read_state(&self, row: RowId, read_sequence: u64) -> ReadState {
        let ranges = self.ranges.get(&row).cloned().unwrap_or_default();
        let blocks = self.list_blocks(row, &(0..u64::MAX));
        ReadState { read_sequence, ranges, blocks, ..ReadState::default() }
    }

    pub(super) fn contains_sequence(&self, row: RowId, sequence: u64) -> bool {
        let index = sequence / BLOCK_LENGTH;
        let range_mask = self.ranges.get(&row).map_or(0, |ranges| ranges.build_mask(index));
        let bits = self.blocks.get(&(row, index)).unwrap_or(&0) | range_mask;
        bits >> (sequence % BLOCK_LENGTH) & 1 == 1
    }

    /// Excludes those of `sequences` that are above `read_sequence`. Returns whether any is new.
    pub(super) fn exclude_range(
        &mut self,
        row: RowId,
        read_sequence: u64,
        sequences: Range<u64>,
        rules: Rules,
    ) -> bool {
        let range = sequences.start.max(read_sequence + 1)..sequences.end;
        if rules >= Rules::V0_5 && range.end <= range.start.saturating_add(BLOCK_LENGTH) {
            return self.set_bits(row, range);
        }
        self.clear_bits(row, &range);
        !range.is_empty() && self.ranges.get_or_default(row).insert_range(range, rules)
    }

    /// Excludes `sequences`, which are above the read position. Returns whether any is new.
    pub(super) fn set_bits(&mut self, row: RowId, sequences: Range<u64>) -> bool {
        let mut is_new = false;
        for index in sequences.start / BLOCK_LENGTH..sequences.end.div_ceil(BLOCK_LENGTH) {
            let range_mask = self.ranges.get(&row).map_or(0, |ranges| ranges.build_mask(index));
            let mask = build_mask(index, &sequences) & !range_mask;
            if mask != 0 {
                let bits = self.blocks.get_or_default((row, index));
                is_new |= mask & !*bits != 0;
                *bits |= mask;
            }
        }
        is_new
    }

    /// Excludes the owner's message `sequence` from a row that ended at `known_sequence`, and returns
    /// whether that is new. Before [`Rules::V0_7`], an update named only the newest own message, so
    /// the records that came with it need a recount.
    pub(super) fn exclude_own_message(
        &mut self,
        row_id: RowId,
        row: &Row,
        known_sequence: u64,
        sequence: u64,
        rules: Rules,
    ) -> bool {
        if sequence <= row.read_sequence || !self.set_bits(row_id, sequence..sequence + 1) {
            return false;
        }
        if rules < Rules::V0_7 {
            let last_certain = if sequence > known_sequence { known_sequence } else { 0 };
            self.extend_recount(row_id, last_certain.max(row.read_sequence) + 1..sequence);
        }
        true
    }

    /// Makes the recount of `row` cover `sequences`.
    pub(super) fn extend_recount(&mut self, row: RowId, sequences: Range<u64>) {
        if !sequences.is_empty() {
            let recount = self.recounts.get_or_insert_with(row, || sequences.clone());
            *recount = recount.start.min(sequences.start)..recount.end.max(sequences.end);
        }
    }

    /// Defers the recount of `row`, and returns whether it has one.
    pub(super) fn defer_recount(&mut self, row: RowId) -> bool {
        self.recounts.contains_key(&row).then(|| self.deferred_recounts.insert(row, ())).is_some()
    }

    /// Removes all that the set has of `row`, and returns whether it had any bit or recount.
    pub(super) fn remove_row(&mut self, row: RowId) -> bool {
        let has_entry =
            self.recounts.contains_key(&row) || !self.list_blocks(row, &(0..u64::MAX)).is_empty();
        self.remove_read_ranges(row, u64::MAX);
        has_entry
    }

    /// Removes the bits, and the ranges, that end at or before `read_sequence`.
    pub(super) fn remove_read_ranges(&mut self, row: RowId, read_sequence: u64) {
        self.clear_bits(row, &(0..read_sequence.saturating_add(1)));
        self.limit_recount(row, read_sequence.saturating_add(1));
        let Some(ExcludedRanges(ranges)) = self.ranges.get_mut(&row) else { return };
        ranges.retain(|range| range.end - 1 > read_sequence);
        if ranges.is_empty() {
            self.ranges.remove(&row);
        }
    }

    /// Marks the unread records of a row for a recount.
    pub(super) fn require_recount(&mut self, index: u32, row: &Row) {
        let sequences = row.read_sequence + 1..row.progress.last_sequence + 1;
        if sequences.is_empty() {
            return;
        }
        // Only with so many records can earlier rules have moved a range onto live messages.
        if sequences.end - sequences.start >= 2 * (MAX_RANGE_COUNT_V0_4 as u64 - 1) {
            self.ranges.remove(&(index, row.key));
        }
        self.recounts.insert((index, row.key), sequences);
    }

    /// Removes the records below `start` from the recount of `row`.
    pub(super) fn limit_recount(&mut self, row: RowId, start: u64) {
        let Some(sequences) = self.recounts.get_mut(&row) else { return };
        sequences.start = sequences.start.max(start);
        if sequences.is_empty() {
            self.recounts.remove(&row);
            self.deferred_recounts.remove(&row);
        }
    }

    /// Lists the blocks that may have bits of `sequences`.
    fn list_blocks(&self, row: RowId, sequences: &Range<u64>) -> Vec<(u64, u64)> {
        let [first, last] = [sequences.start, sequences.end].map(|it| (row, it / BLOCK_LENGTH));
        self.blocks.range(first..=last).map(|(&(_, index), &bits)| (index, bits)).collect()
    }

    fn clear_bits(&mut self, row: RowId, sequences: &Range<u64>) {
        for (index, bits) in self.list_blocks(row, sequences) {
            match bits & !build_mask(index, sequences) {
                0 => self.blocks.remove(&(row, index)),
                bits => self.blocks.insert((row, index), bits),
            };
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use zimra_protocol::hash::hash_integer;

    use super::*;
    use crate::messaging::FIRST_ACCOUNT;

    #[test]
    fn overlapping_ranges_and_bits_count_like_a_set() {
        const LAST_SEQUENCE: u64 = 20_000;
        let row = (0, RowKey::Direct { peer: FIRST_ACCOUNT });
        let (mut exclusions, mut expected) = (Exclusions::default(), BTreeSet::new());
        for read_sequence in 0..2000 {
            let start = hash_integer(read_sequence) % (LAST_SEQUENCE - 100);
            let sequences = start..start + if read_sequence % 20 == 0 { 100 } else { 1 };
            exclusions.remove_read_ranges(row, read_sequence);
            exclusions.exclude_range(row, read_sequence, sequences.clone(), Rules::CURRENT);
            expected.extend(sequences);
            let excluded_count = expected.range(read_sequence + 1..).count() as u64;
            let count = exclusions.get_read_state(row, read_sequence).count_unread(LAST_SEQUENCE);
            assert_eq!(count, LAST_SEQUENCE - read_sequence - excluded_count);
            let entry_count = exclusions.blocks.len() + exclusions.ranges.len();
            assert!(entry_count as u64 <= LAST_SEQUENCE / 64 + 1, "{entry_count}");
        }
        exclusions.remove_read_ranges(row, LAST_SEQUENCE);
        assert!(exclusions.blocks.is_empty() && exclusions.ranges.is_empty());
    }
}
