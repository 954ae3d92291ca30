//! One cell, as its replicas report it.

use std::time::SystemTime;

use serde::Serialize;
use zimra_protocol::admin::ReplicaFilter;
use zimra_protocol::{CellId, LeaseNumber, SatelliteId, Timestamp};

use super::group::{serialize_cell, summarize_groups};
use super::{
    GroupName, GroupStatus, RECHECK_COUNT, RECHECK_INTERVAL, Reports, SatelliteStatus, Standby,
    is_unreachable,
};
use crate::AdminClient;

/// The previous owner, the three voters and the next learner.
const LIKELY_REPLICA_COUNT: usize = 5;

/// Whether a cell serves requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum CellState {
    /// A satellite holds its lease.
    Available,
    /// No satellite serves it, and it was created, or may have replicas on unreachable satellites.
    Unavailable,
    /// It has not been created, because nobody has signed up in it.
    Absent,
}

/// The lease and replicas of one cell.
#[derive(Clone, Debug, Serialize)]
pub struct CellStatus {
    /// The cell.
    #[serde(serialize_with = "serialize_cell")]
    pub cell: CellId,
    /// Whether the cell serves requests.
    pub state: CellState,
    /// The number of the current lease; 0 for an absent cell.
    pub lease_number: LeaseNumber,
    /// The holder of the lease.
    pub owner: Option<SatelliteStatus>,
    /// The other voters, with the next owner first.
    pub replicas: Vec<SatelliteStatus>,
    /// The replicas that are being staged.
    pub learners: Vec<SatelliteId>,
    /// The voters that do not answer, including those that a recovery is waiting for.
    pub unreachable: Vec<SatelliteId>,
    /// See [`GroupStatus::is_rolled_back`].
    pub is_rolled_back: bool,
    /// The copy outside the plane of the voters. Only [`AdminClient::add_standby`] sets it.
    pub standby: Option<Standby>,
    /// The satellite that should hold the lease now.
    pub scheduled_owner: SatelliteId,
    /// The time until the next scheduled handoff.
    pub next_handoff_ms: u64,
    #[serde(skip)]
    pub(super) group: Option<GroupStatus>,
}

impl AdminClient {
    /// Asks the scheduled replicas of `cell` about it, and all satellites if none of them serves it.
    pub async fn get_cell_status(&self, cell: CellId) -> CellStatus {
        let (group, mut reports) = self.locate_cell(cell).await;
        // A created cell is on at least two satellites, so one that does not answer cannot hide it.
        let state = match &group {
            Some(group) if group.is_available() => CellState::Available,
            None if reports.values().filter(|report| is_unreachable(report)).count() < 2 => {
                CellState::Absent
            }
            _ => CellState::Unavailable,
        };
        let known_group = group.clone();
        let group =
            group.unwrap_or_else(|| GroupStatus::from_missing_voters(GroupName::Cell(cell), &[]));
        let mut replicas = group.voters;
        let unasked = replicas.iter().copied().filter(|id| !reports.contains_key(id)).collect();
        reports.extend(self.fetch_reports(unasked, ReplicaFilter::None).await);

        let now = Timestamp::from(SystemTime::now());
        let tenures: Vec<_> =
            self.cluster.schedule.list_tenures(cell, now).take(LIKELY_REPLICA_COUNT).collect();
        replicas.retain(|voter| Some(*voter) != group.holder);
        replicas.sort_by_key(|voter| {
            tenures.iter().take_while(|tenure| tenure.owner != *voter).count()
        });
        CellStatus {
            cell,
            state,
            lease_number: group.lease_number,
            owner: group.holder.map(|id| self.describe_satellite(id, &reports)),
            replicas: replicas.iter().map(|id| self.describe_satellite(*id, &reports)).collect(),
            learners: group.learners,
            unreachable: group.unreachable,
            is_rolled_back: group.is_rolled_back,
            standby: None,
            group: known_group,
            scheduled_owner: tenures[0].owner,
            next_handoff_ms: (tenures[0].end - now).as_millis() as u64,
        }
    }

    async fn locate_cell(&self, cell: CellId) -> (Option<GroupStatus>, Reports) {
        let schedule = &self.cluster.schedule;
        let find_group =
            |reports: &Reports| summarize_groups(reports, schedule).remove(&GroupName::Cell(cell));
        let tenures = schedule.list_tenures_with_past(cell, SystemTime::now().into(), 1);
        let likely_replicas =
            tenures.take(LIKELY_REPLICA_COUNT).map(|tenure| tenure.owner).collect();
        let mut reports = self.fetch_reports(likely_replicas, ReplicaFilter::Cell(cell)).await;
        for _ in 0..RECHECK_COUNT {
            if find_group(&reports).is_some_and(|group| group.is_available()) {
                break;
            }
            tokio::time::sleep(RECHECK_INTERVAL).await;
            let mut satellites = self.list_satellites();
            satellites.retain(|satellite| !reports.get(satellite).is_some_and(is_unreachable));
            reports.extend(self.fetch_reports(satellites, ReplicaFilter::Cell(cell)).await);
        }
        let group = match find_group(&reports) {
            Some(group) if group.holder.is_some() => Some(group),
            // Only the directory knows of a cell that has lost every replica, and only tombstones
            // show that a replica is outdated.
            _ => self.get_cluster_status().await.find_group(GroupName::Cell(cell)).cloned(),
        };
        (group, reports)
    }
}
