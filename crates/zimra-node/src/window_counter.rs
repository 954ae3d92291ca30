//! [`WindowCounter`]: measures a rate over consecutive windows of time.

use std::time::Duration;

use zimra_protocol::MonotonicTime;

#[derive(Clone, Default)]
pub(crate) struct WindowCounter {
    window_end: MonotonicTime,
    count: usize,
}

impl WindowCounter {
    /// Returns the window's total with `count`. If the window has ended, one of `duration` starts.
    pub(crate) fn add_count(
        &mut self,
        count: usize,
        now: MonotonicTime,
        duration: Duration,
    ) -> usize {
        if now >= self.window_end {
            (self.window_end, self.count) = (now + duration, 0);
        }
        self.count += count;
        self.count
    }

    pub(crate) fn get_window_end(&self) -> MonotonicTime {
        self.window_end
    }
}
