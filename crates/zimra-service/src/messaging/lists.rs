//! Pages of an account's conversation list.
//!
//! The account's own cell has the last message and the name of almost every row. Only what it lacks
//! is fetched, and then stored for the next list.
//!
//! The numbers of a page are those of one inbox position, so that an event stream from its
//! `since_cursor` continues it exactly. Later pages have the `since_cursor` of the first, because a
//! row that has become active since then has moved above them. A row with an unresolved send may be behind what its sender
//! was told, so it has no numbers. It is listed at the position after the inbox's last one, and changes
//! when it is resolved. A row whose recount needs an unreachable cell has no numbers either.

use std::collections::BTreeSet;

use futures::future::try_join_all;
use zimra_protocol::api::{
    AccountSummary, Conversation, ConversationKind, ConversationState, MessageRange, Response,
    SyncPage, SyncPosition,
};
use zimra_protocol::{AccountKey, ConversationKey, Cursor, CursorKind, Error, ErrorCode};
use zimra_social::CellState;
use zimra_social::messaging::{
    DeferRecounts, IntentId, LatePreview, Preview, Progress, ReadState, Row, RowRange, SetPreview,
    StorePreviews, Summary, find_summary, get_read_state, may_have_hidden_rows,
};

use super::Membership;
use super::conversations::{build_conversation, build_gated_status_finder};
use super::intents::{resolve_own_sends, resolve_reachable_sends};
use super::page_context::Context;
use super::pages::{ListedPage, Page, PageQuery, read_pages};
use super::recounts::{create_recount_error, recount_rows};
use super::row_checks::{log_row_changes, start_row_checks};
use super::stream_passes::read_complete_position;
use super::stream_position::StreamPosition;
use super::withheld::{continue_deferred_checks, exclude_withheld};
use crate::Service;
use crate::block_filter::TitleSenders;
use crate::page_position::PagePosition;
use crate::validation::{check_limit, decrypt_cursor};

/// The start of a page, and the state of its rows. The default is every state but `Hidden`.
type Selection = (SyncPosition, Option<ConversationState>);

/// A row, as it was at the position of its page.
struct ListedRow {
    conversation: ConversationKey,
    row: Row,
    read_state: ReadState,
    has_unresolved_send: bool,
    needs_recount: bool,
    /// `None` if it must be fetched.
    summary: Option<Summary>,
    /// `None` for a group, or if it must be fetched.
    peer: Option<AccountSummary>,
}

pub(super) async fn list_conversations(
    service: &Service,
    caller: AccountKey,
    (mut position, row_state): Selection,
    limit: u32,
    allow_unresolved: bool,
) -> Result<Response, Error> {
    let limit = check_limit(limit)?;
    let mut awaited_digit = None;
    if let SyncPosition::Since(cursor) = &mut position {
        let bits = decrypt_cursor(service, CursorKind::Inbox, caller, *cursor, "since")?;
        awaited_digit = StreamPosition(bits).get_awaited_digit();
        let complete_position =
            read_complete_position(service, caller, StreamPosition(bits)).await?;
        *cursor = encrypt_cursor(service, caller, complete_position);
    }
    let intents = if allow_unresolved {
        resolve_reachable_sends(service, caller).await?
    } else {
        resolve_own_sends(service, caller, None).await?;
        Vec::new()
    };
    let selection = (position, row_state);
    read_list(service, caller, selection, awaited_digit, limit, &intents, allow_unresolved).await
}

