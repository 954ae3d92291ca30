//! [`Evictions`]: which row a full inbox evicts next, and the rows that it has evicted.
//!
//! Other accounts can add rows, and an inbox must fit in one frame of a checkpoint. An evicted row
//! keeps its numbers, so that it returns with its read position and repeats no event.

use std::cmp::Reverse;
use std::ops::Bound;

use super::row::{Row, RowKey};
use super::unread::RowId;
use crate::Table;

/// Whether a row is used, and its `change_position`. The lowest is evicted first. It only falls when
/// the owner is added to a group again, and that row can then outlast others.
pub(super) type Rank = (bool, u64);

const MIN_RANK: Rank = (false, 0);
/// Every row at a multiple of this index is a sample. A creator of twice as many groups has two.
const SAMPLE_INTERVAL: usize = 512;

/// It is empty in a cell without a full inbox.
#[derive(Default)]
pub(crate) struct Evictions {
    /// By account index, every row of a full inbox with a lower bound of its rank. Only an eviction
    /// raises a bound, so the change of a row costs nothing here. An entry can outlast its row.
    pub(crate) order: Table<(u32, Rank, RowKey), ()>,
    /// Each evicted row, and whether it is used.
    pub(crate) rows: Table<RowId, (Row, bool)>,
}

impl Evictions {
    /// Lists the evicted rows of the account `index`, from `first_key` on.
    pub(super) fn list_keys(&self, index: u32, first_key: RowKey) -> impl Iterator<Item = RowKey> {
        let row_ids = self.rows.range((index, first_key)..).map(|(row_id, _)| *row_id);
        row_ids.take_while(move |row_id| row_id.0 == index).map(|(_, key)| key)
    }

    /// Like [`Self::replace_lowest_row`], for the first unused group of the creator with the most `rows`,
    /// if any has over [`SAMPLE_INTERVAL`]. So one account's groups replace each other.
    pub(super) fn replace_excess_row(
        &mut self,
        (index, new_key): RowId,
        rows: &[Row],
        unused_rows: &Table<RowId, ()>,
        is_evictable: impl Fn(usize) -> bool,
    ) -> Option<usize> {
        let samples = rows.iter().step_by(SAMPLE_INTERVAL).filter_map(|row| match row.key {
            RowKey::Group { creator, .. } => Some(creator),
            RowKey::Direct { .. } => None,
        });
        let samples = Vec::from_iter(samples);
        let mut runs = Vec::from_iter(samples.chunk_by(PartialEq::eq).filter(|run| run.len() > 1));
        runs.sort_by_key(|run| Reverse(run.len()));
        let row_index = runs.into_iter().find_map(|run| {
            let [first, last] =
                [0, u32::MAX].map(|number| (index, RowKey::Group { creator: run[0], number }));
            let keys = unused_rows.range(first..=last).map(|((_, key), ())| key);
            let mut indexes =
                keys.filter_map(|key| rows.binary_search_by_key(key, |row| row.key).ok());
            indexes.find(|&it| is_evictable(it))
        })?;
        let Row { key, change_position, .. } = rows[row_index];
        let mut entries = self.order.range((index, MIN_RANK, RowKey::FIRST)..);
        let has_order = entries.next().is_some_and(|(entry, ())| entry.0 == index);
        drop(entries);
        if has_order {
            self.order.remove(&(index, MIN_RANK, key));
            self.order.remove(&(index, (false, change_position), key));
            self.order.insert((index, MIN_RANK, new_key), ());
        }
        Some(row_index)
    }

    /// Returns the index of the lowest of `rows` that `is_evictable`, and replaces that row with
    /// `new_key` in the order of the account `index`.
    pub(super) fn replace_lowest_row(
        &mut self,
        (index, new_key): RowId,
        rows: &[Row],
        get_rank: impl Fn(&Row) -> Rank,
        is_evictable: impl Fn(usize) -> bool,
    ) -> Option<usize> {
        let find_entry = |order: &Table<(u32, Rank, RowKey), ()>, start| {
            let entry = order.range((start, Bound::Unbounded)).next();
            entry.map(|(entry, ())| *entry).filter(|entry| entry.0 == index)
        };
        let mut start = Bound::Included((index, MIN_RANK, RowKey::FIRST));
        if find_entry(&self.order, start).is_none() {
            for row in rows {
                self.order.insert((index, get_rank(row), row.key), ());
            }
        }
        loop {
            let entry @ (_, bound, key) = find_entry(&self.order, start)?;
            start = Bound::Excluded(entry);
            let Ok(row_index) = rows.binary_search_by_key(&key, |row| row.key) else {
                self.order.remove(&entry);
                continue;
            };
            if is_evictable(row_index) {
                self.order.remove(&entry);
                let rank = get_rank(&rows[row_index]);
                if rank == bound {
                    self.order.insert((index, MIN_RANK, new_key), ());
                    return Some(row_index);
                }
                self.order.insert((index, rank, key), ());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use zimra_protocol::hash::hash_integer;

    use super::*;
    use crate::messaging::FIRST_ACCOUNT;

    #[test]
    fn eviction_finds_the_lowest_row_without_a_scan() {
        const ROW_COUNT: u64 = 1000;
        let create_row = |position| {
            Row::new(RowKey::Group { creator: FIRST_ACCOUNT, number: position as u32 }, position)
        };
        let mut rows = Vec::from_iter((1..=ROW_COUNT).map(create_row));
        let (mut evictions, lookup_count) = (Evictions::default(), Cell::new(0));
        let get_rank = |row: &Row| {
            lookup_count.update(|count| count + 1);
            (false, row.change_position)
        };
        for position in (1..=ROW_COUNT).map(|step| ROW_COUNT + 2 * step) {
            rows[(hash_integer(position) % ROW_COUNT) as usize].change_position = position - 1;
            let (row, expected) =
                (create_row(position), (1..rows.len()).min_by_key(|&it| rows[it].change_position));
            let row_index =
                evictions.replace_lowest_row((0, row.key), &rows, get_rank, |it| it > 0);
            assert_eq!(row_index, expected);
            rows.remove(row_index.unwrap());
            rows.push(row);
        }
        assert!(lookup_count.get() <= 4 * ROW_COUNT, "lookup_count is {}", lookup_count.get());
    }
}
