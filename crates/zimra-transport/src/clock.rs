//! The machine's clocks, and the ticks on which timers expire.
//!
//! Ticks are multiples of a millisecond on a clock that all processes of a machine share. Timers of
//! different threads therefore expire in one interrupt, and their frames arrive together.

use std::time::{Duration, SystemTime};

use rustix::time::{ClockId, clock_gettime};
use zimra_protocol::hash::hash_integer;
use zimra_protocol::{MonotonicTime, Now};

pub(crate) const TICK_US: u64 = 1000;

/// Reads the machine's clocks, without an emulated offset.
pub fn read_clocks() -> Now {
    Now { monotonic: read_monotonic_clock(), wall: SystemTime::now().into() }
}

/// Reads a clock that keeps running while the machine is suspended, so that a read lease expires
/// then too.
pub fn read_monotonic_clock() -> MonotonicTime {
    let uptime = Duration::try_from(clock_gettime(ClockId::Boottime));
    MonotonicTime(0) + uptime.expect("the time since boot is not negative")
}

/// Returns the first tick that is not before `time`.
pub fn round_up_to_tick(time: MonotonicTime) -> MonotonicTime {
    MonotonicTime(time.0.div_ceil(TICK_US).saturating_mul(TICK_US))
}

/// Returns one of the two ticks around `time`, such that the mean error is zero wherever in the
/// interval `time` lies. The function is monotonic, so it reorders nothing.
pub(crate) fn dither_to_tick(time: MonotonicTime) -> MonotonicTime {
    let (tick_index, remainder_us) = (time.0 / TICK_US, time.0 % TICK_US);
    let threshold_us = hash_integer(tick_index) % TICK_US;
    MonotonicTime((tick_index + u64::from(remainder_us > threshold_us)).saturating_mul(TICK_US))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dithering_is_monotonic_and_unbiased_at_every_phase() {
        assert!((0..50_000).map(|time_us| dither_to_tick(MonotonicTime(time_us))).is_sorted());
        for phase_us in [0, 100, 499, 501, 900] {
            let times_us = (0..10_000).map(|tick_index| tick_index * TICK_US + phase_us);
            let errors_us = times_us
                .map(|time_us| dither_to_tick(MonotonicTime(time_us)).0 as i64 - time_us as i64);
            let mean_error_us = errors_us.sum::<i64>() / 10_000;
            assert!(mean_error_us.abs() <= 10, "{mean_error_us} us at phase {phase_us} us");
        }
    }
}
