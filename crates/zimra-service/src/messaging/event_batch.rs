//! Turns the next positions of an account's change log into events, on the holder of its home cell.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, select};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use zimra_protocol::api::{Event, EventBody, MessageRange, PeerPositions};
use zimra_protocol::{AccountKey, ConversationKey, Error, SessionKey, codec};
use zimra_social::CellState;
use zimra_social::accounts::TokenHash;
use zimra_social::messaging::{
    self, Change, ChangeKind, Content, Progress, StreamPass, decode_annotation,
    get_position_version, is_live_message,
};
use zimra_social::streams::Record;

use super::Membership;
use super::backlog_limit::find_gap_end;
use super::batch_limit::{BatchLimit, MAX_PAGE_COUNT};
use super::change_archive::read_changes;
use super::edit_filter::{is_restricted, is_unrestricted, withhold_edit};
use super::intents::resolve_reachable_sends;
use super::lists::encrypt_cursor;
use super::messages::build_message;
use super::pages::{ListedPage, PageQuery, read_pages};
use super::record_cache::RecordCache;
use super::revealed_tombstones::TombstoneWatch;
use super::row_checks::log_request_events;
use super::stream_passes::{read_pass, store_pass};
use super::stream_position::{MAX_DISTANCE, StreamPosition};
use super::stream_turns::{BatchShares, plan_turn};
use crate::Service;
use crate::accounts::check_session;

/// A first batch waits this long for the archive, so that its stream opens within a call's timeout.
const MAX_CONFIRMATION_WAIT: Duration = Duration::from_secs(1);

/// An event stream's credential and progress.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Subscription {
    pub(super) session: SessionKey,
    pub(super) token_hash: TokenHash,
    /// A [`StreamPosition`]. `None` stands for the end of the log.
    pub(super) position: Option<u64>,
    pub(super) limit: BatchLimit,
    /// The newest records of each conversation that a stream gets until it has caught up.
    pub(super) backlog_limit: Option<u32>,
}

/// The events that follow a subscription's position, and the position after them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EventBatch {
    pub(super) events: Vec<Event>,
    pub(super) position: u64,
    /// Whether events wait for an unreachable cell, whose return wakes no stream.
    pub(super) has_deferred_events: bool,
    /// Whether the batch ended early, such as at its length or size, so that more events follow.
    pub(super) is_full: bool,
    /// The time that a holder took to answer a poll that did not wait. Otherwise zero.
    pub(super) read_duration: Duration,
}

impl EventBatch {
    /// Returns a batch without events, after which the stream continues at once from `position`.
    fn from_position(StreamPosition(position): StreamPosition) -> Self {
        let (events, read_duration) = (Vec::new(), Duration::ZERO);
        Self { events, position, has_deferred_events: false, is_full: true, read_duration }
    }
}

/// The sequence numbers of the records that events need, by conversation.
type MissingRecords = BTreeMap<ConversationKey, Vec<u64>>;

/// What a batch needs that the state of the account's home cell lacks.
enum Missing {
    /// The changes after this position, which have left the log.
    Changes(StreamPosition),
    Records(MissingRecords),
    /// No cursor can describe the next event until this is stored.
    Pass(StreamPosition, StreamPass),
    /// The stream should continue with this pass after the batch.
    Turn(EventBatch, StreamPass),
}

/// What has been fetched for a batch.
#[derive(Default)]
struct Fetched {
    pass: Option<StreamPass>,
    changes: Option<Vec<Change>>,
    /// Each page, with the sequence numbers that it was fetched for.
    pages: BTreeMap<ConversationKey, (ListedPage, RangeInclusive<u64>)>,
    /// The deletions that the inbox counted when the fetch of each page began.
    deletion_counts: BTreeMap<ConversationKey, u64>,
    /// It starts with the first fetch.
    tombstones: Option<TombstoneWatch>,
}

/// The result of looking for the record of a change.
enum Lookup {
    /// There is no record unless the change is a message, or if a forced recovery lost it.
    Ready(Option<Record>),
    /// The record edits a message that the reader cannot read.
    RestrictedEdit(Record),
    /// The backlog limit omits the conversation's records before this sequence number.
    OmittedBefore(u64),
    /// The change is the latest of these positions. Earlier ones have no event.
    Positions(PeerPositions),
    Missing,
    Unreachable,
}

impl Lookup {
    /// Returns `false` if the change of `kind` costs a batch neither a record nor an event.
    fn may_have_event(&self, kind: ChangeKind) -> bool {
        !matches!(self, Self::Ready(None))
            || !matches!(
                kind,
                ChangeKind::Message | ChangeKind::RowChanged | ChangeKind::PeerPosition
            )
    }
}

