//! Tells the calls that a failed holder never answered where to go, as soon as that is known.
//!
//! A replica forwards calls to its holder until its promise expires, so the calls of a whole election
//! timeout are lost. It remembers their workers, and names the next holder to them and to its own
//! worker. Their calls then wait neither for a timeout nor for the resend budget.
//!
//! The notice is only a hint. A lost, late or wrong one costs time, like any wrong guess.

use std::collections::BTreeSet;

use rustc_hash::{FxHashMap, FxHashSet};
use zimra_protocol::{GroupId, Priority, WorkerAddress};

use crate::replicas::Resolution;
use crate::wire::{Holder, PeerMessage, Target};
use crate::worker::Worker;

/// Has entries only for targets with a local replica.
#[derive(Default)]
pub(crate) struct Failovers {
    /// The targets whose replica has lost its holder, and knows no usable one yet.
    pending_targets: FxHashSet<Target>,
    /// The workers whose calls the replica has forwarded or discarded since the last failover.
    callers: FxHashMap<Target, BTreeSet<WorkerAddress>>,
}

impl Failovers {
    pub(crate) fn add_caller(&mut self, target: Target, caller: WorkerAddress) {
        self.callers.entry(target).or_default().insert(caller);
    }

    /// Returns the callers of `target`.
    fn remove_target(&mut self, target: Target) -> BTreeSet<WorkerAddress> {
        self.pending_targets.remove(&target);
        self.callers.remove(&target).unwrap_or_default()
    }
}

impl Worker {
    /// Detects the start and the end of a failover, after the replica of `group` has changed.
    pub(crate) fn track_failover(&self, group: GroupId) {
        let target = Target::from(group);
        let mut failovers = self.failovers.borrow_mut();
        if self.get_status(group).is_none_or(|status| status.holder.is_none()) {
            failovers.pending_targets.insert(target);
        } else if !failovers.pending_targets.contains(&target) {
            return;
        }
        let holder = match self.resolve_target(target, 0) {
            Resolution::Local(lease_number) => {
                Holder { satellite: self.address.satellite, lease_number }
            }
            Resolution::Remote(holder) => holder,
            Resolution::Pending => return,
            Resolution::Absent => return drop(failovers.remove_target(target)),
        };
        for caller in failovers.remove_target(target) {
            self.send_message(caller, Priority::Interactive, &PeerMessage::Elected(target, holder));
        }
        self.handle_election(target, holder);
    }

    /// Sends the pending and the future calls for `target` to `holder`.
    pub(crate) fn handle_election(&self, target: Target, holder: Holder) {
        self.router.borrow_mut().record_holder(target, holder);
        self.pending_calls.borrow_mut().record_election(target, holder);
    }
}
