//! The records of a history. Their encoding is positional, so a change needs a new file version.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};
use zimra_protocol::api::{MessageRange, PeerPositions, Receipt};
use zimra_protocol::{
    AccountId, AccountKey, CellId, ConversationKey, ErrorCode, LeaseNumber, PostKey, SatelliteId,
    Timestamp,
};

/// One fact of a history.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum Record {
    /// Something that a client sent or received.
    Operation(Operation),
    /// A satellite reported that it held a lease at `time`.
    LeaseAcquired { cell: CellId, lease_number: LeaseNumber, holder: SatelliteId, time: Timestamp },
    /// The entries numbered 1, 2 and so on that `stream` had before the first operation.
    ImportedStream { stream: StreamKey, digests: Vec<Digest> },
    /// The follows and memberships that `account` had before its first operation.
    ImportedAccount {
        account: AccountKey,
        following: Vec<AccountKey>,
        conversations: Vec<ConversationKey>,
    },
    /// The process of `clock` lacked a core from `start` to `end`. No time limit runs for it meanwhile.
    ClientStall { clock: u16, start: Timestamp, end: Timestamp },
}

/// A call and its reply. A retry may be part of the same operation, or one more with the same key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Operation {
    /// The account that made the call.
    pub account: AccountKey,
    /// Distinguishes the account's devices. A device has at most one event stream at a time.
    pub device: u32,
    /// Names the clock of `start` and `end`. A clock never runs backward.
    pub clock: u16,
    /// A time before the call was first sent.
    pub start: Timestamp,
    /// A time after the reply arrived, or the time at which the client stopped waiting.
    pub end: Timestamp,
    /// The arrival of the first retry signal that preceded the reply.
    pub first_retry_signal: Option<Timestamp>,
    /// What the client asked for.
    pub call: Call,
    /// What it received.
    pub reply: Reply,
}

/// A sequence of numbered entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum StreamKey {
    /// The messages of a conversation.
    Conversation(ConversationKey),
    /// The posts of an author.
    Posts(AccountKey),
}

/// A 32-bit hash of a text and its writer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Digest(pub [u8; 4]);

impl Digest {
    /// Hashes `content` together with the account that wrote it.
    pub fn new(writer: AccountId, content: &[u8]) -> Self {
        Self((xxh3_64_with_seed(content, xxh3_64(&writer.0)) as u32).to_le_bytes())
    }
}

/// A 64-bit hash of an idempotency key, a cursor, or the id or hash of a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Fingerprint(pub [u8; 8]);

impl Fingerprint {
    /// Hashes `bytes`.
    pub fn new(bytes: &[u8]) -> Self {
        Self(xxh3_64(bytes).to_le_bytes())
    }
}

/// A relation from one account to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Relation {
    /// The first follows the second.
    Follow,
    /// The first blocks the second.
    Block,
}

/// Where a page of a feed starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FeedPosition {
    /// At the newest post.
    Newest,
    /// Below a `next_cursor`.
    Before(Fingerprint),
    /// Above a `since_cursor`.
    Since(Fingerprint),
}

/// What an append does besides adding its entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AppendKind {
    /// A post, or a message that raises its sender's read position to itself.
    Plain,
    /// A post that replies to another.
    Reply,
    /// A message that raises its sender's read position to at most this sequence number.
    Queued(u64),
    /// An edit, which is deleted with the message that has this sequence number.
    Edit(u64),
    /// A reaction.
    Reaction,
}

/// What a client asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum Call {
    /// Sends a message, edit or reaction, or publishes a post. `attachment` is its first file.
    Append {
        stream: StreamKey,
        key: Fingerprint,
        digest: Digest,
        kind: AppendKind,
        attachment: Option<Fingerprint>,
    },
    /// Deletes a message or post.
    Delete { stream: StreamKey, sequence: u64 },
    /// Raises the account's read position.
    MarkRead { conversation: ConversationKey, sequence: u64 },
    /// Starts or ends the account's relation to `target`.
    SetRelation { relation: Relation, target: AccountKey, is_set: bool, key: Fingerprint },
    /// Adds `member` to a group or removes it.
    ChangeMember { conversation: ConversationKey, member: AccountKey },
    /// A write of which only the answer deadline is checked.
    OtherWrite,
    /// Reads a page of messages.
    ListMessages { conversation: ConversationKey, range: MessageRange },
    /// Reads one conversation, or a page of the conversation list.
    ListConversations { is_first_page: bool },
    /// Reads a page of the posts of `author`.
    ListPosts { author: AccountKey, is_first_page: bool },
    /// Reads one post.
    GetPost(PostKey),
    /// Reads a page of the account's feed.
    GetFeed(FeedPosition),
    /// A read of which only the returned posts, if any, are checked.
    OtherRead,
    /// Opens the device's event stream, which must deliver every message sent after the
    /// operation's `end`. A resumed stream continues the same subscription.
    Subscribe,
    /// Receives one event. The operation's `start` and `end` are its arrival.
    ReceiveEvent,
    /// Closes the device's event stream.
    Unsubscribe,
    /// Declares that the account's later operations read all of its acknowledged appends.
    StartReadBack,
    /// Declares that no cell has an undelivered change left. So an overdue post or message that the
    /// device's later feed loads or conversation lists lack is lost, not late.
    StartSettledReads,
    /// Opens the device's event stream again, from its last cursor, after it was offline or failed.
    ResumeStream,
    /// Starts the upload of a file with this SHA-256 hash.
    DeclareFile { content: Fingerprint },
    /// Reads a file of a message or post, or a part of it.
    ReadFile { owner: AccountKey, file: Fingerprint },
    /// Deletes a file of the account.
    DeleteFile(Fingerprint),
    /// Declares the `backlog_limit` of the connection that delivers the device's next events.
    SetBacklogLimit(Option<u32>),
    /// Creates a direct conversation, unless the account's list has it.
    OpenDirect(ConversationKey),
    /// Likes a post, or removes the like.
    SetLiked { post: PostKey, is_liked: bool },
    /// Reads a page of the changes of the account's likes.
    ListLikes { is_first_page: bool },
}

