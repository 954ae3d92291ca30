//! Turns everything that a run observed into named metrics, and judges them.

mod costs;
mod criteria;
mod growth;
mod handoffs;
mod histograms;
mod latency;
mod merge;
mod metrics;
mod plot;
mod resources;
mod route_outages;
mod stalls;
mod summary;
#[cfg(test)]
mod tests;
mod timeline;
mod windows;

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use rayon::prelude::*;
use serde::Serialize;
use zimra_history::{Findings, Statistics, Unchecked, Violations};
use zimra_orbit::Schedule;
use zimra_protocol::admin::LeaseEvent;
use zimra_protocol::{SatelliteId, Timestamp};

use self::criteria::{Evaluation, Verdict};
use self::latency::LatencyAnalysis;
use self::metrics::Metrics;
pub(crate) use self::plot::render_plot;
use self::stalls::StallAnalysis;
pub(crate) use self::summary::format_check;
use self::timeline::Timeline;
use self::windows::WindowAnalysis;
use crate::encoded_values::read_values;
use crate::faults::PlannedFault;
use crate::monitor::SatelliteLogs;
use crate::parts::Parts;
use crate::plan::{GeneratorFiles, RunPlan};
use crate::population::Population;
use crate::samples::Sample;
use crate::scenario::Scenario;

const FORMAT_VERSION: u32 = 1;

/// The results of a run, apart from the generators' files.
pub(crate) struct Observations<'a> {
    pub(crate) plan: &'a RunPlan,
    pub(crate) parts: &'a Parts,
    pub(crate) population: &'a Population,
    pub(crate) schedule: &'a Schedule,
    pub(crate) satellites: SatelliteLogs,
    /// Those of a cluster without cells, if one was measured.
    pub(crate) empty_cluster: SatelliteLogs,
    /// The injected faults, in order of time.
    pub(crate) faults: Vec<PlannedFault>,
    /// The groups without a holder or three voters at the end.
    pub(crate) unhealthy_group_count: usize,
    pub(crate) findings: Findings,
}

/// The discriminants are exit codes. An error is 1, and bad usage is 2.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Outcome {
    Passed = 0,
    PromiseBroken = 3,
    CriterionFailed = 4,
    Unchecked = 5,
}

impl Outcome {
    /// Returns the verdict on the promises.
    pub(crate) fn from_history(statistics: &Statistics, violations: &Violations) -> Self {
        if !violations.is_empty() && statistics.unchecked.truncated_file_count == 0 {
            Self::PromiseBroken
        } else if statistics.unchecked != Unchecked::default() {
            Self::Unchecked
        } else {
            Self::Passed
        }
    }
}

#[derive(Serialize)]
pub(crate) struct Report {
    format_version: u32,
    pub(crate) outcome: Outcome,
    /// The cores of the machines that ran the generators, if all are like this one.
    core_count: usize,
    generator_count: u16,
    violations: Violations,
    history: Statistics,
    criteria: Vec<Evaluation>,
    metrics: Metrics,
    satellite_counters: BTreeMap<String, u64>,
    faults: Vec<PlannedFault>,
    scenario: Scenario,
}

impl Report {
    pub(crate) fn new(observations: Observations<'_>) -> Result<Self> {
        let metrics = compute_metrics(&observations)?;
        let satellite_counters = resources::sum_counters(&observations);
        let Observations { plan, schedule, faults, findings, .. } = observations;
        let criteria =
            criteria::evaluate_criteria(&plan.scenario, schedule.get_tenure_length(), &metrics);
        let has_failed = criteria.iter().any(|criterion| criterion.verdict == Verdict::Failed);
        let outcome = match Outcome::from_history(&findings.statistics, &findings.violations) {
            Outcome::Passed if has_failed => Outcome::CriterionFailed,
            outcome => outcome,
        };
        Ok(Self {
            format_version: FORMAT_VERSION,
            outcome,
            core_count: std::thread::available_parallelism()?.get() * plan.part.count,
            generator_count: plan.generator_count,
            violations: findings.violations,
            history: findings.statistics,
            criteria,
            metrics,
            satellite_counters,
            faults,
            scenario: plan.scenario.clone(),
        })
    }
}

/// Fails before a run if one of the criteria names a metric that its report would not have.
pub(crate) fn validate_criteria(
    plan: &RunPlan,
    population: &Population,
    schedule: &Schedule,
) -> Result<()> {
    let plan = &RunPlan { generator_count: 0, ..plan.clone() };
    let (satellites, faults, findings) = Default::default();
    let metrics = compute_metrics(&Observations {
        plan,
        parts: &Parts::default(),
        population,
        schedule,
        satellites,
        empty_cluster: SatelliteLogs::new(),
        faults,
        unhealthy_group_count: 0,
        findings,
    })?;
    for name in plan.scenario.criteria.keys() {
        ensure!(metrics.contains_name(name), "`[criteria]` names the unknown metric `{name}`");
    }
    Ok(())
}

