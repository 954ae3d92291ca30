//! Works through a table of a cell, so that no key waits for lower ones or for those that keep failing.

use std::collections::VecDeque;
use std::hash::Hash;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rustc_hash::FxHashSet;
use zimra_protocol::{CellId, Error, ErrorCode};
use zimra_social::CellState;

use crate::steps::{STEP_INTERVAL, STEP_ITEM_COUNT};
use crate::{RETRY_DELAY, Service};

/// The first attempts in flight. Retries have a window of their own.
pub(super) const MAX_FIRST_ATTEMPT_COUNT: usize = 8 * STEP_ITEM_COUNT;

/// Keys that wait for an attempt, and those that have one in flight.
struct Window<Key> {
    waiting: VecDeque<Key>,
    free_count: usize,
}

/// Runs one attempt at a time for each key that `list_keys` finds in `cell`, in the order of their
/// discovery, until none is left. `report_failures` gets the number of keys whose last attempt has failed.
pub(super) async fn drain_table<Key: Copy + Eq + Hash>(
    service: &Service,
    cell: CellId,
    list_keys: impl Fn(&CellState) -> Vec<Key>,
    run_attempt: impl AsyncFn(Key) -> Result<(), Error>,
    report_failures: impl Fn(usize),
) -> Result<(), Error> {
    let [mut first_attempts, mut retries] = [MAX_FIRST_ATTEMPT_COUNT, STEP_ITEM_COUNT]
        .map(|free_count| Window { waiting: VecDeque::new(), free_count });
    let run_attempt = async |key, is_retry| {
        let is_failed = run_attempt(key).await.is_err();
        if is_failed && is_retry {
            service.sleep_for(RETRY_DELAY).await;
        }
        (key, is_retry, is_failed)
    };
    let (mut attempts, mut known_keys) = (FuturesUnordered::new(), FxHashSet::default());
    loop {
        if first_attempts.waiting.is_empty() {
            let keys = list_keys(&*service.host.peek_cell(cell).ok_or(ErrorCode::NotHolder)?);
            first_attempts.waiting.extend(keys.into_iter().filter(|&key| known_keys.insert(key)));
        }
        report_failures(retries.waiting.len() + STEP_ITEM_COUNT - retries.free_count);
        if known_keys.is_empty() {
            return Ok(());
        }
        // A turn starts few attempts, so that it stays short.
        for (window, is_retry) in [(&mut first_attempts, false), (&mut retries, true)] {
            let start_count = window.free_count.min(window.waiting.len()).min(2 * STEP_ITEM_COUNT);
            window.free_count -= start_count;
            attempts
                .extend(window.waiting.drain(..start_count).map(|it| run_attempt(it, is_retry)));
        }
        let mut finished = attempts.by_ref().take_until(service.sleep_for(STEP_INTERVAL));
        while let Some((key, is_retry, is_failed)) = finished.next().await {
            let window = if is_retry { &mut retries } else { &mut first_attempts };
            window.free_count += 1;
            if is_failed {
                retries.waiting.push_back(key);
            } else {
                known_keys.remove(&key);
            }
        }
    }
}
