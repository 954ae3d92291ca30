//! On an operator's request, replaces the batches of which every copy is lost.
//!
//! No holder can reach the cell's version then, so all refuse every read and batch. The cell does
//! not know what the lost batches held, and a holder takes a missing record for damage. So the cell
//! asks the most recent holder where each of its streams ends, and sends it batches with a tombstone
//! for each later record. Those are ordinary batches, which the other holders copy.
//!
//! They have new versions, so an attempt supersedes whatever an interrupted one still writes.

use std::ops::RangeInclusive;
use std::sync::Arc;

use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use zimra_protocol::{AccountKey, CellId, Error, ErrorCode, SatelliteId};
use zimra_social::recovery::{DeleteRecords, ReserveVersions};
use zimra_social::streams::{Body, MAX_BATCH_RECORDS, Manifest, Record, RecordRange};

use super::archiver::get_partition;
use super::calls::{BACKGROUND_OPTIONS, FindMissingRecords, WriteBatch, call_holder, probe_copy};
use super::candidates::{SearchScope, probe_other_copies};
use super::holder::Batch;
use super::placement::Placement;
use super::reader::MAX_RECORDS_PER_CALL;
use super::{PartitionId, audit};
use crate::Service;

/// The sender of a lost record is unknown. No account has this index.
const UNKNOWN_SENDER_INDEX: u32 = u32::MAX;

/// The holder with the highest version of a partition.
#[derive(Clone, Copy)]
struct NewestCopy {
    partition: PartitionId,
    placement: Placement,
    holder: SatelliteId,
    version: u64,
}

/// Fails with `NotFound` if no partition of `cell` has lost a batch.
pub(crate) async fn replace_lost_records(service: &Service, cell: CellId) -> Result<(), Error> {
    let _guard = service.archive.replacement_lock.lock().await;
    let numbers =
        Vec::from_iter(service.host.read_cell(cell)?.streams.list_partitions().map(|it| it.0));
    let mut result = Err(Error::new(ErrorCode::NotFound, "no archive batch is lost"));
    for number in numbers {
        let partition = PartitionId { cell, number };
        let lost_version = get_partition(service, partition)?.version;
        let loss = confirm_loss(service, partition, lost_version).await;
        // The probe starts the repairs that a later attempt waits for.
        let loss = loss.inspect_err(|_| audit::start_probe(service, partition))?;
        let Some(copy) = loss else { continue };
        let now = service.host.get_time().wall;
        let command = ReserveVersions { partition: number, lost_version, now };
        let versions = service.propose_command(cell, command).await?;
        let versions = versions.ok_or(ErrorCode::Unavailable)?;
        let ranges = list_lost_ranges(service, copy).await?;
        write_tombstones(service, copy, ranges, versions).await?;
        audit::start_probe(service, partition);
        crate::recovery::start_pending_work(service, cell);
        result = Ok(());
    }
    result
}

/// Logs a confirmed loss in `partition` for the operator, who must then recover its cell.
pub(super) fn start_loss_check(service: &Service, partition: PartitionId) {
    let Ok(version) = get_partition(service, partition).map(|it| it.version) else { return };
    service.spawn_task(async move |service| {
        if let Ok(Some(_)) = confirm_loss(&service, partition, version).await {
            let PartitionId { cell, number } = partition;
            tracing::warn!(%cell, partition = number, "no archive holder is current");
        }
    });
}

