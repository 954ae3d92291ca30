//! [`Retries`]: a holder's volatile progress through the backlog of one queue.
//!
//! Each destination gets its oldest entries first, within a window of unanswered cost. The window
//! doubles with each round trip that succeeds. After a failure, one entry at a time probes the
//! destination, so an unreachable cell costs little.

use std::collections::{BTreeMap, VecDeque};

use zimra_protocol::{CellId, MonotonicTime, Timestamp};
use zimra_social::outbox::{BacklogEntry, Queue, Topic};

use super::budget::BYTES_PER_COST_UNIT;
use crate::RETRY_DELAY;
use crate::steps::STEP_BYTES;

/// The window after a successful probe: about 300 small notices, or 3 for a full group.
const MIN_WINDOW_COST: usize = 4 * 1024;
/// At most 4 MiB, which leaves room for others in a link's queue.
const MAX_WINDOW_COST: usize = 256 * 1024;

/// The attempt to deliver one backlog entry.
#[derive(Clone, Copy)]
pub(crate) struct Retry {
    pub(crate) destination: CellId,
    pub(crate) topic: Topic,
    pub(crate) entry: BacklogEntry,
    /// The size from which its notice covers no further topic of a series.
    pub(crate) max_bytes: usize,
    /// The last topic that its notice covers.
    pub(crate) last_topic: Topic,
}

#[derive(Default)]
struct Destination {
    /// The unsent part of a snapshot of the backlog, by the age of its entries.
    waiting_topics: BTreeMap<(Timestamp, u64), Topic>,
    /// The entries that are unanswered, or delivered but still in the backlog.
    open_count: usize,
    unanswered_cost: usize,
    /// It is 0 until a probe succeeds.
    window_cost: usize,
    /// The time of the next probe, if the last retry failed.
    probe_time: Option<MonotonicTime>,
}

impl Destination {
    fn can_send(&self, now: MonotonicTime) -> bool {
        self.unanswered_cost <= self.window_cost && self.probe_time.is_none_or(|time| time <= now)
    }
}

#[derive(Default)]
pub(super) struct Retries {
    destinations: BTreeMap<CellId, Destination>,
    /// The destinations that have yet to get their turn in this pass over the backlog.
    due_cells: VecDeque<CellId>,
    unanswered_cost: usize,
}

impl Retries {
    pub(super) fn get_unanswered_cost(&self) -> usize {
        self.unanswered_cost
    }

    /// Returns whether both a first attempt and the last retry to `cell` have failed.
    pub(super) fn is_unreachable(&self, cell: CellId) -> bool {
        self.destinations.get(&cell).is_some_and(|it| it.probe_time.is_some())
    }

    /// Starts a pass over the destinations of the backlog of `queue`, unless one is unfinished.
    pub(super) fn start_pass(&mut self, queue: &Queue) {
        if self.due_cells.is_empty() {
            self.due_cells.extend(queue.list_backlog_destinations());
            self.destinations
                .retain(|cell, it| it.open_count > 0 || self.due_cells.binary_search(cell).is_ok());
        }
    }

    /// Returns the next retry of this pass, and adds the entries that it sorted to `step_cost`.
    /// [`Self::record_sending`] must follow. A topic that `is_held` waits for the next snapshot.
    pub(super) fn take_retry(
        &mut self,
        queue: &Queue,
        is_held: impl Fn(Topic, CellId) -> bool,
        now: MonotonicTime,
        step_cost: &mut usize,
    ) -> Option<Retry> {
        loop {
            let cell = *self.due_cells.front()?;
            let destination = self.destinations.entry(cell).or_default();
            if destination.waiting_topics.is_empty() && destination.open_count == 0 {
                let entries = queue.list_backlog(cell);
                destination.waiting_topics =
                    entries.map(|(topic, it)| ((it.deferred_at, it.position), topic)).collect();
                *step_cost += destination.waiting_topics.len();
            }
            while destination.can_send(now)
                && let Some((_, topic)) = destination.waiting_topics.pop_first()
            {
                if let Some(entry) = queue.get_backlog_entry(cell, topic)
                    && !is_held(topic, cell)
                {
                    destination.open_count += 1;
                    let max_bytes = (destination.window_cost * BYTES_PER_COST_UNIT).min(STEP_BYTES);
                    return Some(Retry {
                        destination: cell,
                        topic,
                        entry,
                        max_bytes,
                        last_topic: topic,
                    });
                }
            }
            self.due_cells.pop_front();
        }
    }

    pub(super) fn record_sending(&mut self, cell: CellId, cost: usize) {
        self.unanswered_cost += cost;
        self.destinations.entry(cell).or_default().unanswered_cost += cost;
    }

    /// Records that a retry of `cost` committed. [`Self::record_settlement`] must follow.
    pub(super) fn record_success(&mut self, cell: CellId, cost: usize) {
        let destination = self.release_cost(cell, cost);
        destination.probe_time = None;
        destination.window_cost =
            (destination.window_cost + cost).clamp(MIN_WINDOW_COST, MAX_WINDOW_COST);
    }

    pub(super) fn record_failure(&mut self, retry: &Retry, cost: usize, now: MonotonicTime) {
        let Retry { destination: cell, topic, entry, .. } = *retry;
        let destination = self.release_cost(cell, cost);
        destination.open_count -= 1;
        destination.waiting_topics.insert((entry.deferred_at, entry.position), topic);
        (destination.window_cost, destination.probe_time) = (0, Some(now + RETRY_DELAY));
    }

    /// Records that the cell's state reflects one delivered entry of the backlog of `cell`.
    pub(super) fn record_settlement(&mut self, cell: CellId) {
        self.destinations.entry(cell).and_modify(|it| it.open_count -= 1);
    }

    fn release_cost(&mut self, cell: CellId, cost: usize) -> &mut Destination {
        self.unanswered_cost -= cost;
        let destination = self.destinations.entry(cell).or_default();
        destination.unanswered_cost -= cost;
        destination
    }
}
