//! [`Sockets`]: a client's connections, as the dispatcher's [`Network`].

use std::task::{Context, Poll, ready};

use futures::FutureExt;
use futures::future::BoxFuture;
use smallvec::SmallVec;
use tokio::time::Instant;
use zimra_orbit::Location;
use zimra_protocol::api::{ClientFrame, FrameId, ServerFrame};
use zimra_protocol::{MonotonicTime, SatelliteId};
use zimra_transport::{
    LinkEstimate, ScheduledConnection, TerminalConnection, TerminalScheduler, TransferState,
    TransportError,
};

use crate::Cluster;
use crate::dispatcher::Network;

pub(crate) enum SocketEvent {
    Established,
    /// More bytes of an incomplete frame were read, and it is no fragment.
    PartialReply {
        buffered_bytes: usize,
    },
    Frame(ServerFrame),
}

#[expect(clippy::large_enum_variant, reason = "a box would cost each request a cache miss")]
enum Socket {
    Connecting(BoxFuture<'static, Result<TerminalConnection, TransportError>>),
    Established(ScheduledConnection),
}

impl Socket {
    fn get_scheduler(&self) -> Option<&TerminalScheduler> {
        if let Self::Established(socket) = self { Some(&socket.scheduler) } else { None }
    }

    /// After an error, the dispatcher closes the connection before it polls again.
    fn poll_event(
        &mut self,
        estimate: LinkEstimate,
        now: MonotonicTime,
        context: &mut Context<'_>,
    ) -> Poll<Result<SocketEvent, TransportError>> {
        match self {
            Self::Connecting(handshake) => {
                let connection = ready!(handshake.poll_unpin(context))?;
                *self = Self::Established(ScheduledConnection::new(connection, estimate, now));
                Poll::Ready(Ok(SocketEvent::Established))
            }
            Self::Established(socket) => {
                let previous_bytes = socket.connection.count_buffered_bytes();
                let poll = socket.poll_frame(now, context);
                let buffered_bytes = socket.connection.count_buffered_bytes();
                if poll.is_pending()
                    && buffered_bytes != previous_bytes
                    && socket.connection.has_partial_frame()
                    && !socket.scheduler.is_busy(now)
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
    /// The time of the current turn.
    now: MonotonicTime,
    /// As of the last time that a connection was opened or closed.
    estimate: LinkEstimate,
    cluster: Cluster,
    location: Location,
}

impl Sockets {
    pub(crate) fn new(cluster: &Cluster, location: Location) -> Self {
        let (sockets, needs_poll, now, estimate) = Default::default();
        Self { sockets, needs_poll, now, estimate, cluster: cluster.clone(), location }
    }

    pub(crate) fn set_time(&mut self, now: MonotonicTime) {
        self.now = now;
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
            if let Poll::Ready(event) = socket.poll_event(self.estimate, self.now, context) {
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
            Socket::Established(socket) => Some(&mut socket.connection),
        })
    }

    fn find_scheduler(&self, satellite: SatelliteId) -> Option<&TerminalScheduler> {
        self.sockets.iter().find(|(other, _)| *other == satellite)?.1.get_scheduler()
    }

    fn find_socket(&mut self, satellite: SatelliteId) -> Option<&mut Socket> {
        self.sockets.iter_mut().find(|(other, _)| *other == satellite).map(|(_, socket)| socket)
    }

    fn update_estimate(&mut self) {
        for scheduler in self.sockets.iter().filter_map(|(_, socket)| socket.get_scheduler()) {
            self.estimate = scheduler.merge_estimate(self.estimate, self.now);
        }
    }
}

impl Network for Sockets {
    fn open_connection(&mut self, satellite: SatelliteId) {
        self.update_estimate();
        let handshake = self.cluster.clone().connect_terminal(satellite, self.location);
        self.sockets.push((satellite, Socket::Connecting(handshake.boxed())));
        self.needs_poll = true;
    }

    fn send_frame(&mut self, satellite: SatelliteId, frame: &ClientFrame) {
        let now = self.now;
        if let Some(socket) = self.find_socket(satellite)
            && let Socket::Established(connection) = socket
            && let Err(error) = connection.send_frame(frame, now)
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
        self.update_estimate();
        self.sockets.retain(|(other, _)| *other != satellite);
        self.sockets.shrink_to_fit();
    }

    fn get_windows(&self, satellite: SatelliteId) -> Option<[u32; 2]> {
        self.find_scheduler(satellite)?.get_windows(self.now)
    }

    fn is_link_busy(&self, satellite: SatelliteId) -> bool {
        self.find_scheduler(satellite).is_some_and(|scheduler| scheduler.is_busy(self.now))
    }

    fn get_transfer_state(&self, satellite: SatelliteId, id: FrameId) -> TransferState {
        self.find_scheduler(satellite).map_or(TransferState::Absent, |it| it.get_transfer_state(id))
    }

    fn release_transfer(&mut self, id: FrameId, is_unanswered: bool) {
        for (_, socket) in &mut self.sockets {
            if let Socket::Established(socket) = socket {
                socket.release_transfer(id, is_unanswered, self.now);
            }
        }
    }

    fn take_dropped_count(&mut self, satellite: SatelliteId) -> usize {
        match self.find_socket(satellite) {
            Some(Socket::Established(socket)) => socket.scheduler.take_dropped_count(),
            _ => 0,
        }
    }
}
