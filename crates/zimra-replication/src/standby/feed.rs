//! [`Feed`]: a leader's shipments to one candidate for the standby copy.
//!
//! One batch is in flight at a time. Its receipt names the position of the copy, from which the next
//! continues. A candidate whose receipt is overdue gets only requests for one.
//!
//! Heartbeats may share the queue of a slow link, so a batch grows only while its receipts are timely,
//! and shrinks while the voters' heartbeats queue.

use std::time::Duration;

use zimra_protocol::{MonotonicTime, SatelliteId, StateMachine};

use super::{Receipt, ShippingSource, StandbyMessage};
use crate::context::Context;
use crate::message::GroupMessage;

/// Covers the longest round trip, a new connection and a sync.
const RECEIPT_TIMEOUT: Duration = Duration::from_secs(1);
/// A later receipt shows that its batch has waited in a queue.
const SLOW_RECEIPT_DELAY: Duration = Duration::from_millis(500);
const MIN_WINDOW_BYTES: u64 = 16 << 10;
const INITIAL_WINDOW_BYTES: u64 = 64 << 10;
const MAX_WINDOW_BYTES: u64 = 4 << 20;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum CopyState {
    /// The copy is presumed to reach the start of the leader's log, which earlier leaders kept for it.
    Unknown,
    /// The copy ends at this index of the leader's log.
    Following(u64),
    /// The candidate is receiving the checkpoint at this index.
    Installing(u64),
    /// The log cannot continue the copy, if there is one.
    Missing,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum FeedRole {
    /// A preferred candidate that has been replaced. It is only asked whether it is usable again.
    Replaced,
    /// It gets entries if it has a copy.
    Fallback,
    /// It also gets a checkpoint if it has none.
    Primary,
}

pub(super) struct Request {
    id: u64,
    sent_at: MonotonicTime,
    /// The commit index at `sent_at`.
    commit_index: u64,
    is_overdue: bool,
}

pub(super) struct Feed {
    pub(super) satellite: SatelliteId,
    pub(super) role: FeedRole,
    pub(super) is_due: bool,
    /// Since when the candidate has been silent, or has declined replicas.
    pub(super) failed_at: Option<MonotonicTime>,
    /// The last time up to which the copy is known to have every commit.
    pub(super) confirmed_at: Option<MonotonicTime>,
    pub(super) state: CopyState,
    /// The size at which a batch takes no further entry.
    pub(super) window_bytes: u64,
    /// The oldest request without a receipt.
    pub(super) request: Option<Request>,
}

impl Feed {
    pub(super) fn new(satellite: SatelliteId) -> Self {
        Self {
            satellite,
            role: FeedRole::Fallback,
            is_due: true,
            failed_at: None,
            confirmed_at: None,
            state: CopyState::Unknown,
            window_bytes: INITIAL_WINDOW_BYTES,
            request: None,
        }
    }

    pub(super) fn has_failed_for(&self, now: MonotonicTime, duration: Duration) -> bool {
        self.failed_at.is_some_and(|failed_at| now - failed_at >= duration)
    }

    /// Returns the index after which the copy needs the leader's entries.
    pub(super) fn get_retained_index(&self) -> u64 {
        match self.state {
            CopyState::Unknown => 0,
            CopyState::Following(index) | CopyState::Installing(index) => index,
            CopyState::Missing => u64::MAX,
        }
    }

    /// Returns whether a batch of entries could be sent now.
    pub(super) fn is_ready(&self) -> bool {
        self.takes_entries() && self.request.is_none()
    }

    /// Returns whether entries continue the candidate's copy.
    pub(super) fn takes_entries(&self) -> bool {
        self.role > FeedRole::Replaced
            && matches!(self.state, CopyState::Unknown | CopyState::Following(_))
    }

    /// Returns whether the candidate is silent. One that only declines replicas still syncs its copy.
    pub(super) fn is_overdue(&self) -> bool {
        self.request.as_ref().is_some_and(|it| it.is_overdue)
    }

    pub(super) fn needs_checkpoint(&self) -> bool {
        self.role == FeedRole::Primary
            && self.state == CopyState::Missing
            && self.failed_at.is_none()
    }

    pub(super) fn begin_checkpoint(&mut self, index: u64) {
        self.state = CopyState::Installing(index);
    }

    pub(super) fn get_receipt_deadline(&self) -> Option<MonotonicTime> {
        self.request.as_ref().filter(|it| !it.is_overdue).map(|it| it.sent_at + RECEIPT_TIMEOUT)
    }

    pub(super) fn check_receipt_deadline(&mut self, now: MonotonicTime) {
        if self.get_receipt_deadline().is_some_and(|deadline| deadline <= now)
            && let Some(request) = &mut self.request
        {
            (request.is_overdue, self.is_due) = (true, true);
            self.failed_at.get_or_insert(request.sent_at);
        }
    }

    /// Sends what the copy lacks, if possible, and asks for a receipt. Returns the size of the entries.
    pub(super) fn send_batch<M: StateMachine>(
        &mut self,
        context: &mut Context<M>,
        source: &ShippingSource<'_, M>,
    ) -> u64 {
        let ShippingSource { log, commit, .. } = *source;
        let (id, key) = (context.allocate_id(), source.group.to_standby_key());
        let slowdown = context.peers.compute_staging_slowdown(&context.config);
        let limit_bytes = MIN_WINDOW_BYTES.max(MAX_WINDOW_BYTES / slowdown.saturating_pow(3));
        self.window_bytes = self.window_bytes.min(limit_bytes);
        let mut send_message = |message| {
            context.outbox.send_to_group(self.satellite, key, GroupMessage::Standby(message));
        };
        let first_index = self.get_retained_index().clamp(log.get_start().index, commit.index);
        let count_bytes = |index| log.count_bytes_after(first_index) - log.count_bytes_after(index);
        let mut index = first_index;
        while self.is_ready()
            && let Some(previous) = log.get_position(index)
        {
            let mut entries = log.copy_batch_after(index);
            let has_space = |index: &u64| count_bytes(*index) < self.window_bytes;
            entries
                .truncate((index..commit.index).take(entries.len()).take_while(has_space).count());
            index += entries.len() as u64;
            let is_complete = index == commit.index;
            send_message(StandbyMessage::Entries { previous, entries, is_complete });
            if is_complete || count_bytes(index) >= self.window_bytes {
                break;
            }
        }
        send_message(StandbyMessage::ReceiptRequest { id });
        let (sent_at, commit_index) = (context.now, commit.index);
        self.request.get_or_insert(Request { id, sent_at, commit_index, is_overdue: false });
        self.is_due = false;
        count_bytes(index)
    }

    pub(super) fn handle_receipt<M: StateMachine>(
        &mut self,
        context: &Context<M>,
        source: &ShippingSource<'_, M>,
        receipt: Receipt,
    ) {
        let request = self.request.take_if(|it| receipt.id.is_some_and(|id| id >= it.id));
        if request.is_none() && receipt.id.is_some() {
            return;
        }
        let declined_at = self.failed_at.unwrap_or(context.now);
        self.failed_at = (!receipt.is_accepting_replicas).then_some(declined_at);
        let [position, installing] = [receipt.position, receipt.installing]
            .map(|position| position.filter(|it| source.log.contains(*it)).map(|it| it.index));
        let key = source.group.to_standby_key();
        self.state = match (position, installing, self.state) {
            (Some(index), ..) => CopyState::Following(index),
            (_, Some(index), _) => CopyState::Installing(index),
            (.., CopyState::Installing(_))
                if context.checkpoint_sender.has_stream(key, self.satellite) =>
            {
                self.state
            }
            // A copy of a later history would refuse the checkpoint.
            _ if receipt.position >= Some(source.commit) => CopyState::Installing(u64::MAX),
            _ => CopyState::Missing,
        };
        match &request {
            Some(request) if context.now - request.sent_at > SLOW_RECEIPT_DELAY => {
                self.window_bytes = MIN_WINDOW_BYTES.max(self.window_bytes / 2);
            }
            Some(request) if position.is_some_and(|index| index < request.commit_index) => {
                self.window_bytes = MAX_WINDOW_BYTES.min(2 * self.window_bytes);
            }
            _ => {}
        }
        match request {
            Some(request) if position >= Some(request.commit_index) => {
                self.confirmed_at = Some(request.sent_at);
                self.is_due |= request.is_overdue && self.is_ready();
            }
            _ => self.is_due |= self.is_ready(),
        }
    }
}
