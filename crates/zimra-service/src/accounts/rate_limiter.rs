//! [`RateLimiter`]: volatile token buckets by key.

use std::cell::RefCell;
use std::hash::Hash;

use rustc_hash::FxHashMap;
use zimra_config::RateLimit;
use zimra_protocol::{Error, MonotonicTime};
use zimra_social::accounts::{BucketRate, TokenBucket};

/// Holds only the buckets that are not full, so its size follows the rate of requests.
pub(crate) struct RateLimiter<K> {
    buckets: RefCell<FxHashMap<K, TokenBucket>>,
}

impl<K> Default for RateLimiter<K> {
    fn default() -> Self {
        Self { buckets: RefCell::default() }
    }
}

impl<K: Eq + Hash> RateLimiter<K> {
    /// Takes a token from the bucket of `key`, and returns the bucket, or else `RateLimited` with a retry delay.
    pub(crate) fn take_token(
        &self,
        key: K,
        limit: RateLimit,
        now: MonotonicTime,
    ) -> Result<TokenBucket, Error> {
        let mut buckets = self.buckets.borrow_mut();
        if buckets.len() == buckets.capacity() {
            buckets.retain(|_, bucket| !bucket.is_full(now.0));
            // As many insertions as there are buckets pay for the next scan.
            let spare_count = buckets.len() + 1;
            buckets.shrink_to(4 * spare_count);
            buckets.reserve(spare_count);
        }
        let bucket = buckets.entry(key).or_default();
        bucket.take_token(to_bucket_rate(limit), now.0).map(|()| *bucket)
    }

    pub(super) fn set_bucket(&self, key: K, bucket: TokenBucket) {
        self.buckets.borrow_mut().insert(key, bucket);
    }
}

pub(super) fn to_bucket_rate(limit: RateLimit) -> BucketRate {
    BucketRate { interval_us: (1e6 / limit.per_second) as u64, burst: limit.burst }
}
