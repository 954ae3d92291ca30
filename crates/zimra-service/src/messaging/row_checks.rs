//! Runs the steps that blocks, follows and contact policies leave to the readers of a large inbox.
//!
//! `zimra_social::messaging::RowChecks` has the steps. Each reader proposes one at a time, and those of
//! concurrent readers are equal, so an account adds one step's work to each commit of its cell.

use std::time::Duration;

use zimra_protocol::{AccountKey, Error};

use super::stream_position::{DIGIT_COUNT, MAX_DISTANCE, StreamPosition};
use crate::Service;

/// A list by `since` starts no further step after this time. Its next page continues there.
const MAX_DURATION: Duration = Duration::from_millis(500);

/// Gives a position in the change log to each row of `reader` that an earlier command has changed.
/// If that takes over [`MAX_DURATION`], it returns the `awaited_digit` for the next page.
///
/// Other accounts can add passes faster than they finish. So a list awaits only those that its first page
/// has found, and those of the reader's own writes. `awaited_digit` is their end number modulo [`DIGIT_COUNT`].
pub(super) async fn log_row_changes(
    service: &Service,
    reader: AccountKey,
    awaited_digit: Option<u64>,
) -> Result<Option<u64>, Error> {
    let AccountKey { cell, index } = reader;
    let deadline = service.host.get_time().monotonic + MAX_DURATION;
    let (end_number, awaited_number) = {
        let checks = &service.host.read_cell(cell)?.messaging.row_checks;
        let end_number = checks.get_end_number(index);
        let later_count = awaited_digit.map_or(0, |it| end_number.wrapping_sub(it) % DIGIT_COUNT);
        (end_number, end_number.saturating_sub(later_count).max(checks.get_own_end_number(index)))
    };
    loop {
        let (steps, is_awaited) = {
            let checks = &service.host.read_cell(cell)?.messaging.row_checks;
            let steps = (checks.find_request_step(index), checks.find_step(index, end_number));
            (steps, steps.0.is_some() || checks.find_step(index, awaited_number).is_some())
        };
        match steps {
            (None, None) => return Ok(None),
            _ if service.host.get_time().monotonic >= deadline => {
                return Ok(is_awaited.then_some(awaited_number % DIGIT_COUNT));
            }
            (Some(step), _) => service.propose_command(cell, step).await?,
            (None, Some(step)) => service.propose_command(cell, step).await?,
        }
    }
}

/// Runs the pending passes of `reader` in the background, after which its rows store the results of
/// checks again. The next read continues after a failure.
pub(super) fn start_row_checks(service: &Service, reader: AccountKey) -> Result<(), Error> {
    let AccountKey { cell, index } = reader;
    let end_number = service.host.read_cell(cell)?.messaging.row_checks.get_end_number(index);
    let find_step = move |service: &Service| {
        service.host.read_cell(cell).ok()?.messaging.row_checks.find_step(index, end_number)
    };
    if find_step(service).is_some() {
        service.spawn_task(async move |service| {
            while let Some(step) = find_step(&service)
                && service.propose_in_background(cell, step).await.is_ok()
            {}
        });
    }
    Ok(())
}

/// Logs the pending events of the requests of `reader`, until a batch from `position` would be full.
pub(super) async fn log_request_events(
    service: &Service,
    reader: AccountKey,
    position: StreamPosition,
) -> Result<(), Error> {
    loop {
        let step = {
            let messaging = &service.host.read_cell(reader.cell)?.messaging;
            messaging.row_checks.find_request_step(reader.index).filter(|_| {
                messaging.inboxes.get_last_position(reader) < position.get_last() + MAX_DISTANCE
            })
        };
        let Some(step) = step else { return Ok(()) };
        Box::pin(service.propose_command(reader.cell, step)).await?;
    }
}
