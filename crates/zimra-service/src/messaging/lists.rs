//! Pages of an account's conversation list.
//!
//! The numbers of a page are those of one inbox position, so that an event stream from its
//! `since_cursor` continues it exactly. A row with an unresolved send may be behind what its sender
//! was told, so it has no numbers. It is listed at the position after the inbox's last one.

use zimra_protocol::api::{
    Conversation, ConversationKind, MessageRange, Response, SyncPage, SyncPosition,
};
use zimra_protocol::{AccountKey, ConversationKey, Cursor, CursorKind, Error, ErrorCode};
use zimra_social::messaging::{Row, RowRange};

use super::Membership;
use super::conversations::build_conversation;
use super::intents::{resolve_own_sends, resolve_reachable_sends};
use super::pages::{ListedPage, PageQuery, read_pages};
use super::stream_position::StreamPosition;
use crate::Service;
use crate::accounts::GetSummaries;
use crate::validation::{check_limit, decrypt_cursor};

/// In a `next_cursor`, stands for the position of the unresolved rows. No row has this position.
const UNRESOLVED_POSITION: u64 = 0;

pub(super) async fn list_conversations(
    service: &Service,
    caller: AccountKey,
    position: SyncPosition,
    limit: u32,
    allow_unresolved: bool,
) -> Result<Response, Error> {
    let limit = check_limit(limit)?;
    let unresolved = if allow_unresolved {
        resolve_reachable_sends(service, caller).await?
    } else {
        resolve_own_sends(service, caller, None).await?;
        Vec::new()
    };
    if unresolved.len() > limit {
        // They share one position, so no cursor lies between them.
        return Err(ErrorCode::Unavailable.into());
    }
    read_list(service, caller, position, limit, &unresolved).await
}

async fn read_list(
    service: &Service,
    caller: AccountKey,
    position: SyncPosition,
    limit: usize,
    unresolved: &[ConversationKey],
) -> Result<Response, Error> {
    let SyncPage { items: rows, next_cursor, since_cursor, has_more } =
        select_rows(service, caller, position, limit, unresolved)?;
    let queries = Vec::from_iter(rows.iter().map(|(conversation, row)| {
        PageQuery::new(*conversation, MessageRange::Before(row.progress.last_sequence + 1), 1)
    }));
    let peers = rows.iter().filter_map(|(key, _)| key.find_peer(caller));
    let peers = service.call_reachable_cells(peers.map(|it| (it.cell, it.index)), GetSummaries);
    let (pages, peers) = futures::try_join!(read_pages(service, caller, &queries), peers)?;
    let (mut items, mut peers) = (Vec::new(), peers.into_iter());
    for ((conversation, row), page) in rows.into_iter().zip(pages) {
        let membership = Membership { service, caller, conversation };
        items.push(match (page, conversation.find_peer(caller).and_then(|_| peers.next())) {
            _ if unresolved.contains(&conversation) => {
                convert_row(membership, row, ConversationKind::Unresolved)
            }
            (ListedPage::Lost, _) => continue,
            (ListedPage::Unreachable, _) | (_, Some(None)) => {
                convert_row(membership, row, ConversationKind::Unavailable)
            }
            (ListedPage::Found(page), peer) => {
                build_conversation(membership, &page, peer.flatten(), row.read_sequence)?
            }
        });
    }
    Ok(Response::Conversations(SyncPage { items, next_cursor, since_cursor, has_more }))
}

/// Returns only what the caller's own cell knows of a conversation.
fn convert_row(membership: Membership<'_>, row: Row, kind: ConversationKind) -> Conversation {
    let (last_sequence, read_sequence) = (row.progress.last_sequence, row.read_sequence);
    let cipher = &membership.service.shared.cipher;
    Conversation {
        conversation_id: cipher.encrypt_conversation(membership.conversation),
        kind,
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
    unresolved: &[ConversationKey],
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
        SyncPosition::Before(cursor) => match decode_position("cursor", cursor)? {
            UNRESOLVED_POSITION => RowRange::ActiveBefore(last_position + 1),
            position => RowRange::ActiveBefore(position),
        },
        SyncPosition::Since(cursor) => RowRange::ChangedAfter(decode_position("since", cursor)?),
    };
    let (items, has_more) = state.messaging.inboxes.select_rows(caller, range, limit, unresolved);
    let rows = items.iter().map(|(_, row)| row).filter(|_| has_more);
    let (next_position, since_position) = match range {
        RowRange::ActiveBefore(_) => (rows.map(|row| row.activity_position).min(), None),
        RowRange::ChangedAfter(_) => (None, rows.map(|row| row.change_position).max()),
    };
    let since_position = since_position.map_or(last_position, |it| it.min(last_position));
    let next_cursor = next_position
        .map(|position| if position > last_position { UNRESOLVED_POSITION } else { position })
        .map(|position| encrypt_cursor(service, caller, position));
    let since_cursor = encrypt_cursor(service, caller, since_position);
    Ok(SyncPage { items, next_cursor, since_cursor, has_more })
}

pub(super) fn encrypt_cursor(service: &Service, owner: AccountKey, position: u64) -> Cursor {
    service.shared.cipher.encrypt_cursor(CursorKind::Inbox, owner, position)
}
