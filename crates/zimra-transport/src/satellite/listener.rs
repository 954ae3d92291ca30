//! [`Listener`]: accepts the sockets of a satellite's one port, and reads which service each is for.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind, Read};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use mio::net::TcpListener;
use mio::{Events, Interest, Poll, Token};

use super::network::{Network, create_socket};
use super::stream::Stream;
use crate::handshake::{HANDSHAKE_TIMEOUT, Preamble, Service};

const LISTENER_TOKEN: Token = Token(0);
/// The kernel lowers it to `net.core.somaxconn`.
const LISTEN_BACKLOG: i32 = 65_535;
const MAX_SOCKETS_PER_CALL: usize = 64;
/// The rest is kept for files and outgoing connections.
const MAX_DESCRIPTOR_USAGE_PERCENT: u64 = 90;
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// A socket whose preamble has been read, and that no endpoint serves yet.
pub struct AcceptedSocket {
    pub(super) stream: Box<Stream>,
    pub(super) remote_address: IpAddr,
}

/// A socket whose preamble is incomplete.
struct PendingSocket {
    accepted: AcceptedSocket,
    preamble: Preamble,
    read_bytes: usize,
    deadline: Instant,
}

/// The listening socket of a satellite.
pub struct Listener {
    network: Arc<Network>,
    poll: Poll,
    events: Events,
    listener: TcpListener,
    /// Tokens rise, so the first entry has the earliest deadline.
    pending: BTreeMap<Token, PendingSocket>,
    last_token: Token,
    /// When to call `accept` without a further readiness event.
    next_accept: Option<Instant>,
}

impl Listener {
    /// Listens on the satellite's port.
    pub fn bind(network: Arc<Network>) -> io::Result<Self> {
        let address = network.resolve_local_address()?;
        let socket = create_socket(address)?;
        socket.bind(&address.into())?;
        socket.listen(LISTEN_BACKLOG)?;
        let mut listener = TcpListener::from_std(socket.into());
        let poll = Poll::new()?;
        poll.registry().register(&mut listener, LISTENER_TOKEN, Interest::READABLE)?;
        Ok(Self {
            network,
            poll,
            events: Events::with_capacity(MAX_SOCKETS_PER_CALL),
            listener,
            pending: BTreeMap::new(),
            last_token: LISTENER_TOKEN,
            next_accept: None,
        })
    }

    /// Blocks until some sockets have named their service, and returns them.
    pub fn accept_sockets(&mut self) -> io::Result<Vec<(Service, AcceptedSocket)>> {
        let mut sockets = Vec::new();
        while sockets.is_empty() {
            let mut tokens = self.wait_for_tokens()?;
            let now = Instant::now();
            if tokens.contains(&LISTENER_TOKEN) || self.next_accept.is_some_and(|time| time <= now)
            {
                self.next_accept = self.accept_batch(now, &mut tokens);
            }
            sockets.extend(tokens.into_iter().filter_map(|token| self.read_preamble(token)));
            while let Some(oldest) = self.pending.first_entry()
                && oldest.get().deadline <= now
            {
                oldest.remove();
            }
        }
        Ok(sockets)
    }

    fn wait_for_tokens(&mut self) -> io::Result<Vec<Token>> {
        let first_expiry = self.pending.values().next().map(|pending| pending.deadline);
        let deadline = first_expiry.into_iter().chain(self.next_accept).min();
        let timeout = deadline.map(|deadline| deadline.saturating_duration_since(Instant::now()));
        match self.poll.poll(&mut self.events, timeout) {
            Err(error) if error.kind() != ErrorKind::Interrupted => Err(error),
            _ => Ok(self.events.iter().map(|event| event.token()).collect()),
        }
    }

    /// Adds the tokens of new sockets to `tokens`, and returns when to accept again.
    fn accept_batch(&mut self, now: Instant, tokens: &mut Vec<Token>) -> Option<Instant> {
        for _ in 0..MAX_SOCKETS_PER_CALL {
            match self.accept_socket(now) {
                Ok(token) => tokens.extend(token),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return None,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    return Some(now + ACCEPT_RETRY_INTERVAL);
                }
            }
        }
        Some(now)
    }

    fn accept_socket(&mut self, now: Instant) -> io::Result<Option<Token>> {
        let (mut socket, remote_address) = self.listener.accept()?;
        if self.network.get_descriptor_usage_percent(&socket) >= MAX_DESCRIPTOR_USAGE_PERCENT {
            return Ok(None);
        }
        self.last_token.0 += 1;
        self.poll.registry().register(&mut socket, self.last_token, Interest::READABLE)?;
        let stream = Stream::accept(socket, &self.network.tls).map_err(io::Error::other)?.into();
        let pending = PendingSocket {
            accepted: AcceptedSocket { stream, remote_address: remote_address.ip() },
            preamble: Preamble::default(),
            read_bytes: 0,
            deadline: now + HANDSHAKE_TIMEOUT,
        };
        self.pending.insert(self.last_token, pending);
        Ok(Some(self.last_token))
    }

    /// Returns the socket if its preamble is complete and valid. A failed socket is closed.
    fn read_preamble(&mut self, token: Token) -> Option<(Service, AcceptedSocket)> {
        let mut pending = self.pending.remove(&token)?;
        while pending.read_bytes < pending.preamble.len() {
            match pending.accepted.stream.socket.read(&mut pending.preamble[pending.read_bytes..]) {
                Ok(byte_count @ 1..) => pending.read_bytes += byte_count,
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    self.pending.insert(token, pending);
                    return None;
                }
                Ok(0) | Err(_) => return None,
            }
        }
        let service = Service::from_preamble(pending.preamble, self.network.cluster.worker_count)?;
        self.poll.registry().deregister(&mut pending.accepted.stream.socket).ok()?;
        Some((service, pending.accepted))
    }
}
