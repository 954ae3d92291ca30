//! The phases of a run: load with faults, load without, reading everything back, and convergence.

use std::cell::OnceCell;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use zimra_history::CheckOptions;
use zimra_protocol::limits::PUSH_INTERVAL;
use zimra_protocol::timing::MAX_STANDBY_LAG;

use crate::checks::{Subject, list_unconverged};
use crate::cluster::NetworkQuality;
use crate::parameters::FaultMode;
use crate::simulation::Simulation;
use crate::workload::Ledger;
use crate::{faults, workload};

/// The time after the last fault from which no request may get a retry signal.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(10);
const FAULT_FREE_LOAD_DURATION: Duration = Duration::from_secs(1);
/// The time within which each phase after the faults must finish.
const PHASE_TIMEOUT: Duration = Duration::from_secs(30);
/// A holder that lost an idle partition is found by an audit. Audits are 40 s apart at the least,
/// and one that coincides with a handoff is skipped.
const ARCHIVE_REPAIR_TIMEOUT: Duration = Duration::from_secs(1300);
/// A former holder makes four attempts of each push to an unavailable service.
const PUSH_RETRY_DURATION: Duration = PUSH_INTERVAL.saturating_mul(4);
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) async fn run_scenario(simulation: &Rc<Simulation>) -> Result<(), String> {
    let large_groups = match simulation.parameters.large_group_cell_count {
        Some(cell_count) => Some(workload::LargeGroups::new(simulation, cell_count).await?),
        None => None,
    };
    large_groups.iter().for_each(workload::LargeGroups::start_burst);
    workload::start_users(simulation);
    if simulation.parameters.damages_retired_voters {
        faults::damage_retired_voters(simulation).await;
    }
    if let Some(fault) = simulation.parameters.file_fault {
        faults::inject_file_fault(simulation, fault).await;
    }
    faults::replace_archive_holders(simulation).await?;
    run_fault_phase(simulation).await?;
    simulation.sleep_for(FAULT_FREE_LOAD_DURATION).await;
    run_phase(simulation, "finishing the writes", workload::stop_users(simulation)).await?;
    simulation.sleep_for(CheckOptions::default().lag_limit + Duration::from_millis(1)).await;
    if let Some(groups) = large_groups {
        run_phase(simulation, "delivering to large groups", groups.wait_for_delivery()).await??;
    }
    run_phase(simulation, "reading back", workload::read_back(simulation)).await??;
    run_phase(simulation, "closing the streams", workload::close_streams(simulation)).await?;
    wait_for_convergence(simulation).await
}

/// Destroys a plane under load, once the random faults have been repaired.
pub(crate) async fn run_plane_loss(
    simulation: &Rc<Simulation>,
    ledger: &Ledger,
) -> Result<(), String> {
    let random = &simulation.random;
    run_fault_phase(simulation).await?;
    simulation.sleep_for(PHASE_TIMEOUT + random.draw_duration(0..20_000)).await;
    let (lost_at, lost) = (simulation.get_time(), faults::destroy_plane(simulation));
    simulation.sleep_for(random.draw_duration(0..8000)).await;
    let recovery = async {
        let cells = faults::recover_plane(simulation, &lost).await?;
        let all_cells = simulation.parameters.locations.iter().map(|it| it.to_cell()).collect();
        let now = simulation.get_time();
        simulation.wait_until(|| ledger.has_writes_since(&all_cells, now)).await;
        Ok::<_, String>(cells)
    };
    let cells = run_phase(simulation, "recovering the plane", recovery).await??;
    simulation.sleep_for(random.draw_duration(0..10_000)).await;
    run_phase(simulation, "finishing the writes", workload::stop_users(simulation)).await?;
    // The last acknowledgements were on their way to their devices.
    let loss_period = lost_at - MAX_STANDBY_LAG..=lost_at + Duration::from_secs(1);
    ledger.read_back(&cells, loss_period).await?;
    wait_for_convergence(simulation).await
}

async fn run_fault_phase(simulation: &Rc<Simulation>) -> Result<(), String> {
    let fault_mode = simulation.parameters.fault_mode;
    let injector_count = match fault_mode {
        FaultMode::None => {
            simulation.checks.borrow_mut().available_since = Some(simulation.get_time());
            0
        }
        FaultMode::Single => 1,
        FaultMode::Overlapping => simulation.random.draw_number(1..=5),
    };
    let injectors = join_all((0..injector_count).map(|_| faults::run_injector(simulation)));
    let turnover_result = OnceCell::new();
    let turnover = async {
        let result = match simulation.parameters.destroyed_count {
            0 => Ok(()),
            count => faults::replace_satellites(simulation, count).await,
        };
        turnover_result.get_or_init(|| result);
    };
    let timer = async {
        let mut remaining = simulation.parameters.fault_phase_duration;
        while !remaining.is_zero() || turnover_result.get().is_none() {
            simulation.sleep_for(MAINTENANCE_INTERVAL).await;
            let mut cluster = simulation.cluster.borrow_mut();
            if !cluster.is_stopped() {
                cluster.run_disk_maintenance();
                remaining = remaining.saturating_sub(MAINTENANCE_INTERVAL);
            }
        }
        simulation.faults.borrow_mut().stop_injecting();
    };
    futures::join!(injectors, timer, turnover);

    let now = simulation.get_time();
    tracing::info!(time = now.0, "all faults have ended");
    simulation.cluster.borrow_mut().network = NetworkQuality::default();
    let mut checks = simulation.checks.borrow_mut();
    checks.available_since.get_or_insert(now + RECOVERY_TIMEOUT);
    if fault_mode == FaultMode::Overlapping {
        checks.options.time_limits_start = now;
    }
    turnover_result.into_inner().expect("the turnover has ended")
}

async fn run_phase<T>(
    simulation: &Simulation,
    name: &str,
    phase: impl Future<Output = T>,
) -> Result<T, String> {
    tracing::info!(time = simulation.get_time().0, "{name}");
    simulation.run_with_timeout(PHASE_TIMEOUT, phase).await.ok_or_else(|| {
        let mut unconverged = list_unconverged(&simulation.cluster.borrow());
        unconverged.retain(|subject, _| matches!(subject, Subject::Group(_)));
        format!("{name} took more than {PHASE_TIMEOUT:?}: {unconverged:?}")
    })
}

/// Handoffs continue, so each subject must be converged at some time, not all at the same time.
async fn wait_for_convergence(simulation: &Simulation) -> Result<(), String> {
    let start = simulation.get_time();
    let mut pending = list_unconverged(&simulation.cluster.borrow());
    while let Some((subject, reason)) = pending.first_key_value() {
        let timeout = match subject {
            Subject::Archive => ARCHIVE_REPAIR_TIMEOUT,
            Subject::Timers(_) if simulation.parameters.has_push => PUSH_RETRY_DURATION,
            _ => PHASE_TIMEOUT,
        };
        if simulation.get_time() - start > timeout {
            return Err(format!("{subject:?} did not converge in {timeout:?}: {reason}"));
        }
        simulation.sleep_for(timeout / 200).await;
        let mut current = list_unconverged(&simulation.cluster.borrow());
        current.retain(|subject, _| pending.contains_key(subject));
        pending = current;
    }
    Ok(())
}
