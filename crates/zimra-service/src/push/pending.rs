//! [`Pending`]: the messages and notifications that one session is not known to have.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use zimra_protocol::MonotonicTime;
use zimra_social::push::{Arrival, Source};

use super::sessions::TakenPositions;

/// The time in which an event stream can take a message, which then needs no push.
pub(super) const STREAM_WAIT: Duration = Duration::from_secs(1);
/// For one message.
const MAX_ATTEMPTS: u8 = 4;

struct Item {
    arrival: Arrival,
    due_at: MonotonicTime,
    attempt_count: u8,
}

/// It has the arrivals of one [`STREAM_WAIT`], and at most one more item for each source.
#[derive(Default)]
pub(super) struct Pending {
    /// Oldest first. They merge only after their wait, so that each has all of it.
    waiting: VecDeque<Item>,
    merged: BTreeMap<Source, Item>,
}

impl Pending {
    pub(super) fn add_arrival(&mut self, arrival: Arrival, now: MonotonicTime) {
        self.merge_due(now);
        self.waiting.push_back(Item { arrival, due_at: now + STREAM_WAIT, attempt_count: 0 });
    }

    fn merge_due(&mut self, now: MonotonicTime) {
        while let Some(mut item) = self.waiting.pop_front_if(|it| it.due_at <= now) {
            if let Some(earlier) = self.merged.get(&item.arrival.source) {
                item.arrival.merge(&earlier.arrival);
            }
            self.merged.insert(item.arrival.source, item);
        }
    }

    /// Returns `None` if nothing is pending.
    pub(super) fn get_due_time(&self) -> Option<MonotonicTime> {
        self.merged.values().chain(self.waiting.front()).map(|it| it.due_at).min()
    }

    pub(super) fn list_due(&mut self, now: MonotonicTime) -> Vec<Arrival> {
        self.merge_due(now);
        self.merged.values().filter(|it| it.due_at <= now).map(|it| it.arrival.clone()).collect()
    }

    pub(super) fn has_source(&self, source: Source) -> bool {
        self.merged.contains_key(&source)
    }

    /// Removes what the session's streams have delivered.
    pub(super) fn remove_taken(&mut self, taken: &TakenPositions) {
        self.retain_items(|item| !taken.contains_arrival(&item.arrival));
    }

    /// Removes the records of each source before its end in `ends`.
    pub(super) fn remove_records(&mut self, ends: &BTreeMap<Source, u64>) {
        self.retain_items(|Item { arrival: Arrival { source, sequences, .. }, .. }| {
            sequences.start = sequences.start.max(ends.get(source).copied().unwrap_or(0));
            !sequences.is_empty()
        });
    }

    /// Makes `arrival` due at `due_at`, unless it has failed too often. A newer record restarts its attempts.
    pub(super) fn postpone_arrival(
        &mut self,
        arrival: &Arrival,
        due_at: MonotonicTime,
        has_failed: bool,
    ) {
        let item = self.merged.get_mut(&arrival.source);
        let Some(item) = item.filter(|it| it.arrival.sequences.end == arrival.sequences.end) else {
            return;
        };
        (item.due_at, item.attempt_count) = (due_at, item.attempt_count + u8::from(has_failed));
        if item.attempt_count == MAX_ATTEMPTS {
            self.merged.remove(&arrival.source);
        }
    }

    fn retain_items(&mut self, mut keep: impl FnMut(&mut Item) -> bool) {
        self.waiting.retain_mut(&mut keep);
        self.merged.retain(|_, item| keep(item));
    }
}
