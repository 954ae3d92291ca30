//! Repair: a holder that is stale or damaged copies batches from the others, and the spare.
//!
//! It replays them in order through the ordinary write path, so its version is its progress. Repair
//! therefore costs only what is missing, resumes after a restart, and outlasts the cell's leases.

use std::cell::Cell;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use zimra_protocol::{ErrorCode, WorkClass, WorkerAddress};

use super::PartitionId;
use super::calls::{BACKGROUND_OPTIONS, ReadBatches, ReadRecords, run_holder_job};
use super::holder::Batch;
use crate::{CallOptions, Service};

/// The largest batch takes this long on a link of about 50 kbit/s.
const MAX_COPY_TIMEOUT: Duration = Duration::from_secs(160);

pub(super) fn start_repair(service: &Service, partition: PartitionId) {
    if service.archive.repairing_partitions.borrow_mut().insert(partition) {
        service.spawn_task(async move |service| {
            repair_partition(&service, partition, None).await;
            service.archive.repairing_partitions.borrow_mut().remove(&partition);
        });
    }
}

/// Copies until the partition has `target_version`, or returns `None` once no peer supplies a
/// further batch. Any peer may be down, so all are asked at once, and the first with a batch
/// supplies the following ones.
pub(super) async fn repair_partition(
    service: &Service,
    partition: PartitionId,
    target_version: Option<u64>,
) -> Option<()> {
    let mut peers = partition.list_holders(service).to_vec();
    peers.extend(partition.list_spares(service));
    peers.retain(|peer| peer.satellite != service.address.satellite);
    let repair = Repair { service, partition, timeout: Cell::new(BACKGROUND_OPTIONS.timeout) };
    let mut source = None;
    loop {
        // A repair that is shed resumes later: the reconciliation or the cell's probe repeats it.
        let _permit = service.host.admit_work(WorkClass::Prefetch, partition.cell).await.ok()?;
        let read_version = run_holder_job(service, Some(partition), move |holder| {
            holder.read_partition(partition, 0, |stored| stored.get_version())
        });
        let version = read_version.await.ok()?.ok()?;
        if target_version.is_some_and(|target| version >= target) {
            return Some(());
        }
        source = match source {
            Some(peer) => repair.copy_batches(version, &[peer]).await,
            None => Some(repair.copy_batches(version, &peers).await?),
        };
    }
}

struct Repair<'a> {
    service: &'a Service,
    partition: PartitionId,
    /// The timeout of a copy, which adapts to the rate of the link.
    timeout: Cell<Duration>,
}

impl Repair<'_> {
    /// Copies the first reply of `peers` that has a batch after `version`, and returns its sender.
    /// Returns `None` if there is no such reply or the write fails.
    async fn copy_batches(&self, version: u64, peers: &[WorkerAddress]) -> Option<WorkerAddress> {
        let Self { service, partition, .. } = *self;
        let replies = FuturesUnordered::from_iter(peers.iter().map(async |&peer| {
            let batches = self.fetch_batches(version, peer).await?;
            (!batches.is_empty()).then_some((peer, batches))
        }));
        let (source, batches) = replies.filter_map(std::future::ready).next().await?;
        let batch_count = batches.len() as u64;
        let write_batches = run_holder_job(service, Some(partition), move |holder| {
            for batch in &batches {
                if holder.copy_batch(partition, batch)?.is_break() {
                    break;
                }
            }
            Ok(())
        });
        write_batches.await.ok()?.ok()?;
        service.archive.repaired_batch_count.update(|count| count + batch_count);
        Some(source)
    }

    /// A batch cannot be split, so after a timeout a peer that answers a small call gets more time.
    async fn fetch_batches(&self, version: u64, peer: WorkerAddress) -> Option<Vec<Batch>> {
        let Self { service, partition, .. } = *self;
        loop {
            let (timeout, start) = (self.timeout.get(), service.host.get_time().monotonic);
            let options = CallOptions { timeout, ..BACKGROUND_OPTIONS };
            match service.call_worker(peer, ReadBatches { partition, version }, options).await {
                Err(it) if it.code == ErrorCode::OutcomeUnknown && timeout < MAX_COPY_TIMEOUT => {}
                Err(_) => return None,
                Ok(batches) => {
                    // A lost frame raises the timeout too, which would delay the retry of the next one.
                    let duration = service.host.get_time().monotonic - start;
                    self.timeout.set((2 * duration).max(BACKGROUND_OPTIONS.timeout));
                    return Some(batches);
                }
            }
            let probe = ReadRecords { partition, version: 0, ids: Vec::new() };
            let reply = service.call_worker(peer, probe, CallOptions::default()).await;
            reply.ok().filter(|(peer_version, _)| *peer_version > version)?;
            self.timeout.set(2 * timeout);
        }
    }
}
