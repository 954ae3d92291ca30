//! Moving a terminal's connection to the endpoint of another thread.

use std::mem;

use super::Endpoint;
use crate::satellite::ConnectionId;
use crate::satellite::connection::{Connection, State};

/// A terminal's connection between two endpoints, with its unread input and unsent output.
pub struct DetachedTerminal {
    id: ConnectionId,
    connection: Box<Connection>,
}

impl Endpoint {
    /// Returns whether this endpoint serves the connection `id`.
    pub fn has_connection(&self, id: ConnectionId) -> bool {
        self.connections.contains_key(&id)
    }

    /// Stops serving the connection `id` without closing it. Returns `None` if it is not an open
    /// connection of a terminal.
    pub fn detach_terminal(&mut self, id: ConnectionId) -> Option<DetachedTerminal> {
        let connection = self.connections.get(&id)?;
        let State::Terminal(_) = connection.state else { return None };
        self.poller.deregister_socket(&connection.stream.socket).ok()?;
        Some(DetachedTerminal { id, connection: self.remove_connection(id)? })
    }

    /// Serves `terminal` under the id that it had. All connections of this endpoint must come from
    /// one other endpoint, so that their ids differ.
    pub fn attach_terminal(&mut self, terminal: DetachedTerminal) {
        let DetachedTerminal { id, mut connection } = terminal;
        let result = self.poller.register_socket(&connection.stream.socket, id);
        if mem::take(&mut connection.is_queued_for_read) {
            let input_arrived_by = connection.input_arrived_by;
            self.readable.push_connection(id, &mut connection, input_arrived_by);
        }
        (connection.is_queued_for_write, connection.is_write_blocked) = (false, false);
        connection.queue_for_write(id, &mut self.writable);
        let timeout = connection.deadline.map(|deadline| deadline - self.now.monotonic);
        self.connections.insert(id, connection);
        self.set_timeout(id, timeout);
        if let Err(error) = result {
            self.close_connection(id, &error.into());
        }
    }
}
