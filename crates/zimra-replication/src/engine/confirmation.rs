//! The engine's interface to [`crate::confirmation`].

use zimra_protocol::{GroupId, Histogram, MonotonicTime, SatelliteId, StateMachine};

use super::Engine;
use crate::context::Context;
use crate::message::Epoch;
use crate::replica::Replica;
use crate::{ReadTicket, TicketProgress};

impl<M: StateMachine> Engine<M> {
    /// Marks the start of a read, after its request has arrived. Only the holder gets a ticket.
    pub fn create_ticket(&mut self, group: GroupId) -> Option<ReadTicket> {
        self.replicas.get(&group)?.create_ticket(self.context.allocate_id())
    }

    /// Returns true once `ticket` is confirmed, and false if its lease has ended first. If true,
    /// whatever [`Self::get_held_state`] has returned since the ticket's creation, or will return,
    /// includes every write that was acknowledged before that.
    pub fn check_ticket(&self, ticket: ReadTicket) -> Option<bool> {
        let replica = self.replicas.get(&ticket.group);
        let is_confirmed =
            replica.map_or(Some(false), |it| it.check_ticket(&self.context.peers, ticket))?;
        Some(is_confirmed || self.context.retired_leases.is_confirmed(ticket))
    }

    /// Makes [`Self::advance`] ask the voters, until [`Self::check_ticket`] has a result.
    pub fn request_confirmation(&mut self, ticket: ReadTicket) {
        let newest = self.awaited_tickets.entry(ticket.group).or_insert(ticket);
        *newest = ticket.max(*newest);
        if self.newly_awaited_groups.last() != Some(&ticket.group) {
            self.newly_awaited_groups.push(ticket.group);
        }
    }

    /// While `is_postponed`, [`Self::advance`] asks no voter, so that more tickets share the next request.
    pub fn postpone_confirmations(&mut self, is_postponed: bool) {
        self.are_confirmations_postponed = is_postponed;
    }

    /// Returns which of the requested tickets may have a result.
    pub fn get_ticket_progress(&self) -> TicketProgress {
        self.context.ticket_progress
    }

    /// Returns the round trips of confirmation requests. One request to each peer is timed at a time.
    pub fn get_confirmation_round_trips(&self) -> &Histogram {
        &self.context.confirmation_round_trips
    }

    pub(super) fn handle_confirmation_response(
        &mut self,
        from: SatelliteId,
        id: u64,
        epoch: Option<Epoch>,
    ) {
        let context = &mut self.context;
        context.raise_ticket_progress(id);
        if let Some(peer) = context.peers.get_mut(from)
            && let Some(sent_at) = peer.confirmation.handle_response(id, epoch)
        {
            context.confirmation_round_trips.add_sample(context.now - sent_at);
        }
    }

    /// Examines the new tickets. It examines all after a response, and when a request is due.
    pub(super) fn send_confirmation_requests(&mut self) {
        let Self { context, replicas, awaited_tickets, newly_awaited_groups, .. } = self;
        let deadline = &mut self.next_confirmation_request_at;
        let is_scan_due = std::mem::take(&mut context.is_ticket_scan_due)
            || deadline.is_some_and(|time| time <= context.now);
        deadline.take_if(|_| is_scan_due);
        let mut is_awaited = |ticket: ReadTicket| {
            let replica = replicas.get(&ticket.group).map(Box::as_ref);
            let request_at = request_if_undecided(context, replica, ticket);
            *deadline = deadline.iter().copied().chain(request_at).min();
            request_at.is_some()
        };
        if is_scan_due {
            newly_awaited_groups.clear();
            awaited_tickets.retain(|_, &mut ticket| is_awaited(ticket));
        }
        for group in newly_awaited_groups.drain(..) {
            if awaited_tickets.get(&group).is_some_and(|&ticket| !is_awaited(ticket)) {
                awaited_tickets.remove(&group);
            }
        }
    }
}

/// Returns when `ticket` needs its next request, if it does.
fn request_if_undecided<M: StateMachine>(
    context: &mut Context<M>,
    replica: Option<&Replica<M>>,
    ticket: ReadTicket,
) -> Option<MonotonicTime> {
    let request_at = (replica.filter(|it| it.check_ticket(&context.peers, ticket).is_none()))
        .and_then(|replica| replica.request_confirmation(context, ticket));
    // A commit may have confirmed it, and then no response follows.
    if request_at.is_none() && !context.ticket_progress.covers_ticket(&ticket) {
        context.ticket_progress.raise(ticket.id + 1);
    }
    request_at
}
