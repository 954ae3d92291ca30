//! [`Series`]: the topics of a conversation that share a backlog entry, and the notice that retries them.
//!
//! The notice of a change names all earlier changes that its cell may lack. So it replaces their
//! notices, except for the members who left with one of them. Each deletion needs its own.

use serde::{Deserialize, Serialize};
use zimra_protocol::{CellId, ConversationKey, codec};

use super::deletions::DeletionId;
use super::delivery::{OvertakingNotice, Topic, build_notices};
use super::previews::Preview;
use crate::CellState;
use crate::outbox::{self, TopicChunk, Versions};

/// Bounds the work of one retry, also if its cell has no recipient of these topics.
const MAX_RETRIED_TOPICS: usize = 256;

/// Numbered topics of one conversation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Series {
    /// The changes to a group, by sequence number.
    Changes(ConversationKey),
    /// The deletions after this many forced recoveries, by the number of their [`DeletionId`].
    Deletions(ConversationKey, u8),
}

impl Series {
    /// Returns the series of `topic`, and its number in it.
    pub fn from_topic(topic: outbox::Topic) -> Option<(Self, u64)> {
        match topic {
            outbox::Topic::Messaging(Topic::GroupChange(conversation, sequence)) => {
                Some((Self::Changes(conversation), sequence))
            }
            outbox::Topic::Messaging(Topic::Deletion(id, conversation)) => {
                Some((Self::Deletions(conversation, id.recovery_count), id.number))
            }
            _ => None,
        }
    }

    pub(crate) fn get_topic(self, number: u64) -> Topic {
        match self {
            Self::Changes(conversation) => Topic::GroupChange(conversation, number),
            Self::Deletions(conversation, recovery_count) => {
                Topic::Deletion(DeletionId { recovery_count, number }, conversation)
            }
        }
    }
}

/// The retry of the first topics of one cell's range in a [`Series`].
pub struct SeriesRetry {
    /// It is `None` if the cell has no recipient of these topics.
    pub notice: Option<outbox::Notice>,
    /// The last topic that `notice` covers.
    pub last_topic: Topic,
    /// The sequence numbers of the covered topics.
    pub versions: Versions,
    /// The chunk that starts with `last_topic`, which the next retry needs.
    pub chunk: Option<TopicChunk>,
}

/// Returns the retry of the range of `cell` that starts with `first_topic`, if there is one. It
/// ends with the topic that reaches `max_bytes`.
pub fn build_series_retry(
    state: &CellState,
    (first_topic, mut versions): (Topic, Versions),
    cell: CellId,
    preview: &Preview,
    max_bytes: usize,
) -> Option<SeriesRetry> {
    let (series, first_number) = Series::from_topic(outbox::Topic::Messaging(first_topic))?;
    let deferred = &state.outbox.interactive.series;
    let range = deferred.get_range(series, cell).filter(|it| *it.start() == first_number)?;
    let chunk = deferred.find_chunk(series, cell);
    let topics = match series {
        Series::Changes(conversation) => {
            let members = state.messaging.conversations.list_participants(conversation, Some(cell));
            let departures = members.flat_map(|it| it.1).filter_map(|span| span.last_sequence);
            let sequences = departures.filter(|it| range.contains(it)).chain([*range.end()]);
            let sequences = std::collections::BTreeSet::from_iter(sequences).into_iter();
            Vec::from_iter(sequences.map(|it| (it, it)).take(MAX_RETRIED_TOPICS))
        }
        Series::Deletions(..) => {
            let topics = deferred.list_topics(series, cell).take(MAX_RETRIED_TOPICS);
            let topics =
                topics.take_while(|it| chunk.is_none_or(|chunk| it.0 <= chunk.first_number));
            topics.map(|(number, sequence, _)| (number, sequence)).collect()
        }
    };
    let (mut notices, mut size_bytes, mut last_topic) = (Vec::new(), 0, first_topic);
    for (index, &(number, sequence)) in topics.iter().enumerate() {
        last_topic = series.get_topic(number);
        versions.merge(Versions { first: sequence, last: sequence });
        let mut built = build_notices(state, last_topic, sequence, Some(cell), preview.clone());
        let Some(mut notice) = built.next().and_then(|it| OvertakingNotice::from_notice(it.1))
        else {
            continue;
        };
        if index + 1 == topics.len() || size_bytes + codec::measure_size(&notice) >= max_bytes {
            notices.push(notice);
            break;
        }
        if let Series::Changes(_) = series {
            notice
                .notice
                .recipients
                .retain(|(_, spans)| spans.iter().any(|span| span.last_sequence == Some(sequence)));
        }
        size_bytes += codec::measure_size(&notice);
        notices.push(notice);
    }
    let notice = (!notices.is_empty()).then_some(outbox::Notice::Series(notices));
    let chunk = chunk.filter(|chunk| series.get_topic(chunk.first_number) == last_topic);
    Some(SeriesRetry { notice, last_topic, versions, chunk })
}
