//! Replaces a lost voter although the placement changes faster than a checkpoint can be copied.
//!
//! While a voter is unreachable, one replica that the placement drops during its checkpoint is kept.
//! It replaces that voter once it has caught up, unless another replica has done so first.

use zimra_protocol::{SatelliteId, StateMachine};

use super::leader::Leader;
use super::{Replica, RoleState};
use crate::context::Context;
use crate::membership::Voters;

impl<M: StateMachine> Replica<M> {
    /// Returns the voters with the replica on `satellite` in place of an unreachable one, unless that
    /// would leave them on fewer hosts.
    fn replace_lost_voter(
        &self,
        context: &Context<M>,
        leader: &Leader,
        satellite: SatelliteId,
    ) -> Option<Voters> {
        let current = self.log.get_membership();
        if current.contains_satellite(satellite) || context.peers.is_suspected(satellite) {
            return None;
        }
        let mut voters = current.voters.clone();
        let lost_voter = voters.iter_mut().find(|it| !context.peers.is_reachable(it.satellite))?;
        *lost_voter = leader.find_progress(satellite)?.get_member()?;
        let targets = self.list_target_satellites(leader);
        self.keeps_hosts(context, leader, &voters, &targets).then_some(voters)
    }

    pub(super) fn update_interim_voter(&mut self, context: &Context<M>) {
        let RoleState::Leader(leader) = &self.role else { return };
        let staging = leader.followers.iter().filter(|progress| progress.is_installing());
        let dropped = staging.map(|it| it.satellite).filter(|&it| self.is_unnamed(leader, it));
        let selected = (leader.interim_voter.into_iter().chain(dropped))
            .find(|&satellite| self.replace_lost_voter(context, leader, satellite).is_some());
        if let RoleState::Leader(leader) = &mut self.role {
            leader.interim_voter = selected;
        }
    }

    /// Returns the next set of voters, if the interim voter has caught up.
    pub(super) fn select_interim_voters(
        &self,
        context: &Context<M>,
        leader: &Leader,
    ) -> Option<Voters> {
        let member = self.find_replicating(context, leader, leader.interim_voter?)?;
        self.replace_lost_voter(context, leader, member.satellite)
    }
}
