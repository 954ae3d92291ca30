//! Posts.

use serde::Serialize;
use utoipa::ToSchema;
use zimra_client::{Acknowledged, api};

use super::{Account, Attachment, Cursor, PostId, Receipt, Time, convert_items};

const PARENT_TEXT_BYTES: usize = 140;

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
    /// The post that this one reposts. Absent if there is none.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    repost_of: Option<PostId>,
    /// With `expand`, the post that `reply_to` names. Absent if the caller cannot see it.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    parent: Option<Box<ReferencedPost>>,
    /// Likewise, the post that `repost_of` names.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    original: Option<Box<ReferencedPost>>,
    /// Absent if they have always been 0, or if they are archived and the archive does not answer.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    counts: Option<PostCounts>,
    /// Absent if there are none.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    attachments: Vec<Attachment>,
    created_at: Time,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    receipt: Option<Receipt>,
}

/// The counts of a post, which may lag by a minute.
#[derive(Serialize, ToSchema)]
struct PostCounts {
    like_count: u32,
    repost_count: u32,
    /// It includes replies that the caller may not see.
    reply_count: u32,
    /// Higher for later counts of the same post.
    version: u32,
}

impl From<api::PostCounts> for PostCounts {
    fn from(counts: api::PostCounts) -> Self {
        let api::PostCounts { like_count, repost_count, reply_count, version } = counts;
        Self { like_count, repost_count, reply_count, version }
    }
}

/// The parent of a reply, or the original of a repost.
#[derive(Serialize, ToSchema)]
struct ReferencedPost {
    post_id: PostId,
    author: Account,
    /// A parent has only the first 140 bytes.
    text: String,
    /// Whether `text` is incomplete.
    is_truncated: bool,
    /// Absent if there are none, and in a parent.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    attachments: Vec<Attachment>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    counts: Option<PostCounts>,
    created_at: Time,
}

impl ReferencedPost {
    fn new(post: &api::Post, is_excerpt: bool) -> Self {
        let length = if is_excerpt { PARENT_TEXT_BYTES } else { usize::MAX };
        let text = &post.text[..post.text.floor_char_boundary(length)];
        Self {
            post_id: PostId(post.post_id),
            author: post.author.clone().into(),
            text: text.to_owned(),
            is_truncated: text.len() < post.text.len(),
            attachments: if is_excerpt {
                Vec::new()
            } else {
                convert_items(post.attachments.clone())
            },
            counts: post.counts.map(PostCounts::from),
            created_at: Time(post.created_at),
        }
    }
}

impl Post {
    /// Returns the id of the parent or original.
    pub(crate) fn get_reference(&self) -> Option<zimra_client::PostId> {
        self.reply_to.or(self.repost_of).map(|id| id.0)
    }

    /// Adds the parent or original, if it is among `posts`.
    pub(crate) fn add_reference(&mut self, posts: &[api::Post]) {
        let post = posts.iter().find(|it| Some(it.post_id) == self.get_reference());
        let is_reply = self.reply_to.is_some();
        let field = if is_reply { &mut self.parent } else { &mut self.original };
        *field = post.map(|it| Box::new(ReferencedPost::new(it, is_reply)));
    }
}

impl From<api::Post> for Post {
    fn from(post: api::Post) -> Self {
        Self {
            post_id: PostId(post.post_id),
            author: post.author.into(),
            text: Some(post.text),
            reply_to: post.reply_to.map(PostId),
            repost_of: post.repost_of.map(PostId),
            parent: None,
            original: None,
            counts: post.counts.map(PostCounts::from),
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
    pub(crate) items: Vec<Post>,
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
