//! Moves a group toward its placement, one safe step at a time.
//!
//! A step begins only when the previous membership, and an entry of the leader's own term, are
//! committed. A voter leaves only by being replaced with a replica that has caught up, and the
//! leader never replaces itself, so no step reduces the number of copies or delays a write.
//! Nor does a step leave the voters on fewer hosts than both the old and the new ones have.
//! Learners have no effect on quorums, so they need no log entries: a transfer lists them, and
//! after a failover the next placement finds them again.

use smallvec::{SmallVec, smallvec};
use zimra_protocol::{SatelliteId, StateMachine};

use super::leader::Leader;
use super::{Replica, RoleState};
use crate::Placement;
use crate::context::Context;
use crate::log::Payload;
use crate::membership::{Member, Membership, ReplicaId, Voters};
use crate::message::Notice;

impl<M: StateMachine> Replica<M> {
    pub(crate) fn set_placement(&mut self, context: &mut Context<M>, placement: Placement) {
        for &satellite in placement.voters.iter().chain(&placement.learners) {
            self.add_follower(context, satellite);
        }
        if let RoleState::Leader(leader) = &mut self.role {
            leader.placement = Some(placement);
        }
    }

    /// Returns whether the placement names `satellite` as a learner, if this replica leads and has one.
    pub(crate) fn is_planned_learner(&self, satellite: SatelliteId) -> Option<bool> {
        let RoleState::Leader(leader) = &self.role else { return None };
        Some(leader.placement.as_ref()?.learners.contains(&satellite))
    }

    /// Takes the next step. Returns the successor if that step is a transfer.
    pub(super) fn converge_to_placement(&mut self, context: &mut Context<M>) -> Option<Member> {
        let RoleState::Leader(leader) = &self.role else { return None };
        if self.commit.term < self.term || self.commit < self.log.get_membership_position() {
            return None;
        }
        let current = self.log.get_membership();
        let next = if current.is_joint() {
            // A leader elected from among the outgoing voters reverts the change, to remain a voter.
            let is_staying = current.voters.contains(&self.member);
            let voters = if is_staying { &current.voters } else { &current.outgoing };
            Membership::from_voters(voters.clone())
        } else if let Some(successor) = self.select_successor(context, leader) {
            return Some(successor);
        } else if let Some(voters) = self
            .select_voters(context, leader)
            .or_else(|| self.select_interim_voters(context, leader))
        {
            Membership { voters, outgoing: current.voters.clone() }
        } else {
            self.retire_unnamed_followers(context);
            return None;
        };
        self.append_entry(Payload::Membership(Box::new(next)));
        None
    }

    pub(super) fn find_caught_up(
        &self,
        context: &Context<M>,
        leader: &Leader,
        satellite: SatelliteId,
    ) -> Option<Member> {
        let progress = leader.find_progress(satellite)?;
        progress.get_member().filter(|_| progress.is_caught_up(context, self.commit.index))
    }

    fn select_successor(&self, context: &Context<M>, leader: &Leader) -> Option<Member> {
        let satellite =
            self.select_interim_leader(leader).unwrap_or(leader.placement.as_ref()?.leader);
        let member = self.find_caught_up(context, leader, satellite)?;
        let is_voter = self.log.get_membership().contains(member);
        (is_voter && !context.peers.is_suspected(satellite)).then_some(member)
    }

    /// Returns the satellites that should have voters, beginning with the intended leader.
    pub(super) fn list_target_satellites(&self, leader: &Leader) -> SmallVec<[SatelliteId; 3]> {
        match &leader.placement {
            Some(placement) => {
                let mut satellites = placement.voters;
                satellites.sort_by_key(|&satellite| satellite != placement.leader);
                satellites.into()
            }
            None => self.log.get_membership().iter().map(|voter| voter.satellite).collect(),
        }
    }

    /// Returns the replica on `satellite` if it may replace a voter that does not count toward a quorum.
    /// Any steady lag qualifies, because a slow voter is better than none.
    pub(super) fn find_replicating(
        &self,
        context: &Context<M>,
        leader: &Leader,
        satellite: SatelliteId,
    ) -> Option<Member> {
        let progress = leader.find_progress(satellite)?;
        progress.get_member().filter(|_| progress.is_replicating(context, self.commit.index))
    }

    /// Returns whether `voter` is unreachable, or has restarted.
    fn is_lost(&self, context: &Context<M>, leader: &Leader, voter: Member) -> bool {
        !context.peers.is_reachable(voter.satellite)
            || leader
                .find_progress(voter.satellite)
                .is_some_and(|it| it.has_lost_replica(voter.replica))
    }

