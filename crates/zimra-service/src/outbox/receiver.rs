//! The receiving side of the outbox. Each call returns the cells that may not have committed.
//!
//! Interactive envelopes go straight to the worker of their cells, except that one worker relays
//! those that share an attachment. Bulk envelopes cross once to the satellite; it relays them to its
//! workers on one tick, and they commit on a slightly later one.
//! So a cell commits the bulk notices of all senders together, once in each interval.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::join_all;
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use zimra_protocol::{CellId, Error, ErrorCode, Priority, WorkerAddress, codec};
use zimra_social::define_requests;
use zimra_social::outbox::{ApplyNotices, Notice};

use super::batches::{Batches, list_destinations};
use super::envelope::{Envelope, open_envelopes};
use super::ticker::{BULK_INTERVAL, Ticker};
use crate::{CallOptions, Service};

/// Half an interval after the senders' tick, which allows for the longest route and clock offsets.
const RELAY_PHASE: Duration = Duration::from_millis(200);
const COMMIT_PHASE: Duration = Duration::from_millis(210);
const MAX_BUFFER_BYTES: usize = 32 * 1024 * 1024;
const MAX_NOTICES_PER_COMMAND: usize = 128;
/// A large batch is proposed in steps, between which the worker serves requests.
const STEP_INTERVAL: Duration = Duration::from_millis(8);
const MAX_STEP_COUNT: usize = 40;
/// The least work of one step, in notices.
const MIN_STEP_COST: usize = 128;
/// The fixed work of one command, in notices.
const COMMAND_COST: usize = 8;

const CELL_TIMEOUT: Duration = Duration::from_millis(1000);
/// The options of [`CommitNow`]. Each timeout covers the tick and the timeout of the next stage.
pub(super) const COMMIT_NOW_OPTIONS: CallOptions = build_options(1500, Priority::Interactive);
const COMMIT_ON_TICK_OPTIONS: CallOptions = build_options(1800, Priority::Bulk);
/// The options of [`RelayOnTick`].
pub(super) const RELAY_OPTIONS: CallOptions = build_options(2600, Priority::Interactive);

const fn build_options(timeout_ms: u64, priority: Priority) -> CallOptions {
    CallOptions {
        timeout: Duration::from_millis(timeout_ms),
        priority,
        handler_time: Duration::ZERO,
    }
}

/// Interactive envelopes for the cells of the receiving satellite, usually all of one worker.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CommitNow(pub(super) Vec<Envelope>);

/// Bulk envelopes for the cells of the receiving satellite.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RelayOnTick(pub(super) Vec<Envelope>);

/// Bulk envelopes for the cells of the receiving worker, from a worker of the same satellite.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CommitOnTick(Vec<Envelope>);

define_requests! {
    Outbox: WorkerCall -> WorkerReply {
        CommitNow -> Vec<CellId>,
        RelayOnTick -> Vec<CellId>,
        CommitOnTick -> Vec<CellId>,
    }
}

define_requests! {
    Outbox: CellCall -> CellReply {
        ApplyNotices -> (),
    }
}

pub(super) struct Receiver {
    relay: TickBuffer,
    commit: TickBuffer,
}

impl Default for Receiver {
    fn default() -> Self {
        let create_buffer = |phase| TickBuffer {
            ticker: Ticker::new(BULK_INTERVAL, phase),
            pending: RefCell::default(),
        };
        Self { relay: create_buffer(RELAY_PHASE), commit: create_buffer(COMMIT_PHASE) }
    }
}

struct TickBuffer {
    ticker: Ticker,
    pending: RefCell<PendingCalls>,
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
                let batches = group_by_worker(service, envelopes);
                batches.send_calls(service, CommitNow, COMMIT_NOW_OPTIONS).await
            };
            Ok(WorkerReply::CommitNow(select_failed(envelopes, &failed_cells)))
        }
        WorkerCall::RelayOnTick(RelayOnTick(envelopes)) => {
            let result =
                buffer_envelopes(service, envelopes, |receiver| &receiver.relay, relay_envelopes);
            result.await.map(WorkerReply::RelayOnTick)
        }
        WorkerCall::CommitOnTick(CommitOnTick(envelopes)) => {
            let result =
                buffer_envelopes(service, envelopes, |receiver| &receiver.commit, commit_envelopes);
            result.await.map(WorkerReply::CommitOnTick)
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

/// Adds `envelopes` to a buffer that `flush` empties on its next tick, and waits for the result.
async fn buffer_envelopes(
    service: &Service,
    envelopes: &[Envelope],
    select_buffer: fn(&Receiver) -> &TickBuffer,
    flush: impl AsyncFnOnce(&Service, &[Envelope]) -> FxHashSet<CellId> + 'static,
) -> Result<Vec<CellId>, Error> {
    let (waiter, failed_cells) = oneshot::channel();
    let is_first_call = {
        let mut pending = select_buffer(&service.outbox.receiver).pending.borrow_mut();
        if pending.size_bytes >= MAX_BUFFER_BYTES {
            return Err(Error::new(ErrorCode::Overloaded, "the buffer of bulk notices is full"));
        }
        pending.size_bytes += codec::measure_size(envelopes) + size_of_val(envelopes);
        pending.envelopes.extend_from_slice(envelopes);
        pending.waiters.push(waiter);
        pending.waiters.len() == 1
    };
    if is_first_call {
        service.spawn_task(async move |service| {
            let buffer = select_buffer(&service.outbox.receiver);
            buffer.ticker.wait_for_tick(&service).await;
            let PendingCalls { envelopes, waiters, .. } = buffer.pending.take();
            let failed_cells = Rc::new(flush(&service, &envelopes).await);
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
    let batches = group_by_worker(service, envelopes);
    batches.send_calls(service, CommitOnTick, COMMIT_ON_TICK_OPTIONS).await
}

fn group_by_worker(service: &Service, envelopes: &[Envelope]) -> Batches {
    Batches::new(envelopes, service.address.satellite, |cell| locate_worker(service, cell))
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
    let commands = notices_by_cell.iter().flat_map(|(&cell, notices)| {
        notices.chunks(MAX_NOTICES_PER_COMMAND).map(move |notices| (cell, notices))
    });
    let total_cost: usize = commands.clone().map(|(_, notices)| COMMAND_COST + notices.len()).sum();
    let step_cost = MIN_STEP_COST.max(total_cost.div_ceil(MAX_STEP_COUNT));
    let mut planned_cost = 0;
    let commits = commands.map(|(cell, notices)| {
        let delay = STEP_INTERVAL * (planned_cost / step_cost) as u32;
        planned_cost += COMMAND_COST + notices.len();
        commit_notices(service, cell, notices, delay)
    });
    join_all(commits).await.into_iter().filter_map(Result::err).collect()
}

async fn commit_notices(
    service: &Service,
    cell: CellId,
    notices: &[Notice],
    delay: Duration,
) -> Result<(), CellId> {
    if !delay.is_zero() {
        service.sleep_for(delay).await;
    }
    let build_command = || ApplyNotices(notices.to_vec());
    // A call costs more than its command, and is needed only if the lease has moved.
    match service.propose_in_background(cell, build_command()).await {
        Err(error) if error.code == ErrorCode::NotHolder => {}
        result => return result.map_err(|_| cell),
    }
    let options = CallOptions { timeout: CELL_TIMEOUT, ..CallOptions::default() };
    service.call_cell_with(cell, build_command(), options).await.map_err(|_| cell)
}
