//! [`UnreachableTargets`]: keeps the requests that wait for one cell out of the windows of all others.
//!
//! A target is unreachable from the timeout of a call until the next answer. A request that calls it
//! exchanges the permit of its class for one of that target. It is still sent, so an outdated mark
//! fails no request below the target's limit.
//!
//! Before the first timeout, a target holds the permits of only its first unanswered calls. Each
//! answer restarts that count, so a target that is slow still limits the rate of requests.

use rustc_hash::FxHashMap;
use zimra_protocol::{Error, ErrorCode};
use zimra_service::{Permit, RETRY_DELAY};

use crate::rpc::wire::Target;

/// The requests that may wait for one target. Reads leave half to writes.
const MAX_REQUEST_COUNT: usize = 4096;
/// The calls after a target's last answer whose requests keep the permits of their classes.
const MAX_UNANSWERED_COUNT: usize = 64;
/// From this many targets on, those for which no request waits are forgotten.
const MAX_TARGET_COUNT: usize = 64 * 1024;

#[derive(Default)]
pub(crate) struct UnreachableTargets {
    /// Each waiting request holds a clone.
    permits: FxHashMap<Target, Permit>,
    /// The calls that have started since each target's last answer.
    unanswered_counts: FxHashMap<Target, usize>,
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
        self.unanswered_counts.remove(&target);
    }

    pub(crate) fn contains(&self, target: Target) -> bool {
        self.permits.contains_key(&target)
    }

    /// Records a call. If `target` is unreachable and `take_permit` returns a permit, returns one of
    /// `target` instead.
    pub(crate) fn exchange_permit(
        &mut self,
        target: Target,
        is_read: bool,
        take_permit: impl FnOnce() -> Option<Permit>,
    ) -> Result<Option<Permit>, Error> {
        if self.unanswered_counts.len() >= MAX_TARGET_COUNT {
            self.unanswered_counts.clear();
        }
        let unanswered_count = self.unanswered_counts.entry(target).or_default();
        *unanswered_count += 1;
        let is_silent = *unanswered_count > MAX_UNANSWERED_COUNT || self.contains(target);
        let is_permit_released = is_silent && take_permit().is_some();
        match self.permits.get(&target).filter(|_| is_permit_released) {
            Some(it) if it.count_clones() >= MAX_REQUEST_COUNT / if is_read { 2 } else { 1 } => {
                Err(Error::from(ErrorCode::Unavailable).with_retry_after(RETRY_DELAY))
            }
            permit => Ok(permit.cloned()),
        }
    }
}
