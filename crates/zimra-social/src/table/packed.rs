//! [`PackedTable`]: an ordered map whose entries keep their checkpoint's encoding.
//!
//! Adjacent entries share one allocation, a chunk. That suits short values
//! that are read and replaced whole, for which a key, a pointer and an allocation each would take as
//! much memory as the content.

use std::marker::PhantomData;
use std::ops::Range;
use std::sync::Arc;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use zimra_protocol::codec::{self, DecodeError};

use super::{COUNT_BYTES, Table, round_to_size_class};
use crate::checkpoint::{Encoder, Section};
use crate::prefetch_value;

/// Ascending keys start a new chunk at either bound. Any other write splits one at twice as much.
const FULL_CHUNK_BYTES: u32 = 640;
const FULL_CHUNK_LENGTH: u32 = 12;

/// A type of value that a [`PackedTable`] can hold.
pub(crate) trait PackedValue: Serialize + DeserializeOwned {
    /// Has the same encoding, and borrows from it.
    type View<'a>: Serialize + Deserialize<'a>;
}

#[derive(Clone)]
struct Chunk {
    /// Starts with encoded pairs of a key and its value, in key order. It fills a size class.
    buffer: Arc<[u8]>,
    size_bytes: u32,
    entry_count: u32,
}

impl Chunk {
    fn from_parts(parts: &[&[u8]], entry_count: u32) -> Self {
        let size_bytes: usize = parts.iter().map(|part| part.len()).sum();
        let capacity = round_to_size_class(size_bytes + COUNT_BYTES) - COUNT_BYTES;
        let mut buffer = Arc::<[u8]>::from_iter(std::iter::repeat_n(0, capacity));
        let mut output = Arc::get_mut(&mut buffer).expect("buffer is not shared");
        for part in parts {
            output.split_off_mut(..part.len()).expect("buffer has room").copy_from_slice(part);
        }
        Self { buffer, size_bytes: size_bytes as u32, entry_count }
    }

    fn get_bytes(&self) -> &[u8] {
        &self.buffer[..self.size_bytes as usize]
    }

    /// Replaces `range`, which is one entry or empty, with `entry`, which may be empty too.
    fn replace_entry(&mut self, range: Range<usize>, entry: &[u8]) {
        let (previous_bytes, end) = (self.size_bytes as usize, range.start + entry.len());
        let size_bytes = previous_bytes - range.len() + entry.len();
        self.entry_count =
            self.entry_count + u32::from(!entry.is_empty()) - u32::from(!range.is_empty());
        match Arc::get_mut(&mut self.buffer) {
            Some(buffer) if (buffer.len() * 3 / 4..=buffer.len()).contains(&size_bytes) => {
                buffer.copy_within(range.end..previous_bytes, end);
                buffer[range.start..end].copy_from_slice(entry);
                self.size_bytes = size_bytes as u32;
            }
            _ => {
                let parts = [&self.buffer[..range.start], entry, &self.get_bytes()[range.end..]];
                *self = Self::from_parts(&parts, self.entry_count);
            }
        }
    }

    fn exceeds_size(&self, factor: u32) -> bool {
        self.size_bytes >= factor * FULL_CHUNK_BYTES
            || self.entry_count >= factor * FULL_CHUNK_LENGTH
    }
}

/// Like a [`Table`], with the same checkpoint format.
pub(crate) struct PackedTable<K, V> {
    /// A chunk is not empty. Its key is at most its first one, and above those of earlier chunks.
    chunks: Table<K, Chunk>,
    len: usize,
    /// No key is greater.
    max_key: Option<K>,
    value_type: PhantomData<V>,
}

impl<K, V> Default for PackedTable<K, V> {
    fn default() -> Self {
        Self { chunks: Table::default(), len: 0, max_key: None, value_type: PhantomData }
    }
}

