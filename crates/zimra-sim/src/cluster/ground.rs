//! Clients' connections. Each delivers frames in order, until it closes.
//!
//! A device of a fault scenario connects at once. A terminal of a load scenario needs a handshake,
//! and its frames wait for the worker's read budget.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::channel::mpsc::{self, UnboundedReceiver, UnboundedSender};
use zimra_core::{ConnectionId, Input};
use zimra_protocol::api::{ClientFrame, Response, ServerFrame};
use zimra_protocol::{CellId, SatelliteId, Timestamp, WorkerAddress};

use super::host::ThreadKind;
use super::queue::Event;
use super::{Cluster, Observation, costs};
use crate::random::Random;

/// The one-way trips of a handshake before the satellite has finished it.
const HANDSHAKE_TRIP_COUNT: u32 = 5;
/// Beyond the round trip.
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);

struct GroundLink {
    address: WorkerAddress,
    delay: Duration,
    frames: UnboundedSender<ServerFrame>,
    loss_probability: f64,
    /// Of the newest frame to the satellite, and of the newest from it.
    arrival_times: [Timestamp; 2],
}

impl GroundLink {
    fn new(address: WorkerAddress, delay: Duration, frames: UnboundedSender<ServerFrame>) -> Self {
        Self { address, delay, frames, loss_probability: 0.0, arrival_times: [Timestamp(0); 2] }
    }

    /// A lost packet is retransmitted, and holds up the frames behind it.
    fn draw_arrival(
        &mut self,
        sent_at: Timestamp,
        is_downlink: bool,
        random: &Random,
    ) -> Timestamp {
        let is_lost = self.loss_probability > 0.0 && random.draw_bool(self.loss_probability);
        let delay = if is_lost { 3 * self.delay + RETRANSMISSION_TIMEOUT } else { self.delay };
        let arrival = &mut self.arrival_times[usize::from(is_downlink)];
        *arrival = (sent_at + delay).max(*arrival);
        *arrival
    }
}

#[derive(Default)]
pub(super) struct GroundLinks {
    last_id: u64,
    links: BTreeMap<ConnectionId, GroundLink>,
}

impl GroundLinks {
    fn allocate_id(&mut self) -> ConnectionId {
        self.last_id += 1;
        ConnectionId(self.last_id)
    }

    pub(super) fn deliver_frame(&self, connection: ConnectionId, frame: ServerFrame) {
        if let Some(link) = self.links.get(&connection) {
            _ = link.frames.unbounded_send(frame);
        }
    }

    pub(super) fn close_connections(&mut self, satellite: SatelliteId) {
        self.links.retain(|_, link| link.address.satellite != satellite);
    }
}

impl Cluster {
    /// Connects to `address` and sends `frame`. The receiver ends when the satellite is stopped.
    pub(crate) fn open_connection(
        &mut self,
        address: WorkerAddress,
        frame: ClientFrame,
    ) -> (ConnectionId, UnboundedReceiver<ServerFrame>) {
        let connection = self.ground.allocate_id();
        let (frames, receiver) = mpsc::unbounded();
        if self.accepts_connections(address.satellite) {
            let link = GroundLink::new(address, self.random.draw_duration(2..20), frames);
            self.send_client_input(
                &link,
                Input::ClientConnected {
                    connection,
                    terminal: 0,
                    unacknowledged_bytes: Default::default(),
                },
            );
            self.send_client_input(
                &link,
                Input::ClientFrame { connection, frame, age: Duration::ZERO },
            );
            self.ground.links.insert(connection, link);
        }
        (connection, receiver)
    }

    /// Sends a further `frame` on a connection from [`Self::open_connection`].
    #[cfg(test)]
    pub(crate) fn send_client_frame(&mut self, connection: ConnectionId, frame: ClientFrame) {
        let GroundLink { address, delay, .. } = self.ground.links[&connection];
        let input = Input::ClientFrame { connection, frame, age: Duration::ZERO };
        self.queue
            .schedule_event(self.queue.now + delay, Event::ClientInput(address, input.into()));
    }

