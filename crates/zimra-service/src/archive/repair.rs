//! Repair: a holder that is stale or damaged copies batches from the other two.
//!
//! It replays them in order through the ordinary write path, so its version is its progress. Repair
//! therefore costs only what is missing, resumes after a restart, and outlasts the cell's leases.

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use zimra_protocol::{WorkClass, WorkerAddress};

use super::PartitionId;
use super::calls::{BACKGROUND_OPTIONS, ReadBatches, run_holder_job};
use crate::Service;

pub(super) fn start_repair(service: &Service, partition: PartitionId) {
    if service.archive.repairing_partitions.borrow_mut().insert(partition) {
        service.spawn_task(async move |service| {
            repair_partition(&service, partition).await;
            service.archive.repairing_partitions.borrow_mut().remove(&partition);
        });
    }
}

/// Copies until neither peer has a further batch. Either peer may be down, so both are asked at
/// once, and the first with a batch supplies the following ones.
async fn repair_partition(service: &Service, partition: PartitionId) {
    let mut peers = partition.list_holders(service).to_vec();
    peers.retain(|peer| peer.satellite != service.address.satellite);
    while let Some(source) = copy_batches(service, partition, &peers).await {
        while copy_batches(service, partition, &[source]).await.is_some() {}
    }
}

/// Copies the first reply of `peers` that has a batch, and returns its sender. Returns `None` if
/// there is no such reply or the write fails.
async fn copy_batches(
    service: &Service,
    partition: PartitionId,
    peers: &[WorkerAddress],
) -> Option<WorkerAddress> {
    // A repair that is shed resumes later, because the cell keeps auditing the partition.
    let _permit = service.host.admit_work(WorkClass::Prefetch, partition.cell).await.ok()?;
    let read_version = run_holder_job(service, partition, move |holder| {
        holder.read_partition(partition, 0, |stored| stored.get_version())
    });
    let version = read_version.await.ok()?.ok()?;
    let replies = FuturesUnordered::from_iter(peers.iter().map(async |&peer| {
        let call = ReadBatches { partition, version };
        let batches = service.call_worker(peer, call, BACKGROUND_OPTIONS).await.ok()?;
        (!batches.is_empty()).then_some((peer, batches))
    }));
    let (source, batches) = replies.filter_map(std::future::ready).next().await?;
    let batch_count = batches.len() as u64;
    let write_batches = run_holder_job(service, partition, move |holder| {
        batches.iter().try_for_each(|batch| holder.write_batch(partition, batch))
    });
    write_batches.await.ok()?.ok()?;
    service.archive.repaired_batch_count.update(|count| count + batch_count);
    Some(source)
}
