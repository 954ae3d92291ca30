//! Conversations, messages and live events.

use serde::{Deserialize, Serialize};

use super::content::declare_writes;
use super::{AccountSummary, Attachment, SyncPosition};
use crate::hash::AddedField;
use crate::{
    AccountId, ConversationId, Cursor, IdempotencyKey, InviteToken, MediaId, Timestamp, codec,
};

/// A request about conversations.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum ConversationRequest {
    /// Appends a message. Returns the `Message`.
    SendMessage { conversation_id: ConversationId, text: String, options: Option<Box<SendOptions>> },
    /// Returns a page of `Messages`.
    ListMessages { conversation_id: ConversationId, range: MessageRange, limit: u32 },
    /// Opens the direct conversation with one other member; a title or several members make a new
    /// group. Returns the `Conversation`.
    CreateConversation { member_ids: Vec<AccountId>, title: Option<String> },
    /// Returns a page of the caller's `Conversations`, without members. If a row would be
    /// [`ConversationKind::Unresolved`], the request fails unless `allow_unresolved` is set.
    ListConversations { position: SyncPosition, limit: u32, allow_unresolved: bool },
    /// Returns a `Conversation` with its members.
    GetConversation { conversation_id: ConversationId },
    /// Changes a group's title. Returns the `Conversation`.
    SetTitle { conversation_id: ConversationId, title: String },
    /// Replaces one of the caller's messages, or as a group's admin any, with a tombstone.
    /// Returns `Done`.
    DeleteMessage { conversation_id: ConversationId, sequence: u64 },
    /// Raises the caller's read position. Returns `Done`.
    MarkRead { conversation_id: ConversationId, sequence: u64 },
    /// Adds a member to a group, or changes a member's role if one is given. Returns `Done`.
    AddMember { conversation_id: ConversationId, account_id: AccountId, role: Option<Role> },
    /// Removes a member from a group. Returns `Done`.
    RemoveMember { conversation_id: ConversationId, account_id: AccountId },
    /// Appends a new text for one of the caller's messages. Returns the `Message` of the edit.
    EditMessage { conversation_id: ConversationId, sequence: u64, text: String },
    /// Appends the caller's reaction to a message, or its removal. Returns the `Message` of that record.
    SetReaction { conversation_id: ConversationId, sequence: u64, emoji: Option<String> },
    /// Raises the caller's positions in several conversations, and shares them with the peers of direct
    /// ones. Returns `Done`.
    SetPositions { items: Vec<PositionUpdate> },
    /// Like `ListConversations`, for the rows in `state`. A page by `since` has rows of every state.
    ListConversationsInState {
        state: ConversationState,
        position: SyncPosition,
        limit: u32,
        allow_unresolved: bool,
    },
    /// Changes the given settings of the caller's row. A time in the past unmutes it. Returns `Done`.
    UpdateRow {
        conversation_id: ConversationId,
        is_hidden: Option<bool>,
        muted_until: Option<Timestamp>,
    },
    /// Replaces a group's invitation, as an admin. Returns the `InviteToken`.
    CreateInvite { conversation_id: ConversationId },
    /// Ends a group's invitation, as an admin. Returns `Done`.
    RevokeInvite { conversation_id: ConversationId },
    /// Returns the `Invite` that a token names.
    GetInvite { token: InviteToken },
    /// Joins the group of an invitation. Returns the `Conversation`.
    AcceptInvite { token: InviteToken },
}

