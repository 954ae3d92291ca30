//! Destroys the plane of a cell's holder, and acts as the operator who runs `zimra recover --plane`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use zimra_protocol::admin::{CoreRequest, ReplicaFilter};
use zimra_protocol::{CellId, GroupId, SatelliteId, WorkerAddress};
use zimra_replication::Role;

use crate::cluster::Cluster;
use crate::simulation::Simulation;

const RETRY_INTERVAL: Duration = Duration::from_secs(2);

/// Returns the satellites that it has destroyed.
pub(crate) fn destroy_plane(simulation: &Simulation) -> Vec<SatelliteId> {
    let (mut cluster, random) = (simulation.cluster.borrow_mut(), &simulation.random);
    let cell = random.choose_item(&simulation.parameters.locations).to_cell();
    let owner = cluster.schedule.get_tenure(cell, cluster.get_time()).owner;
    let constellation = simulation.schedule.get_constellation();
    let mut satellites = Vec::from_iter(constellation.list_satellites());
    satellites.retain(|it| constellation.get_plane(*it) == constellation.get_plane(owner));
    satellites.iter().for_each(|satellite| cluster.destroy_satellite(*satellite));
    satellites
}

/// Lists the cells that cannot commit, each with the worker that has its newest log, and whether
/// that is a replica.
fn list_unavailable(cluster: &Cluster) -> BTreeMap<GroupId, (WorkerAddress, bool)> {
    let (mut logs, mut available) = (Vec::new(), BTreeSet::new());
    for (address, core) in cluster.list_cores() {
        for group in core.list_groups() {
            let Some(status) = core.get_group_status(group) else { continue };
            logs.extend(status.last_position.map(|position| (position, true, group, address)));
            available
                .extend((status.role == Role::Holder && status.voters.len() > 1).then_some(group));
        }
        let copies = core.list_standby_copies(&ReplicaFilter::All).into_iter();
        logs.extend(copies.map(|copy| (copy.position, false, copy.group, address)));
    }
    logs.retain(|(_, _, group, _)| !available.contains(group));
    logs.sort_unstable();
    logs.into_iter().map(|(_, is_replica, group, address)| (group, (address, is_replica))).collect()
}

/// Retires `lost`, recovers what they have stopped, and returns those cells. No directory shard may be among it.
pub(crate) async fn recover_plane(
    simulation: &Simulation,
    lost: &[SatelliteId],
) -> Result<BTreeSet<CellId>, String> {
    let cluster = &simulation.cluster;
    let recipients = Vec::from_iter(cluster.borrow().satellites.keys().copied());
    lost.iter().for_each(|id| cluster.borrow_mut().retire_satellite(*id, &recipients));
    // As for the operator, a handoff is no reason for a recovery.
    let mut pending = list_unavailable(&cluster.borrow());
    simulation.sleep_for(RETRY_INTERVAL).await;
    let unavailable = list_unavailable(&cluster.borrow());
    pending = unavailable.into_iter().filter(|(group, _)| pending.contains_key(group)).collect();
    let mut cells = BTreeSet::new();
    for (&group, &(address, is_replica)) in &pending {
        let GroupId::Cell { cell, .. } = group else { return Err(format!("{group:?} is lost")) };
        cells.insert(cell);
        simulation.checks.borrow_mut().permit_new_history(group);
        if !is_replica {
            let request = CoreRequest::RestoreStandbyCopy { group };
            let reply = cluster.borrow_mut().send_admin_request(address, request);
            if let result @ (Err(_) | Ok(Err(_))) = reply.await {
                return Err(format!("restoring {group:?} got {result:?}"));
            }
        }
    }
    while !pending.is_empty() {
        for (&group, &(address, _)) in &pending {
            let request = CoreRequest::ForceRecovery { group, previous_lease_number: 0 };
            drop(cluster.borrow_mut().send_admin_request(address, request));
        }
        simulation.sleep_for(RETRY_INTERVAL).await;
        let unavailable = list_unavailable(&cluster.borrow());
        pending.retain(|group, _| unavailable.contains_key(group));
    }
    Ok(cells)
}
