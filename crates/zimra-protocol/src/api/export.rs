//! The export of an account's data, in pages.

use std::fmt;
use std::str::FromStr;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};

use super::{
    AccountSummary, Attachment, Conversation, LikeChange, Media, Message, SessionInfo, Settings,
};
use crate::{ConversationId, Cursor, ParseIdError, PostId, Timestamp, codec};

/// Where a page of an export starts. It has only values that the account may know, and grants nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ExportCursor {
    /// At a page of the followed accounts.
    Following(Option<Cursor>),
    /// At a page of the blocked accounts.
    Blocks(Option<Cursor>),
    /// At a page of the likes.
    Likes(Option<Cursor>),
    /// At the newest post up to this number.
    Posts(u32),
    /// After this record of a conversation.
    Messages(ConversationId, u64),
}

impl fmt::Display for ExportCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&URL_SAFE_NO_PAD.encode(codec::encode(self)))
    }
}

impl FromStr for ExportCursor {
    type Err = ParseIdError;

    fn from_str(text: &str) -> Result<Self, ParseIdError> {
        let bytes = URL_SAFE_NO_PAD.decode(text.trim()).map_err(|_| ParseIdError)?;
        codec::decode(&bytes).map_err(|_| ParseIdError)
    }
}

/// A part of an account's data. Most fields of a page are empty.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ExportPage {
    /// The first page has it.
    pub account: Option<ExportedAccount>,
    /// Accounts that the account follows.
    pub following: Vec<AccountSummary>,
    /// Accounts that it blocks.
    pub blocks: Vec<AccountSummary>,
    /// The changes of its likes, newest first.
    pub likes: Vec<LikeChange>,
    /// Its posts, newest first.
    pub posts: Vec<ExportedPost>,
    /// The first page of each conversation has it.
    pub conversation: Option<Conversation>,
    /// The records that it has added to one conversation, oldest first.
    pub messages: Vec<Message>,
    /// The start of the next page, unless this is the last.
    pub next_cursor: Option<ExportCursor>,
}

/// What an account has stored about itself, even while it is suspended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the fields are those of a profile, the settings and the sessions")]
pub struct ExportedAccount {
    pub names: AccountSummary,
    pub bio: String,
    pub created_at: Timestamp,
    pub avatar: Option<Media>,
    pub settings: Settings,
    pub sessions: Vec<SessionInfo>,
}

/// What its author has written of a post.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the fields are those of a post")]
pub struct ExportedPost {
    pub post_id: PostId,
    pub text: String,
    pub reply_to: Option<PostId>,
    pub repost_of: Option<PostId>,
    pub created_at: Timestamp,
    pub attachments: Vec<Attachment>,
}
