//! The cost of a cluster without cells, which the report subtracts from that of the loaded one.

use anyhow::Result;

use crate::clock;
use crate::local_cluster::LocalCluster;
use crate::monitor::{Monitor, SatelliteLogs};
use crate::plan::RunPlan;
use crate::progress;

/// Starts the scenario's cluster anew, and polls it as during the load. That cluster must have
/// stopped, because both use the same ports. A failure only omits the metrics.
pub(crate) async fn measure_empty_cluster(plan: &RunPlan) -> SatelliteLogs {
    poll_empty_cluster(plan).await.unwrap_or_else(|error| {
        eprintln!("warning: cannot measure an empty cluster: {error:#}");
        SatelliteLogs::new()
    })
}

async fn poll_empty_cluster(plan: &RunPlan) -> Result<SatelliteLogs> {
    let duration = plan.scenario.empty_cluster_s.to_duration();
    if duration.is_zero() {
        return Ok(SatelliteLogs::new());
    }
    let config = plan.scenario.build_cluster_config()?;
    let cluster = LocalCluster::start(config, &plan.output_directory).await?;
    let _progress = progress::start_stage("measuring an empty cluster", 1);
    // The satellites' first connections are not part of the steady cost.
    let (monitor, start) = (Monitor::new(&cluster.admin, true), clock::get_time() + duration / 2);
    monitor.poll_during(start..start + duration).await;
    Ok(monitor.into_logs())
}
