//! Removes the replicas that no leader claims, but never a group's last copy.
//!
//! A leaderless replica that the group does not count on is an orphan. Silence does not show that
//! another copy exists, and neither does a tombstone, because all later replicas may be lost. So an
//! orphan keeps its state, from which an operator can recover, until a replica that has a holder and
//! all of its commits answers. Its tombstone then answers vote requests as it would have.

use zimra_protocol::{MonotonicTime, SatelliteId, StateMachine};

use super::witnesses::{WitnessQuorum, Witnesses};
use super::{Replica, RoleState};
use crate::context::Context;
use crate::message::GroupMessage;
use crate::tombstones::History;

impl<M: StateMachine> Replica<M> {
    fn is_orphan(&self) -> bool {
        let RoleState::Leaderless(election) = &self.role else { return false };
        !self.is_on_voter_satellite() || self.is_superseded_by(&election.newest_history)
    }

    /// Returns whether the replica has no state, or only that of a creation that never had a second voter.
    fn is_disposable(&self) -> bool {
        self.state.is_none()
            || (self.log.get_membership().has_single_voter() && self.log.get_last().term == 1)
    }

    /// Searches for a newer copy after each `orphan_timeout`, and returns the time of the next search.
    pub(super) fn advance_orphan(&mut self, context: &mut Context<M>) -> Option<MonotonicTime> {
        if self.state.is_some() && !self.is_orphan() {
            return None;
        }
        if self.contacted_at + context.config.orphan_timeout <= context.now {
            self.contacted_at = context.now;
            if self.is_disposable() {
                self.removal = Some(self.get_history());
            } else {
                self.search_newer_copy(context);
            }
        }
        Some(self.contacted_at + context.config.orphan_timeout)
    }

    /// Asks the last known voters. If an earlier search has failed, it also asks where the group should be.
    fn search_newer_copy(&mut self, context: &mut Context<M>) {
        let RoleState::Leaderless(election) = &mut self.role else { return };
        let membership = self.log.get_membership();
        let mut satellites = membership.list_satellites().to_vec();
        satellites.extend(election.newest_history.list_satellites());
        if std::mem::replace(&mut election.has_searched_copy, true) {
            let quorum = WitnessQuorum::Arbiters;
            satellites
                .extend(Witnesses::new(context, self.group, membership, quorum).list_unanswered());
        }
        self.send_history_queries(context, satellites);
    }

    fn send_history_queries(&self, context: &mut Context<M>, mut satellites: Vec<SatelliteId>) {
        satellites.sort_unstable();
        satellites.dedup();
        for satellite in satellites.into_iter().filter(|&it| it != self.member.satellite) {
            context.outbox.send_to_group(satellite, self.group, GroupMessage::HistoryQuery);
        }
    }

    /// Removes an orphan without an answer, as versions up to 0.5.0 did.
    #[cfg(test)]
    pub(crate) fn expire_orphan(&mut self) {
        assert!(self.is_orphan(), "the replica is no orphan");
        self.removal = Some(self.get_history());
    }

    pub(crate) fn handle_history_query(&self, context: &mut Context<M>, from: SatelliteId) {
        let is_live = self.state.is_some() && self.get_lease().holder.is_some();
        let message = GroupMessage::HistoryReply { history: self.get_history(), is_live };
        context.outbox.send_to_group(from, self.group, message);
    }

    pub(crate) fn handle_history_reply(
        &mut self,
        context: &mut Context<M>,
        history: History,
        is_live: bool,
    ) {
        if !self.is_orphan() {
            return;
        }
        let position = history.get_position();
        let is_voter_satellite = self.is_on_voter_satellite();
        let RoleState::Leaderless(election) = &mut self.role else { return };
        if election.force_at.is_some() {
            return;
        }
        if history == History::Dissolved {
            self.removal = Some(history);
        } else if is_live && position >= self.commit && !is_voter_satellite {
            self.removal = Some(self.get_history());
        } else if is_live && position >= election.newest_history.get_position() {
            self.remove_if_superseded(&history);
        } else if position > election.newest_history.get_position().max(self.commit) {
            let satellites = history.list_satellites().collect();
            election.newest_history = history;
            self.send_history_queries(context, satellites);
        }
    }
}
