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
//! Within the longest failure timeout, a grant also outlasts `MIN_PROBE_COUNT` liveness probes, each
//! sent in a turn of its own. So an engine with few turns does not mistake a starved sender for a failed one.
//!
//! Grants are kept per incarnation of the sender and end only by timeout. Incarnations are not
//! ordered, so ending a grant upon seeing another incarnation would let a delayed frame of a dead
//! process cancel a grant to the live one.

use std::time::Duration;

use rustc_hash::FxHashMap;
use zimra_protocol::{MonotonicTime, SatelliteId};

use crate::message::{Epoch, Sender};
use crate::{Config, ProbeAnswer};

const MIN_PROBE_COUNT: u32 = 3;

#[derive(Default)]
struct LeaseGrant {
    epoch: Epoch,
    renewed_at: MonotonicTime,
    expires_at: MonotonicTime,
    /// The rest of the latest failure timeout. No lease relies on it, so it ends with the queueing.
    extension: Duration,
    /// The queue delay for which the latest grace period allows.
    queue_delay: Duration,
    next_probe_at: MonotonicTime,
    unanswered_probe_count: u32,
    /// The end of the longest failure timeout, after which no further probe is awaited.
    probes_end_at: MonotonicTime,
}

impl LeaseGrant {
    fn get_end(&self) -> MonotonicTime {
        let end = self.expires_at + self.extension;
        if self.unanswered_probe_count >= MIN_PROBE_COUNT {
            end
        } else {
            end.max(self.probes_end_at)
        }
    }

    fn restart_probes(&mut self, config: &Config, now: MonotonicTime) {
        self.next_probe_at = now + config.get_watchdog_interval();
        self.unanswered_probe_count = 0;
        self.probes_end_at = now + config.get_failure_timeout(Duration::MAX);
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

    /// Makes the grant to `sender` last at least for `duration`, and returns its epoch.
    pub(crate) fn renew(
        &mut self,
        config: &Config,
        now: MonotonicTime,
        sender: Sender,
        duration: Duration,
    ) -> Epoch {
        let grant = self.by_sender.entry(sender).or_insert_with(|| {
            self.last_epoch.0 += 1;
            LeaseGrant { epoch: self.last_epoch, ..LeaseGrant::default() }
        });
        (grant.renewed_at, grant.expires_at) = (now, grant.expires_at.max(now + duration));
        grant.restart_probes(config, now);
        grant.epoch
    }

    /// Gives a starved satellite the longest failure timeout. Unless this one `has_spare_cpu`, it
    /// would be no faster as the holder, so the timeout also restarts. Probes take another path than
    /// heartbeats, so they excuse no silence beyond `orphan_timeout`.
    pub(crate) fn handle_probe_answer(
        &mut self,
        config: &Config,
        now: MonotonicTime,
        answer: ProbeAnswer,
        has_spare_cpu: bool,
    ) {
        for (sender, grant) in &mut self.by_sender {
            if sender.satellite == answer.from
                && answer.started_at <= grant.renewed_at
                && now < grant.renewed_at + config.orphan_timeout
            {
                let start = if has_spare_cpu { grant.renewed_at } else { now };
                let end = start + config.get_failure_timeout(Duration::MAX);
                if !has_spare_cpu {
                    grant.restart_probes(config, now);
                }
                grant.extension = grant.extension.max(end - grant.expires_at);
            }
        }
    }

    /// Appends the satellites whose probe is due to `probes`.
    pub(crate) fn take_due_probes(
        &mut self,
        config: &Config,
        now: MonotonicTime,
        probes: &mut Vec<SatelliteId>,
    ) {
        for (sender, grant) in self.by_sender.iter_mut().filter(|(_, it)| it.next_probe_at <= now) {
            grant.next_probe_at = now + config.heartbeat_interval;
            grant.unanswered_probe_count += 1;
            probes.push(sender.satellite);
        }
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
            grant.probes_end_at = grant.probes_end_at + pause;
        }
    }

    /// Returns the time of the next expiry or probe.
    pub(crate) fn poll_timeout(&self) -> Option<MonotonicTime> {
        self.by_sender.values().map(|grant| grant.get_end().min(grant.next_probe_at)).min()
    }

    /// Ends the grants that are due, and returns their recipients.
    pub(crate) fn remove_expired(&mut self, now: MonotonicTime) -> Vec<Sender> {
        let expired = self.by_sender.extract_if(|_, grant| grant.get_end() <= now);
        expired.map(|(sender, _)| sender).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::Incarnation;

    #[test]
    fn grant_ends_with_the_longest_failure_timeout_however_few_probes_were_sent() {
        let (config, mut grants) = (Config::default(), LeaseGrants::new(Epoch::default()));
        let sender = Sender { satellite: SatelliteId(1), incarnation: Incarnation(0) };
        let (start, timeout) = (MonotonicTime(0), config.get_failure_timeout(Duration::MAX));
        grants.renew(&config, start, sender, config.election_timeout);
        assert!(grants.remove_expired(start + timeout / 2).is_empty());
        grants.take_due_probes(&config, start + timeout / 2, &mut Vec::new());
        assert_eq!(grants.remove_expired(start + timeout).len(), 1);
    }
}
