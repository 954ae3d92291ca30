//! The state that a cluster must reach by itself once faults and load have ended.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use zimra_core::NodeCore;
use zimra_protocol::timing::STANDBY_INTERVAL;
use zimra_protocol::{GroupId, SatelliteId, StateMachine, WorkerAddress};
use zimra_replication::{GroupStatus, Role};
use zimra_social::outbox::DeliveryClass;

use super::archive::check_archive_copies;
use super::standby::check_standby;
use crate::cluster::Cluster;

/// The gauges that are zero on a worker without clients.
const IDLE_GAUGES: [&str; 4] =
    ["requests_in_flight", "peer_calls_in_flight", "event_streams", "event_waiting_accounts"];

/// The only task of a worker without replicas is the expiry of its post cache, every 20 s.
const MIN_IDLE_SLEEP: Duration = Duration::from_secs(10);

/// Something that converges on its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Subject {
    Group(GroupId),
    Standby(GroupId),
    Worker(WorkerAddress),
    Timers(WorkerAddress),
    Archive,
}

type Replicas<'a> = BTreeMap<SatelliteId, (&'a NodeCore, GroupStatus)>;

/// Returns each subject that has not converged, with the reason.
pub(crate) fn list_unconverged(cluster: &Cluster) -> BTreeMap<Subject, String> {
    let mut groups = collect_replicas(cluster);
    for shard in 0..cluster.config.directory_shard_count {
        groups.entry(GroupId::Directory(shard)).or_default();
    }
    let cells = groups.iter().filter(|(group, _)| matches!(group, GroupId::Cell { .. }));
    let standbys = Vec::from_iter(cells.map(|(&group, replicas)| {
        let result = find_holder(replicas).and_then(|holder| check_standby(cluster, group, holder));
        (Subject::Standby(group), result)
    }));
    let groups = groups.into_iter().map(|(group, replicas)| {
        let result = check_group(cluster, group, &replicas).map_err(|reason| {
            let statuses = replicas.iter().map(|(satellite, (_, status))| (satellite.0, status));
            format!("{reason}; replicas: {:?}", BTreeMap::from_iter(statuses))
        });
        (Subject::Group(group), result)
    });
    let workers = cluster.list_cores().flat_map(|(address, core)| {
        let metrics = BTreeMap::from_iter(core.list_metrics());
        [
            (Subject::Worker(address), check_idle(&metrics)),
            (Subject::Timers(address), check_timers(cluster, address, core, &metrics)),
        ]
    });
    let archive = (Subject::Archive, check_archive_copies(cluster));
    let results = groups.chain(standbys).chain(workers).chain([archive]);
    results.filter_map(|(subject, result)| Some((subject, result.err()?))).collect()
}

/// Checks that every satellite runs, no replica is recovering, and every group has three live voters.
pub(crate) fn check_redundancy(cluster: &Cluster) -> Result<(), String> {
    let mut satellites =
        cluster.satellites.iter().filter(|(id, _)| !cluster.slots.is_retired(**id));
    if satellites.any(|(_, state)| state.responsive_since >= cluster.get_time()) {
        return Err("a satellite is stopped or paused".into());
    }
    collect_replicas(cluster).values().try_for_each(|replicas| {
        let (_, status) = &replicas[&find_holder(replicas)?];
        if status.is_joint && !status.waiting_for.is_empty() {
            return Err("a restarted voter has not been replaced".into());
        }
        Ok(())
    })
}

fn collect_replicas(cluster: &Cluster) -> BTreeMap<GroupId, Replicas<'_>> {
    let mut groups = BTreeMap::<_, Replicas>::new();
    for (address, core) in cluster.list_cores() {
        for group in core.list_groups() {
            let replica = core.get_group_status(group).map(|status| (core, status));
            groups.entry(group).or_default().extend(replica.map(|it| (address.satellite, it)));
        }
    }
    groups
}

/// Returns the holder, if at least three live voters follow it and no replica is recovering.
fn find_holder(replicas: &Replicas) -> Result<SatelliteId, String> {
    let find_role = |role| replicas.iter().find(|(_, (_, status))| status.role == role);
    let (&holder, (_, holder_status)) = find_role(Role::Holder).ok_or("there is no holder")?;
    if let Some((satellite, _)) = find_role(Role::Booting) {
        return Err(format!("the replica on satellite {satellite} is booting"));
    }
    let is_live = |voter| {
        replicas.get(voter).is_some_and(|(_, status)| {
            matches!(status.role, Role::Holder | Role::Follower) && status.holder == Some(holder)
        })
    };
    // A follower that has not seen the last membership change still counts the replaced voter.
    let views = holder_status.voters.iter().filter_map(|voter| replicas.get(voter));
    let mut voters = views.flat_map(|(_, status)| &status.voters);
    if holder_status.voters.len() < 3 || !voters.all(is_live) {
        return Err("a voter is missing".into());
    }
    Ok(holder)
}

