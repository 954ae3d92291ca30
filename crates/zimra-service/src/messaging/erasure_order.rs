//! The order in which a deleted account's records become tombstones.
//!
//! A tombstone has no target, so a page then shows what the erased annotation had replaced. Each
//! annotation is therefore erased after those records, although the erasure goes from the newest to the oldest.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use zimra_protocol::api::MessageRange;
use zimra_protocol::limits::MAX_ANNOTATION_DISTANCE;
use zimra_protocol::{AccountKey, ConversationKey, Error};
use zimra_social::messaging::{Content, RecordFilter, View, decode_annotation, is_erasable};
use zimra_social::streams::Record;

use crate::Service;

/// One record to erase.
pub(super) struct Erasure {
    pub(super) sequence: u64,
    /// The message of an edit or reaction.
    pub(super) target_sequence: Option<u64>,
    /// The newest record of the page that is live until this one is erased.
    pub(super) newest_sequence: u64,
}

/// Lists the live records of `sender` in the page `ranges` of its `view`, with those that they replace.
pub(super) async fn list_erasures(
    service: &Service,
    (conversation, sender): (ConversationKey, AccountKey),
    mut view: View,
    ranges: Vec<RangeInclusive<u64>>,
) -> Result<Vec<Erasure>, Error> {
    let read_own_records = async |ranges: Vec<RangeInclusive<u64>>| {
        let filter = RecordFilter::Sender(sender);
        let records =
            service.search_conversation(conversation, ranges, filter, Some(sender)).await?;
        let records = records.into_iter();
        Ok::<_, Error>(Vec::from_iter(
            records.filter(|it| it.1.sender == sender && is_erasable(&it.1)),
        ))
    };
    let Some(first_sequence) = ranges.first().map(|it| *it.start()) else { return Ok(Vec::new()) };
    let page = read_own_records(ranges).await?;
    let first_target = page.iter().map(|it| get_subject(it).0).min();
    let mut earlier = Vec::new();
    if let Some(target) = first_target.filter(|&it| it < first_sequence) {
        view.progress.last_sequence = first_sequence - 1;
        let (ranges, _) =
            view.select_page(MessageRange::After(target - 1), MAX_ANNOTATION_DISTANCE);
        earlier = read_own_records(ranges).await?;
    }
    let mut versions = BTreeMap::<_, BTreeSet<u64>>::new();
    for record in earlier.iter().chain(&page) {
        versions.entry(get_subject(record)).or_default().insert(record.0);
    }
    let erasures = page.iter().rev().flat_map(|record| {
        let subject @ (message, _) = get_subject(record);
        versions.remove(&subject).into_iter().flatten().map(move |sequence| Erasure {
            sequence,
            target_sequence: (message != sequence).then_some(message),
            newest_sequence: record.0,
        })
    });
    Ok(erasures.collect())
}

/// Returns the message that a record is or annotates, and whether it is a reaction. One sender's records
/// with the same result replace each other.
fn get_subject((sequence, record): &(u64, Record)) -> (u64, bool) {
    let content = decode_annotation(record);
    let target = content.as_ref().and_then(Content::get_target);
    (target.unwrap_or(*sequence), matches!(content, Some(Content::Reaction { .. })))
}
