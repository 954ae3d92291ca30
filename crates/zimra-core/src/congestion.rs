//! The two measurements of waiting from which a worker decides to refuse new requests.
//!
//! The *backlog* is the time for which a request waited to be read. It shows that this worker is
//! saturated. The *queue delay* is the time by which heartbeats exceed their route's round trip. It
//! also shows the run queue of a saturated machine and the packet queues of its network, and it is
//! the delay that would end the worker's leases. A satellite that is cut off has no queue delay.

use std::ops::Range;
use std::time::Duration;

use zimra_protocol::{MonotonicTime, SatelliteId};

use crate::worker::Worker;

/// The backlog above which a request is refused, once the backlog is persistent.
pub(crate) const MAX_BACKLOG: Duration = Duration::from_millis(100);
/// The limit until then. A client suspects a satellite that is silent for much longer.
pub(crate) const MAX_TRANSIENT_BACKLOG: Duration = Duration::from_millis(300);
/// A backlog is persistent after this time above `MAX_BACKLOG`, until it is below for as long.
const PERSISTENCE_DURATION: Duration = Duration::from_millis(500);
/// Over this range of queue delays, the share of refused requests rises from none to all. A single
/// threshold would make all workers of a machine stop and start together.
const SHEDDING_DELAYS: Range<Duration> = Duration::from_millis(40)..Duration::from_millis(160);
const QUEUE_DELAY_LIFETIME: Duration = Duration::from_millis(25);

#[derive(Default)]
pub(crate) struct Congestion {
    /// From the first to the latest turn of the last period with a backlog above `MAX_BACKLOG`.
    backlog_period: Range<MonotonicTime>,
    queue_delay: Duration,
    queue_delay_expires_at: MonotonicTime,
}

impl Congestion {
    /// Returns whether a request that has waited for `backlog` must be refused. The input that
    /// accumulates during one long turn is served.
    pub(crate) fn is_backlog_excessive(&mut self, now: MonotonicTime, backlog: Duration) -> bool {
        if backlog <= MAX_BACKLOG {
            return false;
        }
        let period = &mut self.backlog_period;
        if now - period.end >= PERSISTENCE_DURATION {
            period.start = now;
        }
        period.end = now;
        backlog > MAX_TRANSIENT_BACKLOG || now - period.start >= PERSISTENCE_DURATION
    }
}

/// Returns the share of new requests to refuse at `queue_delay`, from 0 to 1.
pub(crate) fn compute_refused_share(queue_delay: Duration) -> f64 {
    let Range { start, end } = SHEDDING_DELAYS;
    (queue_delay.clamp(start, end) - start).div_duration_f64(end - start)
}

impl Worker {
    /// Returns the queue delay that all of this worker's followers have in common.
    pub(crate) fn get_queue_delay(&self) -> Duration {
        let (now, mut congestion) = (self.get_time().monotonic, self.congestion.borrow_mut());
        if now >= congestion.queue_delay_expires_at {
            let engine = self.engine.borrow();
            let delays = engine.list_round_trips(now).map(|(satellite, round_trip)| {
                round_trip.saturating_sub(self.estimate_round_trip(satellite))
            });
            congestion.queue_delay = delays.min().unwrap_or_default();
            congestion.queue_delay_expires_at = now + QUEUE_DELAY_LIFETIME;
        }
        congestion.queue_delay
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
    fn refused_share_rises_with_the_queue_delay() {
        let delays = [0, 40, 100, 160, 500].map(Duration::from_millis);
        assert_eq!(delays.map(compute_refused_share), [0.0, 0.0, 0.5, 1.0, 1.0]);
    }
}
