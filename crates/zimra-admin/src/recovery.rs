//! The forced recovery of a group that has lost two replicas.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::time::{self, Instant};
use zimra_protocol::admin::{AdminRequest, CoreRequest};

use crate::maintenance::{POLL_INTERVAL, REQUEST_TIMEOUT};
use crate::status::{COPY_COUNT, QUORUM_SIZE};
use crate::{AdminClient, ClusterStatus, GroupName, GroupStatus};

const RECOVERY_RETRY_INTERVAL: Duration = Duration::from_secs(2);

impl AdminClient {
    /// Recovers the unavailable group `name` from its reachable replicas, which loses the writes
    /// that only the others have. It returns when the group can commit again. For a directory shard
    /// it also registers the cells, or completes the registration of an earlier call.
    pub async fn force_recovery(&self, name: GroupName, timeout: Duration) -> Result<()> {
        let status = self.get_cluster_status().await;
        match status.find_group(name) {
            Some(group) if group.is_available() => ensure!(
                matches!(name, GroupName::DirectoryShard(_)) && status.unregistered.contains(&name),
                "{name} is available and needs no recovery"
            ),
            group => self.restart_group(name, group, timeout).await?,
        }
        match name {
            GroupName::DirectoryShard(shard) => self.register_cells(shard, timeout).await,
            GroupName::Cell(_) => Ok(()),
        }
    }

    async fn restart_group(
        &self,
        name: GroupName,
        group: Option<&GroupStatus>,
        timeout: Duration,
    ) -> Result<()> {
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

    /// Restores the entries of the directory shard `shard`. A cell without one could be created again.
    async fn register_cells(&self, shard: u16, timeout: Duration) -> Result<()> {
        let start = Instant::now();
        while let Err(error) = self.register_reported_cells(shard).await {
            ensure!(
                start.elapsed() < timeout,
                "directory shard {shard} is recovered, but permits no new cell until this command \
                 is repeated: {error}"
            );
            time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    async fn register_reported_cells(&self, shard: u16) -> Result<()> {
        let status = self.get_cluster_status().await;
        let holder = status.find_group(GroupName::DirectoryShard(shard)).and_then(|it| it.holder);
        // An attempt that has not grown cannot have been claimed.
        let cells = (status.groups.iter())
            .filter(|group| group.holder.is_some() || group.voters.len() >= QUORUM_SIZE)
            .filter_map(|group| Some(group.newest_replica?.1));
        let is_complete = !self.may_hide_cell(&status);
        let request = CoreRequest::RegisterCells { shard, cells: cells.collect(), is_complete };
        let holder = holder.context("it has no holder")?;
        self.send_request(holder, AdminRequest::Core(request), REQUEST_TIMEOUT).await?;
        ensure!(
            is_complete,
            "the {} unreachable satellites may have every replica of a cell, so first start them, \
             on empty disks if necessary",
            status.unreachable.len()
        );
        Ok(())
    }

    /// Returns whether the unreachable satellites could be the three voters of a cell.
    fn may_hide_cell(&self, status: &ClusterStatus) -> bool {
        let hosts = status.unreachable.iter().map(|id| self.cluster.schedule.get_host(*id));
        status.unreachable.len() >= COPY_COUNT
            && BTreeSet::from_iter(hosts).len() >= COPY_COUNT.min(self.cluster.config.hosts.len())
    }
}
