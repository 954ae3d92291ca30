//! The uncommitted entries that a forced recovery cannot commit as they are.
//!
//! They may be acknowledged, so it keeps their commands. But if a quorum lacked them, it may have
//! acknowledged other commands at their indexes, with the ids that these would get.
//!
//! - A replica that loses its leader knows whether that is possible: it is not if the replica and
//!   that leader together are part of every quorum. Otherwise it marks the entries, and the recovery
//!   commits their commands after the data loss, with new ids. None of them names another's result,
//!   because an entry arrives with a commit index at least as high as its proposer's.
//! - A replica that has crashed does not know, and its last entry may have been acknowledged long
//!   ago. Its commands stay in place.
//!
//! The state machine converts or omits the commands of both kinds.

use bytes::Bytes;
use zimra_protocol::{RecoveryOrder, StateMachine};

use super::{Replica, RoleState};
use crate::context::Context;
use crate::log::{Payload, Position};
use crate::record::Record;

impl<M: StateMachine> Replica<M> {
    /// Records the uncommitted entries of the leader that is being lost, if a quorum may lack them.
    pub(super) fn mark_minority_suffix(&mut self, context: &mut Context<M>) {
        let last = self.log.get_last();
        let leader = match self.role {
            RoleState::Leader(_) | RoleState::Transferring { .. } => self.member.satellite,
            RoleState::Follower { leader } if last.term == self.term => leader.satellite,
            RoleState::Follower { .. } | RoleState::Leaderless(_) => return,
        };
        let may_be_replaced = [self.commit.index, last.index].into_iter().any(|index| {
            let membership = self.log.get_membership_at(index);
            membership
                .has_quorum(|voter| ![leader, self.member.satellite].contains(&voter.satellite))
        });
        let mut positions =
            (self.commit.index + 1..=last.index).filter_map(|index| self.log.get_position(index));
        if may_be_replaced && let Some(start) = positions.find(|it| it.term == last.term) {
            self.minority_suffix_start = Some(start);
            self.write_minority_suffix(context);
        }
    }

    pub(super) fn write_minority_suffix(&mut self, context: &mut Context<M>) {
        if let Some(start) = self.find_minority_suffix() {
            self.write_record(context, &Record::MinoritySuffix(start));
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
        let has_restarted = self.is_from_disk && !self.is_voter();
        let first_index = (self.commit.index + 1..marked_index)
            .find(|index| has_restarted && is_changed(index))
            .unwrap_or(marked_index);
        let commands = [
            (first_index..marked_index, RecoveryOrder::BeforeDataLoss),
            (marked_index..self.log.get_last().index + 1, RecoveryOrder::AfterDataLoss),
        ]
        .map(|(indexes, order)| indexes.filter_map(|it| convert_command(it, order)).collect());
        self.abandon_proposals(context, first_index);
        self.log.truncate(first_index);
        self.storage.written_index = self.storage.written_index.min(first_index - 1);
        commands
    }

    /// Removes the mark up to `position`, which is another replica's last unmarked entry.
    pub(crate) fn handle_unmarked_position(&mut self, position: Position) {
        if self.find_minority_suffix().is_some_and(|start| start <= position)
            && self.log.contains(position)
        {
            self.minority_suffix_start = self.log.get_position(position.index + 1);
        }
    }

    /// Returns the last entry before the marked ones.
    pub(super) fn get_last_unmarked(&self) -> Position {
        let previous =
            self.find_minority_suffix().and_then(|it| self.log.get_position(it.index - 1));
        previous.unwrap_or_else(|| self.log.get_last())
    }

    /// Returns the first marked entry, unless a leader has committed or continued it since.
    fn find_minority_suffix(&self) -> Option<Position> {
        self.minority_suffix_start.filter(|&start| {
            start > self.commit
                && start.term == self.log.get_last().term
                && self.log.contains(start)
        })
    }
}
