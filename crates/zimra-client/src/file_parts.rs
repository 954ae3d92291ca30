//! [`FileParts`]: the size of the parts of files in one direction, and how many may be unanswered.
//!
//! The link's scheduler decides when a part is sent. These bounds keep it supplied, and limit the memory
//! of the parts that wait for it. An account's flow uses its own permits first, so it holds few of the shared ones.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use rustc_hash::FxHashMap;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};
use tokio::time::Instant;
use zimra_protocol::MonotonicTime;
use zimra_protocol::api::Flow;
use zimra_protocol::limits::{MAX_FRAME_BYTES, MAX_MEDIA_PART_BYTES, MEDIA_BLOCK_BYTES};
use zimra_transport::RateEstimator;

/// A request's other fields and its packets' headers add 8% to this.
const MIN_PART_BYTES: u32 = 2 * MEDIA_BLOCK_BYTES;
/// A file up to this size, such as an avatar, needs one request on any link with a scheduler.
const MIN_REQUEST_LIMIT_BYTES: u32 = 16 * MEDIA_BLOCK_BYTES;
/// The parts that one window has, without a scheduler.
const WINDOW_PART_COUNT: u32 = 3;
/// The unanswered parts of a flow have this many windows, which cover a round trip to any holder.
const FLOW_WINDOW_COUNT: u32 = 4;
/// They are at most this many of the largest size.
const FLOW_PART_COUNT: u32 = 16;
const FLOW_PERMIT_COUNT: u32 = 4 * FLOW_PART_COUNT;
/// The unanswered parts of all flows. A connection's queue has room for them beside all other frames.
const MAX_UNANSWERED_BYTES: usize = MAX_FRAME_BYTES;

/// A semaphore for each flow, in front of one that all share.
pub(crate) struct FlowSemaphore {
    flow_permit_count: usize,
    flows: Mutex<FxHashMap<Flow, Weak<Semaphore>>>,
    shared: Semaphore,
}

/// Holds permits of a [`FlowSemaphore`] until it is dropped.
pub(crate) type Permits<'a> = (OwnedSemaphorePermit, SemaphorePermit<'a>);

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl FlowSemaphore {
    pub(crate) fn new(flow_permit_count: usize, shared_permit_count: usize) -> Self {
        let shared = Semaphore::new(shared_permit_count);
        Self { flow_permit_count, flows: Mutex::default(), shared }
    }

    pub(crate) async fn acquire_permits(
        &self,
        flow: Flow,
        flow_count: u32,
        shared_count: u32,
    ) -> Permits<'_> {
        const REASON: &str = "the semaphore is never closed";
        let own = self.get_semaphore(flow).acquire_many_owned(flow_count).await;
        (own.expect(REASON), self.shared.acquire_many(shared_count).await.expect(REASON))
    }

    fn get_semaphore(&self, flow: Flow) -> Arc<Semaphore> {
        let mut flows = lock_mutex(&self.flows);
        if flows.len() == flows.capacity() {
            flows.retain(|_, semaphore| semaphore.strong_count() > 0);
        }
        let entry = flows.entry(flow).or_default();
        entry.upgrade().unwrap_or_else(|| {
            let semaphore = Arc::new(Semaphore::new(self.flow_permit_count));
            *entry = Arc::downgrade(&semaphore);
            semaphore
        })
    }
}

pub(crate) struct FileParts {
    permits: FlowSemaphore,
    /// Of the parts that have succeeded. It stands in for the window of a satellite without a scheduler.
    rate: Mutex<RateEstimator>,
    origin: Instant,
}

impl Default for FileParts {
    fn default() -> Self {
        let permits = FlowSemaphore::new(FLOW_PERMIT_COUNT as usize, MAX_UNANSWERED_BYTES);
        Self { permits, rate: Mutex::default(), origin: Instant::now() }
    }
}

impl FileParts {
    fn get_time(&self) -> MonotonicTime {
        MonotonicTime(0) + self.origin.elapsed()
    }

