//! [`ReadLoad`]: decides whether a worker is busy enough for terminal threads.

use std::time::Duration;

use zimra_protocol::MonotonicTime;

use crate::window_counter::WindowCounter;

/// At a lower rate, a worker has time to spare and the threads' wake-ups would only add CPU time.
const BUSY_READ_COUNT: usize = 800;
const LOAD_WINDOW: Duration = Duration::from_millis(100);

/// Counts reads from terminals in consecutive windows of `LOAD_WINDOW`.
#[derive(Default)]
pub(super) struct ReadLoad {
    recent_reads: WindowCounter,
    busy_until: MonotonicTime,
}

impl ReadLoad {
    /// Returns whether this window or the previous one has reached `BUSY_READ_COUNT`.
    pub(super) fn record_reads(&mut self, read_count: usize, now: MonotonicTime) -> bool {
        if self.recent_reads.add_count(read_count, now, LOAD_WINDOW) >= BUSY_READ_COUNT {
            self.busy_until = self.recent_reads.get_window_end() + LOAD_WINDOW;
        }
        now < self.busy_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn worker_is_busy_only_while_its_read_rate_is_high() {
        let (mut load, mut now) = (ReadLoad::default(), MonotonicTime(0));
        let mut run_second = |reads_per_ms| {
            let run_turn = |_| {
                now = now + Duration::from_millis(1);
                load.record_reads(reads_per_ms, now)
            };
            (0..1000).map(run_turn).collect::<Vec<_>>()
        };
        assert_eq!(run_second(7), [false; 1000]);
        assert_eq!(run_second(9)[100..], [true; 900]);
        assert_eq!(run_second(7)[100..], [false; 900]);
    }
}
