//! Admission control: work is refused before it starts, and the number of tasks is bounded.
//!
//! The signals are waiting times (see `congestion`), which need no model of a request's cost. Only
//! clients' requests are refused for them. Other calls finish work that was already admitted.
//!
//! `Overloaded` tells a client that this satellite works, so that it stays. The limits that a satellite
//! also reaches when it is cut off therefore refuse with `Unavailable`.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use rand::Rng;
use rustc_hash::FxHashMap;
use zimra_protocol::{CellId, Error, ErrorCode};

use crate::group_state::GroupState;
use crate::jobs::MAX_PASSWORD_HASH_COUNT;
use crate::wire::Target;
use crate::worker::Worker;

/// A cell takes no new write while its outbox has this many entries, about 50 MB.
const MAX_OUTBOX_LENGTH: usize = 1024 * 1024;
/// The requests of one cell that may wait here for a holder or for its answer. They are resent until
/// then, so the bound keeps a slow holder from getting ever more work.
const MAX_FORWARDED_REQUEST_COUNT: usize = 4096;
/// Keeps a turn shorter than a heartbeat interval, also when a new lease releases all waiting calls.
const MAX_HANDLER_STARTS_PER_TURN: usize = 1024;
/// The turns for which a client's request may wait to start. Other calls may wait twice as many. A
/// longer queue would run handlers whose callers have timed out.
const MAX_DEFERRED_TURN_COUNT: usize = 8;
/// Unused permits of cells are discarded at this number of cells.
const MAX_FORWARDED_CELL_COUNT: usize = 64 * 1024;
const REFUSAL_RETRY_DELAY: Duration = Duration::from_millis(250);

#[derive(Clone, Copy)]
pub(crate) enum TaskKind {
    ClientRequest,
    /// A client request that hashes a password.
    PasswordRequest,
    EventStream,
    PeerCall,
}

impl TaskKind {
    const fn get_limit(self) -> usize {
        match self {
            Self::ClientRequest => 32 * 1024,
            Self::PasswordRequest => MAX_PASSWORD_HASH_COUNT,
            // Each event stream of a client attached elsewhere is one waiting call.
            Self::EventStream | Self::PeerCall => 512 * 1024,
        }
    }
}

#[derive(Default)]
pub(crate) struct Admission {
    pub(crate) backlog: Cell<Duration>,
    /// By [`TaskKind`]. Each running task holds one clone.
    permits: [Permit; 4],
    /// By home cell. Each forwarded request holds one clone.
    forwarding_permits: RefCell<FxHashMap<CellId, Permit>>,
    /// The calls that have started in this turn, or have reserved a start in a later one.
    handler_start_count: Cell<usize>,
}

/// Counts towards the limit of its kind until it is dropped.
#[derive(Clone, Default)]
pub(crate) struct Permit(Rc<()>);

impl Permit {
    fn count_clones(&self) -> usize {
        Rc::strong_count(&self.0) - 1
    }
}

impl Admission {
    pub(crate) fn count_tasks(&self, kind: TaskKind) -> usize {
        self.permits[kind as usize].count_clones()
    }

    pub(crate) fn begin_turn(&self) {
        self.handler_start_count.update(|count| count.saturating_sub(MAX_HANDLER_STARTS_PER_TURN));
    }

    pub(crate) fn can_start_handler(&self, is_client_request: bool) -> bool {
        let turn_limit = MAX_DEFERRED_TURN_COUNT * if is_client_request { 1 } else { 2 };
        self.handler_start_count.get() < turn_limit * MAX_HANDLER_STARTS_PER_TURN
    }

    /// Reserves the start of a handler, and returns the number of turns until then.
    pub(crate) fn reserve_handler_start(&self) -> usize {
        let count = self.handler_start_count.replace(self.handler_start_count.get() + 1);
        count / MAX_HANDLER_STARTS_PER_TURN
    }

    /// Reads leave half of the permits to writes, whose stall in a failover must stay short.
    fn take_forwarding_permit(&self, cell: CellId, is_write: bool) -> Option<Permit> {
        let mut permits = self.forwarding_permits.borrow_mut();
        if permits.len() >= MAX_FORWARDED_CELL_COUNT {
            permits.retain(|_, permit| permit.count_clones() > 0);
        }
        let limit = MAX_FORWARDED_REQUEST_COUNT / if is_write { 1 } else { 2 };
        let permit = permits.entry(cell).or_default();
        (permit.count_clones() < limit).then(|| permit.clone())
    }
}