    /// Returns the size of the next part on a link with `window_bytes`. A handoff discards an unfinished one, so
    /// it is short in time.
    pub(crate) fn get_part_size(&self, window_bytes: Option<u32>) -> u32 {
        let size_bytes = window_bytes.unwrap_or_else(|| {
            lock_mutex(&self.rate).get_window_bytes(self.get_time()) / WINDOW_PART_COUNT
        });
        (size_bytes / MEDIA_BLOCK_BYTES * MEDIA_BLOCK_BYTES)
            .clamp(MIN_PART_BYTES, MAX_MEDIA_PART_BYTES)
    }

    /// Returns the size of the largest file that one request may carry.
    pub(crate) fn get_request_limit(&self, window_bytes: Option<u32>) -> u32 {
        self.get_part_size(window_bytes).max(window_bytes.map_or(0, |_| MIN_REQUEST_LIMIT_BYTES))
    }

    /// Waits until the flow may send a request for `size_bytes`, or with `None` for the start of a file of unknown
    /// size. Without a scheduler its parts enter the connection at once, so all flows together have one window.
    pub(crate) async fn reserve_part(
        &self,
        flow: Flow,
        size_bytes: Option<u32>,
        window_bytes: Option<u32>,
    ) -> Permits<'_> {
        let flow_bytes = window_bytes
            .unwrap_or(0)
            .max(MIN_PART_BYTES)
            .saturating_mul(FLOW_WINDOW_COUNT)
            .min(FLOW_PART_COUNT * MAX_MEDIA_PART_BYTES);
        let flow_count = match size_bytes.filter(|_| window_bytes.is_some()) {
            Some(size_bytes) => (size_bytes * FLOW_PERMIT_COUNT / flow_bytes)
                .clamp(1, FLOW_PERMIT_COUNT / FLOW_WINDOW_COUNT),
            None => FLOW_PERMIT_COUNT / FLOW_PART_COUNT,
        };
        let shared_count = match window_bytes {
            Some(_) => size_bytes.unwrap_or_else(|| self.get_request_limit(window_bytes)),
            None => MAX_UNANSWERED_BYTES as u32 / WINDOW_PART_COUNT,
        };
        self.permits.acquire_permits(flow, flow_count, shared_count).await
    }

    pub(crate) fn record_part(&self, size_bytes: usize) {
        lock_mutex(&self.rate).record_bytes(size_bytes, self.get_time());
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    /// Returns the permits of all the requests for `size_bytes` that the flow with `index` may send at once.
    fn reserve_parts(parts: &FileParts, index: u8, size_bytes: Option<u32>) -> Vec<Permits<'_>> {
        let reserve_part = || parts.reserve_part(Flow::from_id([index; 16]), size_bytes, Some(0));
        std::iter::from_fn(|| reserve_part().now_or_never()).collect()
    }

    #[test]
    fn unanswered_parts_of_one_account_hold_back_no_other() {
        let parts = FileParts::default();
        let permits = [0, 1].map(|it| reserve_parts(&parts, it, None));
        assert_eq!(permits.each_ref().map(Vec::len), [16, 16]);
    }

    #[test]
    fn parts_of_all_accounts_are_bounded() {
        let parts = FileParts::default();
        let permits =
            (0..100).flat_map(|index| reserve_parts(&parts, index, Some(MAX_MEDIA_PART_BYTES)));
        assert_eq!(Vec::from_iter(permits).len(), 64);
    }

    #[test]
    fn slow_link_has_four_windows_of_an_account() {
        assert_eq!(reserve_parts(&FileParts::default(), 0, Some(MIN_PART_BYTES)).len(), 4);
    }

    #[test]
    fn unscheduled_link_has_one_window_of_parts() {
        let parts = FileParts::default();
        let size_bytes = parts.get_request_limit(None);
        let permits = (0..100).map_while(|index| {
            parts.reserve_part(Flow::from_id([index; 16]), Some(size_bytes), None).now_or_never()
        });
        assert_eq!(Vec::from_iter(permits).len() as u32 * size_bytes, 6 * 1024);
    }
}
