//! Creating and describing conversations, and marking them read.

use std::collections::BTreeSet;

use futures::future::{try_join, try_join3};
use serde::{Deserialize, Serialize};
use zimra_protocol::api::{
    AccountSummary, Conversation, ConversationKind, Member, MessageRange, Response,
};
use zimra_protocol::{AccountId, AccountKey, ConversationId, ConversationKey, Error, ErrorCode};
use zimra_social::accounts::AccountLimit;
use zimra_social::messaging::{
    Barrier, CreateGroup, CreateUnconfirmedGroup, MarkRead, NewConversation, OpenDirect, ReadState,
    Row, Summary, build_status_finder, check_member_count, is_live_message, locate_group,
    split_title,
};
use zimra_social::outbox::DeliveryClass;
use zimra_social::streams::ResultKind;
use zimra_social::{Command, TypedRequest};

use super::Membership;
use super::admission::admit_conversation;
use super::intents::resolve_own_sends;
use super::messages::build_messages;
use super::page_context::Context;
use super::pages::{PageQuery, read_page};
use super::recounts::{create_recount_error, recount_rows};
use super::withheld::exclude_withheld;
use crate::Service;
use crate::accounts::{GetSummaries, take_account_token};
use crate::block_filter::TitleSenders;
use crate::names::normalize_name;
use crate::outbox::{check_backlog, check_wait};
use crate::service::require_output;
use crate::validation::{create_field_error, require_key};
use crate::writes::{Caller, KeyScope, WriteId, WriteOperation};

/// Asks an account's home cell which records of a conversation are unread.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetReadState {
    reader: AccountKey,
    conversation: ConversationKey,
}

pub(super) enum ConversationCreation {
    Direct { peer: AccountKey },
    Group { members: Vec<AccountKey>, title: String },
}

impl<'a> WriteOperation<'a> for ConversationCreation {
    type Input = (&'a [AccountId], Option<&'a str>);
    type Identity = WriteId;

    fn prepare_write(
        caller: Caller<'a>,
        (member_ids, title): Self::Input,
    ) -> Result<(Self, WriteId), Error> {
        let members = normalize_members(caller.service, caller.account, member_ids)
            .map_err(|error| error.with_field("member_ids"))?;
        match (members.as_slice(), title) {
            ([], None) => {
                let detail = "member_ids must name another account, unless there is a title";
                Err(create_field_error("member_ids", detail))
            }
            (&[peer], None) => {
                let conversation = ConversationKey::from_pair(caller.account, peer);
                let id = WriteId::new(caller, ResultKind::Refusals, |key| (key, conversation));
                Ok((Self::Direct { peer }, id))
            }
            _ => {
                require_key(caller.key)?;
                let title = title.unwrap_or_default().trim().to_owned();
                let id =
                    WriteId::in_scope(caller, KeyScope::GroupCreations, &(), &(&members, &title));
                Ok((Self::Group { members, title }, id))
            }
        }
    }

    async fn apply_write(self, caller: Caller<'a>, id: WriteId) -> Result<Response, Error> {
        let Caller { service, account: caller @ AccountKey { cell, index }, .. } = caller;
        let now = service.host.get_time().wall;
        let conversation = match self {
            Self::Direct { peer } => {
                let conversation = ConversationKey::from_pair(caller, peer);
                let is_open =
                    || Ok(get_row(Membership { service, caller, conversation })?.is_some());
                let was_open = is_open()?;
                if !was_open {
                    take_conversation_token(service, caller, is_open).await?;
                    let target = NewConversation::Direct(peer);
                    // The reply needs the peer's cell too, so nothing is gained by going on without it.
                    if !admit_conversation(service, &id, caller, &[peer], target).await?.is_empty()
                    {
                        return Err(Error::new(
                            ErrorCode::Unavailable,
                            "the cell of the peer is unreachable",
                        ));
                    }
                }
                let write = service.propose_write(&id, OpenDirect { index, peer, now });
                if was_open {
                    // The command only looks for a refusal, which can take a round trip to the archive.
                    let read = finish_creation(Membership { service, caller, conversation });
                    return Ok(try_join(write, read).await?.1);
                }
                write.await?;
                conversation
            }
            Self::Group { mut members, title } => {
                let write = id.get_fingerprint().ok_or(ErrorCode::Internal)?;
                let locate = || locate_group(&*service.host.read_cell(cell)?, index, write);
                let (group, is_repeat) = locate()?;
                let mut unconfirmed = Vec::new();
                if !is_repeat {
                    normalize_name("title", &title)?;
                    check_wait(service, group)?;
                    let cells = members.iter().map(|member| member.cell);
                    check_backlog(service, cell, DeliveryClass::Interactive, Some(group), cells)?;
                    take_conversation_token(service, caller, || Ok(locate()?.1)).await?;
                    unconfirmed = admit_conversation(
                        service,
                        &id,
                        caller,
                        &members,
                        NewConversation::Group(write),
                    )
                    .await?;
                }
                members.retain(|it| !unconfirmed.contains(it));
                let command = CreateUnconfirmedGroup(
                    CreateGroup { index, members, title, write, now },
                    unconfirmed,
                );
                let outcome = service.propose_write(&id, command).await?;
                require_output(
                    <CreateUnconfirmedGroup as TypedRequest<Command, _>>::extract_output(outcome),
                )?
            }
        };
        finish_creation(Membership { service, caller, conversation }).await
    }
}

