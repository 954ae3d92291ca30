//! How long each fault stalled writes, summarized by kind of fault and by its satellite's role.
//!
//! A fault's stall is the longest wait of a local send or post that overlapped it, on a cell of
//! which the satellite had a replica. Far sends and roaming users are left out, because their
//! routes would dominate.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use zimra_protocol::{CellId, Timestamp};

use super::Observations;
use super::merge::Merge;
use super::metrics::{Distribution, Metrics};
use super::route_outages::is_route_interrupted;
use super::timeline::{CellFault, Role, Timeline, is_overlap};
use crate::samples::{Sample, SampleKind};

/// A longer stall is more than an election explains, so its circumstances are printed.
const MAX_EXPECTED_STALL: Duration = Duration::from_millis(1100);
/// The same for a follower's stall and a route outage.
const MAX_EXPECTED_FOLLOWER_STALL: Duration = Duration::from_millis(400);

/// The writes of which one distribution has the longest per fault.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Class {
    /// All writes to the cells in which the fault's satellite had this role.
    Role(Role),
    /// A part of those of [`Role::Follower`].
    Follower { is_route_interrupted: bool },
}

impl Class {
    const NAMES: [(Self, &str); 5] = [
        (Self::Role(Role::Owner), "owner_stall"),
        (Self::Role(Role::Successor), "successor_stall"),
        (Self::Role(Role::Follower), "follower_stall"),
        (Self::Follower { is_route_interrupted: false }, "follower_stall.intact_route"),
        (Self::Follower { is_route_interrupted: true }, "follower_stall.lost_route"),
    ];

    fn is_unexpected(self, stall: &Stall) -> bool {
        match self {
            Self::Role(_) => stall.latency > MAX_EXPECTED_STALL,
            Self::Follower { .. } => stall.latency > MAX_EXPECTED_FOLLOWER_STALL,
        }
    }
}

/// One write. The greater one has waited longer.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Stall {
    latency: Duration,
    scheduled_at: Timestamp,
    cells: BTreeSet<CellId>,
}

impl Merge for Stall {
    fn merge(&mut self, other: Self) {
        if other > *self {
            *self = other;
        }
    }
}

pub(super) struct StallAnalysis<'a> {
    observations: &'a Observations<'a>,
    timeline: &'a Timeline<'a>,
    /// By the fault's index.
    stalls: BTreeMap<(usize, Class), Stall>,
    /// Writes started while their cell's holder was running but about to be deposed by a fault.
    stale_owner_write_count: u64,
    /// Writes that ended with a retry signal, whose latency therefore understates their stall.
    failed_write_count: u64,
}

impl<'a> StallAnalysis<'a> {
    pub(super) fn new(observations: &'a Observations<'a>, timeline: &'a Timeline<'a>) -> Self {
        Self {
            observations,
            timeline,
            stalls: BTreeMap::new(),
            stale_owner_write_count: 0,
            failed_write_count: 0,
        }
    }

    pub(super) fn add_sample(&mut self, sample: &Sample) {
        let Sample { kind, terminal, cells, scheduled_at, latency, .. } = *sample;
        let is_roaming = self.timeline.get_terminal_cell(terminal) != cells[0];
        if is_roaming || !matches!(kind, SampleKind::LocalSend | SampleKind::Post) {
            return;
        }
        let (faults, interval) = (&self.observations.faults, scheduled_at..scheduled_at + latency);
        let cell_faults = (cells.iter().flat_map(|cell| &self.timeline.get_cell(*cell).faults))
            .filter(|cell_fault| is_overlap(&faults[cell_fault.index].get_impact(), &interval));
        // A write that waited for one cell's holder says nothing about another cell's follower.
        let role = cell_faults.clone().map(|cell_fault| cell_fault.role).max();
        let route_class = (role == Some(Role::Follower)).then(|| Class::Follower {
            is_route_interrupted: is_route_interrupted(
                self.observations,
                self.timeline,
                cells,
                &interval,
            ),
        });
        let mut is_stale_owner_write = false;
        for cell_fault in cell_faults.filter(|it| Some(it.role) == role) {
            for class in route_class.into_iter().chain([Class::Role(cell_fault.role)]) {
                let stall = self.stalls.entry((cell_fault.index, class)).or_default();
                if latency > stall.latency {
                    *stall = Stall { latency, scheduled_at, cells: cells.into() };
                }
            }
            let fault = &faults[cell_fault.index];
            is_stale_owner_write |= cell_fault.role == Role::Owner
                && !fault.is_restart()
                && cell_fault.takeover.is_some_and(|takeover| {
                    takeover < fault.end && (fault.start..takeover).contains(&scheduled_at)
                });
        }
        self.stale_owner_write_count += u64::from(is_stale_owner_write);
        let has_failed = sample.error.is_some_and(|code| code.is_retryable());
        self.failed_write_count += u64::from(role.is_some() && has_failed);
    }

