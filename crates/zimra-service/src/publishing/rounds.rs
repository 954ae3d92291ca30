//! The rounds in which a cell appends its merged notifications and publishes its changed counts.
//!
//! They follow the cell's clock, which only a holder advances. So a new holder repeats the time that its
//! predecessor did not commit, and skips none. It cannot know how long a notification has merged, and appends all.

use std::time::Duration;

use zimra_protocol::hash::hash_integer;
use zimra_protocol::{CellId, Error, ErrorCode, WorkClass};
use zimra_social::engagement::{Engagement, FlushNotifications, PublishCounts};
use zimra_social::{Command, Outcome, TypedRequest};

use crate::steps::STEP_ITEM_COUNT;
use crate::{RETRY_DELAY, Service};

/// Likes, reposts and follows merge into one notification for up to this long.
const ROUND_INTERVAL_US: u64 = 5_000_000;
/// One in this many rounds publishes counts, and appends the notifications of many actors.
const FULL_ROUND_PERIOD: u64 = 4;
const MANY_ACTORS: u32 = 10;

/// Runs the rounds of `cell` until none is pending.
pub(super) async fn run_rounds(service: &Service, cell: CellId) -> Result<(), Error> {
    let offset_us = hash_integer(cell.0.into()) % (FULL_ROUND_PERIOD * ROUND_INTERVAL_US);
    let get_time_us = || -> Result<u64, Error> {
        let state = service.host.peek_cell(cell).ok_or(ErrorCode::NotHolder)?;
        Ok(service.get_cell_time(&state).0 + offset_us)
    };
    let to_full_round = |time_us: u64| (time_us / ROUND_INTERVAL_US).div_ceil(FULL_ROUND_PERIOD);
    let mut full_round = to_full_round(get_time_us()?);
    while read_engagement(service, cell, Engagement::has_pending_round)? {
        let delay_us = ROUND_INTERVAL_US - get_time_us()? % ROUND_INTERVAL_US;
        service.sleep_for(Duration::from_micros(delay_us)).await;
        let previous = std::mem::replace(&mut full_round, to_full_round(get_time_us()?));
        let is_full = full_round > previous;
        flush_notifications(service, cell, if is_full { u32::MAX } else { MANY_ACTORS }).await?;
        if is_full {
            let list_authors =
                |it: &Engagement| Vec::from_iter(it.changed_authors.iter().map(|it| *it.0));
            let authors = read_engagement(service, cell, list_authors)?;
            commit_steps(service, cell, &authors, PublishCounts).await;
        }
        if read_engagement(service, cell, |it| !it.changed_authors.is_empty())? {
            // A failover then postpones the counts by one round at most.
            service.advance_clock(cell);
        }
    }
    Ok(())
}

/// Appends the notifications of each account that has one of fewer than `actor_limit` actors.
pub(super) async fn flush_notifications(
    service: &Service,
    cell: CellId,
    actor_limit: u32,
) -> Result<(), Error> {
    let mut recipients = read_engagement(service, cell, |engagement| {
        let due = engagement.list_merging_notifications().filter(|it| it.1 < actor_limit);
        Vec::from_iter(due.map(|it| it.0))
    })?;
    recipients.dedup();
    commit_steps(service, cell, &recipients, FlushNotifications).await;
    Ok(())
}

fn read_engagement<T>(
    service: &Service,
    cell: CellId,
    read: impl FnOnce(&Engagement) -> T,
) -> Result<T, Error> {
    Ok(read(&service.host.peek_cell(cell).ok_or(ErrorCode::NotHolder)?.engagement))
}

/// Repeats each step until it commits. The end of the lease aborts the task.
async fn commit_steps<C: TypedRequest<Command, Outcome>>(
    service: &Service,
    cell: CellId,
    indexes: &[u32],
    build_command: fn(Vec<u32>) -> C,
) {
    for indexes in indexes.chunks(STEP_ITEM_COUNT) {
        while service.host.admit_work(WorkClass::Background, cell).await.is_err()
            || service.propose_command(cell, build_command(indexes.to_vec())).await.is_err()
        {
            service.sleep_for(RETRY_DELAY).await;
        }
    }
}
