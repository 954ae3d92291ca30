//! [`UnreachableTargets`]: keeps the requests that wait for one cell out of the windows of all others.
//!
//! A target is unreachable from the timeout of a call until the next answer. A request that calls it
//! exchanges the permit of its class for one of that target. It is still sent, so an outdated mark
//! fails no request below the target's limit.

use rustc_hash::FxHashMap;
use zimra_protocol::{Error, ErrorCode};
use zimra_service::{Permit, RETRY_DELAY};

use crate::wire::Target;

/// The requests that may wait for one target. Reads leave half to writes.
const MAX_REQUEST_COUNT: usize = 4096;
/// From this many targets on, those for which no request waits are forgotten.
const MAX_TARGET_COUNT: usize = 64 * 1024;

#[derive(Default)]
pub(crate) struct UnreachableTargets {
    /// Each waiting request holds a clone.
    permits: FxHashMap<Target, Permit>,
}

impl UnreachableTargets {
    pub(crate) fn record_timeout(&mut self, target: Target) {
        if self.permits.len() >= MAX_TARGET_COUNT {
            self.permits.retain(|_, permit| permit.count_clones() > 0);
        }
        self.permits.entry(target).or_default();
    }

    pub(crate) fn record_answer(&mut self, target: Target) {
        self.permits.remove(&target);
    }

    pub(crate) fn contains(&self, target: Target) -> bool {
        self.permits.contains_key(&target)
    }

    /// If `target` is unreachable and `take_permit` returns a permit, returns one of `target` instead.
    pub(crate) fn exchange_permit(
        &self,
        target: Target,
        is_read: bool,
        take_permit: impl FnOnce() -> Option<Permit>,
    ) -> Result<Option<Permit>, Error> {
        match self.permits.get(&target).filter(|_| take_permit().is_some()) {
            Some(it) if it.count_clones() >= MAX_REQUEST_COUNT / if is_read { 2 } else { 1 } => {
                Err(Error::from(ErrorCode::Unavailable).with_retry_after(RETRY_DELAY))
            }
            permit => Ok(permit.cloned()),
        }
    }
}
