//! [`Clock`]: the machine's clocks as one satellite sees them.

use std::sync::atomic::{AtomicI64, AtomicU64, Ordering};
use std::time::Duration;

use zimra_config::EmulationConfig;
use zimra_protocol::{Now, Timestamp};
use zimra_transport::read_clocks;

/// Adds the emulated offset to the wall clock. The monotonic clock is never changed.
pub(crate) struct Clock {
    offset_us: i64,
    /// Replaces `offset_us` until the monotonic time `step_end_us`.
    step_offset_us: AtomicI64,
    step_end_us: AtomicU64,
}

impl Clock {
    /// Draws a random offset if there is an `emulation`.
    pub(crate) fn new(emulation: Option<&EmulationConfig>) -> Self {
        let maximum_us =
            emulation.map_or(0, |settings| (settings.maximum_clock_offset_ms * 1e3) as i64);
        Self {
            offset_us: rand::random_range(-maximum_us..=maximum_us),
            step_offset_us: AtomicI64::new(0),
            step_end_us: AtomicU64::new(0),
        }
    }

    pub(crate) fn read_time(&self) -> Now {
        let Now { monotonic, wall } = read_clocks();
        let is_stepped = monotonic.0 < self.step_end_us.load(Ordering::Acquire);
        let offset_us =
            if is_stepped { self.step_offset_us.load(Ordering::Relaxed) } else { self.offset_us };
        Now { monotonic, wall: Timestamp(wall.0.saturating_add_signed(offset_us)) }
    }

    /// Steps the wall clock to `offset_ms` from true time, and back after `duration`.
    pub(crate) fn step_offset(&self, offset_ms: i64, duration: Duration) {
        self.step_offset_us.store(offset_ms.saturating_mul(1000), Ordering::Relaxed);
        self.step_end_us.store((read_clocks().monotonic + duration).0, Ordering::Release);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn step_moves_only_the_wall_clock_and_ends() {
        let (clock, hour) = (Clock::new(None), Duration::from_secs(3600));
        let start = clock.read_time();
        clock.step_offset(-2 * 3_600_000, hour);
        assert!(clock.read_time().wall < start.wall - hour);
        assert!(clock.read_time().monotonic >= start.monotonic);
        clock.step_offset(-2 * 3_600_000, Duration::ZERO);
        assert!(clock.read_time().wall > start.wall - hour);
    }
}
