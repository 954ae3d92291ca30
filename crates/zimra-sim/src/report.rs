//! The result of one run, and the totals of many.

use std::collections::BTreeMap;
use std::fmt::{self, Debug};
use std::time::Duration;

use strum::VariantArray;
use zimra_history::Statistics;

use crate::{FaultKind, Injection, Step, Target};

/// The result of one seed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// The seed.
    pub seed: u64,
    /// A description of each failed check. The run passed if there is none.
    pub violations: Vec<String>,
    /// The faults, in order.
    pub injections: Vec<Injection>,
    /// The size of the clients' history.
    pub statistics: Statistics,
    /// The number of simulated events.
    pub event_count: u64,
    /// The simulated time.
    pub duration: Duration,
    /// A hash of every frame between satellites and of its time.
    pub traffic_hash: u64,
}

/// Lists the violations, without the padding of the workload's texts.
impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let verdict = if self.violations.is_empty() { "passed" } else { "failed" };
        write!(formatter, "seed {} {verdict}", self.seed)?;
        self.violations.iter().flat_map(|violation| violation.lines()).try_for_each(|line| {
            write!(formatter, "\n  {}", Vec::from_iter(line.split_whitespace()).join(" "))
        })
    }
}

/// The totals of many seeds.
#[derive(Debug, Default)]
pub struct Summary {
    /// The seeds that failed.
    pub failed_seeds: Vec<u64>,
    /// How often each fault was injected at each step and target.
    pub injection_counts: BTreeMap<Injection, u64>,
    seed_count: u64,
    operation_count: u64,
    acknowledged_write_count: u64,
    lease_count: u64,
    event_count: u64,
    duration: Duration,
}

impl Summary {
    /// Adds one seed.
    pub fn add_report(&mut self, report: &Report) {
        if !report.violations.is_empty() {
            let index = self.failed_seeds.partition_point(|seed| *seed < report.seed);
            self.failed_seeds.insert(index, report.seed);
        }
        for injection in &report.injections {
            *self.injection_counts.entry(*injection).or_default() += 1;
        }
        self.seed_count += 1;
        self.operation_count += report.statistics.operation_count;
        self.acknowledged_write_count += report.statistics.acknowledged_write_count;
        self.lease_count += report.statistics.lease_count;
        self.event_count += report.event_count;
        self.duration += report.duration;
    }

    /// Writes the number of injections for each of `rows` and each step.
    fn write_table<Row: Debug + PartialEq>(
        &self,
        formatter: &mut fmt::Formatter<'_>,
        title: &str,
        rows: &[Row],
        get_row: impl Fn(&Injection) -> Row,
    ) -> fmt::Result {
        write!(formatter, "{title:<14}")?;
        for step in Step::VARIANTS {
            write!(formatter, "{:>10}", format!("{step:?}"))?;
        }
        for row in rows {
            write!(formatter, "\n{:<14}", format!("{row:?}"))?;
            for step in Step::VARIANTS {
                let counts = self.injection_counts.iter();
                let counts = counts.filter(|(it, _)| it.step == *step && get_row(it) == *row);
                write!(formatter, "{:>10}", counts.map(|(_, count)| count).sum::<u64>())?;
            }
        }
        formatter.write_str("\n\n")
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if !self.injection_counts.is_empty() {
            self.write_table(formatter, "Fault", FaultKind::VARIANTS, |injection| injection.kind)?;
            self.write_table(formatter, "Target", Target::VARIANTS, |injection| injection.target)?;
        }
        writeln!(
            formatter,
            "{} simulated seconds, {} events, {} faults, {} leases, {} operations, {} \
             acknowledged messages and posts",
            self.duration.as_secs(),
            self.event_count,
            self.injection_counts.values().sum::<u64>(),
            self.lease_count,
            self.operation_count,
            self.acknowledged_write_count,
        )?;
        let Self { seed_count, failed_seeds, .. } = self;
        match failed_seeds.len() {
            0 => write!(formatter, "{seed_count} of {seed_count} seeds passed"),
            count => write!(formatter, "{count} of {seed_count} seeds failed: {failed_seeds:?}"),
        }
    }
}
