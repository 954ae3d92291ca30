//! How long each fault stalled writes, summarized by kind of fault.
//!
//! A fault's stall is the longest wait of a local send or post that overlapped it, on a cell of
//! which the satellite had a replica. Far sends are left out, because their routes would dominate.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Observations;
use super::metrics::{Distribution, Metrics};
use super::timeline::{Timeline, is_overlap};
use crate::samples::{Sample, SampleKind};

pub(super) struct StallAnalysis<'a> {
    observations: &'a Observations<'a>,
    timeline: &'a Timeline<'a>,
    /// By the fault's index, and whether its satellite held the cell's lease.
    stalls: BTreeMap<(usize, bool), Duration>,
    /// Writes started while their cell's holder was running but about to be deposed by a fault.
    stale_owner_write_count: u64,
}

impl<'a> StallAnalysis<'a> {
    pub(super) fn new(observations: &'a Observations<'a>, timeline: &'a Timeline<'a>) -> Self {
        Self { observations, timeline, stalls: BTreeMap::new(), stale_owner_write_count: 0 }
    }

    pub(super) fn add_sample(
        &mut self,
        &Sample { kind, cells, scheduled_at, latency, .. }: &Sample,
    ) {
        if !matches!(kind, SampleKind::LocalSend | SampleKind::Post) {
            return;
        }
        let (faults, interval) = (&self.observations.faults, scheduled_at..scheduled_at + latency);
        let cell_faults = (cells.iter().flat_map(|cell| &self.timeline.get_cell(*cell).faults))
            .filter(|cell_fault| is_overlap(&faults[cell_fault.index].get_impact(), &interval));
        // A write that waited for one cell's holder says nothing about another cell's follower.
        let has_failed_owner = cell_faults.clone().any(|cell_fault| cell_fault.is_owner);
        let mut is_stale_owner_write = false;
        for cell_fault in cell_faults.filter(|it| it.is_owner == has_failed_owner) {
            let stall = self.stalls.entry((cell_fault.index, cell_fault.is_owner)).or_default();
            *stall = latency.max(*stall);
            let fault = &faults[cell_fault.index];
            is_stale_owner_write |= cell_fault.is_owner
                && !fault.is_restart()
                && cell_fault.takeover.is_some_and(|takeover| {
                    takeover < fault.end && (fault.start..takeover).contains(&scheduled_at)
                });
        }
        self.stale_owner_write_count += u64::from(is_stale_owner_write);
    }

    pub(super) fn write_metrics(self, metrics: &mut Metrics) {
        let faults = &self.observations.faults;
        for source in &self.observations.plan.scenario.faults {
            let name = &source.fault.name;
            let count = faults.iter().filter(|fault| fault.name == *name).count();
            metrics.set_value(format!("faults.{name}.total"), count as f64);
            for (role, is_owner) in [("owner", true), ("follower", false)] {
                let mut distribution = Distribution::default();
                for (&(index, was_owner), stall) in &self.stalls {
                    if faults[index].name == *name && was_owner == is_owner {
                        distribution.add_sample(*stall);
                    }
                }
                metrics.set_distribution(&format!("faults.{name}.{role}_stall"), &distribution);
            }
        }
        metrics.set_value("faults.total", faults.len() as f64);
        metrics.set_value("faults.stale_owner_writes", self.stale_owner_write_count as f64);
    }
}
