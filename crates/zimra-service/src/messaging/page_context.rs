//! The records outside a page that a reader needs to show it, because of edits and reactions.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use zimra_protocol::api::MessageRange;
use zimra_protocol::limits::MAX_ANNOTATION_DISTANCE;
use zimra_protocol::{ConversationKey, Error};
use zimra_social::CellState;
use zimra_social::messaging::{
    Content, ShownRecords, View, decode_annotation, get_reach, is_edit_of,
};
use zimra_social::streams::Record;

use crate::Service;

/// Few messages are followed by more annotations than this.
const FIRST_SEARCH_LENGTH: u64 = 16;

/// What a page brings besides its records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Context {
    None,
    /// The later edits of its messages, and reactions to them.
    Annotations,
    /// The [`ShownRecords`], if its last record is an annotation.
    ShownRecords,
}

/// Lists the records of `view` that can annotate a page whose last record is `last_sequence`.
pub(super) fn list_annotation_ranges(
    state: &CellState,
    conversation: ConversationKey,
    view: &View,
    last_sequence: u64,
) -> Vec<RangeInclusive<u64>> {
    let distance = get_reach(state, conversation).annotation_distance;
    if distance == 0 {
        Vec::new()
    } else {
        view.select_page(MessageRange::After(last_sequence), distance).0
    }
}

/// Keeps those of the ascending `records` that are the current annotations of `targets`.
pub(super) fn select_annotations(records: &mut Vec<(u64, Record)>, targets: RangeInclusive<u64>) {
    let mut replaced = BTreeSet::new();
    records.reverse();
    records.retain(|(_, record)| {
        decode_annotation(record).is_some_and(|content| {
            let (target, is_edit) = (content.get_target(), matches!(content, Content::Edit { .. }));
            target.is_some_and(|it| targets.contains(&it))
                && replaced.insert((target, is_edit, record.sender))
        })
    });
    records.reverse();
}

/// Returns what a list shows of a `view` that ends with the annotation `last_sequence`.
pub(super) async fn read_shown_records(
    service: &Service,
    conversation: ConversationKey,
    view: &View,
    last_sequence: u64,
) -> Result<ShownRecords, Error> {
    // The target of the annotation ends the search at the latest.
    for length in [FIRST_SEARCH_LENGTH, MAX_ANNOTATION_DISTANCE + 1] {
        let (ranges, _) = view.select_page(MessageRange::Before(last_sequence + 1), length);
        let ranges = Vec::from_iter(ranges.into_iter().map(|it| (conversation.into(), it)));
        let records = service.read_ranges(conversation.get_home_cell(), &ranges).await?.concat();
        if let Some(shown) = records.iter().rfind(|(_, record)| !record.is_auxiliary()) {
            let edit = records.iter().rfind(|(_, record)| is_edit_of(record, shown.0));
            return Ok([shown].into_iter().chain(edit).cloned().collect());
        }
    }
    Ok(Vec::new())
}
