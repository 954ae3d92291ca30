//! Carries likes, reposts, replies, mentions and follows to their targets' cells, exactly once.
//!
//! Safety argument: a cell has one sealed batch for each destination, which never changes, and seals
//! the next only once the outbox has delivered it. Batch numbers rise, and a destination applies a batch
//! only if its number is above the last from that cell. Meanwhile all activity on one subject merges
//! into one row, so a target's work depends on the number of cells and not on that of likes. Batches take
//! the rows in turn, and none is dropped: the holder refuses a write while too many wait.

use serde::{Deserialize, Serialize};
use zimra_protocol::{AccountKey, CellId, PostKey, Timestamp};

use super::{CountKind, Engagement, counts, notifications};
use crate::outbox::{self, DeliveryClass};
use crate::publishing::Topic;
use crate::{CellState, Effects, Rules};

/// The bits of a batch number below the recovery count.
const BATCH_NUMBER_BITS: u32 = 48;
/// The rows of one batch. A cell sends another about two batches a second.
pub const MAX_BATCH_ROW_COUNT: usize = 8192;
const V0_6_MAX_BATCH_ROW_COUNT: usize = 2048;
/// From this many waiting rows, [`Rules::V0_6`] drops notifications.
const V0_6_MAX_OPEN_ROW_COUNT: usize = 262_144;

/// What an [`Activity`] concerns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Subject {
    /// The target has new followers.
    Follow,
    /// A count of the target's post with this number.
    Count(CountKind, u32),
    /// This post replies to the target.
    Reply(PostKey),
    /// This post mentions the target.
    Mention(PostKey),
    /// The part of [`Self::Follow`] that is this account's.
    Follower(AccountKey),
    /// The notification that this account has reposted the target's post with this number.
    Reposter(u32, AccountKey),
}

impl Subject {
    pub(super) const FIRST: Self = Self::Follow;

    /// Returns the subject that names `actor`, if an account can cause the notification repeatedly.
    fn with_actor(self, actor: AccountKey) -> Option<Self> {
        match self {
            Self::Follow => Some(Self::Follower(actor)),
            Self::Count(CountKind::Reposts, sequence) => Some(Self::Reposter(sequence, actor)),
            _ => None,
        }
    }

    /// Reverses [`Self::with_actor`].
    pub(super) fn without_actor(self) -> Option<Self> {
        match self {
            Self::Follower(_) => Some(Self::Follow),
            Self::Reposter(sequence, _) => Some(Self::Count(CountKind::Reposts, sequence)),
            _ => None,
        }
    }
}

/// What any number of accounts did about one [`Subject`].
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Activity {
    /// The change of a [`Subject::Count`].
    pub(super) count_change: i32,
    /// The accounts of which the target is notified.
    pub(super) actor_count: u32,
    /// The last of those, and when it acted.
    pub(super) last_actor: Option<(AccountKey, Timestamp)>,
}

impl Activity {
    pub(crate) fn from_actor(actor: AccountKey, now: Timestamp) -> Self {
        Self { count_change: 0, actor_count: 1, last_actor: Some((actor, now)) }
    }

    pub(super) fn merge(&mut self, later: Self) {
        self.count_change = self.count_change.saturating_add(later.count_change);
        self.actor_count = self.actor_count.saturating_add(later.actor_count);
        self.last_actor = later.last_actor.or(self.last_actor);
    }
}

/// The activity of one cell's accounts that concerns one other cell.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ActivityBatch {
    /// 0 for a batch that no cell applies.
    number: u64,
    /// Each with the index of its target.
    rows: Vec<(u32, Subject, Activity)>,
}

impl Engagement {
    /// Counts the rows that wait for a batch to any cell.
    pub fn count_all_waiting_rows(&self) -> usize {
        self.open_activities.len()
    }

    /// Counts the rows that wait for a batch to `destination`.
    pub fn count_waiting_rows(&self, destination: CellId) -> usize {
        let [start, end] = get_row_bounds(destination);
        self.open_activities.count_range(start..end)
    }
}

/// Returns the lowest key of a row for `destination`, and a key above all of them. No account has the last index.
fn get_row_bounds(destination: CellId) -> [(CellId, u32, Subject); 2] {
    [0, u32::MAX].map(|index| (destination, index, Subject::FIRST))
}

/// Passes `activity` on to the cell of `target`.
pub(crate) fn record_activity(
    state: &mut CellState,
    (target, subject): (AccountKey, Subject),
    mut activity: Activity,
    effects: &mut Effects,
) {
    if activity.last_actor.is_some_and(|(actor, _)| actor == target) {
        (activity.actor_count, activity.last_actor) = (0, None);
    }
    let Activity { count_change, last_actor, .. } = activity;
    match last_actor.and_then(|(actor, _)| subject.with_actor(actor)) {
        Some(actor_subject) if state.clock.get_rules() >= Rules::V0_7 => {
            if count_change != 0 {
                let change = Activity { count_change, ..Activity::default() };
                add_row(state, (target, subject), change, effects);
            }
            let notification = Activity { count_change: 0, ..activity };
            add_row(state, (target, actor_subject), notification, effects);
        }
        _ => add_row(state, (target, subject), activity, effects),
    }
}

