//! The calls that an archive holder answers or makes. Each use of its store is a blocking job.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use zimra_protocol::{Error, ErrorCode, JobPool, Priority, SatelliteId, StoreError};
use zimra_social::streams::{Manifest, Record, RecordId, RecordRange, StreamId};
use zimra_social::{TypedRequest, define_requests};

use super::early_erasures::merge_first_erasures;
use super::holder::{Batch, Holder, HolderError, VersionPage};
use super::key_index::IndexedKey;
use super::media::{CheckedFiles, copy_batch_files};
use super::placement::Placement;
use super::prefetch::{self, PushRecords, PushedRecords};
use super::{PartitionId, abandoned_chunks, reconciliation, repair};
use crate::records::RecordSearch;
use crate::steps::STEP_BYTES;
use crate::{CallOptions, Service};

/// The options of every call for which no user is waiting.
pub(super) const BACKGROUND_OPTIONS: CallOptions = CallOptions {
    timeout: Duration::from_secs(5),
    priority: Priority::Bulk,
    handler_time: Duration::ZERO,
};

/// Syncs a batch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WriteBatch {
    pub(super) partition: PartitionId,
    pub(super) placement: Placement,
    pub(super) batch: Arc<Batch>,
}

/// Replaces those of `ids` that the holder has with tombstones, ahead of their batch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EraseRecords {
    pub(super) partition: PartitionId,
    /// The version under which [`FindErasures`] reports them. It is above the partition's.
    pub(super) version: u64,
    pub(super) ids: Vec<RecordId>,
}

/// Returns the holder's version and the records of `ids`, if it has at least `version`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadRecords {
    pub(super) partition: PartitionId,
    pub(super) placement: Placement,
    pub(super) version: u64,
    pub(super) ids: Vec<RecordId>,
}

/// Like [`ReadRecords`] of one conversation, for the records that a filter selects. It needs release 7.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SearchRecords(pub(super) ReadRecords, pub(super) RecordSearch);

/// Like [`ReadRecords`], for the record of `stream` that the index has for `key`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindKey {
    pub(super) partition: PartitionId,
    pub(super) placement: Placement,
    pub(super) version: u64,
    pub(super) stream: StreamId,
    pub(super) key: IndexedKey,
    /// The numbers that the cell has not archived. A later chunk may have replaced such a record.
    pub(super) unarchived_sequences: Vec<Range<u64>>,
}

/// A sequence number from the key index, and its record unless the cell has not archived it.
pub(crate) type IndexMatch = (u64, Option<Record>);

/// Succeeds if the holder has `version` and finds no damage. Returns the last version verified, or 0.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AuditPartition {
    pub(super) partition: PartitionId,
    pub(super) placement: Placement,
    pub(super) version: u64,
    /// The holder verifies the next few batches after this version, if there is one.
    pub(super) verified_version: Option<u64>,
}

/// Returns the batches that follow `version` to another holder.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadBatches {
    pub(super) partition: PartitionId,
    pub(super) version: u64,
}

/// Returns a page of the partitions that the callee stores, without those that `holder` does not hold.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListPartitions {
    pub(super) holder: SatelliteId,
    pub(super) first: Option<PartitionId>,
}

/// Tells the callee that it shares a partition with `peer`. An empty store would not know that.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AnnouncePeer {
    pub(super) peer: SatelliteId,
}

/// Returns the holder's first manifest within `versions` that has erasures.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindErasures {
    pub(super) partition: PartitionId,
    pub(super) versions: Range<u64>,
}

/// Returns the ids of those `keys` that the holder has on a tombstone, in any branch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindDeletedKeys {
    pub(super) partition: PartitionId,
    pub(super) keys: Vec<(RecordId, IndexedKey)>,
}

/// Compares the holder's copy with `version`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProbeCopy {
    pub(super) partition: PartitionId,
    pub(super) version: u64,
}

