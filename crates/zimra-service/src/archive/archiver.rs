//! [`Archiver`]: moves the old records of a worker's cells to the archive.
//!
//! A lease is shorter than the time between two batches of a small cell, so the archiver needs no
//! memory: what is due follows from the cell's state and the wall clock. Each shard has its own
//! phase, so its partitions share connections and the fleet's work is spread evenly.

use std::cell::{Cell, RefCell};
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::future::ready;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::{OptionFuture, join, maybe_done, select};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryFutureExt};
use zimra_config::ClusterConfig;
use zimra_protocol::{CellId, Error, ErrorCode, MonotonicTime, Timestamp, WorkClass};
use zimra_social::CellState;
use zimra_social::streams::{
    BatchPlan, Manifest, Partition, ReplaceHolder, SealBatch, StreamId, TrimAcknowledgedBatch,
    TrimBatch,
};

use super::calls::{BACKGROUND_OPTIONS, WriteBatch, call_holder};
use super::candidates::{is_quorum, list_wider_satellites};
use super::early_erasures::send_early_erasures;
use super::healing::record_missing_copies;
use super::holder::Batch;
use super::media::TailFiles;
use super::reader::estimate_reply_time;
use super::renumbered_records::repeat_renumbered_deletions;
use super::{PartitionId, audit};
use crate::Service;
use crate::service::EXPIRY_INTERVAL;

const TICK_INTERVAL: Duration = Duration::from_secs(1);
const MAX_RUNNERS: usize = 8;
/// A batch is due once old records add this much to each account's share of a handoff.
const BATCH_BYTES_PER_ACCOUNT: usize = 256;
const MIN_DUE_BYTES: usize = 4 * 1024;
/// Above this size, a partition's tail is archived whatever its age.
const MAX_TAIL_BYTES: usize = 8 * 1024 * 1024;
/// A status request reaches a cell's old and new holder at different times, so the old one reports
/// the cell's partitions for this long after a handoff.
const REPORT_OVERLAP: Duration = Duration::from_secs(3);
/// A batch that is not stored this long after its sealing has outlasted three attempts.
const STALL_AGE: Duration = BACKGROUND_OPTIONS.timeout.saturating_mul(3);

#[derive(Default)]
pub(super) struct Archiver {
    held_cells: RefCell<BTreeSet<CellId>>,
    /// The incomplete partitions of leases that have ended lately, with the end of their reporting.
    released_partitions: RefCell<VecDeque<(Partition, MonotonicTime)>>,
    /// The versions of the batches that this worker has sealed, during their first attempt.
    new_versions: RefCell<Vec<u64>>,
    is_ticking: Cell<bool>,
    queue: RefCell<VecDeque<Inspection>>,
    /// The partitions whose inspection is queued or running. Its end drops the waiters' senders.
    busy_partitions: RefCell<BTreeMap<PartitionId, Vec<oneshot::Sender<()>>>>,
    runner_count: Cell<usize>,
    /// The stream at which each oversized tail's last batch ended. Only speed depends on it.
    sweep_positions: RefCell<BTreeMap<PartitionId, StreamId>>,
}

#[derive(Clone, Copy)]
struct Inspection {
    partition: PartitionId,
    /// A full batch has just opened the connections, so even a small remainder follows it.
    is_continuation: bool,
}

pub(crate) fn handle_lease_acquired(service: &Service, cell: CellId) {
    let archiver = &service.archive.archiver;
    archiver.held_cells.borrow_mut().insert(cell);
    if !archiver.is_ticking.replace(true) {
        service.spawn_task(async |service| run_ticks(&service).await);
    }
    // The predecessor may have missed an inspection, or not have finished it.
    queue_inspections(service, cell, |state, number, partition| {
        partition.sealed_batch.is_some()
            || partition.is_under_replicated
            || partition.tail_bytes > MAX_TAIL_BYTES
            || has_pending_erasure(state, number)
            || audit::find_due_period(service, state, number).is_some()
    });
}

