//! Opening connections, their timeouts, and closing them.
//!
//! An idle connection between satellites closes without losing a frame: one side announces that it
//! has finished sending and keeps reading, and the other closes when it reads that.

use std::time::Duration;

use zimra_protocol::SatelliteId;

use super::{Endpoint, Event};
use crate::frame::append_frame;
use crate::handshake::{Greeting, HANDSHAKE_TIMEOUT, Hello, MAX_HELLO_BYTES, Origin};
use crate::satellite::connection::{Connection, State};
use crate::satellite::peer::PeerState;
use crate::satellite::poller::{Poller, encode_token};
use crate::satellite::stream::Stream;
use crate::satellite::waiter::MAX_EVENTS_PER_POLL;
use crate::satellite::{AcceptedSocket, ConnectionId, Network};
use crate::{TransportError, read_clocks};

const IDLE_INTERVAL: Duration = Duration::from_secs(30);
/// A connection to a peer is finished at the end of this many intervals since its last use.
const MAX_IDLE_INTERVAL_COUNT: u8 = 3;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Timer {
    Connection(ConnectionId),
    Backoff(SatelliteId),
    Gossip,
}

impl Endpoint {
    /// Serves a socket that the listener accepted for this endpoint's service.
    pub fn adopt_socket(&mut self, AcceptedSocket { stream, remote_address }: AcceptedSocket) {
        self.add_connection(*stream, State::Accepting(remote_address));
    }

    /// Registers new sockets with `poller`, or all if it has changed. A call takes a bounded time.
    pub(in crate::satellite) fn register_sockets(&mut self, poller: &Poller) {
        if self.poller.as_ref() != Some(poller) {
            self.poller = Some(poller.clone());
            self.unregistered = self.connections.keys().copied().collect();
        }
        for _ in 0..MAX_EVENTS_PER_POLL {
            let Some(id) = self.unregistered.pop() else { break };
            let Some(connection) = self.connections.get_mut(&id) else { continue };
            let (socket, token) = (&connection.stream.socket, encode_token(self.id, id));
            if let Err(error) = connection.registration.move_socket(socket, token, poller) {
                tracing::warn!(%error, "cannot serve a connection");
                self.close_connection(id, &error.into());
            }
        }
    }

    /// Connects to `satellite` ahead of need, or keeps its connection from closing as idle.
    pub fn prepare_connection(&mut self, satellite: SatelliteId) {
        if !self.network.is_peer(satellite) {
            return;
        }
        let peer = self.peers.entry(satellite).or_default();
        match peer.state {
            PeerState::Connected(id) => {
                let Some(connection) = self.connections.get_mut(&id) else { return };
                connection.idle_interval_count = 0;
                connection.queue_for_write(id, &mut self.writable);
            }
            PeerState::Disconnected => match self.connect_peer(satellite) {
                Ok(id) => {
                    self.peers.entry(satellite).or_default().state = PeerState::Connecting(id)
                }
                Err(error) => {
                    tracing::debug!(peer = %satellite, %error, "cannot connect");
                    self.start_backoff(satellite);
                }
            },
            PeerState::Backoff | PeerState::Connecting(_) => {}
        }
    }

    fn connect_peer(&mut self, satellite: SatelliteId) -> Result<ConnectionId, TransportError> {
        let socket = self.network.connect_socket(satellite)?;
        let mut stream = Stream::connect(socket, &self.network.tls, self.service)?;
        let Network { satellite: id, slots, settings, .. } = &*self.network;
        let origin = Origin::Satellite {
            id: *id,
            greeting: slots.build_greeting(),
            acceptor_slot: slots.get_table().get_slot(satellite),
            setting_hashes: settings.list_hashes(),
        };
        let hello = Hello { satellite, service: self.service, origin };
        append_frame(&mut stream.output, &hello, MAX_HELLO_BYTES)?;
        Ok(self.add_connection(stream, State::Connecting(satellite)))
    }

    fn add_connection(&mut self, stream: Stream, state: State) -> ConnectionId {
        self.metrics.opened_connection_count += 1;
        let id = ConnectionId(self.metrics.opened_connection_count);
        let mut connection = Box::new(Connection::new(stream, state));
        self.unregistered.push(id);
        connection.queue_for_write(id, &mut self.writable);
        self.now = read_clocks();
        self.connections.insert(id, connection);
        self.set_timeout(id, Some(HANDSHAKE_TIMEOUT));
        id
    }

    pub(super) fn handle_peer_connected(
        &mut self,
        id: ConnectionId,
        satellite: SatelliteId,
        greeting: Greeting,
    ) {
        if let Some(connection) = self.connections.get_mut(&id) {
            connection.peer_identity = greeting.identity;
        }
        self.record_slot_digest(satellite, greeting.slot_digest);
        self.peers.entry(satellite).or_default().handle_connected(id);
        self.set_timeout(id, Some(IDLE_INTERVAL));
        self.prepare_connection(satellite);
    }