impl<K: Ord + Copy + Serialize + DeserializeOwned, V: PackedValue> PackedTable<K, V> {
    pub(crate) fn len(&self) -> usize {
        self.len
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub(crate) fn get(&self, key: &K) -> Option<V::View<'_>> {
        Self::find_entry(self.chunks.get_floor(key)?.1, key).1
    }

    /// Starts loading the entries of `keys`.
    pub(crate) fn prefetch_entries(&self, keys: impl Iterator<Item = K>) {
        for chunk in Table::prefetch_floors(keys.map(|key| (&self.chunks, key))) {
            prefetch_value(chunk.get_bytes());
        }
    }

    /// Iterates over all entries in key order.
    pub(crate) fn iter(&self) -> impl Iterator<Item = (K, V::View<'_>)> {
        self.chunks.iter().flat_map(|(_, chunk)| Self::list_entries(chunk))
    }

    /// Iterates over the entries above `key`.
    pub(crate) fn iter_after(&self, key: K) -> impl Iterator<Item = (K, V::View<'_>)> {
        let start = self.chunks.get_floor(&key).map_or(key, |(start, _)| *start);
        let entries = self.chunks.range(start..).flat_map(|(_, chunk)| Self::list_entries(chunk));
        entries.skip_while(move |(other, _)| *other <= key)
    }

    /// Lists every `step`th entry from the one with index `start` on. It reads only their chunks.
    pub(crate) fn sample_entries(
        &self,
        start: usize,
        step: usize,
    ) -> impl Iterator<Item = (K, V::View<'_>)> {
        let mut next_index = start;
        self.chunks.iter().flat_map(move |(_, chunk)| {
            let (first_index, indexes) =
                (next_index, (next_index..chunk.entry_count as usize).step_by(step));
            next_index = next_index + indexes.len() * step - chunk.entry_count as usize;
            Self::list_entries(chunk).skip(first_index).step_by(step).take(indexes.len())
        })
    }

    /// Sets the value of `key`, unless `should_replace` refuses the one that it has.
    pub(crate) fn insert_if(
        &mut self,
        key: K,
        value: &V::View<'_>,
        should_replace: impl FnOnce(V::View<'_>) -> bool,
    ) {
        let entry = codec::encode(&(key, value));
        self.insert_entry(key, &entry, should_replace);
    }

    pub(crate) fn remove(&mut self, key: &K) {
        let Some((start, chunk)) = self.chunks.get_floor_mut(key) else { return };
        let (range, Some(_)) = Self::find_entry(chunk, key) else { return };
        if chunk.entry_count == 1 {
            self.chunks.remove(&start);
        } else {
            chunk.replace_entry(range, &[]);
        }
        self.len -= 1;
    }

    fn insert_entry(
        &mut self,
        key: K,
        entry: &[u8],
        should_replace: impl FnOnce(V::View<'_>) -> bool,
    ) {
        let is_last = self.max_key < Some(key);
        self.max_key = self.max_key.max(Some(key));
        let floor = match self.chunks.get_floor_mut(&key) {
            Some(floor) => Some(floor),
            None => {
                // `key` becomes that of the first chunk.
                let start = self.chunks.iter().next().map(|(start, _)| *start);
                let first = start.and_then(|start| self.chunks.remove(&start));
                first.map(|first| (key, self.chunks.get_or_insert_with(key, || first)))
            }
        };
        let Some((_, chunk)) = floor.filter(|(_, chunk)| !(is_last && chunk.exceeds_size(1)))
        else {
            self.chunks.insert(key, Chunk::from_parts(&[entry], 1));
            self.len += 1;
            return;
        };
        let end = chunk.size_bytes as usize;
        let (range, stored) =
            if is_last { (end..end, None) } else { Self::find_entry(chunk, &key) };
        self.len += usize::from(stored.is_none());
        if !stored.is_none_or(should_replace) {
            return;
        }
        chunk.replace_entry(range, entry);
        let lower_count = chunk.entry_count / 2;
        if lower_count > 0 && chunk.exceeds_size(2) {
            let middle = Self::list_entries(chunk).nth(lower_count as usize).map(|(key, _)| key);
            let middle = middle.expect("lower_count is below entry_count");
            let (lower, upper) =
                chunk.get_bytes().split_at(Self::find_entry(chunk, &middle).0.start);
            let upper = Chunk::from_parts(&[upper], chunk.entry_count - lower_count);
            *chunk = Chunk::from_parts(&[lower], lower_count);
            self.chunks.insert(middle, upper);
        }
    }

    /// Returns the bytes and the value of the entry of `key`, or the offset at which to insert it.
    fn find_entry<'a>(chunk: &'a Chunk, key: &K) -> (Range<usize>, Option<V::View<'a>>) {
        let (mut input, mut offset) = (prefetch_value(chunk.get_bytes()), 0);
        while let Some((other, value)) = Self::take_entry(&mut input).filter(|it| it.0 <= *key) {
            let end = chunk.size_bytes as usize - input.len();
            if other == *key {
                return (offset..end, Some(value));
            }
            offset = end;
        }
        (offset..offset, None)
    }

    fn list_entries(chunk: &Chunk) -> impl Iterator<Item = (K, V::View<'_>)> {
        let mut input = chunk.get_bytes();
        std::iter::from_fn(move || Self::take_entry(&mut input))
    }

    #[inline]
    fn take_entry<'a>(input: &mut &'a [u8]) -> Option<(K, V::View<'a>)> {
        (!input.is_empty()).then(|| codec::decode_next(input).expect("a chunk has whole entries"))
    }
}

