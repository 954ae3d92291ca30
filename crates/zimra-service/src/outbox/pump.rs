//! [`Pump`]: the sending side of the outbox, for one delivery class and all cells of a worker.
//!
//! A round never waits for an earlier one, so a slow destination delays nothing but settlement.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::{Rc, Weak};
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use zimra_protocol::{CellId, WorkerAddress};
use zimra_social::outbox::{DeliveryClass, Settle, Topic};
use zimra_social::streams::Streams;
use zimra_social::{PREFETCH_BATCH_LENGTH, PrefetchBatch};

use super::MAX_BUFFERED_BYTES;
use super::batches::{Batches, list_destinations};
use super::envelope::{Envelope, build_envelopes};
use super::receiver::{CommitNow, RelayOnTick, get_call_timeout};
use super::source::{Delivery, SettleTrigger, Source};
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

/// One cell's part of a round.
struct Contribution {
    cell: CellId,
    source: Weak<RefCell<Source>>,
    start_position: Option<u64>,
    /// Each delivery with the indexes of its envelopes.
    deliveries: Vec<(Delivery, Range<usize>)>,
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
        self.sources.borrow_mut().insert(cell, Rc::default());
    }

    pub(super) fn remove_source(&self, cell: CellId) {
        self.sources.borrow_mut().remove(&cell);
    }

    pub(super) fn get_counters(&self) -> Counters {
        *self.counters.borrow()
    }

    async fn run_round(&self, service: &Service) {
        let mut envelopes = Vec::new();
        let mut contributions = Vec::new();
        for cells in Vec::from_iter(self.ready_cells.take()).chunks(PREFETCH_BATCH_LENGTH) {
            self.prefetch_records(service, cells);
            let collect = |&cell| self.collect_envelopes(service, cell, &mut envelopes);
            contributions.extend(cells.iter().filter_map(collect));
        }
        let failed_cells = self.send_envelopes(service, &envelopes).await;
        for contribution in contributions {
            contribution.record_results(service, &envelopes, &failed_cells);
            self.settle_if_due(service, contribution.cell, SettleTrigger::Progress);
        }
    }

    /// Starts loading the messages that the next round of `cells` attaches.
    fn prefetch_records(&self, service: &Service, cells: &[CellId]) {
        let states = PrefetchBatch::from_iter(cells.iter().filter_map(|cell| {
            let position = self.sources.borrow().get(cell)?.borrow().get_sent_position();
            Some((service.host.peek_cell(*cell)?, position))
        }));
        Streams::prefetch_tails(states.iter().flat_map(|(state, position)| {
            let entries = state.outbox.get_queue(self.class).list_entries(*position);
            entries.take(PREFETCH_BATCH_LENGTH).filter_map(|(_, topic, _)| match topic {
                Topic::Messaging(topic) => Some((&state.streams, topic.get_conversation()?.into())),
                Topic::Publishing(_) => None,
            })
        }));
    }

    fn collect_envelopes(
        &self,
        service: &Service,
        cell: CellId,
        envelopes: &mut Vec<Envelope>,
    ) -> Option<Contribution> {
        let source = self.sources.borrow().get(&cell)?.clone();
        if self.in_flight_bytes.get() >= MAX_BUFFERED_BYTES {
            self.delay_cell(service, cell);
            return None;
        }
        // Any committed state gives valid notices, so no read lease is needed.
        let state = service.host.peek_cell(cell)?;
        let queue = state.outbox.get_queue(self.class);
        let (deliveries, start_position) =
            source.borrow_mut().start_round(queue, service.host.get_time().monotonic);
        if source.borrow().has_unsent_entries(queue) {
            self.delay_cell(service, cell);
        }
        let deliveries = deliveries.into_iter().map(|delivery| {
            let start = envelopes.len();
            build_envelopes(service, &state, delivery.topic, delivery.versions, envelopes);
            if let Some((destination, _)) = delivery.backlog_entry {
                for envelope in &mut envelopes[start..] {
                    envelope.destinations.retain(|cell| *cell == destination);
                }
            }
            (delivery, start..envelopes.len())
        });
        let deliveries = deliveries.collect();
        Some(Contribution { cell, source: Rc::downgrade(&source), start_position, deliveries })
    }

    /// Returns the cells that may not have committed their notices.
    async fn send_envelopes(&self, service: &Service, envelopes: &[Envelope]) -> FxHashSet<CellId> {
        let batches = Batches::new(envelopes, service.address.satellite, |cell| WorkerAddress {
            satellite: service.host.locate_cell(cell),
            worker: match self.class {
                DeliveryClass::Interactive => {
                    cell.select_worker(service.cluster.get_worker_layout())
                }
                DeliveryClass::Bulk => 0,
            },
        });
        let (call_count, size_bytes) = batches.measure_calls();
        self.in_flight_bytes.update(|bytes| bytes + size_bytes);
        let timeout = get_call_timeout(self.class);
        let failed_cells = match self.class {
            DeliveryClass::Interactive => batches.send_calls(service, CommitNow, timeout).await,
            DeliveryClass::Bulk => batches.send_calls(service, RelayOnTick, timeout).await,
        };
        self.in_flight_bytes.update(|bytes| bytes - size_bytes);
        let mut counters = self.counters.borrow_mut();
        counters.call_count += call_count;
        counters.sent_bytes += size_bytes as u64;
        for cell in list_destinations(envelopes) {
            counters.notice_count += 1;
            counters.failure_count += u64::from(failed_cells.contains(&cell));
        }
        failed_cells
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
        if let Some(source) = self.sources.borrow().get(&cell)
            && let Some(command) =
                source.borrow_mut().start_settlement(self.class, trigger, service.host.get_time())
        {
            let source = Rc::downgrade(source);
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
    source.borrow_mut().finish_settlement(&command, service.host.get_time().monotonic);
    service.outbox.get_pump(command.class).settle_if_due(service, cell, SettleTrigger::Progress);
}

impl Contribution {
    fn record_results(
        &self,
        service: &Service,
        envelopes: &[Envelope],
        failed_cells: &FxHashSet<CellId>,
    ) {
        let Some(source) = self.source.upgrade() else { return };
        let mut source = source.borrow_mut();
        for (delivery, indexes) in &self.deliveries {
            match delivery.backlog_entry {
                Some((cell, _)) if failed_cells.contains(&cell) => {
                    source.postpone_retry(cell, service.host.get_time().monotonic);
                }
                Some((cell, position)) => source.confirm_retry(cell, delivery.topic, position),
                None => list_destinations(&envelopes[indexes.clone()])
                    .filter(|cell| failed_cells.contains(cell))
                    .for_each(|cell| source.defer_delivery(cell, delivery)),
            }
        }
        if let Some(start_position) = self.start_position {
            source.finish_round(start_position);
        }
    }
}
