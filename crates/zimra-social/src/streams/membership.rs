//! The archive holders of each partition, and the replacement of one.
//!
//! Safety argument: two current holders have every trimmed batch. A candidate becomes a holder only
//! at the version that it has confirmed, and acknowledgements count only under the membership number
//! for which they were collected. That number also changes with the candidate, so a satellite that
//! was allowed to drop its copy cannot become a holder by an earlier confirmation.

use serde::{Deserialize, Serialize};
use zimra_protocol::{SatelliteId, Timestamp};

use super::{StreamId, Streams, TrimBatch};

/// The satellites that store a partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    /// Counts the changes of the holders and of the candidate.
    pub number: u64,
    /// The satellites whose copies count.
    pub holders: [SatelliteId; 3],
    /// For each holder, the time on the cell's clock since which it has failed every probe. A batch or
    /// file that it has not confirmed counts as the first.
    pub outage_starts: [Option<Timestamp>; 3],
    /// The satellite that is to replace a holder.
    pub candidate: Option<Candidate>,
}

/// A satellite that copies a partition, and counts in no quorum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Candidate {
    /// The satellite.
    pub satellite: SatelliteId,
    /// The index of the holder that it replaces.
    pub holder_index: u8,
    /// The highest version that it has reported.
    pub stored_version: u64,
    /// When it was selected or `stored_version` last rose, on the cell's clock.
    pub progress_time: Timestamp,
}

impl Membership {
    /// Returns the membership of a partition whose `holders` have never changed.
    pub fn new(holders: [SatelliteId; 3]) -> Self {
        Self { number: 0, holders, outage_starts: [None; 3], candidate: None }
    }

    fn is_degraded(&self) -> bool {
        self.candidate.is_some() || self.outage_starts.iter().any(Option::is_some)
    }
}

/// Stores the result of a probe of the holders. It does nothing if the membership number has changed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecordProbe {
    /// The partition's number.
    pub partition: u32,
    /// The version that was probed.
    pub version: u64,
    /// Whether the partition lacks a copy of that version.
    pub is_under_replicated: bool,
    /// The membership that was probed, with its new outages and candidate.
    pub membership: Membership,
}

/// Makes the candidate a holder. It does nothing unless both numbers are still the partition's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplaceHolder {
    /// The partition's number.
    pub partition: u32,
    /// The number of the membership that names the candidate.
    pub membership_number: u64,
    /// The version that the candidate has confirmed.
    pub version: u64,
}

/// Applies `trim`, unless the membership has changed since the batch was sent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TrimAcknowledgedBatch {
    /// The number of the membership whose holders have acknowledged the batch.
    pub membership_number: u64,
    /// The batch.
    pub trim: TrimBatch,
}

impl Streams {
    /// Returns `None` if `partition` has the first holders of its shard, and none of them is failing.
    pub fn find_membership(&self, partition: u32) -> Option<&Membership> {
        self.memberships.get(&partition)
    }

    pub(crate) fn get_membership_number(&self, partition: u32) -> u64 {
        self.find_membership(partition).map_or(0, |membership| membership.number)
    }

    /// Returns whether `partition` lacks a copy, whatever its holders have just confirmed.
    pub(super) fn is_degraded(&self, partition: u32) -> bool {
        let streams = StreamId::get_range(StreamId::list_owners(partition));
        self.gaps.lost_batches.find_versions(partition).is_some()
            || self.under_replicated_completions.range(streams).next().is_some()
            || self.find_membership(partition).is_some_and(Membership::is_degraded)
    }

    pub(super) fn record_probe(&mut self, command: RecordProbe) {
        let RecordProbe { partition: number, version, is_under_replicated, mut membership } =
            command;
        if membership.number != self.get_membership_number(number) {
            return;
        }
        let identify_candidate =
            |it: &Membership| it.candidate.map(|it| (it.satellite, it.holder_index));
        if identify_candidate(&membership)
            != self.find_membership(number).and_then(identify_candidate)
        {
            membership.number += 1;
        }
        if membership == Membership::new(membership.holders) {
            self.memberships.remove(&number);
        } else {
            self.memberships.insert(number, membership);
        }
        let is_degraded = self.is_degraded(number);
        let partition = self.partitions.get_or_default(number);
        if partition.version == version {
            partition.is_under_replicated = is_under_replicated;
        }
        partition.is_under_replicated |= is_degraded;
    }

    pub(super) fn replace_holder(&mut self, command: &ReplaceHolder) {
        if let Some(partition) = self.partitions.get_mut(&command.partition)
            && partition.version == command.version
            && let Some(membership) = self.memberships.get_mut(&command.partition)
            && membership.number == command.membership_number
            && let Some(candidate) = membership.candidate.take()
        {
            let index = usize::from(candidate.holder_index);
            membership.holders[index] = candidate.satellite;
            membership.outage_starts[index] = None;
            membership.number += 1;
            // The next probe tells the holders their new peer.
            partition.is_under_replicated = true;
        }
    }
}
