//! Destroys satellites for good, one after the other, and retires and refills their slots.
//!
//! Other faults continue meanwhile. An operator's change reaches only a majority, so the other
//! satellites act on stale tables until gossip reaches them.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use zimra_protocol::SatelliteId;

use crate::checks::{check_archive_holders, check_redundancy};
use crate::cluster::Condition;
use crate::simulation::Simulation;

/// A quarter of the slots of the `dev` profile.
const MAX_VACANT_COUNT: usize = 8;
/// Other faults may keep a loss from being repaired. After this time no further one starts.
const SUSPENSION_DELAY: Duration = Duration::from_secs(5);
/// It covers the longest fault that is not a cluster stop, and two periods of the archive's audit.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(120);

/// Destroys `count` satellites in different slots. The last ones leave their slots vacant.
pub(crate) async fn replace_satellites(
    simulation: &Simulation,
    count: usize,
) -> Result<(), String> {
    let Simulation { cluster, random, faults, .. } = simulation;
    let max_vacant_count = random.choose_item(&[1, 3, MAX_VACANT_COUNT, MAX_VACANT_COUNT]);
    let (mut destroyed, mut vacant) = (BTreeSet::new(), VecDeque::new());
    // The directory's first election needs the disks of all its voters.
    wait_for_repair(simulation).await?;
    for _ in 0..count {
        faults.borrow_mut().is_destroying = true;
        simulation.sleep_for(random.draw_duration(0..3000)).await;
        if vacant.len() == max_vacant_count
            && let Some(id) = vacant.pop_front()
        {
            let recipients = select_recipients(simulation, id).await;
            cluster.borrow_mut().admit_satellite(id, &recipients);
            simulation.sleep_for(random.draw_duration(0..1000)).await;
        }
        let id = select_victim(simulation, &destroyed);
        destroy_and_retire(simulation, id).await;
        destroyed.insert(id);
        vacant.push_back(id);
        faults.borrow_mut().last_damaged_satellite = Some(id);
        faults.borrow_mut().is_destroying = false;
        wait_for_repair(simulation)
            .await
            .map_err(|it| format!("satellite {id} is lost, and {it}"))?;
    }
    Ok(())
}

/// The satellite is lost before its retirement, or only seems so and keeps running for a while.
async fn destroy_and_retire(simulation: &Simulation, id: SatelliteId) {
    let Simulation { cluster, random, .. } = simulation;
    let (delay, is_running) = (random.draw_duration(0..3000), random.draw_bool(0.3));
    if !is_running {
        cluster.borrow_mut().destroy_satellite(id);
    } else if random.draw_bool(0.7) {
        let condition = random.choose_item(&[Condition::Paused, Condition::InboundCutoff]);
        cluster.borrow_mut().add_condition(id, condition, delay + random.draw_duration(0..2000));
    }
    simulation.sleep_for(delay).await;
    let recipients = select_recipients(simulation, id).await;
    cluster.borrow_mut().retire_satellite(id, &recipients);
    if is_running {
        simulation.sleep_for(random.draw_duration(0..3000)).await;
        cluster.borrow_mut().destroy_satellite(id);
    }
}

/// Prefers a satellite that has been used, because most of a large constellation never is.
fn select_victim(simulation: &Simulation, destroyed: &BTreeSet<SatelliteId>) -> SatelliteId {
    let mut cluster = simulation.cluster.borrow_mut();
    let satellites = simulation.schedule.get_constellation().list_satellites();
    let (used, unused): (Vec<_>, Vec<_>) = (satellites.filter(|id| !destroyed.contains(id)))
        .partition(|id| cluster.satellites.get(id).is_some_and(|it| it.log.count_entries() > 0));
    let id = simulation.random.choose_item(if used.is_empty() { &unused } else { &used });
    cluster.get_satellite(id);
    id
}

/// Waits until a majority of the used satellites besides `id` answers, and selects one of them.
async fn select_recipients(simulation: &Simulation, id: SatelliteId) -> Vec<SatelliteId> {
    let share = simulation.random.choose_item(&[0.7, 1.0]);
    let mut recipients = Vec::new();
    let select_majority = || {
        let (cluster, random) = (simulation.cluster.borrow(), &simulation.random);
        let satellites = cluster.satellites.iter();
        let others =
            satellites.filter(|(other, _)| **other != id && !cluster.slots.is_retired(**other));
        let answering = (others.clone())
            .filter(|(_, it)| it.responsive_since < cluster.get_time() && random.draw_bool(share));
        recipients = Vec::from_iter(answering.map(|(other, _)| *other));
        2 * recipients.len() > others.count()
    };
    simulation.wait_until(select_majority).await;
    recipients
}

/// Returns at a time when no loss of a disk is unrepaired.
async fn wait_for_repair(simulation: &Simulation) -> Result<(), String> {
    let Simulation { cluster, faults, .. } = simulation;
    let check = || {
        let cluster = cluster.borrow();
        check_redundancy(&cluster).and_then(|()| check_archive_holders(&cluster))
    };
    let is_repaired = || check().is_ok();
    if simulation
        .run_with_timeout(SUSPENSION_DELAY, simulation.wait_until(is_repaired))
        .await
        .is_none()
    {
        faults.borrow_mut().is_suspended = true;
        simulation.wait_until(|| !cluster.borrow().is_stopped()).await;
        simulation.run_with_timeout(REPAIR_TIMEOUT, simulation.wait_until(is_repaired)).await;
        faults.borrow_mut().is_suspended = false;
    }
    check().map_err(|reason| format!("after {REPAIR_TIMEOUT:?} without a new fault, {reason}"))
}
