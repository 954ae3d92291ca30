//! Retry delays, and what limits retries and packets during an overload.

use std::time::Duration;

use rand::Rng;
use zimra_protocol::{Error, ErrorCode, MonotonicTime};

pub(super) const MIN_BACKOFF: Duration = Duration::from_millis(100);
const MAX_BACKOFF: Duration = Duration::from_secs(2);
/// A success earns one token.
const TOKENS_PER_RETRY: u32 = 10;
/// Covers the queued writes of a terminal that reconnects.
pub(super) const MAX_RETRY_BURST: u32 = 512;
/// The time without a refusal after which an overload has ended, and the budget is full again.
const BUDGET_RESET_DELAY: Duration = Duration::from_secs(3);
/// Each refusal prolongs batching by its retry delay, up to this time.
const MAX_BATCHING_TIME: Duration = Duration::from_secs(1);
/// The remaining time of batching, in intervals between batches.
const BATCHING_INTERVAL_COUNT: u32 = 5;

/// Limits the retries of requests that were refused as overloaded. A delay alone only postpones the
/// load: in a long overload, every refused request would still arrive several times.
#[derive(Default)]
pub(super) struct RetryBudget {
    spent_tokens: u32,
    reset_at: MonotonicTime,
}

impl RetryBudget {
    pub(super) fn record_success(&mut self) {
        self.spent_tokens = self.spent_tokens.saturating_sub(1);
    }

    /// Returns whether a retry is allowed. Reads leave most of the budget to writes.
    pub(super) fn take_retry(&mut self, now: MonotonicTime, is_write: bool) -> bool {
        if std::mem::replace(&mut self.reset_at, now + BUDGET_RESET_DELAY) <= now {
            self.spent_tokens = 0;
        }
        let burst = if is_write { MAX_RETRY_BURST } else { MAX_RETRY_BURST / 16 };
        let is_allowed = self.spent_tokens + TOKENS_PER_RETRY <= burst * TOKENS_PER_RETRY;
        self.spent_tokens += TOKENS_PER_RETRY * u32::from(is_allowed);
        is_allowed
    }
}

/// Sends requests in batches after refusals. A packet and its system calls cost a satellite more
/// than most requests do, and it cannot save them by refusing. A refusal by another satellite has no
/// retry delay, so an overloaded far cell delays no other request.
#[derive(Default)]
pub(super) struct Batching {
    ends_at: MonotonicTime,
    pub(super) next_batch_at: MonotonicTime,
}

impl Batching {
    pub(super) fn record_refusal(&mut self, now: MonotonicTime, retry_delay: Duration) {
        self.ends_at = (self.ends_at.max(now) + retry_delay).min(now + MAX_BATCHING_TIME);
    }

    pub(super) fn is_active(&self, now: MonotonicTime) -> bool {
        now < self.ends_at
    }

    pub(super) fn record_batch(&mut self, now: MonotonicTime) {
        self.next_batch_at = now + (self.ends_at - now) / BATCHING_INTERVAL_COUNT;
    }
}

/// Returns the delay before retrying work that first failed `elapsed` ago, and now with `error`.
///
/// A delay in proportion to `elapsed` grows exponentially. Outside overload it is at most half of
/// `elapsed`, so an outage of 1 s stalls a request for at most 1.5 s.
pub(super) fn compute_delay(error: &Error, elapsed: Duration, rng: &mut impl Rng) -> Duration {
    let backoff = if error.code == ErrorCode::Overloaded { elapsed } else { elapsed / 2 };
    Duration::from_millis(error.retry_after_ms.into())
        + apply_jitter(backoff.clamp(MIN_BACKOFF, MAX_BACKOFF), rng)
}

/// Returns a random duration between half of `maximum` and `maximum`.
pub(super) fn apply_jitter(maximum: Duration, rng: &mut impl Rng) -> Duration {
    maximum.mul_f64(rng.random_range(0.5..1.0))
}
