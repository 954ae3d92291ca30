//! Goodput and latency during a scenario's events: phases, reconnects and celebrity posts.

use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use zimra_protocol::Timestamp;

use super::Observations;
use super::merge::{Merge, merge_fields};
use super::metrics::{Distribution, Metrics};
use super::timeline::{Period, Timeline};
use crate::faults::RECOVERY_TIME;
use crate::parts::Parts;
use crate::samples::{Sample, SampleKind};

/// A success counts towards the goodput only within the time in which a write must be answered.
pub(super) const GOODPUT_TIMEOUT: Duration = Duration::from_secs(2);
/// The target for a post's delivery to its last follower.
const FAN_OUT_DURATION: Duration = Duration::from_secs(2);

/// The operations that were scheduled during one event.
#[derive(Default)]
struct Window<'a> {
    prefix: String,
    intervals: Vec<Range<Timestamp>>,
    /// `None` is the whole world.
    region: Option<&'a str>,
    /// The operations of the region's users.
    inside: Results,
    /// The operations that touch neither the region nor a fault.
    elsewhere: Results,
}

/// The distributions are those of the successful operations.
#[derive(Default, Serialize, Deserialize)]
struct Results {
    offered_count: u64,
    goodput_count: u64,
    error_count: u64,
    send: Distribution,
    local_send: Distribution,
    feed_load: Distribution,
    sign_in: Distribution,
    queued_write: Distribution,
    unstored_write_count: u64,
}

merge_fields!(Results {
    offered_count,
    goodput_count,
    error_count,
    send,
    local_send,
    feed_load,
    sign_in,
    queued_write,
    unstored_write_count
});

pub(super) struct WindowAnalysis<'a> {
    timeline: &'a Timeline<'a>,
    windows: Vec<Window<'a>>,
    fan_outs: Vec<Range<Timestamp>>,
    /// The undisturbed operations outside and during `fan_outs`.
    fan_out_results: [Results; 2],
}

impl<'a> WindowAnalysis<'a> {
    pub(super) fn new(observations: &'a Observations<'a>, timeline: &'a Timeline<'a>) -> Self {
        let (scenario, measurement) =
            (&observations.plan.scenario, observations.plan.get_measurement());
        let phases = scenario.load.phases.iter().enumerate().map(|(number, phase)| Window {
            prefix: format!("phases.{number}"),
            intervals: [phase.get_interval(measurement.start)].into(),
            region: phase.region.as_deref(),
            ..Window::default()
        });
        let reconnects = scenario.load.disconnects.iter().enumerate().map(|(number, it)| Window {
            prefix: format!("reconnects.{number}"),
            intervals: (it.list_outages(&measurement, 1.0))
                .map(|outage| outage.earliest_end..outage.interval.end + RECOVERY_TIME)
                .collect(),
            region: it.region.as_deref(),
            ..Window::default()
        });
        let post_times = scenario.population.celebrities.iter().flat_map(|it| &it.post_times_s);
        let post_times = post_times.map(|offset| measurement.start + offset.to_duration());
        Self {
            timeline,
            windows: phases.chain(reconnects).collect(),
            fan_outs: post_times.map(|time| time..time + FAN_OUT_DURATION).collect(),
            fan_out_results: Default::default(),
        }
    }

    pub(super) fn add_sample(&mut self, sample: &Sample) {
        let Sample { cells, scheduled_at, latency, .. } = *sample;
        let is_during =
            |intervals: &[Range<_>]| intervals.iter().any(|it| it.contains(&scheduled_at));
        let is_undisturbed = || {
            let interval = scheduled_at..scheduled_at + latency;
            self.timeline.classify_interval(&cells, None, &interval) != Period::Disturbed
        };
        for window in self.windows.iter_mut().filter(|window| is_during(&window.intervals)) {
            let [is_home_inside, is_data_inside] = cells.map(|cell| {
                window.region.is_none() || window.region == self.timeline.get_cell(cell).region
            });
            if is_home_inside {
                window.inside.add_sample(sample);
            } else if !is_data_inside && is_undisturbed() {
                window.elsewhere.add_sample(sample);
            }
        }
        if !self.fan_outs.is_empty() && is_undisturbed() {
            self.fan_out_results[usize::from(is_during(&self.fan_outs))].add_sample(sample);
        }
    }