impl Call {
    /// Returns whether the call changes users' data.
    pub fn is_write(&self) -> bool {
        matches!(
            self,
            Self::Append { .. }
                | Self::Delete { .. }
                | Self::MarkRead { .. }
                | Self::SetRelation { .. }
                | Self::ChangeMember { .. }
                | Self::OtherWrite
                | Self::DeclareFile { .. }
                | Self::DeleteFile(_)
                | Self::OpenDirect(_)
                | Self::SetLiked { .. }
        )
    }
}

/// What a client received.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum Reply {
    /// Success, with nothing to check.
    Done,
    /// The stored entry of an append.
    Appended { entry: Entry, receipt: Option<Receipt> },
    /// Messages, oldest first.
    Messages { entries: Vec<Entry>, has_more: bool },
    /// Conversations.
    Conversations { rows: Vec<ConversationRow>, has_more: bool },
    /// Posts, in the order of the response.
    Posts { posts: Vec<(PostKey, Digest)>, has_more: bool },
    /// A page of a feed, newest first.
    Feed {
        posts: Vec<(PostKey, Digest)>,
        next_cursor: Option<Fingerprint>,
        since_cursor: Fingerprint,
        has_more: bool,
    },
    /// The next message of a conversation.
    MessageEvent { conversation: ConversationKey, entry: Entry },
    /// The account's read position rose.
    ReadEvent { conversation: ConversationKey, sequence: u64 },
    /// A message was deleted.
    DeleteEvent { conversation: ConversationKey, sequence: u64 },
    /// The event stream omits the entries between `after` and `before`.
    GapEvent { conversation: ConversationKey, after: u64, before: u64 },
    /// The peer's positions rose.
    PositionEvent { conversation: ConversationKey, positions: PeerPositions },
    /// An error.
    Failed(ErrorCode),
    /// Nothing.
    Unanswered,
    /// A response of the wrong type, or with an id that the cluster did not issue.
    Malformed,
    /// The file of an upload.
    File(Fingerprint),
    /// Bytes of a file, with their SHA-256 hash if they are all.
    FileContent(Option<Fingerprint>),
    /// The event stream has caught up, which ends its `backlog_limit`.
    CaughtUpEvent,
    /// The posts that a page of the changes of likes shows as having been liked.
    Likes { posts: Vec<PostKey>, has_more: bool },
}

impl Reply {
    /// Returns whether the reply proves that its write changed nothing.
    pub fn is_refusal(&self) -> bool {
        use ErrorCode::{Internal, NotHolder, OutcomeUnknown};
        matches!(self, Self::Failed(code) if !matches!(code, OutcomeUnknown | NotHolder | Internal))
    }
}

/// One numbered entry of a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// The position in the stream, from 1.
    pub sequence: u64,
    /// What the entry holds.
    pub content: Content,
}

impl Entry {
    pub(crate) fn from_post(post: PostKey, digest: Digest) -> Self {
        Self { sequence: post.sequence.into(), content: Content::Text(digest) }
    }
}

/// What an entry holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Content {
    /// A message, edit, reaction or post.
    Text(Digest),
    /// A change of a group's members or title.
    GroupChange(Digest),
    /// A tombstone.
    Deleted,
    /// A record of a group without its content, because of a block between its reader and sender, or
    /// because it edits a message that its reader cannot read.
    Withheld,
}

/// A conversation as one member sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConversationRow {
    /// The conversation.
    pub conversation: ConversationKey,
    /// The highest sequence number.
    pub last_sequence: u64,
    /// The member's read position.
    pub read_sequence: u64,
    /// What the peer has shared.
    pub peer_positions: PeerPositions,
    /// The last message.
    pub last_entry: Option<Entry>,
}

impl Operation {
    /// Calls `visit` with every stream entry that the reply to a read or an event contains.
    pub(crate) fn visit_entries(&self, mut visit: impl FnMut(StreamKey, Entry)) {
        match (&self.call, &self.reply) {
            (Call::ListMessages { conversation, .. }, Reply::Messages { entries, .. }) => {
                for entry in entries {
                    visit(StreamKey::Conversation(*conversation), *entry);
                }
            }
            (_, Reply::Conversations { rows, .. }) => {
                for row in rows {
                    if let Some(entry) = row.last_entry {
                        visit(StreamKey::Conversation(row.conversation), entry);
                    }
                }
            }
            (_, Reply::Posts { posts, .. } | Reply::Feed { posts, .. }) => {
                for &(post, digest) in posts {
                    visit(StreamKey::Posts(post.author), Entry::from_post(post, digest));
                }
            }
            (_, Reply::MessageEvent { conversation, entry }) => {
                visit(StreamKey::Conversation(*conversation), *entry);
            }
            _ => {}
        }
    }
}
