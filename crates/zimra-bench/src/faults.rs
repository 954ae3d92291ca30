//! Plans a scenario's faults from the seed and the schedule, and injects them on time.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};
use zimra_admin::{AdminClient, FaultKind, FaultStore};
use zimra_orbit::Schedule;
use zimra_protocol::{CellId, SatelliteId, Timestamp};
use zimra_service::select_first_archive_shard;

use crate::clock;
use crate::monitor::Monitor;
use crate::population::{Cell, Population};
use crate::random::{create_rng, sample_interval};
use crate::scenario::{FaultSource, FaultTarget, Scenario};

/// The time after a fault or an overload within which service must be normal again.
pub(crate) const RECOVERY_TIME: Duration = Duration::from_secs(5);
/// A process that is about to end is asked for its counters and lease events this long before.
const FINAL_POLL_LEAD: Duration = Duration::from_millis(10);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PlannedFault {
    pub(crate) name: String,
    #[serde(flatten)]
    pub(crate) kind: FaultKind,
    pub(crate) satellite: SatelliteId,
    pub(crate) start: Timestamp,
    pub(crate) end: Timestamp,
}

impl PlannedFault {
    /// Returns the fault's duration together with its recovery.
    pub(crate) fn get_impact(&self) -> Range<Timestamp> {
        self.start..self.end + RECOVERY_TIME
    }

    pub(crate) fn is_restart(&self) -> bool {
        use FaultKind::{
            BitFlip, Destroy, EmptyDisk, FailingRead, FailingSync, Kill, OldDisk, PowerLoss,
        };
        matches!(
            self.kind,
            Kill | PowerLoss
                | EmptyDisk
                | Destroy
                | OldDisk { .. }
                | BitFlip { .. }
                | FailingSync { store: FaultStore::Log }
                | FailingRead { store: FaultStore::Log }
        )
    }

    /// Returns whether latency targets and errors are excused around the fault. A lack of CPU time
    /// is judged like any other load, by the scenario's phases.
    pub(crate) fn is_disturbance(&self) -> bool {
        !matches!(self.kind, FaultKind::CpuThrottle { .. } | FaultKind::CpuShortage { .. })
    }

    /// Returns whether the fault takes a voter out of its groups.
    fn is_outage(&self) -> bool {
        use FaultKind::{Cutoff, FullDisk, Pause};
        self.is_restart() || matches!(self.kind, Pause | Cutoff { .. } | FullDisk)
    }
}

/// Returns the faults of `scenario` that start within `measurement`, in order of time.
///
/// The promises cover one failed replica of a cell at a time, so an outage that would overlap an
/// earlier one in a cell's replicas is left out.
pub(crate) fn plan_faults(
    scenario: &Scenario,
    measurement: &Range<Timestamp>,
    population: &Population,
    schedule: &Schedule,
) -> Result<Vec<PlannedFault>> {
    let mut candidates = Vec::new();
    for (number, source) in scenario.faults.iter().enumerate() {
        let mut random = create_rng(scenario.seed, ("faults", number));
        for time in list_times(source, measurement, &mut random) {
            let cell = select_cell(source, population, &mut random)?;
            candidates.push(plan_fault(source, cell, time, population, schedule, &mut random));
        }
    }
    candidates.retain(|fault| measurement.contains(&fault.start));
    candidates.sort_by_key(|fault| fault.start);
    let mut faults: Vec<PlannedFault> = Vec::new();
    for fault in candidates {
        let is_conflict = |earlier: &PlannedFault| {
            let satellites = [earlier.satellite, fault.satellite];
            earlier.is_outage()
                && earlier.get_impact().contains(&fault.start)
                && population
                    .cells
                    .iter()
                    .any(|it| has_replicas(it, satellites, fault.start, schedule))
        };
        if !(fault.is_outage() && faults.iter().any(is_conflict)) {
            faults.push(fault);
        }
    }
    Ok(faults)
}

fn list_times(
    source: &FaultSource,
    run: &Range<Timestamp>,
    random: &mut SmallRng,
) -> Vec<Timestamp> {
    let mut advance = |time: &Timestamp| match source.mean_interval_s {
        Some(mean) => Some(*time + sample_interval(mean.0, random)),
        None => Some(*time + source.interval_s?.to_duration()),
    };
    let start = run.start + source.at_s.unwrap_or_default().to_duration();
    let first = if source.mean_interval_s.is_some() { advance(&start) } else { Some(start) };
    std::iter::successors(first, advance).take_while(|time| *time < run.end).collect()
}

fn select_cell(
    source: &FaultSource,
    population: &Population,
    random: &mut SmallRng,
) -> Result<CellId> {
    if let Some(location) = source.location {
        return Ok(location.to_cell());
    }
    let cell = population.cells.choose_weighted(random, |cell| count_sessions(source, cell)).ok();
    Ok(cell
        .with_context(|| format!("no cell of the fault `{}` has sessions", source.fault.name))?
        .id)
}

/// Returns the sessions of `cell`, or 0 if it is outside the region of `source`.
fn count_sessions(source: &FaultSource, cell: &Cell) -> u64 {
    u64::from(source.region.is_none() || source.region == cell.region)
        * u64::from(cell.session_count)
}

/// Returns the owner with the highest sum of session time during a fault that begins at `start`.
fn find_busiest_owner(
    source: &FaultSource,
    start: Timestamp,
    population: &Population,
    schedule: &Schedule,
) -> Option<SatelliteId> {
    let (end, mut loads) = (start + source.duration_s.to_duration(), BTreeMap::new());
    for cell in &population.cells {
        for tenure in schedule.list_tenures(cell.id, start).take_while(|it| it.start < end) {
            let duration = tenure.end.min(end) - tenure.start.max(start);
            *loads.entry(tenure.owner).or_insert(0) +=
                duration.as_micros() * u128::from(count_sessions(source, cell));
        }
    }
    loads.into_iter().max_by_key(|(_, load)| *load).map(|(owner, _)| owner)
}

