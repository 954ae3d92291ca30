//! After a forced recovery, asks a partition's holders for the batches and erasures that the cell has lost.

use futures::future::join_all;
use futures::{FutureExt, StreamExt, stream};
use zimra_protocol::{CellId, Error, WorkerAddress};
use zimra_social::recovery::RepeatErasures;
use zimra_social::streams::{Audit, RecordAudit, SealBatch};

use super::PartitionId;
use super::calls::{BACKGROUND_OPTIONS, CopyState, FindErasures, ProbeCopy};
use super::early_erasures::merge_first_erasures;
use crate::Service;

/// The indexes that one recovery skips span about this many partitions.
const MAX_CONCURRENT_PROBES: usize = 32;

/// Repeats the erasures that the reachable holders report. A range ends once all have answered.
pub(super) async fn repeat_lost_erasures(service: &Service, id: PartitionId) -> Result<(), Error> {
    let find_versions = || {
        let state = service.host.read_cell(id.cell);
        state.map(|state| state.streams.gaps.lost_batches.find_versions(id.number))
    };
    let is_spare_known = find_versions()?.is_none() || restore_spare(service, id).await.is_ok();
    while let Some(mut versions) = find_versions()? {
        let call = FindErasures { partition: id, versions: versions.clone() };
        let holders = id.list_holders(service).into_iter().chain(id.find_used_spare(service)?);
        let calls =
            holders.map(|holder| service.call_worker(holder, call.clone(), BACKGROUND_OPTIONS));
        let replies = join_all(calls).await;
        let has_failure = !is_spare_known || replies.iter().any(Result::is_err);
        let erasures = match merge_first_erasures(replies.into_iter().flatten().flatten()) {
            Some(manifest) => {
                versions.end = manifest.version + 1;
                manifest.erasures
            }
            None if has_failure => break,
            None => Vec::new(),
        };
        let now = service.host.get_time().wall;
        let command = RepeatErasures { partition: id.number, versions, erasures, now };
        service.propose_command(id.cell, command).await?;
        crate::recovery::start_pending_work(service, id.cell);
    }
    Ok(())
}

/// Records the spare that has a copy, because the recovery may have lost its assignment.
async fn restore_spare(service: &Service, id: PartitionId) -> Result<(), Error> {
    if id.find_used_spare(service)?.is_some() {
        return Ok(());
    }
    let spares = [0, 1, 2].map(|holder_index| id.get_spare(service, holder_index));
    let Some(holder_index) = find_copy(service, id, spares).await? else { return Ok(()) };
    let last_audit = service.host.read_cell(id.cell)?.streams.get_last_audit(id.number);
    let audit = Audit { spared_holder: Some(holder_index as u8), ..last_audit };
    service.propose_command(id.cell, RecordAudit { partition: id.number, audit }).await
}

/// Returns the index of one of `workers` that has a copy, or `None` if all answer that they have none.
async fn find_copy(
    service: &Service,
    partition: PartitionId,
    workers: [WorkerAddress; 3],
) -> Result<Option<usize>, Error> {
    let call = ProbeCopy { partition, version: 0 };
    let replies =
        join_all(workers.map(|it| service.call_worker(it, call.clone(), BACKGROUND_OPTIONS))).await;
    let has_copy = |copy: &CopyState| copy.stored_version > 0 || copy.has_next_batch;
    match replies.iter().position(|reply| reply.as_ref().is_ok_and(has_copy)) {
        None => replies.into_iter().try_for_each(|reply| reply.map(drop)).map(|()| None),
        index => Ok(index),
    }
}

/// Asks for the partitions of `cell` whose every stream a forced recovery may have lost. One that a
/// holder has gets an empty batch, which erases the lost ones.
pub(crate) async fn probe_unknown_partitions(service: &Service, cell: CellId) -> Result<(), Error> {
    let partitions =
        Vec::from_iter(service.host.read_cell(cell)?.streams.list_unknown_partitions());
    let probes = partitions.into_iter().map(async |(number, versions)| {
        let id = PartitionId { cell, number };
        let has_copy = find_copy(service, id, id.list_holders(service)).await?.is_some();
        let now = service.host.get_time().wall;
        if has_copy {
            let manifest = service.host.read_cell(cell)?.streams.start_plan(number, now).manifest;
            return service.propose_command(cell, SealBatch { partition: number, manifest }).await;
        }
        let command = RepeatErasures { partition: number, versions, erasures: Vec::new(), now };
        service.propose_command(cell, command).await
    });
    stream::iter(probes).for_each_concurrent(MAX_CONCURRENT_PROBES, |probe| probe.map(drop)).await;
    Ok(())
}