pub(crate) fn handle_lease_released(service: &Service, cell: CellId) {
    let (archiver, now) = (&service.archive.archiver, service.host.get_time().monotonic);
    archiver.held_cells.borrow_mut().remove(&cell);
    archiver.sweep_positions.borrow_mut().retain(|partition, _| partition.cell != cell);
    let mut released = archiver.released_partitions.borrow_mut();
    while released.pop_front_if(|(_, end)| *end <= now).is_some() {}
    // They are copied, because this satellite may delete its replica before the reporting ends.
    let Some(state) = service.host.peek_cell(cell) else { return };
    for (_, partition) in state.streams.list_partitions() {
        if partition.is_under_replicated || partition.sealed_batch.is_some() {
            released.push_back((partition.clone(), now + REPORT_OVERLAP));
        }
    }
}

/// Inspects every partition of `cell` now, and waits for the result. The caller limits how many
/// cells do that at once, so each adds a runner.
pub(crate) async fn archive_due_records(service: &Service, cell: CellId) -> Result<(), Error> {
    let partitions: Vec<_> = (service.host.read_cell(cell)?.streams.list_partitions())
        .map(|(number, _)| PartitionId { cell, number })
        .collect();
    for &partition in &partitions {
        queue_inspection(service, Inspection { partition, is_continuation: false });
    }
    start_runner(service);
    for partition in partitions {
        while let Some(completion) = watch_inspection(service, partition) {
            let _ = completion.await;
        }
        if get_partition(service, partition)?.sealed_batch.is_some() {
            let detail = format!("the archive holders of cell {cell} did not store a batch");
            return Err(Error::new(ErrorCode::Unavailable, detail));
        }
    }
    Ok(())
}

/// Returns a future that resolves when the current inspection of `partition` ends, if there is one.
fn watch_inspection(service: &Service, partition: PartitionId) -> Option<oneshot::Receiver<()>> {
    let (sender, receiver) = oneshot::channel();
    service.archive.archiver.busy_partitions.borrow_mut().get_mut(&partition)?.push(sender);
    Some(receiver)
}

pub(super) fn count_under_replicated(service: &Service) -> u64 {
    count_reported_partitions(service, |partition| partition.is_under_replicated)
}

pub(super) fn count_stalled(service: &Service) -> u64 {
    count_reported_partitions(service, |it| find_stalled_version(service, it).is_some())
}

/// Returns the version of the sealed batch of `partition`, if that has outlasted its first attempts.
pub(super) fn find_stalled_version(service: &Service, partition: &Partition) -> Option<u64> {
    let (batch, now) = (partition.sealed_batch.as_deref()?, service.host.get_time().wall);
    let new_versions = service.archive.archiver.new_versions.borrow();
    // After a clock was ahead, versions are too, so only a failed or inherited batch shows a stall.
    let is_stalled = match batch.get_seal_time() {
        time if time > now + STALL_AGE => !new_versions.contains(&batch.version),
        time => time + STALL_AGE < now,
    };
    is_stalled.then_some(batch.version)
}

fn count_reported_partitions(service: &Service, is_counted: impl Fn(&Partition) -> bool) -> u64 {
    let (archiver, now) = (&service.archive.archiver, service.host.get_time().monotonic);
    let released = archiver.released_partitions.borrow();
    let mut count = released.iter().filter(|(it, end)| now < *end && is_counted(it)).count();
    for state in archiver.held_cells.borrow().iter().filter_map(|&it| service.host.peek_cell(it)) {
        count += state.streams.list_partitions().filter(|it| is_counted(it.1)).count();
    }
    count as u64
}

fn has_retired_holder(service: &Service, state: &CellState, number: u32) -> bool {
    let slots = service.host.get_slots();
    state.streams.get_partition(number).is_some_and(|partition| partition.get_last_version() > 0)
        && (PartitionId { cell: state.cell, number }.get_membership(service, state).holders.iter())
            .any(|&holder| slots.is_retired(holder))
}

fn has_pending_erasure(state: &CellState, number: u32) -> bool {
    state.streams.list_pending_erasures(number).next().is_some()
}

