//! [`Cluster`]: the real node cores, driven by simulated time, links and disks.

mod archive;
mod clock;
mod conditions;
mod costs;
mod event_loop;
mod ground;
mod host;
mod log;
mod machines;
mod network;
mod probes;
mod process;
mod queue;
mod slots;
mod throttle;
mod turn;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::channel::oneshot;
use xxhash_rust::xxh3::Xxh3Default;
use zimra_config::ClusterConfig;
use zimra_core::{Input, NodeCore};
use zimra_orbit::Schedule;
use zimra_protocol::admin::{CoreRequest, LeaseEvent};
use zimra_protocol::api::Response;
use zimra_protocol::{
    Error, GroupId, IdCipher, LogRecord, SatelliteId, SlotTable, Timestamp, WorkerAddress,
};

use self::archive::SimulatedArchive;
pub(crate) use self::conditions::Condition;
use self::conditions::Conditions;
use self::ground::GroundLinks;
use self::log::SimulatedLog;
use self::machines::Machines;
pub(crate) use self::machines::{MachineSize, Usage};
pub(crate) use self::network::NetworkQuality;
use self::process::Process;
use self::queue::{Event, EventQueue};
use self::slots::SlotCopy;
pub(crate) use self::throttle::Throttle;
use crate::random::Random;

/// The true time at which every run starts.
pub(crate) const START_TIME: Timestamp = Timestamp(1_000_000_000);

/// The timing of every satellite's processor, disk and clock.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Hardware {
    pub(crate) max_turn_delay_us: u64,
    /// What one task or batch of reads counts toward the time after which a turn yields.
    pub(crate) turn_step_duration: Duration,
    pub(crate) max_sync_delay_us: u64,
    pub(crate) max_clock_drift_ppm: u64,
    /// Whether a pause stops the monotonic clock too, as the suspension of a virtual machine does.
    pub(crate) pause_stops_clock: bool,
}

/// Something that no client can see.
pub(crate) enum Observation {
    Lease(SatelliteId, LeaseEvent),
    /// A worker submitted records of `group`, and thereby may have changed its replica's status.
    Written {
        address: WorkerAddress,
        group: GroupId,
        is_checkpoint_incomplete: bool,
    },
    Synced(SatelliteId, LogRecord),
    /// The acknowledgement of a message or post left a satellite.
    Acknowledged(Box<Response>),
}

pub(crate) struct Satellite {
    pub(crate) log: SimulatedLog,
    pub(crate) archive: SimulatedArchive,
    /// The end of the latest pause or stop.
    pub(crate) responsive_since: Timestamp,
    slots: SlotCopy,
    conditions: Conditions,
    clock_offset_us: i64,
    /// When the satellite's link has transmitted everything that is queued.
    link_idle_at: Timestamp,
    /// `None` while the satellite is stopped, and before its first use.
    process: Option<Process>,
}

pub(crate) struct Cluster {
    pub(crate) config: Arc<ClusterConfig>,
    pub(crate) schedule: Arc<Schedule>,
    pub(crate) cipher: IdCipher,
    pub(crate) push_sender: Arc<zimra_service::MemoryPushSender>,
    pub(crate) network: NetworkQuality,
    /// The satellites that have been used. Most of a large constellation never is.
    pub(crate) satellites: BTreeMap<SatelliteId, Satellite>,
    /// Every change that an operator has made. A satellite's copy may lack some.
    pub(crate) slots: Arc<SlotTable>,
    pub(crate) observations: Vec<Observation>,
    pub(crate) event_count: u64,
    /// A hash of every frame between satellites, with its time.
    pub(crate) traffic_hash: Xxh3Default,
    /// The frames that the network has duplicated, with the times at which they were sent.
    duplicated_frames: Vec<(Timestamp, Bytes)>,
    /// The recent frames that a cut link or a stopped satellite has dropped, oldest first.
    dropped_frames: VecDeque<(Timestamp, Bytes)>,
    hardware: Hardware,
    random: Random,
    queue: EventQueue,
    ground: GroundLinks,
    /// Only load scenarios have them.
    machines: Option<Machines>,
    /// The index is the request's id.
    admin_replies: Vec<Option<oneshot::Sender<Result<(), Error>>>>,
    /// The end of the latest whole-cluster stop.
    stopped_until: Timestamp,
}

impl Cluster {
    pub(crate) fn new(
        config: Arc<ClusterConfig>,
        hardware: Hardware,
        network: NetworkQuality,
        random: Random,
    ) -> Self {
        let schedule = Arc::new(config.build_schedule().expect("the drawn configuration is valid"));
        let mut cluster = Self {
            config,
            schedule,
            cipher: IdCipher::new(random.draw_bytes()),
            push_sender: Arc::default(),
            network,
            satellites: BTreeMap::new(),
            slots: Arc::new(SlotTable::from_release(zimra_protocol::RELEASE)),
            observations: Vec::new(),
            event_count: 0,
            traffic_hash: Xxh3Default::new(),
            duplicated_frames: Vec::new(),
            dropped_frames: VecDeque::new(),
            hardware,
            random,
            queue: EventQueue::new(START_TIME),
            ground: GroundLinks::default(),
            machines: None,
            admin_replies: Vec::new(),
            stopped_until: START_TIME,
        };
        for shard in 0..cluster.config.directory_shard_count {
            for satellite in cluster.schedule.get_directory_founders(shard) {
                cluster.apply_conditions(satellite);
            }
        }
        cluster
    }

