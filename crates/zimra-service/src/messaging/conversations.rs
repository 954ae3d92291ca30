//! Creating, describing and listing conversations, and marking them read.

use std::collections::BTreeSet;

use zimra_protocol::api::{
    AccountSummary, Conversation, ConversationKind, Member, MessageRange, Request, Response,
    SyncPage, SyncPosition,
};
use zimra_protocol::{
    AccountId, AccountKey, ConversationKey, Cursor, CursorKind, Error, ErrorCode, IdempotencyKey,
};
use zimra_social::accounts::WriteFingerprint;
use zimra_social::messaging::{
    CreateGroup, MarkRead, OpenDirect, Row, RowRange, check_member_count, locate_group,
};

use super::Membership;
use super::groups::normalize_title;
use super::intents::resolve_own_sends;
use super::messages::build_message;
use super::pages::{ListedPage, Page, PageQuery, read_page, read_pages};
use super::reachability::call_reachable_cells;
use super::stream_position::StreamPosition;
use crate::Service;
use crate::accounts::GetSummaries;
use crate::validation::{check_limit, create_field_error, decrypt_cursor, require_key};

pub(super) async fn create_conversation(
    service: &Service,
    caller: AccountKey,
    request: &Request,
    member_ids: &[AccountId],
    title: Option<&str>,
) -> Result<Response, Error> {
    let title = title.map(normalize_title).transpose()?;
    let members = normalize_members(service, caller, member_ids)
        .map_err(|error| error.with_field("member_ids"))?;
    let AccountKey { cell, index } = caller;
    let (limit, now) = (service.cluster.limits.account_new_conversations, service.host.get_time());
    let take_token =
        || service.messaging.new_conversations.take_token(caller, limit, now.monotonic);
    let conversation = match (members.as_slice(), title) {
        ([], None) => {
            let detail = "member_ids must name another account, unless there is a title";
            return Err(create_field_error("member_ids", detail));
        }
        (&[peer], None) => {
            let conversation = ConversationKey::from_pair(caller, peer);
            if get_row(Membership { service, caller, conversation })?.is_none() {
                take_token()?;
                service.propose_command(cell, OpenDirect { index, peer, now: now.wall }).await?;
            }
            conversation
        }
        (_, title) => {
            let title = title.unwrap_or_default();
            let write = WriteFingerprint::new(require_key(request)?, &(), &(&members, &title));
            let command = CreateGroup { index, members, title, write, now: now.wall };
            let (_, is_repeat) = locate_group(&*service.host.read_cell(cell)?, &command)?;
            if !is_repeat {
                take_token()?;
            }
            service.propose_command(cell, command).await?
        }
    };
    let membership = Membership { service, caller, conversation };
    get_conversation(membership).await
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
    let initial_row = get_row(membership)?;
    let query = PageQuery::new(conversation, MessageRange::Newest, 1);
    let mut page = read_page(membership, PageQuery { includes_members: true, ..query }).await?;
    let (accounts, roles): (Vec<_>, Vec<_>) = page.members.take().into_iter().flatten().unzip();
    let summaries = service.get_summaries(&accounts).await?;
    let peer = conversation.find_peer(caller);
    let peer = accounts.iter().zip(&summaries).find(|(account, _)| Some(**account) == peer);
    let peer = peer.map(|(_, summary)| summary.clone());
    let members = summaries.into_iter().zip(roles).map(|(account, role)| Member { account, role });
    let mut members: Vec<_> = members.collect();
    // The order of account keys would reveal which members share a home cell.
    members.sort_by(|left, right| left.account.handle.cmp(&right.account.handle));
    // The lease may have moved during the reads.
    let read_sequence =
        get_row(membership).unwrap_or(initial_row).map_or(0, |row| row.read_sequence);
    let conversation = build_conversation(membership, &page, peer, read_sequence)?;
    Ok(Response::Conversation(Box::new(Conversation { members: Some(members), ..conversation })))
}

/// The numbers of a page are those of one inbox position, so that an event stream from its
/// `since_cursor` continues it exactly.
pub(super) async fn list_conversations(
    service: &Service,
    caller: AccountKey,
    position: SyncPosition,
    limit: u32,
) -> Result<Response, Error> {
    resolve_own_sends(service, caller, None).await?;
    let SyncPage { items: rows, next_cursor, since_cursor, has_more } =
        select_rows(service, caller, position, check_limit(limit)?)?;
    let queries = Vec::from_iter(rows.iter().map(|(conversation, row)| {
        PageQuery::new(*conversation, MessageRange::Before(row.progress.last_sequence + 1), 1)
    }));
    let peers = rows.iter().filter_map(|(key, _)| key.find_peer(caller));
    let peers = call_reachable_cells(service, peers.map(|it| (it.cell, it.index)), GetSummaries);
    let (pages, peers) = futures::try_join!(read_pages(service, caller, &queries), peers)?;
    let (mut items, mut peers) = (Vec::new(), peers.into_iter());
    for ((conversation, row), page) in rows.into_iter().zip(pages) {
        let membership = Membership { service, caller, conversation };
        items.push(match (page, conversation.find_peer(caller).and_then(|_| peers.next())) {
            (ListedPage::Lost, _) => continue,
            (ListedPage::Unreachable, _) | (_, Some(None)) => build_unavailable(membership, row),
            (ListedPage::Found(page), peer) => {
                build_conversation(membership, &page, peer.flatten(), row.read_sequence)?
            }
        });
    }
    Ok(Response::Conversations(SyncPage { items, next_cursor, since_cursor, has_more }))
}

