//! A token bucket in one integer (the generic cell rate algorithm), with time as an argument.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use zimra_protocol::{Error, ErrorCode};

/// The refill rate and capacity of a [`TokenBucket`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BucketRate {
    /// The time in which the bucket gains one token.
    pub interval_us: u64,
    /// The capacity, in tokens.
    pub burst: u32,
}

/// A token bucket. The default one is full.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenBucket {
    full_at_us: u64,
}

impl TokenBucket {
    /// Returns `RateLimited`, with the delay until the next token, if the bucket is empty.
    pub fn check_token(&self, rate: BucketRate, now_us: u64) -> Result<(), Error> {
        let tolerance_us = rate.interval_us.saturating_mul(rate.burst.saturating_sub(1).into());
        match self.full_at_us.saturating_sub(now_us).saturating_sub(tolerance_us) {
            0 => Ok(()),
            delay_us => {
                let delay = Duration::from_millis(delay_us.div_ceil(1000));
                Err(Error::from(ErrorCode::RateLimited).with_retry_after(delay))
            }
        }
    }

    /// Removes one token, or fails like [`Self::check_token`].
    pub fn take_token(&mut self, rate: BucketRate, now_us: u64) -> Result<(), Error> {
        self.check_token(rate, now_us)?;
        self.full_at_us = self.full_at_us.max(now_us).saturating_add(rate.interval_us);
        Ok(())
    }

    /// Returns the time from which the bucket is full.
    pub fn get_full_time_us(&self) -> u64 {
        self.full_at_us
    }

    /// Returns the same bucket on a clock that reads `new_now_us` when its own reads `now_us`.
    pub fn change_clock(self, now_us: u64, new_now_us: u64) -> Self {
        Self { full_at_us: new_now_us.saturating_add(self.full_at_us.saturating_sub(now_us)) }
    }

    /// Returns whether the bucket behaves like the default one from `now_us` on.
    pub fn is_full(&self, now_us: u64) -> bool {
        self.full_at_us <= now_us
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bucket_allows_its_burst_and_then_its_rate() {
        let rate = BucketRate { interval_us: 20_000, burst: 3 };
        let mut bucket = TokenBucket::default();
        for _ in 0..3 {
            bucket.take_token(rate, 1_000_000).unwrap();
        }
        assert_eq!(bucket.take_token(rate, 1_005_000).unwrap_err().retry_after_ms, 15);
        bucket.take_token(rate, 1_020_000).unwrap();
        assert!(bucket.take_token(rate, 1_020_000).is_err());
        assert!(!bucket.is_full(1_079_999) && bucket.is_full(1_080_000));
    }
}
