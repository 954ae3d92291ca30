//! The product's targets and a scenario's own criteria, evaluated on a run's metrics.

use std::time::Duration;

use serde::Serialize;

use super::metrics::Metrics;
use crate::scenario::{Bounds, Scenario};

/// Upper bounds that are pass criteria unless a scenario sets `enforce_targets = false`.
const LATENCY_TARGETS: [(&str, f64); 17] = [
    ("local_send.handoff_penalty_ms", 15.0),
    ("far_send.handoff_penalty_ms", 15.0),
    ("feed_load.handoff_penalty_ms", 15.0),
    ("handoffs.in_plane_pause.p99_ms", 10.0),
    ("handoffs.cross_plane_pause.p99_ms", 25.0),
    ("local_send.p99_ms", 60.0),
    ("far_send.over_round_trip.p99_ms", 60.0),
    ("delivery.p99_ms", 400.0),
    ("feed_load.p99_ms", 25.0),
    ("first_load.p99_ms", 400.0),
    ("history_page.p99_ms", 400.0),
    ("feed_lag.p99_ms", 2000.0),
    ("generator_lag.p99_ms", 10.0),
    ("faults.kill.owner_stall.maximum_ms", 1500.0),
    ("faults.pause.owner_stall.maximum_ms", 1500.0),
    ("faults.cutoff.owner_stall.maximum_ms", 1500.0),
    ("faults.successor_stall.maximum_ms", 1500.0),
];

/// Stalls excuse late answers, so every scenario bounds them. Its own criterion replaces this one.
const STALL_LIMIT: (&str, Bounds) = ("generators.stalled_percent", create_upper_bound(5.0));

/// Targets for the whole peak, which a scaled run reports but cannot fail.
const RESOURCE_TARGETS: [(&str, Bounds); 6] = [
    ("operations.per_core_s", Bounds { minimum: Some(20_000.0), maximum: None }),
    ("handoffs.bytes_per_account", create_upper_bound(4096.0)),
    ("busiest_satellite.cores", create_upper_bound(8.0)),
    ("busiest_satellite.memory_mb", create_upper_bound(17_180.0)),
    ("median_satellite.core_percent", create_upper_bound(0.2)),
    ("median_satellite.memory_mb", create_upper_bound(15.0)),
];

pub(super) fn find_latency_target(metric: &str) -> Option<f64> {
    LATENCY_TARGETS.iter().find(|(name, _)| *name == metric).map(|(_, maximum)| *maximum)
}

/// Returns whether `metric` is a handoff penalty that timeouts have made meaningless.
pub(super) fn is_void(metric: &str, metrics: &Metrics) -> bool {
    let class = metric.strip_suffix(".handoff_penalty_ms");
    class.is_some_and(|class| metrics.get_value(&format!("{class}.timeouts")) > Some(0.0))
}

const fn create_upper_bound(maximum: f64) -> Bounds {
    Bounds { minimum: None, maximum: Some(maximum) }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Verdict {
    Met,
    /// A pass criterion is not met.
    Failed,
    /// A target that is not a pass criterion is not met.
    Missed,
    /// A target has no samples. A scenario's own criterion fails instead.
    NotMeasured,
}

#[derive(Debug, Serialize)]
pub(super) struct Evaluation {
    pub(super) metric: String,
    pub(super) value: Option<f64>,
    #[serde(flatten)]
    pub(super) bounds: Bounds,
    pub(super) verdict: Verdict,
}

/// Lists the counts that cannot be 0 under `scenario`, so that no target is met for lack of samples.
fn list_required_counts(scenario: &Scenario, tenure_length: Duration) -> Vec<&'static str> {
    let load = &scenario.load;
    let (has_sends, has_feed_loads) = (load.sends_per_s.0 > 0.0, load.feed_loads_per_s.0 > 0.0);
    let has_handoffs = scenario.duration_s.0 >= tenure_length.as_secs_f64();
    let counts = [
        ("send.count", has_sends),
        ("delivery.count", has_sends),
        ("feed_load.count", has_feed_loads),
        ("feed_lag.count", has_feed_loads && load.posts_per_s.0 > 0.0),
        ("handoffs.total", has_handoffs),
        ("send.handoff.count", has_handoffs && has_sends),
        ("feed_load.handoff.count", has_handoffs && has_feed_loads),
    ];
    counts.into_iter().filter_map(|(name, is_required)| is_required.then_some(name)).collect()
}

pub(super) fn evaluate_criteria(
    scenario: &Scenario,
    tenure_length: Duration,
    metrics: &Metrics,
) -> Vec<Evaluation> {
    use Verdict::{Failed, Met, Missed, NotMeasured};
    let evaluate = |metric: &str, bounds: Bounds, if_outside, if_absent| {
        let value = metrics.get_value(metric);
        let range = bounds.minimum.unwrap_or(f64::MIN)..=bounds.maximum.unwrap_or(f64::MAX);
        let verdict =
            value.map_or(if_absent, |it| if range.contains(&it) { Met } else { if_outside });
        Evaluation { metric: metric.to_owned(), value, bounds, verdict }
    };
    let if_slow = if scenario.enforce_targets { Failed } else { Missed };
    let latencies = LATENCY_TARGETS.into_iter().map(|(name, maximum)| {
        let if_absent = if is_void(name, metrics) { if_slow } else { NotMeasured };
        evaluate(name, create_upper_bound(maximum), if_slow, if_absent)
    });
    let resources = RESOURCE_TARGETS.map(|(name, it)| evaluate(name, it, Missed, NotMeasured));
    let failures = [
        "errors.unexpected",
        "satellites.crashes",
        "faults.unhealthy_groups",
        "generators.stopped",
    ]
    .map(|name| evaluate(name, create_upper_bound(0.0), Failed, Failed));
    let own = (scenario.criteria.iter().map(|(name, it)| (name.as_str(), *it)))
        .chain(Some(STALL_LIMIT).filter(|(name, _)| !scenario.criteria.contains_key(*name)))
        .map(|(name, it)| evaluate(name, it, Failed, Failed));
    let missing_counts = (list_required_counts(scenario, tenure_length).into_iter())
        .map(|name| evaluate(name, Bounds { minimum: Some(1.0), maximum: None }, if_slow, if_slow))
        .filter(|evaluation| evaluation.verdict != Met);
    latencies.chain(missing_counts).chain(resources).chain(failures).chain(own).collect()
}
