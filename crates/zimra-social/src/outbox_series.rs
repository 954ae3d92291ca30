//! [`DeferredSeries`]: the deferred topics of each [`Series`], stored once for all destinations.
//!
//! A destination has one range of numbers in a series, and one backlog entry, whose topic is the
//! range's first. The range contains every topic that the destination lacks. It may also contain
//! some that only others lack, which is safe because notices are idempotent.
//!
//! An erasure can defer any number of deletions, so a full table moves them to a stream in chunks.
//! The first topic of a chunk stays, and no range is trimmed past it until [`RestoreTopics`] has
//! returned the others. A new chunk contains no end of a range, so no range lacks only a part of it.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use zimra_protocol::{CellId, Timestamp, codec};

use crate::messaging::Series;
use crate::outbox::Topic;
use crate::streams::{Body, Record, StreamKey, Streams};
use crate::{CellClock, Table};

/// The topics of all series from which deletions move to chunks.
const MAX_RESIDENT_TOPICS: usize = 64 * 1024;
const CHUNK_TOPIC_COUNT: usize = 256;
/// Bounds the work of one command in one series.
const MAX_NEW_CHUNKS: usize = 16;

/// The number of a topic, its version and its time of deferral.
pub(crate) type DeferredTopic = (u64, (u64, Timestamp));

/// Names consecutive topics of a series that have moved to one record.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TopicChunk {
    series: Series,
    pub(crate) first_number: u64,
    /// The sequence number of the record.
    pub sequence: u64,
}

impl TopicChunk {
    /// Returns the stream that has the record.
    pub fn get_stream(self) -> StreamKey {
        get_chunk_stream(self.series)
    }
}

/// Returns the topics of a chunk to their series.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RestoreTopics {
    chunk: TopicChunk,
    topics: Vec<DeferredTopic>,
}

impl RestoreTopics {
    /// `record` has no payload if the archive has lost every copy. The series then skips its topics.
    pub fn new(chunk: TopicChunk, record: Option<Record>) -> Self {
        let topics = record.and_then(|record| codec::decode(record.get_payload()?).ok());
        Self { chunk, topics: topics.unwrap_or_default() }
    }
}

/// The deferred deletions and changes to groups of one queue.
#[derive(Default)]
pub struct DeferredSeries {
    /// The version and the time of deferral of each topic, by its number.
    pub(crate) topics: Table<(Series, u64), (u64, Timestamp)>,
    /// Both ends of a range are in `topics`.
    pub(crate) ranges: Table<(Series, CellId), RangeInclusive<u64>>,
    /// The [`TopicChunk::sequence`] of each chunk, by its first topic, which is in `topics`.
    pub(crate) chunks: Table<(Series, u64), u64>,
}

impl DeferredSeries {
    /// Counts the topics of all series. Here and below, a chunk counts as its first topic.
    pub fn count_all_topics(&self) -> usize {
        self.topics.len()
    }

    /// Counts the topics of `series`.
    pub fn count_topics(&self, series: Series) -> usize {
        self.topics.count_range((series, 0)..=(series, u64::MAX))
    }

    /// Counts the destinations that have a range in `series`.
    pub fn count_destinations(&self, series: Series) -> usize {
        self.ranges.count_range(get_destination_keys(series))
    }

    /// Returns the numbers of the topics of `series` that `cell` may lack.
    pub fn get_range(&self, series: Series, cell: CellId) -> Option<RangeInclusive<u64>> {
        self.ranges.get(&(series, cell)).cloned()
    }

    /// Returns whether `topic` is in a range of `cell`.
    pub fn contains_topic(&self, topic: Topic, cell: CellId) -> bool {
        Series::from_topic(topic).is_some_and(|(series, number)| {
            self.get_range(series, cell).is_some_and(|range| range.contains(&number))
        })
    }

    /// Lists the number, version and time of deferral of the topics in the range of `cell`.
    pub fn list_topics(
        &self,
        series: Series,
        cell: CellId,
    ) -> impl Iterator<Item = (u64, u64, Timestamp)> {
        let ranges = self.get_range(series, cell).into_iter();
        ranges
            .flat_map(move |it| self.topics.range((series, *it.start())..=(series, *it.end())))
            .map(|(&(_, number), &(version, time))| (number, version, time))
    }

    /// Extends the range of `cell` to the topic `number`.
    pub(crate) fn insert_topic(
        &mut self,
        (series, number): (Series, u64),
        cell: CellId,
        version: u64,
        now: Timestamp,
    ) {
        self.topics.get_or_insert_with((series, number), || (version, now));
        let range = self.ranges.get_or_insert_with((series, cell), || number..=number);
        *range = number.min(*range.start())..=number.max(*range.end());
    }

    /// Returns the first chunk in the range of `cell`.
    pub(crate) fn find_chunk(&self, series: Series, cell: CellId) -> Option<TopicChunk> {
        let (first, last) = self.get_range(series, cell)?.into_inner();
        let (&(_, first_number), &sequence) =
            self.chunks.range((series, first)..=(series, last)).next()?;
        Some(TopicChunk { series, first_number, sequence })
    }

    /// Moves deletions of `series` to chunks while the table is full.
    pub(crate) fn archive_topics(&mut self, series: Series, streams: &mut Streams) {
        if matches!(series, Series::Changes(_)) || self.topics.len() <= MAX_RESIDENT_TOPICS {
            return;
        }
        let (stream, created_at) = (get_chunk_stream(series), CellClock::UNUSED_WALL_TIME);
        for topics in self.select_chunks(series) {
            let (sender, body) = (stream.get_owner(), Body::Payload(codec::encode(&topics)));
            let record = Record { sender, idempotency_key: None, created_at, body };
            self.chunks.insert((series, topics[0].0), streams.push_record(stream, &record));
            for &(number, _) in &topics[1..] {
                self.topics.remove(&(series, number));
            }
        }
    }

