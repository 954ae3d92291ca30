//! The age of a cell's oldest undelivered change.
//!
//! Entries have no time, and a failover loses the uncommitted part of the cell's clock. So while
//! entries are late, the holder commits both, and its successor counts on from there.

use std::time::Duration;

use zimra_protocol::{CellId, MonotonicTime};
use zimra_social::CellState;
use zimra_social::outbox::{DateEntries, DeliveryClass};

use super::source::Source;
use crate::Service;

/// The most by which a change of holder alters the age. Without queues a call ends sooner, so a cell whose first
/// attempts succeed commits nothing.
const PRECISION: Duration = Duration::from_millis(2500);

pub(crate) fn get_backlog_age(service: &Service, cell: CellId) -> Duration {
    let Some(state) = service.host.peek_cell(cell) else { return Duration::ZERO };
    let (now, cell_time) = (service.host.get_time().monotonic, service.get_cell_time(&state));
    let mut age = Duration::ZERO;
    for class in DeliveryClass::ALL {
        let source = service.outbox.get_pump(class).get_source(cell);
        let (position, read_time) = source.map_or((0, None), |source| {
            let source = source.borrow();
            (source.get_delivered_position(), source.find_read_time(0))
        });
        let deferral_time = state.outbox.get_queue(class).find_oldest_deferral();
        let times = deferral_time.into_iter().chain(state.outbox.find_entry_time(class, position));
        let ages = times.map(|time| cell_time - time).chain(read_time.map(|time| now - time));
        age = ages.fold(age, Duration::max);
    }
    age
}

/// What a holder has proposed about the age of one queue.
#[derive(Default)]
pub(super) struct AgeCommits {
    /// The entries below this position are dated.
    dated_position: u64,
    next_time: MonotonicTime,
}

/// Commits the cell's time and that of the late entries of `source`, at most once in [`PRECISION`].
pub(super) fn commit_age(
    service: &Service,
    state: &CellState,
    class: DeliveryClass,
    source: &mut Source,
) {
    let now = service.host.get_time().monotonic;
    let is_late = |time: &MonotonicTime| now - *time >= PRECISION;
    let is_behind = source.find_read_time(0).is_some_and(|time| is_late(&time))
        || state.outbox.get_queue(class).count_backlog() > 0;
    if !is_behind || now < source.age_commits.next_time {
        return;
    }
    source.age_commits.next_time = now + PRECISION;
    service.advance_clock(state.cell);
    if let Some(read_time) =
        source.find_read_time(source.age_commits.dated_position).filter(is_late)
    {
        let time = service.get_cell_time(state) - (now - read_time);
        let end_position = source.get_read_position();
        source.age_commits.dated_position = end_position;
        source.await_settlement();
        drop(service.propose_in_background(state.cell, DateEntries { class, end_position, time }));
    }
}
