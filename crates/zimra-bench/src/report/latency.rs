//! Latency distributions and error counts by kind of operation, period and region.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use zimra_history::Delivery;
use zimra_orbit::{Outages, Routes};
use zimra_protocol::{CellId, ErrorCode, SatelliteId, Timestamp};

use super::Observations;
use super::merge::{Merge, merge_fields};
use super::metrics::{Distribution, Metrics};
use super::timeline::{Period, Timeline};
use super::windows::GOODPUT_TIMEOUT;
use crate::population::get_centre;
use crate::samples::{Sample, SampleKind};

pub(super) const OPERATION_CLASSES: [&str; 11] = [
    "send",
    "local_send",
    "far_send",
    "delivery",
    "post",
    "feed_load",
    "feed_page",
    "first_load",
    "history_page",
    "relation_change",
    "like",
];
/// A city with fewer handoff sends has no meaningful 99th percentile.
const MIN_CITY_SAMPLES: u64 = 100;
/// All requests of a reconnect are due at one instant, and a generator needs time to start them.
const RECONNECT_BURST_DURATION: Duration = Duration::from_millis(500);
const ROUTE_LIFETIME_US: u64 = 10_000_000;

fn list_classes(kind: SampleKind) -> &'static [&'static str] {
    match kind {
        SampleKind::LocalSend => &["send", "local_send"],
        SampleKind::FarSend => &["send", "far_send"],
        SampleKind::Post => &["post"],
        SampleKind::FeedPage => &["feed_load", "feed_page"],
        SampleKind::FeedRefresh => &["feed_load"],
        SampleKind::FirstLoad => &["first_load"],
        SampleKind::HistoryPage => &["history_page"],
        SampleKind::RelationChange => &["relation_change"],
        SampleKind::Like => &["like"],
        SampleKind::BulkSend
        | SampleKind::QueuedWrite
        | SampleKind::SignIn
        | SampleKind::FanOut(_)
        | SampleKind::Other => &[],
    }
}

/// Returns whether the load itself causes the error of `sample`.
fn is_provoked_error(&Sample { kind, error, .. }: &Sample) -> bool {
    kind == SampleKind::BulkSend
        || (kind, error) == (SampleKind::SignIn, Some(ErrorCode::Overloaded))
        || error == Some(ErrorCode::Blocked)
}

/// The latencies of one class of operations in one scope.
#[derive(Default, Serialize, Deserialize)]
struct ClassLatency {
    all: Distribution,
    undisturbed: Distribution,
    steady: Distribution,
    handoff: Distribution,
    recovered: Distribution,
    /// The undisturbed requests that exceeded `GOODPUT_TIMEOUT` or ended with a retry signal.
    timeout_count: u64,
}

merge_fields!(ClassLatency { all, undisturbed, steady, handoff, recovered, timeout_count });

/// The results that are not split by region and class.
#[derive(Default, Serialize, Deserialize)]
struct Totals {
    handoff_sends_by_city: FxHashMap<CellId, Distribution>,
    far_send_excess: Distribution,
    fan_outs: FxHashMap<u16, Distribution>,
    /// The one-way delay from the author's owner to each polling follower's.
    fan_out_routes: Distribution,
    generator_lag: Distribution,
    reconnect_lag: Distribution,
    stalled_lag: Distribution,
    errors: BTreeMap<ErrorCode, u64>,
    /// From the start of the latest fault to each error.
    error_delays: Distribution,
    unexpected_error_count: u64,
    warmup_error_count: u64,
    retry_signals: BTreeMap<ErrorCode, u64>,
    main_operation_count: u64,
}

merge_fields!(Totals {
    handoff_sends_by_city,
    far_send_excess,
    fan_outs,
    fan_out_routes,
    generator_lag,
    reconnect_lag,
    stalled_lag,
    errors,
    error_delays,
    unexpected_error_count,
    warmup_error_count,
    retry_signals,
    main_operation_count
});

pub(super) struct LatencyAnalysis<'a> {
    observations: &'a Observations<'a>,
    timeline: &'a Timeline<'a>,
    /// By region, or `None` for the whole world, and class.
    classes: FxHashMap<(Option<&'a str>, &'static str), ClassLatency>,
    totals: Totals,
    routes: FxHashMap<(SatelliteId, u64), Routes>,
}

impl<'a> LatencyAnalysis<'a> {
    pub(super) fn new(observations: &'a Observations<'a>, timeline: &'a Timeline<'a>) -> Self {
        Self {
            observations,
            timeline,
            classes: FxHashMap::default(),
            totals: Totals::default(),
            routes: FxHashMap::default(),
        }
    }

