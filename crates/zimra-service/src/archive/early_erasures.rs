//! Erases deleted text on the reachable holders while a stalled batch keeps its erasures from being sealed.
//!
//! A later batch repeats them on every holder. A forced recovery can lose them before that, so the
//! holder also records them, and reports them like those of a lost batch.

use std::collections::BTreeMap;
use std::ops::Range;

use futures::future::join_all;
use zimra_protocol::{Error, WriteKind};
use zimra_social::streams::{MAX_BATCH_RECORDS, Manifest, RecordId};

use super::PartitionId;
use super::calls::{BACKGROUND_OPTIONS, EraseRecords, call_holder};
use super::holder::{HolderError, StoredPartition};
use super::layout::{Entry, decode_value, encode_entry};
use crate::Service;

/// Sends the pending erasures of `partition`, unless its `sealed` batch may be in its first attempt.
pub(super) async fn send_early_erasures(
    service: &Service,
    partition: PartitionId,
    sealed: &Manifest,
) -> Result<(), Error> {
    let (now, seal_time) = (service.host.get_time().wall, sealed.get_seal_time());
    if (now - seal_time).max(seal_time - now) < BACKGROUND_OPTIONS.timeout {
        return Ok(());
    }
    let (first_version, ids) = {
        let state = service.host.read_cell(partition.cell)?;
        let ids = Vec::from_iter(state.streams.list_pending_erasures(partition.number));
        (state.streams.start_plan(partition.number, now).manifest.version, ids)
    };
    let calls = partition.read_placement(service)?.list_members().map(async |member| {
        for (version, ids) in (first_version..).zip(ids.chunks(MAX_BATCH_RECORDS)) {
            let call = EraseRecords { partition, version, ids: ids.to_vec() };
            if call_holder(service, partition, member, call, BACKGROUND_OPTIONS).await.is_err() {
                break;
            }
        }
    });
    join_all(calls).await;
    Ok(())
}

/// Returns the first version of `manifests`, with the erasures of all that have it.
pub(super) fn merge_first_erasures(manifests: impl Iterator<Item = Manifest>) -> Option<Manifest> {
    manifests.reduce(|mut first, other| {
        if first.version != other.version {
            return std::cmp::min_by_key(first, other, |it| it.version);
        }
        first.erasures.extend(other.erasures);
        first.erasures.sort_unstable();
        first.erasures.dedup();
        first
    })
}

impl StoredPartition<'_> {
    pub(super) fn erase_records(&self, call: &EraseRecords) -> Result<(), HolderError> {
        let EraseRecords { version, ref ids, .. } = *call;
        // The call is from before a forced recovery, which has collected the lost erasures.
        if self.get_version()? >= Manifest::get_next_floor(version) {
            return Ok(());
        }
        let records = ids.iter().zip(self.find_records(ids)?);
        let erasures =
            Vec::from_iter(records.filter_map(|(&id, record)| record?.get_payload().map(|_| id)));
        if erasures.is_empty() {
            return Ok(());
        }
        let mut entries = self.build_erased_entries(&erasures)?;
        let mut versions = self.load_early_erasures()?;
        versions.extend(erasures.into_iter().map(|id| (id, version)));
        entries.push(encode_entry(self.partition.build_erasure_key(), &versions));
        Ok(self.store.write_removal(entries, WriteKind::Erasure)?)
    }

    /// Returns the early erasures of the first of `versions` that has any.
    pub(super) fn find_early_erasures(
        &self,
        versions: Range<u64>,
    ) -> Result<Option<Manifest>, HolderError> {
        let stored = self.load_early_erasures()?;
        let first_version = stored.values().copied().filter(|it| versions.contains(it)).min();
        Ok(first_version.map(|version| {
            let erasures = stored.iter().filter(|it| *it.1 == version).map(|it| *it.0).collect();
            Manifest { base_version: 0, version, ranges: Vec::new(), erasures }
        }))
    }

    /// Returns the entry of the early erasures without `ids`, which a manifest now records.
    pub(super) fn build_erasure_entry(&self, ids: &[RecordId]) -> Result<Entry, HolderError> {
        let mut versions = self.load_early_erasures()?;
        ids.iter().for_each(|id| _ = versions.remove(id));
        Ok(encode_entry(self.partition.build_erasure_key(), &versions))
    }

    /// Returns the version of each early erasure. No repair restores a corrupt entry, so that counts as empty.
    fn load_early_erasures(&self) -> Result<BTreeMap<RecordId, u64>, HolderError> {
        let key = self.partition.build_erasure_key();
        Ok(self.store.get(&key)?.and_then(|bytes| decode_value(&key, &bytes)).unwrap_or_default())
    }
}
