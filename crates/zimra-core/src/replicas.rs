//! The groups that have a replica on this worker, and what they know about their holders.

use std::cell::Ref;
use std::collections::BTreeSet;
use std::rc::Rc;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use zimra_protocol::{CellId, GroupId, LeaseNumber, MonotonicTime};
use zimra_replication::GroupStatus;
use zimra_social::CellState;

use crate::group_state::GroupState;
use crate::io::ConnectionId;
use crate::wire::{Holder, Target};
use crate::worker::{TaskHandle, Worker};

#[derive(Default)]
pub(crate) struct Replicas {
    /// A target has several groups only while attempts to create a cell compete.
    pub(crate) groups: FxHashMap<Target, SmallVec<[GroupId; 1]>>,
    /// The groups whose lease this worker holds.
    pub(crate) leases: FxHashMap<GroupId, Lease>,
    /// The held groups that are active and have been readable under their current lease.
    pub(crate) served: FxHashMap<Target, (GroupId, LeaseNumber)>,
}

pub(crate) struct Lease {
    pub(crate) number: LeaseNumber,
    /// The clients that change satellite when the lease ends.
    pub(crate) watchers: BTreeSet<ConnectionId>,
    /// Plans the group's placement for as long as the lease is held.
    pub(crate) _task: TaskHandle,
}

/// Where the local replica says that a call must go.
pub(crate) enum Resolution {
    /// This worker serves the target under the given lease.
    Local(LeaseNumber),
    /// Another satellite holds the lease.
    Remote(Holder),
    /// The replica knows no usable holder, but should learn of one soon.
    Pending,
    /// There is no local replica.
    Absent,
}

impl Worker {
    /// Brings [`Replicas::groups`] up to date after the replica of `group` was added, changed or
    /// removed.
    pub(crate) fn track_replica(self: &Rc<Self>, group: GroupId) {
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
            if let GroupId::Cell { cell, attempt } = group {
                self.spawn_task(Box::pin(self.clone().remove_if_superseded(cell, attempt)));
            }
        }
        drop(replicas);
        self.track_failover(group);
    }

    pub(crate) fn get_status(&self, group: GroupId) -> Option<GroupStatus> {
        self.engine.borrow().get_status(group)
    }

    pub(crate) fn is_active(&self, group: GroupId) -> bool {
        self.engine.borrow().get_state(group).is_some_and(GroupState::is_active)
    }

    /// Resolves `target`, ignoring every lease below `minimum_lease_number`.
    pub(crate) fn resolve_target(
        &self,
        target: Target,
        minimum_lease_number: LeaseNumber,
    ) -> Resolution {
        let replicas = self.replicas.borrow();
        let engine = self.engine.borrow();
        if let Some(&(group, lease_number)) = replicas.served.get(&target) {
            if lease_number >= minimum_lease_number
                && engine.read_state(self.get_time().monotonic, group).is_some()
            {
                return Resolution::Local(lease_number);
            }
            self.counters.stale_lease_refusals.increment();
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
                let satellite = hint.holder.filter(|holder| *holder != self.address.satellite)?;
                Some(Resolution::Remote(Holder { satellite, lease_number: hint.lease_number }))
            })
            .unwrap_or(Resolution::Pending)
    }

    /// Resolves `target`, and waits until `deadline` for a result other than `Pending`.
    pub(crate) async fn wait_for_resolution(
        &self,
        target: Target,
        minimum_lease_number: LeaseNumber,
        deadline: MonotonicTime,
    ) -> Resolution {
        loop {
            let resolution = self.resolve_target(target, minimum_lease_number);
            if !matches!(resolution, Resolution::Pending) || self.get_time().monotonic >= deadline {
                return resolution;
            }
            self.timers.run_until(deadline, self.replica_changed.listen()).await;
        }
    }

    pub(crate) fn get_served_group(&self, cell: CellId) -> Option<GroupId> {
        self.replicas.borrow().served.get(&Target::Cell(cell)).map(|(group, _)| *group)
    }

    /// Returns the state of a served cell under a valid read lease.
    pub(crate) fn read_cell(&self, cell: CellId) -> Option<Ref<'_, CellState>> {
        let group = self.get_served_group(cell)?;
        let now = self.get_time().monotonic;
        Ref::filter_map(self.engine.borrow(), |engine| engine.read_state(now, group)?.as_cell())
            .ok()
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
}
