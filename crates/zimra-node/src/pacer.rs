//! [`Pacer`]: limits how often a busy thread polls its sockets.
//!
//! A wake-up, a log sync and a frame to a follower each cost more than the request that causes
//! them. A thread that polls once per interval shares them among all requests of that interval.

use std::time::Duration;

use zimra_core::Slowdown;
use zimra_protocol::MonotonicTime;
use zimra_transport::round_up_to_tick;

/// The polls that a quiet thread may make without a pause. One write needs about half as many.
const BURST_POLL_COUNT: u32 = 16;

/// A token bucket that gains one poll per `interval`.
pub(crate) struct Pacer {
    interval: Duration,
    pub(crate) slowdown: Slowdown,
    next_poll_at: MonotonicTime,
}

impl Pacer {
    pub(crate) fn new(interval: Duration) -> Self {
        Self { interval, slowdown: Slowdown::default(), next_poll_at: MonotonicTime(0) }
    }

    /// Returns how long the next poll must wait.
    pub(crate) fn get_pause(&self, now: MonotonicTime) -> Duration {
        if self.next_poll_at <= now {
            Duration::ZERO
        } else {
            round_up_to_tick(self.next_poll_at) - now
        }
    }

    pub(crate) fn record_poll(&mut self, now: MonotonicTime) {
        let interval = self.slowdown.stretch_interval(self.interval);
        self.next_poll_at = self.next_poll_at.max(now - BURST_POLL_COUNT * interval) + interval;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the pause before each of 100 polls that become due `gap_ms` after the last.
    fn list_pauses_ms(interval_ms: u64, gap_ms: u64) -> Vec<u128> {
        let mut pacer = Pacer::new(Duration::from_millis(interval_ms));
        let mut now = MonotonicTime(1_000_000);
        let run_poll = |_| {
            now = now + Duration::from_millis(gap_ms);
            let pause = pacer.get_pause(now);
            now = now + pause;
            pacer.record_poll(now);
            pause.as_millis()
        };
        (0..100).map(run_poll).collect()
    }

    #[test]
    fn quiet_thread_and_zero_interval_never_pause() {
        assert_eq!(list_pauses_ms(4, 5), [0; 100]);
        assert_eq!(list_pauses_ms(0, 0), [0; 100]);
    }

    #[test]
    fn busy_thread_polls_once_per_interval_after_its_burst() {
        let pauses_ms = list_pauses_ms(4, 1);
        assert_eq!(pauses_ms[..16], [0; 16]);
        assert_eq!(pauses_ms[50..], [3; 50]);
    }
}
