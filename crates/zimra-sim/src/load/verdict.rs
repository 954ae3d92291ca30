//! The checks of a load scenario's timeline. The history checker has those of the promises.

use std::ops::Range;
use std::time::Duration;

use super::LoadScenario;
use super::plan::{Plan, RECOVERY_DURATION_S};
use super::timeline::Timeline;

/// The length of each step of the load while the capacity is measured.
pub(super) const STEP_DURATION_S: usize = 2;
/// The share of the capacity that remains as goodput at twice that load.
const MIN_GOODPUT_SHARE: f64 = 0.85;
/// A latency is normal up to twice its value before the incident, plus this.
const LATENCY_ALLOWANCE: Duration = Duration::from_millis(20);

/// The best rates of any step of a rising load, in operations a second.
#[derive(Clone, Copy)]
pub(super) struct Capacity {
    pub(super) goodput: f64,
    /// The load whose writes are served too. A saturated machine raises its goodput by shedding them.
    pub(super) whole_load: f64,
}

pub(super) fn find_capacity(timeline: &Timeline) -> Result<Capacity, String> {
    let starts = (0..timeline.count_seconds()).step_by(STEP_DURATION_S);
    let steps = starts.map(|start| start..start + STEP_DURATION_S);
    let goodputs = steps.clone().map(|step| timeline.get_goodput(step));
    let goodputs = Vec::from_iter(goodputs);
    if goodputs.len() < 3 {
        return Err(format!("the lowest load exceeds the capacity: goodputs {goodputs:?}"));
    }
    let whole_loads = steps.map(|step| {
        let list_writes = || timeline.list_samples(step.clone()).filter(|it| it.is_write);
        let served_count = list_writes().filter(|it| it.error.is_none()).count();
        let load = timeline.list_samples(step.clone()).count() as f64 / step.len() as f64;
        load * served_count as f64 / list_writes().count() as f64
    });
    let goodput = goodputs.into_iter().fold(0.0, f64::max);
    Ok(Capacity { goodput, whole_load: whole_loads.fold(0.0, f64::max).min(goodput) })
}

pub(super) fn list_violations(plan: &Plan, capacity: f64, timeline: &Timeline) -> Vec<String> {
    let (incident, recovered) = (plan.incident_s.clone(), plan.get_recovered_s());
    let whole_run = 0..recovered.end;
    if timeline.count_seconds() < whole_run.end {
        return vec!["the run ended early".into()];
    }
    // The incident also hits requests of the second before it.
    let before = 0..incident.start.saturating_sub(1);
    let mut results = vec![check_no_error(timeline, before.clone())];
    match plan.scenario {
        LoadScenario::Pause | LoadScenario::CpuShortage => {}
        // Other satellites have room for the load.
        LoadScenario::CpuThrottle => {
            let start = incident.start + RECOVERY_DURATION_S;
            results.push(check_no_error(timeline, start..recovered.start));
        }
        LoadScenario::ColdStart if plan.is_session_burst() => {}
        LoadScenario::Steady | LoadScenario::ColdStart => {
            results.push(check_no_error(timeline, before.end..recovered.start))
        }
        LoadScenario::SatelliteOverload | LoadScenario::HostOverload => {
            results.push(check_goodput(timeline, incident.clone(), capacity));
        }
        LoadScenario::OwnerPowerLoss | LoadScenario::SuccessorPowerLoss => {
            results.push(check_no_failed_write(timeline, whole_run.clone()));
        }
    }
    if !matches!(plan.scenario, LoadScenario::OwnerPowerLoss | LoadScenario::SuccessorPowerLoss) {
        results.push(check_no_election(timeline, whole_run));
    }
    results.push(check_no_error(timeline, recovered.clone()));
    // A cold start has no earlier load, so its last seconds are the reference.
    let reference = if !before.is_empty() { before } else { recovered.end - 3..recovered.end };
    for quantile in [0.5, 0.99] {
        results.push(check_latency(timeline, reference.clone(), recovered.clone(), quantile));
    }
    results.into_iter().filter_map(Result::err).collect()
}

fn check_no_error(timeline: &Timeline, seconds: Range<usize>) -> Result<(), String> {
    let counts = timeline.count_errors(seconds.clone());
    if !counts.is_empty() {
        return Err(format!("errors: {counts:?} in seconds {seconds:?}"));
    }
    Ok(())
}

fn check_no_failed_write(timeline: &Timeline, seconds: Range<usize>) -> Result<(), String> {
    match timeline.count_failed_writes(seconds) {
        0 => Ok(()),
        count => Err(format!("failed writes: {count}")),
    }
}

fn check_no_election(timeline: &Timeline, seconds: Range<usize>) -> Result<(), String> {
    match timeline.find_increase("elections_total", seconds).expect("the cores count elections") {
        0 => Ok(()),
        count => Err(format!("elections: {count}, although no satellite failed")),
    }
}

fn check_goodput(timeline: &Timeline, seconds: Range<usize>, capacity: f64) -> Result<(), String> {
    let share = timeline.get_goodput(seconds.clone()) / capacity;
    if share < MIN_GOODPUT_SHARE {
        return Err(format!(
            "goodput: {:.0}% of the capacity in seconds {seconds:?}",
            100.0 * share
        ));
    }
    Ok(())
}

/// Checks each pair of `checked` seconds, which has enough requests for a steady 99th percentile.
fn check_latency(
    timeline: &Timeline,
    reference: Range<usize>,
    checked: Range<usize>,
    quantile: f64,
) -> Result<(), String> {
    let normal = timeline.get_latency(reference, quantile);
    for seconds in checked.step_by(2).map(|start| start..start + 2) {
        let latency = timeline.get_latency(seconds.clone(), quantile);
        if latency > 2 * normal + LATENCY_ALLOWANCE {
            let percentile = 100.0 * quantile;
            return Err(format!(
                "latency: p{percentile:.0} is {latency:.0?} in seconds {seconds:?}, and normally {normal:.0?}"
            ));
        }
    }
    Ok(())
}
