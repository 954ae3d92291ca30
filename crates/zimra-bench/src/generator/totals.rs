//! A generator's running totals, and the lines of progress that show them.
//!
//! They are all that remains of a run that ends without a report.

use std::cell::RefCell;

use serde::{Deserialize, Serialize};
use zimra_protocol::Histogram;

use crate::samples::{Sample, SampleKind};

/// The phases of a generator, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Phase {
    SessionStart,
    Load,
    ReadBack,
    SettledReads,
}

const PHASE_NAMES: [(Phase, &str); 4] = [
    (Phase::SessionStart, "session start"),
    (Phase::Load, "load"),
    (Phase::ReadBack, "read-back"),
    (Phase::SettledReads, "settled reads"),
];

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Progress {
    pub(super) finished_phase: Option<Phase>,
    request_count: u64,
    error_count: u64,
    local_sends: Histogram,
    feed_loads: Histogram,
}

impl Progress {
    pub(super) fn count_request(&mut self, has_failed: bool) {
        self.request_count += 1;
        self.error_count += u64::from(has_failed);
    }

    pub(super) fn add_sample(&mut self, sample: &Sample) {
        match sample.kind {
            _ if sample.error.is_some() => {}
            SampleKind::LocalSend => self.local_sends.add_sample(sample.latency),
            SampleKind::FeedPage | SampleKind::FeedRefresh => {
                self.feed_loads.add_sample(sample.latency);
            }
            _ => {}
        }
    }

    /// Adds up the totals of `generators`. A phase has finished when it has on all of them.
    pub(super) fn sum_generators(generators: &[RefCell<Self>]) -> Self {
        let finished_phase = generators.iter().map(|it| it.borrow().finished_phase).min().flatten();
        let mut sum = Self { finished_phase, ..Self::default() };
        for generator in generators.iter().map(RefCell::borrow) {
            sum.request_count += generator.request_count;
            sum.error_count += generator.error_count;
            sum.local_sends.add_histogram(&generator.local_sends);
            sum.feed_loads.add_histogram(&generator.feed_loads);
        }
        sum
    }

    /// Lists the names of the phases that have finished since `previous`.
    pub(super) fn list_finished_phases(&self, previous: Option<Phase>) -> Vec<&'static str> {
        let is_new = |phase| previous < Some(phase) && Some(phase) <= self.finished_phase;
        PHASE_NAMES.iter().filter(|(phase, _)| is_new(*phase)).map(|(_, name)| *name).collect()
    }

    /// Describes the `interval_s` since `previous`. The errors are those of the whole run.
    pub(super) fn format_increase(&self, previous: &Self, interval_s: u64) -> String {
        let rate = (self.request_count - previous.request_count) / interval_s;
        let mut text = format!("{rate} requests/s, {} errors", self.error_count);
        for (name, earlier, later) in [
            ("local send", &previous.local_sends, &self.local_sends),
            ("feed load", &previous.feed_loads, &self.feed_loads),
        ] {
            let mut increase = Histogram::default();
            increase.add_increase(earlier, later);
            if let [Some(p50), Some(p99)] = [50, 99].map(|it| find_percentile_ms(&increase, it)) {
                text += &format!(", {name} p50 {p50} ms p99 {p99} ms");
            }
        }
        text
    }
}

fn find_percentile_ms(histogram: &Histogram, percent: u64) -> Option<u128> {
    let total_count: u64 = histogram.list_buckets().map(|(_, count)| count).sum();
    let mut cumulative_count = 0;
    histogram.list_buckets().find_map(|(bound, count)| {
        cumulative_count += count;
        (100 * cumulative_count >= percent * total_count).then_some(bound.as_millis())
    })
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn phase_finishes_with_the_last_generator() {
        let generators = [Phase::SettledReads, Phase::ReadBack]
            .map(|it| RefCell::new(Progress { finished_phase: Some(it), ..Progress::default() }));
        let sum = Progress::sum_generators(&generators);
        assert_eq!(sum.list_finished_phases(Some(Phase::SessionStart)), ["load", "read-back"]);
    }

    #[test]
    fn line_has_only_the_latencies_of_its_interval() {
        let mut previous = Progress::default();
        (0..1000).for_each(|_| previous.feed_loads.add_sample(Duration::from_secs(1)));
        let mut total = previous.clone();
        for latency_ms in [4, 4, 4, 32] {
            total.count_request(false);
            total.feed_loads.add_sample(Duration::from_millis(latency_ms));
        }
        let expected = "2 requests/s, 0 errors, feed load p50 4 ms p99 32 ms";
        assert_eq!(total.format_increase(&previous, 2), expected);
    }
}