    pub(crate) fn close_connection(&mut self, connection: ConnectionId) {
        if let Some(link) = self.ground.links.remove(&connection) {
            self.send_client_input(&link, Input::ClientClosed { connection });
        }
    }

    /// Starts a handshake, whose end the receiver reports as a first frame. The receiver ends when
    /// the satellite is stopped.
    pub(crate) fn connect_terminal(
        &mut self,
        address: WorkerAddress,
        delay: Duration,
        loss_probability: f64,
    ) -> (ConnectionId, UnboundedReceiver<ServerFrame>) {
        let connection = self.ground.allocate_id();
        let (frames, receiver) = mpsc::unbounded();
        if self.accepts_connections(address.satellite) {
            let link = GroundLink { loss_probability, ..GroundLink::new(address, delay, frames) };
            self.ground.links.insert(connection, link);
            self.schedule_work(
                self.queue.now + HANDSHAKE_TRIP_COUNT * delay,
                (address.satellite, ThreadKind::Handshakes),
                costs::HANDSHAKE * self.get_cost_scale(),
                Event::HandshakeFinished(address, connection),
            );
        }
        (connection, receiver)
    }

    /// Sends a frame of a terminal in `cell`. `None` closes the connection.
    pub(crate) fn send_terminal_frame(
        &mut self,
        cell: CellId,
        connection: ConnectionId,
        frame: Option<ClientFrame>,
    ) {
        let Some(link) = self.ground.links.get_mut(&connection) else { return };
        let (address, arrival) =
            (link.address, link.draw_arrival(self.queue.now, false, &self.random));
        if frame.is_none() {
            self.ground.links.remove(&connection);
        }
        let event = Event::TerminalFrame(address, cell, connection, frame.map(Box::new));
        self.queue.schedule_event(arrival, event);
    }

    pub(super) fn finish_handshake(&mut self, address: WorkerAddress, connection: ConnectionId) {
        if self.ground.links.contains_key(&connection) {
            self.push_input(
                address,
                Input::ClientConnected {
                    connection,
                    terminal: 0,
                    unacknowledged_bytes: Default::default(),
                },
            );
            let now = self.queue.now;
            self.send_server_frame(address.satellite, connection, ServerFrame::Pong, now);
        }
    }

    pub(super) fn deliver_terminal_frame(
        &mut self,
        address: WorkerAddress,
        cell: CellId,
        connection: ConnectionId,
        frame: Option<ClientFrame>,
    ) {
        if let Some(worker) = self.find_worker(address) {
            worker.thread.event_loop.push_client_frame(cell, connection, frame);
            self.wake_worker(address);
        }
    }

    fn accepts_connections(&mut self, satellite: SatelliteId) -> bool {
        self.start_process(satellite);
        self.satellites[&satellite].process.is_some()
    }

    fn send_client_input(&mut self, link: &GroundLink, input: Input) {
        let event = Event::ClientInput(link.address, Box::new(input));
        self.queue.schedule_event(self.queue.now + link.delay, event);
    }

    pub(super) fn send_server_frame(
        &mut self,
        from: SatelliteId,
        connection: ConnectionId,
        frame: ServerFrame,
        sent_at: Timestamp,
    ) {
        if let ServerFrame::Response { result: Ok(response), .. } = &frame
            && matches!(response, Response::Message(_, Some(_)) | Response::Post(_, Some(_)))
        {
            self.observations.push(Observation::Acknowledged(Box::new(response.clone())));
        }
        let Some(link) = self.ground.links.get_mut(&connection) else { return };
        if frame == ServerFrame::AcknowledgementRequest {
            let input = Input::ClientFrame {
                connection,
                frame: ClientFrame::Acknowledge,
                age: Duration::ZERO,
            };
            let event = Event::ClientInput(link.address, Box::new(input));
            // The client answers it after the frames before it, which leave at `sent_at`.
            self.queue.schedule_event(sent_at + 2 * link.delay, event);
        } else {
            let event = Event::ServerFrame { from, connection, frame: Box::new(frame) };
            self.queue.schedule_event(link.draw_arrival(sent_at, true, &self.random), event);
        }
    }
}
