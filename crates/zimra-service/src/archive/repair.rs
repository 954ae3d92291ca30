//! Repair: a holder that is stale or damaged copies batches from the other two.
//!
//! It replays them in order through the ordinary write path, so its version is its progress. Repair
//! therefore costs only what is missing, resumes after a restart, and outlasts the cell's leases.

use zimra_protocol::WorkerAddress;

use super::PartitionId;
use super::calls::{BACKGROUND_OPTIONS, ReadBatches, run_holder_job};
use crate::Service;

/// A repair that does not fit starts later, because the cell keeps auditing the partition.
const MAX_CONCURRENT_REPAIRS: usize = 32;

pub(super) fn start_repair(service: &Service, partition: PartitionId) {
    let mut repairing = service.archive.repairing_partitions.borrow_mut();
    if repairing.len() < MAX_CONCURRENT_REPAIRS && repairing.insert(partition) {
        service.spawn_task(async move |service| {
            repair_partition(&service, partition).await;
            service.archive.repairing_partitions.borrow_mut().remove(&partition);
        });
    }
}

/// Asks the peers in turn until neither has a further batch.
async fn repair_partition(service: &Service, partition: PartitionId) {
    let mut has_progressed = true;
    while std::mem::take(&mut has_progressed) {
        for peer in partition.list_holders(service) {
            if peer.satellite != service.address.satellite {
                let batch_count = copy_batches(service, partition, peer).await.unwrap_or(0);
                service.archive.repaired_batch_count.update(|count| count + batch_count);
                has_progressed |= batch_count > 0;
            }
        }
    }
}

/// Copies one reply's batches from `peer`. Returns their number, or `None` after any failure.
async fn copy_batches(
    service: &Service,
    partition: PartitionId,
    peer: WorkerAddress,
) -> Option<u64> {
    let read_version = run_holder_job(service, partition, move |holder| {
        holder.read_partition(partition, 0, |stored| stored.get_version())
    });
    let version = read_version.await.ok()?.ok()?;
    let call = ReadBatches { partition, version };
    let batches = service.call_worker(peer, call, BACKGROUND_OPTIONS).await.ok()?;
    let write_batches = run_holder_job(service, partition, move |holder| {
        batches.iter().try_for_each(|batch| holder.write_batch(partition, batch))?;
        Ok(batches.len() as u64)
    });
    write_batches.await.ok()?.ok()
}
