//! Handoffs as the satellites' lease events show them: write pauses, bytes moved and sweeps.

use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use zimra_protocol::admin::LeaseEvent;
use zimra_protocol::{CellId, SatelliteId, Timestamp};

use super::Observations;
use super::metrics::{Distribution, Metrics};
use super::timeline::{Period, Timeline};

const SWEEP_WINDOW: Duration = Duration::from_secs(10);
/// The metrics whose variation between regions is reported.
const COMPARED_METRICS: [&str; 3] =
    ["bytes_per_account", "in_plane_pause.p50_ms", "cross_plane_pause.p50_ms"];

/// The handoffs of one scope.
#[derive(Default)]
struct Handoffs {
    /// Each cell's release to a successor that has not acquired the lease yet.
    releases: FxHashMap<CellId, (Timestamp, SatelliteId)>,
    /// Each cell's newest lease. By two hosts' clocks, a lease can begin before the previous ends.
    lease_numbers: FxHashMap<CellId, u64>,
    /// The time of each planned handoff, and the sessions of its cell.
    transfers: Vec<(Timestamp, u32)>,
    /// The planned handoffs of each cell of the scope.
    transfer_counts: FxHashMap<CellId, u32>,
    election_count: u64,
    lease_counts: FxHashMap<SatelliteId, LeaseCount>,
    in_plane_pause: Distribution,
    cross_plane_pause: Distribution,
    staged_bytes: u64,
    staged_account_count: u64,
}

/// The leases of one satellite, as far as its events show them.
#[derive(Default)]
struct LeaseCount {
    acquired_cells: FxHashSet<CellId>,
    maximum: usize,
}

impl LeaseCount {
    fn add_event(&mut self, event: LeaseEvent) {
        match event {
            LeaseEvent::Acquired { cell, .. } => {
                self.acquired_cells.insert(cell);
                self.maximum = self.maximum.max(self.acquired_cells.len());
            }
            // A lease without an acquisition was held throughout all earlier events.
            LeaseEvent::Released { cell, .. } => {
                self.maximum += usize::from(!self.acquired_cells.remove(&cell));
            }
            LeaseEvent::Staged { .. } => {}
        }
    }
}

pub(super) fn write_metrics(
    observations: &Observations<'_>,
    timeline: &Timeline<'_>,
    metrics: &mut Metrics,
) {
    let measurement = observations.plan.get_measurement();
    let mut events = observations.list_lease_events();
    events.retain(|(time, ..)| measurement.contains(time));
    for (region, prefix) in observations.list_scopes() {
        let cells = observations.population.list_cell_ids().into_iter();
        let cells = cells
            .filter(|it| region.is_none() || region == observations.population.find_region(*it));
        let transfer_counts = cells.map(|cell| (cell, 0)).collect();
        let mut handoffs = Handoffs { transfer_counts, ..Handoffs::default() };
        for &(time, satellite, event) in &events {
            let (LeaseEvent::Acquired { cell, .. }
            | LeaseEvent::Released { cell, .. }
            | LeaseEvent::Staged { cell, .. }) = event;
            if handoffs.transfer_counts.contains_key(&cell) {
                handoffs.add_event((time, satellite, event), observations, timeline);
            }
        }
        let duration_s = observations.plan.scenario.duration_s.0;
        handoffs.write_metrics(&format!("{prefix}handoffs"), duration_s, metrics);
    }
    for name in COMPARED_METRICS {
        let values: Option<Vec<_>> = (observations.list_scopes().skip(1))
            .map(|(_, prefix)| metrics.get_value(&format!("{prefix}handoffs.{name}")))
            .collect();
        let find_extreme = |select| values.as_ref()?.iter().copied().reduce(select);
        let extremes = find_extreme(f64::max as fn(f64, f64) -> f64).zip(find_extreme(f64::min));
        let variation_percent = extremes.map(|(highest, lowest)| 100.0 * (highest / lowest - 1.0));
        metrics.set_value(format!("region_variation_percent.{name}"), variation_percent);
    }
}

impl Handoffs {
    fn add_event(
        &mut self,
        (time, satellite, event): (Timestamp, SatelliteId, LeaseEvent),
        observations: &Observations<'_>,
        timeline: &Timeline<'_>,
    ) {
        self.lease_counts.entry(satellite).or_default().add_event(event);
        match event {
            LeaseEvent::Released { cell, successor: Some(_), lease_number }
                if self.lease_numbers.get(&cell) <= Some(&lease_number) =>
            {
                self.releases.insert(cell, (time, satellite));
            }
            LeaseEvent::Released { .. } => {}
            LeaseEvent::Acquired { cell, by_transfer, lease_number, .. } => {
                self.lease_numbers.insert(cell, lease_number);
                if by_transfer {
                    *self.transfer_counts.entry(cell).or_default() += 1;
                    let cell = observations.population.find_cell(cell);
                    self.transfers.push((time, cell.map_or(0, |cell| cell.session_count)));
                } else {
                    self.election_count += 1;
                }
                // A planned handoff that ends in an election still paused writes until then.
                let Some((start, previous)) = self.releases.remove(&cell) else { return };
                if timeline.classify_interval(&[cell], None, &(start..time)) == Period::Disturbed {
                    return;
                }
                let constellation = observations.schedule.get_constellation();
                if constellation.get_plane(previous) == constellation.get_plane(satellite) {
                    self.in_plane_pause.add_sample(time - start);
                } else {
                    self.cross_plane_pause.add_sample(time - start);
                }
            }
            LeaseEvent::Staged { checkpoint_bytes, account_count, .. } => {
                self.staged_bytes += checkpoint_bytes;
                self.staged_account_count += u64::from(account_count);
            }
        }
    }

    fn write_metrics(&self, prefix: &str, duration_s: f64, metrics: &mut Metrics) {
        metrics.set_distribution(&format!("{prefix}.in_plane_pause"), &self.in_plane_pause);
        metrics.set_distribution(&format!("{prefix}.cross_plane_pause"), &self.cross_plane_pause);
        let (session_count, cell_count) = self.find_largest_sweep();
        let staged_bytes = self.staged_bytes as f64;
        let lease_counts = self.lease_counts.values().map(|count| count.maximum);
        let values = [
            ("total", self.transfers.len() as f64),
            ("minimum_per_cell", self.transfer_counts.values().min().map_or(0.0, |it| *it as f64)),
            ("most_cells_held", lease_counts.max().unwrap_or(0) as f64),
            ("elections", self.election_count as f64),
            ("bytes_per_account", staged_bytes / self.staged_account_count as f64),
            ("gbit_per_s", staged_bytes * 8e-9 / duration_s),
            ("largest_sweep.sessions", session_count as f64),
            ("largest_sweep.cells", cell_count as f64),
        ];
        for (name, value) in values {
            metrics.set_value(format!("{prefix}.{name}"), value);
        }
    }

    /// Returns the most sessions that moved within [`SWEEP_WINDOW`], and their number of cells.
    fn find_largest_sweep(&self) -> (u64, usize) {
        let (mut first_index, mut session_count, mut largest) = (0, 0, (0, 0));
        for (index, &(time, added_count)) in self.transfers.iter().enumerate() {
            session_count += u64::from(added_count);
            while self.transfers[first_index].0 + SWEEP_WINDOW < time {
                session_count -= u64::from(self.transfers[first_index].1);
                first_index += 1;
            }
            largest = largest.max((session_count, index + 1 - first_index));
        }
        largest
    }
}