    pub(crate) fn get_time(&self) -> Timestamp {
        self.queue.now
    }

    pub(crate) fn is_stopped(&self) -> bool {
        self.queue.now < self.stopped_until
    }

    pub(crate) fn start_timer(&mut self, duration: Duration) -> oneshot::Receiver<()> {
        let (sender, receiver) = oneshot::channel();
        self.queue.schedule_event(self.queue.now + duration, Event::Timer(sender));
        receiver
    }

    pub(crate) fn send_admin_request(
        &mut self,
        address: WorkerAddress,
        request: CoreRequest,
    ) -> oneshot::Receiver<Result<(), Error>> {
        let (id, (sender, receiver)) = (self.admin_replies.len() as u64, oneshot::channel());
        self.admin_replies.push(Some(sender));
        self.push_input(address, Input::Admin { id, request });
        receiver
    }

    pub(crate) fn get_satellite(&mut self, id: SatelliteId) -> &mut Satellite {
        self.satellites.entry(id).or_insert_with(|| {
            let max_offset_us = (self.config.emulation.maximum_clock_offset_ms * 1000.0) as i64;
            Satellite {
                log: SimulatedLog::default(),
                archive: SimulatedArchive::default(),
                responsive_since: self.stopped_until,
                slots: SlotCopy::new(self.slots.clone()),
                conditions: Conditions::default(),
                clock_offset_us: self.random.draw_number(-max_offset_us..=max_offset_us),
                link_idle_at: START_TIME,
                process: None,
            }
        })
    }

    pub(crate) fn find_core(&self, address: WorkerAddress) -> Option<&NodeCore> {
        let process = self.satellites.get(&address.satellite)?.process.as_ref()?;
        process.workers.get(&address.worker).map(|worker| &worker.core)
    }

    /// Returns the time of a running worker's next turn, unless it waits only for input.
    pub(crate) fn find_next_turn_time(&self, address: WorkerAddress) -> Option<Timestamp> {
        let process = self.satellites.get(&address.satellite)?.process.as_ref()?;
        Some(process.workers.get(&address.worker)?.next_turn?.time)
    }

    /// Returns the cores of all running workers.
    pub(crate) fn list_cores(&self) -> impl Iterator<Item = (WorkerAddress, &NodeCore)> {
        self.satellites.iter().flat_map(|(&satellite, state)| {
            let workers = state.process.iter().flat_map(|process| &process.workers);
            workers.map(move |(&worker, state)| (WorkerAddress { satellite, worker }, &state.core))
        })
    }

    /// Backs up some archive stores, and asks some replicas for a checkpoint as a full log would.
    pub(crate) fn run_disk_maintenance(&mut self) {
        let mut requests = Vec::new();
        for (&satellite, state) in &mut self.satellites {
            if self.random.draw_bool(0.1) {
                state.archive.take_backup();
                let groups = state.log.replay_records().into_keys();
                requests.extend(groups.map(|group| (satellite, group)));
            }
        }
        for (satellite, group) in requests {
            let worker = group.select_worker(self.config.get_worker_layout());
            self.push_input(WorkerAddress { satellite, worker }, Input::CheckpointRequested(group));
        }
    }

    /// Advances the time to the next event and handles it.
    pub(crate) fn handle_next_event(&mut self) {
        let event = self.queue.pop_event().expect("the scenario always has a timer");
        self.event_count += 1;
        self.handle_event(event);
    }

    fn handle_event(&mut self, event: Event) {
        if let Event::PeerFrame { from, .. } | Event::ServerFrame { from, .. } = &event
            && let Some(end) = self.satellites[from].conditions.find_end(Condition::Paused)
        {
            self.queue.schedule_event(end, event);
            return;
        }
        match event {
            Event::Turn(address) if self.machines.is_some() => self.request_charged_turn(address),
            Event::Turn(address) => self.run_turn(address),
            Event::PeerFrame { from, to, priority, frame } => {
                self.deliver_peer_frame(from, to, priority, frame)
            }
            Event::ProbeReturned { from, to } => self.answer_probe(from, to),
            Event::ClientInput(address, input) => self.push_input(address, *input),
            Event::ServerFrame { connection, frame, .. } => {
                self.ground.deliver_frame(connection, *frame);
            }
            Event::SyncFinished(satellite) => self.finish_sync(satellite),
            Event::Job(address, job) => {
                self.push_input(address, Input::JobFinished(job.run_after_delay(Duration::ZERO)))
            }
            Event::ConditionEnded(satellite) => self.apply_conditions(satellite),
            Event::Timer(sender) => _ = sender.send(()),
            Event::Work(thread, cost, event) => self.submit_work(thread, cost, *event),
            Event::ThreadRan(thread) => self.handle_thread_ran(thread),
            Event::TurnStarted(address) => self.start_charged_turn(address),
            Event::TurnFinished(address, outputs) => {
                self.finish_charged_turn(address, *outputs);
            }
            Event::HandshakeFinished(address, connection) => {
                self.finish_handshake(address, connection);
            }
            Event::TerminalFrame(address, cell, connection, frame) => {
                self.deliver_terminal_frame(address, cell, connection, frame.map(|it| *it));
            }
        }
    }
}
