//! [`Failovers`]: tells the calls that a failed holder never answered where to go.
//!
//! A replica forwards calls to its holder until its promise expires, so the calls of a whole election
//! timeout are lost. It remembers their workers, and names the next holder to them and to its own
//! worker. Their calls then wait neither for a timeout nor for the resend budget.
//!
//! The notice is only a hint. A lost, late or wrong one costs time, like any wrong guess.

use std::collections::BTreeSet;

use rustc_hash::{FxHashMap, FxHashSet};
use zimra_protocol::WorkerAddress;

use crate::rpc::wire::Target;

/// Has entries only for targets with a local replica.
#[derive(Default)]
pub(crate) struct Failovers {
    /// The targets whose replica has lost its holder, and knows no usable one yet.
    pending_targets: FxHashSet<Target>,
    /// The workers whose calls the replica has forwarded or returned since the last failover.
    callers: FxHashMap<Target, BTreeSet<WorkerAddress>>,
}

impl Failovers {
    pub(crate) fn add_caller(&mut self, target: Target, caller: WorkerAddress) {
        self.callers.entry(target).or_default().insert(caller);
    }

    pub(crate) fn begin_failover(&mut self, target: Target) {
        self.pending_targets.insert(target);
    }

    pub(crate) fn is_pending(&self, target: Target) -> bool {
        self.pending_targets.contains(&target)
    }

    /// Returns the callers of `target`.
    pub(crate) fn end_failover(&mut self, target: Target) -> BTreeSet<WorkerAddress> {
        self.pending_targets.remove(&target);
        self.callers.remove(&target).unwrap_or_default()
    }
}
