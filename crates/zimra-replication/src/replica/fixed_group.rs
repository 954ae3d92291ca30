//! The replicas of a fixed group: one whose id and founders every satellite knows in advance.
//!
//! It moves like any other group. A founder on an empty disk cannot tell a new cluster from a slot
//! that was refilled, so the first election needs every witness, and fails if one knows of a commit.
//! The holder keeps those witnesses informed, because they lose their disks too: `announcements.rs`.

use zimra_protocol::{GroupId, SatelliteId, StateMachine};

use super::Replica;
use crate::context::Context;
use crate::log::{Position, Term};
use crate::membership::{Member, Membership, ReplicaId};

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
}
