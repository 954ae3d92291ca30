//! The cell's part in replacing archive batches of which every copy is lost.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use zimra_protocol::Timestamp;

use crate::Shared;
use crate::streams::{Manifest, RecordRange, Streams};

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
    streams: &mut Streams,
    command: ReserveVersions,
) -> Option<RangeInclusive<u64>> {
    let present_version = streams.get_version_floor() + command.now.0;
    let partition = streams.partitions.get_mut(&command.partition);
    let partition = partition.filter(|partition| partition.version == command.lost_version)?;
    let previous = partition.get_last_version().max(present_version);
    let last = previous + RESERVED_VERSION_COUNT;
    (partition.version, partition.is_under_replicated) = (last, true);
    if let Some(batch) = &mut partition.sealed_batch {
        let manifest = Manifest::clone(batch);
        *batch = Shared::new(Manifest { base_version: last, version: last + 1, ..manifest });
    }
    Some(previous + 1..=last)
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
