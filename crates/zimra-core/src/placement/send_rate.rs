//! [`SendRate`]: what all workers of a satellite send on the link that they share.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use zimra_protocol::MonotonicTime;

use crate::placement::link_probes::SAMPLE_DURATION;

pub(crate) struct SendRate {
    satellite_bytes: Arc<AtomicU64>,
    /// This worker's part of `satellite_bytes`.
    worker_bytes: u64,
    /// Two readings of `satellite_bytes`, the older first.
    samples: [(MonotonicTime, u64); 2],
}

impl SendRate {
    pub(crate) fn new(now: MonotonicTime, satellite_bytes: Arc<AtomicU64>) -> Self {
        let samples = [(now, satellite_bytes.load(Ordering::Relaxed)); 2];
        Self { satellite_bytes, worker_bytes: 0, samples }
    }

    /// `worker_bytes` is the total that this worker has sent.
    pub(crate) fn record_turn(&mut self, now: MonotonicTime, worker_bytes: u64) {
        let increase = worker_bytes - std::mem::replace(&mut self.worker_bytes, worker_bytes);
        if increase > 0 {
            self.satellite_bytes.fetch_add(increase, Ordering::Relaxed);
        }
        if now - self.samples[1].0 >= SAMPLE_DURATION {
            self.samples = [self.samples[1], (now, self.satellite_bytes.load(Ordering::Relaxed))];
        }
    }

    /// Returns what the satellite sends in `duration`, at its recent rate.
    pub(crate) fn estimate_bytes(&self, now: MonotonicTime, duration: Duration) -> usize {
        let (since, initial_bytes) = self.samples[0];
        let bytes = self.satellite_bytes.load(Ordering::Relaxed) - initial_bytes;
        (bytes as f64 * duration.div_duration_f64((now - since).max(SAMPLE_DURATION))) as usize
    }
}
