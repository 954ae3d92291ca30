//! [`Peer`]: the queued frames for one other satellite, and which connection carries them.
//!
//! Either side may connect. Each sends on the newest connection that it has seen established and
//! reads from all, so a restarted peer replaces its stale connection at once. An unused connection
//! closes when it has been idle.

use std::mem;
use std::time::Duration;

use zimra_protocol::MonotonicTime;

use super::ConnectionId;
use super::fragment::SendQueues;

const MIN_BACKOFF: Duration = Duration::from_millis(5);
/// A returning peer that does not connect by itself is reached within this time.
const MAX_BACKOFF: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum PeerState {
    #[default]
    Disconnected,
    /// Waiting for a timer after a failure.
    Backoff,
    Connecting(ConnectionId),
    Connected(ConnectionId),
}

#[derive(Default)]
pub(super) struct Peer {
    pub(super) queues: SendQueues,
    pub(super) state: PeerState,
    /// The digest of the slot table that the peer last reported.
    pub(super) slot_digest: u64,
    backoff: Duration,
}

impl Peer {
    pub(super) fn is_using(&self, connection: ConnectionId) -> bool {
        matches!(self.state, PeerState::Connecting(id) | PeerState::Connected(id) if id == connection)
    }

    pub(super) fn handle_connected(&mut self, connection: ConnectionId) {
        self.state = PeerState::Connected(connection);
        self.backoff = Duration::ZERO;
        self.queues.rewind_frames();
    }

    /// Starts a backoff and returns its end. Queued frames survive the first few failures; after
    /// that they are stale, and are added to `dropped_frame_count`.
    pub(super) fn handle_failure(
        &mut self,
        now: MonotonicTime,
        dropped_frame_count: &mut u64,
    ) -> MonotonicTime {
        self.state = PeerState::Backoff;
        self.backoff = (2 * self.backoff).clamp(MIN_BACKOFF, MAX_BACKOFF);
        if self.backoff == MAX_BACKOFF {
            *dropped_frame_count += mem::take(&mut self.queues).count_frames() as u64;
        }
        now + self.backoff
    }
}
