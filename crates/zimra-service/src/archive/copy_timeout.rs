//! [`CopyTimeout`]: the timeout of the large reads of one copy, which adapts to the rate of the link.

use std::cell::Cell;
use std::time::Duration;

use zimra_protocol::{Error, ErrorCode};

use super::calls::BACKGROUND_OPTIONS;
use crate::{CallOptions, Service};

/// The largest batch takes this long on a link of about 50 kbit/s, as do all concurrent reads of files.
const MAX_COPY_TIMEOUT: Duration = Duration::from_secs(160);

pub(super) struct CopyTimeout(Cell<Duration>);

impl CopyTimeout {
    pub(super) fn new() -> Self {
        Self(Cell::new(BACKGROUND_OPTIONS.timeout))
    }

    /// Repeats `read` after each timeout with twice the time, while `probe`, a small call, succeeds.
    pub(super) async fn run_read<T>(
        &self,
        service: &Service,
        read: impl AsyncFn(CallOptions) -> Result<T, Error>,
        probe: impl AsyncFn() -> bool,
    ) -> Option<T> {
        loop {
            let (timeout, start) = (self.0.get(), service.host.get_time().monotonic);
            match read(CallOptions { timeout, ..BACKGROUND_OPTIONS }).await {
                Err(it) if it.code == ErrorCode::OutcomeUnknown && timeout < MAX_COPY_TIMEOUT => {}
                Err(_) => return None,
                Ok(reply) => {
                    // A lost frame raises the timeout too, which would delay the retry of the next one.
                    let duration = service.host.get_time().monotonic - start;
                    self.0.set((2 * duration).max(BACKGROUND_OPTIONS.timeout));
                    return Some(reply);
                }
            }
            probe().await.then(|| self.0.set(2 * timeout))?;
        }
    }
}