fn plan_fault(
    source: &FaultSource,
    cell: CellId,
    time: Timestamp,
    population: &Population,
    schedule: &Schedule,
    random: &mut SmallRng,
) -> PlannedFault {
    let tenure = schedule.get_tenure(cell, time);
    let satellite_count = schedule.get_constellation().get_satellite_count() as u16;
    let satellite = match source.target {
        FaultTarget::Owner => tenure.owner,
        FaultTarget::BusiestOwner => {
            find_busiest_owner(source, time, population, schedule).unwrap_or(tenure.owner)
        }
        FaultTarget::Successor => schedule.get_tenure(cell, tenure.end).owner,
        FaultTarget::ArchiveHolder => {
            let shard = select_first_archive_shard(cell, schedule.get_archive_shard_count());
            schedule.get_archive_satellites(shard)[random.random_range(0..3)]
        }
        FaultTarget::Random => SatelliteId(random.random_range(0..satellite_count)),
    };
    let start = source.handoff_offset_ms.map_or(time, |offsets_ms| {
        let [earliest_us, latest_us] = offsets_ms.map(|offset_ms| i64::from(offset_ms) * 1000);
        Timestamp(tenure.end.0.saturating_add_signed(random.random_range(earliest_us..=latest_us)))
    });
    let (name, kind) = (source.fault.name.clone(), source.fault.kind);
    PlannedFault { name, kind, satellite, start, end: start + source.duration_s.to_duration() }
}

/// Returns whether both `satellites` are among the previous, current and next three owners.
fn has_replicas(
    cell: &Cell,
    satellites: [SatelliteId; 2],
    time: Timestamp,
    schedule: &Schedule,
) -> bool {
    let tenures = schedule.list_tenures(cell.id, time - schedule.get_tenure_length()).take(5);
    satellites.iter().all(|satellite| tenures.clone().any(|tenure| tenure.owner == *satellite))
}

/// Injects each fault at its start, and returns those that took effect. A satellite that is down
/// because of one fault cannot accept another.
pub(crate) async fn inject_faults(
    faults: Vec<PlannedFault>,
    admin: &AdminClient,
    monitor: &Monitor,
) -> Vec<PlannedFault> {
    let inject_fault = async |fault: PlannedFault| {
        let PlannedFault { ref name, kind, satellite, start, end } = fault;
        let poll_satellite = async {
            clock::sleep_until(start - FINAL_POLL_LEAD).await;
            monitor.poll_satellite(satellite).await;
        };
        let start_fault = async {
            let lead_ms = if let FaultKind::OldDisk { age_ms } = kind { age_ms } else { 0 };
            clock::sleep_until(start - Duration::from_millis(lead_ms)).await;
            admin.inject_fault(satellite, kind, end - start).await
        };
        if let ((), Err(error)) = tokio::join!(poll_satellite, start_fault) {
            eprintln!("warning: cannot inject `{name}` into satellite {satellite}: {error:#}");
            return None;
        }
        Some(fault)
    };
    futures::future::join_all(faults.into_iter().map(inject_fault))
        .await
        .into_iter()
        .flatten()
        .collect()
}

#[cfg(test)]
mod tests {
    use zimra_orbit::Location;

    use super::*;

    #[test]
    fn outages_follow_handoffs_and_never_overlap_in_one_cell() {
        let text = "scale = 0.001
            [[faults]]
            kind = 'pause'
            location = { latitude = 6.5244, longitude = 3.3792 }
            interval_s = 20
            handoff_offset_ms = [-50, -10]";
        let scenario = Scenario::parse(text, &[]).unwrap();
        let schedule = scenario.build_cluster_config().unwrap().build_schedule().unwrap();
        let population = Population::new(&scenario, &schedule).unwrap();
        let tenures = schedule.list_tenures(Location::LAGOS.to_cell(), Timestamp(1_000_000_000));
        let tenures: Vec<_> = tenures.take(3).collect();
        let measurement = tenures[0].start..tenures[2].end;
        let faults = plan_faults(&scenario, &measurement, &population, &schedule).unwrap();
        assert_eq!(faults.len(), tenures.len());
        for (fault, tenure) in faults.iter().zip(tenures) {
            assert_eq!(fault.satellite, tenure.owner);
            assert!((10..=50).contains(&(tenure.end - fault.start).as_millis()));
        }
    }

    /// The region's cells are divided between two owners for most of each tenure.
    #[test]
    fn starved_owner_has_most_sessions_whenever_the_measurement_starts() {
        let scenario = Scenario::load("../../scenarios/starved_owner.toml".as_ref(), &[]).unwrap();
        let schedule = scenario.build_cluster_config().unwrap().build_schedule().unwrap();
        let population = Population::new(&scenario, &schedule).unwrap();
        for start_s in 45..130 {
            let start = schedule.get_epoch() + Duration::from_secs(start_s);
            let measurement = start..start + scenario.duration_s.to_duration();
            let fault = &plan_faults(&scenario, &measurement, &population, &schedule).unwrap()[0];
            let midpoint = fault.start + (fault.end - fault.start) / 2;
            let cells = (population.cells.iter())
                .filter(|cell| schedule.get_tenure(cell.id, midpoint).owner == fault.satellite);
            let session_count: u64 = cells.map(|it| count_sessions(&scenario.faults[0], it)).sum();
            assert!(session_count > 15_000, "{session_count} sessions at {start_s} s");
        }
    }
}
