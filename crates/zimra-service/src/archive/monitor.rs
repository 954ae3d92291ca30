//! The monitor: one task of each satellite, which keeps its store reconciled and free of obsolete copies.

use futures::future::join_all;
use zimra_protocol::WorkerAddress;

use super::calls::{AnnouncePeer, BACKGROUND_OPTIONS, run_holder_job};
use super::obsolete_copies::drop_obsolete_copies;
use super::reconciliation::start_reconciliation;
use crate::Service;

/// The worker that starts with the satellite, watches its store and reports its state.
pub(super) const MONITOR_WORKER: u8 = 0;

/// Returns whether the worker at `address` reconciles the archive store when its satellite starts.
pub fn is_archive_monitor(address: WorkerAddress) -> bool {
    address.worker == MONITOR_WORKER
}

pub(crate) fn start_monitor(service: &Service) {
    if !is_archive_monitor(service.address) {
        return;
    }
    service.spawn_task(async |service| {
        loop {
            start_reconciliation(&service);
            service.wait_for_expiry_tick().await;
            if service.shared.archive.is_store_corrupt() {
                let _ = run_holder_job(&service, None, |holder| holder.list_versions(None)).await;
            }
            announce_to_peers(&service).await;
        }
    });
    service.spawn_task(async |service| {
        loop {
            service.wait_for_expiry_tick().await;
            drop_obsolete_copies(&service).await;
        }
    });
    service.spawn_task(async |service| super::media::run_checks(&service).await);
}

/// A peer that has lost its disk knows only the first holders of its shards.
async fn announce_to_peers(service: &Service) {
    let (own_id, slots) = (service.address.satellite, service.host.get_slots());
    let peers = service.shared.archive.copies.list_later_holders().into_iter();
    let calls = peers.filter(|&peer| peer != own_id && !slots.is_retired(peer)).map(|satellite| {
        let peer = WorkerAddress { satellite, worker: MONITOR_WORKER };
        service.call_worker(peer, AnnouncePeer { peer: own_id }, BACKGROUND_OPTIONS)
    });
    join_all(calls).await;
}
