//! [`TestCluster`]: real services over an in-memory [`crate::Host`], on virtual time.
//!
//! Each cell has one copy of its state. Commands and calls pass through their encodings, and a
//! lease moves by a checkpoint, so a test also covers those formats.

mod host;
pub(crate) mod user;
mod world;

use std::cell::{Ref, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::executor::LocalPool;
use zimra_config::ClusterConfig;
use zimra_protocol::api::{Request, Response};
use zimra_protocol::{CellId, Error, Now, SatelliteId, StateMachine, WorkerAddress};
use zimra_social::{CellState, Command};

pub(crate) use world::{COMMIT_DELAY, JOB_DELAY, LINK_DELAY, NetworkFaults};

use crate::{MemoryStore, Service};
use world::World;

/// The virtual time after which [`TestCluster::block_on`] reports a future as stuck.
const BLOCK_TIMEOUT: Duration = Duration::from_secs(3600);

pub(crate) struct TestCluster {
    world: Rc<World>,
    pool: RefCell<LocalPool>,
}

impl TestCluster {
    /// Creates a cluster of the `dev` profile with cheap password hashes.
    pub(crate) fn new() -> Self {
        Self::with_config(|_| {})
    }

    pub(crate) fn with_config(edit_config: impl FnOnce(&mut ClusterConfig)) -> Self {
        let mut config = ClusterConfig::load_dev();
        config.password_hash.memory_kib = 8;
        config.password_hash.iteration_count = 1;
        edit_config(&mut config);
        let pool = LocalPool::new();
        Self { world: Rc::new(World::new(config, pool.spawner())), pool: RefCell::new(pool) }
    }

    pub(crate) fn get_time(&self) -> Now {
        self.world.get_time()
    }

    /// Runs the cluster until `future` resolves.
    pub(crate) fn block_on<T>(&self, future: impl Future<Output = T>) -> T {
        let deadline = self.get_time().monotonic + BLOCK_TIMEOUT;
        let mut future = std::pin::pin!(future);
        loop {
            // The future has no waker, so it is polled both before and after the other tasks.
            for _ in 0..2 {
                if let Some(output) = future.as_mut().now_or_never() {
                    return output;
                }
                self.pool.borrow_mut().run_until_stalled();
            }
            assert!(
                self.world.run_next_event() && self.get_time().monotonic < deadline,
                "the future never resolves"
            );
        }
    }

    pub(crate) fn advance_time(&self, duration: Duration) {
        self.block_on(self.world.sleep_for(duration));
    }

    /// Refuses each proposal as `Overloaded` with `probability`.
    pub(crate) fn set_refusal_probability(&self, probability: f64) {
        self.world.refusal_probability.set(probability);
    }

    /// Steps every wall clock to `offset_hours` from the true time.
    pub(crate) fn set_clock_offset(&self, offset_hours: i64) {
        self.set_clock_offset_s(offset_hours * 3600);
    }

    pub(crate) fn set_clock_offset_s(&self, offset_s: i64) {
        self.world.wall_offset_us.set(offset_s * 1_000_000);
    }

    /// Returns a worker that holds no cell.
    pub(crate) fn get_access_service(&self) -> Service {
        self.get_service(SatelliteId(0))
    }

    /// Returns the first worker of `satellite`.
    pub(crate) fn get_service(&self, satellite: SatelliteId) -> Service {
        self.world.get_service(WorkerAddress { satellite, worker: 0 })
    }

    /// Returns the holder of `cell`. A new cell is created on the next satellite in rotation.
    pub(crate) fn get_holder(&self, cell: CellId) -> Service {
        self.world.create_cell(cell);
        self.world.get_service(self.world.cells.borrow()[&cell].holder)
    }

    pub(crate) fn get_state(&self, cell: CellId) -> Ref<'_, CellState> {
        Ref::map(self.world.cells.borrow(), |cells| &cells[&cell].state)
    }

    /// Routes `request` like the node core, which runs it again after a lease change.
    pub(crate) async fn send_request(&self, request: &Request) -> Result<Response, Error> {
        let access_service = self.get_access_service();
        let Some(cell) = access_service.find_home_cell(request)? else {
            return access_service.handle_request(request, 0).await;
        };
        let handle_request = async |service: Service| match service.try_handle_request(request) {
            Some(page) => Ok(page.into_response()),
            None => service.handle_request(request, 0).await,
        };
        self.world.run_on_holder(cell, handle_request).await
    }

    pub(crate) fn execute_request(&self, request: &Request) -> Result<Response, Error> {
        self.block_on(self.send_request(request))
    }

    /// Moves the lease to the next satellite in rotation, without warning. Proposals in flight fail
    /// with `NotHolder`, and a random prefix of them is applied.
    pub(crate) fn move_lease(&self, cell: CellId) {
        self.move_lease_to(cell, self.world.select_satellite());
    }

    pub(crate) fn move_lease_to(&self, cell: CellId, satellite: SatelliteId) {
        self.world.create_cell(cell);
        self.world.move_lease(cell, satellite, Duration::ZERO);
    }

    /// Like [`Self::move_lease`], but the previous holder keeps its replica until the next move.
    pub(crate) fn move_lease_retaining_replica(&self, cell: CellId) {
        self.move_lease(cell);
        self.world.released_cell.set(Some(cell));
    }

    /// Like [`Self::move_lease`], but the previous holder keeps a replica that gets no further entry.
    pub(crate) fn move_lease_with_lagging_replica(&self, cell: CellId) {
        let mut replica = CellState::from_cell(cell);
        self.get_state(cell).take_checkpoint().for_each(|it| replica.load_chunk(&it).unwrap());
        self.world.lagging_replica.replace(Some(replica));
        self.move_lease(cell);
    }

    /// Moves the lease as for a large cell. The caller supplies the previous holder's effects.
    pub(crate) fn move_lease_with_drain(&self, cell: CellId, drain_duration: Duration) {
        self.world.move_lease(cell, self.world.select_satellite(), drain_duration);
    }

    /// Returns a function that recovers `cell` by force from a replica with its present state.
    pub(crate) fn prepare_forced_recovery(&self, cell: CellId) -> impl FnOnce() {
        self.prepare_divergent_recovery(cell, Vec::new())
    }

    /// Like [`Self::prepare_forced_recovery`], for a replica whose log ends with `uncommitted_commands`.
    pub(crate) fn prepare_divergent_recovery(
        &self,
        cell: CellId,
        uncommitted_commands: Vec<Command>,
    ) -> impl FnOnce() {
        let chunks = self.get_state(cell).take_checkpoint();
        move || {
            let mut state = CellState::from_cell(cell);
            chunks.for_each(|chunk| state.load_chunk(&chunk).unwrap());
            uncommitted_commands.into_iter().for_each(|it| drop(state.execute_command(it)));
            // The replication engine learns the earlier recoveries from its arbiters.
            let count_recoveries = |state: &CellState| state.streams.gaps.count_recoveries();
            for _ in count_recoveries(&state)..=count_recoveries(&self.get_state(cell)) {
                state.execute_command(Command::SkipLostNumbers);
            }
            self.replace_state(state);
        }
    }

    /// Gives the cell of `state` a new holder, which starts from `state`.
    pub(crate) fn replace_state(&self, state: CellState) {
        let cell = state.cell;
        self.move_lease(cell);
        self.world.cells.borrow_mut().get_mut(&cell).unwrap().state = state;
        self.move_lease(cell);
    }

    /// Drops, or stops dropping, all calls between `satellite` and other satellites.
    pub(crate) fn set_reachable(&self, satellite: SatelliteId, is_reachable: bool) {
        self.world.get_satellite(satellite).is_reachable.set(is_reachable);
    }

    pub(crate) fn is_reachable(&self, satellite: SatelliteId) -> bool {
        self.world.get_satellite(satellite).is_reachable.get()
    }

    /// Makes the lookups of exactly these handles time out.
    pub(crate) fn set_unreachable_handles(&self, handles: &[&str]) {
        self.world.unreachable_handles.replace(handles.iter().map(|&it| it.to_owned()).collect());
    }

    /// Marks the slot of `satellite` as vacant on every worker.
    pub(crate) fn retire_satellite(&self, satellite: SatelliteId) {
        let slot = zimra_protocol::Slot { is_retired: true, ..Default::default() };
        Arc::make_mut(&mut self.world.slots.borrow_mut()).merge_entries([(satellite, slot)]);
    }

    pub(crate) fn set_network_faults(&self, faults: NetworkFaults) {
        self.world.faults.set(faults);
    }

    /// Runs `action`, and returns a function that delivers the messages that satellites sent during it.
    pub(crate) fn delay_messages(&self, action: impl FnOnce()) -> impl FnOnce() {
        self.world.delayed_messages.replace(Some(Vec::new()));
        action();
        let messages = self.world.delayed_messages.take();
        move || messages.into_iter().flatten().for_each(|deliver| deliver())
    }

    /// Delays each message between two satellites by its size at `bytes_per_second`.
    pub(crate) fn set_link_rate(&self, bytes_per_second: u32) {
        self.world.byte_delay.set(Duration::from_secs(1) / bytes_per_second);
    }

    /// Adds `delay` to each message between two satellites.
    pub(crate) fn set_extra_delay(&self, delay: Duration) {
        self.world.extra_delay.set(delay);
    }

    /// Makes `cell` commit one command at a time, at `bytes_per_second`.
    pub(crate) fn set_commit_rate(&self, cell: CellId, bytes_per_second: u32) {
        let byte_delay = Duration::from_secs(1) / bytes_per_second;
        self.world.slow_cells.borrow_mut().insert(cell, (byte_delay, self.get_time().monotonic));
    }

    /// Adds `delay` to each commit.
    pub(crate) fn set_commit_delay(&self, delay: Duration) {
        self.world.extra_commit_delay.set(delay);
    }

    /// Delays the commands that no request waits for, as the node core does.
    pub(crate) fn set_background_delay(&self, delay: Duration) {
        self.world.background_delay.set(delay);
    }

    /// Makes each cell keep the rules of version 0.4.0, or lets its next holder raise them.
    pub(crate) fn set_old_rules(&self, has_old_rules: bool) {
        self.world.has_old_rules.set(has_old_rules);
    }

    /// Restarts the access satellite and the holder of `cell` with another configuration.
    pub(crate) fn restart_with_config(
        &self,
        cell: CellId,
        edit_config: impl FnOnce(&mut ClusterConfig),
    ) {
        edit_config(Arc::make_mut(&mut self.world.config.borrow_mut()));
        let successor = self.world.select_satellite();
        [SatelliteId(0), successor].into_iter().for_each(|it| self.restart_satellite(it));
        self.move_lease_to(cell, successor);
    }

    /// Tells every worker that the cluster may use the formats of `release`.
    pub(crate) fn set_release(&self, release: u32) {
        self.world.slots.replace(Arc::new(zimra_protocol::SlotTable::from_release(release)));
    }

    pub(crate) fn empty_hedge_budget(&self) {
        self.world.is_hedge_budget_empty.set(true);
    }

    /// Makes every worker measure `queue_delay`, as on a saturated machine.
    pub(crate) fn set_queue_delay(&self, queue_delay: Duration) {
        self.world.queue_delay.set(queue_delay);
    }

    /// Makes `cell` commit writes, but never answer `SyncStandby`. `None` ends that.
    pub(crate) fn stall_standby_sync(&self, cell: Option<CellId>) {
        self.world.stalled_standby_cell.set(cell);
    }

    /// Admits no further work of the `Background` class.
    pub(crate) fn stall_background_work(&self) {
        self.world.is_background_work_stalled.set(true);
    }

    /// Returns the size of all commands of all cells so far.
    pub(crate) fn count_proposed_bytes(&self) -> usize {
        self.world.proposed_bytes.get()
    }

    /// Returns the number of commands of `cell` so far.
    pub(crate) fn count_proposals(&self, cell: CellId) -> usize {
        self.world.proposal_counts.borrow().get(&cell).copied().unwrap_or(0)
    }

    /// Returns the number of requests so far that have stopped counting toward their class.
    pub(crate) fn count_released_permits(&self) -> usize {
        self.world.released_permit_count.get()
    }

    pub(crate) fn set_seed(&self, seed: u64) {
        self.world.set_seed(seed);
    }

    /// Replaces the workers of `satellite`, which must hold no cell, with ones that do what a new
    /// process does. Its store stays.
    pub(crate) fn restart_satellite(&self, satellite: SatelliteId) {
        self.world.restart_satellite(satellite);
    }

    /// Returns the sum of the metric `name` over the workers of `satellite`.
    pub(crate) fn take_pushes(&self) -> Vec<(String, zimra_protocol::api::PushContent)> {
        self.world.push_sender.take_pushes()
    }

    pub(crate) fn get_metric(&self, satellite: SatelliteId, name: &str) -> u64 {
        let satellite = self.world.get_satellite(satellite);
        let metrics = satellite.workers.iter().flat_map(Service::list_metrics);
        metrics.filter(|metric| metric.0 == name).map(|metric| metric.1).sum()
    }

    pub(crate) fn get_archive_store(&self, satellite: SatelliteId) -> Arc<MemoryStore> {
        self.world.get_satellite(satellite).store.clone()
    }
}
