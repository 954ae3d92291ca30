//! The clock, cells and network that all workers of a [`super::TestCluster`] share.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::channel::oneshot;
use futures::executor::LocalSpawner;
use futures::future::LocalBoxFuture;
use futures::task::LocalSpawnExt;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
use serde::de::DeserializeOwned;
use zimra_config::ClusterConfig;
use zimra_orbit::Schedule;
use zimra_protocol::api::Receipt;
use zimra_protocol::{
    AccountKey, CellId, Error, ErrorCode, IdCipher, LeaseNumber, MonotonicTime, Now, Priority,
    SatelliteId, StateMachine, Timestamp, WorkerAddress, codec,
};
use zimra_social::{CellState, Command, Outcome, Rules, SetRules};

use super::host::TestHost;
use crate::{MemoryStore, Service, SharedState};

const START_TIME: Timestamp = Timestamp(1_800_000_000_000_000);
pub(crate) const JOB_DELAY: Duration = Duration::from_millis(1);
pub(crate) const LINK_DELAY: Duration = Duration::from_millis(30);
pub(crate) const COMMIT_DELAY: Duration = Duration::from_millis(5);

/// What happens to each call and each reply between two satellites.
#[derive(Clone, Copy, Default)]
pub(crate) struct NetworkFaults {
    pub(crate) loss_probability: f64,
    pub(crate) duplication_probability: f64,
    /// The largest random extra delay, which reorders calls.
    pub(crate) jitter: Duration,
}

type Proposer = oneshot::Sender<(Outcome, Receipt)>;

struct Proposal {
    command: Bytes,
    proposer: Proposer,
    /// Rises with each proposal.
    number: u64,
}

pub(super) struct TestCell {
    pub(super) state: CellState,
    pub(super) holder: WorkerAddress,
    proposals: RefCell<VecDeque<Proposal>>,
    lease_number: LeaseNumber,
}

pub(super) struct Satellite {
    pub(super) store: Arc<MemoryStore>,
    pub(super) is_reachable: Cell<bool>,
    pub(super) workers: Vec<Service>,
}

type Event = Box<dyn FnOnce()>;

pub(super) struct World {
    pub(super) push_sender: Arc<crate::MemoryPushSender>,
    pub(super) cells: RefCell<BTreeMap<CellId, TestCell>>,
    pub(super) handles: RefCell<BTreeMap<String, AccountKey>>,
    pub(super) claimed_accounts: RefCell<BTreeMap<AccountKey, u64>>,
    /// The handles whose lookups time out, as if their directory shard were down.
    pub(super) unreachable_handles: RefCell<Vec<String>>,
    /// The cell whose previous holder is handling the end of its lease, and still has its replica.
    pub(super) released_cell: Cell<Option<CellId>>,
    /// The state that all but its cell's holder have as a replica.
    pub(super) lagging_replica: RefCell<Option<CellState>>,
    pub(super) faults: Cell<NetworkFaults>,
    /// The time that each byte adds to the delay of a message between two satellites.
    pub(super) byte_delay: Cell<Duration>,
    /// What each message between two satellites takes beyond [`LINK_DELAY`].
    pub(super) extra_delay: Cell<Duration>,
    /// The deliveries of the messages between satellites, while those are delayed.
    pub(super) delayed_messages: RefCell<Option<Vec<Event>>>,
    /// For each slow cell, the time that a byte of a command takes, and the end of its last command.
    pub(super) slow_cells: RefCell<BTreeMap<CellId, (Duration, MonotonicTime)>>,
    /// How long a `Bulk` proposal waits, unless a later proposal of its cell commits first.
    pub(super) background_delay: Cell<Duration>,
    pub(super) extra_commit_delay: Cell<Duration>,
    pub(super) proposed_bytes: Cell<usize>,
    pub(super) released_permit_count: Cell<usize>,
    pub(super) proposal_counts: RefCell<BTreeMap<CellId, usize>>,
    pub(super) is_hedge_budget_empty: Cell<bool>,
    /// Whether each cell keeps the rules of version 0.4.0.
    pub(super) has_old_rules: Cell<bool>,
    pub(super) is_background_work_stalled: Cell<bool>,
    /// A cell that never answers `SyncStandby`, as one that is lost after a commit.
    pub(super) stalled_standby_cell: Cell<Option<CellId>>,
    /// What every worker measures. Unless it is 0, they refuse prefetches.
    pub(super) queue_delay: Cell<Duration>,
    /// The probability with which a proposal is refused as `Overloaded`.
    pub(super) refusal_probability: Cell<f64>,
    /// The error of every wall clock.
    pub(super) wall_offset_us: Cell<i64>,
    pub(super) slots: RefCell<Arc<zimra_protocol::SlotTable>>,
    pub(super) random: RefCell<ChaCha8Rng>,
    /// That of the satellites that start from now on.
    pub(super) config: RefCell<Arc<ClusterConfig>>,
    pub(super) schedule: Arc<Schedule>,
    spawner: LocalSpawner,
    time: Cell<MonotonicTime>,
    events: RefCell<BTreeMap<(MonotonicTime, u64), Event>>,
    event_count: Cell<u64>,
    satellites: RefCell<BTreeMap<SatelliteId, Rc<Satellite>>>,
    last_selected: Cell<u16>,
}

