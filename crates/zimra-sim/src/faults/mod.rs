//! Injects faults, each aimed at one step of a cell and one satellite that takes part in it.
//!
//! The fault model allows any number of concurrent faults, except that a disk loses synced data
//! only when everything that another disk lost has been repaired.

mod archive_outages;
mod file_faults;
mod kinds;
mod plane_loss;
mod retired_voters;
mod steps;
mod turnover;

use std::time::Duration;

use strum::VariantArray;
use zimra_protocol::{GroupId, SatelliteId};
use zimra_replication::Role;

pub(crate) use self::archive_outages::{ArchiveOutage, replace_archive_holders};
pub(crate) use self::file_faults::{FileFault, inject_file_fault};
pub use self::kinds::FaultKind;
pub(crate) use self::plane_loss::{destroy_plane, recover_plane};
pub(crate) use self::retired_voters::damage_retired_voters;
pub use self::steps::Step;
use self::steps::{Participants, StepDetector};
pub(crate) use self::turnover::replace_satellites;
use crate::checks::{check_archive_copies, check_redundancy, list_archived_partitions};
use crate::cluster::Cluster;
use crate::parameters::FaultMode;
use crate::simulation::Simulation;

/// The time after a single fault from which a request to any other satellite must succeed.
pub(crate) const FAILOVER_TIMEOUT: Duration = Duration::from_secs(2);

/// The role of the satellite at which a fault is aimed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, VariantArray)]
pub enum Target {
    /// The satellite that gives the lease away, or that creates the cell.
    Owner,
    /// The satellite that receives the lease.
    Successor,
    /// The satellite that was staged last.
    Learner,
    /// Any scheduled voter.
    Voter,
    /// A voter of a directory shard.
    Directory,
    /// A holder of an archive shard.
    Archive,
}

/// A fault that was injected.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Injection {
    /// What happened.
    pub kind: FaultKind,
    /// The step that a cell had just reached.
    pub step: Step,
    /// The role of the affected satellite.
    pub target: Target,
}

#[derive(Default)]
pub(crate) struct Faults {
    pub(crate) steps: StepDetector,
    pub(crate) injections: Vec<Injection>,
    last_damaged_satellite: Option<SatelliteId>,
    /// Whether a satellite is being destroyed, so that no other disk may lose data.
    is_destroying: bool,
    /// Whether no new fault starts for now, so that the cluster can repair a loss.
    is_suspended: bool,
    is_stopped: bool,
}

impl Faults {
    pub(crate) fn stop_injecting(&mut self) {
        self.is_stopped = true;
        self.steps.cancel_waiters();
    }
}

/// Injects one fault at a time. Returns when injection is stopped and its last fault has ended.
pub(crate) async fn run_injector(simulation: &Simulation) {
    let random = &simulation.random;
    let mut steps = simulation.parameters.fault_steps.clone();
    while !steps.is_empty() && !simulation.faults.borrow().is_stopped {
        inject_fault(simulation, random.choose_item(&steps)).await;
        // Most cells are created at the start of a run.
        steps.retain(|step| !Step::CREATION.contains(step));
        simulation.sleep_for(random.draw_duration(1..300)).await;
    }
}

/// Waits for `step`, injects a fault and waits for its end. Returns `None` if the step does not
/// occur within a tenure, or the fault model forbids the fault.
async fn inject_fault(simulation: &Simulation, step: Step) -> Option<()> {
    let random = &simulation.random;
    let participants = wait_for_step(simulation, step).await?;
    let kind = random.choose_item(&simulation.parameters.fault_kinds);
    let target = random.choose_item(&simulation.parameters.fault_targets);
    let satellite = resolve_target(simulation, participants, target)?;
    let peers = [Target::Owner, Target::Successor, Target::Learner, Target::Voter]
        .map(|target| resolve_target(simulation, participants, target));
    let peers = Vec::from_iter(peers.into_iter().flatten().filter(|peer| *peer != satellite));
    let peer = random.try_choose_item(&peers)?;
    if !is_permitted(simulation, kind, satellite) {
        return None;
    }
    let injection = Injection { kind, step, target };
    tracing::info!(time = simulation.get_time().0, cell = %participants.cell, ?injection);
    simulation.faults.borrow_mut().injections.push(injection);
    if kind.damages_disk() {
        simulation.faults.borrow_mut().last_damaged_satellite = Some(satellite);
    }
    let duration =
        random.draw_duration(random.choose_item(&simulation.parameters.fault_durations_ms));
    let duration =
        kind.start_fault(&mut simulation.cluster.borrow_mut(), random, satellite, peer, duration);
    if simulation.parameters.fault_mode == FaultMode::Single {
        permit_retry_signals(simulation, kind, satellite, duration);
    }
    simulation.sleep_for(duration).await;
    if kind == FaultKind::LinkThrottle && simulation.parameters.fault_mode == FaultMode::Single {
        // The frames that it has queued still leave at the throttled rate.
        let idle_at = simulation.cluster.borrow_mut().get_link_idle_time(satellite);
        permit_retry_signals(simulation, kind, satellite, idle_at - simulation.get_time());
    }
    Some(())
}

