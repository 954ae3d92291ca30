//! The deletions that a forced recovery lost after some archive holders had applied them.
//!
//! Those holders no longer have the text, so only repeating the deletions makes all copies equal. A
//! partition counts as under-replicated until each of its holders has reported them.

use std::collections::BTreeSet;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use zimra_protocol::{AccountKey, PostKey, Timestamp};

use crate::media::DeleteMedia;
use crate::messaging::{EraseMessage, list_tail_edits};
use crate::publishing::{DeletePost, start_post_recount};
use crate::streams::{RecordId, RecordRef, StreamId, StreamKey, Streams};
use crate::{CellState, Command, Effects, Rules, Table};

/// The ranges of archive versions that belong to no batch of the cell's log.
#[derive(Default)]
pub struct LostBatches {
    /// By partition and start of a range, its end.
    pub(super) ends: Table<(u32, u64), u64>,
}

impl LostBatches {
    /// Returns the first range of `partition` whose erasures are not known to be repeated.
    pub fn find_versions(&self, partition: u32) -> Option<Range<u64>> {
        let (&(_, start), &end) = self.ends.range((partition, 0)..=(partition, u64::MAX)).next()?;
        Some(start..end)
    }
}

/// Repeats the erasures of lost batches. It does nothing unless a range starts with `versions`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RepeatErasures {
    /// The partition's number.
    pub partition: u32,
    /// The part of [`LostBatches::find_versions`] that has no other erasures.
    pub versions: Range<u64>,
    /// The deleted records.
    pub erasures: Vec<RecordId>,
    /// The holder's time.
    pub now: Timestamp,
}

/// Deletes those of `ids` that are messages, posts or files, as their senders would. Of the edits of a
/// message, it deletes those that are not archived.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeleteRecords {
    /// The records.
    pub ids: Vec<RecordId>,
    /// The holder's time.
    pub now: Timestamp,
}

impl Streams {
    /// Lists the records of `partition` that may be lost ones under new numbers: the undeleted ones
    /// with a key that follow a gap, until the partition has stored a batch after the last recovery.
    pub fn list_renumbered_records(
        &self,
        partition: u32,
    ) -> impl Iterator<Item = (RecordId, RecordRef<'_>)> {
        let version = self.get_partition(partition).map_or(0, |it| it.version);
        let (first, last) = StreamId::get_range(StreamId::list_owners(partition)).into_inner();
        let gaps = (version < self.get_version_floor())
            .then(|| self.gaps.sequences.range((first, 0)..=(last, u64::MAX)));
        let records = gaps.into_iter().flatten().flat_map(|(&(stream, gap_end), _)| {
            let records = self.tails.get_tail(stream).map(|it| it.list_records(gap_end..=u64::MAX));
            records.into_iter().flatten().map(move |(sequence, it)| ((stream, sequence), it))
        });
        records.filter(|(_, it)| it.idempotency_key.is_some() && it.get_payload().is_some())
    }

    /// Lists the partitions that the cell does not have, but whose holders may have lost batches.
    pub fn list_unknown_partitions(&self) -> impl Iterator<Item = (u32, Range<u64>)> {
        let ranges = self.gaps.lost_batches.ends.iter();
        let ranges = ranges.map(|(&(number, start), &end)| (number, start..end));
        ranges.filter(|(number, _)| self.get_partition(*number).is_none())
    }
}

pub(super) fn record_lost_batches(state: &mut CellState) {
    let last_account = AccountKey { cell: state.cell, index: state.accounts.get_next_index() };
    let (end, streams) = (state.streams.get_version_floor(), &mut state.streams);
    for number in 0..=StreamKey::Posts(last_account).to_id().get_partition() {
        let Some(partition) = streams.partitions.get_mut(&number) else {
            streams.gaps.lost_batches.ends.insert((number, 1), end);
            continue;
        };
        if (1..end).contains(&partition.get_last_version()) {
            streams.gaps.lost_batches.ends.insert((number, partition.version + 1), end);
            partition.is_under_replicated = true;
            // The sealing may have been uncommitted, and holders that have a higher version of the
            // lost history would acknowledge the batch without storing it.
            if let Some(time) = partition.sealed_batch.as_ref().map(|it| it.get_seal_time()) {
                partition.renumber_sealed_batch(end + time.0);
            }
        }
    }
}

pub(super) fn repeat_erasures(
    state: &mut CellState,
    command: RepeatErasures,
    effects: &mut Effects,
) {
    let RepeatErasures { partition, versions, erasures, now } = command;
    let Some(end) = state.streams.gaps.lost_batches.ends.remove(&(partition, versions.start))
    else {
        return;
    };
    if state.clock.get_rules() >= Rules::V0_6 && state.streams.get_partition(partition).is_some() {
        state.lost_batch_starts.get_or_insert_with((partition, end), || versions.start);
    }
    if versions.end < end {
        state.streams.gaps.lost_batches.ends.insert((partition, versions.end), end);
    }
    let streams = BTreeSet::from_iter(erasures.iter().map(|&(stream, _)| stream));
    delete_records(state, DeleteRecords { ids: erasures, now }, effects);
    // The cell cannot tell whether `post_count` already reflected the deletion of an old post.
    for stream in streams.into_iter().filter(|stream| stream.is_post_list()) {
        start_post_recount(state, stream.owner);
    }
}

pub(super) fn delete_records(
    state: &mut CellState,
    DeleteRecords { ids, now }: DeleteRecords,
    effects: &mut Effects,
) {
    let edits = Vec::from_iter(ids.iter().flat_map(|&(stream, sequence)| {
        let conversation = stream.to_conversation(state.cell);
        let edits = conversation.map(|it| list_tail_edits(state, it, sequence));
        edits.into_iter().flatten().map(move |edit| (stream, edit))
    }));
    for (stream, sequence) in ids.into_iter().chain(edits) {
        if let Some((_, command)) = build_deletion(state, (stream, sequence), now) {
            state.dispatch_command(command, effects).expect("no deletion is refused");
        }
    }
}

/// Returns the stream of a record, and the command that deletes it, if it is a message, post or file of the cell.
pub fn build_deletion(
    state: &CellState,
    (stream, sequence): RecordId,
    now: Timestamp,
) -> Option<(StreamKey, Command)> {
    let (key, command) = match stream.to_conversation(state.cell) {
        Some(conversation) => {
            (conversation.into(), EraseMessage { conversation, sequence, now }.into())
        }
        None if stream.is_post_list() => {
            let author = AccountKey { cell: state.cell, index: stream.owner };
            let post = PostKey { author, sequence: sequence as u32 };
            (StreamKey::Posts(author), DeletePost(post).into())
        }
        None => {
            let name = stream.to_media_name(sequence)?;
            (state.get_media_stream(name), DeleteMedia(vec![name]).into())
        }
    };
    // A recovery may have lost the record too, and no holder could apply its erasure.
    state.streams.has_record(key, sequence).then_some((key, command))
}

/// Lists the ranges of lost versions of `partition` that its holders have reported.
pub fn list_reported_versions(
    state: &CellState,
    partition: u32,
) -> impl Iterator<Item = Range<u64>> {
    let ranges = state.lost_batch_starts.range((partition, 0)..=(partition, u64::MAX));
    ranges.map(|(&(_, end), &start)| start..end)
}