impl World {
    pub(super) fn new(config: ClusterConfig, spawner: LocalSpawner) -> Self {
        Self {
            cells: RefCell::default(),
            push_sender: Arc::default(),
            handles: RefCell::default(),
            claimed_accounts: RefCell::default(),
            unreachable_handles: RefCell::default(),
            released_cell: Cell::default(),
            lagging_replica: RefCell::default(),
            faults: Cell::default(),
            byte_delay: Cell::default(),
            extra_delay: Cell::default(),
            delayed_messages: RefCell::default(),
            slow_cells: RefCell::default(),
            background_delay: Cell::default(),
            extra_commit_delay: Cell::default(),
            released_permit_count: Cell::default(),
            proposed_bytes: Cell::default(),
            proposal_counts: RefCell::default(),
            is_hedge_budget_empty: Cell::new(false),
            has_old_rules: Cell::default(),
            is_background_work_stalled: Cell::new(false),
            stalled_standby_cell: Cell::default(),
            queue_delay: Cell::default(),
            refusal_probability: Cell::default(),
            wall_offset_us: Cell::default(),
            slots: RefCell::new(Arc::new(zimra_protocol::SlotTable::from_release(
                zimra_protocol::RELEASE,
            ))),
            random: RefCell::new(ChaCha8Rng::seed_from_u64(0)),
            schedule: Arc::new(config.build_schedule().unwrap()),
            config: RefCell::new(Arc::new(config)),
            spawner,
            time: Cell::default(),
            events: RefCell::default(),
            event_count: Cell::default(),
            satellites: RefCell::default(),
            last_selected: Cell::default(),
        }
    }

    pub(super) fn set_seed(&self, seed: u64) {
        self.random.replace(ChaCha8Rng::seed_from_u64(seed));
    }

    pub(super) fn get_time(&self) -> Now {
        let monotonic = self.time.get();
        let wall_us = (START_TIME.0 + monotonic.0).saturating_add_signed(self.wall_offset_us.get());
        Now { monotonic, wall: Timestamp(wall_us) }
    }

    pub(super) fn schedule_event(&self, delay: Duration, event: impl FnOnce() + 'static) {
        self.event_count.update(|count| count + 1);
        let key = (self.time.get() + delay, self.event_count.get());
        self.events.borrow_mut().insert(key, Box::new(event));
    }

    /// Returns `false` if no event is scheduled.
    pub(super) fn run_next_event(&self) -> bool {
        let Some(((time, _), event)) = self.events.borrow_mut().pop_first() else { return false };
        self.time.set(time);
        event();
        true
    }