/// An entry is the tuple of a key and its value.
impl<K, V> Section for PackedTable<K, V>
where
    K: Ord + Copy + Serialize + DeserializeOwned + Send + Sync + 'static,
    V: PackedValue + 'static,
{
    fn create_encoder(&self) -> Encoder {
        let (mut chunks, mut offset) = (self.chunks.copy_values().peekable(), 0);
        Box::new(move |buffer| {
            let Some(bytes) = chunks.peek().map(Chunk::get_bytes) else { return false };
            let mut input = &bytes[offset..];
            Self::take_entry(&mut input);
            let end = bytes.len() - input.len();
            buffer.extend_from_slice(&bytes[offset..end]);
            offset = if input.is_empty() { 0 } else { end };
            chunks.next_if(|_| offset == 0);
            true
        })
    }

    fn load_entry(&mut self, input: &mut &[u8]) -> Result<(), DecodeError> {
        let start = *input;
        let (key, _): (K, V::View<'_>) = codec::decode_next(input)?;
        self.insert_entry(key, &start[..start.len() - input.len()], |_| true);
        Ok(())
    }

    /// Allocates one chunk for a run of ascending keys, instead of growing it with each.
    fn load_entries(&mut self, number: u8, input: &mut &[u8]) -> Result<(), DecodeError> {
        let mut entries = SmallVec::<[&[u8]; FULL_CHUNK_LENGTH as usize]>::new();
        let (mut first_key, mut size_bytes, mut next_input) = (None, 0, Some(*input));
        while let Some(start) = next_input
            && entries.len() < FULL_CHUNK_LENGTH as usize
            && size_bytes < FULL_CHUNK_BYTES as usize
        {
            let mut remainder = start;
            let (key, _): (K, V::View<'_>) = codec::decode_next(&mut remainder)?;
            if self.max_key >= Some(key) {
                break;
            }
            let entry = &start[..start.len() - remainder.len()];
            (first_key, self.max_key) = (first_key.or(Some(key)), Some(key));
            (*input, next_input) = (remainder, remainder.strip_prefix(&[number]));
            size_bytes += entry.len();
            entries.push(entry);
        }
        let Some(key) = first_key else { return self.load_entry(input) };
        self.chunks.insert(key, Chunk::from_parts(&entries, entries.len() as u32));
        self.len += entries.len();
        Ok(())
    }

    #[cfg(test)]
    fn add_entry_type(&self, golden: &mut zimra_golden::Golden, name: &str) {
        golden.add_type::<(K, V)>(name);
    }
}
