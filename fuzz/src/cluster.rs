//! [`Cluster`]: node cores on virtual time, with an instant network and disk.
//!
//! Every run is identical up to the fuzzed input, so the ids, tokens and incarnations in a recorded
//! frame are valid in the next run.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use zimra_config::ClusterConfig;
use zimra_core::{ConnectionId, CoreConfig, Input, Job, NodeCore, Outputs, SharedState};
use zimra_orbit::Schedule;
use zimra_protocol::admin::LeaseEvent;
use zimra_protocol::api::{ClientFrame, ServerFrame};
use zimra_protocol::{
    Error, IdCipher, LogOperation, LogRecord, MonotonicTime, Now, Priority, SatelliteId, Timestamp,
    WorkerAddress,
};
use zimra_service::MemoryStore;

const ACCESS_SATELLITE: SatelliteId = SatelliteId(0);
const CONNECTION: ConnectionId = ConnectionId(0);
const EPOCH_UNIX_MS: u64 = 1_800_000_000_000;
const REPLY_TIMEOUT: Duration = Duration::from_secs(2);

static SETTINGS: LazyLock<(Arc<ClusterConfig>, Arc<Schedule>)> = LazyLock::new(|| {
    let mut config = ClusterConfig::load_dev();
    config.epoch_unix_ms = EPOCH_UNIX_MS;
    config.worker_count = 1;
    config.directory_shard_count = 1;
    config.archive_tail_age_s = 1;
    config.password_hash.memory_kib = 8;
    config.password_hash.iteration_count = 1;
    let schedule = config.build_schedule().expect("the dev profile is valid");
    (Arc::new(config), Arc::new(schedule))
});

/// A frame that is delivered instead of the peer frame at `index`.
pub struct FrameReplacement {
    pub index: usize,
    pub frame: Bytes,
}

/// A cluster whose satellites start at their first input, and a record of its traffic.
#[derive(Default)]
pub struct Cluster {
    pub client_frames: Vec<ClientFrame>,
    pub peer_frames: Vec<Bytes>,
    pub logs: BTreeMap<SatelliteId, Vec<LogOperation>>,
    pub replacement: Option<FrameReplacement>,
    cores: BTreeMap<SatelliteId, NodeCore>,
    inputs: VecDeque<(SatelliteId, Input)>,
    replies: VecDeque<ServerFrame>,
    time: MonotonicTime,
}

impl Cluster {
    /// Starts the directory's satellites, and connects one client.
    pub fn start() -> Self {
        let mut cluster = Self::default();
        for satellite in SETTINGS.1.get_directory_satellites(0) {
            assert!(cluster.restart_satellite(satellite, Vec::new()));
        }
        let connected = Input::ClientConnected {
            connection: CONNECTION,
            terminal: 0,
            unacknowledged_bytes: Default::default(),
        };
        cluster.inputs.push_back((ACCESS_SATELLITE, connected));
        cluster
    }

    /// Starts a new incarnation of `satellite` from the log `records`. Returns `false`, and starts
    /// none, if a record does not decode.
    pub fn restart_satellite(&mut self, satellite: SatelliteId, records: Vec<LogRecord>) -> bool {
        let Some(core) = self.create_core(satellite, records) else { return false };
        self.cores.insert(satellite, core);
        self.inputs.push_back((satellite, Input::Draining(false)));
        true
    }

    /// Sends `frame`, and returns the next frame that the client receives within the timeout.
    pub fn exchange_frame(&mut self, frame: ClientFrame) -> Option<ServerFrame> {
        self.client_frames.push(frame.clone());
        let input = Input::ClientFrame { connection: CONNECTION, frame, age: Duration::ZERO };
        self.inputs.push_back((ACCESS_SATELLITE, input));
        let deadline = self.time + REPLY_TIMEOUT;
        while self.replies.is_empty() && self.run_turn(deadline) {}
        self.replies.pop_front()
    }

    /// Queues `frame` for the access satellite, as if its neighbour had sent it.
    pub fn inject_peer_frame(&mut self, frame: Bytes) {
        self.inputs.push_back((
            ACCESS_SATELLITE,
            Input::PeerFrame { from: SatelliteId(1), frame, age: Duration::ZERO },
        ));
    }

