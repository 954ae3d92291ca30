//! [`SlowUplink`]: suspends the hedges of large writes while their copies would delay each other.
//!
//! A request that is still being sent looks like a stalled satellite, because the probe waits behind
//! it. If only that connection is slow, a hedge wins. If none wins, and a result then arrives after the
//! satellites' own timeout, the copies have waited for a link that they share. A stall of a fast link
//! looks the same, until the next large write succeeds quickly.

use std::collections::VecDeque;
use std::time::Duration;

use zimra_protocol::MonotonicTime;

use super::read_window::{CONGESTED_LATENCY, LIMIT_DURATION, TARGET_LATENCY};

/// A smaller write fits in one packet, so it still tests other satellites.
pub(super) const LARGE_WRITE_BYTES: usize = 1024;
const MAX_EXPIRED_WRITES: usize = 256;

#[derive(Default)]
pub(super) struct SlowUplink {
    /// The frame id and start of the last large writes that timed out without any answer.
    expired_writes: VecDeque<(u64, MonotonicTime)>,
    congested_until: MonotonicTime,
}

impl SlowUplink {
    pub(super) fn record_timeout(&mut self, id: u64, started_at: MonotonicTime) {
        self.expired_writes.truncate(MAX_EXPIRED_WRITES - 1);
        self.expired_writes.push_front((id, started_at));
    }

    /// Records a successful result of a request that has ended.
    pub(super) fn record_late_result(&mut self, id: u64, now: MonotonicTime) {
        let mut writes = self.expired_writes.iter();
        if writes
            .any(|&(other_id, started_at)| other_id == id && now - started_at > CONGESTED_LATENCY)
        {
            self.congested_until = now + LIMIT_DURATION;
        }
    }

    /// Records the success of a large write, which ends the congestion if `latency` shows no queue.
    pub(super) fn record_timely_result(&mut self, latency: Duration) {
        if latency < TARGET_LATENCY {
            *self = Self::default();
        }
    }

    pub(super) fn is_congested(&self, now: MonotonicTime) -> bool {
        now < self.congested_until
    }
}
