//! The entries that remain of archive batches which a forced recovery has lost.
//!
//! Only the holders that had such a batch keep its emptied manifest and chunks, and its index entries.
//! None of those has a record, so their copies may differ.

use std::collections::{BTreeMap, BTreeSet};

use zimra_protocol::codec::decode;
use zimra_protocol::hash::hash_value;
use zimra_social::streams::{Manifest, Record, StreamId};

use super::archive::{ArchivedPartition, PARTITION_BYTES};
use crate::cluster::Cluster;

const CHECKSUM_BYTES: usize = 4;

/// The batch's version, the first sequence number and the records.
type Chunk = (u64, u64, Vec<Record>);

/// The batches that a partition's version descends from.
pub(super) struct KeptBatches {
    last_version: u64,
    versions: BTreeSet<u64>,
    /// Those of the idempotency keys of all stored records.
    key_hashes: BTreeSet<[u8; 16]>,
}

fn remove_checksum(value: &[u8]) -> &[u8] {
    &value[..value.len().saturating_sub(CHECKSUM_BYTES)]
}

/// Lists the key suffix and encoding of each intact entry of one `kind` on the holders of `partition`.
fn list_entries(
    cluster: &Cluster,
    partition: &ArchivedPartition,
    kind: u8,
) -> Vec<(Vec<u8>, Vec<u8>)> {
    let (prefix, mut result) = (partition.build_prefix(kind), Vec::new());
    for holder in partition.holders.iter().filter_map(|id| cluster.satellites.get(id)) {
        let entries = holder.archive.store.lock_entries();
        let entries = entries.range(prefix.clone()..).take_while(|it| it.0.starts_with(&prefix));
        for (key, value) in entries.filter(|it| !holder.archive.corrupted_keys.contains(it.0)) {
            result.push((key[PARTITION_BYTES.end..].to_vec(), remove_checksum(value).to_vec()));
        }
    }
    result
}

impl KeptBatches {
    pub(super) fn load(cluster: &Cluster, partition: &ArchivedPartition) -> Result<Self, String> {
        let describe_error = |error| format!("an entry of {partition:?} does not decode: {error}");
        let mut base_versions = BTreeMap::new();
        for (_, encoding) in list_entries(cluster, partition, b'm') {
            let manifest: Manifest = decode(&encoding).map_err(describe_error)?;
            base_versions.insert(manifest.version, manifest.base_version);
        }
        let (mut versions, mut version) = (BTreeSet::new(), partition.version);
        while version > 0 && versions.insert(version) {
            version = *(base_versions.get(&version))
                .ok_or_else(|| format!("no holder of {partition:?} has the batch {version}"))?;
        }
        let mut key_hashes = BTreeSet::new();
        for (suffix, encoding) in list_entries(cluster, partition, b'r') {
            let (_, _, records): Chunk = decode(&encoding).map_err(describe_error)?;
            let (owner, remainder) = suffix.split_first_chunk().expect("the key has a stream");
            let discriminator = remainder.first_chunk().expect("the key has a stream");
            let stream = StreamId {
                owner: u32::from_be_bytes(*owner),
                discriminator: u64::from_be_bytes(*discriminator),
            };
            let hash_key = |it: &Record| hash_value(&(stream, it.sender, &it.idempotency_key));
            key_hashes.extend(records.iter().map(hash_key));
        }
        Ok(Self { last_version: partition.version, versions, key_hashes })
    }

    /// Returns whether the entry with this `kind` and key `suffix` is of a lost batch, and has no record.
    pub(super) fn is_lost_entry(&self, kind: u8, suffix: &[u8], value: &[u8]) -> bool {
        let is_lost = |version| version < self.last_version && !self.versions.contains(&version);
        let encoding = remove_checksum(value);
        match kind {
            b'm' => decode(encoding)
                .is_ok_and(|it: Manifest| is_lost(it.version) && it.ranges.is_empty()),
            b'r' => decode(encoding)
                .is_ok_and(|(version, _, records): Chunk| is_lost(version) && records.is_empty()),
            b't' => suffix.last_chunk().is_some_and(|it| is_lost(u64::from_be_bytes(*it))),
            b'k' => suffix.first_chunk().is_some_and(|hash| !self.key_hashes.contains(hash)),
            _ => false,
        }
    }
}
