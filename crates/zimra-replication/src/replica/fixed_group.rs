//! The replicas of a fixed group: one whose id and founders every satellite knows in advance.
//!
//! It moves like any other group. A founder on an empty disk cannot tell a new cluster from a slot
//! that was refilled, so the first election needs every witness, and fails if one knows of a commit.
//! The holder keeps those witnesses informed, because they lose their disks too.

use zimra_protocol::{GroupId, SatelliteId, StateMachine};

use super::{Replica, RoleState};
use crate::context::Context;
use crate::log::{Position, Term};
use crate::membership::{Member, Membership, ReplicaId};
use crate::message::GroupMessage;
use crate::tombstones::History;

impl<M: StateMachine> Replica<M> {
    /// Returns a replica of a fixed group as it would boot from the group's very first disk.
    pub(crate) fn create_initial(
        context: &mut Context<M>,
        group: GroupId,
        founders: [SatelliteId; 3],
        term: Term,
    ) -> Self {
        let mut replica = Self::new(context, group, term, 0);
        replica.is_from_disk = true;
        let voters =
            founders.map(|satellite| Member { satellite, replica: ReplicaId::PLACEHOLDER });
        let membership = Membership::from_voters(voters.into());
        replica.initialize_state(context, Position::default(), membership);
        replica
    }

    /// Returns whether this replica has received nothing since [`Self::create_initial`].
    pub(super) fn is_initial(&self) -> bool {
        self.state.is_some() && self.log.get_last().index == 0
    }

    /// Removes this replica if the group has left it. It may lead a history that a forced recovery
    /// has abandoned, and must then stop serving.
    pub(crate) fn handle_voter_announcement(
        &mut self,
        context: &mut Context<M>,
        history: &History,
    ) {
        if history.get_position().term >= self.term {
            self.remove_if_superseded(history);
        }
        if self.is_removed() {
            self.become_leaderless(context);
        }
    }

    /// Sends the committed voters to those of `satellites` that have no part in the group.
    pub(crate) fn announce_voters(&self, context: &mut Context<M>, satellites: &[SatelliteId]) {
        let RoleState::Leader(leader) = &self.role else { return };
        if self.commit.term < self.term
            || self.commit < self.log.get_membership_position()
            || self.is_unconfirmed_leader(context)
        {
            return;
        }
        for &satellite in satellites {
            if satellite != self.member.satellite && leader.find_progress(satellite).is_none() {
                let message = GroupMessage::VoterAnnouncement { history: self.get_history() };
                context.outbox.send_to_group(satellite, self.group, message);
            }
        }
    }
}
