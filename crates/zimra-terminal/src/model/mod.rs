//! The JSON forms of the API's results. Their doc comments become the OpenAPI descriptions.

mod account;
mod conversation;
mod list;
mod media;
mod post;
mod scalar;

use serde::Serialize;
use utoipa::ToSchema;
use zimra_client::api;

pub(crate) use account::{Account, Credentials, Profile, Session};
pub(crate) use conversation::{
    Conversation, ConversationEvent, ConversationState, GapEvent, Message, PeerPositionEvent,
    ReadEvent, Role, SettingsEvent,
};
pub(crate) use list::{
    ExpandQuery, List, ListQuery, SyncList, SyncQuery, convert_items, split_list,
};
pub(crate) use media::{Attachment, Media, NewAttachment, Purpose, Upload};
pub(crate) use post::{Feed, Post};
pub(crate) use scalar::{
    AccountId, ConversationId, Cursor, MAX_UNIX_US, MediaId, PostId, SessionId, Time, UploadId,
};

/// Where a write was stored. It reveals a location, so only a terminal that was started with
/// `--receipts` returns it.
#[derive(Serialize, ToSchema)]
pub(crate) struct Receipt {
    /// The H3 index of the cell that stored the write.
    cell: String,
    /// The lease under which the write was proposed.
    lease_number: u64,
    /// The satellite that held that lease.
    holder: u16,
    /// The satellites that had synced the write when it was acknowledged.
    stored_on: Vec<u16>,
}

impl From<api::Receipt> for Receipt {
    fn from(receipt: api::Receipt) -> Self {
        Self {
            cell: receipt.cell.to_string(),
            lease_number: receipt.lease_number,
            holder: receipt.holder.0,
            stored_on: receipt.stored_on.iter().map(|satellite| satellite.0).collect(),
        }
    }
}
