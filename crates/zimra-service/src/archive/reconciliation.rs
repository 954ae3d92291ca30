//! Reconciliation: a holder proves that its store is current, and repairs it where it is not.
//!
//! A holder cannot tell an empty or old store from a current one. Every trimmed batch was synced by
//! two holders, so after the loss of one copy a peer still has it. The store is therefore confirmed
//! once it has every version that each of its peers lists. Batches that it misses later are known
//! to their cell, which marks the partition as under-replicated.

use std::collections::BTreeSet;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use futures::future::{join_all, ready};
use futures::{StreamExt, stream};
use zimra_orbit::Schedule;
use zimra_protocol::{SatelliteId, WorkerAddress};

use super::PartitionId;
use super::calls::{BACKGROUND_OPTIONS, ListPartitions, run_holder_job};
use super::repair::repair_partition;
use crate::{CallOptions, RETRY_DELAY, Service};

/// The worker that starts with the satellite, watches its store and reports its state.
const MONITOR_WORKER: u8 = 0;
const MAX_CONCURRENT_REPAIRS: usize = 16;
/// The timeout of a peer's first listing, which doubles with each failure. A peer may be starting.
const MIN_LISTING_TIMEOUT: Duration = Duration::from_secs(1);

/// What the workers of a satellite know about the completeness of its store.
#[derive(Default)]
pub(super) struct Confirmation(Mutex<ConfirmationState>);

#[derive(Default)]
struct ConfirmationState {
    /// Counts the losses of data. A comparison that began before one proves nothing.
    generation: u64,
    is_confirmed: bool,
    is_reconciling: bool,
}

impl Confirmation {
    /// Records that the store has lost data.
    pub(super) fn revoke(&self) {
        let mut state = self.lock_state();
        (state.generation, state.is_confirmed) = (state.generation + 1, false);
    }

    fn lock_state(&self) -> MutexGuard<'_, ConfirmationState> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Returns whether the worker at `address` reconciles an archive store when its satellite starts.
pub fn is_archive_monitor(schedule: &Schedule, address: WorkerAddress) -> bool {
    address.worker == MONITOR_WORKER && !list_peers(schedule, address.satellite).is_empty()
}

/// Returns the satellites that share a shard with `satellite`.
fn list_peers(schedule: &Schedule, satellite: SatelliteId) -> BTreeSet<SatelliteId> {
    (0..schedule.get_archive_shard_count())
        .map(|shard| schedule.get_archive_satellites(shard))
        .filter(|holders| holders.contains(&satellite))
        .flatten()
        .filter(|&holder| holder != satellite)
        .collect()
}

/// Reconciles the store now, and again whenever it has found its own files to be corrupt.
pub(crate) fn start_monitor(service: &Service) {
    if !is_archive_monitor(&service.schedule, service.address) {
        return;
    }
    service.spawn_task(async |service| {
        loop {
            start_reconciliation(&service);
            service.wait_for_expiry_tick().await;
            if service.shared.archive.is_store_corrupt() {
                let _ = run_holder_job(&service, None, |holder| holder.list_versions(None)).await;
            }
        }
    });
}

/// Returns 1 on one worker of a holder whose store is not confirmed, and otherwise 0.
pub(super) fn count_unconfirmed_stores(service: &Service) -> u64 {
    let holder = &service.shared.archive;
    let is_confirmed = holder.confirmation.lock_state().is_confirmed && !holder.is_store_corrupt();
    u64::from(!is_confirmed && is_archive_monitor(&service.schedule, service.address))
}

/// Does nothing if the store is confirmed, or if any worker is reconciling it.
pub(super) fn start_reconciliation(service: &Service) {
    let mut state = service.shared.archive.confirmation.lock_state();
    if !state.is_confirmed && !std::mem::replace(&mut state.is_reconciling, true) {
        service.spawn_task(async |service| reconcile_store(&service).await);
    }
}

async fn reconcile_store(service: &Service) {
    let confirmation = &service.shared.archive.confirmation;
    let peers = list_peers(&service.schedule, service.address.satellite);
    let repair_lock = futures::lock::Mutex::new(());
    loop {
        let generation = confirmation.lock_state().generation;
        // A peer that is down does not delay the others.
        join_all(peers.iter().map(async |&peer| {
            let mut timeout = MIN_LISTING_TIMEOUT;
            while confirmation.lock_state().generation == generation {
                let retry_timer = service.sleep_for(timeout);
                if catch_up_with_peer(service, peer, timeout, &repair_lock).await.is_some() {
                    break;
                }
                retry_timer.await;
                timeout = BACKGROUND_OPTIONS.timeout.min(2 * timeout);
            }
        }))
        .await;
        {
            let mut state = confirmation.lock_state();
            if state.generation == generation {
                (state.is_confirmed, state.is_reconciling) = (true, false);
                return;
            }
        }
        service.sleep_for(RETRY_DELAY).await;
    }
}

/// Repairs the partitions of which `peer` has a later version, and returns `None` if one remains.
/// Two peers list each partition, and `repair_lock` keeps it from being copied twice.
async fn catch_up_with_peer(
    service: &Service,
    peer: SatelliteId,
    timeout: Duration,
    repair_lock: &futures::lock::Mutex<()>,
) -> Option<()> {
    let peer = WorkerAddress { satellite: peer, worker: MONITOR_WORKER };
    let options = CallOptions { timeout, ..BACKGROUND_OPTIONS };
    let (mut first, mut is_current) = (None, true);
    loop {
        let call = ListPartitions { holder: service.address.satellite, first };
        let page = service.call_worker(peer, call, options).await.ok()?;
        let _guard = repair_lock.lock().await;
        let repairs = (list_outdated(service, page.versions).await?.into_iter())
            .map(|(partition, version)| repair_partition(service, partition, Some(version)));
        let results = stream::iter(repairs).buffer_unordered(MAX_CONCURRENT_REPAIRS);
        is_current &= results.filter(|result| ready(result.is_none())).count().await == 0;
        first = page.next;
        if first.is_none() {
            return is_current.then_some(());
        }
    }
}

/// Returns those of `versions` that the local store lacks.
async fn list_outdated(
    service: &Service,
    mut versions: Vec<(PartitionId, u64)>,
) -> Option<Vec<(PartitionId, u64)>> {
    let job = run_holder_job(service, None, move |holder| {
        // The repair of a partition meets its error again, and discards the damage.
        versions.retain(|&(partition, version)| {
            holder.read_partition(partition, version, |_| Ok(())).is_err()
        });
        Ok(versions)
    });
    job.await.ok()?.ok()
}
