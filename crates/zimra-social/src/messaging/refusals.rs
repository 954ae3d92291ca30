//! The commands that store a refusal whose cause a handler has found, so that no copy of its write
//! has another result.

use serde::{Deserialize, Serialize};
use zimra_protocol::api::Role;
use zimra_protocol::{AccountKey, ConversationKey, Error, ErrorCode};

use super::locate_group;
use crate::CellState;
use crate::accounts::WriteFingerprint;

/// Refuses a new conversation, for a cause that only a member's cell knows. It changes nothing, and
/// succeeds if another copy has created the conversation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RefuseConversation {
    /// The caller.
    pub index: u32,
    /// The conversation.
    pub target: NewConversation,
    /// The refusal.
    pub code: ErrorCode,
}

/// What a [`RefuseConversation`] is about.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum NewConversation {
    /// The direct conversation with this account.
    Direct(AccountKey),
    /// The group of this write.
    Group(WriteFingerprint),
}

/// Changes nothing, and is refused unless the account is an admin of the group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RequireAdmin(pub ConversationKey, pub AccountKey);

pub(super) fn refuse_conversation(
    state: &CellState,
    command: &RefuseConversation,
) -> Result<(), Error> {
    let caller = AccountKey { cell: state.cell, index: command.index };
    let is_created = match command.target {
        NewConversation::Direct(peer) => state
            .messaging
            .inboxes
            .get_row(caller, ConversationKey::from_pair(caller, peer))
            .is_some(),
        NewConversation::Group(write) => locate_group(state, caller.index, write)?.1,
    };
    is_created.then_some(()).ok_or_else(|| Error::from(command.code).with_field("member_ids"))
}

/// Returns what [`RequireAdmin`] would.
pub fn require_admin(
    state: &CellState,
    &RequireAdmin(group, account): &RequireAdmin,
) -> Result<(), Error> {
    let member =
        state.messaging.conversations.get_group(group).and_then(|it| it.get_member(account));
    let detail = "only its sender or an admin of its group can delete a message";
    member
        .filter(|it| it.role == Role::Admin)
        .map(drop)
        .ok_or_else(|| Error::new(ErrorCode::Forbidden, detail))
}
