//! Clients' connections. Each delivers frames in order, with a constant delay, until it closes.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::channel::mpsc::{self, UnboundedReceiver, UnboundedSender};
use zimra_core::{ConnectionId, Input};
use zimra_protocol::api::{ClientFrame, Response, ServerFrame};
use zimra_protocol::{SatelliteId, WorkerAddress};

use super::queue::Event;
use super::{Cluster, Observation};

struct GroundLink {
    address: WorkerAddress,
    delay: Duration,
    frames: UnboundedSender<ServerFrame>,
}

#[derive(Default)]
pub(super) struct GroundLinks {
    last_id: u64,
    links: BTreeMap<ConnectionId, GroundLink>,
}

impl GroundLinks {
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
        self.ground.last_id += 1;
        let connection = ConnectionId(self.ground.last_id);
        let (frames, receiver) = mpsc::unbounded();
        self.start_process(address.satellite);
        if self.satellites[&address.satellite].process.is_some() {
            let link = GroundLink { address, delay: self.random.draw_duration(2..20), frames };
            self.send_client_input(&link, Input::ClientConnected { connection, terminal: 0 });
            self.send_client_input(&link, Input::ClientFrame { connection, frame });
            self.ground.links.insert(connection, link);
        }
        (connection, receiver)
    }

    pub(crate) fn close_connection(&mut self, connection: ConnectionId) {
        if let Some(link) = self.ground.links.remove(&connection) {
            self.send_client_input(&link, Input::ClientClosed { connection });
        }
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
    ) {
        if let ServerFrame::Response { result: Ok(response), .. } = &frame
            && matches!(response, Response::Message(_, Some(_)) | Response::Post(_, Some(_)))
        {
            self.observations.push(Observation::Acknowledged(Box::new(response.clone())));
        }
        if let Some(link) = self.ground.links.get(&connection) {
            let event = Event::ServerFrame { from, connection, frame: Box::new(frame) };
            self.queue.schedule_event(self.queue.now + link.delay, event);
        }
    }
}
