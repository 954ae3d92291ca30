//! Changes to a group's members, roles and title.

use zimra_protocol::api::{MessageRange, Response};
use zimra_protocol::limits::DEFAULT_MESSAGE_PAGE_ITEMS;
use zimra_protocol::{Error, ErrorCode, IdempotencyKey};
use zimra_social::accounts::WriteFingerprint;
use zimra_social::messaging::{ChangeGroup, GroupChange, View, get_view, is_live_message};

use super::conversations::get_conversation;
use super::{Membership, commit_view};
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
    let (view, change_sequences) = service.call_cell(conversation.get_home_cell(), command).await?;
    commit_view(membership, &view, change_sequences).await?;
    Ok(Response::Done)
}

/// Runs on the holder of the group's home cell. It also returns the numbers of the newest changes.
pub(super) async fn commit_change(
    service: &Service,
    command: &ChangeGroup,
) -> Result<(View, Vec<u64>), Error> {
    let ChangeGroup { conversation, actor, write, .. } = *command;
    let (cell, now) = (conversation.get_home_cell(), service.host.get_time().wall);
    check_capacity(service, conversation)?;
    let identity = write.map(|write| (write, conversation));
    service.propose_write(cell, actor, identity, ChangeGroup { now, ..command.clone() }).await?;
    let state = service.host.read_cell(cell)?;
    let view = get_view(&state, conversation, actor)?;
    let (ranges, _) = view.select_page(MessageRange::Newest, DEFAULT_MESSAGE_PAGE_ITEMS.into());
    let records =
        ranges.into_iter().flat_map(|it| state.streams.list_tail_records(conversation.into(), it));
    let changes = records.filter(|(_, it)| it.get_payload().is_some() && !is_live_message(it));
    Ok((view, changes.map(|(sequence, _)| sequence).collect()))
}
