//! The expiries of files, as ranges of the records of their streams.
//!
//! Safety argument: a range has only records of files that expire with it. So it grows only at its
//! stream's end, and only while no record of another file follows it.

use std::collections::BTreeMap;

use zimra_protocol::api::MediaPurpose;
use zimra_protocol::{MediaName, Timestamp};

use crate::{CellState, Rules, Table};

/// A time, an account index and a purpose.
pub(crate) type ExpiryKey = (Timestamp, u32, MediaPurpose);

/// The first and last record that are erased at an expiry.
pub(crate) type ExpiryRanges = Table<ExpiryKey, (u32, u32)>;

/// By account index and purpose, the range that may still grow: its files' expiry, and the time in its key.
pub(crate) type OpenRanges = Table<(u32, MediaPurpose), (Timestamp, Timestamp)>;

/// Inserts `range` under the first free key from `key`, and returns the time of that.
fn insert_range(ranges: &mut ExpiryRanges, mut key: ExpiryKey, range: (u32, u32)) -> Timestamp {
    while ranges.contains_key(&key) {
        key.0.0 += 1;
    }
    ranges.insert(key, range);
    key.0
}

/// Records that the file `name`, which is the last record of its stream, is deleted at `expiry`.
pub(crate) fn add_declaration(state: &mut CellState, name: MediaName, expiry: Timestamp) {
    let (MediaName { owner, purpose, sequence }, ranges) = (name, &mut state.media.expiries);
    if state.clock.get_rules() < Rules::V0_7 {
        ranges.get_or_insert_with((expiry, owner, purpose), || (sequence, 0)).1 = sequence;
    } else if let Some(&(open_expiry, time)) = state.open_expiry_ranges.get(&(owner, purpose))
        && open_expiry == expiry
        && let Some(range) = ranges.get_mut(&(time, owner, purpose))
    {
        range.1 = sequence;
    } else {
        let time = insert_range(ranges, (expiry, owner, purpose), (sequence, sequence));
        state.open_expiry_ranges.insert((owner, purpose), (expiry, time));
    }
}

/// Keeps the completion of `name` out of every range but that of its declaration.
pub(crate) fn add_completion(state: &mut CellState, name: MediaName) {
    let MediaName { owner, purpose, sequence } = name;
    if let Some(&(_, time)) = state.open_expiry_ranges.get(&(owner, purpose))
        && state.media.expiries.get(&(time, owner, purpose)).is_some_and(|it| sequence < it.0)
    {
        state.open_expiry_ranges.remove(&(owner, purpose));
    }
}

pub(crate) fn remove_range(state: &mut CellState, key @ (time, owner, purpose): ExpiryKey) {
    state.media.expiries.remove(&key);
    if state.open_expiry_ranges.get(&(owner, purpose)).is_some_and(|it| it.1 == time) {
        state.open_expiry_ranges.remove(&(owner, purpose));
    }
}

/// Leaves each record in only the last to expire of its ranges, which overlap under earlier rules. The
/// range of a deleted account has time 0, and stays whole.
pub(crate) fn separate_ranges(state: &mut CellState) {
    let table = &mut state.media.expiries;
    let mut streams = BTreeMap::<_, Vec<_>>::new();
    for (&key @ (_, owner, purpose), &range) in table.iter().filter(|it| it.0.0 > Timestamp(0)) {
        streams.entry((owner, purpose)).or_default().push((key, range));
    }
    for mut ranges in streams.into_values() {
        let mut later_ranges = Vec::<(u32, u32)>::new();
        while let Some((key, range @ (first, last))) = ranges.pop() {
            // The completion of the range's last file normally follows it at once.
            let is_next_taken = ranges.iter().any(|(_, it)| (it.0..=it.1).contains(&(last + 1)));
            let extended = (first, last + u32::from(is_next_taken));
            let pieces = later_ranges.iter().fold(vec![extended], subtract_range);
            later_ranges.push(extended);
            if pieces != [range] {
                table.remove(&key);
                pieces.into_iter().for_each(|piece| _ = insert_range(table, key, piece));
            }
        }
    }
}

fn subtract_range(ranges: Vec<(u32, u32)>, &(start, end): &(u32, u32)) -> Vec<(u32, u32)> {
    let split =
        |(first, last): (u32, u32)| [(first, last.min(start - 1)), (first.max(end + 1), last)];
    ranges.into_iter().flat_map(split).filter(|(first, last)| first <= last).collect()
}