fn add_row(
    state: &mut CellState,
    (target, subject): (AccountKey, Subject),
    activity: Activity,
    effects: &mut Effects,
) {
    let rows = &mut state.engagement.open_activities;
    if target.cell == state.cell {
        apply_activity(state, (target.index, subject, activity), effects);
    } else if state.clock.get_rules() >= Rules::V0_7
        || matches!(subject, Subject::Count(..))
        || rows.len() < V0_6_MAX_OPEN_ROW_COUNT
    {
        rows.get_or_default((target.cell, target.index, subject)).merge(activity);
        if !state.engagement.sealed_batches.contains_key(&target.cell) {
            seal_batch(state, target.cell, None);
        }
    }
}

/// Seals the rows that follow the last one of the `previous` batch, and then those before it.
fn seal_batch(state: &mut CellState, destination: CellId, previous: Option<&ActivityBatch>) {
    let (previous, max_row_count) = match state.clock.get_rules() >= Rules::V0_7 {
        true => (previous, MAX_BATCH_ROW_COUNT),
        false => (None, V0_6_MAX_BATCH_ROW_COUNT),
    };
    let (engagement, [start, end]) = (&mut state.engagement, get_row_bounds(destination));
    let last_row = previous.and_then(|it| it.rows.last());
    let cursor = last_row.map_or(start, |&(index, subject, _)| (destination, index, subject));
    let rows = [cursor..end, start..cursor].map(|keys| engagement.open_activities.range(keys));
    let rows = rows.into_iter().flatten().map(|(&(_, index, subject), &it)| (index, subject, it));
    let rows = Vec::from_iter(rows.take(max_row_count));
    if rows.is_empty() {
        return;
    }
    for &(index, subject, _) in &rows {
        engagement.open_activities.remove(&(destination, index, subject));
    }
    // Other cells have applied batches that a forced recovery lost, and would drop their successors.
    let floor = u64::from(state.streams.gaps.count_recoveries()) << BATCH_NUMBER_BITS;
    engagement.last_batch_number = engagement.last_batch_number.max(floor) + 1;
    let number = engagement.last_batch_number;
    engagement.sealed_batches.insert(destination, ActivityBatch { number, rows });
    state.outbox.publish_topic(to_topic(destination), number);
}

fn to_topic(destination: CellId) -> outbox::Topic {
    outbox::Topic::Publishing(Topic::Activity { destination })
}

/// Lists the batches whose delivery `command` may report, each with the number of its removed entry.
pub(crate) fn list_settled_batches(
    state: &CellState,
    command: &outbox::Command,
) -> Vec<(CellId, Option<u64>)> {
    if state.engagement.sealed_batches.is_empty() {
        return Vec::new();
    }
    let entries = state.outbox.get_queue(DeliveryClass::Bulk).list_entries(0);
    let find_destination = |topic| match topic {
        outbox::Topic::Publishing(Topic::Activity { destination }) => Some(destination),
        _ => None,
    };
    let to_batch = |(_, topic, number)| Some((find_destination(topic)?, Some(number)));
    match command {
        outbox::Command::Settle(it) if it.class == DeliveryClass::Bulk => {
            let removed = entries.take_while(|entry| entry.0 < it.end_position);
            let retried = it.redelivered.iter().filter_map(|it| find_destination(it.1));
            removed.filter_map(to_batch).chain(retried.map(|cell| (cell, None))).collect()
        }
        outbox::Command::RemoveEntries(it) if it.class == DeliveryClass::Bulk => {
            let removed = entries.filter(|entry| it.positions.binary_search(&entry.0).is_ok());
            removed.filter_map(to_batch).collect()
        }
        _ => Vec::new(),
    }
}

/// Replaces each batch of a result of [`list_settled_batches`] that has left the outbox with the next.
pub(crate) fn finish_batches(state: &mut CellState, batches: Vec<(CellId, Option<u64>)>) {
    for (destination, removed_number) in batches {
        let (topic, queue) = (to_topic(destination), state.outbox.get_queue(DeliveryClass::Bulk));
        let Some(batch) = state.engagement.sealed_batches.get(&destination) else { continue };
        // A batch has one entry, so its removal needs no search of the queue.
        let is_delivered = match removed_number {
            Some(number) => {
                number == batch.number && queue.get_backlog_entry(destination, topic).is_none()
            }
            None => state.outbox.is_delivered(topic, destination),
        };
        if is_delivered {
            let previous = state.engagement.sealed_batches.remove(&destination);
            seal_batch(state, destination, previous.as_ref());
        }
    }
}

pub(crate) fn apply_batch(
    state: &mut CellState,
    source: CellId,
    ActivityBatch { number, rows }: ActivityBatch,
    effects: &mut Effects,
) {
    if number > state.engagement.applied_batches.get(&source).copied().unwrap_or(0) {
        state.engagement.applied_batches.insert(source, number);
        rows.into_iter().for_each(|row| apply_activity(state, row, effects));
    }
}

fn apply_activity(
    state: &mut CellState,
    (index, subject, activity): (u32, Subject, Activity),
    effects: &mut Effects,
) {
    if state.accounts.require_account(index).is_err() {
        return;
    }
    if let Subject::Count(kind, sequence) = subject {
        let post = PostKey { author: AccountKey { cell: state.cell, index }, sequence };
        counts::change_count(state, post, (kind, activity.count_change), effects);
    }
    notifications::add_notification(state, index, subject, activity, effects);
}
