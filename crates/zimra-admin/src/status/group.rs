//! Reduces the reports of a group's replicas to one status.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Serialize, Serializer};
use zimra_orbit::Schedule;
use zimra_protocol::admin::ReplicaStatus;
use zimra_protocol::{CellId, GroupId, LeaseNumber, SatelliteId};

use super::{COPY_COUNT, QUORUM_SIZE, Reports, Standby};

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

/// A group, as its serving replica reports it, or else the replica with the newest log.
#[derive(Clone, Debug, Serialize)]
pub struct GroupStatus {
    /// The group.
    #[serde(flatten)]
    pub name: GroupName,
    /// The number of the current lease.
    pub lease_number: LeaseNumber,
    /// The satellite that serves the group, if any does.
    pub holder: Option<SatelliteId>,
    /// The voters, including the holder.
    pub voters: Vec<SatelliteId>,
    /// The replicas that are being staged.
    pub learners: Vec<SatelliteId>,
    /// The voters that do not answer the other replicas or the operator, or have not rejoined.
    pub unreachable: Vec<SatelliteId>,
    /// Whether every reachable log lacks a commit that the directory records, which stops the election.
    pub is_rolled_back: bool,
    /// The number of hosts that have a reachable voter.
    pub host_count: usize,
    /// The number of orbital planes that have a reachable voter.
    pub plane_count: usize,
    /// The age of the oldest undelivered outbox entry.
    pub outbox_age_ms: u64,
    /// The standby copy of a cell, if a reachable satellite has one.
    pub standby: Option<Standby>,
    /// For how long no standby has confirmed the commits of the holder's present lease.
    #[serde(skip)]
    pub(crate) unconfirmed_commit_age_ms: u64,
    /// The source of this status.
    #[serde(skip)]
    pub(crate) newest_replica: Option<(SatelliteId, GroupId)>,
}

impl GroupStatus {
    /// Returns whether a satellite serves the group, and has enough voters to commit a write.
    pub fn is_available(&self) -> bool {
        self.holder.is_some() && self.voters.len() >= QUORUM_SIZE
    }

    /// Returns whether the group has an unreachable voter, fewer than three voters, or has them on
    /// fewer than `required_host_count` hosts. During a change of voters, each set needs its three.
    pub fn lacks_copies(&self, required_host_count: usize) -> bool {
        self.voters.iter().any(|voter| self.unreachable.contains(voter))
            || self.voters.len() < COPY_COUNT
            || self.host_count < required_host_count
    }

    /// Describes a group that none of its `voters` reported.
    pub(crate) fn from_missing_voters(name: GroupName, voters: &[SatelliteId]) -> Self {
        Self {
            name,
            lease_number: 0,
            holder: None,
            voters: voters.to_vec(),
            learners: Vec::new(),
            unreachable: voters.to_vec(),
            is_rolled_back: false,
            host_count: 0,
            plane_count: 0,
            outbox_age_ms: 0,
            standby: None,
            unconfirmed_commit_age_ms: 0,
            newest_replica: None,
        }
    }

    fn from_replica(
        satellite: SatelliteId,
        replica: &ReplicaStatus,
        reports: &Reports,
        schedule: &Schedule,
    ) -> Self {
        // What a holder knows of a voter can be older than that satellite's restart.
        let is_group_voter = |it: &ReplicaStatus| {
            it.group == replica.group && (it.is_voter || is_changing_role(it, replica))
        };
        // Without a holder, a learner may have the only log, and it runs no election that names them.
        let has_log =
            |it: &ReplicaStatus| it.group == replica.group && it.last_position > Some((0, 0));
        let missing_voters = replica.voters.iter().filter(|voter| match reports.get(voter) {
            Some(Ok(status)) if replica.is_serving => !status.replicas.iter().any(is_group_voter),
            Some(Ok(status)) => has_log(replica) && !status.replicas.iter().any(has_log),
            Some(Err(_)) => true,
            None => false,
        });
        // A holder suspects a draining voter, so that it gets no lease. It is still a replica.
        let suspected = (replica.unreachable.iter().copied())
            .filter(|voter| !is_draining_follower(*voter, replica, reports));
        let mut unreachable: Vec<_> = missing_voters.copied().chain(suspected).collect();
        unreachable.sort_unstable();
        unreachable.dedup();
        let reachable = replica.voters.iter().filter(|voter| !unreachable.contains(voter));
        let hosts = BTreeSet::from_iter(reachable.clone().map(|voter| schedule.get_host(*voter)));
        let planes =
            BTreeSet::from_iter(reachable.map(|it| schedule.get_constellation().get_plane(*it)));
        let finds_loss = |it: &ReplicaStatus| {
            it.group == replica.group && it.missing_position > replica.last_position
        };
        let voter_reports = replica.voters.iter().filter_map(|it| reports.get(it)?.as_ref().ok());
        let is_rolled_back =
            replica.holder.is_none() && voter_reports.flat_map(|it| &it.replicas).any(finds_loss);
        Self {
            name: replica.group.into(),
            lease_number: replica.lease_number,
            holder: replica.is_serving.then_some(satellite),
            voters: replica.voters.clone(),
            learners: replica.learners.clone(),
            unreachable,
            is_rolled_back,
            host_count: hosts.len(),
            plane_count: planes.len(),
            outbox_age_ms: replica.outbox_age_ms,
            standby: None,
            unconfirmed_commit_age_ms: replica.standby_lag_ms,
            newest_replica: Some((satellite, replica.group)),
        }
    }
}

