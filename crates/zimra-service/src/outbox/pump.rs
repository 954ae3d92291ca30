//! [`Pump`]: the sending side of the outbox, for one delivery class and all cells of a worker.
//!
//! A round is divided into steps of bounded cost, one a turn. It never waits for an earlier one, and
//! each call's results count as soon as they arrive, so a slow destination delays no other.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::{Rc, Weak};
use std::time::Duration;

use futures::future::join_all;
use rustc_hash::FxHashMap;
use zimra_protocol::{CellId, WorkerAddress};
use zimra_social::outbox::{DeliveryClass, Settle, Topic};
use zimra_social::streams::Streams;
use zimra_social::{PREFETCH_BATCH_LENGTH, PrefetchBatch};

use super::MAX_BUFFERED_BYTES;
use super::age::commit_age;
use super::announcements::compute_quota;
use super::batches::{Batch, Batches};
use super::budget::get_step_cost;
use super::receiver::{CommitNow, RelayOnTick, compute_call_timeout};
use super::source::{SettleTrigger, Source};
use super::step::Step;
use super::ticker::{BULK_INTERVAL, INTERACTIVE_INTERVAL, Ticker};
use crate::{RETRY_DELAY, Service};

#[derive(Clone, Copy, Default)]
pub(super) struct Counters {
    /// Pairs of a notice and a destination, retries included.
    pub(super) notice_count: u64,
    pub(super) call_count: u64,
    pub(super) sent_bytes: u64,
    pub(super) failure_count: u64,
}

pub(super) struct Pump {
    class: DeliveryClass,
    ticker: Ticker,
    /// Tasks hold weak references, so their results are ignored once the lease has ended.
    sources: RefCell<FxHashMap<CellId, Rc<RefCell<Source>>>>,
    /// The cells of the next round. A task is waiting for the tick whenever there are any.
    ready_cells: RefCell<BTreeSet<CellId>>,
    /// The cells that become ready after [`RETRY_DELAY`], with a task waiting in the same way.
    delayed_cells: RefCell<BTreeSet<CellId>>,
    in_flight_bytes: Cell<usize>,
    counters: RefCell<Counters>,
}

/// Includes `cell` in the next round of `class`.
pub(crate) fn handle_new_entries(service: &Service, cell: CellId, class: DeliveryClass) {
    if insert_first(&service.outbox.get_pump(class).ready_cells, cell) {
        service.spawn_task(async move |service| {
            let pump = service.outbox.get_pump(class);
            pump.ticker.wait_for_tick(&service).await;
            pump.run_round(&service).await;
        });
    }
}

/// Inserts `cell`, and returns whether `cells` was empty.
fn insert_first(cells: &RefCell<BTreeSet<CellId>>, cell: CellId) -> bool {
    let mut cells = cells.borrow_mut();
    cells.insert(cell) && cells.len() == 1
}

impl Pump {
    pub(super) fn new(class: DeliveryClass) -> Self {
        let interval = match class {
            DeliveryClass::Interactive => INTERACTIVE_INTERVAL,
            DeliveryClass::Bulk => BULK_INTERVAL,
        };
        Self {
            class,
            ticker: Ticker::new(interval, Duration::ZERO),
            sources: RefCell::default(),
            ready_cells: RefCell::default(),
            delayed_cells: RefCell::default(),
            in_flight_bytes: Cell::default(),
            counters: RefCell::default(),
        }
    }

    pub(super) fn add_source(&self, cell: CellId) {
        self.sources.borrow_mut().insert(cell, Rc::new(RefCell::new(Source::new(self.class))));
    }

    pub(super) fn remove_source(&self, cell: CellId) {
        self.sources.borrow_mut().remove(&cell);
    }

    pub(super) fn get_source(&self, cell: CellId) -> Option<Rc<RefCell<Source>>> {
        self.sources.borrow().get(&cell).cloned()
    }

    pub(super) fn get_counters(&self) -> Counters {
        *self.counters.borrow()
    }

    async fn run_round(&self, service: &Service) {
        let mut step = Step::default();
        let mut announcement_quota = compute_quota(service.host.get_queue_delay());
        for cells in Vec::from_iter(self.ready_cells.take()).chunks(PREFETCH_BATCH_LENGTH) {
            self.prefetch_records(service, cells);
            for &cell in cells {
                if step.cost >= get_step_cost(self.class) {
                    self.send_step(service, std::mem::take(&mut step));
                    service.sleep_for(Duration::ZERO).await;
                }
                self.add_cell(service, cell, &mut step, &mut announcement_quota);
            }
        }
        self.send_step(service, step);
    }

    /// Starts loading the messages that the next round of `cells` attaches.
    fn prefetch_records(&self, service: &Service, cells: &[CellId]) {
        let states = PrefetchBatch::from_iter(cells.iter().filter_map(|cell| {
            let position = self.sources.borrow().get(cell)?.borrow().get_read_position();
            Some((service.host.peek_cell(*cell)?, position))
        }));
        Streams::prefetch_tails(states.iter().flat_map(|(state, position)| {
            let entries = state.outbox.get_queue(self.class).list_entries(*position);
            entries.take(PREFETCH_BATCH_LENGTH).filter_map(|(_, topic, _)| match topic {
                Topic::Messaging(topic) => Some((&state.streams, topic.get_conversation()?.into())),
                Topic::Publishing(_) | Topic::Recovery(_) | Topic::Files(_) => None,
            })
        }));
    }

