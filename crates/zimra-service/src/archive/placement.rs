//! Maps a partition to its shard and holders. The result decides where records are stored, so
//! changing it breaks existing clusters.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use zimra_protocol::hash::select_bucket;
use zimra_protocol::{CellId, Error, SatelliteId, WorkerAddress};

use crate::Service;

/// The two finest H3 digits of a cell id. The 49 cells that differ only in them are a region.
const REGION_MASK: u32 = (1 << 6) - 1;

/// One partition of one cell: the unit of archiving, versioning and repair.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct PartitionId {
    pub(super) cell: CellId,
    pub(super) number: u32,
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

    /// Returns the three holders. Each serves the partition on the worker of its cell.
    pub(super) fn list_holders(self, service: &Service) -> [WorkerAddress; 3] {
        let shard = self.select_shard(service.cluster.archive_shard_count);
        service.schedule.get_archive_satellites(shard).map(|it| self.locate_worker(service, it))
    }

    /// Returns the worker that takes a further copy if the holder at `holder_index` stays down.
    pub(super) fn get_spare(self, service: &Service, holder_index: u8) -> WorkerAddress {
        let shard = self.select_shard(service.cluster.archive_shard_count);
        self.locate_worker(service, service.schedule.get_archive_spare(shard, holder_index))
    }

    /// Returns the spares of all holders. They differ only in a cluster of two or three hosts.
    pub(super) fn list_spares(self, service: &Service) -> BTreeSet<WorkerAddress> {
        (0..3).map(|holder_index| self.get_spare(service, holder_index)).collect()
    }

    /// Returns the spare if the served partition has one.
    pub(super) fn find_used_spare(self, service: &Service) -> Result<Option<WorkerAddress>, Error> {
        let audit = service.host.read_cell(self.cell)?.streams.get_last_audit(self.number);
        Ok(audit.spared_holder.map(|holder_index| self.get_spare(service, holder_index)))
    }

    fn locate_worker(self, service: &Service, satellite: SatelliteId) -> WorkerAddress {
        let worker = self.cell.select_worker(service.cluster.get_worker_layout());
        WorkerAddress { satellite, worker }
    }
}
