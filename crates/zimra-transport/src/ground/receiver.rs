//! [`FrameReceiver`]: decodes a satellite's frames, and holds each for the ground link's delay.

use std::collections::VecDeque;

use bytes::{Buf, BytesMut};
use serde::de::DeserializeOwned;
use tokio::io::{AsyncReadExt, ReadHalf};
use tokio::task::AbortHandle;
use tokio::time::{self, Instant};
use zimra_protocol::codec;
use zimra_protocol::limits::MAX_FRAME_BYTES;

use super::link::GroundLink;
use super::{MAX_QUEUED_FRAMES, TlsStream};
use crate::TransportError;
use crate::frame::take_frame;

const MINIMUM_READ_BYTES: usize = 4096;

/// The receiving half of a connection. Dropping it closes the connection at once.
pub struct FrameReceiver<T> {
    reader: FrameReader,
    link: Option<GroundLink>,
    /// Frames on the emulated link, with their arrival times. An error is always the last entry.
    in_flight: VecDeque<(Instant, Result<T, TransportError>)>,
    writer: AbortHandle,
}

impl<T: DeserializeOwned> FrameReceiver<T> {
    pub(super) fn new(reader: FrameReader, link: Option<GroundLink>, writer: AbortHandle) -> Self {
        Self { reader, link, in_flight: VecDeque::new(), writer }
    }

    /// Returns the next frame. Any error ends the connection. Cancelling the call loses no frame.
    pub async fn receive(&mut self) -> Result<T, TransportError> {
        let Some(link) = &mut self.link else { return Ok(self.reader.read_frame().await?.0) };
        loop {
            let now = Instant::now();
            if let Some((_, result)) = self.in_flight.pop_front_if(|(due, _)| *due <= now) {
                return result;
            }
            let next_due = self.in_flight.front().map(|(due, _)| *due);
            let can_read = self.in_flight.len() < MAX_QUEUED_FRAMES
                && !matches!(self.in_flight.back(), Some((_, Err(_))));
            // Reading continues during the wait, because a frame's delay starts when it is read.
            tokio::select! {
                biased;
                result = self.reader.read_frame(), if can_read => {
                    let length_bytes = result.as_ref().map_or(0, |(_, length_bytes)| *length_bytes);
                    let due = link.sample_arrival(Instant::now(), length_bytes);
                    self.in_flight.push_back((due, result.map(|(frame, _)| frame)));
                }
                () = time::sleep_until(next_due.unwrap_or(now)), if next_due.is_some() => {}
            }
        }
    }
}

impl<T> Drop for FrameReceiver<T> {
    fn drop(&mut self) {
        self.writer.abort();
    }
}

/// Splits a stream into frames.
pub(super) struct FrameReader {
    stream: ReadHalf<TlsStream>,
    buffer: BytesMut,
}

impl FrameReader {
    pub(super) fn new(stream: ReadHalf<TlsStream>) -> Self {
        Self { stream, buffer: BytesMut::new() }
    }

    /// Returns the next frame and its length in bytes. Cancelling the call loses no data.
    pub(super) async fn read_frame<T: DeserializeOwned>(
        &mut self,
    ) -> Result<(T, usize), TransportError> {
        loop {
            let mut input = &self.buffer[..];
            if let Some(content) = take_frame(&mut input, MAX_FRAME_BYTES)? {
                let frame = codec::decode(content)?;
                let length_bytes = self.buffer.len() - input.len();
                self.buffer.advance(length_bytes);
                return Ok((frame, length_bytes));
            }
            self.buffer.reserve(MINIMUM_READ_BYTES);
            if self.stream.read_buf(&mut self.buffer).await? == 0 {
                return Err(TransportError::Closed);
            }
        }
    }
}
