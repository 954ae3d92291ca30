//! The parts of an engine that all its replicas share.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use smallvec::SmallVec;
use zimra_protocol::{
    GroupId, Histogram, MonotonicTime, SatelliteId, SlotTable, StateMachine, Timestamp,
};

use crate::catch_up::CatchUp;
use crate::checkpoint::{CheckpointSender, CheckpointWriter, Pacer};
use crate::confirmation::RetiredLeases;
use crate::disk::{Completion, Disk};
use crate::heartbeat_grid::HeartbeatGrid;
use crate::lease_grants::LeaseGrants;
use crate::log::Term;
use crate::message::{Epoch, GroupMessage, Incarnation};
use crate::outbox::Outbox;
use crate::peers::Peers;
use crate::tombstones::{Tombstone, Tombstones};
use crate::{
    CandidateRanker, Config, Event, StandbyPolicy, TicketProgress, WallClock, WitnessSorter,
};

pub(crate) struct Context<M: StateMachine> {
    pub(crate) config: Config,
    pub(crate) satellite: SatelliteId,
    /// The latest time passed to the engine.
    pub(crate) now: MonotonicTime,
    /// Leaders schedule their periodic work for this time too, so that it costs no extra wake-up.
    pub(crate) next_heartbeat_at: MonotonicTime,
    pub(crate) heartbeat_grid: HeartbeatGrid,
    pub(crate) catch_up: CatchUp,
    pub(crate) is_accepting_replicas: bool,
    /// The time for which any thread of this machine may wait for a core.
    pub(crate) queue_delay: Duration,
    /// The host of each satellite, by its id. Those that are not listed share one.
    pub(crate) hosts: Arc<[u16]>,
    /// When a satellite of another host last sent a frame.
    pub(crate) other_host_frame_at: Option<MonotonicTime>,
    pub(crate) slots: Arc<SlotTable>,
    pub(crate) arbiters: Vec<SatelliteId>,
    pub(crate) records_cell_positions: bool,
    /// The founders of each fixed group.
    pub(crate) founders: BTreeMap<GroupId, [SatelliteId; 3]>,
    pub(crate) sort_witnesses: WitnessSorter,
    pub(crate) rank_candidate: CandidateRanker,
    pub(crate) read_wall_clock: WallClock,
    pub(crate) outbox: Outbox,
    pub(crate) disk: Disk,
    pub(crate) peers: Peers,
    pub(crate) lease_grants: LeaseGrants,
    pub(crate) retired_leases: RetiredLeases,
    pub(crate) confirmation_round_trips: Histogram,
    pub(crate) ticket_progress: TicketProgress,
    /// Whether `ticket_progress` was raised since the engine last examined all awaited tickets.
    pub(crate) is_ticket_scan_due: bool,
    pub(crate) tombstones: Tombstones,
    pub(crate) checkpoint_sender: CheckpointSender,
    pub(crate) checkpoint_writer: CheckpointWriter,
    pub(crate) standby_policy: Option<StandbyPolicy>,
    /// Spreads the batches that are due for standbys over several turns.
    pub(crate) shipping_pacer: Pacer,
    pub(crate) events: VecDeque<Event<M>>,
    random: ChaCha8Rng,
    last_id: u64,
}

