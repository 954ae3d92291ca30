//! The first half of a turn: reading within a budget.
//!
//! Peers and clients have separate budgets, so a turn is short and no amount of client input keeps
//! a heartbeat unread. Within each, connections take turns. Unread input stays in the kernel, where
//! TCP slows its sender. Each client frame reports how long it waited there, for admission control.
//! Handshakes have a third budget. Otherwise the requests of a reconnecting city would wait behind
//! them, where admission control cannot see the delay.

use std::time::Duration;
use std::{io, mem};

use zimra_protocol::prefetch::prefetch_value;
use zimra_protocol::{CellId, FairQueue, MonotonicTime};

use super::gossip::GOSSIP_WORKER;
use super::{Endpoint, Event};
use crate::satellite::bundle::{BACKUP_WORKER, split_frame};
use crate::satellite::connection::{Connection, Received, State};
use crate::satellite::{ConnectionId, PeerFrame};
use crate::{Service, TransportError, read_clocks, read_monotonic_clock};

struct ReadBudget {
    /// For all connections in one turn.
    turn_bytes: usize,
    /// For one connection in one turn.
    read_bytes: usize,
}

const PEER_BUDGET: ReadBudget = ReadBudget { turn_bytes: 2 * 1024 * 1024, read_bytes: 256 * 1024 };
const CLIENT_BUDGET: ReadBudget = ReadBudget { turn_bytes: 128 * 1024, read_bytes: 16 * 1024 };
const HANDSHAKE_BUDGET: ReadBudget =
    ReadBudget { turn_bytes: 16 * HANDSHAKE_READ_COST_BYTES, ..CLIENT_BUDGET };
/// What a read is charged beside its bytes, for its system call or its public-key operations.
const READ_COST_BYTES: usize = 256;
const HANDSHAKE_READ_COST_BYTES: usize = 4096;

const CLIENT_BUDGET_INTERVAL: Duration = Duration::from_millis(50);

/// Returns the client and handshake budgets of a turn whose backlog has `backlog_age`. A worker
/// that is starved or behind must read every request to refuse it in time. Clients never get more
/// bytes than peers.
fn count_client_budgets(backlog_age: Duration) -> usize {
    let earned_count = backlog_age.div_duration_f32(CLIENT_BUDGET_INTERVAL) as usize;
    earned_count.clamp(1, PEER_BUDGET.turn_bytes / CLIENT_BUDGET.turn_bytes)
}

/// Returns the size of the largest read by an endpoint of `service`.
pub(super) fn get_read_bytes(service: Service) -> usize {
    if service == Service::Peers { PEER_BUDGET.read_bytes } else { CLIENT_BUDGET.read_bytes }
}

/// Connections with unread input, by the cell of their terminal.
type ReadQueue = FairQueue<Option<CellId>, ConnectionId>;

#[derive(Default)]
pub(super) struct ReadQueues {
    peers: ReadQueue,
    handshakes: ReadQueue,
    clients: ReadQueue,
    /// The time of the last turn, if it left handshakes unread.
    handshake_backlog_time: Option<MonotonicTime>,
    /// When the newest client input that the last turn read had arrived, if that turn left some unread.
    /// So the backlog of one cell causes no long turns while others are read promptly.
    client_backlog_time: Option<MonotonicTime>,
}

impl ReadQueues {
    pub(super) fn push_connection(
        &mut self,
        id: ConnectionId,
        connection: &mut Connection,
        input_arrived_by: MonotonicTime,
    ) {
        if mem::replace(&mut connection.is_queued_for_read, true) {
            return;
        }
        connection.input_arrived_by = input_arrived_by;
        match connection.state {
            State::Connecting(_) | State::Peer(..) => self.peers.push(None, id),
            State::Terminal(cell) => self.clients.push(Some(cell), id),
            State::Accepting(_) => self.handshakes.push(None, id),
            State::Admin => self.clients.push(None, id),
        }
    }
}

