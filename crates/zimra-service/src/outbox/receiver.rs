//! The receiving side of the outbox. Each call returns the cells that may not have committed.
//!
//! Interactive envelopes go straight to the worker of their cells, except that one worker relays
//! those that share an attachment. Bulk envelopes cross once to the satellite's first worker, which
//! relays them on its tick. So a cell commits the bulk notices of all senders together, once in each
//! interval.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::join_all;
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use zimra_protocol::{CellId, Error, ErrorCode, WorkerAddress, codec};
use zimra_social::define_requests;
use zimra_social::outbox::{ApplyNotices, DeliveryClass, Notice};

use super::MAX_BUFFERED_BYTES;
use super::batches::{Batches, list_destinations};
use super::envelope::{Envelope, open_envelopes};
use super::ticker::{BULK_INTERVAL, Ticker};
use crate::steps::{Pacer, STEP_ITEM_COUNT};
use crate::{CallOptions, Service};

/// The time for which a notice follows a cell that has left its worker. It outlasts most failovers.
const CELL_TIMEOUT: Duration = Duration::from_millis(1000);

/// Returns the timeout of the call that sends notices of `class`. It allows one interval each for
/// the route, for the steps of the commit and for the relay's tick, so that a cell's timeout comes
/// first and fails no other cell.
pub(crate) fn get_call_timeout(class: DeliveryClass) -> Duration {
    match class {
        DeliveryClass::Interactive => CELL_TIMEOUT + 2 * BULK_INTERVAL,
        DeliveryClass::Bulk => CELL_TIMEOUT + 3 * BULK_INTERVAL,
    }
}

/// Envelopes for the cells of the receiving satellite, usually all of one worker.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CommitNow(pub(super) Vec<Envelope>);

/// Bulk envelopes for the cells of the receiving satellite.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RelayOnTick(pub(super) Vec<Envelope>);

define_requests! {
    Outbox: WorkerCall -> WorkerReply {
        CommitNow -> Vec<CellId>,
        RelayOnTick -> Vec<CellId>,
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
}

impl Default for Receiver {
    fn default() -> Self {
        // Half an interval after the senders' tick allows for the longest route and clock offsets.
        Self { ticker: Ticker::new(BULK_INTERVAL, BULK_INTERVAL / 2), pending: RefCell::default() }
    }
}

#[derive(Default)]
struct PendingCalls {
    envelopes: Vec<Envelope>,
    size_bytes: usize,
    waiters: Vec<oneshot::Sender<Rc<FxHashSet<CellId>>>>,
}

pub(crate) async fn handle_worker_call(
    service: &Service,
    call: &WorkerCall,
) -> Result<WorkerReply, Error> {
    match call {
        WorkerCall::CommitNow(CommitNow(envelopes)) => {
            let is_local = |cell| locate_worker(service, cell) == service.address;
            let failed_cells = if list_destinations(envelopes).all(is_local) {
                commit_envelopes(service, envelopes).await
            } else {
                relay_envelopes(service, envelopes).await
            };
            Ok(WorkerReply::CommitNow(select_failed(envelopes, &failed_cells)))
        }
        WorkerCall::RelayOnTick(RelayOnTick(envelopes)) => {
            relay_on_tick(service, envelopes).await.map(WorkerReply::RelayOnTick)
        }
    }
}

pub(crate) async fn handle_cell_call(
    service: &Service,
    cell: CellId,
    CellCall::ApplyNotices(command): &CellCall,
) -> Result<CellReply, Error> {
    service.propose_in_background(cell, command.clone()).await.map(CellReply::ApplyNotices)
}

/// Relays `envelopes` together with those of the other calls of this tick.
async fn relay_on_tick(service: &Service, envelopes: &[Envelope]) -> Result<Vec<CellId>, Error> {
    let (waiter, failed_cells) = oneshot::channel();
    let is_first_call = {
        let mut pending = service.outbox.receiver.pending.borrow_mut();
        if pending.size_bytes >= MAX_BUFFERED_BYTES {
            return Err(Error::new(ErrorCode::Overloaded, "the buffer of bulk notices is full"));
        }
        pending.size_bytes += codec::measure_size(envelopes) + size_of_val(envelopes);
        pending.envelopes.extend_from_slice(envelopes);
        pending.waiters.push(waiter);
        pending.waiters.len() == 1
    };
    if is_first_call {
        service.spawn_task(async move |service| {
            let buffer = &service.outbox.receiver;
            buffer.ticker.wait_for_tick(&service).await;
            let PendingCalls { envelopes, waiters, .. } = buffer.pending.take();
            let failed_cells = Rc::new(relay_envelopes(&service, &envelopes).await);
            for waiter in waiters {
                // A call that was cancelled needs no result.
                let _ = waiter.send(failed_cells.clone());
            }
        });
    }
    let failed_cells = failed_cells.await.map_err(|_| ErrorCode::OutcomeUnknown)?;
    Ok(select_failed(envelopes, &failed_cells))
}

fn select_failed(envelopes: &[Envelope], failed_cells: &FxHashSet<CellId>) -> Vec<CellId> {
    list_destinations(envelopes).filter(|cell| failed_cells.contains(cell)).collect()
}

async fn relay_envelopes(service: &Service, envelopes: &[Envelope]) -> FxHashSet<CellId> {
    let batches =
        Batches::new(envelopes, service.address.satellite, |cell| locate_worker(service, cell));
    batches.send_calls(service, CommitNow, get_call_timeout(DeliveryClass::Interactive)).await
}

/// Returns the worker of `cell` on this satellite.
fn locate_worker(service: &Service, cell: CellId) -> WorkerAddress {
    WorkerAddress {
        worker: cell.select_worker(service.cluster.get_worker_layout()),
        ..service.address
    }
}

/// Commits each notice in its destinations, and follows those that have left this worker.
async fn commit_envelopes(service: &Service, envelopes: &[Envelope]) -> FxHashSet<CellId> {
    let notices_by_cell = open_envelopes(service, envelopes);
    let (mut commands, mut notice_count) = (Vec::new(), 0);
    for (&cell, notices) in &notices_by_cell {
        for notices in notices.chunks(STEP_ITEM_COUNT) {
            commands.push((notice_count / STEP_ITEM_COUNT, cell, notices));
            notice_count += notices.len();
        }
    }
    let pacer = Pacer::new(service, notice_count.div_ceil(STEP_ITEM_COUNT), BULK_INTERVAL);
    let steps = commands.chunk_by(|first, second| first.0 == second.0).map(async |step| {
        pacer.wait_until_due(step[0].0).await;
        join_all(step.iter().map(|&(_, cell, notices)| commit_notices(service, cell, notices)))
            .await
    });
    join_all(steps).await.into_iter().flatten().filter_map(Result::err).collect()
}

async fn commit_notices(service: &Service, cell: CellId, notices: &[Notice]) -> Result<(), CellId> {
    let build_command = || ApplyNotices(notices.to_vec());
    // A call costs more than its command, and is needed only if the lease has moved.
    match service.propose_in_background(cell, build_command()).await {
        Err(error) if error.code == ErrorCode::NotHolder => {}
        result => return result.map_err(|_| cell),
    }
    let options = CallOptions { timeout: CELL_TIMEOUT, ..CallOptions::default() };
    service.call_cell_with(cell, build_command(), options).await.map_err(|_| cell)
}
