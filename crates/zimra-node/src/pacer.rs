//! [`Pacer`]: limits how often a busy thread polls its sockets.
//!
//! A wake-up, a log sync and a frame to a follower each cost more than the request that causes
//! them. A thread that polls once per interval shares them among all requests of that interval.
//!
//! Requests have a longer interval, of about a round trip to the follower. So those of all workers
//! share one exchange with it, and its response wakes the thread for the next ones.
//!
//! Messages and timers still start a turn at once. On a saturated machine they do not: a thread that has
//! finished its work sleeps for its turn interval, and so leaves the run queue to those that have not.

use std::ops::Range;
use std::time::Duration;

use zimra_core::Slowdown;
use zimra_protocol::MonotonicTime;
use zimra_transport::round_up_to_tick;

/// The polls that a quiet thread may make without a pause. One write needs about half as many.
const BURST_POLL_COUNT: u32 = 16;
/// The part of the request interval after which a thread that wakes anyway polls its terminals.
const EARLIEST_REQUEST_PERCENT: u32 = 80;

/// A token bucket that gains one poll per `interval`, and an interval between polls of terminals.
pub(crate) struct Pacer {
    interval: Duration,
    pub(crate) slowdown: Slowdown,
    next_poll_at: MonotonicTime,
    last_poll_at: MonotonicTime,
    request_interval: Duration,
    /// The time of the last poll of the terminals, if it had input.
    last_input_at: Option<MonotonicTime>,
}

impl Pacer {
    pub(crate) fn new(interval: Duration, request_interval: Duration) -> Self {
        let (slowdown, next_poll_at, last_poll_at, last_input_at) = Default::default();
        Self { interval, slowdown, next_poll_at, last_poll_at, request_interval, last_input_at }
    }

    /// Returns when the next poll is allowed, if that is after `now`.
    pub(crate) fn get_pause_end(&self, now: MonotonicTime) -> Option<MonotonicTime> {
        (now < self.next_poll_at).then(|| round_up_to_tick(self.next_poll_at))
    }

    /// Returns the earliest time of the next turn, if the machine is saturated.
    pub(crate) fn get_sleep_end(&self) -> Option<MonotonicTime> {
        Some(self.last_poll_at + self.slowdown.get_turn_interval(self.interval)?)
    }

    /// Returns whether the thread polls less often than configured, because CPU time is short.
    pub(crate) fn is_stretched(&self) -> bool {
        self.slowdown.stretch_interval(self.interval) > self.interval
    }

    /// A poll before the end of a pause does not prolong the next one.
    pub(crate) fn record_poll(&mut self, now: MonotonicTime) {
        let interval = self.slowdown.stretch_interval(self.interval);
        self.last_poll_at = now;
        self.next_poll_at =
            self.next_poll_at.clamp(now - BURST_POLL_COUNT * interval, now) + interval;
    }

    /// Returns the times from which the terminals may and must be polled again, unless the last poll
    /// had no input.
    pub(crate) fn get_terminal_window(&self) -> Option<Range<MonotonicTime>> {
        let start = self.last_input_at?;
        let interval = self.slowdown.stretch_interval(self.interval).max(self.request_interval);
        Some(start + interval * EARLIEST_REQUEST_PERCENT / 100..start + interval)
    }

    pub(crate) fn record_terminal_poll(&mut self, now: MonotonicTime, has_input: bool) {
        self.last_input_at = (has_input && !self.request_interval.is_zero()).then_some(now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the pause before each of 100 polls that become due `gap_ms` after the last.
    fn list_pauses_ms(interval_ms: u64, gap_ms: u64) -> Vec<u128> {
        let mut pacer = Pacer::new(Duration::from_millis(interval_ms), Duration::ZERO);
        let mut now = MonotonicTime(1_000_000);
        let run_poll = |_| {
            now = now + Duration::from_millis(gap_ms);
            let pause = pacer.get_pause_end(now).unwrap_or(now) - now;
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

    #[test]
    fn early_polls_do_not_prolong_a_pause() {
        let (interval, now) = (Duration::from_millis(4), MonotonicTime(1_000_000));
        let mut pacer = Pacer::new(interval, Duration::ZERO);
        (0..100).for_each(|_| pacer.record_poll(now));
        assert_eq!(pacer.get_pause_end(now), Some(now + interval));
    }
}
