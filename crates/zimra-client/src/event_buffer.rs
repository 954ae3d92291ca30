//! The events that wait for a stream's reader, bounded in bytes.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::{Context, Poll, ready};

use futures::channel::mpsc::{self, UnboundedReceiver, UnboundedSender};
use futures::{Stream, StreamExt};
use zimra_protocol::api::Event;
use zimra_protocol::{Cursor, Error, codec};

/// A buffer that holds this much takes no further batch.
pub(crate) const MAX_BUFFERED_BYTES: usize = 64 * 1024;

/// Consecutive events, and the cursor that resumes after them.
pub struct EventBatch {
    pub events: Vec<Event>,
    pub cursor: Cursor,
}

/// A batch with its size in bytes, or the error that ends the stream.
type Item = Result<(EventBatch, usize), Error>;

pub struct BatchSender {
    items: UnboundedSender<Item>,
    buffered_bytes: Arc<AtomicUsize>,
}

pub struct BatchReceiver {
    items: UnboundedReceiver<Item>,
    buffered_bytes: Arc<AtomicUsize>,
}

pub fn create_buffer() -> (BatchSender, BatchReceiver) {
    let ((sender, receiver), buffered_bytes) = (mpsc::unbounded(), Arc::default());
    let sender = BatchSender { items: sender, buffered_bytes: Arc::clone(&buffered_bytes) };
    (sender, BatchReceiver { items: receiver, buffered_bytes })
}

impl BatchSender {
    pub(crate) fn is_full(&self) -> bool {
        self.buffered_bytes.load(Ordering::Relaxed) >= MAX_BUFFERED_BYTES
    }

    /// The caller checks [`Self::is_full`] first.
    pub(crate) fn send_batch(&self, batch: EventBatch) {
        let size_bytes = size_of_val(&batch.events[..]) + codec::measure_size(&batch.events);
        self.buffered_bytes.fetch_add(size_bytes, Ordering::Relaxed);
        self.items.unbounded_send(Ok((batch, size_bytes))).ok();
    }

    pub(crate) fn send_error(&self, error: Error) {
        self.items.unbounded_send(Err(error)).ok();
    }
}

impl Stream for BatchReceiver {
    type Item = Result<EventBatch, Error>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        let item = ready!(self.items.poll_next_unpin(context)?);
        Poll::Ready(item.map(|(batch, size_bytes)| {
            self.buffered_bytes.fetch_sub(size_bytes, Ordering::Relaxed);
            Ok(batch)
        }))
    }
}
