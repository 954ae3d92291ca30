//! Compares the served cells with the directory.

use std::collections::{BTreeSet, HashSet};

use zimra_protocol::GroupId;
use zimra_protocol::admin::ReplicaStatus;

use super::{GroupName, Reports};

pub(super) fn list_served_shards(reports: &Reports) -> impl Iterator<Item = &ReplicaStatus> {
    list_served_groups(reports).filter(|replica| matches!(replica.group, GroupId::Directory(_)))
}

/// Returns the shards that may lack cells. If `directory_reports` has all `shard_count` shards, it
/// also returns the cells of `cell_reports` that have no entry, or that of another creation attempt.
pub(super) fn list_unregistered(
    cell_reports: &Reports,
    directory_reports: &Reports,
    shard_count: u16,
) -> Vec<GroupName> {
    let shards = Vec::from_iter(list_served_shards(directory_reports));
    let pending = shards.iter().filter(|shard| shard.is_registration_pending);
    let mut names = BTreeSet::from_iter(pending.map(|shard| GroupName::from(shard.group)));
    let mut known = HashSet::<_>::from_iter(shards.iter().map(|shard| shard.group));
    if known.len() == usize::from(shard_count) {
        known.extend(shards.iter().flat_map(|shard| &shard.registered_cells));
        let served = list_served_groups(cell_reports).map(|replica| replica.group);
        names.extend(served.filter(|group| !known.contains(group)).map(GroupName::from));
    }
    Vec::from_iter(names)
}

fn list_served_groups(reports: &Reports) -> impl Iterator<Item = &ReplicaStatus> {
    let replicas = reports.values().flatten().flat_map(|status| &status.replicas);
    replicas.filter(|replica| replica.is_serving)
}