async fn read_list(
    service: &Service,
    caller: AccountKey,
    selection @ (position, _): Selection,
    mut awaited_digit: Option<u64>,
    limit: usize,
    intents: &[IntentId],
    allow_unresolved: bool,
) -> Result<Response, Error> {
    crate::clock::commit_current_rules(service, caller.cell).await?;
    if matches!(position, SyncPosition::Since(_)) {
        awaited_digit = log_row_changes(service, caller, awaited_digit).await?;
        continue_deferred_checks(service, caller).await?;
    } else {
        start_row_checks(service, caller)?;
    }
    let mut page = select_rows(service, caller, selection, limit, intents)?;
    let mut outdated_rows = Vec::from_iter(
        service.host.read_cell(caller.cell)?.messaging.inboxes.list_recounts(caller),
    );
    // A recount changes its row, so a list by `since` needs those of all rows.
    if !matches!(position, SyncPosition::Since(_)) {
        outdated_rows
            .retain(|&conversation| page.items.iter().any(|row| row.conversation == conversation));
    }
    if !outdated_rows.is_empty() {
        Box::pin(recount_rows(service, caller, outdated_rows)).await?;
        page = select_rows(service, caller, selection, limit, intents)?;
        let rows = page.items.iter().filter(|row| row.needs_recount);
        let conversations = Vec::from_iter(rows.map(|row| row.conversation));
        if !conversations.is_empty() {
            allow_unresolved.then_some(()).ok_or_else(create_recount_error)?;
            let command = DeferRecounts { index: caller.index, conversations };
            service.propose_command(caller.cell, command).await?;
        }
    }
    let SyncPage { items: mut rows, next_cursor, mut since_cursor, mut has_more } = page;
    let queries = rows.iter().filter(|row| row.summary.is_none()).map(|it| {
        let range = MessageRange::Before(it.row.progress.last_sequence + 1);
        PageQuery { context: Context::ShownRecords, ..PageQuery::new(it.conversation, range, 1) }
    });
    let queries = Vec::from_iter(queries);
    let peers = rows.iter().filter(|row| row.peer.is_none());
    let peers = Vec::from_iter(peers.filter_map(|row| row.conversation.find_peer(caller)));
    let peers = service.read_summaries(caller, &peers);
    let unchecked_rows = rows.iter_mut().filter(|row| row.read_state.unchecked_sequences.is_some());
    let checks = try_join_all(
        unchecked_rows
            .map(|it| exclude_withheld(service, caller, it.conversation, &mut it.read_state)),
    );
    let (pages, peers, _) =
        futures::try_join!(read_pages(service, caller, &queries), peers, checks)?;
    let mut title_senders = TitleSenders::new();
    let (mut pages, mut peers) = (pages.into_iter(), peers.into_iter());
    let mut items = Vec::with_capacity(rows.len());
    for ListedRow {
        conversation,
        row,
        read_state,
        has_unresolved_send,
        needs_recount,
        summary,
        peer,
    } in rows
    {
        let is_unresolved = has_unresolved_send || needs_recount;
        let membership = Membership { service, caller, conversation };
        let peer = conversation.find_peer(caller).map(|_| peer.or_else(|| peers.next()?));
        let summary = match summary.ok_or_else(|| pages.next()) {
            Ok(summary) => Some(summary),
            Err(Some(ListedPage::Found(page))) => {
                store_preview(membership, &page);
                Some(page.into_summary())
            }
            Err(Some(ListedPage::Lost)) if !is_unresolved => continue,
            Err(_) => None,
        };
        items.push(match (summary, peer) {
            _ if is_unresolved => {
                convert_row(membership, row, &read_state, ConversationKind::Unresolved)
            }
            (None, _) | (_, Some(None)) => {
                convert_row(membership, row, &read_state, ConversationKind::Unavailable)
            }
            (Some(summary), peer) => build_conversation(
                membership,
                summary,
                peer.flatten(),
                &read_state,
                &mut title_senders,
            )?,
        });
    }
    if let Some(digit) = awaited_digit {
        let position = decrypt_cursor(service, CursorKind::Inbox, caller, since_cursor, "since")?;
        let StreamPosition(bits) = StreamPosition::from_awaited_digit(digit, position);
        (since_cursor, has_more) = (encrypt_cursor(service, caller, bits), true);
    }
    let page = Response::Conversations(SyncPage { items, next_cursor, since_cursor, has_more });
    service.apply_blocks_with_titles(caller, page, &title_senders).await
}

/// Commits the preview of a fetched `page` in the background, if that spares the next list a call.
fn store_preview(Membership { service, caller, conversation }: Membership<'_>, page: &Page) {
    let (last_sequence, record) =
        page.records.last().map_or((0, None), |(it, record)| (*it, Some(record)));
    let deletion_count = match record.and_then(|record| record.get_payload()) {
        // Only one count describes both a live record and a tombstone.
        _ if !page.context.is_empty()
            && page.min_deletion_count != page.get_progress().deletion_count =>
        {
            return;
        }
        Some(_) => page.min_deletion_count,
        None => page.get_progress().deletion_count,
    };
    let Ok(state) = service.host.read_cell(caller.cell) else { return };
    let preview = Preview::with_shown_records(
        Progress { last_sequence, deletion_count },
        page.title.as_deref(),
        record,
        &page.context,
    );
    // A former member whose row ends at the record must not read a later title.
    let has_later_title = page.title.is_some() && page.get_progress().last_sequence > last_sequence;
    if preview.get_record().is_some() == record.is_some()
        && !has_later_title
        && state.messaging.previews.is_newer(conversation, &preview)
    {
        if conversation.get_home_cell() == caller.cell {
            let command = SetPreview { conversation, preview: Some(preview) };
            drop(service.propose_in_background(caller.cell, command));
        } else {
            let preview = LatePreview { index: caller.index, conversation, preview };
            drop(service.propose_in_background(caller.cell, StorePreviews(vec![preview])));
        }
    }
}

/// Returns only what the caller's own cell knows of a conversation.
fn convert_row(
    membership: Membership<'_>,
    row: Row,
    read_state: &ReadState,
    kind: ConversationKind,
) -> Conversation {
    let (last_sequence, read_sequence) = (row.progress.last_sequence, row.read_sequence);
    let cipher = &membership.service.shared.cipher;
    Conversation {
        conversation_id: cipher.encrypt_conversation(membership.conversation),
        kind,
        last_message: None,
        last_sequence,
        read_sequence,
        unread_count: read_state.count_unread(last_sequence),
        peer_positions: read_state.peer_positions,
        status: read_state.status,
        members: None,
    }
}

