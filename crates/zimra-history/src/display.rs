//! The one-line forms in which counterexamples quote a history.

use std::fmt::{self, Display, Formatter};

use zimra_protocol::{AccountKey, ConversationKey, PostKey, Timestamp};

use crate::{Call, Content, Entry, FeedPosition, Operation, Reply, StreamKey};

pub(crate) fn format_account(account: AccountKey) -> impl Display {
    fmt::from_fn(move |formatter| write!(formatter, "{}/{}", account.cell, account.index))
}

pub(crate) fn format_post(post: PostKey) -> impl Display {
    let author = format_account(post.author);
    fmt::from_fn(move |formatter| write!(formatter, "post #{} of {author}", post.sequence))
}

/// Formats Unix time in seconds.
pub(crate) fn format_time(Timestamp(time_us): Timestamp) -> impl Display {
    let (seconds, microseconds) = (time_us / 1_000_000, time_us % 1_000_000);
    fmt::from_fn(move |formatter| write!(formatter, "{seconds}.{microseconds:06}"))
}

impl Display for StreamKey {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Conversation(ConversationKey::Direct(lower, higher)) => {
                let (lower, higher) = (format_account(lower), format_account(higher));
                write!(formatter, "conversation {lower}+{higher}")
            }
            Self::Conversation(ConversationKey::Group { creator, number }) => {
                write!(formatter, "group {number} of {}", format_account(creator))
            }
            Self::Posts(author) => write!(formatter, "posts of {}", format_account(author)),
        }
    }
}

impl Display for Content {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let (label, digest) = match self {
            Self::Text(digest) => ("text", digest),
            Self::GroupChange(digest) => ("group change", digest),
            Self::Withheld => return formatter.write_str("withheld record"),
            Self::Deleted => return formatter.write_str("tombstone"),
        };
        write!(formatter, "{label} {:08x}", u32::from_le_bytes(digest.0))
    }
}

impl Display for Entry {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        write!(formatter, "#{} ({})", self.sequence, self.content)
    }
}

impl Display for Call {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Append { digest, .. } => write!(formatter, "Append({})", Content::Text(digest)),
            Self::Delete { sequence, .. } => write!(formatter, "Delete(#{sequence})"),
            Self::MarkRead { sequence, .. } => write!(formatter, "MarkRead(#{sequence})"),
            Self::SetRelation { relation, target, is_set, .. } => {
                write!(formatter, "Set{relation:?}({}, {is_set})", format_account(target))
            }
            Self::ChangeMember { member, .. } => {
                write!(formatter, "ChangeMember({})", format_account(member))
            }
            Self::ListMessages { range, .. } => write!(formatter, "ListMessages({range:?})"),
            Self::ListPosts { .. } => formatter.write_str("ListPosts"),
            Self::GetPost(post) => write!(formatter, "GetPost(#{})", post.sequence),
            Self::GetFeed(FeedPosition::Before(_)) => formatter.write_str("GetFeed(Before)"),
            Self::GetFeed(FeedPosition::Since(_)) => formatter.write_str("GetFeed(Since)"),
            _ => write!(formatter, "{self:?}"),
        }
    }
}

impl Display for Reply {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        match self {
            Self::Appended { entry, .. } | Self::MessageEvent { entry, .. } => entry.fmt(formatter),
            Self::Messages { entries, .. } => match (entries.first(), entries.last()) {
                (Some(first), Some(last)) => {
                    write!(formatter, "#{} to #{}", first.sequence, last.sequence)
                }
                _ => formatter.write_str("no messages"),
            },
            Self::Conversations { rows, .. } => write!(formatter, "{} rows", rows.len()),
            Self::Posts { posts, .. } | Self::Feed { posts, .. } => {
                write!(formatter, "{} posts", posts.len())
            }
            Self::Likes { posts, .. } => write!(formatter, "{} likes", posts.len()),
            Self::ReadEvent { sequence, .. } => write!(formatter, "read #{sequence}"),
            Self::DeleteEvent { sequence, .. } => write!(formatter, "deleted #{sequence}"),
            Self::GapEvent { after, before, .. } => {
                write!(formatter, "gap between #{after} and #{before}")
            }
            Self::PositionEvent { positions, .. } => write!(formatter, "{positions:?}"),
            Self::Failed(code) => formatter.write_str(code.as_str()),
            Self::Done
            | Self::Unanswered
            | Self::Malformed
            | Self::CaughtUpEvent
            | Self::File(_)
            | Self::FileContent(_) => write!(formatter, "{self:?}"),
        }
    }
}

impl Display for Operation {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let Self { device, call, reply, .. } = self;
        let (account, start) = (format_account(self.account), format_time(self.start));
        let duration = self.end - self.start;
        write!(formatter, "{start} +{duration:?} {account} device {device}: {call} -> {reply}")
    }
}
