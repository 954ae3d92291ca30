//! [`Host`]: what the node core provides to request handlers.

use std::any::Any;
use std::cell::Ref;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::future::LocalBoxFuture;
use zimra_protocol::api::Receipt;
use zimra_protocol::{
    AccountKey, CellId, Error, GroupId, JobPool, MonotonicTime, Now, Priority, SatelliteId,
    SlotTable, WorkClass, WorkerAddress,
};
use zimra_social::{CellState, Command, Outcome};

use crate::{CellCall, CellProgress, CellReply, KnownCells, WorkerCall, WorkerReply};

/// The time in which a request ends. It leaves time for the ground link within the 2 s in
/// which a write must be answered.
pub const REQUEST_TIMEOUT: Duration = Duration::from_millis(1800);
/// The pause before background work that has failed is tried again.
pub const RETRY_DELAY: Duration = Duration::from_millis(250);

/// Counts its work as unfinished until it is dropped.
#[derive(Clone, Default)]
pub struct Permit(Rc<()>);

impl Permit {
    /// Returns the number of its live clones.
    pub fn count_clones(&self) -> usize {
        Rc::strong_count(&self.0) - 1
    }
}

/// The result of a blocking job.
pub type JobOutput = Box<dyn Any + Send>;

/// One worker's clock, replicas, network and single-threaded executor.
pub trait Host {
    /// Returns the time of the current turn.
    fn get_time(&self) -> Now;

    /// Fills `buffer` from a cryptographically secure generator.
    fn fill_random(&self, buffer: &mut [u8]);

    /// Returns the holder's committed state, or `NotHolder`, which may be brief. The `Ref` may be held
    /// while calling any method of the host, but not across an `await`. The holder may have been
    /// replaced, so a task that is no handler of a call to `cell` needs [`Self::confirm_lease`].
    ///
    /// `NotHolder` restarts the whole request on the next holder. After waiting for a distant
    /// satellite, a handler therefore reaches its own cell through [`Self::call_cell`].
    fn read_cell(&self, cell: CellId) -> Result<Ref<'_, CellState>, Error>;

    /// Waits until [`Self::read_cell`] includes every write that was acknowledged before this call,
    /// or until the lease of `cell` has ended.
    fn confirm_lease(&self, cell: CellId) -> LocalBoxFuture<'static, ()>;

    /// Ships the commits of the held `cell` to its standby now. Resolves once that has synced them, or is
    /// known to be unable to, or after `timeout`. It fails with `NotHolder` if the lease ends first.
    fn sync_standby(
        &self,
        cell: CellId,
        timeout: Duration,
    ) -> LocalBoxFuture<'static, Result<(), Error>>;

    /// Returns the time at which the request of the running task is abandoned.
    fn get_deadline(&self) -> MonotonicTime {
        MonotonicTime::NEVER
    }

    /// Returns the committed state of any local replica, which may be stale.
    fn peek_cell(&self, cell: CellId) -> Option<Ref<'_, CellState>>;

    /// Returns the satellites on which this worker last found directory shard `shard`.
    fn list_directory_voters(&self, shard: u16) -> Vec<SatelliteId>;

    /// Starts loading what [`Self::read_cell`] accesses for `cells` into the processor's cache.
    fn prefetch_cells(&self, _cells: &mut dyn Iterator<Item = CellId>) {}

    /// Queues `command` in call order, even if the future is dropped, and resolves once it is
    /// applied. After `NotHolder` it may or may not be applied; after `Overloaded` it is not.
    /// With the `priority` `Bulk`, it may wait up to 100 ms to share another command's log syncs.
    fn propose(
        &self,
        cell: CellId,
        command: &Command,
        priority: Priority,
    ) -> LocalBoxFuture<'static, Result<(Outcome, Receipt), Error>>;

    /// Runs [`crate::Service::handle_cell_call`] at least once on the holder of `cell`, following
    /// handoffs and failovers. It fails with `OutcomeUnknown` after `options.timeout`.
    fn call_cell(
        &self,
        cell: CellId,
        call: CellCall,
        options: CallOptions,
    ) -> LocalBoxFuture<'static, Result<CellReply, Error>>;

    /// Sends `call` once to [`crate::Service::handle_worker_call`] on the worker `to`. It fails
    /// with `OutcomeUnknown` after `options.timeout`.
    fn call_worker(
        &self,
        to: WorkerAddress,
        call: WorkerCall,
        options: CallOptions,
    ) -> LocalBoxFuture<'static, Result<WorkerReply, Error>>;

