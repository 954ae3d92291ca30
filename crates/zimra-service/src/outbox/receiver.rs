//! The receiving side of the outbox. Each call returns the notices that may not have committed.
//!
//! Interactive envelopes go straight to the worker of their cells, except that one worker relays
//! those that share an attachment. Bulk envelopes cross once to the satellite's first worker, which
//! relays them on its tick. So a cell commits the bulk notices of all senders together, once in each
//! interval. A worker that does not answer is bypassed, both as a relay and by one.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use zimra_protocol::{CellId, Error, ErrorCode, WorkerAddress, codec};
use zimra_social::define_requests;
use zimra_social::outbox::{ApplyNotices, DeliveryClass};

use super::MAX_BUFFERED_BYTES;
use super::batches::{Batches, list_destinations};
use super::commits::{commit_envelopes, compute_cell_timeout, propose_notices};
use super::envelope::Envelope;
use super::ticker::{BULK_INTERVAL, Ticker};
use crate::Service;

/// Returns the timeout of the call that sends notices of `class`. It allows one interval each for
/// the route, for the steps of the commit and for the relay's tick, so that a cell's timeout comes
/// first and fails no other cell.
///
/// Each of those stages also waits in queues. A call that timed out only for that reason would be
/// committed, deferred and sent again, at several times its cost.
pub(crate) fn compute_call_timeout(service: &Service, class: DeliveryClass) -> Duration {
    let stage_count = match class {
        DeliveryClass::Interactive => 2,
        DeliveryClass::Bulk => 3,
    };
    compute_cell_timeout(service)
        + stage_count * (BULK_INTERVAL + 2 * service.host.get_queue_delay())
}

/// Envelopes for the cells of the receiving satellite, usually all of one worker, and
/// [`Report::is_awaited`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CommitNow(pub(super) Vec<Envelope>, pub(super) bool);

/// Like [`CommitNow`], for bulk envelopes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RelayOnTick(pub(super) Vec<Envelope>, pub(super) bool);

/// The result of a call's notices.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    /// Those that may not have committed, in ascending order.
    pub(super) failed_indexes: Vec<u32>,
    /// Whether the sender has further notices that wait for this report.
    is_awaited: bool,
}

impl Report {
    pub(crate) fn is_deferrable(&self) -> bool {
        self.failed_indexes.is_empty() && !self.is_awaited
    }
}

define_requests! {
    Outbox: WorkerCall -> WorkerReply {
        CommitNow -> Report,
        RelayOnTick -> Report,
    }
}

define_requests! {
    Outbox: CellCall -> CellReply {
        ApplyNotices -> (),
    }
}

pub(super) struct Receiver {
    ticker: Ticker,
    pending: RefCell<PendingCalls>,
    /// The size of the calls that are pending, or whose relay is unfinished.
    buffered_bytes: Cell<usize>,
}

impl Default for Receiver {
    fn default() -> Self {
        // Half an interval after the senders' tick allows for the longest route and clock offsets.
        let ticker = Ticker::new(BULK_INTERVAL, BULK_INTERVAL / 2);
        Self { ticker, pending: RefCell::default(), buffered_bytes: Cell::default() }
    }
}

#[derive(Default)]
struct PendingCalls {
    envelopes: Vec<Envelope>,
    size_bytes: usize,
    notice_count: u32,
    waiters: Vec<oneshot::Sender<Rc<[u32]>>>,
}

pub(crate) async fn handle_worker_call(
    service: &Service,
    call: &WorkerCall,
) -> Result<WorkerReply, Error> {
    match *call {
        WorkerCall::CommitNow(CommitNow(ref envelopes, is_awaited)) => {
            let is_local = |cell| locate_worker(service, cell) == service.address;
            let failed_indexes = if list_destinations(envelopes).all(is_local) {
                commit_envelopes(service, envelopes, is_awaited).await
            } else {
                relay_envelopes(service, envelopes, is_awaited, locate_worker).await
            };
            Ok(WorkerReply::CommitNow(Report { failed_indexes, is_awaited }))
        }
        WorkerCall::RelayOnTick(RelayOnTick(ref envelopes, is_awaited)) => {
            let failed_indexes = relay_on_tick(service, envelopes).await?;
            Ok(WorkerReply::RelayOnTick(Report { failed_indexes, is_awaited }))
        }
    }
}

