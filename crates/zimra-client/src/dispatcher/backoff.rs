//! Retry delays.

use std::time::Duration;

use rand::Rng;
use zimra_protocol::{Error, ErrorCode};

pub(super) const MIN_BACKOFF: Duration = Duration::from_millis(100);
const MAX_BACKOFF: Duration = Duration::from_secs(2);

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
