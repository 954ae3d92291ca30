//! The log of what an account has added to the counts of posts, and removed again.
//!
//! Every record is a real change. The newest record with the key of a post says whether the account
//! likes that post, so a like counts once at any age. Undoing the log removes a deleted account from all counts.

use serde::{Deserialize, Serialize};
use zimra_protocol::hash::hash_value;
use zimra_protocol::{AccountKey, Error, ErrorCode, IdempotencyKey, PostKey, Timestamp, codec};

use super::{Activity, Subject, mentions, record_activity, start_task};
use crate::publishing::{Effect, PostContent, ReplyLink, Topic, publish_topic};
use crate::streams::{Body, Record, StreamKey};
use crate::{CellState, Effects, Rules};

/// One of the counts of a post.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the names describe the variants")]
pub enum CountKind {
    Likes,
    Reposts,
    Replies,
}

/// Names one count of one post. In a table's key, `None` is the start of a range.
pub(crate) type CountKey = (PostKey, CountKind);

/// The payload of a record in a [`StreamKey::Contributions`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Contribution {
    /// The post whose count changed.
    pub post: PostKey,
    /// The count.
    pub kind: CountKind,
    /// Whether it rose.
    pub is_added: bool,
    /// The number and creation time of a reply, which identify its link.
    pub reply: Option<(u32, Timestamp)>,
}

impl Contribution {
    /// Returns `None` if `record` is erased or lost.
    pub fn from_record(record: &Record<impl AsRef<[u8]>>) -> Option<Self> {
        codec::decode(record.get_payload()?).ok()
    }

    /// Returns the change that the creation or deletion of a post with `content` makes.
    pub(crate) fn from_content(
        (post, created_at): (PostKey, Timestamp),
        content: PostContent<'_>,
        is_added: bool,
    ) -> Option<Self> {
        let reply = content.reply_to.map(|_| (post.sequence, created_at));
        let kind = if reply.is_some() { CountKind::Replies } else { CountKind::Reposts };
        Some(Self {
            post: content.reply_to.or_else(|| content.get_original())?,
            kind,
            is_added,
            reply,
        })
    }

    /// Changes its count by `count_change`. A reply of `author` only leaves its count, by the removal of its link.
    fn publish_change(
        self,
        state: &mut CellState,
        author: AccountKey,
        count_change: i32,
        effects: &mut Effects,
    ) {
        match self.reply {
            Some((sequence, created_at)) => {
                let link = ReplyLink {
                    parent: self.post,
                    reply: PostKey { author, sequence },
                    created_at,
                };
                publish_topic(state, Topic::DeletedReply(link), 0);
            }
            None => record_activity(
                state,
                self.get_target(),
                Activity { count_change, ..Activity::default() },
                effects,
            ),
        }
    }

    fn get_target(self) -> (AccountKey, Subject) {
        (self.post.author, Subject::Count(self.kind, self.post.sequence))
    }
}

/// Likes a post, or removes the like.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetLiked {
    /// The local account.
    pub index: u32,
    /// The post.
    pub post: PostKey,
    /// Its creation time, or `None` if it is deleted or hidden.
    pub post_time: Option<Timestamp>,
    /// The new state.
    pub is_liked: bool,
    /// The state in the newest record of the post up to `checked_sequence`, if there is one.
    pub was_liked: Option<bool>,
    /// The length of the account's log when the search began.
    pub checked_sequence: u64,
    /// The holder's time.
    pub now: Timestamp,
}

/// Undoes and erases one page of the log of a deleted account. A repeat does nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RetractContributions {
    /// The account.
    pub index: u32,
    /// The records up to the account's entry in `retractions`, in ascending order.
    pub records: Vec<(u64, Option<Contribution>)>,
}

/// Returns a record without content that has the key of the likes of `post` by `liker`. The key has
/// the post's creation time, so the like of a new post needs no search of the archive.
pub fn build_like_record(liker: AccountKey, post: PostKey, post_time: Timestamp) -> Record {
    let key = u128::from(post_time.0 / 1000) << 80 | u128::from_be_bytes(hash_value(&post)) >> 48;
    Record {
        sender: liker,
        idempotency_key: Some(IdempotencyKey::TimeOrdered(key.to_be_bytes())),
        created_at: post_time,
        body: Body::Payload(Default::default()),
    }
}

/// Returns the state in the newest record of the cell that has the key of `probe`.
pub fn find_recent_like(state: &CellState, probe: &Record) -> Option<bool> {
    let record =
        state.streams.find_newest_tail_record(StreamKey::Contributions(probe.sender), probe);
    Some(Contribution::from_record(&record?)?.is_added)
}

