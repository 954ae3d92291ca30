//! [`Leases`]: reacts to the replication engine's events. It starts and stops serving, completes
//! proposals and announces the end of a failover.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use futures::future::{join, join5};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use zimra_protocol::admin::LeaseEvent;
use zimra_protocol::api::{Receipt, ServerFrame};
use zimra_protocol::{CellId, GroupId, JobPool, LeaseNumber, Priority, SatelliteId};
use zimra_replication::{Event, ProposalId};
use zimra_service::Service;

use crate::directory::{ProgressRecorder, Registration};
use crate::group_state::{GroupOutput, GroupState};
use crate::groups::Groups;
use crate::io::{ConnectionId, Outputs};
use crate::placement::creation::Creation;
use crate::placement::link_probes::LinkProbes;
use crate::placement::planner::Placer;
use crate::proposals::ProposalResult;
use crate::rpc::caller::CallSender;
use crate::rpc::relay_routes::RelayRoutes;
use crate::rpc::wire::{Holder, PeerMessage, Resolution, Target};
use crate::worker::{TaskHandle, Worker};

/// Further clients change satellite at the scheduled time.
const MAX_WATCHERS_PER_LEASE: usize = 64 * 1024;

pub(crate) struct Lease {
    number: LeaseNumber,
    /// The clients that change satellite when the lease ends.
    watchers: BTreeSet<ConnectionId>,
    /// Plans the group's placement for as long as the lease is held.
    _task: TaskHandle,
}

pub(crate) struct Leases {
    pub(crate) worker: Rc<Worker>,
    pub(crate) groups: Rc<Groups>,
    pub(crate) sender: Rc<CallSender>,
    pub(crate) creation: Rc<Creation>,
    pub(crate) progress: Rc<ProgressRecorder>,
    pub(crate) placer: Placer,
    pub(crate) link_probes: LinkProbes,
    pub(crate) service: Service,
    pub(crate) held: RefCell<FxHashMap<GroupId, Lease>>,
}

impl Leases {
    /// Handles all pending events of the engine, and returns whether there were any.
    pub(crate) fn handle_engine_events(self: &Rc<Self>, outputs: &mut impl Outputs) -> bool {
        let mut has_events = false;
        let poll_event = || self.groups.engine.borrow_mut().poll_event();
        while let Some(event) = poll_event() {
            has_events = true;
            if let Some(lease_event) = self.describe_event(&event) {
                outputs.record_lease_event(lease_event);
            }
            if let Event::Committing { record } = &event {
                outputs.store_unsynced_record(record);
            }
            self.handle_engine_event(event);
        }
        let new_groups = std::mem::take(&mut self.groups.replicas.borrow_mut().new_groups);
        for group in new_groups {
            if let GroupId::Cell { cell, attempt } = group {
                let leases = self.clone();
                self.worker.spawn_task(Box::pin(async move {
                    if leases.creation.wait_until_superseded(cell, attempt).await {
                        leases.remove_attempt(group);
                    }
                    leases.track_replica(group);
                }));
                has_events = true;
            }
        }
        has_events
    }

    /// Follows a replica that was added, changed or removed.
    pub(crate) fn track_replica(&self, group: GroupId) {
        self.groups.index_replica(group);
        self.track_failover(group);
    }

    /// Detects the start and the end of a failover, after the replica of `group` has changed.
    fn track_failover(&self, group: GroupId) {
        let (target, mut failovers) = (Target::from(group), self.groups.failovers.borrow_mut());
        if self.groups.get_status(group).is_none_or(|status| status.holder.is_none()) {
            failovers.begin_failover(target);
        } else if !failovers.is_pending(target) {
            return;
        }
        let holder = match self.groups.resolve_target(target, 0) {
            Resolution::Local(lease_number) => {
                Holder { satellite: self.worker.address.satellite, lease_number }
            }
            Resolution::Remote(holder) => holder,
            Resolution::Pending => return,
            Resolution::Absent => return drop(failovers.end_failover(target)),
        };
        let notice = PeerMessage::Elected(target, holder);
        for caller in failovers.end_failover(target) {
            self.worker.send_message(caller, Priority::Interactive, &notice);
        }
        self.sender.calls.borrow_mut().handle_election(target, holder);
    }