/// The result of [`ProbeCopy`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CopyState {
    pub(super) stored_version: u64,
    pub(super) has_version: bool,
    /// Whether the holder can supply a batch that follows the version.
    pub(super) has_next_batch: bool,
}

impl CopyState {
    /// Returns whether the holder has any batch. It must have been asked for version 0.
    pub(super) fn has_batches(&self) -> bool {
        self.stored_version > 0 || self.has_next_batch
    }
}

/// Returns the parts of `ranges` that no batch up to `version` has. The holder must have `version`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindMissingRecords {
    pub(super) partition: PartitionId,
    pub(super) placement: Placement,
    pub(super) version: u64,
    pub(super) ranges: Vec<RecordRange>,
}

define_requests! {
    Archive: WorkerCall -> WorkerReply {
        WriteBatch -> (),
        ReadRecords -> (u64, Vec<Record>),
        FindKey -> (u64, Option<IndexMatch>),
        AuditPartition -> u64,
        ReadBatches -> Vec<Batch>,
        PushRecords -> (),
        PushedRecords -> (),
        ListPartitions -> VersionPage,
        FindErasures -> Option<Manifest>,
        ProbeCopy -> CopyState,
        FindMissingRecords -> Vec<RecordRange>,
        EraseRecords -> (),
        FindDeletedKeys -> Vec<RecordId>,
        AnnouncePeer -> (),
        SearchRecords -> (u64, Vec<(RecordId, Record)>),
    }
}

/// Sends `call` to the worker of `satellite` that serves `partition`. No call waits for a retired one.
pub(super) async fn call_holder<C: TypedRequest<crate::WorkerCall, crate::WorkerReply>>(
    service: &Service,
    partition: PartitionId,
    satellite: SatelliteId,
    call: C,
    options: CallOptions,
) -> Result<C::Output, Error> {
    if service.host.get_slots().is_retired(satellite) {
        return Err(Error::new(
            ErrorCode::Unavailable,
            format!("satellite {satellite} is retired"),
        ));
    }
    service.call_worker(partition.locate_worker(service, satellite), call, options).await
}

/// Compares the copy of `satellite` with `version`.
pub(super) async fn probe_copy(
    service: &Service,
    partition: PartitionId,
    satellite: SatelliteId,
    version: u64,
) -> Result<CopyState, Error> {
    let call = ProbeCopy { partition, version };
    call_holder(service, partition, satellite, call, CallOptions::default()).await
}

pub(crate) async fn handle_worker_call(
    service: &Service,
    call: &WorkerCall,
) -> Result<WorkerReply, Error> {
    let (partition, placement) = match *call {
        WorkerCall::WriteBatch(WriteBatch { partition, placement, .. })
        | WorkerCall::ReadRecords(ReadRecords { partition, placement, .. })
        | WorkerCall::SearchRecords(SearchRecords(ReadRecords { partition, placement, .. }, _))
        | WorkerCall::FindKey(FindKey { partition, placement, .. })
        | WorkerCall::AuditPartition(AuditPartition { partition, placement, .. })
        | WorkerCall::FindMissingRecords(FindMissingRecords { partition, placement, .. }) => {
            (partition, Some(placement))
        }
        WorkerCall::FindErasures(FindErasures { partition, .. })
        | WorkerCall::FindDeletedKeys(FindDeletedKeys { partition, .. })
        | WorkerCall::EraseRecords(EraseRecords { partition, .. })
        | WorkerCall::ProbeCopy(ProbeCopy { partition, .. })
        | WorkerCall::ReadBatches(ReadBatches { partition, .. }) => (partition, None),
        WorkerCall::AnnouncePeer(AnnouncePeer { peer }) => {
            reconciliation::add_peers(service, [peer]);
            return Ok(WorkerReply::AnnouncePeer(()));
        }
        WorkerCall::ListPartitions(ref call) => {
            return list_partitions(service, call).await.map(WorkerReply::ListPartitions);
        }
        WorkerCall::PushRecords(ref call) => {
            prefetch::start_push(service, call.clone());
            return Ok(WorkerReply::PushRecords(()));
        }
        WorkerCall::PushedRecords(ref push) => {
            prefetch::accept_push(service, push.clone()).await;
            return Ok(WorkerReply::PushedRecords(()));
        }
    };
    // The cell counts the replies to these calls as copies.
    let assignment = placement
        .filter(|_| matches!(call, WorkerCall::WriteBatch(_) | WorkerCall::AuditPartition(_)));
    if let Some(placement) = assignment {
        reconciliation::register_copy(service, partition, placement);
    }
    let mut files = CheckedFiles::new();
    if let WorkerCall::WriteBatch(WriteBatch { placement, batch, .. }) = call {
        files = Box::pin(copy_batch_files(service, partition, *placement, batch)).await?;
    }
    let _charge = match call {
        WorkerCall::SearchRecords(SearchRecords(read, search)) => {
            service.admit_scan(search.payer, read.ids.len()).await?
        }
        _ => None,
    };
    let owned_call = call.clone();
    let job = run_holder_job(service, Some(partition), move |holder| {
        assignment.map_or(Ok(()), |placement| holder.store_placement(partition, placement))?;
        execute_call(holder, owned_call, &files)
    });
    let reply =
        job.await?.map_err(|it| convert_holder_error(service, partition, placement, &it))?;
    if let WorkerCall::AuditPartition(audit) = call {
        abandoned_chunks::start_due_sweep(service, audit);
    }
    Ok(reply)
}

