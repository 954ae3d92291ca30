//! Destroys every satellite in turn, and retires and refills its slot as an operator would.
//!
//! The fault model allows one lost disk at a time, so each destruction waits until the cluster is
//! healthy. Unlike other faults, these therefore have no planned times.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::seq::SliceRandom;
use zimra_admin::{AdminClient, FaultKind};
use zimra_orbit::Constellation;
use zimra_protocol::{SatelliteId, Timestamp};

use crate::clock;
use crate::faults::PlannedFault;
use crate::monitor::Monitor;
use crate::plan::RunPlan;
use crate::random::create_rng;

/// Replaces `KIND` in the metrics `faults.KIND.*`.
pub(crate) const FAULT_NAME: &str = "destroy";

/// Runs the scenario's `[turnover]` until it is complete or the measurement ends, and returns its
/// destructions. The last slots stay vacant, so the final reads do without them.
pub(crate) async fn replace_satellites(
    plan: &RunPlan,
    admin: &AdminClient,
    monitor: &Monitor,
) -> Vec<PlannedFault> {
    let Some(turnover) = plan.scenario.turnover else { return Vec::new() };
    let measurement = plan.get_measurement();
    let mut remaining = admin.list_satellites();
    remaining.shuffle(&mut create_rng(plan.scenario.seed, "turnover"));
    let mut operator = Operator {
        admin,
        monitor,
        deadline: measurement.end,
        max_vacant_count: ((remaining.len() as f64 * turnover.vacant_share.0) as usize).max(1),
        remaining,
        vacant: VecDeque::new(),
        faults: Vec::new(),
    };
    clock::sleep_until(measurement.start + turnover.at_s.to_duration()).await;
    while !operator.remaining.is_empty() {
        if let Err(error) = operator.replace_next().await {
            eprintln!(
                "warning: {} satellites were not destroyed: {error:#}",
                operator.remaining.len()
            );
            break;
        }
    }
    operator.faults
}

struct Operator<'a> {
    admin: &'a AdminClient,
    monitor: &'a Monitor,
    deadline: Timestamp,
    max_vacant_count: usize,
    /// The slots that still have their first satellite.
    remaining: Vec<SatelliteId>,
    /// In order of retirement.
    vacant: VecDeque<SatelliteId>,
    faults: Vec<PlannedFault>,
}

impl Operator<'_> {
    async fn replace_next(&mut self) -> Result<()> {
        let constellation = &self.admin.get_cluster().config.constellation;
        let index = loop {
            // A vacant slot routes nothing, and a partition of the grid would be another fault.
            let keeps_grid = |it: &SatelliteId| is_connected(constellation, &self.vacant, *it);
            match self.remaining.iter().position(keeps_grid) {
                Some(index) if self.vacant.len() < self.max_vacant_count => break index,
                _ => {
                    let slot = self.vacant.pop_front().context("every loss splits the grid")?;
                    self.admin.admit_satellite(slot).await?;
                }
            }
        };
        let status = self.admin.wait_for_status(self.get_timeout(), |it| it.healthy).await;
        ensure!(
            status.healthy,
            "the cluster is not healthy: {}",
            serde_json::json!({
                "unreachable": status.unreachable,
                "unavailable": status.unavailable,
                "under_replicated": status.under_replicated,
                "under_replicated_archive_shards": status.under_replicated_archive_shards,
                "faults": status.faults,
            })
        );
        ensure!(!self.get_timeout().is_zero(), "`duration_s` is too short");
        let (satellite, kind) = (self.remaining[index], FaultKind::Destroy);
        self.monitor.poll_satellite(satellite).await;
        let start = clock::get_time();
        self.admin.inject_fault(satellite, kind, Duration::ZERO).await?;
        self.remaining.remove(index);
        let result = self.admin.retire_satellite(satellite, self.get_timeout(), false).await;
        let (name, end) = (FAULT_NAME.to_owned(), clock::get_time());
        self.faults.push(PlannedFault { name, kind, satellite, start, end });
        self.vacant.push_back(satellite);
        result
    }

    fn get_timeout(&self) -> Duration {
        self.deadline - clock::get_time()
    }
}

/// Returns whether all satellites but `vacant` and `lost` can reach each other.
fn is_connected(
    constellation: &Constellation,
    vacant: &VecDeque<SatelliteId>,
    lost: SatelliteId,
) -> bool {
    let satellites = constellation.list_satellites();
    let mut unreached =
        BTreeSet::from_iter(satellites.filter(|it| *it != lost && !vacant.contains(it)));
    let mut frontier = Vec::from_iter(unreached.pop_first());
    while let Some(satellite) = frontier.pop() {
        let neighbours = constellation.list_neighbours(satellite).into_iter();
        frontier.extend(neighbours.filter(|neighbour| unreached.remove(neighbour)));
    }
    unreached.is_empty()
}