impl Endpoint {
    /// Reads, and queues the resulting events.
    pub(in crate::satellite) fn receive_events(&mut self) {
        self.now = read_clocks();
        self.apply_slots();
        self.read_connections(|endpoint| &mut endpoint.readable.peers, PEER_BUDGET);
        let now = self.now.monotonic;
        let count_budgets =
            |time: Option<MonotonicTime>| count_client_budgets(now - time.unwrap_or(now));
        for _ in 0..count_budgets(self.readable.handshake_backlog_time) {
            self.read_connections(|endpoint| &mut endpoint.readable.handshakes, HANDSHAKE_BUDGET);
        }
        let newest_read_time = (0..count_budgets(self.readable.client_backlog_time))
            .filter_map(|_| self.read_connections(|it| &mut it.readable.clients, CLIENT_BUDGET))
            .max();
        let readable = &mut self.readable;
        readable.handshake_backlog_time = (!readable.handshakes.is_empty()).then_some(now);
        readable.client_backlog_time = newest_read_time.filter(|_| !readable.clients.is_empty());
        self.release_deferred_events();
        if self.timeout.is_some_and(|timeout| timeout <= self.now.monotonic) {
            while let Some(frame) = self.delay_queue.pop_frame(self.now) {
                self.deliver_frame(frame);
            }
            self.handle_timers();
            let first_timer = self.timers.first().map(|(deadline, _)| *deadline);
            self.timeout = first_timer.into_iter().chain(self.delay_queue.poll_timeout()).min();
        }
    }

    /// Returns whether no input or output is left over from the last turn.
    pub fn is_idle(&self) -> bool {
        self.readable.peers.is_empty()
            && self.readable.handshakes.is_empty()
            && self.readable.clients.is_empty()
            && self.writable.is_empty()
            && self.new_frames.is_empty()
            && self.events.is_empty()
            && self.unregistered.is_empty()
    }

    pub(in crate::satellite) fn serves_terminals(&self) -> bool {
        matches!(self.service, Service::Worker(_))
    }

    /// Returns when the first emulated frame of control priority arrives, if that is before `end`.
    pub fn find_control_arrival(&self, end: MonotonicTime) -> Option<MonotonicTime> {
        self.timeout.filter(|timeout| *timeout < end)?;
        self.delay_queue.find_control_arrival(end)
    }

    pub(in crate::satellite) fn poll_timeout(&self) -> Option<MonotonicTime> {
        match self.is_idle() {
            true => self.timeout.into_iter().chain(self.get_deferral_timeout()).min(),
            false => Some(self.now.monotonic),
        }
    }

    /// Starts loading the state of the connection `id` into the processor's cache.
    pub fn prefetch_connection(&self, id: ConnectionId) {
        self.connections.get(&id).map(|connection| prefetch_value(&**connection));
    }

