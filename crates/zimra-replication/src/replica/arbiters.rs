//! Records a group's term on the arbiters: fixed satellites that outlast the loss of its replicas.
//!
//! Two events leave no trace on the voters that may later return. A forced recovery happens without
//! them, and a fixed group on three empty disks looks new. So the leader of a forced recovery, and
//! every leader of a fixed group, writes its term into a tombstone on each arbiter. An election
//! without a surviving voter reads it from half of them or more: `witnesses.rs`.

use std::time::Duration;

use zimra_protocol::{MonotonicTime, SatelliteId, StateMachine};

use super::{Replica, RoleState};
use crate::context::Context;
use crate::log::Term;
use crate::membership::Membership;
use crate::message::GroupMessage;

/// All groups have the same arbiters, which bounds the connections of a restarted cluster.
const ARBITER_COUNT: usize = 16;

/// Returns satellites that are spread evenly over `hosts`, which has the host of each satellite.
/// A different result for the same `hosts` would hide the terms that are already recorded.
pub(crate) fn select_arbiters(hosts: &[u16]) -> Vec<SatelliteId> {
    let mut satellites = Vec::from_iter(hosts.iter().zip((0..=u16::MAX).map(SatelliteId)));
    satellites.sort_unstable();
    let count = ARBITER_COUNT.min(satellites.len());
    (0..count).map(|index| satellites[index * satellites.len() / count].1).collect()
}

/// A leader's progress in recording its term.
pub(super) struct TermAnnouncement {
    unacknowledged: Vec<SatelliteId>,
    started_at: MonotonicTime,
    resend_at: MonotonicTime,
    resend_interval: Duration,
}

impl TermAnnouncement {
    pub(super) fn new<M: StateMachine>(context: &Context<M>, membership: &Membership) -> Box<Self> {
        let mut unacknowledged = context.arbiters.clone();
        unacknowledged.retain(|&arbiter| !membership.contains_satellite(arbiter));
        Box::new(Self {
            unacknowledged,
            started_at: context.now,
            resend_at: context.now,
            resend_interval: context.config.heartbeat_interval,
        })
    }

    /// Returns whether a majority of the arbiters has synced the term, or has had the time to. A
    /// forced recovery must also be possible when most of them are lost.
    pub(super) fn is_finished<M: StateMachine>(&self, context: &Context<M>) -> bool {
        let awaited = self.unacknowledged.iter().filter(|arbiter| !context.is_retired(**arbiter));
        2 * awaited.count() < context.count_active_arbiters()
            || self.started_at + context.config.election_timeout <= context.now
    }
}

impl<M: StateMachine> Replica<M> {
    /// Sends the term to the arbiters that have not acknowledged it. It waits for a commit in that
    /// term, because the record tells a fixed group that it has had one.
    pub(super) fn announce_term(&mut self, context: &mut Context<M>) -> Option<MonotonicTime> {
        let RoleState::Leader(leader) = &mut self.role else { return None };
        let announcement = leader.announcement.as_mut()?;
        if self.commit.term < self.term || announcement.unacknowledged.is_empty() {
            return None;
        }
        if announcement.resend_at <= context.now {
            announcement.resend_at = context.now + announcement.resend_interval;
            announcement.resend_interval =
                (2 * announcement.resend_interval).min(context.config.orphan_timeout);
            for &arbiter in &announcement.unacknowledged {
                let message = GroupMessage::RecordTerm { term: self.term };
                context.outbox.send_to_group(arbiter, self.group, message);
            }
        }
        Some(announcement.resend_at)
    }

    pub(crate) fn handle_record_term(
        &mut self,
        context: &mut Context<M>,
        from: SatelliteId,
        term: Term,
    ) {
        if term > self.term {
            self.become_leaderless(context);
            self.raise_term(context, term);
        }
        let message = GroupMessage::TermRecorded { term };
        self.send_after_sync(context, self.storage.term_batch_number, from, message);
    }

    pub(crate) fn handle_term_recorded(&mut self, from: SatelliteId, term: Term) {
        if let RoleState::Leader(leader) = &mut self.role
            && let Some(announcement) = &mut leader.announcement
            && term == self.term
        {
            announcement.unacknowledged.retain(|&arbiter| arbiter != from);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_of_four_hosts_has_a_quarter_of_the_arbiters() {
        let hosts = Vec::from_iter((0..1584).map(|satellite| satellite % 4));
        let arbiters = select_arbiters(&hosts);
        for host in 0..4 {
            assert_eq!(arbiters.iter().filter(|arbiter| arbiter.0 % 4 == host).count(), 4);
        }
    }
}
