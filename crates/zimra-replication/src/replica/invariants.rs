//! The invariants of one replica, which every build asserts.
//!
//! A replica that breaks one could vote or acknowledge wrongly. Ending the process is the safe
//! alternative, because the replica then restarts without a vote. Each assertion takes constant
//! time, and concerns only what the replica enforces itself, so no peer's message can fail it.

use zimra_protocol::StateMachine;

use super::{Replica, RoleState};
use crate::log::{Position, Term};

/// The values that may only rise, as of the previous check.
#[derive(Default)]
pub(super) struct Watermarks {
    term: Term,
    /// Only a forced recovery lowers its index, and that raises its term.
    commit: Position,
}

impl<M: StateMachine> Replica<M> {
    pub(super) fn assert_invariants(&mut self) {
        let Self { group, term, commit, ref log, .. } = *self;
        let previous = std::mem::replace(&mut self.watermarks, Watermarks { term, commit });
        assert!(term >= previous.term, "{group:?}: term fell from {} to {term}", previous.term);
        assert!(
            commit >= previous.commit,
            "{group:?}: commit fell from {:?} to {commit:?}",
            previous.commit
        );

        let (start, last) = (log.get_start(), log.get_last());
        assert!(
            log.contains(commit),
            "{group:?}: commit {commit:?} is not in the log from {start:?} to {last:?}"
        );
        for proposal in self.proposals.front().into_iter().chain(self.proposals.back()) {
            let index = proposal.index;
            assert!(
                commit.index < index && index <= last.index,
                "{group:?}: pending proposal {index} is not between {commit:?} and {last:?}"
            );
        }

        if let RoleState::Leader(leader) = &self.role {
            assert!(self.state.is_some(), "{group:?}: the leader of term {term} has no state");
            assert!(last.term == term, "{group:?}: the leader of term {term} ends at {last:?}");
            assert!(
                leader.synced_index <= last.index,
                "{group:?}: synced_index {} is beyond {last:?}",
                leader.synced_index
            );
        }
    }

    /// Asserts P1 for the entries that the leader is about to commit.
    pub(super) fn assert_two_copies(&self, index: u64) {
        assert!(
            self.stored_on.len() >= 2 || crate::Defect::AcknowledgeBeforeSecondSync.is_enabled(),
            "{:?}: entry {index} would commit with copies only on {:?}",
            self.group,
            self.stored_on
        );
    }
}
