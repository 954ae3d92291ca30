//! [`Poller`]: the readiness of one endpoint's sockets. It never blocks.

use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::time::Duration;

use mio::event::Event;
use mio::net::TcpStream;
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};

use super::ConnectionId;

const MAX_EVENTS_PER_POLL: usize = 1024;

pub(super) struct Poller {
    poll: Poll,
    events: Events,
}

impl Poller {
    pub(super) fn new() -> io::Result<Self> {
        Ok(Self { poll: Poll::new()?, events: Events::with_capacity(MAX_EVENTS_PER_POLL) })
    }

    pub(super) fn register_socket(&self, socket: &TcpStream, id: ConnectionId) -> io::Result<()> {
        let interest = Interest::READABLE | Interest::WRITABLE;
        self.poll.registry().register(
            &mut SourceFd(&socket.as_raw_fd()),
            Token(id.0 as usize),
            interest,
        )
    }

    /// Returns a descriptor that is readable while [`Self::poll_events`] would find an event.
    pub(super) fn get_descriptor(&self) -> BorrowedFd<'_> {
        self.poll.registry().as_fd()
    }

    pub(super) fn poll_events(&mut self) -> io::Result<()> {
        match self.poll.poll(&mut self.events, Some(Duration::ZERO)) {
            Err(error) if error.kind() != ErrorKind::Interrupted => Err(error),
            _ => Ok(()),
        }
    }

    /// Returns the events of the last poll.
    pub(super) fn list_events(&self) -> impl Iterator<Item = (ConnectionId, &Event)> {
        self.events.iter().map(|event| (ConnectionId(event.token().0 as u64), event))
    }
}
