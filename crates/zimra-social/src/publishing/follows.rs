//! Follows. The follower's cell stores the relation, and the author's cell learns only a count.
//!
//! A follow starts from a head that its handler read earlier, and the author may have changed
//! since, before knowing of the follower. So each count names the oldest head that a new follower
//! started from, and the author's cell sends its head again if that one is out of date.

use serde::{Deserialize, Serialize};
use zimra_protocol::limits::MAX_FOLLOWED_ACCOUNTS;
use zimra_protocol::{AccountKey, CellId, Error, ErrorCode, Timestamp};

use super::feed::FormerEntries;
use super::{AuthorHead, Topic, is_local_account, publish_topic};
use crate::accounts::{WriteFingerprint, create_not_found_error};
use crate::engagement::{Activity, Subject, record_activity};
use crate::messaging::RequestSnapshot;
use crate::{CellState, Effects, Rules};

/// Follows or unfollows another account.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetFollowing {
    /// The local account.
    pub follower_index: u32,
    /// The other account.
    pub author: AccountKey,
    /// The author's head for a follow, and `None` for an unfollow.
    pub head: Option<AuthorHead>,
    /// Makes a late copy of the request change nothing.
    pub fingerprint: Option<WriteFingerprint>,
    /// The holder's time.
    pub now: Timestamp,
}

/// [`SetFollowing`] as version 0.1.0 logged and applied it. Only replay uses it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetFollowingV1(pub SetFollowing);

/// [`SetFollowing`], with the number of the author's latest posts that a follow delivers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FollowWithBackfill(pub SetFollowing, pub u32);

/// The number of an author's followers in one cell.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FollowerCount {
    /// The author.
    pub author: AccountKey,
    /// The followers' cell.
    pub cell: CellId,
    /// The number of followers.
    pub count: u32,
    /// Orders the counts of one cell.
    pub version: u64,
    /// The lowest version of a head from which a new follower started, or `u64::MAX`.
    pub head_version: u64,
}

pub(super) fn set_following(
    state: &mut CellState,
    FollowWithBackfill(command, post_count): FollowWithBackfill,
    former_entries: FormerEntries,
    effects: &mut Effects,
) -> Result<(), Error> {
    let SetFollowing { follower_index, author, head, fingerprint, now } = command;
    if state.accounts.is_repeated_write(follower_index, fingerprint)? {
        return Ok(());
    }
    let requests = RequestSnapshot::from_state(state, follower_index, Some(author));
    match head {
        Some(head) => {
            // A feed remembers an ended follow for a while, so toggling one notifies once.
            let feed = state.publishing.feeds.get_feed(follower_index);
            let is_new = feed.list_sources().all(|(_, source)| source.author != author);
            add_follow(state, follower_index, author, (&head, post_count), former_entries)?;
            if is_new && state.clock.get_rules() >= Rules::V0_6 {
                let follower = AccountKey { cell: state.cell, index: follower_index };
                let activity = Activity::from_actor(follower, now);
                record_activity(state, (author, Subject::Follow), activity, effects);
            }
        }
        None => remove_follow(state, follower_index, author),
    }
    requests.mark_changed_rows(state, effects);
    state.accounts.record_write(follower_index, fingerprint, now, state.clock);
    Ok(())
}

fn add_follow(
    state: &mut CellState,
    index: u32,
    author: AccountKey,
    (head, post_count): (&AuthorHead, u32),
    former_entries: FormerEntries,
) -> Result<(), Error> {
    let publishing = &mut state.publishing;
    if head.is_hidden() {
        return Err(create_not_found_error());
    }
    if publishing.is_blocked_between(index, author) {
        return Err(ErrorCode::Blocked.into());
    }
    if publishing.authors.get_or_default(index).following_count as usize >= MAX_FOLLOWED_ACCOUNTS
        && !publishing.is_following(AccountKey { cell: state.cell, index }, author)
    {
        let detail = format!("an account can follow at most {MAX_FOLLOWED_ACCOUNTS} accounts");
        return Err(Error::new(ErrorCode::LimitExceeded, detail));
    }
    let histories = &mut state.follow_histories;
    let first_position = publishing.feeds.get_feed(index).get_newest_boundary() + 1;
    if publishing.feeds.activate_source(
        index,
        author,
        (head, post_count),
        former_entries,
        histories,
    ) {
        if state.clock.get_rules() >= Rules::V0_6 {
            let end_position = publishing.feeds.get_feed(index).get_newest_boundary() + 1;
            histories.record_positions(index, first_position..end_position);
        }
        publishing.authors.get_or_default(index).following_count += 1;
        publishing.follow_version += 1;
        publish_topic(state, Topic::FollowerCount { author }, head.get_version());
    }
    Ok(())
}

pub(super) fn remove_follow(state: &mut CellState, index: u32, author: AccountKey) {
    let publishing = &mut state.publishing;
    if publishing.feeds.deactivate_source(index, author) {
        publishing.authors.get_or_default(index).following_count -= 1;
        publishing.follow_version += 1;
        publish_topic(state, Topic::FollowerCount { author }, u64::MAX);
    }
}

pub(super) fn count_followers(
    state: &CellState,
    author: AccountKey,
    head_version: u64,
) -> FollowerCount {
    let (cell, feeds) = (state.cell, &state.publishing.feeds);
    let has_own_source =
        author.cell == cell && feeds.get_feed(author.index).find_active_source(author).is_some();
    let count = feeds.count_followers(author) - usize::from(has_own_source);
    let version = state.publishing.follow_version;
    FollowerCount { author, cell, count: count as u32, version, head_version }
}

pub(super) fn record_follower_count(state: &mut CellState, notice: FollowerCount) {
    let author_index = notice.author.index;
    if !is_local_account(state, notice.author) {
        if state.clock.get_rules() >= Rules::V0_5
            && state.streams.gaps.contains_account(author_index)
        {
            publish_topic(state, Topic::MissedHead { author_index, destination: notice.cell }, 0);
        }
        return;
    }
    let author = state.publishing.authors.get_or_default(author_index);
    author.set_follower_count(notice.cell, notice.count, notice.version);
    // A count that a later one overtook still names a follower that may be behind.
    if notice.head_version < author.head.get_version() {
        publish_topic(state, Topic::MissedHead { author_index, destination: notice.cell }, 0);
    }
}
