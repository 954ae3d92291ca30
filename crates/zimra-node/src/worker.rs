//! [`Worker`]: the component that drives one [`NodeCore`].

use std::mem;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use zimra_core::{CachedPage, ConnectionId, CoreConfig, Input, Job, NodeCore, Outputs, Round};
use zimra_protocol::admin::AdminResponse;
use zimra_protocol::admin::{LeaseEvent, ReplicaFilter};
use zimra_protocol::api::ServerFrame;
use zimra_protocol::{
    Error, LogOperation, LogRecord, MemoryPart, MonotonicTime, Now, Priority, SatelliteId,
    WorkerAddress,
};
use zimra_storage::Submission;
use zimra_transport::read_monotonic_clock;

use crate::liveness::PendingProbes;
use crate::mailbox::Mailbox;
use crate::runner::{Components, LoadForecast};
use crate::satellite::Satellite;
use crate::terminals::{Reply, Shard, ShardId, TerminalShards};
use crate::{admin, links};

/// What a worker receives from the other components and threads.
pub(crate) enum Message {
    Input(Input),
    /// Of another satellite.
    PeerFrame {
        from: SatelliteId,
        frame: Bytes,
        received_at: MonotonicTime,
    },
    /// A shard of the worker's terminals has its first socket.
    StartTerminals(ShardId),
    /// Of another worker's terminals, which route events to this one.
    Shard(Box<Shard>),
    /// Asks for an [`admin::Message::WorkerStatus`] with the same `id`.
    GetStatus {
        id: u64,
        filter: ReplicaFilter,
    },
    /// They are to run on the worker's thread.
    Components(Box<Components>),
}

/// The output of all workers of a thread in one turn, which shares writes and a log sync.
#[derive(Default)]
pub(crate) struct TurnOutput {
    pub(crate) link_messages: Vec<links::Message>,
    /// Each with the index of a worker of this satellite.
    pub(crate) local_frames: Vec<(u8, Input)>,
    pub(crate) log_submissions: Vec<Submission>,
}

pub(crate) struct Worker {
    satellite: Arc<Satellite>,
    pub(crate) index: u8,
    pub(crate) mailbox: Arc<Mailbox<Message>>,
    pub(crate) core: NodeCore,
    pub(crate) forecast: LoadForecast,
    terminals: TerminalShards,
    probes: PendingProbes,
    /// Whether the core must advance before its timeout.
    has_input: bool,
    /// Of the last log batch that the core knows to be durable.
    synced_number: u64,
    /// Both are empty between turns.
    messages: Vec<Message>,
    status_requests: Vec<(u64, ReplicaFilter)>,
    /// The satellite's state as last reported to the core.
    is_draining: bool,
    is_disk_full: bool,
    slot_digest: u64,
}

impl Worker {
    pub(crate) fn new(
        satellite: Arc<Satellite>,
        index: u8,
        mailbox: Arc<Mailbox<Message>>,
        records: Vec<LogRecord>,
    ) -> Self {
        let config = CoreConfig {
            address: WorkerAddress { satellite: satellite.id, worker: index },
            cluster: satellite.cluster.clone(),
            schedule: satellite.schedule.clone(),
            shared: satellite.shared.clone(),
            seed: rand::random(),
            replication: Default::default(),
            work_scale: 1,
        };
        // The first turn reads the satellite's state.
        mailbox.request_turn();
        Self {
            core: NodeCore::new(config, records, satellite.clock.read_time())
                .unwrap_or_else(|error| panic!("cannot start worker {index}: {error}")),
            satellite,
            index,
            mailbox,
            forecast: LoadForecast::default(),
            terminals: TerminalShards::new(index),
            probes: PendingProbes::default(),
            has_input: false,
            synced_number: 0,
            messages: Vec::new(),
            status_requests: Vec::new(),
            is_draining: false,
            is_disk_full: false,
            slot_digest: 0,
        }
    }