/// A partition is inspected four times in `archive_tail_age_s`, and at least as often as a cache.
pub(super) fn get_inspection_interval(cluster: &ClusterConfig) -> Duration {
    (Duration::from_secs(cluster.archive_tail_age_s.into()) / 4)
        .clamp(TICK_INTERVAL, EXPIRY_INTERVAL)
}

/// Returns how many times `interval` has passed at `time`, in the phase of the shard of `partition`.
pub(super) fn compute_period(
    cluster: &ClusterConfig,
    partition: PartitionId,
    time: Timestamp,
    interval: Duration,
) -> u64 {
    let shard = partition.select_shard(cluster.archive_shard_count);
    (time + TICK_INTERVAL * shard.into()).0 / interval.as_micros() as u64
}

async fn run_ticks(service: &Service) {
    let archiver = &service.archive.archiver;
    let inspection_interval = get_inspection_interval(&service.cluster);
    // A holder starts its purge half of the retention after an erasure has reached it.
    let erasure_interval = Duration::from_secs(service.cluster.deleted_text_retention_s.into()) / 8;
    let tick_interval = TICK_INTERVAL.min(erasure_interval);
    let mut previous_time = service.host.get_time().wall;
    let mut deadline = service.host.get_time().monotonic;
    while !archiver.held_cells.borrow().is_empty() {
        deadline = service.host.get_time().monotonic.max(deadline + tick_interval);
        service.host.sleep_until(deadline).await;
        let time = service.host.get_time().wall;
        for &cell in archiver.held_cells.borrow().iter() {
            queue_inspections(service, cell, |state, number, partition| {
                let id = PartitionId { cell, number };
                let has_passed = |interval| {
                    compute_period(&service.cluster, id, previous_time, interval)
                        != compute_period(&service.cluster, id, time, interval)
                };
                has_passed(inspection_interval)
                    || has_retired_holder(service, state, number)
                    || partition.tail_bytes > MAX_TAIL_BYTES
                    || (has_passed(erasure_interval)
 // A file is on the holders before its record is, and so is deleted without an erasure.
 && (has_pending_erasure(state, number) || state.streams.has_unarchived_media(number)))
            });
        }
        previous_time = time;
    }
    archiver.is_ticking.set(false);
}

/// Queues an inspection of each partition of `cell` for which `is_due` holds.
fn queue_inspections(
    service: &Service,
    cell: CellId,
    is_due: impl Fn(&CellState, u32, &Partition) -> bool,
) {
    let Some(state) = service.host.peek_cell(cell) else { return };
    for (number, partition) in state.streams.list_partitions() {
        if is_due(&state, number, partition) {
            let partition = PartitionId { cell, number };
            queue_inspection(service, Inspection { partition, is_continuation: false });
        }
    }
}

fn queue_inspection(service: &Service, inspection: Inspection) {
    let archiver = &service.archive.archiver;
    match archiver.busy_partitions.borrow_mut().entry(inspection.partition) {
        Entry::Occupied(_) => return,
        Entry::Vacant(entry) => _ = entry.insert(Vec::new()),
    }
    archiver.queue.borrow_mut().push_back(inspection);
    if archiver.runner_count.get() < MAX_RUNNERS {
        start_runner(service);
    }
}

fn start_runner(service: &Service) {
    service.archive.archiver.runner_count.update(|count| count + 1);
    service.spawn_task(async |service| run_inspections(&service).await);
}

async fn run_inspections(service: &Service) {
    let archiver = &service.archive.archiver;
    let pop_inspection = || archiver.queue.borrow_mut().pop_front();
    while let Some(inspection) = pop_inspection() {
        // After a failure the partition's next inspection, on any holder, continues from its state.
        let has_more = inspect_partition(service, inspection).await.unwrap_or(false);
        archiver.busy_partitions.borrow_mut().remove(&inspection.partition);
        if has_more {
            queue_inspection(service, Inspection { is_continuation: true, ..inspection });
        }
    }
    archiver.runner_count.update(|count| count - 1);
}