/// Returns the reply for a conversation that exists.
async fn finish_creation(membership: Membership<'_>) -> Result<Response, Error> {
    let Membership { service, caller, conversation } = membership;
    let response = get_conversation(membership).await.map_err(Error::into_unknown_outcome)?;
    if let (Response::Conversation(it), Some(account)) = (&response, conversation.find_peer(caller))
        && matches!(&it.kind, ConversationKind::Direct { peer } if peer.handle.is_empty())
    {
        super::sender_erasure::close_if_deleted(service, caller, account)
            .await
            .map_err(Error::into_unknown_outcome)?;
    }
    Ok(response)
}

/// Counts a new conversation against the rate limit of `caller`. A copy of the request that is not
/// yet committed may have taken the last token, so a refusal waits for the commands in flight.
async fn take_conversation_token(
    service: &Service,
    caller: AccountKey,
    is_created: impl Fn() -> Result<bool, Error>,
) -> Result<(), Error> {
    let Err(refusal) = take_account_token(service, caller, AccountLimit::NewConversations) else {
        return Ok(());
    };
    service.propose_command(caller.cell, Barrier).await?;
    is_created()?.then_some(()).ok_or(refusal)
}

/// Returns the distinct accounts other than `caller`, in the order of their ids.
fn normalize_members(
    service: &Service,
    caller: AccountKey,
    member_ids: &[AccountId],
) -> Result<Vec<AccountKey>, Error> {
    let members =
        BTreeSet::from_iter(member_ids).into_iter().map(|&id| service.decrypt_account(id));
    let mut members = members.collect::<Result<Vec<_>, _>>()?;
    members.retain(|&member| member != caller);
    check_member_count(members.len() + 1)?;
    Ok(members)
}

pub(super) async fn get_conversation(membership: Membership<'_>) -> Result<Response, Error> {
    let Membership { service, caller, conversation } = membership;
    resolve_own_sends(service, caller, Some(conversation)).await?;
    read_conversation(membership).await
}

/// Requires that the caller's own sends to the conversation are resolved.
pub(super) async fn read_conversation(membership: Membership<'_>) -> Result<Response, Error> {
    let Membership { service, caller, conversation } = membership;
    let query = PageQuery::new(conversation, MessageRange::Newest, 1);
    let mut page = read_page(
        membership,
        PageQuery { includes_members: true, context: Context::ShownRecords, ..query },
    )
    .await?;
    let mut members = page.members.take().unwrap_or_default();
    members.sort_by_key(|(account, _)| account.cell != conversation.get_home_cell());
    let (accounts, roles): (Vec<_>, Vec<_>) = members.into_iter().unzip();
    let (mut summaries, versions): (Vec<_>, _) = page.member_summaries.drain(..).unzip();
    let (peer, others) = (conversation.find_peer(caller), &accounts[summaries.len()..]);
    let read = async {
        if peer.is_none() {
            return service.get_summaries(caller, others).await;
        }
        // The peer's name is the title, so it is required.
        let indexes = others.iter().map(|account| (account.cell, account.index));
        let replies = service.call_cells(indexes, |it| GetSummaries(it, caller.cell)).await?;
        let (summaries, versions) = replies.into_iter().unzip();
        service.commit_versions(caller, versions).await.map(|()| summaries)
    };
    // The lease may have moved during the read of the page.
    let read_state = service.call_cell(caller.cell, GetReadState { reader: caller, conversation });
    let (other_summaries, (), read_state) =
        try_join3(read, service.commit_versions(caller, versions), read_state).await?;
    summaries.extend(other_summaries);
    let peer = accounts.iter().zip(&summaries).find(|(account, _)| Some(**account) == peer);
    let peer = peer.map(|(_, summary)| summary.clone());
    let members = summaries.into_iter().zip(roles).map(|(account, role)| Member { account, role });
    let mut members: Vec<_> = members.collect();
    // The order of account keys would reveal which members share a home cell.
    members.sort_by_cached_key(|it| (it.account.handle.clone(), it.account.account_id));
    let mut title_senders = TitleSenders::new();
    let conversation =
        build_conversation(membership, page.into_summary(), peer, &read_state, &mut title_senders)?;
    let conversation = Box::new(Conversation { members: Some(members), ..conversation });
    service
        .apply_blocks_with_titles(caller, Response::Conversation(conversation), &title_senders)
        .await
}

