//! [`FrameSender`], and the task that writes its frames in batches.

use std::io;
use std::marker::PhantomData;

use serde::Serialize;
use tokio::io::{AsyncWriteExt, WriteHalf};
use tokio::sync::mpsc::{self, error::TrySendError};
use tokio::task::AbortHandle;
use tokio::time::{self, Instant};

use super::link::GroundLink;
use super::{MAX_QUEUED_FRAMES, TlsStream};
use crate::TransportError;
use crate::frame::append_frame;

const MAX_BATCH_BYTES: usize = 64 * 1024;
/// Most requests fit, and need no second allocation.
const INITIAL_FRAME_BYTES: usize = 256;

/// An encoded frame, and the time at which it was sent.
type QueuedFrame = (Vec<u8>, Instant);

/// The sending half of a connection. The connection closes, after its queued frames are written,
/// when the last clone is dropped.
#[derive(Clone, Debug)]
pub struct FrameSender<T> {
    queue: mpsc::Sender<QueuedFrame>,
    limit_bytes: usize,
    frame_type: PhantomData<fn(T)>,
}

impl<T: Serialize> FrameSender<T> {
    pub(super) fn start(
        stream: WriteHalf<TlsStream>,
        limit_bytes: usize,
        link: Option<GroundLink>,
    ) -> (Self, AbortHandle) {
        let (queue, frames) = mpsc::channel(MAX_QUEUED_FRAMES);
        let writer = tokio::spawn(write_frames(stream, frames, link));
        (Self { queue, limit_bytes, frame_type: PhantomData }, writer.abort_handle())
    }

    /// Queues `frame` without waiting. After `FrameTooLarge` or `QueueFull` the frame was not
    /// sent, and the connection remains usable.
    pub fn send(&self, frame: &T) -> Result<(), TransportError> {
        let mut bytes = Vec::with_capacity(INITIAL_FRAME_BYTES);
        append_frame(&mut bytes, frame, self.limit_bytes)?;
        self.queue.try_send((bytes, Instant::now())).map_err(|error| match error {
            TrySendError::Full(_) => TransportError::QueueFull,
            TrySendError::Closed(_) => TransportError::Closed,
        })
    }
}

/// Writes all frames that are due with one system call. The receiving half reports a failure.
async fn write_frames(
    mut stream: WriteHalf<TlsStream>,
    mut frames: mpsc::Receiver<QueuedFrame>,
    mut link: Option<GroundLink>,
) -> io::Result<()> {
    let mut schedule_frame = |(bytes, sent_at): QueuedFrame| {
        let due = link.as_mut().map_or(sent_at, |link| link.sample_arrival(sent_at, bytes.len()));
        (bytes, due)
    };
    let mut next = frames.recv().await.map(&mut schedule_frame);
    while let Some((mut batch, due)) = next {
        if due > Instant::now() {
            time::sleep_until(due).await;
        }
        let now = Instant::now();
        next = loop {
            match frames.try_recv().ok().map(&mut schedule_frame) {
                Some((bytes, due)) if due <= now && batch.len() < MAX_BATCH_BYTES => {
                    batch.extend(bytes);
                }
                later => break later,
            }
        };
        stream.write_all(&batch).await?;
        stream.flush().await?;
        drop(batch);
        if next.is_none() {
            next = frames.recv().await.map(&mut schedule_frame);
        }
    }
    stream.shutdown().await
}
