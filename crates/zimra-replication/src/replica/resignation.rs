//! The end of a lease without a transfer: when a leader resigns, and how the others learn of it.
//!
//! A lease that has ended never resumes. A report of that may therefore be delayed, repeated or
//! passed on, and it releases a follower from its grant before the grant expires.

use std::time::Duration;

use zimra_protocol::{MonotonicTime, SatelliteId, StateMachine};

use super::{Replica, RoleState};
use crate::Defect;
use crate::context::Context;
use crate::log::Term;
use crate::membership::Member;
use crate::message::{GroupMessage, Notice};

/// The number of heartbeat intervals without a quorum after which a new leader resigns. It may
/// begin with outdated suspicions.
const QUORUM_GRACE_INTERVAL_COUNT: u32 = 3;
/// A leader that has committed in its term waits only for the answer to its latest heartbeat.
const QUORUM_GRACE_DURATION: Duration = Duration::from_millis(20);

impl<M: StateMachine> Replica<M> {
    pub(super) fn resign_if_required(&mut self, context: &mut Context<M>) {
        if !self.must_resign(context) {
            return;
        }
        for follower in self.list_followers() {
            let message = GroupMessage::LeaseEnded { term: self.term };
            context.outbox.send_to_group(follower, self.group, message);
        }
        self.become_leaderless(context);
        // The others would yield to its longer log, although it may be unable to hear them.
        if let RoleState::Leaderless(election) = &mut self.role {
            election.pause_campaign(context);
        }
    }

    /// Has heartbeats tell `followers` that the lease of `resigned_term` has ended.
    pub(super) fn announce_resignation(
        &self,
        context: &mut Context<M>,
        followers: impl IntoIterator<Item = SatelliteId>,
    ) {
        for follower in followers {
            let notice = Notice::Resign { term: self.resigned_term };
            context.peers.post_notice(follower, self.group, notice);
        }
    }

    /// Returns whether the leader has lost its quorum, or has a stalled disk while the other voters
    /// sync theirs. Resigning releases followers that still receive its heartbeats.
    fn must_resign(&mut self, context: &mut Context<M>) -> bool {
        let RoleState::Leader(leader) = &mut self.role else { return false };
        if Defect::AcceptOldLease.is_enabled() || Defect::ReadWithoutLease.is_enabled() {
            return false;
        }
        let membership = self.log.get_membership();
        let is_live_follower = |voter: Member| {
            leader.find_progress(voter.satellite).is_some_and(|progress| {
                progress.replica.is_none_or(|replica| replica == voter.replica)
                    && context.peers.is_reachable(voter.satellite)
            })
        };
        let is_healthy_follower = |voter: Member| {
            is_live_follower(voter)
                && context.peers.get(voter.satellite).is_some_and(|peer| {
                    peer.local_sync_lag.is_failure()
                        && peer.is_responsive(&context.config, context.now)
                })
        };
        if context.is_disk_stalled() && membership.has_quorum(is_healthy_follower) {
            // The next holder may never see so short a stall, and would return the lease.
            context.disk.has_failed = true;
            return true;
        }
        if membership.has_quorum(|voter| voter == self.member || is_live_follower(voter)) {
            leader.resign_at = None;
            return false;
        }
        let grace_duration = if self.commit.term == self.term {
            QUORUM_GRACE_DURATION
        } else {
            QUORUM_GRACE_INTERVAL_COUNT * context.config.heartbeat_interval
        };
        *leader.resign_at.get_or_insert(context.now + grace_duration) <= context.now
    }

    /// Asks a leader that has sent this learner nothing for `orphan_timeout` whether it still leads.
    ///
    /// A delayed append can bind a new replica after its satellite has acknowledged the leader's
    /// resignation. Heartbeats for the sender's other groups would then keep it bound for ever.
    pub(super) fn query_silent_leader(
        &mut self,
        context: &mut Context<M>,
    ) -> Option<MonotonicTime> {
        let RoleState::Follower { leader } = self.role else { return None };
        if self.is_voter() || self.state.is_none() {
            return None;
        }
        if self.contacted_at + context.config.orphan_timeout <= context.now {
            self.contacted_at = context.now;
            let query = GroupMessage::LeaseQuery { term: self.term };
            context.outbox.send_to_group(leader.satellite, self.group, query);
        }
        Some(self.contacted_at + context.config.orphan_timeout)
    }

    /// The sender follows this satellite in `term`, so no other satellite can hold that lease.
    pub(crate) fn handle_lease_query(
        &self,
        context: &mut Context<M>,
        from: SatelliteId,
        term: Term,
    ) {
        if !self.is_leader() || self.term != term {
            context.outbox.send_to_group(from, self.group, GroupMessage::LeaseEnded { term });
        }
    }

    /// Releases this replica from its grant if that was made for `term` or an earlier one.
    pub(crate) fn handle_resignation(&mut self, context: &mut Context<M>, term: Term) {
        self.resigned_term = self.resigned_term.max(term);
        if term >= self.term && !matches!(self.role, RoleState::Leaderless(_)) {
            self.become_leaderless(context);
        }
    }
}
