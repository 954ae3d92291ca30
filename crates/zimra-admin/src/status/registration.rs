//! Compares the served cells with the directory.

use std::collections::{BTreeSet, HashSet};

use zimra_protocol::GroupId;
use zimra_protocol::admin::{ReplicaFilter, ReplicaStatus};

use super::{GroupName, GroupStatus, Reports};
use crate::AdminClient;

impl AdminClient {
    /// Returns the served directory shards that may lack cells. If all shards are served, it also
    /// returns the served cells that have no entry, or that of another creation attempt.
    pub(super) async fn collect_unregistered(
        &self,
        groups: &[GroupStatus],
        reports: &Reports,
    ) -> Vec<GroupName> {
        let served_groups = groups.iter().filter(|group| group.holder.is_some());
        let served_replicas = served_groups.filter_map(|group| group.newest_replica);
        let shards = served_replicas.clone().filter(|(_, it)| matches!(it, GroupId::Directory(_)));
        let has_all_shards =
            shards.clone().count() == usize::from(self.cluster.config.directory_shard_count);
        // `groups` has one creation attempt of each cell, and `reports` can predate a holder.
        let reported = list_served_replicas(reports).map(|replica| replica.group);
        let mut served = Vec::from_iter(served_replicas.map(|(_, group)| group).chain(reported));
        served.retain(|group| has_all_shards || matches!(group, GroupId::Directory(_)));
        let unregistered = list_unregistered(&served, reports);
        if unregistered.is_empty() {
            return unregistered;
        }
        // A new cell may have been created after its shard's report.
        let holders = Vec::from_iter(BTreeSet::from_iter(shards.map(|(holder, _)| holder)));
        list_unregistered(&served, &self.fetch_reports(holders, ReplicaFilter::All).await)
    }
}

/// Returns those of `served` that the directory shards in `reports` do not confirm.
fn list_unregistered(served: &[GroupId], reports: &Reports) -> Vec<GroupName> {
    let mut confirmed = HashSet::new();
    for shard in
        list_served_replicas(reports).filter(|it| matches!(it.group, GroupId::Directory(_)))
    {
        confirmed.extend(shard.registered_cells.iter().copied());
        confirmed.extend((!shard.is_registration_pending).then_some(shard.group));
    }
    let unconfirmed = served.iter().filter(|group| !confirmed.contains(group));
    Vec::from_iter(BTreeSet::from_iter(unconfirmed.map(|&group| GroupName::from(group))))
}

fn list_served_replicas(reports: &Reports) -> impl Iterator<Item = &ReplicaStatus> {
    let replicas = reports.values().flatten().flat_map(|status| &status.replicas);
    replicas.filter(|replica| replica.is_serving)
}
