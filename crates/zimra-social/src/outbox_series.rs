//! [`DeferredSeries`]: the deferred topics of each [`Series`], stored once for all destinations.
//!
//! A destination has one range of numbers in a series, and one backlog entry, whose topic is the
//! range's first. The range contains every topic that the destination lacks. It may also contain
//! some that only others lack, which is safe because notices are idempotent.

use std::ops::RangeInclusive;

use zimra_protocol::{CellId, Timestamp};

use crate::Table;
use crate::checkpoint::checkpoint_fields;
use crate::messaging::Series;
use crate::outbox::Topic;

/// The deferred deletions and changes to groups of one queue.
#[derive(Default)]
pub struct DeferredSeries {
    /// The version and the time of deferral of each topic, by its number.
    topics: Table<(Series, u64), (u64, Timestamp)>,
    /// Both ends of a range are in `topics`.
    ranges: Table<(Series, CellId), RangeInclusive<u64>>,
}

checkpoint_fields!(DeferredSeries { topics, ranges });

impl DeferredSeries {
    /// Counts the topics of all series.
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

    /// Removes the topics up to `number` from the range of `cell`.
    pub(crate) fn trim_range(&mut self, (series, number): (Series, u64), cell: CellId) {
        let first = self.list_topics(series, cell).map(|it| it.0).find(|&it| it > number);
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
        }
    }
}

fn get_destination_keys(series: Series) -> RangeInclusive<(Series, CellId)> {
    (series, CellId(0))..=(series, CellId(u32::MAX))
}
