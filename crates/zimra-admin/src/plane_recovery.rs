//! Recovers many groups at once, as after the loss of an orbital plane.
//!
//! The plane's satellites are retired first. No holder, election or archive partition then waits for
//! them, and they cannot return with a second history.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Error, Result, anyhow, bail, ensure};
use tokio::time::Instant;
use zimra_protocol::SatelliteId;
use zimra_protocol::admin::ReplicaFilter;

use crate::status::QUORUM_SIZE;
use crate::{AdminClient, ClusterStatus, GroupName, GroupStatus, RecoveryOptions, RecoveryResults};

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

    /// Recovers each unavailable group that has lost two voters, or with `lost` each that had a voter on
    /// one of those satellites. The result has an error for every such group that then cannot commit,
    /// whether or not it has lost two voters.
    pub async fn recover_lost_groups(
        &self,
        lost: Option<&[SatelliteId]>,
        options: RecoveryOptions,
    ) -> RecoveryResults {
        let (deadline, mut results) = (Instant::now() + options.timeout, RecoveryResults::new());
        let mut earlier = self.get_cluster_status().await;
        loop {
            let is_done = |status: &_| list_pending(status, lost, &results).next().is_none();
            let status = self.wait_for_status(ELECTION_WAIT, is_done).await;
            let pending = Vec::from_iter(list_pending(&status, lost, &results));
            // A group that has only just lost its holder gets the next wait for its election.
            let was_pending =
                BTreeSet::from_iter(list_pending(&earlier, lost, &results).map(|it| it.name));
            let stopped = pending
                .iter()
                .filter(|it| self.needs_recovery(it) && !results.contains_key(&it.name));
            let (due, later): (Vec<_>, Vec<_>) =
                stopped.map(|it| it.name).partition(|name| was_pending.contains(name));
            // Only its directory shard may know of a cell.
            let (cells, shards): (Vec<_>, Vec<_>) =
                due.into_iter().partition(|name| matches!(name, GroupName::Cell(_)));
            let names = if shards.is_empty() { cells } else { shards };
            let is_late = Instant::now() >= deadline;
            if !names.is_empty() {
                let new_results = self.force_recovery(&names, options).await;
                let has_progress = !new_results.is_empty();
                results.extend(new_results);
                if has_progress || !is_late {
                    earlier = status;
                    continue;
                }
            }
            if later.is_empty() && (is_late || pending.iter().all(|it| it.is_rolled_back)) {
                results.extend(pending.iter().map(|it| (it.name, Err(describe_obstacle(it)))));
                return results;
            }
            earlier = status;
        }
    }

    fn needs_recovery(&self, group: &GroupStatus) -> bool {
        // A cell has a single voter just after a recovery.
        let has_no_quorum =
            group.unreachable.len() >= QUORUM_SIZE || group.unreachable == group.voters;
        // An interrupted command has left it in mid-recovery.
        let is_unfinished =
            group.voters.len() < QUORUM_SIZE && self.has_unfinished_recovery(group.name);
        !group.is_available() && (has_no_quorum || is_unfinished)
    }
}

/// Lists the groups that cannot commit, except those with an error in `results`. With `lost`, it lists
/// only those with a voter on these satellites, or in mid-recovery.
fn list_pending<'a>(
    status: &'a ClusterStatus,
    lost: Option<&[SatelliteId]>,
    results: &RecoveryResults,
) -> impl Iterator<Item = &'a GroupStatus> {
    status.groups.iter().filter(move |group| {
        // A holder that has lost its followers serves for a moment.
        let is_stopped = !group.is_available() || group.unreachable.len() >= QUORUM_SIZE;
        let is_selected = lost.is_none_or(|lost| {
            group.voters.len() < QUORUM_SIZE
                || group.voters.iter().chain(&group.unreachable).any(|it| lost.contains(it))
        });
        is_stopped && is_selected && !results.get(&group.name).is_some_and(Result::is_err)
    })
}

fn describe_obstacle(group: &GroupStatus) -> Error {
    let state = if group.is_rolled_back { "rolled back" } else { "still unavailable" };
    anyhow!(
        "{} is {state}: start or retire the satellites that `zimra status` lists for it, or recover \
         it by --cell or --directory-shard",
        group.name
    )
}