    /// Queues all input in the core, and appends the components for this thread to `arrivals`.
    pub(crate) fn take_input(&mut self, arrivals: &mut Vec<Components>) {
        if !self.mailbox.take_messages(&mut self.messages) {
            return;
        }
        // It precedes the heartbeats, whose responses report the disk's health.
        self.forward_sync();
        let (mut messages, now) = (mem::take(&mut self.messages), read_monotonic_clock());
        for message in messages.drain(..) {
            match message {
                Message::Input(input) => self.push_input(input),
                Message::PeerFrame { from, frame, received_at } => {
                    self.push_input(Input::PeerFrame { from, frame, age: now - received_at })
                }
                Message::StartTerminals(id) => {
                    let terminals = vec![self.terminals.start_shard(id, &self.satellite)];
                    arrivals.push(Components { terminals, ..Components::default() })
                }
                Message::Shard(shard) => self.terminals.add_shard(*shard),
                Message::GetStatus { id, filter } => {
                    self.status_requests.push((id, filter));
                    self.has_input = true;
                }
                Message::Components(components) => arrivals.push(*components),
            }
        }
        self.messages = messages;
        self.terminals.take_input(|input| {
            self.core.handle_input(input);
            self.has_input = true;
        });
        self.forward_satellite_state();
    }

    pub(crate) fn push_input(&mut self, input: Input) {
        self.core.handle_input(input);
        self.has_input = true;
    }

    pub(crate) fn join_round(&mut self, now: Now, round: Round) {
        self.has_input |= self.core.join_round(now.monotonic, round);
    }

    pub(crate) fn release_memory(&mut self) {
        self.mailbox.release_memory();
        self.core.release_memory();
        self.messages.shrink_to_fit();
        self.terminals.release_memory();
    }

    pub(crate) fn has_input(&self) -> bool {
        self.has_input
    }

    pub(crate) fn advance_core(&mut self, now: Now, output: &mut TurnOutput) {
        self.forward_sync();
        let Self { satellite, index, mailbox, terminals, probes, .. } = self;
        for answer in probes.take_answers(satellite) {
            self.core.handle_input(Input::ProbeAnswered(answer));
        }
        let mut io = WorkerIo {
            satellite,
            index: *index,
            mailbox,
            terminals,
            probes,
            output,
            yield_at: None,
        };
        self.core.advance(now, &mut io);
        self.has_input = false;
        let progress = &satellite.sync_progress[usize::from(*index)];
        if progress.set_awaited(self.core.is_sync_awaited(), self.synced_number) {
            mailbox.request_turn();
        }
    }

    /// Passes on the replies to terminals and operators.
    pub(crate) fn flush_replies(&mut self) {
        self.terminals.flush_replies(self.core.is_late_but_serving());
        for (id, filter) in mem::take(&mut self.status_requests) {
            self.report_status(id, filter);
        }
    }

    fn forward_sync(&mut self) {
        let batch_number = self.satellite.sync_progress[usize::from(self.index)].get_batch_number();
        if mem::replace(&mut self.synced_number, batch_number) < batch_number {
            self.push_input(Input::LogSynced { batch_number });
        }
    }

    fn forward_satellite_state(&mut self) {
        let (is_draining, is_disk_full) =
            (self.satellite.is_draining(), self.satellite.is_disk_full());
        if mem::replace(&mut self.is_draining, is_draining) != is_draining {
            self.push_input(Input::Draining(is_draining));
        }
        if mem::replace(&mut self.is_disk_full, is_disk_full) != is_disk_full {
            self.push_input(Input::DiskFull(is_disk_full));
        }
        let slots = self.satellite.network.get_slots();
        if slots.get_digest() != self.slot_digest {
            let table = slots.get_table();
            self.slot_digest = table.get_digest();
            self.push_input(Input::Slots(table));
        }
    }

