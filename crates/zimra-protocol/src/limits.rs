//! Fixed limits of the API. Satellites enforce them.

use std::ops::RangeInclusive;
use std::time::Duration;

use crate::{Error, ErrorCode};

/// The sessions of one account that can have a push subscription.
pub const MAX_PUSH_SUBSCRIPTIONS: usize = 4;
/// The length of a push subscription's endpoint.
pub const MAX_PUSH_ENDPOINT_BYTES: usize = 1024;
/// The conversations that one push names.
pub const MAX_PUSH_CONVERSATIONS: usize = 10;
/// The time between two pushes that one satellite sends for one account.
pub const PUSH_INTERVAL: Duration = Duration::from_secs(30);

/// The text of a post or message.
pub const MAX_TEXT_BYTES: usize = 16 * 1024;
/// A request body or client frame.
pub const MAX_REQUEST_BYTES: usize = 256 * 1024;
/// A frame that a satellite or an operator sends. It holds a full page of the longest texts.
pub const MAX_FRAME_BYTES: usize = 8 * 1024 * 1024;
/// The command of one log entry. The rest of a frame holds the smaller entries and messages before it.
pub const MAX_COMMAND_BYTES: usize = MAX_FRAME_BYTES - 1024 * 1024;
/// A handle.
pub const HANDLE_BYTES: RangeInclusive<usize> = 3..=30;
/// A password.
pub const PASSWORD_BYTES: RangeInclusive<usize> = 8..=1024;
/// An idempotency key.
pub const IDEMPOTENCY_KEY_BYTES: RangeInclusive<usize> = 1..=128;
/// A display name or group title.
pub const MAX_NAME_BYTES: usize = 256;
/// A profile's biography.
pub const MAX_BIO_BYTES: usize = 2048;
/// The sessions of one account. A further sign-in replaces the oldest.
pub const MAX_SESSIONS: usize = 128;
/// The open event streams of one account.
pub const MAX_EVENT_STREAMS: usize = 1024;
/// The conversations in one account's list. A further one replaces the least recently changed of those
/// that the account has never used, or else of all. That keeps its messages and returns, as unread,
/// with its next change.
pub const MAX_LISTED_CONVERSATIONS: usize = 50_000;
/// The members of a group.
pub const MAX_GROUP_MEMBERS: usize = 1024;
/// The times that one account joins one group. Each adds a period whose records it may read.
pub const MAX_GROUP_JOINS: usize = 256;
/// The time for which an invitation to a group is valid.
pub const INVITE_LIFETIME: Duration = Duration::from_secs(7 * 24 * 3600);
/// The accounts that one account follows, and those that it blocks.
pub const MAX_FOLLOWED_ACCOUNTS: usize = 10_000;
/// The accounts that one post notifies by their handles.
pub const MAX_MENTIONS: usize = 10;
/// The handles of one lookup.
pub const MAX_LOOKUP_HANDLES: usize = 100;
/// The results of one search.
pub const MAX_SEARCH_RESULTS: u32 = 20;
/// The entries that a feed holds.
pub const MAX_FEED_ENTRIES: usize = 200;
/// A file.
pub const MAX_MEDIA_BYTES: u32 = 1024 * 1024;
/// A part of a file starts at a multiple of this, and ends at one or at the end of the file.
pub const MEDIA_BLOCK_BYTES: u32 = 1024;
/// The bytes of a file in one request to a satellite, or in its reply.
pub const MAX_MEDIA_PART_BYTES: u32 = 128 * 1024;
/// The attachments of one message or post.
pub const MAX_ATTACHMENTS: usize = 4;
/// The description of an attachment.
pub const MAX_DESCRIPTION_BYTES: usize = 1024;
/// The items of one page.
pub const MAX_PAGE_ITEMS: u32 = 200;
/// The items of a page when the request gives no limit.
pub const DEFAULT_PAGE_ITEMS: u32 = 20;
/// The messages of a page when the request gives no limit.
pub const DEFAULT_MESSAGE_PAGE_ITEMS: u32 = 50;
/// The most by which the sequence number of an edit or reaction exceeds that of its message. It bounds
/// the records that a page reads to find them.
pub const MAX_ANNOTATION_DISTANCE: u64 = 1000;
/// The edits of one message.
pub const MAX_EDITS: usize = 5;
/// The age up to which a message can be edited.
pub const MAX_EDIT_AGE: Duration = Duration::from_secs(15 * 60);
/// The conversations of one update of positions.
pub const MAX_POSITION_UPDATES: usize = 100;
/// The emoji of a reaction.
pub const EMOJI_BYTES: RangeInclusive<usize> = 1..=64;

/// Fails unless an account that has `stream_count` event streams may open another.
pub fn check_stream_count(stream_count: usize) -> Result<(), Error> {
    if stream_count < MAX_EVENT_STREAMS {
        return Ok(());
    }
    let detail = format!("an account has at most {MAX_EVENT_STREAMS} event streams");
    Err(Error::new(ErrorCode::RateLimited, detail).with_retry_after(Duration::from_secs(5)))
}

/// The time for which a recovery code from an operator works, on the cell's clock.
pub const ISSUED_CODE_LIFETIME: Duration = Duration::from_secs(24 * 3600);
/// The reports that an account can make in a day.
pub const MAX_DAILY_REPORTS: u32 = 20;
/// The comment of a report.
pub const MAX_COMMENT_BYTES: usize = 1024;
/// The time after which a report that is not resolved is erased, on the cell's clock.
pub const REPORT_RETENTION: Duration = Duration::from_secs(90 * 24 * 3600);
/// The posts or accounts of one page of an export, and the records that it reads of a conversation.
pub const EXPORT_PAGE_ITEMS: u32 = 100;
