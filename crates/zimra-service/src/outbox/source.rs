//! [`Source`]: a holder's volatile progress through one outbox queue of one cell.
//!
//! Notices are answered in any order, but the settled position passes an entry only after each of
//! its notices has committed, or is deferred by the same command or an earlier one. That is why one
//! settlement is proposed at a time, until it is applied.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use zimra_protocol::{CellId, ConversationKey, MonotonicTime, Now};
use zimra_social::CellState;
use zimra_social::messaging::Topic::{Deletion, GroupChange, OwnMessage};
use zimra_social::messaging::{Series, is_notice_held};
use zimra_social::outbox::{DeliveryClass, Queue, RemoveEntries, Settle, Topic, Versions};

use super::age::AgeCommits;
use super::announcements::Announcements;
use super::budget::{NOTICE_COST, get_step_cost, get_window_cost};
use super::deletion_window::DeletionWindow;
use super::fair_queue::{FairQueue, FirstAttempt, Flow};
use super::retries::{Retries, Retry};

/// The failures, and the retries, of one settlement.
const MAX_SETTLED_ENTRIES: usize = 4096;
/// The delivered entries that are worth a command. After a failover, all unsettled ones are sent again.
const SETTLE_ENTRY_COUNT: u64 = 16;
/// Once an entry has held the settled position back for this long, those behind it are removed at
/// this interval.
const REMOVAL_INTERVAL: Duration = Duration::from_secs(1);
const MAX_REMOVED_ENTRIES: usize = 64 * 1024;
/// Covers a commit on a busy worker.
const RESERVATION_DURATION: Duration = Duration::from_millis(250);

/// The occasion on which a source may settle.
#[derive(Clone, Copy)]
pub(super) enum SettleTrigger {
    /// A step, a call or a settlement finished.
    Progress,
    /// The lease is about to move.
    Handoff,
}

/// One topic to send in a step.
#[derive(Clone, Copy)]
pub(super) enum Delivery {
    /// For all destinations.
    FirstAttempt(FirstAttempt),
    Retry(Retry),
}

/// An entry that has been read, but that the settled position may not pass yet.
struct OpenEntry {
    /// Its unsent topics, and its notices that have neither committed nor been deferred.
    part_count: usize,
    read_at: MonotonicTime,
}

/// A failed first attempt. It counts as unanswered until a settlement takes it.
struct Failure {
    deferral: (CellId, Topic, Versions),
    position: u64,
    cost: usize,
}

pub(super) struct Source {
    class: DeliveryClass,
    /// The entries below this position have been read.
    read_position: u64,
    waiting_topics: FairQueue,
    /// Each is a part of its open entry, until it joins `waiting_topics`.
    announcements: Announcements,
    reservations: FxHashMap<Flow, MonotonicTime>,
    open_entries: BTreeMap<u64, OpenEntry>,
    /// That of the first attempts.
    unanswered_cost: usize,
    settled_position: u64,
    /// The position after the last read entry whose settlement is awaited.
    awaited_position: u64,
    is_settling: bool,
    next_removal_at: MonotonicTime,
    failures: VecDeque<Failure>,
    /// The destinations whose last result was a failed first attempt.
    failing_cells: FxHashSet<CellId>,
    redelivered: VecDeque<(CellId, Topic, u64)>,
    retries: Retries,
    pub(super) age_commits: AgeCommits,
    pub(super) deletions: DeletionWindow,
}

impl Source {
    pub(super) fn new(class: DeliveryClass) -> Self {
        Self {
            class,
            read_position: 0,
            waiting_topics: FairQueue::default(),
            announcements: Announcements::default(),
            reservations: FxHashMap::default(),
            open_entries: BTreeMap::new(),
            unanswered_cost: 0,
            settled_position: 0,
            awaited_position: 0,
            is_settling: false,
            next_removal_at: MonotonicTime::default(),
            failures: VecDeque::new(),
            failing_cells: FxHashSet::default(),
            redelivered: VecDeque::new(),
            retries: Retries::default(),
            age_commits: AgeCommits::default(),
            deletions: DeletionWindow::default(),
        }
    }

    pub(super) fn get_read_position(&self) -> u64 {
        self.read_position
    }

