//! Holds back the acknowledgement of a command that only one host has synced.
//!
//! The satellites of a host may share a disk, so a quorum of two of them is one copy. That needs two
//! voters on one host, which a cluster of three or more hosts has only after a fault. A further fault
//! may then delay writes, but must not lose them. On fewer hosts, a single fault would stop them.
//!
//! A copy on a learner counts, and only a proposal that is still awaited holds the commit back. So a
//! group whose voter on the other host is lost still replaces it. A commit index below that of the
//! quorum is always safe.

use smallvec::SmallVec;
use zimra_protocol::{SatelliteId, StateMachine};

use super::Replica;
use super::leader::Leader;
use crate::context::Context;

impl<M: StateMachine> Replica<M> {
    /// Returns the highest index whose commit acknowledges no command of a single host.
    pub(super) fn find_commit_limit(&self, context: &Context<M>, leader: &Leader) -> Option<u64> {
        if !self.needs_second_host(context) {
            return None;
        }
        let followers = leader.followers.iter().map(|it| (it.satellite, it.match_index));
        let copies: SmallVec<[(SatelliteId, u64); 6]> =
            followers.chain([(self.member.satellite, leader.synced_index)]).collect();
        let pairs = copies.iter().flat_map(|first| copies.iter().map(move |it| (first, it)));
        let two_host_index = pairs
            .filter(|(first, second)| context.are_hosts_distinct([first.0, second.0]))
            .fold(0, |index, (first, second)| index.max(first.1.min(second.1)));
        // The previous holder awaits the commands that it has transferred.
        if leader.is_by_transfer
            && two_host_index + 1 < leader.term_start_index
            && context.now < leader.acquired_at + context.config.proposal_timeout
        {
            return Some(two_host_index);
        }
        let position = self.proposals.partition_point(|it| it.index <= two_host_index);
        self.proposals.get(position).map(|it| it.index - 1)
    }

    /// Returns whether a quorum can be on one host, although the newest voters are on several.
    fn needs_second_host(&self, context: &Context<M>) -> bool {
        let satellites = self.log.get_membership().voters.iter().map(|it| it.satellite);
        let mut pairs = satellites.clone().zip(satellites.clone().skip(1));
        !context.are_hosts_distinct(satellites)
            && pairs.any(|(first, second)| context.are_hosts_distinct([first, second]))
            && context.has_three_hosts()
    }
}
