//! The outbox: the one mechanism by which a change in one cell reaches other cells.
//!
//! A command publishes a [`Topic`], which appends one entry whatever the number of destinations.
//! The holder turns entries into [`Notice`]s from the current state, and sends them.
//!
//! An entry leaves the queue only by a [`Settle`] command, which in the same step moves every
//! destination that did not commit its notice to the backlog, or by a [`RemoveEntries`] that follows
//! such a step. A backlog entry leaves only once its
//! destination has committed. So every published version reaches every destination at least once,
//! across any change of holder, and an unreachable cell holds back no other. Notices may be
//! duplicated and reordered: applying them must be idempotent and commutative.

use std::collections::BTreeSet;
use std::ops::{Bound, RangeInclusive};

use serde::{Deserialize, Serialize};
use zimra_protocol::{AccountKey, CellId, Timestamp};

use crate::checkpoint::checkpoint_fields;
use crate::messaging::Series;
pub use crate::outbox_series::{DeferredSeries, RestoreTopics, TopicChunk};
use crate::table::FlatTable;
use crate::{
    CellState, Effects, Rules, Table, define_requests, file_effects, messaging, publishing,
    recovery,
};

/// A piece of state whose changes other cells must learn.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the modules describe their topics")]
pub enum Topic {
    Messaging(messaging::Topic),
    Publishing(publishing::Topic),
    /// The cell's forced recoveries, for this other cell.
    Recovery(CellId),
    Files(file_effects::FileTopic),
}

impl Topic {
    /// Returns whether an unsettled entry has a cost besides its repetition after a failover. Other
    /// cells must remember such a deletion, the retry of such a reply searches an archive, the next
    /// batch of activity waits for such a batch, and such counts stay in their cell.
    pub fn is_settlement_awaited(self) -> bool {
        matches!(
            self,
            Self::Messaging(messaging::Topic::Deletion(..))
                | Self::Publishing(
                    publishing::Topic::Reply(_)
                        | publishing::Topic::DeletedReply(_)
                        | publishing::Topic::Activity { .. }
                        | publishing::Topic::Counts { .. }
                )
        )
    }

    fn get_delivery_class(self) -> DeliveryClass {
        match self {
            Self::Messaging(topic) => topic.get_delivery_class(),
            Self::Publishing(topic) => topic.get_delivery_class(),
            Self::Recovery(_) => DeliveryClass::Bulk,
            Self::Files(_) => DeliveryClass::Interactive,
        }
    }
}

/// What a destination cell commits about a [`Topic`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the modules describe their notices")]
pub enum Notice {
    /// New records without their preview. In logs of versions up to 0.3.0, also any other change.
    Records(messaging::Notice),
    Publishing(publishing::Notice),
    DeletionV2(Box<messaging::DeletionNoticeV2>),
    Conversation(messaging::ConversationNotice),
    /// Only in logs of version 0.4.0.
    Names(AccountKey, messaging::VersionedNames),
    Overtaking(Box<messaging::OvertakingNotice>),
    PeerNames(Box<messaging::NamesNotice>),
    Recovery(recovery::RecoveryNotice),
    /// The retry of several topics of a [`Series`].
    Series(Vec<messaging::OvertakingNotice>),
    NumberedNames(Box<messaging::NumberedNamesNotice>),
    Suspension(messaging::SuspensionNotice),
    Position(messaging::PositionNotice),
    Adder(messaging::AdderNotice),
    Files(file_effects::FileNotice),
}

impl Notice {
    /// Returns the number of inboxes that the notice updates.
    pub fn count_recipients(&self) -> usize {
        match self {
            Self::Records(notice) => notice.count_recipients(),
            Self::DeletionV2(it) => it.get_notice().count_recipients(),
            Self::Conversation(it) => it.notice.count_recipients(),
            Self::Overtaking(it) => it.notice.count_recipients(),
            Self::PeerNames(it) => it.recipients.len(),
            Self::NumberedNames(it) => it.notice.recipients.len(),
            Self::Series(notices) => notices.iter().map(|it| it.notice.count_recipients()).sum(),
            Self::Publishing(_) | Self::Recovery(_) | Self::Names(..) | Self::Suspension(_) => 0,
            Self::Position(_) | Self::Adder(_) => 1,
            Self::Files(_) => 0,
        }
    }
}

/// How soon the notices of a topic are sent. Each class has its own queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum DeliveryClass {
    /// Within tens of milliseconds.
    Interactive,
    /// In large batches, within about a second.
    Bulk,
}