/// Archives at most one batch, and returns whether another is due at once.
async fn inspect_partition(service: &Service, inspection: Inspection) -> Result<bool, Error> {
    let id = inspection.partition;
    let audit_period =
        audit::find_due_period(service, &*service.host.read_cell(id.cell)?, id.number);
    let is_any_size_due = audit_period.is_some() || inspection.is_continuation;
    let previous = get_partition(service, id)?;
    let mut has_more = previous.sealed_batch.is_some();
    if has_more {
        // The batch may be waiting for holders that never return.
        audit::start_probe(service, id);
    }
    if !has_more
        && let Some((manifest, is_full)) = plan_due_batch(service, id, is_any_size_due).await?
    {
        let (new_versions, version) = (&service.archive.archiver.new_versions, manifest.version);
        new_versions.borrow_mut().push(version);
        let seal = service.propose_command(id.cell, SealBatch { partition: id.number, manifest });
        let result = seal.and_then(|()| archive_sealed_batch(service, id)).await;
        new_versions.borrow_mut().retain(|other| *other != version);
        result?;
        has_more = is_full;
    } else {
        let erasures =
            previous.sealed_batch.as_deref().map(|it| send_early_erasures(service, id, it));
        join(archive_sealed_batch(service, id), OptionFuture::from(erasures)).await.0?;
    }
    let partition = get_partition(service, id)?;
    // A holder that lost its disk just after its acknowledgement may have compared its store with
    // the others before they had the batch. The next batch or a probe finds that out.
    let has_new_batch = inspection.is_continuation || partition.version != previous.version;
    let is_degraded = partition.is_under_replicated
        || has_retired_holder(service, &*service.host.read_cell(id.cell)?, id.number);
    // An audit follows the last batch of old records, but a tail may exceed its size for any time.
    match audit_period {
        Some(period) if !has_more || partition.tail_bytes > MAX_TAIL_BYTES => {
            audit::start_audit(service, id, period)
        }
        _ if is_degraded || (!has_more && has_new_batch) => audit::start_probe(service, id),
        _ => {}
    }
    Ok(has_more)
}

pub(super) fn get_partition(service: &Service, id: PartitionId) -> Result<Partition, Error> {
    Ok(service
        .host
        .read_cell(id.cell)?
        .streams
        .get_partition(id.number)
        .cloned()
        .unwrap_or_default())
}

/// Returns the next batch if it is worth its connections and syncs, and whether it is full.
async fn plan_due_batch(
    service: &Service,
    id: PartitionId,
    is_any_size_due: bool,
) -> Result<Option<(Manifest, bool)>, Error> {
    let plan = if get_partition(service, id)?.tail_bytes > MAX_TAIL_BYTES {
        continue_sweep(service, id).await?
    } else {
        let age = Duration::from_secs(service.cluster.archive_tail_age_s.into());
        plan_batch(service, id, age, None).await?
    };
    let read_cell = || service.host.read_cell(id.cell);
    let account_bytes = read_cell()?.get_account_count() as usize * BATCH_BYTES_PER_ACCOUNT;
    let due_bytes = if is_any_size_due { 1 } else { account_bytes.max(MIN_DUE_BYTES) };
    // The first batch after a forced recovery tells the holders which batches are lost.
    let follows_recovery = plan.manifest.base_version < read_cell()?.streams.get_version_floor();
    let is_due = plan.is_full
        || plan.size_bytes >= due_bytes
        || !plan.manifest.erasures.is_empty()
        || plan.manifest.ranges.iter().any(|range| range.stream.is_media())
        || follows_recovery;
    Ok(is_due.then_some((plan.manifest, plan.is_full)))
}

/// Plans a batch of any age that starts where the last one ended. Archiving costs the most for each
/// stream of a batch, and a stream that waits for a whole sweep has gathered the most records.
async fn continue_sweep(service: &Service, id: PartitionId) -> Result<BatchPlan, Error> {
    let positions = &service.archive.archiver.sweep_positions;
    let first_stream = positions.borrow_mut().remove(&id);
    let mut plan = plan_batch(service, id, Duration::ZERO, first_stream).await?;
    if first_stream.is_some() && !plan.is_full {
        plan = plan_batch(service, id, Duration::ZERO, None).await?;
    }
    positions.borrow_mut().extend(plan.manifest.ranges.last().map(|range| (id, range.stream)));
    Ok(plan)
}

