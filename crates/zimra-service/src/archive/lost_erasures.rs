//! After a forced recovery, asks a partition's holders for the batches and erasures that the cell has lost.

use std::ops::Range;

use futures::future::join_all;
use futures::{FutureExt, StreamExt, stream};
use serde::{Deserialize, Serialize};
use zimra_protocol::{CellId, Error};
use zimra_social::recovery::{DeleteRecords, RepeatErasures, build_deletion};
use zimra_social::streams::{RecordId, SealBatch};

use super::PartitionId;
use super::calls::{BACKGROUND_OPTIONS, FindErasures, call_holder, probe_copy};
use super::candidates::{SearchScope, probe_other_copies};
use super::early_erasures::merge_first_erasures;
use super::reader::MAX_RECORDS_PER_CALL;
use crate::Service;
use crate::messaging::erase_edited_messages;

/// The indexes that one recovery skips span about this many partitions.
const MAX_CONCURRENT_PROBES: usize = 32;

/// Repeats the erasures that the reachable holders report. A range ends once all have answered.
pub(super) async fn repeat_lost_erasures(service: &Service, id: PartitionId) -> Result<(), Error> {
    let find_versions = || {
        let state = service.host.read_cell(id.cell);
        state.map(|state| state.streams.gaps.lost_batches.find_versions(id.number))
    };
    if find_versions()?.is_none() {
        return Ok(());
    }
    // The recovery may have lost the assignment of a holder.
    let holders = id.read_placement(service)?.holders;
    let other_copies = probe_other_copies(service, id, holders, 0, SearchScope::Preferred).await;
    let other_copies =
        other_copies.into_iter().filter(|(_, copy)| copy.as_ref().is_ok_and(|it| it.has_batches()));
    let satellites = Vec::from_iter(holders.into_iter().chain(other_copies.map(|it| it.0)));
    while let Some(mut versions) = find_versions()? {
        let call = FindErasures { partition: id, versions: versions.clone() };
        let calls = satellites
            .iter()
            .map(|&it| call_holder(service, id, it, call.clone(), BACKGROUND_OPTIONS));
        let replies = join_all(calls).await;
        let has_failure = replies.iter().any(Result::is_err);
        let erasures = match merge_first_erasures(replies.into_iter().flatten().flatten()) {
            Some(manifest) => {
                versions.end = manifest.version + 1;
                Box::pin(erase_edited_messages(service, id.cell, manifest.erasures)).await?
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

/// Asks a cell to delete those of the records that are live. A former holder has their lost erasures.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportErasures(Vec<RecordId>);

/// Reports the erasures within `versions` that this satellite's copy has. It was silent while the
/// holders reported theirs, and is about to drop that copy.
pub(super) async fn report_erasures(
    service: &Service,
    id: PartitionId,
    mut versions: Range<u64>,
) -> Result<(), Error> {
    loop {
        let call = FindErasures { partition: id, versions: versions.clone() };
        let reply =
            call_holder(service, id, service.address.satellite, call, BACKGROUND_OPTIONS).await?;
        let Some(manifest) = merge_first_erasures(reply.into_iter()) else { return Ok(()) };
        for ids in manifest.erasures.chunks(MAX_RECORDS_PER_CALL) {
            service
                .call_cell_with(id.cell, ReportErasures(ids.to_vec()), BACKGROUND_OPTIONS)
                .await?;
        }
        versions.start = manifest.version + 1;
    }
}

/// Runs on the holder of `cell`. Other holders have usually reported the same erasures.
pub(super) async fn delete_live_records(
    service: &Service,
    cell: CellId,
    ReportErasures(ids): &ReportErasures,
) -> Result<(), Error> {
    let now = service.host.get_time().wall;
    let (ids, ranges): (Vec<_>, Vec<_>) = {
        let state = service.host.read_cell(cell)?;
        let find_range =
            |&id: &RecordId| Some((id, (build_deletion(&state, id, now)?.0, id.1..=id.1)));
        ids.iter().filter_map(find_range).unzip()
    };
    let records = ids.into_iter().zip(service.read_ranges(cell, &ranges).await?);
    let live = records.filter(|(_, records)| records.iter().any(|it| it.1.get_payload().is_some()));
    let ids = Box::pin(erase_edited_messages(service, cell, live.map(|it| it.0).collect())).await?;
    service.propose_command(cell, DeleteRecords { ids, now }).await
}

/// Asks for the partitions of `cell` whose every stream a forced recovery may have lost. One that a
/// holder has gets an empty batch, which erases the lost ones. A silent holder later finds its copy obsolete.
pub(crate) async fn probe_unknown_partitions(service: &Service, cell: CellId) -> Result<(), Error> {
    let partitions =
        Vec::from_iter(service.host.read_cell(cell)?.streams.list_unknown_partitions());
    let probes = partitions.into_iter().map(async |(number, versions)| {
        let id = PartitionId { cell, number };
        let probes = id.read_placement(service)?.holders.map(|it| probe_copy(service, id, it, 0));
        let has_copy = join_all(probes).await.iter().flatten().any(|copy| copy.has_batches());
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
