//! Shortens the slowest reads of a far cell's archived records.
//!
//! Such a read is two round trips in series: to the cell, and from there to an archive holder. If
//! both are long, the reader also asks a holder to push the records to the cell, which makes the
//! path a triangle. The cell uses whichever arrives first.
//!
//! A push is a holder's version with records read at that version, like the reply that it replaces,
//! and passes the same checks. If it is lost, incomplete or stale, it is ignored.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::rc::Rc;
use std::time::Duration;

use futures::channel::oneshot;
use serde::{Deserialize, Serialize};
use zimra_protocol::{SatelliteId, WorkerAddress};
use zimra_social::TypedRequest;
use zimra_social::streams::{Record, RecordId, StreamKey};

use super::PartitionId;
use super::calls::{ReadRecords, run_holder_job};
use super::reader::MAX_RECORDS_PER_CALL;
use crate::{CallOptions, Service, WorkerCall, WorkerReply};

/// A push costs two calls and a second read. The estimate exceeds this for 3% of the far reads in the
/// `full` profile; see journal/first-load.md.
const MAX_SERIAL_DELAY: Duration = Duration::from_millis(350);

/// Asks a holder to send those records of `ids` that it has to the worker `to`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PushRecords {
    partition: PartitionId,
    ids: Vec<RecordId>,
    to: WorkerAddress,
}

/// Records of a holder that has `version`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PushedRecords {
    partition: PartitionId,
    version: u64,
    records: BTreeMap<RecordId, Record>,
}

/// The reads in flight on this worker, by their first record.
pub(super) type Waiters = BTreeMap<(PartitionId, RecordId), oneshot::Sender<Rc<PushedRecords>>>;

/// Requests a push for those `ranges` that need one. The caller reads them from their cells next.
pub(crate) fn prefetch_ranges(
    service: &Service,
    ranges: impl IntoIterator<Item = (StreamKey, RangeInclusive<u64>)>,
) {
    let mut pushes = BTreeMap::<_, BTreeSet<_>>::new();
    for (stream, sequences) in ranges {
        let id = stream.to_id();
        let partition = PartitionId { cell: stream.get_home_cell(), number: id.get_partition() };
        if let Some(route) = select_route(service, partition).filter(|_| !sequences.is_empty()) {
            let ids = sequences.take(MAX_RECORDS_PER_CALL).map(|sequence| (id, sequence));
            pushes.entry((partition, route)).or_default().extend(ids);
        }
    }
    for ((partition, [holder, to]), ids) in pushes {
        let ids = ids.into_iter().take(MAX_RECORDS_PER_CALL).collect();
        // A push repeats a read, so it is a hedge.
        if service.host.take_hedge_token() {
            spawn_call(service, holder, PushRecords { partition, ids, to });
        }
    }
}

/// Returns the archive holder and the cell's worker of the shortest triangle, if a push is needed.
fn select_route(service: &Service, partition: PartitionId) -> Option<[WorkerAddress; 2]> {
    let (reader, owner) = (service.address.satellite, service.host.locate_cell(partition.cell));
    let estimate_delay = |from: SatelliteId, to| service.schedule.estimate_delay(from, to);
    // Only the cell knows of a replacement. A former holder has nothing to push.
    let holders = partition.get_first_placement(service).holders;
    let direct_delay = estimate_delay(reader, owner);
    let query_delay = holders.iter().map(|&it| estimate_delay(owner, it)).min()?;
    let serial_delay = 2 * (direct_delay + query_delay);
    if serial_delay <= MAX_SERIAL_DELAY {
        return None;
    }
    let measure_path = |via| estimate_delay(reader, via) + estimate_delay(via, owner);
    let holder = holders.into_iter().min_by_key(|&holder| measure_path(holder))?;
    (measure_path(holder) + direct_delay < serial_delay)
        .then(|| [holder, owner].map(|satellite| partition.locate_worker(service, satellite)))
}

fn spawn_call<C>(service: &Service, to: WorkerAddress, call: C)
where
    C: TypedRequest<WorkerCall, WorkerReply> + 'static,
{
    let options = CallOptions::default();
    service.spawn_task(async move |service| drop(service.call_worker(to, call, options).await));
}

/// Runs on an archive holder.
pub(super) fn start_push(service: &Service, PushRecords { partition, ids, to }: PushRecords) {
    service.spawn_task(async move |service| {
        let read = run_holder_job(&service, Some(partition), move |holder| {
            holder.read_partition(partition, 0, |stored| {
                let slots = ids.iter().copied().zip(stored.find_records(&ids)?);
                let records = slots.filter_map(|(id, record)| Some((id, record?))).collect();
                Ok(PushedRecords { partition, version: stored.get_version()?, records })
            })
        });
        if let Ok(Ok(push)) = read.await
            && !push.records.is_empty()
        {
            spawn_call(&service, to, push);
        }
    });
}

/// Runs on the cell's worker. No path is shorter than that of the read, so a push is not stored.
pub(super) async fn accept_push(service: &Service, push: PushedRecords) {
    // The read may have arrived in the same turn.
    service.sleep_for(Duration::ZERO).await;
    let (push, mut waiters) = (Rc::new(push), service.archive.push_waiters.borrow_mut());
    for waiter in push.records.keys().filter_map(|&id| waiters.remove(&(push.partition, id))) {
        _ = waiter.send(push.clone());
    }
}

/// Waits for a push, and returns it as the reply to `read` if it is complete and recent enough.
pub(super) async fn wait_for_push(
    service: &Service,
    read: &ReadRecords,
) -> Option<(u64, Vec<Record>)> {
    let (sender, receiver) = oneshot::channel();
    let waiters = &service.archive.push_waiters;
    let registration = Registration { waiters, key: (read.partition, *read.ids.first()?) };
    waiters.borrow_mut().insert(registration.key, sender);
    let push = receiver.await.ok().filter(|push| push.version >= read.version)?;
    let records = read.ids.iter().map(|id| push.records.get(id).cloned()).collect::<Option<_>>()?;
    service.archive.pushed_read_count.update(|count| count + 1);
    Some((push.version, records))
}

/// Removes the waiter of a read that has ended, unless a later read has replaced it.
struct Registration<'a> {
    waiters: &'a RefCell<Waiters>,
    key: (PartitionId, RecordId),
}

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        let mut waiters = self.waiters.borrow_mut();
        if waiters.get(&self.key).is_some_and(oneshot::Sender::is_canceled) {
            waiters.remove(&self.key);
        }
    }
}
