//! Conversion of a [`Response`] to the result type of a typed method.

use bytes::Bytes;
use zimra_protocol::api::{
    AccountSummary, Conversation, Credentials, ExportPage, FeedPage, LikeChange, Media, Message,
    NotificationPage, Page, Post, Profile, PushStatus, Receipt, Recovery, Response, SessionInfo,
    Settings, SyncPage, Upload,
};
use zimra_protocol::codec::{DecodeError, Encoded};
use zimra_protocol::{Error, ErrorCode, RecoveryCode};

/// A post or message that is stored on at least two satellites.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Acknowledged<T> {
    /// The post or message.
    pub value: T,
    /// Where it was stored. Only a client of [`crate::Cluster::open_with_receipts`] gets that.
    pub receipt: Option<Receipt>,
}

/// One page of a conversation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MessagePage {
    /// The messages, oldest first.
    pub items: Vec<Message>,
    /// Whether more messages follow in the direction of the request.
    pub has_more: bool,
}

/// The content of one variant of [`Response`].
pub trait FromResponse: Sized {
    /// Fails with [`ErrorCode::Internal`] if `response` is another variant.
    fn from_response(response: Response) -> Result<Self, Error>;
}

macro_rules! implement_from_response {
    ($($target:ty: $pattern:pat => $value:expr,)*) => {$(
        impl FromResponse for $target {
            fn from_response(response: Response) -> Result<Self, Error> {
                const DETAIL: &str = concat!("expected a response of type ", stringify!($target));
                match response {
                    $pattern => Ok($value),
                    _ => Err(Error::new(ErrorCode::Internal, DETAIL)),
                }
            }
        }
    )*};
}

implement_from_response! {
    (): Response::Done => (),
    Credentials: Response::Credentials(credentials) => credentials,
    Vec<SessionInfo>: Response::Sessions(sessions) => sessions,
    Profile: Response::Profile(profile) => profile,
    Settings: Response::Settings(settings) => settings,
    RecoveryCode: Response::RecoveryCode(code) => code,
    Recovery: Response::Recovery(recovery) => recovery,
    ExportPage: Response::Export(page) => *page,
    Page<AccountSummary>: Response::Accounts(page) => page,
    Post: Response::Post(post, _) => decode_post(&post)?,
    Acknowledged<Post>: Response::Post(post, receipt) => Self { value: decode_post(&post)?, receipt },
    Page<Post>: Response::Posts(Page { items, next_cursor }) => {
        Self { items: decode_posts(&items)?, next_cursor }
    },
    FeedPage: Response::Feed(page) => page.decode().map_err(convert_error)?,
    Conversation: Response::Conversation(conversation) => *conversation,
    SyncPage<Conversation>: Response::Conversations(page) => page,
    Acknowledged<Message>: Response::Message(value, receipt) => Self { value, receipt },
    PushStatus: Response::Push(status) => status,
    Page<LikeChange>: Response::Likes(page) => page,
    NotificationPage: Response::Notifications(page) => *page,
    zimra_protocol::InviteToken: Response::InviteToken(token) => token,
    zimra_protocol::api::Invite: Response::Invite(invite) => invite,
    Upload: Response::Upload(upload) => upload,
    (Media, Bytes): Response::MediaPart(media, bytes) => (media, bytes.0),
    MessagePage: Response::Messages { items, has_more } => Self { items, has_more },
}

fn decode_post(post: &Encoded<Post>) -> Result<Post, Error> {
    post.decode().map_err(convert_error)
}

fn convert_error(error: DecodeError) -> Error {
    Error::new(ErrorCode::Internal, error.to_string())
}

fn decode_posts(posts: &[Encoded<Post>]) -> Result<Vec<Post>, Error> {
    posts.iter().map(decode_post).collect()
}