    /// Returns the topics of new chunks. It omits those that the next retry of a range needs.
    fn select_chunks(&self, series: Series) -> Vec<Vec<DeferredTopic>> {
        let ranges = self.ranges.range(get_destination_keys(series));
        let (starts, ends): (BTreeSet<_>, BTreeSet<_>) =
            ranges.map(|(_, range)| range.clone().into_inner()).unzip();
        let (mut chunks, mut chunk, mut first_index) = (Vec::new(), Vec::new(), 0);
        let topics = self.topics.range((series, 0)..=(series, u64::MAX));
        for (index, (key @ &(_, number), &value)) in topics.enumerate() {
            if starts.contains(&number) {
                first_index = index + CHUNK_TOPIC_COUNT;
            }
            if index < first_index || ends.contains(&number) || self.chunks.contains_key(key) {
                chunk.clear();
                continue;
            }
            chunk.push((number, value));
            if chunk.len() == CHUNK_TOPIC_COUNT {
                chunks.push(std::mem::take(&mut chunk));
                if chunks.len() == MAX_NEW_CHUNKS {
                    break;
                }
            }
        }
        chunks
    }

    pub(crate) fn restore_topics(&mut self, RestoreTopics { chunk, topics }: RestoreTopics) {
        let key = (chunk.series, chunk.first_number);
        if self.chunks.get(&key) == Some(&chunk.sequence) {
            self.chunks.remove(&key);
            for (number, value) in topics {
                self.topics.insert((chunk.series, number), value);
            }
        }
    }

    /// Removes the topics up to `number` from the range of `cell`, but no chunk.
    pub(crate) fn trim_range(&mut self, (series, number): (Series, u64), cell: CellId) {
        let first = (self.list_topics(series, cell).map(|it| it.0))
            .find(|&it| it > number || self.chunks.contains_key(&(series, it)));
        if let Some((range, first)) = self.ranges.remove(&(series, cell)).zip(first) {
            self.ranges.insert((series, cell), first..=*range.end());
        }
    }

    /// Removes the topics of `series` that precede or follow all of its ranges.
    pub(crate) fn remove_delivered_topics(&mut self, series: Series) {
        let ranges = self.ranges.range(get_destination_keys(series));
        let (first, last) = ranges.fold((u64::MAX, 0), |(first, last), (_, range)| {
            (first.min(*range.start()), last.max(*range.end()))
        });
        let is_delivered = |key: &(Series, u64)| !(first..=last).contains(&key.1);
        let mut keys = self.topics.range((series, 0)..=(series, u64::MAX)).map(|(&key, _)| key);
        let mut delivered_keys = Vec::from_iter(keys.by_ref().take_while(is_delivered));
        delivered_keys.extend(keys.rev().take_while(is_delivered));
        for key in delivered_keys {
            self.topics.remove(&key);
            self.chunks.remove(&key);
        }
    }
}

fn get_destination_keys(series: Series) -> RangeInclusive<(Series, CellId)> {
    (series, CellId(0))..=(series, CellId(u32::MAX))
}

fn get_chunk_stream(
    (Series::Changes(conversation) | Series::Deletions(conversation, _)): Series,
) -> StreamKey {
    StreamKey::DeferredDeletions(StreamKey::from(conversation).get_owner())
}

#[cfg(test)]
mod tests {
    use zimra_protocol::hash::hash_integer;
    use zimra_protocol::{AccountKey, ConversationKey};

    use super::*;

    #[test]
    fn chunks_lose_no_topic_in_any_order_of_deferrals_and_retries() {
        let creator = AccountKey { cell: CellId(9), index: 0 };
        let [series, other] =
            [0, 1].map(|number| Series::Deletions(ConversationKey::Group { creator, number }, 0));
        let (mut deferred, mut streams) = (DeferredSeries::default(), Streams::new(creator.cell));
        for number in 0..MAX_RESIDENT_TOPICS as u64 {
            deferred.insert_topic((other, number), CellId(0), number, Timestamp(0));
        }
        let mut undelivered = BTreeSet::new();
        for step in 0..3000 {
            let random = hash_integer(step);
            let cell = CellId((random % 3) as u32);
            if step < 600 {
                let first = 100 * step + (random >> 8) % 2000;
                for number in first..first + 150 {
                    deferred.insert_topic((series, number), cell, number, Timestamp(0));
                    undelivered.insert((cell, number));
                }
            }
            let chunk = deferred.find_chunk(series, cell);
            let numbers = deferred.list_topics(series, cell).map(|it| it.0);
            let numbers =
                numbers.take_while(|&it| chunk.is_none_or(|chunk| it <= chunk.first_number));
            let max_count = if step < 300 { 0 } else { (random >> 24) % 400 };
            let sent_numbers = Vec::from_iter(numbers.take(max_count as usize));
            deferred.archive_topics(series, &mut streams);
            if let Some(chunk) = chunk.filter(|_| random >> 63 == 0) {
                let record = streams.get_tail_record(chunk.get_stream(), chunk.sequence);
                deferred.restore_topics(RestoreTopics::new(chunk, record.map(Record::into_owned)));
            }
            sent_numbers.iter().for_each(|&number| _ = undelivered.remove(&(cell, number)));
            if let Some(&number) = sent_numbers.last() {
                deferred.trim_range((series, number), cell);
                deferred.remove_delivered_topics(series);
            }
        }
        assert!(streams.get_last_sequence(get_chunk_stream(series)) > 100);
        assert_eq!(
            (undelivered.len(), deferred.count_topics(series), deferred.chunks.len()),
            (0, 0, 0)
        );
    }
}
