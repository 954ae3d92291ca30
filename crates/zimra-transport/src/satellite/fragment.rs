//! Frames between satellites, and their fragments.
//!
//! A frame travels as fragments of at most 32 KiB, so a frame of higher priority can pass one that
//! is partly sent. Fragments of one priority stay in order. A fragment's header is its priority,
//! whether it is the last of its frame, and any emulated delay.

use std::collections::VecDeque;
use std::mem;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zimra_protocol::limits::MAX_FRAME_BYTES;
use zimra_protocol::{MemoryPart, Priority, SatelliteId, codec};

use super::bundle::get_max_frame_bytes;
use crate::emulation::Transit;
use crate::frame::{append_raw_frame, check_length};
use crate::{PRIORITY_COUNT, TransportError};

const MAX_HEADER_BYTES: usize = 18;
pub(super) const MAX_DATA_BYTES: usize = 32 * 1024;
pub(super) const MAX_FRAGMENT_BYTES: usize = MAX_HEADER_BYTES + MAX_DATA_BYTES;
const MAX_QUEUED_BYTES_PER_PRIORITY: usize = 4 * MAX_FRAME_BYTES;

#[derive(Serialize, Deserialize)]
struct Header {
    priority: Priority,
    is_last: bool,
    transit: Option<Transit>,
}

/// A frame from or to `peer`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct PeerFrame {
    pub(crate) peer: SatelliteId,
    pub(crate) priority: Priority,
    /// `None` without emulation.
    pub(crate) transit: Option<Transit>,
    pub(crate) payload: Bytes,
}

impl PeerFrame {
    /// Returns the bytes that the frame occupies in a queue.
    pub(crate) fn measure_size(&self) -> usize {
        size_of::<Self>() + self.payload.len()
    }
}

#[derive(Default)]
struct FrameQueue {
    frames: VecDeque<PeerFrame>,
    queued_bytes: usize,
    /// The part of the first frame that has been sent.
    sent_bytes: usize,
}

/// The frames that wait for one peer's connection, by priority.
#[derive(Default)]
pub(super) struct SendQueues([FrameQueue; PRIORITY_COUNT]);

impl SendQueues {
    pub(super) fn is_empty(&self) -> bool {
        self.0.iter().all(|queue| queue.frames.is_empty())
    }

    pub(super) fn count_frames(&self) -> usize {
        self.0.iter().map(|queue| queue.frames.len()).sum()
    }

    pub(super) fn push_frame(&mut self, frame: PeerFrame) -> Result<(), TransportError> {
        let queue = &mut self.0[frame.priority as usize];
        if queue.queued_bytes >= MAX_QUEUED_BYTES_PER_PRIORITY {
            return Err(TransportError::QueueFull);
        }
        queue.queued_bytes += frame.measure_size();
        queue.frames.push_back(frame);
        Ok(())
    }

    pub(super) fn release_memory(&mut self) {
        self.0.iter_mut().for_each(|queue| queue.frames.shrink_to_fit());
    }

    /// Makes partly sent frames start again, for another connection.
    pub(super) fn rewind_frames(&mut self) {
        self.0.iter_mut().for_each(|queue| queue.sent_bytes = 0);
    }

    /// Moves fragments to `output`, most urgent first, until it holds at least `target_bytes`.
    pub(super) fn pop_fragments(&mut self, output: &mut Vec<u8>, target_bytes: usize) {
        let queued_bytes: usize = self.0.iter().map(|queue| queue.queued_bytes).sum();
        output.reserve(queued_bytes.min(target_bytes.saturating_add(MAX_FRAGMENT_BYTES)));
        for queue in &mut self.0 {
            while let Some(frame) = queue.frames.front()
                && output.len() < target_bytes
            {
                let end = frame.payload.len().min(queue.sent_bytes + MAX_DATA_BYTES);
                let is_last = end == frame.payload.len();
                let PeerFrame { priority, transit, .. } = *frame;
                let header = Header { priority, is_last, transit };
                append_raw_frame(output, &header, &frame.payload[queue.sent_bytes..end]);
                queue.sent_bytes = end;
                if is_last {
                    queue.sent_bytes = 0;
                    queue.queued_bytes -= frame.measure_size();
                    queue.frames.pop_front();
                }
            }
        }
    }
}

