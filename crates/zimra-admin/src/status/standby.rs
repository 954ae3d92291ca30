//! Finds each cell's standby copy, and how far it lags.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant, SystemTime};

use serde::Serialize;
use zimra_protocol::admin::{ReplicaFilter, StandbyStatus};
use zimra_protocol::timing::MAX_STANDBY_LAG;
use zimra_protocol::{CellId, SatelliteId};

use super::{CellStatus, GroupName, GroupStatus, RECHECK_INTERVAL, Reports, is_unreachable};
use crate::AdminClient;

/// The first copy of a new cell may follow its creation by this much without any fault.
const FIRST_COPY_TIMEOUT: Duration = Duration::from_secs(2);

/// The best copy of a cell outside the plane of its voters.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Standby {
    /// The satellite that has it.
    pub satellite: SatelliteId,
    /// It has every write that is older than this; `None` if no holder has fed it since its start.
    pub lag_ms: Option<u64>,
}

impl GroupStatus {
    /// Returns whether this is a served cell without a standby copy that lags by at most 5 s.
    pub(super) fn lacks_standby(&self) -> bool {
        let lag = self.standby.and_then(|standby| standby.lag_ms).map(Duration::from_millis);
        matches!(self.name, GroupName::Cell(_))
            && self.is_available()
            && lag.is_none_or(|lag| lag > MAX_STANDBY_LAG)
    }
}

/// Lists the standby copies in `reports`, each with its satellite.
pub(crate) fn list_standby_copies(
    reports: &Reports,
) -> impl Iterator<Item = (SatelliteId, &StandbyStatus)> {
    let reports = reports.values().flatten();
    reports.flat_map(|report| report.standby_copies.iter().map(|copy| (report.satellite, copy)))
}

impl AdminClient {
    /// Sets the standby of each of `groups`, and waits for those of cells that may be new.
    pub(super) async fn assign_standbys(&self, groups: &mut [GroupStatus], reports: &Reports) {
        self.select_standbys(groups, reports);
        let deadline = Instant::now() + FIRST_COPY_TIMEOUT;
        while !reports.values().any(is_unreachable) && Instant::now() < deadline {
            let may_be_new = |group: &&GroupStatus| {
                group.lacks_standby()
                    && Duration::from_millis(group.unconfirmed_commit_age_ms) < FIRST_COPY_TIMEOUT
            };
            let satellites =
                BTreeSet::from_iter(groups.iter().filter(may_be_new).filter_map(|it| {
                    let GroupName::Cell(cell) = it.name else { return None };
                    self.list_standby_candidates(cell).find(|id| reports[id].is_ok())
                }));
            if satellites.is_empty() {
                break;
            }
            tokio::time::sleep(RECHECK_INTERVAL).await;
            let rechecked =
                self.fetch_reports(Vec::from_iter(satellites), ReplicaFilter::All).await;
            self.select_standbys(groups, &rechecked);
        }
    }

    fn list_standby_candidates(&self, cell: CellId) -> impl Iterator<Item = SatelliteId> {
        self.cluster.schedule.list_standby_candidates(cell, SystemTime::now().into())
    }

    /// Gives each of `groups` the copy in `reports` that lags least, unless it has a better one.
    fn select_standbys(&self, groups: &mut [GroupStatus], reports: &Reports) {
        let get_plane = |satellite| self.cluster.config.constellation.get_plane(satellite);
        let mut groups = BTreeMap::from_iter(groups.iter_mut().map(|group| (group.name, group)));
        for (satellite, copy) in list_standby_copies(reports) {
            let Some(group) = groups.get_mut(&copy.group.into()) else { continue };
            // A batch that has waited in a queue looks new to the copy, but not to its holder.
            let lag_ms = copy.age.map(|age| age.as_millis() as u64);
            let lag_ms = lag_ms.map(|lag_ms| lag_ms.max(group.unconfirmed_commit_age_ms));
            let get_rank = |lag_ms: Option<u64>| lag_ms.unwrap_or(u64::MAX);
            let is_in_other_plane = group.holder.is_none()
                || group.voters.iter().any(|voter| get_plane(*voter) != get_plane(satellite));
            if is_in_other_plane
                && group.standby.is_none_or(|best| get_rank(lag_ms) < get_rank(best.lag_ms))
            {
                group.standby = Some(Standby { satellite, lag_ms });
            }
        }
    }

    /// Adds the standby to a result of [`Self::get_cell_status`], which asks all satellites.
    pub async fn add_standby(&self, status: &mut CellStatus) {
        let Some(group) = status.group.clone() else { return };
        let filter = ReplicaFilter::Cell(status.cell);
        let mut groups = [group];
        self.select_standbys(
            &mut groups,
            &self.fetch_reports(self.list_satellites(), filter).await,
        );
        status.standby = groups[0].standby;
    }
}
