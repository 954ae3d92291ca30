//! The leader's side of [`crate::confirmation`]: whom to ask, and when a ticket is confirmed.

use zimra_protocol::{MonotonicTime, SatelliteId, StateMachine};

use super::progress::Progress;
use super::{Replica, RoleState};
use crate::context::Context;
use crate::log::Term;
use crate::message::{Epoch, Message};
use crate::peers::Peers;
use crate::{Defect, ReadTicket};

/// What confirms the tickets of a lease after its transfer. Its two parties are a quorum.
pub(super) struct TransferredLease {
    term: Term,
    successor: SatelliteId,
    /// The epoch of the grant under which the successor followed this lease.
    epoch: Option<Epoch>,
}

impl TransferredLease {
    fn get_confirmed_id(&self, peers: &Peers) -> Option<u64> {
        peers.get(self.successor)?.confirmation.get_answered_id(self.epoch?)
    }
}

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
        if let Some(lease) = self.transferred_lease.as_ref().filter(|it| it.term == ticket.term) {
            let is_confirmed = lease.get_confirmed_id(peers) > Some(ticket.id);
            let is_awaited = matches!(self.role, RoleState::Transferring { .. });
            return (is_confirmed || !is_awaited).then_some(is_confirmed);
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

    /// Asks `successor` to confirm all tickets of this lease, just before its transfer.
    pub(super) fn request_last_confirmation(
        &mut self,
        context: &mut Context<M>,
        successor: SatelliteId,
        epoch: Option<Epoch>,
    ) {
        self.transferred_lease = Some(TransferredLease { term: self.term, successor, epoch });
        send_request(context, successor);
    }

    /// Keeps the tickets of a transferred lease confirmed after this replica's removal.
    pub(super) fn save_last_confirmation(&self, context: &mut Context<M>) {
        if let Some(lease) = &self.transferred_lease
            && let Some(confirmed_id) = lease.get_confirmed_id(&context.peers)
        {
            context.retired_leases.insert(context.now, self.group, lease.term, confirmed_id);
        }
    }
}

fn send_request<M: StateMachine>(context: &mut Context<M>, to: SatelliteId) {
    let (now, id) = (context.now, context.allocate_id());
    let peer = context.peers.get_or_add(to);
    let timeout = peer.get_round_trip() + context.config.hedge_delay.unwrap_or_default();
    peer.confirmation.record_request(now, id, timeout);
    context.outbox.send(to, &Message::ConfirmationRequest { id });
}

/// Sends the request for `ticket` if it is due, and returns when the next one is.
fn send_due_request<M: StateMachine>(
    context: &mut Context<M>,
    to: SatelliteId,
    ticket: ReadTicket,
) -> MonotonicTime {
    let now = context.now;
    if context.peers.get_or_add(to).confirmation.get_request_time(now, ticket) <= now {
        send_request(context, to);
    }
    context.peers.get_or_add(to).confirmation.get_request_time(now, ticket)
}