declare_writes! {
    ConversationRequest {
        reads: GetInvite, ListMessages, ListConversations, ListConversationsInState, GetConversation;
        CreateInvite { conversation_id } => ("invite", conversation_id),
        RevokeInvite { conversation_id } => ("revoke_invite", conversation_id),
        AcceptInvite { token } => ("accept_invite", token),
        SendMessage { conversation_id, text, options } => (
            [2_u8, 0],
            conversation_id,
            text,
            AddedField("reply_to_sequence", options.as_ref().and_then(|it| it.reply_to_sequence)),
            AddedField("attachments", options.as_ref().map(|it| &it.attachments).filter(|it| !it.is_empty())),
        ),
        CreateConversation { member_ids, title } => ([2_u8, 2], member_ids, title),
        SetTitle { conversation_id, title } => ([2_u8, 5], conversation_id, title),
        DeleteMessage { conversation_id, sequence } => ([2_u8, 6], conversation_id, sequence),
        MarkRead { conversation_id, sequence } => ([2_u8, 7], conversation_id, sequence),
        AddMember { conversation_id, account_id, role } =>
            ([2_u8, 8], conversation_id, account_id, role),
        RemoveMember { conversation_id, account_id } => ([2_u8, 9], conversation_id, account_id),
        EditMessage { conversation_id, sequence, text } =>
            ("edit", conversation_id, sequence, text),
        SetReaction { conversation_id, sequence, emoji } =>
            ("reaction", conversation_id, sequence, emoji),
        SetPositions { items } => ("positions", items),
        UpdateRow { conversation_id, is_hidden, muted_until } =>
            ("row", conversation_id, is_hidden, muted_until),
    }
}

/// The optional fields of a send.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SendOptions {
    /// The earlier record of the conversation that the message quotes.
    pub reply_to_sequence: Option<u64>,
    /// The last record that the sender has read. The send then raises the read position only that
    /// far, and otherwise to the new message.
    pub read_sequence: Option<u64>,
    /// Files that the sender has uploaded for messages. With any, the text may be empty.
    pub attachments: Vec<Attachment<MediaId>>,
}

impl SendOptions {
    /// Returns the `options` of a request, which are `None` if no field is set.
    pub fn into_field(self) -> Option<Box<Self>> {
        (self != Self::default()).then(|| Box::new(self))
    }
}

/// How far an account has received and read one conversation. A lower value than before changes nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PositionUpdate<Conversation = ConversationId> {
    /// The conversation.
    pub conversation_id: Conversation,
    /// The last record that a device has received, or 0.
    pub delivered_sequence: u64,
    /// The last record that the account has read, or 0. It counts as delivered too.
    pub read_sequence: u64,
}

/// The positions that the other member of a direct conversation has shared. Both only rise.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerPositions {
    /// The last record that one of the peer's devices has received, or 0.
    pub delivered_sequence: u64,
    /// The last record that the peer has read, or 0.
    pub read_sequence: u64,
}

/// Which messages a page holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MessageRange {
    /// The last messages.
    Newest,
    /// The messages that directly follow a sequence number.
    After(u64),
    /// The messages that directly precede a sequence number.
    Before(u64),
}

/// A member's permissions in a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// Reads, sends and leaves.
    Member,
    /// Also adds and removes members, and changes the title.
    Admin,
}

/// A current member of a conversation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// The member's id and names.
    pub account: AccountSummary,
    /// The member's role.
    pub role: Role,
}

/// What a conversation is called.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum ConversationKind {
    /// A conversation with one other account.
    Direct { peer: AccountSummary },
    /// A group, whose title may be empty.
    Group { title: String },
    /// In a list, a conversation whose peer, title or last message is temporarily unreachable. Its
    /// numbers are current.
    Unavailable,
    /// Like `Unavailable`, but the member's last send may have raised the numbers, and only the
    /// unreachable cell knows. The numbers are therefore unknown, and their fields are 0.
    Unresolved,
}

/// Where a conversation is in one member's list.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ConversationState {
    /// The member has started or accepted it, or follows the account that started it.
    #[default]
    Active,
    /// Another account has started it, and the member has not sent to it, read it or accepted it.
    Request,
    /// The member has hidden it since its last record, or it is the request of a blocked account.
    Hidden,
}

/// What one member has chosen for a conversation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowStatus {
    /// The list that has the row.
    pub state: ConversationState,
    /// Until this time, which may have passed, the conversation causes no push.
    pub muted_until: Option<Timestamp>,
}

