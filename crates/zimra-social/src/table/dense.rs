//! [`DenseTable`]: a copy-on-write vector.
//!
//! A write to a page that a checkpoint still holds copies only the written value, into the page's
//! overlay. Writes touch random accounts, so copying pages would copy a large cell's whole table in
//! the first moments of each checkpoint.

use std::ops::Range;
use std::sync::Arc;

use serde::Serialize;
use serde::de::DeserializeOwned;
use zimra_protocol::codec::{self, DecodeError};

use super::{allocate_page, clone_pages, encode_pages, prefetch_counts, reserve_size_class};
use crate::checkpoint::{Encoder, Section};
use crate::prefetch_value;

/// One less than a power of two, so that a page and its reference counts fill a size class.
const PAGE_CAPACITY: usize = super::PAGE_CAPACITY - 1;

/// A copy-on-write vector, usually indexed by account index. Its checkpoint holds no keys.
#[derive(Clone, Debug)]
pub struct DenseTable<V> {
    pages: Vec<Page<V>>,
    /// The values after the last page, which are fewer than `PAGE_CAPACITY`.
    remainder: Arc<Vec<V>>,
    len: u32,
    /// The ascending ranges of indexes that have no value and take no space.
    gaps: Box<[Range<u32>]>,
}

#[derive(Clone, Debug)]
struct Page<V> {
    values: Arc<[V; PAGE_CAPACITY]>,
    /// Bit `i` is set if `overlay` replaces `values[i]`.
    overlay_mask: u64,
    /// One value for each bit of `overlay_mask`, in ascending order.
    overlay: Option<Arc<Vec<V>>>,
}

impl<V: Clone> Page<V> {
    /// Returns a page of exactly `PAGE_CAPACITY` values.
    fn new(values: Vec<V>) -> Self {
        let values = Arc::<[V]>::from(values).try_into().ok().expect("values fills a page");
        Self { values, overlay_mask: 0, overlay: None }
    }

    #[inline]
    fn get(&self, offset: usize) -> &V {
        match (&self.overlay, self.find_in_overlay(offset)) {
            (Some(overlay), Ok(index)) => &overlay[index],
            _ => &self.values[offset],
        }
    }

    #[inline]
    fn get_mut(&mut self, offset: usize) -> &mut V {
        if Arc::strong_count(&self.values) > 1 {
            return self.copy_to_overlay(offset);
        }
        let values = Arc::make_mut(&mut self.values);
        if let Some(overlay) = self.overlay.take() {
            for value in Arc::unwrap_or_clone(overlay) {
                values[self.overlay_mask.trailing_zeros() as usize] = value;
                self.overlay_mask &= self.overlay_mask - 1;
            }
        }
        &mut values[offset]
    }

    fn copy_to_overlay(&mut self, offset: usize) -> &mut V {
        let position = self.find_in_overlay(offset);
        let overlay = Arc::make_mut(self.overlay.get_or_insert_default());
        self.overlay_mask |= 1 << offset;
        match position {
            Ok(index) => &mut overlay[index],
            Err(index) => overlay.insert_mut(index, self.values[offset].clone()),
        }
    }

    /// Returns the index of `offset` in the overlay, or the index at which to insert it.
    #[inline]
    fn find_in_overlay(&self, offset: usize) -> Result<usize, usize> {
        let index = (self.overlay_mask & ((1 << offset) - 1)).count_ones() as usize;
        if self.overlay_mask >> offset & 1 == 1 { Ok(index) } else { Err(index) }
    }
}

impl<V> Default for DenseTable<V> {
    fn default() -> Self {
        Self { pages: Vec::new(), remainder: Arc::default(), len: 0, gaps: Box::default() }
    }
}

impl<V: Clone> DenseTable<V> {
    /// Returns the number of values.
    pub fn len(&self) -> u32 {
        self.len
    }

    /// Returns whether there are no values.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Returns the index that the next [`Self::push`] assigns.
    pub(crate) fn get_next_index(&self) -> u32 {
        self.get_index(self.len)
    }

    /// Returns the index of the value that follows `position` others.
    fn get_index(&self, position: u32) -> u32 {
        let skip_gap = |index: u32, gap: &Range<u32>| {
            index.saturating_add(if gap.start <= index { gap.len() as u32 } else { 0 })
        };
        self.gaps.iter().fold(position, skip_gap)
    }

    /// Replaces the gaps. No new gap may precede a value.
    pub(crate) fn set_gaps(&mut self, gaps: &[Range<u32>]) {
        self.gaps = gaps.into();
    }