    /// Returns whether a satellite of another host has lately sent this worker's replicas a frame.
    fn is_other_host_running(&self) -> bool;

    /// Returns the probable holder of `cell`, avoiding satellites and workers that recently timed out.
    fn locate_cell(&self, cell: CellId) -> SatelliteId;

    /// Returns false for a while after `worker` has answered nothing during the timeout of a call.
    fn is_worker_responsive(&self, worker: WorkerAddress) -> bool;

    /// Returns the time that queues on this machine and its links currently add to a round trip.
    fn get_queue_delay(&self) -> Duration;

    /// Returns whether the worker's budget for repeated calls allows a hedge.
    fn take_hedge_token(&self) -> bool;

    /// Waits until the worker has time for work of `class` in `cell`, or fails with `Overloaded`.
    fn admit_work(
        &self,
        class: WorkClass,
        cell: CellId,
    ) -> LocalBoxFuture<'static, Result<Permit, Error>>;

    /// Stops counting the running request as unfinished work of its class.
    fn release_permit(&self);

    /// Creates `cell` unless it exists, and resolves once it is active.
    fn create_cell(&self, cell: CellId) -> LocalBoxFuture<'static, Result<(), Error>>;

    /// Lists the cells that the directory names.
    fn list_cells(&self) -> LocalBoxFuture<'static, Result<Vec<CellId>, Error>>;

    /// Lists this worker's replicas of cells, and the forced recoveries that it knows of.
    fn list_replicas(&self) -> KnownCells;

    /// Returns this satellite's copy of the slot table, which may be stale.
    fn get_slots(&self) -> Arc<SlotTable> {
        Arc::default()
    }

    /// Resolves once the directory has accepted the present lease and accounts of the held `cell`.
    fn record_progress(&self, cell: CellId) -> LocalBoxFuture<'static, Result<(), Error>>;

    /// Resolves once the directory has assigned the id of the held `account` to `sign_up`. If another
    /// history of the cell has given that id out, the account is deleted and the lease ends.
    fn claim_account(
        &self,
        account: AccountKey,
        sign_up: u64,
    ) -> LocalBoxFuture<'static, Result<(), Error>>;

    /// Returns the progress of `group` in the local copy of its directory shard, if there is one.
    fn peek_progress(&self, group: GroupId) -> Option<CellProgress>;

    /// Assigns a normalized `handle` to `account` unless it is taken, and returns its owner.
    fn claim_handle(
        &self,
        handle: &str,
        account: AccountKey,
    ) -> LocalBoxFuture<'static, Result<AccountKey, Error>>;

    /// Returns the owner of a normalized `handle`.
    fn look_up_handle(
        &self,
        handle: &str,
    ) -> LocalBoxFuture<'static, Result<Option<AccountKey>, Error>>;

    /// Returns from each directory shard its first `limit` handles that start with `prefix`, with their owners.
    fn search_handles(
        &self,
        prefix: &str,
        limit: u32,
    ) -> LocalBoxFuture<'static, Result<Vec<(String, AccountKey)>, Error>>;

    /// Resolves at `deadline`, or in the next turn if that has passed.
    fn sleep_until(&self, deadline: MonotonicTime) -> LocalBoxFuture<'static, ()>;

    /// Runs `task` on this worker, without the caller's deadline. It is first polled after the caller returns or yields.
    fn spawn_task(&self, task: LocalBoxFuture<'static, ()>);

    /// Runs blocking `work` on a thread of `pool`. It fails with `Overloaded` if the queue is full.
    fn run_job(
        &self,
        pool: JobPool,
        work: Box<dyn FnOnce() -> JobOutput + Send>,
    ) -> LocalBoxFuture<'static, Result<JobOutput, Error>>;
}

/// How a call is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CallOptions {
    /// The time after which the call fails, unless the calling request's deadline comes first.
    pub timeout: Duration,
    /// The class of the call's frames.
    pub priority: Priority,
    /// How long the handler may wait, as in a long poll, before the call counts as lost.
    pub handler_time: Duration,
}

impl Default for CallOptions {
    fn default() -> Self {
        Self {
            timeout: Duration::from_millis(1700),
            priority: Priority::Interactive,
            handler_time: Duration::ZERO,
        }
    }
}
