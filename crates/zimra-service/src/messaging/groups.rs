//! Changes to a group's members, roles and title.

use serde::{Deserialize, Serialize};
use zimra_protocol::api::Response;
use zimra_protocol::{ConversationKey, Error, ErrorCode, IdempotencyKey};
use zimra_social::accounts::WriteFingerprint;
use zimra_social::messaging::{ChangeGroup, GroupChange};
use zimra_social::streams::StreamKey;

use super::conversations::read_conversation;
use super::intents::resolve_own_sends;
use super::{Membership, ReportedView, commit_view};
use crate::Service;
use crate::names::normalize_name;
use crate::outbox::check_change_capacity;
use crate::results::{KeyScope, WriteRequest};

/// Asks a group's home cell to apply a change.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CommitChange {
    command: ChangeGroup,
    pub(crate) key: Option<IdempotencyKey>,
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
    let call = CommitChange { command, key: key.cloned() };
    service.call_cell(conversation.get_home_cell(), call).await
}

/// Runs on the holder of the group's home cell.
pub(super) async fn commit_change(
    service: &Service,
    CommitChange { command, key }: &CommitChange,
) -> Result<ReportedView, Error> {
    let ChangeGroup { conversation, actor, write, .. } = *command;
    let (cell, now) = (conversation.get_home_cell(), service.host.get_time().wall);
    check_change_capacity(service, conversation, &command.change)?;
    let identity = key.as_ref().zip(write.map(|write| (write, conversation)));
    let owner = StreamKey::from(conversation).get_owner();
    let request = WriteRequest { owner, sender: actor, identity };
    service.propose_change(request, ChangeGroup { now, ..command.clone() }).await?;
    let state = service.host.read_cell(cell)?;
    ReportedView::from_state(&state, conversation, actor).map_err(Error::into_unknown_outcome)
}