    fn report_status(&self, id: u64, filter: ReplicaFilter) {
        let mut metrics = self.core.list_metrics();
        metrics.extend([
            ("workers", 1),
            ("dropped_worker_messages_total", self.mailbox.count_dropped_messages()),
        ]);
        let standby_copies = self.core.list_standby_copies(&filter);
        let (replicas, satellite) = (self.core.list_replicas(filter), self.satellite.clone());
        let histograms = self.core.list_histograms();
        let compared_archive_peers = self.core.list_compared_archive_peers();
        let send_status = move |metrics| {
            let status = admin::Message::WorkerStatus {
                id,
                replicas,
                standby_copies,
                compared_archive_peers,
                metrics,
                histograms,
            };
            satellite.start_admin().send_message(status);
        };
        self.terminals.collect_metrics(metrics, Box::new(send_status));
    }
}

/// Carries out the outputs of one core.
struct WorkerIo<'a> {
    satellite: &'a Arc<Satellite>,
    index: u8,
    mailbox: &'a Arc<Mailbox<Message>>,
    terminals: &'a mut TerminalShards,
    probes: &'a mut PendingProbes,
    output: &'a mut TurnOutput,
    /// When the core must yield, once it has begun to run tasks.
    yield_at: Option<Instant>,
}

impl Outputs for WorkerIo<'_> {
    fn send_to_peer(&mut self, to: WorkerAddress, priority: Priority, frame: Bytes) {
        if to.satellite != self.satellite.id {
            self.output.link_messages.push(links::Message::Frame(to, priority, frame));
        } else if to.worker < self.satellite.cluster.worker_count {
            let input = Input::PeerFrame { from: to.satellite, frame, age: Duration::ZERO };
            self.output.local_frames.push((to.worker, input));
        }
    }

    fn send_to_client(&mut self, connection: ConnectionId, frame: ServerFrame) {
        self.terminals.send_reply(connection, Reply::Frame(frame));
    }

    fn send_page(&mut self, connection: ConnectionId, id: u64, page: CachedPage) {
        self.terminals.send_reply(connection, Reply::Page(id, Some(page)));
    }

    fn reply_to_admin(&mut self, id: u64, result: Result<AdminResponse, Error>) {
        self.satellite.start_admin().send_message(admin::Message::CoreReply { id, result });
    }

    fn write_log(&mut self, batch_number: u64, operations: Vec<LogOperation>) {
        let _scope = MemoryPart::Logs.enter_scope();
        let submissions = &mut self.output.log_submissions;
        match submissions.iter_mut().find(|submission| submission.worker == self.index) {
            None => submissions.push(Submission { worker: self.index, batch_number, operations }),
            Some(submission) => {
                submission.batch_number = batch_number;
                submission.operations.extend(operations);
            }
        }
    }

    fn store_unsynced_record(&mut self, record: &LogRecord) {
        // A copy-on-write file system would end the process for a write that finds no space.
        if !self.satellite.is_disk_full() {
            self.satellite.unsynced_records.store_record(record);
        }
    }

    fn run_job(&mut self, job: Job) {
        let (mailbox, queued_at) = (self.mailbox.clone(), Instant::now());
        self.satellite.jobs.run_task(job.pool, move || {
            let job = job.run_after_delay(queued_at.elapsed());
            mailbox.send_message(Message::Input(Input::JobFinished(job)));
        });
    }

    fn prepare_connection(&mut self, to: SatelliteId) {
        self.output.link_messages.push(links::Message::PrepareConnection(to));
    }

    fn probe_satellite(&mut self, to: SatelliteId) {
        self.probes.send_probe(self.satellite, to);
    }

    fn record_lease_event(&mut self, event: LeaseEvent) {
        tracing::debug!(?event, "lease event");
        self.satellite.lease_events.record_event(event);
    }

    fn should_yield(&mut self, work_duration: Duration) -> bool {
        let now = Instant::now();
        now >= *self.yield_at.get_or_insert(now + work_duration)
    }
}
