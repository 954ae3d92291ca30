//! The output that tasks produce during one turn. Messages to the same worker share a frame.

use std::collections::BTreeMap;

use zimra_protocol::api::ServerFrame;
use zimra_protocol::{Error, Priority, WorkerAddress, codec};

use crate::io::{ConnectionId, Outputs};
use crate::wire::PeerMessage;

/// A frame takes no further message beyond this size.
const FRAME_TARGET_BYTES: usize = 64 * 1024;

#[derive(Default)]
pub(crate) struct Outgoing {
    /// Ordered by priority, so that a lease transfer precedes the calls that follow it.
    open_frames: BTreeMap<(Priority, WorkerAddress), Vec<u8>>,
    full_frames: Vec<((Priority, WorkerAddress), Vec<u8>)>,
    pub(crate) client_frames: Vec<(ConnectionId, ServerFrame)>,
    pub(crate) admin_replies: Vec<(u64, Result<(), Error>)>,
}

impl Outgoing {
    pub(crate) fn push_message(
        &mut self,
        to: WorkerAddress,
        priority: Priority,
        message: &PeerMessage,
    ) {
        let key = (priority, to);
        let frame = self.open_frames.entry(key).or_insert_with(|| Vec::with_capacity(512));
        codec::encode_into(message, frame);
        if frame.len() >= FRAME_TARGET_BYTES {
            self.full_frames.extend(self.open_frames.remove_entry(&key));
        }
    }

    pub(crate) fn flush(&mut self, outputs: &mut impl Outputs) {
        let open_frames = std::iter::from_fn(|| self.open_frames.pop_first());
        for ((priority, to), frame) in self.full_frames.drain(..).chain(open_frames) {
            outputs.send_to_peer(to, priority, frame.into());
        }
        for (connection, frame) in self.client_frames.drain(..) {
            outputs.send_to_client(connection, &frame);
        }
        for (id, result) in self.admin_replies.drain(..) {
            outputs.reply_to_admin(id, result);
        }
    }
}
