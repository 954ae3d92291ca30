//! [`Service`]: the state that handlers share, and typed wrappers of the [`Host`] methods.

use std::cell::Cell;
use std::ops::Deref;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;

use futures::future::LocalBoxFuture;
use futures::{FutureExt, TryFutureExt};
use zimra_config::ClusterConfig;
use zimra_orbit::Schedule;
use zimra_protocol::api::Receipt;
use zimra_protocol::{
    CellId, Error, ErrorCode, IdCipher, JobPool, KeyValueStore, MediaStore, MonotonicTime,
    Priority, PushSender, WorkerAddress,
};
use zimra_social::{Command, Outcome, TypedRequest};

use crate::handoff_flush::HandoffTimes;
use crate::reachability::UnreachableCells;
use crate::writes::{ProofLimits, RunningWrites};
use crate::{CallOptions, CellCall, CellReply, Host, WorkerCall, WorkerReply};
use crate::{accounts, archive, clock, messaging, outbox, publishing};

pub(crate) const EXPIRY_INTERVAL: Duration = Duration::from_secs(20);

/// The state that all workers of one satellite share.
#[derive(Clone)]
pub struct SharedState {
    /// The cipher of the cluster's ids.
    pub cipher: IdCipher,
    pub(crate) archive: Arc<archive::Holder>,
    /// Of the post caches of all workers.
    pub(crate) cache_segment_count: Arc<AtomicUsize>,
    pub(crate) push_sender: Option<Arc<dyn PushSender>>,
    /// What all workers have sent to other satellites, except at bulk priority.
    pub sent_bytes: Arc<AtomicU64>,
}

impl SharedState {
    /// Creates the state from the cluster's `cipher` and the satellite's `archive` and `media` stores.
    pub fn new(
        cipher: IdCipher,
        archive: Arc<dyn KeyValueStore>,
        media: Arc<dyn MediaStore>,
    ) -> Self {
        Self {
            cipher,
            archive: Arc::new(archive::Holder::new(archive, media)),
            cache_segment_count: Arc::default(),
            push_sender: None,
            sent_bytes: Arc::default(),
        }
    }

    /// Lets sessions subscribe to pushes, which `sender` posts.
    pub fn with_push_sender(self, sender: Arc<dyn PushSender>) -> Self {
        Self { push_sender: Some(sender), ..self }
    }

    /// Like [`Self::new`], with both stores in `store`.
    pub fn in_memory(cipher: IdCipher, store: Arc<archive::MemoryStore>) -> Self {
        Self::new(cipher, store.clone(), store)
    }
}

/// The request handlers of one worker. Clones share their state.
#[derive(Clone)]
pub struct Service(Rc<ServiceState>);

/// The fields of a [`Service`]. All of them are volatile.
pub struct ServiceState {
    pub(crate) host: Rc<dyn Host>,
    pub(crate) address: WorkerAddress,
    pub(crate) cluster: Arc<ClusterConfig>,
    pub(crate) schedule: Arc<Schedule>,
    pub(crate) shared: SharedState,
    next_expiry_time: Cell<MonotonicTime>,
    pub(crate) unreachable_cells: UnreachableCells,
    pub(crate) handoff_times: HandoffTimes,
    pub(crate) running_writes: RunningWrites,
    pub(crate) proof_limits: ProofLimits,
    pub(crate) expiring_cells: crate::media::ExpiringCells,
    pub(crate) costs: crate::costs::WorkerState,
    pub(crate) clock: clock::WorkerState,
    pub(crate) accounts: accounts::WorkerState,
    pub(crate) messaging: messaging::WorkerState,
    pub(crate) publishing: publishing::WorkerState,
    pub(crate) push: crate::push::WorkerState,
    pub(crate) outbox: outbox::WorkerState,
    pub(crate) archive: archive::WorkerState,
    pub(crate) recovery: crate::recovery::WorkerState,
}

impl Deref for Service {
    type Target = ServiceState;

    fn deref(&self) -> &ServiceState {
        &self.0
    }
}

impl Service {
    /// Creates the service of the worker at `address`. It calls no method of `host`.
    pub fn new(
        host: Rc<dyn Host>,
        address: WorkerAddress,
        cluster: Arc<ClusterConfig>,
        schedule: Arc<Schedule>,
        shared: SharedState,
    ) -> Self {
        let publishing = publishing::WorkerState::new(&cluster, &shared);
        Self(Rc::new(ServiceState {
            host,
            address,
            cluster,
            schedule,
            shared,
            next_expiry_time: Cell::default(),
            unreachable_cells: UnreachableCells::default(),
            handoff_times: HandoffTimes::default(),
            running_writes: RunningWrites::default(),
            proof_limits: ProofLimits::default(),
            expiring_cells: crate::media::ExpiringCells::default(),
            costs: crate::costs::WorkerState::default(),
            clock: clock::WorkerState::default(),
            accounts: accounts::WorkerState::default(),
            messaging: messaging::WorkerState::default(),
            publishing,
            push: crate::push::WorkerState::default(),
            outbox: outbox::WorkerState::new(&crate::notices::NoticeDispatcher),
            archive: archive::WorkerState::default(),
            recovery: crate::recovery::WorkerState::default(),
        }))
    }

