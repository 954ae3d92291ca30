//! [`FetchPacer`]: limits the fetches of feed loads after a lease arrives without a warm cache.
//!
//! Every reader of the cell then misses at once, and each miss calls several cells. Unpaced, those
//! calls saturate the worker or its host's network, which delays the heartbeats that renew its read
//! leases, and so stalls writes. The pacer releases fetches in batches, whose calls share packets.
//! The batches start small, and grow only while no follower's heartbeats are delayed.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use futures::channel::oneshot;
use zimra_protocol::{Error, ErrorCode, MonotonicTime};

use crate::Service;

/// Pacing lasts for this time after a cold lease, and then until no load waits.
const PACING_DURATION: Duration = Duration::from_secs(8);
/// Pacing then ends even if loads wait, so that one slow follower cannot prolong it.
const MAX_PACING_DURATION: Duration = Duration::from_secs(30);
const BATCH_INTERVAL: Duration = Duration::from_millis(40);
const MIN_BATCH_POST_COUNT: usize = 48;
const MAX_BATCH_POST_COUNT: usize = 1024;
const BATCH_GROWTH_POST_COUNT: usize = 8;
/// While a follower's queue delay is above this, each batch is an eighth smaller than the last.
const TARGET_QUEUE_DELAY: Duration = Duration::from_millis(60);
/// A prefetch starts at a random time in this range, after the requests that the failure held up.
const PREFETCH_DELAYS_MS: Range<u64> = 2000..6000;
const MAX_WAITER_COUNT: usize = 64 * 1024;

struct Waiter {
    post_count: usize,
    sender: oneshot::Sender<()>,
}

#[derive(Default)]
pub(super) struct FetchPacer {
    /// `Some` for as long as the task that releases the waiters runs.
    earliest_end: Option<MonotonicTime>,
    batch_post_count: usize,
    waiters: VecDeque<Waiter>,
}

impl FetchPacer {
    /// Returns what a fetch of `post_count` posts must wait for, if anything.
    pub(super) fn queue_fetch(
        &mut self,
        post_count: usize,
    ) -> Result<Option<oneshot::Receiver<()>>, Error> {
        if self.earliest_end.is_none() {
            return Ok(None);
        }
        if self.waiters.len() >= MAX_WAITER_COUNT {
            return Err(ErrorCode::Overloaded.into());
        }
        let (sender, receiver) = oneshot::channel();
        self.waiters.push_back(Waiter { post_count, sender });
        Ok(Some(receiver))
    }

    fn release_batch(&mut self, queue_delay: Duration) {
        let post_count = if queue_delay > TARGET_QUEUE_DELAY {
            self.batch_post_count * 7 / 8
        } else {
            self.batch_post_count + BATCH_GROWTH_POST_COUNT
        };
        self.batch_post_count = post_count.clamp(MIN_BATCH_POST_COUNT, MAX_BATCH_POST_COUNT);
        let mut released_post_count = 0;
        while released_post_count < self.batch_post_count
            && let Some(Waiter { post_count, sender }) = self.waiters.pop_front()
        {
            // A load that has timed out uses none of the batch.
            released_post_count += sender.send(()).map_or(0, |()| post_count);
        }
    }
}

/// Starts or prolongs pacing.
pub(crate) fn start_fetch_pacing(service: &Service) {
    let earliest_end = service.host.get_time().monotonic + PACING_DURATION;
    if service.publishing.fetch_pacer.borrow_mut().earliest_end.replace(earliest_end).is_none() {
        service.spawn_task(release_batches);
    }
}

async fn release_batches(service: Service) {
    let latest_end = service.host.get_time().monotonic + MAX_PACING_DURATION;
    loop {
        service.sleep_for(BATCH_INTERVAL).await;
        let mut pacer = service.publishing.fetch_pacer.borrow_mut();
        pacer.release_batch(service.host.get_longest_queue_delay());
        let now = service.host.get_time().monotonic;
        if now >= latest_end || (pacer.waiters.is_empty() && pacer.earliest_end <= Some(now)) {
            // Dropping a waiter's sender also releases it.
            *pacer = FetchPacer::default();
            return;
        }
    }
}

/// Waits, while fetches are paced, until a prefetch may start.
pub(super) async fn postpone_prefetch(service: &Service) {
    if service.publishing.fetch_pacer.borrow().earliest_end.is_some() {
        let random_bytes = service.generate_random_bytes();
        let Range { start, end } = PREFETCH_DELAYS_MS;
        let delay_ms = start + u64::from_le_bytes(random_bytes) % (end - start);
        service.sleep_for(Duration::from_millis(delay_ms)).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_active_pacer() -> FetchPacer {
        FetchPacer { earliest_end: Some(MonotonicTime(0)), ..FetchPacer::default() }
    }

    #[test]
    fn batches_grow_until_heartbeats_are_delayed_and_then_shrink_to_their_minimum() {
        let mut pacer = create_active_pacer();
        let _receivers = Vec::from_iter((0..10_000).map(|_| pacer.queue_fetch(1)));
        let mut count_released = |delay_ms| {
            let waiter_count = pacer.waiters.len();
            pacer.release_batch(Duration::from_millis(delay_ms));
            waiter_count - pacer.waiters.len()
        };
        let counts = [0, 0, 60, 61, 61, 900, 900, 0].map(&mut count_released);
        assert_eq!(counts, [48, 56, 64, 56, 49, 48, 48, 56]);
    }

    #[test]
    fn cancelled_loads_delay_no_other_load() {
        let mut pacer = create_active_pacer();
        (0..100).for_each(|_| drop(pacer.queue_fetch(20)));
        let mut receiver = pacer.queue_fetch(200).unwrap().unwrap();
        pacer.release_batch(Duration::ZERO);
        assert_eq!(receiver.try_recv(), Ok(Some(())));
    }
}
