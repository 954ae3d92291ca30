//! Erases the records of batches that a forced recovery of version 0.4.0 has lost.
//!
//! That version emptied only their manifests, so only a scan of the partition finds their chunks. It
//! also let a second recovery continue such a batch. Those that the stored version descends from are
//! therefore still read, and stay.

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::sync::Arc;

use zimra_protocol::{WorkClass, WriteKind};
use zimra_social::streams::Manifest;

use super::PartitionId;
use super::calls::{AuditPartition, run_holder_job};
use super::chunks::build_empty_chunk;
use super::holder::{HolderError, StoredPartition};
use crate::Service;
use crate::steps::STEP_BYTES;

const MAX_MANIFESTS_PER_STEP: usize = 16;

/// Sweeps a partition of a recovered cell at its first audit on this satellite, and whenever the
/// verification of its batches starts again.
pub(super) fn start_due_sweep(service: &Service, audit: &AuditPartition) {
    let &AuditPartition { partition, version, verified_version, .. } = audit;
    let Some(verified_version) = verified_version else { return };
    if version >= Manifest::get_next_floor(0)
        && (service.archive.swept_partitions.borrow_mut().insert(partition)
            || verified_version == 0)
    {
        service.spawn_task(async move |service| {
            if sweep_partition(&service, partition, version).await.is_none() {
                service.archive.swept_partitions.borrow_mut().remove(&partition);
            }
        });
    }
}

async fn sweep_partition(service: &Service, partition: PartitionId, version: u64) -> Option<()> {
    let abandoned = Arc::new(list_abandoned_versions(service, partition, version).await?);
    let [first_key, _] = partition.build_chunk_range();
    let mut cursor = (!abandoned.is_empty()).then_some(first_key);
    while let Some(first_key) = cursor {
        let _permit = service.host.admit_work(WorkClass::Prefetch, partition.cell).await.ok()?;
        let abandoned = abandoned.clone();
        let step = run_holder_job(service, Some(partition), move |holder| {
            holder.write_partition(partition, |stored| {
                stored.require_version(version)?;
                stored.empty_next_chunks(&first_key, &abandoned)
            })
        });
        cursor = step.await.ok()?.ok()?;
    }
    Some(())
}

/// Lists the versions of the stored batches below `version` that it does not descend from.
async fn list_abandoned_versions(
    service: &Service,
    partition: PartitionId,
    version: u64,
) -> Option<BTreeSet<u64>> {
    let mut links = Vec::<(u64, u64)>::new();
    while let Some(first) = Some(links.last().map_or(0, |it| it.0) + 1).filter(|&it| it <= version)
    {
        let _permit = service.host.admit_work(WorkClass::Prefetch, partition.cell).await.ok()?;
        let step = run_holder_job(service, Some(partition), move |holder| {
            holder.read_partition(partition, version, |stored| {
                stored.scan_manifests(first..=version, MAX_MANIFESTS_PER_STEP)
            })
        });
        let manifests = step.await.ok()?.ok().filter(|manifests| !manifests.is_empty())?;
        links.extend(manifests.into_iter().map(|it| (it.version, it.base_version)));
    }
    let (mut ancestor, mut abandoned) = (version, BTreeSet::new());
    for (version, base_version) in links.into_iter().rev() {
        match version.cmp(&ancestor) {
            std::cmp::Ordering::Greater => _ = abandoned.insert(version),
            std::cmp::Ordering::Equal => ancestor = base_version,
            // The ancestor's manifest is missing, so nothing is known about the earlier batches.
            std::cmp::Ordering::Less => break,
        }
    }
    Some(abandoned)
}

impl StoredPartition<'_> {
    /// Empties the next chunks from `first_key` that have one of `versions`. Returns where to continue.
    fn empty_next_chunks(
        &self,
        first_key: &[u8],
        versions: &BTreeSet<u64>,
    ) -> Result<Option<Vec<u8>>, HolderError> {
        let [_, last_key] = self.partition.build_chunk_range();
        let (mut entries, mut size_bytes, mut next_key) = (Vec::new(), 0, None);
        self.store.scan_range(first_key, &last_key, &mut |key, bytes| {
            if size_bytes >= STEP_BYTES {
                next_key = Some(key.to_vec());
                return ControlFlow::Break(());
            }
            size_bytes += bytes.len();
            entries.extend(build_empty_chunk(key, bytes, versions));
            ControlFlow::Continue(())
        })?;
        if !entries.is_empty() {
            self.store.write_batch(entries, WriteKind::Erasure)?;
        }
        Ok(next_key)
    }
}
