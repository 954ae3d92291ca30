//! Delivers the notices of the cells' outboxes. `zimra_social::outbox` has the safety argument.
//!
//! On each tick, a worker's `pump` turns the waiting entries of all its cells into `step`s of
//! envelopes, batched by destination. The `receiver` passes them to `commits`, and reports the notices
//! that failed. Each `source` cell tracks its unanswered notices in memory, within a `budget`, and
//! settles them lazily.

mod age;
mod announcements;
#[cfg(test)]
mod backlog_tests;
mod batches;
mod budget;
mod capacity;
mod commits;
mod deletion_window;
mod envelope;
mod fair_queue;
mod pump;
mod receiver;
mod retries;
#[cfg(test)]
mod series_tests;
#[cfg(test)]
mod size_tests;
mod source;
mod step;
#[cfg(test)]
mod tests;
mod ticker;

use zimra_protocol::CellId;
use zimra_social::outbox::DeliveryClass;

pub(crate) use age::get_backlog_age;
pub(crate) use capacity::{
    admit_deletion, check_annotation_capacity, check_backlog, check_change_capacity,
    check_spare_capacity, check_wait, create_overloaded_error, is_unreachable,
};
pub(crate) use envelope::{Attachment, Envelope, EnvelopeHandler, RecordAttachment, Urgency};
pub(crate) use pump::handle_new_entries;
pub(crate) use receiver::{CellCall, CellReply, WorkerCall, WorkerReply};
pub(crate) use receiver::{compute_call_timeout, handle_cell_call, handle_worker_call};
pub(crate) use retries::Retry;
pub(crate) use ticker::BULK_INTERVAL;

use crate::Service;
use pump::Pump;
use receiver::Receiver;
use source::SettleTrigger;

/// Bounds a pump's unanswered calls, and a satellite's received bulk notices. Entries then wait in
/// the cells' queues.
const MAX_BUFFERED_BYTES: usize = 64 * 1024 * 1024;

pub(crate) struct WorkerState {
    pumps: [Pump; 2],
    receiver: Receiver,
    commits: commits::Commits,
    handler: &'static dyn EnvelopeHandler,
}

impl WorkerState {
    pub(crate) fn new(handler: &'static dyn EnvelopeHandler) -> Self {
        let (receiver, commits) = Default::default();
        Self { pumps: DeliveryClass::ALL.map(Pump::new), receiver, commits, handler }
    }

    fn get_pump(&self, class: DeliveryClass) -> &Pump {
        &self.pumps[class as usize]
    }
}

pub(crate) fn handle_lease_acquired(service: &Service, cell: CellId) {
    service.outbox.commits.add_cell(cell);
    for class in DeliveryClass::ALL {
        service.outbox.get_pump(class).add_source(cell);
        handle_new_entries(service, cell, class);
    }
}

pub(crate) fn handle_lease_released(service: &Service, cell: CellId) {
    commits::remove_cell(service, cell);
    for pump in &service.outbox.pumps {
        pump.remove_source(cell);
    }
}

/// Settles what is delivered, so that the successor does not send it again.
pub(crate) fn settle_delivered(service: &Service, cell: CellId) {
    for pump in &service.outbox.pumps {
        pump.settle_if_due(service, cell, SettleTrigger::Handoff);
    }
}

pub(crate) fn list_metrics(service: &Service) -> Vec<(&'static str, u64)> {
    let [interactive, bulk] = service.outbox.pumps.each_ref().map(Pump::get_counters);
    vec![
        ("outbox_interactive_notices_total", interactive.notice_count),
        ("outbox_interactive_calls_total", interactive.call_count),
        ("outbox_interactive_bytes_total", interactive.sent_bytes),
        ("outbox_bulk_notices_total", bulk.notice_count),
        ("outbox_bulk_calls_total", bulk.call_count),
        ("outbox_bulk_bytes_total", bulk.sent_bytes),
        ("outbox_failed_notices_total", interactive.failure_count + bulk.failure_count),
    ]
}
