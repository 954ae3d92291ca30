//! The records outside a page that a reader needs to show it, because of edits and reactions.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use zimra_protocol::api::MessageRange;
use zimra_protocol::limits::MAX_ANNOTATION_DISTANCE;
use zimra_protocol::{AccountKey, ConversationKey, Error};
use zimra_social::messaging::{
    Content, RecordFilter, ShownRecords, View, decode_annotation, get_reach, is_edit_of,
};
use zimra_social::streams::Record;
use zimra_social::{CellState, Rules};

use crate::Service;

/// Few messages are followed by more annotations than this.
const FIRST_SEARCH_LENGTH: u64 = 16;
/// The records that one page reads for annotations: those after it, and those of one absence.
const MAX_SEARCH_LENGTH: u64 = 2 * MAX_ANNOTATION_DISTANCE;

/// What a page brings besides its records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Context {
    None,
    /// The later edits of its messages, and reactions to them.
    Annotations,
    /// The [`ShownRecords`], if its last record is an annotation.
    ShownRecords,
}

/// Lists the records outside the page `page_ranges` that can annotate its messages. Those include
/// records from the reader's absences, and none after the end of `view`.
///
/// Each absence can take a search, so this may shorten the page in the direction of `range`, and
/// then sets `has_more`.
pub(super) fn select_annotation_ranges(
    state: &CellState,
    (conversation, view): (ConversationKey, &View),
    range: MessageRange,
    (page_ranges, has_more): (&mut Vec<RangeInclusive<u64>>, &mut bool),
) -> Vec<RangeInclusive<u64>> {
    let distance = get_reach(state, conversation).annotation_distance;
    if distance == 0 {
        return Vec::new();
    }
    let mut history = match state.clock.get_rules() >= Rules::V0_7 {
        true => view.add_absences(state, conversation),
        // A reader's satellite of version 0.6.0 expects the context to follow the page.
        false => view.clone(),
    };
    loop {
        let ends = page_ranges.iter().skip(1).map(|next| next.start() - 1);
        let mut ranges = Vec::new();
        for (sequences, end) in page_ranges.iter().zip(ends.chain([view.progress.last_sequence])) {
            history.progress.last_sequence = end;
            ranges.extend(history.select_page(MessageRange::After(*sequences.end()), distance).0);
        }
        let length: u64 = ranges.iter().map(|it| it.end() - it.start() + 1).sum();
        if length <= MAX_SEARCH_LENGTH || page_ranges.len() == 1 {
            return ranges;
        }
        let is_ascending = matches!(range, MessageRange::After(_));
        page_ranges.remove(if is_ascending { page_ranges.len() - 1 } else { 0 });
        *has_more = true;
    }
}

/// Keeps those of `context` that are the current annotations of the ascending `records`.
pub(super) fn select_annotations(context: &mut Vec<(u64, Record)>, records: &[(u64, Record)]) {
    // An annotation replaces an earlier one with the same key.
    let get_key = |record: &Record| {
        let content = decode_annotation(record)?;
        Some((content.get_target()?, matches!(content, Content::Edit { .. }), record.sender))
    };
    let mut latest_sequences = BTreeMap::<_, u64>::new();
    for (sequence, record) in context.iter().chain(records) {
        if let Some(key) = get_key(record)
            && records.binary_search_by_key(&key.0, |it| it.0).is_ok()
        {
            let latest = latest_sequences.entry(key).or_default();
            *latest = (*latest).max(*sequence);
        }
    }
    let current_sequences = BTreeSet::from_iter(latest_sequences.into_values());
    context.retain(|(sequence, _)| current_sequences.contains(sequence));
}

/// Returns what a list shows of a `view` that ends with the annotation `last_sequence`.
pub(super) async fn read_shown_records(
    service: &Service,
    (conversation, reader): (ConversationKey, AccountKey),
    view: &View,
    last_sequence: u64,
) -> Result<ShownRecords, Error> {
    // The target of the annotation ends the search at the latest.
    for length in [FIRST_SEARCH_LENGTH, MAX_ANNOTATION_DISTANCE + 1] {
        let (ranges, _) = view.select_page(MessageRange::Before(last_sequence + 1), length);
        let filter = RecordFilter::LastShown(ranges.clone());
        let records =
            service.search_conversation(conversation, ranges, filter, Some(reader)).await?;
        if let Some(shown) = records.iter().rfind(|(_, record)| !record.is_auxiliary()) {
            let edit = records.iter().rfind(|(_, record)| is_edit_of(record, shown.0));
            return Ok([shown].into_iter().chain(edit).cloned().collect());
        }
    }
    Ok(Vec::new())
}