    fn add_cell(
        &self,
        service: &Service,
        cell: CellId,
        step: &mut Step,
        announcement_quota: &mut usize,
    ) {
        // Any committed state gives valid notices, so no read lease is needed.
        let Some((source, state)) = self.get_source(cell).zip(service.host.peek_cell(cell)) else {
            return;
        };
        let queue = state.outbox.get_queue(self.class);
        source.borrow_mut().start_step(&state, service.host.get_time(), announcement_quota);
        commit_age(service, &state, self.class, &mut source.borrow_mut());
        if self.in_flight_bytes.get() < MAX_BUFFERED_BYTES
            && step.add_source(service, &state, self.class, &source)
        {
            handle_new_entries(service, cell, self.class);
        } else if source.borrow().has_unsent_entries(queue) || queue.count_backlog() > 0 {
            self.delay_cell(service, cell);
        }
        self.settle_if_due(service, cell, SettleTrigger::Progress);
    }

    fn send_step(&self, service: &Service, mut step: Step) {
        let (class, envelopes) = (self.class, std::mem::take(&mut step.envelopes));
        let holders = std::mem::take(&mut step.holders);
        let batches = Batches::new(&envelopes, service.address.satellite, |cell| {
            let relay = WorkerAddress { satellite: holders[&cell], worker: 0 };
            if class == DeliveryClass::Bulk && service.host.is_worker_responsive(relay) {
                return relay;
            }
            WorkerAddress {
                worker: cell.select_worker(service.cluster.get_worker_layout()),
                ..relay
            }
        });
        let batches = Vec::from_iter(batches.into_calls());
        let size_bytes: usize = batches.iter().map(|(_, batch)| batch.size_bytes).sum();
        self.in_flight_bytes.update(|bytes| bytes + size_bytes);
        service.spawn_task(async move |service| {
            let pump = service.outbox.get_pump(class);
            let calls = batches.into_iter();
            join_all(calls.map(|(to, batch)| pump.send_batch(&service, &step, to, batch))).await;
        });
    }

    async fn send_batch(&self, service: &Service, step: &Step, to: WorkerAddress, batch: Batch) {
        let (size_bytes, timeout) = (batch.size_bytes, compute_call_timeout(service, self.class));
        let results = match self.class {
            DeliveryClass::Interactive => {
                batch.send_call(service, to, |it| CommitNow(it, step.is_awaited), timeout).await
            }
            DeliveryClass::Bulk => {
                batch.send_call(service, to, |it| RelayOnTick(it, step.is_awaited), timeout).await
            }
        };
        self.in_flight_bytes.update(|bytes| bytes - size_bytes);
        {
            let mut counters = self.counters.borrow_mut();
            counters.call_count += 1;
            counters.sent_bytes += size_bytes as u64;
            counters.notice_count += results.len() as u64;
            counters.failure_count += results.iter().filter(|it| !it.1).count() as u64;
        }
        for cell in step.record_results(results.into_iter(), service.host.get_time().monotonic) {
            self.settle_if_due(service, cell, SettleTrigger::Progress);
            if self.delayed_cells.borrow().contains(&cell) {
                // The results have made room in its windows.
                handle_new_entries(service, cell, self.class);
            }
        }
    }

    fn delay_cell(&self, service: &Service, cell: CellId) {
        let class = self.class;
        if insert_first(&self.delayed_cells, cell) {
            service.spawn_task(async move |service| {
                service.sleep_for(RETRY_DELAY).await;
                for cell in service.outbox.get_pump(class).delayed_cells.take() {
                    handle_new_entries(&service, cell, class);
                }
            });
        }
    }

    pub(super) fn settle_if_due(&self, service: &Service, cell: CellId, trigger: SettleTrigger) {
        let (Some(source), now) = (self.get_source(cell), service.host.get_time()) else { return };
        let removal = service.host.peek_cell(cell).and_then(|state| {
            source.borrow_mut().poll_removal(
                state.outbox.get_queue(self.class),
                trigger,
                now.monotonic,
            )
        });
        // The next removal includes the entries of one that fails.
        drop(removal.map(|command| service.propose_in_background(cell, command)));
        if let Some(command) = source.borrow_mut().start_settlement(trigger, now) {
            let source = Rc::downgrade(&source);
            service.spawn_task(async move |service| {
                commit_settlement(&service, cell, source, command).await
            });
        }
    }
}

/// Proposes `command` until it is applied or the lease ends.
async fn commit_settlement(
    service: &Service,
    cell: CellId,
    source: Weak<RefCell<Source>>,
    command: Settle,
) {
    if !command.deferred.is_empty() {
        // The age of a backlog is measured on the cell's clock.
        service.advance_clock(cell);
    }
    while source.strong_count() > 0
        && service.propose_in_background(cell, command.clone()).await.is_err()
    {
        service.sleep_for(RETRY_DELAY).await;
    }
    let Some(source) = source.upgrade() else { return };
    source.borrow_mut().finish_settlement(&command);
    service.outbox.get_pump(command.class).settle_if_due(service, cell, SettleTrigger::Progress);
}
