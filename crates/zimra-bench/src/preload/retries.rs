//! [`Retries`]: repeats the requests of a preload for as long as the cluster completes any.
//!
//! Thousands of cells share the cluster, so the time that one needs grows with the population.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::{Instant, sleep};
use zimra_protocol::Error;

/// The time without any success after which a request's error is final.
const STALL_TIMEOUT: Duration = Duration::from_secs(90);
const RETRY_DELAY: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Retries {
    success_count: AtomicU64,
}

impl Retries {
    pub(super) fn record_success(&self) {
        self.success_count.fetch_add(1, Relaxed);
    }

    pub(super) async fn repeat_attempt<F: Future<Output = Result<(), Error>>>(
        &self,
        send_attempt: impl Fn() -> F,
    ) -> Result<(), Error> {
        let read_progress = || (self.success_count.load(Relaxed), Instant::now());
        let (mut success_count, mut counted_at) = read_progress();
        loop {
            let result = send_attempt().await;
            if self.success_count.load(Relaxed) > success_count {
                (success_count, counted_at) = read_progress();
            }
            match result {
                Err(error) if error.code.is_retryable() && counted_at.elapsed() < STALL_TIMEOUT => {
                    sleep(RETRY_DELAY).await;
                }
                result => return result,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use zimra_protocol::ErrorCode;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn request_fails_only_after_all_others_have_stalled_too() {
        let (retries, start) = (Retries::default(), Instant::now());
        let send_attempt = || async {
            if start.elapsed() <= Duration::from_secs(300) {
                retries.record_success();
            }
            Err(ErrorCode::OutcomeUnknown.into())
        };
        assert!(retries.repeat_attempt(send_attempt).await.is_err());
        assert_eq!(start.elapsed().as_secs(), 390);
    }
}
