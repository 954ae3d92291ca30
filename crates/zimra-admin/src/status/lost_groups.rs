//! Names the satellites that an unavailable group waits for, if no current replica can.
//!
//! Neither the schedule nor an outdated replica shows where a group stopped. The satellites that it
//! has left do: each keeps a tombstone with the voters that replaced it. So does its standby copy.

use std::collections::BTreeMap;

use zimra_orbit::Schedule;
use zimra_protocol::admin::{ReplicaFilter, ReplicaStatus};
use zimra_protocol::{GroupId, LeaseNumber, SatelliteId};

use super::{COPY_COUNT, GroupName, GroupStatus, Reports, list_standby_copies};
use crate::AdminClient;

impl AdminClient {
    /// Adds the groups that must exist, but have no replica in `reports`. It also corrects those
    /// without a holder whose replicas in `reports` have missed a change of voters.
    pub(super) async fn trace_lost_groups(
        &self,
        reports: &Reports,
        groups: &mut BTreeMap<GroupName, GroupStatus>,
    ) {
        let cells = list_replicas(reports).flat_map(|replica| &replica.registered_cells).copied();
        let cells = cells.chain(list_standby_copies(reports).map(|(_, copy)| copy.group));
        let shards = (0..self.cluster.config.directory_shard_count).map(GroupId::Directory);
        let missing = shards.chain(cells).filter(|group| !groups.contains_key(&(*group).into()));
        let unserved = groups.values().filter(|group| group.holder.is_none());
        let lost =
            Vec::from_iter(missing.chain(unserved.filter_map(|it| Some(it.newest_replica?.1))));
        if lost.is_empty() {
            return;
        }
        let reachable = reports.values().flatten().map(|report| report.satellite).collect();
        let tombstones =
            self.fetch_reports(reachable, ReplicaFilter::Tombstones(lost.clone())).await;
        apply_traces(&self.cluster.schedule, reports, &tombstones, &lost, groups);
    }
}

fn list_replicas(reports: &Reports) -> impl Iterator<Item = &ReplicaStatus> {
    reports.values().flatten().flat_map(|report| &report.replicas)
}

/// The voters that a group had at one position of its log.
struct Trace<'a> {
    position: Option<(LeaseNumber, u64)>,
    lease_number: LeaseNumber,
    voters: &'a [SatelliteId],
}

/// Returns the newest trace of each group.
fn collect_traces<'a>(
    reports: &'a Reports,
    tombstones: &'a Reports,
) -> BTreeMap<GroupId, Trace<'a>> {
    let copies = list_standby_copies(reports).map(|(_, it)| {
        let (position, lease_number) = (Some(it.position), it.position.0);
        (it.group, Trace { position, lease_number, voters: &it.voters })
    });
    let tombstones = list_replicas(tombstones).map(|it| {
        let (position, lease_number) = (it.last_position, it.lease_number);
        (it.group, Trace { position, lease_number, voters: &it.voters })
    });
    let mut oldest_first = Vec::from_iter(copies.chain(tombstones));
    oldest_first.sort_by_key(|(_, trace)| trace.position);
    BTreeMap::from_iter(oldest_first)
}

fn apply_traces(
    schedule: &Schedule,
    reports: &Reports,
    tombstones: &Reports,
    lost: &[GroupId],
    groups: &mut BTreeMap<GroupName, GroupStatus>,
) {
    let mut oldest_first = Vec::from_iter(list_replicas(reports));
    oldest_first.sort_by_key(|replica| replica.last_position);
    let replicas = BTreeMap::from_iter(oldest_first.into_iter().map(|it| (it.group, it)));
    let traces = collect_traces(reports, tombstones);
    let silent = Vec::from_iter(reports.iter().filter(|(_, it)| it.is_err()).map(|(id, _)| *id));
    for group in lost {
        let name = GroupName::from(*group);
        let newest_position = replicas.get(group).and_then(|replica| replica.last_position);
        if let Some(trace) = traces.get(group)
            && trace.position > newest_position
        {
            let status = groups.get(&name);
            // A voter that answers and still has its replica is not the obstacle.
            let has_replica = |voter: &SatelliteId| {
                let mut replicas =
                    reports.get(voter).into_iter().flatten().flat_map(|it| &it.replicas);
                replicas.any(|it| it.group == *group && it.last_position > Some((0, 0)))
            };
            let mut traced = GroupStatus::from_missing_voters(name, trace.voters);
            traced.unreachable.retain(|voter| !has_replica(voter));
            traced.lease_number = trace.lease_number.max(status.map_or(0, |it| it.lease_number));
            traced.newest_replica = status.and_then(|status| status.newest_replica);
            if trace.voters != status.map_or(&[][..], |status| &status.voters) {
                groups.insert(name, traced);
            }
        } else if newest_position.is_none() {
            let newest_replica = groups.get(&name).and_then(|status| status.newest_replica);
            let status = describe_untraced_group(schedule, name, &silent);
            groups.insert(name, GroupStatus { newest_replica, ..status });
        }
    }
}

/// Describes a group of which no satellite that answers knows. It can only be on `silent` ones.
fn describe_untraced_group(
    schedule: &Schedule,
    name: GroupName,
    silent: &[SatelliteId],
) -> GroupStatus {
    let mut satellites = silent.to_vec();
    if let GroupName::DirectoryShard(shard) = name {
        let candidates = schedule.list_directory_candidates(shard);
        let voters = schedule.select_directory_voters(&candidates, &[], |it| silent.contains(&it));
        satellites.retain(|satellite| voters.contains(satellite));
    }
    let mut status = GroupStatus::from_missing_voters(name, &satellites);
    if satellites.len() > COPY_COUNT {
        status.voters.clear();
    }
    status
}
