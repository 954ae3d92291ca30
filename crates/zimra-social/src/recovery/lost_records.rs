//! The cell's part in replacing archive batches of which every copy is lost.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use zimra_protocol::{AccountKey, Timestamp};

use super::announcements::record_archive_mismatch;
use super::lost_batches::{DeleteRecords, delete_records};
use crate::accounts::Account;
use crate::streams::{RecordRange, StreamId, StreamKey, Streams};
use crate::{CellState, Effect, Effects, publishing};

/// As many full batches hold two billion records.
const RESERVED_VERSION_COUNT: u64 = 1 << 20;

/// Raises a partition's version over a range of unused versions, and returns that range. Holders
/// refuse every read until they have stored a batch with its last version.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReserveVersions {
    /// The partition's number.
    pub partition: u32,
    /// The version that no holder has. The command does nothing unless it is still the partition's.
    pub lost_version: u64,
    /// The holder's time.
    pub now: Timestamp,
}

pub(super) fn reserve_versions(
    state: &mut CellState,
    command: ReserveVersions,
    effects: &mut Effects,
) -> Option<RangeInclusive<u64>> {
    let streams = &mut state.streams;
    let present_version = streams.get_version_floor() + command.now.0;
    let partition = streams.partitions.get_mut(&command.partition);
    let partition = partition.filter(|partition| partition.version == command.lost_version)?;
    let previous = partition.get_last_version().max(present_version);
    let last = previous + RESERVED_VERSION_COUNT;
    (partition.version, partition.is_under_replicated) = (last, true);
    partition.renumber_sealed_batch(last + 1);
    repeat_post_erasures(state, &command, effects);
    record_archive_mismatch(state);
    Some(previous + 1..=last)
}

/// Erases the posts of the partition that the cell knows to be deleted, and recounts the others.
fn repeat_post_erasures(state: &mut CellState, command: &ReserveVersions, effects: &mut Effects) {
    let owners = StreamId::list_owners(command.partition);
    for index in Vec::from_iter(state.accounts.list_indexes().filter(|it| owners.contains(it))) {
        if state.accounts.get(index).is_some_and(Account::is_deleted) {
            // An erasure before its first step has yet to list the conversations.
            if state.erasures.accounts.get(&index) != Some(&None) {
                state.erasures.accounts.insert(index, Some(u32::MAX));
            }
            continue;
        }
        let stream = StreamKey::Posts(AccountKey { cell: state.cell, index });
        let sequences = state.publishing.get_head(index).deleted_sequences.into_iter();
        let ids = sequences.map(|sequence| (stream.to_id(), sequence.into())).collect();
        delete_records(state, DeleteRecords { ids, now: command.now }, effects);
        publishing::start_post_recount(state, index);
    }
    effects.push(Effect::Publishing(publishing::Effect::ErasurePending));
}

impl Streams {
    /// Lists the records of `partition` that a read may request from the archive.
    pub fn list_archived_ranges(&self, partition: u32) -> Vec<RecordRange> {
        let mut ranges = Vec::new();
        for (stream, last) in self.list_archived_ends(partition) {
            let mut first = 1;
            for (&(_, end), &start) in self.gaps.sequences.range((stream, 0)..=(stream, last)) {
                ranges.push(RecordRange { stream, first, last: start - 1 });
                first = end;
            }
            ranges.push(RecordRange { stream, first, last });
        }
        ranges.retain(|range| range.first <= range.last);
        ranges
    }
}
