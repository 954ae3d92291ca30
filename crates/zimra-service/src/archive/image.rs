//! Archives the records of a cell that is built offline, with the commands of the archiver and the
//! writes of a holder. The result depends only on the cell's streams and the given time.

use std::collections::BTreeSet;
use std::mem;
use std::sync::Arc;

use zimra_config::ClusterConfig;
use zimra_orbit::Schedule;
use zimra_protocol::{CellId, SatelliteId, Timestamp};
use zimra_social::CellState;
use zimra_social::streams::{Audit, RecordAudit, SealBatch, StreamId, TrimBatch};

use super::holder::{Batch, Holder};
use super::media::CheckedFiles;
use super::placement::Placement;
use super::{MemoryStore, PartitionId, audit};

/// The batches of one partition.
pub struct PartitionImage {
    /// The satellites that need them.
    pub holders: [SatelliteId; 3],
    id: PartitionId,
    batches: Vec<Batch>,
}

impl PartitionImage {
    /// Returns the holders of all partitions that a new `cell` with `account_count` accounts can have.
    pub fn list_cell_holders(
        schedule: &Schedule,
        cell: CellId,
        account_count: u32,
    ) -> BTreeSet<SatelliteId> {
        let last_stream = StreamId { owner: account_count.saturating_sub(1), discriminator: 0 };
        (0..=last_stream.get_partition())
            .flat_map(|number| select_holders(schedule, PartitionId { cell, number }))
            .collect()
    }

    /// Moves all records of the partition `number` out of `state`, and records an audit at `time`.
    pub fn take_records(
        state: &mut CellState,
        number: u32,
        cluster: &ClusterConfig,
        schedule: &Schedule,
        time: Timestamp,
    ) -> Self {
        let (id, mut batches) = (PartitionId { cell: state.cell, number }, Vec::<Batch>::new());
        loop {
            let mut plan = state.streams.start_plan(number, time);
            if let Some(range) = batches.last().and_then(|batch| batch.manifest.ranges.last()) {
                plan.skip_streams(range.stream);
            }
            while state.streams.extend_plan(&mut plan, &(time..time)) {}
            if plan.size_bytes == 0 {
                break;
            }
            let (manifest, version) = (plan.manifest.clone(), plan.manifest.version);
            state.execute_command(SealBatch { partition: number, manifest }.into());
            let records = state.streams.copy_batch_records(&plan.manifest);
            batches.push(Batch { manifest: plan.manifest, records });
            let trim = TrimBatch { partition: number, version, is_under_replicated: false };
            state.execute_command(trim.into());
        }
        let audit = Audit::new(audit::compute_audit_period(cluster, id, time), 0);
        state.execute_command(RecordAudit { partition: number, audit }.into());
        Self { holders: select_holders(schedule, id), id, batches }
    }

    /// Returns what the store of each holder has of the partition, in order of key.
    pub fn encode_entries(self) -> Vec<(Vec<u8>, Vec<u8>)> {
        let store = Arc::<MemoryStore>::default();
        let holder = Holder::new(store.clone(), store.clone());
        let placement = Placement { revision: 0, holders: self.holders, candidate: None };
        holder.copies.insert_unchecked(self.id, placement);
        for batch in self.batches {
            let result = holder.write_batch(self.id, &batch, &CheckedFiles::new());
            result.expect("each batch follows the previous one, and has no file");
        }
        Vec::from_iter(mem::take(&mut *store.lock_entries()))
    }
}

fn select_holders(schedule: &Schedule, id: PartitionId) -> [SatelliteId; 3] {
    schedule.get_archive_satellites(id.select_shard(schedule.get_archive_shard_count()))
}