/// Returns the reply to a call that has failed with `error`, and starts a repair if that can help.
pub(super) fn convert_holder_error(
    service: &Service,
    partition: PartitionId,
    placement: Option<Placement>,
    error: &HolderError,
) -> Error {
    match error {
        HolderError::InvalidBatch | HolderError::Store(StoreError::Unavailable(_)) => {
            tracing::warn!(%error, "an archive call failed");
        }
        HolderError::Dropped => {}
        _ => repair::start_repair(service, partition, placement),
    }
    Error::new(ErrorCode::Unavailable, error.to_string())
}

async fn list_partitions(
    service: &Service,
    &ListPartitions { holder: caller, first }: &ListPartitions,
) -> Result<VersionPage, Error> {
    let job = run_holder_job(service, None, move |holder| {
        // A file leaves this list with its batch, so the versions must be read after it.
        let pending_files = if first.is_none() { holder.list_pending_files()? } else { Vec::new() };
        Ok(VersionPage { pending_files, ..holder.list_versions(first)? })
    });
    let result = job.await?;
    reconciliation::add_peers(service, [caller]);
    let mut page = result.map_err(|error| Error::new(ErrorCode::Unavailable, error.to_string()))?;
    page.copies.retain(|copy| copy.get_placement(service).holders.contains(&caller));
    page.pending_files.retain(|(_, placement)| placement.holders.contains(&caller));
    Ok(page)
}

