//! Chooses the one follower that receives new entries at once.
//!
//! The leader and one follower are a quorum. The other replicas receive their entries in batches
//! (see `catch_up.rs`), and so sync less often. This changes only when entries are sent, never the
//! rule by which they commit.
//!
//! All replicas receive entries at once while the group is changing, and for a while after a commit
//! was overdue, whether the follower or the leader's own disk caused that.

use std::time::Duration;

use zimra_protocol::{MonotonicTime, SatelliteId, StateMachine};

use super::{Replica, RoleState};
use crate::context::Context;

/// How long after an overdue commit no group relies on that follower alone.
const HEDGE_DURATION: Duration = Duration::from_millis(500);
/// Round trips within one such step count as equal, so that all groups make the same choice.
const ROUND_TRIP_STEP: Duration = Duration::from_millis(20);

pub(super) struct QuorumChoice {
    pub(super) follower: SatelliteId,
    /// When the oldest pending proposal becomes overdue.
    pub(super) hedge_at: Option<MonotonicTime>,
}

impl<M: StateMachine> Replica<M> {
    /// Returns `None` if every follower must receive its entries at once.
    pub(super) fn choose_quorum(&self, context: &mut Context<M>) -> Option<QuorumChoice> {
        let hedge_delay = context.config.hedge_delay?;
        let follower = self.find_nearest_voter(context)?;
        let peer = context.peers.get_mut(follower)?;
        peer.is_chosen = true;
        let hedge_at = self.proposals.front().map(|proposal| {
            proposal.expires_at + peer.get_round_trip() + hedge_delay
                - context.config.proposal_timeout
        });
        if hedge_at.is_some_and(|time| time <= context.now) {
            peer.hedged_until = context.now + HEDGE_DURATION;
        }
        (peer.hedged_until <= context.now).then_some(QuorumChoice { follower, hedge_at })
    }

    /// Returns the nearest voter that answers, if the group has reached its placement. One on
    /// another host is preferred, because a host's satellites may share a disk.
    fn find_nearest_voter(&self, context: &Context<M>) -> Option<SatelliteId> {
        let RoleState::Leader(leader) = &self.role else { return None };
        let (placement, membership) = (leader.placement.as_ref()?, self.log.get_membership());
        if placement.leader != self.member.satellite
            || membership.is_joint()
            || self.commit.term < self.term
            || self.commit < self.log.get_membership_position()
        {
            return None;
        }
        let mut nearest: Option<((bool, u128), SatelliteId)> = None;
        for satellite in placement.voters.into_iter().filter(|&voter| voter != placement.leader) {
            let (progress, peer) =
                (leader.find_progress(satellite)?, context.peers.get(satellite)?);
            progress.get_member().filter(|&member| membership.contains(member))?;
            let shares_host = !context.are_hosts_distinct([satellite, placement.leader]);
            let step_count = peer.get_round_trip().as_millis() / ROUND_TRIP_STEP.as_millis();
            let distance = (shares_host, step_count);
            if peer.is_reachable() && nearest.is_none_or(|(other, _)| distance < other) {
                nearest = Some((distance, satellite));
            }
        }
        nearest.map(|(_, satellite)| satellite)
    }
}
