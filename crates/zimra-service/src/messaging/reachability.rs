//! Reads that go on without an unreachable cell, so that it delays no other cell's conversations.
//!
//! The first read waits for as long as a failover may take. After its timeout, this worker's reads
//! skip the cell, and one task probes it until it answers.

use std::cell::RefCell;
use std::time::Duration;

use rustc_hash::FxHashSet;
use zimra_protocol::{CellId, Error, ErrorCode};
use zimra_social::TypedRequest;

use crate::accounts::GetSummaries;
use crate::batching::map_by_cell;
use crate::{CallOptions, CellCall, CellReply, Service};

const FAILOVER_TIMEOUT: Duration = Duration::from_millis(1500);
/// Probing then stops until another read times out, so that an idle worker has no timer.
const MAX_PROBE_COUNT: usize = 40;

#[derive(Default)]
pub(super) struct UnreachableCells(RefCell<FxHashSet<CellId>>);

/// Like [`Service::call_cells`], with `None` for each item whose cell or archive does not answer.
pub(super) async fn call_reachable_cells<Item, Call, Output>(
    service: &Service,
    items: impl IntoIterator<Item = (CellId, Item)>,
    build_call: impl Fn(Vec<Item>) -> Call,
) -> Result<Vec<Option<Output>>, Error>
where
    Call: TypedRequest<CellCall, CellReply, Output = Vec<Output>>,
{
    let read_batch = async |cell, items: Vec<Item>| {
        let item_count = items.len();
        let mut outputs = call_cell(service, cell, build_call(items)).await?.into_iter().flatten();
        Ok((0..item_count).map(|_| outputs.next()).collect())
    };
    map_by_cell(items, &read_batch).await
}

async fn call_cell<Call: TypedRequest<CellCall, CellReply>>(
    service: &Service,
    cell: CellId,
    call: Call,
) -> Result<Option<Call::Output>, Error> {
    let UnreachableCells(cells) = &service.messaging.unreachable_cells;
    if cells.borrow().contains(&cell) {
        return Ok(None);
    }
    let options = CallOptions { timeout: FAILOVER_TIMEOUT, ..CallOptions::default() };
    match service.call_cell_with(cell, call, options).await {
        Err(error) if error.code == ErrorCode::OutcomeUnknown => {
            if cells.borrow_mut().insert(cell) {
                service.spawn_task(async move |service| probe_cell(&service, cell).await);
            }
            Ok(None)
        }
        Err(error) if error.code == ErrorCode::Unavailable => Ok(None),
        result => result.map(Some),
    }
}

async fn probe_cell(service: &Service, cell: CellId) {
    for _ in 0..MAX_PROBE_COUNT {
        let result = service.call_cell(cell, GetSummaries(Vec::new())).await;
        if !result.is_err_and(|error| error.code == ErrorCode::OutcomeUnknown) {
            break;
        }
    }
    service.messaging.unreachable_cells.0.borrow_mut().remove(&cell);
}
