//! [`Worker`]: what every part of a core shares: its identity, the time, its tasks and its output.
//!
//! No part holds a borrow of a field across an await.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;

use futures::future::LocalBoxFuture;
use rand_chacha::ChaCha12Rng;
use zimra_config::ClusterConfig;
use zimra_orbit::Schedule;
use zimra_protocol::api::ServerFrame;
use zimra_protocol::{MonotonicTime, Now, Priority, SatelliteId, SlotTable, WorkerAddress};
use zimra_replication::ReadTicket;
use zimra_service::Permit;

use crate::executor::Spawner;
pub(crate) use crate::executor::TaskHandle;
use crate::ingress::request_counts::RequestCounters;
use crate::ingress::slowdown::Slowdown;
use crate::io::ConnectionId;
use crate::jobs::Jobs;
use crate::metrics::Counters;
use crate::rpc::outgoing::Outgoing;
use crate::rpc::relay_routes::HostPaths;
use crate::rpc::slot_probes::SlotProbes;
use crate::rpc::wire::PeerMessage;
use crate::timers::Timers;

pub(crate) struct Worker {
    pub(crate) address: WorkerAddress,
    pub(crate) cluster: Arc<ClusterConfig>,
    pub(crate) schedule: Arc<Schedule>,
    pub(crate) slots: RefCell<Arc<SlotTable>>,
    pub(crate) timers: Timers,
    pub(crate) counters: Counters,
    pub(crate) request_counters: RequestCounters,
    pub(crate) slowdown: Cell<Slowdown>,
    pub(crate) random: RefCell<ChaCha12Rng>,
    pub(crate) jobs: RefCell<Jobs>,
    pub(crate) outgoing: RefCell<Outgoing>,
    pub(crate) host_paths: HostPaths,
    pub(crate) slot_probes: SlotProbes,
    /// The deadline of the request that the running task serves.
    task_deadline: Cell<MonotonicTime>,
    /// The permit of the client request that the running task serves.
    task_permit: Cell<Option<Permit>>,
    task_ticket: Cell<Option<TaskTicket>>,
    spawner: Spawner,
}

/// The ticket of the call that the running task executes.
#[derive(Clone, Copy)]
pub(crate) struct TaskTicket {
    pub(crate) ticket: ReadTicket,
    pub(crate) is_client_write: bool,
}

impl Worker {
    pub(crate) fn new(
        address: WorkerAddress,
        cluster: Arc<ClusterConfig>,
        schedule: Arc<Schedule>,
        random: ChaCha12Rng,
        spawner: Spawner,
    ) -> Self {
        Self {
            address,
            cluster,
            schedule,
            slots: RefCell::default(),
            timers: Timers::default(),
            counters: Counters::default(),
            request_counters: RequestCounters::default(),
            slowdown: Cell::default(),
            random: random.into(),
            jobs: RefCell::default(),
            outgoing: RefCell::default(),
            host_paths: RefCell::default(),
            slot_probes: SlotProbes::default(),
            task_deadline: Cell::new(MonotonicTime::NEVER),
            task_permit: Cell::default(),
            task_ticket: Cell::default(),
            spawner,
        }
    }

    pub(crate) fn get_time(&self) -> Now {
        self.timers.get_time()
    }

    pub(crate) fn get_slots(&self) -> Arc<SlotTable> {
        self.slots.borrow().clone()
    }

    /// Returns the time at which the running task will be cancelled.
    pub(crate) fn get_task_deadline(&self) -> MonotonicTime {
        self.task_deadline.get()
    }

    /// Runs `work` until `deadline`, which the calls that it makes inherit. Its spawned tasks do not.
    pub(crate) async fn run_with_deadline<F: Future + Unpin>(
        &self,
        deadline: MonotonicTime,
        mut work: F,
    ) -> Option<F::Output> {
        let work = poll_fn(|context| {
            let outer_deadline = self.task_deadline.get();
            self.task_deadline.set(deadline.min(outer_deadline));
            let poll = Pin::new(&mut work).poll(context);
            self.task_deadline.set(outer_deadline);
            poll
        });
        self.timers.run_until(deadline, work).await
    }

    /// Runs `work`, which may release `permit` early with [`Self::take_task_permit`].
    pub(crate) async fn run_with_permit<F: Future + Unpin>(
        &self,
        permit: &mut Option<Permit>,
        mut work: F,
    ) -> F::Output {
        poll_fn(|context| {
            let outer_permit = self.task_permit.replace(permit.take());
            let poll = Pin::new(&mut work).poll(context);
            *permit = self.task_permit.replace(outer_permit);
            poll
        })
        .await
    }

    pub(crate) fn take_task_permit(&self) -> Option<Permit> {
        self.task_permit.take()
    }

    /// Runs `work`, in which [`Self::get_task_ticket`] returns `ticket`.
    pub(crate) fn run_with_ticket<F: Future + Unpin>(
        &self,
        ticket: TaskTicket,
        mut work: F,
    ) -> impl Future<Output = F::Output> {
        poll_fn(move |context| {
            let outer_ticket = self.task_ticket.replace(Some(ticket));
            let poll = Pin::new(&mut work).poll(context);
            self.task_ticket.set(outer_ticket);
            poll
        })
    }

    pub(crate) fn get_task_ticket(&self) -> Option<TaskTicket> {
        self.task_ticket.get()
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

    pub(crate) fn send_to_client(&self, connection: ConnectionId, frame: ServerFrame) {
        self.outgoing.borrow_mut().client_frames.push((connection, frame));
    }

    pub(crate) fn spawn_task(&self, task: LocalBoxFuture<'static, ()>) {
        self.counters.started_tasks.increment();
        self.spawner.spawn_task(task);
    }

    pub(crate) fn spawn_cancellable_task(
        &self,
        task: impl Future<Output = ()> + 'static,
    ) -> TaskHandle {
        self.counters.started_tasks.increment();
        self.spawner.spawn_cancellable_task(Box::pin(task))
    }
}