impl Worker {
    pub(crate) fn check_backlog(&self, backlog: Duration) -> Result<(), Error> {
        let now = self.get_time().monotonic;
        let is_excessive = self.congestion.borrow_mut().is_backlog_excessive(now, backlog);
        if is_excessive { Err(self.refuse_work()) } else { Ok(()) }
    }

    /// Applies to the requests that make work for other threads or satellites. Refusing a cached
    /// feed load would save neither a packet nor a wake-up.
    pub(crate) fn check_queue_delay(&self, is_write: bool) -> Result<(), Error> {
        let (now, delay) = (self.get_time().monotonic, self.get_queue_delay());
        let refused_share =
            self.congestion.borrow_mut().compute_refused_share(now, delay, is_write);
        if refused_share > 0.0 && self.random.borrow_mut().random_bool(refused_share) {
            self.counters.queue_delay_refusals.increment();
            return Err(self.refuse_work());
        }
        Ok(())
    }

    /// Returns the permit that a client request needs unless its home `cell` is readable here.
    pub(crate) fn admit_forwarding(
        &self,
        cell: CellId,
        is_write: bool,
    ) -> Result<Option<Permit>, Error> {
        if self.read_cell(cell).is_some() {
            return Ok(None);
        }
        let permit = self.admission.take_forwarding_permit(cell, is_write);
        permit.map(Some).ok_or_else(|| self.refuse_work().with_code(ErrorCode::Unavailable))
    }

    /// Returns whether the disk, and the log and outbox of the served `target`, take a new write.
    pub(crate) fn has_write_capacity(&self, target: Target) -> bool {
        let engine = self.engine.borrow();
        let is_backlogged = |&(group, _): &_| {
            let state = engine.get_state(group).and_then(GroupState::as_cell);
            engine.is_backlogged(group)
                || state.is_some_and(|state| state.outbox.count_entries() >= MAX_OUTBOX_LENGTH)
        };
        !self.is_disk_full.get()
            && !self.replicas.borrow().served.get(&target).is_some_and(is_backlogged)
    }

    pub(crate) fn admit_task(&self, kind: TaskKind) -> Result<Permit, Error> {
        if self.admission.count_tasks(kind) >= kind.get_limit() {
            return Err(match kind {
                TaskKind::ClientRequest => self.refuse_work().with_code(ErrorCode::Unavailable),
                // A satellite that is cut off has no lease, and its tasks wait for their timeouts.
                TaskKind::PasswordRequest if self.replicas.borrow().served.is_empty() => {
                    self.refuse_work().with_code(ErrorCode::Unavailable)
                }
                _ => self.refuse_work(),
            });
        }
        Ok(self.admission.permits[kind as usize].clone())
    }

    pub(crate) fn refuse_work(&self) -> Error {
        self.counters.overload_refusals.increment();
        Error::from(ErrorCode::Overloaded).with_retry_after(REFUSAL_RETRY_DELAY)
    }
}

#[cfg(test)]
mod tests {
    use zimra_orbit::Location;

    use super::*;

    #[test]
    fn burst_of_handlers_is_spread_over_turns_in_order() {
        let admission = Admission::default();
        for index in 0..3 * MAX_HANDLER_STARTS_PER_TURN {
            assert_eq!(admission.reserve_handler_start(), index / MAX_HANDLER_STARTS_PER_TURN);
        }
        for expected_turn_count in [2, 1, 0, 0] {
            admission.begin_turn();
            assert_eq!(admission.reserve_handler_start(), expected_turn_count);
        }
    }

    #[test]
    fn deferred_handlers_are_bounded_and_clients_are_refused_first() {
        let admission = Admission::default();
        for is_client_request in [true, false] {
            for _ in 0..MAX_DEFERRED_TURN_COUNT * MAX_HANDLER_STARTS_PER_TURN {
                assert!(admission.can_start_handler(is_client_request));
                admission.reserve_handler_start();
            }
            assert!(!admission.can_start_handler(is_client_request));
        }
    }

    #[test]
    fn unreachable_cell_exhausts_only_its_own_permits_and_reads_first() {
        let (admission, cell) = (Admission::default(), Location::LAGOS.to_cell());
        let take_all = |is_write| {
            Vec::from_iter(std::iter::from_fn(|| admission.take_forwarding_permit(cell, is_write)))
        };
        let permits = [false, true].map(take_all);
        assert_eq!(permits.each_ref().map(Vec::len), [MAX_FORWARDED_REQUEST_COUNT / 2; 2]);
        assert!(admission.take_forwarding_permit(Location::default().to_cell(), false).is_some());
        drop(permits);
        assert_eq!(take_all(true).len(), MAX_FORWARDED_REQUEST_COUNT);
    }
}
