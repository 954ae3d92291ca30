//! Posts.

use serde::Serialize;
use utoipa::ToSchema;
use zimra_client::{Acknowledged, api};

use super::{Account, Attachment, Cursor, PostId, Receipt, Time, convert_items};

/// A post.
#[derive(Serialize, ToSchema)]
pub(crate) struct Post {
    post_id: PostId,
    author: Account,
    /// Byte for byte as it was posted. Absent only after `Prefer: return=minimal`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub(crate) text: Option<String>,
    #[schema(required)]
    reply_to: Option<PostId>,
    /// Absent if there are none.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    attachments: Vec<Attachment>,
    created_at: Time,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    receipt: Option<Receipt>,
}

impl From<api::Post> for Post {
    fn from(post: api::Post) -> Self {
        Self {
            post_id: PostId(post.post_id),
            author: post.author.into(),
            text: Some(post.text),
            reply_to: post.reply_to.map(PostId),
            attachments: convert_items(post.attachments),
            created_at: Time(post.created_at),
            receipt: None,
        }
    }
}

impl From<Acknowledged<api::Post>> for Post {
    fn from(post: Acknowledged<api::Post>) -> Self {
        Self { receipt: post.receipt.map(Receipt::from), ..post.value.into() }
    }
}

/// One page of the feed, newest first.
#[derive(Serialize, ToSchema)]
pub(crate) struct Feed {
    items: Vec<Post>,
    /// The `cursor` of the next older page, or null.
    #[schema(required)]
    next_cursor: Option<Cursor>,
    /// The `since` that returns newer posts.
    since_cursor: Cursor,
    /// Whether more posts follow in the direction of the request.
    has_more: bool,
    /// With `since`, posts that were deleted or hidden. It may repeat ids, and name unseen posts.
    removed_post_ids: Vec<PostId>,
}

impl From<api::FeedPage> for Feed {
    fn from(page: api::FeedPage) -> Self {
        Self {
            items: convert_items(page.items),
            next_cursor: page.next_cursor.map(Cursor),
            since_cursor: Cursor(page.since_cursor),
            has_more: page.has_more,
            removed_post_ids: page.removed_post_ids.into_iter().map(PostId).collect(),
        }
    }
}
