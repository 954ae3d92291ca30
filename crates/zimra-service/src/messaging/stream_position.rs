//! [`StreamPosition`]: which changes an event stream has delivered, in the 64 bits of a cursor.
//!
//! A stream that cannot fetch a record defers that change and all later ones of the same home cell,
//! which keeps each conversation in order, and goes on with the other cells. So one position for
//! each deferred cell describes exactly what is undelivered, and the change there names the cell.
//! If those positions do not fit, or a conversation [yields](super::stream_turns), the cursor names a
//! stored [pass](super::stream_passes) instead.

use smallvec::SmallVec;
use zimra_protocol::CellId;
use zimra_social::messaging::Change;

const POSITION_BITS: usize = 34;
/// A deferred position is stored as its distance from the last delivered one; 0 stands for none.
const DISTANCE_BITS: usize = 10;
/// How far a stream can advance past a deferred change without a pass.
pub(super) const MAX_DISTANCE: u64 = (1 << DISTANCE_BITS) - 1;
const MAX_DEFERRED_CELLS: usize = (u64::BITS as usize - POSITION_BITS) / DISTANCE_BITS;
/// A low number of a pass follows a first distance of 0.
const PASS_SHIFT: usize = POSITION_BITS + DISTANCE_BITS;
const MAX_LOW_PASS_NUMBER: u64 = u64::MAX >> PASS_SHIFT;
/// Distances descend, so a first one below this and a second from this on describe no deferred cells.
/// A higher number of a pass is the three digits of such distances.
const HALF_DISTANCE: u64 = 1 << (DISTANCE_BITS - 1);
pub(super) const MAX_PASS_NUMBER: u64 = ((HALF_DISTANCE * HALF_DISTANCE) << DISTANCE_BITS) - 1;
/// Equal distances describe neither deferred cells nor a pass. After these two, the third is the digit of
/// [`log_row_changes`](super::row_checks::log_row_changes), which a stream ignores.
const ROW_CHECK_DISTANCES: [u64; 2] = [1, 1];
pub(super) const DIGIT_COUNT: u64 = 1 << DISTANCE_BITS;

/// Without deferred changes, it equals the last delivered position. Within a pass, its methods
/// consider only the changes of that pass.
#[derive(Clone, Copy)]
pub(super) struct StreamPosition(pub(super) u64);

impl StreamPosition {
    /// Describes a stream that has delivered the changes up to `last` except those of the ascending
    /// `undelivered`. Returns `None` if these have too many cells or begin too early.
    pub(super) fn new<'a>(
        last: u64,
        undelivered: impl Iterator<Item = &'a Change>,
    ) -> Option<Self> {
        let (mut bits, mut cells) = (last, SmallVec::<[CellId; MAX_DEFERRED_CELLS]>::new());
        for change in undelivered.take_while(|change| change.position < last) {
            let (cell, distance) = (change.conversation.get_home_cell(), last - change.position);
            if !cells.contains(&cell) {
                if cells.len() == MAX_DEFERRED_CELLS || distance > MAX_DISTANCE {
                    return None;
                }
                bits |= distance << (POSITION_BITS + DISTANCE_BITS * cells.len());
                cells.push(cell);
            }
        }
        Some(Self(bits))
    }

    /// Describes a stream that is at `position` of the pass `number`.
    pub(super) fn from_pass(number: u64, position: u64) -> Option<Self> {
        if number <= MAX_LOW_PASS_NUMBER {
            return Some(Self(number << PASS_SHIFT | position));
        }
        let (high, third) = (number >> DISTANCE_BITS, number & MAX_DISTANCE);
        let (first, second) = (high / HALF_DISTANCE, HALF_DISTANCE + high % HALF_DISTANCE);
        let distances = (third << DISTANCE_BITS | second) << DISTANCE_BITS | first;
        (number <= MAX_PASS_NUMBER).then_some(Self(distances << POSITION_BITS | position))
    }

    /// Describes a list by `since` at `position` that awaits the row checks `awaited_digit`.
    pub(super) fn from_awaited_digit(awaited_digit: u64, position: u64) -> Self {
        let [first, second] = ROW_CHECK_DISTANCES;
        let distances = (awaited_digit << DISTANCE_BITS | second) << DISTANCE_BITS | first;
        Self(distances << POSITION_BITS | position)
    }

    pub(super) fn get_awaited_digit(self) -> Option<u64> {
        let [first, second, third] = self.get_distances();
        ([first, second] == ROW_CHECK_DISTANCES).then_some(third)
    }

    pub(super) fn get_pass_number(self) -> Option<u64> {
        match self.get_distances() {
            [0, ..] => Some(self.0 >> PASS_SHIFT).filter(|&number| number > 0),
            [first, second, third] if first < HALF_DISTANCE && second >= HALF_DISTANCE => {
                Some((first * HALF_DISTANCE + second - HALF_DISTANCE) << DISTANCE_BITS | third)
            }
            _ => None,
        }
    }

    /// Returns the highest delivered position.
    pub(super) fn get_last(self) -> u64 {
        self.0 % (1 << POSITION_BITS)
    }

    /// Returns the position up to which every change is delivered.
    pub(super) fn get_complete(self) -> u64 {
        self.list_deferred().next().map_or(self.get_last(), |first| first.saturating_sub(1))
    }

    /// Selects the undelivered changes from all `changes` after [`Self::get_complete`].
    pub(super) fn select_undelivered(
        self,
        changes: impl Iterator<Item = Change>,
    ) -> impl Iterator<Item = Change> {
        let mut cells = SmallVec::<[CellId; MAX_DEFERRED_CELLS]>::new();
        changes.filter(move |change| {
            let cell = change.conversation.get_home_cell();
            cells.extend(self.list_deferred().find(|&it| it == change.position).map(|_| cell));
            change.position > self.get_last() || cells.contains(&cell)
        })
    }

    /// Lists the first deferred position of each cell, in ascending order.
    fn list_deferred(self) -> impl Iterator<Item = u64> {
        let has_distances = self.get_pass_number().is_none() && self.get_awaited_digit().is_none();
        (self.get_distances().into_iter())
            .take_while(move |&distance| distance > 0 && has_distances)
            .map(move |distance| self.get_last().saturating_sub(distance))
    }

    fn get_distances(self) -> [u64; MAX_DEFERRED_CELLS] {
        std::array::from_fn(|index| {
            (self.0 >> (POSITION_BITS + DISTANCE_BITS * index)) & MAX_DISTANCE
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_of_passes_are_distinct_from_each_other_and_from_deferred_cells() {
        let bounds = [1, MAX_LOW_PASS_NUMBER, MAX_LOW_PASS_NUMBER + 1, MAX_PASS_NUMBER];
        for number in (1..MAX_PASS_NUMBER).step_by(9973).chain(bounds) {
            let position = StreamPosition::from_pass(number, 5000).unwrap();
            assert_eq!((position.get_pass_number(), position.get_complete()), (Some(number), 5000));
        }
        assert!(StreamPosition::from_pass(MAX_PASS_NUMBER + 1, 0).is_none());
        assert_eq!(StreamPosition::from_pass(7, 5000).unwrap().0, 7 << 44 | 5000);
        for (first, second) in
            (1..=MAX_DISTANCE).flat_map(|it| (0..it).map(move |lower| (it, lower)))
        {
            let position = StreamPosition(second << 44 | first << 34 | 5000);
            assert_eq!((position.get_pass_number(), position.get_complete()), (None, 4999 - first));
        }
    }
}