    /// Queues the connection `id` for the read or write that `event` allows.
    pub(in crate::satellite) fn queue_ready_connection(
        &mut self,
        id: ConnectionId,
        event: &mio::event::Event,
        now: MonotonicTime,
    ) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        connection.is_hung_up |= event.is_read_closed() || event.is_error();
        if event.is_readable() || connection.is_hung_up {
            self.readable.push_connection(id, connection, now);
        }
        if event.is_writable() && mem::take(&mut connection.is_write_blocked) {
            connection.queue_for_write(id, &mut self.writable);
        }
    }

    /// Makes [`Self::poll_timeout`] return at most `deadline`.
    pub(super) fn limit_timeout(&mut self, deadline: Option<MonotonicTime>) {
        self.timeout = self.timeout.into_iter().chain(deadline).min();
    }

    /// Returns when the newest input that was read had arrived.
    fn read_connections(
        &mut self,
        get_queue: fn(&mut Self) -> &mut ReadQueue,
        budget: ReadBudget,
    ) -> Option<MonotonicTime> {
        let mut newest_read_time = None;
        let (limit_bytes, mut spent_bytes) =
            (budget.read_bytes.min(self.buffers.get_max_read_bytes()), 0);
        for _ in 0..get_queue(self).len() {
            if spent_bytes >= budget.turn_bytes {
                break;
            }
            let Some(id) = get_queue(self).pop() else { break };
            let arrived_by = self.connections.get(&id).map(|it| it.input_arrived_by);
            newest_read_time = newest_read_time.max(arrived_by);
            if let Err(error) = self.read_connection(id, limit_bytes, &mut spent_bytes) {
                self.close_connection(id, &error);
            }
        }
        newest_read_time
    }

    /// Reads at most `limit_bytes`, and queues the connection again if it may have more input.
    fn read_connection(
        &mut self,
        id: ConnectionId,
        limit_bytes: usize,
        spent_bytes: &mut usize,
    ) -> Result<(), TransportError> {
        let Some(connection) = self.connections.get_mut(&id) else { return Ok(()) };
        // A read that finds the connection closed is charged too, which paces a mass disconnect.
        *spent_bytes += match connection.state {
            State::Accepting(_) | State::Connecting(_) => HANDSHAKE_READ_COST_BYTES,
            _ => READ_COST_BYTES,
        };
        let byte_count = connection.stream.read_input(&mut self.buffers, limit_bytes)?;
        let queue_delay = self.now.monotonic - connection.input_arrived_by;
        *spent_bytes += byte_count;
        self.metrics.get_traffic(connection).received_bytes += byte_count as u64;
        connection.idle_interval_count = 0;
        // TLS or the hello may need an answer. Flushing nothing makes no system call.
        if !matches!(connection.state, State::Terminal(_)) {
            connection.queue_for_write(id, &mut self.writable);
        }
        let has_remote_finished = connection.stream.tls.has_remote_finished();

        let mut received = mem::take(&mut self.received);
        let output_state = (connection.stream.output.len(), connection.count_blocked_bytes());
        let result = connection.decode_input(&self.network, self.service, self.now, &mut received);
        // The scheduler has sent frames, or its memory has to be counted again.
        if output_state != (connection.stream.output.len(), connection.count_blocked_bytes()) {
            connection.queue_for_write(id, &mut self.writable);
        }
        connection.is_queued_for_read = false;
        connection.timed_input_bytes = connection.timed_input_bytes.saturating_sub(byte_count);
        if connection.timed_input_bytes > 0 && byte_count > 0 {
            self.readable.push_connection(id, connection, connection.input_arrived_by);
        } else if byte_count == limit_bytes || (connection.is_hung_up && byte_count > 0) {
            let unread_bytes = rustix::io::ioctl_fionread(&connection.stream.socket);
            connection.timed_input_bytes = unread_bytes.map_err(io::Error::from)? as usize;
            self.readable.push_connection(id, connection, self.now.monotonic);
        }
        received.drain(..).for_each(|item| self.handle_received(id, item, queue_delay));
        self.received = received;
        result?;
        if has_remote_finished { Err(TransportError::Closed) } else { Ok(()) }
    }

    fn handle_received(
        &mut self,
        connection: ConnectionId,
        received: Received,
        queue_delay: Duration,
    ) {
        match received {
            Received::TerminalFrame(frame) => {
                self.events.push(Event::TerminalFrame { connection, frame, queue_delay });
            }
            Received::AdminFrame(frame) => {
                self.events.push(Event::AdminFrame { connection, frame });
            }
            Received::PeerFrame(frame) => self.receive_frame(connection, frame),
            Received::TerminalConnected { terminal, cell, lifetime } => {
                self.set_timeout(connection, lifetime);
                self.events.push(Event::TerminalConnected {
                    connection,
                    terminal,
                    cell,
                    unacknowledged_bytes: Default::default(),
                });
            }
            Received::AdminConnected => self.set_timeout(connection, None),
            Received::PeerConnected(peer, greeting) => {
                self.handle_peer_connected(connection, peer, greeting)
            }
        }
    }

    fn receive_frame(&mut self, id: ConnectionId, frame: PeerFrame) {
        let Some(transit) = frame.transit else { return self.deliver_frame(frame) };
        if let Some(connection) = self.connections.get_mut(&id) {
            // The frame may have been sent after `self.now`.
            let arrival = connection.remote_clock.compute_arrival(read_monotonic_clock(), transit);
            self.delay_queue.push_frame(arrival, frame);
            self.limit_timeout(self.delay_queue.poll_timeout());
        }
    }

    fn deliver_frame(&mut self, PeerFrame { peer, payload, .. }: PeerFrame) {
        let mut gossip_result = Ok(());
        let result = split_frame(&payload, |worker, frame| match worker {
            GOSSIP_WORKER => gossip_result = self.handle_gossip(peer, &frame),
            BACKUP_WORKER => {
                let number = frame.first_chunk().map(|bytes| u64::from_le_bytes(*bytes));
                self.events.extend(number.map(Event::BackupNumber));
            }
            _ => self.events.push(Event::PeerFrame { from: peer, worker, frame }),
        });
        if let Err(error) = result.and(gossip_result) {
            tracing::warn!(%peer, %error, "dropped the rest of a malformed frame");
        }
    }
}
