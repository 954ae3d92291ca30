//! A worker thread: the loop that drives one [`NodeCore`].
//!
//! One turn waits, reads, reads the clock, advances the core, submits one log batch and writes each
//! connection once. The clock is read after the input, which the safety of read leases requires.

use std::convert::Infallible;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use zimra_core::{ConnectionId, CoreConfig, Input, Job, NodeCore, Outputs};
use zimra_protocol::admin::{LeaseEvent, ReplicaFilter};
use zimra_protocol::api::ServerFrame;
use zimra_protocol::{
    Error, LogOperation, LogRecord, MonotonicTime, Priority, SatelliteId, WorkerAddress,
};
use zimra_transport::{AcceptedSocket, Event};

use crate::admin;
use crate::event_loop::{EventLoop, Mailbox};
use crate::satellite::Satellite;
use crate::terminal_threads::TerminalThreads;

/// A longer turn delays heartbeats enough to deserve a warning.
const SLOW_TURN_DURATION: Duration = Duration::from_millis(200);

/// What other threads send to a worker.
pub(crate) enum Message {
    Input(Input),
    Socket(AcceptedSocket),
    /// Asks for an [`admin::Message::WorkerStatus`] with the same `id`.
    GetStatus {
        id: u64,
        filter: ReplicaFilter,
    },
}

pub(crate) fn run_worker(
    satellite: Arc<Satellite>,
    index: u8,
    mailbox: Arc<Mailbox<Message>>,
    records: Vec<LogRecord>,
) -> Result<Infallible> {
    let event_loop = satellite
        .create_event_loop(index, mailbox.clone())
        .context("cannot create the event loop")?;
    let config = CoreConfig {
        address: WorkerAddress { satellite: satellite.id, worker: index },
        cluster: satellite.cluster.clone(),
        schedule: satellite.schedule.clone(),
        shared: satellite.shared.clone(),
        seed: rand::random(),
        replication: Default::default(),
        work_scale: 1,
    };
    let terminal_threads = TerminalThreads::new(satellite.clone(), index, mailbox);
    let mut worker = Worker {
        core: NodeCore::new(config, records, satellite.clock.read_time()),
        io: WorkerIo { satellite, index, event_loop, terminal_threads, log_batch: None },
        events: Vec::new(),
        deadline: Some(MonotonicTime(0)),
        status_requests: Vec::new(),
        is_draining: false,
        is_disk_full: false,
    };
    let mut messages = Vec::new();
    loop {
        let event_loop = &mut worker.io.event_loop;
        event_loop
            .wait_for_input(worker.deadline, &mut messages)
            .context("cannot wait for input")?;
        messages.drain(..).for_each(|message| worker.handle_message(message));
        worker.run_turn();
    }
}

struct Worker {
    core: NodeCore,
    io: WorkerIo,
    /// Empty between turns.
    events: Vec<Event>,
    /// When the core must next advance. A turn that only queues emulated frames skips the core.
    deadline: Option<MonotonicTime>,
    status_requests: Vec<(u64, ReplicaFilter)>,
    /// The satellite's state as last reported to the core.
    is_draining: bool,
    is_disk_full: bool,
}

impl Worker {
    fn run_turn(&mut self) {
        let mut events = mem::take(&mut self.events);
        self.io.terminal_threads.receive_events(&mut self.io.event_loop.endpoint, &mut events);
        events.drain(..).for_each(|event| self.handle_event(event));
        self.events = events;
        self.forward_satellite_state();
        self.advance_core();
        self.io.terminal_threads.flush_replies();
        self.io.event_loop.endpoint.flush_output();
        for (id, filter) in mem::take(&mut self.status_requests) {
            self.report_status(id, filter);
        }
    }

    fn push_input(&mut self, input: Input) {
        self.core.handle_input(input);
        self.deadline = Some(MonotonicTime(0));
    }

    fn handle_message(&mut self, message: Message) {
        match message {
            Message::Input(input) => self.push_input(input),
            Message::Socket(socket) => self.io.event_loop.endpoint.adopt_socket(socket),
            Message::GetStatus { id, filter } => {
                self.status_requests.push((id, filter));
                self.deadline = Some(MonotonicTime(0));
            }
        }
    }

    fn handle_event(&mut self, event: Event) {
        let input = match event {
            Event::PeerFrame { from, worker, frame } if worker != self.io.index => {
                return self.io.send_locally(from, worker, frame);
            }
            Event::PeerFrame { from, frame, .. } => Input::PeerFrame { from, frame },
            Event::TerminalConnected { connection, terminal } => {
                Input::ClientConnected { connection: ConnectionId(connection.0), terminal }
            }
            Event::TerminalFrame { connection, frame, queue_delay } => {
                let connection = ConnectionId(connection.0);
                Input::ClientFrame { connection, frame, age: queue_delay }
            }
            Event::TerminalClosed { connection } => {
                Input::ClientClosed { connection: ConnectionId(connection.0) }
            }
            Event::AdminFrame { .. } => return,
        };
        self.push_input(input);
    }

