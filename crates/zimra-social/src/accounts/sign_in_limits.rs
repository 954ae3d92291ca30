//! [`SignInLimits`]: throttles guesses at a password without locking its owner out.
//!
//! Each source of sign-ins has its own bucket, so one guesser exhausts nobody else's. A guesser can
//! have many sources, so those that have never signed in to the account also share a bucket, which
//! bounds the total rate of guesses. A source that has signed in does not depend on that bucket.

use serde::{Deserialize, Serialize};
use zimra_protocol::{Error, Timestamp};

use super::{BucketRate, TokenBucket};
use crate::Table;
use crate::checkpoint::checkpoint_fields;

/// The shared bucket holds the bursts of this many sources, and refills at the rate of one.
const SHARED_BURST_COUNT: u32 = 10;
const MAX_KNOWN_SOURCES: usize = 16;
const MAX_UNKNOWN_SOURCES: usize = 128;

/// The keyed hash of a terminal and of the address of its client.
pub type SourceHash = [u8; 4];

/// A sign-in as the limits see it.
#[derive(Clone, Copy)]
pub struct SignInAttempt {
    /// The account.
    pub index: u32,
    /// Where the attempt comes from.
    pub source: SourceHash,
    /// The limit on the failures of one source.
    pub rate: BucketRate,
    /// The time on the cell's clock.
    pub now: Timestamp,
}

impl SignInAttempt {
    fn get_shared_rate(self) -> BucketRate {
        BucketRate { burst: self.rate.burst.saturating_mul(SHARED_BURST_COUNT), ..self.rate }
    }
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Source {
    hash: SourceHash,
    /// Whether a sign-in from the source has succeeded.
    is_known: bool,
    failures: TokenBucket,
}

/// By account index, the known sources and the others that failed recently, least recent first.
#[derive(Default)]
pub struct SignInLimits {
    sources: Table<u32, Vec<Source>>,
}

checkpoint_fields!(SignInLimits { sources });

impl SignInLimits {
    /// Returns `RateLimited` if the verdict of `attempt` must not be revealed. `shared_failures` is
    /// the account's shared bucket.
    pub fn check_attempt(
        &self,
        attempt: SignInAttempt,
        shared_failures: &TokenBucket,
    ) -> Result<(), Error> {
        let source = self.find_source(attempt);
        source.failures.check_token(attempt.rate, attempt.now.0)?;
        if source.is_known {
            return Ok(());
        }
        shared_failures.check_token(attempt.get_shared_rate(), attempt.now.0)
    }

    pub(super) fn record_failure(
        &mut self,
        attempt: SignInAttempt,
        shared_failures: &mut TokenBucket,
    ) -> Result<(), Error> {
        let mut source = self.find_source(attempt);
        source.failures.take_token(attempt.rate, attempt.now.0)?;
        if !source.is_known {
            shared_failures.take_token(attempt.get_shared_rate(), attempt.now.0)?;
        }
        self.store_source(attempt, source);
        Ok(())
    }

    pub(super) fn record_success(&mut self, attempt: SignInAttempt) {
        self.store_source(attempt, Source { is_known: true, ..self.find_source(attempt) });
    }

    pub(super) fn remove_sources(&mut self, index: u32) {
        self.sources.remove(&index);
    }

    fn find_source(&self, SignInAttempt { index, source: hash, .. }: SignInAttempt) -> Source {
        let mut sources = self.sources.get(&index).into_iter().flatten().copied();
        sources.find(|source| source.hash == hash).unwrap_or(Source { hash, ..Source::default() })
    }

    fn store_source(&mut self, attempt: SignInAttempt, source: Source) {
        let sources = self.sources.get_or_default(attempt.index);
        sources.retain(|it| {
            it.hash != source.hash && (it.is_known || !it.failures.is_full(attempt.now.0))
        });
        let max_count = if source.is_known { MAX_KNOWN_SOURCES } else { MAX_UNKNOWN_SOURCES };
        let mut peers = (0..sources.len()).filter(|&it| sources[it].is_known == source.is_known);
        if let Some(oldest_index) = peers.next()
            && 1 + peers.count() >= max_count
        {
            sources.remove(oldest_index);
        }
        sources.push(source);
        sources.shrink_to_fit();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sources_are_bounded_and_failures_evict_no_known_one() {
        let (mut limits, mut shared_failures) = (SignInLimits::default(), TokenBucket::default());
        let rate = BucketRate { interval_us: 1, burst: 1000 };
        let build_attempt = |number: u32, now| SignInAttempt {
            index: 0,
            source: number.to_le_bytes(),
            rate,
            now: Timestamp(now),
        };
        (0..100).for_each(|number| limits.record_success(build_attempt(number, 0)));
        for number in 100..1000 {
            limits.record_failure(build_attempt(number, 0), &mut shared_failures).unwrap();
        }
        assert_eq!(limits.sources.get(&0).unwrap().len(), MAX_KNOWN_SOURCES + MAX_UNKNOWN_SOURCES);
        assert!(limits.find_source(build_attempt(84, 0)).is_known);
        limits.record_success(build_attempt(84, 1));
        assert_eq!(limits.sources.get(&0).unwrap().len(), MAX_KNOWN_SOURCES);
    }
}