impl RowStatus {
    /// Returns `muted_until` if the conversation is still muted at `now`.
    pub fn find_mute_end(self, now: Timestamp) -> Option<Timestamp> {
        self.muted_until.filter(|&end| end > now)
    }
}

/// A conversation as one member sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Conversation {
    /// The conversation.
    pub conversation_id: ConversationId,
    /// The peer or title.
    pub kind: ConversationKind,
    /// The last record up to `last_sequence` that is no edit or reaction.
    pub last_message: Option<Message>,
    /// The highest sequence number that the member can read, or 0.
    pub last_sequence: u64,
    /// The member's read position.
    pub read_sequence: u64,
    /// The number of others' messages after the read position that are not deleted.
    pub unread_count: u64,
    /// They are 0 in a group.
    pub peer_positions: PeerPositions,
    /// Whether it is a request, hidden or muted.
    pub status: RowStatus,
    /// The members. Lists omit them.
    pub members: Option<Vec<Member>>,
}

/// One numbered record of a conversation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Message {
    /// The conversation.
    pub conversation_id: ConversationId,
    /// The position in the conversation's total order: 1, 2, 3 and so on.
    pub sequence: u64,
    /// The account that sent the message or made the change.
    pub sender_id: AccountId,
    /// The text or change.
    pub content: MessageContent,
    /// The time at which the conversation's cell accepted the message.
    pub created_at: Timestamp,
    /// The key of the send. Only its sender sees it.
    pub idempotency_key: Option<IdempotencyKey>,
    /// What a message has besides its text, if anything.
    pub details: Option<Box<MessageDetails>>,
}

/// The optional parts of a message.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MessageDetails {
    /// The files of the message.
    pub attachments: Vec<Attachment>,
    /// The latest edit. Only a page of messages and a conversation's `last_message` have it.
    pub edit: Option<Edit>,
    /// The latest reaction of each account, oldest first. Only a page of messages has them.
    pub reactions: Vec<Reaction>,
    /// The earlier record of the conversation that the message quotes.
    pub reply_to_sequence: Option<u64>,
    /// Whether the record lacks its text, emoji, edit and files, because of a block between its reader and sender.
    pub is_withheld: bool,
}

/// The current text of an edited message.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Edit {
    /// The record of the edit.
    pub sequence: u64,
    /// The new text.
    pub text: String,
    /// The time of the edit.
    pub created_at: Timestamp,
}

/// An account's current reaction to a message.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reaction {
    /// The record of the reaction.
    pub sequence: u64,
    /// The account that reacted.
    pub account_id: AccountId,
    /// The emoji.
    pub emoji: String,
}

impl Message {
    /// Returns whether a block between the reader and the sender has emptied the record.
    pub fn is_withheld(&self) -> bool {
        self.details.as_ref().is_some_and(|it| it.is_withheld)
    }

    /// Updates the details with `annotation`, if that is an edit of this message or a reaction to it.
    /// Annotations must be applied in the order of their numbers.
    pub fn apply_annotation(&mut self, annotation: &Self) {
        let Self { sequence, sender_id: account_id, created_at, ref content, .. } = *annotation;
        if content.get_target() != Some(self.sequence)
            || !matches!(self.content, MessageContent::Text(_))
        {
            return;
        }
        let details = self.details.get_or_insert_default();
        match content.clone() {
            MessageContent::Edit { text, .. } if !annotation.is_withheld() => {
                details.edit = Some(Edit { sequence, text, created_at })
            }
            MessageContent::Reaction { emoji, .. } => {
                details.reactions.retain(|it| it.account_id != account_id);
                details.reactions.extend(emoji.map(|emoji| Reaction {
                    sequence,
                    account_id,
                    emoji,
                }));
            }
            _ => {}
        }
        self.details.take_if(|it| **it == MessageDetails::default());
    }
}

