//! Changes to a group's members, roles and title.

use zimra_protocol::api::Response;
use zimra_protocol::{Error, ErrorCode, IdempotencyKey};
use zimra_social::accounts::WriteFingerprint;
use zimra_social::messaging::{ChangeGroup, GroupChange};

use super::conversations::get_conversation;
use super::{Membership, ReportedView, commit_view};
use crate::Service;
use crate::names::normalize_name;
use crate::outbox::check_capacity;

/// Returns `title` without surrounding whitespace.
pub(super) fn normalize_title(title: &str) -> Result<String, Error> {
    normalize_name("title", title).map(str::to_owned)
}

pub(super) async fn set_title(
    membership: Membership<'_>,
    key: Option<&IdempotencyKey>,
    title: &str,
) -> Result<Response, Error> {
    change_group(membership, key, GroupChange::SetTitle(normalize_title(title)?)).await?;
    get_conversation(membership).await.map_err(Error::into_unknown_outcome)
}

pub(super) async fn change_group(
    membership: Membership<'_>,
    key: Option<&IdempotencyKey>,
    change: GroupChange,
) -> Result<Response, Error> {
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
    let write = key.map(|key| WriteFingerprint::new(key, &caller, &change));
    let now = service.host.get_time().wall;
    let command = ChangeGroup { conversation, actor: caller, change, is_blocked, write, now };
    let view = service.call_cell(conversation.get_home_cell(), command).await?;
    commit_view(membership, &view, Vec::new()).await?;
    Ok(Response::Done)
}

/// Runs on the holder of the group's home cell.
pub(super) async fn commit_change(
    service: &Service,
    command: &ChangeGroup,
) -> Result<ReportedView, Error> {
    let ChangeGroup { conversation, actor, write, .. } = *command;
    let (cell, now) = (conversation.get_home_cell(), service.host.get_time().wall);
    check_capacity(service, conversation)?;
    let identity = write.map(|write| (write, conversation));
    service.propose_write(cell, actor, identity, ChangeGroup { now, ..command.clone() }).await?;
    ReportedView::from_state(&*service.host.read_cell(cell)?, conversation, actor)
}
