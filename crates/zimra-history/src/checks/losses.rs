//! Tells lost from late, by the reads that follow [`Call::StartSettledReads`].
//!
//! Late posts can push others off a page or out of the feed, so no deadline shows where a post is.
//! One counts as lost only if a page certainly covers the position that it would have.

use rustc_hash::{FxHashMap, FxHashSet};
use zimra_protocol::{AccountKey, ConversationKey, PostKey, Timestamp};

use super::blocks::may_hide_request;
use super::feed_expectations::FeedExpectations;
use super::{AccountHistory, Relations, Streams};
use crate::display::format_post;
use crate::{Call, FeedPosition, Fingerprint, Reply, StreamKey, ViolationKind, Violations};

/// Reports and returns the posts that never reached the account's feed.
pub(super) fn find_lost_posts(
    history: &AccountHistory,
    expectations: &FeedExpectations<'_>,
    violations: &mut Violations,
) -> FxHashSet<PostKey> {
    let (timing, mut lost_posts) = (history.global_timing, FxHashSet::default());
    for load in history.list_settled_reads() {
        let (Call::GetFeed(position), Reply::Feed { posts, has_more, .. }) =
            (load.call, &load.reply)
        else {
            continue;
        };
        // The page covers every post that was sent after this time.
        let mut covered_after = match position {
            FeedPosition::Newest if !has_more && expectations.is_below_capacity(posts.len()) => {
                Timestamp(0)
            }
            FeedPosition::Newest => load.end,
            FeedPosition::Since(it) if !has_more => {
                find_issue_time(history, it).unwrap_or(load.end)
            }
            FeedPosition::Since(_) | FeedPosition::Before(_) => continue,
        };
        // An author's posts arrive in order, so it also covers those after the author's oldest.
        let mut oldest_sequences = FxHashMap::<AccountKey, u32>::default();
        for post in posts.iter().map(|(key, _)| &expectations.posts[expectations.indexes[key]]) {
            if post.is_stable && expectations.is_in_arrival_order(load) {
                covered_after = covered_after.min(post.arrived_by);
                oldest_sequences.insert(post.key.author, post.key.sequence);
            }
        }
        for post in expectations.posts.iter().take_while(|post| post.due_at < load.start) {
            let PostKey { author, sequence } = post.key;
            let is_covered = timing.is_before(covered_after, post.sent_at)
                || oldest_sequences.get(&author).is_some_and(|&oldest| oldest < sequence);
            if post.first_load.is_none()
                && post.is_fanned_out
                && is_covered
                && timing.is_before(load.end, post.visible_until)
                && lost_posts.insert(post.key)
            {
                let name = format_post(post.key);
                let description = format_args!("a feed lacks {name} after all deliveries");
                violations.push(ViolationKind::LostFeedEntry, &[load], description);
            }
        }
    }
    lost_posts
}

/// Returns the end of the earliest load that returned `cursor` as its `since_cursor`.
fn find_issue_time(history: &AccountHistory, cursor: Fingerprint) -> Option<Timestamp> {
    let loads = history.operations.iter().filter(
        |load| matches!(load.reply, Reply::Feed { since_cursor, .. } if since_cursor == cursor),
    );
    loads.map(|load| load.end).min()
}

/// Reports and returns those of `conversations` with a message that never reached the account's
/// inbox. Its event streams resume from the same state as its list.
pub(super) fn find_lost_deliveries(
    history: &AccountHistory,
    conversations: impl Iterator<Item = ConversationKey> + Clone,
    streams: &Streams,
    relations: &Relations,
    violations: &mut Violations,
) -> FxHashSet<ConversationKey> {
    let mut lost_conversations = FxHashSet::default();
    for list in history.list_settled_reads() {
        let (Call::ListConversations { is_first_page }, Reply::Conversations { rows, has_more }) =
            (list.call, &list.reply)
        else {
            continue;
        };
        for conversation in conversations.clone() {
            let last_sequence = match rows.iter().find(|row| row.conversation == conversation) {
                Some(row) => row.last_sequence,
                None if is_first_page
                    && !has_more
                    && !may_hide_request(history, streams, relations, conversation, list) =>
                {
                    0
                }
                None => continue,
            };
            let key = StreamKey::Conversation(conversation);
            if let Some((sequence, _, acknowledged_at)) =
                streams.get(key).list_acknowledged_after(last_sequence).next()
                && history.global_timing.get_deadline(acknowledged_at) < list.start
                && relations.has_full_view(history.account, key)
                && lost_conversations.insert(conversation)
            {
                let description = format_args!("{key} lacks #{sequence} after all deliveries");
                violations.push(ViolationKind::LostDelivery, &[list], description);
            }
        }
    }
    lost_conversations
}
