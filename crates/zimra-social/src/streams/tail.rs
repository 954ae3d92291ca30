//! [`Tails`]: the position of every stream, and the records that the cell has not yet trimmed.
//!
//! A stream's tail is any number of closed blocks followed by its open block, so an append costs
//! one table lookup and no table entry grows without bound. Keys need no index: a search goes back
//! only to the first block whose keys are all older, which for a new UUIDv7 is the open block.

use std::ops::RangeInclusive;

use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use zimra_protocol::codec::{self, DecodeError};

use super::block::{Block, hash_key};
use super::watermarks::Watermarks;
use super::{Record, RecordId, RecordRef, StreamId};
use crate::checkpoint::{Encoder, Section, checkpoint_fields};
use crate::{PrefetchBatch, Shared, Table};

#[derive(Clone, Default, Serialize, Deserialize)]
struct Header {
    archived_sequence: u64,
    watermarks: Watermarks,
    /// The newest records. It is never empty, and absent only if all records are archived.
    open_block: Option<Shared<Block>>,
}

impl Header {
    fn get_last_sequence(&self) -> u64 {
        let open_block = self.open_block.as_ref();
        open_block.map_or(self.archived_sequence, |block| block.get_sequences().end - 1)
    }
}

/// The header of a reply list whose records are all archived.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct EvictedHeader {
    pub(super) record_count: u32,
    pub(super) watermarks: Watermarks,
}

#[derive(Default)]
struct Headers {
    table: Table<StreamId, Header>,
    /// Few accounts have one, so this spares nearly every write two searches of `table`.
    refusal_lists: FxHashSet<StreamId>,
}

impl Headers {
    fn index_stream(&mut self, stream: StreamId) {
        self.refusal_lists.extend(stream.is_refusal_list().then_some(stream));
    }
}

impl Section for Headers {
    fn create_encoder(&self) -> Encoder {
        self.table.create_encoder()
    }

    fn load_entry(&mut self, input: &mut &[u8]) -> Result<(), DecodeError> {
        self.index_stream(codec::decode_next(&mut { *input })?);
        self.table.load_entry(input)
    }

    #[cfg(test)]
    fn add_entry_type(&self, golden: &mut zimra_golden::Golden, name: &str) {
        self.table.add_entry_type(golden, name);
    }
}

#[derive(Default)]
pub(crate) struct Tails {
    headers: Headers,
    /// By the id of each block's last record.
    closed_blocks: Table<RecordId, Shared<Block>>,
}

checkpoint_fields!(Tails { headers, closed_blocks });

impl Tails {
    /// Returns the tail of a stream that has at least one record, even if that is archived.
    pub(crate) fn get_tail(&self, stream: StreamId) -> Option<Tail<'_>> {
        if stream.is_refusal_list() && !self.headers.refusal_lists.contains(&stream) {
            return None;
        }
        Some(Tail { stream, header: self.headers.table.get(&stream)?, tails: self })
    }

    pub(super) fn list_tails(
        &self,
        streams: RangeInclusive<StreamId>,
    ) -> impl DoubleEndedIterator<Item = Tail<'_>> {
        self.headers.table.range(streams).map(|(&stream, header)| Tail {
            stream,
            header,
            tails: self,
        })
    }

    /// Removes a stream without a tail, and returns its header unless it has no record.
    pub(super) fn remove_header(&mut self, stream: StreamId) -> Option<EvictedHeader> {
        let Header { archived_sequence, watermarks, .. } = self.headers.table.remove(&stream)?;
        let record_count = archived_sequence as u32;
        (record_count > 0).then_some(EvictedHeader { record_count, watermarks })
    }

    pub(super) fn insert_header(&mut self, stream: StreamId, header: EvictedHeader) {
        let (archived_sequence, watermarks) = (header.record_count.into(), header.watermarks);
        self.headers
            .table
            .insert(stream, Header { archived_sequence, watermarks, open_block: None });
    }

    pub(super) fn prefetch_ends<'a>(streams: impl Iterator<Item = (&'a Self, StreamId)>) {
        let keys = streams.map(|(tails, stream)| (&tails.headers.table, stream));
        let headers = Table::prefetch_values(keys).into_iter();
        let blocks =
            headers.filter_map(|header| Some(header.open_block.as_ref()?.prefetch_target()));
        PrefetchBatch::from_iter(blocks).into_iter().for_each(Block::prefetch_end);
    }

    /// Appends `record` above `floor`, and returns its sequence number and its size in bytes.
    pub(super) fn push_record(
        &mut self,
        stream: StreamId,
        record: &Record,
        floor: u64,
    ) -> (u64, usize) {
        self.headers.index_stream(stream);
        let header = self.headers.table.get_or_default(stream);
        let sequence = header.get_last_sequence().max(floor) + 1;
        let closed_block = header
            .open_block
            .take_if(|block| block.is_full() || block.get_sequences().end < sequence);
        let create_block = || Shared::new(Block::new(sequence, closed_block.as_deref()));
        let size_bytes = header.open_block.get_or_insert_with(create_block).push_record(record);
        if let Some(block) = closed_block {
            self.closed_blocks.insert((stream, sequence - 1), block);
        }
        (sequence, size_bytes)
    }

    /// Returns the change of the tail's size in bytes, if the record exists and had a payload.
    pub(super) fn erase_payload(&mut self, (stream, sequence): RecordId) -> Option<isize> {
        let block = match self.find_closed_block((stream, sequence)) {
            Some(key) => self.closed_blocks.get_mut(&key)?,
            None => self.headers.table.get_mut(&stream)?.open_block.as_mut()?,
        };
        let previous_bytes = block.get_size_bytes() as isize;
        block.erase_payload(sequence).then(|| block.get_size_bytes() as isize - previous_bytes)
    }

    /// Removes the records up to `last_sequence`, and returns their size in bytes. If the stream's
    /// last record is among them, it goes to `visit_last_record`.
    pub(super) fn trim_records(
        &mut self,
        stream: StreamId,
        last_sequence: u64,
        mut visit_last_record: impl FnMut(&RecordRef),
    ) -> usize {
        let mut removed_bytes = 0;
        loop {
            let closed_key = self.find_closed_block((stream, 0));
            let Some(header) = self.headers.table.get_mut(&stream) else { return removed_bytes };
            let oldest_block = match &closed_key {
                Some(key) => self.closed_blocks.get_mut(key),
                None => header.open_block.as_mut(),
            };
            let Some(block) = oldest_block else { return removed_bytes };
            for (sequence, record) in block.list_records(0..=last_sequence) {
                header.watermarks.add_key(stream, &record);
                header.archived_sequence = sequence;
                if closed_key.is_none() && sequence + 1 == block.get_sequences().end {
                    visit_last_record(&record);
                }
            }
            removed_bytes += block.get_size_bytes();
            if block.get_sequences().contains(&(header.archived_sequence + 1)) {
                block.remove_prefix(header.archived_sequence + 1);
                return removed_bytes - block.get_size_bytes();
            }
            match closed_key {
                Some(key) => drop(self.closed_blocks.remove(&key)),
                None => header.open_block = None,
            }
            if header.archived_sequence >= last_sequence {
                return removed_bytes;
            }
        }
    }

    /// Returns the key of the stream's first closed block that ends at or after `id`.
    fn find_closed_block(&self, id @ (stream, _): RecordId) -> Option<RecordId> {
        let (&key, _) = self.closed_blocks.range(id..).next()?;
        (key.0 == stream).then_some(key)
    }
}