    pub(super) fn merge(&mut self, mut other: Self) {
        for (results, other) in self.list_results().zip(other.list_results()) {
            results.merge(std::mem::take(other));
        }
    }

    pub(super) fn merge_parts(&mut self, parts: &Parts) -> Result<()> {
        self.list_results().try_for_each(|it| it.merge_parts(parts))
    }

    fn list_results(&mut self) -> impl Iterator<Item = &mut Results> {
        let results = self.windows.iter_mut().flat_map(|it| [&mut it.inside, &mut it.elsewhere]);
        results.chain(&mut self.fan_out_results)
    }

    pub(super) fn write_metrics(self, metrics: &mut Metrics) {
        for Window { prefix, intervals, inside, elsewhere, .. } in self.windows {
            let duration = intervals.iter().map(|it| it.end - it.start).sum();
            inside.write_metrics(&prefix, duration, metrics);
            elsewhere.write_metrics(&format!("{prefix}.elsewhere"), duration, metrics);
        }
        if self.fan_outs.is_empty() {
            return;
        }
        let [outside, during] = &self.fan_out_results;
        during.write_metrics("fan_outs", FAN_OUT_DURATION * self.fan_outs.len() as u32, metrics);
        for (name, outside, during) in [
            ("send", &outside.send, &during.send),
            ("local_send", &outside.local_send, &during.local_send),
        ] {
            let percentiles = outside.get_quantile_ms(0.99).zip(during.get_quantile_ms(0.99));
            let increase = percentiles.map(|(outside, during)| 100.0 * (during / outside - 1.0));
            metrics.set_value(format!("fan_outs.{name}.p99_increase_percent"), increase);
        }
    }
}

impl Results {
    fn add_sample(&mut self, &Sample { kind, latency, error, is_generator_stalled, .. }: &Sample) {
        use SampleKind::{FarSend, FeedPage, FeedRefresh, LocalSend, QueuedWrite, SignIn};
        if kind.is_main_operation() {
            self.offered_count += 1;
            self.goodput_count += u64::from(error.is_none() && latency <= GOODPUT_TIMEOUT);
            self.error_count += u64::from(error.is_some() && !is_generator_stalled);
        }
        match kind {
            QueuedWrite if error.is_some() => self.unstored_write_count += 1,
            QueuedWrite => self.queued_write.add_sample(latency),
            _ if error.is_some() || is_generator_stalled => {}
            LocalSend => {
                self.send.add_sample(latency);
                self.local_send.add_sample(latency);
            }
            FarSend => self.send.add_sample(latency),
            FeedPage | FeedRefresh => self.feed_load.add_sample(latency),
            SignIn => self.sign_in.add_sample(latency),
            _ => {}
        }
    }

    fn write_metrics(&self, prefix: &str, duration: Duration, metrics: &mut Metrics) {
        for (name, count) in [
            ("offered", self.offered_count),
            ("goodput", self.goodput_count),
            ("errors", self.error_count),
        ] {
            let rate = count as f64 / duration.as_secs_f64();
            metrics.set_value(format!("{prefix}.{name}_per_s"), rate);
        }
        metrics.set_value(format!("{prefix}.unstored_writes"), self.unstored_write_count as f64);
        for (name, distribution) in [
            ("send", &self.send),
            ("local_send", &self.local_send),
            ("feed_load", &self.feed_load),
            ("sign_in", &self.sign_in),
            ("queued_write", &self.queued_write),
        ] {
            metrics.set_distribution(&format!("{prefix}.{name}"), distribution);
        }
    }
}
