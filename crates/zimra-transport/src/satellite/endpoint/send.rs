//! The second half of a turn: queueing frames, and writing each connection's output at once.

use std::io::{self, ErrorKind};

use bytes::Bytes;
use serde::Serialize;
use zimra_protocol::api::{Response, ServerFrame};
use zimra_protocol::limits::MAX_FRAME_BYTES;
use zimra_protocol::{Priority, WorkerAddress};

use super::Endpoint;
use crate::frame::{append_frame, check_length};
use crate::satellite::connection::Connection;
use crate::satellite::peer::PeerState;
use crate::satellite::{ConnectionId, PeerFrame};
use crate::{TransportError, read_clocks};

/// A client with more unsent output than this is disconnected.
const MAX_CLIENT_OUTPUT_BYTES: usize = 4 * MAX_FRAME_BYTES;
/// Once all clients with full sockets or windows have this much unsent output together, each is disconnected
/// at its next frame.
const MAX_BLOCKED_BYTES: usize = 256 * 1024 * 1024;
/// The output for one peer in one turn. Beyond it, frames stay where urgent ones can pass them.
const PEER_WRITE_BYTES: usize = 224 * 1024;

/// Once a turn has this much output for clients, each client's is written as soon as the next
/// client's begins, while it is still in the processor's cache.
const EARLY_WRITE_THRESHOLD_BYTES: usize = 128 * 1024;
/// Less waits for the flush, because the replies to writes and events of many clients alternate.
const MIN_EARLY_WRITE_BYTES: usize = 2 * 1024;

/// The output for clients since the last flush.
#[derive(Default)]
pub(super) struct ClientOutput {
    size_bytes: usize,
    last_client: Option<ConnectionId>,
}

