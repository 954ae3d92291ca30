//! [`Source`]: a holder's volatile progress through one outbox queue of one cell.
//!
//! Rounds finish in any order, but the settled position passes an entry only after its round has
//! finished, and only in a command that also defers that round's failures or follows the command
//! that did. That is why one settlement is proposed at a time, until it is applied.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;
use zimra_protocol::{CellId, MonotonicTime, Now};
use zimra_social::outbox::{DeliveryClass, Queue, Settle, Topic, Versions};

use crate::RETRY_DELAY;

/// The new entries of one round, its retries, and the failures or retries of one settlement.
const MAX_ROUND_ENTRIES: usize = 4096;
/// The delivered entries that are worth a command. After a failover, all unsettled ones are sent again.
const SETTLE_ENTRY_COUNT: u64 = 16;

/// The occasion on which a source may settle.
#[derive(Clone, Copy)]
pub(super) enum SettleTrigger {
    /// A round or a settlement finished.
    Progress,
    /// The lease is about to move.
    Handoff,
}

/// One topic to send in a round.
#[derive(Clone, Copy)]
pub(super) struct Delivery {
    pub(super) topic: Topic,
    pub(super) versions: Versions,
    /// For a backlog entry, its only destination and its position.
    pub(super) backlog_entry: Option<(CellId, u64)>,
}

/// The retries of one destination's backlog.
struct Retry {
    /// `None` from the start of an attempt until it has failed or its success is settled.
    due_time: Option<MonotonicTime>,
    /// After a failure, one entry probes the destination, so an unreachable cell costs little.
    has_failed: bool,
}

#[derive(Default)]
pub(super) struct Source {
    /// The entries below this position have been sent.
    sent_position: u64,
    /// The start positions of the rounds that have not finished.
    open_rounds: BTreeSet<u64>,
    settled_position: u64,
    /// The position after the last sent entry whose settlement is awaited.
    awaited_position: u64,
    is_settling: bool,
    deferred: Vec<(CellId, Topic, Versions)>,
    redelivered: Vec<(CellId, Topic, u64)>,
    retries: FxHashMap<CellId, Retry>,
}

impl Source {
    pub(super) fn get_sent_position(&self) -> u64 {
        self.sent_position
    }

    /// Returns the deliveries of the next round, and its start position if it has new entries.
    pub(super) fn start_round(
        &mut self,
        queue: &Queue,
        now: MonotonicTime,
    ) -> (Vec<Delivery>, Option<u64>) {
        let mut topics = BTreeMap::new();
        let mut start_position = None;
        for (position, topic, version) in
            queue.list_entries(self.sent_position).take(MAX_ROUND_ENTRIES)
        {
            let versions = Versions { first: version, last: version };
            topics.entry(topic).or_insert(versions).merge(versions);
            start_position.get_or_insert(position);
            self.sent_position = position + 1;
            if topic.is_settlement_awaited() {
                self.awaited_position = self.sent_position;
            }
        }
        self.open_rounds.extend(start_position);
        let mut deliveries = self.list_due_retries(queue, now);
        deliveries.extend(topics.into_iter().map(|(topic, versions)| Delivery {
            topic,
            versions,
            backlog_entry: None,
        }));
        (deliveries, start_position)
    }

    /// Returns whether `queue` has a backlog, or entries that no round has taken.
    pub(super) fn has_unsent_entries(&self, queue: &Queue) -> bool {
        queue.list_entries(self.sent_position).next().is_some()
            || queue.list_backlog_destinations().next().is_some()
    }

    fn list_due_retries(&mut self, queue: &Queue, now: MonotonicTime) -> Vec<Delivery> {
        let mut deliveries = Vec::new();
        for cell in queue.list_backlog_destinations() {
            let retry = self
                .retries
                .entry(cell)
                .or_insert(Retry { due_time: Some(now), has_failed: false });
            let free_count = MAX_ROUND_ENTRIES - deliveries.len();
            if retry.due_time.take_if(|due_time| *due_time <= now && free_count > 0).is_some() {
                let entry_count = if retry.has_failed { 1 } else { free_count };
                deliveries.extend(queue.list_backlog(cell).take(entry_count).map(
                    |(topic, entry)| Delivery {
                        topic,
                        versions: entry.versions,
                        backlog_entry: Some((cell, entry.position)),
                    },
                ));
            }
        }
        deliveries
    }

    /// Records that the first attempt to send `delivery` to `destination` failed.
    pub(super) fn defer_delivery(&mut self, destination: CellId, delivery: &Delivery) {
        self.deferred.push((destination, delivery.topic, delivery.versions));
    }

    pub(super) fn confirm_retry(&mut self, destination: CellId, topic: Topic, position: u64) {
        self.redelivered.push((destination, topic, position));
    }

    pub(super) fn postpone_retry(&mut self, destination: CellId, now: MonotonicTime) {
        if let Some(retry) = self.get_open_retry(destination) {
            *retry = Retry { due_time: Some(now + RETRY_DELAY), has_failed: true };
        }
    }

    /// Closes a round, all of whose failures have been deferred.
    pub(super) fn finish_round(&mut self, start_position: u64) {
        self.open_rounds.remove(&start_position);
    }

    /// Returns a command if one is due. [`Self::finish_settlement`] must follow once it is applied.
    pub(super) fn start_settlement(
        &mut self,
        class: DeliveryClass,
        trigger: SettleTrigger,
        now: Now,
    ) -> Option<Settle> {
        let end_position = self.open_rounds.first().copied().unwrap_or(self.sent_position);
        let delivered_count = end_position - self.settled_position;
        let is_due = match trigger {
            SettleTrigger::Progress => {
                delivered_count >= SETTLE_ENTRY_COUNT
                    || (delivered_count > 0 && self.settled_position < self.awaited_position)
                    || !self.deferred.is_empty()
                    || !self.redelivered.is_empty()
            }
            SettleTrigger::Handoff => delivered_count > 0,
        };
        if self.is_settling || !is_due {
            return None;
        }
        let deferred = take_prefix(&mut self.deferred);
        if self.deferred.is_empty() {
            self.settled_position = end_position;
        }
        self.is_settling = true;
        let redelivered = take_prefix(&mut self.redelivered);
        Some(Settle {
            class,
            end_position: self.settled_position,
            deferred,
            redelivered,
            now: now.wall,
        })
    }

    pub(super) fn finish_settlement(&mut self, command: &Settle, now: MonotonicTime) {
        self.is_settling = false;
        for &(destination, ..) in &command.redelivered {
            if let Some(retry) = self.get_open_retry(destination) {
                *retry = Retry { due_time: Some(now), has_failed: false };
            }
        }
    }

    fn get_open_retry(&mut self, destination: CellId) -> Option<&mut Retry> {
        self.retries.get_mut(&destination).filter(|retry| retry.due_time.is_none())
    }
}

/// Removes as many of `items` as one command holds.
fn take_prefix<T>(items: &mut Vec<T>) -> Vec<T> {
    let remainder = items.split_off(items.len().min(MAX_ROUND_ENTRIES));
    std::mem::replace(items, remainder)
}
