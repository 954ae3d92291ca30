//! [`Poller`]: the sockets that one thread waits for, and each socket's [`Registration`] there.

use std::io;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering::Relaxed};

use mio::net::TcpStream;
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};

use super::ConnectionId;

/// Distinguishes the endpoints of one satellite.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct EndpointId(u16);

impl EndpointId {
    pub(super) fn allocate() -> Self {
        static NEXT_ID: AtomicU16 = AtomicU16::new(0);
        Self(NEXT_ID.fetch_add(1, Relaxed))
    }
}

pub(super) fn encode_token(endpoint: EndpointId, connection: ConnectionId) -> Token {
    Token((connection.0 as usize) << u16::BITS | usize::from(endpoint.0))
}

pub(super) fn decode_token(Token(token): Token) -> (EndpointId, ConnectionId) {
    (EndpointId(token as u16), ConnectionId((token >> u16::BITS) as u64))
}

#[derive(Clone)]
pub(super) struct Poller(pub(super) Arc<Registry>);

impl PartialEq for Poller {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

/// The poller that reports the events of one socket.
#[derive(Default)]
pub(super) struct Registration(Option<Poller>);

impl Registration {
    /// Moves `socket` to `poller`, which reports its current readiness, so that no event is lost.
    pub(super) fn move_socket(
        &mut self,
        socket: &TcpStream,
        token: Token,
        poller: &Poller,
    ) -> io::Result<()> {
        let source = &mut SourceFd(&socket.as_raw_fd());
        if let Some(previous) = self.0.replace(poller.clone()) {
            previous.0.deregister(source)?;
        }
        poller.0.register(source, token, Interest::READABLE | Interest::WRITABLE)
    }
}