    /// Removes the replica of a creation attempt that has lost.
    fn remove_attempt(&self, group: GroupId) {
        self.groups.engine.borrow_mut().remove_replica(group);
        self.release_lease(group, false);
        self.track_replica(group);
    }

    fn handle_engine_event(self: &Rc<Self>, event: Event<GroupState>) {
        match event {
            Event::Committing { .. } => {}
            Event::Applied { group, proposal, output, stored_on } => {
                self.handle_applied(group, proposal, output, stored_on)
            }
            Event::AppliedAfterTransfer { group, output } => {
                if let (GroupId::Cell { cell, .. }, GroupOutput::Cell(applied)) = (group, output) {
                    self.service.handle_follower_effects(cell, applied.effects);
                }
            }
            Event::ProposalAbandoned { proposal, .. } => {
                self.groups.proposals.borrow_mut().abandon_proposal(proposal);
            }
            Event::LeaseAcquired { group, lease_number, by_transfer, .. } => {
                self.acquire_lease(group, lease_number, by_transfer);
            }
            Event::Readable { group } => {
                self.start_serving(group);
                self.track_failover(group);
            }
            Event::LeaseReleased { group, successor, .. } => {
                self.release_lease(group, successor.is_some())
            }
            Event::HolderChanged { group }
            | Event::MembershipChanged { group }
            | Event::ReplicaInstalled { group, .. } => self.track_replica(group),
            Event::SuspicionChanged { .. } => self.placer.invalidate_plans(),
            Event::ElectionStalled { satellite } => {
                RelayRoutes(&self.worker).relay_replication(satellite);
                self.worker.slot_probes.send_probe(&self.worker);
            }
            Event::RecordedPositionRequired { group } => {
                self.progress.start_position_read(&self.service, group)
            }
            Event::StandbyAnswered { .. } => _ = self.groups.replica_changed.notify(usize::MAX),
            Event::CompactionRequired { group, content } => self.start_compaction(group, *content),
            Event::ReplicaRemoved { group, state } => {
                self.track_replica(group);
                // If the pool is full, the state is dropped here instead.
                let drop_state = Box::new(move || {
                    drop(state);
                    Box::new(()) as _
                });
                _ = self.worker.jobs.borrow_mut().submit_job(JobPool::Cleanup, drop_state);
            }
        }
    }

    fn describe_event(&self, event: &Event<GroupState>) -> Option<LeaseEvent> {
        // Competing creation attempts reuse lease numbers, but are not the cell.
        let get_active_cell = |group| match group {
            GroupId::Cell { cell, .. } if self.groups.is_active(group) => Some(cell),
            _ => None,
        };
        Some(match *event {
            Event::LeaseAcquired { group, lease_number, previous_number, by_transfer } => {
                LeaseEvent::Acquired {
                    cell: get_active_cell(group)?,
                    lease_number,
                    previous_number,
                    by_transfer,
                }
            }
            Event::LeaseReleased { group, lease_number, successor } => {
                LeaseEvent::Released { cell: get_active_cell(group)?, lease_number, successor }
            }
            Event::ReplicaInstalled { group, checkpoint_bytes } => {
                let cell = get_active_cell(group)?;
                let account_count = self.groups.peek_cell(cell)?.get_account_count();
                LeaseEvent::Staged { cell, checkpoint_bytes, account_count }
            }
            _ => return None,
        })
    }

    fn handle_applied(
        &self,
        group: GroupId,
        proposal: Option<ProposalId>,
        output: GroupOutput,
        stored_on: SmallVec<[SatelliteId; 3]>,
    ) {
        let (now, counters) = (self.worker.get_time().monotonic, &self.worker.counters);
        match (group, output) {
            (GroupId::Cell { cell, .. }, GroupOutput::Cell(applied)) => {
                if self.groups.get_served_group(cell).is_some() {
                    self.service.handle_effects(cell, applied.effects);
                } else {
                    // A proposal that was in flight during the transfer.
                    self.service.handle_follower_effects(cell, applied.effects);
                }
                self.groups.proposals.borrow_mut().complete_proposal(
                    now,
                    proposal,
                    counters,
                    |lease_number| {
                        let holder = self.worker.address.satellite;
                        ProposalResult::Cell(
                            applied.outcome,
                            Receipt { cell, lease_number, holder, stored_on },
                        )
                    },
                );
            }
            (_, GroupOutput::Directory(entry)) => {
                self.groups.proposals.borrow_mut().complete_proposal(
                    now,
                    proposal,
                    counters,
                    |_| ProposalResult::Directory(entry),
                );
            }
            _ => {
                self.start_serving(group);
                self.groups.proposals.borrow_mut().complete_proposal(
                    now,
                    proposal,
                    counters,
                    |_| ProposalResult::Activated,
                );
            }
        }
    }

