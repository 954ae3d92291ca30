//! The archive's stores, compared with the holders that the cells record.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rustc_hash::FxHashSet;
use zimra_protocol::{CellId, SatelliteId};
use zimra_replication::Role;
use zimra_service::select_archive_shard;
use zimra_social::CellState;

use super::lost_batches::KeptBatches;
use crate::cluster::Cluster;

/// The cell and partition number in an archive key.
pub(super) const PARTITION_BYTES: Range<usize> = 2..10;

/// A partition, as its cell records it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct ArchivedPartition {
    pub(crate) cell: CellId,
    pub(crate) number: u32,
    pub(crate) version: u64,
    pub(crate) holders: [SatelliteId; 3],
    /// Whether the cell has had a forced recovery.
    is_recovered: bool,
}

fn get_first_holders(cluster: &Cluster, cell: CellId, number: u32) -> [SatelliteId; 3] {
    let shard = select_archive_shard(cell, number, cluster.schedule.get_archive_shard_count());
    cluster.schedule.get_archive_satellites(shard)
}

fn list_cell_partitions(cluster: &Cluster, state: &CellState) -> Vec<ArchivedPartition> {
    let partitions = state.streams.list_partitions().filter(|it| it.1.get_last_version() > 0);
    Vec::from_iter(partitions.map(|(number, partition)| {
        let holders = state.streams.find_membership(number).map(|it| it.holders);
        let holders = holders.unwrap_or_else(|| get_first_holders(cluster, state.cell, number));
        let (cell, is_recovered) = (state.cell, state.streams.gaps.count_recoveries() > 0);
        ArchivedPartition { cell, number, version: partition.version, holders, is_recovered }
    }))
}

/// Lists the partitions that have a batch, by the most recent replica of each cell.
pub(crate) fn list_archived_partitions(cluster: &Cluster) -> Vec<ArchivedPartition> {
    let mut replicas = Vec::new();
    for (_, core) in cluster.list_cores() {
        for group in core.list_groups() {
            let (Some(state), Some(status)) =
                (core.get_cell_state(group), core.get_group_status(group))
            else {
                continue;
            };
            let rank = (status.commit_index, status.role == Role::Holder);
            replicas.push((rank, state.cell, list_cell_partitions(cluster, &state)));
        }
    }
    replicas.sort_by_key(|replica| replica.0);
    let cells = BTreeMap::from_iter(replicas.into_iter().map(|(_, cell, it)| (cell, it)));
    cells.into_values().flatten().collect()
}

/// Returns the holders of the first partition of `cell`, which has all accounts of a simulation.
pub(crate) fn get_archive_holders(cluster: &Cluster, cell: CellId) -> [SatelliteId; 3] {
    let partition = list_archived_partitions(cluster).into_iter().find(|it| it.cell == cell);
    partition.map_or_else(|| get_first_holders(cluster, cell, 0), |it| it.holders)
}

impl ArchivedPartition {
    /// Returns the key of the manifest of the partition's version.
    fn build_key(&self) -> Vec<u8> {
        [&self.build_prefix(b'm')[..], &self.version.to_be_bytes()].concat()
    }

    /// Returns the start of the partition's keys of one `kind`.
    pub(crate) fn build_prefix(&self, kind: u8) -> Vec<u8> {
        [&[1, kind][..], &self.cell.0.to_be_bytes(), &self.number.to_be_bytes()].concat()
    }

    fn is_stored_on(&self, cluster: &Cluster, satellite: SatelliteId) -> bool {
        // A satellite exists only once a frame has reached it.
        let satellite = cluster.satellites.get(&satellite);
        satellite.is_some_and(|it| it.archive.store.lock_entries().contains_key(&self.build_key()))
    }

    /// Checks that the holders are in three planes, and on as many hosts as possible.
    fn check_spread(&self, cluster: &Cluster) -> Result<(), String> {
        let schedule = &cluster.schedule;
        let planes =
            BTreeSet::from(self.holders.map(|it| schedule.get_constellation().get_plane(it)));
        let hosts = BTreeSet::from(self.holders.map(|it| schedule.get_host(it)));
        if planes.len() < 3 || hosts.len() < cluster.config.hosts.len().min(3) {
            return Err(format!("{self:?} is in the planes {planes:?}, on the hosts {hosts:?}"));
        }
        Ok(())
    }
}

