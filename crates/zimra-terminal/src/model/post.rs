//! Posts.

use serde::Serialize;
use utoipa::ToSchema;
use zimra_client::{Acknowledged, api};

use super::{Account, PostId, Receipt, Time};

/// A post.
#[derive(Serialize, ToSchema)]
pub(crate) struct Post {
    post_id: PostId,
    author: Account,
    /// Byte for byte as it was posted.
    text: String,
    #[schema(required)]
    reply_to: Option<PostId>,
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
            text: post.text,
            reply_to: post.reply_to.map(PostId),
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
