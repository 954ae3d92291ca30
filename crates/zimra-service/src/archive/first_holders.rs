//! Gives a partition holders that run, before its first file.
//!
//! Every new partition starts on the first holders of its shard, however long ago those were lost. Healing
//! would wait for one audit interval in each. But while a partition is empty, a replacement copies nothing.

use std::time::Duration;

use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use zimra_orbit::NEAR_CANDIDATE_COUNT;
use zimra_protocol::{CellId, Error, SatelliteId};
use zimra_social::streams::{Candidate, Membership, RecordProbe, ReplaceHolder, StreamKey};

use super::PartitionId;
use super::calls::{ProbeCopy, call_holder};
use super::candidates::{Replacement, SearchScope, is_quorum, list_replacements, rank_candidates};
use super::reader::estimate_reply_time;
use crate::{CallOptions, Service};

/// The first call to a holder may have to open its connection and its store.
const HANDSHAKE_MARGIN: Duration = Duration::from_millis(200);

/// If the partition of `stream` is empty and its holders that answer are no quorum, replaces the others.
pub(crate) async fn prepare_partition(
    service: &Service,
    cell: CellId,
    stream: StreamKey,
) -> Result<(), Error> {
    let id = PartitionId { cell, number: stream.to_id().get_partition() };
    let Some(membership) = find_empty_membership(service, id)? else { return Ok(()) };
    let (placement, mut running) = (id.read_placement(service)?, Vec::new());
    let mut probes =
        FuturesUnordered::from_iter(membership.holders.map(|it| probe_store(service, id, it)));
    while let Some(reply) = probes.next().await {
        running.extend(reply);
        if is_quorum(service, placement, &running) {
            return Ok(());
        }
    }
    let others = rank_candidates(service, id, SearchScope::Preferred).into_iter();
    let others = others.filter(|it| !membership.holders.contains(it)).take(NEAR_CANDIDATE_COUNT);
    let others = Vec::from_iter(
        join_all(others.map(|it| probe_store(service, id, it))).await.into_iter().flatten(),
    );
    // A forced recovery may have lost the batches that a silent holder has.
    let is_recovered = service.host.read_cell(id.cell)?.streams.gaps.count_recoveries() > 0;
    for (index, holder) in membership.holders.into_iter().enumerate() {
        if running.contains(&holder)
            || (is_recovered && !service.host.get_slots().is_retired(holder))
        {
            continue;
        }
        // A concurrent request may have replaced this holder, or stored a file.
        let current = find_empty_membership(service, id)?.filter(|it| it.holders[index] == holder);
        let Some(current) = current else { continue };
        let mut replacements = list_replacements(service, id, current.holders, index).into_iter();
        if let Some(replacement) = replacements.find(|it| others.contains(&it.0)) {
            commit_replacement(service, id, current, replacement).await?;
        }
    }
    Ok(())
}

/// Returns the membership of the partition, unless that has a file, a candidate, or records that have left the cell.
fn find_empty_membership(service: &Service, id: PartitionId) -> Result<Option<Membership>, Error> {
    let state = service.host.read_cell(id.cell)?;
    let is_empty = state.streams.get_partition(id.number).is_none_or(|it| it.version == 0)
        && !state.streams.has_unarchived_media(id.number);
    Ok(Some(id.get_membership(service, &state)).filter(|it| is_empty && it.candidate.is_none()))
}

/// Returns `satellite` if its store answers in time. A needless replacement costs nothing, so it need not wait long.
async fn probe_store(
    service: &Service,
    partition: PartitionId,
    satellite: SatelliteId,
) -> Option<SatelliteId> {
    let timeout =
        estimate_reply_time(service, service.address, partition.locate_worker(service, satellite));
    let options = CallOptions { timeout: timeout + HANDSHAKE_MARGIN, ..CallOptions::default() };
    let call =
        call_holder(service, partition, satellite, ProbeCopy { partition, version: 0 }, options);
    call.map(|reply| reply.ok().map(|_| satellite)).await
}

/// The commands are proposed together, so that no file is declared between them.
async fn commit_replacement(
    service: &Service,
    id: PartitionId,
    membership: Membership,
    (satellite, index): Replacement,
) -> Result<(), Error> {
    let progress_time = service.get_cell_time(&*service.host.read_cell(id.cell)?);
    let record_membership = |membership| {
        let command = RecordProbe {
            partition: id.number,
            version: 0,
            is_under_replicated: false,
            membership,
        };
        service.propose_command(id.cell, command)
    };
    let candidate =
        Candidate { satellite, holder_index: index as u8, stored_version: 0, progress_time };
    let selection = record_membership(Membership { candidate: Some(candidate), ..membership });
    let command = ReplaceHolder {
        partition: id.number,
        membership_number: membership.number + 1,
        version: 0,
    };
    let replacement = service.propose_command(id.cell, command);
    futures::try_join!(selection, replacement)?;
    // No probe of an empty partition would report it as complete.
    let Some(current) = find_empty_membership(service, id)? else { return Ok(()) };
    record_membership(current).await
}
