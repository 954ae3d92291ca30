//! Reduces the reports of a group's replicas to one status.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Serialize, Serializer};
use zimra_protocol::admin::ReplicaStatus;
use zimra_protocol::{CellId, GroupId, LeaseNumber, SatelliteId};

use super::Reports;

const VOTER_COUNT: usize = 3;

/// A replication group, as operators name it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum GroupName {
    /// A directory shard, by index.
    DirectoryShard(u16),
    /// A cell.
    Cell(#[serde(serialize_with = "serialize_cell")] CellId),
}

impl From<GroupId> for GroupName {
    fn from(group: GroupId) -> Self {
        match group {
            GroupId::Cell { cell, .. } => Self::Cell(cell),
            GroupId::Directory(shard) => Self::DirectoryShard(shard),
        }
    }
}

impl fmt::Display for GroupName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::DirectoryShard(shard) => write!(formatter, "directory shard {shard}"),
            Self::Cell(cell) => write!(formatter, "cell {cell}"),
        }
    }
}

/// Writes `cell` as its H3 index in hexadecimal.
pub fn serialize_cell<S: Serializer>(cell: &CellId, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_str(cell)
}

/// A group, as its serving replica reports it, or else the replica with the highest lease number.
#[derive(Clone, Debug, Serialize)]
pub struct GroupStatus {
    /// The group.
    #[serde(flatten)]
    pub name: GroupName,
    /// The number of the current lease.
    pub lease_number: LeaseNumber,
    /// The satellite that serves the group; `None` if the group is unavailable.
    pub holder: Option<SatelliteId>,
    /// The voters, including the holder.
    pub voters: Vec<SatelliteId>,
    /// The replicas that are being staged.
    pub learners: Vec<SatelliteId>,
    /// The voters that do not answer the other replicas or the operator.
    pub unreachable: Vec<SatelliteId>,
    /// The voters whose hosts may be stopped at any time.
    #[serde(skip)]
    pub draining: Vec<SatelliteId>,
    /// The age of the oldest undelivered outbox entry.
    pub outbox_age_ms: u64,
    /// The source of this status.
    #[serde(skip)]
    pub(crate) newest_replica: Option<(SatelliteId, GroupId)>,
}

impl GroupStatus {
    /// Returns whether a satellite serves the group.
    pub fn is_available(&self) -> bool {
        self.holder.is_some()
    }

    /// Returns whether the group has fewer than three reachable voters.
    pub fn is_under_replicated(&self) -> bool {
        self.voters.iter().filter(|voter| !self.unreachable.contains(voter)).count() < VOTER_COUNT
    }

    /// Describes a group that none of its `voters` reported.
    pub(super) fn from_missing_voters(name: GroupName, voters: &[SatelliteId]) -> Self {
        Self {
            name,
            lease_number: 0,
            holder: None,
            voters: voters.to_vec(),
            learners: Vec::new(),
            unreachable: voters.to_vec(),
            draining: Vec::new(),
            outbox_age_ms: 0,
            newest_replica: None,
        }
    }

    fn from_replica(satellite: SatelliteId, replica: &ReplicaStatus, reports: &Reports) -> Self {
        let unresponsive_voters =
            replica.voters.iter().filter(|voter| matches!(reports.get(voter), Some(Err(_))));
        // A holder suspects a draining voter, so that it gets no lease. It is still a replica.
        let suspected = (replica.unreachable.iter().copied())
            .filter(|voter| !is_draining_follower(*voter, replica, reports));
        // A new holder may not know yet that a voter is draining, so the voter's own report decides.
        let draining = (replica.voters.iter().copied())
            .filter(|voter| matches!(reports.get(voter), Some(Ok(status)) if status.is_draining));
        let mut unreachable: Vec<_> = unresponsive_voters.copied().chain(suspected).collect();
        unreachable.sort_unstable();
        unreachable.dedup();
        Self {
            name: replica.group.into(),
            lease_number: replica.lease_number,
            holder: replica.is_serving.then_some(satellite),
            voters: replica.voters.clone(),
            learners: replica.learners.clone(),
            unreachable,
            draining: draining.collect(),
            outbox_age_ms: replica.outbox_age_ms,
            newest_replica: Some((satellite, replica.group)),
        }
    }
}

/// Returns whether `voter` is draining, and follows the lease of the serving `replica`.
fn is_draining_follower(voter: SatelliteId, replica: &ReplicaStatus, reports: &Reports) -> bool {
    let Some(Ok(status)) = reports.get(&voter) else { return false };
    let get_lease = |it: &ReplicaStatus| (it.group, it.lease_number, it.holder);
    replica.is_serving
        && status.is_draining
        && status.replicas.iter().any(|follower| get_lease(follower) == get_lease(replica))
}

/// Returns the status of every group that has a replica in `reports`.
pub(super) fn summarize_groups(reports: &Reports) -> BTreeMap<GroupName, GroupStatus> {
    let mut groups = BTreeMap::<GroupName, GroupStatus>::new();
    for status in reports.values().flatten() {
        for replica in &status.replicas {
            let name = GroupName::from(replica.group);
            let best_rank =
                groups.get(&name).map(|group| (group.is_available(), group.lease_number));
            if best_rank < Some((replica.is_serving, replica.lease_number)) {
                groups.insert(name, GroupStatus::from_replica(status.satellite, replica, reports));
            }
        }
    }
    groups
}

#[cfg(test)]
mod tests {
    use zimra_protocol::admin::NodeStatus;

    use super::*;

    #[test]
    fn draining_voter_is_listed_before_its_holder_suspects_it() {
        let voters = [0, 1, 2].map(SatelliteId);
        let create_report = |satellite| {
            let replica = ReplicaStatus {
                group: GroupId::Directory(0),
                lease_number: 2,
                holder: Some(voters[0]),
                is_serving: satellite == voters[0],
                voters: voters.to_vec(),
                learners: Vec::new(),
                unreachable: Vec::new(),
                outbox_age_ms: 0,
                registered_cells: Vec::new(),
            };
            let status = NodeStatus {
                satellite,
                pid: 1,
                data_directory: String::new(),
                is_draining: satellite == voters[2],
                restore_generation: 0,
                replicas: vec![replica],
                metrics: BTreeMap::new(),
            };
            (satellite, Ok(status))
        };
        let groups = summarize_groups(&voters.map(create_report).into());
        let group = &groups[&GroupName::DirectoryShard(0)];
        assert_eq!(group.draining, [voters[2]]);
        assert!(!group.is_under_replicated());
    }
}
