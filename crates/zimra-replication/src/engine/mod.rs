//! The engine's public interface, and the bookkeeping of which replicas need attention.

mod confirmation;
mod dispatch;
mod fixed_groups;
mod prefetch;
mod probes;
mod recorded_position;
mod standby;
mod turn;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use zimra_protocol::admin::KnownVoters;
use zimra_protocol::codec::DecodeError;
use zimra_protocol::{
    GroupId, LeaseNumber, LogOperation, LogRecord, MonotonicTime, SatelliteId, SlotTable,
    StateMachine,
};

use crate::checkpoint::Repair;
use crate::context::Context;
use crate::log::MAX_UNSYNCED_TERM_COUNT;
use crate::record::{self, Stored};
use crate::recovery_term::count_recoveries;
use crate::replica::{Replica, select_arbiters};
use crate::standby::StandbyStore;
use crate::tombstones::{History, Tombstone};
use crate::{
    Availability, CandidateRanker, Config, Event, GroupStatus, Health, LeaseHint, Outgoing,
    Placement, ProposalId, ProposeError, ReadTicket, WallClock, WitnessSorter,
};

/// The replicas of one worker thread, each with its own state machine `M`.
///
/// Methods that name a group without a local replica do nothing, unless they say otherwise.
pub struct Engine<M: StateMachine> {
    context: Context<M>,
    replicas: FxHashMap<GroupId, Box<Replica<M>>>,
    standby_store: StandbyStore,
    dirty_groups: Vec<GroupId>,
    timers: BTreeSet<(MonotonicTime, GroupId)>,
    next_peer_sweep_at: MonotonicTime,
    /// The newest ticket of each group that waits for a confirmation.
    awaited_tickets: FxHashMap<GroupId, ReadTicket>,
    /// The groups whose entries in `awaited_tickets` have changed since the last turn.
    newly_awaited_groups: Vec<GroupId>,
    next_confirmation_request_at: Option<MonotonicTime>,
    are_confirmations_postponed: bool,
    repair: Repair,
    /// Whether the last turn followed a pause.
    was_paused: bool,
    /// The satellites whose liveness the driver has yet to probe.
    probes: Vec<SatelliteId>,
    next_log_probe_at: MonotonicTime,
}

impl<M: StateMachine> Engine<M> {
    /// Starts an engine from the `records` that survive in the write-ahead log, in their order.
    /// They may be old, truncated or empty, but one that does not decode is an error.
    ///
    /// `seed` must differ at every start: the ids that distinguish this run's replicas from earlier
    /// ones derive from it.
    pub fn new(
        config: Config,
        satellite: SatelliteId,
        seed: u64,
        records: Vec<LogRecord>,
        now: MonotonicTime,
    ) -> Result<Self, DecodeError> {
        let mut engine = Self {
            context: Context::new(config, satellite, seed, now),
            replicas: FxHashMap::default(),
            standby_store: StandbyStore::default(),
            dirty_groups: Vec::new(),
            timers: BTreeSet::new(),
            next_peer_sweep_at: now,
            awaited_tickets: FxHashMap::default(),
            newly_awaited_groups: Vec::new(),
            next_confirmation_request_at: None,
            are_confirmations_postponed: false,
            repair: Repair::default(),
            was_paused: false,
            probes: Vec::new(),
            next_log_probe_at: now,
        };
        let mut payloads_by_group: BTreeMap<GroupId, Vec<Bytes>> = BTreeMap::new();
        for LogRecord { group, payload } in records {
            payloads_by_group.entry(group).or_default().push(payload);
        }
        for (group, payloads) in payloads_by_group {
            let describe_error = |error| {
                DecodeError(format!(
                    "the log of {group:?} has valid checksums, but does not decode: {error}"
                ))
            };
            if group.is_standby_key() {
                engine.standby_store.load_copy(now, group, payloads).map_err(describe_error)?;
                continue;
            }
            match record::replay(group, payloads).map_err(describe_error)? {
                (term, Stored::Replica(stored)) => {
                    let replica = Replica::from_disk(&mut engine.context, group, term, *stored);
                    engine.insert_replica(group, replica);
                }
                (term, Stored::Tombstone(history)) => {
                    let skipped_term = term + MAX_UNSYNCED_TERM_COUNT;
                    let tombstone =
                        Tombstone { term, skipped_term, history, holder: None, created_at: now };
                    engine.context.tombstones.restore(group, tombstone);
                }
            }
        }
        // Replayed entries are not changes.
        engine.context.events.clear();
        Ok(engine)
    }

