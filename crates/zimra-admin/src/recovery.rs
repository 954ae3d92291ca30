//! The forced recovery of a group that has lost two replicas, and of a cell's archive.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tokio::time::{self, Instant};
use zimra_protocol::admin::{AdminRequest, CoreRequest};
use zimra_protocol::{CellId, ErrorCode, GroupId, LEASES_PER_RECOVERY, LeaseNumber, SatelliteId};
use zimra_storage::create_directory;

use crate::cluster::write_atomically;
use crate::maintenance::{POLL_INTERVAL, REQUEST_TIMEOUT};
use crate::{AdminClient, ClusterStatus, GroupName, GroupStatus};

const RECOVERY_RETRY_INTERVAL: Duration = Duration::from_secs(2);

/// The last recovery of a group from this data directory.
#[derive(Serialize, Deserialize)]
struct RecoveryRecord {
    /// The group's lease number after the recovery, or before it if it is unfinished.
    lease_number: LeaseNumber,
    /// The satellite that was asked, until the command has seen the group available.
    unfinished_on: Option<SatelliteId>,
    /// It is `None` for a directory shard.
    cell: Option<CellId>,
}

impl RecoveryRecord {
    fn load(path: &Path) -> Option<Self> {
        serde_json::from_slice(&fs::read(path).ok()?).ok()
    }
}

impl AdminClient {
    /// Recovers the unavailable group `name` from its reachable replicas, which loses the writes
    /// that only the others have. It returns when the group can commit again, with `false` if it
    /// was available.
    pub async fn force_recovery(&self, name: GroupName, timeout: Duration) -> Result<bool> {
        let status = self.get_cluster_status().await;
        if status.find_group(name).is_some_and(GroupStatus::is_available) {
            return Ok(false);
        }
        let (satellite, group) = match (require_newest_replica(&status, name), name) {
            (Err(_), GroupName::DirectoryShard(shard)) if status.find_group(name).is_some() => {
                (self.create_empty_replica(&status, shard).await?, GroupId::Directory(shard))
            }
            (replica, _) => replica?,
        };
        if let GroupName::DirectoryShard(_) = name {
            self.send_recovery_counts(&status).await;
        }
        let previous_lease_number = self.load_recovery(name, satellite).unwrap_or(0);
        // The recovery continues if this process ends.
        let lease_number = status.find_group(name).map_or(0, |group| group.lease_number);
        self.save_recovery(name, lease_number.max(previous_lease_number), Some(satellite));
        let request =
            AdminRequest::Core(CoreRequest::ForceRecovery { group, previous_lease_number });
        let is_recovered =
            |status: &ClusterStatus| status.find_group(name).is_some_and(GroupStatus::is_available);
        let start = Instant::now();
        loop {
            // This is repeated because a holder without a quorum ignores it until it has resigned.
            self.send_request(satellite, request.clone(), REQUEST_TIMEOUT).await?;
            let status = self.wait_for_status(RECOVERY_RETRY_INTERVAL, is_recovered).await;
            if let Some(group) = status.find_group(name).filter(|group| group.is_available()) {
                self.save_recovery(name, group.lease_number, None);
                return Ok(true);
            }
            ensure!(
                start.elapsed() < timeout,
                "{name} is still unavailable after {timeout:?}: `zimra status` lists the satellites \
                 that it waits for"
            );
        }
    }

    /// Replaces the archived records of `cell` of which every copy is lost with tombstones, and
    /// returns whether there were any. A failed attempt is repeated until `timeout`.
    pub async fn recover_archive(&self, cell: CellId, timeout: Duration) -> Result<bool> {
        let (start, request) =
            (Instant::now(), AdminRequest::Core(CoreRequest::RecoverArchive { cell }));
        loop {
            let status = self.get_cluster_status().await;
            let (satellite, _) = require_newest_replica(&status, GroupName::Cell(cell))?;
            match self.send_request(satellite, request.clone(), REQUEST_TIMEOUT).await {
                Err(error) if error.code == ErrorCode::NotFound => return Ok(false),
                Err(error) if error.code.is_retryable() && start.elapsed() < timeout => {
                    time::sleep(POLL_INTERVAL).await
                }
                result => return Ok(result.map(|_| true)?),
            }
        }
    }

