//! The cell's side of archiving: the version of each partition, and the batch in transit.
//!
//! A batch is sealed by a committed command before it is sent, so every holder of the cell sends
//! the same records under one version. A record deleted after sealing may reach one archive holder
//! as a payload and another as a tombstone; its erasure in the next batch makes them equal.

use std::ops::{Range, RangeInclusive};

use serde::{Deserialize, Serialize};
use zimra_protocol::{Timestamp, codec};

use super::tail::{Tail, Tails};
use super::{
    EvictReplyLists, Record, RecordAudit, RecordId, RecordProbe, RecordRef, ReplaceHolder,
    RestoreReplyList, StreamId, Streams, TrimAcknowledgedBatch,
};
use crate::{PREFETCH_BATCH_LENGTH, Shared, define_requests};

/// Bounds the time for which trimming a batch occupies a worker.
pub const MAX_BATCH_RECORDS: usize = 2048;
const MAX_BATCH_BYTES: usize = 1024 * 1024;
/// Microseconds since the Unix epoch fit in this many bits until the year 2540.
const VERSION_TIME_BITS: u32 = 54;
/// Bounds one step of planning to about a millisecond. A partition has about 100,000 streams.
pub(super) const PLAN_STEP_STREAMS: usize = 4096;

/// Consecutive records of one stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordRange {
    /// The stream.
    pub stream: StreamId,
    /// The first sequence number.
    pub first: u64,
    /// The last sequence number.
    pub last: u64,
}

impl RecordRange {
    /// Lists the ids of the records.
    pub fn list_ids(self) -> impl DoubleEndedIterator<Item = RecordId> {
        (self.first..=self.last).map(move |sequence| (self.stream, sequence))
    }
}

/// The changes that take a partition from one version to the next.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// The version that an archive holder must have before it accepts the batch.
    pub base_version: u64,
    /// The new version. Its high bits count the cell's forced recoveries, so it is above every
    /// version that one of them lost. The time of sealing does the same for a restored backup.
    pub version: u64,
    /// The new records, in stream order, with one range for each stream.
    pub ranges: Vec<RecordRange>,
    /// The records of earlier batches that become tombstones.
    pub erasures: Vec<RecordId>,
}

/// Like [`Manifest::get_seal_time`], for the batch with `version`.
pub fn get_seal_time(version: u64) -> Timestamp {
    Timestamp(version % (1 << VERSION_TIME_BITS))
}

impl Manifest {
    /// Returns the wall time of sealing, or a later time if the previous batch has one.
    pub fn get_seal_time(&self) -> Timestamp {
        get_seal_time(self.version)
    }

    /// Returns the lowest version of a batch that follows the next forced recovery after `version`.
    pub fn get_next_floor(version: u64) -> u64 {
        (version | ((1 << VERSION_TIME_BITS) - 1)).saturating_add(1)
    }

    /// Lists the ids of the new records.
    pub fn list_ids(&self) -> impl Iterator<Item = RecordId> {
        self.ranges.iter().flat_map(|range| range.list_ids())
    }
}

/// The part of a cell's history that one archive shard holds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Partition {
    /// The version of the last trimmed batch, or 0. A holder with a lower version is stale.
    pub version: u64,
    /// The version of the last trimmed batch that had erasures.
    pub erasure_version: u64,
    /// Whether one of the three archive holders has not confirmed `version`, or is to be replaced.
    pub is_under_replicated: bool,
    /// The size of the records that are still in the tail.
    pub tail_bytes: usize,
    /// The batch that is sealed but not trimmed.
    pub sealed_batch: Option<Shared<Manifest>>,
}

impl Partition {
    /// Returns the version of the sealed batch, or else that of the last trimmed one.
    pub fn get_last_version(&self) -> u64 {
        self.sealed_batch.as_ref().map_or(self.version, |batch| batch.version)
    }

    /// Makes the sealed batch, if there is one, lead from the partition's version to `version`.
    pub(crate) fn renumber_sealed_batch(&mut self, version: u64) {
        if let Some(batch) = &mut self.sealed_batch {
            let manifest = Manifest::clone(batch);
            *batch = Shared::new(Manifest { base_version: self.version, version, ..manifest });
        }
    }
}

/// A candidate for a partition's next batch.
#[derive(Clone, Debug)]
pub struct BatchPlan {
    /// The content.
    pub manifest: Manifest,
    /// The encoded size of the records.
    pub size_bytes: usize,
    /// Whether the batch reached a size limit.
    pub is_full: bool,
    record_count: usize,
    remaining_streams: Option<RangeInclusive<StreamId>>,
}

/// Fixes the content of a partition's next batch. It does nothing if the plan is out of date.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SealBatch {
    /// The partition's number.
    pub partition: u32,
    /// The content, from [`Streams::start_plan`].
    pub manifest: Manifest,
}

/// Records that at least two archive holders synced a version, and removes its batch from the tail.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TrimBatch {
    /// The partition's number.
    pub partition: u32,
    /// The version. Repeating the current version only updates `is_under_replicated`.
    pub version: u64,
    /// Whether the third holder has not confirmed the version.
    pub is_under_replicated: bool,
}

