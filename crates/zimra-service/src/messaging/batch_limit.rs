//! [`BatchLimit`]: how much one batch of a stream may fetch and carry.
//!
//! A batch takes a round trip to the account's cell, and another to a conversation's. With a fixed
//! limit, a stream's rate would fall with those distances. So the limit of a stream that is behind is
//! what the slowest of those calls, or the sending to its client, carries in [`TARGET_DURATION`] at
//! the rate of the last batch.

use std::cell::Cell;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use zimra_protocol::limits::{MAX_FRAME_BYTES, MAX_TEXT_BYTES};

use super::stream_position::MAX_DISTANCE;

/// A frame ends with the event that reaches this size, so a stream that is not read holds little.
pub(super) const FRAME_BYTES: usize = 32 * 1024;
/// Each fetched page can exceed its part of this by one record, and a call's reply must fit a frame.
const MAX_BATCH_BYTES: usize = MAX_FRAME_BYTES / 2;
/// The batches of all of a worker's streams have this size together, besides one frame each.
const MAX_WORKER_BYTES: usize = 16 * MAX_BATCH_BYTES;
/// The conversations of one fetch.
pub(super) const MAX_PAGE_COUNT: usize = 200;
const _: () =
    assert!(MAX_BATCH_BYTES + MAX_PAGE_COUNT * MAX_TEXT_BYTES < MAX_FRAME_BYTES * 15 / 16);
/// Fills a frame with the largest records.
const MIN_BATCH_LENGTH: usize = 4;
/// It exceeds a fetch from the archive at any distance, and leaves a third of that call's timeout.
pub(super) const TARGET_DURATION: Duration = Duration::from_secs(1);
/// Bounds each change, because one batch may consist of cached records, or have waited for the archive.
const MAX_FACTOR: usize = 4;

/// The two commits of a [round](super::stream_turns) take about this long.
const ROUND_DURATION: Duration = Duration::from_millis(100);
/// A stream fetches this much in about that time.
const MAX_TURN_BYTES: usize = 256 * 1024;
/// A batch's unsent events are discarded after this time.
pub(super) const MAX_SEND_DURATION: Duration = TARGET_DURATION;

/// A batch ends with the event that reaches either bound.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct BatchLimit {
    /// The most events of the batch, and so the most records that it fetches.
    pub(super) length: usize,
    pub(super) size_bytes: usize,
    /// No conversation yields with a smaller backlog, which takes less time than a round.
    pub(super) min_turn_bytes: usize,
}

impl BatchLimit {
    /// The limit of a stream that is not behind. Its batches reserve no memory.
    pub(super) const LIVE: Self =
        Self { length: 16, size_bytes: FRAME_BYTES, min_turn_bytes: MAX_TURN_BYTES };

    /// Returns the limit that follows a batch of `event_count` events and `size_bytes`, whose slower
    /// call took `call_duration`. The next records probably have the size of these.
    pub(super) fn adapt(
        self,
        event_count: usize,
        size_bytes: usize,
        call_duration: Duration,
        send_duration: Duration,
    ) -> Self {
        // Sending is planned for half of its maximum, so that few events are discarded.
        let duration = call_duration.max(2 * send_duration);
        let factor = TARGET_DURATION.div_duration_f64(duration).min(MAX_FACTOR as f64);
        let feasible_bytes = (size_bytes as f64 * factor) as usize;
        // A short batch that was in time shows no lower rate, and a late one may have timed out.
        let divisor = if factor >= 1.0 { 1 } else { MAX_FACTOR };
        let next_bytes =
            feasible_bytes.max(self.size_bytes / divisor).clamp(FRAME_BYTES, MAX_BATCH_BYTES);
        let length = match event_count {
            0 => self.length / divisor,
            _ => next_bytes * event_count / size_bytes,
        };
        Self {
            length: length.clamp(MIN_BATCH_LENGTH, MAX_DISTANCE as usize),
            size_bytes: next_bytes,
            min_turn_bytes: match send_duration.is_zero() {
                true => MAX_TURN_BYTES,
                false => MAX_TURN_BYTES.min(
                    (size_bytes as f64 * ROUND_DURATION.div_duration_f64(send_duration)) as usize,
                ),
            },
        }
    }

    /// Returns the largest records whose size the batch can reach, or 0 within [`Self::LIVE`]. All
    /// streams of an account need such a batch at once when they move.
    pub(super) fn count_reserved_items(self) -> usize {
        if self.length <= Self::LIVE.length && self.size_bytes <= Self::LIVE.size_bytes {
            return 0;
        }
        self.length.min(self.size_bytes / MAX_TEXT_BYTES + MAX_PAGE_COUNT)
    }
}

/// The sum of the limits of a worker's batches in progress. The members of a group fall behind together.
#[derive(Default)]
pub(super) struct BatchBudget {
    used_bytes: Cell<usize>,
    batch_count: Cell<usize>,
}

/// Counts towards its [`BatchBudget`] until it is dropped.
pub(super) struct BatchShare<'a> {
    budget: &'a BatchBudget,
    pub(super) limit: BatchLimit,
}

impl BatchBudget {
    /// Reserves as much of `limit` as the other batches leave. It never waits.
    pub(super) fn reserve_share(&self, limit: BatchLimit) -> BatchShare<'_> {
        self.batch_count.update(|it| it + 1);
        let free_bytes = MAX_WORKER_BYTES.saturating_sub(self.used_bytes.get());
        // The streams of one account reserve less than three quarters, so they reduce no other's share.
        let max_bytes = match free_bytes >= MAX_WORKER_BYTES / 4 {
            true => free_bytes,
            false => free_bytes.min(MAX_WORKER_BYTES / self.batch_count.get()),
        };
        let size_bytes = limit.size_bytes.min(max_bytes.max(FRAME_BYTES));
        let length = (limit.length * size_bytes / limit.size_bytes).max(MIN_BATCH_LENGTH);
        self.used_bytes.update(|it| it + size_bytes);
        BatchShare { budget: self, limit: BatchLimit { length, size_bytes, ..limit } }
    }
}

impl Drop for BatchShare<'_> {
    fn drop(&mut self) {
        self.budget.batch_count.update(|it| it - 1);
        self.budget.used_bytes.update(|it| it - self.limit.size_bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batches_of_many_streams_have_a_common_bound_and_equal_shares() {
        let budget = BatchBudget::default();
        let limit = BatchLimit { length: 256, size_bytes: MAX_BATCH_BYTES, ..BatchLimit::LIVE };
        let mut shares = Vec::from_iter((0..500).map(|_| budget.reserve_share(limit)));
        assert!(shares[..8].iter().all(|it| it.limit.size_bytes == MAX_BATCH_BYTES));
        for _ in 0..10_000 {
            assert!(budget.used_bytes.get() <= MAX_WORKER_BYTES + 500 * FRAME_BYTES);
            shares.remove(0);
            shares.push(budget.reserve_share(limit));
        }
        assert!(shares.iter().all(|it| it.limit.size_bytes == MAX_WORKER_BYTES / 500));
        drop(shares);
        assert_eq!(budget.used_bytes.get(), 0);
    }
}
