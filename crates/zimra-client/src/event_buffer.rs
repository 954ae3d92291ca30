//! The events that wait for a stream's reader, bounded in bytes by the credit of its satellite.
//!
//! The bound is a *window*: what the reader takes in a part of [`PERIOD_DURATION`]. So a fast reader never waits
//! for a round trip, and an event waits for little of a slow reader's time behind earlier ones.

use std::mem;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::channel::mpsc::{self, UnboundedReceiver, UnboundedSender};
use futures::{Stream, StreamExt};
use zimra_protocol::api::Event;
use zimra_protocol::{Cursor, Error, MonotonicTime};

/// The window of a stream that has not been read lately.
pub(crate) const MIN_WINDOW_BYTES: usize = 64 * 1024;
/// The window of an account's only stream. Several streams divide it.
pub(crate) const MAX_WINDOW_BYTES: usize = 2 * 1024 * 1024;
/// What the windows of all of a client's streams have beyond their minimum.
pub(crate) const MAX_EXTRA_BYTES: usize = 64 * MAX_WINDOW_BYTES;
/// The reader's rate is measured over this time, because sockets make it read in bursts.
const PERIOD_DURATION: Duration = Duration::from_millis(500);
/// A window lasts for the period divided by this, which exceeds the round trip of a ground link.
const WINDOWS_PER_PERIOD: usize = 4;
/// Less than any window, so a reader that has taken all events leaves its satellite some credit.
const PROGRESS_BYTES: usize = MIN_WINDOW_BYTES / 2;

/// Consecutive events, and the cursor that resumes after them.
pub struct EventBatch {
    pub events: Vec<Event>,
    pub cursor: Cursor,
}

/// A batch with its size in bytes, or the error that ends the stream.
type Item = Result<(EventBatch, usize), Error>;

pub struct BatchSender {
    items: UnboundedSender<Item>,
    /// Includes what the reader has taken, but not yet reported.
    buffered_bytes: usize,
    /// What the reader took in the previous period of [`PERIOD_DURATION`], and in the current one.
    read_bytes: [usize; 2],
    period_start: MonotonicTime,
}

pub struct BatchReceiver {
    items: UnboundedReceiver<Item>,
    unreported_bytes: usize,
}

pub fn create_buffer() -> (BatchSender, BatchReceiver) {
    let (items, receiver) = mpsc::unbounded();
    let (buffered_bytes, read_bytes, period_start) = Default::default();
    let sender = BatchSender { items, buffered_bytes, read_bytes, period_start };
    (sender, BatchReceiver { items: receiver, unreported_bytes: 0 })
}

impl BatchSender {
    /// Returns the unused part of the window, which grows to at most `max_bytes`.
    pub(crate) fn count_free_bytes(&self, max_bytes: usize) -> usize {
        let [previous_bytes, current_bytes] = self.read_bytes;
        let window_bytes = (previous_bytes.max(current_bytes) / WINDOWS_PER_PERIOD)
            .min(max_bytes)
            .max(MIN_WINDOW_BYTES);
        window_bytes.saturating_sub(self.buffered_bytes)
    }

    /// Returns by how much the buffer exceeds the minimal window once `credit_bytes` have arrived.
    pub(crate) fn count_extra_bytes(&self, credit_bytes: usize) -> usize {
        (self.buffered_bytes + credit_bytes).saturating_sub(MIN_WINDOW_BYTES)
    }

    /// Handles a result of [`BatchReceiver::take_progress`].
    pub(crate) fn record_progress(&mut self, size_bytes: usize, now: MonotonicTime) {
        let period_duration = now - self.period_start;
        if period_duration >= PERIOD_DURATION {
            let share = PERIOD_DURATION.div_duration_f64(period_duration);
            self.read_bytes = [(self.read_bytes[1] as f64 * share) as usize, 0];
            self.period_start = now;
        }
        self.read_bytes[1] += size_bytes;
        self.buffered_bytes -= size_bytes;
    }

    /// `size_bytes` is the size of the events of `batch`.
    pub(crate) fn send_batch(&mut self, batch: EventBatch, size_bytes: usize) {
        self.buffered_bytes += size_bytes;
        self.items.unbounded_send(Ok((batch, size_bytes))).ok();
    }

    pub(crate) fn send_error(&self, error: Error) {
        self.items.unbounded_send(Err(error)).ok();
    }
}

impl BatchReceiver {
    /// Returns the `size_bytes` of a `Command::ReportProgress`, if one is due. The reader asks after
    /// each batch.
    pub fn take_progress(&mut self) -> Option<usize> {
        (self.unreported_bytes >= PROGRESS_BYTES).then(|| mem::take(&mut self.unreported_bytes))
    }
}

impl Stream for BatchReceiver {
    type Item = Result<EventBatch, Error>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        let item = ready!(self.items.poll_next_unpin(context)?);
        Poll::Ready(item.map(|(batch, size_bytes)| {
            self.unreported_bytes += size_bytes;
            Ok(batch)
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn window_is_what_the_reader_takes_in_125_ms() {
        let (mut sender, _receiver) = create_buffer();
        let mut now = MonotonicTime(0);
        for (interval_ms, expected_kib) in [(1, 2048), (10, 400), (50, 80), (5000, 64)] {
            for _ in 0..1000 {
                now = now + Duration::from_millis(interval_ms);
                sender.buffered_bytes += PROGRESS_BYTES;
                sender.record_progress(PROGRESS_BYTES, now);
            }
            assert_eq!(
                sender.count_free_bytes(MAX_WINDOW_BYTES),
                expected_kib * 1024,
                "{interval_ms} ms"
            );
        }
    }
}
