//! Reads that go on without an unreachable cell, so that it delays no other cell's data.
//!
//! The first read waits for as long as a failover may take. After its timeout, this worker's reads
//! skip the cell if they can be answered without it, and one task probes it until it answers.

use std::cell::RefCell;
use std::time::Duration;

use rustc_hash::FxHashSet;
use zimra_protocol::{CellId, Error, ErrorCode};
use zimra_social::TypedRequest;

use crate::accounts::GetSummaries;
use crate::{CallOptions, CellCall, CellReply, Service};

const FAILOVER_TIMEOUT: Duration = Duration::from_millis(1500);
/// Probing then stops until another read times out, so that an idle worker has no timer.
const MAX_PROBE_COUNT: usize = 40;

#[derive(Default)]
pub(crate) struct UnreachableCells(RefCell<FxHashSet<CellId>>);

/// The result of [`Service::read_page_items`].
pub(crate) enum PageRead<T> {
    Complete(T),
    /// Only this many items precede the first one of an unreachable cell. It is at least 1.
    Truncated(usize),
}

impl Service {
    /// Like [`Self::call_cell`], but a timeout marks `cell` as unreachable.
    pub(crate) async fn call_monitored_cell<Call: TypedRequest<CellCall, CellReply>>(
        &self,
        cell: CellId,
        call: Call,
    ) -> Result<Call::Output, Error> {
        let options = CallOptions { timeout: FAILOVER_TIMEOUT, ..CallOptions::default() };
        let result = self.call_cell_with(cell, call, options).await;
        if is_timeout(&result) && self.unreachable_cells.0.borrow_mut().insert(cell) {
            self.spawn_task(async move |service| probe_cell(&service, cell).await);
        }
        result
    }

    /// Runs `read`, which calls `cell`. Returns `None` if the cell or its archive does not answer.
    pub(crate) async fn skip_if_unreachable<T>(
        &self,
        cell: CellId,
        read: impl Future<Output = Result<T, Error>>,
    ) -> Result<Option<T>, Error> {
        if self.is_unreachable(cell) {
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
                cells.iter().position(|cell| cell.is_some_and(|it| self.is_unreachable(it)));
            index.filter(|&index| index > 0).map(PageRead::Truncated)
        };
        if let Some(page) = truncate_page() {
            return Ok(page);
        }
        read.await.map(PageRead::Complete).or_else(|error| truncate_page().ok_or(error))
    }

    fn is_unreachable(&self, cell: CellId) -> bool {
        self.unreachable_cells.0.borrow().contains(&cell)
    }
}

fn is_timeout<T>(result: &Result<T, Error>) -> bool {
    result.as_ref().is_err_and(|error| error.code == ErrorCode::OutcomeUnknown)
}

async fn probe_cell(service: &Service, cell: CellId) {
    for _ in 0..MAX_PROBE_COUNT {
        if !is_timeout(&service.call_cell(cell, GetSummaries(Vec::new())).await) {
            break;
        }
    }
    service.unreachable_cells.0.borrow_mut().remove(&cell);
}
