//! [`Connection`]: one stream, and the meaning of its frames in each state.

use std::collections::VecDeque;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::net::IpAddr;
use std::time::Duration;

use zimra_protocol::admin::AdminFrame;
use zimra_protocol::api::ClientFrame;
use zimra_protocol::limits::{MAX_FRAME_BYTES, MAX_REQUEST_BYTES};
use zimra_protocol::{CellId, MonotonicTime, Now, SatelliteId, Slot, Timestamp, codec};

use super::Network;
use super::admission::check_hello;
use super::fragment::{MAX_FRAGMENT_BYTES, PeerFrame, Reassembler};
use super::poller::Registration;
use super::stream::Stream;
use crate::emulation::RemoteClock;
use crate::frame::{LENGTH_BYTES, append_frame, take_frame};
use crate::handshake::{Greeting, Hello, HelloReply, MAX_HELLO_BYTES, Origin};
use crate::{Refusal, Role, SatelliteScheduler, Service, TransportError};

/// A connection of one endpoint. Ids are never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

pub(super) enum State {
    /// Accepted from this address, and waiting for its hello.
    Accepting(IpAddr),
    /// Waiting for this satellite's reply to the hello.
    Connecting(SatelliteId),
    Peer(SatelliteId, Reassembler),
    /// A terminal in this cell.
    Terminal(CellId),
    /// An operator, or a launcher that has yet to read the slot table.
    Admin,
}

/// What a connection's input amounts to.
pub(super) enum Received {
    PeerConnected(SatelliteId, Greeting),
    /// An emulated ground link lasts for `lifetime`.
    TerminalConnected {
        terminal: u64,
        cell: CellId,
        lifetime: Option<Duration>,
    },
    AdminConnected,
    PeerFrame(PeerFrame),
    TerminalFrame(ClientFrame),
    AdminFrame(AdminFrame),
}

pub(super) struct Connection {
    pub(super) stream: Stream,
    pub(super) registration: Registration,
    pub(super) state: State,
    /// Of a terminal.
    pub(super) scheduler: SatelliteScheduler,
    /// Whether the remote end has shown the admin certificate.
    pub(super) is_admin: bool,
    /// Of a connected peer.
    pub(super) peer_identity: Slot,
    /// The end of the handshake timeout, of the ground link, or of a peer's idle interval.
    pub(super) deadline: Option<MonotonicTime>,
    pub(super) is_queued_for_read: bool,
    /// A time by which the socket's next input had arrived.
    pub(super) input_arrived_by: MonotonicTime,
    /// The part of the socket's input for which `input_arrived_by` holds, if that was measured.
    pub(super) timed_input_bytes: usize,
    pub(super) is_queued_for_write: bool,
    /// The requests of a terminal that have no response yet.
    pub(super) unanswered_request_count: u32,
    /// When the output is due, if it has only events that wait for a reply.
    pub(super) deferred_until: Option<MonotonicTime>,
    /// Whether the socket took no more output, and has not reported being writable since.
    pub(super) is_write_blocked: bool,
    /// Whether the socket reported its end, which only a read after the last data returns.
    pub(super) is_hung_up: bool,
    /// The consecutive idle intervals in which a peer's connection was not used.
    pub(super) idle_interval_count: u8,
    pub(super) remote_clock: RemoteClock,
}

impl Connection {
    pub(super) fn new(stream: Stream, state: State) -> Self {
        Self {
            stream,
            registration: Registration::default(),
            state,
            scheduler: SatelliteScheduler::default(),
            is_admin: false,
            peer_identity: Slot::default(),
            deadline: None,
            is_queued_for_read: false,
            input_arrived_by: MonotonicTime(0),
            timed_input_bytes: 0,
            is_queued_for_write: false,
            unanswered_request_count: 0,
            deferred_until: None,
            is_write_blocked: false,
            is_hung_up: false,
            idle_interval_count: 0,
            remote_clock: RemoteClock::default(),
        }
    }

    /// Returns the satellite at the remote end, if it is known to be one.
    pub(super) fn get_peer(&self) -> Option<SatelliteId> {
        match self.state {
            State::Connecting(peer) | State::Peer(peer, _) => Some(peer),
            State::Accepting(_) | State::Terminal(_) | State::Admin => None,
        }
    }

    /// Returns the size of the frames that the socket has not taken.
    pub(super) fn count_unsent_bytes(&self) -> usize {
        self.stream.count_unsent_bytes() + self.scheduler.count_queued_bytes()
    }

    /// Returns the memory that a client holds by being slow.
    pub(super) fn count_blocked_bytes(&self) -> usize {
        self.count_unsent_bytes() + self.scheduler.count_buffered_bytes()
    }

