//! [`Throttle`]: a process that is stopped for a part of every period, as by steal time.

use std::time::Duration;

use zimra_protocol::Timestamp;

const PERIOD_US: u64 = 100_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Throttle {
    /// The share of each period, from its start, in which the process does not run. Below 100.
    pub(crate) stopped_percent: u8,
}

impl Throttle {
    /// Returns when `cpu_time` of work that may begin at `start` is done, if the throttle lasts
    /// until `end`.
    pub(super) fn compute_finish_time(
        self,
        start: Timestamp,
        cpu_time: Duration,
        end: Timestamp,
    ) -> Timestamp {
        let stopped_us = PERIOD_US * u64::from(self.stopped_percent) / 100;
        let (mut time_us, mut remaining_us) = (start.0, cpu_time.as_micros() as u64);
        while time_us < end.0 {
            let period_start_us = time_us - time_us % PERIOD_US;
            let period_end_us = end.0.min(period_start_us + PERIOD_US);
            time_us = time_us.max(period_start_us + stopped_us).min(period_end_us);
            if time_us + remaining_us <= period_end_us {
                break;
            }
            remaining_us -= period_end_us - time_us;
            time_us = period_end_us;
        }
        Timestamp(time_us + remaining_us)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_proceeds_only_in_the_running_part_of_each_period() {
        let compute_finish_ms = |start_ms: u64, cpu_time_ms| {
            let (start, end) = (Timestamp(start_ms * 1000), Timestamp(250_000));
            let cpu_time = Duration::from_millis(cpu_time_ms);
            Throttle { stopped_percent: 85 }.compute_finish_time(start, cpu_time, end).0 / 1000
        };
        assert_eq!(compute_finish_ms(10, 0), 85);
        assert_eq!(compute_finish_ms(90, 5), 95);
        assert_eq!(compute_finish_ms(90, 20), 195);
        assert_eq!(compute_finish_ms(90, 40), 265);
        assert_eq!(compute_finish_ms(300, 40), 340);
    }
}
