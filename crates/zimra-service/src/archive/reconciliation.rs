//! Reconciliation: a holder proves that its store is current, and repairs it where it is not.
//!
//! A holder cannot tell an empty or old store from a current one. Every trimmed batch was synced by
//! two holders, so after the loss of one copy a peer still has it. A copy is therefore confirmed
//! once the store has every version that both other holders list. Batches that it misses later are
//! known to their cell, which marks the partition as under-replicated.
//!
//! The peers are the first holders of the satellite's shards, the holders that its stored placements
//! name, and those that announce themselves. The status takes the holders from the cells, so it does
//! not count a copy whose peers are still unknown to its holder.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use futures::future::ready;
use futures::{StreamExt, stream};
use zimra_protocol::{SatelliteId, WorkerAddress};

use super::PartitionId;
use super::calls::{BACKGROUND_OPTIONS, ListPartitions, run_holder_job};
use super::holder::ListedCopy;
use super::media::{check_store, copy_pending_files};
use super::monitor::{MONITOR_WORKER, is_archive_monitor};
use super::obsolete_copies::get_check_interval;
use super::placement::Placement;
use super::repair::repair_partition;
use crate::{CallOptions, RETRY_DELAY, Service};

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
    is_started: bool,
    /// Whether `peers` includes those of the stored placements.
    is_store_listed: bool,
    /// For each peer, whether the store was compared with it. Each of the others has a task.
    peers: BTreeMap<SatelliteId, bool>,
}

impl Confirmation {
    /// Records that the store has lost data.
    pub(super) fn revoke(&self) {
        let mut state = self.lock_state();
        let generation = state.generation + 1;
        *state = ConfirmationState { generation, ..ConfirmationState::default() };
    }

    /// Returns whether the partitions and files of the store were listed since it last lost data.
    pub(super) fn is_store_listed(&self) -> bool {
        self.lock_state().is_store_listed
    }

    fn lock_state(&self) -> MutexGuard<'_, ConfirmationState> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns `None` if the store has lost data since `generation`.
    fn lock_generation(&self, generation: u64) -> Option<MutexGuard<'_, ConfirmationState>> {
        Some(self.lock_state()).filter(|state| state.generation == generation)
    }
}

impl Service {
    /// Returns the satellites whose archive stores this one has caught up with since it last lost data.
    pub fn list_compared_archive_peers(&self) -> Vec<SatelliteId> {
        let holder = &self.shared.archive;
        if !is_archive_monitor(self.address)
            || holder.is_store_corrupt()
            || holder.media.has_missing_files()
        {
            return Vec::new();
        }
        let state = holder.confirmation.lock_state();
        state.peers.iter().filter(|(_, is_compared)| **is_compared).map(|it| *it.0).collect()
    }
}

/// Returns 1 on one worker of a satellite whose store is not confirmed, and otherwise 0.
pub(super) fn count_unconfirmed_stores(service: &Service) -> u64 {
    let (holder, slots) = (&service.shared.archive, service.host.get_slots());
    let state = holder.confirmation.lock_state();
    let is_confirmed = state.is_store_listed
        && state.peers.iter().all(|(&peer, &is_compared)| is_compared || slots.is_retired(peer))
        && !holder.is_store_corrupt()
        && !holder.media.has_missing_files();
    u64::from(!is_confirmed && is_archive_monitor(service.address))
}

/// Lists the first holders of the shards that this satellite is a first holder of.
fn list_first_peers(service: &Service) -> impl Iterator<Item = SatelliteId> {
    (0..service.schedule.get_archive_shard_count())
        .map(|shard| service.schedule.get_archive_satellites(shard))
        .filter(|holders| holders.contains(&service.address.satellite))
        .flatten()
}

/// Does nothing unless the satellite has just started or has lost data.
pub(super) fn start_reconciliation(service: &Service) {
    let mut state = service.shared.archive.confirmation.lock_state();
    if !std::mem::replace(&mut state.is_started, true) {
        let generation = state.generation;
        drop(state);
        add_peers(service, list_first_peers(service));
        service.spawn_task(async move |service| _ = list_store(&service, generation).await);
    }
}

