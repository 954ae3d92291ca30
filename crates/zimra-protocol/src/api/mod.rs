//! The protocol between a client and a satellite.
//!
//! One connection carries the requests and event streams of many sessions. Every request has its
//! own token, so a change of satellite needs no sign-in.

mod account;
mod content;
mod conversation;
mod earlier_clients;
mod engagement;
mod export;
mod frame;
mod link;
mod media;
mod post;
mod push;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

pub use account::{
    AccountRequest, AccountSummary, ContactPolicy, Credentials, Password, Profile, Recovery,
    SessionInfo, Settings,
};
pub use conversation::{
    Conversation, ConversationKind, ConversationRequest, ConversationState, Edit, Event, EventBody,
    Invite, Member, Message, MessageContent, MessageDetails, MessageRange, PeerPositions,
    PositionUpdate, Reaction, Role, RowStatus, SendOptions,
};
pub use engagement::{LikeChange, Notification, NotificationKind, NotificationPage, PostCounts};
pub use export::{ExportCursor, ExportPage, ExportedAccount, ExportedPost};
pub use frame::{ClientFrame, Operation, Request, RequestTiming, Response, ServerFrame};
pub use link::{Flow, FragmentPosition, FrameId, LinkFrame, TrafficClass};
pub use media::{
    Attachment, FileBytes, FileDescriptor, Media, MediaPurpose, MediaRequest, MediaType, Upload,
};
pub use post::{FeedPage, Post, PostRequest};
pub use push::{PushContent, PushStatus, PushSubscription, UnreadConversation};

use crate::{CellId, Cursor, LeaseNumber, SatelliteId};

/// Selects one page of a list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageQuery {
    /// The `next_cursor` of the previous page.
    pub cursor: Option<Cursor>,
    /// The greatest number of items to return.
    pub limit: u32,
}

/// One page of a list.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page<T> {
    /// The page's items.
    pub items: Vec<T>,
    /// The cursor of the next page, unless this is the last.
    pub next_cursor: Option<Cursor>,
}

/// Where a page of a feed or conversation list starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SyncPosition {
    /// The newest items.
    Newest,
    /// The items that are older than a `next_cursor`.
    Before(Cursor),
    /// The oldest items that are newer than a `since_cursor`.
    Since(Cursor),
}

/// One page of a conversation list, newest first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SyncPage<T> {
    /// The page's items.
    pub items: Vec<T>,
    /// The cursor of the next older page, if there is one.
    pub next_cursor: Option<Cursor>,
    /// The cursor from which to ask for newer items.
    pub since_cursor: Cursor,
    /// Whether more items follow in the direction of the request.
    pub has_more: bool,
}

/// Evidence of where a write was stored. It reveals a location, so a satellite sends it only to a
/// client with the admin credential.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// The cell that stored the write.
    pub cell: CellId,
    /// The lease under which the write was proposed.
    pub lease_number: LeaseNumber,
    /// The holder of that lease.
    pub holder: SatelliteId,
    /// The satellites known to have synced the write when it was acknowledged.
    pub stored_on: SmallVec<[SatelliteId; 3]>,
}
