//! Limits checkpoint encoding to a rate, and to a short time per turn of the event loop.

use std::time::Duration;

use zimra_protocol::MonotonicTime;

/// How much unused time may accumulate. It absorbs timers that fire late.
const MAX_BURST: Duration = Duration::from_millis(4);

/// The least cost of a part, which bounds the number of tiny checkpoints per turn.
const MIN_COST_BYTES: u64 = 512;

#[derive(Clone)]
pub(crate) struct Pacer {
    bytes_per_second: u64,
    max_turn_bytes: u64,
    ready_at: MonotonicTime,
    turn_bytes: u64,
}

impl Pacer {
    pub(crate) fn new(bytes_per_second: u64, max_turn_bytes: u64) -> Self {
        Self {
            bytes_per_second: bytes_per_second.max(1),
            max_turn_bytes: max_turn_bytes.max(1),
            ready_at: MonotonicTime(0),
            turn_bytes: 0,
        }
    }

    /// Returns how many bytes the rate allows in `duration`.
    pub(crate) fn count_bytes_in(&self, duration: Duration) -> u64 {
        (self.bytes_per_second as f64 * duration.as_secs_f64()) as u64
    }

    pub(crate) fn begin_turn(&mut self) {
        self.turn_bytes = 0;
    }

    /// Returns when enough time has accumulated to be worth a wake-up.
    pub(crate) fn get_wake_time(&self) -> MonotonicTime {
        self.ready_at + MAX_BURST / 4
    }

    pub(crate) fn is_ready(&self, now: MonotonicTime) -> bool {
        self.ready_at <= now && self.turn_bytes < self.max_turn_bytes
    }

    pub(crate) fn consume(&mut self, now: MonotonicTime, size_bytes: u64) {
        let cost_bytes = size_bytes.max(MIN_COST_BYTES);
        self.turn_bytes += cost_bytes;
        self.ready_at = self.ready_at.max(now - MAX_BURST)
            + Duration::from_micros(cost_bytes * 1_000_000 / self.bytes_per_second);
    }
}
