//! Reads that go on without an unreachable cell, so that it delays no other cell's data.
//!
//! The first read waits for as long as a failover may take. After its timeout, this worker's reads
//! skip the cell if they can be answered without it, and one task probes it until it answers.

use std::cell::{Cell, RefCell};

use rustc_hash::FxHashMap;
pub(crate) use zimra_protocol::timing::FAILOVER_TIMEOUT;
use zimra_protocol::{CellId, Error, ErrorCode, MonotonicTime};
use zimra_social::TypedRequest;

use crate::accounts::GetSummaries;
use crate::service::EXPIRY_INTERVAL;
use crate::{CallOptions, CellCall, CellReply, Service};

/// The marks from which only a timeout adds another.
const MAX_PROBED_CELLS: usize = 4096;

#[derive(Default)]
pub(crate) struct UnreachableCells {
    marks: RefCell<FxHashMap<CellId, Mark>>,
    /// Whether this worker has lost a lease without a handoff, and acquired none since.
    may_be_cut_off: Cell<bool>,
    /// The end of the last such period. Earlier timeouts may have been this satellite's fault.
    connected_since: Cell<MonotonicTime>,
}

struct Mark {
    /// The start of the first call that has had no answer.
    silent_since: MonotonicTime,
    /// The time of the last read that needed the cell.
    last_use: MonotonicTime,
}

/// The result of [`Service::read_page_items`].
pub(crate) enum PageRead<T> {
    Complete(T),
    /// Only this many items precede the first one of an unreachable cell. It is at least 1.
    Truncated(usize),
}

pub(crate) fn handle_lease_acquired(service: &Service) {
    if service.unreachable_cells.may_be_cut_off.take() {
        service.unreachable_cells.connected_since.set(service.host.get_time().monotonic);
    }
}

impl Service {
    /// Records that a lease has ended without a handoff, as when this satellite is cut off.
    pub fn handle_lease_lost(&self) {
        self.unreachable_cells.may_be_cut_off.set(true);
    }

    /// Like [`Self::call_cell`], but a timeout marks `cell` as unreachable.
    pub(crate) async fn call_monitored_cell<Call: TypedRequest<CellCall, CellReply>>(
        &self,
        cell: CellId,
        call: Call,
    ) -> Result<Call::Output, Error> {
        let options = CallOptions { timeout: FAILOVER_TIMEOUT, ..CallOptions::default() };
        let start = self.host.get_time().monotonic;
        let result = self.call_cell_with(cell, call, options).await;
        if is_timeout(&result) {
            self.record_timeout(cell, start);
        } else if result.is_ok()
            && let Some(mark) = self.unreachable_cells.marks.borrow_mut().get_mut(&cell)
        {
            mark.silent_since = self.host.get_time().monotonic;
        }
        result
    }

    /// Probes all `cells` at once. A read that calls only a few at a time then waits for one timeout,
    /// however many of them are unreachable.
    pub(crate) fn probe_cells(&self, cells: impl IntoIterator<Item = CellId>) {
        let has_room = |_: &CellId| self.unreachable_cells.marks.borrow().len() < MAX_PROBED_CELLS;
        for cell in cells.into_iter().take_while(has_room) {
            self.record_timeout(cell, self.host.get_time().monotonic);
        }
    }

    /// A request's deadline can end a call early. Then `cell` counts as unreachable only once its
    /// probe has had no answer for the rest of `FAILOVER_TIMEOUT`.
    fn record_timeout(&self, cell: CellId, call_start: MonotonicTime) {
        let (mut cells, now) =
            (self.unreachable_cells.marks.borrow_mut(), self.host.get_time().monotonic);
        let mark = cells.entry(cell).or_insert_with(|| {
            self.spawn_task(async move |service| probe_cell(&service, cell).await);
            Mark { silent_since: call_start, last_use: now }
        });
        *mark = Mark { silent_since: mark.silent_since.min(call_start), last_use: now };
    }

    /// Runs `read`, which calls `cell`. Returns `None` if the cell or its archive does not answer.
    pub(crate) async fn skip_if_unreachable<T>(
        &self,
        cell: CellId,
        read: impl Future<Output = Result<T, Error>>,
    ) -> Result<Option<T>, Error> {
        if self.check_unreachable(cell) {
            return Ok(None);
        }
        read.await.map(Some).or_else(|error| match error.code {
            ErrorCode::OutcomeUnknown | ErrorCode::Unavailable => Ok(None),
            _ => Err(error),
        })
    }

    /// Runs `read` for a page that may end early, but omits no item. `cells` has, for each item in
    /// order, the cell that `read` calls for it. The first item's cell is never skipped.
    pub(crate) async fn read_page_items<T>(
        &self,
        cells: &[Option<CellId>],
        read: impl Future<Output = Result<T, Error>>,
    ) -> Result<PageRead<T>, Error> {
        let truncate_page = || {
            let index =
                cells.iter().position(|cell| cell.is_some_and(|it| self.check_unreachable(it)));
            index.filter(|&index| index > 0).map(PageRead::Truncated)
        };
        if let Some(page) = truncate_page() {
            return Ok(page);
        }
        read.await.map(PageRead::Complete).or_else(|error| truncate_page().ok_or(error))
    }

    /// Returns whether `cell` is unreachable, and if so prolongs its probing.
    pub(crate) fn check_unreachable(&self, cell: CellId) -> bool {
        let now = self.host.get_time().monotonic;
        let connected_since = self.unreachable_cells.connected_since.get();
        self.unreachable_cells.marks.borrow_mut().get_mut(&cell).is_some_and(|mark| {
            mark.last_use = now;
            now - mark.silent_since.max(connected_since) >= FAILOVER_TIMEOUT
        })
    }
}

fn is_timeout<T>(result: &Result<T, Error>) -> bool {
    result.as_ref().is_err_and(|error| error.code == ErrorCode::OutcomeUnknown)
}

/// Like a cache entry, the mark expires once no read needs it, so that an idle worker has no timer.
async fn probe_cell(service: &Service, cell: CellId) {
    let get_expiry_time =
        || service.unreachable_cells.marks.borrow()[&cell].last_use + EXPIRY_INTERVAL;
    while service.host.get_time().monotonic < get_expiry_time() {
        if !is_timeout(&service.call_cell(cell, GetSummaries(Vec::new(), cell)).await) {
            break;
        }
    }
    service.unreachable_cells.marks.borrow_mut().remove(&cell);
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::TestCluster;
    use crate::testing::user::{DHAKA, TestUser};

    #[test]
    fn call_that_a_deadline_ended_early_marks_only_a_cell_that_stays_silent() {
        for is_reachable in [true, false] {
            let cluster = TestCluster::new();
            let (user, service) =
                (TestUser::sign_up(&cluster, "amara", DHAKA), cluster.get_access_service());
            user.set_cell_reachable(is_reachable);
            service.record_timeout(user.key.cell, cluster.get_time().monotonic);
            assert!(!service.check_unreachable(user.key.cell));
            cluster.advance_time(FAILOVER_TIMEOUT);
            assert_eq!(service.check_unreachable(user.key.cell), !is_reachable);
        }
    }
}
