//! Checks the history of a distributed run on all of its machines.
//!
//! Each part holds [`PARTITIONS_PER_PART`] partitions as encoded records, and checks one on each core
//! at a time. [`zimra_history::Partitioning`] defines which records a partition needs.

use std::num::NonZeroU32;
use std::path::PathBuf;
use std::sync::Mutex;

use anyhow::Result;
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::Serialize;
use serde::de::DeserializeOwned;
use zimra_history::{
    CheckOptions, Checker, Findings, PartialFindings, Partition, Partitioning, Record, StreamKey,
};
use zimra_protocol::codec;

use crate::encoded_values::decode_values;
use crate::parts::Parts;
use crate::{history_files, progress};

/// More partitions make each checker's indexes smaller, but copy each post to more of them.
const PARTITIONS_PER_PART: usize = 32;

/// The encoded values for each partition of the run.
struct Outboxes(Vec<Mutex<Vec<u8>>>);

/// The encoded values that one partition received from each part.
struct Inbox {
    partition: Partition,
    messages: Vec<Vec<u8>>,
}

/// Checks the union of all parts' histories. The findings are complete on part 0 only, except that
/// each part keeps the deliveries that it found.
pub(crate) async fn check_histories(
    parts: &Parts,
    paths: &[PathBuf],
    options: CheckOptions,
) -> Result<Findings> {
    let partition_count = (parts.own.count * PARTITIONS_PER_PART) as u32;
    let partitioning = Partitioning(NonZeroU32::try_from(partition_count)?);
    let progress = progress::start_stage("partitioning the history", 1);
    let (records, truncated_file_count) = route_records(paths, partitioning)?;
    let records = records.exchange_values(parts, partitioning).await?;
    let requests =
        request_streams(&records, partitioning)?.exchange_values(parts, partitioning).await?;
    let writes = supply_writes(&records, requests, partitioning)?;
    let writes = writes.exchange_values(parts, partitioning).await?;
    drop(progress);

    let progress = progress::start_stage("checking the history", PARTITIONS_PER_PART as u64);
    let check_partition = |(records, writes): (Inbox, Inbox)| -> Result<PartialFindings> {
        let mut checker = Checker::with_partition(options, records.partition);
        for record in records.list_values().chain(writes.list_values()) {
            checker.add_record(record?);
        }
        drop((records, writes));
        progress.inc(1);
        Ok(checker.finish_partition())
    };
    let results: Vec<_> = records.into_par_iter().zip(writes).map(check_partition).collect();
    let mut merged = PartialFindings::default();
    merged.findings.statistics.unchecked.truncated_file_count = truncated_file_count;
    for result in results {
        merged.merge(result?);
    }
    let deliveries = std::mem::take(&mut merged.findings.deliveries);
    parts.gather_values(&merged).await?.into_iter().for_each(|other| merged.merge(other));
    Ok(Findings { deliveries, ..merged.finish(options) })
}

/// A device's operations are all in one file, so they keep their order. Also counts truncated files.
fn route_records(paths: &[PathBuf], partitioning: Partitioning) -> Result<(Outboxes, u64)> {
    let outboxes = Outboxes::new(partitioning);
    let route_file = |path: &PathBuf| {
        let is_truncated = history_files::read_history(path, |record| {
            partitioning
                .route_record(&record)
                .for_each(|index| outboxes.push_value(index, &record));
            Ok(())
        })?;
        Ok(u64::from(is_truncated))
    };
    let truncated_file_count = paths.par_iter().map(route_file).sum::<Result<_>>()?;
    Ok((outboxes, truncated_file_count))
}

/// Sends each stream that a partition requires, with that partition's index, to the stream's owner.
fn request_streams(records: &[Inbox], partitioning: Partitioning) -> Result<Outboxes> {
    let outboxes = Outboxes::new(partitioning);
    records.par_iter().try_for_each(|inbox| -> Result<()> {
        let mut streams = FxHashSet::default();
        for record in inbox.list_values::<Record>() {
            let record = record?;
            if record.get_account().is_some_and(|account| inbox.partition.contains(account)) {
                record.visit_required_streams(|stream| _ = streams.insert(stream));
            }
        }
        for stream in streams {
            let owner_index = partitioning.select_index(stream.get_owner());
            outboxes.push_value(owner_index, &(stream, inbox.partition.index));
        }
        Ok(())
    })?;
    Ok(outboxes)
}

/// Sends each write to the partitions that requested its stream and do not have it yet.
fn supply_writes(
    records: &[Inbox],
    requests: Vec<Inbox>,
    partitioning: Partitioning,
) -> Result<Outboxes> {
    let outboxes = Outboxes::new(partitioning);
    records.par_iter().zip(requests).try_for_each(|(records, requests)| -> Result<()> {
        let mut requesters = FxHashMap::<StreamKey, Vec<Partition>>::default();
        for request in requests.list_values() {
            let (stream, index) = request?;
            requesters.entry(stream).or_default().push(Partition { partitioning, index });
        }
        for record in records.list_values::<Record>() {
            let record = record?;
            let partitions = record.get_written_stream().and_then(|it| requesters.get(&it));
            (partitions.into_iter().flatten())
                .filter(|partition| !partition.is_destination(&record))
                .for_each(|partition| outboxes.push_value(partition.index, &record));
        }
        Ok(())
    })?;
    Ok(outboxes)
}

impl Outboxes {
    fn new(partitioning: Partitioning) -> Self {
        Self((0..partitioning.0.get()).map(|_| Mutex::default()).collect())
    }

    fn push_value(&self, partition_index: u32, value: &impl Serialize) {
        let outbox = self.0[partition_index as usize].lock();
        codec::encode_into(value, &mut outbox.expect("no holder of the lock panics"));
    }

    /// Partition `i` is on part `i % part_count`.
    async fn exchange_values(
        self,
        parts: &Parts,
        partitioning: Partitioning,
    ) -> Result<Vec<Inbox>> {
        let mut outboxes =
            self.0.into_iter().map(|it| it.into_inner().expect("no holder of the lock panics"));
        let mut inboxes = Vec::new();
        for index in (parts.own.index as u32..partitioning.0.get()).step_by(parts.own.count) {
            let messages = outboxes.by_ref().take(parts.own.count).collect();
            let messages = parts.exchange_bytes(messages).await?;
            inboxes.push(Inbox { partition: Partition { partitioning, index }, messages });
        }
        Ok(inboxes)
    }
}

impl Inbox {
    fn list_values<T: DeserializeOwned>(&self) -> impl Iterator<Item = Result<T>> {
        self.messages.iter().flat_map(|message| decode_values(message))
    }
}
