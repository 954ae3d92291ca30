//! An account's notifications, which are the records of its [`StreamKey::Notifications`].
//!
//! A reply or mention is appended when it arrives. Likes, reposts and follows merge until the next round.

use serde::{Deserialize, Serialize};
use zimra_protocol::api::NotificationKind;
use zimra_protocol::{AccountKey, Error, ErrorCode, PostKey, codec};

use super::{Activity, CountKind, Engagement, Subject, start_task};
use crate::messaging::ChangeKind;
use crate::publishing::Effect;
use crate::streams::{Body, Record, StreamKey};
use crate::{CellState, Effects, Rules};

/// The payload of a notification. The sender of its record is the last account that acted.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct StoredNotification {
    /// What happened.
    pub kind: NotificationKind,
    /// The number of accounts that acted.
    pub actor_count: u32,
    /// The new post for a reply or mention, and the recipient's for a like or repost.
    pub post: Option<PostKey>,
}

impl StoredNotification {
    /// Returns `None` if the archive has lost `record`.
    pub fn from_record(record: &Record) -> Option<Self> {
        codec::decode(record.get_payload()?).ok()
    }
}

/// Appends the merged notifications of the accounts with these indexes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FlushNotifications(pub Vec<u32>);

/// Raises the read position of an account's notifications.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MarkNotificationsRead {
    /// The account.
    pub index: u32,
    /// The last notification that is read.
    pub sequence: u64,
}

impl Engagement {
    /// Returns the last notification that the account `index` has read, or 0.
    pub fn get_read_sequence(&self, index: u32) -> u64 {
        self.read_sequences.get(&index).copied().unwrap_or(0)
    }

    /// Lists the recipient's index and the actor count of each notification that is merging.
    pub fn list_merging_notifications(&self) -> impl Iterator<Item = (u32, u32)> {
        let rows = self.merging_notifications.iter().filter(|(_, it)| it.last_actor.is_some());
        rows.map(|(&(index, _), it)| (index, it.actor_count))
    }
}

/// Counts the notifications of `owner` after its read position, including those that a read would omit.
pub fn count_unread_records(state: &CellState, owner: AccountKey) -> u64 {
    let (stream, streams) = (StreamKey::Notifications(owner), &state.streams);
    let read_sequence = state.engagement.get_read_sequence(owner.index);
    streams.gaps.count_records(stream, read_sequence, streams.get_last_sequence(stream))
}

pub(super) fn add_notification(
    state: &mut CellState,
    index: u32,
    subject: Subject,
    activity: Activity,
    effects: &mut Effects,
) {
    let Some((actor, _)) = activity.last_actor else { return };
    // A page hides the names of a blocked account that is the last of several.
    let has_other_actors = activity.actor_count > 1
        && subject.without_actor().is_none()
        && state.clock.get_rules() >= Rules::V0_7;
    if !has_other_actors && state.publishing.is_blocked_between(index, actor) {
        return;
    }
    if matches!(subject, Subject::Reply(_) | Subject::Mention(_)) {
        append_notification(state, index, (subject, activity), effects);
    } else {
        let rows = &mut state.engagement.merging_notifications;
        let (subject, actor_count) = match subject.without_actor() {
            // A row without an actor records that the merged one counts this account.
            Some(merged) => {
                (merged, rows.insert((index, subject), Activity::default()).is_none().into())
            }
            None => (subject, activity.actor_count),
        };
        rows.get_or_default((index, subject)).merge(Activity { actor_count, ..activity });
        start_task(effects, Effect::RoundPending);
    }
}

pub(super) fn flush_merged(state: &mut CellState, index: u32, effects: &mut Effects) {
    let rows = state.engagement.merging_notifications.range((index, Subject::FIRST)..);
    let rows = rows.map_while(|(key, &activity)| (key.0 == index).then_some((key.1, activity)));
    for row in Vec::from_iter(rows) {
        state.engagement.merging_notifications.remove(&(index, row.0));
        append_notification(state, index, row, effects);
    }
}

fn append_notification(
    state: &mut CellState,
    index: u32,
    (subject, Activity { actor_count, last_actor, .. }): (Subject, Activity),
    effects: &mut Effects,
) {
    let Some((sender, created_at)) = last_actor else { return };
    let owner = AccountKey { cell: state.cell, index };
    let (kind, post) = match subject {
        Subject::Follower(_) | Subject::Reposter(..) => return,
        Subject::Follow => (NotificationKind::Follow, None),
        Subject::Reply(post) => (NotificationKind::Reply, Some(post)),
        Subject::Mention(post) => (NotificationKind::Mention, Some(post)),
        Subject::Count(kind, sequence) => {
            let is_like = kind == CountKind::Likes;
            let kind = if is_like { NotificationKind::Like } else { NotificationKind::Repost };
            (kind, Some(PostKey { author: owner, sequence }))
        }
    };
    let body = Body::Payload(codec::encode(&StoredNotification { kind, actor_count, post }));
    let record = Record { sender, idempotency_key: None, created_at, body };
    let stream = StreamKey::Notifications(owner);
    let has_floor = state.clock.get_rules() >= Rules::V0_7;
    let floor = if has_floor { state.streams.gaps.get_floor(stream) } else { 0 };
    let sequence = state.streams.push_record_above(stream, &record, floor);
    state.messaging.inboxes.log_account_change(owner, ChangeKind::Notification, sequence, effects);
    crate::push::report_notification(state, owner, sequence, effects);
}

pub(super) fn mark_read(
    state: &mut CellState,
    MarkNotificationsRead { index, sequence }: MarkNotificationsRead,
    effects: &mut Effects,
) -> Result<(), Error> {
    state.accounts.require_account(index)?;
    let owner = AccountKey { cell: state.cell, index };
    let last = state.streams.get_last_sequence(StreamKey::Notifications(owner));
    if sequence > last {
        let detail = format!("sequence must be at most {last}, but is {sequence}");
        return Err(Error::new(ErrorCode::InvalidRequest, detail).with_field("sequence"));
    }
    if sequence > state.engagement.get_read_sequence(index) {
        state.engagement.read_sequences.insert(index, sequence);
        let kind = ChangeKind::NotificationsRead;
        state.messaging.inboxes.log_account_change(owner, kind, sequence, effects);
    }
    Ok(())
}
