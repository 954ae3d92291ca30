//! [`Groups`]: this worker's replicas, what they know about their holders, and commands for them.

use std::cell::{Cell, Ref, RefCell};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use event_listener::Event;
use futures::channel::oneshot;
use rand::Rng;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use zimra_protocol::admin::KnownVoters;
use zimra_protocol::{CellId, Error, ErrorCode, GroupId, LeaseNumber, MonotonicTime, Priority};
use zimra_replication::{CandidateRanker, Engine, GroupStatus, ReadTicket, Role};
use zimra_social::CellState;

use crate::group_state::GroupState;
use crate::ingress::unconfirmed_reads::UnconfirmedReads;
use crate::placement::standby::create_standby_policy;
use crate::placement::witnesses::create_witness_sorter;
use crate::proposals::{ProposalResult, Proposals, Urgency};
use crate::rpc::failovers::Failovers;
use crate::rpc::wire::{Holder, Resolution, Target};
use crate::worker::Worker;

/// A cell takes no new write while its outbox has this many unsettled entries, about 50 MB.
const MAX_OUTBOX_LENGTH: usize = 1024 * 1024;

/// A worker with replicas of this many attempts to create a cell starts no further one.
const MAX_ATTEMPT_COUNT: usize = 3;

#[derive(Default)]
pub(crate) struct Replicas {
    /// A target has several groups only while attempts to create a cell compete.
    pub(crate) groups: FxHashMap<Target, SmallVec<[GroupId; 1]>>,
    /// The held groups that are active and have been readable under their current lease.
    pub(crate) served: FxHashMap<Target, (GroupId, LeaseNumber)>,
    /// The groups that were added since this list was last taken.
    pub(crate) new_groups: Vec<GroupId>,
}

pub(crate) struct Groups {
    worker: Rc<Worker>,
    pub(crate) engine: RefCell<Engine<GroupState>>,
    pub(crate) replicas: RefCell<Replicas>,
    pub(crate) proposals: RefCell<Proposals>,
    pub(crate) failovers: RefCell<Failovers>,
    pub(crate) is_draining: Cell<bool>,
    pub(crate) is_disk_full: Cell<bool>,
    /// Until this time, a slow link or disk, or a shortage of CPU time, keeps leases, replicas and clients away.
    pub(crate) impairment_expiry: Cell<Option<MonotonicTime>>,
    /// Notified when the holder, readability or membership of any local replica changes, or an awaited standby answers.
    pub(crate) replica_changed: Event,
    unconfirmed_reads: RefCell<UnconfirmedReads<oneshot::Sender<bool>>>,
    /// The last result of `measure_network_delay`, and the heartbeat time until which it is valid.
    network_delay: Cell<(Duration, MonotonicTime)>,
}

impl Groups {
    pub(crate) fn new(worker: Rc<Worker>, mut engine: Engine<GroupState>) -> Self {
        engine.set_witness_sorter(create_witness_sorter(worker.clone()));
        engine.set_candidate_ranker(create_candidate_ranker(worker.clone()));
        engine.set_standby_policy(create_standby_policy(worker.clone()));
        let clock_owner = worker.clone();
        engine.set_wall_clock(Box::new(move || clock_owner.get_time().wall));
        let commit_interval = Duration::from_millis(worker.cluster.commit_interval_ms.into());
        Self {
            worker,
            engine: engine.into(),
            replicas: RefCell::default(),
            proposals: Proposals::new(commit_interval).into(),
            failovers: RefCell::default(),
            is_draining: Cell::new(false),
            is_disk_full: Cell::new(false),
            impairment_expiry: Cell::default(),
            replica_changed: Event::new(),
            unconfirmed_reads: RefCell::default(),
            network_delay: Cell::default(),
        }
    }

    /// Brings [`Replicas::groups`] up to date after the replica of `group` was added, changed or
    /// removed.
    pub(crate) fn index_replica(&self, group: GroupId) {
        self.replica_changed.notify(usize::MAX);
        let mut replicas = self.replicas.borrow_mut();
        let groups = replicas.groups.entry(group.into()).or_default();
        if self.get_status(group).is_none() {
            groups.retain(|other| *other != group);
            if groups.is_empty() {
                replicas.groups.remove(&group.into());
            }
        } else if !groups.contains(&group) {
            groups.push(group);
            replicas.new_groups.push(group);
        }
    }

    /// Starts an attempt to create the cell `target`, unless it exists or this satellite leads one.
    /// Another satellite's attempt is no obstacle: it cannot finish or fail over without its creator.
    pub(crate) fn start_creation_attempt(&self, target: Target) {
        let is_remote_attempt = |group: &GroupId| {
            let engine = self.engine.borrow();
            engine.get_state(*group).is_some_and(|state| !state.is_active())
                && engine.get_status(*group).is_some_and(|status| status.role != Role::Holder)
        };
        let groups = self.replicas.borrow().groups.get(&target).cloned().unwrap_or_default();
        if groups.len() < MAX_ATTEMPT_COUNT && groups.iter().all(is_remote_attempt) {
            let group = target.to_group(self.worker.random.borrow_mut().random());
            self.engine.borrow_mut().create_group(self.worker.get_time().monotonic, group);
            self.index_replica(group);
        }
    }

