//! [`Transit`]: the delay that a frame carries to its receiver, and its conversion between clocks.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use zimra_protocol::MonotonicTime;

/// Two machines' monotonic clocks drift apart by at most one part in this many.
const CLOCK_DRIFT_DIVISOR: u64 = 5000;

/// When a frame entered the emulated network, and how long its route takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Transit {
    /// On the sender's clock.
    pub(super) sent_at: MonotonicTime,
    pub(super) delay_us: u32,
}

/// The offset of the clock at the other end of one connection.
///
/// A frame is read after it was sent, so each bounds the offset from above. The estimate is the
/// lowest bound, plus the possible drift since then. It therefore never shortens a delay.
#[derive(Default)]
pub(crate) struct RemoteClock {
    /// The local time minus the remote time, and the local time of that estimate.
    estimate: Option<(i64, MonotonicTime)>,
}

impl RemoteClock {
    /// Returns the local time at which a frame that was read at `now` leaves its route.
    pub(crate) fn compute_arrival(
        &mut self,
        now: MonotonicTime,
        transit: Transit,
    ) -> MonotonicTime {
        let bound_us = now.0.wrapping_sub(transit.sent_at.0) as i64;
        let offset_us = self.estimate.map_or(bound_us, |(offset_us, estimated_at)| {
            let drift_us = now.0.saturating_sub(estimated_at.0).div_ceil(CLOCK_DRIFT_DIVISOR);
            bound_us.min(offset_us.saturating_add_unsigned(drift_us))
        });
        self.estimate = Some((offset_us, now));
        now + Duration::from_micros(transit.delay_us.into())
            - Duration::from_micros(bound_us.abs_diff(offset_us))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DELAY_US: u64 = 30_000;

    fn compute_arrival_us(clock: &mut RemoteClock, sent_at_us: u64, read_at_us: u64) -> u64 {
        let transit = Transit { sent_at: MonotonicTime(sent_at_us), delay_us: DELAY_US as u32 };
        clock.compute_arrival(MonotonicTime(read_at_us), transit).0
    }

    #[test]
    fn time_in_the_socket_buffer_counts_towards_the_delay_at_any_clock_offset() {
        for remote_origin_us in [0, 5_000_000, 1 << 50] {
            let clock = &mut RemoteClock::default();
            assert_eq!(compute_arrival_us(clock, remote_origin_us, 5_000_000), 5_030_000);
            assert_eq!(compute_arrival_us(clock, remote_origin_us + 1000, 5_005_000), 5_031_001);
        }
    }

    #[test]
    fn drifting_clock_never_shortens_a_delay() {
        for remote_us_per_s in [999_900, 1_000_100] {
            let clock = &mut RemoteClock::default();
            for time_s in 0..1000 {
                let time_us = time_s * 1_000_000;
                let arrival_us = compute_arrival_us(clock, time_s * remote_us_per_s, time_us);
                assert_eq!(arrival_us, time_us + DELAY_US);
            }
        }
    }
}