    /// Returns the value at `index`.
    #[inline]
    pub fn get(&self, index: u32) -> Option<&V> {
        let (page_index, offset) = self.locate_value(index)?;
        Some(
            self.pages.get(page_index).map_or_else(|| &self.remainder[offset], |it| it.get(offset)),
        )
    }

    /// Returns the value at `index` for writing.
    #[inline]
    pub fn get_mut(&mut self, index: u32) -> Option<&mut V> {
        let (page_index, offset) = self.locate_value(index)?;
        Some(match self.pages.get_mut(page_index) {
            Some(page) => page.get_mut(offset),
            None => &mut Arc::make_mut(&mut self.remainder)[offset],
        })
    }

    /// Starts loading what [`Self::get_mut`] accesses, and returns the value at `index`.
    #[inline]
    pub(crate) fn prefetch_write(&self, index: u32) -> Option<&V> {
        if let Some(page) = self.pages.get(index as usize / PAGE_CAPACITY) {
            prefetch_counts(&page.values);
        }
        self.get(index).map(prefetch_value)
    }

    /// Returns the value at `index` after filling the table with default values up to it. The
    /// caller checks that `index` is that of an account, so it is bounded and in no gap.
    pub(crate) fn get_or_default(&mut self, index: u32) -> &mut V
    where
        V: Default,
    {
        while self.get_next_index() <= index {
            self.push(V::default());
        }
        self.get_mut(index).expect("the table extends past index")
    }

    /// Appends `value` and returns its index.
    pub fn push(&mut self, value: V) -> u32 {
        let index = self.get_next_index();
        let remainder = Arc::make_mut(&mut self.remainder);
        reserve_size_class(remainder, remainder.len() + 1);
        remainder.push(value);
        if remainder.len() == PAGE_CAPACITY {
            let values = std::mem::replace(remainder, allocate_page(self.pages.len() + 1));
            self.pages.push(Page::new(values));
        }
        self.len += 1;
        index
    }

    /// Iterates over the indexes and values in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = (u32, &V)> {
        self.iter_positions(0..self.len)
    }

    /// Like [`Self::iter`], for the values that follow as many others as one of `positions`.
    pub(crate) fn iter_positions(&self, positions: Range<u32>) -> impl Iterator<Item = (u32, &V)> {
        let indexes = positions.map(|position| self.get_index(position));
        indexes.filter_map(|index| Some((index, self.get(index)?)))
    }

    /// Returns the page index and the offset of `index`, if it has a value.
    #[inline]
    fn locate_value(&self, index: u32) -> Option<(usize, usize)> {
        let mut position = index as usize;
        for gap in self.gaps.iter().take_while(|gap| gap.start <= index) {
            position = position.checked_sub(gap.len()).filter(|_| gap.end <= index)?;
        }
        (position < self.len as usize)
            .then_some((position / PAGE_CAPACITY, position % PAGE_CAPACITY))
    }
}

/// How a value enters and leaves a checkpoint.
pub(crate) trait StoredValue: Sized {
    /// The type that has the value's encoding.
    #[cfg(test)]
    type Content: Serialize + DeserializeOwned;

    fn encode_value(&self, buffer: &mut Vec<u8>);

    /// Consumes one value from the start of `input`.
    fn decode_value(input: &mut &[u8]) -> Result<Self, DecodeError>;
}

impl<V: Serialize + DeserializeOwned> StoredValue for V {
    #[cfg(test)]
    type Content = V;

    fn encode_value(&self, buffer: &mut Vec<u8>) {
        codec::encode_into(self, buffer);
    }

    fn decode_value(input: &mut &[u8]) -> Result<Self, DecodeError> {
        codec::decode_next(input)
    }
}

/// An entry is one value.
impl<V: StoredValue + Clone + Send + Sync + 'static> Section for DenseTable<V> {
    fn create_encoder(&self) -> Encoder {
        let pages = clone_pages(&self.pages, |page| &page.values);
        let mut encode_paged = encode_pages(pages, |page, offset, buffer| {
            (offset < PAGE_CAPACITY).then(|| page.get(offset).encode_value(buffer))
        });
        let mut encode_remainder =
            encode_pages(vec![self.remainder.clone()], |values, offset, buffer| {
                values.get(offset).map(|value| value.encode_value(buffer))
            });
        Box::new(move |buffer| encode_paged(buffer) || encode_remainder(buffer))
    }

    fn load_entry(&mut self, input: &mut &[u8]) -> Result<(), DecodeError> {
        self.push(V::decode_value(input)?);
        Ok(())
    }

    #[cfg(test)]
    fn add_entry_type(&self, golden: &mut zimra_golden::Golden, name: &str) {
        golden.add_type::<V::Content>(name);
    }
}