    pub(super) fn get_unanswered_cost(&self) -> usize {
        self.unanswered_cost
    }

    pub(super) fn is_unreachable(&self, destination: CellId) -> bool {
        self.retries.is_unreachable(destination)
    }

    /// Returns whether a first attempt to `destination` is deferred without being sent. Attempts that
    /// are bound to time out may occupy only a part of the window that all destinations share.
    ///
    /// A cell that fails to commit a group's changes gets further ones through retries, which merge them.
    pub(super) fn is_deferred_at_once(
        &self,
        state: &CellState,
        topic: Topic,
        destination: CellId,
    ) -> bool {
        if let Topic::Messaging(GroupChange(group, _)) = topic
            && self.failing_cells.contains(&destination)
            && state
                .outbox
                .get_queue(self.class)
                .series
                .get_range(Series::Changes(group), destination)
                .is_some()
        {
            return true;
        }
        is_notice_held(state, topic, destination)
            || self.unanswered_cost > get_step_cost(self.class) && self.is_unreachable(destination)
    }

    /// Returns when this holder read the first entry from `position` on that is neither delivered
    /// nor deferred.
    pub(super) fn find_read_time(&self, position: u64) -> Option<MonotonicTime> {
        self.open_entries.range(position..).next().map(|(_, entry)| entry.read_at)
    }

    /// Makes the entries that have been read settle as soon as they are delivered.
    pub(super) fn await_settlement(&mut self) {
        self.awaited_position = self.read_position;
    }

    /// Returns the position and the read time of the oldest entry that a new topic of `conversation`
    /// would follow.
    pub(super) fn find_wait_start(
        &self,
        conversation: ConversationKey,
    ) -> Option<(u64, MonotonicTime)> {
        let position = self.waiting_topics.find_oldest_position(conversation)?;
        Some((position, self.open_entries.get(&position)?.read_at))
    }

    pub(super) fn count_waiting_topics(&self) -> usize {
        self.waiting_topics.len()
    }

    /// Returns whether the flow of `conversation` has no waiting topic, and no other reservation for
    /// one whose command may be in flight.
    pub(super) fn reserve_topic(
        &mut self,
        conversation: ConversationKey,
        now: MonotonicTime,
    ) -> bool {
        self.reservations.retain(|_, time| now - *time < RESERVATION_DURATION);
        let flow = Flow::from_conversation(conversation);
        self.find_wait_start(conversation).is_none()
            && !self.reservations.contains_key(&flow)
            && self.reservations.insert(flow, now).is_none()
    }

    /// Reads the new entries of its queue, as far as one step could send them.
    pub(super) fn start_step(
        &mut self,
        state: &CellState,
        Now { monotonic: now, wall }: Now,
        announcement_quota: &mut usize,
    ) {
        let queue = state.outbox.get_queue(self.class);
        let entry_count = get_step_cost(self.class) / NOTICE_COST;
        for (position, topic, version) in queue.list_entries(self.read_position).take(entry_count) {
            // The record may be in the archive by the time of a later attempt.
            let own_message = match topic {
                Topic::Messaging(topic) => topic.find_own_message(state, version),
                Topic::Publishing(_) | Topic::Recovery(_) | Topic::Files(_) => None,
            };
            if let Topic::Messaging(change @ GroupChange(..)) = topic
                && let Some(group) = change.get_conversation()
                && let Some(attempt) = self.waiting_topics.find_records_attempt(group)
            {
                // The change may have removed the sender, whom that notice then does not reach.
                self.add_own_message(&attempt, now);
            }
            if let Topic::Messaging(Deletion(_, conversation)) = topic {
                self.deletions.record_entry((conversation, version), position, topic);
            }
            let versions = Versions { first: version, last: version };
            let attempt = FirstAttempt { position, topic, versions, own_message };
            if let Topic::Recovery(destination) = topic {
                self.open_part(position, now);
                self.announcements.push_attempt(destination, attempt);
            } else {
                self.add_attempt(attempt, now);
            }
            self.read_position = position + 1;
            if topic.is_settlement_awaited() {
                self.await_settlement();
            }
        }
        for attempt in self.announcements.take_due_attempts(wall, announcement_quota) {
            self.add_attempt(attempt, now);
            self.close_part(attempt.position, 0);
        }
        self.retries.start_pass(queue);
    }

