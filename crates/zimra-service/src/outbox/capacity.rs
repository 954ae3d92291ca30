//! Refuses the writes that would add to what a cell already fails to deliver.
//!
//! Entries of one topic merge, so most of a backlog is bounded by the cell's conversations and
//! follows. Only a write with a topic of its own needs a check: a new group, a change to one, a
//! deletion or a reply. The changes and deletions of a conversation share its backlog entries, so
//! each of them takes the same memory for any number of unreachable cells.

use std::collections::BTreeSet;
use std::time::Duration;

use zimra_protocol::{CellId, ConversationKey, Error, ErrorCode};
use zimra_social::messaging::{GroupChange, Series};
use zimra_social::outbox::{DeferredSeries, DeliveryClass};

use super::budget::NOTICE_COST;
use super::fair_queue::Flow;
use crate::{RETRY_DELAY, Service};

/// The time for which the entries before a new one may have waited for their first attempt.
const MAX_WAIT: Duration = Duration::from_secs(1);
/// The cost that a worker sends in a few seconds. Many accounts can queue far more than that within
/// `MAX_WAIT`, so beyond it each may have only one waiting topic.
const MAX_WAITING_COST: usize = 4 * 1024 * 1024;
/// The backlog that a destination which answers must work off before it is sent more.
const MAX_DESTINATION_ENTRY_COUNT: usize = 4096;
/// The backlog, about 12 MB, from which a queue takes no more from the flows that have filled it.
const SHARED_BACKLOG_ENTRY_COUNT: usize = 128 * 1024;
/// The entries that a flow may have beyond that, for the destinations of one write.
const FLOW_ENTRY_COUNT: usize = 1024;
/// The backlog from which a queue takes no more for any destination that has a part of it.
const MAX_BACKLOG_ENTRY_COUNT: usize = 1024 * 1024;

/// Returns `Overloaded` while the outbox is too far behind to take `change`. It runs on the holder
/// of the home cell of `group`.
pub(crate) fn check_change_capacity(
    service: &Service,
    group: ConversationKey,
    change: &GroupChange,
) -> Result<(), Error> {
    check_capacity(service, group)?;
    if let GroupChange::RemoveMember(_) = change {
        // The group's members bound these, because additions are checked.
        return Ok(());
    }
    check_series_capacity(service, group)
}

/// Like [`check_change_capacity`], for an edit or reaction, which is delivered as such a change.
pub(crate) fn check_annotation_capacity(
    service: &Service,
    conversation: ConversationKey,
) -> Result<(), Error> {
    check_capacity(service, conversation)?;
    check_series_capacity(service, conversation)
}

fn check_series_capacity(service: &Service, group: ConversationKey) -> Result<(), Error> {
    let (cell, class) = (group.get_home_cell(), DeliveryClass::Interactive);
    let state = service.host.peek_cell(cell).ok_or(ErrorCode::NotHolder)?;
    let (deferred, series) = (&state.outbox.get_queue(class).series, Series::Changes(group));
    // Every notice of the group names the changes that its cell lacks.
    if deferred.count_topics(series) * deferred.count_destinations(series)
        >= SHARED_BACKLOG_ENTRY_COUNT
    {
        return Err(create_overloaded_error());
    }
    check_series_length(deferred, series)?;
    let destinations = state.messaging.conversations.list_member_cells(group);
    check_backlog(service, cell, class, Some(group), destinations)
}

/// Like [`check_change_capacity`], for a user's deletion of the message `sequence`.
pub(crate) fn admit_deletion(
    service: &Service,
    conversation: ConversationKey,
    sequence: u64,
) -> Result<(), Error> {
    check_deletion_capacity(service, conversation)?;
    let (cell, now) = (conversation.get_home_cell(), service.host.get_time().monotonic);
    let source = service.outbox.get_pump(DeliveryClass::Interactive).get_source(cell);
    let (source, state) = source.zip(service.host.peek_cell(cell)).ok_or(ErrorCode::NotHolder)?;
    let is_admitted =
        source.borrow_mut().deletions.admit_deletion(&state, (conversation, sequence), now);
    is_admitted.then_some(()).ok_or_else(create_overloaded_error)
}

fn check_deletion_capacity(service: &Service, conversation: ConversationKey) -> Result<(), Error> {
    check_capacity(service, conversation)?;
    let state = service.host.peek_cell(conversation.get_home_cell()).ok_or(ErrorCode::NotHolder)?;
    let series = Series::Deletions(conversation, state.streams.gaps.count_recoveries());
    check_series_length(&state.outbox.get_queue(DeliveryClass::Interactive).series, series)
}

/// The bounds of the backlog's entries also apply to the topics that share them.
fn check_series_length(deferred: &DeferredSeries, series: Series) -> Result<(), Error> {
    let max_count = match deferred.count_all_topics() {
        ..SHARED_BACKLOG_ENTRY_COUNT => return Ok(()),
        SHARED_BACKLOG_ENTRY_COUNT..MAX_BACKLOG_ENTRY_COUNT => FLOW_ENTRY_COUNT,
        _ => 0,
    };
    if deferred.count_topics(series) > max_count { Err(create_overloaded_error()) } else { Ok(()) }
}

