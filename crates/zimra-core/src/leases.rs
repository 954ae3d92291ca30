//! Reacts to the replication engine's events: starts and stops serving, and completes proposals.

use std::rc::Rc;

use futures::future::join;
use smallvec::SmallVec;
use zimra_protocol::admin::LeaseEvent;
use zimra_protocol::api::{Receipt, ServerFrame};
use zimra_protocol::{CellId, GroupId, JobPool, LeaseNumber, SatelliteId};
use zimra_replication::{Event, ProposalId};

use crate::group_state::{GroupOutput, GroupState};
use crate::io::{ConnectionId, Outputs};
use crate::proposals::ProposalResult;
use crate::replicas::Lease;
use crate::worker::Worker;

/// Further clients change satellite at the scheduled time.
const MAX_WATCHERS_PER_LEASE: usize = 64 * 1024;

impl Worker {
    /// Handles all pending events of the engine, and returns whether there were any.
    pub(crate) fn handle_engine_events(self: &Rc<Self>, outputs: &mut impl Outputs) -> bool {
        let mut has_events = false;
        let poll_event = || self.engine.borrow_mut().poll_event();
        while let Some(event) = poll_event() {
            has_events = true;
            if let Some(lease_event) = self.describe_event(&event) {
                outputs.record_lease_event(lease_event);
            }
            self.handle_engine_event(event);
        }
        has_events
    }

    fn handle_engine_event(self: &Rc<Self>, event: Event<GroupState>) {
        match event {
            Event::Applied { group, proposal, output, stored_on } => {
                self.handle_applied(group, proposal, output, stored_on)
            }
            Event::AppliedAfterTransfer { group, output } => {
                if let (GroupId::Cell { cell, .. }, GroupOutput::Cell(applied)) = (group, output) {
                    self.get_service().handle_follower_effects(cell, applied.effects);
                }
            }
            Event::ProposalAbandoned { proposal, .. } => {
                self.proposals.borrow_mut().abandon_proposal(proposal);
            }
            Event::LeaseAcquired { group, lease_number, by_transfer } => {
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
            Event::SuspicionChanged { satellite } => {
                if self.engine.borrow().is_suspected(satellite) {
                    self.congestion.borrow_mut().record_suspicion(self.get_time().monotonic);
                }
                self.placement_outdated.notify(usize::MAX);
            }
            Event::ReplicaRemoved { group, state } => {
                self.track_replica(group);
                // If the pool is full, the state is dropped here instead.
                let drop_state = Box::new(move || {
                    drop(state);
                    Box::new(()) as _
                });
                _ = self.jobs.borrow_mut().submit_job(JobPool::Cleanup, drop_state);
            }
        }
    }

    fn describe_event(&self, event: &Event<GroupState>) -> Option<LeaseEvent> {
        // Competing creation attempts reuse lease numbers, but are not the cell.
        let get_active_cell = |group| match group {
            GroupId::Cell { cell, .. } if self.is_active(group) => Some(cell),
            _ => None,
        };
        Some(match *event {
            Event::LeaseAcquired { group, lease_number, by_transfer } => {
                LeaseEvent::Acquired { cell: get_active_cell(group)?, lease_number, by_transfer }
            }
            Event::LeaseReleased { group, lease_number, successor } => {
                LeaseEvent::Released { cell: get_active_cell(group)?, lease_number, successor }
            }
            Event::ReplicaInstalled { group, checkpoint_bytes } => {
                let cell = get_active_cell(group)?;
                let account_count = self.peek_cell(cell)?.get_account_count();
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
        match (group, output) {
            (GroupId::Cell { cell, .. }, GroupOutput::Cell(applied)) => {
                if self.get_served_group(cell).is_some() {
                    self.get_service().handle_effects(cell, applied.effects);
                } else {
                    // A proposal that was in flight during the transfer.
                    self.get_service().handle_follower_effects(cell, applied.effects);
                }
                self.proposals.borrow_mut().complete_proposal(proposal, |lease_number| {
                    let holder = self.address.satellite;
                    ProposalResult::Cell(
                        applied.outcome,
                        Receipt { cell, lease_number, holder, stored_on },
                    )
                });
            }
            (_, GroupOutput::Directory(entry)) => {
                self.proposals
                    .borrow_mut()
                    .complete_proposal(proposal, |_| ProposalResult::Directory(entry));
            }
            _ => {
                self.start_serving(group);
                self.proposals
                    .borrow_mut()
                    .complete_proposal(proposal, |_| ProposalResult::Activated);
            }
        }
    }

    fn acquire_lease(self: &Rc<Self>, group: GroupId, number: LeaseNumber, by_transfer: bool) {
        if by_transfer { &self.counters.handoffs } else { &self.counters.elections }.increment();
        if let GroupId::Cell { cell, .. } = group
            && self.is_active(group)
            && !(by_transfer && self.is_handoff_due(cell))
        {
            self.get_service().handle_cold_lease();
        }
        let worker = self.clone();
        let task = self.spawn_cancellable_task(async move {
            match group {
                GroupId::Cell { cell, attempt } => {
                    let activation = Box::pin(worker.activate_cell(cell, attempt));
                    join(worker.follow_schedule(group, cell, by_transfer), activation).await;
                }
                GroupId::Directory(shard) => worker.place_directory_shard(shard).await,
            }
        });
        self.replicas
            .borrow_mut()
            .leases
            .insert(group, Lease { number, watchers: Default::default(), _task: task });
        self.track_replica(group);
    }

    /// Starts serving `group` if it is held and active, unless it is served already.
    fn start_serving(&self, group: GroupId) {
        self.replica_changed.notify(usize::MAX);
        let mut replicas = self.replicas.borrow_mut();
        let Some(lease_number) = replicas.leases.get(&group).map(|lease| lease.number) else {
            return;
        };
        if self.is_active(group)
            && replicas.served.insert(group.into(), (group, lease_number)).is_none()
            && let GroupId::Cell { cell, .. } = group
        {
            drop(replicas);
            self.get_service().handle_lease_acquired(cell);
        }
    }

    /// Returns whether this worker serves `cell`, and will tell `connection` when that ends.
    pub(crate) fn watch_lease(&self, cell: CellId, connection: ConnectionId) -> bool {
        let Some(group) = self.get_served_group(cell) else { return false };
        let mut replicas = self.replicas.borrow_mut();
        let lease = replicas.leases.get_mut(&group);
        let lease = lease.filter(|lease| lease.watchers.len() < MAX_WATCHERS_PER_LEASE);
        lease.map(|lease| lease.watchers.insert(connection)).is_some()
    }

    pub(crate) fn release_lease(&self, group: GroupId, by_transfer: bool) {
        self.replica_changed.notify(usize::MAX);
        let mut replicas = self.replicas.borrow_mut();
        for connection in replicas.leases.remove(&group).into_iter().flat_map(|it| it.watchers) {
            self.send_to_client(connection, ServerFrame::LeaseReleased);
        }
        if replicas.served.get(&group.into()).is_some_and(|(served, _)| *served == group) {
            replicas.served.remove(&group.into());
            drop(replicas);
            if let GroupId::Cell { cell, .. } = group {
                let keeps_replica = by_transfer && self.is_accepting_replicas();
                let drain_duration = keeps_replica.then(|| self.get_drain_duration(cell));
                self.get_service().handle_lease_released(cell, drain_duration.unwrap_or_default());
            }
        }
    }
}
