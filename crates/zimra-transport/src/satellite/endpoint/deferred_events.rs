//! Lets a terminal's events share the packet of its next reply.
//!
//! A packet costs each side more than the request or event in it. Events wait only while their
//! connection has an unanswered request, so those of an idle terminal leave at once.

use std::time::Duration;

use zimra_protocol::MonotonicTime;

use super::Endpoint;
use crate::satellite::ConnectionId;

/// Most requests are answered within this time.
const MAX_EVENT_DELAY: Duration = Duration::from_millis(25);
/// More output than this is about a packet of its own.
const MAX_DEFERRED_BYTES: usize = 1400;

impl Endpoint {
    /// Returns whether the output of `id`, whose last frame has events, waits for a reply.
    pub(super) fn defer_events(&mut self, id: ConnectionId) -> bool {
        let Some(connection) = self.connections.get_mut(&id) else { return false };
        let may_wait = connection.unanswered_request_count > 0
            && !connection.is_queued_for_write
            && !connection.is_write_blocked
            && connection.count_unsent_bytes() <= MAX_DEFERRED_BYTES;
        if may_wait && connection.deferred_until.is_none() {
            let deadline = crate::read_monotonic_clock() + MAX_EVENT_DELAY;
            connection.deferred_until = Some(deadline);
            self.deferrals.push_back((deadline, id));
        }
        may_wait
    }

    /// Queues the events that are due for writing, and forgets the oldest that have been written.
    pub(super) fn release_deferred_events(&mut self) {
        while let Some(&(deadline, id)) = self.deferrals.front() {
            if let Some(connection) = self.connections.get_mut(&id)
                && connection.deferred_until == Some(deadline)
            {
                if deadline > self.now.monotonic {
                    return;
                }
                connection.queue_for_write(id, &mut self.writable);
            }
            self.deferrals.pop_front();
        }
    }

    pub(super) fn get_deferral_timeout(&self) -> Option<MonotonicTime> {
        self.deferrals.front().map(|&(deadline, _)| deadline)
    }
}