    /// Adds this connection's `id` to `writable`, unless it is there or its socket is full.
    pub(super) fn queue_for_write(
        &mut self,
        id: ConnectionId,
        writable: &mut VecDeque<ConnectionId>,
    ) {
        self.deferred_until = None;
        if !self.is_write_blocked && !std::mem::replace(&mut self.is_queued_for_write, true) {
            writable.push_back(id);
        }
    }

    /// Decodes all complete frames of the stream's input into `received`.
    pub(super) fn decode_input(
        &mut self,
        network: &Network,
        service: Service,
        now: Now,
        received: &mut Vec<Received>,
    ) -> Result<(), TransportError> {
        let mut decoded_bytes = 0;
        loop {
            let mut input = &self.stream.input[decoded_bytes..];
            let Some(frame) = take_frame(&mut input, self.get_frame_limit_bytes())? else { break };
            decoded_bytes = self.stream.input.len() - input.len();
            match &mut self.state {
                State::Terminal(_) => {
                    let (size_bytes, frame) = (LENGTH_BYTES + frame.len(), codec::decode(frame)?);
                    let output = &mut self.stream.output;
                    let frame =
                        self.scheduler.handle_frame(frame, size_bytes, now.monotonic, output)?;
                    let Some(frame) = frame.filter(|it| !matches!(it, ClientFrame::Link(_))) else {
                        continue;
                    };
                    if let ClientFrame::Request { .. } = frame {
                        self.unanswered_request_count =
                            self.unanswered_request_count.saturating_add(1);
                    }
                    received.push(Received::TerminalFrame(frame));
                }
                State::Admin => received.push(Received::AdminFrame(codec::decode(frame)?)),
                State::Peer(peer, reassembler) => {
                    received
                        .extend(reassembler.add_fragment(*peer, frame)?.map(Received::PeerFrame));
                }
                &mut State::Connecting(peer) => {
                    let reply: HelloReply = codec::decode(frame)?;
                    if let Err(Refusal::Retired(slot)) = reply {
                        network.slots.merge_entries([(network.satellite, slot)]);
                    }
                    let greeting = reply?.ok_or(TransportError::Closed)?;
                    // The table may have changed since the hello.
                    let check = network.slots.check_pair(peer, greeting.identity);
                    check.or(Err(TransportError::Closed))?;
                    self.state = State::Peer(peer, Reassembler::default());
                    received.push(Received::PeerConnected(peer, greeting));
                }
                &mut State::Accepting(address) => {
                    let hello = codec::decode(frame)?;
                    received.push(self.answer_hello(network, service, now.wall, address, hello)?);
                }
            }
        }
        self.stream.consume_input(decoded_bytes);
        if let State::Terminal(_) = self.state {
            let Stream { input, output, tls, .. } = &mut self.stream;
            self.scheduler.finish_input(input.len(), now.monotonic, output);
            tls.max_record_bytes = self.scheduler.get_record_bytes();
        }
        Ok(())
    }

    fn get_frame_limit_bytes(&self) -> usize {
        match self.state {
            State::Accepting(_) | State::Connecting(_) => MAX_HELLO_BYTES,
            State::Peer(..) => MAX_FRAGMENT_BYTES,
            State::Terminal(_) => MAX_REQUEST_BYTES,
            State::Admin => MAX_FRAME_BYTES,
        }
    }

    fn answer_hello(
        &mut self,
        network: &Network,
        service: Service,
        time: Timestamp,
        remote_address: IpAddr,
        hello: Hello,
    ) -> Result<Received, TransportError> {
        let certificate = self.stream.tls.take_remote_certificate()?;
        let role = Role::from_certificate(&certificate).ok_or(TransportError::OtherCluster)?;
        let mut hasher = DefaultHasher::new();
        (certificate.as_ref(), remote_address).hash(&mut hasher);

        let result = check_hello(network, service, &self.stream.socket, role, &hello, time);
        let is_peer = matches!(hello.origin, Origin::Satellite { .. });
        let reply: HelloReply =
            result.clone().map(|_| is_peer.then(|| network.slots.build_greeting()));
        append_frame(&mut self.stream.output, &reply, MAX_HELLO_BYTES)?;
        let lifetime = result?;
        self.is_admin = role == Role::Admin;
        let received;
        (self.state, received) = match hello.origin {
            Origin::Satellite { id: peer, greeting, .. } => {
                (State::Peer(peer, Reassembler::default()), Received::PeerConnected(peer, greeting))
            }
            Origin::Terminal(location) => {
                let (terminal, cell) = (hasher.finish(), location.to_cell());
                (State::Terminal(cell), Received::TerminalConnected { terminal, cell, lifetime })
            }
            Origin::Admin => (State::Admin, Received::AdminConnected),
            Origin::Launcher { .. } => {
                append_frame(
                    &mut self.stream.output,
                    &*network.slots.get_table(),
                    MAX_FRAME_BYTES,
                )?;
                (State::Admin, Received::AdminConnected)
            }
        };
        Ok(received)
    }
}
