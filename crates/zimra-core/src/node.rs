//! [`NodeCore`]: one turn of a worker, from inputs to outputs.

use std::cell::Ref;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::executor::LocalPool;
use zimra_config::ClusterConfig;
use zimra_orbit::Schedule;
use zimra_protocol::admin::{CoreRequest, ReplicaFilter, ReplicaStatus};
use zimra_protocol::api::ClientFrame;
use zimra_protocol::{
    GroupId, LogRecord, MonotonicTime, Now, Priority, SatelliteId, WorkerAddress,
};
use zimra_replication::GroupStatus;
use zimra_service::{Service, SharedState};
use zimra_social::CellState;

use crate::clients::Clients;
use crate::host::WorkerHost;
use crate::io::{ConnectionId, Input, Outputs};
use crate::wire::PeerMessage;
use crate::worker::Worker;

/// A wall clock that moves this much against the monotonic clock in one turn has been stepped.
const CLOCK_STEP_THRESHOLD: Duration = Duration::from_millis(20);

/// What a core needs to start.
pub struct CoreConfig {
    /// The worker that the core is.
    pub address: WorkerAddress,
    /// The cluster's settings.
    pub cluster: Arc<ClusterConfig>,
    /// The schedule built from `cluster`.
    pub schedule: Arc<Schedule>,
    /// The state that all workers of the satellite share.
    pub shared: SharedState,
    /// The source of incarnation ids, salts and tokens. It must be secret and new at every start.
    pub seed: [u8; 32],
    /// The timeouts and bounds of replication.
    pub replication: zimra_replication::Config,
}

/// One worker of one satellite.
pub struct NodeCore {
    worker: Rc<Worker>,
    clients: Clients,
    tasks: LocalPool,
    inputs: Vec<Input>,
    /// Each with the time for which it has waited.
    client_frames: Vec<(ConnectionId, ClientFrame, Duration)>,
}

impl NodeCore {
    /// Starts a new incarnation from the log `records` of this worker's groups. The driver then
    /// calls [`Self::advance`] without waiting for input.
    pub fn new(config: CoreConfig, records: Vec<LogRecord>, now: Now) -> Self {
        let tasks = LocalPool::new();
        let worker = Rc::new(Worker::new(&config, records, now, tasks.spawner()));
        let CoreConfig { address, cluster, schedule, shared, .. } = config;
        worker.engine.borrow_mut().set_hosts(schedule.get_hosts());
        for (group, satellites) in list_directory_groups(&cluster, &schedule, address) {
            worker.engine.borrow_mut().ensure_fixed_group(now.monotonic, group, satellites);
        }
        let host = Rc::new(WorkerHost(worker.clone()));
        worker.service.replace(Some(Service::new(host, address, cluster, schedule, shared)));
        let groups = worker.engine.borrow().list_groups();
        groups.into_iter().for_each(|group| worker.track_replica(group));
        Self {
            clients: Clients::new(worker.clone()),
            worker,
            tasks,
            inputs: Vec::new(),
            client_frames: Vec::new(),
        }
    }

    /// Returns whether the worker at `address` must run even without log records or input.
    pub fn is_needed_at_start(
        cluster: &ClusterConfig,
        schedule: &Schedule,
        address: WorkerAddress,
    ) -> bool {
        list_directory_groups(cluster, schedule, address).next().is_some()
    }

    /// Queues `input` for the next [`Self::advance`]. The driver bounds the input of one turn.
    pub fn handle_input(&mut self, input: Input) {
        self.inputs.push(input);
    }

    /// Runs one turn: handles the queued input and the expired timers.
    ///
    /// `now` must be read after the input was received. A read lease that is valid at `now` then
    /// proves that the state is no older than any request in the input, however long the process
    /// is paused afterwards.
    pub fn advance(&mut self, now: Now, outputs: &mut impl Outputs) {
        self.set_time(now);
        self.worker.admission.begin_turn();
        let mut inputs = std::mem::take(&mut self.inputs);
        inputs.drain(..).for_each(|input| self.apply_input(input));
        self.inputs = inputs;
        self.worker.report_congestion_to_engine();
        // The service learns of every applied command before a request reads the state.
        self.worker.handle_engine_events(outputs);
        self.clients.handle_frames(self.client_frames.drain(..), outputs);
        loop {
            self.worker.pending_calls.borrow_mut().deliver_elections();
            self.tasks.run_until_stalled();
            let is_any_refused = self.worker.submit_proposals();
            self.worker.engine.borrow_mut().advance(now.monotonic);
            if !self.worker.handle_engine_events(outputs) && !is_any_refused {
                break;
            }
        }
        self.flush_outputs(outputs);
    }

    /// Returns when [`Self::advance`] must next be called without input. It may be in the past.
    pub fn poll_timeout(&self) -> Option<MonotonicTime> {
        let engine_deadline = self.worker.engine.borrow().poll_timeout();
        let deadlines = [
            engine_deadline,
            self.worker.timers.get_next_deadline(),
            self.worker.get_round_deadline(),
            self.worker.outgoing.borrow().get_deadline(),
        ];
        deadlines.into_iter().flatten().min()
    }

    /// Describes the local replicas that `filter` selects, as of the last turn.
    pub fn list_replicas(&self, filter: ReplicaFilter) -> Vec<ReplicaStatus> {
        self.worker.list_replicas(filter)
    }

