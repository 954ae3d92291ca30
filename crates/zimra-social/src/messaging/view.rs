//! [`View`]: the part of a conversation that one account may read.

use std::ops::{Range, RangeInclusive};

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use zimra_protocol::api::MessageRange;
use zimra_protocol::{AccountKey, ConversationKey, Error};

use crate::recovery::MESSAGES_PER_RECOVERY;
use crate::{CellState, Rules};

/// The records of one period of membership, from joining to leaving.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Span {
    /// The sequence number of the last record before the span, or 0.
    pub(super) previous_sequence: u64,
    /// The record of the departure.
    pub(super) last_sequence: Option<u64>,
}

impl Span {
    /// The span of a founding member, and of both members of a direct conversation.
    pub(super) const ALL: Self = Self { previous_sequence: 0, last_sequence: None };

    pub(super) fn contains_record(self, sequence: u64) -> bool {
        self.select_sequences(0, sequence).contains(&sequence)
    }

    /// Returns the span's sequence numbers that are above `after` and at most `last`.
    pub(super) fn select_sequences(self, after: u64, last: u64) -> RangeInclusive<u64> {
        after.max(self.previous_sequence).saturating_add(1)
            ..=last.min(self.last_sequence.unwrap_or(last))
    }
}

/// One account's spans, oldest first.
pub(super) type Spans = SmallVec<[Span; 1]>;

/// Lists the numbers between two of `spans`, where the later one starts after a number in `passed`.
pub(super) fn list_absences(
    spans: &[Span],
    passed: Range<u64>,
) -> impl Iterator<Item = Range<u64>> {
    let pairs = spans.windows(2).filter(move |pair| passed.contains(&pair[1].previous_sequence));
    pairs.filter_map(|pair| Some(pair[0].last_sequence? + 1..pair[1].previous_sequence + 1))
}

/// Returns the numbers before `spans` that a row has `passed` although it already had a record. A
/// forced recovery has then lost the membership of that record.
pub(super) fn find_lost_membership(spans: &[Span], passed: &Range<u64>) -> Option<Range<u64>> {
    let previous_sequence = spans.first()?.previous_sequence;
    (passed.start > 0 && passed.contains(&previous_sequence)).then(|| 1..previous_sequence + 1)
}

/// Divides `spans` at the numbers that `conversation` skipped, so that no reader expects those. A return
/// to the group by the first record after a gap would look like such a division, so an empty span precedes it.
#[inline]
pub(super) fn exclude_gaps(
    spans: &[Span],
    state: &CellState,
    conversation: ConversationKey,
) -> Spans {
    let mut spans = Spans::from_slice(spans);
    for gap in state.streams.gaps.list_sequences(conversation.into()) {
        let floor = gap.end - 1;
        if let Some(index) = spans.iter().position(|span| span.contains_record(gap.start)) {
            spans.insert(index + 1, Span { previous_sequence: floor, ..spans[index] });
            spans[index].last_sequence = Some(gap.start - 1);
        } else if state.clock.get_rules() >= Rules::V0_7
            && let Some(index @ 1..) = spans.iter().position(|span| span.previous_sequence == floor)
        {
            spans.insert(index, Span { previous_sequence: floor, last_sequence: Some(floor) });
        }
    }
    spans
}

/// Returns whether [`exclude_gaps`] has divided `span` from an earlier one of `spans`.
pub(super) fn is_continuation(spans: &[Span], span: &Span) -> bool {
    span.previous_sequence.is_multiple_of(MESSAGES_PER_RECOVERY)
        && spans.first() != Some(span)
        && spans.iter().all(|it| it.last_sequence != Some(span.previous_sequence))
}

/// Returns whether the account of `spans` has joined again after the record `sequence`.
pub(super) fn has_later_join(spans: &[Span], sequence: u64) -> bool {
    let mut later_spans = spans.iter().skip(1).filter(|span| span.previous_sequence >= sequence);
    later_spans.any(|span| !is_continuation(spans, span))
}

/// The version of a conversation. Both numbers only rise, so copies merge by maximum.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// The sequence number of the last record.
    pub last_sequence: u64,
    /// The number of deleted messages.
    pub deletion_count: u64,
}

/// What a conversation's home cell reports to one member or former member.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct View {
    /// For a former member, it ends at the record of the departure.
    pub progress: Progress,
    pub(super) spans: Spans,
}

impl View {
    /// Returns whether the account may read the record `sequence`.
    pub fn contains_record(&self, sequence: u64) -> bool {
        sequence <= self.progress.last_sequence
            && self.spans.iter().any(|span| span.contains_record(sequence))
    }

    /// Returns the view of an account that has never been absent from `conversation`, up to the same end.
    pub fn add_absences(&self, state: &CellState, conversation: ConversationKey) -> Self {
        let spans = exclude_gaps(&[Span::ALL], state, conversation);
        Self { progress: self.progress, spans }
    }

    /// Returns the sequence numbers of a page in ascending order, and whether more records follow
    /// in the direction of `range`. A page skips the periods in which the account was absent.
    pub fn select_page(&self, range: MessageRange, limit: u64) -> (Vec<RangeInclusive<u64>>, bool) {
        let last_sequence = self.progress.last_sequence;
        let (after, last) = match range {
            MessageRange::Newest => (0, last_sequence),
            MessageRange::After(sequence) => (sequence, last_sequence),
            MessageRange::Before(sequence) => (0, last_sequence.min(sequence.saturating_sub(1))),
        };
        let candidates = self.spans.iter().map(|span| span.select_sequences(after, last));
        let candidates = candidates
            .filter(|sequences| !sequences.is_empty())
            .map(|sequences| (*sequences.start(), sequences.end() - sequences.start() + 1));
        let excess_count =
            candidates.clone().map(|(_, length)| length).sum::<u64>().saturating_sub(limit);
        let mut skip_count = if let MessageRange::After(_) = range { 0 } else { excess_count };
        let (mut page, mut remaining_count) = (Vec::new(), limit);
        for (first, length) in candidates {
            let offset = skip_count.min(length);
            let taken_count = remaining_count.min(length - offset);
            skip_count -= offset;
            remaining_count -= taken_count;
            if taken_count > 0 {
                page.push(first + offset..=first + offset + taken_count - 1);
            }
        }
        (page, excess_count > 0)
    }
}

/// Returns what `reader` may read of a conversation whose home is the cell of `state`.
pub fn get_view(
    state: &CellState,
    conversation: ConversationKey,
    reader: AccountKey,
) -> Result<View, Error> {
    let conversations = &state.messaging.conversations;
    let spans = conversations
        .get_spans(conversation, reader)
        .ok_or_else(|| conversations.create_membership_error(conversation, reader))?;
    let departure_sequence = spans.last().and_then(|span| span.last_sequence);
    let progress = Progress {
        last_sequence: departure_sequence
            .unwrap_or_else(|| state.streams.get_last_sequence(conversation.into())),
        deletion_count: conversations.get_deletion_count(conversation),
    };
    Ok(View { progress, spans: exclude_gaps(spans, state, conversation) })
}
