//! [`Connection`]: frames to and from a satellite, each held for the ground link's delay.

use std::future::poll_fn;
use std::marker::PhantomData;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::{self, Instant};
use zimra_protocol::codec;
use zimra_protocol::limits::MAX_FRAME_BYTES;

use super::batch_schedule::BatchSchedule;
use super::link::GroundLink;
use super::link_buffer::LinkBuffer;
use super::tls_stream::TlsStream;
use crate::TransportError;
use crate::frame::{append_frame, take_frame};
use crate::handshake::{Hello, HelloReply, MAX_HELLO_BYTES};

/// The bytes that one direction holds in memory.
const MAX_QUEUED_BYTES: usize = 4 * MAX_FRAME_BYTES;
/// The most plaintext that one system call writes.
const MAX_BATCH_BYTES: usize = 64 * 1024;

/// A connection that sends frames of type `S` and receives frames of type `R`. Dropping it closes
/// it at once.
///
/// It makes progress only while its owner awaits [`Self::receive`] or [`Self::flush`]. An owner
/// with its own timer can call the `poll_*` and `*_timeout` methods instead.
pub struct Connection<S, R> {
    stream: TlsStream,
    link: Option<GroundLink>,
    batches: BatchSchedule,
    outbound: LinkBuffer,
    inbound: LinkBuffer,
    send_limit_bytes: usize,
    has_write_failed: bool,
    /// It is reported after the bytes that preceded it.
    read_error: Option<Box<TransportError>>,
    frame_types: PhantomData<fn(S) -> R>,
}

impl<S: Serialize, R: DeserializeOwned> Connection<S, R> {
    /// Completes the TLS handshake and sends `hello`. Only later frames pass over `link`.
    pub(super) async fn open(
        mut stream: TlsStream,
        hello: Hello,
        send_limit_bytes: usize,
        link: Option<GroundLink>,
    ) -> Result<Self, TransportError> {
        poll_fn(|context| stream.poll_handshake(context)).await?;
        let mut handshake = Connection::<Hello, HelloReply>::new(stream, MAX_HELLO_BYTES);
        handshake.send(&hello)?;
        handshake.receive().await??;
        let Connection { stream, inbound, .. } = handshake;
        Ok(Self { link, inbound, ..Self::new(stream, send_limit_bytes) })
    }

    fn new(stream: TlsStream, send_limit_bytes: usize) -> Self {
        Self {
            stream,
            link: None,
            batches: BatchSchedule::default(),
            outbound: LinkBuffer::default(),
            inbound: LinkBuffer::default(),
            send_limit_bytes,
            has_write_failed: false,
            read_error: None,
            frame_types: PhantomData,
        }
    }

    /// Returns the newest release that both ends support.
    pub fn get_release(&self) -> u32 {
        self.stream.session.release
    }

    /// Keeps writes `interval` apart. Call it before the first [`Self::send`].
    pub fn with_batch_interval(self, interval: Duration) -> Self {
        Self { batches: BatchSchedule::new(interval), ..self }
    }

    /// Queues `frame`. After `FrameTooLarge` or `QueueFull` the frame was not sent, and the
    /// connection remains usable.
    pub fn send(&mut self, frame: &S) -> Result<(), TransportError> {
        let limit_bytes = self.send_limit_bytes;
        self.check_capacity()?;
        self.append_output(|output| append_frame(output, frame, limit_bytes))
    }

    pub(super) fn check_capacity(&self) -> Result<(), TransportError> {
        if self.has_write_failed {
            return Err(TransportError::Closed);
        } else if self.outbound.count_bytes() >= MAX_QUEUED_BYTES {
            return Err(TransportError::QueueFull);
        }
        Ok(())
    }

    /// Queues the frames that `append` adds to its argument.
    pub(super) fn append_output<T>(&mut self, append: impl FnOnce(&mut Vec<u8>) -> T) -> T {
        let queued_bytes = self.outbound.count_bytes();
        let result = append(&mut self.outbound.bytes);
        let length_bytes = self.outbound.count_bytes() - queued_bytes;
        if length_bytes == 0 {
            return result;
        }
        let now = Instant::now();
        let departure = self.batches.schedule_departure(now);
        let arrival = self.sample_arrival(departure.unwrap_or(now), length_bytes);
        self.outbound.schedule_arrival(length_bytes, arrival.or(departure));
        result
    }

    pub(super) fn set_record_bytes(&mut self, size_bytes: usize) {
        self.stream.session.max_record_bytes = size_bytes;
    }