define_requests! {
    Streams: Command -> Outcome {
        SealBatch -> (),
        TrimBatch -> (),
        EvictReplyLists -> (),
        RestoreReplyList -> (),
        RecordAudit -> (),
        TrimAcknowledgedBatch -> (),
        RecordProbe -> (),
        ReplaceHolder -> (),
    }
}

impl Streams {
    /// Returns a partition that has at least one stream.
    pub fn get_partition(&self, number: u32) -> Option<&Partition> {
        self.partitions.get(&number)
    }

    /// Lists the partitions with their numbers.
    pub fn list_partitions(&self) -> impl Iterator<Item = (u32, &Partition)> {
        self.partitions.iter().map(|(number, partition)| (*number, partition))
    }

    /// Returns whether the holders of the partition `number` may have a batch or a file of it.
    pub fn has_archived_data(&self, number: u32) -> bool {
        self.get_partition(number).is_some_and(|partition| partition.get_last_version() > 0)
            || self.has_unarchived_media(number)
    }

    /// Returns whether the tail of the partition `number` has a record of a file. It scans all streams.
    pub fn has_unarchived_media(&self, number: u32) -> bool {
        self.list_media_records(number).next().is_some()
    }

    /// Lists the records of files in the tail of the partition `number`. It scans all streams.
    pub(crate) fn list_media_records(
        &self,
        number: u32,
    ) -> impl Iterator<Item = (StreamId, RecordRef<'_>)> {
        let tails = self.tails.list_tails(StreamId::get_range(StreamId::list_owners(number)));
        tails.filter(|tail| tail.stream.is_media()).flat_map(|tail| {
            let stream = tail.stream;
            tail.list_records(0..=u64::MAX).map(move |(_, record)| (stream, record))
        })
    }

    /// Lists the deleted records of `partition` whose payload the archive may still have.
    pub fn list_pending_erasures(&self, partition: u32) -> impl Iterator<Item = RecordId> {
        let (first, last) = StreamId::get_range(StreamId::list_owners(partition)).into_inner();
        self.erasures.range((first, 0)..=(last, u64::MAX)).map(|(id, ())| *id)
    }

    /// Lists the streams of `partition`, each with its archived sequence number. An evicted reply list
    /// is included while its header is in the tail; an archived header follows its list's records.
    pub(crate) fn list_archived_ends(&self, partition: u32) -> impl Iterator<Item = RecordId> {
        let tails = self.tails.list_tails(StreamId::get_range(StreamId::list_owners(partition)));
        tails.flat_map(|tail| {
            self.list_evicted_ends(tail).chain([(tail.stream, tail.get_archived_sequence())])
        })
    }

    /// Returns a number above the version of every batch from before the last forced recovery.
    pub fn get_version_floor(&self) -> u64 {
        u64::from(self.gaps.count_recoveries()) << VERSION_TIME_BITS
    }

    /// Starts the plan of a batch with the pending erasures of `partition`.
    pub fn start_plan(&self, partition: u32, now: Timestamp) -> BatchPlan {
        let (first, last) = StreamId::get_range(StreamId::list_owners(partition)).into_inner();
        let erasures: Vec<_> =
            self.list_pending_erasures(partition).take(MAX_BATCH_RECORDS).collect();
        let base_version = self.get_partition(partition).map_or(0, |partition| partition.version);
        let version = (self.get_version_floor() + now.0).max(base_version + 1);
        let is_full = erasures.len() == MAX_BATCH_RECORDS;
        BatchPlan {
            is_full,
            manifest: Manifest { base_version, version, ranges: Vec::new(), erasures },
            size_bytes: 0,
            record_count: 0,
            remaining_streams: Some(first..=last),
        }
    }

    /// Adds to `plan` the records of its next streams that were not created within `recent`, and those
    /// of files at any age. Returns whether further streams remain. The state may change between two calls.
    pub fn extend_plan(&self, plan: &mut BatchPlan, recent: &Range<Timestamp>) -> bool {
        let Some(streams) = plan.remaining_streams.take() else { return false };
        let mut tails = self.tails.list_tails(streams.clone());
        let step = Vec::from_iter(tails.by_ref().take(PLAN_STEP_STREAMS).filter(Tail::has_records));
        let step = step.chunks(PREFETCH_BATCH_LENGTH).inspect(|it| Tail::prefetch_starts(it));
        for tail in step.flatten() {
            // Holders' clocks differ, so an old record can follow a recent one. Only a prefix
            // leaves, and a range cannot span the gap of a forced recovery.
            let mut next_sequence = None;
            let old_records = tail.list_records(0..=u64::MAX).take_while(|(sequence, record)| {
                (!recent.contains(&record.created_at) || tail.stream.is_media())
                    && next_sequence.replace(sequence + 1).is_none_or(|next| next == *sequence)
            });
            for (sequence, record) in old_records {
                plan.add_record((tail.stream, sequence), &record);
                if plan.record_count == MAX_BATCH_RECORDS || plan.size_bytes >= MAX_BATCH_BYTES {
                    plan.is_full = true;
                    return false;
                }
            }
        }
        plan.remaining_streams = tails.next().map(|tail| tail.stream..=*streams.end());
        plan.remaining_streams.is_some()
    }

