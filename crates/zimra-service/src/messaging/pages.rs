//! The one read of a conversation's home cell, which serves history, lists and event streams.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use zimra_protocol::api::{AccountSummary, MessageRange, Role};
use zimra_protocol::limits::{MAX_FRAME_BYTES, MAX_TEXT_BYTES};
use zimra_protocol::{AccountKey, CellId, ConversationKey, Error, ErrorCode};
use zimra_social::messaging::{
    Progress, RecordFilter, SetPreview, Summary, View, create_not_found_error, is_live_message,
};
use zimra_social::streams::{Record, StreamKey};

use super::page_context::{
    Context, read_shown_records, select_annotation_ranges, select_annotations,
};
use super::views::get_listed_sequence;
use super::{Membership, ReportedView, commit_view};
use crate::account_versions::AccountVersion;
use crate::records::RecordSearch;
use crate::{Service, archive};

/// The records that a page with a small `max_bytes` reads before it knows their size.
const MIN_SAMPLE_LENGTH: usize = 16;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct PageQuery {
    pub(super) conversation: ConversationKey,
    pub(super) range: MessageRange,
    pub(super) limit: usize,
    pub(super) includes_members: bool,
    /// The page ends with the record that reaches this size.
    pub(super) max_bytes: Option<usize>,
    pub(super) context: Context,
}

impl PageQuery {
    pub(super) fn new(conversation: ConversationKey, range: MessageRange, limit: usize) -> Self {
        Self {
            conversation,
            range,
            limit,
            includes_members: false,
            max_bytes: None,
            context: Context::None,
        }
    }

    /// Returns the likely records of the page, if they are known without the conversation's state.
    fn predict_records(&self) -> Option<(StreamKey, RangeInclusive<u64>)> {
        let limit = self.limit as u64;
        let sequences = match self.range {
            MessageRange::Newest => return None,
            MessageRange::After(sequence) => {
                sequence.checked_add(1)?..=sequence.checked_add(limit)?
            }
            MessageRange::Before(sequence) => {
                sequence.saturating_sub(limit)..=sequence.checked_sub(1)?
            }
        };
        Some((self.conversation.into(), sequences))
    }
}

/// Asks for one page of each of several conversations that have the same home cell. The result is
/// `None` for one that `reader` has never been a member of.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadPages {
    reader: AccountKey,
    queries: Vec<PageQuery>,
}

/// Records of one conversation, with its state as the reader sees it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Page {
    report: ReportedView,
    /// The title is that of the last record of [`Self::get_progress`].
    pub(super) title: Option<Arc<str>>,
    pub(super) members: Option<Vec<(AccountKey, Role)>>,
    /// Describes those of `members` that are in the conversation's home cell, in the same order.
    pub(super) member_summaries: Vec<(AccountSummary, AccountVersion)>,
    /// In ascending order of sequence number.
    pub(super) records: Vec<(u64, Record)>,
    /// The records of [`PageQuery::context`], in the same order.
    pub(super) context: Vec<(u64, Record)>,
    /// The records reflect at least this many deletions, and at most those that the view counts.
    pub(super) min_deletion_count: u64,
    pub(super) has_more: bool,
    /// Whether [`PageQuery::max_bytes`] has ended the page.
    pub(super) is_truncated: bool,
}

impl Page {
    /// Returns the version of the conversation, which can be after the records.
    pub(super) fn get_progress(&self) -> Progress {
        self.report.view.progress
    }

    pub(super) fn get_view(&self) -> &View {
        &self.report.view
    }

    /// Returns the number of further records that probably fill the page to `max_bytes`.
    fn estimate_read_length(&self, max_bytes: Option<usize>) -> u64 {
        let Some(max_bytes) = max_bytes else { return u64::MAX };
        let payloads = self.records.iter().filter_map(|(_, record)| record.get_payload());
        let size_bytes: usize = payloads.map(<[u8]>::len).sum();
        (match self.records.len() {
            0 => max_bytes.div_ceil(MAX_TEXT_BYTES).max(MIN_SAMPLE_LENGTH),
            length => (max_bytes.saturating_sub(size_bytes) * length).div_ceil(size_bytes.max(1)),
        }) as u64
    }

    fn truncate_records(&mut self, max_bytes: usize) {
        let mut size_bytes = 0;
        self.records.retain(|(_, record)| {
            self.is_truncated = size_bytes >= max_bytes;
            size_bytes += record.get_payload().map_or(0, <[u8]>::len);
            !self.is_truncated
        });
    }

    /// Requires [`Context::ShownRecords`].
    pub(super) fn into_summary(mut self) -> Summary {
        let last = self.records.pop();
        let last_sequence = last.as_ref().map_or(0, |(sequence, _)| *sequence);
        self.context.extend(last.filter(|(_, record)| !record.is_auxiliary()));
        Summary { title: self.title, last_sequence, shown_records: self.context }
    }
}

