//! The uncommitted entries that a forced recovery cannot commit as they are.
//!
//! They may be acknowledged, so it keeps their commands. But if a quorum lacked them, it may have
//! acknowledged other commands at their indexes, with the ids that these would get.
//!
//! - A replica that loses its leader knows whether that is possible: it is not if the replica and
//!   that leader together are part of every quorum. Otherwise it marks the entries. A recovery omits
//!   those that it proposed itself, and so did not acknowledge. It commits the others' commands after
//!   the data loss, with new ids. None of them names another's result, because an entry arrives with
//!   a commit index at least as high as its proposer's.
//! - A replica that restarts marks them too, by the same rule. A leader then no longer knows which it
//!   acknowledged, so they are all committed after the data loss. Leaders and learners write their
//!   commit index soon after it changes, so this concerns only the writes of their last moments. After a
//!   mere crash of its process, a leader also has that of its last acknowledgement: `Event::Committing`.
//!
//! The state machine converts or omits the commands of both kinds.

use bytes::Bytes;
use smallvec::smallvec;
use zimra_protocol::{RecoveryOrder, SatelliteId, StateMachine};

use super::{Replica, RoleState};
use crate::context::Context;
use crate::log::{Payload, Position, Term};
use crate::record::{MinoritySuffix, Record};

impl<M: StateMachine> Replica<M> {
    /// Records the uncommitted entries of the leader that is being lost, if a quorum may lack them.
    pub(super) fn mark_minority_suffix(&mut self, context: &mut Context<M>) {
        let last = self.log.get_last();
        let leader = match self.role {
            RoleState::Leader(_) | RoleState::Transferring { .. } => self.member.satellite,
            RoleState::Follower { leader } if last.term == self.term => leader.satellite,
            RoleState::Follower { .. } | RoleState::Leaderless(_) => return,
        };
        let is_own = leader == self.member.satellite;
        if self.mark_uncommitted_entries(leader, is_own) {
            self.write_minority_suffix(context);
        }
    }

    /// Marks the entries of a replica from disk that has led `led_term`, or may have followed any voter.
    pub(super) fn mark_suffix_after_crash(&mut self, led_term: Term) {
        let own_satellite = self.member.satellite;
        let mut leaders = self.log.get_membership().list_satellites();
        leaders.retain(|satellite| *satellite != own_satellite);
        if led_term == self.log.get_last().term {
            leaders = smallvec![own_satellite];
        }
        leaders.into_iter().for_each(|leader| _ = self.mark_uncommitted_entries(leader, false));
    }

    /// Sets the mark if there is none, and a quorum may lack entries of `leader`. Returns whether it did.
    fn mark_uncommitted_entries(&mut self, leader: SatelliteId, is_own: bool) -> bool {
        let last = self.log.get_last();
        let may_be_replaced = [self.commit.index, last.index].into_iter().any(|index| {
            let membership = self.log.get_membership_at(index);
            membership
                .has_quorum(|voter| ![leader, self.member.satellite].contains(&voter.satellite))
        });
        // A leader has its earlier entries from their leader, as a voter, unless they are marked.
        let first_index = (self.commit.index + 1..=last.index).find(|&index| {
            leader != self.member.satellite
                || self.log.get_position(index).is_some_and(|it| it.term == last.term)
        });
        let first_index =
            first_index.filter(|_| may_be_replaced && self.find_minority_suffix().is_none());
        let suffix =
            first_index.map(|it| MinoritySuffix { first_index: it, last_term: last.term, is_own });
        self.minority_suffix = suffix.or(self.minority_suffix);
        suffix.is_some()
    }

    /// Keeps the mark in the term that this replica has won, whose entries may reach nobody either.
    pub(super) fn extend_minority_suffix(&mut self, context: &mut Context<M>) {
        if let Some(suffix) = self.find_minority_suffix() {
            self.minority_suffix = Some(MinoritySuffix { last_term: self.term, ..suffix });
            self.write_minority_suffix(context);
        }
    }

    /// Removes the mark from the disk of a leader that commits, whose commit index follows only with
    /// the next entry.
    pub(super) fn clear_minority_suffix(&mut self, context: &mut Context<M>) {
        if let Some(suffix) = self.minority_suffix.take_if(|it| it.last_term == self.term) {
            let cleared = MinoritySuffix { first_index: 0, ..suffix };
            self.write_record(context, &Record::MinoritySuffix(cleared));
        }
    }

    pub(super) fn write_minority_suffix(&mut self, context: &mut Context<M>) {
        if let Some(suffix) = self.find_minority_suffix() {
            self.write_record(context, &Record::MinoritySuffix(suffix));
        }
    }

    /// Truncates the log to the entries that a forced recovery commits as they are. Returns the
    /// commands that replace the others: those before the data loss, and those after it.
    pub(super) fn take_uncertain_commands(&mut self, context: &mut Context<M>) -> [Vec<Bytes>; 2] {
        let get_command = |index| match &self.log.get_entry(index)?.payload {
            Payload::Command(command) => Some(command),
            Payload::Membership(_) | Payload::Empty => None,
        };
        let convert_command = |index, order| {
            self.state.as_ref()?.convert_uncertain_command(get_command(index)?, order)
        };
        let is_changed = |&index: &u64| {
            convert_command(index, RecoveryOrder::BeforeDataLoss).as_ref() != get_command(index)
        };
        let marked_index = self.get_last_unmarked().index + 1;
        let has_restarted = self.is_from_disk && !self.is_promoted();
        let is_own = self.find_minority_suffix().is_some_and(|suffix| suffix.is_own);
        let end_index = if is_own { marked_index } else { self.log.get_last().index + 1 };
        let first_index = (self.commit.index + 1..marked_index)
            .find(|index| has_restarted && is_changed(index))
            .unwrap_or(marked_index);
        let commands = [
            (first_index..marked_index, RecoveryOrder::BeforeDataLoss),
            (marked_index..end_index, RecoveryOrder::AfterDataLoss),
        ]
        .map(|(indexes, order)| indexes.filter_map(|it| convert_command(it, order)).collect());
        self.abandon_proposals(context, first_index);
        self.log.truncate(first_index);
        self.storage.written_index = self.storage.written_index.min(first_index - 1);
        commands
    }

    /// Removes the mark up to `position`, which is another replica's last unmarked entry.
    pub(crate) fn handle_unmarked_position(&mut self, position: Position) {
        if let Some(suffix) = &mut self.minority_suffix
            && self.log.contains(position)
        {
            suffix.first_index = suffix.first_index.max(position.index + 1);
        }
    }

    /// Returns the last entry before the marked ones.
    pub(super) fn get_last_unmarked(&self) -> Position {
        let previous =
            self.find_minority_suffix().and_then(|it| self.log.get_position(it.first_index - 1));
        previous.unwrap_or_else(|| self.log.get_last())
    }

    /// Returns the marked entries, unless a leader has committed or continued them since.
    fn find_minority_suffix(&self) -> Option<MinoritySuffix> {
        let last = self.log.get_last();
        self.minority_suffix.filter(|suffix| {
            (self.commit.index + 1..=last.index).contains(&suffix.first_index)
                && last.term <= suffix.last_term
        })
    }
}
