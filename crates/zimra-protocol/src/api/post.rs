//! Follows, blocks, posts and feeds.

use serde::{Deserialize, Serialize};

use super::content::declare_writes;
use super::{AccountSummary, Attachment, PageQuery, PostCounts, SyncPosition};
use crate::codec::{DecodeError, Encoded};
use crate::hash::AddedField;
use crate::{AccountId, Cursor, MediaId, PostId, Timestamp};

/// A request about posts or the social graph.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum PostRequest {
    /// Returns a page of the caller's `Feed`.
    GetFeed { position: SyncPosition, limit: u32 },
    /// Publishes a post, whose `text` may be empty if it has `attachments`. Returns the `Post`.
    CreatePost { text: String, reply_to: Option<PostId>, attachments: Vec<Attachment<MediaId>> },
    /// Returns a `Post`.
    GetPost { post_id: PostId },
    /// Deletes one of the caller's posts. Returns `Done`.
    DeletePost { post_id: PostId },
    /// Returns the `Posts` that reply to a post, oldest first.
    ListReplies { post_id: PostId, page: PageQuery },
    /// Returns the `Posts` of an account, or the caller's own, newest first.
    ListPosts { account_id: Option<AccountId>, page: PageQuery },
    /// Follows or unfollows an account. Returns `Done`.
    SetFollowing { account_id: AccountId, is_following: bool },
    /// Follows an account, with only `backfill_count` of its latest posts, up to 20. Returns `Done`.
    FollowWithBackfill { account_id: AccountId, backfill_count: u32 },
    /// Returns the `Accounts` that follow the caller.
    ListFollowers { page: PageQuery },
    /// Returns the `Accounts` that the caller follows.
    ListFollowing { page: PageQuery },
    /// Blocks or unblocks an account. Returns `Done`.
    SetBlocked { account_id: AccountId, is_blocked: bool },
    /// Returns the `Accounts` that the caller blocks.
    ListBlocks { page: PageQuery },
    /// Publishes a post that shows another. Its `text` may be empty. Returns the `Post`.
    Repost { post_id: PostId, text: String },
    /// Returns the `Posts` with these ids that the caller may see, in order, from caches if possible.
    GetPosts { post_ids: Vec<PostId> },
    /// Likes a post, or removes the like. Returns `Done`.
    SetLiked { post_id: PostId, is_liked: bool },
    /// Returns the changes of the caller's `Likes`, newest first.
    ListLikes { page: PageQuery },
    /// Returns the caller's `Notifications`.
    ListNotifications { page: PageQuery },
    /// Raises the read position of the caller's notifications. Returns `Done`.
    MarkNotificationsRead { sequence: u64 },
    /// Removes a reply from the list of one of the caller's posts. Returns `Done`.
    RemoveReply { post_id: PostId, reply_id: PostId },
}

declare_writes! {
    PostRequest {
        reads: GetFeed, GetPost, ListReplies, ListPosts, ListFollowing, ListBlocks, GetPosts,
            ListLikes, ListNotifications, ListFollowers;
        CreatePost { text, reply_to, attachments } => (
            [1_u8, 1],
            text,
            reply_to,
            AddedField("attachments", Some(attachments).filter(|it| !it.is_empty())),
        ),
        Repost { post_id, text } => ("repost", post_id, text),
        SetLiked { post_id, is_liked } => ("like", post_id, is_liked),
        MarkNotificationsRead { sequence } => ("notifications", sequence),
        FollowWithBackfill { account_id, backfill_count } => ("follow", account_id, backfill_count),
        DeletePost { post_id } => ([1_u8, 3], post_id),
        RemoveReply { post_id, reply_id } => ("reply removal", post_id, reply_id),
        SetFollowing { account_id, is_following } => ([1_u8, 6], account_id, is_following),
        SetBlocked { account_id, is_blocked } => ([1_u8, 8], account_id, is_blocked),
    }
}

/// A post. The id comes first, so an encoded post starts with its 16 bytes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Post {
    /// The post.
    pub post_id: PostId,
    /// `None` if they have always been 0, or if they are archived and the archive does not answer.
    /// They come second, so that a cache can replace them.
    pub counts: Option<PostCounts>,
    /// The author.
    pub author: AccountSummary,
    /// The text, byte for byte as it was posted.
    pub text: String,
    /// The post that this one replies to.
    pub reply_to: Option<PostId>,
    /// The time at which the author's cell accepted the post.
    pub created_at: Timestamp,
    /// The files of the post.
    pub attachments: Vec<Attachment>,
    /// The post that this one reposts.
    pub repost_of: Option<PostId>,
}

/// One page of a feed. Satellites send its posts encoded.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedPage<Items = Vec<Post>> {
    /// The posts, newest first.
    pub items: Items,
    /// The cursor of the next older page, if there is one.
    pub next_cursor: Option<Cursor>,
    /// The cursor from which to ask for newer posts.
    pub since_cursor: Cursor,
    /// Whether more posts follow in the direction of the request.
    pub has_more: bool,
    /// For [`SyncPosition::Since`], the posts among the feed's entries that have been deleted or hidden
    /// since the cursor. It may also name earlier ones.
    pub removed_post_ids: Vec<PostId>,
}

impl FeedPage<Encoded<Vec<Post>>> {
    /// Decodes the posts.
    pub fn decode(&self) -> Result<FeedPage, DecodeError> {
        let Self { ref items, next_cursor, since_cursor, has_more, ref removed_post_ids } = *self;
        let (items, removed_post_ids) = (items.decode()?, removed_post_ids.clone());
        Ok(FeedPage { items, next_cursor, since_cursor, has_more, removed_post_ids })
    }
}
