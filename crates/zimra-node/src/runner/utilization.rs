//! [`Utilization`]: derives a thread's load from its CPU time.
//!
//! Stolen time counts as not having passed, because a thread could not have used it. So does the wait for
//! a core, up to a bound: all runnable threads get the same share, so a busy satellite needs several.
//! Without that bound every thread of a saturated machine would split, and so leave less to the others.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use zimra_core::Slowdown;
use zimra_protocol::MonotonicTime;

/// Above this share of a core, requests begin to wait for each other.
pub(super) const MAX_UTILIZATION: f64 = 0.6;
/// The CPU time above that share for which a thread is busy. At full load it takes 12.5 ms.
const MAX_EXCESS_CPU_TIME: Duration = Duration::from_millis(5);
/// The greatest slowdown that counts. A thread that splits therefore uses at least 15% of a core.
const MAX_COUNTED_SLOWDOWN: f32 = 4.0;
/// A thread merges by its mean load over this long.
const MERGE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Load {
    /// Of the last interval, as a share of the CPU time that a thread may use.
    Mean(f64),
    Busy,
}

/// What has lately limited a thread's CPU time.
#[derive(Clone, Copy)]
pub(super) struct Availability {
    stolen_share: f32,
    slowdown: f32,
}

impl Availability {
    pub(super) fn new(stolen_share: f32, slowdown: Slowdown) -> Self {
        Self { stolen_share, slowdown: slowdown.0.min(MAX_COUNTED_SLOWDOWN) }
    }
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
    fn measure_since(self, earlier: Self, availability: Availability) -> (Duration, Duration) {
        let Availability { stolen_share, slowdown } = availability;
        let max_share = MAX_UTILIZATION * f64::from((1.0 - stolen_share) / slowdown).max(0.0);
        (self.cpu_time - earlier.cpu_time, (self.time - earlier.time).mul_f64(max_share))
    }
}

pub(super) struct Utilization {
    last_sample: Sample,
    interval_start: Sample,
    excess_cpu_time: Duration,
}

impl Utilization {
    pub(super) fn new(start: Sample) -> Self {
        Self { last_sample: start, interval_start: start, excess_cpu_time: Duration::ZERO }
    }

    /// Returns when a sample can next give a mean load.
    pub(super) fn poll_timeout(&self) -> MonotonicTime {
        self.interval_start.time + MERGE_INTERVAL
    }

    /// Returns whether a sample at `now` could show a change. Reading one is a system call.
    pub(super) fn is_sample_due(&self, now: MonotonicTime) -> bool {
        let max_growth = (now - self.last_sample.time).mul_f64(1.0 - MAX_UTILIZATION);
        self.excess_cpu_time + max_growth > MAX_EXCESS_CPU_TIME || self.poll_timeout() <= now
    }

    pub(super) fn record_sample(
        &mut self,
        sample: Sample,
        availability: Availability,
    ) -> Option<Load> {
        let (used, allowed) = sample.measure_since(self.last_sample, availability);
        self.last_sample = sample;
        self.excess_cpu_time = (self.excess_cpu_time + used).saturating_sub(allowed);
        // One long turn would otherwise split a light thread.
        if self.excess_cpu_time > MAX_EXCESS_CPU_TIME.mul_f32(availability.slowdown) {
            return Some(Load::Busy);
        }
        if sample.time < self.poll_timeout() {
            return None;
        }
        let (used, allowed) = sample.measure_since(self.interval_start, availability);
        self.interval_start = sample;
        Some(Load::Mean(used.div_duration_f64(allowed).min(1.0)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the first load, and its time in ms, at `percent` load.
    fn find_first_change(percent: u64) -> Option<(Load, u64)> {
        find_first_change_with_steal(percent, 0.0)
    }

    fn find_first_change_with_steal(percent: u64, stolen_share: f32) -> Option<(Load, u64)> {
        find_first_change_with(percent, Availability::new(stolen_share, Slowdown::default()))
    }

    fn find_first_change_with(percent: u64, availability: Availability) -> Option<(Load, u64)> {
        let create_sample = |time_ms| Sample {
            time: MonotonicTime(time_ms * 1000),
            cpu_time: Duration::from_micros(time_ms * percent * 10),
        };
        let mut utilization = Utilization::new(create_sample(0));
        (1..10_000).find_map(|time_ms| {
            let sample =
                Some(create_sample(time_ms)).filter(|it| utilization.is_sample_due(it.time))?;
            Some((utilization.record_sample(sample, availability)?, time_ms))
        })
    }

    #[test]
    fn thread_splits_within_milliseconds_and_else_has_a_mean_load_after_a_second() {
        assert_eq!(find_first_change(100), Some((Load::Busy, 13)));
        assert_eq!(find_first_change(63), Some((Load::Busy, 167)));
        assert_eq!(find_first_change(59), Some((Load::Mean(59.0 / 60.0), 1000)));
        assert_eq!(find_first_change(15), Some((Load::Mean(0.25), 1000)));
    }

    #[test]
    fn thread_that_uses_its_whole_share_of_a_core_splits_unless_that_share_is_small() {
        let is_busy = [(50, 2.0), (25, 4.0), (10, 10.0), (2, 50.0)].map(|(percent, slowdown)| {
            let change =
                find_first_change_with(percent, Availability::new(0.0, Slowdown(slowdown)));
            matches!(change, Some((Load::Busy, _)))
        });
        assert_eq!(is_busy, [true, true, false, false]);
    }

    #[test]
    fn thread_that_uses_all_time_that_is_not_stolen_splits() {
        assert_eq!(find_first_change_with_steal(58, 0.4).map(|it| it.0), Some(Load::Busy));
        assert_eq!(find_first_change_with_steal(15, 0.5), Some((Load::Mean(0.5), 1000)));
    }
}
