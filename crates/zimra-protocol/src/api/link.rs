//! The frames with which the two ends of a client connection schedule its link, from release 7 on.

use serde::{Deserialize, Serialize};

use super::{FileBytes, MediaRequest, Operation};

/// A frame of the link's scheduler. A satellite sends none before it has received one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum LinkFrame {
    /// Its sender has received `received_bytes` since the hello, and asks for at most `window_bytes`
    /// beyond them.
    Credit { received_bytes: u64, window_bytes: u32 },
    /// A part of the encoded frame of `id`, in which the id is 0. It follows the first `offset` bytes
    /// of the last frame with the same [key](FrameId::get_key).
    Fragment { id: FrameId, offset: u32, position: FragmentPosition, bytes: FileBytes },
    /// From a client: it needs no further frame with the key of `id`.
    Release { id: FrameId },
    /// From a satellite: it replaces the response to `id`, which was released or superseded.
    Dropped { id: FrameId },
}

/// Whether a [`LinkFrame::Fragment`] ends its frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FragmentPosition {
    /// Further fragments follow.
    Inner,
    /// The frame is complete.
    Last,
    /// The frame is complete, and both ends keep it for a repeat until it is released.
    LastRetained,
}

/// The classes of traffic that take turns on a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TrafficClass {
    /// Writes and their results.
    Write,
    /// Reads and their results.
    Read,
    /// Subscriptions and events.
    Stream,
    /// Requests that carry or fetch bytes of a file.
    File,
}

impl TrafficClass {
    /// Every class, in the order of the discriminants.
    pub const ALL: [Self; 4] = [Self::Write, Self::Read, Self::Stream, Self::File];

    /// Returns the class of a request for `operation`.
    pub fn from_operation(operation: &Operation) -> Self {
        match operation {
            Operation::Media(MediaRequest::CreateUpload { content: Some(_), .. }) => Self::File,
            _ if operation.transfers_part() => Self::File,
            _ if operation.is_write() => Self::Write,
            _ => Self::Read,
        }
    }
}

/// A hash of an account or session. The flows of a class take turns.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Flow(u16);

impl Flow {
    /// A public id is a ciphertext, so any of its bytes are a hash.
    pub fn from_id([low, high, ..]: [u8; 16]) -> Self {
        Self(u16::from_le_bytes([low, high]))
    }
}

/// The `id` of a request or subscription. It tells both ends how to schedule the frames that have it,
/// so a satellite keeps no state for that.
///
/// From the lowest bit: the [`TrafficClass`], the [`Flow`], a sequence number, and the number of repeats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FrameId(pub u64);

impl FrameId {
    const FLOW_SHIFT: u32 = 2;
    const SEQUENCE_SHIFT: u32 = Self::FLOW_SHIFT + u16::BITS;
    const REPEAT_SHIFT: u32 = u64::BITS - u8::BITS;

    /// `sequence` may wrap after 2^38 ids.
    pub fn new(sequence: u64, class: TrafficClass, flow: Flow) -> Self {
        let id = sequence << Self::SEQUENCE_SHIFT | u64::from(flow.0) << Self::FLOW_SHIFT;
        Self(Self(id | class as u64).get_key())
    }

    /// Returns the class of its frames.
    pub fn get_class(self) -> TrafficClass {
        TrafficClass::ALL[self.0 as usize % TrafficClass::ALL.len()]
    }

    /// Returns the flow of its frames.
    pub fn get_flow(self) -> Flow {
        Flow((self.0 >> Self::FLOW_SHIFT) as u16)
    }

    /// Returns what a request has in common with its repeats.
    pub fn get_key(self) -> u64 {
        self.0 & ((1 << Self::REPEAT_SHIFT) - 1)
    }

    /// Returns the id of the next repeat, unless there have been 255.
    pub fn create_repeat(self) -> Option<Self> {
        self.0.checked_add(1 << Self::REPEAT_SHIFT).map(Self)
    }
}
