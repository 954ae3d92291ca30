//! Damages the logs of two retired voters, one after the other, while the third is down.
//!
//! That voter then returns with a membership whose end no other member remembers. Random faults do
//! not reach this state, because they damage a second disk only while every satellite runs.

use std::time::Duration;

use zimra_protocol::{GroupId, SatelliteId};
use zimra_replication::Role;

use super::list_directory_voters;
use crate::cluster::{Cluster, Condition};
use crate::simulation::Simulation;

/// The time from one damaged log to the next, in which the groups on it regain three voters.
const REPAIR_DURATION: Duration = Duration::from_secs(5);
const RESTART_DURATION: Duration = Duration::from_millis(200);
/// The time for which each of the overlapping stops of the third voter lasts.
const STOP_DURATION: Duration = Duration::from_millis(500);

/// Returns when the voter that was down has run for `REPAIR_DURATION`.
pub(crate) async fn damage_retired_voters(simulation: &Simulation) {
    let Simulation { cluster, random, faults, .. } = simulation;
    simulation.wait_until(|| find_cell(&cluster.borrow()).is_some()).await;
    let Some((group, mut retiring)) = find_cell(&cluster.borrow()) else { return };
    let stopped = retiring.swap_remove(random.draw_number(0..retiring.len()));
    if random.draw_bool(0.5) {
        retiring.reverse();
    }
    let backup_length = cluster.borrow().satellites[&retiring[0]].log.count_entries();
    let mut damages = [(retiring[0], backup_length), (retiring[1], 0)];
    if random.draw_bool(0.5) {
        damages.reverse();
    }
    let keep_stopped_until = async |is_done: &dyn Fn() -> bool| {
        let renew_stop = || {
            cluster.borrow_mut().add_condition(stopped, Condition::Stopped, STOP_DURATION);
            is_done()
        };
        simulation.wait_until(renew_stop).await;
    };
    keep_stopped_until(&|| retiring.iter().all(|it| !has_replica(&cluster.borrow(), *it, group)))
        .await;
    for (satellite, log_length) in damages {
        tracing::info!(time = simulation.get_time().0, satellite = satellite.0, log_length);
        cluster.borrow_mut().add_condition(satellite, Condition::Stopped, RESTART_DURATION);
        cluster.borrow_mut().get_satellite(satellite).log.truncate_entries(log_length);
        faults.borrow_mut().last_damaged_satellite = Some(satellite);
        let repaired_at = simulation.get_time() + REPAIR_DURATION;
        keep_stopped_until(&|| simulation.get_time() >= repaired_at).await;
    }
    simulation.sleep_for(REPAIR_DURATION).await;
}

/// Returns an active cell with its three voters. At most one of them has a directory shard, which
/// replaces a voter only after 10 s and so would have overlapping faults.
fn find_cell(cluster: &Cluster) -> Option<(GroupId, Vec<SatelliteId>)> {
    let has_directory = |satellite: &&SatelliteId| {
        (0..cluster.config.directory_shard_count)
            .any(|shard| list_directory_voters(cluster, shard).contains(satellite))
    };
    cluster.list_cores().find_map(|(_, core)| {
        core.list_groups().into_iter().find_map(|group| {
            core.get_cell_state(group)?;
            let status = core.get_group_status(group)?;
            let is_steady = status.role == Role::Holder && !status.is_joint;
            (is_steady && status.voters.iter().filter(has_directory).count() <= 1)
                .then_some((group, status.voters))
        })
    })
}

fn has_replica(cluster: &Cluster, satellite: SatelliteId, group: GroupId) -> bool {
    cluster.list_cores().any(|(address, core)| {
        address.satellite == satellite && core.get_group_status(group).is_some()
    })
}
