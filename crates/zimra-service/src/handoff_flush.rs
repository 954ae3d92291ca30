//! Commits a holder's volatile progress shortly before its handoff, so that the successor continues
//! from there: the cell's time, and the outbox entries that are delivered.

use std::cell::RefCell;
use std::time::Duration;

use rustc_hash::FxHashMap;
use zimra_protocol::{CellId, MonotonicTime};

use crate::{Service, outbox};

/// A background command commits within this time, so that it does not travel with the transfer.
const HANDOFF_LEAD: Duration = Duration::from_millis(300);

/// The last announced time of each handoff whose flush is ahead.
#[derive(Default)]
pub(crate) struct HandoffTimes(RefCell<FxHashMap<CellId, MonotonicTime>>);

/// Replaces any earlier plan for `cell` with one for a handoff at the time `at`.
pub(crate) fn schedule_flush(service: &Service, cell: CellId, at: MonotonicTime) {
    service.handoff_times.0.borrow_mut().insert(cell, at);
    service.spawn_task(async move |service| {
        service.host.sleep_until(at - HANDOFF_LEAD).await;
        let mut times = service.handoff_times.0.borrow_mut();
        if times.get(&cell) == Some(&at) {
            times.remove(&cell);
            service.advance_clock(cell);
            outbox::settle_delivered(&service, cell);
        }
    });
}
