//! [`StallMeter`]: finds the intervals in which a hypervisor, a signal or other programs kept the
//! generator from running. A generator that is late by its own work has no stall.

use std::ops::Range;
use std::time::Duration;

use zimra_protocol::Timestamp;

/// The interval between two samples of a generator that has a core.
pub(super) const SAMPLE_INTERVAL: Duration = Duration::from_millis(5);
/// A shorter gap between two samples can be the timer's imprecision.
const MIN_STALL: Duration = Duration::from_millis(25);

#[derive(Default)]
pub(super) struct StallMeter {
    /// The time and the CPU time of the last sample.
    last_sample: Option<(Timestamp, Duration)>,
}

impl StallMeter {
    pub(super) fn is_sample_due(&self, now: Timestamp) -> bool {
        self.last_sample.is_none_or(|(time, _)| now - time >= SAMPLE_INTERVAL)
    }

    /// Returns the gap since the last sample, if the process was without a core for most of it.
    pub(super) fn add_sample(
        &mut self,
        now: Timestamp,
        cpu_time: Duration,
    ) -> Option<Range<Timestamp>> {
        let (start, start_cpu_time) = self.last_sample.replace((now, cpu_time))?;
        let gap = now - start;
        (gap >= MIN_STALL && 2 * (cpu_time - start_cpu_time) < gap).then_some(start..now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_gap_without_cpu_time_is_a_stall() {
        let (mut meter, get_time) = (StallMeter::default(), |ms: u64| Timestamp(ms * 1000));
        let mut add_sample =
            |ms, cpu_ms| meter.add_sample(get_time(ms), Duration::from_millis(cpu_ms));
        assert_eq!(add_sample(1000, 0), None);
        assert_eq!(add_sample(1006, 0), None);
        assert_eq!(add_sample(2006, 900), None);
        assert_eq!(add_sample(3006, 1000), Some(get_time(2006)..get_time(3006)));
    }
}
