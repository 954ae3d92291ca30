//! Follows, blocks, posts and feeds.

use serde::{Deserialize, Serialize};

use super::content::declare_writes;
use super::{AccountSummary, Attachment, PageQuery, SyncPosition};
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
    /// Returns the `Accounts` that the caller follows.
    ListFollowing { page: PageQuery },
    /// Blocks or unblocks an account. Returns `Done`.
    SetBlocked { account_id: AccountId, is_blocked: bool },
    /// Returns the `Accounts` that the caller blocks.
    ListBlocks { page: PageQuery },
}

declare_writes! {
    PostRequest {
        reads: GetFeed, GetPost, ListReplies, ListPosts, ListFollowing, ListBlocks;
        CreatePost { text, reply_to, attachments } => (
            [1_u8, 1],
            text,
            reply_to,
            AddedField("attachments", Some(attachments).filter(|it| !it.is_empty())),
        ),
        DeletePost { post_id } => ([1_u8, 3], post_id),
        SetFollowing { account_id, is_following } => ([1_u8, 6], account_id, is_following),
        SetBlocked { account_id, is_blocked } => ([1_u8, 8], account_id, is_blocked),
    }
}

/// A post. The id comes first, so an encoded post starts with its 16 bytes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Post {
    /// The post.
    pub post_id: PostId,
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
