//! The measurements of waiting from which a worker decides to refuse new requests.
//!
//! - The *backlog* is the time for which a request waited to be read. It shows that this worker is
//!   saturated.
//! - The *queue delay* is the time by which heartbeats exceed their route's round trip. It also shows
//!   a saturated machine or network. A satellite that is cut off has none.
//! - The *run queue delay* is this thread's wait for a core. It shows a saturated machine even to a
//!   worker that has lost its leases. It also prolongs timeouts, because resent calls, elections and
//!   new replicas would take still more CPU time.

use std::ops::Range;
use std::time::Duration;

use zimra_protocol::{MonotonicTime, SatelliteId};

use crate::worker::Worker;

/// The backlog above which a request is refused, once the backlog is persistent.
pub(crate) const MAX_BACKLOG: Duration = Duration::from_millis(100);
/// The limit until then. A client suspects a satellite that is silent for much longer.
pub(crate) const MAX_TRANSIENT_BACKLOG: Duration = Duration::from_millis(300);
/// The limit in a failover period. The requests that the failure held up then arrive together, and
/// refusing them would only prolong their stall.
const MAX_FAILOVER_BACKLOG: Duration = Duration::from_millis(1200);
/// A failover period starts when a peer becomes suspected, and covers the filling of a cold cache.
/// As long again passes before the next one, so the false suspicions of an overload relax admission
/// for at most half of the time.
const FAILOVER_DURATION: Duration = Duration::from_secs(10);
/// At the start of a failover period, checkpoints wait while any follower has a longer queue delay.
const MAX_STAGING_QUEUE_DELAY: Duration = Duration::from_millis(60);
/// Limits the time for which that leaves cells with two copies.
const MAX_STAGING_POSTPONEMENT: Duration = Duration::from_secs(4);
/// A backlog is persistent after this time above `MAX_BACKLOG`.
const BACKLOG_PERSISTENCE: Duration = Duration::from_millis(500);
/// The same for a queue delay.
const QUEUE_DELAY_PERSISTENCE: Duration = Duration::from_secs(2);
/// An episode ends after this time below its limit.
const EPISODE_GAP: Duration = Duration::from_millis(500);
/// The grace period is `GRACE_FACTOR` times the run queue delay beyond this.
const GRACE_THRESHOLD: Duration = Duration::from_millis(5);
const GRACE_FACTOR: u32 = 200;
/// The multiple of the excess queue delay by which failure detection is postponed.
const NETWORK_GRACE_FACTOR: u32 = 25;
/// Until a queue delay has lasted for `NETWORK_GRACE_PERSISTENCE`, only its excess over this counts.
/// The terminals of a failed satellite cause a brief one on the satellite that must be elected.
const TRANSIENT_GRACE_THRESHOLD: Duration = Duration::from_millis(120);
const NETWORK_GRACE_PERSISTENCE: Duration = Duration::from_secs(1);
/// A network grace period takes this multiple of itself to shrink to zero.
const NETWORK_GRACE_DECAY_FACTOR: u32 = 2;
const MAX_GRACE_PERIOD: Duration = Duration::from_secs(4);
const ENGINE_REPORT_INTERVAL: Duration = Duration::from_millis(250);
/// Over this range of queue delays, the share of refused requests rises from none to all. A single
/// threshold would make all workers of a machine stop and start together.
const SHEDDING_DELAYS: Range<Duration> = Duration::from_millis(40)..Duration::from_millis(160);
/// The CPU time of the turns that a heartbeat waits for on a busy machine.
const ROUND_TRIP_WORK_MS: u32 = 8;
const QUEUE_DELAY_LIFETIME: Duration = Duration::from_millis(25);

/// From the first to the latest time at which a limit was exceeded, without a long gap.
#[derive(Default)]
struct Episode(Range<MonotonicTime>);

impl Episode {
    /// Records that the limit is exceeded at `now`, and returns the episode's duration.
    fn record_excess(&mut self, now: MonotonicTime) -> Duration {
        if now - self.0.end >= EPISODE_GAP {
            self.0.start = now;
        }
        self.0.end = now;
        now - self.0.start
    }
}

#[derive(Default)]
pub(crate) struct Congestion {
    backlog_episode: Episode,
    queue_delay_episode: Episode,
    failover_started_at: Option<MonotonicTime>,
    queue_delay: Duration,
    queue_delay_expires_at: MonotonicTime,
    run_queue_delay: Duration,
    network_grace_ends_at: MonotonicTime,
    next_engine_report_at: MonotonicTime,
}