/// `files` are those of the batch, if `call` has one.
fn execute_call(
    holder: &Holder,
    call: WorkerCall,
    files: &CheckedFiles,
) -> Result<WorkerReply, HolderError> {
    match call {
        WorkerCall::WriteBatch(WriteBatch { partition, batch, .. }) => {
            holder.write_batch(partition, &batch, files).map(WorkerReply::WriteBatch)
        }
        WorkerCall::EraseRecords(call) => {
            holder.erase_records(&call).map(WorkerReply::EraseRecords)
        }
        WorkerCall::ReadRecords(ReadRecords { partition, version, ids, .. }) => holder
            .read_partition(partition, version, |stored| {
                Ok((stored.get_version()?, stored.read_records(&ids)?))
            })
            .map(WorkerReply::ReadRecords),
        WorkerCall::SearchRecords(SearchRecords(
            ReadRecords { partition, version, ids, .. },
            search,
        )) => holder
            .read_partition(partition, version, |stored| {
                let mut selected = Vec::new();
                for ids in ids.chunk_by(|id, next| id.0 == next.0) {
                    let records = ids.iter().map(|id| id.1).zip(stored.read_records(ids)?);
                    let records = search.filter.select_records(records.collect()).into_iter();
                    selected.extend(records.map(|(sequence, it)| ((ids[0].0, sequence), it)));
                }
                Ok((stored.get_version()?, selected))
            })
            .map(WorkerReply::SearchRecords),
        WorkerCall::FindKey(FindKey {
            partition,
            version,
            stream,
            key,
            unarchived_sequences,
            ..
        }) => holder
            .read_partition(partition, version, |stored| {
                let sequence = stored.find_key(key)?;
                let id = sequence
                    .filter(|it| !unarchived_sequences.iter().any(|range| range.contains(it)))
                    .map(|sequence| (stream, sequence));
                let record = stored.read_records(id.as_slice())?.pop();
                Ok((stored.get_version()?, sequence.map(|sequence| (sequence, record))))
            })
            .map(WorkerReply::FindKey),
        WorkerCall::AuditPartition(AuditPartition {
            partition, version, verified_version, ..
        }) => holder
            .read_partition(partition, version, |stored| {
                verified_version.map_or(Ok(0), |it| stored.verify_batches(it))
            })
            .map(WorkerReply::AuditPartition),
        WorkerCall::FindErasures(FindErasures { partition, versions }) => holder
            .read_partition(partition, 0, |stored| {
                let early = stored.find_early_erasures(versions.clone())?;
                Ok(merge_first_erasures(stored.find_erasures(versions)?.into_iter().chain(early)))
            })
            .map(WorkerReply::FindErasures),
        WorkerCall::FindDeletedKeys(FindDeletedKeys { partition, keys }) => holder
            .read_partition(partition, 0, |stored| stored.find_deleted_keys(&keys))
            .map(WorkerReply::FindDeletedKeys),
        WorkerCall::ProbeCopy(ProbeCopy { partition, version }) => holder
            .read_partition(partition, 0, |stored| {
                Ok(CopyState {
                    stored_version: stored.get_version()?,
                    has_version: stored.has_version(version)?,
                    has_next_batch: stored.has_next_batch(version)?,
                })
            })
            .map(WorkerReply::ProbeCopy),
        WorkerCall::FindMissingRecords(FindMissingRecords {
            partition, version, ranges, ..
        }) => holder
            .read_partition(partition, version, |stored| {
                let find_suffix = |range| stored.find_missing_suffix(range, version).transpose();
                ranges.into_iter().filter_map(find_suffix).collect()
            })
            .map(WorkerReply::FindMissingRecords),
        // Any intact batch is valid, so holders with damage in different batches repair each other.
        WorkerCall::ReadBatches(ReadBatches { partition, version }) => holder
            .read_partition(partition, 0, |stored| stored.read_intact_batches(version, STEP_BYTES))
            .map(WorkerReply::ReadBatches),
        WorkerCall::PushRecords(_)
        | WorkerCall::PushedRecords(_)
        | WorkerCall::AnnouncePeer(_)
        | WorkerCall::ListPartitions(_) => {
            unreachable!("the call is answered without a job for its partition")
        }
    }
}

/// Runs `work` on the archive's thread, and discards and repairs whatever it finds to be damaged.
/// `partition` is the one that it reads, if there is only one.
pub(super) async fn run_holder_job<T: Send + 'static>(
    service: &Service,
    partition: Option<PartitionId>,
    work: impl FnOnce(&Holder) -> Result<T, HolderError> + Send + 'static,
) -> Result<Result<T, HolderError>, Error> {
    let holder = service.shared.archive.clone();
    let job = move || {
        work(&holder).or_else(|error| {
            holder.discard_damage(partition, &error)?;
            Err(error)
        })
    };
    let result = service.run_job(JobPool::Archive, job).await;
    reconciliation::start_reconciliation(service);
    result
}