/// Like [`read_batch`], for the batch that confirms `subscription`. If the archive is slow, a later
/// batch finds out whether the cursor has expired.
pub(super) async fn read_first_batch(
    service: &Service,
    subscription: &Subscription,
) -> Result<EventBatch, Error> {
    let batch = pin!(read_batch(service, subscription, true));
    let Some(position) = subscription.position else { return batch.await };
    let timeout = pin!(async { service.sleep_for(MAX_CONFIRMATION_WAIT).await });
    if let Either::Left((result, _)) = select(batch, timeout).await {
        return result;
    }
    let Subscription { session, ref token_hash, .. } = *subscription;
    check_session(&*service.host.read_cell(session.account.cell)?, session, token_hash)?;
    Ok(EventBatch::from_position(StreamPosition(position)))
}

/// Returns the next events, fetching their records if necessary. The position stays the same only if
/// no event can be delivered, and then no await has followed the last read of the cell.
///
/// A batch that `is_first` only confirms its subscription, so it ends instead of fetching a record.
pub(super) async fn read_batch(
    service: &Service,
    subscription: &Subscription,
    is_first: bool,
) -> Result<EventBatch, Error> {
    if subscription.position.is_none() {
        // The stream starts after the account's acknowledged sends. One that stays unresolved is
        // an event once its cell returns.
        Box::pin(resolve_reachable_sends(service, subscription.session.account)).await?;
    }
    let (reader, mut fetched) = (subscription.session.account, Fetched::default());
    if let Some(position) = subscription.position {
        if !is_first {
            log_request_events(service, reader, StreamPosition(position)).await?;
        }
        fetched.pass = read_pass(service, reader, StreamPosition(position)).await?;
    }
    loop {
        match build_batch(service, subscription, &fetched)? {
            Ok(batch) => return Ok(batch),
            Err(Missing::Changes(start)) => {
                let last_position = start.get_last() + MAX_DISTANCE;
                let changes = read_changes(service, reader, start.get_complete(), last_position);
                fetched.changes = Some(Box::pin(changes).await?);
            }
            Err(Missing::Records(missing)) => {
                if let Some(position) = subscription.position.filter(|_| is_first) {
                    return Ok(EventBatch::from_position(StreamPosition(position)));
                }
                Box::pin(fetch_pages(service, subscription, missing, &mut fetched)).await?;
                if let Some(position) = subscription.position
                    && fetched.pages.values().any(|it| matches!(it.0, ListedPage::Unreachable))
                {
                    probe_later_cells(service, reader, StreamPosition(position))?;
                }
            }
            Err(Missing::Pass(start, pass)) => {
                let batch = EventBatch::from_position(start);
                let waiting_batch =
                    EventBatch { has_deferred_events: true, is_full: false, ..batch };
                let position = Box::pin(store_pass(service, reader, pass)).await?;
                return Ok(position.map_or(waiting_batch, EventBatch::from_position));
            }
            Err(Missing::Turn(batch, pass)) => {
                // Both positions describe the same events, so a failure only postpones the turn.
                let start = Box::pin(store_pass(service, reader, pass)).await.ok().flatten();
                return Ok(EventBatch {
                    position: start.map_or(batch.position, |it| it.0),
                    ..batch
                });
            }
        }
    }
}

/// Probes the cells of all records after `position`, because an outage seldom affects only one.
fn probe_later_cells(
    service: &Service,
    reader: AccountKey,
    position: StreamPosition,
) -> Result<(), Error> {
    let state = service.host.read_cell(reader.cell)?;
    let conversations =
        state.messaging.inboxes.list_active_conversations(reader, position.get_last());
    service.probe_cells(conversations.map(|it| it.get_home_cell()));
    Ok(())
}

async fn fetch_pages(
    service: &Service,
    subscription: &Subscription,
    missing: MissingRecords,
    fetched: &mut Fetched,
) -> Result<(), Error> {
    let reader = subscription.session.account;
    let record_count: usize = missing.values().map(Vec::len).sum();
    let queries = Vec::from_iter(missing.iter().map(|(&conversation, sequences)| {
        let query =
            PageQuery::new(conversation, MessageRange::After(sequences[0] - 1), sequences.len());
        let max_bytes = (subscription.limit.size_bytes * sequences.len()).div_ceil(record_count);
        PageQuery { max_bytes: Some(max_bytes), ..query }
    }));
    for &conversation in missing.keys() {
        let state = service.host.read_cell(reader.cell)?;
        let row = state.messaging.inboxes.get_row(reader, conversation);
        fetched
            .deletion_counts
            .insert(conversation, row.map_or(0, |it| it.progress.deletion_count));
    }
    let tombstones = &service.messaging.revealed_tombstones;
    fetched.tombstones.get_or_insert_with(|| tombstones.start_watch(reader));
    service.messaging.event_fetch_count.update(|count| count + 1);
    let pages = read_pages(service, reader, &queries).await?;
    for ((conversation, sequences), page) in missing.into_iter().zip(pages) {
        let last_sequence = match &page {
            ListedPage::Found(page) if page.is_truncated => page.records.last().map(|it| it.0),
            _ => sequences.last().copied(),
        };
        fetched.pages.insert(conversation, (page, sequences[0]..=last_sequence.unwrap_or(0)));
    }
    Ok(())
}

