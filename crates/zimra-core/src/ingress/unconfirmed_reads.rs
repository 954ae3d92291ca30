//! [`UnconfirmedReads`]: the reads whose answers wait until the voters have confirmed the lease.
//!
//! Each holds a permit or belongs to a task, and a holder that gets no confirmation resigns, so the
//! queues are bounded.

use std::collections::{BTreeMap, VecDeque};

use zimra_protocol::GroupId;
use zimra_replication::{Engine, ReadTicket};

use crate::group_state::GroupState;

pub(crate) struct UnconfirmedReads<T> {
    /// Each queue is in the order of its tickets.
    by_group: BTreeMap<GroupId, VecDeque<(ReadTicket, T)>>,
    /// The engine's ticket version at the last scan.
    ticket_version: u64,
}

impl<T> Default for UnconfirmedReads<T> {
    fn default() -> Self {
        Self { by_group: BTreeMap::new(), ticket_version: 0 }
    }
}

impl<T> UnconfirmedReads<T> {
    pub(crate) fn insert(&mut self, engine: &mut Engine<GroupState>, ticket: ReadTicket, read: T) {
        engine.request_confirmation(ticket);
        let reads = self.by_group.entry(ticket.group).or_default();
        reads.insert(reads.partition_point(|(other, _)| *other < ticket), (ticket, read));
    }

    /// Removes each read whose ticket has a result, and passes both to `handle_result`. Returns
    /// whether there was any. An expired read counts as not confirmed.
    pub(crate) fn remove_decided(
        &mut self,
        engine: &Engine<GroupState>,
        is_expired: impl Fn(&T) -> bool,
        mut handle_result: impl FnMut(T, bool),
    ) -> bool {
        let version = engine.get_ticket_version();
        if std::mem::replace(&mut self.ticket_version, version) == version {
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
        is_any_decided
    }
}