    /// Creates an empty group whose holder and only voter is this satellite. `group` must never
    /// have existed anywhere. Nothing commits until [`Self::set_placement`] has made it grow.
    pub fn create_group(&mut self, now: MonotonicTime, group: GroupId) {
        self.set_time(now);
        if !self.replicas.contains_key(&group) {
            let replica = Replica::create_group(&mut self.context, group);
            self.insert_replica(group, replica);
        }
    }

    /// Removes the local replica of a creation attempt that lost. The group's other replicas follow.
    pub fn remove_replica(&mut self, group: GroupId) {
        self.update_replica(group, Replica::dissolve);
    }

    #[cfg(test)]
    pub(crate) fn expire_orphan(&mut self, group: GroupId) {
        self.update_replica(group, |replica, _| replica.expire_orphan());
    }

    /// Sets the host of each satellite, by its id. Voters on distinct hosts then stay on distinct
    /// hosts at every step toward a placement that has them so. No such step adds a voter on the
    /// holder's own host, so the placement must first name a leader on another one. Hosts are
    /// numbered from 0.
    pub fn set_hosts(&mut self, hosts: Arc<[u16]>) {
        self.context.arbiters = select_arbiters(&hosts);
        self.context.hosts = hosts;
    }

    /// Sets the slot table. A retired satellite is suspected, and no election waits for it.
    pub fn set_slots(&mut self, slots: Arc<SlotTable>) {
        let previous = std::mem::replace(&mut self.context.slots, slots.clone());
        for (satellite, slot) in slots.list_entries() {
            if slot.is_retired != previous.is_retired(satellite) {
                self.context.emit(Event::SuspicionChanged { satellite });
            }
        }
    }

    /// Sets which of two candidates with equal logs yields to the other.
    pub fn set_candidate_ranker(&mut self, ranker: CandidateRanker) {
        self.context.rank_candidate = ranker;
    }

    /// Sets the clock from which a forced recovery derives its lease number.
    pub fn set_wall_clock(&mut self, clock: WallClock) {
        self.context.read_wall_clock = clock;
    }

    /// Sets the order of the satellites that a recovery asks for a newer membership.
    pub fn set_witness_sorter(&mut self, sorter: WitnessSorter) {
        self.context.sort_witnesses = sorter;
    }

    /// Sets where the group should be. Only the holder acts on it, and only during its current lease.
    pub fn set_placement(&mut self, now: MonotonicTime, group: GroupId, placement: Placement) {
        self.set_time(now);
        self.update_replica(group, |replica, context| replica.set_placement(context, placement));
    }

    /// Appends `command` to the group's log. Exactly one [`Event::Applied`] or
    /// [`Event::ProposalAbandoned`] follows, at most [`Config::proposal_timeout`] after the lease has ended.
    pub fn propose(
        &mut self,
        now: MonotonicTime,
        group: GroupId,
        command: Bytes,
    ) -> Result<ProposalId, ProposeError> {
        self.set_time(now);
        self.update_replica(group, |replica, context| replica.propose(context, command))
            .unwrap_or(Err(ProposeError::NotHolder))
    }

    /// Returns whether the group's uncommitted commands have half of their maximum size, or less if
    /// they commit slowly. The caller should then start no new work, so that the work in progress ends.
    pub fn is_backlogged(&self, group: GroupId) -> bool {
        self.replicas.get(&group).is_some_and(|replica| replica.is_backlogged(&self.context))
    }

    /// Returns the group's state if this satellite holds its read lease. The state then includes
    /// every write acknowledged before `now`, which must be read after the request arrived.
    ///
    /// If the holder gets `None`, [`Event::Readable`] or [`Event::LeaseReleased`] follows.
    pub fn read_state(&self, now: MonotonicTime, group: GroupId) -> Option<&M> {
        self.replicas.get(&group)?.read_state(&self.context.peers, now)
    }

    /// Returns the group's state if this satellite holds its lease, even if the grants have lapsed.
    /// Only a confirmed [`crate::ReadTicket`] shows that the state is the newest.
    pub fn get_held_state(&self, group: GroupId) -> Option<&M> {
        self.replicas.get(&group)?.get_held_state()
    }

    /// Returns the committed state of the local replica, which may be out of date.
    pub fn get_state(&self, group: GroupId) -> Option<&M> {
        self.replicas.get(&group)?.get_state()
    }

    /// Returns what the local replica, or a recently retired one, knows about the lease.
    pub fn get_lease(&self, group: GroupId) -> Option<LeaseHint> {
        match self.replicas.get(&group) {
            Some(replica) => Some(replica.get_lease()),
            None => self.context.tombstones.get_hint(self.context.now, group),
        }
    }

