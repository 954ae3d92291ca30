//! [`LinkScheduler`]: one end of the scheduler of a terminal's link, without a socket or a clock.
//!
//! A connection delivers in order, and bytes that have entered it cannot be passed or recalled. So each
//! direction has one window, which its receiver measures, and all further frames wait at their sender.
//! There they take turns in fragments, are dropped if nobody needs them, and are joined by their repeats.
//!
//! The scheduler refuses nothing. A wrong window therefore costs round trips or delay, never an error.
//! See journal/link-scheduler.md.

mod backlog;
mod rate;
mod receiver;
mod sender;
#[cfg(test)]
mod tests;

use std::marker::PhantomData;
use std::time::Duration;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use zimra_protocol::api::{ClientFrame, FrameId, LinkFrame, ServerFrame, TrafficClass};
use zimra_protocol::limits::{MAX_FRAME_BYTES, MAX_REQUEST_BYTES};
use zimra_protocol::{MonotonicTime, codec};

pub use self::rate::RateEstimator;
use self::receiver::Receiver;
use self::sender::Sender;
use crate::TransportError;
use crate::frame::append_frame;

/// The window of a link whose rate is unknown. It takes 0.4 s at 64 kbit/s.
const MIN_WINDOW_BYTES: usize = 3 * 1024;
/// The frames that one end keeps for repeats.
const MAX_RETAINED_BYTES: usize = MAX_FRAME_BYTES / 2;
/// A link is busy for this long after a fragment. At 64 kbit/s, credit arrives every 350 ms.
const BUSY_DURATION: Duration = Duration::from_millis(600);

/// How a frame is scheduled.
pub enum Scheduling {
    /// It is small, and passes all waiting frames.
    Immediate,
    /// It takes turns. Its first field is this id.
    Queued(FrameId),
    /// It leaves once as many bytes have left as were waiting before it.
    Barrier,
}

/// The frames of one direction.
pub trait ScheduledFrame: Serialize + DeserializeOwned + From<LinkFrame> {
    /// The size of the largest one.
    const MAX_BYTES: usize;
    /// Whether a satellite sends them.
    const IS_DOWNLINK: bool;

    /// Returns how this frame is scheduled.
    fn get_scheduling(&self) -> Scheduling;
    /// Replaces the id of a [`Scheduling::Queued`] frame.
    fn set_id(&mut self, id: FrameId);
    /// Returns the stream that this frame closes.
    fn get_closed_stream(&self) -> Option<FrameId>;
    /// Returns the content of a frame of the scheduler itself.
    fn get_link_frame(&self) -> Option<&LinkFrame>;
    /// Returns the encoded frame `content` after a `wait` for the link, if that changes it.
    fn add_wait(_content: &[u8], _wait: Duration) -> Option<Bytes> {
        None
    }
}

impl ScheduledFrame for ClientFrame {
    const MAX_BYTES: usize = MAX_REQUEST_BYTES;
    const IS_DOWNLINK: bool = false;

    fn get_scheduling(&self) -> Scheduling {
        match *self {
            Self::Request { id, .. }
            | Self::Subscribe { id, .. }
            | Self::Unsubscribe { id }
            | Self::AddCredit { id, .. }
            | Self::ReportCursor { id, .. } => Scheduling::Queued(FrameId(id)),
            _ => Scheduling::Immediate,
        }
    }

    fn set_id(&mut self, new_id: FrameId) {
        if let Self::Request { id, .. }
        | Self::Subscribe { id, .. }
        | Self::Unsubscribe { id }
        | Self::AddCredit { id, .. }
        | Self::ReportCursor { id, .. } = self
        {
            *id = new_id.0;
        }
    }

    fn get_closed_stream(&self) -> Option<FrameId> {
        if let Self::Unsubscribe { id } = *self { Some(FrameId(id)) } else { None }
    }

    /// A write without `elapsed_ms` has a timeout of its own that answers in time.
    fn add_wait(content: &[u8], wait: Duration) -> Option<Bytes> {
        let mut frame: Self = codec::decode(content).ok()?;
        let Self::Request { elapsed_ms: elapsed_ms @ 1.., .. } = &mut frame else { return None };
        *elapsed_ms = elapsed_ms.saturating_add(wait.as_millis().try_into().unwrap_or(u16::MAX));
        Some(codec::encode(&frame))
    }

    fn get_link_frame(&self) -> Option<&LinkFrame> {
        if let Self::Link(frame) = self { Some(frame) } else { None }
    }
}

impl ScheduledFrame for ServerFrame {
    const MAX_BYTES: usize = MAX_FRAME_BYTES;
    const IS_DOWNLINK: bool = true;

