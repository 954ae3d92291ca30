//! The planned transfer of a lease, in one message.
//!
//! The message follows the log's tail in the same frame. It is the leader's vote for the successor
//! in the next term, which with the successor's own vote is a quorum of three voters. The leader
//! stops reading, proposing and committing when it sends the message, whatever becomes of it.
//!
//! - **No sync precedes the votes.** A voter that restarts never votes as that member again, so
//!   only a recovery election could reuse the term. Both parties have synced the old term, at least
//!   one of their disks is good, and a booting replica skips the terms that follow its disk's.
//! - **The successor reads at once.** Nothing beyond the message's commit index was revealed, and
//!   the message is also a grant, measured from an earlier reading of the successor's own clock.
//! - **A lost message is not retransmitted.** The resignation in the next heartbeat makes the
//!   successor start an election. The other followers get it only when the transfer has ended, because
//!   their vote requests could overtake the message in a busy successor's input.

use std::time::Duration;

use zimra_protocol::{MonotonicTime, SatelliteId, StateMachine};

use super::progress::Source;
use super::{Replica, RoleState};
use crate::context::Context;
use crate::log::Payload;
use crate::membership::Member;
use crate::message::{GroupMessage, Transfer};
use crate::peers::Peer;

impl<M: StateMachine> Replica<M> {
    /// Transfers the lease to a caught-up voter, unless the window or an unsynced term prevents it.
    pub(super) fn send_transfer(&mut self, context: &mut Context<M>, successor: Member) {
        let to = successor.satellite;
        let last = self.log.get_last();
        if let RoleState::Leader(leader) = &self.role
            && let Some(progress) = leader.find_progress(to)
            && progress.sent_index == last.index
            && progress.match_index.min(leader.synced_index) >= leader.term_start_index
            && let Some(granted_at) = context.peers.get(to).and_then(Peer::get_clock_reading)
        {
            let transfer = Transfer {
                term: self.term,
                successor: successor.replica,
                last,
                commit: self.describe_commit(),
                synced_index: leader.synced_index,
                granted_at,
                followers: self.list_followers().collect(),
            };
            self.request_last_confirmation(context, to, progress.epoch);
            self.retransmit_tail(context, to);
            context.outbox.send_to_group(to, self.group, GroupMessage::Transfer(transfer));
            let expires_at = context.now + context.config.election_timeout;
            let uninformed = self.list_followers().filter(|follower| *follower != to).collect();
            self.set_role(
                context,
                RoleState::Transferring { successor: to, expires_at, uninformed },
            );
            self.raise_term(context, self.term + 1);
        }
    }

    /// An earlier frame may be lost or overtaken, and the successor ignores a transfer after a gap.
    fn retransmit_tail(&mut self, context: &mut Context<M>, to: SatelliteId) {
        let commit = self.describe_commit();
        let source = Source { group: self.group, term: self.term, log: &self.log, commit };
        if let RoleState::Leader(leader) = &mut self.role
            && let Some(progress) = leader.find_progress_mut(to)
        {
            progress.retransmit_entries(context, &source);
        }
    }

    pub(crate) fn handle_transfer(
        &mut self,
        context: &mut Context<M>,
        from: SatelliteId,
        transfer: Transfer,
    ) {
        let Some(predecessor) = self.log.get_membership().find_voter(from) else { return };
        if transfer.term != self.term
            || transfer.successor != self.member.replica
            || transfer.last != self.log.get_last()
            || self.is_leader()
        {
            return;
        }
        self.follow_commit(context, transfer.commit, transfer.last.index);
        self.raise_term(context, self.term + 1);
        self.acquire_lease(context, true);
        for satellite in transfer.followers {
            self.add_follower(context, satellite);
        }
        if let RoleState::Leader(leader) = &mut self.role
            && let Some(progress) = leader.find_progress_mut(from)
        {
            let expires_at =
                transfer.granted_at + context.config.get_lease_duration(Duration::ZERO);
            progress.set_predecessor(predecessor.replica, transfer.synced_index, expires_at);
        }
        self.append_entry(Payload::Empty);
        self.announce_if_readable(context);
    }

    /// Ends the grant to a successor that has sent no message, unless that may only be late.
    pub(super) fn advance_transfer(&mut self, context: &mut Context<M>) -> Option<MonotonicTime> {
        let RoleState::Transferring { expires_at, successor, .. } = self.role else { return None };
        if context.now < expires_at {
            return Some(expires_at);
        }
        let peer = context.peers.get(successor);
        if peer.is_some_and(|peer| peer.may_acknowledge_notice(&context.config, self.group)) {
            return Some(context.next_heartbeat_at);
        }
        self.become_leaderless(context);
        None
    }
}