/// Plans a batch of the records that have `age`, in the streams from `first_stream` on.
async fn plan_batch(
    service: &Service,
    id: PartitionId,
    age: Duration,
    first_stream: Option<StreamId>,
) -> Result<BatchPlan, Error> {
    let now = service.host.get_time().wall;
    // A record from the future comes from a wrong clock, and must not hold back its stream.
    let recent = now - age..now + age;
    let mut plan = service.host.read_cell(id.cell)?.streams.start_plan(id.number, now);
    if let Some(stream) = first_stream {
        plan.skip_streams(stream);
    }
    // The partitions of a shard are due together, so each step waits until the worker has time.
    loop {
        service.host.admit_work(WorkClass::Background, id.cell).await?;
        if !service.host.read_cell(id.cell)?.streams.extend_plan(&mut plan, &recent) {
            return Ok(plan);
        }
        service.sleep_for(Duration::ZERO).await;
    }
}

/// Sends the sealed batch, if there is one, to the three holders, and trims it once two have synced it.
async fn archive_sealed_batch(service: &Service, partition: PartitionId) -> Result<(), Error> {
    let Some(manifest) = get_partition(service, partition)?.sealed_batch else { return Ok(()) };
    let manifest = &*manifest;
    Box::pin(repeat_renumbered_deletions(service, partition)).await?;
    let records = service.host.read_cell(partition.cell)?.streams.copy_batch_records(manifest);
    let record_count = records.len() as u64;
    let membership = partition.get_membership(service, &*service.host.read_cell(partition.cell)?);
    let placement = partition.read_placement(service)?;
    let batch = Arc::new(Batch { manifest: manifest.clone(), records });
    let call = WriteBatch { partition, placement, batch };
    let write_batch = async |satellite| {
        let reply = call_holder(service, partition, satellite, call.clone(), BACKGROUND_OPTIONS);
        reply.await.ok().map(|()| satellite)
    };
    let mut acknowledgements =
        FuturesUnordered::from_iter(placement.holders.map(&write_batch)).filter_map(ready);
    let mut candidate_call =
        pin!(maybe_done(OptionFuture::from(placement.candidate.map(&write_batch))));
    candidate_call.as_mut().now_or_never();
    let mut copies = Vec::new();
    while !is_quorum(service, placement, &copies) {
        copies.push(acknowledgements.next().await.ok_or(ErrorCode::Unavailable)?);
    }
    let reply_times = placement.list_members().map(|member| {
        estimate_reply_time(service, service.address, partition.locate_worker(service, member))
    });
    let timeout = service.sleep_for(reply_times.fold(Duration::ZERO, Duration::max));
    let third_copy = async { copies.extend(acknowledgements.next().await) };
    select(pin!(join(third_copy, candidate_call.as_mut())), timeout).await;
    let is_under_replicated = copies.len() < placement.holders.len()
        || !list_wider_satellites(service, partition, &membership).is_empty();
    let (number, version, membership_number) =
        (partition.number, manifest.version, membership.number);
    record_missing_copies(service, partition, membership_number, &copies).await?;
    let trim = TrimBatch { partition: number, version, is_under_replicated };
    service
        .propose_command(partition.cell, TrimAcknowledgedBatch { membership_number, trim })
        .await?;
    // The version of a busy partition changes during every probe, but not before the next sealing.
    if let Some(candidate) = candidate_call.take_output().flatten().flatten() {
        let files =
            TailFiles::from_state(service, partition, &*service.host.read_cell(partition.cell)?);
        if files.confirm_copies(service, &[candidate]).await {
            let command = ReplaceHolder { partition: number, membership_number, version };
            service.propose_command(partition.cell, command).await?;
        }
    }
    service.archive.batch_count.update(|count| count + 1);
    service.archive.record_count.update(|count| count + record_count);
    Ok(())
}
