//! [`Receiver`]: grants credit, and joins fragments.

use rustc_hash::FxHashMap;
use zimra_protocol::api::{FragmentPosition, FrameId, LinkFrame, TrafficClass};
use zimra_protocol::{MonotonicTime, codec};

use super::backlog::{LANE_COUNT, MIN_RETAINED_BYTES};
use super::{MAX_RETAINED_BYTES, MIN_WINDOW_BYTES, RateEstimator, ScheduledFrame};
use crate::TransportError;
use crate::frame::check_length;

#[derive(Default)]
pub(super) struct Receiver {
    pub(super) rate: RateEstimator,
    /// Of all whole frames.
    frame_bytes: u64,
    received_bytes: u64,
    /// The `received_bytes` of the last credit.
    reported_bytes: u64,
    /// The window of the last credit, with its minimum. It is 0 before the first.
    granted_bytes: u32,
    /// Whether a fragment has arrived since the last credit, so that the sender probably waits.
    has_new_fragment: bool,
    buffers: Option<Box<Buffers>>,
}

/// The frames that are incomplete or retained.
#[derive(Default)]
struct Buffers {
    bytes_by_key: FxHashMap<u64, Vec<u8>>,
    size_bytes: usize,
}

impl Receiver {
    pub(super) fn new(rate: RateEstimator) -> Self {
        Self { rate, ..Self::default() }
    }

    pub(super) fn record_frame(&mut self, size_bytes: usize) {
        self.frame_bytes += size_bytes as u64;
    }

    /// Returns whether any bytes are new.
    pub(super) fn record_input(&mut self, partial_bytes: usize, now: MonotonicTime) -> bool {
        let new_bytes =
            (self.frame_bytes + partial_bytes as u64).saturating_sub(self.received_bytes);
        if new_bytes > 0 {
            self.received_bytes += new_bytes;
            self.rate.record_bytes(new_bytes as usize, now);
        }
        new_bytes > 0
    }

    /// Returns the credit that is due. It is due earlier if it `shares_packet` with another frame.
    pub(super) fn poll_credit(
        &mut self,
        shares_packet: bool,
        now: MonotonicTime,
    ) -> Option<LinkFrame> {
        let window_bytes = self.rate.get_window_bytes(now);
        let granted_bytes = window_bytes.max(MIN_WINDOW_BYTES as u32);
        let divisor = match (shares_packet, self.has_new_fragment) {
            (true, _) => 8,
            (false, true) => 4,
            (false, false) => 2,
        };
        let threshold_bytes =
            granted_bytes.min(self.granted_bytes).max(MIN_WINDOW_BYTES as u32) / divisor;
        let is_outdated = self.granted_bytes == 0 || granted_bytes < self.granted_bytes / 2;
        if self.received_bytes - self.reported_bytes < threshold_bytes.into()
            && !(shares_packet && is_outdated)
        {
            return None;
        }
        (self.reported_bytes, self.granted_bytes) = (self.received_bytes, granted_bytes);
        self.has_new_fragment = false;
        Some(LinkFrame::Credit { received_bytes: self.received_bytes, window_bytes })
    }

    /// Returns the frame that the fragment completes.
    pub(super) fn add_fragment<R: ScheduledFrame>(
        &mut self,
        id: FrameId,
        offset: u32,
        position: FragmentPosition,
        bytes: &[u8],
    ) -> Result<Option<R>, TransportError> {
        self.has_new_fragment = true;
        let (offset, mut buffer) = (offset as usize, self.take_buffer(id).unwrap_or_default());
        if offset > buffer.len() {
            // The fragment has crossed its release.
            let is_response =
                position != FragmentPosition::Inner && id.get_class() != TrafficClass::Stream;
            return Ok(is_response.then(|| LinkFrame::Dropped { id }.into()));
        }
        check_length(offset + bytes.len(), R::MAX_BYTES)?;
        buffer.truncate(offset);
        buffer.extend_from_slice(bytes);
        let mut frame = (position != FragmentPosition::Inner)
            .then(|| codec::decode::<R>(&buffer))
            .transpose()?;
        frame.iter_mut().for_each(|frame| frame.set_id(id));
        if position != FragmentPosition::Last {
            let buffers = self.buffers.get_or_insert_default();
            buffers.size_bytes += buffer.len().max(MIN_RETAINED_BYTES);
            buffers.bytes_by_key.insert(id.get_key(), buffer);
            // The sender has one unfinished frame in each lane.
            check_length(buffers.size_bytes, MAX_RETAINED_BYTES + LANE_COUNT * R::MAX_BYTES)?;
        }
        Ok(frame)
    }

    pub(super) fn count_buffered_bytes(&self) -> usize {
        self.buffers.as_ref().map_or(0, |buffers| buffers.size_bytes)
    }

    pub(super) fn has_buffer(&self, id: FrameId) -> bool {
        self.buffers.as_ref().is_some_and(|it| it.bytes_by_key.contains_key(&id.get_key()))
    }

    /// Returns whether there was one.
    pub(super) fn remove_buffer(&mut self, id: FrameId) -> bool {
        self.take_buffer(id).is_some()
    }

    fn take_buffer(&mut self, id: FrameId) -> Option<Vec<u8>> {
        let buffers = self.buffers.as_mut()?;
        let buffer = buffers.bytes_by_key.remove(&id.get_key())?;
        buffers.size_bytes -= buffer.len().max(MIN_RETAINED_BYTES);
        self.buffers.take_if(|buffers| buffers.bytes_by_key.is_empty());
        Some(buffer)
    }
}
