//! [`Sockets`]: a client's connections, as the dispatcher's [`Network`].

use std::task::{Context, Poll, ready};

use futures::FutureExt;
use futures::future::BoxFuture;
use smallvec::SmallVec;
use tokio::time::Instant;
use zimra_orbit::Location;
use zimra_protocol::SatelliteId;
use zimra_protocol::api::{ClientFrame, ServerFrame};
use zimra_transport::{TerminalConnection, TransportError};

use crate::Cluster;
use crate::dispatcher::Network;

pub(crate) enum SocketEvent {
    Established,
    /// More bytes of an incomplete frame were read.
    PartialReply {
        buffered_bytes: usize,
    },
    Frame(ServerFrame),
}

#[expect(clippy::large_enum_variant, reason = "a box would cost each request a cache miss")]
enum Socket {
    Connecting(BoxFuture<'static, Result<TerminalConnection, TransportError>>),
    Established(TerminalConnection),
}

impl Socket {
    /// After an error, the dispatcher closes the connection before it polls again.
    fn poll_event(
        &mut self,
        context: &mut Context<'_>,
    ) -> Poll<Result<SocketEvent, TransportError>> {
        match self {
            Self::Connecting(handshake) => {
                *self = Self::Established(ready!(handshake.poll_unpin(context))?);
                Poll::Ready(Ok(SocketEvent::Established))
            }
            Self::Established(connection) => {
                let previous_bytes = connection.count_buffered_bytes();
                let poll = connection.poll_frame(context);
                let buffered_bytes = connection.count_buffered_bytes();
                if poll.is_pending()
                    && buffered_bytes != previous_bytes
                    && connection.has_partial_frame()
                {
                    return Poll::Ready(Ok(SocketEvent::PartialReply { buffered_bytes }));
                }
                poll.map_ok(SocketEvent::Frame)
            }
        }
    }
}

pub(crate) struct Sockets {
    sockets: SmallVec<[(SatelliteId, Socket); 1]>,
    /// Whether a socket is new or has failed to send. Neither wakes the task by itself.
    needs_poll: bool,
    cluster: Cluster,
    location: Location,
}

impl Sockets {
    pub(crate) fn new(cluster: &Cluster, location: Location) -> Self {
        Self { sockets: SmallVec::new(), needs_poll: false, cluster: cluster.clone(), location }
    }

    pub(crate) fn needs_poll(&self) -> bool {
        self.needs_poll
    }

    pub(crate) fn poll_event(
        &mut self,
        context: &mut Context<'_>,
    ) -> Poll<(SatelliteId, Result<SocketEvent, TransportError>)> {
        self.needs_poll = false;
        for (satellite, socket) in &mut self.sockets {
            if let Poll::Ready(event) = socket.poll_event(context) {
                return Poll::Ready((*satellite, event));
            }
        }
        Poll::Pending
    }

    /// A socket that is full wakes the task when it takes more.
    pub(crate) fn write_frames(&mut self, context: &mut Context<'_>) {
        self.list_connections().for_each(|connection| _ = connection.poll_flush(context));
    }

    pub(crate) fn get_timeout(&mut self) -> Option<Instant> {
        self.list_connections().filter_map(|connection| connection.get_timeout()).min()
    }

    pub(crate) fn handle_timeout(&mut self, now: Instant) {
        self.list_connections().for_each(|connection| connection.handle_timeout(now));
    }

    fn list_connections(&mut self) -> impl Iterator<Item = &mut TerminalConnection> {
        self.sockets.iter_mut().filter_map(|(_, socket)| match socket {
            Socket::Connecting(_) => None,
            Socket::Established(connection) => Some(connection),
        })
    }
}

impl Network for Sockets {
    fn open_connection(&mut self, satellite: SatelliteId) {
        let handshake = self.cluster.clone().connect_terminal(satellite, self.location);
        self.sockets.push((satellite, Socket::Connecting(handshake.boxed())));
        self.needs_poll = true;
    }

    fn send_frame(&mut self, satellite: SatelliteId, frame: &ClientFrame) {
        if let Some((_, socket)) = self.sockets.iter_mut().find(|(other, _)| *other == satellite)
            && let Socket::Established(connection) = socket
            && frame.is_supported_by(connection.get_release())
            && let Err(error) = connection.send(frame)
        {
            // The next poll reports the error, as it does that of a handshake.
            *socket = Socket::Connecting(async { Err(error) }.boxed());
            self.needs_poll = true;
        }
    }

    fn log_timeout(&mut self, satellite: SatelliteId) {
        self.cluster.log_failure(satellite, &"no answer to a handshake or ping within its timeout");
    }

    fn close_connection(&mut self, satellite: SatelliteId) {
        self.sockets.retain(|(other, _)| *other != satellite);
        self.sockets.shrink_to_fit();
    }
}