impl DeliveryClass {
    /// Every class, in the order of the discriminants.
    pub const ALL: [Self; 2] = [Self::Interactive, Self::Bulk];
}

/// The published versions of a topic that one notice must cover.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Versions {
    /// The lowest version.
    pub first: u64,
    /// The highest version.
    pub last: u64,
}

impl Versions {
    /// Extends the range to cover `other`.
    pub fn merge(&mut self, other: Self) {
        *self = Self { first: self.first.min(other.first), last: self.last.max(other.last) };
    }
}

/// Versions of a topic that one destination did not commit at the first attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BacklogEntry {
    /// The undelivered versions.
    pub versions: Versions,
    /// Changes whenever a deferral adds what an earlier delivery must not remove.
    pub position: u64,
    /// The time of the first deferral, or of the queue's oldest dated entry then, on the cell's clock.
    pub deferred_at: Timestamp,
}

/// Applies notices from other cells.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ApplyNotices(pub Vec<Notice>);

/// Records the holder's progress through one queue.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Settle {
    /// The queue.
    pub class: DeliveryClass,
    /// The entries below this position reached all destinations except those in `deferred`.
    pub end_position: u64,
    /// Failed deliveries, which move to the backlog.
    pub deferred: Vec<(CellId, Topic, Versions)>,
    /// Backlog entries that were delivered, each with its [`BacklogEntry::position`]. For a range of
    /// a [`Series`], the topic is the last one that was delivered.
    pub redelivered: Vec<(CellId, Topic, u64)>,
    /// The holder's time.
    pub now: Timestamp,
}

/// Records the time of entries that are late, which a later holder could not tell otherwise.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DateEntries {
    /// The queue.
    pub class: DeliveryClass,
    /// It concerns the entries below this position that have no time yet.
    pub end_position: u64,
    /// When the first of them was published, on the cell's clock.
    pub time: Timestamp,
}

/// Removes entries that are delivered or deferred, although an earlier one is not.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RemoveEntries {
    /// The queue.
    pub class: DeliveryClass,
    /// In ascending order.
    pub positions: Vec<u64>,
}

define_requests! {
    Outbox: Command -> Outcome {
        ApplyNotices -> (),
        Settle -> (),
        DateEntries -> (),
        RemoveEntries -> (),
        RestoreTopics -> (),
    }
}

/// The changes that other cells have yet to learn.
#[derive(Default)]
pub struct Outbox {
    pub(crate) interactive: Queue,
    pub(crate) bulk: Queue,
    /// The [`DateEntries`] of unsettled entries, by class and end position.
    pub(crate) entry_times: Table<(DeliveryClass, u64), Timestamp>,
}

impl Outbox {
    /// Records that `topic` changed. `version` tells the topic's module which part to send, for
    /// example a sequence number; a topic that is always sent whole may pass 0.
    pub(crate) fn publish_topic(&mut self, topic: Topic, version: u64) {
        #[cfg(feature = "defects")]
        if crate::defects::is_enabled(crate::defects::Defect::DropOutboxEntry) && version % 3 == 2 {
            return;
        }
        let queue = self.get_queue_mut(topic.get_delivery_class());
        let position = queue.allocate_position();
        queue.entries.push(position, (topic, version));
    }

    /// Returns whether `destination` is known to have committed every published version of `topic`.
    pub fn is_delivered(&self, topic: Topic, destination: CellId) -> bool {
        let queue = self.get_queue(topic.get_delivery_class());
        !queue.backlog.contains_key(&(destination, Some(topic)))
            && queue.entries.iter().rev().all(|(_, (other, _))| *other != topic)
    }

    /// Counts the unsettled entries and the backlog entries of all classes.
    pub fn count_entries(&self) -> usize {
        let queues = [&self.interactive, &self.bulk];
        queues.iter().map(|queue| queue.entries.len() + queue.backlog.len()).sum()
    }

    /// Counts the unsettled entries of all classes. An unreachable cell holds none of them back.
    pub fn count_unsettled_entries(&self) -> usize {
        self.interactive.entries.len() + self.bulk.entries.len()
    }

    /// Returns the queue of `class`.
    pub fn get_queue(&self, class: DeliveryClass) -> &Queue {
        match class {
            DeliveryClass::Interactive => &self.interactive,
            DeliveryClass::Bulk => &self.bulk,
        }
    }

