//! The status of the cluster and of single cells, aggregated from the satellites' own reports.

mod cell;
mod cluster;
mod group;
mod lost_groups;
mod registration;
mod satellite_faults;
mod standby;

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use serde::Serialize;
use zimra_protocol::admin::{AdminRequest, AdminResponse, HistogramKey, NodeStatus, ReplicaFilter};
use zimra_protocol::{Error, ErrorCode, Histogram, SatelliteId};

pub use self::cell::{CellState, CellStatus};
pub use self::cluster::ClusterStatus;
pub use self::group::{GroupName, GroupStatus, serialize_cell};
pub(crate) use self::satellite_faults::STALLED_BATCH_GAUGE;
pub use self::satellite_faults::{ArchiveShardStatus, SatelliteFault};
pub use self::standby::Standby;
pub(crate) use self::standby::list_standby_copies;
use crate::AdminClient;

/// The number of copies of a group or an archive shard.
pub(crate) const COPY_COUNT: usize = 3;
/// The number of copies that a write needs.
pub(crate) const QUORUM_SIZE: usize = 2;
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
/// Reports are not simultaneous, so a group in mid-handoff can appear to have no holder. It counts
/// as unavailable only after this many further reports, [`RECHECK_INTERVAL`] apart.
const RECHECK_COUNT: usize = 2;
const RECHECK_INTERVAL: Duration = Duration::from_millis(50);

pub(crate) type Reports = BTreeMap<SatelliteId, Result<NodeStatus, Error>>;

/// Returns whether `report` is of a vacant slot. No satellite answers a status request with its code.
pub(crate) fn is_retired(report: &Result<NodeStatus, Error>) -> bool {
    report.as_ref().is_err_and(|error| error.code == ErrorCode::NotFound)
}

/// Returns whether `report` is of a satellite that should have answered, and has not.
fn is_unreachable(report: &Result<NodeStatus, Error>) -> bool {
    report.is_err() && !is_retired(report)
}

/// One satellite's process.
#[derive(Clone, Debug, Serialize)]
pub struct SatelliteStatus {
    /// The satellite.
    pub id: SatelliteId,
    /// Its orbital plane.
    pub plane: u16,
    /// Its index in that plane.
    pub slot: u16,
    /// The latitude of the point below it, in degrees.
    pub latitude: f64,
    /// The longitude of that point, in degrees.
    pub longitude: f64,
    /// The machine that runs it.
    pub host: String,
    /// Its process id, if it answered.
    pub pid: Option<u32>,
    /// Its data directory, if it answered.
    pub data_dir: Option<String>,
    /// Whether it is giving away its cells.
    pub is_draining: bool,
    /// Whether its slot is vacant, because an operator has retired it.
    pub is_retired: bool,
    /// The first setting in which it differs from this machine.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub mismatched_setting: Option<&'static str>,
    /// Why it did not answer.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<String>,
    /// Its metrics by name, if it answered.
    #[serde(skip)]
    pub metrics: BTreeMap<String, u64>,
    /// Its histograms, if it answered.
    #[serde(skip)]
    pub histograms: BTreeMap<HistogramKey, Histogram>,
}

impl SatelliteStatus {
    /// Returns whether the satellite answers, and is neither draining nor misconfigured.
    pub(crate) fn can_keep_copies(&self) -> bool {
        self.error.is_none() && self.mismatched_setting.is_none() && !self.is_draining
    }

    /// Returns whether the satellite answers, and is neither draining nor has a full disk.
    pub(crate) fn accepts_replicas(&self) -> bool {
        self.error.is_none()
            && !self.is_draining
            && self.metrics.get("full_disks").is_none_or(|it| *it == 0)
    }
}

impl AdminClient {
    /// Asks each of `satellites` for its status, with the replicas that `filter` selects. The report
    /// of a slot that any of them knows to be retired is an error.
    pub(crate) async fn fetch_reports(
        &self,
        satellites: Vec<SatelliteId>,
        filter: ReplicaFilter,
    ) -> Reports {
        let request = AdminRequest::GetStatus(filter);
        let extract_status = |response| match response {
            AdminResponse::Status(status) => Ok(status),
            _ => Err(Error::new(ErrorCode::Internal, "the reply to GetStatus is not a status")),
        };
        let results = self.broadcast_request(satellites, &request, STATUS_TIMEOUT).await;
        let mut reports: Reports =
            results.into_iter().map(|(id, result)| (id, result.and_then(extract_status))).collect();
        let slots = self.collect_slots(&reports).await;
        for (id, report) in reports.iter_mut().filter(|(id, _)| slots.is_retired(**id)) {
            *report = Err(Error::new(ErrorCode::NotFound, format!("satellite {id} is retired")));
        }
        reports
    }

    fn describe_satellite(&self, id: SatelliteId, reports: &Reports) -> SatelliteStatus {
        let config = &self.cluster.config;
        let report = reports.get(&id).map(Result::as_ref);
        let status = report.and_then(Result::ok);
        let position = self.cluster.schedule.get_position(id, SystemTime::now().into());
        SatelliteStatus {
            id,
            plane: config.constellation.get_plane(id),
            slot: config.constellation.get_slot(id),
            latitude: position.latitude,
            longitude: position.longitude,
            host: config.get_address(&self.cluster.schedule, id).0.to_owned(),
            pid: status.map(|status| status.pid),
            data_dir: status.map(|status| status.data_directory.clone()),
            is_draining: status.is_some_and(|status| status.is_draining),
            is_retired: reports.get(&id).is_some_and(is_retired),
            mismatched_setting: status
                .and_then(|it| self.settings.find_mismatch(&it.setting_hashes)),
            error: report.and_then(Result::err).map(|error| error.detail.to_string()),
            metrics: status.map(|status| status.metrics.clone()).unwrap_or_default(),
            histograms: status.map(|status| status.histograms.clone()).unwrap_or_default(),
        }
    }
}

#[cfg(test)]
impl SatelliteStatus {
    /// Describes a satellite that answers.
    pub(crate) fn from_id(id: SatelliteId) -> Self {
        Self {
            histograms: Default::default(),
            id,
            plane: 0,
            slot: 0,
            latitude: 0.0,
            longitude: 0.0,
            host: String::new(),
            pid: Some(1),
            data_dir: None,
            is_draining: false,
            is_retired: false,
            mismatched_setting: None,
            error: None,
            metrics: Default::default(),
        }
    }
}
