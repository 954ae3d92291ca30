//! [`DeletionWindow`]: makes users' deletions follow the rate at which their members' cells commit them.
//!
//! Unlike records, deletions do not merge: each is an update of every member's inbox. Conversations in
//! many cells can share a member cell, and none sees the others' load. So each has a small window.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use zimra_protocol::{ConversationKey, MonotonicTime};
use zimra_social::CellState;
use zimra_social::outbox::{DeliveryClass, Topic};

/// The inbox updates that a conversation's deletions may have undelivered to one cell.
const MAX_UPDATE_COUNT: usize = 4096;
/// The time within which events are due. An older deletion leaves the window, so that an unreachable
/// cell stops no deletion.
const MAX_AGE: Duration = Duration::from_secs(10);

/// A conversation and the sequence number of a message.
type MessageKey = (ConversationKey, u64);

#[derive(Default)]
pub(super) struct DeletionWindow {
    /// The position and topic of each deletion's outbox entry, once that has been read.
    entries: BTreeMap<MessageKey, Option<(u64, Topic)>>,
    admission_times: VecDeque<(MonotonicTime, MessageKey)>,
}

impl DeletionWindow {
    /// Returns whether the window has room for the deletion of the message `key`, and if so adds it.
    pub(super) fn admit_deletion(
        &mut self,
        state: &CellState,
        key: MessageKey,
        now: MonotonicTime,
    ) -> bool {
        while let Some(&(time, key)) = self.admission_times.front()
            && now - time >= MAX_AGE
        {
            self.admission_times.pop_front();
            self.entries.remove(&key);
        }
        if !self.entries.contains_key(&key) {
            if self.is_full(state, key.0) {
                return false;
            }
            self.entries.insert(key, None);
            self.admission_times.push_back((now, key));
        }
        true
    }

    pub(super) fn record_entry(&mut self, key: MessageKey, position: u64, topic: Topic) {
        self.entries.entry(key).and_modify(|entry| *entry = Some((position, topic)));
    }

    fn is_full(&self, state: &CellState, conversation: ConversationKey) -> bool {
        let queue = state.outbox.get_queue(DeliveryClass::Interactive);
        let entries = self.entries.range((conversation, 0)..=(conversation, u64::MAX));
        let entry_count = entries.clone().count();
        let mut cells = state.messaging.conversations.count_participants_by_cell(conversation);
        cells.remove(&state.cell);
        cells.into_iter().any(|(cell, inbox_count)| {
            let max_count = MAX_UPDATE_COUNT.div_ceil(inbox_count);
            let undelivered = entries.clone().filter(|(_, entry)| {
                entry.is_none_or(|(position, topic)| {
                    queue.list_entries(position).next().is_some_and(|it| it.0 == position)
                        || queue.series.contains_topic(topic, cell)
                })
            });
            entry_count >= max_count && undelivered.count() >= max_count
        })
    }
}