impl Congestion {
    /// Returns how long congested links postpone failure detection. The period shrinks gradually,
    /// because heartbeats that stop arriving yield no `queue_delay`.
    fn update_network_grace_period(
        &mut self,
        now: MonotonicTime,
        queue_delay: Duration,
    ) -> Duration {
        let is_persistent = queue_delay > SHEDDING_DELAYS.start
            && self.queue_delay_episode.record_excess(now) >= NETWORK_GRACE_PERSISTENCE;
        let threshold =
            if is_persistent { SHEDDING_DELAYS.start } else { TRANSIENT_GRACE_THRESHOLD };
        let excess = queue_delay.saturating_sub(threshold);
        let period = (NETWORK_GRACE_FACTOR * excess).min(MAX_GRACE_PERIOD);
        self.network_grace_ends_at =
            self.network_grace_ends_at.max(now + NETWORK_GRACE_DECAY_FACTOR * period);
        (self.network_grace_ends_at - now) / NETWORK_GRACE_DECAY_FACTOR
    }

    pub(crate) fn record_suspicion(&mut self, now: MonotonicTime) {
        if self.failover_started_at.is_none_or(|start| now - start >= 2 * FAILOVER_DURATION) {
            self.failover_started_at = Some(now);
        }
    }

    pub(crate) fn is_failover_period(&self, now: MonotonicTime) -> bool {
        self.failover_started_at.is_some_and(|start| now - start < FAILOVER_DURATION)
    }

    fn must_postpone_staging(&self, now: MonotonicTime, longest_queue_delay: Duration) -> bool {
        longest_queue_delay > MAX_STAGING_QUEUE_DELAY
            && self.failover_started_at.is_some_and(|start| now - start < MAX_STAGING_POSTPONEMENT)
    }

    /// Returns whether a request that has waited for `backlog` must be refused. The input that
    /// accumulates during one long turn is served.
    pub(crate) fn is_backlog_excessive(&mut self, now: MonotonicTime, backlog: Duration) -> bool {
        if self.is_failover_period(now) {
            return backlog > MAX_FAILOVER_BACKLOG;
        }
        backlog > MAX_BACKLOG
            && (self.backlog_episode.record_excess(now) >= BACKLOG_PERSISTENCE
                || backlog > MAX_TRANSIENT_BACKLOG)
    }

    /// Returns the share of new requests to refuse at `queue_delay`, from 0 to 1. A transient delay
    /// refuses only reads, so that it does not prolong the stall of a write in a failover.
    pub(crate) fn compute_refused_share(
        &mut self,
        now: MonotonicTime,
        queue_delay: Duration,
        is_write: bool,
    ) -> f64 {
        let Range { start, end } = SHEDDING_DELAYS;
        if queue_delay <= start {
            return 0.0;
        }
        let is_transient = self.queue_delay_episode.record_excess(now) < QUEUE_DELAY_PERSISTENCE
            || self.is_failover_period(now);
        if is_write && is_transient && queue_delay <= MAX_TRANSIENT_BACKLOG {
            0.0
        } else {
            (queue_delay.min(end) - start).div_duration_f64(end - start)
        }
    }
}

impl Worker {
    pub(crate) fn set_run_queue_delay(&self, delay: Duration) {
        self.congestion.borrow_mut().run_queue_delay = delay;
    }

    /// Tells the engine how long to postpone failure detection and staging. Every turn calls this.
    pub(crate) fn report_congestion_to_engine(&self) {
        let now = self.get_time().monotonic;
        if now < self.congestion.borrow().next_engine_report_at {
            return;
        }
        self.congestion.borrow_mut().next_engine_report_at = now + ENGINE_REPORT_INTERVAL;
        let longest_delay = self.reduce_queue_delays(Duration::max);
        if self.congestion.borrow().must_postpone_staging(now, longest_delay) {
            self.engine.borrow_mut().postpone_staging(now + 2 * ENGINE_REPORT_INTERVAL);
        }
        let queue_delay = self.get_queue_delay();
        let network_grace_period =
            self.congestion.borrow_mut().update_network_grace_period(now, queue_delay);
        self.engine
            .borrow_mut()
            .set_grace_period(self.get_grace_period().max(network_grace_period));
    }

    /// Returns the time by which a shortage of CPU time prolongs the timeouts between satellites.
    pub(crate) fn get_grace_period(&self) -> Duration {
        let excess = self.congestion.borrow().run_queue_delay.saturating_sub(GRACE_THRESHOLD);
        excess.saturating_mul(GRACE_FACTOR).min(MAX_GRACE_PERIOD)
    }

    /// Returns the queue delay that all of this worker's followers have in common, or the one that
    /// its run queue delay implies, if that is longer.
    pub(crate) fn get_queue_delay(&self) -> Duration {
        let (now, mut congestion) = (self.get_time().monotonic, self.congestion.borrow_mut());
        if now >= congestion.queue_delay_expires_at {
            congestion.queue_delay = self
                .reduce_queue_delays(Duration::min)
                .max(ROUND_TRIP_WORK_MS * congestion.run_queue_delay);
            congestion.queue_delay_expires_at = now + QUEUE_DELAY_LIFETIME;
        }
        congestion.queue_delay
    }

