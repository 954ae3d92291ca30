//! [`ClientStream`]: the byte stream of an HTTP connection, and how it closes.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncBufRead, AsyncRead, AsyncReadExt, AsyncWrite, BufReader, ReadBuf};
use tokio::sync::watch;
use tokio::time::{self, Sleep};

use crate::parse_errors::add_problem_document;
use crate::response_body::RequestCounts;

const DISCARD_BUFFER_BYTES: usize = 16 * 1024;
/// The input of one poll of an HTTP/2 connection. hyper decodes all available frames before it accepts
/// a request, and accepts all before it yields, so this bounds the requests that wait.
pub(crate) const READ_BUDGET_BYTES: usize = 16 * 1024;

/// Every response of HTTP/1 starts with these bytes.
const RESPONSE_PREFIX: &[u8] = b"HTTP/1.";
/// The time between the first two of them that are sent early. Each further interval doubles.
const PROBE_INTERVAL: Duration = Duration::from_millis(200);

/// What a connection's task and its stream, which hyper owns, tell each other.
#[derive(Default)]
pub(crate) struct StreamState {
    /// Set whenever output is written, or waits for the client.
    pub(crate) has_output: AtomicBool,
    /// Whether the response is an event stream, which ends when the client's input does.
    pub(crate) is_event_stream: AtomicBool,
    /// Whether the handler of a request for a file is running, and has read its body. Watching the input
    /// any earlier would pass that body through the buffer of one byte.
    pub(crate) has_running_transfer: AtomicBool,
    pub(crate) request_counts: watch::Sender<RequestCounts>,
    /// Set by a request, until hyper has written all of its response. Other output is hyper's own.
    pub(crate) has_unsent_response: AtomicBool,
    /// What remains of [`READ_BUDGET_BYTES`] in the current poll.
    pub(crate) read_budget_bytes: AtomicUsize,
    /// Set if the client may not have read all output. Its system resets a connection that is closed
    /// with unread input, and one that acknowledges nothing times out.
    pub(crate) has_lost_output: AtomicBool,
}

impl StreamState {
    /// Returns `poll`, which is a result of the socket.
    fn record_failure<T>(&self, poll: Poll<io::Result<T>>) -> Poll<io::Result<T>> {
        // That kind is an orderly end without the closing alert of TLS.
        if matches!(&poll, Poll::Ready(Err(error)) if error.kind() != io::ErrorKind::UnexpectedEof)
        {
            self.has_lost_output.store(true, Ordering::Relaxed);
        }
        poll
    }
}

pub(crate) struct ClientStream<S> {
    /// Its one byte of buffer finds the end of the input without consuming any.
    stream: BufReader<S>,
    state: Arc<StreamState>,
    /// The unsent rest of the response that replaces hyper's own error.
    unsent_problem: Vec<u8>,
    is_output_closed: bool,
    /// Known from the first output. In HTTP/2 that is a SETTINGS frame, before any request is read.
    is_http2: Option<bool>,
    /// The bytes of the next response that were sent early, and when the next one is due.
    probe: Option<(usize, Pin<Box<Sleep>>)>,
}