    pub(super) fn add_sample(&mut self, sample: &Sample) {
        use SampleKind::{FanOut, FarSend, LocalSend};
        let Sample { kind, terminal, cells, scheduled_at, latency, .. } = *sample;
        let interval = scheduled_at..scheduled_at + latency;
        let terminal_cell = self.timeline.get_terminal_cell(terminal);
        let all_cells = [cells[0], cells[1], terminal_cell];
        let period = if sample.is_generator_stalled {
            Period::Disturbed
        } else {
            self.timeline.classify_interval(&all_cells, Some(terminal), &interval)
        };
        // A roaming user's request first travels to its home cell. The targets apply to the rest.
        let roaming_delay = if terminal_cell == cells[0] || list_classes(kind).is_empty() {
            Duration::ZERO
        } else {
            2 * self.compute_route_delay([terminal_cell, cells[0]], scheduled_at)
        };
        let is_timeout =
            latency > GOODPUT_TIMEOUT || sample.error.is_some_and(|it| it.is_retryable());
        for class in list_classes(kind) {
            self.add_latency(class, cells[0], period, scheduled_at, latency, roaming_delay);
            if is_timeout && period != Period::Disturbed {
                for scope in self.list_scopes(cells[0]) {
                    self.classes.entry((scope, class)).or_default().timeout_count += 1;
                }
            }
        }
        let latency = latency.saturating_sub(roaming_delay);
        match (kind, period) {
            (LocalSend, Period::Handoff) => {
                let city = self.timeline.get_cell(cells[0]).city;
                self.totals.handoff_sends_by_city.entry(city).or_default().add_sample(latency);
            }
            (FarSend, Period::Steady | Period::Handoff) => {
                let round_trip = 2 * self.compute_route_delay(cells, scheduled_at);
                self.totals.far_send_excess.add_sample(latency.saturating_sub(round_trip));
            }
            (FanOut(number), _) => {
                self.totals.fan_outs.entry(number).or_default().add_sample(latency);
                let delay = self.compute_route_delay([cells[1], cells[0]], scheduled_at);
                self.totals.fan_out_routes.add_sample(delay);
            }
            _ => {}
        }
        let lag = if sample.is_generator_stalled {
            &mut self.totals.stalled_lag
        } else if self.is_in_reconnect_burst(sample) {
            &mut self.totals.reconnect_lag
        } else {
            &mut self.totals.generator_lag
        };
        lag.add_sample(sample.generator_lag);
        if let Some(code) = sample.retry_signal {
            *self.totals.retry_signals.entry(code).or_default() += 1;
        }
        if let Some(code) = sample.error {
            *self.totals.errors.entry(code).or_default() += 1;
            let is_expected = period == Period::Disturbed || is_provoked_error(sample);
            self.totals.unexpected_error_count += u64::from(!is_expected);
            let fault_age = self.timeline.measure_fault_age(interval.end);
            if let Some(delay) = fault_age.filter(|_| !is_provoked_error(sample)) {
                self.totals.error_delays.add_sample(delay);
            }
        } else if kind.is_main_operation() {
            self.totals.main_operation_count += 1;
        }
    }

    pub(super) fn add_warmup_error(&mut self, sample: &Sample) {
        self.totals.warmup_error_count +=
            u64::from(!is_provoked_error(sample) && !sample.is_generator_stalled);
    }

    pub(super) fn add_delivery(&mut self, &Delivery { sent_at, delay, cells }: &Delivery) {
        let period = self.timeline.classify_interval(&cells, None, &(sent_at..sent_at + delay));
        self.add_latency("delivery", cells[0], period, sent_at, delay, Duration::ZERO);
    }

    pub(super) fn merge(&mut self, other: Self) {
        for (key, class) in other.classes {
            self.classes.entry(key).or_default().merge(class);
        }
        self.totals.merge(other.totals);
    }

    pub(super) fn merge_parts(&mut self) -> Result<()> {
        let parts = self.observations.parts;
        for (region, _) in self.observations.list_scopes() {
            for class in OPERATION_CLASSES {
                self.classes.entry((region, class)).or_default().merge_parts(parts)?;
            }
        }
        self.totals.merge_parts(parts)
    }

    pub(super) fn write_metrics(mut self, metrics: &mut Metrics) {
        for (region, prefix) in self.observations.list_scopes() {
            for class in OPERATION_CLASSES {
                let latency = self.classes.entry((region, class)).or_default();
                latency.write_metrics(&format!("{prefix}{class}"), metrics);
            }
        }
        self.write_worst_city(metrics);
        metrics.set_distribution("far_send.over_round_trip", &self.totals.far_send_excess);
        metrics.set_distribution("fan_outs.route", &self.totals.fan_out_routes);
        metrics.set_distribution("generator_lag", &self.totals.generator_lag);
        metrics.set_distribution("generator_lag.reconnect", &self.totals.reconnect_lag);
        metrics.set_distribution("generator_lag.stalled", &self.totals.stalled_lag);
        let Totals { generator_lag, reconnect_lag, stalled_lag, .. } = &self.totals;
        let counts = [stalled_lag, generator_lag, reconnect_lag].map(|it| it.get_count() as f64);
        let stalled_percent = 100.0 * counts[0] / counts.iter().sum::<f64>().max(1.0);
        metrics.set_value("generators.stalled_percent", stalled_percent);
        let scenario = &self.observations.plan.scenario;
        let posts = scenario.population.celebrities.iter().flat_map(|it| &it.post_times_s);
        for number in 0..posts.count() as u16 {
            let distribution = self.totals.fan_outs.entry(number).or_default();
            metrics.set_distribution(&format!("celebrity_posts.{number}"), distribution);
        }
        for (prefix, counts) in
            [("errors", &self.totals.errors), ("retry_signals", &self.totals.retry_signals)]
        {
            metrics.set_value(format!("{prefix}.total"), counts.values().sum::<u64>() as f64);
            for code in ErrorCode::ALL {
                let count = counts.get(code).copied().unwrap_or(0);
                metrics.set_value(format!("{prefix}.{}", code.as_str()), count as f64);
            }
        }
        metrics.set_distribution("faults.error_delay", &self.totals.error_delays);
        metrics.set_value("errors.unexpected", self.totals.unexpected_error_count as f64);
        metrics.set_value("errors.warmup", self.totals.warmup_error_count as f64);
        let operation_count = self.totals.main_operation_count as f64;
        metrics.set_value("operations.total", operation_count);
        metrics.set_value("operations.per_s", operation_count / scenario.duration_s.0);
    }

