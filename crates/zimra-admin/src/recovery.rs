//! The forced recovery of a group that has lost two replicas.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::time::Instant;
use zimra_protocol::admin::{AdminRequest, CoreRequest};

use crate::maintenance::REQUEST_TIMEOUT;
use crate::{AdminClient, ClusterStatus, GroupName, GroupStatus};

const RECOVERY_RETRY_INTERVAL: Duration = Duration::from_secs(2);

impl AdminClient {
    /// Recovers the unavailable group `name` from its reachable replicas, which loses the writes
    /// that only the others have. It returns when the group can commit again.
    pub async fn force_recovery(&self, name: GroupName, timeout: Duration) -> Result<()> {
        let status = self.get_cluster_status().await;
        let group = status.find_group(name);
        ensure!(
            !group.is_some_and(GroupStatus::is_available),
            "{name} is available and needs no recovery"
        );
        let (satellite, group) = group
            .and_then(|group| group.newest_replica)
            .with_context(|| format!("no reachable satellite has a replica of {name}"))?;
        let request = AdminRequest::Core(CoreRequest::ForceRecovery { group });
        let is_recovered =
            |status: &ClusterStatus| status.find_group(name).is_some_and(GroupStatus::is_available);
        let start = Instant::now();
        loop {
            // This is repeated because a holder without a quorum ignores it until it has resigned.
            self.send_request(satellite, request.clone(), REQUEST_TIMEOUT).await?;
            if is_recovered(&self.wait_for_status(RECOVERY_RETRY_INTERVAL, is_recovered).await) {
                return Ok(());
            }
            ensure!(
                start.elapsed() < timeout,
                "{name} is still unavailable after {timeout:?}: `zimra status` lists the satellites \
                 that it waits for"
            );
        }
    }
}