/// The queries of one call of [`read_pages`], whose reply must fit a frame. The page of a row has up to three
/// texts: a message, and its edit as both record and context. A fourth allows for its spans and attachments.
const MAX_CALL_QUERY_COUNT: usize = MAX_FRAME_BYTES / (4 * MAX_TEXT_BYTES);

/// The result of reading a conversation that the reader's inbox lists.
pub(super) enum ListedPage {
    Found(Box<Page>),
    /// A forced recovery lost the group, or the reader's membership.
    Lost,
    /// The conversation's home cell or its archive does not answer.
    Unreachable,
}

/// Reads records that the caller's inbox already lists, from their home cells in parallel. It leaves
/// later records to their notices, which bring them to all members of a cell at once, except for the
/// changes to a group, which the title reflects.
pub(super) async fn read_pages(
    service: &Service,
    caller: AccountKey,
    queries: &[PageQuery],
) -> Result<Vec<ListedPage>, Error> {
    let replies = queries.chunks(MAX_CALL_QUERY_COUNT).map(|queries| {
        let items = queries.iter().map(|query| (query.conversation.get_home_cell(), *query));
        service.call_reachable_cells(items, |queries| ReadPages { reader: caller, queries })
    });
    let replies = try_join_all(replies).await?.into_iter().flatten();
    let pages = queries.iter().zip(replies).map(async |(query, reply)| match reply {
        Some(Some(page)) => {
            let last_record = page.records.last().map_or(0, |(sequence, _)| *sequence);
            let last_sequence = last_record.max(page.report.get_last_change());
            let membership = Membership { service, caller, conversation: query.conversation };
            commit_page(membership, &page, last_sequence)
                .await
                .map(|()| ListedPage::Found(Box::new(page)))
        }
        Some(None) => Ok(ListedPage::Lost),
        None => Ok(ListedPage::Unreachable),
    });
    try_join_all(pages).await
}

/// Reads any page, and commits the conversation's current version to the caller's inbox.
pub(super) async fn read_page(membership: Membership<'_>, query: PageQuery) -> Result<Page, Error> {
    archive::prefetch_ranges(membership.service, query.predict_records());
    let call = ReadPages { reader: membership.caller, queries: vec![query] };
    let listed_sequence = get_listed_sequence(membership);
    let mut pages = membership.service.call_cell(query.conversation.get_home_cell(), call).await?;
    let page = pages.pop().flatten();
    if page.as_ref().map(|page| page.get_progress().last_sequence) < listed_sequence {
        // A forced recovery has lost what the inbox lists, so lists must ask the conversation's cell.
        let command = SetPreview { conversation: query.conversation, preview: None };
        membership.service.call_cell(membership.caller.cell, command).await?;
    }
    let page = page.ok_or_else(create_not_found_error)?;
    commit_page(membership, &page, page.get_progress().last_sequence).await?;
    Ok(page)
}

/// Commits the view of `page` up to `last_sequence`.
async fn commit_page(
    membership: Membership<'_>,
    page: &Page,
    last_sequence: u64,
) -> Result<(), Error> {
    let mut report = page.report.clone();
    report.view.progress.last_sequence = last_sequence;
    let excluded =
        page.records.iter().chain(&page.context).filter(|(_, record)| !is_live_message(record));
    commit_view(membership, &report, excluded.map(|(sequence, _)| *sequence).collect()).await
}

