//! The state that a core shares with its tasks. Other modules add the methods.
//!
//! No borrow of a field is held across an await.

use std::cell::{Cell, RefCell};
use std::sync::Arc;

use event_listener::Event;
use futures::FutureExt;
use futures::executor::LocalSpawner;
use futures::future::{AbortHandle, LocalBoxFuture, abortable};
use futures::task::LocalSpawn;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha12Rng;
use zimra_config::ClusterConfig;
use zimra_orbit::Schedule;
use zimra_protocol::{LogRecord, Now, Priority, SatelliteId, WorkerAddress};
use zimra_replication::Engine;
use zimra_service::Service;

use crate::admission::Admission;
use crate::congestion::Congestion;
use crate::execution::ExecutingCalls;
use crate::failovers::Failovers;
use crate::group_state::GroupState;
use crate::jobs::Jobs;
use crate::metrics::Counters;
use crate::node::CoreConfig;
use crate::outgoing::Outgoing;
use crate::pending_calls::PendingCalls;
use crate::proposals::Proposals;
use crate::replicas::Replicas;
use crate::resend_budget::ResendBudget;
use crate::router::Router;
use crate::timers::Timers;
use crate::wire::PeerMessage;

pub(crate) struct Worker {
    pub(crate) address: WorkerAddress,
    pub(crate) cluster: Arc<ClusterConfig>,
    pub(crate) schedule: Arc<Schedule>,
    pub(crate) timers: Timers,
    pub(crate) counters: Counters,
    pub(crate) admission: Admission,
    pub(crate) congestion: RefCell<Congestion>,
    pub(crate) random: RefCell<ChaCha12Rng>,
    pub(crate) engine: RefCell<Engine<GroupState>>,
    pub(crate) staging_bytes_per_second: u64,
    pub(crate) replicas: RefCell<Replicas>,
    pub(crate) failovers: RefCell<Failovers>,
    pub(crate) resend_budget: RefCell<ResendBudget>,
    pub(crate) router: RefCell<Router>,
    pub(crate) proposals: RefCell<Proposals>,
    pub(crate) pending_calls: RefCell<PendingCalls>,
    pub(crate) executing_calls: RefCell<ExecutingCalls>,
    pub(crate) jobs: RefCell<Jobs>,
    pub(crate) outgoing: RefCell<Outgoing>,
    pub(crate) is_draining: Cell<bool>,
    pub(crate) is_disk_full: Cell<bool>,
    /// Notified when the holder, readability or membership of any local replica changes.
    pub(crate) replica_changed: Event,
    /// Notified when placements must be planned again before their scheduled time.
    pub(crate) placement_outdated: Event,
    /// The service refers to the worker in turn, so the core clears this when it is dropped.
    pub(crate) service: RefCell<Option<Service>>,
    spawner: LocalSpawner,
}

/// Cancels its task when dropped.
pub(crate) struct TaskHandle(AbortHandle);

impl Drop for TaskHandle {
    fn drop(&mut self) {
        self.0.abort();
    }
}

impl Worker {
    pub(crate) fn new(
        config: &CoreConfig,
        records: Vec<LogRecord>,
        now: Now,
        spawner: LocalSpawner,
    ) -> Self {
        let mut random = ChaCha12Rng::from_seed(config.seed);
        let replication = config.replication.clone();
        let timers = Timers::default();
        timers.set_time(now);
        Self {
            address: config.address,
            cluster: config.cluster.clone(),
            schedule: config.schedule.clone(),
            timers,
            counters: Counters::default(),
            admission: Admission::default(),
            congestion: RefCell::default(),
            staging_bytes_per_second: replication.early_staging_bytes_per_second,
            engine: Engine::new(
                replication,
                config.address.satellite,
                random.random(),
                records,
                now.monotonic,
            )
            .into(),
            replicas: RefCell::default(),
            failovers: RefCell::default(),
            resend_budget: RefCell::default(),
            router: Router::new(config.schedule.clone()).into(),
            proposals: RefCell::default(),
            pending_calls: PendingCalls::new(&mut random).into(),
            random: random.into(),
            executing_calls: RefCell::default(),
            jobs: RefCell::default(),
            outgoing: RefCell::default(),
            is_draining: Cell::new(false),
            is_disk_full: Cell::new(false),
            replica_changed: Event::new(),
            placement_outdated: Event::new(),
            service: RefCell::new(None),
            spawner,
        }
    }

    pub(crate) fn get_time(&self) -> Now {
        self.timers.get_time()
    }

    pub(crate) fn get_service(&self) -> Service {
        self.service.borrow().clone().expect("tasks run only while the core has its service")
    }

    pub(crate) fn is_accepting_replicas(&self) -> bool {
        !self.is_draining.get() && !self.is_disk_full.get()
    }

    /// Returns the worker of `satellite` that carries the same groups as this one.
    pub(crate) fn get_peer_address(&self, satellite: SatelliteId) -> WorkerAddress {
        WorkerAddress { satellite, ..self.address }
    }

    pub(crate) fn send_message(
        &self,
        to: WorkerAddress,
        priority: Priority,
        message: &PeerMessage,
    ) {
        self.outgoing.borrow_mut().push_message(to, priority, message);
    }

    pub(crate) fn spawn_task(&self, task: LocalBoxFuture<'static, ()>) {
        self.counters.started_tasks.increment();
        // Spawning fails only while the core is being dropped.
        _ = self.spawner.spawn_local_obj(task.into());
    }

    pub(crate) fn spawn_cancellable_task(
        &self,
        task: impl Future<Output = ()> + 'static,
    ) -> TaskHandle {
        let (task, handle) = abortable(task);
        self.spawn_task(Box::pin(task.map(drop)));
        TaskHandle(handle)
    }
}
