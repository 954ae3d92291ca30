//! Changes to a group's members, roles and title.

use serde::{Deserialize, Serialize};
use zimra_protocol::api::Response;
use zimra_protocol::{ConversationKey, Error, ErrorCode, IdempotencyKey};
use zimra_social::accounts::{RefuseWrite, WriteFingerprint};
use zimra_social::messaging::{ChangeGroup, GroupChange, list_unchecked_recipients};
use zimra_social::streams::StreamKey;

use super::conversations::read_conversation;
use super::intents::resolve_own_sends;
use super::messages::AreAllBlocked;
use super::{Membership, ReportedView, commit_view};
use crate::Service;
use crate::names::normalize_name;
use crate::outbox::check_change_capacity;
use crate::results::{KeyScope, WriteRequest, is_accepted};

/// Asks a group's home cell to apply a change.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CommitChange {
    command: ChangeGroup,
    pub(crate) key: Option<IdempotencyKey>,
}

impl CommitChange {
    pub(super) fn new(
        membership: Membership<'_>,
        key: Option<&IdempotencyKey>,
        change: GroupChange,
    ) -> Result<Self, Error> {
        let Membership { service, caller, conversation } = membership;
        let is_blocked = match change {
            GroupChange::AddMember(account, _) => {
                let state = service.host.read_cell(caller.cell)?;
                state.publishing.is_blocked_between(caller.index, account)
            }
            GroupChange::RemoveMember(_) | GroupChange::SetTitle(_) => false,
        };
        let write = key.map(|key| KeyScope::GroupChange(caller).build_fingerprint(key, &change));
        let now = service.host.get_time().wall;
        let command = ChangeGroup { conversation, actor: caller, change, is_blocked, write, now };
        Ok(Self { command, key: key.cloned() })
    }

    fn to_write_request(&self) -> WriteRequest<'_, (WriteFingerprint, ConversationKey)> {
        let ChangeGroup { conversation, actor, write, .. } = self.command;
        let identity = self.key.as_ref().zip(write.map(|write| (write, conversation)));
        WriteRequest { owner: StreamKey::from(conversation).get_owner(), sender: actor, identity }
    }
}

/// Asks a group's home cell to refuse this change, unless it has accepted its key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SettleChange(pub(super) CommitChange);

pub(super) async fn settle_change(service: &Service, call: &SettleChange) -> Result<bool, Error> {
    let ChangeGroup { conversation, write, .. } = call.0.command;
    // Earlier versions stored no result of an accepted change.
    if let Some(write) = write
        && find_change(service, &FindChange(conversation, write))? != Ok(false)
    {
        return Ok(true);
    }
    is_accepted(service.propose_change(call.0.to_write_request(), RefuseWrite).await)
}

/// Asks a group's home cell whether the group recently had a change.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindChange(pub(super) ConversationKey, pub(super) WriteFingerprint);

/// The result is that of `Conversations::is_repeated_change`.
pub(super) fn find_change(
    service: &Service,
    &FindChange(conversation, write): &FindChange,
) -> Result<Result<bool, Error>, Error> {
    let state = service.host.read_cell(conversation.get_home_cell())?;
    Ok(state.messaging.conversations.is_repeated_change(conversation, write))
}

pub(super) async fn set_title(
    membership: Membership<'_>,
    key: Option<&IdempotencyKey>,
    title: &str,
) -> Result<Response, Error> {
    let Membership { service, caller, conversation } = membership;
    let change = GroupChange::SetTitle(title.trim().to_owned());
    // An earlier version may have stored this very write.
    if let Err(error) = normalize_name("title", title) {
        let Some(key) = key else { return Err(error) };
        let call =
            FindChange(conversation, KeyScope::GroupChange(caller).build_fingerprint(key, &change));
        if service.call_cell(conversation.get_home_cell(), call).await? != Ok(true) {
            return Err(error);
        }
    }
    // Every later step follows the lease. The read commits the view that includes the change.
    resolve_own_sends(service, caller, Some(conversation)).await?;
    store_change(membership, key, change).await?;
    read_conversation(membership).await.map_err(Error::into_unknown_outcome)
}

pub(super) async fn change_group(
    membership: Membership<'_>,
    key: Option<&IdempotencyKey>,
    change: GroupChange,
) -> Result<Response, Error> {
    let view = store_change(membership, key, change).await?;
    commit_view(membership, &view, Vec::new()).await.map_err(Error::into_unknown_outcome)?;
    Ok(Response::Done)
}

async fn store_change(
    membership: Membership<'_>,
    key: Option<&IdempotencyKey>,
    change: GroupChange,
) -> Result<ReportedView, Error> {
    let Membership { service, caller, conversation } = membership;
    if conversation.find_peer(caller).is_some() {
        let detail = "the members and title of a direct conversation cannot change";
        return Err(Error::new(ErrorCode::Forbidden, detail));
    }
    let call = CommitChange::new(membership, key, change)?;
    service.call_cell(conversation.get_home_cell(), call).await
}

/// Runs on the holder of the group's home cell.
pub(super) async fn commit_change(
    service: &Service,
    call: &CommitChange,
) -> Result<ReportedView, Error> {
    let ChangeGroup { conversation, actor, ref change, mut is_blocked, .. } = call.command;
    let cell = conversation.get_home_cell();
    // The call may be older than a block. If that involves an account of this cell, the command sees it.
    let recipients = match *change {
        GroupChange::AddMember(account, _) if ![actor.cell, account.cell].contains(&cell) => {
            vec![account]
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
    service.propose_change(call.to_write_request(), command).await?;
    let state = service.host.read_cell(cell)?;
    ReportedView::from_state(&state, conversation, actor).map_err(Error::into_unknown_outcome)
}