fn check_group(cluster: &Cluster, group: GroupId, replicas: &Replicas) -> Result<(), String> {
    let holder = find_holder(replicas)?;
    let (core, status) = &replicas[&holder];
    let is_named =
        |satellite| [&status.voters, &status.learners].iter().any(|it| it.contains(satellite));
    if let Some(satellite) = replicas.keys().find(|satellite| !is_named(*satellite)) {
        return Err(format!("the replica on satellite {satellite} is leaked"));
    }
    if status.is_joint {
        return Err("a membership change is in progress".into());
    }
    let cell = match group {
        GroupId::Cell { cell, .. } => cell,
        GroupId::Directory(shard) => return check_directory_shard(cluster, shard, replicas),
    };
    let scheduled = cluster
        .schedule
        .select_voters(cell, cluster.get_time(), |it| !cluster.slots.is_retired(it));
    if holder != scheduled[0] || !scheduled.iter().all(|voter| status.voters.contains(voter)) {
        return Err(format!("the scheduled voters are {scheduled:?}"));
    }
    let state = core.get_cell_state(group).ok_or("the creation attempt is undecided")?;
    for queue in DeliveryClass::ALL.map(|class| state.outbox.get_queue(class)) {
        if queue.list_entries(0).next().is_some() || queue.find_oldest_deferral().is_some() {
            return Err("the outbox is not empty".into());
        }
    }
    if state.send_intents.list_ids().next().is_some() {
        return Err("a send intent is open".into());
    }
    for (satellite, (replica, _)) in replicas {
        let replica_state = replica.get_cell_state(group);
        if replica_state.is_none_or(|other| other.take_checkpoint().ne(state.take_checkpoint())) {
            return Err(format!("the state on satellite {satellite} differs from the holder's"));
        }
    }
    Ok(())
}

/// Checks that only three replicas exist, equally far, and on three hosts and in three planes as far
/// as the running satellites have them.
fn check_directory_shard(cluster: &Cluster, shard: u16, replicas: &Replicas) -> Result<(), String> {
    let (schedule, voters) = (&cluster.schedule, Vec::from_iter(replicas.keys().copied()));
    if voters.len() != 3 {
        return Err(format!("the shard has {} replicas", voters.len()));
    }
    let mut running = schedule.list_directory_candidates(shard);
    running.retain(|id| {
        cluster.satellites.get(id).is_none_or(|it| it.responsive_since < cluster.get_time())
    });
    let [actual, expected] = [&voters, &running].map(|it| schedule.measure_spread(it));
    if actual != expected {
        return Err(format!("the voters have {actual:?}, and the running satellites {expected:?}"));
    }
    if BTreeSet::from_iter(replicas.values().map(|(_, status)| status.commit_index)).len() > 1 {
        return Err("the replicas' commit indexes differ".into());
    }
    Ok(())
}

fn check_idle(metrics: &BTreeMap<&str, u64>) -> Result<(), String> {
    let busy_gauge = IDLE_GAUGES.into_iter().find(|name| metrics[name] != 0);
    busy_gauge.map_or(Ok(()), |name| Err(format!("{name} is {}", metrics[name])))
}

fn check_timers(
    cluster: &Cluster,
    address: WorkerAddress,
    core: &NodeCore,
    metrics: &BTreeMap<&str, u64>,
) -> Result<(), String> {
    let sleep = cluster.find_next_turn_time(address).map(|time| time - cluster.get_time());
    // A standby's only timer is for a batch that is overdue.
    let min_sleep = match metrics["standby_copies"] {
        0 => MIN_IDLE_SLEEP,
        _ => STANDBY_INTERVAL.min(cluster.schedule.get_tenure_length() / 3),
    };
    if core.list_groups().is_empty() && sleep.is_some_and(|sleep| sleep < min_sleep) {
        return Err(format!("a worker without replicas has a timer in {sleep:?}"));
    }
    Ok(())
}