fn compute_metrics(observations: &Observations<'_>) -> Result<Metrics> {
    let Observations { plan, findings, .. } = observations;
    let mut moves = Vec::new();
    for files in plan.list_files() {
        read_values(&files.terminal_moves, |change| moves.push(change))?;
    }
    let timeline = Timeline::new(observations, moves);
    let (mut latency, mut stalls, mut windows) = analyse_samples(observations, &timeline)?;
    let measurement = plan.get_measurement();
    for delivery in findings.deliveries.iter().filter(|it| measurement.contains(&it.sent_at)) {
        latency.add_delivery(delivery);
    }
    latency.merge_parts()?;
    stalls.merge_parts()?;
    windows.merge_parts(observations.parts)?;
    let mut metrics = Metrics::default();
    latency.write_metrics(&mut metrics);
    stalls.write_metrics(&mut metrics);
    windows.write_metrics(&mut metrics);
    handoffs::write_metrics(observations, &timeline, &mut metrics);
    resources::write_metrics(observations, &mut metrics);
    resources::write_generator_metrics(observations, &mut metrics)?;
    growth::write_metrics(observations, &mut metrics);
    metrics.set_value("faults.unhealthy_groups", observations.unhealthy_group_count as f64);
    write_feed_lag(findings, &mut metrics);
    write_read_back(&findings.statistics, &mut metrics);
    write_population(observations.population, &mut metrics);
    costs::write_metrics(observations, &mut metrics);
    histograms::write_metrics(&observations.satellites, &mut metrics);
    Ok(metrics)
}

/// Reads the generators' samples on all cores.
fn analyse_samples<'a>(
    observations: &'a Observations<'a>,
    timeline: &'a Timeline<'a>,
) -> Result<(LatencyAnalysis<'a>, StallAnalysis<'a>, WindowAnalysis<'a>)> {
    let create_analyses = || {
        (
            LatencyAnalysis::new(observations, timeline),
            StallAnalysis::new(observations, timeline),
            WindowAnalysis::new(observations, timeline),
        )
    };
    let measurement_start = observations.plan.get_measurement().start;
    let analyse_file = |files: GeneratorFiles| {
        let (mut latency, mut stalls, mut windows) = create_analyses();
        read_values(&files.samples, |sample: Sample| {
            if sample.scheduled_at < measurement_start {
                return latency.add_warmup_error(&sample);
            }
            latency.add_sample(&sample);
            if !sample.is_generator_stalled {
                stalls.add_sample(&sample);
            }
            windows.add_sample(&sample);
        })?;
        Ok((latency, stalls, windows))
    };
    let files = Vec::from_iter(observations.plan.list_files()).into_par_iter();
    files.map(analyse_file).try_reduce(create_analyses, |mut merged, (latency, stalls, windows)| {
        merged.0.merge(latency);
        merged.1.merge(stalls);
        merged.2.merge(windows);
        Ok(merged)
    })
}

fn write_feed_lag(Findings { feed_lag, .. }: &Findings, metrics: &mut Metrics) {
    let sample_count = feed_lag.get_sample_count();
    metrics.set_value("feed_lag.count", sample_count as f64);
    let estimates = [("p50", 0.5), ("p99", 0.99), ("p999", 0.999)]
        .map(|(name, quantile)| (name, feed_lag.estimate_quantile(quantile)));
    for (name, lag) in estimates.into_iter().chain([("maximum", feed_lag.get_maximum())]) {
        let lag_ms = (sample_count > 0).then_some(lag.as_secs_f64() * 1e3);
        metrics.set_value(format!("feed_lag.{name}_ms"), lag_ms);
    }
}

fn write_read_back(statistics: &Statistics, metrics: &mut Metrics) {
    for (name, total_count, read_count) in [
        ("writes", statistics.acknowledged_write_count, statistics.read_back_write_count),
        ("preload", statistics.import_count, statistics.read_import_count),
    ] {
        metrics.set_value(format!("read_back.{name}.total"), total_count as f64);
        metrics
            .set_value(format!("read_back.{name}.missing"), total_count as f64 - read_count as f64);
    }
}

fn write_population(population: &Population, metrics: &mut Metrics) {
    let cells = population.list_cell_ids();
    let account_counts = cells.iter().map(|cell| f64::from(population.count_accounts(*cell)));
    let session_counts = population.cells.iter().map(|cell| f64::from(cell.session_count));
    metrics.set_value("population.cells", cells.len() as f64);
    metrics.set_value("population.accounts", account_counts.sum::<f64>());
    metrics.set_value("population.sessions", session_counts.sum::<f64>());
}

impl Observations<'_> {
    /// Returns the lease events of all satellites, in order of time.
    fn list_lease_events(&self) -> Vec<(Timestamp, SatelliteId, LeaseEvent)> {
        let mut events = Vec::new();
        for (&satellite, log) in &self.satellites {
            events.extend(log.lease_events.iter().map(|&(time, event)| (time, satellite, event)));
        }
        events.sort_by_key(|(time, ..)| *time);
        events
    }

    /// Returns the whole world and then each region, with the prefix of its metrics.
    fn list_scopes(&self) -> impl Iterator<Item = (Option<&str>, String)> {
        let regions = self.plan.scenario.population.regions.keys();
        let regions = regions.map(|name| (Some(name.as_str()), format!("regions.{name}.")));
        [(None, String::new())].into_iter().chain(regions)
    }
}
