//! Audits: once in each period, a cell checks the three holders of a partition and evicts its old
//! reply lists.
//!
//! An audit is due until a command has recorded it as complete, so no handoff, restart or error
//! skips one.

use std::time::Duration;

use futures::future::{join_all, try_join, try_join_all};
use zimra_config::ClusterConfig;
use zimra_protocol::{Error, Timestamp, WorkClass};
use zimra_social::CellState;
use zimra_social::streams::{Audit, EvictReplyLists, RecordAudit};

use super::PartitionId;
use super::archiver::{compute_period, find_stalled_version, get_inspection_interval};
use super::calls::{AuditPartition, BACKGROUND_OPTIONS, call_holder, probe_copy};
use super::healing::Probe;
use super::lost_erasures::repeat_lost_erasures;
use super::lost_records::start_loss_check;
use super::media::abort_lost_uploads;
use crate::Service;
use crate::steps::Pacer;

const INSPECTIONS_PER_AUDIT: u32 = 40;

pub(super) fn get_audit_interval(cluster: &ClusterConfig) -> Duration {
    get_inspection_interval(cluster) * INSPECTIONS_PER_AUDIT
}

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
    compute_period(cluster, id, time, get_audit_interval(cluster))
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
    // A holder cannot refuse an audit, which costs it as much as hundreds of requests.
    service.host.admit_work(WorkClass::Prefetch, id.cell).await?;
    let last_audit = service.host.read_cell(id.cell)?.streams.get_last_audit(id.number);
    let check = check_holders(service, id, Some(last_audit.verified_version));
    let (verified_version, ()) = try_join(check, evict_reply_lists(service, id)).await?;
    let command = RecordAudit { partition: id.number, audit: Audit::new(period, verified_version) };
    service.propose_in_background(id.cell, command).await
}

/// Tells every holder the current version and placement, which starts its repair if it is behind, and
/// lets it verify the batches that follow `verified_version`. Returns the version after which to continue.
async fn check_holders(
    service: &Service,
    id: PartitionId,
    verified_version: Option<u64>,
) -> Result<u64, Error> {
    let (mut probe, placement) = (Probe::new(service, id)?, id.read_placement(service)?);
    // It may wait for a silent holder until the lease ends, and that holder must still be replaced.
    let erasure_result = repeat_lost_erasures(service, id).await;
    if probe.partition.get_last_version() == 0 {
        return erasure_result.map(|()| 0);
    }
    let version = probe.partition.version;
    let call = AuditPartition { partition: id, placement, version, verified_version };
    let audit_copy = |member| call_holder(service, id, member, call.clone(), BACKGROUND_OPTIONS);
    // A holder whose disk refuses writes has `version` for as long as it stalls the next batch.
    let stalled_version = find_stalled_version(service, &probe.partition);
    let has_stalled_batch = async |holder| match stalled_version {
        Some(it) => probe_copy(service, id, holder, it).await.is_ok_and(|copy| copy.has_version),
        None => true,
    };
    let (mut replies, has_batch, abort_result) = futures::join!(
        join_all(placement.list_members().map(audit_copy)),
        join_all(placement.holders.map(&has_stalled_batch)),
        abort_lost_uploads(service, id),
    );
    probe.is_candidate_current = replies.drain(placement.holders.len()..).any(|it| it.is_ok());
    probe.is_holder_current =
        std::array::from_fn(|index| replies[index].is_ok() && has_batch[index]);
    probe.is_readable = replies.iter().any(Result::is_ok);
    if !probe.is_readable {
        start_loss_check(service, id);
    }
    probe.heal_partition(service).await.and(erasure_result).and(abort_result)?;
    let verified_version = replies.into_iter().flatten().min().or(verified_version);
    Ok(verified_version.filter(|&it| it < version).unwrap_or(0))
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
