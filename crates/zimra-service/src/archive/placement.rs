//! Maps a partition to its shard and holders. The shard decides where its first batches are stored, so
//! changing that mapping breaks existing clusters.

use serde::{Deserialize, Serialize};
use zimra_protocol::admin::ArchiveHolders;
use zimra_protocol::hash::select_bucket;
use zimra_protocol::{CellId, Error, SatelliteId, WorkerAddress};
use zimra_social::CellState;
use zimra_social::streams::Membership;

use super::candidates::list_wider_satellites;
use crate::Service;

/// The two finest H3 digits of a cell id. The 49 cells that differ only in them are a region.
const REGION_MASK: u32 = (1 << 6) - 1;

/// One partition of one cell: the unit of archiving, versioning and repair.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct PartitionId {
    pub(super) cell: CellId,
    pub(super) number: u32,
}

/// The satellites that store a partition, as its cell tells them. A holder uses it only to find its
/// peers, so an outdated one can delay a repair, but loses nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Placement {
    /// Orders the placements of a partition, also across forced recoveries. It is 0 for the first.
    pub(super) revision: u64,
    pub(super) holders: [SatelliteId; 3],
    pub(super) candidate: Option<SatelliteId>,
}

impl Placement {
    /// Lists the holders, and then the candidate.
    pub(super) fn list_members(self) -> impl Iterator<Item = SatelliteId> {
        self.holders.into_iter().chain(self.candidate)
    }

    pub(super) fn has_member(self, satellite: SatelliteId) -> bool {
        self.list_members().any(|member| member == satellite)
    }
}

/// Returns the archive shard of the first partition of `cell`, which is a small cell's only one.
pub fn select_first_archive_shard(cell: CellId, shard_count: u16) -> u16 {
    select_archive_shard(cell, 0, shard_count)
}

/// Returns the archive shard of the partition of `cell` with `number`.
pub fn select_archive_shard(cell: CellId, number: u32, shard_count: u16) -> u16 {
    PartitionId { cell, number }.select_shard(shard_count)
}

impl PartitionId {
    /// Most cells are small and a satellite holds neighbouring cells, so the first partitions of a
    /// region share a shard and its connections. A large cell's further partitions are scattered.
    pub(super) fn select_shard(self, shard_count: u16) -> u16 {
        let cell = if self.number == 0 { self.cell.0 & !REGION_MASK } else { self.cell.0 };
        let key = u64::from(self.number) << CellId::BIT_COUNT | u64::from(cell);
        select_bucket(key, shard_count)
    }

    /// Returns the placement that the partition has until a holder is replaced.
    pub(super) fn get_first_placement(self, service: &Service) -> Placement {
        let shard = self.select_shard(service.cluster.archive_shard_count);
        let holders = service.schedule.get_archive_satellites(shard);
        Placement { revision: 0, holders, candidate: None }
    }

    /// `state` is that of the partition's cell.
    pub(super) fn get_membership(self, service: &Service, state: &CellState) -> Membership {
        let membership = state.streams.find_membership(self.number).copied();
        membership.unwrap_or_else(|| Membership::new(self.get_first_placement(service).holders))
    }

    /// `state` is that of the partition's cell.
    pub(super) fn get_placement(self, service: &Service, state: &CellState) -> Placement {
        let Membership { number, holders, candidate, .. } = self.get_membership(service, state);
        let revision = state.streams.get_version_floor() + number;
        Placement { revision, holders, candidate: candidate.map(|it| it.satellite) }
    }

    /// Returns the placement of a partition whose cell this worker serves.
    pub(super) fn read_placement(self, service: &Service) -> Result<Placement, Error> {
        Ok(self.get_placement(service, &*service.host.read_cell(self.cell)?))
    }

    /// Each satellite serves the partition on the worker of its cell.
    pub(super) fn locate_worker(self, service: &Service, satellite: SatelliteId) -> WorkerAddress {
        let worker = self.cell.select_worker(service.cluster.get_worker_layout());
        WorkerAddress { satellite, worker }
    }
}

impl Service {
    /// Returns the holders of each partition of `cell` that has a batch or file, according to the local replica.
    pub fn list_archive_holders(&self, cell: CellId) -> Vec<ArchiveHolders> {
        let Some(state) = self.host.peek_cell(cell) else { return Vec::new() };
        let partitions =
            state.streams.list_partitions().filter(|it| state.streams.has_archived_data(it.0));
        Vec::from_iter(partitions.map(|(number, partition)| {
            let id = PartitionId { cell, number };
            let shard = id.select_shard(self.cluster.archive_shard_count);
            let membership = id.get_membership(self, &state);
            let has_outage = membership.outage_starts.map(|start| start.is_some());
            // After a replacement or a recovery, only the next probe shows which holders are current.
            let is_probe_due = partition.is_under_replicated
                && !has_outage.contains(&true)
                && list_wider_satellites(self, id, &membership).is_empty();
            let may_be_outdated = has_outage.map(|has_outage| has_outage || is_probe_due);
            ArchiveHolders { shard, holders: membership.holders, may_be_outdated }
        }))
    }
}
