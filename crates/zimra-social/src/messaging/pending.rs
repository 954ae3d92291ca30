//! [`PendingRecords`]: what a member's cell may lack about the records that an update passes.
//!
//! Notices are reordered, and a read overtakes them. A row that passed a change to the group, or its
//! owner's message, would count it as unread until that record's own notice arrives. The outbox keeps
//! each topic until its destination has committed it. So an update that also names the records whose
//! topics are still there leaves nothing unknown.
//!
//! It names every own message, because one does not raise the position of a detached row past the
//! earlier ones. The backlog merges those of a sender into one entry, so they stay in the index.

use std::collections::BTreeSet;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use zimra_protocol::{AccountKey, CellId, ConversationKey};

use super::delivery::Topic;
use super::series::Series;
use crate::outbox::{self, DeliveryClass};
use crate::{CellState, Rules, Table};

/// Indexes the outbox's unsettled entries by conversation and sequence number. It has the sender of
/// each message from another cell, and `None` for each change to a group. From [`Rules::V0_7`] on, a
/// message also stays while the backlog has its [`Topic::OwnMessage`].
pub(crate) type UnsettledRecords = Table<(ConversationKey, u64), Option<AccountKey>>;

/// The records of one conversation that are no unread messages, and of which one cell may not know.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PendingRecords {
    /// The changes to the group, as ascending ranges.
    pub changes: Vec<Range<u64>>,
    /// The messages of each sender. The newest may follow the update. Version 0.6.0 sends only that
    /// one, and decodes the set as a map, which keeps it.
    pub own_sequences: BTreeSet<(AccountKey, u64)>,
}

impl PendingRecords {
    /// Returns the records up to `last_sequence` that any other cell may lack.
    pub fn from_queue(
        state: &CellState,
        conversation: ConversationKey,
        last_sequence: u64,
    ) -> Self {
        let (mut pending, keys) =
            (Self::default(), (conversation, 0)..=(conversation, last_sequence));
        for (&(_, sequence), sender) in state.messaging.unsettled_records.range(keys) {
            match *sender {
                Some(sender) => drop(pending.own_sequences.insert((sender, sequence))),
                None => push_range(&mut pending.changes, sequence..sequence + 1),
            }
        }
        pending
    }

    /// Returns the records that `cell` may lack: its part of these, and those of its backlog.
    pub fn select_for_cell(
        &self,
        state: &CellState,
        conversation: ConversationKey,
        cell: CellId,
        last_sequence: u64,
    ) -> Self {
        let queue = state.outbox.get_queue(DeliveryClass::Interactive);
        let list_backlog = |first, last| {
            let [first, last] = [first, last].map(outbox::Topic::Messaging);
            queue.list_backlog_range(cell, first..=last)
        };
        let mut pending = Self::default();
        let to_change = |sequence| Topic::GroupChange(conversation, sequence);
        let mut ranges = Vec::new();
        let topics = queue.series.list_topics(Series::Changes(conversation), cell);
        for (sequence, ..) in topics.take_while(|it| it.0 <= last_sequence) {
            push_range(&mut ranges, sequence..sequence + 1);
        }
        let entries = list_backlog(to_change(0), to_change(last_sequence));
        ranges.extend(entries.map(|(_, entry)| entry.versions.last..entry.versions.last + 1));
        ranges.extend_from_slice(&self.changes);
        ranges.sort_unstable_by_key(|range| range.start);
        ranges.into_iter().for_each(|range| push_range(&mut pending.changes, range));

        let [first, last] = [0, u32::MAX].map(|index| AccountKey { cell, index });
        pending.own_sequences.extend(self.own_sequences.range((first, 0)..=(last, u64::MAX)));
        let to_message = |sender| Topic::OwnMessage(conversation, sender);
        for (topic, entry) in list_backlog(to_message(first), to_message(last)) {
            if let outbox::Topic::Messaging(Topic::OwnMessage(_, sender)) = topic {
                pending.own_sequences.insert((sender, entry.versions.last));
            }
        }
        pending
    }

    /// Lists the changes within `sequences`.
    pub fn list_changes(&self, sequences: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        let first = self.changes.partition_point(|range| range.end <= sequences.start);
        let ranges = self.changes[first..].iter();
        let ranges = ranges.map(move |it| it.start.max(sequences.start)..it.end.min(sequences.end));
        ranges.take_while(|range| !range.is_empty())
    }

    /// Lists the messages of `sender` in ascending order.
    pub fn list_own_sequences(&self, sender: AccountKey) -> impl DoubleEndedIterator<Item = u64> {
        self.own_sequences.range((sender, 0)..=(sender, u64::MAX)).map(|&(_, sequence)| sequence)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.changes.is_empty() && self.own_sequences.is_empty()
    }
}

/// Adds `new`, which starts no earlier than any of `ranges`.
fn push_range(ranges: &mut Vec<Range<u64>>, new: Range<u64>) {
    match ranges.last_mut() {
        Some(last) if new.start <= last.end => last.end = last.end.max(new.end),
        _ => ranges.push(new),
    }
}

/// Returns the newest message of `sender` whose [`Topic::OwnMessage`] is in the backlog.
fn find_deferred_sequence(
    state: &CellState,
    conversation: ConversationKey,
    sender: AccountKey,
) -> Option<u64> {
    let topic = outbox::Topic::Messaging(Topic::OwnMessage(conversation, sender));
    let queue = state.outbox.get_queue(DeliveryClass::Interactive);
    queue.list_backlog_range(sender.cell, topic..=topic).next().map(|it| it.1.versions.last)
}

/// Lists the records that the backlog keeps in the index for `topics`.
pub(crate) fn list_deferred_records(
    state: &CellState,
    topics: impl Iterator<Item = outbox::Topic>,
) -> Vec<(ConversationKey, u64)> {
    let mut keys = Vec::new();
    for topic in topics.filter(|_| state.clock.get_rules() >= Rules::V0_7) {
        if let outbox::Topic::Messaging(Topic::OwnMessage(conversation, sender)) = topic
            && let Some(last) = find_deferred_sequence(state, conversation, sender)
        {
            let records =
                state.messaging.unsettled_records.range((conversation, 0)..=(conversation, last));
            keys.extend(records.filter(|it| *it.1 == Some(sender)).map(|it| *it.0));
        }
    }
    keys
}

/// Returns the key in the index of the record of a queue's entry.
pub(crate) fn find_entry_record(
    (_, topic, sequence): (u64, outbox::Topic, u64),
) -> Option<(ConversationKey, u64)> {
    match topic {
        outbox::Topic::Messaging(Topic::Records(key) | Topic::GroupChange(key, _)) => {
            Some((key, sequence))
        }
        _ => None,
    }
}

/// Removes the records `keys`, whose entries have left the outbox, unless the backlog keeps them.
pub(crate) fn settle_records(state: &mut CellState, keys: Vec<(ConversationKey, u64)>) {
    let may_be_deferred = state.clock.get_rules() >= Rules::V0_7
        && !state.outbox.get_queue(DeliveryClass::Interactive).backlog.is_empty();
    for key @ (conversation, sequence) in keys {
        let is_deferred = may_be_deferred
            && matches!(state.messaging.unsettled_records.get(&key), Some(&Some(sender))
                if find_deferred_sequence(state, conversation, sender) >= Some(sequence));
        if !is_deferred {
            state.messaging.unsettled_records.remove(&key);
        }
    }
}
