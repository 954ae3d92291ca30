//! Changes to a group's members, roles and title.

use serde::{Deserialize, Serialize};
use zimra_protocol::api::{Response, Role};
use zimra_protocol::{AccountId, ConversationId, Error, ErrorCode};
use zimra_social::messaging::{Admission, ChangeGroup, GroupChange, list_unchecked_recipients};

use super::admission::read_admissions;
use super::conversations::read_conversation;
use super::intents::resolve_own_sends;
use super::invites::{FindInvite, read_invite};
use super::messages::AreAllBlocked;
use super::{Membership, ReportedView, commit_view};
use crate::Service;

use crate::names::normalize_name;
use crate::outbox::check_change_capacity;
use crate::writes::{Caller, KeyScope, WriteId, WriteOperation};

/// Asks a group's home cell to apply a change.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CommitChange {
    command: ChangeGroup,
    pub(crate) id: WriteId,
}

/// A change that a member requests.
pub(super) struct ChangeRequest<'a> {
    pub(super) membership: Membership<'a>,
    change: GroupChange,
}

impl<'a> ChangeRequest<'a> {
    pub(super) fn prepare_change(
        caller: Caller<'a>,
        id: ConversationId,
        change: GroupChange,
    ) -> Result<(Self, WriteId), Error> {
        let membership = Membership::from_caller(caller, id)?;
        if membership.conversation.find_peer(caller.account).is_some() {
            let detail = "the members and title of a direct conversation cannot change";
            return Err(Error::new(ErrorCode::Forbidden, detail));
        }
        let scope = KeyScope::Group(membership.conversation);
        let id = WriteId::in_scope(caller, scope, &caller.account, &change);
        Ok((Self { membership, change }, id))
    }

    pub(super) async fn store_change(self, id: WriteId) -> Result<ReportedView, Error> {
        let Self { membership: Membership { service, caller, conversation }, mut change } = self;
        let mut is_blocked = false;
        if let GroupChange::AddMember(account, role) = change {
            is_blocked = service
                .host
                .read_cell(caller.cell)?
                .publishing
                .is_blocked_between(caller.index, account);
            match read_admissions(service, caller, &[account]).await?.pop().flatten() {
                Some(Admission::Restricted) => is_blocked = true,
                Some(Admission::Hidden | Admission::HiddenAndRestricted) => {
                    change = GroupChange::AddHiddenMember(account, role)
                }
                Some(Admission::Admitted) => {}
                None => change = GroupChange::AddUnconfirmedMember(account, role),
            }
        }
        let (write, now) = (id.get_fingerprint(), service.host.get_time().wall);
        let command = ChangeGroup { conversation, actor: caller, change, is_blocked, write, now };
        service.call_cell(conversation.get_home_cell(), CommitChange { command, id }).await
    }
}

pub(super) struct TitleChange<'a>(ChangeRequest<'a>);

impl<'a> WriteOperation<'a> for TitleChange<'a> {
    type Input = (ConversationId, &'a str);
    type Identity = WriteId;

    fn prepare_write(
        caller: Caller<'a>,
        (id, title): Self::Input,
    ) -> Result<(Self, WriteId), Error> {
        let change = GroupChange::SetTitle(title.trim().to_owned());
        ChangeRequest::prepare_change(caller, id, change).map(|(request, id)| (Self(request), id))
    }

    async fn apply_write(self, _: Caller<'a>, id: WriteId) -> Result<Response, Error> {
        let membership @ Membership { service, caller, conversation } = self.0.membership;
        // Every later step follows the lease. The read commits the view that includes the change.
        resolve_own_sends(service, caller, Some(conversation)).await?;
        self.0.store_change(id).await?;
        read_conversation(membership).await.map_err(Error::into_unknown_outcome)
    }
}

#[derive(Clone, Copy)]
pub(super) enum MemberAction {
    Add(Option<Role>),
    Remove,
}

pub(super) struct MemberChange<'a>(ChangeRequest<'a>);

impl<'a> WriteOperation<'a> for MemberChange<'a> {
    type Input = (ConversationId, AccountId, MemberAction);
    type Identity = WriteId;

    fn prepare_write(
        caller: Caller<'a>,
        (id, account_id, action): Self::Input,
    ) -> Result<(Self, WriteId), Error> {
        let account = caller.service.decrypt_account(account_id)?;
        let change = match action {
            MemberAction::Add(role) => GroupChange::AddMember(account, role),
            MemberAction::Remove => GroupChange::RemoveMember(account),
        };
        ChangeRequest::prepare_change(caller, id, change).map(|(request, id)| (Self(request), id))
    }

    async fn apply_write(self, _: Caller<'a>, id: WriteId) -> Result<Response, Error> {
        let membership = self.0.membership;
        let view = self.0.store_change(id).await?;
        commit_view(membership, &view, Vec::new()).await.map_err(Error::into_unknown_outcome)?;
        Ok(Response::Done)
    }
}

/// Runs on the holder of the group's home cell.
pub(super) async fn commit_change(
    service: &Service,
    call: &CommitChange,
) -> Result<ReportedView, Error> {
    let ChangeGroup { conversation, actor, ref change, mut is_blocked, .. } = call.command;
    let cell = conversation.get_home_cell();
    // An earlier version may have stored this very write.
    if let GroupChange::SetTitle(title) = change
        && call.id.is_repeat(&*service.host.read_cell(cell)?) != Ok(true)
    {
        normalize_name("title", title)?;
    }
    // The call may be older than a block. If that involves an account of this cell, the command sees it.
    let recipients = match *change {
        GroupChange::AddMember(account, _) | GroupChange::AddUnconfirmedMember(account, _)
            if ![actor.cell, account.cell].contains(&cell) =>
        {
            vec![account]
        }
        GroupChange::SetInvite(_) => {
            // The invitation's lifetime starts now.
            service.advance_clock(cell);
            Vec::new()
        }
        GroupChange::Join(nonce) => {
            let invite = read_invite(service, &FindInvite((conversation, nonce), actor))?;
            Vec::from_iter(invite.map(|(inviter, _)| inviter))
        }
        GroupChange::SetTitle(_) => {
            list_unchecked_recipients(&*service.host.read_cell(cell)?, conversation, actor)
        }
        _ => Vec::new(),
    };
    if !is_blocked && !recipients.is_empty() {
        let query = AreAllBlocked { sender: actor, recipients };
        is_blocked = service.call_cell(actor.cell, query).await?;
    }
    check_change_capacity(service, conversation, change)?;
    let now = service.host.get_time().wall;
    let command = ChangeGroup { is_blocked, now, ..call.command.clone() };
    service.propose_write(&call.id, command).await?;
    let state = service.host.read_cell(cell)?;
    ReportedView::from_state(&state, conversation, actor).map_err(Error::into_unknown_outcome)
}