    /// Writes queued frames until it can return the next received one. Any error ends the
    /// connection. Cancelling the call loses no frame.
    pub async fn receive(&mut self) -> Result<R, TransportError> {
        loop {
            let timeout = self.get_timeout();
            let exchange_frames = poll_fn(|context| {
                let _ = self.poll_flush(context);
                let frame = self.poll_frame(context).map(Some);
                let has_timeout_changed = frame.is_pending() && self.get_timeout() != timeout;
                if has_timeout_changed { Poll::Ready(None) } else { frame }
            });
            let result = match timeout {
                Some(timeout) => time::timeout_at(timeout, exchange_frames).await,
                None => Ok(exchange_frames.await),
            };
            match result {
                Ok(Some(frame)) => return frame,
                Ok(None) => {}
                Err(_) => self.handle_timeout(Instant::now()),
            }
        }
    }

    /// Waits until every queued frame is written, or writing has failed.
    pub async fn flush(&mut self) {
        loop {
            poll_fn(|context| self.poll_flush(context)).await;
            let Some(timeout) = self.outbound.get_timeout() else { return };
            time::sleep_until(timeout).await;
            self.handle_timeout(Instant::now());
        }
    }

    /// Returns when the next frame leaves the emulated link, in either direction.
    pub fn get_timeout(&self) -> Option<Instant> {
        self.outbound.get_timeout().into_iter().chain(self.inbound.get_timeout()).min()
    }

    /// Releases the frames that have crossed the emulated link. Call it only when a tokio timer has
    /// expired, because the timeouts allow for that timer's rounding.
    pub fn handle_timeout(&mut self, now: Instant) {
        self.outbound.handle_timeout(now);
        self.inbound.handle_timeout(now);
    }

    /// Writes the frames that are due, in batches. [`Self::poll_frame`] reports a failure, after
    /// the frames that the satellite sent before it.
    pub fn poll_flush(&mut self, context: &mut Context<'_>) -> Poll<()> {
        if !self.has_write_failed {
            self.has_write_failed = ready!(self.poll_write(context)).is_err();
        }
        Poll::Ready(())
    }

    /// Returns the next received frame. Any error ends the connection.
    pub fn poll_frame(&mut self, context: &mut Context<'_>) -> Poll<Result<R, TransportError>> {
        self.poll_sized_frame(context).map_ok(|(frame, _)| frame)
    }

    /// Also returns the frame's size with its length.
    pub(super) fn poll_sized_frame(
        &mut self,
        context: &mut Context<'_>,
    ) -> Poll<Result<(R, usize), TransportError>> {
        loop {
            let arrived = self.inbound.get_arrived_bytes();
            let mut remainder = arrived;
            if let Some(content) = take_frame(&mut remainder, MAX_FRAME_BYTES)? {
                let (frame, size_bytes) =
                    (codec::decode(content)?, arrived.len() - remainder.len());
                self.inbound.consume_bytes(size_bytes);
                return Poll::Ready(Ok((frame, size_bytes)));
            }
            if let Some(error) = self.read_error.take_if(|_| self.inbound.get_timeout().is_none()) {
                return Poll::Ready(Err(*error));
            }
            let queued_bytes = self.inbound.count_bytes();
            if self.read_error.is_some() || queued_bytes >= MAX_QUEUED_BYTES {
                return Poll::Pending;
            }
            // Reading continues while frames are in flight, because a delay starts at the read.
            let result = ready!(self.stream.poll_read(context, &mut self.inbound.bytes));
            self.read_error = result.err().map(Box::new);
            let length_bytes = self.inbound.count_bytes() - queued_bytes;
            let arrival = self.sample_arrival(Instant::now(), length_bytes);
            self.inbound.schedule_arrival(length_bytes, arrival);
        }
    }

    /// Returns the size of what was read from the socket, but not yet returned as a frame.
    pub fn count_buffered_bytes(&self) -> usize {
        self.inbound.count_bytes() + self.stream.count_input_bytes()
    }

    /// Returns whether a pending [`Self::poll_frame`] waits for the rest of a frame or TLS record.
    pub fn has_partial_frame(&self) -> bool {
        !self.inbound.get_arrived_bytes().is_empty() || self.stream.count_input_bytes() > 0
    }

    /// Returns the size of the part of a frame that has arrived.
    pub(super) fn count_partial_bytes(&self) -> usize {
        self.inbound.get_arrived_bytes().len()
    }

    fn poll_write(&mut self, context: &mut Context<'_>) -> Poll<Result<(), TransportError>> {
        loop {
            ready!(self.stream.poll_flush(context))?;
            let Some(batch) = self.outbound.get_arrived_bytes().chunks(MAX_BATCH_BYTES).next()
            else {
                return Poll::Ready(Ok(()));
            };
            self.stream.encrypt_bytes(batch)?;
            self.outbound.consume_bytes(batch.len());
        }
    }

    fn sample_arrival(&mut self, sent_at: Instant, length_bytes: usize) -> Option<Instant> {
        Some(self.link.as_mut()?.sample_arrival(sent_at, length_bytes))
    }
}