    pub(super) fn merge(&mut self, other: Self) {
        Merge::merge(&mut self.stalls, other.stalls);
        self.stale_owner_write_count += other.stale_owner_write_count;
        self.failed_write_count += other.failed_write_count;
    }

    pub(super) fn merge_parts(&mut self) -> Result<()> {
        self.stalls.merge_parts(self.observations.parts)?;
        self.failed_write_count.merge_parts(self.observations.parts)?;
        self.stale_owner_write_count.merge_parts(self.observations.parts)
    }

    pub(super) fn write_metrics(self, metrics: &mut Metrics) {
        let faults = &self.observations.faults;
        let sources = self.observations.plan.scenario.faults.iter();
        let turnover = self
            .observations
            .plan
            .scenario
            .turnover
            .map(|_| crate::turnover::FAULT_NAME.to_owned());
        let names = sources
            .map(|it| &it.fault.name)
            .chain(&turnover)
            .chain(faults.iter().map(|it| &it.name));
        for name in BTreeSet::from_iter(names) {
            let count = faults.iter().filter(|fault| fault.name == *name).count();
            metrics.set_value(format!("faults.{name}.total"), count as f64);
            let prefix = format!("faults.{name}");
            self.write_stalls(&prefix, |index| faults[index].name == *name, metrics);
        }
        self.write_stalls("faults", |_| true, metrics);
        metrics.set_value("faults.total", faults.len() as f64);
        metrics.set_value("faults.stale_owner_writes", self.stale_owner_write_count as f64);
        metrics.set_value("faults.failed_writes", self.failed_write_count as f64);
        let long_stalls = self.stalls.iter().filter(|((_, class), it)| class.is_unexpected(it));
        for stall in BTreeSet::from_iter(long_stalls.map(|(_, stall)| stall)) {
            self.print_stall(stall);
        }
    }

    /// Prints the faults and lease changes of each cell, with times relative to the write's start.
    fn print_stall(&self, stall: &Stall) {
        let interval = stall.scheduled_at..stall.scheduled_at + stall.latency;
        let get_offset_ms = |time: Timestamp| (time.0 as i64 - interval.start.0 as i64) / 1000;
        let start_s = (interval.start - self.observations.plan.get_measurement().start).as_secs();
        eprintln!("a write at {start_s} s stalled for {} ms", stall.latency.as_millis());
        for &cell in &stall.cells {
            let timeline = self.timeline.get_cell(cell);
            for CellFault { index, role, .. } in &timeline.faults {
                let fault = &self.observations.faults[*index];
                let (kind, satellite) = (fault.kind, fault.satellite);
                let [start_ms, end_ms] = [fault.start, fault.end].map(get_offset_ms);
                if is_overlap(&fault.get_impact(), &interval) {
                    eprintln!(
                        "  {cell}: {start_ms} to {end_ms} ms: {kind:?}, {role:?} {satellite}"
                    );
                }
            }
            for &(time, holder) in &timeline.leases {
                if (interval.start - MAX_EXPECTED_STALL..interval.end).contains(&time) {
                    eprintln!("  {cell}: {} ms: {holder} acquires the lease", get_offset_ms(time));
                }
            }
        }
    }

    /// Writes one distribution per class, of the faults whose index `is_selected`.
    fn write_stalls(
        &self,
        prefix: &str,
        is_selected: impl Fn(usize) -> bool,
        metrics: &mut Metrics,
    ) {
        for (class, name) in Class::NAMES {
            let mut distribution = Distribution::default();
            for (&(index, stall_class), stall) in &self.stalls {
                if stall_class == class && is_selected(index) {
                    distribution.add_sample(stall.latency);
                }
            }
            metrics.set_distribution(&format!("{prefix}.{name}"), &distribution);
        }
    }
}
