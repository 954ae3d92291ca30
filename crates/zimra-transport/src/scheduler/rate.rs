//! [`RateEstimator`]: the window that a receiver asks for.
//!
//! It is twice the most bytes that have recently arrived within 200 ms. A full link spreads them evenly,
//! so its window takes 400 ms. Any other cause of delay, such as a round trip or a process
//! that has stalled at either end, delivers a whole window at once, and so doubles it. No latency is
//! measured, and silence lowers nothing until the estimate expires.

use std::time::Duration;

use zimra_protocol::MonotonicTime;
use zimra_protocol::limits::MAX_FRAME_BYTES;

const INTERVAL: Duration = Duration::from_millis(100);
/// A packet arrives at once on any link, so one is not counted.
const PACKET_BYTES: u32 = 1400;
const MAX_WINDOW_BYTES: u32 = 2 * MAX_FRAME_BYTES as u32;
/// A period ends after this many intervals with input. The last two periods count.
const ACTIVE_INTERVAL_COUNT: u8 = 10;
/// It also ends after this many intervals, which is 30 s.
const PERIOD_INTERVAL_COUNT: u32 = 300;

/// Measures the rate at which bytes arrive.
#[derive(Clone, Copy, Default)]
pub struct RateEstimator {
    /// Of the last input.
    interval_number: u32,
    /// Of that interval and the one before it, newest last.
    interval_bytes: [u32; 2],
    /// The greatest sum of those in each period, newest last.
    peak_bytes: [u32; 2],
    period_start: u32,
    active_interval_count: u8,
}

fn get_interval_number(now: MonotonicTime) -> u32 {
    (now.0 / INTERVAL.as_micros() as u64) as u32
}

impl RateEstimator {
    /// Records that `size_bytes` have arrived.
    pub fn record_bytes(&mut self, size_bytes: usize, now: MonotonicTime) {
        let number = get_interval_number(now);
        if number != self.interval_number {
            let is_adjacent = number.wrapping_sub(self.interval_number) == 1;
            self.interval_bytes = [if is_adjacent { self.interval_bytes[1] } else { 0 }, 0];
            self.interval_number = number;
            self.active_interval_count += 1;
            let period_count = self.count_elapsed_periods(number);
            if self.active_interval_count > ACTIVE_INTERVAL_COUNT || period_count > 0 {
                self.peak_bytes = [if period_count < 2 { self.peak_bytes[1] } else { 0 }, 0];
                (self.period_start, self.active_interval_count) = (number, 1);
            }
        }
        let [previous, current] = &mut self.interval_bytes;
        *current = current.saturating_add(size_bytes.try_into().unwrap_or(u32::MAX));
        self.peak_bytes[1] = self.peak_bytes[1].max(previous.saturating_add(*current));
    }

    /// Returns what arrives in 400 ms, or 0 if that is unknown.
    pub fn get_window_bytes(&self, now: MonotonicTime) -> u32 {
        let peak_bytes = match self.count_elapsed_periods(get_interval_number(now)) {
            0 => self.peak_bytes[0].max(self.peak_bytes[1]),
            1 => self.peak_bytes[1],
            _ => 0,
        };
        2 * peak_bytes.saturating_sub(PACKET_BYTES).min(MAX_WINDOW_BYTES / 2)
    }

    fn count_elapsed_periods(&self, interval_number: u32) -> u32 {
        interval_number.wrapping_sub(self.period_start) / PERIOD_INTERVAL_COUNT
    }
}
