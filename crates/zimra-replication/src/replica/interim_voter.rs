//! Replaces voters although the placement changes faster than a checkpoint can be copied.
//!
//! One replica that the placement drops during its checkpoint is kept, if a voter is unreachable or the
//! lease has already wasted a checkpoint. Once it has caught up, it replaces that voter or one that the
//! placement does not name, unless another replica has done so first. It then takes the lease from a
//! leader that the placement does not name either. So a large group trails its placement by one copy.

use smallvec::SmallVec;
use zimra_protocol::{SatelliteId, StateMachine};

use super::leader::Leader;
use super::{Replica, RoleState};
use crate::context::Context;
use crate::membership::Voters;

impl<M: StateMachine> Replica<M> {
    /// Returns the voters with the replica on `satellite` in place of an unreachable or outdated one,
    /// unless that would leave them on fewer hosts.
    fn insert_interim_voter(
        &self,
        context: &Context<M>,
        leader: &Leader,
        satellite: SatelliteId,
    ) -> Option<Voters> {
        let current = self.log.get_membership();
        if current.contains_satellite(satellite) || context.peers.is_suspected(satellite) {
            return None;
        }
        let (member, targets) =
            (leader.find_progress(satellite)?.get_member()?, self.list_target_satellites(leader));
        let mut indexes = SmallVec::<[_; 3]>::from_iter(0..current.voters.len());
        let is_reachable =
            |index: usize| context.peers.is_reachable(current.voters[index].satellite);
        let has_lost_voter = !indexes.iter().all(|&index| is_reachable(index));
        indexes.retain(|&mut index| {
            let voter = current.voters[index];
            let is_outdated = voter != self.member && !targets.contains(&voter.satellite);
            if has_lost_voter {
                !is_reachable(index)
            } else {
                is_outdated && leader.has_wasted_checkpoint
            }
        });
        // The voter that has been one for longest is furthest behind the placement.
        indexes.sort_by_key(|&index| current.voters[index].replica.first_index);
        let mut steps = indexes.into_iter().map(|index| {
            let mut voters = current.voters.clone();
            voters[index] = member;
            voters
        });
        steps.find(|voters| self.keeps_hosts(context, leader, voters, &targets))
    }

    /// Returns the voter that is to take the lease while the placement's leader has no replica.
    pub(super) fn select_interim_leader(&self, leader: &Leader) -> Option<SatelliteId> {
        let placement = leader.placement.as_ref()?;
        leader.interim_voter.filter(|_| {
            leader.has_wasted_checkpoint
                && !placement.voters.contains(&self.member.satellite)
                && !self.log.get_membership().contains_satellite(placement.leader)
        })
    }

    pub(super) fn update_interim_voter(&mut self, context: &Context<M>) {
        let RoleState::Leader(leader) = &self.role else { return };
        let staging = leader.followers.iter().filter(|progress| progress.is_installing());
        let dropped = staging.map(|it| it.satellite).filter(|&it| self.is_unnamed(leader, it));
        let selected = (leader.interim_voter.into_iter().chain(dropped))
            .find(|&satellite| self.insert_interim_voter(context, leader, satellite).is_some());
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
        self.insert_interim_voter(context, leader, member.satellite)
    }
}