impl<S: AsyncRead> ClientStream<S> {
    pub(crate) fn new(stream: S, state: Arc<StreamState>) -> Self {
        let stream = BufReader::with_capacity(1, stream);
        let (unsent_problem, is_output_closed, is_http2, probe) = Default::default();
        Self { stream, state, unsent_problem, is_output_closed, is_http2, probe }
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> ClientStream<S> {
    /// Fails once the client of a running transfer has closed the connection. The end of its input may
    /// also be a half-close, which only a write tells apart, so the response starts early, a byte at a time.
    fn poll_abort(&mut self, context: &mut Context<'_>) -> Poll<io::Error> {
        let mut stream = Pin::new(&mut self.stream);
        match ready!(stream.as_mut().poll_fill_buf(context)) {
            Ok([_, ..]) => return Poll::Pending,
            Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => {
                return Poll::Ready(error);
            }
            Ok([]) | Err(_) => self.is_http2 = Some(false),
        }
        let (sent_bytes, timer) =
            self.probe.get_or_insert_with(|| (0, Box::pin(time::sleep(Duration::ZERO))));
        loop {
            if let Err(error) = ready!(stream.as_mut().poll_flush(context)) {
                return Poll::Ready(error);
            }
            let Some(byte) = RESPONSE_PREFIX.get(*sent_bytes..=*sent_bytes) else {
                return Poll::Pending;
            };
            ready!(timer.as_mut().poll(context));
            if let Err(error) = ready!(stream.as_mut().poll_write(context, byte)) {
                return Poll::Ready(error);
            }
            timer.set(time::sleep(PROBE_INTERVAL * (1 << *sent_bytes)));
            *sent_bytes += 1;
        }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for ClientStream<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.is_http2 != Some(true) {
            let result = Pin::new(&mut self.stream).poll_read(context, buffer);
            return self.state.record_failure(result);
        }
        let budget_bytes = self.state.read_budget_bytes.load(Ordering::Relaxed);
        if budget_bytes == 0 {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let Self { stream, state, .. } = &mut *self;
        let mut stream = stream.take(budget_bytes as u64);
        let result = Pin::new(&mut stream).poll_read(context, buffer);
        state.read_budget_bytes.store(stream.limit() as usize, Ordering::Relaxed);
        state.record_failure(result)
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncWrite for ClientStream<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(buffer)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.state.has_output.store(true, Ordering::Relaxed);
        self.is_http2 = self.is_http2.or_else(|| Some(*buffers.first()?.first()? == 0));
        if let Some((sent_bytes, _)) = &mut self.probe {
            let output = buffers.iter().find(|it| !it.is_empty());
            let skipped_bytes = output.map_or(0, |it| it.len().min(*sent_bytes));
            *sent_bytes -= skipped_bytes;
            self.probe.take_if(|(sent_bytes, _)| *sent_bytes == 0);
            if skipped_bytes > 0 {
                return Poll::Ready(Ok(skipped_bytes));
            }
        }
        if self.is_http2 == Some(false)
            && !self.state.has_unsent_response.load(Ordering::Relaxed)
            && let Some(output) = buffers.first()
            && let Some(response) = add_problem_document(output)
        {
            self.unsent_problem = response;
            return Poll::Ready(Ok(output.len()));
        }
        let result = Pin::new(&mut self.stream).poll_write_vectored(context, buffers);
        self.state.record_failure(result)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    /// hyper reads nothing during a response, but flushes whenever its task wakes.
    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let Self { stream, unsent_problem, state, .. } = &mut *self;
        // hyper flushes only after it has written all of its buffer.
        if state.request_counts.borrow().total_count == 0 {
            state.has_unsent_response.store(false, Ordering::Relaxed);
        }
        while !unsent_problem.is_empty() {
            match ready!(Pin::new(&mut *stream).poll_write(context, unsent_problem))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                byte_count => drop(unsent_problem.drain(..byte_count)),
            }
        }
        if state.record_failure(Pin::new(&mut *stream).poll_flush(context))?.is_pending() {
            state.has_output.store(true, Ordering::Relaxed);
            return Poll::Pending;
        }
        if state.is_event_stream.load(Ordering::Relaxed)
            && let Poll::Ready([]) =
                state.record_failure(Pin::new(stream).poll_fill_buf(context))?
        {
            return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
        }
        if self.state.has_running_transfer.load(Ordering::Relaxed)
            && self.is_http2 != Some(true)
            && let Poll::Ready(error) = self.poll_abort(context)
        {
            return Poll::Ready(Err(error));
        }
        Poll::Ready(Ok(()))
    }

    /// Discards input until the client closes too (RFC 9112, 9.6). Closing a socket with unread
    /// input resets the connection, which can destroy the response before the client reads it.
    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if !self.is_output_closed {
            ready!(Pin::new(&mut self.stream).poll_shutdown(context))?;
            self.is_output_closed = true;
        }
        let mut bytes = [0; DISCARD_BUFFER_BYTES];
        loop {
            let mut buffer = ReadBuf::new(&mut bytes);
            ready!(self.as_mut().poll_read(context, &mut buffer))?;
            if buffer.filled().is_empty() {
                return Poll::Ready(Ok(()));
            }
        }
    }
}