    /// Returns the newest voters that the local replica, or else its tombstone, knows to be committed.
    pub fn get_known_voters(&self, group: GroupId) -> Option<KnownVoters> {
        let history = match self.replicas.get(&group) {
            Some(replica) => replica.get_history(),
            None => self.context.tombstones.get(group)?.history.clone(),
        };
        let History::Committed { position, satellites } = history else { return None };
        let voters = satellites.to_vec();
        (position.index > 0)
            .then_some(KnownVoters { position: (position.term, position.index), voters })
    }

    /// Returns whether `satellite` is retired, fails to answer heartbeats, has a stalled disk or declines
    /// replicas. It is false for other satellites that this engine has no reason to contact. The result
    /// changes only together with an [`Event::SuspicionChanged`].
    pub fn is_suspected(&self, satellite: SatelliteId) -> bool {
        self.context.peers.is_suspected(satellite) || self.context.is_retired(satellite)
    }

    /// Returns what the heartbeats to `satellite` show, if it has answered one or has timed out.
    pub fn get_availability(&self, satellite: SatelliteId) -> Option<Availability> {
        self.context.peers.get(satellite)?.get_availability()
    }

    /// Returns whether a satellite of another host has sent a frame within [`Config::host_timeout`].
    pub fn is_other_host_running(&self) -> bool {
        let Context { other_host_frame_at, config, now, .. } = &self.context;
        other_host_frame_at.is_some_and(|time| *now < time + config.host_timeout)
    }

    /// Sets whether peers should name this satellite in placements. It replicates and votes in
    /// either case.
    pub fn set_accepting_replicas(&mut self, is_accepting: bool) {
        self.context.is_accepting_replicas = is_accepting;
    }

    /// Sets the health that this engine's heartbeats and their responses carry.
    pub fn set_health(&mut self, health: Health) {
        self.context.peers.local_health = health;
    }

    /// Makes an idle disk sync, so that its delay is measured.
    pub fn probe_disk(&mut self, now: MonotonicTime) {
        self.set_time(now);
        self.context.probe_idle_disk(true);
    }

    /// Rewrites the group's replica, tombstone or standby copy, so that its older records can be discarded.
    pub fn request_checkpoint(&mut self, group: GroupId) {
        match self.context.tombstones.get(group).cloned() {
            Some(tombstone) => self.context.write_tombstone(group, tombstone),
            None if group.is_standby_key() => {
                self.standby_store.request_rewrite(&mut self.context, group);
            }
            None => _ = self.update_replica(group, |replica, _| replica.request_checkpoint()),
        }
    }

    /// Tells a replica without a holder that the group has had `lease_number`. A forced recovery
    /// then counts the recoveries before it.
    pub fn record_past_lease(
        &mut self,
        now: MonotonicTime,
        group: GroupId,
        lease_number: LeaseNumber,
    ) {
        self.set_time(now);
        self.update_replica(group, |replica, context| {
            replica.record_past_term(context, lease_number)
        });
    }

    /// Stores that a group without a local replica has had `lease_number`, as an arbiter does.
    pub fn store_past_lease(
        &mut self,
        now: MonotonicTime,
        group: GroupId,
        lease_number: LeaseNumber,
    ) {
        self.set_time(now);
        if !self.replicas.contains_key(&group) {
            let tombstone = self.context.tombstones.get(group).cloned().unwrap_or_default();
            self.context.raise_tombstone_term(group, tombstone, lease_number);
        }
    }

    /// Restarts a group that cannot elect a holder from the newest log that is reachable, which may
    /// lack acknowledged writes. The unreachable satellites must not be running the group.
    pub fn force_recovery(&mut self, now: MonotonicTime, group: GroupId) {
        self.set_time(now);
        self.update_replica(group, |replica, context| replica.force_recovery(context));
    }

    /// Returns the number of satellites to which this engine sends heartbeats.
    pub fn count_peers(&self) -> usize {
        self.context.peers.iter().count()
    }

    /// Lists the satellites that answer this engine's heartbeats, each with the moving average of
    /// its round trip.
    pub fn list_round_trips(&self) -> impl Iterator<Item = (SatelliteId, Duration)> {
        let Context { peers, config, now, .. } = &self.context;
        peers.iter().filter_map(|(&satellite, peer)| {
            Some((satellite, peer.get_smoothed_round_trip(config, *now)?))
        })
    }

    /// Returns the groups with a local replica, in ascending order.
    pub fn list_groups(&self) -> Vec<GroupId> {
        let mut groups = self.find_groups(|_| true);
        groups.sort_unstable();
        groups
    }

    /// Lists the groups without a local replica whose forced recoveries this engine has recorded, each
    /// with their number, in no order.
    pub fn list_recorded_recoveries(&self) -> impl Iterator<Item = (GroupId, u64)> {
        let terms = self.context.tombstones.list_terms();
        terms.map(|(group, term)| (group, count_recoveries(term))).filter(|&(_, count)| count > 0)
    }

