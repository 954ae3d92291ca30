//! The commands that change conversations and inboxes. Each may be applied twice, or late.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use zimra_protocol::api::Role;
use zimra_protocol::{AccountKey, ConversationKey, Timestamp};

use super::{
    AppendAnnotation, CheckRows, ConfirmAdditions, ConfirmMember, CreateUnconfirmedGroup,
    EraseAnnotation, EraseWithEdits, ExcludeBySender, ExcludeWithheld, IntentId, LatePreview,
    LogRequestEvents, MergeOwnMessages, NamesUpdate, Preview, RefuseConversation, RequireAdmin,
    SendIntent, SetContactPolicy, SetPositions, SetReadSharing, StreamPass, StreamPassV1,
    UpdateRow, View,
};
use crate::accounts::WriteFingerprint;
use crate::define_requests;
use crate::streams::{Append, AppendOutcome};

/// Appends a message, in the conversation's home cell.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AppendMessage(pub Append);

/// Refuses a new message as `Blocked`, for blocks that only its sender's cell knows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RefuseMessage(pub Append);

/// Replaces a message with a tombstone, in the conversation's home cell. The proposer checks the
/// sender, because the record may be archived.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EraseMessage {
    /// The conversation.
    pub conversation: ConversationKey,
    /// The message.
    pub sequence: u64,
    /// The holder's time.
    pub now: Timestamp,
}

/// [`EraseMessage`] as versions up to 0.2.0 logged and applied it. Only replay uses it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EraseMessageV1(pub EraseMessage);

/// Changes nothing, and is refused unless an account may read a record of the cell.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RequireMessage {
    /// The conversation.
    pub conversation: ConversationKey,
    /// The account.
    pub reader: AccountKey,
    /// The record.
    pub sequence: u64,
}

/// Adds a direct conversation to the inboxes of both members, starting in the caller's home cell.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OpenDirect {
    /// The caller.
    pub index: u32,
    /// The other member.
    pub peer: AccountKey,
    /// The holder's time.
    pub now: Timestamp,
}

/// Creates a group in its creator's home cell, and returns its key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CreateGroup {
    /// The creator, who becomes the admin.
    pub index: u32,
    /// The other members.
    pub members: Vec<AccountKey>,
    /// The title, which may be empty.
    pub title: String,
    /// Identifies a repeat, at any age.
    pub write: WriteFingerprint,
    /// The holder's time.
    pub now: Timestamp,
}

/// A change that a member requests of a group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum GroupChange {
    /// Adds the account, or gives a member the role if there is one.
    AddMember(AccountKey, Option<Role>),
    /// Removes the account.
    RemoveMember(AccountKey),
    /// Replaces the title.
    SetTitle(String),
    /// [`Self::AddMember`] for a suspended or deleted account, which gains no membership or role.
    AddHiddenMember(AccountKey, Option<Role>),
    /// Replaces the invitation with one that has this nonce, or revokes it.
    SetInvite(Option<u32>),
    /// Adds the actor, by the invitation with this nonce.
    Join(u32),
    /// [`Self::AddMember`] for an account whose cell has not answered, and confirms the change later.
    AddUnconfirmedMember(AccountKey, Option<Role>),
}

/// Changes a group, in its home cell.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangeGroup {
    /// The group.
    pub conversation: ConversationKey,
    /// The account that requests the change.
    pub actor: AccountKey,
    /// The change.
    pub change: GroupChange,
    /// Whether the actor's home cell knows of a block between the actor and the account to add, or for
    /// a title with every other member. That account's setting sets it too.
    pub is_blocked: bool,
    /// Identifies a repeat.
    pub write: Option<WriteFingerprint>,
    /// The time of the request.
    pub now: Timestamp,
}

/// Makes the earliest member that is not suspended an admin, if all admins of the group are suspended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PromoteMember {
    /// The group.
    pub conversation: ConversationKey,
    /// The holder's time.
    pub now: Timestamp,
}

/// Commits what an account is about to learn from a conversation in another cell.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MergeView {
    /// The account.
    pub index: u32,
    /// The conversation.
    pub conversation: ConversationKey,
    /// What the conversation's home cell reported.
    pub view: View,
    /// Whether the account sent the last record of `view`.
    pub is_sender: bool,
    /// The holder's time.
    pub now: Timestamp,
}

/// A [`MergeView`] that also names records which do not count as unread.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MergePage {
    /// The view.
    pub merge: MergeView,
    /// Deleted messages and changes to the group, within the view.
    pub excluded_sequences: Vec<u64>,
}