/// Registers the stored copies, and adds their peers.
async fn list_store(service: &Service, generation: u64) -> Option<()> {
    let (holder, mut first) = (&service.shared.archive, None);
    loop {
        drop(holder.confirmation.lock_generation(generation)?);
        let job = run_holder_job(service, None, move |holder| holder.list_versions(first));
        let Ok(Ok(page)) = job.await else {
            service.sleep_for(RETRY_DELAY).await;
            continue;
        };
        for copy in page.copies {
            holder.copies.insert_unchecked(copy.partition, copy.get_placement(service));
        }
        first = page.next;
        if first.is_none() {
            add_peers(service, holder.copies.list_later_holders());
            while check_store(service).await.is_none() {
                service.sleep_for(RETRY_DELAY).await;
            }
            holder.confirmation.lock_generation(generation)?.is_store_listed = true;
            return Some(());
        }
    }
}

/// Records that the cell or a peer has just named this satellite as a member of `placement`.
pub(super) fn register_copy(service: &Service, partition: PartitionId, placement: Placement) {
    let check_time = service.host.get_time().monotonic + get_check_interval(service);
    service.shared.archive.copies.postpone_check(partition, placement, check_time);
    if placement.revision > 0 && placement.holders.contains(&service.address.satellite) {
        add_peers(service, placement.holders);
    }
}

/// Starts the comparison with each of `peers` that is new. A peer that is down delays no other.
pub(super) fn add_peers(service: &Service, peers: impl IntoIterator<Item = SatelliteId>) {
    let mut state = service.shared.archive.confirmation.lock_state();
    let generation = state.generation;
    for peer in peers.into_iter().filter(|&peer| peer != service.address.satellite) {
        if let Entry::Vacant(entry) = state.peers.entry(peer) {
            entry.insert(false);
            service.spawn_task(async move |service| {
                compare_with_peer(&service, peer, generation).await;
            });
        }
    }
}

/// Repeats the comparison until it succeeds, the store loses data, or `peer` is no longer one.
async fn compare_with_peer(service: &Service, peer: SatelliteId, generation: u64) -> Option<()> {
    let (holder, mut timeout) = (&service.shared.archive, MIN_LISTING_TIMEOUT);
    loop {
        let retry_timer = service.sleep_for(timeout);
        if catch_up_with_peer(service, peer, timeout).await.is_some() {
            holder.confirmation.lock_generation(generation)?.peers.insert(peer, true);
            return Some(());
        }
        retry_timer.await;
        timeout = BACKGROUND_OPTIONS.timeout.min(2 * timeout);
        let is_peer = !service.host.get_slots().is_retired(peer)
            && list_first_peers(service)
                .chain(holder.copies.list_later_holders())
                .any(|it| it == peer);
        let mut state = holder.confirmation.lock_generation(generation)?;
        if !is_peer {
            state.peers.remove(&peer);
            return None;
        }
    }
}

/// Repairs the partitions of which `peer` has a later version, and returns `None` if one remains.
async fn catch_up_with_peer(service: &Service, peer: SatelliteId, timeout: Duration) -> Option<()> {
    let worker = WorkerAddress { satellite: peer, worker: MONITOR_WORKER };
    let options = CallOptions { timeout, ..BACKGROUND_OPTIONS };
    let (mut first, mut is_current) = (None, true);
    loop {
        let call = ListPartitions { holder: service.address.satellite, first };
        let page = service.call_worker(worker, call, options).await.ok()?;
        let _guard = service.archive.reconciliation_lock.lock().await;
        for copy in &page.copies {
            register_copy(service, copy.partition, copy.get_placement(service));
        }
        let repairs = list_outdated(service, page.copies).await?.into_iter().map(|copy| {
            let placement = Some(copy.get_placement(service));
            repair_partition(service, copy.partition, placement, Some((peer, copy.version)))
        });
        let results = stream::iter(repairs).buffer_unordered(MAX_CONCURRENT_REPAIRS);
        is_current &= results.filter(|result| ready(result.is_none())).count().await == 0;
        for &(file, placement) in &page.pending_files {
            register_copy(service, file.partition, placement);
        }
        is_current &= copy_pending_files(service, page.pending_files).await.is_ok();
        first = page.next;
        if first.is_none() {
            return is_current.then_some(());
        }
    }
}

/// Returns those of `copies` whose version the local store lacks.
async fn list_outdated(service: &Service, mut copies: Vec<ListedCopy>) -> Option<Vec<ListedCopy>> {
    if copies.is_empty() {
        return Some(copies);
    }
    let job = run_holder_job(service, None, move |holder| {
        // The repair of a partition meets its error again, and discards the damage.
        copies.retain(|it| holder.read_partition(it.partition, it.version, |_| Ok(())).is_err());
        Ok(copies)
    });
    job.await.ok()?.ok()
}
