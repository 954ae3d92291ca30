//! What a core reports to operators.

use zimra_protocol::GroupId;
use zimra_protocol::admin::{ReplicaFilter, ReplicaStatus};

use crate::admission::TaskKind;
use crate::group_state::GroupState;
use crate::wire::Target;
use crate::worker::Worker;

impl Worker {
    pub(crate) fn list_replicas(&self, filter: ReplicaFilter) -> Vec<ReplicaStatus> {
        let groups = match filter {
            ReplicaFilter::None => Vec::new(),
            ReplicaFilter::Cell(cell) => {
                let replicas = self.replicas.borrow();
                replicas
                    .groups
                    .get(&Target::Cell(cell))
                    .map(|groups| groups.to_vec())
                    .unwrap_or_default()
            }
            ReplicaFilter::All => self.engine.borrow().list_groups(),
        };
        groups.into_iter().filter_map(|group| self.describe_replica(group)).collect()
    }

    fn describe_replica(&self, group: GroupId) -> Option<ReplicaStatus> {
        let now = self.get_time().monotonic;
        let engine = self.engine.borrow();
        let status = engine.get_status(group)?;
        let is_serving = engine.read_state(now, group).is_some_and(|state| state.is_active());
        let outbox_age_ms = match group {
            GroupId::Cell { cell, .. } if is_serving => {
                self.get_service().get_outbox_age(cell).as_millis() as u64
            }
            _ => 0,
        };
        let registered_cells = match engine.read_state(now, group) {
            Some(GroupState::Directory(state)) => state.list_cells(),
            _ => Vec::new(),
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
            voters: status.voters,
            learners: status.learners,
            unreachable,
            outbox_age_ms,
            registered_cells,
        })
    }

    pub(crate) fn list_metrics(&self) -> Vec<(&'static str, u64)> {
        let replicas = self.replicas.borrow();
        let is_cell = |target: &&Target| matches!(target, Target::Cell(_));
        let gauges = [
            ("cell_replicas", replicas.groups.keys().filter(is_cell).count()),
            ("cells_served", replicas.served.keys().filter(is_cell).count()),
            ("requests_in_flight", self.admission.count_tasks(TaskKind::ClientRequest)),
            ("peer_calls_in_flight", self.admission.count_tasks(TaskKind::PeerCall)),
            ("event_streams", self.admission.count_tasks(TaskKind::EventStream)),
        ];
        let mut metrics = self.counters.list_values();
        metrics.extend(gauges.map(|(name, value)| (name, value as u64)));
        metrics.extend(self.get_service().list_metrics());
        metrics
    }
}