/// The content of a record. Satellites store it with account keys in place of ids.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum MessageContent<Account = AccountId> {
    /// Text, byte for byte as it was sent.
    Text(String),
    /// The tombstone of a deleted message.
    Deleted,
    /// An account joined the group.
    MemberAdded { account: Account, role: Role },
    /// An account left the group or was removed.
    MemberRemoved { account: Account },
    /// A member's role changed.
    RoleChanged { account: Account, role: Role },
    /// The group's title changed.
    TitleChanged(String),
    /// A new text for the sender's message `target_sequence`.
    Edit { target_sequence: u64, text: String },
    /// It replaces the sender's reaction to the message `target_sequence`, or without `emoji` removes it.
    Reaction { target_sequence: u64, emoji: Option<String> },
    /// The tombstone of an edit or reaction.
    DeletedAnnotation,
}

impl<Account> MessageContent<Account> {
    /// Returns the message to which an edit or reaction refers.
    pub fn get_target(&self) -> Option<u64> {
        match *self {
            Self::Edit { target_sequence, .. } | Self::Reaction { target_sequence, .. } => {
                Some(target_sequence)
            }
            _ => None,
        }
    }
}

/// One event of an account's stream.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    /// The cursor that resumes the stream after this event.
    pub cursor: Cursor,
    /// What happened.
    pub body: EventBody,
}

impl Event {
    /// What an event occupies in memory besides its texts, on any platform.
    const OVERHEAD_BYTES: usize = 160;

    /// Returns the bytes that the event takes of a stream's credit, batches and frames.
    pub fn measure_size(&self) -> usize {
        const { assert!(size_of::<Self>() <= Self::OVERHEAD_BYTES) };
        Self::OVERHEAD_BYTES + codec::measure_size(&self.body)
    }

    /// Returns the sum of the [sizes](Self::measure_size) of `events`.
    pub fn measure_total_size(events: &[Self]) -> usize {
        events.iter().map(Self::measure_size).sum()
    }
}

/// What an invitation shows of its group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Invite {
    /// The title, which may be empty.
    pub title: String,
    /// The number of members.
    pub member_count: u32,
}

/// What an event reports.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum EventBody {
    /// The next record of a conversation.
    Message(Message),
    /// The account's read position rose, on any of its devices. Sending a message also raises it
    /// to that message, which may have no such event.
    Read { conversation_id: ConversationId, sequence: u64 },
    /// The account joined a conversation, or the record `deleted_sequence` was deleted.
    Conversation { conversation_id: ConversationId, deleted_sequence: Option<u64> },
    /// A stream with a backlog limit omits the records between `after` and `before`. A resumed
    /// stream may report some of them again.
    Gap { conversation_id: ConversationId, after: u64, before: u64 },
    /// A stream with a backlog limit has delivered its backlog, and omits nothing from here on.
    CaughtUp,
    /// The other member of a direct conversation has received or read more of it.
    PeerPosition { conversation_id: ConversationId, positions: PeerPositions },
    /// The account has the notification `sequence`.
    Notification { sequence: u64 },
    /// The account has read its notifications up to `sequence`, on any of its devices.
    NotificationsRead { sequence: u64 },
    /// The account has accepted, hidden, muted or unmuted a conversation, on any of its devices.
    Settings { conversation_id: ConversationId },
}

impl EventBody {
    /// Returns the conversation that the event is about, if any.
    pub fn get_conversation_id(&self) -> Option<ConversationId> {
        match *self {
            Self::Message(Message { conversation_id, .. })
            | Self::Read { conversation_id, .. }
            | Self::Conversation { conversation_id, .. }
            | Self::Gap { conversation_id, .. }
            | Self::Settings { conversation_id }
            | Self::PeerPosition { conversation_id, .. } => Some(conversation_id),
            Self::CaughtUp | Self::Notification { .. } | Self::NotificationsRead { .. } => None,
        }
    }
}
