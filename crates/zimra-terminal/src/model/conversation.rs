//! Conversations, messages and events.

use std::time::SystemTime;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use zimra_client::{Acknowledged, api};

use super::{Account, AccountId, Attachment, ConversationId, Receipt, Time, convert_items};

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

/// In a list, `unavailable` says that the peer, title or last message is temporarily unreachable.
/// `unresolved` says that the numbers are unknown too: the caller's last send may have raised them.
#[derive(Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum ConversationKind {
    Direct,
    Group,
    Unavailable,
    Unresolved,
}

/// A `request` is from an account that the caller does not follow, until the caller accepts it, reads it
/// or sends to it. A conversation is `hidden` from the caller's choice until its next record, and a
/// request while the caller blocks the account that started it.
#[derive(Clone, Copy, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub(crate) enum ConversationState {
    Active,
    Request,
    Hidden,
}

impl From<api::ConversationState> for ConversationState {
    fn from(state: api::ConversationState) -> Self {
        match state {
            api::ConversationState::Active => Self::Active,
            api::ConversationState::Request => Self::Request,
            api::ConversationState::Hidden => Self::Hidden,
        }
    }
}

impl From<ConversationState> for api::ConversationState {
    fn from(state: ConversationState) -> Self {
        match state {
            ConversationState::Active => Self::Active,
            ConversationState::Request => Self::Request,
            ConversationState::Hidden => Self::Hidden,
        }
    }
}

/// A conversation as the caller sees it.
#[derive(Serialize, ToSchema)]
pub(crate) struct Conversation {
    conversation_id: ConversationId,
    kind: ConversationKind,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    peer: Option<Account>,
    /// Present if `kind` is `group`, as `peer` is if `kind` is `direct`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    title: Option<String>,
    /// The last record that is no edit or reaction.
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
    /// The last record that a device of the peer has received, or 0. Present if `kind` is `direct`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    peer_delivered_sequence: Option<u64>,
    /// The last record that the peer has read and shared, or 0. Present if `kind` is `direct`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    peer_read_sequence: Option<u64>,
    state: ConversationState,
    /// Present while the conversation is muted.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    muted_until: Option<Time>,
    /// Absent in lists.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    members: Option<Vec<Member>>,
}

impl Conversation {
    /// Returns the sender of the last message, if this is a group.
    pub(crate) fn get_group_sender(&self) -> Option<zimra_client::AccountId> {
        self.title.as_ref().and(self.last_message.as_ref()).map(|message| message.sender_id.0)
    }

    /// Adds the names of that sender, if it is among `accounts`.
    pub(crate) fn add_group_sender(&mut self, accounts: &[api::AccountSummary]) {
        let sender = accounts.iter().find(|it| Some(it.account_id) == self.get_group_sender());
        if let Some(message) = &mut self.last_message {
            message.sender = sender.map(|it| Box::new(it.clone().into()));
        }
    }
}

impl From<api::Conversation> for Conversation {
    fn from(conversation: api::Conversation) -> Self {
        let is_resolved = conversation.kind != api::ConversationKind::Unresolved;
        let (kind, peer, title) = match conversation.kind {
            api::ConversationKind::Direct { peer } => {
                (ConversationKind::Direct, Some(peer.into()), None)
            }
            api::ConversationKind::Group { title } => (ConversationKind::Group, None, Some(title)),
            api::ConversationKind::Unavailable => (ConversationKind::Unavailable, None, None),
            api::ConversationKind::Unresolved => (ConversationKind::Unresolved, None, None),
        };
        let positions = peer.as_ref().map(|_| conversation.peer_positions);
        Self {
            conversation_id: ConversationId(conversation.conversation_id),
            kind,
            peer,
            title,
            last_message: conversation.last_message.map(Message::from),
            last_sequence: is_resolved.then_some(conversation.last_sequence),
            read_sequence: is_resolved.then_some(conversation.read_sequence),
            unread_count: is_resolved.then_some(conversation.unread_count),
            peer_delivered_sequence: positions.map(|it| it.delivered_sequence),
            peer_read_sequence: positions.map(|it| it.read_sequence),
            state: conversation.status.state.into(),
            muted_until: conversation.status.find_mute_end(SystemTime::now().into()).map(Time),
            members: conversation.members.map(convert_items),
        }
    }
}

#[derive(Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum MessageKind {
    Text,
    Deleted,
    MemberAdded,
    MemberRemoved,
    RoleChanged,
    TitleChanged,
    Edit,
    Reaction,
    DeletedAnnotation,
}

/// The latest edit of a message.
#[derive(Serialize, ToSchema)]
struct Edit {
    /// The record of the edit.
    sequence: u64,
    /// The current text of the message.
    text: String,
    created_at: Time,
}

impl From<api::Edit> for Edit {
    fn from(api::Edit { sequence, text, created_at }: api::Edit) -> Self {
        Self { sequence, text, created_at: Time(created_at) }
    }
}

/// An account's current reaction to a message.
#[derive(Serialize, ToSchema)]
struct Reaction {
    /// The record of the reaction.
    sequence: u64,
    account_id: AccountId,
    emoji: String,
}

impl From<api::Reaction> for Reaction {
    fn from(api::Reaction { sequence, account_id, emoji }: api::Reaction) -> Self {
        Self { sequence, account_id: AccountId(account_id), emoji }
    }
}

