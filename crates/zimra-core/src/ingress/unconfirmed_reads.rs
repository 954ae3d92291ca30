//! [`UnconfirmedReads`]: the reads whose answers wait until the voters have confirmed the lease.
//!
//! Each holds a permit or belongs to a task, and a holder that gets no confirmation resigns, so the
//! queues are bounded.

use std::collections::{BTreeMap, VecDeque};

use zimra_protocol::GroupId;
use zimra_replication::{Engine, ReadTicket, TicketProgress};

use crate::group_state::GroupState;

/// The capacity that an empty queue keeps.
const IDLE_CAPACITY: usize = 256;

pub(crate) struct UnconfirmedReads<T> {
    /// The reads that `progress` does not cover, oldest first. Most get their result when it does.
    recent: VecDeque<(ReadTicket, T)>,
    /// The others. Each queue is in the order of its tickets.
    by_group: BTreeMap<GroupId, VecDeque<(ReadTicket, T)>>,
    /// As of the last scan.
    progress: TicketProgress,
}

impl<T> Default for UnconfirmedReads<T> {
    fn default() -> Self {
        let (recent, by_group, progress) = Default::default();
        Self { recent, by_group, progress }
    }
}

impl<T> UnconfirmedReads<T> {
    pub(crate) fn insert(&mut self, engine: &mut Engine<GroupState>, ticket: ReadTicket, read: T) {
        engine.request_confirmation(ticket);
        let newer_reads = self.recent.iter().rev().take_while(|(it, _)| ticket.is_older_than(it));
        self.recent.insert(self.recent.len() - newer_reads.count(), (ticket, read));
    }

    /// Removes each read whose ticket has a result, and passes both to `handle_result`. Returns
    /// whether there was any. An expired read counts as not confirmed.
    pub(crate) fn remove_decided(
        &mut self,
        engine: &Engine<GroupState>,
        is_expired: impl Fn(&T) -> bool,
        mut handle_result: impl FnMut(T, bool),
    ) -> bool {
        let progress = engine.get_ticket_progress();
        if std::mem::replace(&mut self.progress, progress) == progress {
            return false;
        }
        let get_result = |(ticket, read): &(ReadTicket, T)| {
            engine.check_ticket(*ticket).or_else(|| is_expired(read).then_some(false))
        };
        let mut is_any_decided = false;
        self.by_group.retain(|_, reads| {
            while let Some(is_confirmed) = reads.front().and_then(get_result)
                && let Some((_, read)) = reads.pop_front()
            {
                is_any_decided = true;
                handle_result(read, is_confirmed);
            }
            !reads.is_empty()
        });
        while let Some(entry) = self.recent.pop_front_if(|(it, _)| progress.covers_ticket(it)) {
            if let Some(is_confirmed) = get_result(&entry) {
                is_any_decided = true;
                handle_result(entry.1, is_confirmed);
            } else {
                let reads = self.by_group.entry(entry.0.group).or_default();
                reads.insert(reads.partition_point(|(other, _)| *other < entry.0), entry);
            }
        }
        if self.recent.is_empty() {
            self.recent.shrink_to(IDLE_CAPACITY);
        }
        is_any_decided
    }
}