/// The partly received frames of one connection, by priority.
#[derive(Default)]
pub(super) struct Reassembler([Vec<u8>; PRIORITY_COUNT]);

impl Reassembler {
    /// Adds a fragment from `peer`, and returns the frame that it completes.
    pub(super) fn add_fragment(
        &mut self,
        peer: SatelliteId,
        mut fragment: &[u8],
    ) -> Result<Option<PeerFrame>, TransportError> {
        let Header { priority, is_last, transit } = codec::decode_next(&mut fragment)?;
        let partial = &mut self.0[priority as usize];
        check_length(partial.len() + fragment.len(), get_max_frame_bytes())?;
        // A frame outlives its turn if the log keeps an entry of it.
        let _scope = MemoryPart::Logs.enter_scope();
        partial.extend(fragment);
        let create_frame =
            || PeerFrame { peer, priority, transit, payload: mem::take(partial).into() };
        Ok(is_last.then(create_frame))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::frame::take_frame;

    const PEER: SatelliteId = SatelliteId(7);

    fn create_frame(priority: Priority, length_bytes: usize) -> PeerFrame {
        let payload = (0..length_bytes).map(|index| (index % 251) as u8).collect();
        PeerFrame { peer: PEER, priority, transit: None, payload }
    }

    fn reassemble_frames(mut input: &[u8]) -> Vec<PeerFrame> {
        let mut reassembler = Reassembler::default();
        std::iter::from_fn(|| take_frame(&mut input, MAX_FRAGMENT_BYTES).unwrap())
            .filter_map(|fragment| reassembler.add_fragment(PEER, fragment).unwrap())
            .collect()
    }

    #[test]
    fn control_frame_passes_a_partly_sent_bulk_frame() {
        let (bulk, control) =
            (create_frame(Priority::Bulk, 100_000), create_frame(Priority::Control, 0));
        let (mut queues, mut output) = (SendQueues::default(), Vec::new());
        queues.push_frame(bulk.clone()).unwrap();
        queues.pop_fragments(&mut output, 1);
        queues.push_frame(control.clone()).unwrap();
        queues.pop_fragments(&mut output, usize::MAX);
        assert_eq!(reassemble_frames(&output), [control, bulk]);
        assert!(queues.is_empty());
    }

    #[test]
    fn rewound_frame_arrives_whole_on_the_next_connection() {
        let frame = create_frame(Priority::Bulk, 100_000);
        let (mut queues, mut output) = (SendQueues::default(), Vec::new());
        queues.push_frame(frame.clone()).unwrap();
        queues.pop_fragments(&mut Vec::new(), 1);
        queues.rewind_frames();
        queues.pop_fragments(&mut output, usize::MAX);
        assert_eq!(reassemble_frames(&output), [frame]);
    }

    #[test]
    fn full_bulk_queue_still_takes_control_frames() {
        let (mut queues, bulk) =
            (SendQueues::default(), create_frame(Priority::Bulk, MAX_FRAME_BYTES));
        let accepted_count = (0..10).filter(|_| queues.push_frame(bulk.clone()).is_ok()).count();
        assert_eq!(accepted_count, 4);
        assert!(queues.push_frame(create_frame(Priority::Control, 10)).is_ok());
    }

    #[test]
    fn malformed_and_endless_fragments_are_errors() {
        let mut reassembler = Reassembler::default();
        assert!(reassembler.add_fragment(PEER, &[0, 0]).is_err());
        assert!(reassembler.add_fragment(PEER, &[3, 1, 0]).is_err());
        let fragment = vec![0; 3 + MAX_DATA_BYTES];
        let accepted_count =
            (0..1000).take_while(|_| reassembler.add_fragment(PEER, &fragment).is_ok()).count();
        assert_eq!(accepted_count, MAX_FRAME_BYTES / MAX_DATA_BYTES);
    }
}
