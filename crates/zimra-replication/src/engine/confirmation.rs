//! The engine's interface to [`crate::confirmation`].

use zimra_protocol::{GroupId, Histogram, StateMachine};

use super::Engine;
use crate::ReadTicket;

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
        self.scanned_ticket_version = None;
    }

    /// Returns a number that changes before a requested ticket gets its result, and at each heartbeat.
    pub fn get_ticket_version(&self) -> u64 {
        self.context.ticket_version
    }

    /// Returns the round trips of confirmation requests. One request to each peer is timed at a time.
    pub fn get_confirmation_round_trips(&self) -> &Histogram {
        &self.context.confirmation_round_trips
    }

    pub(super) fn send_confirmation_requests(&mut self) {
        if self.scanned_ticket_version == Some(self.context.ticket_version)
            && self.next_confirmation_request_at.is_none_or(|time| self.context.now < time)
        {
            return;
        }
        let (mut deadline, ticket_count) = (None, self.awaited_tickets.len());
        self.awaited_tickets.retain(|group, &mut ticket| {
            let request_at = (self.replicas.get(group))
                .filter(|replica| replica.check_ticket(&self.context.peers, ticket).is_none())
                .and_then(|replica| replica.request_confirmation(&mut self.context, ticket));
            deadline = deadline.into_iter().chain(request_at).min();
            request_at.is_some()
        });
        self.next_confirmation_request_at = deadline;
        self.context.ticket_version += u64::from(self.awaited_tickets.len() < ticket_count);
        self.scanned_ticket_version = Some(self.context.ticket_version);
    }
}