    /// Replaces the timer of a connection.
    pub(super) fn set_timeout(&mut self, id: ConnectionId, timeout: Option<Duration>) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        if let Some(deadline) = connection.deadline {
            self.timers.remove(&(deadline, Timer::Connection(id)));
        }
        connection.deadline = timeout.map(|timeout| self.now.monotonic + timeout);
        self.timers.extend(connection.deadline.map(|deadline| (deadline, Timer::Connection(id))));
        let deadline = connection.deadline;
        self.limit_timeout(deadline);
    }

    pub(super) fn handle_timers(&mut self) {
        while let Some(&(deadline, timer)) = self.timers.first()
            && deadline <= self.now.monotonic
        {
            self.timers.pop_first();
            match timer {
                Timer::Connection(id) => self.handle_connection_timeout(id),
                Timer::Backoff(satellite) => self.end_backoff(satellite),
                Timer::Gossip => self.request_slot_tables(),
            }
        }
    }

    fn handle_connection_timeout(&mut self, id: ConnectionId) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        match connection.state {
            State::Peer(satellite, _)
                if connection.idle_interval_count < MAX_IDLE_INTERVAL_COUNT =>
            {
                connection.idle_interval_count += 1;
                if connection.idle_interval_count == MAX_IDLE_INTERVAL_COUNT {
                    connection.stream.finish_output();
                    connection.queue_for_write(id, &mut self.writable);
                    self.detach_peer(id, satellite);
                }
                self.set_timeout(id, Some(IDLE_INTERVAL));
            }
            // Its input is waiting for this endpoint, and another attempt would only add to that queue.
            State::Accepting(_) | State::Connecting(_) if connection.is_queued_for_read => {
                self.set_timeout(id, Some(HANDSHAKE_TIMEOUT));
            }
            // So would one to a peer whose kernel has accepted this connection.
            State::Connecting(_)
                if connection.idle_interval_count < MAX_IDLE_INTERVAL_COUNT
                    && connection.stream.socket.peer_addr().is_ok() =>
            {
                connection.idle_interval_count += 1;
                self.set_timeout(id, Some(HANDSHAKE_TIMEOUT));
            }
            State::Accepting(_) | State::Connecting(_) => {
                self.close_connection(id, &TransportError::HandshakeTimeout);
            }
            State::Peer(..) | State::Terminal(_) | State::Admin => {
                self.close_connection(id, &TransportError::Closed);
            }
        }
    }

    /// The queues for reading and writing skip the id of a connection that has been removed.
    fn remove_connection(&mut self, id: ConnectionId) -> Option<Box<Connection>> {
        let connection = self.connections.remove(&id)?;
        if let Some(deadline) = connection.deadline {
            self.timers.remove(&(deadline, Timer::Connection(id)));
        }
        self.set_blocked_bytes(id, 0);
        Some(connection)
    }

    pub(super) fn close_connection(&mut self, id: ConnectionId, cause: &TransportError) {
        let Some(mut connection) = self.remove_connection(id) else { return };
        // The remote end learns of a refusal or a TLS alert only if the socket takes it now.
        let traffic = self.metrics.get_traffic(&connection);
        let _ = connection.stream.flush_output(&mut self.buffers, &mut traffic.sent_bytes);
        log_closure(&connection, cause);
        self.metrics.slow_client_count += u64::from(matches!(cause, TransportError::QueueFull));
        match connection.state {
            State::Accepting(_) => self.metrics.failed_handshake_count += 1,
            State::Connecting(satellite) | State::Peer(satellite, _) => {
                self.detach_peer(id, satellite)
            }
            State::Terminal(_) => self.events.push(Event::TerminalClosed { connection: id }),
            State::Admin => {}
        }
    }

    /// Stops sending to `satellite` over the connection `id`.
    fn detach_peer(&mut self, id: ConnectionId, satellite: SatelliteId) {
        if self.peers.get(&satellite).is_some_and(|peer| peer.is_using(id)) {
            self.start_backoff(satellite);
        }
    }

    fn start_backoff(&mut self, satellite: SatelliteId) {
        let peer = self.peers.entry(satellite).or_default();
        let end = peer.handle_failure(self.now.monotonic, &mut self.metrics.dropped_frame_count);
        self.timers.insert((end, Timer::Backoff(satellite)));
        self.limit_timeout(Some(end));
    }

    fn end_backoff(&mut self, satellite: SatelliteId) {
        let peer = self.peers.entry(satellite).or_default();
        if peer.state == PeerState::Backoff {
            peer.state = PeerState::Disconnected;
            if !peer.queues.is_empty() {
                self.prepare_connection(satellite);
            }
        }
    }
}

/// Warns only about a peer's failure that an operator must fix. Anybody can open a connection, so a
/// warning for each failed client would let them fill the log.
fn log_closure(connection: &Connection, cause: &TransportError) {
    use TransportError::{Closed, HandshakeTimeout, Io};
    match (connection.get_peer(), cause) {
        (peer @ None, _) | (peer, Closed | HandshakeTimeout | Io(_)) => {
            tracing::debug!(peer = peer.map(|peer| peer.0), %cause, "closed a connection");
        }
        (Some(peer), _) => tracing::warn!(%peer, %cause, "the connection to a satellite failed"),
    }
}
