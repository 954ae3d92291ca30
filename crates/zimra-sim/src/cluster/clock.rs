//! [`MonotonicClock`]: the clock of one process, which runs fast or slow.

use std::time::Duration;

use zimra_protocol::{MonotonicTime, Timestamp};

use crate::random::Random;

const MILLION: u64 = 1_000_000;

pub(super) struct MonotonicClock {
    started_at: Timestamp,
    first_reading: MonotonicTime,
    /// The microseconds that the clock counts in one true second.
    rate: u64,
}

impl MonotonicClock {
    pub(super) fn new(random: &Random, now: Timestamp, max_drift_ppm: u64) -> Self {
        Self {
            started_at: now,
            first_reading: MonotonicTime(random.choose_item(&[0, random.draw_number(0..1 << 40)])),
            rate: random.draw_number(MILLION - max_drift_ppm..=MILLION + max_drift_ppm),
        }
    }

    pub(super) fn read_time(&self, now: Timestamp) -> MonotonicTime {
        let true_us = now.0.saturating_sub(self.started_at.0);
        MonotonicTime(self.first_reading.0 + true_us * self.rate / MILLION)
    }

    pub(super) fn stop_until(&mut self, now: Timestamp, end: Timestamp) {
        self.first_reading = self.read_time(now);
        self.started_at = self.started_at.max(end);
    }

    /// Returns the first true time at which the clock shows at least `reading`.
    pub(super) fn to_true_time(&self, reading: MonotonicTime) -> Timestamp {
        let elapsed_us = reading.0.saturating_sub(self.first_reading.0);
        let true_us = elapsed_us.saturating_mul(MILLION).div_ceil(self.rate);
        self.started_at + Duration::from_micros(true_us)
    }
}
