//! The frames of a client connection.

use serde::{Deserialize, Serialize};

use super::{
    AccountRequest, AccountSummary, Conversation, ConversationRequest, Credentials, Event,
    FeedPage, FileBytes, Flow, LikeChange, LinkFrame, Media, MediaRequest, Message,
    NotificationPage, Page, Post, PostRequest, Profile, PushStatus, Receipt, Recovery, SessionInfo,
    Settings, SyncPage, Upload,
};
use crate::codec::Encoded;
use crate::{
    AccountId, CellId, Cursor, Error, IdempotencyKey, RecoveryCode, SessionId, Token, WorkClass,
};

/// A frame from a client. The client chooses each `id`, uniquely within the connection. One that
/// sends [`Self::Link`] builds it as a [`super::FrameId`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum ClientFrame {
    /// Asks for one [`ServerFrame::Response`]. The satellite subtracts `elapsed_ms` from its timeout:
    /// the time for which a write has gone without any answer, plus any allowance for a lost packet.
    Request { id: u64, request: Request, elapsed_ms: u16 },
    /// Opens the event stream of the token's account after `since`, or at its current end. With
    /// `is_resumed`, it continues a stream that already counts toward the account's limit. It is
    /// sent events while their [sizes](Event::measure_size) total less than its credit. With a
    /// `backlog_limit`, it gets only that many of each conversation's newest records, until
    /// [`super::EventBody::CaughtUp`].
    Subscribe {
        id: u64,
        token: Token,
        since: Option<Cursor>,
        is_resumed: bool,
        credit_bytes: u32,
        backlog_limit: Option<u32>,
    },
    /// Closes an event stream.
    Unsubscribe { id: u64 },
    /// Asks for a [`ServerFrame::Pong`].
    Ping,
    /// Asks for a [`ServerFrame::LeaseHeld`] now, if the satellite holds the lease of `cell`, and
    /// then for a [`ServerFrame::LeaseReleased`].
    WatchLease { cell: CellId },
    /// The answer to a [`ServerFrame::AcknowledgementRequest`].
    Acknowledge,
    /// Asks for a [`ServerFrame::Serving`], if the satellite serves the home cell of `token`. It
    /// waits in no queue.
    Probe { token: Token },
    /// Increases the credit of an event stream.
    AddCredit { id: u64, credit_bytes: u32 },
    /// Precedes the last [`Self::Unsubscribe`] of a stream, whose reader may lack the events after `cursor`.
    /// Those get a push.
    ReportCursor { id: u64, cursor: Cursor },
    /// Only the transport reads it.
    Link(LinkFrame),
    /// Asks for a [`ServerFrame::Flow`], if the id is valid. It waits in no queue.
    GetFlow { session_id: SessionId },
}

impl From<LinkFrame> for ClientFrame {
    fn from(frame: LinkFrame) -> Self {
        Self::Link(frame)
    }
}

impl ClientFrame {
    /// Returns whether a satellite of `release` decodes the frame. It needs none that it does not.
    pub fn is_supported_by(&self, release: u32) -> bool {
        release >= 7
            || !matches!(self, Self::ReportCursor { .. } | Self::Link(_) | Self::GetFlow { .. })
    }
}

/// A frame from a satellite.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum ServerFrame {
    /// The result of a request.
    Response { id: u64, result: Result<Response, Error> },
    /// The next events of a stream, and the cursor that resumes after them. The first frame of a
    /// stream waits for no new event, and only it has `account_id`. From release 7 on, it has no events.
    /// A stream continues across
    /// handoffs. A later frame without events reports progress through changes that have none.
    Events { id: u64, events: Vec<Event>, cursor: Cursor, account_id: Option<AccountId> },
    /// A stream has ended. The client may subscribe again if the error is retryable.
    StreamClosed { id: u64, error: Error },
    /// The answer to a ping.
    Pong,
    /// The satellite holds the watched lease.
    LeaseHeld,
    /// The satellite no longer holds the watched lease.
    LeaseReleased,
    /// Asks for a [`ClientFrame::Acknowledge`], which shows that the client has the frames before this
    /// one. An account's reads and events wait while too many of its bytes are unacknowledged.
    AcknowledgementRequest,
    /// The satellite holds the read lease that a probe asked about.
    Serving,
    /// The satellite's link to the others is too slow, or it is short of CPU time. It still answers,
    /// but the client should use another until a probe is answered.
    SlowLink,
    /// Precedes the [`Self::Response`] to a request that has taken [`RequestTiming::THRESHOLD`] or longer.
    Timing { id: u64, timing: RequestTiming },
    /// Only the transport sends it.
    Link(LinkFrame),
    /// The flow of the session's account.
    Flow { session_id: SessionId, flow: Flow },
}

impl From<LinkFrame> for ServerFrame {
    fn from(frame: LinkFrame) -> Self {
        Self::Link(frame)
    }
}

