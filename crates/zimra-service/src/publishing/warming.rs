//! Keeps the successor's cache warm, so that the feed loads after a handoff or a failover hit.
//!
//! The holder sends its active readers and their first pages, and from then on forwards whatever
//! it caches for the cell. A loss costs a fetch, never a wrong answer. But the fetches of a cold cache
//! can overload a slow link, so the handoff waits for the first pages.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use zimra_protocol::limits::DEFAULT_PAGE_ITEMS;
use zimra_protocol::{
    AccountKey, CellId, Error, MonotonicTime, Priority, SatelliteId, WorkerAddress,
};
use zimra_social::outbox::DeliveryClass;
use zimra_social::publishing::{FeedRange, PostVersion};

use super::readers::ACTIVITY_S;
use super::{add_count, cache_posts};
use crate::outbox::{BULK_INTERVAL, compute_call_timeout};
use crate::post_bodies::Bodies;
use crate::steps::{Pacer, STEP_BYTES, STEP_ITEM_COUNT};
use crate::{CallOptions, RETRY_DELAY, Service};

/// Bounds the table that a batch can make its receiver allocate, before that has the cell's state.
const MAX_READER_INDEX: u32 = 1 << 22;

/// The handoffs that this worker is preparing, or has just made.
#[derive(Default)]
pub(super) struct Handoffs {
    /// Each with the time of its handoff.
    successors: FxHashMap<CellId, (SatelliteId, MonotonicTime)>,
    /// The cells whose first pages a successor has yet to acknowledge.
    transfers: FxHashSet<(CellId, SatelliteId)>,
    /// What was forwarded since the last flush.
    unsent: BTreeMap<SatelliteId, WarmCache>,
    /// The time of the earliest task that will send `unsent`.
    flush_at: Option<MonotonicTime>,
}

impl Handoffs {
    pub(super) fn get_successor(&self, cell: CellId) -> Option<SatelliteId> {
        self.successors.get(&cell).map(|&(successor, _)| successor)
    }
}

/// Gives a future holder active readers and the posts that they will load.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct WarmCache {
    /// Each reader with the seconds for which it stays active.
    readers: Vec<(AccountKey, u32)>,
    bodies: Bodies,
}

pub(crate) fn prepare_handoff(
    service: &Service,
    cell: CellId,
    successor: SatelliteId,
    at: MonotonicTime,
) {
    let state = &service.publishing;
    let previous = state.handoffs.borrow_mut().successors.insert(cell, (successor, at));
    if previous.is_some_and(|(previous, _)| previous == successor) {
        return;
    }
    let start = service.host.get_time().monotonic;
    let readers = state.readers.borrow().list_readers(cell, start);
    if !readers.is_empty() {
        // The rest of the time is a reserve for a slow link, and for a failure of this holder.
        let transfer = Transfer { cell, successor, readers, max_duration: (at - start) / 4 };
        state.handoffs.borrow_mut().transfers.insert((cell, successor));
        service.spawn_task(async move |service| {
            transfer.send_batches(&service).await;
            service.publishing.handoffs.borrow_mut().transfers.remove(&(cell, successor));
        });
    }
}

pub(crate) fn is_warming_successor(service: &Service, cell: CellId) -> bool {
    let Handoffs { successors, transfers, .. } = &*service.publishing.handoffs.borrow();
    successors.get(&cell).is_some_and(|&(successor, _)| transfers.contains(&(cell, successor)))
}

/// Stops forwarding the posts of a released `cell` once no more of its notices can arrive. This
/// worker passes those on without their bodies.
pub(super) fn finish_handoff(service: &Service, cell: CellId) {
    service.spawn_task(async move |service| {
        service.sleep_for(compute_call_timeout(&service, DeliveryClass::Bulk)).await;
        // The lease may have returned.
        if service.host.read_cell(cell).is_err() {
            service.publishing.handoffs.borrow_mut().successors.remove(&cell);
        }
    });
}

/// The readers that were active when a handoff was announced.
struct Transfer {
    cell: CellId,
    successor: SatelliteId,
    readers: Vec<(u32, u32)>,
    max_duration: Duration,
}

impl Transfer {
    /// Returns `None` if the handoff is over or has another successor first.
    async fn send_batches(&self, service: &Service) -> Option<()> {
        let count_steps =
            |reader_count| reader_count * DEFAULT_PAGE_ITEMS as usize / STEP_ITEM_COUNT;
        let step_count = count_steps(self.readers.len());
        let (pacer, mut sent_count) = (Pacer::new(service, step_count, self.max_duration), 0);
        while sent_count < self.readers.len() {
            pacer.wait_for_step(count_steps(sent_count), self.cell).await.ok()?;
            let _guard = service.publishing.warming_lock.lock().await;
            let batch = self.build_batch(service, sent_count)?;
            sent_count += batch.readers.len();
            while send_batch(service, self.successor, batch.clone()).await.is_err() {
                service.sleep_for(RETRY_DELAY).await;
                self.is_current(service).then_some(())?;
            }
        }
        Some(())
    }

