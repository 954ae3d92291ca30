//! Turns the next positions of an account's change log into events, on the holder of its home cell.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use zimra_protocol::api::{Event, EventBody, MessageRange};
use zimra_protocol::{AccountKey, ConversationKey, Error, ErrorCode, SessionKey};
use zimra_social::CellState;
use zimra_social::accounts::TokenHash;
use zimra_social::messaging::{Change, ChangeKind};
use zimra_social::streams::Record;

use super::Membership;
use super::conversations::encrypt_cursor;
use super::intents::resolve_own_sends;
use super::messages::build_message;
use super::pages::{Page, PageQuery, read_pages};
use super::record_cache::RecordCache;
use crate::Service;
use crate::accounts::check_session;

pub(super) const MAX_BATCH_POSITIONS: usize = 200;

/// An event stream's credential and progress.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Subscription {
    pub(super) session: SessionKey,
    pub(super) token_hash: TokenHash,
    /// The last position delivered. `None` stands for the end of the log.
    pub(super) position: Option<u64>,
}

/// The events that follow a subscription's position, up to and including `position`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EventBatch {
    pub(super) events: Vec<Event>,
    pub(super) position: u64,
}

type FetchedPages = BTreeMap<ConversationKey, Page>;
/// The first sequence number and the number of records to fetch.
type MissingPages = BTreeMap<ConversationKey, (u64, usize)>;

/// Returns the next events, fetching their records if necessary. The position stays the same only
/// at the end of the log, and then no await has followed the last read of the cell.
pub(super) async fn read_batch(
    service: &Service,
    subscription: &Subscription,
) -> Result<EventBatch, Error> {
    if subscription.position.is_none() {
        // The end of the log comes after every send that the account has had acknowledged.
        Box::pin(resolve_own_sends(service, subscription.session.account, None)).await?;
    }
    let mut fetched = FetchedPages::new();
    loop {
        let (batch, missing) = build_batch(service, subscription, &fetched)?;
        if missing.is_empty() || !batch.events.is_empty() {
            return Ok(batch);
        }
        fetched = Box::pin(fetch_pages(service, subscription.session.account, missing)).await?;
    }
}

async fn fetch_pages(
    service: &Service,
    reader: AccountKey,
    missing: MissingPages,
) -> Result<FetchedPages, Error> {
    let queries =
        Vec::from_iter(missing.iter().map(|(&conversation, &(first_sequence, limit))| {
            PageQuery::new(conversation, MessageRange::After(first_sequence - 1), limit)
        }));
    service.messaging.event_fetch_count.update(|count| count + 1);
    let known_counts =
        list_deletion_counts(&*service.host.read_cell(reader.cell)?, reader, &missing);
    let mut pages = read_pages(service, reader, &queries).await?;
    // A page reflects every deletion that the inbox counted before the read, unless a forced
    // recovery lost that deletion. Reading again would then never reach the inbox's count.
    for (page, known_count) in pages.iter_mut().zip(known_counts) {
        page.min_deletion_count = page.min_deletion_count.max(known_count);
    }
    // After a recovery with data loss, an inbox can list records that their cell does not have.
    let mut first_records = missing.values().zip(&pages);
    if first_records.any(|(&(sequence, _), page)| !page.view.contains_record(sequence)) {
        return Err(ErrorCode::CursorExpired.into());
    }
    Ok(missing.into_keys().zip(pages).collect())
}

fn list_deletion_counts(state: &CellState, reader: AccountKey, missing: &MissingPages) -> Vec<u64> {
    let rows = missing.keys().map(|&key| state.messaging.inboxes.get_row(reader, key));
    rows.map(|row| row.map_or(0, |row| row.progress.deletion_count)).collect()
}

/// Returns the events before the first missing record, and the pages of all missing records.
fn build_batch(
    service: &Service,
    subscription: &Subscription,
    fetched: &FetchedPages,
) -> Result<(EventBatch, MissingPages), Error> {
    let caller = subscription.session.account;
    let state = service.host.read_cell(caller.cell)?;
    check_session(&state, subscription.session, &subscription.token_hash)?;
    let (inboxes, cache) = (&state.messaging.inboxes, service.messaging.record_cache.borrow());
    let position = subscription.position.unwrap_or_else(|| inboxes.get_last_position(caller));
    let mut batch = EventBatch { events: Vec::new(), position };
    let mut missing = MissingPages::new();
    for change in inboxes.list_changes(caller, position)?.take(MAX_BATCH_POSITIONS) {
        let Change { position, conversation, kind, sequence } = change;
        let is_message = kind == ChangeKind::Message;
        let record =
            is_message.then(|| find_record(&state, &cache, fetched, caller, change)).flatten();
        if is_message && (record.is_none() || missing.contains_key(&conversation)) {
            missing.entry(conversation).or_insert((sequence, 0)).1 += 1;
        }
        if missing.is_empty() {
            let body =
                build_body(Membership { service, caller, conversation }, change, record.as_ref())?;
            let cursor = encrypt_cursor(service, caller, position);
            batch.events.extend(body.map(|body| Event { cursor, body }));
            batch.position = position;
        }
    }
    Ok((batch, missing))
}

/// Returns a copy of the record that reflects every deletion that `reader` may have seen.
fn find_record(
    state: &CellState,
    cache: &RecordCache,
    fetched: &FetchedPages,
    reader: AccountKey,
    change: Change,
) -> Option<Record> {
    let Change { conversation, sequence, .. } = change;
    if conversation.get_home_cell() == state.cell
        && let Some(record) = state.streams.get_tail_record(conversation.into(), sequence)
    {
        return Some(record.into_owned());
    }
    let row = state.messaging.inboxes.get_row(reader, conversation)?;
    let deletion_count = row.progress.deletion_count;
    let record = cache.get_record(conversation, sequence, deletion_count).or_else(|| {
        let page = fetched.get(&conversation)?;
        let index = page.records.binary_search_by_key(&sequence, |(sequence, _)| *sequence).ok()?;
        (page.min_deletion_count >= deletion_count).then(|| &page.records[index].1)
    });
    record.cloned()
}

/// `record` is given for a message.
fn build_body(
    membership: Membership<'_>,
    change: Change,
    record: Option<&Record>,
) -> Result<Option<EventBody>, Error> {
    let Change { conversation, kind, sequence, .. } = change;
    if let Some(record) = record {
        return Ok(Some(EventBody::Message(build_message(membership, sequence, record)?)));
    }
    let conversation_id = membership.service.shared.cipher.encrypt_conversation(conversation);
    Ok(match kind {
        ChangeKind::Read => Some(EventBody::Read { conversation_id, sequence }),
        ChangeKind::Joined | ChangeKind::Deleted => {
            let deleted_sequence = (kind == ChangeKind::Deleted).then_some(sequence);
            Some(EventBody::Conversation { conversation_id, deleted_sequence })
        }
        ChangeKind::Message | ChangeKind::DeletionRevealed => None,
    })
}
