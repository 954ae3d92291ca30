//! After a forced recovery, asks a partition's holders for the batches and erasures that the cell has lost.

use futures::future::join_all;
use futures::{FutureExt, StreamExt, stream};
use zimra_protocol::{CellId, Error};
use zimra_social::recovery::RepeatErasures;
use zimra_social::streams::SealBatch;

use super::PartitionId;
use super::calls::{BACKGROUND_OPTIONS, FindErasures, ProbeCopy};
use crate::Service;

/// The indexes that one recovery skips span about this many partitions.
const MAX_CONCURRENT_PROBES: usize = 32;

/// Repeats the erasures that the reachable holders report. A range ends once all have answered.
pub(super) async fn repeat_lost_erasures(service: &Service, id: PartitionId) -> Result<(), Error> {
    let find_versions = || {
        let state = service.host.read_cell(id.cell);
        state.map(|state| state.streams.gaps.lost_batches.find_versions(id.number))
    };
    while let Some(mut versions) = find_versions()? {
        let call = FindErasures { partition: id, versions: versions.clone() };
        let holders = id.list_holders(service).into_iter().chain(id.find_used_spare(service)?);
        let calls =
            holders.map(|holder| service.call_worker(holder, call.clone(), BACKGROUND_OPTIONS));
        let replies = join_all(calls).await;
        let has_failure = replies.iter().any(Result::is_err);
        let erasures = match replies.into_iter().flatten().flatten().min_by_key(|it| it.version) {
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

/// Asks for the partitions of `cell` whose every stream a forced recovery may have lost. One that a
/// holder has gets an empty batch, which erases the lost ones.
pub(crate) async fn probe_unknown_partitions(service: &Service, cell: CellId) -> Result<(), Error> {
    let partitions =
        Vec::from_iter(service.host.read_cell(cell)?.streams.list_unknown_partitions());
    let probes = partitions.into_iter().map(async |(number, versions)| {
        let call = ProbeCopy { partition: PartitionId { cell, number }, version: 0 };
        let holders = call.partition.list_holders(service);
        let calls = holders.map(|it| service.call_worker(it, call.clone(), BACKGROUND_OPTIONS));
        let replies = join_all(calls).await;
        let now = service.host.get_time().wall;
        if replies.iter().flatten().any(|copy| copy.stored_version > 0 || copy.has_next_batch) {
            let manifest = service.host.read_cell(cell)?.streams.start_plan(number, now).manifest;
            return service.propose_command(cell, SealBatch { partition: number, manifest }).await;
        }
        replies.into_iter().try_for_each(|reply| reply.map(drop))?;
        let command = RepeatErasures { partition: number, versions, erasures: Vec::new(), now };
        service.propose_command(cell, command).await
    });
    stream::iter(probes).for_each_concurrent(MAX_CONCURRENT_PROBES, |probe| probe.map(drop)).await;
    Ok(())
}
