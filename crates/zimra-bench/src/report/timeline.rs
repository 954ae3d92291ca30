//! What happened to each cell and terminal during a run, for classifying samples.

use std::ops::Range;
use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use zimra_orbit::Tenure;
use zimra_protocol::admin::LeaseEvent;
use zimra_protocol::{CellId, SatelliteId, Timestamp};

use super::Observations;
use crate::faults::{PlannedFault, RECOVERY_TIME};
use crate::generator::list_terminal_cells;
use crate::population::get_city;
use crate::samples::TerminalMove;

/// An operation belongs to a handoff if it is scheduled within this time of it.
const HANDOFF_WINDOW: Duration = Duration::from_secs(1);
/// A failed satellite or link drops other cells' traffic until routes detour and senders retry.
const REROUTING_TIME: Duration = Duration::from_secs(1);
/// How long after a handoff the requests of clients still wait on the previous holder.
const CLIENT_DEPARTURE_TIME: Duration = Duration::from_millis(100);
/// A disturbance does not excuse an operation that had already waited this long.
const MAX_EXCUSED_AGE: Duration = Duration::from_secs(1);

/// The circumstances of an operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Period {
    Steady,
    Handoff,
    /// An injected fault, overload or disconnect affected it, so no latency target applies.
    Disturbed,
}

/// What a satellite was to a cell when a fault struck it, in ascending order of consequence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Role {
    Follower,
    /// A follower that was the scheduled owner at some time during the fault.
    Successor,
    /// The holder of the lease, or its holder until just before, which still had the clients' requests.
    Owner,
}

/// A fault on a satellite that had a replica of a cell.
pub(super) struct CellFault {
    /// The index into [`Observations::faults`].
    pub(super) index: usize,
    pub(super) role: Role,
    /// When another satellite acquired the lease, if this one held it.
    pub(super) takeover: Option<Timestamp>,
}

pub(super) struct CellTimeline<'a> {
    pub(super) region: Option<&'a str>,
    pub(super) city: CellId,
    pub(super) faults: Vec<CellFault>,
    /// Each acquisition of the lease, in order of time.
    pub(super) leases: Vec<(Timestamp, SatelliteId)>,
    /// From the tenure before the measurement to the third one after it.
    tenures: Vec<Tenure>,
    disturbances: Vec<Range<Timestamp>>,
}

pub(super) struct Timeline<'a> {
    cells: FxHashMap<CellId, CellTimeline<'a>>,
    terminal_cells: Vec<CellId>,
    terminal_moves: FxHashMap<u32, Vec<Timestamp>>,
    /// In ascending order.
    fault_starts: Vec<Timestamp>,
    /// Those of `fault_starts` that belong to disturbances.
    disturbance_starts: Vec<Timestamp>,
}

impl<'a> Timeline<'a> {
    /// `moves` must list each terminal's moves in order of time.
    pub(super) fn new(observations: &'a Observations<'a>, moves: Vec<TerminalMove>) -> Self {
        let mut leases = FxHashMap::<_, Vec<_>>::default();
        for (time, satellite, event) in observations.list_lease_events() {
            if let LeaseEvent::Acquired { cell, .. } = event {
                leases.entry(cell).or_default().push((time, satellite));
            }
        }
        let build_cell =
            |id| (id, CellTimeline::new(id, leases.remove(&id).unwrap_or_default(), observations));
        let mut terminal_moves = FxHashMap::<_, Vec<_>>::default();
        for TerminalMove { terminal, time } in moves {
            terminal_moves.entry(terminal).or_default().push(time);
        }
        Self {
            cells: observations.population.list_cell_ids().into_iter().map(build_cell).collect(),
            terminal_cells: list_terminal_cells(
                &observations.plan.scenario,
                observations.population,
            ),
            terminal_moves,
            fault_starts: observations.faults.iter().map(|fault| fault.start).collect(),
            disturbance_starts: (observations.faults.iter())
                .filter_map(|fault| fault.is_disturbance().then_some(fault.start))
                .collect(),
        }
    }

    pub(super) fn get_cell(&self, id: CellId) -> &CellTimeline<'a> {
        &self.cells[&id]
    }

    /// Returns the cell in which `terminal` is. A roaming user's home is another one.
    pub(super) fn get_terminal_cell(&self, terminal: u32) -> CellId {
        self.terminal_cells[terminal as usize]
    }

    /// Returns the time from the start of the latest fault before `time`, if there is one.
    pub(super) fn measure_fault_age(&self, time: Timestamp) -> Option<Duration> {
        let earlier = &self.fault_starts[..self.fault_starts.partition_point(|it| *it <= time)];
        earlier.last().map(|start| time - *start)
    }

    /// Classifies an operation on `cells` from its scheduled start to its end.
    pub(super) fn classify_interval(
        &self,
        cells: &[CellId],
        terminal: Option<u32>,
        interval: &Range<Timestamp>,
    ) -> Period {
        let cells = cells.iter().filter_map(|id| self.cells.get(id));
        let interval = &(interval.start..interval.end.min(interval.start + MAX_EXCUSED_AGE));
        let rerouting_window = interval.start - REROUTING_TIME..interval.end;
        if contains_time(&self.disturbance_starts, |time| *time, &rerouting_window)
            || cells.clone().flat_map(|cell| &cell.disturbances).any(|it| is_overlap(it, interval))
        {
            return Period::Disturbed;
        }
        let window = interval.start - HANDOFF_WINDOW..interval.start + HANDOFF_WINDOW;
        let moves = terminal.and_then(|terminal| self.terminal_moves.get(&terminal));
        let is_handoff = moves.is_some_and(|moves| contains_time(moves, |time| *time, &window))
            || cells.clone().any(|cell| contains_time(&cell.leases, |lease| lease.0, &window));
        if is_handoff { Period::Handoff } else { Period::Steady }
    }
}

