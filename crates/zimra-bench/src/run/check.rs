//! Collects the histories of a run, and checks them on one machine or on all parts.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use zimra_history::{CheckOptions, Findings, Record};
use zimra_protocol::admin::LeaseEvent;

use crate::monitor::SatelliteLogs;
use crate::parts::Parts;
use crate::plan::RunPlan;
use crate::{distributed_check, history_files};

/// Adds the measured offset between the parts' clocks to the allowance, and checks all histories.
pub(super) async fn check_histories(
    parts: &Parts,
    paths: &[PathBuf],
    mut options: CheckOptions,
    initial_offset: Duration,
) -> Result<Findings> {
    if parts.own.count == 1 {
        return history_files::check_histories(paths, options);
    }
    let offset = initial_offset.max(parts.measure_clock_offset().await?);
    eprintln!("the clocks of the parts differ by at most {offset:?}");
    options.clock_allowance += offset;
    distributed_check::check_histories(parts, paths, options).await
}

/// Writes the leases that the satellites reported as one more history, and returns all histories.
pub(super) fn collect_histories(
    plan: &RunPlan,
    satellites: &SatelliteLogs,
) -> Result<Vec<PathBuf>> {
    let lease_path = plan.history_directory.join("leases.history");
    write_lease_history(&lease_path, satellites)?;
    let generator_paths = plan.list_files().map(|files| files.history);
    Ok(generator_paths.chain([plan.get_preload_history_path(), lease_path]).collect())
}

fn write_lease_history(path: &Path, satellites: &SatelliteLogs) -> Result<()> {
    let mut history = history_files::create_history(path)?;
    for (&holder, log) in satellites {
        for &(time, event) in &log.bounded_lease_events {
            if let LeaseEvent::Acquired { cell, lease_number, .. } = event {
                history.write_record(&Record::LeaseAcquired {
                    cell,
                    lease_number,
                    holder,
                    time,
                })?;
            }
        }
    }
    history.finish()?;
    Ok(())
}