    /// Returns the local replica's view of the group.
    pub fn get_status(&self, group: GroupId) -> Option<GroupStatus> {
        self.replicas.get(&group).map(|replica| replica.get_status(&self.context))
    }

    /// Returns the next frame to send.
    pub fn poll_message(&mut self) -> Option<Outgoing> {
        self.context.outbox.pop_frame()
    }

    /// Returns whether [`Self::poll_log_batch`] has a batch, whose sync further entries can share.
    pub fn has_log_batch(&self) -> bool {
        self.context.disk.has_open_batch()
    }

    /// Returns whether a delay of [`Self::handle_synced`] would delay any output. A holder's own sync
    /// usually ends first, and may then be reported together with the follower's acknowledgement.
    pub fn is_sync_awaited(&self) -> bool {
        self.context.disk.is_sync_awaited() || !self.context.checkpoint_writer.is_idle()
    }

    /// Returns for how long the sync of a new batch may start later without delaying any output. A
    /// commit waits a round trip for the follower's sync anyway; a quarter of that remains as a margin.
    pub fn get_sync_slack(&self) -> Duration {
        if self.is_sync_awaited() {
            return Duration::ZERO;
        }
        let round_trips = self.context.peers.iter().map(|(_, peer)| peer.get_round_trip());
        round_trips.min().unwrap_or_default() * 3 / 4
    }

    /// Returns the next operations for the write-ahead log, with their batch number for
    /// [`Self::handle_synced`]. An empty batch probes the disk, and must be synced too.
    pub fn poll_log_batch(&mut self) -> Option<(u64, Vec<LogOperation>)> {
        self.context.disk.pop_batch()
    }

    /// Frees the spare capacity of the engine's queues.
    pub fn release_memory(&mut self) {
        self.context.events.shrink_to_fit();
        self.dirty_groups.shrink_to_fit();
    }

    /// Returns the next event.
    pub fn poll_event(&mut self) -> Option<Event<M>> {
        self.context.events.pop_front()
    }

    /// While it times a peer or its disk, the engine asks for turns that are closer together than
    /// the pause threshold. A longer gap shows that it was not running, so it counts against neither.
    fn set_time(&mut self, now: MonotonicTime) {
        let (gap, config) = (now - self.context.now, &self.context.config);
        let is_pause = gap > config.get_pause_threshold();
        let is_repeated = !gap.is_zero() && std::mem::replace(&mut self.was_paused, is_pause);
        if is_pause {
            // If every turn is late, time must pass for a failure to be detected at all.
            let pause = if is_repeated { gap - config.get_watchdog_interval() } else { gap };
            self.context.lease_grants.exclude_pause(pause, gap - config.get_pause_threshold());
            self.context.disk.exclude_pause(now, pause);
        }
        self.context.now = self.context.now.max(now);
    }

    fn insert_replica(&mut self, group: GroupId, replica: Replica<M>) {
        self.context.tombstones.remove(group);
        self.replicas.insert(group, Box::new(replica));
        self.mark_dirty(group);
    }

    /// Runs `update` on the group's replica, and has the next `advance` process that replica.
    fn update_replica<T>(
        &mut self,
        group: GroupId,
        update: impl FnOnce(&mut Replica<M>, &mut Context<M>) -> T,
    ) -> Option<T> {
        let replica = self.replicas.get_mut(&group)?;
        let result = update(replica, &mut self.context);
        if replica.is_removed() {
            self.destroy_replica(group);
        } else if !replica.is_dirty {
            replica.is_dirty = true;
            self.dirty_groups.push(group);
        }
        Some(result)
    }

    fn mark_dirty(&mut self, group: GroupId) {
        self.update_replica(group, |_, _| ());
    }

    fn destroy_replica(&mut self, group: GroupId) {
        let Some(replica) = self.replicas.remove(&group) else { return };
        if let Some(deadline) = replica.deadline {
            self.timers.remove(&(deadline, group));
        }
        self.context.review_all_tickets();
        replica.destroy(&mut self.context);
    }

    /// Scans all replicas, so it is reserved for rare events such as the failure of a peer.
    fn find_groups(&self, predicate: impl Fn(&Replica<M>) -> bool) -> Vec<GroupId> {
        let matches = self.replicas.iter().filter(|(_, replica)| predicate(replica));
        matches.map(|(&group, _)| group).collect()
    }

    fn wake_replicas(&mut self, predicate: impl Fn(&Replica<M>) -> bool) {
        for group in self.find_groups(predicate) {
            self.mark_dirty(group);
        }
    }

    fn wake_leaders_of(&mut self, satellite: SatelliteId) {
        self.wake_replicas(|replica| replica.list_followers().any(|other| other == satellite));
    }
}