    pub fn advance_time(&mut self, duration: Duration) {
        let deadline = self.time + duration;
        while self.run_turn(deadline) {}
    }

    /// Handles the next input or timer. Returns `false` if there is none before `deadline`.
    fn run_turn(&mut self, deadline: MonotonicTime) -> bool {
        let (satellite, input) = match self.inputs.pop_front() {
            Some((satellite, input)) => (satellite, Some(input)),
            None => {
                let timer = self.find_next_timer().filter(|(time, _)| *time <= deadline);
                self.time = self.time.max(timer.map_or(deadline, |(time, _)| time));
                let Some((_, satellite)) = timer else { return false };
                (satellite, None)
            }
        };
        let core = self.cores.remove(&satellite);
        let mut core =
            core.or_else(|| self.create_core(satellite, Vec::new())).expect("an empty log decodes");
        if let Some(input) = input {
            core.handle_input(input);
        }
        core.advance(self.get_time(), &mut SatelliteOutputs { satellite, cluster: self });
        self.cores.insert(satellite, core);
        true
    }

    fn find_next_timer(&self) -> Option<(MonotonicTime, SatelliteId)> {
        self.cores.iter().filter_map(|(id, core)| Some((core.poll_timeout()?, *id))).min()
    }

    fn get_time(&self) -> Now {
        Now { monotonic: self.time, wall: Timestamp(EPOCH_UNIX_MS * 1000 + self.time.0) }
    }

    fn create_core(&self, satellite: SatelliteId, records: Vec<LogRecord>) -> Option<NodeCore> {
        let mut seed = [satellite.0 as u8; 32];
        // A restart on a log must not repeat the incarnation ids of the run that wrote it.
        seed[0] = records.is_empty().into();
        let config = CoreConfig {
            address: WorkerAddress { satellite, worker: 0 },
            cluster: SETTINGS.0.clone(),
            schedule: SETTINGS.1.clone(),
            shared: SharedState::in_memory(
                IdCipher::new([1; 16]),
                Arc::new(MemoryStore::default()),
            ),
            seed,
            replication: Default::default(),
            work_scale: 1,
        };
        NodeCore::new(config, records, self.get_time()).ok()
    }
}

struct SatelliteOutputs<'a> {
    satellite: SatelliteId,
    cluster: &'a mut Cluster,
}

impl Outputs for SatelliteOutputs<'_> {
    fn send_to_peer(&mut self, to: WorkerAddress, _: Priority, frame: Bytes) {
        let Cluster { peer_frames, replacement, inputs, .. } = self.cluster;
        let replacement = replacement.take_if(|replacement| replacement.index == peer_frames.len());
        let frame = replacement.map_or(frame, |replacement| replacement.frame);
        peer_frames.push(frame.clone());
        // Like the transport, drop a frame for a satellite that does not exist.
        if usize::from(to.satellite.0) < SETTINGS.0.constellation.get_satellite_count() {
            inputs.push_back((
                to.satellite,
                Input::PeerFrame { from: self.satellite, frame, age: Duration::ZERO },
            ));
        }
    }

    fn send_to_client(&mut self, _: ConnectionId, frame: ServerFrame) {
        if !matches!(frame, ServerFrame::Timing { .. }) {
            self.cluster.replies.push_back(frame);
        }
    }

    fn write_log(&mut self, batch_number: u64, operations: Vec<LogOperation>) {
        self.cluster.logs.entry(self.satellite).or_default().extend(operations);
        self.cluster.inputs.push_back((self.satellite, Input::LogSynced { batch_number }));
    }

    fn run_job(&mut self, job: Job) {
        self.cluster
            .inputs
            .push_back((self.satellite, Input::JobFinished(job.run_after_delay(Duration::ZERO))));
    }

    fn reply_to_admin(&mut self, _: u64, _: Result<zimra_protocol::admin::AdminResponse, Error>) {}

    fn prepare_connection(&mut self, _: SatelliteId) {}

    fn record_lease_event(&mut self, _: LeaseEvent) {}
}