impl<M: StateMachine> Context<M> {
    pub(crate) fn new(
        config: Config,
        satellite: SatelliteId,
        seed: u64,
        now: MonotonicTime,
    ) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        // All ids count up from the incarnation. Below 2^56 they encode in eight bytes.
        let incarnation = random.random_range(1..1 << 55);
        Self {
            satellite,
            now,
            next_heartbeat_at: now,
            heartbeat_grid: HeartbeatGrid::new(config.heartbeat_interval, satellite),
            catch_up: CatchUp::default(),
            is_accepting_replicas: true,
            queue_delay: Duration::ZERO,
            hosts: Arc::default(),
            other_host_frame_at: None,
            slots: Arc::default(),
            arbiters: Vec::new(),
            records_cell_positions: false,
            founders: BTreeMap::new(),
            sort_witnesses: Box::new(|_, _, _| ()),
            rank_candidate: Box::new(|_| 0),
            read_wall_clock: Box::new(Timestamp::default),
            outbox: Outbox::new(Incarnation(incarnation)),
            disk: Disk::default(),
            peers: Peers::default(),
            lease_grants: LeaseGrants::new(Epoch(incarnation)),
            confirmation_round_trips: Histogram::default(),
            ticket_progress: TicketProgress::default(),
            is_ticket_scan_due: false,
            retired_leases: RetiredLeases::default(),
            tombstones: Tombstones::new(config.max_tombstone_count),
            checkpoint_sender: CheckpointSender::new(&config),
            checkpoint_writer: CheckpointWriter::new(&config),
            standby_policy: None,
            shipping_pacer: Pacer::new(
                config.staging_bytes_per_second,
                config.checkpoint_turn_bytes,
            ),
            events: VecDeque::new(),
            config,
            random,
            last_id: incarnation,
        }
    }

    /// Returns an id that no other call, in this or another incarnation, returns.
    pub(crate) fn allocate_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    /// Records that the tickets with ids below `end_id` may have their results.
    pub(crate) fn raise_ticket_progress(&mut self, end_id: u64) {
        self.ticket_progress.raise(end_id);
        self.is_ticket_scan_due = true;
    }

    /// Like [`Self::raise_ticket_progress`], for all tickets so far.
    pub(crate) fn review_all_tickets(&mut self) {
        self.raise_ticket_progress(self.last_id + 1);
    }

    /// Returns a time between `delay` and twice `delay` from now.
    pub(crate) fn draw_deadline(&mut self, delay: Duration) -> MonotonicTime {
        self.now + self.random.random_range(delay..=2 * delay)
    }

    pub(crate) fn count_hosts(&self, satellites: impl IntoIterator<Item = SatelliteId>) -> usize {
        let get_host = |satellite: SatelliteId| self.hosts.get(usize::from(satellite.0));
        let hosts: SmallVec<[_; 6]> = satellites.into_iter().map(get_host).collect();
        (0..hosts.len()).filter(|&index| !hosts[..index].contains(&hosts[index])).count()
    }

    pub(crate) fn are_hosts_distinct(
        &self,
        satellites: impl IntoIterator<Item = SatelliteId>,
    ) -> bool {
        let mut count = 0;
        self.count_hosts(satellites.into_iter().inspect(|_| count += 1)) == count
    }

    pub(crate) fn is_on_own_host(&self, satellite: SatelliteId) -> bool {
        self.hosts.get(usize::from(satellite.0)) == self.hosts.get(usize::from(self.satellite.0))
    }

    pub(crate) fn list_satellites(&self) -> impl Iterator<Item = SatelliteId> + use<M> {
        (0..=u16::MAX).take(self.hosts.len()).map(SatelliteId)
    }

    pub(crate) fn is_retired(&self, satellite: SatelliteId) -> bool {
        self.slots.is_retired(satellite)
    }

    /// Counts the arbiters whose slots are not retired.
    pub(crate) fn count_active_arbiters(&self) -> usize {
        self.arbiters.iter().filter(|arbiter| !self.is_retired(**arbiter)).count()
    }

    /// Returns whether there are enough hosts for every voter of a group to have its own.
    pub(crate) fn has_three_hosts(&self) -> bool {
        self.hosts.iter().any(|&host| host >= 2)
    }

    /// Returns whether the comparison with the peers' disks must run, to end before a stall's timeout.
    pub(crate) fn is_sync_late(&self) -> bool {
        self.disk.is_stalled(self.now, self.config.disk_stall_timeout / 4)
    }

    pub(crate) fn is_disk_stalled(&self) -> bool {
        self.disk.is_stalled(self.now, self.config.disk_stall_timeout)
    }

    /// The comparison with a peer's late disk needs a sync for each heartbeat.
    pub(crate) fn probe_idle_disk(&mut self, is_peer_late: bool) {
        let interval = if is_peer_late { Duration::ZERO } else { self.config.disk_stall_timeout };
        self.disk.probe_if_idle(self.now, interval);
    }

    pub(crate) fn emit(&mut self, event: Event<M>) {
        self.events.push_back(event);
    }

    /// Sends `message` once the batch with `batch_number` is synced.
    pub(crate) fn send_after_sync(
        &mut self,
        batch_number: u64,
        to: SatelliteId,
        group: GroupId,
        message: GroupMessage,
    ) {
        if self.disk.is_synced(batch_number) {
            self.outbox.send_to_group(to, group, message);
        } else {
            self.disk.defer(batch_number, Completion::Send { to, group, message });
        }
    }

    /// Writes `tombstone` with `term`, unless its own is as high.
    pub(crate) fn raise_tombstone_term(
        &mut self,
        group: GroupId,
        tombstone: Tombstone,
        term: Term,
    ) {
        if term > tombstone.term {
            let created_at = self.now;
            self.write_tombstone(group, Tombstone { term, holder: None, created_at, ..tombstone });
        }
    }

    pub(crate) fn write_tombstone(&mut self, group: GroupId, tombstone: Tombstone) {
        self.tombstones.write(&mut self.disk, self.now, group, tombstone);
    }
}
