//! What a core reports to operators.

use zimra_protocol::admin::{ReplicaFilter, ReplicaStatus, StandbyStatus};
use zimra_protocol::{GroupId, WorkClass};
use zimra_replication::Role;
use zimra_service::Service;

use crate::group_state::GroupState;
use crate::groups::Groups;
use crate::ingress::scheduler::Scheduler;
use crate::rpc::caller::CallSender;
use crate::rpc::wire::Target;
use crate::worker::Worker;

pub(crate) struct Status<'a> {
    pub(crate) worker: &'a Worker,
    pub(crate) groups: &'a Groups,
    pub(crate) scheduler: &'a Scheduler,
    pub(crate) sender: &'a CallSender,
    pub(crate) service: &'a Service,
}

impl Status<'_> {
    pub(crate) fn list_replicas(&self, filter: ReplicaFilter) -> Vec<ReplicaStatus> {
        let groups = match filter {
            ReplicaFilter::None => Vec::new(),
            ReplicaFilter::Cell(cell) => {
                let replicas = self.groups.replicas.borrow();
                replicas
                    .groups
                    .get(&Target::Cell(cell))
                    .map(|groups| groups.to_vec())
                    .unwrap_or_default()
            }
            ReplicaFilter::All => self.groups.engine.borrow().list_groups(),
            ReplicaFilter::Tombstones(groups) => {
                return groups.into_iter().filter_map(|it| self.describe_tombstone(it)).collect();
            }
        };
        groups.into_iter().filter_map(|group| self.describe_replica(group)).collect()
    }

    pub(crate) fn list_standby_copies(&self, filter: &ReplicaFilter) -> Vec<StandbyStatus> {
        let is_selected = |copy: &StandbyStatus| match *filter {
            ReplicaFilter::All => true,
            ReplicaFilter::Cell(cell) => Target::from(copy.group) == Target::Cell(cell),
            ReplicaFilter::None | ReplicaFilter::Tombstones(_) => false,
        };
        let engine = self.groups.engine.borrow();
        engine.list_standby_copies(self.worker.get_time().monotonic).filter(is_selected).collect()
    }

    fn describe_tombstone(&self, group: GroupId) -> Option<ReplicaStatus> {
        let engine = self.groups.engine.borrow();
        let known =
            engine.get_known_voters(group).filter(|_| engine.get_status(group).is_none())?;
        Some(ReplicaStatus {
            group,
            lease_number: known.position.0,
            holder: None,
            is_serving: false,
            is_voter: false,
            last_position: Some(known.position),
            missing_position: None,
            voters: known.voters,
            learners: Vec::new(),
            unreachable: Vec::new(),
            outbox_age_ms: 0,
            standby_lag_ms: 0,
            registered_cells: Vec::new(),
            is_registration_pending: false,
            archive_holders: Vec::new(),
        })
    }

    fn describe_replica(&self, group: GroupId) -> Option<ReplicaStatus> {
        let now = self.worker.get_time().monotonic;
        let engine = self.groups.engine.borrow();
        let status = engine.get_status(group)?;
        let is_serving = engine.read_state(now, group).is_some_and(|state| state.is_active());
        let outbox_age_ms = match group {
            GroupId::Cell { cell, .. } if is_serving => {
                self.service.get_outbox_age(cell).as_millis() as u64
            }
            _ => 0,
        };
        let (registered_cells, is_registration_pending) = match engine.read_state(now, group) {
            Some(GroupState::Directory(state)) => {
                (state.list_cells(), state.is_registration_pending())
            }
            _ => (Vec::new(), false),
        };
        let archive_holders = match group {
            GroupId::Cell { cell, .. } => self.service.list_archive_holders(cell),
            GroupId::Directory(_) => Vec::new(),
        };
        let mut unreachable = status.waiting_for;
        unreachable.extend(status.voters.iter().filter(|voter| engine.is_suspected(**voter)));
        unreachable.sort_unstable();
        unreachable.dedup();
        Some(ReplicaStatus {
            group,
            lease_number: status.lease_number,
            holder: status.holder,
            is_serving,
            is_voter: matches!(status.role, Role::Holder | Role::Follower | Role::Candidate),
            last_position: status.last_position,
            missing_position: status.missing_position,
            voters: status.voters,
            learners: status.learners,
            unreachable,
            outbox_age_ms,
            standby_lag_ms: engine.measure_standby_lag(now, group).unwrap_or_default().as_millis()
                as u64,
            registered_cells,
            is_registration_pending,
            archive_holders,
        })
    }

    pub(crate) fn list_metrics(&self) -> Vec<(&'static str, u64)> {
        use WorkClass::{Admitted, CachedRead, Fill, Password, SessionStart, Stream, Write};
        let replicas = self.groups.replicas.borrow();
        let is_cell = |target: &&Target| matches!(target, Target::Cell(_));
        let admission = self.scheduler.admission.borrow();
        let count_started = |class| admission.count_started(class);
        let request_classes = [Write, CachedRead, SessionStart, Fill, Password];
        let copies = self.list_standby_copies(&ReplicaFilter::All);
        let gauges = [
            ("standby_copies", copies.len()),
            ("standby_copy_bytes", copies.iter().map(|it| it.size_bytes as usize).sum()),
            ("cell_replicas", replicas.groups.keys().filter(is_cell).count()),
            ("cells_served", replicas.served.keys().filter(is_cell).count()),
            ("requests_in_flight", request_classes.map(count_started).into_iter().sum()),
            ("peer_calls_in_flight", count_started(Admitted)),
            ("event_streams", count_started(Stream)),
            ("admission_queue_length", admission.count_queued()),
        ];
        let mut metrics = self.worker.counters.list_values();
        let statistics = &self.sender.calls.borrow().statistics;
        metrics.push(("resent_calls_total", statistics.resend_count));
        metrics.push(("hedged_calls_total", statistics.hedge_count));
        metrics.push(("postponed_resends_total", statistics.postponed_resend_count));
        metrics.extend(gauges.map(|(name, value)| (name, value as u64)));
        metrics.extend(self.service.list_metrics());
        metrics
    }
}
