//! Web Push: how a session without an event stream learns of new messages.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::ConversationId;

/// Where a session receives pushes, as its push service has issued it. Its `Debug` form is redacted.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct PushSubscription {
    /// The URL to which pushes are posted.
    pub endpoint: String,
    /// The device's P-256 public key, uncompressed: `p256dh` in a browser.
    pub public_key: Vec<u8>,
    /// The device's authentication secret: `auth` in a browser.
    pub auth_secret: [u8; 16],
}

impl fmt::Debug for PushSubscription {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("PushSubscription(redacted)")
    }
}

/// What a session needs to subscribe, and whether it has.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PushStatus {
    /// The cluster's P-256 public key, uncompressed, unless the cluster sends no pushes.
    pub application_server_key: Option<Vec<u8>>,
    /// The endpoint of the session's subscription.
    pub endpoint: Option<String>,
}

/// The content of a push. It has no text of a user.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PushContent {
    /// The conversations with new unread messages, most recently active first.
    pub conversations: Vec<UnreadConversation>,
    /// The number of unread notifications if there is a new one, and otherwise 0.
    pub notification_count: u64,
}

/// One conversation of a [`PushContent`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnreadConversation {
    /// The conversation.
    pub conversation_id: ConversationId,
    /// Its last record.
    pub last_sequence: u64,
    /// The number of its unread messages.
    pub unread_count: u64,
}