    pub(super) fn sleep_for(&self, duration: Duration) -> LocalBoxFuture<'static, ()> {
        let (sender, receiver) = oneshot::channel::<()>();
        self.schedule_event(duration, || drop(sender));
        receiver.map(drop).boxed_local()
    }

    pub(super) fn spawn_task(&self, task: impl Future<Output = ()> + 'static) {
        // Spawning fails only while the cluster is being dropped.
        let _ = self.spawner.spawn_local(task);
    }

    pub(super) fn get_satellite(self: &Rc<Self>, id: SatelliteId) -> Rc<Satellite> {
        let create_satellite = || self.create_satellite(id, Arc::default());
        self.satellites.borrow_mut().entry(id).or_insert_with(create_satellite).clone()
    }

    pub(super) fn restart_satellite(self: &Rc<Self>, id: SatelliteId) {
        let satellite = self.create_satellite(id, self.get_satellite(id).store.clone());
        self.satellites.borrow_mut().insert(id, satellite.clone());
        satellite.workers.iter().for_each(Service::start_background_work);
    }

    fn create_satellite(
        self: &Rc<Self>,
        id: SatelliteId,
        store: Arc<MemoryStore>,
    ) -> Rc<Satellite> {
        let config = self.config.borrow().clone();
        let cipher = IdCipher::new([7; 16]).with_restore_generation(config.restore_generation);
        let shared = SharedState::in_memory(cipher, store.clone())
            .with_push_sender(self.push_sender.clone());
        let workers = (0..config.worker_count).map(|worker| {
            let address = WorkerAddress { satellite: id, worker };
            let host = Rc::new(TestHost { world: self.clone(), address });
            Service::new(host, address, config.clone(), self.schedule.clone(), shared.clone())
        });
        Rc::new(Satellite { workers: workers.collect(), store, is_reachable: Cell::new(true) })
    }

    pub(super) fn get_service(self: &Rc<Self>, address: WorkerAddress) -> Service {
        self.get_satellite(address.satellite).workers[usize::from(address.worker)].clone()
    }

    /// Rotates through all satellites but number 0.
    pub(super) fn select_satellite(&self) -> SatelliteId {
        let satellite_count = self.schedule.get_constellation().list_satellites().count() as u16;
        self.last_selected.update(|number| number % (satellite_count - 1) + 1);
        SatelliteId(self.last_selected.get())
    }

    pub(super) fn create_cell(self: &Rc<Self>, cell: CellId) {
        if self.cells.borrow().contains_key(&cell) {
            return;
        }
        let worker = cell.select_worker(self.config.borrow().get_worker_layout());
        let holder = WorkerAddress { satellite: self.select_satellite(), worker };
        let state = CellState::from_cell(cell);
        let entry = TestCell { state, holder, proposals: RefCell::default(), lease_number: 1 };
        self.cells.borrow_mut().insert(cell, entry);
        self.get_service(holder).handle_lease_acquired(cell);
    }

    pub(super) fn queue_proposal(
        self: &Rc<Self>,
        cell: CellId,
        command: Bytes,
        priority: Priority,
        proposer: Proposer,
    ) {
        let (world, number) = (self.clone(), self.event_count.get());
        let encode_rules = |rules| codec::encode(&Command::from(SetRules(rules)));
        let command = match self.has_old_rules.get() && command == encode_rules(Rules::CURRENT) {
            true => encode_rules(Rules::V0_4),
            false => command,
        };
        *self.proposal_counts.borrow_mut().entry(cell).or_default() += 1;
        assert!(command.len() <= zimra_protocol::limits::MAX_COMMAND_BYTES, "{}", command.len());
        self.proposed_bytes.update(|bytes| bytes + command.len());
        let mut delay = self.background_delay.get() * u32::from(priority == Priority::Bulk);
        if let Some((byte_delay, end)) = self.slow_cells.borrow_mut().get_mut(&cell) {
            let now = self.get_time().monotonic;
            *end = now.max(*end) + *byte_delay * command.len() as u32;
            delay += *end - now;
        }
        let proposal = Proposal { command, proposer, number };
        self.cells.borrow()[&cell].proposals.borrow_mut().push_back(proposal);
        self.schedule_event(delay + COMMIT_DELAY + self.extra_commit_delay.get(), move || {
            while world.apply_proposal(cell, number) {}
        });
    }

    /// Applies the oldest proposal of `cell` up to `last_number`. Returns whether there was one.
    fn apply_proposal(self: &Rc<Self>, cell: CellId, last_number: u64) -> bool {
        let mut cells = self.cells.borrow_mut();
        let TestCell { state, holder, proposals, lease_number } = cells.get_mut(&cell).unwrap();
        let proposals = proposals.get_mut();
        if proposals.front().is_none_or(|proposal| proposal.number > last_number) {
            return false;
        }
        let Proposal { command, proposer, .. } = proposals.pop_front().unwrap();
        let (applied, holder) = (state.apply_command(&command), *holder);
        let stored_on = [holder.satellite, SatelliteId(0)].into_iter().collect();
        let receipt =
            Receipt { cell, lease_number: *lease_number, holder: holder.satellite, stored_on };
        drop(cells);
        self.get_service(holder).handle_effects(cell, applied.effects);
        let _ = proposer.send((applied.outcome, receipt));
        true
    }

    pub(super) fn move_lease(
        self: &Rc<Self>,
        cell: CellId,
        satellite: SatelliteId,
        drain_duration: Duration,
    ) {
        let mut cells = self.cells.borrow_mut();
        let entry = cells.get_mut(&cell).unwrap();
        let applied_count =
            self.random.borrow_mut().random_range(0..=entry.proposals.get_mut().len());
        for proposal in entry.proposals.take().iter().take(applied_count) {
            entry.state.apply_command(&proposal.command);
        }
        let old_state = std::mem::replace(&mut entry.state, CellState::from_cell(cell));
        old_state.take_checkpoint().for_each(|chunk| entry.state.load_chunk(&chunk).unwrap());
        let new_holder = WorkerAddress { satellite, ..entry.holder };
        let old_holder = std::mem::replace(&mut entry.holder, new_holder);
        entry.lease_number += 1;
        drop(cells);
        if !self.get_satellite(old_holder.satellite).is_reachable.get() {
            self.get_service(old_holder).handle_lease_lost();
        }
        self.released_cell.set(Some(cell));
        self.get_service(old_holder).handle_lease_released(cell, drain_duration);
        self.released_cell.set(None);
        self.get_service(new_holder).handle_lease_acquired(cell);
    }

    /// Runs `handle` on the holder of `cell` until it fails with something other than `NotHolder`.
    pub(super) async fn run_on_holder<T>(
        self: &Rc<Self>,
        cell: CellId,
        handle: impl AsyncFn(Service) -> Result<T, Error>,
    ) -> Result<T, Error> {
        loop {
            let holder = self.cells.borrow().get(&cell).ok_or(ErrorCode::NotFound)?.holder;
            match handle(self.get_service(holder)).await {
                Err(error) if error.code == ErrorCode::NotHolder => {
                    self.sleep_for(COMMIT_DELAY).await
                }
                result => return result,
            }
        }
    }

    /// Delivers the decoded encoding of `message` any number of times, as the faults decide.
    pub(super) fn transmit_message<T: Serialize + DeserializeOwned>(
        self: &Rc<Self>,
        [from, to]: [SatelliteId; 2],
        message: &T,
        deliver: impl FnOnce(T) + Clone + 'static,
    ) {
        let bytes = codec::encode(message);
        assert!(bytes.len() <= zimra_protocol::limits::MAX_FRAME_BYTES);
        let size_bytes = bytes.len() as u32;
        let deliver = move || deliver(codec::decode(&bytes).unwrap());
        if from == to {
            return self.schedule_event(Duration::ZERO, deliver);
        }
        if let Some(messages) = &mut *self.delayed_messages.borrow_mut() {
            return messages.push(Box::new(deliver));
        }
        let is_connected = [from, to].iter().all(|id| self.get_satellite(*id).is_reachable.get());
        let (faults, mut random) = (self.faults.get(), self.random.borrow_mut());
        for _ in 0..=u8::from(random.random_bool(faults.duplication_probability)) {
            if is_connected && !random.random_bool(faults.loss_probability) {
                let delay =
                    LINK_DELAY + self.extra_delay.get() + faults.jitter.mul_f64(random.random());
                self.schedule_event(delay + self.byte_delay.get() * size_bytes, deliver.clone());
            }
        }
    }
}
