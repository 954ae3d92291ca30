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

use rustc_hash::FxHashMap;
use zimra_protocol::MonotonicTime;

use crate::Config;
use crate::message::{Epoch, Sender};

struct Promise {
    epoch: Epoch,
    expires_at: MonotonicTime,
    is_extended: bool,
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
            Promise { epoch: self.last_epoch, expires_at: now, is_extended: false }
        });
        promise.expires_at = now + config.election_timeout;
        promise.is_extended = false;
        promise.epoch
    }

    pub(crate) fn get_next_expiry(&self) -> Option<MonotonicTime> {
        self.by_sender.values().map(|promise| promise.expires_at).min()
    }

    /// Ends the promises that are due, and returns their recipients.
    pub(crate) fn remove_expired(&mut self, config: &Config, now: MonotonicTime) -> Vec<Sender> {
        let mut expired = Vec::new();
        self.by_sender.retain(|&sender, promise| {
            // A timer that fires this late shows that this process was not running, so the
            // sender's heartbeats may be waiting in a socket buffer.
            if now - promise.expires_at > config.heartbeat_interval && !promise.is_extended {
                promise.expires_at = now + 2 * config.heartbeat_interval;
                promise.is_extended = true;
            }
            if promise.expires_at <= now {
                expired.push(sender);
            }
            promise.expires_at > now
        });
        expired
    }
}