/// Returns the events before the first missing record or, if there are none, all that is missing.
fn build_batch(
    service: &Service,
    subscription: &Subscription,
    fetched: &Fetched,
) -> Result<Result<EventBatch, Missing>, Error> {
    let reader = subscription.session.account;
    let state = service.host.read_cell(reader.cell)?;
    check_session(&state, subscription.session, &subscription.token_hash)?;
    let (inboxes, cache) = (&state.messaging.inboxes, service.messaging.record_cache.borrow());
    let start =
        StreamPosition(subscription.position.unwrap_or_else(|| inboxes.get_last_position(reader)));
    let pass = fetched.pass.as_ref();
    let round_end = pass.and_then(StreamPass::get_round_end).unwrap_or(u64::MAX);
    if let Some(pass) = pass.filter(|_| start.get_last() >= round_end) {
        return Ok(Err(Missing::Pass(
            start,
            pass.clone().advance_to(start.get_last()).end_round(),
        )));
    }
    let changes: &mut dyn Iterator<Item = Change> =
        match (inboxes.list_changes(reader, start.get_complete()), &fetched.changes) {
            (Ok(changes), _) => &mut { changes },
            (Err(_), Some(changes)) => &mut changes.iter().copied(),
            (Err(_), None) => return Ok(Err(Missing::Changes(start))),
        };
    let max_end = (start.get_last() + MAX_DISTANCE).min(round_end);
    let mut changes: SmallVec<[_; 4]> =
        start.select_undelivered(changes).take_while(|it| it.position <= max_end).collect();
    let end = changes.last().map(|change| change.position);
    let may_have_later_changes = end == Some(max_end);
    if let Some(pass) = pass {
        changes.retain(|change| pass.contains_change(change.conversation, change.position));
        if let Some(position) =
            end.filter(|_| changes.is_empty()).and_then(|end| advance_pass(start, pass, end))
        {
            return Ok(Ok(EventBatch::from_position(position)));
        }
        changes.insert_from_slice(0, &pass.deferred);
    }
    let find_record = |change| match find_gap_end(&state, subscription, change) {
        Some(before) => Lookup::OmittedBefore(before),
        None => find_record(&state, &cache, fetched, reader, change),
    };
    let (mut batch, mut missing) =
        build_events(service, subscription, (start, pass), &changes, find_record)?;
    if batch.position != start.0 {
        batch.is_full |= may_have_later_changes || !missing.is_empty();
        return Ok(match find_turn(service, &state, subscription, (start, pass), &batch) {
            Some(next_pass) => Err(Missing::Turn(batch, next_pass)),
            None => Ok(batch),
        });
    }
    let mut first_changes = BTreeMap::new();
    for &change in &changes {
        first_changes.entry(change.get_cell()).or_insert(change);
    }
    let is_deferred = |change| matches!(find_record(change), Lookup::Unreachable);
    if !missing.is_empty() {
        // Each fetch can take a timeout, so every unreachable cell makes the next one call more cells.
        let deferred_count = first_changes.values().filter(|&&it| is_deferred(it)).count();
        let others =
            first_changes.values().filter(|&&it| matches!(find_record(it), Lookup::Missing));
        for change in others.take(deferred_count * subscription.limit.length.min(MAX_PAGE_COUNT)) {
            missing.entry(change.conversation).or_insert_with(|| vec![change.sequence]);
        }
        return Ok(Err(Missing::Records(missing)));
    }
    if !may_have_later_changes && first_changes.values().copied().all(is_deferred) {
        return Ok(Ok(batch));
    }
    let first_changes = first_changes.values().copied();
    let pass = match pass {
        Some(pass) => pass.clone().advance_to(start.get_last()),
        None => StreamPass::new(start.get_last(), first_changes.clone()),
    };
    let deferred = first_changes.filter(|&change| is_deferred(change)).collect();
    Ok(Err(Missing::Pass(start, pass.defer_cells(deferred))))
}