    /// Creates a replica of a `shard` that has no reachable one, and returns its satellite. The
    /// registration after its recovery restores the entries from the cells.
    async fn create_empty_replica(
        &self,
        status: &ClusterStatus,
        shard: u16,
    ) -> Result<SatelliteId> {
        let mut candidates = self.cluster.schedule.list_directory_candidates(shard).into_iter();
        let satellite = candidates
            .find(|id| status.satellites.iter().any(|it| it.id == *id && it.error.is_none()))
            .context("no satellite is reachable")?;
        let request = AdminRequest::Core(CoreRequest::CreateEmptyReplica { shard });
        self.send_request(satellite, request, REQUEST_TIMEOUT).await?;
        Ok(satellite)
    }

    /// Sends the number of each cell's recorded recoveries to the reachable satellites. A cell may be
    /// lost with its directory entry, and with every satellite that knew of them.
    async fn send_recovery_counts(&self, status: &ClusterStatus) {
        let Ok(files) = fs::read_dir(self.cluster.directory.get_recoveries_directory()) else {
            return;
        };
        let requests = files.filter_map(|file| {
            let record = RecoveryRecord::load(&file.ok()?.path())?;
            let unfinished_count = u64::from(record.unfinished_on.is_some());
            let lease_number =
                record.lease_number.saturating_add(unfinished_count * LEASES_PER_RECOVERY);
            Some(AdminRequest::Core(CoreRequest::StorePastLease {
                cell: record.cell?,
                lease_number,
            }))
        });
        let reachable = status.satellites.iter().filter(|it| it.error.is_none()).map(|it| it.id);
        let reachable = Vec::from_iter(reachable);
        for request in Vec::from_iter(requests) {
            self.broadcast_request(reachable.clone(), &request, REQUEST_TIMEOUT).await;
        }
    }

    fn get_recovery_path(&self, name: GroupName) -> PathBuf {
        self.cluster.directory.get_recoveries_directory().join(name.to_string().replace(' ', "-"))
    }

    /// Returns a lease number that counts the earlier recoveries, for one that starts on `satellite`.
    /// An unfinished one counts unless it ran on that satellite, which knows its outcome.
    fn load_recovery(&self, name: GroupName, satellite: SatelliteId) -> Option<LeaseNumber> {
        let RecoveryRecord { lease_number, unfinished_on, .. } =
            RecoveryRecord::load(&self.get_recovery_path(name))?;
        let is_unknown = unfinished_on.is_some_and(|other| other != satellite);
        Some(lease_number.saturating_add(if is_unknown { LEASES_PER_RECOVERY } else { 0 }))
    }

    /// The next recovery may reach none of the satellites that know of this one.
    fn save_recovery(
        &self,
        name: GroupName,
        lease_number: LeaseNumber,
        unfinished_on: Option<SatelliteId>,
    ) {
        let cell = match name {
            GroupName::Cell(cell) => Some(cell),
            GroupName::DirectoryShard(_) => None,
        };
        let write_record = || {
            create_directory(&self.cluster.directory.get_recoveries_directory())?;
            let bytes = serde_json::to_vec(&RecoveryRecord { lease_number, unfinished_on, cell })?;
            write_atomically(&self.get_recovery_path(name), &bytes)
        };
        if let Err(error) = write_record() {
            tracing::warn!("cannot record the recovery of {name}: {error:#}");
        }
    }
}

fn require_newest_replica(
    status: &ClusterStatus,
    name: GroupName,
) -> Result<(SatelliteId, GroupId)> {
    (status.find_group(name).and_then(|group| group.newest_replica))
        .with_context(|| format!("no reachable satellite has a replica of {name}"))
}
