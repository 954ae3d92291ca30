//! [`Utilization`]: decides from a thread's CPU time whether it is to split or to merge.
//!
//! Wall time would not do: on a saturated machine every thread would split, and so cost more.
//! Stolen time counts as not having passed, because a thread could not have used it.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use zimra_protocol::MonotonicTime;

/// Above this share of a core, requests begin to wait for each other.
const MAX_UTILIZATION: f64 = 0.6;
/// The CPU time above that share for which a thread is busy. At full load it takes 12.5 ms.
const MAX_EXCESS_CPU_TIME: Duration = Duration::from_millis(5);
/// A thread is light if its mean utilization over this long is low.
const MERGE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Load {
    /// So low that the merged thread is not busy, even if all others merge too.
    Light,
    Medium,
    Busy,
}

#[derive(Clone, Copy)]
pub(super) struct Sample {
    time: MonotonicTime,
    cpu_time: Duration,
}

impl Sample {
    /// Reads the CPU time of the calling thread.
    pub(super) fn read_thread(time: MonotonicTime) -> Self {
        let cpu_time = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime));
        Self { time, cpu_time: cpu_time.expect("a thread's CPU time is not negative") }
    }

    /// Returns the CPU time since `earlier`, and the part of it that a thread may use.
    fn measure_since(self, earlier: Self, stolen_share: f32) -> (Duration, Duration) {
        let max_share = MAX_UTILIZATION * f64::from(1.0 - stolen_share).max(0.0);
        (self.cpu_time - earlier.cpu_time, (self.time - earlier.time).mul_f64(max_share))
    }
}

pub(super) struct Utilization {
    merged_share: f64,
    last_sample: Sample,
    interval_start: Sample,
    excess_cpu_time: Duration,
}

impl Utilization {
    /// `merged_share` is this thread's share of the components that can merge into one thread.
    pub(super) fn new(merged_share: f64, start: Sample) -> Self {
        let excess_cpu_time = Duration::ZERO;
        Self { merged_share, last_sample: start, interval_start: start, excess_cpu_time }
    }

    /// Returns when a sample can next show a light load.
    pub(super) fn poll_timeout(&self) -> MonotonicTime {
        self.interval_start.time + MERGE_INTERVAL
    }

    /// Returns whether a sample at `now` could show a change. Reading one is a system call.
    pub(super) fn is_sample_due(&self, now: MonotonicTime) -> bool {
        let max_growth = (now - self.last_sample.time).mul_f64(1.0 - MAX_UTILIZATION);
        self.excess_cpu_time + max_growth > MAX_EXCESS_CPU_TIME || self.poll_timeout() <= now
    }

    /// `stolen_share` is the share of recent time that was stolen from the thread.
    pub(super) fn record_sample(&mut self, sample: Sample, stolen_share: f32) -> Load {
        let (used, allowed) = sample.measure_since(self.last_sample, stolen_share);
        self.last_sample = sample;
        self.excess_cpu_time = (self.excess_cpu_time + used).saturating_sub(allowed);
        if self.excess_cpu_time > MAX_EXCESS_CPU_TIME {
            return Load::Busy;
        }
        if sample.time < self.poll_timeout() {
            return Load::Medium;
        }
        let (used, allowed) = sample.measure_since(self.interval_start, stolen_share);
        self.interval_start = sample;
        if used < allowed.mul_f64(self.merged_share) { Load::Light } else { Load::Medium }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the first load that is not medium, and its time in ms, within 10 s of `percent` load.
    fn find_first_change(percent: u64) -> Option<(Load, u64)> {
        find_first_change_with_steal(percent, 0.0)
    }

    fn find_first_change_with_steal(percent: u64, stolen_share: f32) -> Option<(Load, u64)> {
        let create_sample = |time_ms| Sample {
            time: MonotonicTime(time_ms * 1000),
            cpu_time: Duration::from_micros(time_ms * percent * 10),
        };
        let mut utilization = Utilization::new(0.2, create_sample(0));
        (1..10_000).find_map(|time_ms| {
            let sample =
                Some(create_sample(time_ms)).filter(|it| utilization.is_sample_due(it.time))?;
            Some((utilization.record_sample(sample, stolen_share), time_ms))
                .filter(|it| it.0 != Load::Medium)
        })
    }

    #[test]
    fn thread_splits_within_milliseconds_and_merges_only_if_the_merged_thread_is_not_busy() {
        assert_eq!(find_first_change(100), Some((Load::Busy, 13)));
        assert_eq!(find_first_change(63), Some((Load::Busy, 167)));
        assert_eq!(find_first_change(59), None);
        assert_eq!(find_first_change(13), None);
        assert_eq!(find_first_change(11), Some((Load::Light, 1000)));
    }

    #[test]
    fn thread_that_uses_all_time_that_is_not_stolen_splits() {
        assert_eq!(find_first_change_with_steal(58, 0.4).map(|it| it.0), Some(Load::Busy));
        assert_eq!(find_first_change_with_steal(30, 0.4), None);
    }
}