/// Returns the pass that should follow `batch`, if conversations must yield.
fn find_turn(
    service: &Service,
    state: &CellState,
    subscription: &Subscription,
    (start, pass): (StreamPosition, Option<&StreamPass>),
    batch: &EventBatch,
) -> Option<StreamPass> {
    let end = StreamPosition(batch.position);
    let position = end.get_last();
    // A cursor names deferred cells itself only within `MAX_DISTANCE`.
    if !batch.is_full || end.get_complete() < position {
        return None;
    }
    let pass = pass.cloned().unwrap_or_default().advance_to(position);
    let mut shares = BatchShares::new();
    for Event { body, .. } in &batch.events {
        let Some(conversation_id) = body.get_conversation_id() else { continue };
        let conversation = service.shared.cipher.decrypt_conversation(conversation_id)?;
        *shares.entry(conversation).or_default() += codec::measure_size(body) as u64;
    }
    plan_turn(state, subscription, (pass, position), &shares, position - start.get_complete())
}

/// Describes a stream that has continued `pass` from `start` to `position`.
fn advance_pass(start: StreamPosition, pass: &StreamPass, position: u64) -> Option<StreamPosition> {
    match pass.is_complete(position) {
        true => Some(StreamPosition(position)),
        false => StreamPosition::from_pass(start.get_pass_number()?, position),
    }
}

/// `changes` are undelivered. They start with the deferred ones of `pass`, or else include all such
/// changes up to the last position of `start`.
fn build_events(
    service: &Service,
    subscription: &Subscription,
    (start, pass): (StreamPosition, Option<&StreamPass>),
    changes: &[Change],
    find_record: impl Fn(Change) -> Lookup,
) -> Result<(EventBatch, MissingRecords), Error> {
    let (mut events, mut position, mut missing) = (Vec::new(), start, MissingRecords::new());
    // The first deferred change of each unreachable cell.
    let mut deferred = Vec::<Change>::new();
    let (caller, mut handled_count, mut size_bytes) = (subscription.session.account, 0, 0);
    let (mut is_full, mut gap_conversations) = (false, BTreeSet::new());
    for (index, &change) in changes.iter().enumerate() {
        let conversation = change.conversation;
        if deferred.iter().any(|first| first.get_cell() == change.get_cell()) {
            continue;
        }
        let lookup = find_record(change);
        // One event reports all omitted records of a conversation.
        let is_reported =
            matches!(lookup, Lookup::OmittedBefore(_)) && !gap_conversations.insert(conversation);
        let has_event = !is_reported && lookup.may_have_event(change.kind);
        handled_count += usize::from(has_event);
        is_full = handled_count - deferred.len() > subscription.limit.length
            || size_bytes >= subscription.limit.size_bytes
            || missing.len() >= MAX_PAGE_COUNT;
        match lookup {
            _ if is_full => break,
            Lookup::Unreachable => deferred.push(change),
            Lookup::Missing => missing.entry(conversation).or_default().push(change.sequence),
            Lookup::Ready(_)
            | Lookup::RestrictedEdit(_)
            | Lookup::OmittedBefore(_)
            | Lookup::Positions(_)
                if missing.is_empty() =>
            {
                let last = position.get_last().max(change.position);
                let undelivered = deferred.iter().chain(&changes[index + 1..]);
                let next_position = match pass {
                    None => StreamPosition::new(last, undelivered),
                    Some(pass) => {
                        advance_pass(start, pass, last).filter(|_| deferred == pass.deferred)
                    }
                };
                let Some(next_position) = next_position else { break };
                position = next_position;
                if !has_event {
                    continue;
                }
                let membership = Membership { service, caller, conversation };
                let cursor = encrypt_cursor(service, caller, position.0);
                let body = build_body(membership, change, &lookup)?;
                let event = body.map(|body| Event { cursor, body });
                size_bytes += event.as_ref().map_or(0, Event::measure_size);
                events.extend(event);
            }
            Lookup::Ready(None) | Lookup::OmittedBefore(_) | Lookup::Positions(_) => {}
            // A page is consecutive, so it also covers the cached records between missing ones.
            Lookup::Ready(Some(_)) | Lookup::RestrictedEdit(_) => {
                if let Some(sequences) = missing.get_mut(&conversation) {
                    sequences.push(change.sequence);
                }
            }
        }
    }
    let (has_deferred_events, empty) = (!deferred.is_empty(), EventBatch::from_position(position));
    Ok((EventBatch { events, has_deferred_events, is_full, ..empty }, missing))
}