/// Returns whether `holder` is changing its voters, and `follower` has an entry of that lease and
/// follows it. A new voter learns of its promotion later than the holder.
fn is_changing_role(follower: &ReplicaStatus, holder: &ReplicaStatus) -> bool {
    holder.voters.len() > COPY_COUNT
        && follower.holder == holder.holder
        && follower.last_position.is_some_and(|(number, _)| number == holder.lease_number)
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
pub(super) fn summarize_groups(
    reports: &Reports,
    schedule: &Schedule,
) -> BTreeMap<GroupName, GroupStatus> {
    // A retired replica can have the same lease number as a voter, but never a newer log.
    let get_rank = |it: &ReplicaStatus| (it.is_serving, it.last_position, it.lease_number);
    let mut newest = BTreeMap::<GroupName, (SatelliteId, &ReplicaStatus)>::new();
    for status in reports.values().flatten() {
        for replica in &status.replicas {
            let best = newest.entry(replica.group.into()).or_insert((status.satellite, replica));
            if get_rank(best.1) < get_rank(replica) {
                *best = (status.satellite, replica);
            }
        }
    }
    let summarize =
        |(satellite, replica)| GroupStatus::from_replica(satellite, replica, reports, schedule);
    newest.into_iter().map(|(name, best)| (name, summarize(best))).collect()
}

#[cfg(test)]
mod tests {
    use zimra_orbit::ScheduleParameters;
    use zimra_protocol::ErrorCode;
    use zimra_protocol::admin::NodeStatus;

    use super::*;

    fn create_schedule() -> Schedule {
        Schedule::new(ScheduleParameters { host_count: 3, ..Default::default() }).unwrap()
    }

    /// Reports directory shard 0, which the first of `voters` serves. It suspects the `draining`.
    fn create_reports(voters: &[SatelliteId], draining: &[SatelliteId]) -> Reports {
        let create_report = |&satellite: &SatelliteId| {
            let replica = ReplicaStatus {
                archive_holders: Vec::new(),
                standby_lag_ms: 0,
                group: GroupId::Directory(0),
                lease_number: 2,
                holder: Some(voters[0]),
                is_serving: satellite == voters[0],
                is_voter: true,
                last_position: Some((2, 1)),
                missing_position: None,
                voters: voters.to_vec(),
                learners: Vec::new(),
                unreachable: draining.to_vec(),
                outbox_age_ms: 0,
                registered_cells: Vec::new(),
                is_registration_pending: false,
            };
            let status = NodeStatus {
                standby_copies: Vec::new(),
                compared_archive_peers: Vec::new(),
                histograms: Default::default(),
                satellite,
                pid: 1,
                data_directory: String::new(),
                is_draining: draining.contains(&satellite),
                release: 0,
                slot_digest: 0,
                setting_hashes: Vec::new(),
                replicas: vec![replica],
                metrics: BTreeMap::new(),
            };
            (satellite, Ok(status))
        };
        voters.iter().map(create_report).collect()
    }

    fn summarize_reports(reports: &Reports) -> GroupStatus {
        summarize_groups(reports, &create_schedule()).into_values().next().unwrap()
    }

    fn summarize_shard(voters: &[SatelliteId], draining: &[SatelliteId]) -> GroupStatus {
        summarize_reports(&create_reports(voters, draining))
    }

    #[test]
    fn restarted_voter_is_no_copy_although_its_holder_has_not_noticed() {
        let voters = create_schedule().get_directory_satellites(0);
        for is_disk_empty in [false, true] {
            let mut reports = create_reports(&voters, &[]);
            let replicas = &mut reports.get_mut(&voters[2]).unwrap().as_mut().unwrap().replicas;
            replicas[0].is_voter = false;
            replicas.retain(|_| !is_disk_empty);
            let group = summarize_reports(&reports);
            assert_eq!(group.unreachable, voters[2..]);
            assert!(group.lacks_copies(1));
        }
    }

    #[test]
    fn voters_with_empty_disks_are_listed_although_only_a_learner_has_a_log() {
        let satellites = [0, 1, 2, 3].map(SatelliteId);
        let mut reports = create_reports(&satellites, &[]);
        for report in reports.values_mut().flatten() {
            let replica = &mut report.replicas[0];
            (replica.holder, replica.is_serving, replica.is_voter) = (None, false, false);
            replica.voters.truncate(COPY_COUNT);
            report.replicas.retain(|_| report.satellite == satellites[3]);
        }
        assert_eq!(summarize_reports(&reports).unreachable, satellites[..COPY_COUNT]);
    }

    #[test]
    fn current_learner_is_a_copy_while_its_promotion_is_in_flight() {
        let voters = [0, 1, 2, 3].map(SatelliteId);
        let cases = [(Some(voters[0]), 2, false), (None, 2, true), (Some(voters[0]), 1, true)];
        for (holder, last_lease_number, lacks_copies) in cases {
            let mut reports = create_reports(&voters, &[]);
            let learner = &mut reports.get_mut(&voters[3]).unwrap().as_mut().unwrap().replicas[0];
            (learner.is_voter, learner.holder) = (false, holder);
            learner.last_position = Some((last_lease_number, 1));
            assert_eq!(summarize_reports(&reports).lacks_copies(1), lacks_copies);
        }
    }

    #[test]
    fn fourth_voter_of_a_change_does_not_make_up_for_an_unreachable_one() {
        let voters = [0, 1, 2, 3].map(SatelliteId);
        let mut reports = create_reports(&voters, &[]);
        reports.insert(voters[1], Err(ErrorCode::Unavailable.into()));
        assert!(summarize_reports(&reports).lacks_copies(1));
    }

    #[test]
    fn group_is_rolled_back_only_if_its_newest_log_lacks_the_recorded_position() {
        let voters = [0, 1, 2].map(SatelliteId);
        for (newest_position, is_rolled_back) in [((2, 2), true), ((5, 3), false)] {
            let mut reports = create_reports(&voters, &[]);
            let reports_by_voter = reports.values_mut().flatten();
            let mut replicas = Vec::from_iter(reports_by_voter.flat_map(|it| &mut it.replicas));
            replicas.iter_mut().for_each(|it| (it.holder, it.is_serving) = (None, false));
            replicas[0].last_position = Some(newest_position);
            replicas[1].missing_position = Some((5, 3));
            assert_eq!(summarize_reports(&reports).is_rolled_back, is_rolled_back);
        }
    }

    #[test]
    fn draining_voter_counts_as_a_copy() {
        let voters = create_schedule().get_directory_satellites(0);
        assert!(!summarize_shard(&voters, &voters[2..]).lacks_copies(3));
    }

    #[test]
    fn two_voters_on_one_host_suffice_only_if_two_hosts_are_required() {
        let schedule = create_schedule();
        let list_satellites = |host| {
            let satellites = schedule.get_constellation().list_satellites();
            Vec::from_iter(satellites.filter(|id| schedule.get_host(*id) == host))
        };
        let group =
            summarize_shard(&[&list_satellites(0)[..2], &list_satellites(1)[..1]].concat(), &[]);
        assert!(group.lacks_copies(3) && !group.lacks_copies(2));
    }

    #[test]
    fn single_voter_is_unavailable_and_names_no_other_satellite() {
        let group = summarize_shard(&create_schedule().get_directory_satellites(0)[..1], &[]);
        assert!(!group.is_available());
        assert_eq!(group.unreachable, []);
    }
}
