//! Recounts the unread messages of rows from before version 0.5.0, when they are first read.
//!
//! Those versions did not always exclude a deletion, a change to a group or an own message, and only
//! the conversation's records tell which. The same holds after a forced recovery of either cell.
//! No read reveals the count of a row before its recount has finished.

use std::ops::Range;
use std::time::Duration;

use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use zimra_protocol::api::MessageRange;
use zimra_protocol::limits::MAX_PAGE_ITEMS;
use zimra_protocol::{AccountKey, ConversationKey, Error, ErrorCode, MonotonicTime};
use zimra_social::messaging::{RecordFilter, Recount, get_view, is_live_message};

use crate::Service;

/// A read that needs a further step after this time gets a retry signal. The retry continues there.
pub(super) const MAX_DURATION: Duration = Duration::from_secs(1);
const MAX_CONCURRENT_STEPS: usize = 16;

/// Asks a conversation's home cell for the [`Recount`] of the first page of `sequences`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BuildRecount {
    pub(super) reader: AccountKey,
    pub(super) conversation: ConversationKey,
    pub(super) sequences: Range<u64>,
}

/// Returns the retry signal for a read that would reveal the count of a row before its recount.
pub(super) fn create_recount_error() -> Error {
    Error::new(ErrorCode::Unavailable, "the recount of unread_count has not finished")
}

/// Recounts those of `conversations` that need it, and whose cells answer.
pub(crate) async fn recount_rows(
    service: &Service,
    reader: AccountKey,
    conversations: Vec<ConversationKey>,
) -> Result<(), Error> {
    let deadline = service.host.get_time().monotonic + MAX_DURATION;
    if conversations.len() > MAX_CONCURRENT_STEPS {
        service.probe_cells(conversations.iter().map(|it| it.get_home_cell()));
    }
    let recounts = conversations.into_iter().map(|it| recount_row(service, reader, it, deadline));
    // A failure cancels no step in flight, so a slow cell's rows make progress too.
    let results: Vec<_> =
        stream::iter(recounts).buffer_unordered(MAX_CONCURRENT_STEPS).collect().await;
    results.into_iter().collect()
}

async fn recount_row(
    service: &Service,
    reader: AccountKey,
    conversation: ConversationKey,
    deadline: MonotonicTime,
) -> Result<(), Error> {
    let cell = conversation.get_home_cell();
    loop {
        let sequences = service
            .host
            .read_cell(reader.cell)?
            .messaging
            .inboxes
            .get_recount(reader, conversation);
        let Some(sequences) = sequences.filter(|_| !service.check_unreachable(cell)) else { break };
        if service.host.get_time().monotonic >= deadline {
            return Err(create_recount_error());
        }
        let call =
            service.call_monitored_cell(cell, BuildRecount { reader, conversation, sequences });
        let Some(command) = service.skip_if_unreachable(cell, call).await? else { break };
        service.call_cell(reader.cell, command).await?;
    }
    Ok(())
}

/// Runs on the holder of the conversation's home cell.
pub(super) async fn build_recount(
    service: &Service,
    call: &BuildRecount,
) -> Result<Recount, Error> {
    let BuildRecount { reader, conversation, sequences: Range { start, .. } } = *call;
    let (messages, end) = read_live_messages(service, call).await?;
    let live_sequences = messages.into_iter().map(|(sequence, _)| sequence).collect();
    Ok(Recount { index: reader.index, conversation, sequences: start..end, live_sequences })
}

/// Returns the number and sender of others' live messages in the first page of `sequences`, and the
/// end of that page.
pub(super) async fn read_live_messages(
    service: &Service,
    call: &BuildRecount,
) -> Result<(Vec<(u64, AccountKey)>, u64), Error> {
    let BuildRecount { reader, conversation, sequences: Range { start, mut end } } = *call;
    let (cell, mut ranges) = (conversation.get_home_cell(), Vec::new());
    // There is no view if a forced recovery has lost the membership.
    if let Ok(mut view) = get_view(&*service.host.read_cell(cell)?, conversation, reader) {
        view.progress.last_sequence = view.progress.last_sequence.min(end.saturating_sub(1));
        let after = MessageRange::After(start.saturating_sub(1));
        let (page, has_more) = view.select_page(after, MAX_PAGE_ITEMS.into());
        end = page.last().filter(|_| has_more).map_or(end, |last| last.end() + 1);
        ranges = page;
    }
    let filter = RecordFilter::LiveHeaders;
    let records = service.search_conversation(conversation, ranges, filter, Some(reader)).await?;
    let messages = records
        .into_iter()
        .filter(|(_, record)| record.sender != reader && is_live_message(record));
    Ok((messages.map(|(sequence, record)| (sequence, record.sender)).collect(), end))
}