    fn get_scheduling(&self) -> Scheduling {
        match *self {
            Self::Response { id, .. } | Self::Events { id, .. } | Self::StreamClosed { id, .. } => {
                Scheduling::Queued(FrameId(id))
            }
            Self::AcknowledgementRequest => Scheduling::Barrier,
            _ => Scheduling::Immediate,
        }
    }

    fn set_id(&mut self, new_id: FrameId) {
        if let Self::Response { id, .. } | Self::Events { id, .. } | Self::StreamClosed { id, .. } =
            self
        {
            *id = new_id.0;
        }
    }

    fn get_closed_stream(&self) -> Option<FrameId> {
        None
    }

    fn get_link_frame(&self) -> Option<&LinkFrame> {
        if let Self::Link(frame) = self { Some(frame) } else { None }
    }
}

/// How far a request and its response have crossed a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum TransferState {
    /// The scheduler holds nothing of them.
    Absent,
    /// No byte of the request has left.
    Unsent,
    /// The request is leaving, or is kept for a repeat.
    Uploading,
    /// The response is arriving, or is kept for a repeat.
    Downloading,
}

/// What a connection has measured. A terminal's next connection uses the same link.
#[derive(Clone, Copy, Default)]
pub struct LinkEstimate {
    downlink: RateEstimator,
    uplink_window_bytes: u32,
}

/// The end that sends frames of type `S` and receives those of type `R`.
///
/// Every method with an `output` appends whole frames to it. All bytes after the hello must pass here.
pub struct LinkScheduler<S, R> {
    /// Otherwise the remote end has no scheduler, and frames pass unchanged.
    is_enabled: bool,
    sender: Sender,
    receiver: Receiver,
    /// Follows the last fragment that arrived, or credit for one that had left.
    busy_until: MonotonicTime,
    frame_types: PhantomData<fn(S) -> R>,
}

/// A terminal's end.
pub type TerminalScheduler = LinkScheduler<ClientFrame, ServerFrame>;
/// A satellite's end. The default one is enabled by its terminal's first credit.
pub type SatelliteScheduler = LinkScheduler<ServerFrame, ClientFrame>;

impl<S, R> Default for LinkScheduler<S, R> {
    fn default() -> Self {
        let (is_enabled, sender, receiver, busy_until, frame_types) = Default::default();
        Self { is_enabled, sender, receiver, busy_until, frame_types }
    }
}

impl<S: ScheduledFrame, R: ScheduledFrame> LinkScheduler<S, R> {
    /// Sends `frame`, or queues it. After an error, nothing of it is sent.
    pub fn send_frame(
        &mut self,
        frame: &S,
        now: MonotonicTime,
        output: &mut Vec<u8>,
    ) -> Result<(), TransportError> {
        if self.is_enabled
            && let Some(credit) = self.receiver.poll_credit(true, now)
        {
            self.sender.append_link_frame::<S>(credit, output);
        }
        let start = output.len();
        append_frame(output, frame, S::MAX_BYTES)?;
        let scheduling =
            if self.is_enabled { frame.get_scheduling() } else { Scheduling::Immediate };
        self.sender.schedule_frame::<S>(scheduling, start, now, output);
        if let Some(id) = frame.get_closed_stream() {
            self.receiver.remove_buffer(id);
        }
        Ok(())
    }

    /// Handles a received `frame` of `size_bytes` with its length. Returns it, or the frame that it completes.
    pub fn handle_frame(
        &mut self,
        frame: R,
        size_bytes: usize,
        now: MonotonicTime,
        output: &mut Vec<u8>,
    ) -> Result<Option<R>, TransportError> {
        self.receiver.record_frame(size_bytes);
        let frame = match frame.get_link_frame() {
            None | Some(LinkFrame::Dropped { .. }) => frame,
            Some(&LinkFrame::Credit { received_bytes, window_bytes }) => {
                self.is_enabled = true;
                let has_fragment = self.sender.has_unacknowledged_fragment();
                self.sender.handle_credit(received_bytes, window_bytes);
                // After a fall of the rate, whole frames exceed the new window.
                if has_fragment || self.sender.count_free_bytes() == 0 {
                    self.busy_until = now + BUSY_DURATION;
                }
                return Ok(None);
            }
            Some(&LinkFrame::Release { id }) => {
                self.remove_transfer(id, output);
                return Ok(None);
            }
            Some(&LinkFrame::Fragment { id, offset, position, ref bytes }) => {
                self.busy_until = now + BUSY_DURATION;
                self.receiver.add_fragment(id, offset, position, &bytes.0)?.unwrap_or(frame)
            }
        };
        if let Some(id) = frame.get_closed_stream() {
            self.remove_transfer(id, output);
        }
        Ok(Some(frame))
    }

