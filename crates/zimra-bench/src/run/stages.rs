//! The stages of a run that need the cluster: start-up, preload, load and the final health check.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Error, Result};
use futures::FutureExt;
use rayon::prelude::*;
use zimra_admin::{AdminClient, Cluster, Launcher};

use crate::cluster::{find_executable, wait_until_healthy};
use crate::faults::{self, PlannedFault};
use crate::monitor::{Monitor, SatelliteLogs};
use crate::parts::Parts;
use crate::plan::RunPlan;
use crate::population::Population;
use crate::{clock, generator, preload, progress, turnover};

const SATELLITE_NICE_INCREMENT: i32 = 10;
/// The time that generators get to start.
const GENERATOR_START_DELAY: Duration = Duration::from_secs(1);
const JOIN_CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// What part 0 observed of the cluster. It is empty on the other parts.
#[derive(Default)]
pub(super) struct ClusterResults {
    pub(super) satellites: SatelliteLogs,
    pub(super) faults: Vec<PlannedFault>,
    pub(super) unhealthy_group_count: usize,
}

/// Runs all stages, and sets `plan.load_start`. If `is_new`, it starts and stops the satellites.
pub(super) async fn run_stages(
    cluster: &Cluster,
    is_new: bool,
    population: &Arc<Population>,
    parts: &Parts,
    plan: &mut RunPlan,
) -> Result<ClusterResults> {
    zimra_admin::raise_descriptor_limit(cluster)?;
    let admin = AdminClient::new(cluster)?;
    let _launcher;
    if is_new {
        // The processes are created meanwhile, and then all begin their elections together.
        let lock = cluster.lock_satellite_data()?;
        _launcher = start_satellites(cluster)?;
        preload::preload_in_child(plan).await?;
        drop(lock);
        wait_until_healthy(&admin, "waiting for the cluster").await?;
    } else {
        prepare_joined_cluster(&admin, population, parts).await?;
    }
    std::fs::create_dir(&plan.history_directory)?;
    eprintln!("the histories are in {}", plan.history_directory.display());
    plan.load_start = parts.broadcast_value(clock::get_time() + GENERATOR_START_DELAY).await?;
    if parts.own.index > 0 {
        generator::run_generators(plan, &admin).await?;
        return Ok(ClusterResults::default());
    }
    let measurement = plan.get_measurement();
    let faults = faults::plan_faults(&plan.scenario, &measurement, population, &cluster.schedule)?;
    let monitor = Monitor::new(&admin, is_new);
    let ((), mut faults, destructions, ()) = tokio::try_join!(
        generator::run_generators(plan, &admin),
        faults::inject_faults(faults, &admin, &monitor).map(Ok),
        turnover::replace_satellites(plan, &admin, &monitor).map(Ok),
        monitor.poll_during(measurement).map(Ok),
    )?;
    faults.extend(destructions);
    let _progress = progress::start_stage("checking the replicas", 1);
    let unhealthy_group_count = count_unhealthy_groups(&admin, &faults).await;
    Ok(ClusterResults { satellites: monitor.into_logs(), faults, unhealthy_group_count })
}

/// Waits until a joined cluster is healthy and has `population`, which all parts import if it is empty.
async fn prepare_joined_cluster(
    admin: &AdminClient,
    population: &Arc<Population>,
    parts: &Parts,
) -> Result<()> {
    let mut is_empty = false;
    if parts.own.index == 0 {
        // Hosts with different data never become healthy, but only a healthy cluster shows all cells.
        let status = tokio::select! {
            status = wait_until_healthy(admin, "waiting for the cluster") => status?,
            error = wait_for_mismatch(admin, population) => return Err(error),
        };
        is_empty = status.cell_count == 0;
        preload::check_joined_cluster(admin, population).await?;
    }
    if parts.broadcast_value(is_empty).await? {
        preload::import_population(admin, population, parts.own, clock::get_time()).await?;
        parts.share_value(&()).await?;
        if parts.own.index == 0 {
            wait_until_healthy(admin, "waiting for replication").await?;
        }
    }
    if parts.own.index == 0 {
        preload::claim_joined_cluster(admin, population).await?;
    }
    Ok(())
}

/// Repeats the check of a joined cluster until it fails, because hosts may start after the run.
async fn wait_for_mismatch(admin: &AdminClient, population: &Population) -> Error {
    loop {
        if let Err(error) = preload::check_joined_cluster(admin, population).await {
            return error;
        }
        tokio::time::sleep(JOIN_CHECK_INTERVAL).await;
    }
}

/// Counts the groups that do not return to a holder and three voters after the last of `faults`.
async fn count_unhealthy_groups(admin: &AdminClient, faults: &[PlannedFault]) -> usize {
    if let Some(end) = faults.iter().map(|fault| fault.end).max() {
        clock::sleep_until(end).await;
    }
    let status = admin.wait_for_status(faults::RECOVERY_TIME, |status| status.healthy).await;
    status.unavailable.len() + status.under_replicated.len()
}

/// Satellites get a lower CPU priority than generators, which thousands of runnable satellite threads
/// would otherwise starve. On Linux a thread has its own priority, which its descendants inherit.
fn start_satellites(cluster: &Cluster) -> Result<Launcher> {
    let start_launcher = || {
        rustix::process::nice(SATELLITE_NICE_INCREMENT)?;
        Launcher::start(cluster, 0, &find_executable()?)
    };
    std::thread::scope(|scope| {
        scope.spawn(start_launcher).join().expect("the thread does not panic")
    })
}

/// One thread would take several seconds. Whatever remains goes with the temporary directory.
pub(super) fn remove_satellite_directories(cluster: &Cluster) {
    Vec::from_iter(cluster.config.constellation.list_satellites()).into_par_iter().for_each(|id| {
        let _ = std::fs::remove_dir_all(cluster.directory.get_satellite_directory(id));
    });
}
