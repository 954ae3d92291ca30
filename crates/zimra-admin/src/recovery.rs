//! The forced recovery of a group that has lost two replicas, and of a cell's archive.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::time::{self, Instant};
use zimra_protocol::admin::{AdminRequest, CoreRequest};
use zimra_protocol::{CellId, ErrorCode, GroupId, LeaseNumber, SatelliteId};
use zimra_storage::create_directory;

use crate::cluster::write_atomically;
use crate::maintenance::{POLL_INTERVAL, REQUEST_TIMEOUT};
use crate::{AdminClient, ClusterStatus, GroupName, GroupStatus};

const RECOVERY_RETRY_INTERVAL: Duration = Duration::from_secs(2);

impl AdminClient {
    /// Recovers the unavailable group `name` from its reachable replicas, which loses the writes
    /// that only the others have. It returns when the group can commit again, with `false` if it
    /// was available.
    pub async fn force_recovery(&self, name: GroupName, timeout: Duration) -> Result<bool> {
        let status = self.get_cluster_status().await;
        if status.find_group(name).is_some_and(GroupStatus::is_available) {
            return Ok(false);
        }
        let (satellite, group) = require_newest_replica(&status, name)?;
        let previous_lease_number = self.load_recovery(name).unwrap_or(0);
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
                if let Err(error) = self.save_recovery(name, group.lease_number) {
                    tracing::warn!("{name} is recovered, but that was not recorded: {error:#}");
                }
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

    fn get_recovery_path(&self, name: GroupName) -> PathBuf {
        self.cluster.directory.get_recoveries_directory().join(name.to_string().replace(' ', "-"))
    }

    fn load_recovery(&self, name: GroupName) -> Option<LeaseNumber> {
        fs::read_to_string(self.get_recovery_path(name)).ok()?.parse().ok()
    }

    /// The next recovery may reach none of the satellites that know of this one.
    fn save_recovery(&self, name: GroupName, lease_number: LeaseNumber) -> Result<()> {
        create_directory(&self.cluster.directory.get_recoveries_directory())?;
        write_atomically(&self.get_recovery_path(name), lease_number.to_string().as_bytes())
    }
}

fn require_newest_replica(
    status: &ClusterStatus,
    name: GroupName,
) -> Result<(SatelliteId, GroupId)> {
    (status.find_group(name).and_then(|group| group.newest_replica))
        .with_context(|| format!("no reachable satellite has a replica of {name}"))
}
