//! The archive's records, stored as chunks: consecutive records of one stream and one batch.
//!
//! The store's cost is mostly per entry, so a burst of messages shares one. A stream is divided
//! into aligned windows of sequence numbers and no chunk crosses a window's end, so a read knows
//! where to start. Boundaries depend on the manifest alone, so all holders have the same chunks.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use serde::{Deserialize, Serialize};
use zimra_social::streams::{Manifest, Record, RecordId, RecordRange, StreamId};

use super::holder::{Batch, HolderError, StoredPartition};
use super::layout::{Entry, decode_value, encode_entry};

const WINDOW_RECORD_COUNT: u64 = 16;

#[derive(Serialize, Deserialize)]
pub(super) struct Chunk<Records = Vec<Record>> {
    /// After a forced recovery, a cell archives some numbers again. The newest chunk wins.
    version: u64,
    first_sequence: u64,
    records: Records,
}

/// Posts are written and read singly, and a window of one needs no scan.
fn get_window_length(stream: StreamId) -> u64 {
    if stream.is_post_list() { 1 } else { WINDOW_RECORD_COUNT }
}

/// Returns the entry of the chunk `bytes` without its records, if it has any and one of `versions`.
pub(super) fn build_empty_chunk(
    key: &[u8],
    bytes: &[u8],
    versions: &BTreeSet<u64>,
) -> Option<Entry> {
    let chunk: Chunk = decode_value(key, bytes)?;
    (versions.contains(&chunk.version) && !chunk.records.is_empty())
        .then(|| encode_entry(key.to_vec(), &Chunk { records: Vec::new(), ..chunk }))
}

impl StoredPartition<'_> {
    /// Returns the records of `ids`, which the partition must have.
    pub(super) fn read_records(&self, ids: &[RecordId]) -> Result<Vec<Record>, HolderError> {
        self.find_records(ids)?.into_iter().collect::<Option<_>>().ok_or(HolderError::Damaged)
    }

    /// Looks up each of `ids`, with one scan for each run of consecutive ids.
    pub(super) fn find_records(
        &self,
        ids: &[RecordId],
    ) -> Result<Vec<Option<Record>>, HolderError> {
        let mut records = Vec::with_capacity(ids.len());
        for run in ids.chunk_by(|&(stream, sequence), next| {
            Some(*next) == sequence.checked_add(1).map(|it| (stream, it))
        }) {
            let ((stream, first), (_, last)) = (run[0], run[run.len() - 1]);
            let mut slots = vec![None; run.len()];
            for chunk in self.read_chunks(RecordRange { stream, first, last })? {
                for (sequence, record) in (chunk.first_sequence..=last).zip(chunk.records) {
                    if let Some(index) = sequence.checked_sub(first) {
                        slots[index as usize] = Some(record);
                    }
                }
            }
            records.extend(slots);
        }
        Ok(records)
    }

    /// Returns the records of `range` that no batch up to `version` has. A stream is archived in
    /// ascending order, so they are a suffix.
    pub(super) fn find_missing_suffix(
        &self,
        range: RecordRange,
        version: u64,
    ) -> Result<Option<RecordRange>, HolderError> {
        let RecordRange { stream, mut first, last: mut missing } = range;
        if self.has_record((stream, missing), version)? {
            return Ok(None);
        }
        while first < missing {
            let middle = first.midpoint(missing);
            if self.has_record((stream, middle), version)? {
                first = middle + 1;
            } else {
                missing = middle;
            }
        }
        Ok(Some(RecordRange { first, ..range }))
    }

    /// Returns whether a batch up to `version` has the record. Releases up to 0.4.0 emptied only the
    /// manifest of a lost batch; its chunks do not count, because no repair copies them.
    fn has_record(&self, id: RecordId, version: u64) -> Result<bool, HolderError> {
        for chunk in self.read_record_chunks(id)? {
            let key = self.partition.build_manifest_key(chunk.version);
            if chunk.version <= version
                && self.get_value::<Manifest>(&key)?.is_some_and(|it| !it.ranges.is_empty())
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the stored chunks of `manifest` without their records.
    pub(super) fn build_empty_chunks(
        &self,
        manifest: &Manifest,
    ) -> Result<Vec<Entry>, HolderError> {
        let mut entries = Vec::new();
        for &range in &manifest.ranges {
            let chunks = self.read_chunks(range)?.into_iter();
            entries.extend(chunks.filter(|it| it.version == manifest.version).map(|chunk| {
                let key = self.partition.build_chunk_key((range.stream, chunk.first_sequence));
                encode_entry(key, &Chunk { records: Vec::new(), ..chunk })
            }));
        }
        Ok(entries)
    }

    /// Returns the chunks of `batch`, whose records must match its manifest.
    pub(super) fn build_chunk_entries(&self, Batch { manifest, records }: &Batch) -> Vec<Entry> {
        let (mut entries, mut remainder) = (Vec::new(), records.as_slice());
        for &RecordRange { stream, mut first, last } in &manifest.ranges {
            let window_length = get_window_length(stream);
            while first <= last {
                let length = (window_length - first % window_length).min(last - first + 1);
                let records;
                (records, remainder) = remainder.split_at(length as usize);
                let chunk = Chunk { version: manifest.version, first_sequence: first, records };
                entries.push(encode_entry(self.partition.build_chunk_key((stream, first)), &chunk));
                first += length;
            }
        }
        entries
    }

    /// Returns the chunks that hold any of `ids`, with tombstones in place of those records.
    pub(super) fn build_erased_entries(&self, ids: &[RecordId]) -> Result<Vec<Entry>, HolderError> {
        let mut erased_chunks = BTreeMap::new();
        for &(stream, sequence) in ids {
            let chunks = self.read_record_chunks((stream, sequence))?;
            if chunks.is_empty() {
                return Err(HolderError::Damaged);
            }
            for chunk in chunks {
                let chunk = erased_chunks.entry((stream, chunk.first_sequence)).or_insert(chunk);
                chunk.records[(sequence - chunk.first_sequence) as usize].erase_payload();
            }
        }
        let encode_chunk = |(id, chunk)| encode_entry(self.partition.build_chunk_key(id), &chunk);
        Ok(erased_chunks.into_iter().map(encode_chunk).collect())
    }

    /// Returns the intact chunks that hold one record.
    fn read_record_chunks(&self, (stream, sequence): RecordId) -> Result<Vec<Chunk>, HolderError> {
        let mut chunks =
            self.read_chunks(RecordRange { stream, first: sequence, last: sequence })?;
        chunks.retain(|chunk| sequence - chunk.first_sequence < chunk.records.len() as u64);
        Ok(chunks)
    }

    /// Returns the intact chunks that may overlap `range`, oldest first. A corrupt chunk is skipped,
    /// so that it makes only its own records unreadable.
    fn read_chunks(&self, range: RecordRange) -> Result<Vec<Chunk>, HolderError> {
        let RecordRange { stream, first, last } = range;
        let [first_key, last_key] = [first - first % get_window_length(stream), last]
            .map(|sequence| self.partition.build_chunk_key((stream, sequence)));
        let mut chunks = Vec::<Chunk>::new();
        if first_key == last_key {
            // Unlike a scan, a point lookup uses the store's Bloom filters.
            chunks.extend(self.store.get(&first_key)?.and_then(|it| decode_value(&first_key, &it)));
        } else {
            self.store.scan_range(&first_key, &last_key, &mut |key, bytes| {
                chunks.extend(decode_value(key, bytes));
                ControlFlow::Continue(())
            })?;
        }
        chunks.sort_by_key(|chunk| chunk.version);
        Ok(chunks)
    }
}