pub(crate) async fn handle_cell_call(
    service: &Service,
    cell: CellId,
    CellCall::ApplyNotices(command): &CellCall,
) -> Result<CellReply, Error> {
    let deadline = service.host.get_time().monotonic + compute_cell_timeout(service);
    propose_notices(service, cell, &command.clone().into(), codec::measure_size(command), deadline)
        .await
        .map(CellReply::ApplyNotices)
}

/// Relays `envelopes` together with those of the other calls of this tick.
async fn relay_on_tick(service: &Service, envelopes: &[Envelope]) -> Result<Vec<u32>, Error> {
    let (waiter, failed_indexes) = oneshot::channel();
    let (is_first_call, indexes) = {
        let Receiver { pending, buffered_bytes, .. } = &service.outbox.receiver;
        let mut pending = pending.borrow_mut();
        if buffered_bytes.get() >= MAX_BUFFERED_BYTES {
            return Err(Error::new(ErrorCode::Overloaded, "the buffer of bulk notices is full"));
        }
        let size_bytes = codec::measure_size(envelopes) + size_of_val(envelopes);
        buffered_bytes.update(|bytes| bytes + size_bytes);
        pending.size_bytes += size_bytes;
        pending.envelopes.extend_from_slice(envelopes);
        pending.waiters.push(waiter);
        let start = pending.notice_count;
        pending.notice_count += list_destinations(envelopes).count() as u32;
        (pending.waiters.len() == 1, start..pending.notice_count)
    };
    if is_first_call {
        service.spawn_task(async move |service| {
            let buffer = &service.outbox.receiver;
            buffer.ticker.wait_for_tick(&service).await;
            let PendingCalls { envelopes, waiters, size_bytes, .. } = buffer.pending.take();
            let relay = relay_envelopes(&service, &envelopes, true, locate_responsive_worker);
            let failed_indexes = Rc::<[_]>::from(relay.await);
            buffer.buffered_bytes.update(|bytes| bytes - size_bytes);
            for waiter in waiters {
                // A call that was cancelled needs no result.
                let _ = waiter.send(failed_indexes.clone());
            }
        });
    }
    let failed_indexes = failed_indexes.await.map_err(|_| ErrorCode::OutcomeUnknown)?;
    let [start, end] =
        [indexes.start, indexes.end].map(|bound| failed_indexes.partition_point(|&it| it < bound));
    Ok(failed_indexes[start..end].iter().map(|index| index - indexes.start).collect())
}

/// Returns the [`Report::failed_indexes`].
async fn relay_envelopes(
    service: &Service,
    envelopes: &[Envelope],
    is_awaited: bool,
    route_cell: fn(&Service, CellId) -> WorkerAddress,
) -> Vec<u32> {
    let batches =
        Batches::new(envelopes, service.address.satellite, |cell| route_cell(service, cell));
    let timeout = compute_call_timeout(service, DeliveryClass::Interactive);
    let calls = (batches.into_calls())
        .map(|(to, batch)| batch.send_call(service, to, |it| CommitNow(it, is_awaited), timeout));
    let results = join_all(calls).await.into_iter().flatten();
    let failures = results.filter(|(_, is_committed)| !is_committed);
    let mut indexes = Vec::from_iter(failures.map(|(index, _)| index));
    indexes.sort_unstable();
    indexes
}

/// Like [`locate_worker`], or the probable holder if that worker does not answer. The senders get the
/// relay's reports, so they see no timeout. Only a tick routes this way, which rules out a loop.
fn locate_responsive_worker(service: &Service, cell: CellId) -> WorkerAddress {
    let worker = locate_worker(service, cell);
    if service.host.is_worker_responsive(worker) {
        return worker;
    }
    WorkerAddress { satellite: service.host.locate_cell(cell), ..worker }
}

/// Returns the worker of `cell` on this satellite.
fn locate_worker(service: &Service, cell: CellId) -> WorkerAddress {
    WorkerAddress {
        worker: cell.select_worker(service.cluster.get_worker_layout()),
        ..service.address
    }
}