/// The [`MergeView`] of a send, with the preview that the sender's notice would bring.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MergeSend {
    /// The view.
    pub merge: MergeView,
    /// The end of the conversation.
    pub preview: Preview,
}

/// Stores a preview that a list had to fetch, or removes one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetPreview {
    /// The conversation.
    pub conversation: ConversationKey,
    /// `None` if a forced recovery has lost the stored one's record.
    pub preview: Option<Preview>,
}

/// Stores those of the previews that are still current.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StorePreviews(pub Vec<LatePreview>);

/// Commits the names that an account is about to learn from other cells.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MergeNames(pub Vec<NamesUpdate>);

/// Raises an account's read position, in its home cell.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MarkRead {
    /// The account.
    pub index: u32,
    /// The conversation.
    pub conversation: ConversationKey,
    /// The new read position.
    pub sequence: u64,
    /// Detects a reused key.
    pub write: Option<WriteFingerprint>,
}

/// Stops an account's messages from raising its read position in one conversation by themselves. They
/// then count as read, and the handler of each send raises the position as far as its request asks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DetachReadPosition {
    /// The account.
    pub index: u32,
    /// The conversation, whose row need not exist yet.
    pub conversation: ConversationKey,
}

/// Records in a sender's home cell that a message is on its way to another cell. Versions up to 0.4.0
/// logged it, and only replay uses it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OpenIntent {
    /// The execution of the send.
    pub id: IntentId,
    /// The message.
    pub intent: SendIntent,
}

/// Removes an intent, and updates the sender's inbox in the same step.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CloseIntent {
    /// The intent, which need not be open.
    pub id: IntentId,
    /// The update, if the message is known to be stored.
    pub merge: Option<MergeView>,
}

/// Closes an intent whose row a list may have shown as unresolved, so that `since` delivers the row again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ResolveIntent(pub CloseIntent);

/// Corrects the unread count of a row that may lack exclusions, for some of its records.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Recount {
    /// The account.
    pub index: u32,
    /// The conversation.
    pub conversation: ConversationKey,
    /// The first of the numbers that the row has yet to recount.
    pub sequences: Range<u64>,
    /// Those of `sequences` that are others' live messages, in ascending order.
    pub live_sequences: Vec<u64>,
}

/// Makes `since` deliver rows again after their [`Recount`], because a list shows them without numbers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeferRecounts {
    /// The account.
    pub index: u32,
    /// The conversations of the rows.
    pub conversations: Vec<ConversationKey>,
}

/// Stores the pass of an event stream, and returns its number.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StorePassV2 {
    /// The account.
    pub index: u32,
    /// The pass.
    pub pass: StreamPass,
}

/// [`StorePassV2`] as version 0.5.0 logged it. Only replay uses it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StorePass {
    /// The account.
    pub index: u32,
    /// The pass.
    pub pass: StreamPassV1,
}

/// Changes nothing. It is applied after the commands that its proposer has queued before it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Barrier;

/// Moves the oldest entries of an account's change log to a stream, if the log is full. Versions up
/// to 0.4.0 logged it, and only replay uses it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ArchiveChanges {
    /// The account.
    pub index: u32,
    /// The holder's time.
    pub now: Timestamp,
}

define_requests! {
    Messaging: Command -> Outcome {
        AppendMessage -> AppendOutcome,
        EraseMessageV1 -> (),
        OpenDirect -> (),
        CreateGroup -> ConversationKey,
        ChangeGroup -> (),
        MergeView -> (),
        MarkRead -> (),
        OpenIntent -> (),
        CloseIntent -> (),
        Barrier -> (),
        ArchiveChanges -> (),
        EraseMessage -> (),
        RequireMessage -> (),
        MergePage -> (),
        SetPreview -> (),
        StorePreviews -> (),
        ResolveIntent -> (),
        Recount -> (),
        MergeNames -> (),
        DeferRecounts -> (),
        StorePass -> u64,
        RefuseMessage -> AppendOutcome,
        PromoteMember -> (),
        StorePassV2 -> u64,
        DetachReadPosition -> (),
        MergeSend -> (),
        AppendAnnotation -> AppendOutcome,
        EraseWithEdits -> (),
        SetPositions -> (),
        SetReadSharing -> (),
        UpdateRow -> (),
        SetContactPolicy -> (),
        RefuseConversation -> (),
        RequireAdmin -> (),
        CreateUnconfirmedGroup -> ConversationKey,
        ConfirmMember -> (),
        ExcludeWithheld -> (),
        MergeOwnMessages -> (),
        ConfirmAdditions -> (),
        CheckRows -> (),
        LogRequestEvents -> (),
        ExcludeBySender -> (),
        EraseAnnotation -> (),
    }
}