    pub(crate) fn get_status(&self, group: GroupId) -> Option<GroupStatus> {
        self.engine.borrow().get_status(group)
    }

    /// Returns the newest voters that are known here. Only a replica shows a cell's creation attempt.
    pub(crate) fn find_known_voters(&self, target: Target) -> Option<KnownVoters> {
        let group = match target {
            Target::Directory(shard) => GroupId::Directory(shard),
            Target::Cell(_) => *self
                .replicas
                .borrow()
                .groups
                .get(&target)?
                .iter()
                .find(|it| self.is_active(**it))?,
        };
        self.engine.borrow().get_known_voters(group)
    }

    pub(crate) fn is_active(&self, group: GroupId) -> bool {
        self.engine.borrow().get_state(group).is_some_and(GroupState::is_active)
    }

    pub(crate) fn is_accepting_replicas(&self) -> bool {
        !self.is_draining.get()
            && !self.is_disk_full.get()
            && self.impairment_expiry.get().is_none()
    }

    /// Returns whether clients should stay with this holder of `cell`. A lapsed read lease is the first
    /// sign of a cutoff, unless a shortage of CPU time explains it.
    pub(crate) fn is_serving(&self, cell: CellId) -> bool {
        self.get_served_group(cell).is_some_and(|group| self.is_group_serving(group))
    }

    /// Returns whether [`Self::is_serving`] holds for any cell or directory shard.
    pub(crate) fn is_any_serving(&self) -> bool {
        self.replicas.borrow().served.values().any(|it| self.is_group_serving(it.0))
    }

    fn is_group_serving(&self, group: GroupId) -> bool {
        !self.worker.slowdown.get().estimate_queue_delay().is_zero()
            || self.engine.borrow().read_state(self.worker.get_time().monotonic, group).is_some()
    }

    /// Resolves `target`, ignoring every lease below `minimum_lease_number`.
    pub(crate) fn resolve_target(
        &self,
        target: Target,
        minimum_lease_number: LeaseNumber,
    ) -> Resolution {
        let (replicas, engine) = (self.replicas.borrow(), self.engine.borrow());
        let local_satellite = self.worker.address.satellite;
        if let Some(&(group, lease_number)) = replicas.served.get(&target) {
            if lease_number >= minimum_lease_number && engine.get_held_state(group).is_some() {
                return Resolution::Local(lease_number);
            }
            self.worker.counters.stale_lease_refusals.increment();
        }
        let Some(groups) = replicas.groups.get(&target) else {
            return Resolution::Absent;
        };
        let active_group = match groups.as_slice() {
            [group] => Some(group),
            _ => groups.iter().find(|group| self.is_active(**group)),
        };
        active_group
            .and_then(|group| engine.get_lease(*group))
            .filter(|hint| hint.lease_number >= minimum_lease_number)
            .and_then(|hint| {
                let satellite = hint.holder.filter(|holder| *holder != local_satellite)?;
                Some(Resolution::Remote(Holder { satellite, lease_number: hint.lease_number }))
            })
            .unwrap_or_else(|| {
                // An elected holder knows no learners, so one may hear nothing until it expires.
                let is_voter = |group: &GroupId| {
                    engine.get_status(*group).is_some_and(|it| it.voters.contains(&local_satellite))
                };
                if groups.iter().any(is_voter) { Resolution::Pending } else { Resolution::Absent }
            })
    }

    pub(crate) fn get_served_lease(&self, target: Target) -> Option<(GroupId, LeaseNumber)> {
        self.replicas.borrow().served.get(&target).copied()
    }

    pub(crate) fn get_served_group(&self, cell: CellId) -> Option<GroupId> {
        self.get_served_lease(Target::Cell(cell)).map(|(group, _)| group)
    }

