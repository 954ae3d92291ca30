//! The state that a cluster must reach by itself once faults and load have ended.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use zimra_core::NodeCore;
use zimra_orbit::Schedule;
use zimra_protocol::{GroupId, SatelliteId, StateMachine, WorkerAddress};
use zimra_replication::{GroupStatus, Role};
use zimra_social::outbox::DeliveryClass;

use crate::cluster::Cluster;

/// The gauges that are zero on a worker without clients.
const IDLE_GAUGES: [&str; 4] =
    ["requests_in_flight", "peer_calls_in_flight", "event_streams", "event_waiting_accounts"];

/// The only task of a worker without replicas is the expiry of its post cache, every 20 s.
const MIN_IDLE_SLEEP: Duration = Duration::from_secs(10);

/// The cell and partition number in an archive key.
const PARTITION_BYTES: Range<usize> = 2..10;

/// Something that converges on its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Subject {
    Group(GroupId),
    Worker(WorkerAddress),
    Archive,
}

type Replicas<'a> = BTreeMap<SatelliteId, (&'a NodeCore, GroupStatus)>;

/// Returns each subject that has not converged, with the reason.
pub(crate) fn list_unconverged(cluster: &Cluster) -> BTreeMap<Subject, String> {
    let groups = collect_replicas(cluster).into_iter().map(|(group, replicas)| {
        let result = check_group(cluster, group, &replicas).map_err(|reason| {
            let statuses = replicas.iter().map(|(satellite, (_, status))| (satellite.0, status));
            format!("{reason}; replicas: {:?}", BTreeMap::from_iter(statuses))
        });
        (Subject::Group(group), result)
    });
    let workers = cluster
        .list_cores()
        .map(|(address, core)| (Subject::Worker(address), check_idle(cluster, address, core)));
    let archive = (Subject::Archive, check_archive_copies(cluster));
    let results = groups.chain(workers).chain([archive]);
    results.filter_map(|(subject, result)| Some((subject, result.err()?))).collect()
}

/// Checks that every satellite runs, no replica is recovering, and every group has three live voters.
/// In `rejoining_groups`, the outgoing voters of a change include a replica that a restart has ended.
pub(crate) fn check_redundancy(
    cluster: &Cluster,
    rejoining_groups: &BTreeSet<GroupId>,
) -> Result<(), String> {
    if cluster.satellites.values().any(|state| state.responsive_since >= cluster.get_time()) {
        return Err("a satellite is stopped or paused".into());
    }
    collect_replicas(cluster).iter().try_for_each(|(group, replicas)| {
        let (_, status) = &replicas[&find_holder(replicas)?];
        if status.is_joint && rejoining_groups.contains(group) {
            return Err("a restarted voter has not been replaced".into());
        }
        Ok(())
    })
}

/// Checks that a shard's holders have every archive entry, with equal values unless a bit was flipped.
/// A spare that the cell uses must have all entries of its partition too.
pub(crate) fn check_archive_copies(cluster: &Cluster) -> Result<(), String> {
    let archives = || cluster.satellites.values().map(|satellite| &satellite.archive);
    let stores: Vec<_> = archives().map(|archive| archive.store.lock_entries()).collect();
    let mut copies = BTreeMap::<_, (BTreeSet<_>, Vec<_>)>::new();
    for (&satellite, entries) in cluster.satellites.keys().zip(&stores) {
        for (key, value) in entries.iter() {
            copies.entry(key).or_default().extend([(satellite, value)]);
        }
    }
    let spared_partitions = list_spared_partitions(cluster);
    for (key, (satellites, values)) in copies {
        let key_text = key.escape_ascii();
        let spared_holder = spared_partitions.get(&key[PARTITION_BYTES]).copied();
        if !is_archive_shard(&cluster.schedule, &satellites, spared_holder) {
            return Err(format!("archive key {key_text} has copies on {satellites:?}"));
        }
        if values.iter().any(|value| *value != values[0])
            && !archives().any(|archive| archive.corrupted_keys.contains(key))
        {
            return Err(format!("the copies of archive key {key_text} differ"));
        }
    }
    Ok(())
}

/// Returns whether `satellites` are exactly a shard's holders and the spare of `spared_holder`.
fn is_archive_shard(
    schedule: &Schedule,
    satellites: &BTreeSet<SatelliteId>,
    spared_holder: Option<u8>,
) -> bool {
    (0..schedule.get_archive_shard_count()).any(|shard| {
        let spare = spared_holder.map(|index| schedule.get_archive_spare(shard, index));
        let members = schedule.get_archive_satellites(shard).into_iter().chain(spare);
        BTreeSet::from_iter(members) == *satellites
    })
}

/// Maps the [`PARTITION_BYTES`] of each partition that uses a spare to its `spared_holder`.
fn list_spared_partitions(cluster: &Cluster) -> BTreeMap<Vec<u8>, u8> {
    let mut partitions = BTreeMap::new();
    for (_, core) in cluster.list_cores() {
        for state in core.list_groups().into_iter().filter_map(|it| core.get_cell_state(it)) {
            for (number, _) in state.streams.list_partitions() {
                if let Some(index) = state.streams.get_last_audit(number).spared_holder {
                    partitions.insert([state.cell.0, number].map(u32::to_be_bytes).concat(), index);
                }
            }
        }
    }
    partitions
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
    let GroupId::Cell { cell, .. } = group else { return Ok(()) };
    let scheduled = cluster.schedule.select_voters(cell, cluster.get_time(), |_| true);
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

fn check_idle(cluster: &Cluster, address: WorkerAddress, core: &NodeCore) -> Result<(), String> {
    let metrics = BTreeMap::from_iter(core.list_metrics());
    if let Some(name) = IDLE_GAUGES.into_iter().find(|name| metrics[name] != 0) {
        return Err(format!("{name} is {}", metrics[name]));
    }
    let sleep = cluster.find_next_turn_time(address).map(|time| time - cluster.get_time());
    if core.list_groups().is_empty() && sleep.is_some_and(|sleep| sleep < MIN_IDLE_SLEEP) {
        return Err(format!("a worker without replicas has a timer in {sleep:?}"));
    }
    Ok(())
}
