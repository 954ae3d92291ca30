//! Invitations to a group by link.

use serde::{Deserialize, Serialize};
use zimra_protocol::api::{Invite, Response};
use zimra_protocol::hash::hash_value;
use zimra_protocol::{AccountKey, ConversationId, ConversationKey, Error, ErrorCode, InviteToken};
use zimra_social::messaging::{
    GroupChange, MarkRead, create_invite_error, find_invite, split_title,
};

use super::conversations::{read_conversation, update_row};
use super::groups::ChangeRequest;
use super::{Membership, commit_view};
use crate::Service;
use crate::validation::require_key;
use crate::writes::{Caller, WriteId, WriteOperation};

/// Asks a group's cell for the inviter and description of an invitation that the account can accept.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindInvite(pub(super) (ConversationKey, u32), pub(super) AccountKey);

pub(super) fn read_invite(
    service: &Service,
    &FindInvite(invite, account): &FindInvite,
) -> Result<Option<(AccountKey, Invite)>, Error> {
    Ok(find_invite(&*service.host.read_cell(invite.0.get_home_cell())?, invite, account))
}

fn decrypt_invite(service: &Service, token: InviteToken) -> Result<(ConversationKey, u32), Error> {
    service.shared.cipher.decrypt_invite(token).ok_or_else(create_invite_error)
}

pub(super) async fn get_invite(
    service: &Service,
    reader: AccountKey,
    token: InviteToken,
) -> Result<Response, Error> {
    let invite = decrypt_invite(service, token)?;
    let found = service.call_cell(invite.0.get_home_cell(), FindInvite(invite, reader)).await?;
    let (inviter, description) = found.ok_or_else(create_invite_error)?;
    // A member's list must not be behind the title, and only the group's cell knows the members.
    update_row(Membership { service, caller: reader, conversation: invite.0 }, u64::MAX).await?;
    let publishing = &service.host.read_cell(reader.cell)?.publishing;
    if publishing.is_blocked_between(reader.index, inviter) {
        return Err(ErrorCode::Blocked.into());
    }
    let (title, sender) = split_title(invite.0, &description.title);
    let is_withheld = sender.is_some_and(|it| publishing.blocks.is_withheld(reader.index, it));
    Ok(Response::Invite(Invite {
        title: if is_withheld { "" } else { title }.into(),
        ..description
    }))
}

/// Holds the nonce of a new invitation.
pub(super) struct InviteChange<'a>(ChangeRequest<'a>, Option<u32>);

impl<'a> WriteOperation<'a> for InviteChange<'a> {
    /// The group, and whether it gets an invitation.
    type Input = (ConversationId, bool);
    type Identity = WriteId;

    fn prepare_write(
        caller: Caller<'a>,
        (id, is_created): Self::Input,
    ) -> Result<(Self, WriteId), Error> {
        // A repeat must return the same token.
        let key = is_created.then(|| require_key(caller.key)).transpose()?;
        let nonce = key.map(|key| u32::from_le_bytes(hash_value(&(caller.account, key))));
        let (request, id) =
            ChangeRequest::prepare_change(caller, id, GroupChange::SetInvite(nonce))?;
        Ok((Self(request, nonce), id))
    }

    async fn apply_write(self, _: Caller<'a>, id: WriteId) -> Result<Response, Error> {
        let Membership { service, conversation, .. } = self.0.membership;
        self.0.store_change(id).await?;
        let token =
            self.1.and_then(|nonce| service.shared.cipher.encrypt_invite(conversation, nonce));
        Ok(token.map_or(Response::Done, Response::InviteToken))
    }
}

pub(super) struct InviteAcceptance<'a>(ChangeRequest<'a>);

impl<'a> WriteOperation<'a> for InviteAcceptance<'a> {
    type Input = InviteToken;
    type Identity = WriteId;

    fn prepare_write(caller: Caller<'a>, token: InviteToken) -> Result<(Self, WriteId), Error> {
        let (group, nonce) = decrypt_invite(caller.service, token)?;
        let id = caller.service.shared.cipher.encrypt_conversation(group);
        let (request, id) = ChangeRequest::prepare_change(caller, id, GroupChange::Join(nonce))?;
        Ok((Self(request), id))
    }

    async fn apply_write(self, _: Caller<'a>, id: WriteId) -> Result<Response, Error> {
        let membership @ Membership { service, caller, conversation } = self.0.membership;
        let view = self.0.store_change(id).await?;
        let reply = async {
            commit_view(membership, &view, Vec::new()).await?;
            // The caller has chosen the group, so its row counts as used.
            let command = MarkRead { index: caller.index, conversation, sequence: 0, write: None };
            service.commit_in_cell(caller.cell, command).await?;
            read_conversation(membership).await
        };
        reply.await.map_err(Error::into_unknown_outcome)
    }
}