    /// Combines the queue delays of all responsive followers with `select`.
    pub(crate) fn reduce_queue_delays(
        &self,
        select: fn(Duration, Duration) -> Duration,
    ) -> Duration {
        let (now, engine) = (self.get_time().monotonic, self.engine.borrow());
        let delays = engine.list_round_trips(now).map(|(satellite, round_trip)| {
            round_trip.saturating_sub(self.estimate_round_trip(satellite))
        });
        delays.reduce(select).unwrap_or_default()
    }

    /// Returns an upper bound on the round trip to `satellite` without queueing or outages.
    pub(crate) fn estimate_round_trip(&self, satellite: SatelliteId) -> Duration {
        2 * self.schedule.estimate_delay(self.address.satellite, satellite)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the first time in `times_ms` at which a constant backlog is excessive.
    fn find_refusal_ms(
        state: &mut Congestion,
        times_ms: Range<u64>,
        backlog_ms: u64,
    ) -> Option<u64> {
        times_ms.step_by(10).find(|time_ms| {
            let backlog = Duration::from_millis(backlog_ms);
            state.is_backlog_excessive(MonotonicTime(time_ms * 1000), backlog)
        })
    }

    #[test]
    fn moderate_backlog_is_refused_only_while_it_is_persistent() {
        let congestion = &mut Congestion::default();
        assert_eq!(find_refusal_ms(congestion, 1000..2000, 200), Some(1500));
        assert_eq!(find_refusal_ms(congestion, 1500..1900, 100), None);
        assert_eq!(find_refusal_ms(congestion, 1900..2000, 200), Some(1900));
        assert_eq!(find_refusal_ms(congestion, 3000..3400, 200), None);
        assert_eq!(find_refusal_ms(congestion, 5000..5400, 400), Some(5000));
    }

    #[test]
    fn suspicion_raises_the_backlog_limit_for_one_period_at_a_time() {
        let congestion = &mut Congestion::default();
        congestion.record_suspicion(MonotonicTime(1_000_000));
        assert_eq!(find_refusal_ms(congestion, 1000..1100, 1300), Some(1000));
        assert_eq!(find_refusal_ms(congestion, 1000..20_000, 700), Some(11_000));
        for (time_ms, expected_ms) in [(20_000, 20_000), (21_000, 31_000)] {
            congestion.record_suspicion(MonotonicTime(time_ms * 1000));
            assert_eq!(find_refusal_ms(congestion, time_ms..40_000, 700), Some(expected_ms));
        }
    }

    #[test]
    fn staging_waits_only_for_congestion_at_the_start_of_a_failover() {
        let mut congestion = Congestion::default();
        assert!(!congestion.must_postpone_staging(MonotonicTime(0), Duration::from_secs(1)));
        congestion.record_suspicion(MonotonicTime(0));
        for (time_ms, delay_ms, expected) in [(0, 60, false), (3999, 61, true), (4000, 900, false)]
        {
            let (now, delay) = (MonotonicTime(time_ms * 1000), Duration::from_millis(delay_ms));
            assert_eq!(congestion.must_postpone_staging(now, delay), expected);
        }
    }

    #[test]
    fn network_grace_period_outlasts_the_queue_delay_and_ends() {
        let mut congestion = Congestion::default();
        for (time_ms, delay_ms, expected_ms) in
            [(0, 40, 0), (1000, 200, 2000), (3000, 0, 1000), (5000, 0, 0), (6000, 900, 4000)]
        {
            let (now, delay) = (MonotonicTime(time_ms * 1000), Duration::from_millis(delay_ms));
            assert_eq!(congestion.update_network_grace_period(now, delay).as_millis(), expected_ms);
        }
    }

    #[test]
    fn moderate_queue_delay_postpones_elections_only_once_it_is_persistent() {
        let (mut congestion, delay) = (Congestion::default(), Duration::from_millis(100));
        let periods_ms = [1000, 1250, 1500, 1750, 2000].map(|time_ms| {
            congestion.update_network_grace_period(MonotonicTime(time_ms * 1000), delay).as_millis()
        });
        assert_eq!(periods_ms, [0, 0, 0, 0, 1500]);
    }

    #[test]
    fn refused_share_rises_with_the_queue_delay() {
        let delays = [0, 40, 100, 160, 500].map(Duration::from_millis);
        let get_share =
            |delay| Congestion::default().compute_refused_share(MonotonicTime(0), delay, false);
        assert_eq!(delays.map(get_share), [0.0, 0.0, 0.5, 1.0, 1.0]);
    }

    #[test]
    fn moderate_queue_delay_refuses_writes_only_once_it_is_persistent() {
        for (delay_ms, expected_ms) in [(200, 3000), (400, 1000)] {
            let (mut congestion, delay) = (Congestion::default(), Duration::from_millis(delay_ms));
            let refusal_ms = (1000..9000).step_by(100).find(|time_ms| {
                congestion.compute_refused_share(MonotonicTime(time_ms * 1000), delay, true) > 0.0
            });
            assert_eq!(refusal_ms, Some(expected_ms));
        }
    }
}
