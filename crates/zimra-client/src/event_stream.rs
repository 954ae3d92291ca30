//! [`EventStream`]: the reading end of a session's live events.

use std::pin::Pin;
use std::task::{Context, Poll, ready};

use futures::{Stream, StreamExt};
use zimra_protocol::api::Event;
use zimra_protocol::{Cursor, Error};

use crate::Client;
use crate::client::create_shutdown_error;
use crate::dispatcher::Command;
use crate::event_buffer::BatchReceiver;

/// A session's events, in order per conversation, without gaps or duplicates.
///
/// The stream continues across changes of satellite and outages of any length. If its reader falls
/// behind, its satellite waits for it. An error, such as a revoked token, is the
/// last item.
pub struct EventStream {
    batches: BatchReceiver,
    events: std::vec::IntoIter<Event>,
    cursor: Option<Cursor>,
    /// The cursor before the first event.
    start: Option<Cursor>,
    client: Client,
    key: u64,
}

impl EventStream {
    /// Waits for the first batch, which confirms that the stream is open.
    pub(crate) async fn open(
        client: Client,
        key: u64,
        start: Option<Cursor>,
        batches: BatchReceiver,
    ) -> Result<Self, Error> {
        // Built before waiting, so that cancellation closes the stream.
        let mut stream =
            Self { batches, events: Vec::new().into_iter(), cursor: None, start, client, key };
        let batch = stream.batches.next().await.ok_or_else(create_shutdown_error)??;
        stream.cursor = batch.events.is_empty().then_some(batch.cursor);
        stream.start = start.or(stream.cursor);
        stream.events = batch.events.into_iter();
        Ok(stream)
    }

    /// Returns the cursor that resumes after the events read so far. It is `None` only if the
    /// stream opened with events and none has been read.
    pub fn get_cursor(&self) -> Option<Cursor> {
        self.cursor
    }

    /// Closes a stream whose events may not have reached the user, so that the unread ones get a push.
    /// Dropping a stream does that only for the events that were not read from it.
    pub fn abort_stream(mut self) {
        self.cursor = None;
    }
}

impl Stream for EventStream {
    type Item = Result<Event, Error>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        loop {
            if let Some(event) = self.events.next() {
                self.cursor = Some(event.cursor);
                return Poll::Ready(Some(Ok(event)));
            }
            if let Some(size_bytes) = self.batches.take_progress() {
                self.client.send_command(Command::ReportProgress { key: self.key, size_bytes });
            }
            match ready!(self.batches.poll_next_unpin(context)?) {
                Some(batch) => self.events = batch.events.into_iter(),
                None => return Poll::Ready(None),
            }
        }
    }
}

impl Drop for EventStream {
    fn drop(&mut self) {
        if let Some(cursor) = self.cursor.or(self.start) {
            self.client.send_command(Command::ReportCursor { key: self.key, cursor });
        }
        self.client.send_command(Command::CloseStream { key: self.key });
    }
}