/// Looks for a copy of the record that reflects every deletion that `reader` may have seen before this
/// batch began. During the fetch, only the deletion of that record invalidates it, so others cannot starve the stream.
fn find_record(
    state: &CellState,
    cache: &RecordCache,
    fetched: &Fetched,
    reader: AccountKey,
    Change { conversation, kind, sequence, .. }: Change,
) -> Lookup {
    if kind == ChangeKind::PeerPosition {
        let positions = state.messaging.positions.get_peer_positions(reader, conversation);
        if get_position_version(positions) == sequence {
            return Lookup::Positions(positions);
        }
    }
    if kind != ChangeKind::Message {
        return Lookup::Ready(None);
    }
    let inboxes = &state.messaging.inboxes;
    let row = inboxes.get_row(reader, conversation);
    let deletion_count = row.map_or(0, |row| row.progress.deletion_count);
    let progress = Progress { last_sequence: sequence, deletion_count };
    if let Some(record) = (cache.get_record(conversation, sequence, deletion_count))
        .or_else(|| messaging::find_record(state, conversation, progress))
        // A fetch excludes a tombstone from the unread count.
        && (record.get_payload().is_some() || row.is_none_or(|row| !inboxes.is_unread(reader, row, sequence)))
        && is_unrestricted(state, reader, conversation, &record)
    {
        return Lookup::Ready(Some(record.into_owned()));
    }
    match fetched.pages.get(&conversation).filter(|(_, sequences)| sequences.contains(&sequence)) {
        Some((ListedPage::Found(page), _)) => {
            let index = page.records.binary_search_by_key(&sequence, |(sequence, _)| *sequence);
            let record = index.ok().map(|index| &page.records[index].1);
            let is_deleted = |sequence| {
                inboxes.is_recently_deleted(reader, conversation, sequence)
                    || fetched
                        .tombstones
                        .iter()
                        .any(|it| it.contains_record(conversation, sequence))
            };
            let may_be_erased = |record: &Record| match decode_annotation(record) {
                Some(Content::Edit { target_sequence, .. }) => {
                    is_deleted(target_sequence) || is_deleted(sequence)
                }
                Some(_) => is_deleted(sequence),
                None => is_live_message(record) && is_deleted(sequence),
            };
            let is_outdated = fetched.deletion_counts.get(&conversation) < Some(&deletion_count)
                && record.is_some_and(may_be_erased);
            match record.cloned() {
                _ if is_outdated => Lookup::Missing,
                Some(edit) if is_restricted(&edit, page.get_view()) => Lookup::RestrictedEdit(edit),
                record => Lookup::Ready(record),
            }
        }
        Some((ListedPage::Lost, _)) => Lookup::Ready(None),
        Some((ListedPage::Unreachable, _)) => Lookup::Unreachable,
        _ => Lookup::Missing,
    }
}

fn build_body(
    membership: Membership<'_>,
    change: Change,
    lookup: &Lookup,
) -> Result<Option<EventBody>, Error> {
    let Change { conversation, kind, sequence, .. } = change;
    if let Lookup::Ready(Some(record)) | Lookup::RestrictedEdit(record) = lookup {
        let Membership { service, caller, .. } = membership;
        let mut message = build_message(membership, sequence, record)?;
        if let Lookup::RestrictedEdit(_) = lookup {
            withhold_edit(&mut message);
        }
        if let ConversationKey::Group { .. } = conversation {
            service.apply_blocks_to_event(
                &*service.host.read_cell(caller.cell)?,
                caller,
                &mut message,
            );
        }
        return Ok(Some(EventBody::Message(message)));
    }
    let conversation_id = membership.service.shared.cipher.encrypt_conversation(conversation);
    if let Lookup::OmittedBefore(before) = *lookup {
        return Ok(Some(EventBody::Gap { conversation_id, after: sequence - 1, before }));
    }
    Ok(match kind {
        ChangeKind::Read => Some(EventBody::Read { conversation_id, sequence }),
        ChangeKind::Joined | ChangeKind::Deleted => {
            let deleted_sequence = (kind == ChangeKind::Deleted).then_some(sequence);
            Some(EventBody::Conversation { conversation_id, deleted_sequence })
        }
        ChangeKind::PeerPosition => match *lookup {
            Lookup::Positions(positions) => {
                Some(EventBody::PeerPosition { conversation_id, positions })
            }
            _ => None,
        },
        ChangeKind::Notification => Some(EventBody::Notification { sequence }),
        ChangeKind::NotificationsRead => Some(EventBody::NotificationsRead { sequence }),
        ChangeKind::Settings => Some(EventBody::Settings { conversation_id }),
        ChangeKind::Message | ChangeKind::RowChanged => None,
    })
}
