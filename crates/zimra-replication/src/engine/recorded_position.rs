//! The interface for an owner that records the commit positions of cells outside their groups.

use zimra_protocol::{GroupId, LeaseNumber, MonotonicTime, StateMachine};

use super::Engine;
use crate::log::Position;

impl<M: StateMachine> Engine<M> {
    /// Makes each recovery election of a cell wait for [`Self::handle_recorded_position`].
    pub fn require_recorded_positions(&mut self) {
        self.context.records_cell_positions = true;
    }

    /// Returns the lease number and index of the last entry that is known to be committed.
    pub fn get_commit_position(&self, group: GroupId) -> Option<(LeaseNumber, u64)> {
        let Position { term, index } = self.replicas.get(&group)?.get_committed_position();
        Some((term, index))
    }

    /// Reports the highest recorded result of [`Self::get_commit_position`], or zeros.
    pub fn handle_recorded_position(
        &mut self,
        now: MonotonicTime,
        group: GroupId,
        (term, index): (LeaseNumber, u64),
    ) {
        self.set_time(now);
        self.update_replica(group, |replica, context| {
            replica.handle_recorded_position(context, Position { term, index });
        });
    }

    /// Ends this satellite's lease if its number is below `lease_number`.
    pub fn end_lease_before(&mut self, group: GroupId, lease_number: LeaseNumber) {
        self.update_replica(group, |replica, context| {
            replica.handle_stale_term(context, lease_number);
        });
    }
}