/// Where a request spent its time on the satellite that received it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestTiming {
    /// Until its handler started. For a feed load, that includes the confirmation of the lease.
    pub queue_ms: u32,
    /// In its handler, with all commits and calls to other satellites.
    pub execution_ms: u32,
}

impl RequestTiming {
    /// Most requests to a distant cell are faster, so a healthy satellite reports few timings.
    pub const THRESHOLD: std::time::Duration = std::time::Duration::from_millis(250);
}

/// An operation with its credential and idempotency key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Request {
    /// The session's token. Only a sign-up, sign-in or recovery has none.
    pub token: Option<Token>,
    /// The key of a write. Clients generate one when the application gives none.
    pub idempotency_key: Option<IdempotencyKey>,
    /// What to do.
    pub operation: Operation,
}

/// An operation of the API.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Operation {
    /// Accounts, sessions and profiles.
    Account(AccountRequest),
    /// Follows, blocks, posts and feeds.
    Post(PostRequest),
    /// Conversations and messages.
    Conversation(ConversationRequest),
    /// Files and avatars.
    Media(MediaRequest),
}

impl Operation {
    /// Returns whether the operation changes users' data.
    pub fn is_write(&self) -> bool {
        match self {
            Self::Account(request) => request.is_write(),
            Self::Post(request) => request.is_write(),
            Self::Conversation(request) => request.is_write(),
            Self::Media(request) => request.is_write(),
        }
    }

    /// Returns the class in which a satellite admits the operation.
    pub fn get_work_class(&self) -> WorkClass {
        match self {
            Self::Post(PostRequest::GetFeed { .. }) => WorkClass::CachedRead,
            Self::Conversation(
                ConversationRequest::ListConversations { .. }
                | ConversationRequest::ListConversationsInState { .. },
            ) => WorkClass::SessionStart,
            _ if self.hashes_password() => WorkClass::Password,
            _ if self.is_write() => WorkClass::Write,
            _ => WorkClass::Fill,
        }
    }

    /// Returns whether the operation deletes something, and so may use the reserve of a full disk.
    pub fn is_deletion(&self) -> bool {
        matches!(
            self,
            Self::Account(
                AccountRequest::RevokeSession { .. } | AccountRequest::DeleteAccount { .. }
            ) | Self::Post(PostRequest::DeletePost { .. } | PostRequest::RemoveReply { .. })
                | Self::Conversation(ConversationRequest::DeleteMessage { .. })
                | Self::Media(MediaRequest::DeleteMedia { .. })
        )
    }

    /// Returns whether the request or its reply has a part of a file, which a slow link may carry for long.
    pub fn transfers_part(&self) -> bool {
        matches!(self, Self::Media(MediaRequest::WritePart { .. } | MediaRequest::ReadMedia { .. }))
    }

    /// Returns whether the operation computes a password hash, which may take seconds under load.
    pub fn hashes_password(&self) -> bool {
        use AccountRequest::{
            ChangePassword, CreateRecoveryCode, DeleteAccount, Recover, SignIn, SignUp,
        };
        matches!(
            self,
            Self::Account(
                SignUp { .. }
                    | SignIn { .. }
                    | ChangePassword { .. }
                    | DeleteAccount { .. }
                    | CreateRecoveryCode { .. }
                    | Recover { .. }
            )
        )
    }
}

impl From<AccountRequest> for Operation {
    fn from(request: AccountRequest) -> Self {
        Self::Account(request)
    }
}

impl From<PostRequest> for Operation {
    fn from(request: PostRequest) -> Self {
        Self::Post(request)
    }
}

impl From<ConversationRequest> for Operation {
    fn from(request: ConversationRequest) -> Self {
        Self::Conversation(request)
    }
}

impl From<MediaRequest> for Operation {
    fn from(request: MediaRequest) -> Self {
        Self::Media(request)
    }
}

/// The result of an operation. Each request variant names the variant that answers it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the requests describe the variants")]
pub enum Response {
    Done,
    Credentials(Credentials),
    Sessions(Vec<SessionInfo>),
    Settings(Settings),
    Profile(Profile),
    Accounts(Page<AccountSummary>),
    Post(Encoded<Post>, Option<Receipt>),
    Posts(Page<Encoded<Post>>),
    Feed(FeedPage<Encoded<Vec<Post>>>),
    Conversation(Box<Conversation>),
    Conversations(SyncPage<Conversation>),
    Message(Message, Option<Receipt>),
    /// Oldest first. `has_more` refers to the direction of the request.
    Messages {
        items: Vec<Message>,
        has_more: bool,
    },
    Push(PushStatus),
    Likes(Page<LikeChange>),
    Notifications(Box<NotificationPage>),
    InviteToken(crate::InviteToken),
    Invite(super::Invite),
    Upload(Upload),
    MediaPart(Media, FileBytes),
    RecoveryCode(RecoveryCode),
    Recovery(Recovery),
    Export(Box<super::ExportPage>),
}
