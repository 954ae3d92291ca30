//! [`Step`]: the notices that a worker builds in one turn, and the recording of their results.

use std::cell::RefCell;
use std::rc::{Rc, Weak};

use rustc_hash::FxHashMap;
use zimra_protocol::{CellId, MonotonicTime, SatelliteId};
use zimra_social::CellState;
use zimra_social::outbox::DeliveryClass;

use super::batches::list_destinations;
use super::budget::{NOTICE_COST, get_step_cost, get_window_cost, measure_cost};
use super::envelope::Envelope;
use super::retries::Retry;
use super::source::{Delivery, Source};
use crate::Service;

struct SentDelivery {
    cell: CellId,
    /// Results are ignored once the lease has ended.
    source: Weak<RefCell<Source>>,
    delivery: Delivery,
    /// That of each notice.
    cost: usize,
}

#[derive(Default)]
pub(super) struct Step {
    pub(super) envelopes: Vec<Envelope>,
    pub(super) cost: usize,
    /// Whether a source has more to send, so that the answers must not be deferred.
    pub(super) is_awaited: bool,
    /// The probable holder of each destination.
    pub(super) holders: FxHashMap<CellId, SatelliteId>,
    deliveries: Vec<SentDelivery>,
    /// For each notice of `envelopes` in order, the index of its delivery and its destination.
    notices: Vec<(usize, CellId)>,
}

impl Step {
    /// Adds up to a step's cost of the first attempts of `source`, and as much of its retries.
    /// Returns whether that bound, and no window, has ended either.
    pub(super) fn add_source(
        &mut self,
        service: &Service,
        state: &CellState,
        class: DeliveryClass,
        source: &Rc<RefCell<Source>>,
    ) -> bool {
        let (queue, now) = (state.outbox.get_queue(class), service.host.get_time().monotonic);
        let mut is_cut_short = false;
        for is_retry in [true, false] {
            let end_cost = self.cost + get_step_cost(class);
            while self.cost < end_cost {
                let delivery = if is_retry {
                    source.borrow_mut().take_retry(state, now, &mut self.cost)
                } else {
                    source.borrow_mut().take_first_attempt(now)
                };
                let Some(delivery) = delivery else { break };
                self.is_awaited |= is_retry;
                // Bodies only fill caches, so they get half of a step and of the window, and delay no
                // notice. A retry would carry them for each cell, instead of for each satellite.
                let includes_bodies = !is_retry
                    && self.cost < end_cost - get_step_cost(class) / 2
                    && source.borrow().get_unanswered_cost() < get_window_cost(class) / 2;
                self.add_delivery(service, state, source, delivery, includes_bodies);
            }
            is_cut_short |= self.cost >= end_cost;
        }
        self.is_awaited |= source.borrow().has_unsent_entries(queue);
        is_cut_short
    }

    fn add_delivery(
        &mut self,
        service: &Service,
        state: &CellState,
        shared_source: &Rc<RefCell<Source>>,
        mut delivery: Delivery,
        includes_bodies: bool,
    ) {
        let (topic, versions, destination) = match delivery {
            Delivery::FirstAttempt(attempt) => (attempt.topic, attempt.versions, None),
            Delivery::Retry(Retry { destination, topic, entry, .. }) => {
                (topic, entry.versions, Some(destination))
            }
        };
        let (start, handler) = (self.envelopes.len(), service.outbox.handler);
        if let Delivery::Retry(retry) = &mut delivery
            && let Some((envelope, last_topic)) =
                handler.build_series_envelope(service, state, retry)
        {
            retry.last_topic = last_topic;
            self.envelopes.extend(envelope);
        } else {
            let (versions, envelopes) = ((topic, versions), &mut self.envelopes);
            handler.build_envelopes(
                service,
                state,
                versions,
                destination,
                includes_bodies,
                envelopes,
            );
        }
        let envelopes = &mut self.envelopes[start..];
        if let Some(destination) = destination {
            // Names are built for all cells of an account's peers.
            for Envelope { destinations, .. } in envelopes.iter_mut() {
                self.cost += destinations.len();
                destinations.retain(|cell| *cell == destination);
            }
        }
        let total_cost = measure_cost(envelopes, |cell| {
            *self.holders.entry(cell).or_insert_with(|| service.host.locate_cell(cell))
        });
        self.cost += total_cost.max(NOTICE_COST);
        let notice_count = list_destinations(envelopes).count();
        let cost = total_cost / notice_count.max(1);
        let (mut source, now) = (shared_source.borrow_mut(), service.host.get_time().monotonic);
        source.record_sending(&delivery, notice_count, cost);
        for Envelope { destinations, .. } in envelopes {
            destinations.retain(|&mut cell| {
                let is_sent =
                    destination.is_some() || !source.is_deferred_at_once(state, topic, cell);
                if is_sent {
                    self.notices.push((self.deliveries.len(), cell));
                } else {
                    source.record_result(&delivery, cell, cost, false, now);
                }
                is_sent
            });
        }
        let source = Rc::downgrade(shared_source);
        self.deliveries.push(SentDelivery { cell: state.cell, source, delivery, cost });
    }

    /// Records whether each notice has committed, by its index. Returns the cells that sent them.
    pub(super) fn record_results(
        &self,
        results: impl Iterator<Item = (u32, bool)>,
        now: MonotonicTime,
    ) -> Vec<CellId> {
        let mut cells = Vec::new();
        for (notice_index, is_committed) in results {
            let (delivery_index, destination) = self.notices[notice_index as usize];
            let SentDelivery { cell, source, delivery, cost } = &self.deliveries[delivery_index];
            if let Some(source) = source.upgrade() {
                source.borrow_mut().record_result(delivery, destination, *cost, is_committed, now);
                cells.extend(Some(*cell).filter(|cell| cells.last() != Some(cell)));
            }
        }
        cells
    }
}
