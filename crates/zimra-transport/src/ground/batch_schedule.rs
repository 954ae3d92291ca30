//! [`BatchSchedule`]: keeps the writes of a connection apart, so that frames share packets.

use std::time::Duration;

use tokio::time::Instant;

/// A longer interval could overflow an [`Instant`].
const MAX_INTERVAL: Duration = Duration::from_secs(u32::MAX as u64);

#[derive(Default)]
pub(super) struct BatchSchedule {
    interval: Duration,
    last_departure: Option<Instant>,
}

impl BatchSchedule {
    pub(super) fn new(interval: Duration) -> Self {
        Self { interval: interval.min(MAX_INTERVAL), last_departure: None }
    }

    /// Returns when a frame that is queued at `now` leaves, or `None` if the interval is zero.
    pub(super) fn schedule_departure(&mut self, now: Instant) -> Option<Instant> {
        self.last_departure = match self.last_departure {
            _ if self.interval.is_zero() => None,
            Some(departure) if now <= departure => Some(departure),
            Some(departure) => Some(now.max(departure + self.interval)),
            None => Some(now),
        };
        self.last_departure
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn longest_interval_does_not_overflow() {
        let (mut schedule, now) = (BatchSchedule::new(Duration::MAX), Instant::now());
        let first = schedule.schedule_departure(now);
        assert!(schedule.schedule_departure(now + Duration::from_secs(1)) > first);
    }

    #[test]
    fn frame_waits_only_within_the_interval_after_a_batch() {
        let origin = Instant::now();
        let get_time = |time_ms| origin + Duration::from_millis(time_ms);
        let mut schedule = BatchSchedule::new(Duration::from_millis(5));
        for (queued_ms, expected_ms) in [(0, 0), (1, 5), (4, 5), (6, 10), (17, 17)] {
            let departure = schedule.schedule_departure(get_time(queued_ms));
            assert_eq!(departure, Some(get_time(expected_ms)), "queued at {queued_ms} ms");
        }
    }
}