    fn is_current(&self, service: &Service) -> bool {
        service.publishing.handoffs.borrow().get_successor(self.cell) == Some(self.successor)
    }

    fn build_batch(&self, service: &Service, sent_count: usize) -> Option<WarmCache> {
        let Self { cell, successor, .. } = *self;
        let state = service.host.peek_cell(cell).filter(|_| self.is_current(service))?;
        let mut cache = service.publishing.cache.borrow_mut();
        let mut batch = WarmCache::default();
        for &(index, remaining_s) in self.readers[sent_count..].iter().take(STEP_ITEM_COUNT) {
            batch.readers.push((AccountKey { cell, index }, remaining_s));
            let feed = state.publishing.feeds.get_feed(index);
            feed.prefetch_page(false);
            let versions = feed.select_page(FeedRange::Newest, DEFAULT_PAGE_ITEMS as usize)?.items;
            cache.prefetch_locations(&versions);
            for version in versions {
                cache.export_post(version, (cell, successor), &mut batch.bodies);
            }
            if batch.bodies.get_size_bytes() >= STEP_BYTES {
                break;
            }
        }
        Some(batch)
    }
}

/// Sends the successor of `cell` the cached posts of `versions`, and the reader that just loaded
/// them. Until the handoff is imminent, they wait to share a call.
pub(super) fn forward_posts(
    service: &Service,
    cell: CellId,
    reader: Option<AccountKey>,
    versions: impl IntoIterator<Item = PostVersion>,
) {
    let mut handoffs = service.publishing.handoffs.borrow_mut();
    let Some(&(successor, handoff_at)) = handoffs.successors.get(&cell) else { return };
    let now = service.host.get_time().monotonic;
    let flush_at = if now + 2 * BULK_INTERVAL < handoff_at { now + BULK_INTERVAL } else { now };
    if handoffs.flush_at.is_none_or(|time| flush_at < time) {
        handoffs.flush_at = Some(flush_at);
        service.spawn_task(async move |service| {
            service.host.sleep_until(flush_at).await;
            let mut handoffs = service.publishing.handoffs.borrow_mut();
            if handoffs.flush_at.take_if(|time| *time == flush_at).is_some() {
                let unsent = std::mem::take(&mut handoffs.unsent);
                unsent.into_iter().for_each(|(to, batch)| spawn_send(&service, to, batch));
            }
        });
    }
    let batch = handoffs.unsent.entry(successor).or_default();
    batch.readers.extend(reader.map(|reader| (reader, ACTIVITY_S)));
    for version in versions {
        service.publishing.cache.borrow_mut().export_post(
            version,
            (cell, successor),
            &mut batch.bodies,
        );
        if batch.bodies.get_size_bytes() >= STEP_BYTES {
            spawn_send(service, successor, std::mem::take(batch));
        }
    }
}

fn spawn_send(service: &Service, successor: SatelliteId, batch: WarmCache) {
    if !batch.readers.is_empty() || !batch.bodies.is_empty() {
        service.spawn_task(async move |service| drop(send_batch(&service, successor, batch).await));
    }
}

async fn send_batch(
    service: &Service,
    satellite: SatelliteId,
    batch: WarmCache,
) -> Result<(), Error> {
    add_count(&service.publishing.counters.warming_bytes, batch.bodies.get_size_bytes());
    let options = CallOptions { priority: Priority::Bulk, ..CallOptions::default() };
    service.call_worker(WorkerAddress { satellite, ..service.address }, batch, options).await
}

pub(super) fn accept_batch(service: &Service, batch: &WarmCache) {
    let now = service.host.get_time().monotonic;
    let mut active_readers = service.publishing.readers.borrow_mut();
    for &(reader, remaining_s) in &batch.readers {
        service.publishing.cache.borrow_mut().coverage.record_warming(reader.cell);
        if reader.index <= MAX_READER_INDEX {
            active_readers.activate_reader(reader, remaining_s.min(ACTIVITY_S), now);
        }
    }
    cache_posts(service, batch.bodies.iter());
    let mut cache = service.publishing.cache.borrow_mut();
    batch.bodies.iter().for_each(|(version, _)| cache.mark_warmed(version.post));
}
