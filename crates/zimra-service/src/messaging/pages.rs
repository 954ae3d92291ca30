//! The one read of a conversation's home cell, which serves history, lists and event streams.

use std::sync::Arc;

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use zimra_protocol::api::{MessageRange, Role};
use zimra_protocol::{AccountKey, CellId, ConversationKey, Error, ErrorCode};
use zimra_social::messaging::{View, get_view};
use zimra_social::streams::Record;

use super::{Membership, commit_view};
use crate::Service;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct PageQuery {
    pub(super) conversation: ConversationKey,
    pub(super) range: MessageRange,
    pub(super) limit: usize,
    pub(super) includes_members: bool,
}

impl PageQuery {
    pub(super) fn new(conversation: ConversationKey, range: MessageRange, limit: usize) -> Self {
        Self { conversation, range, limit, includes_members: false }
    }
}

/// Asks for one page of each of several conversations that have the same home cell.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadPages {
    reader: AccountKey,
    queries: Vec<PageQuery>,
}

/// Records of one conversation, with its state as the reader sees it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Page {
    pub(super) view: View,
    pub(super) title: Option<Arc<str>>,
    pub(super) members: Option<Vec<(AccountKey, Role)>>,
    /// In ascending order of sequence number.
    pub(super) records: Vec<(u64, Record)>,
    /// The records reflect at least this many deletions, and at most those that `view` counts.
    pub(super) min_deletion_count: u64,
    pub(super) has_more: bool,
}

/// Reads records that the caller's inbox already lists, from their home cells in parallel. It leaves
/// later records to their notices, which bring them to all members of a cell at once.
pub(super) async fn read_pages(
    service: &Service,
    caller: AccountKey,
    queries: &[PageQuery],
) -> Result<Vec<Page>, Error> {
    let items = queries.iter().map(|query| (query.conversation.get_home_cell(), *query));
    let mut pages =
        service.call_cells(items, |queries| ReadPages { reader: caller, queries }).await?;
    for page in &mut pages {
        page.view.progress.last_sequence = page.records.last().map_or(0, |(sequence, _)| *sequence);
    }
    try_join_all(queries.iter().zip(&pages).map(|(&PageQuery { conversation, .. }, page)| {
        commit_view(Membership { service, caller, conversation }, &page.view)
    }))
    .await?;
    Ok(pages)
}

/// Reads any page, and commits the conversation's current version to the caller's inbox.
pub(super) async fn read_page(membership: Membership<'_>, query: PageQuery) -> Result<Page, Error> {
    let call = ReadPages { reader: membership.caller, queries: vec![query] };
    let mut pages = membership.service.call_cell(query.conversation.get_home_cell(), call).await?;
    let page = pages.pop().ok_or(ErrorCode::Internal)?;
    commit_view(membership, &page.view).await?;
    Ok(page)
}

pub(super) async fn read_local_pages(
    service: &Service,
    cell: CellId,
    call: &ReadPages,
) -> Result<Vec<Page>, Error> {
    let (mut pages, mut page_indexes, mut ranges) = (Vec::new(), Vec::new(), Vec::new());
    {
        let state = service.host.read_cell(cell)?;
        let conversations = &state.messaging.conversations;
        for &PageQuery { conversation, range, limit, includes_members } in &call.queries {
            let view = get_view(&state, conversation, call.reader)?;
            let (page_ranges, has_more) = view.select_page(range, limit as u64);
            for sequences in page_ranges {
                page_indexes.push(pages.len());
                ranges.push((conversation.into(), sequences));
            }
            let title = conversations.get_title(conversation, call.reader);
            let members =
                includes_members.then(|| conversations.list_roles(conversation, call.reader));
            let (records, min_deletion_count) = (Vec::new(), view.progress.deletion_count);
            pages.push(Page { view, title, members, records, min_deletion_count, has_more });
        }
    }
    let results = service.read_ranges(cell, &ranges).await?;
    for (page_index, records) in page_indexes.into_iter().zip(results) {
        pages[page_index].records.extend(records);
    }
    // A tombstone may stem from a deletion that was committed during an archive read.
    if pages.iter().flat_map(|page| &page.records).any(|(_, it)| it.get_payload().is_none()) {
        let queries = call.queries.iter().map(|it| PageQuery::new(it.conversation, it.range, 0));
        let call = ReadPages { reader: call.reader, queries: queries.collect() };
        for (page, empty_page) in pages.iter_mut().zip(service.call_cell(cell, call).await?) {
            page.view.progress.deletion_count = empty_page.view.progress.deletion_count;
        }
    }
    Ok(pages)
}