/// Returns `Overloaded` while a new topic of `conversation` would wait too long for its first attempt.
fn check_capacity(service: &Service, conversation: ConversationKey) -> Result<(), Error> {
    check_wait(service, conversation)?;
    let cell = conversation.get_home_cell();
    let state = service.host.peek_cell(cell).ok_or(ErrorCode::NotHolder)?;
    let conversations = &state.messaging.conversations;
    let cell_count = conversations.list_member_cells(conversation).count();
    let topic_cost = NOTICE_COST * cell_count + conversations.count_participants(conversation);
    if let Some(source) = service.outbox.get_pump(DeliveryClass::Interactive).get_source(cell)
        && source.borrow().count_waiting_topics() * topic_cost > MAX_WAITING_COST
        && !source.borrow_mut().reserve_topic(conversation, service.host.get_time().monotonic)
    {
        return Err(create_overloaded_error());
    }
    Ok(())
}

/// Like [`admit_deletion`], for an erasure, which waits while a member's cell that answers
/// has any backlog. So it advances at the rate of the slowest such cell. It waits for no unreachable
/// cell, because the deletions that those lack move to the archive.
pub(crate) fn check_spare_capacity(
    service: &Service,
    conversation: ConversationKey,
) -> Result<(), Error> {
    check_capacity(service, conversation)?;
    let (cell, class) = (conversation.get_home_cell(), DeliveryClass::Interactive);
    let state = service.host.peek_cell(cell).ok_or(ErrorCode::NotHolder)?;
    let is_behind = |destination| {
        state.outbox.get_queue(class).count_destination_backlog(destination) > 0
            && !is_unreachable(service, cell, class, destination)
    };
    let is_refused = state.messaging.conversations.list_member_cells(conversation).any(is_behind);
    if is_refused { Err(create_overloaded_error()) } else { Ok(()) }
}

/// Returns `Overloaded` while a new topic of `conversation` would follow one that is overdue.
pub(crate) fn check_wait(service: &Service, conversation: ConversationKey) -> Result<(), Error> {
    let (cell, class) = (conversation.get_home_cell(), DeliveryClass::Interactive);
    let source = service.outbox.get_pump(class).get_source(cell);
    let wait_start = source.and_then(|source| source.borrow().find_wait_start(conversation));
    let is_overdue = |(position, read_at)| {
        // An entry has a time if it was already late on an earlier holder.
        let entry_time =
            service.host.peek_cell(cell).and_then(|it| it.outbox.find_entry_time(class, position));
        service.host.get_time().monotonic - read_at > MAX_WAIT || entry_time.is_some()
    };
    if wait_start.is_some_and(is_overdue) { Err(create_overloaded_error()) } else { Ok(()) }
}

/// Returns `Overloaded` while a backlog of `cell` takes no new topic for one of `destinations`.
/// A write without a `conversation` is charged with the entries of all flows.
pub(crate) fn check_backlog(
    service: &Service,
    cell: CellId,
    class: DeliveryClass,
    conversation: Option<ConversationKey>,
    destinations: impl IntoIterator<Item = CellId>,
) -> Result<(), Error> {
    let state = service.host.peek_cell(cell).ok_or(ErrorCode::NotHolder)?;
    let queue = state.outbox.get_queue(class);
    let total_count = queue.count_backlog();
    if total_count < MAX_DESTINATION_ENTRY_COUNT {
        return Ok(());
    }
    let is_unreachable = |destination| is_unreachable(service, cell, class, destination);
    let is_full = |cell| match queue.count_destination_backlog(cell) {
        0 => false,
        _ if total_count >= MAX_BACKLOG_ENTRY_COUNT => true,
        entry_count => entry_count >= MAX_DESTINATION_ENTRY_COUNT && !is_unreachable(cell),
    };
    let destinations = BTreeSet::from_iter(destinations);
    let flow = conversation.map(Flow::from_conversation);
    let entries = destinations.iter().flat_map(|&cell| queue.list_backlog(cell));
    let mut own_entries =
        entries.filter(|(topic, _)| flow.is_none_or(|it| it == Flow::from_topic(*topic)));
    let is_refused = destinations.iter().copied().any(is_full)
        || (total_count >= SHARED_BACKLOG_ENTRY_COUNT
            && own_entries.nth(FLOW_ENTRY_COUNT).is_some());
    if is_refused { Err(create_overloaded_error()) } else { Ok(()) }
}

/// A cell with an unconfirmed member counts as unreachable, because no retry probes it with a held notice.
pub(crate) fn is_unreachable(
    service: &Service,
    cell: CellId,
    class: DeliveryClass,
    destination: CellId,
) -> bool {
    let source = service.outbox.get_pump(class).get_source(cell);
    source.is_some_and(|source| source.borrow().is_unreachable(destination))
        || class == DeliveryClass::Interactive
            && service.host.peek_cell(cell).is_some_and(|state| {
                state
                    .messaging
                    .conversations
                    .list_unconfirmed_changes()
                    .any(|(_, account, _)| account.cell == destination)
            })
}

pub(crate) fn create_overloaded_error() -> Error {
    Error::new(ErrorCode::Overloaded, "earlier changes have yet to reach other cells")
        .with_retry_after(RETRY_DELAY)
}