/// Returns what the caller's own cell knows. The row covers all that the caller has seen.
fn build_unavailable(membership: Membership<'_>, row: Row) -> Conversation {
    let (last_sequence, read_sequence) = (row.progress.last_sequence, row.read_sequence);
    let cipher = &membership.service.shared.cipher;
    Conversation {
        conversation_id: cipher.encrypt_conversation(membership.conversation),
        kind: ConversationKind::Unavailable,
        last_message: None,
        last_sequence,
        read_sequence,
        unread_count: last_sequence.saturating_sub(read_sequence),
        members: None,
    }
}

fn select_rows(
    service: &Service,
    caller: AccountKey,
    position: SyncPosition,
    limit: usize,
) -> Result<SyncPage<(ConversationKey, Row)>, Error> {
    let state = service.host.read_cell(caller.cell)?;
    let last_position = state.messaging.inboxes.get_last_position(caller);
    let decode_position = |field, cursor| {
        let bits = decrypt_cursor(service, CursorKind::Inbox, caller, cursor, field)?;
        // Only a cursor from before the restore of a backup is ahead of the inbox.
        Some(StreamPosition(bits).get_complete())
            .filter(|&position| position <= last_position)
            .ok_or_else(|| Error::from(ErrorCode::CursorExpired).with_field(field))
    };
    let range = match position {
        SyncPosition::Newest => RowRange::ActiveBefore(u64::MAX),
        SyncPosition::Before(cursor) => RowRange::ActiveBefore(decode_position("cursor", cursor)?),
        SyncPosition::Since(cursor) => RowRange::ChangedAfter(decode_position("since", cursor)?),
    };
    let (items, has_more) = state.messaging.inboxes.select_rows(caller, range, limit);
    let rows = items.iter().map(|(_, row)| row).filter(|_| has_more);
    let (next_position, since_position) = match range {
        RowRange::ActiveBefore(_) => (rows.map(|row| row.activity_position).min(), None),
        RowRange::ChangedAfter(_) => (None, rows.map(|row| row.change_position).max()),
    };
    let next_cursor = next_position.map(|position| encrypt_cursor(service, caller, position));
    let since_cursor = encrypt_cursor(service, caller, since_position.unwrap_or(last_position));
    Ok(SyncPage { items, next_cursor, since_cursor, has_more })
}

/// `page` holds the last record to report, if there is one.
fn build_conversation(
    membership: Membership<'_>,
    page: &Page,
    peer: Option<AccountSummary>,
    read_sequence: u64,
) -> Result<Conversation, Error> {
    let last_record = page.records.last();
    let last_sequence = last_record.map_or(0, |(sequence, _)| *sequence);
    let read_sequence = read_sequence.min(last_sequence);
    let cipher = &membership.service.shared.cipher;
    Ok(Conversation {
        conversation_id: cipher.encrypt_conversation(membership.conversation),
        kind: match peer {
            Some(peer) => ConversationKind::Direct { peer },
            None => ConversationKind::Group { title: page.title.as_deref().unwrap_or("").into() },
        },
        last_message: last_record
            .map(|(sequence, record)| build_message(membership, *sequence, record))
            .transpose()?,
        last_sequence,
        read_sequence,
        unread_count: last_sequence - read_sequence,
        members: None,
    })
}

pub(super) async fn mark_read(
    membership: Membership<'_>,
    key: Option<&IdempotencyKey>,
    sequence: u64,
) -> Result<Response, Error> {
    let Membership { service, caller, conversation } = membership;
    if get_row(membership)?.is_none_or(|row| row.progress.last_sequence < sequence) {
        // The notice of `sequence` may be in flight.
        read_page(membership, PageQuery::new(conversation, MessageRange::Newest, 0)).await?;
    }
    let write = key.map(|key| WriteFingerprint::new(key, &conversation, &sequence));
    let command = MarkRead { index: caller.index, conversation, sequence, write };
    service.propose_command(caller.cell, command).await.map(|()| Response::Done)
}

fn get_row(membership: Membership<'_>) -> Result<Option<Row>, Error> {
    let Membership { service, caller, conversation } = membership;
    let state = service.host.read_cell(caller.cell)?;
    Ok(state.messaging.inboxes.get_row(caller, conversation).copied())
}

pub(super) fn encrypt_cursor(service: &Service, owner: AccountKey, position: u64) -> Cursor {
    service.shared.cipher.encrypt_cursor(CursorKind::Inbox, owner, position)
}
