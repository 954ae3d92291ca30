//! The output that tasks produce during one turn. Messages to the same worker share a frame.
//!
//! A frame costs a system call on each side and a wake-up, whatever its size. A message that no user
//! waits for can be deferred, and then travels with the next frame to its satellite.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use zimra_protocol::admin::AdminResponse;
use zimra_protocol::api::ServerFrame;
use zimra_protocol::{Error, MonotonicTime, Priority, SatelliteId, WorkerAddress, codec};

use crate::io::{ConnectionId, Outputs};
use crate::rpc::wire::PeerMessage;

/// A frame takes no further message beyond this size.
const FRAME_TARGET_BYTES: usize = 64 * 1024;
/// Deferred messages start a turn at this age, and travel alone in any turn in its last fifth.
pub(crate) const MAX_DEFERRAL: Duration = Duration::from_millis(550);

/// The deferred messages for one satellite.
struct Deferred {
    since: MonotonicTime,
    /// Each with the index of its worker.
    frames: SmallVec<[(u8, Vec<u8>); 1]>,
}

#[derive(Default)]
pub(crate) struct Outgoing {
    /// Ordered by priority, so that a lease transfer precedes the calls that follow it.
    open_frames: BTreeMap<(Priority, WorkerAddress), Vec<u8>>,
    full_frames: Vec<((Priority, WorkerAddress), Vec<u8>)>,
    deferred: FxHashMap<SatelliteId, Deferred>,
    /// Oldest first. Those that no longer match `deferred` are removed when they reach the front.
    deferral_order: VecDeque<(MonotonicTime, SatelliteId)>,
    /// The total of the messages for peers that were neither deferred nor of bulk priority.
    pub(crate) sent_bytes: u64,
    pub(crate) client_frames: Vec<(ConnectionId, ServerFrame)>,
    pub(crate) admin_replies: Vec<(u64, Result<AdminResponse, Error>)>,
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
        let initial_bytes = frame.len();
        codec::encode_into(message, frame);
        if priority < Priority::Bulk {
            self.sent_bytes += (frame.len() - initial_bytes) as u64;
        }
        // Full frames leave first, but a burst is timed from its pong and must follow that.
        if frame.len() >= FRAME_TARGET_BYTES && !matches!(message, PeerMessage::LinkBurst(..)) {
            self.full_frames.extend(self.open_frames.remove_entry(&key));
        }
    }

    pub(crate) fn defer_message(
        &mut self,
        now: MonotonicTime,
        to: WorkerAddress,
        message: &PeerMessage,
    ) {
        let Deferred { frames, .. } = self.deferred.entry(to.satellite).or_insert_with(|| {
            self.deferral_order.push_back((now, to.satellite));
            Deferred { since: now, frames: SmallVec::new() }
        });
        let index = frames.iter().position(|(worker, _)| *worker == to.worker);
        let index = index.unwrap_or_else(|| {
            frames.push((to.worker, Vec::with_capacity(64)));
            frames.len() - 1
        });
        codec::encode_into(message, &mut frames[index].1);
    }

    /// Returns when deferred messages must be flushed.
    pub(crate) fn get_deadline(&self) -> Option<MonotonicTime> {
        self.deferral_order.front().map(|&(since, _)| since + MAX_DEFERRAL)
    }

    pub(crate) fn flush(&mut self, now: MonotonicTime, outputs: &mut impl Outputs) {
        self.flush_peer_frames(now, |to, priority, frame| {
            outputs.send_to_peer(to, priority, frame.into());
        });
        for (connection, frame) in self.client_frames.drain(..) {
            outputs.send_to_client(connection, frame);
        }
        for (id, result) in self.admin_replies.drain(..) {
            outputs.reply_to_admin(id, result);
        }
    }

    fn flush_peer_frames(
        &mut self,
        now: MonotonicTime,
        mut send_frame: impl FnMut(WorkerAddress, Priority, Vec<u8>),
    ) {
        let open_frames = std::iter::from_fn(|| self.open_frames.pop_first());
        for ((priority, to), mut frame) in self.full_frames.drain(..).chain(open_frames) {
            let deferred = self.deferred.remove(&to.satellite);
            for (worker, messages) in deferred.into_iter().flat_map(|deferred| deferred.frames) {
                if worker == to.worker
                    && priority < Priority::Bulk
                    && frame.len() < FRAME_TARGET_BYTES
                {
                    frame.extend(messages);
                } else {
                    send_frame(WorkerAddress { worker, ..to }, Priority::Interactive, messages);
                }
            }
            send_frame(to, priority, frame);
        }
        while let Some(&(since, satellite)) = self.deferral_order.front() {
            if let Entry::Occupied(entry) = self.deferred.entry(satellite)
                && entry.get().since == since
            {
                if now < since + MAX_DEFERRAL * 4 / 5 {
                    break;
                }
                for (worker, frame) in entry.remove().frames {
                    send_frame(WorkerAddress { satellite, worker }, Priority::Interactive, frame);
                }
            }
            self.deferral_order.pop_front();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MESSAGE: PeerMessage = PeerMessage::Replication(&[1, 2, 3]);
    const MESSAGE_BYTES: usize = 5;

    fn create_address(satellite: u16, worker: u8) -> WorkerAddress {
        WorkerAddress { satellite: SatelliteId(satellite), worker }
    }

    /// Returns the destination and the message count of each frame.
    fn flush_frames(outgoing: &mut Outgoing, now: MonotonicTime) -> Vec<(WorkerAddress, usize)> {
        let mut frames = Vec::new();
        outgoing
            .flush_peer_frames(now, |to, _, frame| frames.push((to, frame.len() / MESSAGE_BYTES)));
        frames
    }

    #[test]
    fn deferred_messages_leave_with_the_next_frame_to_their_satellite_or_at_the_deadline() {
        let (mut outgoing, now) = (Outgoing::default(), MonotonicTime(0));
        let [first, sibling, other] =
            [(1, 0), (1, 1), (2, 0)].map(|(id, worker)| create_address(id, worker));
        for to in [first, first, sibling, other] {
            outgoing.defer_message(now, to, &MESSAGE);
        }
        assert_eq!(flush_frames(&mut outgoing, now), []);

        outgoing.push_message(first, Priority::Control, &MESSAGE);
        assert_eq!(flush_frames(&mut outgoing, now), [(sibling, 1), (first, 3)]);

        let deadline = outgoing.get_deadline().unwrap();
        assert_eq!(flush_frames(&mut outgoing, deadline), [(other, 1)]);
        assert_eq!(outgoing.get_deadline(), None);
    }

    #[test]
    fn large_link_burst_leaves_after_a_control_frame() {
        let (mut outgoing, to) = (Outgoing::default(), create_address(1, 0));
        outgoing.push_message(to, Priority::Control, &MESSAGE);
        let large_message = PeerMessage::LinkBurst(MonotonicTime(0), &[0; FRAME_TARGET_BYTES]);
        outgoing.push_message(to, Priority::Bulk, &large_message);
        let mut priorities = Vec::new();
        outgoing.flush_peer_frames(MonotonicTime(0), |_, priority, _| priorities.push(priority));
        assert_eq!(priorities, [Priority::Control, Priority::Bulk]);
    }

    #[test]
    fn deferred_message_does_not_take_the_priority_of_a_bulk_frame() {
        let (mut outgoing, now, to) = (Outgoing::default(), MonotonicTime(0), create_address(1, 0));
        outgoing.defer_message(now, to, &MESSAGE);
        outgoing.push_message(to, Priority::Bulk, &MESSAGE);
        let mut priorities = Vec::new();
        outgoing.flush_peer_frames(now, |_, priority, _| priorities.push(priority));
        assert_eq!(priorities, [Priority::Interactive, Priority::Bulk]);
    }
}