impl Endpoint {
    /// Like [`Self::send_to_client`], but events may wait for the next reply. It removes a receipt,
    /// which reveals a cell, unless the terminal has the admin credential. It also adapts a response
    /// to the terminal's release.
    pub fn send_to_terminal(&mut self, id: ConnectionId, frame: &mut ServerFrame) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        if let ServerFrame::Response { result, .. } = frame {
            connection.unanswered_request_count =
                connection.unanswered_request_count.saturating_sub(1);
            if let Ok(Response::Post(_, receipt) | Response::Message(_, receipt)) = result
                && !connection.is_admin
            {
                *receipt = None;
            }
            if let Ok(response) = result {
                response.adapt_to_release(connection.stream.tls.release, || read_clocks().wall);
            }
        }
        let now = self.now.monotonic;
        self.append_client_frame(id, |it| {
            it.scheduler.send_frame(frame, now, &mut it.stream.output)
        });
        // An application waits for the first frame of a stream.
        if !(matches!(frame, ServerFrame::Events { account_id: None, .. }) && self.defer_events(id))
        {
            self.queue_for_write(id);
        }
    }

    /// Encodes `frame` into the output of an operator, unless its connection has closed.
    pub fn send_to_client(&mut self, id: ConnectionId, frame: &impl Serialize) {
        self.append_client_frame(id, |it| {
            append_frame(&mut it.stream.output, frame, MAX_FRAME_BYTES)
        });
        self.queue_for_write(id);
    }

    fn queue_for_write(&mut self, id: ConnectionId) {
        if let Some(connection) = self.connections.get_mut(&id) {
            connection.queue_for_write(id, &mut self.writable);
        }
    }

    fn append_client_frame(
        &mut self,
        id: ConnectionId,
        append: impl FnOnce(&mut Connection) -> Result<(), TransportError>,
    ) {
        if let Some(previous) = self.client_output.last_client.replace(id)
            && previous != id
            && self.client_output.size_bytes >= EARLY_WRITE_THRESHOLD_BYTES
        {
            self.write_early(previous, id);
        }
        let Some(connection) = self.connections.get_mut(&id) else { return };
        let previous_bytes = connection.stream.count_unsent_bytes();
        if let Err(error) = append(connection) {
            tracing::error!(%error, "cannot send a reply");
            return self.close_connection(id, &error);
        }
        self.client_output.size_bytes += connection.stream.count_unsent_bytes() - previous_bytes;
        if connection.count_unsent_bytes() > MAX_CLIENT_OUTPUT_BYTES {
            self.close_connection(id, &TransportError::QueueFull);
        } else if connection.is_write_blocked {
            let blocked_bytes = connection.count_blocked_bytes();
            self.set_blocked_bytes(id, blocked_bytes);
        }
    }

    /// Sends `frame` to a worker of another satellite, and connects if necessary. The frame may be
    /// lost or pass an earlier one, but it is never duplicated or changed.
    pub fn send_to_peer(&mut self, to: WorkerAddress, priority: Priority, frame: Bytes) {
        let peer = to.satellite;
        if let Err(error) = check_length(frame.len(), MAX_FRAME_BYTES) {
            tracing::error!(%peer, %error, "cannot send a frame");
        } else if self.network.is_peer(peer) {
            self.new_frames.push_part(to, priority, frame);
        }
    }

    /// Makes the frames for peers carry `backup_number`, from the next flush on.
    pub fn set_backup_number(&mut self, backup_number: Option<u64>) {
        self.new_frames.backup_number = backup_number;
    }

    /// Writes the output of this turn.
    pub fn flush_output(&mut self) {
        // A frame's delay starts now, or the time spent on the turn would count towards it.
        self.now = read_clocks();
        self.apply_slots();
        let mut new_frames = std::mem::take(&mut self.new_frames);
        new_frames.drain_frames(|frame| {
            if let Some(frame) = self.delay_queue.route_frame(self.now, frame) {
                self.metrics.sent_frame_counts[frame.priority as usize] += 1;
                self.queue_frame(frame);
            }
        });
        self.new_frames = new_frames;
        self.release_deferred_events();
        for _ in 0..self.writable.len() {
            let Some(id) = self.writable.pop_front() else { break };
            if let Err(error) = self.write_connection(id) {
                self.close_connection(id, &error.into());
            }
        }
        self.client_output = ClientOutput::default();
    }

    /// Writes the output of client `id`, and passes its buffer on to client `next_id`.
    fn write_early(&mut self, id: ConnectionId, next_id: ConnectionId) {
        let [Some(connection), Some(next)] = self.connections.get_disjoint_mut([&id, &next_id])
        else {
            return;
        };
        // The connection stays queued for the flush, which meets any error again and handles it.
        let sent_bytes = &mut self.metrics.client_traffic.sent_bytes;
        if connection.stream.count_unsent_bytes() >= MIN_EARLY_WRITE_BYTES
            && !connection.is_write_blocked
            && connection.stream.flush_output(&mut self.buffers, sent_bytes).is_ok()
            && next.stream.output.is_empty()
        {
            std::mem::swap(&mut connection.stream.output, &mut next.stream.output);
        }
    }

    fn queue_frame(&mut self, frame: PeerFrame) {
        let satellite = frame.peer;
        if self.peers.entry(satellite).or_default().queues.push_frame(frame).is_err() {
            self.metrics.dropped_frame_count += 1;
        }
        self.prepare_connection(satellite);
    }

    fn write_connection(&mut self, id: ConnectionId) -> io::Result<()> {
        let Some(connection) = self.connections.get_mut(&id) else { return Ok(()) };
        connection.is_queued_for_write = false;
        let peer = connection.get_peer().and_then(|satellite| self.peers.get_mut(&satellite));
        let mut has_more = false;
        if let Some(peer) = peer.filter(|peer| peer.state == PeerState::Connected(id)) {
            peer.queues.pop_fragments(&mut connection.stream.output, PEER_WRITE_BYTES);
            has_more = !peer.queues.is_empty();
        }
        let sent_bytes = &mut self.metrics.get_traffic(connection).sent_bytes;
        match connection.stream.flush_output(&mut self.buffers, sent_bytes) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                connection.is_write_blocked = true
            }
            result => result?,
        }
        connection.stream.release_output();
        if has_more {
            connection.queue_for_write(id, &mut self.writable);
        } else if connection.get_peer().is_none() {
            let blocked_bytes = connection.count_blocked_bytes();
            self.set_blocked_bytes(id, blocked_bytes);
        }
        Ok(())
    }

    /// Records the output that a client's socket or window did not take, and enforces `MAX_BLOCKED_BYTES`.
    pub(super) fn set_blocked_bytes(&mut self, id: ConnectionId, unsent_bytes: usize) {
        self.blocked_bytes -= self.blocked_bytes_by_client.remove(&id).unwrap_or(0);
        if self.blocked_bytes + unsent_bytes > MAX_BLOCKED_BYTES {
            self.close_connection(id, &TransportError::QueueFull);
        } else if unsent_bytes > 0 {
            self.blocked_bytes += unsent_bytes;
            self.blocked_bytes_by_client.insert(id, unsent_bytes);
        }
    }
}