    /// Returns the earliest time that [`DateEntries`] gave an entry of `class` from `position` on.
    pub fn find_entry_time(&self, class: DeliveryClass, position: u64) -> Option<Timestamp> {
        let times = self.entry_times.range((class, position + 1)..=(class, u64::MAX));
        times.map(|(_, &time)| time).min()
    }

    fn date_entries(&mut self, DateEntries { class, end_position, time }: DateEntries) {
        let first_entry = self.get_queue(class).list_entries(0).next();
        if first_entry.is_some_and(|(position, ..)| position < end_position) {
            self.entry_times.get_or_insert_with((class, end_position), || time);
        }
    }

    fn settle_entries(
        &mut self,
        mut command: Settle,
        find_series: impl Fn(Topic) -> Option<(Series, u64)>,
    ) {
        let class = command.class;
        // A deferral must not make a late entry look new.
        command.now = self.find_entry_time(class, 0).unwrap_or(command.now);
        let settled_times = self.entry_times.range((class, 0)..=(class, command.end_position));
        for key in Vec::from_iter(settled_times.map(|(&key, _)| key)) {
            self.entry_times.remove(&key);
        }
        self.get_queue_mut(class).settle_entries(command, find_series);
    }

    pub(crate) fn reset_times(&mut self) {
        self.entry_times.update_values(|time| *time = Timestamp(0));
        for queue in [&mut self.interactive, &mut self.bulk] {
            queue.backlog.update_values(|entry| entry.deferred_at = Timestamp(0));
        }
    }

    fn get_queue_mut(&mut self, class: DeliveryClass) -> &mut Queue {
        match class {
            DeliveryClass::Interactive => &mut self.interactive,
            DeliveryClass::Bulk => &mut self.bulk,
        }
    }
}

/// The unsettled entries and the backlog of one [`DeliveryClass`].
#[derive(Default)]
pub struct Queue {
    pub(crate) end_position: u64,
    pub(crate) entries: FlatTable<u64, (Topic, u64)>,
    /// The topic is always `Some`. `None` sorts first, and is the start of a destination's range.
    pub(crate) backlog: Table<(CellId, Option<Topic>), BacklogEntry>,
    /// The topics that share backlog entries. Only the interactive queue has any.
    pub series: DeferredSeries,
}

checkpoint_fields!(Queue { end_position, entries, backlog });

impl Queue {
    /// Returns a position above those of all entries.
    pub(crate) fn get_end_position(&self) -> u64 {
        self.end_position
    }

    /// Lists the position, topic and version of the entries from `start_position` on.
    pub fn list_entries(&self, start_position: u64) -> impl Iterator<Item = (u64, Topic, u64)> {
        let entries = self.entries.iter_from(start_position);
        entries.map(|&(position, (topic, version))| (position, topic, version))
    }

    /// Lists the cells that have a backlog, with one search for each.
    pub fn list_backlog_destinations(&self) -> impl Iterator<Item = CellId> {
        let find_next = |lowest| self.backlog.range((lowest, None)..).next().map(|(key, _)| key.0);
        std::iter::successors(find_next(CellId(0)), move |cell| {
            find_next(CellId(cell.0.checked_add(1)?))
        })
    }

    /// Lists the backlog of `destination`.
    pub fn list_backlog(&self, destination: CellId) -> impl Iterator<Item = (Topic, BacklogEntry)> {
        self.backlog
            .range((destination, None)..)
            .take_while(move |((cell, _), _)| *cell == destination)
            .filter_map(|(&(_, topic), &entry)| Some((topic?, entry)))
    }

    /// Lists the part of the backlog of `destination` that is within `topics`.
    pub(crate) fn list_backlog_range(
        &self,
        destination: CellId,
        topics: RangeInclusive<Topic>,
    ) -> impl Iterator<Item = (Topic, BacklogEntry)> {
        let [first, last] = [topics.start(), topics.end()].map(|&it| (destination, Some(it)));
        self.backlog.range(first..=last).filter_map(|(&(_, topic), &entry)| Some((topic?, entry)))
    }

    /// Returns the backlog entry of `topic` for `destination`.
    pub fn get_backlog_entry(&self, destination: CellId, topic: Topic) -> Option<BacklogEntry> {
        self.backlog.get(&(destination, Some(topic))).copied()
    }

    /// Counts the backlog entries of all destinations.
    pub fn count_backlog(&self) -> usize {
        self.backlog.len()
    }

