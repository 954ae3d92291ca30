//! [`Links`]: the satellite's connections to other satellites, which all its workers share.

use std::cell::LazyCell;
use std::sync::Arc;

use bytes::Bytes;
use zimra_protocol::{Priority, SatelliteId, WorkerAddress};
use zimra_transport::{AcceptedSocket, Endpoint, Event, Service, read_monotonic_clock};

use crate::mailbox::Mailbox;
use crate::runner::Components;
use crate::satellite::Satellite;
use crate::{admin, worker};

/// What the links receive from the other components and threads.
pub(crate) enum Message {
    Socket(AcceptedSocket),
    Frame(WorkerAddress, Priority, Bytes),
    PrepareConnection(SatelliteId),
    /// Asks for an [`admin::Message::WorkerStatus`] with this id.
    GetStatus(u64),
    /// They are to run on the thread of the links.
    Components(Box<Components>),
}

pub(crate) struct Links {
    satellite: Arc<Satellite>,
    pub(crate) mailbox: Arc<Mailbox<Message>>,
    pub(crate) endpoint: Endpoint,
    /// Both are empty between turns.
    messages: Vec<Message>,
    frames_by_worker: Vec<Vec<worker::Message>>,
}

impl Links {
    pub(crate) fn new(satellite: Arc<Satellite>, mailbox: Arc<Mailbox<Message>>) -> Self {
        Self {
            endpoint: Endpoint::new(satellite.network.clone(), Service::Peers),
            messages: Vec::new(),
            frames_by_worker: (0..satellite.cluster.worker_count).map(|_| Vec::new()).collect(),
            satellite,
            mailbox,
        }
    }

    pub(crate) fn release_memory(&mut self) {
        self.mailbox.release_memory();
        self.endpoint.release_memory();
        self.messages.shrink_to_fit();
        self.frames_by_worker.iter_mut().for_each(Vec::shrink_to_fit);
    }

    /// Passes the received frames to their workers.
    pub(crate) fn forward_input(&mut self) {
        let now = LazyCell::new(read_monotonic_clock);
        for event in self.endpoint.drain_events() {
            if let Event::BackupNumber(backup_number) = event {
                self.satellite.observe_backup_number(backup_number);
            } else if let Event::PeerFrame { from, worker, frame } = event
                && let Some(frames) = self.frames_by_worker.get_mut(usize::from(worker))
            {
                frames.push(worker::Message::PeerFrame { from, frame, received_at: *now });
            }
        }
        for (frames, index) in self.frames_by_worker.iter_mut().zip(0..) {
            if !frames.is_empty() {
                self.satellite.start_worker(index).offer_messages(frames.drain(..));
            }
        }
    }

    /// Writes the frames of all workers, and appends the components that came with them to `arrivals`.
    pub(crate) fn write_output(&mut self, arrivals: &mut Vec<Components>) {
        if !self.mailbox.take_messages(&mut self.messages) && self.endpoint.is_idle() {
            return;
        }
        for message in self.messages.drain(..) {
            match message {
                Message::Socket(socket) => self.endpoint.adopt_socket(socket),
                Message::Frame(to, priority, frame) => {
                    self.endpoint.send_to_peer(to, priority, frame)
                }
                Message::PrepareConnection(to) => self.endpoint.prepare_connection(to),
                Message::GetStatus(id) => {
                    let mut metrics = self.endpoint.list_metrics();
                    let dropped_count = self.mailbox.count_dropped_messages();
                    metrics.push(("dropped_worker_messages_total", dropped_count));
                    let status = admin::Message::WorkerStatus {
                        id,
                        replicas: Vec::new(),
                        standby_copies: Vec::new(),
                        compared_archive_peers: Vec::new(),
                        metrics,
                        histograms: Vec::new(),
                    };
                    self.satellite.start_admin().send_message(status);
                }
                Message::Components(components) => arrivals.push(*components),
            }
        }
        self.endpoint.set_backup_number(self.satellite.backups.get_frame_number());
        self.endpoint.flush_output();
    }
}