/// One numbered record of a conversation. A change of membership has the member's `account_id` and,
/// unless it is a removal, `role`. A change of the title has `title`. An edit or reaction has
/// `target_sequence`, and its tombstone is a `deleted_annotation`.
#[derive(Serialize, ToSchema)]
pub(crate) struct Message {
    conversation_id: ConversationId,
    /// The position in the conversation's total order: 1, 2, 3 and so on.
    sequence: u64,
    kind: MessageKind,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    account_id: Option<AccountId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    role: Option<Role>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    title: Option<String>,
    sender_id: AccountId,
    /// Only with `expand`, in the `last_message` of a group. Absent if the caller cannot see the account.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    sender: Option<Box<Account>>,
    /// Byte for byte as it was sent. Null unless `kind` is `text` or `edit`, and absent only
    /// after `Prefer: return=minimal`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub(crate) text: Option<Option<String>>,
    /// The earlier record that the message quotes.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    reply_to_sequence: Option<u64>,
    /// Absent if there are none.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    attachments: Vec<Attachment>,
    /// The message that an edit or reaction is for.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    target_sequence: Option<u64>,
    /// A reaction without it removes its sender's earlier one.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    emoji: Option<String>,
    /// Only in a page of messages, and in `last_message`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    edit: Option<Edit>,
    /// Only in a page of messages. They are oldest first, and absent if there are none.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    reactions: Option<Vec<Reaction>>,
    created_at: Time,
    /// True in a group during a block between the caller and the sender, and otherwise absent. The `text` or `title` is
    /// then empty, and there is no `emoji`, `edit` or `attachments`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    withheld: Option<bool>,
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
        use api::MessageContent as Content;
        let (kind, account_id, role) = match message.content {
            Content::Text(_) => (MessageKind::Text, None, None),
            Content::Deleted => (MessageKind::Deleted, None, None),
            Content::MemberAdded { account, role } => {
                (MessageKind::MemberAdded, Some(account), Some(role))
            }
            Content::MemberRemoved { account } => (MessageKind::MemberRemoved, Some(account), None),
            Content::RoleChanged { account, role } => {
                (MessageKind::RoleChanged, Some(account), Some(role))
            }
            Content::TitleChanged(_) => (MessageKind::TitleChanged, None, None),
            Content::Edit { .. } => (MessageKind::Edit, None, None),
            Content::Reaction { .. } => (MessageKind::Reaction, None, None),
            Content::DeletedAnnotation => (MessageKind::DeletedAnnotation, None, None),
        };
        let target_sequence = message.content.get_target();
        let (text, title, emoji) = match message.content {
            Content::Text(text) | Content::Edit { text, .. } => (Some(text), None, None),
            Content::TitleChanged(title) => (None, Some(title), None),
            Content::Reaction { emoji, .. } => (None, None, emoji),
            _ => (None, None, None),
        };
        let details = message.details.map(|it| *it).unwrap_or_default();
        Self {
            conversation_id: ConversationId(message.conversation_id),
            sequence: message.sequence,
            kind,
            account_id: account_id.map(AccountId),
            role: role.map(Role::from),
            title,
            sender: None,
            sender_id: AccountId(message.sender_id),
            text: Some(text),
            reply_to_sequence: details.reply_to_sequence,
            attachments: convert_items(details.attachments),
            target_sequence,
            emoji,
            edit: details.edit.map(Edit::from),
            reactions: Some(details.reactions).filter(|it| !it.is_empty()).map(convert_items),
            created_at: Time(message.created_at),
            withheld: details.is_withheld.then_some(true),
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

/// The data of a `peer_position` event: the other member has received or read more of a direct conversation.
#[derive(Serialize, ToSchema)]
pub(crate) struct PeerPositionEvent {
    pub(crate) conversation_id: ConversationId,
    pub(crate) delivered_sequence: u64,
    pub(crate) read_sequence: u64,
}

/// The data of a `settings` event: the caller accepted, hid, muted or unmuted a conversation, on any device.
#[derive(Serialize, ToSchema)]
pub(crate) struct SettingsEvent {
    pub(crate) conversation_id: ConversationId,
}

/// The data of a `gap` event: `backlog_limit` has omitted the records between `after` and `before`.
#[derive(Serialize, ToSchema)]
pub(crate) struct GapEvent {
    pub(crate) conversation_id: ConversationId,
    pub(crate) after: u64,
    pub(crate) before: u64,
}

#[cfg(test)]
mod tests {
    use serde_json::Value;

    use super::*;

    fn create_unresolved_conversation() -> api::Conversation {
        api::Conversation {
            conversation_id: zimra_protocol::ConversationId([0; 16]),
            kind: api::ConversationKind::Unresolved,
            last_message: None,
            last_sequence: 0,
            read_sequence: 0,
            unread_count: 0,
            peer_positions: api::PeerPositions::default(),
            status: api::RowStatus::default(),
            members: None,
        }
    }

    #[test]
    fn mute_is_present_only_until_its_end() {
        for (end, is_present) in [(1, false), (u64::MAX, true)] {
            let mut conversation = create_unresolved_conversation();
            conversation.status.muted_until = Some(zimra_protocol::Timestamp(end));
            assert_eq!(Conversation::from(conversation).muted_until.is_some(), is_present);
        }
    }

    #[test]
    fn unresolved_conversation_has_null_numbers() {
        let conversation = create_unresolved_conversation();
        let json = serde_json::to_value(Conversation::from(conversation)).unwrap();
        assert_eq!(json["kind"], "unresolved");
        for name in ["last_sequence", "read_sequence", "unread_count"] {
            assert_eq!(json.get(name), Some(&Value::Null), "{name}");
        }
    }
}
