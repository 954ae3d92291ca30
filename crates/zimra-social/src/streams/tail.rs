//! [`Tail`]: the records that a cell has not yet trimmed, with an index of their keys.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::ops::RangeInclusive;

use zimra_protocol::codec::DecodeError;

use super::{Record, RecordId, StreamId};
use crate::Table;
use crate::checkpoint::{Encoder, Section, decode_entry};

/// The records of all streams share one table, so an idle stream owns no allocation and a hot
/// stream spans many pages and chunks.
#[derive(Default)]
pub(super) struct Tail {
    records: Table<RecordId, Record>,
    /// The key hash and id of each record that has a key. It is rebuilt on loading,
    /// and every match is verified, so no result depends on the hash function.
    key_index: BTreeSet<(u64, RecordId)>,
}

impl Tail {
    pub(super) fn get_record(&self, id: RecordId) -> Option<&Record> {
        self.records.get(&id)
    }

    pub(super) fn list_records(
        &self,
        ids: RangeInclusive<RecordId>,
    ) -> impl DoubleEndedIterator<Item = (RecordId, &Record)> {
        self.records.range(ids).map(|(id, record)| (*id, record))
    }

    /// Returns the record of `stream` that has the sender and key of `retry`.
    pub(super) fn find_original(&self, stream: StreamId, retry: &Record) -> Option<(u64, &Record)> {
        let hash = hash_key(stream, retry)?;
        let mut candidates = self.key_index.range((hash, (stream, 0))..=(hash, (stream, u64::MAX)));
        candidates.find_map(|&(_, (_, sequence))| {
            let record = self.get_record((stream, sequence))?;
            record.has_same_key(retry).then_some((sequence, record))
        })
    }

    pub(super) fn insert_record(&mut self, (stream, sequence): RecordId, record: Record) {
        self.key_index.extend(hash_key(stream, &record).map(|hash| (hash, (stream, sequence))));
        self.records.insert((stream, sequence), record);
    }

    pub(super) fn remove_record(&mut self, (stream, sequence): RecordId) -> Option<Record> {
        let record = self.records.remove(&(stream, sequence))?;
        if let Some(hash) = hash_key(stream, &record) {
            self.key_index.remove(&(hash, (stream, sequence)));
        }
        Some(record)
    }

    /// Returns the length of the payload, if the record exists and had one.
    pub(super) fn erase_payload(&mut self, id: RecordId) -> Option<usize> {
        let record = self.records.get_mut(&id)?;
        let payload_length = record.get_payload()?.len();
        record.erase_payload();
        Some(payload_length)
    }
}

/// Uses SipHash, because users choose the keys.
fn hash_key(stream: StreamId, record: &Record) -> Option<u64> {
    let scoped_key = (stream, record.sender, record.idempotency_key.as_ref()?);
    Some(BuildHasherDefault::<DefaultHasher>::default().hash_one(scoped_key))
}

impl Section for Tail {
    fn create_encoder(&self) -> Encoder {
        self.records.create_encoder()
    }

    fn load_entry(&mut self, input: &mut &[u8]) -> Result<(), DecodeError> {
        let (id, record): (RecordId, Record) = decode_entry(input)?;
        #[cfg(feature = "defects")]
        if crate::defects::is_enabled(crate::defects::Defect::DropIdempotencyKeys) {
            self.insert_record(id, Record { idempotency_key: None, ..record });
            return Ok(());
        }
        self.insert_record(id, record);
        Ok(())
    }
}
