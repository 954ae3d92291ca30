//! The archive's index of idempotency keys.
//!
//! Every record adds a key, but only a late retry looks one up, so the index favours writing. A
//! timely key is a UUIDv7 whose time is close to its record's. All timely keys of one batch and one
//! short period share an entry. Any other key has its own entry, so that no client can make the
//! entries of one period grow without bound.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteArray;
use zimra_protocol::hash::hash_value;
use zimra_social::streams::{Record, StreamId};

use super::holder::{Batch, HolderError, StoredPartition};
use super::layout::{Entry, encode_entry};

const PERIOD_MS: u64 = 4096;
const MAX_TIMELY_OFFSET_MS: u64 = 600_000;

/// The truncated SHA-256 hash of a stream, a sender and an idempotency key.
pub(super) type KeyHash = ByteArray<16>;

/// What the index needs to know of an idempotency key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct IndexedKey {
    hash: KeyHash,
    time_ms: Option<u64>,
}

impl IndexedKey {
    pub(super) fn new(stream: StreamId, record: &Record) -> Self {
        let key = &record.idempotency_key;
        let hash = ByteArray::new(hash_value(&(stream, record.sender, key)));
        Self { hash, time_ms: key.as_ref().and_then(|key| key.get_time_ms()) }
    }
}

impl StoredPartition<'_> {
    /// Returns the sequence number of the newest record that has `key`. After a forced recovery, a
    /// lost record can share it.
    pub(super) fn find_key(&self, key: IndexedKey) -> Result<Option<u64>, HolderError> {
        let own_entry = self.get_value(&self.partition.build_index_key(&key.hash))?;
        if let Some(time_ms) = key.time_ms {
            let [first_key, last_key] = [0, u64::MAX]
                .map(|version| self.partition.build_period_key(time_ms / PERIOD_MS, version));
            let lists =
                self.scan_values::<Vec<(KeyHash, u64)>>(&first_key, &last_key, usize::MAX)?;
            if let Some((_, sequence)) = lists.iter().flatten().rfind(|(hash, _)| *hash == key.hash)
            {
                return Ok(own_entry.max(Some(*sequence)));
            }
        }
        Ok(own_entry)
    }

    /// Returns the index entries of `batch`. No erasure changes them.
    pub(super) fn build_index_entries(&self, Batch { manifest, records }: &Batch) -> Vec<Entry> {
        let (mut entries, mut periods) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        let records = manifest.list_ids().zip(records);
        for ((stream, sequence), record) in records.filter(|(_, it)| it.idempotency_key.is_some()) {
            let IndexedKey { hash, time_ms } = IndexedKey::new(stream, record);
            let created_at_ms = record.created_at.0 / 1000;
            match time_ms.filter(|time_ms| time_ms.abs_diff(created_at_ms) <= MAX_TIMELY_OFFSET_MS)
            {
                Some(time_ms) => {
                    periods.entry(time_ms / PERIOD_MS).or_default().push((hash, sequence))
                }
                None => {
                    entries.push(encode_entry(self.partition.build_index_key(&hash), &sequence))
                }
            }
        }
        entries.extend(periods.into_iter().map(|(period, keys)| {
            encode_entry(self.partition.build_period_key(period, manifest.version), &keys)
        }));
        entries
    }
}
