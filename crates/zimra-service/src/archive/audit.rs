//! Audits: once in each period, a cell checks the three holders of a partition and evicts its old
//! reply lists.
//!
//! An audit is due until a command has recorded it as complete, so no handoff, restart or error
//! skips one.

use futures::future::{join_all, try_join, try_join_all};
use zimra_config::ClusterConfig;
use zimra_protocol::{Error, Timestamp};
use zimra_social::CellState;
use zimra_social::streams::{Audit, EvictReplyLists, RecordAudit, TrimBatch};

use super::PartitionId;
use super::archiver::{compute_period, get_inspection_interval, get_partition};
use super::calls::{AuditPartition, BACKGROUND_OPTIONS};
use super::lost_erasures::repeat_lost_erasures;
use super::lost_records::start_loss_check;
use crate::Service;
use crate::steps::Pacer;

const INSPECTIONS_PER_AUDIT: u32 = 40;
/// A holder that fails audits this many periods apart has been down for at least one whole period.
const SPARE_PERIOD_COUNT: u64 = 2;

/// Returns the current period, unless its audit of the partition `number` is complete or running.
/// An audit of a later period comes from a wrong clock, and does not count.
pub(super) fn find_due_period(service: &Service, state: &CellState, number: u32) -> Option<u64> {
    let id = PartitionId { cell: state.cell, number };
    let period = compute_audit_period(&service.cluster, id, service.host.get_time().wall);
    let is_due = state.streams.get_last_audit(number).period != period
        && !service.archive.auditing_partitions.borrow().contains(&id);
    is_due.then_some(period)
}

pub(super) fn compute_audit_period(
    cluster: &ClusterConfig,
    id: PartitionId,
    time: Timestamp,
) -> u64 {
    compute_period(cluster, id, time, get_inspection_interval(cluster) * INSPECTIONS_PER_AUDIT)
}

/// The audit is a task, because an unreachable holder must not occupy a runner of the archiver.
pub(super) fn start_audit(service: &Service, id: PartitionId, period: u64) {
    service.archive.auditing_partitions.borrow_mut().insert(id);
    service.spawn_task(async move |service| {
        // After a failure the audit is still due.
        let _ = run_audit(&service, id, period).await;
        service.archive.auditing_partitions.borrow_mut().remove(&id);
    });
}

/// Checks only the versions of the holders.
pub(super) fn start_probe(service: &Service, id: PartitionId) {
    service.spawn_task(async move |service| _ = check_holders(&service, id, None).await);
}

async fn run_audit(service: &Service, id: PartitionId, period: u64) -> Result<(), Error> {
    let last_audit = service.host.read_cell(id.cell)?.streams.get_last_audit(id.number);
    let check = check_holders(service, id, Some(last_audit.verified_version));
    let ((verified_version, failed_holders), ()) =
        try_join(check, evict_reply_lists(service, id)).await?;
    let outage = (last_audit.outage.filter(|(index, _)| failed_holders.contains(index)))
        .or(failed_holders.first().map(|&index| (index, period)));
    let spared_holder = (outage.filter(|&(_, start)| period.abs_diff(start) >= SPARE_PERIOD_COUNT))
        .map(|(index, _)| index);
    let audit = Audit { period, verified_version, outage, spared_holder };
    let command = RecordAudit { partition: id.number, audit };
    service.propose_in_background(id.cell, command).await
}

/// Tells every holder the current version, which starts its repair if it is behind, and lets it
/// verify the batches that follow `verified_version`. Returns the version after which to continue,
/// and the indexes of the holders that failed.
async fn check_holders(
    service: &Service,
    id: PartitionId,
    verified_version: Option<u64>,
) -> Result<(u64, Vec<u8>), Error> {
    repeat_lost_erasures(service, id).await?;
    let partition = get_partition(service, id)?;
    let version = partition.version;
    if version == 0 {
        return Ok((0, Vec::new()));
    }
    let call = AuditPartition { partition: id, version, verified_version };
    let holders = id.list_holders(service).into_iter().chain(id.find_used_spare(service)?);
    let calls = holders.map(|holder| service.call_worker(holder, call.clone(), BACKGROUND_OPTIONS));
    let replies = join_all(calls).await;
    let failed_holders = (0..).zip(&replies).filter(|(_, reply)| reply.is_err());
    let failed_holders = Vec::from_iter(failed_holders.map(|(index, _)| index));
    if failed_holders.len() == replies.len() {
        start_loss_check(service, id);
    }
    let is_under_replicated = !failed_holders.is_empty();
    if is_under_replicated != partition.is_under_replicated {
        let command = TrimBatch { partition: id.number, version, is_under_replicated };
        service.propose_command(id.cell, command).await?;
    }
    let verified_version = replies.into_iter().flatten().min().or(verified_version);
    Ok((verified_version.filter(|&it| it < version).unwrap_or(0), failed_holders))
}

async fn evict_reply_lists(service: &Service, id: PartitionId) -> Result<(), Error> {
    let authors = service.host.read_cell(id.cell)?.streams.list_evictable_authors(id.number);
    let pacer = Pacer::new(service, authors.len(), get_inspection_interval(&service.cluster));
    let evictions = authors.into_iter().enumerate().map(async |(index, author_index)| {
        pacer.wait_for_step(index, id.cell).await?;
        let (author_indexes, now) = (vec![author_index], service.host.get_time().wall);
        service.propose_in_background(id.cell, EvictReplyLists { author_indexes, now }).await
    });
    try_join_all(evictions).await.map(drop)
}
