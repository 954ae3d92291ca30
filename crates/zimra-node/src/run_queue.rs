//! [`RunQueueMonitor`]: how long the calling thread waits for a core.
//!
//! Unlike a late timer, this wait has only one cause: the machine is short of CPU time.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use zimra_protocol::MonotonicTime;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// The time constant of the moving average.
const AVERAGING_TIME: Duration = Duration::from_secs(1);
/// Fewer waits are averaged as if there were this many, so that a single one proves little.
const MIN_WAIT_COUNT: u64 = 4;

pub(crate) struct RunQueueMonitor {
    /// `None` if the kernel keeps no scheduler statistics.
    statistics: Option<File>,
    sampled_at: MonotonicTime,
    wait_time_ns: u64,
    wait_count: u64,
    average_delay: Duration,
}

impl RunQueueMonitor {
    pub(crate) fn new() -> Self {
        Self {
            statistics: File::open("/proc/thread-self/schedstat").ok(),
            sampled_at: MonotonicTime(0),
            wait_time_ns: 0,
            wait_count: 0,
            average_delay: Duration::ZERO,
        }
    }

    /// Returns the recent average of one wait, at most once per `SAMPLE_INTERVAL`.
    pub(crate) fn poll_delay(&mut self, now: MonotonicTime) -> Option<Duration> {
        if now - self.sampled_at < SAMPLE_INTERVAL {
            return None;
        }
        let mut buffer = [0; 64];
        let length = self.statistics.as_ref()?.read_at(&mut buffer, 0).ok()?;
        self.add_sample(now, str::from_utf8(&buffer[..length]).ok()?)
    }

    /// `line` has the thread's total running time, waiting time and number of waits.
    fn add_sample(&mut self, now: MonotonicTime, line: &str) -> Option<Duration> {
        let mut fields = line.split_whitespace().skip(1).map_while(|it| it.parse::<u64>().ok());
        let (wait_time_ns, wait_count) = (fields.next()?, fields.next()?);
        let new_wait_count = wait_count.saturating_sub(self.wait_count).max(MIN_WAIT_COUNT);
        let delay =
            Duration::from_nanos(wait_time_ns.saturating_sub(self.wait_time_ns) / new_wait_count);
        let weight = (now - self.sampled_at).div_duration_f64(AVERAGING_TIME).min(1.0);
        self.average_delay = self.average_delay.mul_f64(1.0 - weight) + delay.mul_f64(weight);
        (self.sampled_at, self.wait_time_ns, self.wait_count) = (now, wait_time_ns, wait_count);
        Some(self.average_delay)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_is_the_moving_average_of_the_waits_between_samples() {
        let mut monitor = RunQueueMonitor::new();
        for (time_ms, line, expected_ms) in
            [(1000, "7 0 10\n", 0), (1250, "8 200000000 15\n", 10), (9000, "9 208000000 16\n", 2)]
        {
            let delay = monitor.add_sample(MonotonicTime(time_ms * 1000), line);
            assert_eq!(delay, Some(Duration::from_millis(expected_ms)));
        }
    }
}
