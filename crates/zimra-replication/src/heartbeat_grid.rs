//! [`HeartbeatGrid`]: the times at which all engines of one satellite send their heartbeats.
//!
//! Engines that share a thread then share each heartbeat's wake-up and packet, and the log sync of
//! the entries that travel with it.

use std::time::Duration;

use zimra_protocol::hash::hash_integer;
use zimra_protocol::{MonotonicTime, SatelliteId};

#[derive(Clone, Copy)]
pub(crate) struct HeartbeatGrid {
    interval_us: u64,
    /// Differs between satellites, so that those of one machine do not all wake at once.
    offset_us: u64,
}

impl HeartbeatGrid {
    pub(crate) fn new(interval: Duration, satellite: SatelliteId) -> Self {
        let interval_us = interval.as_micros() as u64;
        Self { interval_us, offset_us: hash_integer(satellite.0.into()) % interval_us }
    }

    /// Returns the index of the last point of the grid that is not after `time`.
    pub(crate) fn get_index(self, time: MonotonicTime) -> u64 {
        (time.0 + self.offset_us) / self.interval_us
    }

    /// Returns the first point of the grid after `time`.
    pub(crate) fn round_up(self, time: MonotonicTime) -> MonotonicTime {
        MonotonicTime((self.get_index(time) + 1) * self.interval_us - self.offset_us)
    }

    /// Returns the time of the heartbeat that follows one at `now`. Off the grid, it is up to a tenth
    /// of the interval early: leases need no gap to be longer, and timeouts count heartbeats.
    pub(crate) fn get_next_heartbeat(self, now: MonotonicTime) -> MonotonicTime {
        let lateness_us = (now.0 + self.offset_us) % self.interval_us;
        MonotonicTime(now.0 + self.interval_us - lateness_us.min(self.interval_us / 10))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn engines_meet_on_the_grid_with_gaps_of_90_to_100_percent() {
        let grid = HeartbeatGrid::new(Duration::from_millis(100), SatelliteId(7));
        for start_ms in 0..100 {
            let mut now = MonotonicTime(start_ms * 1000);
            for _ in 0..10 {
                let next = grid.get_next_heartbeat(now);
                assert!((90_000..=100_000).contains(&(next.0 - now.0)));
                now = next;
            }
            assert_eq!((now.0 + grid.offset_us) % 100_000, 0);
        }
    }
}
