//! The follower's side of heartbeats: lease grants, which are commitments not to elect another leader.
//!
//! An engine that receives a heartbeat assures its sender that, for `election_timeout` and a part of
//! the heartbeat's grace period, no replica that follows the sender will vote. No later message
//! shortens that. One grant covers all their groups, so idle groups need no
//! timers. When it expires, all those replicas become leaderless, and the next grant has a new
//! epoch. A leader counts a grant for a group only if the group's replica has answered in the
//! leader's term under the same epoch. A healed link therefore cannot revive a lease: the replica
//! may have voted in between, and must confirm the term again.
//!
//! Grants are kept per incarnation of the sender and end only by timeout. Incarnations are not
//! ordered, so ending a grant upon seeing another incarnation would let a delayed frame of a dead
//! process cancel a grant to the live one.

use std::time::Duration;

use rustc_hash::FxHashMap;
use zimra_protocol::MonotonicTime;

use crate::message::{Epoch, Sender};

struct LeaseGrant {
    epoch: Epoch,
    expires_at: MonotonicTime,
    /// The rest of the latest failure timeout. No lease relies on it, so it ends with the queueing.
    extension: Duration,
    /// The queue delay for which the latest grace period allows.
    queue_delay: Duration,
}

impl LeaseGrant {
    fn get_end(&self) -> MonotonicTime {
        self.expires_at + self.extension
    }
}

pub(crate) struct LeaseGrants {
    by_sender: FxHashMap<Sender, LeaseGrant>,
    last_epoch: Epoch,
}

impl LeaseGrants {
    /// `first_epoch` must be random, so that the epochs of different incarnations differ.
    pub(crate) fn new(first_epoch: Epoch) -> Self {
        Self { by_sender: FxHashMap::default(), last_epoch: first_epoch }
    }

    /// Makes the grant to `sender` last at least until `expires_at`, and returns its epoch.
    pub(crate) fn renew(&mut self, sender: Sender, expires_at: MonotonicTime) -> Epoch {
        let grant = self.by_sender.entry(sender).or_insert_with(|| {
            self.last_epoch.0 += 1;
            LeaseGrant {
                epoch: self.last_epoch,
                expires_at,
                extension: Duration::ZERO,
                queue_delay: Duration::ZERO,
            }
        });
        grant.expires_at = grant.expires_at.max(expires_at);
        grant.epoch
    }

    pub(crate) fn get_epoch(&self, sender: Sender) -> Option<Epoch> {
        self.by_sender.get(&sender).map(|grant| grant.epoch)
    }

    pub(crate) fn set_grace(&mut self, sender: Sender, extension: Duration, queue_delay: Duration) {
        if let Some(grant) = self.by_sender.get_mut(&sender) {
            (grant.extension, grant.queue_delay) = (extension, queue_delay);
        }
    }

    /// Prolongs the grants by a `pause` of this engine, unless its `excess` over the pause
    /// threshold is a queue delay for which they already allow.
    pub(crate) fn exclude_pause(&mut self, pause: Duration, excess: Duration) {
        for grant in self.by_sender.values_mut().filter(|grant| excess > grant.queue_delay) {
            grant.expires_at = grant.expires_at + pause;
        }
    }

    pub(crate) fn get_next_expiry(&self) -> Option<MonotonicTime> {
        self.by_sender.values().map(LeaseGrant::get_end).min()
    }

    /// Ends the grants that are due, and returns their recipients.
    pub(crate) fn remove_expired(&mut self, now: MonotonicTime) -> Vec<Sender> {
        let expired = self.by_sender.extract_if(|_, grant| grant.get_end() <= now);
        expired.map(|(sender, _)| sender).collect()
    }
}