/// Checks that exactly the three recorded holders have each archive entry. The values in which
/// no bit was flipped are equal.
pub(crate) fn check_archive_copies(cluster: &Cluster) -> Result<(), String> {
    compare_stores(cluster, true)
}

/// Is [`check_archive_copies`] without former holders, which drop their copies only after an audit.
pub(crate) fn check_archive_holders(cluster: &Cluster) -> Result<(), String> {
    compare_stores(cluster, false)
}

fn compare_stores(cluster: &Cluster, includes_former_holders: bool) -> Result<(), String> {
    let (mut holders, mut kept_batches) = (BTreeMap::new(), BTreeMap::new());
    for partition in list_archived_partitions(cluster) {
        partition.check_spread(cluster)?;
        let is_stored = |holder: &SatelliteId| partition.is_stored_on(cluster, *holder);
        if partition.version > 0 && !partition.holders.iter().all(is_stored) {
            return Err(format!("a holder of {partition:?} lacks its version"));
        }
        holders.insert((partition.cell, partition.number), partition.holders);
        if partition.is_recovered {
            let batches = KeptBatches::load(cluster, &partition)?;
            kept_batches.insert((partition.cell, partition.number), batches);
        }
    }
    let archives = || cluster.satellites.iter().map(|(id, satellite)| (*id, &satellite.archive));
    let stores = Vec::from_iter(archives().map(|(id, archive)| (id, archive.store.lock_entries())));
    let mut copies = BTreeMap::<_, BTreeMap<_, _>>::new();
    for (satellite, entries) in &stores {
        for (key, value) in entries.iter() {
            // A late part of a complete file stays until the deletion of that file.
            if key[1] != b'P' || !entries.contains_key(&[&[key[0], b'F'], &key[2..]].concat()) {
                copies.entry(key).or_default().insert(*satellite, value);
            }
        }
    }
    for (key, mut values) in copies {
        let key_text = key.escape_ascii();
        let (fields, _) = key[PARTITION_BYTES].as_chunks();
        let (cell, number) = (CellId(u32::from_be_bytes(fields[0])), u32::from_be_bytes(fields[1]));
        let (suffix, batches) = (&key[PARTITION_BYTES.end..], kept_batches.get(&(cell, number)));
        let expected = holders.get(&(cell, number)).copied();
        let expected =
            BTreeSet::from(expected.unwrap_or_else(|| get_first_holders(cluster, cell, number)));
        values.retain(|satellite, value| match expected.contains(satellite) {
            true => !batches.is_some_and(|it| it.is_lost_entry(key[1], suffix, value)),
            false => includes_former_holders,
        });
        if !values.is_empty() && values.keys().ne(&expected) {
            let actual = values.keys();
            return Err(format!("archive key {key_text} is on {actual:?}, not on {expected:?}"));
        }
        values.retain(|id, _| !cluster.satellites[id].archive.corrupted_keys.contains(key));
        if BTreeSet::from_iter(values.values()).len() > 1 {
            return Err(format!("the copies of archive key {key_text} differ"));
        }
    }
    Ok(())
}

/// The invariant that two current holders have every trimmed batch.
#[derive(Default)]
pub(super) struct TrimmedBatches {
    checked: FxHashSet<ArchivedPartition>,
}

impl TrimmedBatches {
    /// Checks each version and set of holders when a cell's holder first has it. A copy that a fault
    /// has destroyed counts.
    pub(super) fn check_cell(
        &mut self,
        cluster: &Cluster,
        state: &CellState,
    ) -> Result<(), String> {
        for partition in list_cell_partitions(cluster, state) {
            if partition.version == 0 || !self.checked.insert(partition) {
                continue;
            }
            let copies = partition.holders.into_iter().filter(|&holder| {
                partition.is_stored_on(cluster, holder)
                    || (cluster.satellites.get(&holder))
                        .is_some_and(|it| it.archive.lost_keys.contains(&partition.build_key()))
            });
            let copies = Vec::from_iter(copies);
            if copies.len() < 2 {
                return Err(format!("the trimmed batch of {partition:?} is only on {copies:?}"));
            }
        }
        Ok(())
    }
}
