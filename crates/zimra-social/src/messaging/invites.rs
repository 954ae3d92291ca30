//! Invitations by link. A group has at most one, and its token is the group's key and a nonce, encrypted.

use serde::{Deserialize, Serialize};
use zimra_protocol::api::{self, Role};
use zimra_protocol::limits::INVITE_LIFETIME;
use zimra_protocol::{AccountKey, ConversationKey, Error, ErrorCode, Timestamp};

use super::commands::{ChangeGroup, GroupChange};
use super::succession::is_active;
use crate::CellState;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct StoredInvite {
    nonce: u32,
    inviter: AccountKey,
    /// The group's last record at the creation.
    sequence: u64,
    /// On the cell's clock.
    expires_at: Timestamp,
}

/// Returns the error for a token that is unknown, replaced, revoked or expired.
pub fn create_invite_error() -> Error {
    Error::new(ErrorCode::NotFound, "the invitation does not exist or has ended")
}

/// Returns the inviter and the description of the invitation `nonce`, if `account` can accept it. The
/// title has its stored form.
pub fn find_invite(
    state: &CellState,
    (conversation, nonce): (ConversationKey, u32),
    account: AccountKey,
) -> Option<(AccountKey, api::Invite)> {
    let (conversations, invite) =
        (&state.messaging.conversations, state.messaging.invites.get(&conversation)?);
    let group = conversations.get_group(conversation)?;
    let last_span = conversations.get_spans(conversation, account).and_then(|it| it.last());
    // Otherwise a member whom an admin removes would return at once.
    let has_left = last_span.and_then(|it| it.last_sequence).is_some_and(|it| it > invite.sequence);
    let is_valid = invite.nonce == nonce
        && state.clock.get_time() < invite.expires_at
        && group.get_member(invite.inviter)?.role == Role::Admin
        && is_active(state, invite.inviter);
    let (title, member_count) = (group.title.to_string(), group.members.len() as u32);
    (is_valid && !has_left).then_some((invite.inviter, api::Invite { title, member_count }))
}

/// Applies `command`, which is permitted, if it creates or revokes an invitation.
pub(super) fn update_invite(state: &mut CellState, command: &ChangeGroup) {
    let GroupChange::SetInvite(nonce) = command.change else { return };
    let (conversation, invites) = (command.conversation, &mut state.messaging.invites);
    let (inviter, sequence) = (command.actor, state.streams.get_last_sequence(conversation.into()));
    let expires_at = state.clock.get_time() + INVITE_LIFETIME;
    match nonce {
        Some(nonce) => {
            invites.insert(conversation, StoredInvite { nonce, inviter, sequence, expires_at })
        }
        None => invites.remove(&conversation),
    };
}
