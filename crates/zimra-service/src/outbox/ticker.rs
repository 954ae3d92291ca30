//! [`Ticker`]: decides when a batch is flushed.

use std::cell::Cell;
use std::time::Duration;

use zimra_protocol::MonotonicTime;

use crate::Service;

/// The interval of the interactive class.
pub(super) const INTERACTIVE_INTERVAL: Duration = Duration::from_millis(50);
/// The interval of the bulk class, on the sender and on the receiver.
pub(crate) const BULK_INTERVAL: Duration = Duration::from_millis(400);

/// Ticks that are aligned on the wall clock, so that the batches of many workers share wake-ups and
/// log syncs. No timer runs unless a batch is waiting.
pub(super) struct Ticker {
    interval: Duration,
    phase: Duration,
    idle_from: Cell<MonotonicTime>,
}

impl Ticker {
    pub(super) fn new(interval: Duration, phase: Duration) -> Self {
        Self { interval, phase, idle_from: Cell::default() }
    }

    /// Waits for the next tick. After an idle interval there is little to batch, so it does not wait.
    pub(super) async fn wait_for_tick(&self, service: &Service) {
        let now = service.host.get_time();
        if now.monotonic < self.idle_from.get() {
            let elapsed_us = (now.wall - self.phase).0 % self.interval.as_micros() as u64;
            service.sleep_for(self.interval - Duration::from_micros(elapsed_us)).await;
        }
        self.idle_from.set(service.host.get_time().monotonic + self.interval);
    }
}
