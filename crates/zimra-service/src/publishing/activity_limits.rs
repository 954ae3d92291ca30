//! Refuses the likes, replies, reposts, follows and mentions that their cell could not pass on in time.
//!
//! A cell drops nothing that it has acknowledged, so these checks alone bound its queues. An account may add
//! to a queue while it has less in it than remains free. So any number of busy accounts leave room for another.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::time::Duration;

use rustc_hash::FxHashMap;
use zimra_protocol::{AccountKey, CellId, Error, ErrorCode, MonotonicTime};
use zimra_social::CellState;
use zimra_social::engagement::{MAX_BATCH_ROW_COUNT, parse_mentions};
use zimra_social::outbox::DeliveryClass;
use zimra_social::publishing::PostContent;

use super::work_queue::MAX_FIRST_ATTEMPT_COUNT;
use crate::outbox::{create_overloaded_error, is_unreachable};
use crate::{RETRY_DELAY, Service};

/// The rows that may wait for a cell that answers, which takes them within a few seconds.
const MAX_DESTINATION_ROW_COUNT: usize = 4 * MAX_BATCH_ROW_COUNT;
/// The rows, about 14 MB, from which a cell takes no more for an unreachable one that has any.
const MAX_ROW_COUNT: usize = 262_144;
/// The posts whose mentions may wait, including those that need an unreachable cell or directory shard.
const MAX_PENDING_POST_COUNT: usize = 16_384;
/// The writes of this interval stand for an account's part of the rows, which merge.
const USAGE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct ActivityLimits {
    /// The writes of each account since `usage_start`, for destinations that are behind.
    write_counts: RefCell<FxHashMap<AccountKey, usize>>,
    usage_start: Cell<MonotonicTime>,
    /// For each held cell, the posts whose mentions have failed to resolve.
    pub(super) stalled_post_counts: RefCell<FxHashMap<CellId, usize>>,
}

/// The rows that a new one for a destination would join.
enum Backlog {
    /// Those of a destination that answers.
    Reachable(usize),
    /// Those of all destinations.
    Unreachable(usize),
}

/// Returns `None` if the next batch to `destination` takes all of its rows.
fn find_backlog(service: &Service, state: &CellState, destination: CellId) -> Option<Backlog> {
    let total_count = state.engagement.count_all_waiting_rows();
    (total_count >= MAX_BATCH_ROW_COUNT).then_some(())?;
    let row_count = state.engagement.count_waiting_rows(destination);
    if row_count > 0 && is_unreachable(service, state.cell, DeliveryClass::Bulk, destination) {
        return Some(Backlog::Unreachable(total_count));
    }
    (row_count >= MAX_BATCH_ROW_COUNT).then_some(Backlog::Reachable(row_count))
}

/// Returns `Overloaded` unless `actor` may add a row for `destination`. It runs on the holder of the actor's cell.
pub(super) fn admit_activity(
    service: &Service,
    actor: AccountKey,
    destination: CellId,
) -> Result<(), Error> {
    let state = service.host.peek_cell(actor.cell).ok_or(ErrorCode::NotHolder)?;
    let free_count = match find_backlog(service, &state, destination) {
        None => return Ok(()),
        Some(Backlog::Reachable(row_count)) => MAX_DESTINATION_ROW_COUNT.saturating_sub(row_count),
        Some(Backlog::Unreachable(row_count)) => MAX_ROW_COUNT.saturating_sub(row_count),
    };
    let (limits, now) = (&service.publishing.activity_limits, service.host.get_time().monotonic);
    if now - limits.usage_start.get() >= USAGE_INTERVAL {
        limits.write_counts.take();
        limits.usage_start.set(now);
    }
    let mut write_counts = limits.write_counts.borrow_mut();
    let write_count = write_counts.entry(actor).or_default();
    check_share(*write_count, free_count).map(|()| *write_count += 1)
}

/// Like [`admit_activity`], for a post of `author` with `content`.
pub(super) fn admit_post(
    service: &Service,
    author: AccountKey,
    content: PostContent<'_>,
) -> Result<(), Error> {
    if let Some(parent) = content.reply_to.or_else(|| content.get_original()) {
        admit_activity(service, author, parent.author.cell)?;
    }
    let state = service.host.peek_cell(author.cell).ok_or(ErrorCode::NotHolder)?;
    let post_count = state.engagement.pending_mentions.len();
    if post_count == 0 || parse_mentions(content.text, state.clock.get_rules()).is_empty() {
        return Ok(());
    }
    let stalled_counts = service.publishing.activity_limits.stalled_post_counts.borrow();
    let running_count = post_count.saturating_sub(*stalled_counts.get(&author.cell).unwrap_or(&0));
    let own_count = state.engagement.count_pending_mentions(author);
    check_share(own_count, MAX_PENDING_POST_COUNT.saturating_sub(post_count))?;
    check_share(own_count.min(running_count), MAX_FIRST_ATTEMPT_COUNT.saturating_sub(running_count))
}

fn check_share(used_count: usize, free_count: usize) -> Result<(), Error> {
    if used_count < free_count { Ok(()) } else { Err(create_overloaded_error()) }
}

/// Waits until a task of `cell` may add rows for `destinations`. The backlog that it accepts grows with
/// its wait, so later work cannot starve it. Returns `Overloaded` if an unreachable one takes no more.
pub(super) async fn wait_for_capacity(
    service: &Service,
    cell: CellId,
    destinations: &BTreeSet<CellId>,
) -> Result<(), Error> {
    for max_row_count in (MAX_BATCH_ROW_COUNT..).step_by(MAX_BATCH_ROW_COUNT / 8) {
        let mut is_behind = false;
        for &destination in destinations {
            let state = service.host.peek_cell(cell).ok_or(ErrorCode::NotHolder)?;
            match find_backlog(service, &state, destination) {
                Some(Backlog::Unreachable(MAX_ROW_COUNT..)) => {
                    return Err(create_overloaded_error());
                }
                Some(Backlog::Reachable(row_count)) => is_behind |= row_count >= max_row_count,
                _ => {}
            }
        }
        if !is_behind {
            break;
        }
        service.sleep_for(RETRY_DELAY).await;
    }
    Ok(())
}