/// One stream of [`Tails`].
#[derive(Clone, Copy)]
pub(crate) struct Tail<'a> {
    pub(super) stream: StreamId,
    header: &'a Header,
    tails: &'a Tails,
}

impl<'a> Tail<'a> {
    /// Starts loading the first record of the open block of each of `tails`.
    pub(super) fn prefetch_starts(tails: &[Self]) {
        let blocks = tails.iter().filter_map(|tail| tail.header.open_block.as_ref());
        blocks.clone().for_each(|block| _ = block.prefetch_target());
        blocks.for_each(|block| block.prefetch_start());
    }

    pub(super) fn has_records(&self) -> bool {
        self.header.open_block.is_some()
    }

    pub(super) fn get_last_sequence(self) -> u64 {
        self.header.get_last_sequence()
    }

    pub(super) fn get_archived_sequence(self) -> u64 {
        self.header.archived_sequence
    }

    /// Returns `false` only if no archived record has the sender and key of `record`.
    pub(super) fn may_have_archived_key(self, record: &Record) -> bool {
        self.header.watermarks.may_contain_key(self.stream, record)
    }

    pub(crate) fn list_records(
        self,
        sequences: RangeInclusive<u64>,
    ) -> impl DoubleEndedIterator<Item = (u64, RecordRef<'a>)> {
        self.list_blocks(sequences.clone())
            .flat_map(move |block| block.list_records(sequences.clone()))
    }

    /// Returns the newest record that has the sender and key of `retry`.
    pub(super) fn find_original(self, retry: &Record) -> Option<(u64, RecordRef<'a>)> {
        self.header.open_block.as_ref().filter(|it| it.may_cover_key(retry))?;
        let hash = hash_key(retry);
        (self.list_blocks(0..=u64::MAX).rev())
            .take_while(|block| block.may_cover_key(retry))
            .find_map(|block| block.find_original(retry, hash))
    }

    /// Lists the closed blocks that hold any of `sequences`, and the open block.
    fn list_blocks(
        self,
        sequences: RangeInclusive<u64>,
    ) -> impl DoubleEndedIterator<Item = &'a Block> {
        let Self { stream, header, tails } = self;
        let (first, last) =
            ((header.archived_sequence + 1).max(*sequences.start()), *sequences.end());
        let open_block = header.open_block.as_deref();
        let closed_blocks =
            open_block.filter(|block| first < block.get_sequences().start).map(|_| {
                let last_key = tails.find_closed_block((stream, last)).unwrap_or((stream, last));
                tails.closed_blocks.range((stream, first)..=last_key).map(|(_, block)| &**block)
            });
        closed_blocks.into_iter().flatten().chain(open_block)
    }
}