    /// Returns the metrics of the core and the service. A counter's name ends in `_total`.
    pub fn list_metrics(&self) -> Vec<(&'static str, u64)> {
        self.worker.list_metrics()
    }

    /// Returns the groups with a local replica, in ascending order.
    pub fn list_groups(&self) -> Vec<GroupId> {
        self.worker.engine.borrow().list_groups()
    }

    /// Returns the local replica's view of `group`. Unlike [`Self::list_replicas`], it does not
    /// test the read lease, so it has no effect on later turns.
    pub fn get_group_status(&self, group: GroupId) -> Option<GroupStatus> {
        self.worker.get_status(group)
    }

    /// Returns the committed state of the local replica, if `group` is an active cell.
    pub fn get_cell_state(&self, group: GroupId) -> Option<Ref<'_, CellState>> {
        let engine = self.worker.engine.borrow();
        Ref::filter_map(engine, |engine| engine.get_state(group)?.as_cell()).ok()
    }

    fn set_time(&self, now: Now) {
        let previous = self.worker.get_time();
        let expected_wall = previous.wall + (now.monotonic - previous.monotonic);
        if (now.wall - expected_wall).max(expected_wall - now.wall) > CLOCK_STEP_THRESHOLD {
            self.worker.placement_outdated.notify(usize::MAX);
        }
        self.worker.timers.set_time(now);
    }

    fn apply_input(&mut self, input: Input) {
        let worker = &self.worker;
        match input {
            Input::PeerFrame { from, frame } => {
                if let Err(error) = worker.handle_peer_frame(from, &frame) {
                    worker.counters.malformed_frames.increment();
                    tracing::warn!(%from, %error, "dropped the rest of a malformed frame");
                }
            }
            Input::ClientConnected { connection, terminal } => {
                self.clients.open_connection(connection, terminal)
            }
            Input::ClientFrame { connection, frame } => {
                self.client_frames.push((connection, frame, worker.admission.backlog.get()))
            }
            Input::ClientClosed { connection } => self.clients.close_connection(connection),
            Input::Admin { id, request } => {
                worker.spawn_task(Box::pin(execute_admin_request(worker.clone(), id, request)))
            }
            Input::LogSynced { batch_number } => {
                worker.engine.borrow_mut().handle_synced(worker.get_time().monotonic, batch_number);
            }
            Input::CheckpointRequested(group) => {
                worker.engine.borrow_mut().request_checkpoint(group)
            }
            Input::JobFinished(job) => worker.jobs.borrow_mut().finish_job(job),
            Input::Draining(is_draining) => {
                worker.is_draining.set(is_draining);
                self.update_replica_acceptance();
            }
            Input::DiskFull(is_full) => {
                worker.is_disk_full.set(is_full);
                self.update_replica_acceptance();
            }
            Input::Backlog(backlog) => worker.admission.backlog.set(backlog),
            Input::RunQueueDelay(delay) => worker.set_run_queue_delay(delay),
        }
    }

    fn update_replica_acceptance(&self) {
        self.worker.engine.borrow_mut().set_accepting_replicas(self.worker.is_accepting_replicas());
        self.worker.placement_outdated.notify(usize::MAX);
    }

    fn flush_outputs(&self, outputs: &mut impl Outputs) {
        let worker = &self.worker;
        let mut engine = worker.engine.borrow_mut();
        while let Some((batch_number, operations)) = engine.poll_log_batch() {
            outputs.write_log(batch_number, operations);
        }
        while let Some(message) = engine.poll_message() {
            let priority = if message.is_bulk { Priority::Bulk } else { Priority::Control };
            worker.send_message(
                worker.get_peer_address(message.to),
                priority,
                &PeerMessage::Replication(&message.frame),
            );
        }
        worker.outgoing.borrow_mut().flush(worker.get_time().monotonic, outputs);
        worker.jobs.borrow_mut().flush(outputs);
        for satellite in worker.router.borrow_mut().expected_peers.drain(..) {
            if satellite != worker.address.satellite {
                outputs.prepare_connection(satellite);
            }
        }
    }
}

impl Drop for NodeCore {
    fn drop(&mut self) {
        self.worker.service.take();
    }
}

fn list_directory_groups(
    cluster: &ClusterConfig,
    schedule: &Schedule,
    address: WorkerAddress,
) -> impl Iterator<Item = (GroupId, [SatelliteId; 3])> {
    (0..cluster.directory_shard_count)
        .map(|shard| (GroupId::Directory(shard), schedule.get_directory_satellites(shard)))
        .filter(move |(group, satellites)| {
            satellites.contains(&address.satellite)
                && group.select_worker(cluster.worker_count) == address.worker
        })
}

async fn execute_admin_request(worker: Rc<Worker>, id: u64, request: CoreRequest) {
    let service = worker.get_service();
    let result = match request {
        CoreRequest::Import { cell, batch } => service.import_batch(cell, batch).await,
        CoreRequest::Archive { cell } => service.archive_cell(cell).await,
        CoreRequest::Suspend { account, is_suspended } => {
            service.suspend_account(account, is_suspended).await
        }
        CoreRequest::ForceRecovery { group } => {
            worker.engine.borrow_mut().force_recovery(worker.get_time().monotonic, group);
            Ok(())
        }
    };
    worker.outgoing.borrow_mut().admin_replies.push((id, result));
}
