//! Likes, the counts of posts, and notifications.

use serde::{Deserialize, Serialize};

use super::{AccountSummary, Post};
use crate::codec::{self, Encoded};
use crate::{Cursor, PostId, Timestamp};

/// The counts of a post, which may lag by a minute.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PostCounts {
    /// The accounts that like the post.
    pub like_count: u32,
    /// The posts that repost it.
    pub repost_count: u32,
    /// Its replies, including those that the reader may not see.
    pub reply_count: u32,
    /// Higher for later counts of the same post.
    pub version: u32,
}

impl PostCounts {
    /// Decodes only the first two fields of an encoded [`Post`].
    pub fn from_body(mut body: &[u8]) -> Option<(PostId, Self)> {
        let (post_id, counts): (_, Option<_>) = codec::decode_next(&mut body).ok()?;
        Some((post_id, counts?))
    }

    /// Returns the encoded `body` with these counts, unless it has them or later ones.
    pub fn update_body(self, body: &[u8]) -> Option<Encoded<Post>> {
        let is_later = Self::from_body(body).is_none_or(|(_, it)| it.version < self.version);
        (is_later && self.version > 0).then(|| self.replace_in_body(body))?
    }

    /// Returns the encoded `body` with these counts, or with none if `version` is 0.
    pub fn replace_in_body(self, mut body: &[u8]) -> Option<Encoded<Post>> {
        let (post_id, _): (PostId, Option<Self>) = codec::decode_next(&mut body).ok()?;
        let start = codec::encode(&(post_id, (self.version > 0).then_some(self)));
        Some(Encoded::from_bytes([&start, body].concat().into()))
    }
}

/// A like or its removal. It supersedes the earlier changes of its post.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LikeChange {
    /// The post.
    pub post_id: PostId,
    /// Whether the account has liked the post since.
    pub is_liked: bool,
    /// The time of the change.
    pub created_at: Timestamp,
}

/// What other accounts did. Cells store it, so variants are only appended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NotificationKind {
    /// A post replies to one of the recipient's.
    Reply,
    /// A post has the recipient's handle, or reposts one of its posts with a text.
    Mention,
    /// They follow the recipient.
    Follow,
    /// They like a post of the recipient.
    Like,
    /// They reposted one without a text.
    Repost,
}

/// One item of an account's notifications.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notification {
    /// Numbers the account's notifications from 1.
    pub sequence: u64,
    /// What happened.
    pub kind: NotificationKind,
    /// The last account that acted. Its names are empty if it is blocked, hidden or unreachable.
    pub actor: AccountSummary,
    /// The number of accounts that acted.
    pub actor_count: u32,
    /// The new post for a reply or mention, and the recipient's for a like or repost.
    pub post_id: Option<PostId>,
    /// That post, unless its cell is unreachable.
    pub post: Option<Post>,
    /// The time at which `actor` acted.
    pub created_at: Timestamp,
}

/// One page of notifications, newest first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NotificationPage {
    /// Those of deleted posts and of blocked or hidden accounts are omitted.
    pub items: Vec<Notification>,
    /// The cursor of the next older page, if there is one.
    pub next_cursor: Option<Cursor>,
    /// The number of the newest notification, which may be omitted.
    pub last_sequence: u64,
    /// The last notification that is read.
    pub read_sequence: u64,
    /// The notifications after `read_sequence`, without those that this page omits.
    pub unread_count: u64,
}