    /// Counts the backlog entries of `destination`.
    pub fn count_destination_backlog(&self, destination: CellId) -> usize {
        let next_cell = destination.0.checked_add(1).map(CellId);
        let end = next_cell.map_or(Bound::Unbounded, |cell| Bound::Excluded((cell, None)));
        self.backlog.count_range((Bound::Included((destination, None)), end))
    }

    /// Returns the first topic from `lowest` on in the backlog of `destination`.
    pub(crate) fn find_backlog_topic(&self, destination: CellId, lowest: Topic) -> Option<Topic> {
        let (&(cell, topic), _) = self.backlog.range((destination, Some(lowest))..).next()?;
        topic.filter(|_| cell == destination)
    }

    /// Returns the earliest time at which an entry of the backlog was deferred.
    pub fn find_oldest_deferral(&self) -> Option<Timestamp> {
        self.backlog.iter().map(|(_, entry)| entry.deferred_at).min()
    }

    fn allocate_position(&mut self) -> u64 {
        self.end_position += 1;
        self.end_position - 1
    }

    /// `find_series` returns the series and number of a topic that may share a backlog entry.
    fn settle_entries(
        &mut self,
        command: Settle,
        find_series: impl Fn(Topic) -> Option<(Series, u64)>,
    ) {
        self.entries.remove_before(&command.end_position);
        let mut trimmed_series = BTreeSet::new();
        for (cell, topic, position) in command.redelivered {
            let key = (cell, Some(topic));
            if let Some((series, number)) = Series::from_topic(topic)
                && let Some(key) = self.find_range_key(series, cell)
                && self.backlog.get(&key).is_some_and(|entry| entry.position == position)
            {
                self.update_range(series, cell, |it| it.trim_range((series, number), cell));
                trimmed_series.insert(series);
            } else if self.backlog.get(&key).is_some_and(|entry| entry.position == position) {
                self.backlog.remove(&key);
            }
        }
        trimmed_series.into_iter().for_each(|series| self.series.remove_delivered_topics(series));
        for (cell, topic, versions) in command.deferred {
            if let Some(key @ (series, number)) = find_series(topic) {
                let insert_topic = |it: &mut DeferredSeries| {
                    it.insert_topic(key, cell, versions.last, command.now)
                };
                if self.series.get_range(series, cell).is_some_and(|it| *it.end() < number) {
                    // No retry in flight covers it, so the entry keeps its position.
                    insert_topic(&mut self.series);
                } else {
                    self.update_range(series, cell, insert_topic);
                }
                continue;
            }
            let position = self.allocate_position();
            let create_entry = || BacklogEntry { versions, position, deferred_at: command.now };
            let entry = self.backlog.get_or_insert_with((cell, Some(topic)), create_entry);
            entry.versions.merge(versions);
            entry.position = position;
        }
    }

    /// Returns the key of the backlog entry for the range of `cell` in `series`.
    fn find_range_key(&self, series: Series, cell: CellId) -> Option<(CellId, Option<Topic>)> {
        let number = *self.series.get_range(series, cell)?.start();
        Some((cell, Some(Topic::Messaging(series.get_topic(number)))))
    }

    /// Applies `update` to the range of `cell` in `series`, and replaces its backlog entry.
    fn update_range(
        &mut self,
        series: Series,
        cell: CellId,
        update: impl FnOnce(&mut DeferredSeries),
    ) {
        self.find_range_key(series, cell).map(|key| self.backlog.remove(&key));
        update(&mut self.series);
        let Some((number, last, deferred_at)) = self.series.list_topics(series, cell).next() else {
            return;
        };
        let (versions, position) = (Versions { first: last, last }, self.allocate_position());
        let key = (cell, Some(Topic::Messaging(series.get_topic(number))));
        self.backlog.insert(key, BacklogEntry { versions, position, deferred_at });
    }
}