    /// Measures the input, once all its whole frames are handled and `partial_bytes` of the next remain.
    /// Then sends what its credit allows.
    pub fn finish_input(&mut self, partial_bytes: usize, now: MonotonicTime, output: &mut Vec<u8>) {
        if !self.receiver.record_input(partial_bytes, now) || !self.is_enabled {
            return;
        }
        // Behind the fragments, credit would leave the opposite direction idle.
        if let Some(credit) = self.receiver.poll_credit(self.sender.can_send_backlog(), now) {
            self.sender.append_link_frame::<S>(credit, output);
        }
        self.sender.send_backlog::<S>(now, output);
    }

    /// Returns the size of the largest TLS record. Its receiver sees nothing of one until it is whole.
    pub fn get_record_bytes(&self) -> usize {
        if self.is_enabled { self.sender.get_fragment_bytes() } else { usize::MAX }
    }

    /// Returns the size of the frames that wait.
    pub fn count_queued_bytes(&self) -> usize {
        self.sender.get_backlog().map_or(0, |backlog| backlog.queued_bytes)
    }

    /// Returns the size of the frames that are incomplete or retained.
    pub fn count_buffered_bytes(&self) -> usize {
        self.sender.get_backlog().map_or(0, |backlog| backlog.retained_bytes)
            + self.receiver.count_buffered_bytes()
    }

    /// Returns whether this end held anything with the key of `id` that the other may hold too.
    fn remove_transfer(&mut self, id: FrameId, output: &mut Vec<u8>) -> bool {
        let has_sent_bytes = self.sender.remove_transfer::<S>(id, output);
        self.receiver.remove_buffer(id) | has_sent_bytes
    }
}

impl TerminalScheduler {
    /// Creates the end of a connection to a satellite of `release`.
    pub fn new(release: u32, estimate: LinkEstimate, now: MonotonicTime) -> Self {
        let is_current = estimate.downlink.get_window_bytes(now) > 0;
        Self {
            is_enabled: release >= 7,
            sender: Sender::new(if is_current { estimate.uplink_window_bytes } else { 0 }),
            receiver: Receiver::new(estimate.downlink),
            ..Self::default()
        }
    }

    /// Returns the one of `estimate` and this connection's own that is based on more traffic.
    pub fn merge_estimate(&self, estimate: LinkEstimate, now: MonotonicTime) -> LinkEstimate {
        let (downlink, uplink_window_bytes) = (self.receiver.rate, self.sender.window_bytes);
        let is_better = downlink.get_window_bytes(now) >= estimate.downlink.get_window_bytes(now);
        if is_better { LinkEstimate { downlink, uplink_window_bytes } } else { estimate }
    }

    /// Returns the windows of the uplink and the downlink, unless the satellite has no scheduler.
    pub fn get_windows(&self, now: MonotonicTime) -> Option<[u32; 2]> {
        self.is_enabled
            .then(|| [self.sender.window_bytes, self.receiver.rate.get_window_bytes(now)])
    }

    /// Returns whether frames have waited for a window in either direction, and are making progress.
    pub fn is_busy(&self, now: MonotonicTime) -> bool {
        now < self.busy_until
    }

    /// Returns the state of the request with the key of `id`.
    pub fn get_transfer_state(&self, id: FrameId) -> TransferState {
        match self.sender.get_backlog().and_then(|backlog| backlog.has_started(id)) {
            _ if self.receiver.has_buffer(id) => TransferState::Downloading,
            Some(true) => TransferState::Uploading,
            Some(false) => TransferState::Unsent,
            None => TransferState::Absent,
        }
    }

    /// Stops and frees the transfer with the key of `id` at both ends. If it `is_unanswered`, its
    /// response may be waiting at the satellite.
    pub fn release_transfer(
        &mut self,
        id: FrameId,
        is_unanswered: bool,
        now: MonotonicTime,
        output: &mut Vec<u8>,
    ) {
        if id.get_class() == TrafficClass::Stream {
            // Its `Unsubscribe` must still leave, and releases the rest.
            self.receiver.remove_buffer(id);
            return;
        }
        let is_unsent = self.get_transfer_state(id) == TransferState::Unsent;
        if self.remove_transfer(id, output) || is_unanswered && !is_unsent && self.is_busy(now) {
            self.sender.append_link_frame::<ClientFrame>(LinkFrame::Release { id }, output);
        }
    }

    /// Returns how many requests were dropped unfinished since the last call. They get no response.
    pub fn take_dropped_count(&mut self) -> usize {
        std::mem::take(&mut self.sender.dropped_count) as usize
    }
}