/// Returns the newest copy if no repair can reach `lost_version`, and `None` if a holder has it. A
/// holder that does not answer may have it, so that is an error.
async fn confirm_loss(
    service: &Service,
    partition: PartitionId,
    lost_version: u64,
) -> Result<Option<NewestCopy>, Error> {
    if lost_version == 0 {
        return Ok(None);
    }
    let placement = partition.read_placement(service)?;
    let is_recovered = service.host.read_cell(partition.cell)?.streams.gaps.count_recoveries() > 0;
    let holders = placement.holders;
    let probe_copy = async |holder, version| {
        probe_copy(service, partition, holder, version)
            .await
            .map_err(|_| create_silence_error(holder))
    };
    let mut copies = FuturesUnordered::from_iter(
        holders.iter().map(async |&holder| (holder, probe_copy(holder, lost_version).await)),
    );
    let mut stale_copies = Vec::new();
    while let Some((holder, reply)) = copies.next().await {
        if reply.as_ref().is_ok_and(|copy| copy.has_version) {
            return Ok(None);
        }
        stale_copies.push(reply.map(|it| NewestCopy {
            partition,
            placement,
            holder,
            version: it.stored_version,
        }));
    }
    let stale_copies = stale_copies.into_iter().collect::<Result<Vec<_>, _>>()?;
    let newest = stale_copies.into_iter().max_by_key(|copy| copy.version);
    let version = newest.map_or(0, |copy| copy.version);
    // A holder that has found damage has version 0, but supplies its intact batches.
    let mut replies = try_join_all(holders.map(|holder| probe_copy(holder, version))).await?;
    // A forced recovery may have lost the assignment of the real holders.
    let scope = if is_recovered { SearchScope::All } else { SearchScope::Preferred };
    for (satellite, reply) in probe_other_copies(service, partition, holders, version, scope).await
    {
        match reply {
            Ok(copy) if copy.stored_version > version => replies.push(copy),
            Err(_) if is_recovered => return Err(create_silence_error(satellite)),
            _ => {}
        }
    }
    if replies.iter().any(|copy| copy.has_next_batch) {
        return Err(Error::new(ErrorCode::Unavailable, "the archive holders are still repairing"));
    }
    Ok(newest)
}

fn create_silence_error(satellite: SatelliteId) -> Error {
    let detail = format!(
        "satellite {satellite} may have a copy of the archive, and does not answer: start or retire it"
    );
    Error::new(ErrorCode::Unavailable, detail)
}

async fn list_lost_ranges(service: &Service, copy: NewestCopy) -> Result<Vec<RecordRange>, Error> {
    let NewestCopy { partition, placement, holder, version } = copy;
    let archived_ranges =
        service.host.read_cell(partition.cell)?.streams.list_archived_ranges(partition.number);
    let mut lost_ranges = Vec::new();
    for ranges in archived_ranges.chunks(MAX_RECORDS_PER_CALL) {
        let call = FindMissingRecords { partition, placement, version, ranges: ranges.to_vec() };
        lost_ranges
            .extend(call_holder(service, partition, holder, call, BACKGROUND_OPTIONS).await?);
    }
    Ok(lost_ranges)
}

/// Brings `copy` to the last of `versions`.
async fn write_tombstones(
    service: &Service,
    copy: NewestCopy,
    mut lost_ranges: Vec<RecordRange>,
    versions: RangeInclusive<u64>,
) -> Result<(), Error> {
    let NewestCopy { partition, placement, holder, version: mut base_version } = copy;
    let now = service.host.get_time().wall;
    let tombstone = Record {
        sender: AccountKey { cell: partition.cell, index: UNKNOWN_SENDER_INDEX },
        idempotency_key: None,
        created_at: now,
        body: Body::Tombstone([0; 16]),
    };
    // A stream's records must arrive in ascending order, and batches are taken from the end.
    lost_ranges.reverse();
    while base_version < *versions.end() {
        let (mut ranges, mut records, mut last_ids) = (Vec::new(), Vec::new(), Vec::new());
        while let Some(range) = lost_ranges.pop_if(|_| records.len() < MAX_BATCH_RECORDS) {
            let last = range.last.min(range.first + (MAX_BATCH_RECORDS - records.len()) as u64 - 1);
            if last < range.last {
                lost_ranges.push(RecordRange { first: last + 1, ..range });
            } else {
                last_ids.push((range.stream, last));
            }
            ranges.push(RecordRange { last, ..range });
            records.extend((range.first..=last).map(|_| tombstone.clone()));
        }
        // Conversation lists keep a copy of a stream's last record, which its sender could not delete.
        service.propose_command(partition.cell, DeleteRecords { ids: last_ids, now }).await?;
        let next_version = (base_version + 1).max(*versions.start());
        let version = if lost_ranges.is_empty() { *versions.end() } else { next_version };
        let manifest = Manifest { base_version, version, ranges, erasures: Vec::new() };
        let call =
            WriteBatch { partition, placement, batch: Arc::new(Batch { manifest, records }) };
        call_holder(service, partition, holder, call, BACKGROUND_OPTIONS).await?;
        base_version = version;
    }
    Ok(())
}
