//! [`Timeline`]: what the measured sessions and the machines did in each second of a run.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::ops::Range;
use std::time::Duration;

use zimra_protocol::{ErrorCode, Timestamp};

use super::plan::LOAD_START;
use crate::cluster::Usage;

/// A later success is no goodput.
const MAX_USEFUL_LATENCY: Duration = Duration::from_secs(2);
/// The title of each column of the cores' counters, and the counter's name.
const COUNTER_COLUMNS: [(&str, &str); 6] = [
    ("elections", "elections_total"),
    ("handoffs", "handoffs_total"),
    ("refusals", "overload_refusals_total"),
    ("calls", "received_calls_total"),
    ("resends", "resent_calls_total"),
    ("fetches", "post_fetches_total"),
];

/// One request, with all its attempts.
pub(super) struct Sample {
    pub(super) start: Timestamp,
    pub(super) end: Timestamp,
    pub(super) is_write: bool,
    pub(super) error: Option<ErrorCode>,
    pub(super) retry_count: u32,
}

#[derive(Default)]
pub(super) struct Timeline {
    /// By the second of their start.
    samples: Vec<Vec<Sample>>,
    /// The useful answers that arrived in each second.
    goodputs: Vec<usize>,
    /// At the start of each second, and at the end of the last one.
    pub(super) usages: Vec<Usage>,
    core_count: usize,
}

impl Timeline {
    pub(super) fn new(core_count: usize) -> Self {
        Self { core_count, ..Self::default() }
    }

    pub(super) fn add_sample(&mut self, sample: Sample) {
        if sample.error.is_none()
            && sample.end - sample.start <= MAX_USEFUL_LATENCY
            && let Some(goodput) = find_entry(&mut self.goodputs, sample.end)
        {
            *goodput += 1;
        }
        if let Some(samples) = find_entry(&mut self.samples, sample.start) {
            samples.push(sample);
        }
    }

    pub(super) fn count_seconds(&self) -> usize {
        self.usages.len().saturating_sub(1)
    }

    /// Lists the finished requests that started in `seconds`.
    pub(super) fn list_samples(&self, seconds: Range<usize>) -> impl Iterator<Item = &Sample> {
        self.samples.iter().take(seconds.end).skip(seconds.start).flatten()
    }

    /// Returns the mean rate of useful answers in `seconds`.
    pub(super) fn get_goodput(&self, seconds: Range<usize>) -> f64 {
        let goodputs = self.goodputs.iter().take(seconds.end).skip(seconds.start);
        goodputs.sum::<usize>() as f64 / seconds.len() as f64
    }

    /// Returns the latency at `quantile` of the requests that started in `seconds`, failed or not.
    pub(super) fn get_latency(&self, seconds: Range<usize>, quantile: f64) -> Duration {
        let mut latencies = Vec::from_iter(self.list_samples(seconds).map(|it| it.end - it.start));
        latencies.sort_unstable();
        latencies.get((latencies.len() as f64 * quantile) as usize).copied().unwrap_or_default()
    }

    /// Returns the increase of the cores' counter `name` in `seconds`, if there is such a counter.
    pub(super) fn find_increase(&self, name: &str, seconds: Range<usize>) -> Option<u64> {
        let find_value = |second: usize| self.usages.get(second)?.counters.get(name);
        Some(find_value(seconds.end)? - find_value(seconds.start)?)
    }

    pub(super) fn format_table(&self, further_counters: &[String]) -> String {
        let further_columns = further_counters.iter().map(|name| (name.as_str(), name.as_str()));
        let columns = Vec::from_iter(COUNTER_COLUMNS.into_iter().chain(further_columns));
        let mut table =
            "second offered goodput p50_ms p99_ms retries worker% host% failed_writes".to_owned();
        columns.iter().for_each(|(title, _)| _ = write!(table, " {title}"));
        table.push_str(" errors");
        for second in 0..self.count_seconds() {
            let seconds = || second..second + 1;
            let (worker_percent, host_percent) = self.get_highest_cpu_percents(second);
            _ = write!(
                table,
                "\n{second:6} {:7} {:7.0} {:6} {:6} {:7} {worker_percent:7.0} {host_percent:5.0} {:13}",
                self.list_samples(seconds()).count(),
                self.get_goodput(seconds()),
                self.get_latency(seconds(), 0.5).as_millis(),
                self.get_latency(seconds(), 0.99).as_millis(),
                self.list_samples(seconds()).map(|sample| sample.retry_count).sum::<u32>(),
                self.count_failed_writes(seconds()),
            );
            for (title, name) in &columns {
                let increase = self.find_increase(name, seconds());
                let text = increase.map_or("-".into(), |count| count.to_string());
                _ = write!(table, " {text:>0$}", title.len());
            }
            for (code, count) in self.count_errors(seconds()) {
                _ = write!(table, " {code}={count}");
            }
        }
        table
    }

    pub(super) fn count_failed_writes(&self, seconds: Range<usize>) -> usize {
        self.list_samples(seconds).filter(|it| it.is_write && it.error.is_some()).count()
    }

    /// Counts the failed requests that started in `seconds`, by code.
    pub(super) fn count_errors(&self, seconds: Range<usize>) -> BTreeMap<String, usize> {
        let mut counts = BTreeMap::new();
        for code in self.list_samples(seconds).filter_map(|sample| sample.error) {
            *counts.entry(format!("{code:?}")).or_default() += 1;
        }
        counts
    }

    /// Returns the use of the busiest worker's thread, and of the busiest host's cores.
    fn get_highest_cpu_percents(&self, second: usize) -> (f64, f64) {
        let (before, after) = (&self.usages[second], &self.usages[second + 1]);
        let worker_times = after.worker_times.iter().map(|(address, time)| {
            *time - before.worker_times.get(address).copied().unwrap_or_default()
        });
        let host_times = after.host_times.iter().zip(&before.host_times).map(|(a, b)| *a - *b);
        let to_percent = |time: Option<Duration>| 100.0 * time.unwrap_or_default().as_secs_f64();
        (to_percent(worker_times.max()), to_percent(host_times.max()) / self.core_count as f64)
    }
}

/// Returns the element for the second of `time`, unless that precedes the load.
fn find_entry<T: Default>(entries: &mut Vec<T>, time: Timestamp) -> Option<&mut T> {
    let second = (time.0.checked_sub(LOAD_START.0)? / 1_000_000) as usize;
    if entries.len() <= second {
        entries.resize_with(second + 1, T::default);
    }
    entries.get_mut(second)
}
