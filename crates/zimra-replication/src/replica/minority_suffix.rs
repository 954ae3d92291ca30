//! The uncommitted entries that a forced recovery must not commit.
//!
//! A forced recovery keeps a log's uncommitted entries, because they may be acknowledged. But if a
//! quorum lacked them, it may have acknowledged other commands at their indexes, with the ids that these
//! would get. A replica that loses its leader knows whether that is possible: it is not if the replica
//! and that leader together are part of every quorum.

use zimra_protocol::StateMachine;

use super::{Replica, RoleState};
use crate::context::Context;
use crate::log::Position;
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

    pub(super) fn discard_minority_suffix(&mut self, context: &mut Context<M>) {
        if let Some(start) = self.find_minority_suffix() {
            self.abandon_proposals(context, start.index);
            self.log.truncate(start.index);
            self.storage.written_index = self.storage.written_index.min(start.index - 1);
        }
    }

    /// Returns the last entry that a forced recovery from this replica would keep.
    pub(super) fn get_last_kept(&self) -> Position {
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
