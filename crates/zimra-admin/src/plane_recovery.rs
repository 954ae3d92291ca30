//! Recovers many groups at once, as after the loss of an orbital plane.
//!
//! The plane's satellites are retired first. No holder, election or archive partition then waits for
//! them, and they cannot return with a second history.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use zimra_protocol::SatelliteId;
use zimra_protocol::admin::ReplicaFilter;

use crate::status::QUORUM_SIZE;
use crate::{AdminClient, GroupName, GroupStatus, RecoveryOptions};

/// A group that is changing its voters may lose two of them, and still elect a holder in this time.
const ELECTION_WAIT: Duration = Duration::from_secs(2);

impl AdminClient {
    /// Retires the satellites of `plane` that do not answer, which must be most of it. Returns all of
    /// its retired satellites, so a repeat has the same result.
    pub async fn retire_lost_plane(&self, plane: u16) -> Result<Vec<SatelliteId>> {
        let constellation = self.cluster.config.constellation;
        let plane_count = constellation.plane_count;
        ensure!(plane < plane_count, "--plane is {plane}, but must be below {plane_count}");
        let mut lost = self.list_satellites();
        lost.retain(|satellite| constellation.get_plane(*satellite) == plane);
        let (slot_count, reports) =
            (lost.len(), self.fetch_reports(lost.clone(), ReplicaFilter::None).await);
        lost.retain(|satellite| reports[satellite].is_err());
        ensure!(
            2 * lost.len() > slot_count,
            "plane {plane} is not lost: {} of its {slot_count} satellites answer. For fewer \
             satellites, use `zimra retire` and `zimra recover --all`",
            slot_count - lost.len()
        );
        if let Some(satellite) = self.find_listening(lost.clone()).await {
            bail!(
                "satellite {satellite} of plane {plane} does not answer, but accepts connections: \
                 stop it, or repeat the command once it answers"
            );
        }
        self.retire_lost_satellites(&lost).await?;
        Ok(lost)
    }

    /// Recovers each unavailable group that has lost two voters, of which `is_lost` accepts at least one.
    /// Returns their names.
    pub async fn recover_lost_groups(
        &self,
        is_lost: impl Fn(&SatelliteId) -> bool,
        options: RecoveryOptions,
    ) -> Result<Vec<GroupName>> {
        let is_stopped = |group: &GroupStatus| {
            // A cell has a single voter just after a recovery.
            let has_no_quorum = group.unreachable.len() >= QUORUM_SIZE
                || group.standby.is_some() && group.unreachable == group.voters;
            (has_no_quorum && group.unreachable.iter().any(&is_lost))
                // An interrupted command has left it in mid-recovery.
                || group.voters.len() < QUORUM_SIZE && self.has_unfinished_recovery(group.name)
        };
        let mut recovered = Vec::new();
        let mut status = self.wait_for_status(ELECTION_WAIT, |it| it.unavailable.is_empty()).await;
        // Only its directory shard may know of a cell.
        for selects_cells in [false, true] {
            if !recovered.is_empty() {
                status = self.get_cluster_status().await;
            }
            let names = status.unavailable.iter().filter(|it| is_stopped(it)).map(|it| it.name);
            let names = names.filter(|name| matches!(name, GroupName::Cell(_)) == selects_cells);
            recovered.extend(self.force_recovery(&Vec::from_iter(names), options).await?);
        }
        Ok(recovered)
    }
}
