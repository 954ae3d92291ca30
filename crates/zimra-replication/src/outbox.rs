//! Coalesces the messages of all groups into one frame per destination and priority.

use std::collections::VecDeque;

use zimra_protocol::limits::{MAX_COMMAND_BYTES, MAX_FRAME_BYTES};
use zimra_protocol::{GroupId, Priority, SatelliteId, codec};

use crate::Outgoing;
use crate::message::{self, GroupMessage, Incarnation, Message};

/// The size at which a frame accepts no further message.
const FULL_FRAME_BYTES: usize = 512 << 10;
// A frame that is almost full can gain a batch that is almost full before its last entry.
const _: () = assert!(
    FULL_FRAME_BYTES + crate::log::MAX_BATCH_BYTES as usize + MAX_COMMAND_BYTES < MAX_FRAME_BYTES
);

/// The same for less urgent frames, which are short so that other traffic can pass between them.
const FULL_BULK_FRAME_BYTES: usize = 48 << 10;

const INITIAL_FRAME_CAPACITY_BYTES: usize = 512;

struct Frame {
    to: SatelliteId,
    priority: Priority,
    buffer: Vec<u8>,
}

pub(crate) struct Outbox {
    incarnation: Incarnation,
    frames: VecDeque<Frame>,
}

impl Outbox {
    pub(crate) fn new(incarnation: Incarnation) -> Self {
        Self { incarnation, frames: VecDeque::new() }
    }

    pub(crate) fn get_incarnation(&self) -> Incarnation {
        self.incarnation
    }

    pub(crate) fn send_to_group(&mut self, to: SatelliteId, group: GroupId, message: GroupMessage) {
        self.send(to, &Message::Group(group, message));
    }

    pub(crate) fn send(&mut self, to: SatelliteId, message: &Message) {
        let priority = match message {
            Message::Group(_, GroupMessage::Stream(_) | GroupMessage::Standby(_)) => Priority::Bulk,
            _ => Priority::Control,
        };
        self.send_with_priority(to, message, priority);
    }

    pub(crate) fn send_with_priority(
        &mut self,
        to: SatelliteId,
        message: &Message,
        priority: Priority,
    ) {
        let full_bytes =
            if priority > Priority::Control { FULL_BULK_FRAME_BYTES } else { FULL_FRAME_BYTES };
        match self.frames.iter_mut().rfind(|frame| frame.to == to && frame.priority == priority) {
            Some(frame) if frame.buffer.len() < full_bytes => {
                codec::encode_into(message, &mut frame.buffer);
            }
            _ => {
                let mut buffer = Vec::with_capacity(INITIAL_FRAME_CAPACITY_BYTES);
                message::begin_frame(self.incarnation, &mut buffer);
                codec::encode_into(message, &mut buffer);
                self.frames.push_back(Frame { to, priority, buffer });
            }
        }
    }

    pub(crate) fn has_frame_for(&self, to: SatelliteId) -> bool {
        self.frames.iter().any(|frame| frame.to == to)
    }

    pub(crate) fn pop_frame(&mut self) -> Option<Outgoing> {
        let Frame { to, priority, buffer } = self.frames.pop_front()?;
        Some(Outgoing { to, priority, frame: buffer.into() })
    }
}