    /// Proposes `command` at once, and resolves to its output. A refusal becomes the error.
    pub(crate) fn propose_command<C: TypedRequest<Command, Outcome>>(
        &self,
        cell: CellId,
        command: C,
    ) -> impl Future<Output = Result<C::Output, Error>> + use<C> {
        self.propose_with_receipt(cell, command, Priority::Interactive).map_ok(|(output, _)| output)
    }

    /// Like [`Self::propose_command`], for a command whose commit no request waits for.
    pub(crate) fn propose_in_background<C: TypedRequest<Command, Outcome>>(
        &self,
        cell: CellId,
        command: C,
    ) -> impl Future<Output = Result<C::Output, Error>> + use<C> {
        self.propose_with_receipt(cell, command, Priority::Bulk).map_ok(|(output, _)| output)
    }

    /// Like [`Self::propose_command`], with a receipt.
    fn propose_with_receipt<C: TypedRequest<Command, Outcome>>(
        &self,
        cell: CellId,
        command: C,
        priority: Priority,
    ) -> impl Future<Output = Result<(C::Output, Receipt), Error>> + use<C> {
        self.host.propose(cell, &command.into(), priority).map(move |result| match result? {
            (Outcome::Refused(error), _) => Err(error),
            (outcome, receipt) => Ok((require_output(C::extract_output(outcome))?, receipt)),
        })
    }

    /// Commits `command` in `cell`, which this worker held when its request began. It makes a call only
    /// if the lease has moved, so `command` may be applied twice.
    pub(crate) async fn commit_in_cell<C>(&self, cell: CellId, command: C) -> Result<(), Error>
    where
        C: Clone
            + TypedRequest<Command, Outcome, Output = ()>
            + TypedRequest<CellCall, CellReply, Output = ()>,
    {
        match self.propose_command(cell, command.clone()).await {
            Err(error) if error.code == ErrorCode::NotHolder => self.call_cell(cell, command).await,
            result => result,
        }
    }

    /// Calls the holder of `cell` with the default options.
    pub(crate) fn call_cell<C: TypedRequest<CellCall, CellReply>>(
        &self,
        cell: CellId,
        call: C,
    ) -> impl Future<Output = Result<C::Output, Error>> + use<C> {
        self.call_cell_with(cell, call, CallOptions::default())
    }

    pub(crate) fn call_cell_with<C: TypedRequest<CellCall, CellReply>>(
        &self,
        cell: CellId,
        call: C,
        options: CallOptions,
    ) -> impl Future<Output = Result<C::Output, Error>> + use<C> {
        let reply = self.host.call_cell(cell, call.into(), options);
        reply.map(|reply| require_output(C::extract_output(reply?)))
    }

    pub(crate) fn call_worker<C: TypedRequest<WorkerCall, WorkerReply>>(
        &self,
        to: WorkerAddress,
        call: C,
        options: CallOptions,
    ) -> impl Future<Output = Result<C::Output, Error>> + use<C> {
        let reply = self.host.call_worker(to, call.into(), options);
        reply.map(|reply| require_output(C::extract_output(reply?)))
    }

    pub(crate) async fn run_job<T: Send + 'static>(
        &self,
        pool: JobPool,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Error> {
        let output = self.host.run_job(pool, Box::new(|| Box::new(work()))).await?;
        require_output(output.downcast().ok().map(|output| *output))
    }

    pub(crate) fn sleep_for(&self, duration: Duration) -> LocalBoxFuture<'static, ()> {
        self.host.sleep_until(self.host.get_time().monotonic + duration)
    }

    pub(crate) fn generate_random_bytes<const N: usize>(&self) -> [u8; N] {
        let mut bytes = [0; N];
        self.host.fill_random(&mut bytes);
        bytes
    }

    /// Resolves at the next tick of the timer that all caches share, so that they wake the worker once.
    pub(crate) fn wait_for_expiry_tick(&self) -> LocalBoxFuture<'static, ()> {
        let now = self.host.get_time().monotonic;
        if self.next_expiry_time.get() <= now {
            self.next_expiry_time.set(now + EXPIRY_INTERVAL);
        }
        self.host.sleep_until(self.next_expiry_time.get())
    }

    /// Runs `task` in the background with a clone of this service.
    pub(crate) fn spawn_task(&self, task: impl AsyncFnOnce(Self) + 'static) {
        let service = self.clone();
        self.host.spawn_task(Box::pin(async move { task(service).await }));
    }
}

pub(crate) fn require_output<T>(output: Option<T>) -> Result<T, Error> {
    output
        .ok_or_else(|| Error::new(ErrorCode::Internal, "the reply type does not match the request"))
}