    fn add_attempt(&mut self, attempt: FirstAttempt, now: MonotonicTime) {
        match self.waiting_topics.push_attempt(attempt) {
            None => self.open_part(attempt.position, now),
            Some(earlier) if earlier.own_message != attempt.own_message => {
                self.add_own_message(&earlier, now);
            }
            Some(_) => {}
        }
    }

    fn add_own_message(&mut self, attempt: &FirstAttempt, now: MonotonicTime) {
        if let Some(attempt) = attempt.separate_own_message() {
            self.add_attempt(attempt, now);
        }
    }

    /// Returns whether `queue` has entries that no step has sent.
    pub(super) fn has_unsent_entries(&self, queue: &Queue) -> bool {
        !self.waiting_topics.is_empty()
            || !self.announcements.is_empty()
            || queue.list_entries(self.read_position).next().is_some()
    }

    /// Returns the next topic, unless the window is full. [`Self::record_sending`] must follow.
    pub(super) fn take_first_attempt(&mut self, now: MonotonicTime) -> Option<Delivery> {
        if self.unanswered_cost >= get_window_cost(self.class) {
            return None;
        }
        let attempt = self.waiting_topics.pop_attempt()?;
        if self.open_entries[&attempt.position].read_at < now {
            // The cell may no longer have the record from which the notice takes its sender.
            self.add_own_message(&attempt, now);
        }
        Some(Delivery::FirstAttempt(attempt))
    }

    /// Like [`Self::take_first_attempt`], with a window of its own. It adds its work to `step_cost`.
    pub(super) fn take_retry(
        &mut self,
        state: &CellState,
        now: MonotonicTime,
        step_cost: &mut usize,
    ) -> Option<Delivery> {
        if self.retries.get_unanswered_cost() >= get_window_cost(self.class) {
            return None;
        }
        let is_held = |topic, cell| is_notice_held(state, topic, cell);
        self.retries
            .take_retry(state.outbox.get_queue(self.class), is_held, now, step_cost)
            .map(Delivery::Retry)
    }

    /// Records that `delivery` has `notice_count` notices of `cost` each, which is at most one for a
    /// retry. [`Self::record_result`] must follow for each.
    pub(super) fn record_sending(&mut self, delivery: &Delivery, notice_count: usize, cost: usize) {
        match *delivery {
            Delivery::FirstAttempt(FirstAttempt { position, .. }) => {
                self.unanswered_cost += notice_count * cost;
                self.open_entries.entry(position).and_modify(|it| it.part_count += notice_count);
                self.close_part(position, 0);
            }
            Delivery::Retry(Retry { destination, last_topic, entry, .. }) if notice_count == 0 => {
                self.redelivered.push_back((destination, last_topic, entry.position));
            }
            Delivery::Retry(retry) => self.retries.record_sending(retry.destination, cost),
        }
    }

    /// Records the result of the notice of `delivery` to `destination`.
    pub(super) fn record_result(
        &mut self,
        delivery: &Delivery,
        destination: CellId,
        cost: usize,
        is_committed: bool,
        now: MonotonicTime,
    ) {
        if is_committed {
            self.failing_cells.remove(&destination);
        }
        match *delivery {
            Delivery::FirstAttempt(FirstAttempt { position, .. }) if is_committed => {
                self.close_part(position, cost)
            }
            Delivery::FirstAttempt(attempt) => {
                self.add_failure(&attempt, destination, cost);
                // The backlog merges this version with later ones.
                if let Some(OwnMessage(_, sender)) = attempt.own_message
                    && let Some(attempt) = attempt.separate_own_message()
                    && sender.cell == destination
                {
                    self.open_entries.entry(attempt.position).and_modify(|it| it.part_count += 1);
                    self.add_failure(&attempt, destination, 0);
                }
            }
            Delivery::Retry(Retry { last_topic, entry, .. }) if is_committed => {
                self.retries.record_success(destination, cost);
                self.redelivered.push_back((destination, last_topic, entry.position));
            }
            Delivery::Retry(ref retry) => self.retries.record_failure(retry, cost, now),
        }
    }