    fn forward_satellite_state(&mut self) {
        let (is_draining, is_disk_full) =
            (self.io.satellite.is_draining(), self.io.satellite.is_disk_full());
        if mem::replace(&mut self.is_draining, is_draining) != is_draining {
            self.push_input(Input::Draining(is_draining));
        }
        if mem::replace(&mut self.is_disk_full, is_disk_full) != is_disk_full {
            self.push_input(Input::DiskFull(is_disk_full));
        }
    }

    fn advance_core(&mut self) {
        let now = self.io.satellite.clock.read_time();
        if self.deadline.is_none_or(|deadline| deadline > now.monotonic) {
            return;
        }
        self.core.advance(now, &mut self.io);
        if let Some((batch_number, operations)) = self.io.log_batch.take() {
            self.io.satellite.wal.submit_batch(self.io.index, batch_number, operations);
        }
        self.deadline = self.core.poll_timeout();

        let duration = self.io.satellite.clock.read_time().monotonic - now.monotonic;
        if duration > SLOW_TURN_DURATION {
            tracing::warn!(worker = self.io.index, duration_ms = duration.as_millis(), "slow turn");
        }
    }

    fn report_status(&self, id: u64, filter: ReplicaFilter) {
        let EventLoop { endpoint, mailbox, pause_count, .. } = &self.io.event_loop;
        let mut metrics = self.core.list_metrics();
        metrics.extend(endpoint.list_metrics());
        metrics.extend([
            ("workers", 1),
            ("worker_pauses_total", *pause_count),
            ("moved_connections_total", self.io.terminal_threads.count_moved_connections()),
            ("dropped_worker_messages_total", mailbox.count_dropped_messages()),
        ]);
        let (replicas, satellite) = (self.core.list_replicas(filter), self.io.satellite.clone());
        let send_status = move |metrics| {
            let status = admin::Message::WorkerStatus { id, replicas, metrics };
            satellite.start_admin().send_message(status);
        };
        self.io.terminal_threads.collect_metrics(metrics, Box::new(send_status));
    }
}

/// Carries out the outputs of one core.
struct WorkerIo {
    satellite: Arc<Satellite>,
    index: u8,
    event_loop: EventLoop<Message>,
    terminal_threads: TerminalThreads,
    /// The operations of this turn, with the last batch number.
    log_batch: Option<(u64, Vec<LogOperation>)>,
}

impl WorkerIo {
    fn send_locally(&self, from: SatelliteId, worker: u8, frame: Bytes) {
        self.satellite.offer_to_worker(worker, Message::Input(Input::PeerFrame { from, frame }));
    }
}

impl Outputs for WorkerIo {
    fn send_to_peer(&mut self, to: WorkerAddress, priority: Priority, frame: Bytes) {
        if to.satellite == self.satellite.id {
            self.send_locally(to.satellite, to.worker, frame);
        } else {
            self.event_loop.endpoint.send_to_peer(to, priority, frame);
        }
    }

    fn send_to_client(&mut self, connection: ConnectionId, frame: ServerFrame) {
        let id = zimra_transport::ConnectionId(connection.0);
        self.terminal_threads.send_frame(&mut self.event_loop.endpoint, id, frame);
    }

    fn reply_to_admin(&mut self, id: u64, result: Result<(), Error>) {
        self.satellite.start_admin().send_message(admin::Message::CoreReply { id, result });
    }

    fn write_log(&mut self, batch_number: u64, operations: Vec<LogOperation>) {
        match &mut self.log_batch {
            None => self.log_batch = Some((batch_number, operations)),
            Some((last_number, earlier_operations)) => {
                *last_number = batch_number;
                earlier_operations.extend(operations);
            }
        }
    }

    fn run_job(&mut self, job: Job) {
        let mailbox = self.event_loop.mailbox.clone();
        self.satellite.jobs.run_task(job.pool, move || {
            mailbox.send_message(Message::Input(Input::JobFinished(job.run())));
        });
    }

    fn prepare_connection(&mut self, to: SatelliteId) {
        self.event_loop.endpoint.prepare_connection(to);
    }

    fn record_lease_event(&mut self, event: LeaseEvent) {
        tracing::debug!(?event, "lease event");
        self.satellite.lease_events.record_event(event);
    }
}
