//! [`TrackedBody`]: tells a connection whether its responses wait for the client, and whether that reads them.

use std::pin::Pin;
use std::task::{Context, Poll, ready};

use axum::body::{Body, Bytes, HttpBody};
use hyper::body::{Frame, SizeHint};
use tokio::sync::watch;

/// hyper asks for the next frame only once the client has taken most of the last one.
const FRAME_BYTES: usize = 16 * 1024;

/// The requests of one connection whose response hyper has not taken completely.
#[derive(Clone, Copy, Default)]
pub(crate) struct RequestCounts {
    pub(crate) total_count: usize,
    /// Those whose response waits for the client. Each frame that it takes announces a change.
    pub(crate) waiting_count: usize,
}

/// Counts a request until it is dropped.
pub(crate) struct ActiveRequest {
    counts: watch::Sender<RequestCounts>,
    is_waiting: bool,
}

impl ActiveRequest {
    pub(crate) fn new(counts: &watch::Sender<RequestCounts>) -> Self {
        counts.send_modify(|counts| counts.total_count += 1);
        Self { counts: counts.clone(), is_waiting: false }
    }

    fn set_waiting(&mut self, is_waiting: bool) {
        let was_waiting = std::mem::replace(&mut self.is_waiting, is_waiting);
        self.counts.send_if_modified(|counts| {
            counts.waiting_count += usize::from(is_waiting);
            counts.waiting_count -= usize::from(was_waiting);
            is_waiting || was_waiting
        });
    }
}

impl Drop for ActiveRequest {
    fn drop(&mut self) {
        self.counts.send_modify(|counts| {
            counts.total_count -= 1;
            counts.waiting_count -= usize::from(self.is_waiting);
        });
    }
}

/// Divides the last frame of a body. hyper would take a whole file at once, and drop the body with its request.
pub(crate) struct TrackedBody {
    body: Body,
    remainder: Bytes,
    request: ActiveRequest,
}

impl TrackedBody {
    pub(crate) fn new(body: Body, mut request: ActiveRequest) -> Self {
        request.set_waiting(true);
        Self { body, remainder: Bytes::new(), request }
    }
}

impl HttpBody for TrackedBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        if self.remainder.is_empty() {
            let poll = Pin::new(&mut self.body).poll_frame(context);
            self.request.set_waiting(poll.is_ready());
            let frame = ready!(poll?);
            match frame.as_ref().and_then(Frame::data_ref) {
                Some(data) if data.len() > FRAME_BYTES && self.body.is_end_stream() => {
                    self.remainder = data.clone()
                }
                _ => return Poll::Ready(frame.map(Ok)),
            }
        }
        self.request.set_waiting(true);
        let size_bytes = self.remainder.len().min(FRAME_BYTES);
        Poll::Ready(Some(Ok(Frame::data(self.remainder.split_to(size_bytes)))))
    }

    fn is_end_stream(&self) -> bool {
        self.remainder.is_empty() && self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        match self.remainder.len() {
            0 => self.body.size_hint(),
            size_bytes => SizeHint::with_exact(size_bytes as u64),
        }
    }
}