fn select_rows(
    service: &Service,
    caller: AccountKey,
    (position, row_state): Selection,
    limit: usize,
    intents: &[IntentId],
) -> Result<SyncPage<ListedRow>, Error> {
    let state = service.host.read_cell(caller.cell)?;
    // Only an intent that is still open changes its row after this position.
    let intents = intents.iter().filter_map(|&id| state.send_intents.get_intent(id));
    let unresolved = Vec::from_iter(BTreeSet::from_iter(intents.map(|intent| intent.conversation)));
    if unresolved.len() > limit {
        // They share one position, so no cursor lies between them.
        return Err(ErrorCode::Unavailable.into());
    }
    let inboxes = &state.messaging.inboxes;
    let last_position = inboxes.get_last_position(caller);
    let (range, first_page_position) = match position {
        SyncPosition::Newest => (RowRange::ActiveBefore(u64::MAX), last_position),
        SyncPosition::Before(cursor) => {
            let PagePosition { boundary, since } = decrypt_page_cursor(service, caller, cursor)?;
            check_position(&state, since, last_position, "cursor")?;
            (RowRange::ActiveBefore(boundary + 1), since)
        }
        SyncPosition::Since(cursor) => {
            let position = decrypt_cursor(service, CursorKind::Inbox, caller, cursor, "since")?;
            check_position(&state, position, last_position, "since")?;
            (RowRange::ChangedAfter(position), last_position)
        }
    };
    let find_status = build_gated_status_finder(service, &state, caller.index);
    // A page by `since` must also deliver a row that has left the list.
    let selects_all = matches!(range, RowRange::ChangedAfter(_))
        || (row_state.is_none() && !may_have_hidden_rows(&state, caller.index));
    let is_selected = |row: &Row| {
        selects_all
            || match row_state {
                Some(expected) => find_status(row).state == expected,
                None => find_status(row).state != ConversationState::Hidden,
            }
    };
    let (items, has_more) = inboxes.select_rows(caller, range, limit, &unresolved, is_selected);
    let rows = items.iter().map(|(_, row)| row).filter(|_| has_more);
    let (boundary, since) = match range {
        RowRange::ActiveBefore(_) => (rows.map(|row| row.activity_position - 1).min(), None),
        RowRange::ChangedAfter(_) => (None, rows.map(|row| row.change_position).max()),
    };
    let since = since.map_or(first_page_position, |it| it.min(last_position));
    let next_cursor = boundary.map(|boundary| {
        let bits = PagePosition { boundary, since }.to_bits();
        service.shared.cipher.encrypt_cursor(CursorKind::InboxPage, caller, bits)
    });
    let peers = items.iter().filter_map(|(conversation, _)| conversation.find_peer(caller));
    let mut peers = service.find_peer_summaries(&state, caller, peers);
    let items = items.into_iter().map(|(conversation, row)| ListedRow {
        conversation,
        row,
        read_state: get_read_state(&state, caller, &row).with_status(find_status(&row)),
        has_unresolved_send: unresolved.contains(&conversation),
        needs_recount: inboxes.get_recount(caller, conversation).is_some(),
        summary: find_summary(&state, caller, &row),
        peer: conversation.find_peer(caller).and_then(|it| peers.remove(&it)),
    });
    let since_cursor = encrypt_cursor(service, caller, since);
    Ok(SyncPage { items: items.collect(), next_cursor, since_cursor, has_more })
}

/// Refuses a cursor from before the restore of a backup, or from before a forced recovery of the caller's cell.
fn check_position(
    state: &CellState,
    position: u64,
    last_position: u64,
    field: &'static str,
) -> Result<(), Error> {
    let error = || Error::from(ErrorCode::CursorExpired).with_field(field);
    let distance = last_position.checked_sub(position).ok_or_else(error)?;
    if state.streams.gaps.may_span_positions(distance) { Err(error()) } else { Ok(()) }
}

fn decrypt_page_cursor(
    service: &Service,
    caller: AccountKey,
    cursor: Cursor,
) -> Result<PagePosition, Error> {
    let decrypt = |kind| decrypt_cursor(service, kind, caller, cursor, "cursor");
    decrypt(CursorKind::InboxPage).map(PagePosition::from_bits).or_else(|_| {
        // The `next_cursor` of versions up to 0.3.0 has only the position of its page's last row.
        let since = StreamPosition(decrypt(CursorKind::Inbox)?).get_complete();
        Ok(PagePosition { boundary: since.saturating_sub(1), since })
    })
}

pub(super) fn encrypt_cursor(service: &Service, owner: AccountKey, position: u64) -> Cursor {
    service.shared.cipher.encrypt_cursor(CursorKind::Inbox, owner, position)
}