pub(crate) fn apply_command(
    state: &mut CellState,
    command: Command,
    effects: &mut Effects,
) -> Outcome {
    match command {
        Command::ApplyNotices(ApplyNotices(notices)) => {
            let messaging_notices = notices.iter().filter_map(|notice| match notice {
                Notice::Conversation(notice) => Some(&notice.notice),
                Notice::Records(notice) => Some(notice),
                Notice::Overtaking(notice) => Some(&notice.notice),
                _ => None,
            });
            messaging::prefetch_notices(state, messaging_notices);
            let (mut publishing_notices, mut recovery_notices) = (Vec::new(), Vec::new());
            for notice in notices {
                match notice {
                    Notice::Conversation(it) => {
                        messaging::apply_conversation_notice(state, it, effects)
                    }
                    Notice::Overtaking(it) => messaging::apply_overtaking(state, *it, effects),
                    Notice::Series(notices) => notices
                        .into_iter()
                        .for_each(|it| messaging::apply_overtaking(state, it, effects)),
                    Notice::Names(account, names) => messaging::merge_names(state, account, names),
                    Notice::PeerNames(it) => messaging::apply_names_notice(state, *it, effects),
                    Notice::NumberedNames(it) => {
                        messaging::apply_numbered_names(state, *it, effects)
                    }
                    Notice::Suspension(it) => {
                        messaging::apply_suspension_notice(state, it, effects)
                    }
                    Notice::Records(it) => messaging::apply_notice(state, &it, &[], effects),
                    Notice::Position(it) => messaging::apply_position_notice(state, it, effects),
                    Notice::Adder(it) => messaging::apply_adder_notice(state, it, effects),
                    Notice::Files(it) => file_effects::apply_notice(state, it),
                    Notice::Publishing(notice) => publishing_notices.push(notice),
                    Notice::Recovery(notice) => recovery_notices.push(notice),
                    Notice::DeletionV2(it) => messaging::apply_deletion_v2(state, *it, effects),
                }
            }
            publishing::apply_notices(state, publishing_notices, effects);
            recovery::apply_notices(state, recovery_notices, effects);
            Outcome::ApplyNotices(())
        }
        Command::Settle(mut command) => {
            command.now = state.clock.resolve_time(command.now);
            let entries = state.outbox.get_queue(command.class).list_entries(0);
            let entries = entries.take_while(|it| it.0 < command.end_position);
            let redelivered = command.redelivered.iter().map(|it| it.1);
            let mut settled_records = messaging::list_deferred_records(state, redelivered);
            settled_records.extend(entries.filter_map(messaging::find_entry_record));
            let topics = command
                .deferred
                .iter()
                .map(|it| it.1)
                .chain(command.redelivered.iter().map(|it| it.1));
            let changed_series =
                BTreeSet::from_iter(topics.filter_map(Series::from_topic).map(|it| it.0));
            let (records, rules) = (&state.messaging.unsettled_records, state.clock.get_rules());
            state.outbox.settle_entries(command, |topic| {
                Series::from_topic(topic).filter(|&(series, number)| match series {
                    // A row may have passed a change of earlier rules without knowing of it.
                    Series::Changes(group) => records.contains_key(&(group, number)),
                    Series::Deletions(..) => rules >= Rules::V0_5,
                })
            });
            messaging::settle_records(state, settled_records);
            for series in changed_series {
                state.outbox.interactive.series.archive_topics(series, &mut state.streams);
            }
            Outcome::Settle(())
        }
        Command::RestoreTopics(command) => {
            state.outbox.interactive.series.restore_topics(command);
            Outcome::RestoreTopics(())
        }
        Command::DateEntries(command) => {
            state.outbox.date_entries(command);
            Outcome::DateEntries(())
        }
        Command::RemoveEntries(RemoveEntries { class, positions }) => {
            let is_removed = |position: &u64| positions.binary_search(position).is_ok();
            let queue = state.outbox.get_queue_mut(class);
            let entries = queue.list_entries(0).filter(|entry| is_removed(&entry.0));
            let settled_records = entries.filter_map(messaging::find_entry_record).collect();
            queue.entries.retain(|position| !is_removed(position));
            messaging::settle_records(state, settled_records);
            Outcome::RemoveEntries(())
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn redelivery_does_not_remove_versions_that_were_deferred_meanwhile() {
        let (cell, topic) =
            (CellId(1), Topic::Publishing(publishing::Topic::Head { author_index: 0 }));
        let mut queue = Queue::default();
        let mut settle_entries = |deferred, redelivered| {
            let (class, now) = (DeliveryClass::Bulk, Timestamp(0));
            queue.settle_entries(
                Settle { class, end_position: 0, deferred, redelivered, now },
                Series::from_topic,
            );
            queue.list_backlog(cell).next().map(|(_, entry)| entry)
        };
        let [sent, merged] = [1, 2].map(|version| {
            settle_entries(vec![(cell, topic, Versions { first: version, last: version })], vec![])
                .unwrap()
        });
        assert_eq!(merged.versions, Versions { first: 1, last: 2 });
        assert_eq!(settle_entries(vec![], vec![(cell, topic, sent.position)]), Some(merged));
        assert_eq!(settle_entries(vec![], vec![(cell, topic, merged.position)]), None);
    }
}