pub(super) async fn get_read_state(
    service: &Service,
    call: &GetReadState,
) -> Result<ReadState, Error> {
    let GetReadState { reader, conversation } = *call;
    crate::clock::commit_current_rules(service, reader.cell).await?;
    recount_rows(service, reader, vec![conversation]).await?;
    super::row_checks::start_row_checks(service, reader)?;
    let mut read_state = find_read_state(service, reader, conversation)?;
    exclude_withheld(service, reader, conversation, &mut read_state).await?;
    Ok(read_state)
}

fn find_read_state(
    service: &Service,
    reader: AccountKey,
    conversation: ConversationKey,
) -> Result<ReadState, Error> {
    let state = service.host.read_cell(reader.cell)?;
    let inboxes = &state.messaging.inboxes;
    if inboxes.get_recount(reader, conversation).is_some() {
        return Err(create_recount_error());
    }
    let row = inboxes.get_row(reader, conversation);
    let find_status = build_gated_status_finder(service, &state, reader.index);
    let read_state = row.map(|it| {
        zimra_social::messaging::get_read_state(&state, reader, it).with_status(find_status(it))
    });
    Ok(read_state.unwrap_or_default())
}

/// Returns a function from a row of the account `index` to its status. An access satellite of release 6
/// passes an ended mute on to the clients that misread it, so that is omitted until the upgrade is finalized.
pub(super) fn build_gated_status_finder(
    service: &Service,
    state: &zimra_social::CellState,
    index: u32,
) -> impl Fn(&Row) -> zimra_protocol::api::RowStatus {
    let find_status = build_status_finder(state, index);
    let now = (service.host.get_slots().get_release() < 7).then(|| service.host.get_time().wall);
    move |row| {
        let mut status = find_status(row);
        status.muted_until = now.map_or(status.muted_until, |now| status.find_mute_end(now));
        status
    }
}

pub(super) fn build_conversation(
    membership: Membership<'_>,
    Summary { title, last_sequence, shown_records }: Summary,
    peer: Option<AccountSummary>,
    read_state: &ReadState,
    title_senders: &mut TitleSenders,
) -> Result<Conversation, Error> {
    // `read_state` may be older than the deletion of the last message.
    let last_counted = shown_records
        .first()
        .map_or(0, |(sequence, it)| sequence - u64::from(!is_live_message(it)));
    let cipher = &membership.service.shared.cipher;
    let conversation_id = cipher.encrypt_conversation(membership.conversation);
    let (title, sender) = split_title(membership.conversation, title.as_deref().unwrap_or(""));
    title_senders.extend(sender.map(|it| (conversation_id, it)));
    Ok(Conversation {
        conversation_id,
        kind: match peer {
            Some(peer) => ConversationKind::Direct { peer },
            None => ConversationKind::Group { title: title.into() },
        },
        last_message: build_messages(membership, &shown_records)?.into_iter().next(),
        last_sequence,
        read_sequence: read_state.read_sequence.min(last_sequence),
        unread_count: read_state.count_unread(last_counted),
        peer_positions: read_state.peer_positions,
        status: read_state.status,
        members: None,
    })
}

pub(super) struct ReadPositionUpdate<'a>(Membership<'a>, u64);

impl<'a> WriteOperation<'a> for ReadPositionUpdate<'a> {
    type Input = (ConversationId, u64);
    type Identity = WriteId;

    fn prepare_write(
        caller: Caller<'a>,
        (id, sequence): Self::Input,
    ) -> Result<(Self, WriteId), Error> {
        let membership = Membership::from_caller(caller, id)?;
        let id =
            WriteId::in_scope(caller, KeyScope::ReadPositions, &membership.conversation, &sequence);
        Ok((Self(membership, sequence), id))
    }

    async fn apply_write(self, _: Caller<'a>, id: WriteId) -> Result<Response, Error> {
        let Self(membership @ Membership { service, caller, conversation }, sequence) = self;
        update_row(membership, sequence).await?;
        let command =
            MarkRead { index: caller.index, conversation, sequence, write: id.get_fingerprint() };
        service.propose_write(&id, command).await.map(|_| Response::Done)
    }
}

/// Asks the conversation's cell if the caller's row lacks `sequence`, whose notice may be in flight.
pub(super) async fn update_row(membership: Membership<'_>, sequence: u64) -> Result<(), Error> {
    if get_row(membership)?.is_some_and(|row| row.progress.last_sequence >= sequence) {
        return Ok(());
    }
    let query = PageQuery::new(membership.conversation, MessageRange::Newest, 0);
    match Box::pin(read_page(membership, query)).await {
        // The write's command stores the refusal of a non-member.
        Err(error) if error.code != ErrorCode::NotFound => Err(error),
        _ => Ok(()),
    }
}

fn get_row(membership: Membership<'_>) -> Result<Option<Row>, Error> {
    let Membership { service, caller, conversation } = membership;
    let state = service.host.read_cell(caller.cell)?;
    Ok(state.messaging.inboxes.get_row(caller, conversation).copied())
}