pub(super) async fn read_local_pages(
    service: &Service,
    cell: CellId,
    call: &ReadPages,
) -> Result<Vec<Option<Page>>, Error> {
    let (mut pages, mut unread_ranges) = (Vec::new(), vec![VecDeque::new(); call.queries.len()]);
    let mut annotation_ranges = Vec::new();
    {
        let state = service.host.read_cell(cell)?;
        let conversations = &state.messaging.conversations;
        for &PageQuery { conversation, range, limit, includes_members, context, .. } in
            &call.queries
        {
            let report = match ReportedView::from_state(&state, conversation, call.reader) {
                Err(error) if error.code == ErrorCode::NotFound => {
                    pages.push(None);
                    continue;
                }
                result => result?,
            };
            let (mut page_ranges, mut has_more) = report.view.select_page(range, limit as u64);
            if context == Context::Annotations {
                let (source, page) =
                    ((conversation, &report.view), (&mut page_ranges, &mut has_more));
                let ranges = select_annotation_ranges(&state, source, range, page);
                annotation_ranges
                    .extend(ranges.into_iter().map(|it| (pages.len(), (conversation.into(), it))));
            }
            unread_ranges[pages.len()].extend(page_ranges);
            let title = conversations.get_title(conversation, call.reader);
            let members =
                includes_members.then(|| conversations.list_roles(conversation, call.reader));
            let local_members = members.iter().flatten().filter(|(it, _)| it.cell == cell);
            let member_summaries = local_members
                .map(|(it, _)| service.get_versioned_summary(&state, it.index, call.reader.cell))
                .collect();
            let (records, min_deletion_count) = (Vec::new(), report.view.progress.deletion_count);
            pages.push(Some(Page {
                report,
                title,
                members,
                member_summaries,
                records,
                context: Vec::new(),
                min_deletion_count,
                has_more,
                is_truncated: false,
            }));
        }
    }
    // The size of an archived record is unknown, so a page with `max_bytes` reads a sample first.
    for _ in 0..2 {
        let (mut page_indexes, mut ranges) = (Vec::new(), Vec::new());
        for (index, (page, query)) in pages.iter().zip(&call.queries).enumerate() {
            let record_count =
                page.as_ref().map_or(0, |it| it.estimate_read_length(query.max_bytes));
            for sequences in take_sequences(&mut unread_ranges[index], record_count) {
                page_indexes.push(index);
                ranges.push((query.conversation.into(), sequences));
            }
        }
        if ranges.is_empty() {
            break;
        }
        // One read sees a deleted message and its edits alike.
        let (context_indexes, context_ranges): (Vec<_>, Vec<_>) =
            annotation_ranges.drain(..).unzip();
        let search = (call.queries.len() == 1 && !context_ranges.is_empty()).then(|| {
            let filter = RecordFilter::Annotated(ranges.iter().map(|it| it.1.clone()).collect());
            RecordSearch { filter, payer: Some(call.reader) }
        });
        ranges.extend(context_ranges);
        let mut results = service.search_ranges(cell, &ranges, search.as_ref()).await?.into_iter();
        for (page_index, records) in page_indexes.into_iter().zip(&mut results) {
            if let Some(page) = &mut pages[page_index] {
                page.records.extend(records);
            }
        }
        for (page_index, records) in context_indexes.into_iter().zip(results) {
            if let Some(page) = &mut pages[page_index] {
                page.context.extend(records);
            }
        }
    }
    for ((page, query), unread) in pages.iter_mut().zip(&call.queries).zip(unread_ranges) {
        if let Some((page, max_bytes)) = page.as_mut().zip(query.max_bytes) {
            page.truncate_records(max_bytes);
            page.is_truncated |= !unread.is_empty();
        }
    }
    let completions = pages.iter_mut().zip(&call.queries).filter_map(|(page, query)| {
        Some(complete_context(service, call.reader, page.as_mut()?, query))
    });
    // A tombstone may stem from a deletion that was committed during an archive read.
    if try_join_all(completions).await?.contains(&true) {
        let queries = call.queries.iter().map(|it| PageQuery::new(it.conversation, it.range, 0));
        let call = ReadPages { reader: call.reader, queries: queries.collect() };
        for (page, empty_page) in pages.iter_mut().zip(service.call_cell(cell, call).await?) {
            if let Some((page, empty_page)) = page.as_mut().zip(empty_page) {
                page.report.view.progress.deletion_count = empty_page.get_progress().deletion_count;
            }
        }
    }
    Ok(pages)
}

/// Gives `page` the context that `query` asks for. Returns whether any record that was read is a tombstone.
async fn complete_context(
    service: &Service,
    reader: AccountKey,
    page: &mut Page,
    query: &PageQuery,
) -> Result<bool, Error> {
    let Some((last, record)) = page.records.last() else { return Ok(false) };
    if query.context == Context::ShownRecords && record.is_auxiliary() {
        page.context = Box::pin(read_shown_records(
            service,
            (query.conversation, reader),
            &page.report.view,
            *last,
        ))
        .await?;
    }
    let has_tombstone =
        page.records.iter().chain(&page.context).any(|(_, it)| it.get_payload().is_none());
    if query.context == Context::Annotations && !page.context.is_empty() {
        select_annotations(&mut page.context, &page.records);
    }
    Ok(has_tombstone)
}

/// Removes the first `sequence_count` sequence numbers from `ranges`, and returns them.
fn take_sequences(
    ranges: &mut VecDeque<RangeInclusive<u64>>,
    mut sequence_count: u64,
) -> impl Iterator<Item = RangeInclusive<u64>> {
    std::iter::from_fn(move || {
        let (first, last) = ranges.pop_front_if(|_| sequence_count > 0)?.into_inner();
        let end = first.saturating_add(sequence_count).min(last + 1);
        if end <= last {
            ranges.push_front(end..=last);
        }
        sequence_count -= end.saturating_sub(first);
        Some(first..=end - 1)
    })
}