    fn is_in_reconnect_burst(&self, sample: &Sample) -> bool {
        let (plan, start) =
            (self.observations.plan, sample.scheduled_at - RECONNECT_BURST_DURATION);
        let region =
            self.timeline.get_cell(self.timeline.get_terminal_cell(sample.terminal)).region;
        let outage =
            plan.scenario.load.find_next_outage(region, &plan.get_measurement(), 0.0, start);
        outage.is_some_and(|outage| outage.interval.end <= sample.scheduled_at)
    }

    /// Returns the whole world, and the region of `home` if it has one.
    fn list_scopes(&self, home: CellId) -> impl Iterator<Item = Option<&'a str>> + use<'a> {
        [None].into_iter().chain(self.timeline.get_cell(home).region.map(Some))
    }

    fn add_latency(
        &mut self,
        class: &'static str,
        home: CellId,
        period: Period,
        time: Timestamp,
        latency: Duration,
        roaming_delay: Duration,
    ) {
        let cell = self.timeline.get_cell(home);
        for scope in self.list_scopes(home) {
            let class = self.classes.entry((scope, class)).or_default();
            class.all.add_sample(latency);
            let latency = latency.saturating_sub(roaming_delay);
            class.add_to_period(period, cell.is_after_disturbance(time), latency);
        }
    }

    /// Returns the one-way delay between the scheduled owners of `cells`.
    fn compute_route_delay(&mut self, cells: [CellId; 2], time: Timestamp) -> Duration {
        let [source, target] = cells.map(|it| self.timeline.get_cell(it).get_scheduled_owner(time));
        let routes = self.routes.entry((source, time.0 / ROUTE_LIFETIME_US)).or_insert_with(|| {
            self.observations.schedule.compute_routes(source, time, &Outages::default())
        });
        routes.get_delay(target).unwrap_or_default()
    }

    fn write_worst_city(&self, metrics: &mut Metrics) {
        let worst = (self.totals.handoff_sends_by_city.iter())
            .filter(|(_, sends)| sends.get_count() >= MIN_CITY_SAMPLES)
            .filter_map(|(city, sends)| Some((sends.get_quantile_ms(0.99)?, *city, sends)))
            .max_by(|first, second| first.0.total_cmp(&second.0));
        let centre = worst.map(|(_, city, _)| get_centre(city));
        metrics.set_value("worst_city.latitude", centre.map(|centre| centre.latitude));
        metrics.set_value("worst_city.longitude", centre.map(|centre| centre.longitude));
        let no_sends = Distribution::default();
        let sends = worst.map_or(&no_sends, |(.., sends)| sends);
        metrics.set_distribution("worst_city.local_send.handoff", sends);
    }
}

impl ClassLatency {
    fn add_to_period(&mut self, period: Period, is_after_disturbance: bool, latency: Duration) {
        match period {
            Period::Steady => self.steady.add_sample(latency),
            Period::Handoff => self.handoff.add_sample(latency),
            Period::Disturbed => return,
        }
        self.undisturbed.add_sample(latency);
        if is_after_disturbance {
            self.recovered.add_sample(latency);
        }
    }

    fn write_metrics(&self, prefix: &str, metrics: &mut Metrics) {
        let Self { all, undisturbed, steady, handoff, recovered, timeout_count } = self;
        metrics.set_distribution(prefix, undisturbed);
        for (name, distribution) in
            [("all", all), ("steady", steady), ("handoff", handoff), ("recovered", recovered)]
        {
            metrics.set_distribution(&format!("{prefix}.{name}"), distribution);
        }
        metrics.set_value(format!("{prefix}.timeouts"), *timeout_count as f64);
        // Timeouts cap both percentiles alike, and refusals lower them.
        let percentiles = handoff.get_quantile_ms(0.99).zip(steady.get_quantile_ms(0.99));
        let percentiles = percentiles.filter(|_| *timeout_count == 0);
        let penalty_ms = percentiles.map(|(handoff_ms, steady_ms)| handoff_ms - steady_ms);
        metrics.set_value(format!("{prefix}.handoff_penalty_ms"), penalty_ms);
    }
}