    /// Returns the records of a sealed batch, in the order of its ranges.
    pub fn copy_batch_records(&self, manifest: &Manifest) -> Vec<Record> {
        let batches = manifest.ranges.chunks(PREFETCH_BATCH_LENGTH);
        let ranges = batches.inspect(|it| self.prefetch_ranges(it)).flatten().filter_map(|range| {
            Some(self.tails.get_tail(range.stream)?.list_records(range.first..=range.last))
        });
        ranges.flatten().map(|(_, record)| record.into_owned()).collect()
    }

    fn prefetch_ranges(&self, ranges: &[RecordRange]) {
        Tails::prefetch_ends(ranges.iter().map(|range| (&self.tails, range.stream)));
    }

    /// `visit_last_record` receives the last record of each stream whose tail is trimmed whole.
    pub(crate) fn apply_command(
        &mut self,
        command: Command,
        visit_last_record: impl FnMut(StreamId, u64, &RecordRef),
    ) -> Outcome {
        match command {
            Command::SealBatch(SealBatch { partition, manifest }) => {
                let partition = self.partitions.get_or_default(partition);
                if partition.version == manifest.base_version {
                    partition.sealed_batch.get_or_insert_with(|| Shared::new(manifest));
                }
                Outcome::SealBatch(())
            }
            Command::TrimBatch(command) => {
                self.trim_batch(&command, visit_last_record);
                Outcome::TrimBatch(())
            }
            Command::EvictReplyLists(command) => {
                self.evict_reply_lists(&command);
                Outcome::EvictReplyLists(())
            }
            Command::RestoreReplyList(command) => {
                self.restore_reply_list(&command);
                Outcome::RestoreReplyList(())
            }
            Command::RecordAudit(command) => {
                self.record_audit(command);
                Outcome::RecordAudit(())
            }
            Command::TrimAcknowledgedBatch(TrimAcknowledgedBatch { membership_number, trim }) => {
                if membership_number == self.get_membership_number(trim.partition) {
                    self.trim_batch(&trim, visit_last_record);
                }
                Outcome::TrimAcknowledgedBatch(())
            }
            Command::RecordProbe(command) => {
                self.record_probe(command);
                Outcome::RecordProbe(())
            }
            Command::ReplaceHolder(command) => {
                self.replace_holder(&command);
                Outcome::ReplaceHolder(())
            }
        }
    }

    /// Returns whether a record of the tail is part of a sealed batch.
    pub(super) fn is_sealed(&self, (stream, sequence): RecordId) -> bool {
        let partition = self.get_partition(stream.get_partition());
        partition.and_then(|partition| partition.sealed_batch.as_ref()).is_some_and(|manifest| {
            let index = manifest.ranges.binary_search_by_key(&stream, |range| range.stream);
            index.is_ok_and(|index| sequence <= manifest.ranges[index].last)
        })
    }

    fn trim_batch(
        &mut self,
        command: &TrimBatch,
        mut visit_last_record: impl FnMut(StreamId, u64, &RecordRef),
    ) {
        let Some(partition) = self.partitions.get_mut(&command.partition) else { return };
        let manifest = partition.sealed_batch.take_if(|batch| batch.version == command.version);
        for range in manifest.iter().flat_map(|manifest| &manifest.ranges) {
            let completions = &mut self.under_replicated_completions;
            if completions.get(&range.stream).is_some_and(|&sequence| sequence <= range.last) {
                completions.remove(&range.stream);
            }
        }
        let is_degraded = self.is_degraded(command.partition);
        let partition = self.partitions.get_or_default(command.partition);
        if manifest.is_some() || partition.version == command.version {
            partition.version = command.version;
            partition.is_under_replicated = command.is_under_replicated || is_degraded;
        }
        let Some(manifest) = manifest else { return };
        for id in &manifest.erasures {
            partition.erasure_version = command.version;
            self.erasures.remove(id);
        }
        let mut removed_bytes = 0;
        for ranges in manifest.ranges.chunks(PREFETCH_BATCH_LENGTH) {
            self.prefetch_ranges(ranges);
            for range in ranges {
                let visit =
                    |record: &RecordRef| visit_last_record(range.stream, range.last, record);
                removed_bytes += self.tails.trim_records(range.stream, range.last, visit);
            }
        }
        self.partitions.get_or_default(command.partition).tail_bytes -= removed_bytes;
    }
}

impl BatchPlan {
    /// Leaves out the streams before `first`, which must be in the partition.
    pub fn skip_streams(&mut self, first: StreamId) {
        self.remaining_streams = self.remaining_streams.take().map(|it| first..=*it.end());
    }

    fn add_record(&mut self, (stream, sequence): RecordId, record: &RecordRef) {
        match self.manifest.ranges.last_mut() {
            Some(range) if range.stream == stream => range.last = sequence,
            _ => self.manifest.ranges.push(RecordRange { stream, first: sequence, last: sequence }),
        }
        self.size_bytes += codec::measure_size(record);
        self.record_count += 1;
    }
}
