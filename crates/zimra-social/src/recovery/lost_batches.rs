//! The deletions that a forced recovery lost after some archive holders had applied them.
//!
//! Those holders no longer have the text, so only repeating the deletions makes all copies equal. A
//! partition counts as under-replicated until each of its holders has reported them.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use zimra_protocol::{AccountKey, PostKey, Timestamp};

use crate::messaging::EraseMessage;
use crate::publishing::DeletePost;
use crate::streams::{RecordId, StreamKey, Streams};
use crate::{CellState, Command, Effects, Table};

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

/// Deletes those of `ids` that are messages or posts, as their senders would.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeleteRecords {
    /// The records.
    pub ids: Vec<RecordId>,
    /// The holder's time.
    pub now: Timestamp,
}

pub(super) fn record_lost_batches(streams: &mut Streams) {
    let end = streams.get_version_floor();
    let archived = streams.list_partitions().filter_map(|(number, partition)| {
        let version = partition.get_last_version();
        (version > 0).then_some((number, version + 1))
    });
    for (number, start) in Vec::from_iter(archived) {
        streams.gaps.lost_batches.ends.insert((number, start), end);
        streams.partitions.get_or_default(number).is_under_replicated = true;
    }
}

pub(super) fn repeat_erasures(
    state: &mut CellState,
    command: RepeatErasures,
    effects: &mut Effects,
) {
    let RepeatErasures { partition, versions, erasures, now } = command;
    let ends = &mut state.streams.gaps.lost_batches.ends;
    let Some(end) = ends.remove(&(partition, versions.start)) else { return };
    if versions.end < end {
        ends.insert((partition, versions.end), end);
    }
    delete_records(state, DeleteRecords { ids: erasures, now }, effects);
}

pub(super) fn delete_records(
    state: &mut CellState,
    DeleteRecords { ids, now }: DeleteRecords,
    effects: &mut Effects,
) {
    for (stream, sequence) in ids {
        let (key, command): (_, Command) = match stream.to_conversation(state.cell) {
            Some(conversation) => {
                (conversation.into(), EraseMessage { conversation, sequence, now }.into())
            }
            None if stream.is_post_list() => {
                let author = AccountKey { cell: state.cell, index: stream.owner };
                let post = PostKey { author, sequence: sequence as u32 };
                (StreamKey::Posts(author), DeletePost(post).into())
            }
            None => continue,
        };
        // A recovery may have lost the record too, and no holder could apply its erasure.
        if state.streams.has_record(key, sequence) {
            state.dispatch_command(command, effects).expect("no deletion is refused");
        }
    }
}
