//! [`RateLimiter`]: volatile token buckets by key.

use std::cell::{Cell, RefCell};
use std::hash::Hash;

use rustc_hash::FxHashMap;
use zimra_config::RateLimit;
use zimra_protocol::{Error, MonotonicTime};
use zimra_social::accounts::{BucketRate, TokenBucket};

const MIN_PRUNE_THRESHOLD: usize = 1024;

/// Holds only the buckets that are not full, so its size follows the rate of requests.
pub(crate) struct RateLimiter<K> {
    buckets: RefCell<FxHashMap<K, TokenBucket>>,
    prune_threshold: Cell<usize>,
}

impl<K> Default for RateLimiter<K> {
    fn default() -> Self {
        Self { buckets: RefCell::default(), prune_threshold: Cell::new(MIN_PRUNE_THRESHOLD) }
    }
}

impl<K: Eq + Hash> RateLimiter<K> {
    /// Takes a token from the bucket of `key`, or returns `RateLimited` with a retry delay.
    pub(crate) fn take_token(
        &self,
        key: K,
        limit: RateLimit,
        now: MonotonicTime,
    ) -> Result<(), Error> {
        let mut buckets = self.buckets.borrow_mut();
        if buckets.len() >= self.prune_threshold.get() {
            buckets.retain(|_, bucket| !bucket.is_full(now.0));
            self.prune_threshold.set(MIN_PRUNE_THRESHOLD.max(2 * buckets.len()));
            buckets.shrink_to(self.prune_threshold.get());
        }
        buckets.entry(key).or_default().take_token(to_bucket_rate(limit), now.0)
    }
}

pub(super) fn to_bucket_rate(limit: RateLimit) -> BucketRate {
    BucketRate { interval_us: (1e6 / limit.per_second) as u64, burst: limit.burst }
}