    fn add_failure(&mut self, attempt: &FirstAttempt, destination: CellId, cost: usize) {
        let FirstAttempt { position, topic, versions, .. } = *attempt;
        self.failing_cells.insert(destination);
        self.failures.push_back(Failure {
            deferral: (destination, topic, versions),
            position,
            cost,
        });
    }

    fn open_part(&mut self, position: u64, now: MonotonicTime) {
        let entry = OpenEntry { part_count: 0, read_at: now };
        self.open_entries.entry(position).or_insert(entry).part_count += 1;
    }

    fn close_part(&mut self, position: u64, cost: usize) {
        self.unanswered_cost -= cost;
        let entry = self.open_entries.get_mut(&position).expect("an entry with a part is open");
        entry.part_count -= 1;
        if entry.part_count == 0 {
            self.open_entries.remove(&position);
        }
    }

    /// Returns the position below which all entries are delivered or deferred.
    pub(super) fn get_delivered_position(&self) -> u64 {
        self.open_entries.first_key_value().map_or(self.read_position, |(&position, _)| position)
    }

    /// Returns a command if one is due. [`Self::finish_settlement`] must follow once it is applied.
    pub(super) fn start_settlement(&mut self, trigger: SettleTrigger, now: Now) -> Option<Settle> {
        let delivered_count = self.get_delivered_position() - self.settled_position;
        let is_due = match trigger {
            SettleTrigger::Progress => {
                delivered_count >= SETTLE_ENTRY_COUNT
                    || (delivered_count > 0 && self.settled_position < self.awaited_position)
                    || !self.failures.is_empty()
                    || !self.redelivered.is_empty()
            }
            SettleTrigger::Handoff => delivered_count > 0,
        };
        if self.is_settling || !is_due {
            return None;
        }
        let mut failures = take_prefix(&mut self.failures);
        failures.sort_by_key(|failure| failure.position);
        failures.iter().for_each(|failure| self.close_part(failure.position, failure.cost));
        self.settled_position = self.get_delivered_position();
        self.is_settling = true;
        Some(Settle {
            class: self.class,
            end_position: self.settled_position,
            deferred: failures.into_iter().map(|failure| failure.deferral).collect(),
            redelivered: take_prefix(&mut self.redelivered),
            now: now.wall,
        })
    }

    /// Returns a command if one is due. Flows take turns, so the settled position advances only at
    /// the rate of one, and the next holder would send again what all others have delivered.
    pub(super) fn poll_removal(
        &mut self,
        queue: &Queue,
        trigger: SettleTrigger,
        now: MonotonicTime,
    ) -> Option<RemoveEntries> {
        let is_due = now - self.find_read_time(0)? >= REMOVAL_INTERVAL
            && (now >= self.next_removal_at || matches!(trigger, SettleTrigger::Handoff));
        // The deferrals of a settlement must be committed before their entries are removed.
        if self.is_settling || !is_due {
            return None;
        }
        self.next_removal_at = now + REMOVAL_INTERVAL;
        // An entry may have merged with an open one of its flow. The last entry that was read stays,
        // so that the next holder settles beyond the end position of every `DateEntries`.
        let mut open_flows = FxHashSet::default();
        let entries = queue.list_entries(self.get_delivered_position());
        let entries = entries.take_while(|(position, ..)| position + 1 < self.read_position);
        let positions = entries.filter_map(|(position, topic, _)| {
            let flow = Flow::from_topic(topic);
            open_flows.extend(self.open_entries.contains_key(&position).then_some(flow));
            (!open_flows.contains(&flow)).then_some(position)
        });
        let positions = Vec::from_iter(positions.take(MAX_REMOVED_ENTRIES));
        (!positions.is_empty()).then_some(RemoveEntries { class: self.class, positions })
    }

    pub(super) fn finish_settlement(&mut self, command: &Settle) {
        self.is_settling = false;
        for &(destination, ..) in &command.redelivered {
            self.retries.record_settlement(destination);
        }
    }
}

/// Removes as many of `items` as one command holds.
fn take_prefix<T>(items: &mut VecDeque<T>) -> Vec<T> {
    items.drain(..items.len().min(MAX_SETTLED_ENTRIES)).collect()
}