/// Tells the checks until when a single fault, which starts now, may make requests fail.
fn permit_retry_signals(
    simulation: &Simulation,
    kind: FaultKind,
    satellite: SatelliteId,
    duration: Duration,
) {
    let now = simulation.get_time();
    let outage = if kind.is_masked() { Duration::ZERO } else { duration };
    let mut checks = simulation.checks.borrow_mut();
    checks.available_since = Some(now + outage + FAILOVER_TIMEOUT).max(checks.available_since);
    let is_local =
        matches!(kind, FaultKind::LinkThrottle | FaultKind::CpuShortage | FaultKind::CpuThrottle);
    let outage_end = if is_local { now } else { now + outage };
    checks.other_cells_available_since =
        Some(outage_end + FAILOVER_TIMEOUT).max(checks.other_cells_available_since);
    checks.fault_ends.insert(satellite, now + duration + FAILOVER_TIMEOUT);
}

async fn wait_for_step(simulation: &Simulation, step: Step) -> Option<Participants> {
    let Simulation { random, schedule, faults, .. } = simulation;
    if !matches!(step, Step::Any | Step::Due) {
        let receiver = faults.borrow_mut().steps.wait_for_step(step);
        return simulation.run_with_timeout(schedule.get_tenure_length(), receiver).await?.ok();
    }
    let cell = random.choose_item(&simulation.parameters.locations).to_cell();
    let now = simulation.get_time();
    let delay = match step {
        Step::Due => schedule.get_tenure(cell, now).end - random.draw_duration(0..100) - now,
        _ => random.draw_duration(0..1000),
    };
    simulation.sleep_for(delay).await;
    let participants = *faults.borrow().steps.cells.get(&cell)?;
    let owner = participants.successor.unwrap_or(participants.owner);
    Some(Participants { owner, successor: None, ..participants })
}

fn resolve_target(
    simulation: &Simulation,
    Participants { cell, owner, successor, learner }: Participants,
    target: Target,
) -> Option<SatelliteId> {
    let Simulation { random, schedule, parameters, .. } = simulation;
    let voters = schedule.select_voters(cell, simulation.get_time(), |_| true);
    let candidates = match target {
        Target::Owner => return Some(owner),
        Target::Successor => return successor.or(voters.into_iter().find(|voter| *voter != owner)),
        Target::Learner => return learner,
        Target::Voter => voters,
        Target::Directory => {
            let shard = random.draw_number(0..parameters.config.directory_shard_count);
            let voters = list_directory_voters(&simulation.cluster.borrow(), shard);
            return random.try_choose_item(&voters);
        }
        Target::Archive => {
            let shard = random.draw_number(0..parameters.config.archive_shard_count);
            let partitions = list_archived_partitions(&simulation.cluster.borrow());
            let first_holders = schedule.get_archive_satellites(shard);
            random.try_choose_item(&partitions).map_or(first_holders, |partition| partition.holders)
        }
    };
    random.try_choose_item(&candidates)
}

/// Returns the voters of `shard` by its most recent holder, or its first candidates if it has none.
fn list_directory_voters(cluster: &Cluster, shard: u16) -> Vec<SatelliteId> {
    let statuses = cluster
        .list_cores()
        .filter_map(|(_, core)| core.get_group_status(GroupId::Directory(shard)));
    let holder = statuses.filter(|it| it.role == Role::Holder).max_by_key(|it| it.commit_index);
    holder.map_or_else(|| cluster.schedule.get_directory_satellites(shard).into(), |it| it.voters)
}

fn is_permitted(simulation: &Simulation, kind: FaultKind, satellite: SatelliteId) -> bool {
    let (cluster, faults) = (simulation.cluster.borrow(), simulation.faults.borrow());
    let is_redundant = || check_redundancy(&cluster).is_ok();
    let is_repaired = |damaged: SatelliteId| {
        cluster.satellites[&damaged].archive.corrupted_keys.is_empty()
            && check_archive_copies(&cluster).is_ok()
            && is_redundant()
    };
    let is_overlap_permitted = simulation.parameters.fault_mode == FaultMode::Overlapping;
    let other_damaged = faults.last_damaged_satellite.filter(|damaged| *damaged != satellite);
    !faults.is_stopped
        && !faults.is_suspended
        && (!kind.damages_disk() || !faults.is_destroying && other_damaged.is_none_or(is_repaired))
        && (is_overlap_permitted || is_redundant())
        && (kind != FaultKind::HostLoss || cluster.config.hosts.len() >= 3)
        && !(kind == FaultKind::ClusterStop && cluster.is_stopped())
}
