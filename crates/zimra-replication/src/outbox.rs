//! Coalesces the messages of all groups into one frame per destination and priority.

use std::collections::VecDeque;

use zimra_protocol::{GroupId, SatelliteId, codec};

use crate::Outgoing;
use crate::message::{self, GroupMessage, Incarnation, Message};

/// The size at which a frame accepts no further message.
const FULL_FRAME_BYTES: usize = 512 << 10;

/// The same for bulk frames, which are short so that other traffic can pass between them.
const FULL_BULK_FRAME_BYTES: usize = 48 << 10;

const INITIAL_FRAME_CAPACITY_BYTES: usize = 512;

struct Frame {
    to: SatelliteId,
    is_bulk: bool,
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
        let is_bulk = matches!(message, Message::Group(_, GroupMessage::Stream(_)));
        self.send_with_priority(to, message, is_bulk);
    }

    pub(crate) fn send_with_priority(&mut self, to: SatelliteId, message: &Message, is_bulk: bool) {
        let full_bytes = if is_bulk { FULL_BULK_FRAME_BYTES } else { FULL_FRAME_BYTES };
        match self.frames.iter_mut().rfind(|frame| frame.to == to && frame.is_bulk == is_bulk) {
            Some(frame) if frame.buffer.len() < full_bytes => {
                codec::encode_into(message, &mut frame.buffer);
            }
            _ => {
                let mut buffer = Vec::with_capacity(INITIAL_FRAME_CAPACITY_BYTES);
                message::begin_frame(self.incarnation, &mut buffer);
                codec::encode_into(message, &mut buffer);
                self.frames.push_back(Frame { to, is_bulk, buffer });
            }
        }
    }

    pub(crate) fn has_frame_for(&self, to: SatelliteId) -> bool {
        self.frames.iter().any(|frame| frame.to == to)
    }

    pub(crate) fn pop_frame(&mut self) -> Option<Outgoing> {
        let Frame { to, is_bulk, buffer } = self.frames.pop_front()?;
        Some(Outgoing { to, is_bulk, frame: buffer.into() })
    }
}
