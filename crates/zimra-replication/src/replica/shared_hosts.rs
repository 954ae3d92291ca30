//! Keeps a group's committed commands on two hosts.
//!
//! The satellites of a host may share a disk, so a quorum of two of them is one copy. That needs two
//! voters on one host, which a cluster of three or more hosts has only after a fault. A further fault
//! may then delay writes, but must not lose them. On fewer hosts, a single fault would stop them.
//!
//! So while a group needs a second host, no command commits before two hosts have synced it, no step
//! leaves all voters on one host, and no replica is retired while only one other host has the commit.
//! A copy on a learner counts, so a group whose voter on the other host is lost still replaces it.
//!
//! Only silence ends that need: no satellite of another host has sent a frame for `host_timeout`. A host
//! that is slow, throttled or draining still sends some.

use smallvec::SmallVec;
use zimra_protocol::{MonotonicTime, SatelliteId, StateMachine};

use super::Replica;
use super::leader::Leader;
use crate::context::Context;
use crate::log::Payload;
use crate::membership::Voters;

impl<M: StateMachine> Replica<M> {
    /// Returns the highest index up to `quorum_index` whose commit includes no command of a single host.
    pub(super) fn limit_commit_index(
        &self,
        context: &Context<M>,
        leader: &Leader,
        quorum_index: u64,
    ) -> u64 {
        let Some(two_host_index) = self.find_two_host_index(context, leader) else {
            return quorum_index;
        };
        let is_command = |index: &u64| {
            self.log.get_entry(*index).is_some_and(|it| matches!(it.payload, Payload::Command(_)))
        };
        let mut indexes = two_host_index.max(self.commit.index) + 1..=quorum_index;
        indexes.find(is_command).map_or(quorum_index, |index| index - 1)
    }

    /// Returns whether the commit index stays on two hosts without the followers that are to be retired.
    pub(super) fn may_retire_followers(&self, context: &Context<M>, leader: &Leader) -> bool {
        self.find_two_host_index(context, leader).is_none_or(|index| index >= self.commit.index)
    }

    /// Returns whether a step to `voters` keeps as many hosts as the present voters or `targets` have.
    pub(super) fn keeps_hosts(
        &self,
        context: &Context<M>,
        leader: &Leader,
        voters: &Voters,
        targets: &[SatelliteId],
    ) -> bool {
        let count_hosts = |it: &Voters| context.count_hosts(it.iter().map(|it| it.satellite));
        let current = self.log.get_membership();
        let current_count =
            if current.has_single_voter() { 3 } else { count_hosts(&current.voters) };
        let min_count = 1 + usize::from(self.find_host_deadline(context, leader).is_some());
        let target_count = context.count_hosts(targets.iter().copied()).max(min_count);
        count_hosts(voters) >= current_count.min(target_count)
    }

    /// Returns when the group stops needing a second host unless one sends a frame, or `None` if it
    /// needs none now.
    fn find_host_deadline(&self, context: &Context<M>, leader: &Leader) -> Option<MonotonicTime> {
        if !context.has_three_hosts() {
            return None;
        }
        let voters = self.log.get_membership_at(self.commit.index).iter();
        let silent_since = if leader.is_by_forced_recovery {
            // The operator has stopped the satellites that are silent.
            context.other_host_frame_at.filter(|time| *time >= leader.acquired_at)
        } else if self.term > 1 && context.count_hosts(voters.map(|it| it.satellite)) == 1 {
            context.other_host_frame_at
        } else {
            // A new leader has yet to try the other hosts.
            context.other_host_frame_at.max(Some(leader.acquired_at))
        };
        let deadline = silent_since? + context.config.host_timeout;
        let mut others = context.list_satellites().filter(|it| !context.is_on_own_host(*it));
        (context.now < deadline && others.any(|it| !context.is_retired(it))).then_some(deadline)
    }

    /// Like [`Self::find_host_deadline`], if a quorum of the newest voters can be on one host.
    pub(super) fn find_shared_host_deadline(
        &self,
        context: &Context<M>,
        leader: &Leader,
    ) -> Option<MonotonicTime> {
        let voters = self.log.get_membership().voters.iter().map(|it| it.satellite);
        (context.count_hosts(voters) < 3).then(|| self.find_host_deadline(context, leader))?
    }

    /// Returns the highest index that the replicas which stay have synced on two hosts, or `None` if
    /// any quorum suffices.
    fn find_two_host_index(&self, context: &Context<M>, leader: &Leader) -> Option<u64> {
        self.find_shared_host_deadline(context, leader)?;
        let followers =
            leader.followers.iter().filter(|it| !self.is_retiring(leader, it.satellite));
        let copies: SmallVec<[(SatelliteId, u64); 6]> = followers
            .map(|it| (it.satellite, it.match_index))
            .chain([(self.member.satellite, leader.synced_index)])
            .collect();
        let pairs = copies.iter().flat_map(|first| copies.iter().map(move |it| (first, it)));
        let index = pairs
            .filter(|(first, second)| context.are_hosts_distinct([first.0, second.0]))
            .fold(0, |index, (first, second)| index.max(first.1.min(second.1)));
        Some(index)
    }
}