    /// Returns the state of a served cell. What is read from it needs a confirmed ticket.
    pub(crate) fn read_cell(&self, cell: CellId) -> Option<Ref<'_, CellState>> {
        let group = self.get_served_group(cell)?;
        Ref::filter_map(self.engine.borrow(), |engine| engine.get_held_state(group)?.as_cell()).ok()
    }

    /// Marks the start of a read of `target`, if it is served.
    pub(crate) fn create_ticket(&self, target: Target) -> Option<ReadTicket> {
        let (group, _) = self.get_served_lease(target)?;
        self.engine.borrow_mut().create_ticket(group)
    }

    /// Returns true once `ticket` is confirmed, and false if its lease ends first.
    pub(crate) async fn confirm_ticket(&self, ticket: ReadTicket) -> bool {
        if let Some(is_confirmed) = self.engine.borrow().check_ticket(ticket) {
            return is_confirmed;
        }
        let (sender, receiver) = oneshot::channel();
        self.unconfirmed_reads.borrow_mut().insert(&mut self.engine.borrow_mut(), ticket, sender);
        receiver.await == Ok(true)
    }

    /// Returns whether `target` is served, under a lease that is the newest.
    pub(crate) async fn confirm_lease(&self, target: Target) -> bool {
        let Some(ticket) = self.create_ticket(target) else { return false };
        self.confirm_ticket(ticket).await
    }

    /// Waits until the standby of the served `target` has synced its present commits, or has failed.
    pub(crate) async fn sync_standby(&self, target: Target) -> Result<(), Error> {
        let lease @ (group, _) = self.get_served_lease(target).ok_or(ErrorCode::NotHolder)?;
        let index = self.get_status(group).ok_or(ErrorCode::NotHolder)?.commit_index;
        loop {
            let now = self.worker.get_time().monotonic;
            if self.get_served_lease(target) != Some(lease)
                || self.engine.borrow().get_held_state(group).is_none()
            {
                return Err(ErrorCode::NotHolder.into());
            }
            if !self.engine.borrow_mut().request_standby_sync(now, group, index) {
                return Ok(());
            }
            self.replica_changed.listen().await;
        }
    }

    /// Wakes the tasks whose tickets have a result, and returns whether there was any.
    pub(crate) fn wake_decided_reads(&self) -> bool {
        let mut reads = self.unconfirmed_reads.borrow_mut();
        reads.remove_decided(
            &self.engine.borrow(),
            oneshot::Sender::is_canceled,
            |sender, result| _ = sender.send(result),
        )
    }

    /// Returns the state of any local replica of `cell`, which may be stale.
    pub(crate) fn peek_cell(&self, cell: CellId) -> Option<Ref<'_, CellState>> {
        let replicas = self.replicas.borrow();
        let groups = replicas.groups.get(&Target::Cell(cell))?;
        Ref::filter_map(self.engine.borrow(), |engine| {
            groups.iter().find_map(|group| engine.get_state(*group)?.as_cell())
        })
        .ok()
    }

    /// Returns whether the disk, and the log and outbox of the served `target`, take a new write.
    /// A deletion may use the reserve of a full disk.
    pub(crate) fn has_write_capacity(&self, target: Target, is_deletion: bool) -> bool {
        let engine = self.engine.borrow();
        let is_backlogged = |&(group, _): &_| {
            let state = engine.get_state(group).and_then(GroupState::as_cell);
            engine.is_backlogged(group)
                || state.is_some_and(|state| {
                    state.outbox.count_unsettled_entries() >= MAX_OUTBOX_LENGTH
                })
        };
        (is_deletion || !self.is_disk_full.get())
            && !self.replicas.borrow().served.get(&target).is_some_and(is_backlogged)
    }

    /// Queues `command` now. After `NotHolder` the command may or may not be applied.
    pub(crate) fn propose_command(
        &self,
        group: GroupId,
        command: Bytes,
        priority: Priority,
    ) -> impl Future<Output = Result<ProposalResult, Error>> + use<> {
        let task_ticket = self.worker.get_task_ticket();
        let confirmation = (task_ticket.filter(|it| it.ticket.group == group))
            .and_then(|it| self.engine.borrow().check_ticket(it.ticket));
        let urgency = match task_ticket {
            _ if priority == Priority::Bulk => Urgency::Background,
            Some(it) if !it.is_client_write || confirmation.is_some() => Urgency::Continuation,
            _ => Urgency::Request,
        };
        // The running call may have checked an old state, under a lease before the current one.
        let now = self.worker.get_time().monotonic;
        let proposal = (confirmation != Some(false))
            .then(|| self.proposals.borrow_mut().queue_command(now, group, command, urgency));
        async move { proposal.ok_or(ErrorCode::NotHolder)?.await }
    }

    /// Returns the time that queues add to the round trips of all followers. A delay that only some
    /// of them have is theirs, and refusing work here would not shorten it. A holder has at least two
    /// followers, so a single peer is one that this worker only probes or notifies.
    pub(crate) fn measure_network_delay(&self) -> Duration {
        let (Worker { schedule, address, .. }, engine) = (&*self.worker, self.engine.borrow());
        if self.network_delay.get().1 != engine.get_next_heartbeat() {
            let delays = engine.list_round_trips().map(|(satellite, round_trip)| {
                round_trip.saturating_sub(2 * schedule.estimate_delay(address.satellite, satellite))
            });
            let delay = delays.min().filter(|_| engine.count_peers() > 1);
            self.network_delay.set((delay.unwrap_or_default(), engine.get_next_heartbeat()));
        }
        self.network_delay.get().0
    }
}

/// Prefers a cell's next owner, which has the warm cache and to which the clients move.
fn create_candidate_ranker(worker: Rc<Worker>) -> CandidateRanker {
    Box::new(move |group| {
        let GroupId::Cell { cell, .. } = group else { return 0 };
        let voters = worker.schedule.select_voters(cell, worker.get_time().wall, |_| true);
        voters.iter().take_while(|voter| **voter != worker.address.satellite).count() as u8
    })
}
