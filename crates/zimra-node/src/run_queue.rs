//! [`RunQueueMonitor`]: how long the calling thread waits for a core, per millisecond of work.
//!
//! Unlike a late timer, this wait has only one cause: the machine is short of CPU time.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use zimra_protocol::MonotonicTime;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// The time constant of the moving average.
const AVERAGING_TIME: Duration = Duration::from_secs(1);
/// A thread counts as running for at least this share of the time, so that one wait proves little.
const MIN_RUNNING_SHARE: f64 = 0.02;

pub(crate) struct RunQueueMonitor {
    /// `None` if the kernel keeps no scheduler statistics.
    statistics: Option<File>,
    sampled_at: MonotonicTime,
    run_time: Duration,
    wait_time: Duration,
    average_delay: Duration,
}

impl RunQueueMonitor {
    pub(crate) fn new() -> Self {
        Self {
            statistics: File::open("/proc/thread-self/schedstat").ok(),
            sampled_at: MonotonicTime(0),
            run_time: Duration::ZERO,
            wait_time: Duration::ZERO,
            average_delay: Duration::ZERO,
        }
    }

    /// Returns the moving average of the delay, at most once per `SAMPLE_INTERVAL`.
    pub(crate) fn poll_delay(&mut self, now: MonotonicTime) -> Option<Duration> {
        if now - self.sampled_at < SAMPLE_INTERVAL {
            return None;
        }
        let mut buffer = [0; 64];
        let length = self.statistics.as_ref()?.read_at(&mut buffer, 0).ok()?;
        self.add_sample(now, str::from_utf8(&buffer[..length]).ok()?)
    }

    /// `line` starts with the thread's total running time and waiting time, in nanoseconds.
    fn add_sample(&mut self, now: MonotonicTime, line: &str) -> Option<Duration> {
        let mut times = line.split(' ').map_while(|it| it.parse().ok()).map(Duration::from_nanos);
        let (run_time, wait_time, elapsed) = (times.next()?, times.next()?, now - self.sampled_at);
        let work = run_time.saturating_sub(self.run_time).max(elapsed.mul_f64(MIN_RUNNING_SHARE));
        let delay = wait_time.saturating_sub(self.wait_time).div_f64(work.as_secs_f64() * 1e3);
        let weight = elapsed.div_duration_f64(AVERAGING_TIME).min(1.0);
        self.average_delay = self.average_delay.mul_f64(1.0 - weight) + delay.mul_f64(weight);
        (self.sampled_at, self.run_time, self.wait_time) = (now, run_time, wait_time);
        Some(self.average_delay)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_is_the_moving_average_of_the_wait_per_millisecond_of_work() {
        let mut monitor = RunQueueMonitor::new();
        for (time_ms, line, expected_ms) in [
            (1000, "7 0 10\n", 0),
            (1250, "10000007 200000000 15\n", 5),
            (9000, "10000008 355000000 16\n", 1),
        ] {
            let delay = monitor.add_sample(MonotonicTime(time_ms * 1000), line);
            assert_eq!(delay, Some(Duration::from_millis(expected_ms)));
        }
    }
}
