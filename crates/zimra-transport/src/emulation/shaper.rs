//! [`Shaper`]: the queue in front of a link of limited bandwidth, with strict priorities.

use std::time::Duration;

use zimra_protocol::{MonotonicTime, Priority};

use crate::PRIORITY_COUNT;

/// A frame that would wait longer than this finds the router's buffer full.
const MAX_QUEUEING_DELAY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Shaper {
    /// By priority: when the frames of that and all higher priorities will have been transmitted,
    /// as the time since the monotonic clock's origin.
    busy_until: [Duration; PRIORITY_COUNT],
}

impl Shaper {
    /// Returns the frame's queueing and transmission delay, or `None` if it is dropped.
    pub(super) fn add_frame(
        &mut self,
        now: MonotonicTime,
        priority: Priority,
        length_bytes: usize,
        bytes_per_second: u64,
    ) -> Option<Duration> {
        let now = now - MonotonicTime(0);
        let queueing_delay = self.busy_until[priority as usize].saturating_sub(now);
        if queueing_delay > MAX_QUEUEING_DELAY {
            return None;
        }
        let transmission_ns =
            (length_bytes as u64 * 1_000_000_000).checked_div(bytes_per_second)?;
        let transmission_delay = Duration::from_nanos(transmission_ns);
        for busy_until in &mut self.busy_until[priority as usize..] {
            *busy_until = now.max(*busy_until) + transmission_delay;
        }
        Some(queueing_delay + transmission_delay)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_bulk_queue_drops_bulk_frames_and_does_not_delay_control_frames() {
        let mut shaper = Shaper::default();
        let mut add_frame = |priority, length_bytes| {
            let delay = shaper.add_frame(MonotonicTime(0), priority, length_bytes, 1000);
            delay.map(|delay| delay.as_millis())
        };
        assert_eq!(add_frame(Priority::Bulk, 1500), Some(1500));
        assert_eq!(add_frame(Priority::Control, 10), Some(10));
        assert_eq!(add_frame(Priority::Bulk, 1000), Some(2510));
        assert_eq!(add_frame(Priority::Bulk, 1), None);
        assert_eq!(add_frame(Priority::Interactive, 10), Some(20));
    }
}
