//! Repair: a holder that is stale or damaged copies batches from the other members.
//!
//! It replays them in order through the ordinary write path, so its version is its progress. Repair
//! therefore costs only what is missing, resumes after a restart, and outlasts the cell's leases.

use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use zimra_protocol::{SatelliteId, WorkClass, WriteKind};

use super::PartitionId;
use super::calls::{ReadBatches, call_holder, probe_copy, run_holder_job};
use super::copy_timeout::CopyTimeout;
use super::holder::Batch;
use super::media::copy_batch_files;
use super::obsolete_copies::finish_drop;
use super::placement::Placement;
use super::reconciliation::register_copy;
use crate::Service;

/// `placement` is that of the call which the holder has refused.
pub(super) fn start_repair(
    service: &Service,
    partition: PartitionId,
    placement: Option<Placement>,
) {
    if service.archive.repairing_partitions.borrow_mut().insert(partition) {
        service.spawn_task(async move |service| {
            repair_partition(&service, partition, placement, None).await;
            service.archive.repairing_partitions.borrow_mut().remove(&partition);
        });
    }
}

/// Copies until the partition has the version that the peer of `target` has listed, or returns `None`
/// once no peer supplies a further batch. Any peer may be down, so all are asked at once, and the
/// first with a batch supplies the following ones.
pub(super) async fn repair_partition(
    service: &Service,
    partition: PartitionId,
    placement: Option<Placement>,
    target: Option<(SatelliteId, u64)>,
) -> Option<()> {
    let own_id = service.address.satellite;
    finish_drop(service, partition, WriteKind::Erasure).await?;
    let update_placement = run_holder_job(service, Some(partition), move |holder| {
        placement.map_or(Ok(()), |placement| holder.store_placement(partition, placement))?;
        holder.read_partition(partition, 0, |stored| stored.find_placement())
    });
    let stored = update_placement.await.ok()?.ok()?;
    let stored = stored.unwrap_or_else(|| partition.get_first_placement(service));
    // Any other copy would get no erasures, and a former holder may have one of an abandoned branch.
    if !stored.has_member(own_id) || target.is_some_and(|(peer, _)| !stored.has_member(peer)) {
        return Some(());
    }
    register_copy(service, partition, stored);
    let peers = Vec::from_iter(stored.list_members().filter(|&member| member != own_id));
    let repair = Repair { service, partition, placement: stored, timeout: CopyTimeout::new() };
    let mut source = None;
    loop {
        // A repair that is shed resumes later: the reconciliation or the cell's probe repeats it.
        let _permit = service.host.admit_work(WorkClass::Prefetch, partition.cell).await.ok()?;
        let read_version = run_holder_job(service, Some(partition), move |holder| {
            holder.read_partition(partition, 0, |stored| stored.get_version())
        });
        let version = read_version.await.ok()?.ok()?;
        if target.is_some_and(|(_, target_version)| version >= target_version) {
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
    placement: Placement,
    timeout: CopyTimeout,
}

impl Repair<'_> {
    /// Copies the first reply of `peers` that has a batch after `version`, and returns its sender.
    /// Returns `None` if there is no such reply or the write fails.
    async fn copy_batches(&self, version: u64, peers: &[SatelliteId]) -> Option<SatelliteId> {
        let Self { service, partition, .. } = *self;
        let replies = FuturesUnordered::from_iter(peers.iter().map(async |&peer| {
            let batches = self.fetch_batches(version, peer).await?;
            (!batches.is_empty()).then_some((peer, batches))
        }));
        let (source, batches) = replies.filter_map(std::future::ready).next().await?;
        let batch_count = batches.len() as u64;
        for batch in batches.into_iter().map(Arc::new) {
            let files = copy_batch_files(service, partition, self.placement, &batch).await.ok()?;
            let write_batch = run_holder_job(service, Some(partition), move |holder| {
                holder.copy_batch(partition, &batch, &files)
            });
            if write_batch.await.ok()?.ok()?.is_break() {
                break;
            }
        }
        service.archive.repaired_batch_count.update(|count| count + batch_count);
        Some(source)
    }

    /// A batch cannot be split, so after a timeout a peer that answers a small call gets more time.
    async fn fetch_batches(&self, version: u64, peer: SatelliteId) -> Option<Vec<Batch>> {
        let Self { service, partition, .. } = *self;
        let read_batches = async |options| {
            call_holder(service, partition, peer, ReadBatches { partition, version }, options).await
        };
        let has_batches = async || {
            let reply = probe_copy(service, partition, peer, u64::MAX).await;
            reply.is_ok_and(|copy| copy.stored_version > version)
        };
        self.timeout.run_read(service, read_batches, has_batches).await
    }
}
