//! [`SendWindow`]: limits the unacknowledged entries of one follower by the rate of its link.
//!
//! Heartbeats share the queue of those entries. A window that fits a fast link would delay them
//! beyond the election timeout on a slow one, so the excess waits in the log instead. An
//! acknowledgement also waits for the follower's sync, which a smaller window would not shorten.

use std::time::Duration;

use zimra_protocol::MonotonicTime;

const MIN_WINDOW_BYTES: u64 = 128 << 10;
const MAX_WINDOW_BYTES: u64 = 2 << 20;

#[derive(Default)]
pub(super) struct SendWindow {
    sample_start: MonotonicTime,
    /// The size of the entries that were acknowledged since `sample_start`.
    sample_bytes: u64,
    /// The rate of the last sample, multiplied by the response timeout.
    bytes_per_timeout: u64,
}

impl SendWindow {
    /// Returns the size of the unacknowledged entries at which sending stops. It grows until an
    /// acknowledgement takes twice the response timeout.
    pub(super) fn get_size_bytes(&self) -> u64 {
        (2 * self.bytes_per_timeout.max(self.sample_bytes))
            .clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES)
    }

    /// `is_link_idle` says that heartbeats are answered in time, so that no entries queue on the link.
    pub(super) fn record_acknowledgement(
        &mut self,
        now: MonotonicTime,
        size_bytes: u64,
        response_timeout: Duration,
        is_link_idle: bool,
    ) {
        self.sample_bytes += size_bytes;
        let elapsed = now - self.sample_start;
        if elapsed > response_timeout {
            let share = if is_link_idle { 1.0 } else { response_timeout.div_duration_f64(elapsed) };
            let bytes_per_timeout = (self.sample_bytes as f64 * share) as u64;
            *self = Self { sample_start: now, sample_bytes: 0, bytes_per_timeout };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slow_acknowledgements_limit_the_window_only_if_heartbeats_are_slow_too() {
        let sizes_bytes = [false, true].map(|is_link_idle| {
            let (mut window, timeout) = (SendWindow::default(), Duration::from_millis(100));
            for index in 1..10 {
                let now = MonotonicTime(0) + Duration::from_millis(400 * index);
                window.record_acknowledgement(now, window.get_size_bytes(), timeout, is_link_idle);
            }
            window.get_size_bytes()
        });
        assert_eq!(sizes_bytes, [MIN_WINDOW_BYTES, MAX_WINDOW_BYTES]);
    }
}
