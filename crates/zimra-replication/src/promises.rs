//! The follower's side of heartbeats: promises not to elect another leader.
//!
//! An engine that receives a heartbeat promises its sender that, for `election_timeout`, no replica
//! that follows the sender will vote. One promise covers all their groups, so idle groups need no
//! timers. When it expires, all those replicas become leaderless, and the next promise has a new
//! epoch. A leader counts a promise for a group only if the group's replica has answered in the
//! leader's term under the same epoch. A healed link therefore cannot revive a lease: the replica
//! may have voted in between, and must confirm the term again.
//!
//! Promises are kept per incarnation of the sender and end only by timeout. Incarnations are not
//! ordered, so ending a promise upon seeing another incarnation would let a delayed frame of a dead
//! process cancel a promise to the live one.

use std::time::Duration;

use rustc_hash::FxHashMap;
use zimra_protocol::MonotonicTime;

use crate::Config;
use crate::message::{Epoch, Sender};

struct Promise {
    epoch: Epoch,
    expires_at: MonotonicTime,
    /// The sender's latest allowance for queueing. Keeping a promise for longer is always safe.
    grace_period: Duration,
}

impl Promise {
    fn get_end(&self) -> MonotonicTime {
        self.expires_at + self.grace_period
    }
}

pub(crate) struct Promises {
    by_sender: FxHashMap<Sender, Promise>,
    last_epoch: Epoch,
}

impl Promises {
    /// `first_epoch` must be random, so that the epochs of different incarnations differ.
    pub(crate) fn new(first_epoch: Epoch) -> Self {
        Self { by_sender: FxHashMap::default(), last_epoch: first_epoch }
    }

    /// Begins or prolongs the promise to `sender`, and returns its epoch.
    pub(crate) fn renew(&mut self, config: &Config, now: MonotonicTime, sender: Sender) -> Epoch {
        let promise = self.by_sender.entry(sender).or_insert_with(|| {
            self.last_epoch.0 += 1;
            Promise { epoch: self.last_epoch, expires_at: now, grace_period: Duration::ZERO }
        });
        promise.expires_at = now + config.election_timeout;
        promise.epoch
    }

    pub(crate) fn set_grace_period(&mut self, sender: Sender, grace_period: Duration) {
        self.by_sender.entry(sender).and_modify(|promise| promise.grace_period = grace_period);
    }

    /// Prolongs every promise by a `pause` of this engine.
    pub(crate) fn exclude_pause(&mut self, pause: Duration) {
        for promise in self.by_sender.values_mut() {
            promise.expires_at = promise.expires_at + pause;
        }
    }

    pub(crate) fn get_next_expiry(&self) -> Option<MonotonicTime> {
        self.by_sender.values().map(Promise::get_end).min()
    }

    /// Ends the promises that are due, and returns their recipients.
    pub(crate) fn remove_expired(&mut self, now: MonotonicTime) -> Vec<Sender> {
        let expired = self.by_sender.extract_if(|_, promise| promise.get_end() <= now);
        expired.map(|(sender, _)| sender).collect()
    }
}