pub(super) fn set_liked(
    state: &mut CellState,
    command: SetLiked,
    effects: &mut Effects,
) -> Result<(), Error> {
    let SetLiked { index, post, post_time, is_liked, was_liked, checked_sequence, now } = command;
    state.accounts.require_account(index)?;
    let post_time =
        post_time.ok_or_else(|| Error::new(ErrorCode::NotFound, "the post does not exist"))?;
    if is_liked && state.publishing.is_blocked_between(index, post.author) {
        return Err(ErrorCode::Blocked.into());
    }
    let liker = AccountKey { cell: state.cell, index };
    let (stream, probe) =
        (StreamKey::Contributions(liker), build_like_record(liker, post, post_time));
    let recent_state = find_recent_like(state, &probe);
    if recent_state.is_none()
        && checked_sequence < state.streams.get_archived_sequence(stream)
        && state.streams.may_have_archived_key(stream, &probe)
    {
        return Err(Error::new(ErrorCode::Unavailable, "likes were archived during the search"));
    }
    let previous_state = recent_state.or(was_liked);
    if previous_state.unwrap_or(false) != is_liked {
        // Only the first like notifies, so that toggling it annoys nobody.
        let notification = previous_state.is_none().then(|| Activity::from_actor(liker, now));
        let contribution =
            Contribution { post, kind: CountKind::Likes, is_added: is_liked, reply: None };
        let activity = Activity {
            count_change: if is_liked { 1 } else { -1 },
            ..notification.unwrap_or_default()
        };
        log_contribution(state, (liker, probe.idempotency_key, now), contribution);
        record_activity(state, contribution.get_target(), activity, effects);
    }
    Ok(())
}

fn log_contribution(
    state: &mut CellState,
    (sender, idempotency_key, created_at): (AccountKey, Option<IdempotencyKey>, Timestamp),
    contribution: Contribution,
) {
    let body = Body::Payload(codec::encode(&contribution));
    let record = Record { sender, idempotency_key, created_at, body };
    state.streams.push_record(StreamKey::Contributions(sender), &record);
}

/// Counts the new `post` as a reply or repost, and notifies the accounts that it concerns.
pub(crate) fn record_post(
    state: &mut CellState,
    (post, created_at): (PostKey, Timestamp),
    content: PostContent<'_>,
    effects: &mut Effects,
) {
    let (notification, contribution) = (
        Activity::from_actor(post.author, created_at),
        Contribution::from_content((post, created_at), content, true),
    );
    if let Some(contribution) = contribution {
        log_contribution(state, (post.author, None, created_at), contribution);
        let author = contribution.post.author;
        let (subject, activity) = match contribution.kind {
            // The reply list counts a new reply.
            CountKind::Replies => (Subject::Reply(post), notification),
            _ if content.text.is_empty() => {
                (contribution.get_target().1, Activity { count_change: 1, ..notification })
            }
            // A repost with a text is shown like a mention.
            _ => {
                contribution.publish_change(state, post.author, 1, effects);
                (Subject::Mention(post), notification)
            }
        };
        record_activity(state, (author, subject), activity, effects);
    }
    let notified_account = contribution.map(|it| it.post.author);
    mentions::record_mentions(state, (post, created_at), content.text, notified_account, effects);
}

/// Removes a deleted reply or repost of `author` from its count.
pub(crate) fn record_post_deletion(
    state: &mut CellState,
    author: AccountKey,
    contribution: Contribution,
    effects: &mut Effects,
) {
    // The retraction of a deleted account covers all of its posts.
    if state.accounts.require_account(author.index).is_ok() {
        // The removal of a link can be repeated, so a retraction need not undo it.
        if contribution.reply.is_none() {
            log_contribution(state, (author, None, Timestamp(0)), contribution);
        }
        contribution.publish_change(state, author, -1, effects);
    }
}

/// Starts to undo the log of the account `index`, which has just been deleted.
pub(crate) fn start_retraction(state: &mut CellState, index: u32, effects: &mut Effects) {
    let stream = StreamKey::Contributions(AccountKey { cell: state.cell, index });
    let last_sequence = state.streams.get_last_sequence(stream);
    if last_sequence > 0 {
        state.engagement.retractions.insert(index, last_sequence);
        start_task(effects, Effect::RetractionPending);
    }
}

pub(super) fn retract_contributions(
    state: &mut CellState,
    RetractContributions { index, records }: RetractContributions,
    effects: &mut Effects,
) {
    let (Some(&(first, _)), Some((last, _))) = (records.first(), records.last()) else { return };
    if state.engagement.retractions.get(&index) != Some(last) {
        return;
    }
    match first - 1 {
        0 => state.engagement.retractions.remove(&index),
        next => state.engagement.retractions.insert(index, next),
    };
    let author = AccountKey { cell: state.cell, index };
    let stream = StreamKey::Contributions(author);
    for (sequence, contribution) in records.into_iter().rev() {
        let Some(contribution) = contribution else { continue };
        state.streams.delete_record(stream, sequence);
        if state.clock.get_rules() < Rules::V0_7 || !match_removal(state, index, contribution) {
            let count_change = if contribution.is_added { -1 } else { 1 };
            contribution.publish_change(state, author, count_change, effects);
        }
    }
    if first == 1 {
        // These remain if the archive has lost their additions.
        let keys = state.unmatched_removals.range((index, None)..(index + 1, None));
        for key in Vec::from_iter(keys.map(|(&key, _)| key)) {
            state.unmatched_removals.remove(&key);
        }
    }
}

/// Returns whether `contribution` is a removal or the addition that one has undone. Retracting those one
/// after the other would raise their count meanwhile. The log has no removal of a reply.
fn match_removal(state: &mut CellState, index: u32, contribution: Contribution) -> bool {
    let (key, removals) =
        ((index, Some((contribution.post, contribution.kind))), &mut state.unmatched_removals);
    if !contribution.is_added {
        *removals.get_or_default(key) += 1;
        return true;
    }
    let removal_count = removals.remove(&key).unwrap_or(0);
    if removal_count > 1 {
        removals.insert(key, removal_count - 1);
    }
    removal_count > 0
}
