//! Erases the files that have expired, and those of deleted accounts.

use std::cell::RefCell;
use std::collections::BTreeSet;

use zimra_protocol::{CellId, Error, WorkClass};
use zimra_social::CellState;
use zimra_social::media::ExpireMedia;

use crate::Service;
use crate::accounts::check_erasure_backlog;

/// The cells whose files a worker is erasing.
#[derive(Default)]
pub(crate) struct ExpiringCells(RefCell<BTreeSet<CellId>>);

/// Starts the erasure of whatever has expired in the held cell of `state`.
pub(crate) fn start_expiry(service: &Service, state: &CellState) {
    let cell = state.cell;
    if state.has_expired_media(service.get_cell_time(state))
        && service.expiring_cells.0.borrow_mut().insert(cell)
    {
        service.spawn_task(async move |service| {
            // After a failure, the next tick or holder continues.
            let _ = expire_media(&service, cell).await;
            service.expiring_cells.0.borrow_mut().remove(&cell);
        });
    }
}

async fn expire_media(service: &Service, cell: CellId) -> Result<(), Error> {
    loop {
        service.host.admit_work(WorkClass::Background, cell).await?;
        check_erasure_backlog(service, cell)?;
        let now = {
            let state = service.host.read_cell(cell)?;
            Some(service.get_cell_time(&state)).filter(|&now| state.has_expired_media(now))
        };
        let Some(now) = now else { return Ok(()) };
        service.propose_in_background(cell, ExpireMedia(now)).await?;
    }
}
