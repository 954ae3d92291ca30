//! Conversations, messages and events.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use zimra_client::{Acknowledged, api};

use super::{Account, AccountId, ConversationId, Receipt, Time, convert_items};

/// A member's permissions. Admins add and remove members and change the title.
#[derive(Clone, Copy, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Role {
    Member,
    Admin,
}

impl From<api::Role> for Role {
    fn from(role: api::Role) -> Self {
        match role {
            api::Role::Member => Self::Member,
            api::Role::Admin => Self::Admin,
        }
    }
}

impl From<Role> for api::Role {
    fn from(role: Role) -> Self {
        match role {
            Role::Member => Self::Member,
            Role::Admin => Self::Admin,
        }
    }
}

/// A current member of a conversation.
#[derive(Serialize, ToSchema)]
struct Member {
    #[serde(flatten)]
    account: Account,
    role: Role,
}

impl From<api::Member> for Member {
    fn from(member: api::Member) -> Self {
        Self { account: member.account.into(), role: member.role.into() }
    }
}

#[derive(Serialize, ToSchema)]
#[serde(tag = "kind", rename_all = "snake_case")]
enum ConversationKind {
    Direct {
        peer: Account,
    },
    Group {
        title: String,
    },
    /// In a list: the peer, title or last message is temporarily unreachable.
    Unavailable,
    /// Like `unavailable`, but the numbers are unknown too: the caller's last send may have raised them.
    Unresolved,
}

/// A conversation as the caller sees it.
#[derive(Serialize, ToSchema)]
pub(crate) struct Conversation {
    conversation_id: ConversationId,
    #[serde(flatten)]
    kind: ConversationKind,
    #[schema(required)]
    last_message: Option<Message>,
    /// The highest sequence number that the caller can read, or 0. The three numbers are null if,
    /// and only if, `kind` is `unresolved`.
    #[schema(required)]
    last_sequence: Option<u64>,
    /// The caller's read position, which is the same on all devices.
    #[schema(required)]
    read_sequence: Option<u64>,
    /// The number of others' messages after the read position that are not deleted.
    #[schema(required)]
    unread_count: Option<u64>,
    /// Absent in lists.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    members: Option<Vec<Member>>,
}

impl From<api::Conversation> for Conversation {
    fn from(conversation: api::Conversation) -> Self {
        let is_resolved = conversation.kind != api::ConversationKind::Unresolved;
        Self {
            conversation_id: ConversationId(conversation.conversation_id),
            kind: match conversation.kind {
                api::ConversationKind::Direct { peer } => {
                    ConversationKind::Direct { peer: peer.into() }
                }
                api::ConversationKind::Group { title } => ConversationKind::Group { title },
                api::ConversationKind::Unavailable => ConversationKind::Unavailable,
                api::ConversationKind::Unresolved => ConversationKind::Unresolved,
            },
            last_message: conversation.last_message.map(Message::from),
            last_sequence: is_resolved.then_some(conversation.last_sequence),
            read_sequence: is_resolved.then_some(conversation.read_sequence),
            unread_count: is_resolved.then_some(conversation.unread_count),
            members: conversation.members.map(convert_items),
        }
    }
}

#[derive(Serialize, ToSchema)]
#[serde(tag = "kind", rename_all = "snake_case")]
enum MessageKind {
    Text,
    Deleted,
    MemberAdded { account_id: AccountId, role: Role },
    MemberRemoved { account_id: AccountId },
    RoleChanged { account_id: AccountId, role: Role },
    TitleChanged { title: String },
}

/// One numbered record of a conversation.
#[derive(Serialize, ToSchema)]
pub(crate) struct Message {
    conversation_id: ConversationId,
    /// The position in the conversation's total order: 1, 2, 3 and so on.
    sequence: u64,
    #[serde(flatten)]
    kind: MessageKind,
    sender_id: AccountId,
    /// Byte for byte as it was sent. Null unless `kind` is `text`.
    #[schema(required)]
    text: Option<String>,
    created_at: Time,
    /// Only the sender sees it.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    idempotency_key: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    receipt: Option<Receipt>,
}

impl From<api::Message> for Message {
    fn from(message: api::Message) -> Self {
        let (kind, text) = split_content(message.content);
        Self {
            conversation_id: ConversationId(message.conversation_id),
            sequence: message.sequence,
            kind,
            sender_id: AccountId(message.sender_id),
            text,
            created_at: Time(message.created_at),
            idempotency_key: message.idempotency_key.map(|key| key.to_string()),
            receipt: None,
        }
    }
}

impl From<Acknowledged<api::Message>> for Message {
    fn from(message: Acknowledged<api::Message>) -> Self {
        Self { receipt: message.receipt.map(Receipt::from), ..message.value.into() }
    }
}

fn split_content(content: api::MessageContent) -> (MessageKind, Option<String>) {
    use api::MessageContent as Content;
    let kind = match content {
        Content::Text(text) => return (MessageKind::Text, Some(text)),
        Content::Deleted => MessageKind::Deleted,
        Content::MemberAdded { account, role } => {
            MessageKind::MemberAdded { account_id: AccountId(account), role: role.into() }
        }
        Content::MemberRemoved { account } => {
            MessageKind::MemberRemoved { account_id: AccountId(account) }
        }
        Content::RoleChanged { account, role } => {
            MessageKind::RoleChanged { account_id: AccountId(account), role: role.into() }
        }
        Content::TitleChanged(title) => MessageKind::TitleChanged { title },
    };
    (kind, None)
}

/// The data of a `read` event: the caller's read position rose, on any device.
#[derive(Serialize, ToSchema)]
pub(crate) struct ReadEvent {
    pub(crate) conversation_id: ConversationId,
    pub(crate) sequence: u64,
}

/// The data of a `conversation` event: the caller joined a conversation, or a message was deleted.
#[derive(Serialize, ToSchema)]
pub(crate) struct ConversationEvent {
    pub(crate) conversation_id: ConversationId,
    #[schema(required)]
    pub(crate) deleted_sequence: Option<u64>,
}
