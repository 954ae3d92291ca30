//! The task that connects a client's [`Dispatcher`] to sockets and the clock.
//!
//! The task has one timer, which is moved only to an earlier time. So a request that is answered
//! promptly costs no timer operation.

use std::future::poll_fn;
use std::pin::pin;
use std::task::{Context, Poll};
use std::time::{Duration, SystemTime};

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryFutureExt};
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::time::{self, Instant};
use zimra_orbit::Location;
use zimra_protocol::api::{ClientFrame, ServerFrame};
use zimra_protocol::{MonotonicTime, Now, SatelliteId, WorkerAddress};
use zimra_transport::{Connector, FrameSender, TransportError};

use crate::Cluster;
use crate::dispatcher::{Command, Dispatcher, Network};
use crate::status::SharedStatus;

/// Runs until every sender of `commands` is dropped.
pub(crate) async fn run_client(
    cluster: Cluster,
    location: Location,
    mut commands: UnboundedReceiver<Command>,
    status: SharedStatus,
) {
    let origin = Instant::now();
    let read_clocks =
        || Now { monotonic: MonotonicTime(0) + origin.elapsed(), wall: SystemTime::now().into() };
    let sockets = Sockets {
        connector: cluster.get_connector().clone(),
        location,
        worker: location.to_cell().select_worker(cluster.get_config().worker_count),
        connections: Vec::new(),
        needs_poll: false,
    };
    let (schedule, seed) = (cluster.get_schedule().clone(), rand::random());
    let mut dispatcher =
        Dispatcher::new(schedule, location, sockets, status.clone(), seed, read_clocks());
    let mut timer = pin!(time::sleep_until(origin));
    // Tokio's cooperative budget bounds both loops.
    poll_fn(|context| {
        dispatcher.set_time(read_clocks());
        while let Poll::Ready((satellite, event)) = dispatcher.get_network().poll_event(context) {
            match event {
                Ok(ConnectionEvent::Established(_)) => dispatcher.handle_connected(satellite),
                Ok(ConnectionEvent::Frame(frame)) => dispatcher.handle_frame(satellite, frame),
                Err(error) => {
                    tracing::debug!(%satellite, %error, "connection ended");
                    status.lock().connection_error =
                        Some(format!("satellite {satellite}: {error}"));
                    dispatcher.handle_disconnected(satellite);
                }
            }
        }
        while let Poll::Ready(command) = commands.poll_recv(context) {
            let Some(command) = command else { return Poll::Ready(()) };
            dispatcher.handle_command(command);
        }
        let timeout = origin + Duration::from_micros(dispatcher.advance().0);
        if timer.is_elapsed() || timeout < timer.deadline() {
            timer.as_mut().reset(timeout);
        }
        if timer.as_mut().poll(context).is_ready() || dispatcher.get_network().needs_poll {
            context.waker().wake_by_ref();
        }
        Poll::Pending
    })
    .await;
}

enum ConnectionEvent {
    Established(FrameSender<ClientFrame>),
    Frame(ServerFrame),
}

struct Connection {
    satellite: SatelliteId,
    /// Owns the handshake and then the receiving half, so dropping it closes the socket.
    events: BoxStream<'static, Result<ConnectionEvent, TransportError>>,
    sender: Option<FrameSender<ClientFrame>>,
    send_error: Option<TransportError>,
}

struct Sockets {
    connector: Connector,
    location: Location,
    /// The worker that carries the cell of `location` on every satellite.
    worker: u8,
    connections: Vec<Connection>,
    /// Whether a connection is new or has failed to send. Neither wakes the task by itself.
    needs_poll: bool,
}

impl Sockets {
    fn poll_event(
        &mut self,
        context: &mut Context<'_>,
    ) -> Poll<(SatelliteId, Result<ConnectionEvent, TransportError>)> {
        self.needs_poll = false;
        for connection in &mut self.connections {
            if let Some(error) = connection.send_error.take() {
                return Poll::Ready((connection.satellite, Err(error)));
            }
            if let Poll::Ready(Some(event)) = connection.events.poll_next_unpin(context) {
                if let Ok(ConnectionEvent::Established(sender)) = &event {
                    connection.sender = Some(sender.clone());
                }
                return Poll::Ready((connection.satellite, event));
            }
        }
        Poll::Pending
    }
}

impl Network for Sockets {
    fn open_connection(&mut self, satellite: SatelliteId) {
        let (connector, location) = (self.connector.clone(), self.location);
        let address = WorkerAddress { satellite, worker: self.worker };
        let handshake = async move {
            let (sender, receiver) = connector.connect_terminal(address, location).await?;
            let frames = stream::try_unfold(Box::new(receiver), |mut receiver| async move {
                Ok(Some((ConnectionEvent::Frame(receiver.receive().await?), receiver)))
            });
            Ok(stream::iter([Ok(ConnectionEvent::Established(sender))]).chain(frames))
        };
        let events = handshake.try_flatten_stream().boxed();
        self.connections.push(Connection { satellite, events, sender: None, send_error: None });
        self.needs_poll = true;
    }

    fn send_frame(&mut self, satellite: SatelliteId, frame: &ClientFrame) {
        if let Some(connection) =
            self.connections.iter_mut().find(|other| other.satellite == satellite)
            && let Some(sender) = &connection.sender
            && let Err(error) = sender.send(frame)
        {
            connection.send_error = Some(error);
            self.needs_poll = true;
        }
    }

    fn close_connection(&mut self, satellite: SatelliteId) {
        self.connections.retain(|connection| connection.satellite != satellite);
    }
}
