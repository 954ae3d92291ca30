//! The leader's side of [`crate::confirmation`]: whom to ask, and when a ticket is confirmed.

use zimra_protocol::{MonotonicTime, SatelliteId, StateMachine};

use super::progress::Progress;
use super::{Replica, RoleState};
use crate::context::Context;
use crate::message::Message;
use crate::peers::Peers;
use crate::{Defect, ReadTicket};

impl<M: StateMachine> Replica<M> {
    pub(crate) fn create_ticket(&self, id: u64) -> Option<ReadTicket> {
        self.is_leader().then_some(ReadTicket { group: self.group, id, term: self.term })
    }

    pub(crate) fn check_ticket(&self, peers: &Peers, ticket: ReadTicket) -> Option<bool> {
        let is_followed_by_commit = (self.last_committed_proposal)
            .is_some_and(|(term, proposal)| term == ticket.term && proposal.0 > ticket.id);
        if is_followed_by_commit
            || Defect::ReadWithoutLease.is_enabled()
            || Defect::ReadWithoutConfirmation.is_enabled()
        {
            return Some(true);
        }
        let (RoleState::Leader(leader), true) = (&self.role, self.term == ticket.term) else {
            return Some(false);
        };
        let has_answered = |progress: &Progress| progress.get_confirmed_id(peers) > Some(ticket.id);
        let has_confirmed = |voter| {
            voter == self.member || leader.find_voter_progress(voter).is_some_and(has_answered)
        };
        self.log.get_membership().has_quorum(has_confirmed).then_some(true)
    }

    /// Asks the voter that commits wait for, or all if it may not answer in time. Returns when to
    /// do so again.
    pub(crate) fn request_confirmation(
        &self,
        context: &mut Context<M>,
        ticket: ReadTicket,
    ) -> Option<MonotonicTime> {
        let RoleState::Leader(leader) = &self.role else { return None };
        let chosen = self.choose_quorum(context).and_then(|it| leader.find_progress(it.follower));
        if let Some(progress) = chosen.filter(|it| it.get_confirmed_id(&context.peers).is_some()) {
            let request_at = send_due_request(context, progress.satellite, ticket);
            let confirmation = &context.peers.get_or_add(progress.satellite).confirmation;
            let overdue_at = confirmation.get_overdue_time().unwrap_or(request_at);
            if context.now < overdue_at {
                return Some(request_at.min(overdue_at));
            }
        }
        let voters = self.log.get_membership().iter().map(|voter| voter.satellite);
        let others = voters.filter(|&satellite| satellite != self.member.satellite);
        others.map(|satellite| send_due_request(context, satellite, ticket)).min()
    }
}

/// Sends the request for `ticket` if it is due, and returns when the next one is.
fn send_due_request<M: StateMachine>(
    context: &mut Context<M>,
    to: SatelliteId,
    ticket: ReadTicket,
) -> MonotonicTime {
    let (now, id) = (context.now, context.allocate_id());
    let peer = context.peers.get_or_add(to);
    if peer.confirmation.get_request_time(now, ticket) <= now {
        let timeout = peer.get_round_trip() + context.config.hedge_delay.unwrap_or_default();
        peer.confirmation.record_request(now, id, timeout);
        context.outbox.send(to, &Message::ConfirmationRequest { id });
    }
    peer.confirmation.get_request_time(now, ticket)
}
