//! [`Block`]: consecutive records of one stream, encoded in one buffer.
//!
//! An append copies bytes instead of allocating, and a checkpoint copies a block as it is.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::ops::{Range, RangeInclusive};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use smallvec::SmallVec;
use zimra_protocol::{IdempotencyKey, codec};

use super::record::{Record, RecordRef};
use crate::prefetch::prefetch_range;

/// A block of this size takes no further record, so every offset fits in a [`Slot`].
const FULL_BLOCK_BYTES: usize = 3840;
const TYPICAL_RECORD_BYTES: usize = 128;
const OFFSET_MASK: u64 = 0xffff;

/// The upper 48 bits of [`hash_key`], and the record's offset in bytes. Slots are rebuilt on loading
/// and every match is verified, so no result depends on the hash function.
#[derive(Clone, Copy)]
struct Slot(u64);

impl Slot {
    fn get_offset(self) -> usize {
        (self.0 & OFFSET_MASK) as usize
    }
}

#[derive(Clone)]
pub(super) struct Block {
    first_sequence: u64,
    /// No key of this or of an earlier block of the stream has a higher [`get_key_rank`].
    highest_key_rank: u64,
    slots: SmallVec<[Slot; 2]>,
    bytes: Vec<u8>,
}

impl Block {
    /// Returns an empty block that continues `previous`, if the tail has an earlier block.
    pub(super) fn new(first_sequence: u64, previous: Option<&Self>) -> Self {
        // A stream that has filled a block is likely to fill the next.
        let (highest_key_rank, slot_count, size_bytes) = previous.map_or((0, 0, 0), |block| {
            (block.highest_key_rank, block.slots.len(), FULL_BLOCK_BYTES.next_power_of_two())
        });
        let (slots, bytes) = (SmallVec::with_capacity(slot_count), Vec::with_capacity(size_bytes));
        Self { first_sequence, highest_key_rank, slots, bytes }
    }

    pub(super) fn get_sequences(&self) -> Range<u64> {
        self.first_sequence..self.first_sequence + self.slots.len() as u64
    }

    pub(super) fn get_size_bytes(&self) -> usize {
        self.bytes.len()
    }

    pub(super) fn is_full(&self) -> bool {
        self.bytes.len() >= FULL_BLOCK_BYTES
    }

    pub(super) fn prefetch_start(&self) {
        prefetch_range(self.bytes.as_ptr(), self.bytes.len().min(TYPICAL_RECORD_BYTES));
        prefetch_range(self.slots.as_ptr().cast(), 1);
    }

    /// Starts loading the last record, and the memory that the next one overwrites.
    pub(super) fn prefetch_end(&self) {
        let start = self.bytes.len().saturating_sub(TYPICAL_RECORD_BYTES);
        let end = self.bytes.capacity().min(self.bytes.len() + TYPICAL_RECORD_BYTES);
        prefetch_range(self.bytes[start..].as_ptr(), end - start);
        prefetch_range(self.slots.as_ptr_range().end.cast(), 1);
    }

    /// Lists those of `sequences` that the block holds.
    pub(super) fn list_records(
        &self,
        sequences: RangeInclusive<u64>,
    ) -> impl DoubleEndedIterator<Item = (u64, RecordRef<'_>)> {
        let Range { start, end } = self.get_sequences();
        (start.max(*sequences.start())..end.min(sequences.end().saturating_add(1)))
            .map(move |sequence| (sequence, self.decode_record((sequence - start) as usize)))
    }

    /// Returns `false` only if neither this block nor an earlier one has the key of `retry`.
    pub(super) fn may_cover_key(&self, retry: &Record) -> bool {
        (1..=self.highest_key_rank).contains(&get_key_rank(retry))
    }

    /// Returns the newest record that has the sender and key of `retry`.
    pub(super) fn find_original(&self, retry: &Record, hash: u64) -> Option<(u64, RecordRef<'_>)> {
        let slots = self.slots.iter().enumerate().rev();
        slots.filter(|(_, slot)| slot.0 & !OFFSET_MASK == hash).find_map(|(index, _)| {
            let record = self.decode_record(index);
            record.has_same_key(retry).then_some((self.first_sequence + index as u64, record))
        })
    }

    /// Appends `record`, and returns its size in bytes.
    pub(super) fn push_record(&mut self, record: &Record<impl AsRef<[u8]> + Serialize>) -> usize {
        let offset = self.bytes.len();
        if offset == 0 {
            // Most blocks never get a second record.
            self.bytes.reserve_exact(codec::measure_size(record));
        }
        codec::encode_into(record, &mut self.bytes);
        self.slots.push(Slot(hash_key(record) | offset as u64));
        self.highest_key_rank = self.highest_key_rank.max(get_key_rank(record));
        self.bytes.len() - offset
    }

    /// Replaces the payload of record `sequence` with its hash. Returns whether it had a payload.
    pub(super) fn erase_payload(&mut self, sequence: u64) -> bool {
        let mut rebuilt = Self { slots: SmallVec::new(), bytes: Vec::new(), ..*self };
        for (other_sequence, mut record) in self.list_records(0..=u64::MAX) {
            if other_sequence == sequence {
                record.erase_payload();
            }
            rebuilt.push_record(&record);
        }
        std::mem::replace(self, rebuilt).bytes != self.bytes
    }

    /// Removes the records before `first_sequence`, which the block must hold.
    pub(super) fn remove_prefix(&mut self, first_sequence: u64) {
        self.slots.drain(..(first_sequence - self.first_sequence) as usize);
        let removed_bytes = self.slots[0].get_offset();
        self.slots.iter_mut().for_each(|slot| slot.0 -= removed_bytes as u64);
        self.bytes = self.bytes[removed_bytes..].to_vec();
        self.first_sequence = first_sequence;
    }

    fn decode_record(&self, index: usize) -> RecordRef<'_> {
        codec::decode_next(&mut &self.bytes[self.slots[index].get_offset()..])
            .expect("a slot refers to a record that was encoded or decoded before")
    }
}

/// Orders keys so that a new UUIDv7 is usually above all earlier keys. It is 0 without a key.
fn get_key_rank(record: &Record<impl AsRef<[u8]>>) -> u64 {
    let get_rank = |key: &IdempotencyKey| 1 + key.get_time_ms().unwrap_or(0);
    record.idempotency_key.as_ref().map_or(0, get_rank)
}

/// Uses SipHash, because users choose the keys.
pub(super) fn hash_key(record: &Record<impl AsRef<[u8]>>) -> u64 {
    let Some(key) = &record.idempotency_key else { return 0 };
    BuildHasherDefault::<DefaultHasher>::default().hash_one((record.sender, key)) & !OFFSET_MASK
}

impl Serialize for Block {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (self.first_sequence, self.highest_key_rank, serde_bytes::Bytes::new(&self.bytes))
            .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Block {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (first_sequence, highest_key_rank, bytes) = <(_, _, &[u8])>::deserialize(deserializer)?;
        let (mut slots, mut remainder) = (SmallVec::new(), bytes);
        while !remainder.is_empty() {
            let offset = u16::try_from(bytes.len() - remainder.len()).map_err(de::Error::custom)?;
            let record: RecordRef =
                codec::decode_next(&mut remainder).map_err(de::Error::custom)?;
            #[cfg(feature = "defects")]
            if crate::defects::is_enabled(crate::defects::Defect::DropIdempotencyKeys) {
                slots.push(Slot(offset.into()));
                continue;
            }
            slots.push(Slot(hash_key(&record) | u64::from(offset)));
        }
        Ok(Self { first_sequence, highest_key_rank, slots, bytes: bytes.to_vec() })
    }
}
