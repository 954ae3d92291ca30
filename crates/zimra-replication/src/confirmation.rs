//! Confirms, without a clock, that a lease was still the newest when a read began.
//!
//! A read lease does not expire while its holder's clock is stopped, as in a suspended virtual
//! machine. So a read takes a [`ReadTicket`], whose id orders it among the engine's proposals and
//! confirmation requests. Either of two later events confirms the ticket:
//!
//! - A later proposal of the same lease commits.
//! - A quorum answers a later request with the epochs under which its replicas follow this leader.
//!   Those grants were then uninterrupted, so none of the replicas had voted (see `lease_grants.rs`).
//!
//! One request serves all groups that share the peer. A transfer carries a last one, so that a
//! planned handoff repeats no read. Its result outlives the replica, as a distant call can.

use std::time::Duration;

use rustc_hash::FxHashMap;
use zimra_protocol::{GroupId, MonotonicTime};

use crate::log::Term;
use crate::message::Epoch;

/// The least time between two requests to one peer. The reads in between share a request.
const REQUEST_INTERVAL: Duration = Duration::from_millis(5);
/// The same for a peer whose answer is overdue.
const RETRANSMISSION_INTERVAL: Duration = Duration::from_millis(50);
/// Longer than any request runs.
const RETIRED_LEASE_RETENTION: Duration = Duration::from_secs(10);

/// The start of a read on the holder of a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ReadTicket {
    /// The group that is read.
    pub group: GroupId,
    pub(crate) id: u64,
    pub(crate) term: Term,
}

impl ReadTicket {
    /// Returns whether the same engine created this ticket before `other`.
    pub fn is_older_than(&self, other: &Self) -> bool {
        self.id < other.id
    }
}

/// Tells when to check which requested tickets. It changes before one gets its result, and at each
/// heartbeat. Most tickets are therefore checked once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TicketProgress {
    pub(crate) version: u64,
    end_id: u64,
}

impl TicketProgress {
    /// Returns false while the requested `ticket`, and each later one, need not be checked.
    pub fn covers_ticket(&self, ticket: &ReadTicket) -> bool {
        ticket.id < self.end_id
    }

    pub(crate) fn raise(&mut self, end_id: u64) {
        *self = Self { version: self.version + 1, end_id: self.end_id.max(end_id) };
    }
}

/// The transferred leases whose replicas were removed lately: for each group and term, the id below
/// which tickets are confirmed, and the time of the removal.
#[derive(Default)]
pub(crate) struct RetiredLeases(FxHashMap<(GroupId, Term), (u64, MonotonicTime)>);

impl RetiredLeases {
    pub(crate) fn insert(
        &mut self,
        now: MonotonicTime,
        group: GroupId,
        term: Term,
        confirmed_id: u64,
    ) {
        self.0.insert((group, term), (confirmed_id, now));
    }

    pub(crate) fn is_confirmed(&self, ticket: ReadTicket) -> bool {
        self.0.get(&(ticket.group, ticket.term)).is_some_and(|&(id, _)| id > ticket.id)
    }

    pub(crate) fn remove_expired(&mut self, now: MonotonicTime) {
        self.0.retain(|_, (_, removed_at)| now - *removed_at < RETIRED_LEASE_RETENTION);
    }
}

/// The confirmation requests to one peer.
#[derive(Default)]
pub(crate) struct PeerConfirmation {
    requested_id: u64,
    requested_at: MonotonicTime,
    /// An unanswered request, and when its answer is overdue.
    sample: Option<(u64, MonotonicTime)>,
    sample_sent_at: MonotonicTime,
    answered_id: u64,
    /// The epoch of the grant when the peer answered `answered_id`.
    epoch: Option<Epoch>,
}

impl PeerConfirmation {
    /// Returns the newest request that was answered, if the peer's grant then had `epoch`.
    pub(crate) fn get_answered_id(&self, epoch: Epoch) -> Option<u64> {
        (self.epoch == Some(epoch)).then_some(self.answered_id)
    }

    pub(crate) fn get_overdue_time(&self) -> Option<MonotonicTime> {
        self.sample.map(|(_, overdue_at)| overdue_at)
    }

    /// Returns when the unconfirmed `ticket` needs the next request.
    pub(crate) fn get_request_time(&self, now: MonotonicTime, ticket: ReadTicket) -> MonotonicTime {
        let overdue_at = self.get_overdue_time();
        if self.requested_id < ticket.id && overdue_at.is_none_or(|time| now < time) {
            return self.requested_at + REQUEST_INTERVAL;
        }
        (self.requested_at + RETRANSMISSION_INTERVAL).max(overdue_at.unwrap_or_default())
    }

    pub(crate) fn record_request(&mut self, now: MonotonicTime, id: u64, timeout: Duration) {
        (self.requested_id, self.requested_at) = (id, now);
        if self.sample.is_none() {
            (self.sample, self.sample_sent_at) = (Some((id, now + timeout)), now);
        }
    }

    /// Returns when the sampled request was sent, if this answers it or a later one.
    pub(crate) fn handle_response(
        &mut self,
        id: u64,
        epoch: Option<Epoch>,
    ) -> Option<MonotonicTime> {
        if id <= self.answered_id {
            return None;
        }
        (self.answered_id, self.epoch) = (id, epoch);
        self.sample.take_if(|(sample_id, _)| *sample_id <= id).map(|_| self.sample_sent_at)
    }
}