impl<'a> CellTimeline<'a> {
    fn new(
        id: CellId,
        leases: Vec<(Timestamp, SatelliteId)>,
        observations: &'a Observations<'a>,
    ) -> Self {
        let Observations { schedule, population, faults, .. } = observations;
        let measurement = observations.plan.get_measurement();
        let tenure_length = schedule.get_tenure_length();
        let tenures = schedule
            .list_tenures(id, measurement.start - tenure_length)
            .take_while(|tenure| tenure.start < measurement.end + 3 * tenure_length);
        let region = population.find_region(id);
        let mut cell = Self {
            region,
            city: get_city(id),
            faults: Vec::new(),
            leases,
            tenures: tenures.collect(),
            disturbances: list_load_disturbances(observations, region),
        };
        for (index, fault) in faults.iter().enumerate() {
            cell.add_fault(index, fault, tenure_length);
        }
        cell
    }

    pub(super) fn get_scheduled_owner(&self, time: Timestamp) -> SatelliteId {
        self.tenures[self.tenures.partition_point(|tenure| tenure.end <= time)].owner
    }

    /// Returns the satellite that had last acquired the lease at `time`.
    pub(super) fn find_holder(&self, time: Timestamp) -> Option<SatelliteId> {
        let earlier = &self.leases[..self.leases.partition_point(|lease| lease.0 <= time)];
        earlier.last().map(|(_, holder)| *holder)
    }

    /// Returns whether `time` is just after the end of a disturbance and its recovery.
    pub(super) fn is_after_disturbance(&self, time: Timestamp) -> bool {
        self.disturbances.iter().any(|it| (it.end..it.end + RECOVERY_TIME).contains(&time))
    }

    fn add_fault(&mut self, index: usize, fault: &PlannedFault, tenure_length: Duration) {
        let is_holder = self.find_holder(fault.start) == Some(fault.satellite);
        let was_holder =
            self.find_holder(fault.start - CLIENT_DEPARTURE_TIME) == Some(fault.satellite);
        // A satellite is a voter for the two tenures before its own, and until it is replaced.
        let is_voter = self.tenures.iter().any(|tenure| {
            let membership = tenure.start - 2 * tenure_length..tenure.end + RECOVERY_TIME;
            tenure.owner == fault.satellite && is_overlap(&membership, &fault.get_impact())
        });
        let is_successor = self.tenures.iter().any(|tenure| {
            tenure.owner == fault.satellite
                && is_overlap(&(tenure.start..tenure.end), &(fault.start..fault.end))
        });
        let role = match (is_holder || was_holder, is_successor, is_voter) {
            (true, ..) => Role::Owner,
            (_, true, _) => Role::Successor,
            (.., true) => Role::Follower,
            _ => return,
        };
        let takeover = (self.leases.iter())
            .find(|(time, holder)| is_holder && *time > fault.start && *holder != fault.satellite);
        self.faults.push(CellFault { index, role, takeover: takeover.map(|it| it.0) });
        self.disturbances.extend(fault.is_disturbance().then(|| fault.get_impact()));
    }
}

/// Returns the overloads and disconnects of `region`, each with its recovery.
fn list_load_disturbances(
    observations: &Observations<'_>,
    region: Option<&str>,
) -> Vec<Range<Timestamp>> {
    let (load, measurement) =
        (&observations.plan.scenario.load, observations.plan.get_measurement());
    let overloads = load.list_phases(region).filter(|phase| phase.is_overload);
    let find_outage = |time| Some(load.find_next_outage(region, &measurement, 1.0, time)?.interval);
    std::iter::successors(find_outage(measurement.start), |outage| find_outage(outage.end))
        .chain(overloads.map(|phase| phase.get_interval(measurement.start)))
        .map(|interval| interval.start..interval.end + RECOVERY_TIME)
        .collect()
}

pub(super) fn is_overlap(first: &Range<Timestamp>, second: &Range<Timestamp>) -> bool {
    first.start < second.end && second.start < first.end
}

/// Returns whether `window` contains the time of one of `items`, which are in order of time.
fn contains_time<T>(items: &[T], get_time: fn(&T) -> Timestamp, window: &Range<Timestamp>) -> bool {
    let index = items.partition_point(|item| get_time(item) < window.start);
    items.get(index).is_some_and(|item| get_time(item) < window.end)
}