    fn acquire_lease(self: &Rc<Self>, group: GroupId, number: LeaseNumber, by_transfer: bool) {
        if by_transfer { &self.worker.counters.handoffs } else { &self.worker.counters.elections }
            .increment();
        let leases = self.clone();
        let task = self.worker.spawn_cancellable_task(async move {
            match group {
                GroupId::Cell { cell, attempt } => {
                    let activation = Box::pin(async {
                        if !leases.creation.activate_cell(cell, attempt).await {
                            leases.remove_attempt(group);
                        }
                    });
                    let placement = leases.placer.follow_schedule(group, cell, by_transfer);
                    let owner_checks = leases.link_probes.check_owners(group, cell);
                    let own_checks = leases.link_probes.request_own_checks(group);
                    let record = Box::pin(leases.progress.record_lease(cell));
                    join5(placement, activation, owner_checks, own_checks, record).await;
                }
                GroupId::Directory(shard) => {
                    let Self { worker, groups, service, placer, .. } = &*leases;
                    let registration = Registration { worker, groups, service, shard };
                    let registration = Box::pin(registration.register_cells());
                    join(placer.place_directory_shard(shard), registration).await;
                }
            }
        });
        let lease = Lease { number, watchers: BTreeSet::new(), _task: task };
        self.held.borrow_mut().insert(group, lease);
        self.track_replica(group);
    }

    /// Starts serving `group` if it is held and active, unless it is served already.
    fn start_serving(&self, group: GroupId) {
        self.groups.replica_changed.notify(usize::MAX);
        let mut replicas = self.groups.replicas.borrow_mut();
        let Some(lease_number) = self.held.borrow().get(&group).map(|lease| lease.number) else {
            return;
        };
        if self.groups.is_active(group)
            && replicas.served.insert(group.into(), (group, lease_number)).is_none()
            && let GroupId::Cell { cell, .. } = group
        {
            drop(replicas);
            self.service.handle_lease_acquired(cell);
        }
    }

    /// Returns whether this worker serves `cell`, and will tell `connection` when that ends.
    pub(crate) fn watch_lease(&self, cell: CellId, connection: ConnectionId) -> bool {
        let Some(group) = self.groups.get_served_group(cell) else { return false };
        let mut held = self.held.borrow_mut();
        let lease = held.get_mut(&group);
        let lease = lease.filter(|lease| lease.watchers.len() < MAX_WATCHERS_PER_LEASE);
        lease.map(|lease| lease.watchers.insert(connection)).is_some()
    }

    fn release_lease(&self, group: GroupId, by_transfer: bool) {
        self.groups.replica_changed.notify(usize::MAX);
        self.progress.handle_lease_released(group);
        let mut replicas = self.groups.replicas.borrow_mut();
        for connection in
            self.held.borrow_mut().remove(&group).into_iter().flat_map(|it| it.watchers)
        {
            self.worker.send_to_client(connection, ServerFrame::LeaseReleased);
        }
        if replicas.served.get(&group.into()).is_some_and(|(served, _)| *served == group) {
            replicas.served.remove(&group.into());
            drop(replicas);
            if let GroupId::Cell { cell, .. } = group {
                if !by_transfer {
                    self.service.handle_lease_lost();
                }
                // An impaired satellite keeps no replica, but has told its clients to move their streams.
                // Polls from all of them would delay its last answers and the successor's first.
                let is_impaired = self.groups.impairment_expiry.get().is_some();
                let may_drain = by_transfer && (self.groups.is_accepting_replicas() || is_impaired);
                let drain_duration = may_drain.then(|| self.placer.get_drain_duration());
                self.service.handle_lease_released(cell, drain_duration.unwrap_or_default());
            }
        }
    }
}