    /// Returns `voters` with the replica on `satellite` in place of the least useful one, if that is allowed.
    fn insert_voter(
        &self,
        context: &Context<M>,
        leader: &Leader,
        voters: &Voters,
        satellite: SatelliteId,
    ) -> Option<Voters> {
        let targets = self.list_target_satellites(leader);
        let member = self.find_replicating(context, leader, satellite)?;
        let is_caught_up = self.find_caught_up(context, leader, satellite).is_some();
        let count_hosts = |it: &Voters| context.count_hosts(it.iter().map(|it| it.satellite));
        // If this leader is the only voter left to replace, the intended leader displaces
        // another target, which returns after the transfer.
        let may_displace_target =
            leader.placement.as_ref().is_some_and(|it| it.leader == satellite);
        let replaceable = voters.iter().enumerate().filter(|(_, voter)| {
            **voter != self.member && (may_displace_target || !targets.contains(&voter.satellite))
        });
        let steps = replaceable.filter_map(|(index, &voter)| {
            let mut next = voters.clone();
            next[index] = member;
            let is_repair =
                self.is_lost(context, leader, voter) || count_hosts(&next) > count_hosts(voters);
            ((is_caught_up || is_repair) && self.keeps_hosts(context, leader, &next, &targets))
                .then_some((voter, next))
        });
        let step = steps.min_by_key(|(voter, _)| {
            let replica = self.find_caught_up(context, leader, voter.satellite);
            (targets.contains(&voter.satellite), replica == Some(*voter))
        });
        step.map(|(_, next)| next)
    }

    /// Returns the next set of voters, if a change is needed and possible now.
    fn select_voters(&self, context: &Context<M>, leader: &Leader) -> Option<Voters> {
        let targets = self.list_target_satellites(leader);
        let current = self.log.get_membership();
        if current.has_single_voter() {
            // The first write after a forced recovery waits until the lost voters can learn of it.
            if leader.announcement.as_ref().is_some_and(|it| !it.is_finished(context)) {
                return None;
            }
            return self.select_first_voters(context, leader, &targets);
        }
        let mut replicas = leader.followers.iter().filter_map(|progress| progress.get_member());
        if replicas.all(|member| current.contains(member)) {
            return None;
        }

        let mut voters = current.voters.clone();
        for &satellite in &targets {
            if voters.iter().all(|voter| voter.satellite != satellite) {
                voters = self.insert_voter(context, leader, &voters, satellite).unwrap_or(voters);
            }
        }
        // A restarted satellite's new replica replaces its old one.
        for voter in &mut voters {
            *voter = self.find_replicating(context, leader, voter.satellite).unwrap_or(*voter);
        }
        (voters != current.voters).then_some(voters)
    }

    /// Grows a group from one voter to three. After a forced recovery, one of them may be a
    /// placeholder for an unreachable satellite, since only two may be left.
    /// A new group waits for another placement instead, because a recovery would count a
    /// satellite that never had the group as a bad disk.
    fn select_first_voters(
        &self,
        context: &Context<M>,
        leader: &Leader,
        targets: &[SatelliteId],
    ) -> Option<Voters> {
        let mut voters: Voters = smallvec![self.member];
        let may_share_host = !context.are_hosts_distinct(targets.iter().copied());
        let mut candidates = SmallVec::<[_; 3]>::from_slice(targets);
        candidates.sort_by_key(|&satellite| context.is_on_own_host(satellite));
        for satellite in candidates {
            if voters.len() < 3
                && satellite != self.member.satellite
                && (may_share_host
                    || context.are_hosts_distinct([self.member.satellite, satellite]))
            {
                let placeholder = (self.term > 1 && !context.peers.is_reachable(satellite))
                    .then_some(Member { satellite, replica: ReplicaId::PLACEHOLDER });
                voters.push(self.find_replicating(context, leader, satellite).or(placeholder)?);
            }
        }
        let live_voters = voters.iter().filter(|voter| voter.replica != ReplicaId::PLACEHOLDER);
        let is_complete = voters.len() == 3 && live_voters.count() >= 2;
        (is_complete && self.keeps_hosts(context, leader, &voters, targets)).then_some(voters)
    }

    /// Returns whether neither the membership nor an existing placement names `satellite`.
    pub(super) fn is_unnamed(&self, leader: &Leader, satellite: SatelliteId) -> bool {
        leader.placement.as_ref().is_some_and(|placement| {
            !placement.voters.contains(&satellite) && !placement.learners.contains(&satellite)
        }) && !self.log.get_membership().contains_satellite(satellite)
    }

    /// Returns whether the follower on `satellite` is to delete its replica.
    pub(super) fn is_retiring(&self, leader: &Leader, satellite: SatelliteId) -> bool {
        self.is_unnamed(leader, satellite) && leader.interim_voter != Some(satellite)
    }

    fn retire_unnamed_followers(&mut self, context: &mut Context<M>) {
        self.update_interim_voter(context);
        while let RoleState::Leader(leader) = &self.role
            && let Some(index) =
                leader.followers.iter().position(|it| self.is_retiring(leader, it.satellite))
            && self.may_retire_followers(context, leader)
            && let RoleState::Leader(leader) = &mut self.role
        {
            let progress = leader.followers.remove(index);
            leader.has_wasted_checkpoint |= progress.is_installing();
            let history = self.get_history();
            let notice = Notice::Retire { term: self.term, replica: progress.replica, history };
            context.peers.post_notice(progress.satellite, self.group, notice);
            context.checkpoint_sender.cancel_stream(self.group, progress.satellite);
        }
    }
}
