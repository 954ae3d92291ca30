//! [`Table`]: a copy-on-write ordered map, as a B+ tree of two levels.

use std::borrow::Borrow;
use std::hint::select_unpredictable;
use std::ops::{Bound, RangeBounds};
use std::sync::Arc;

use serde::Serialize;
use serde::de::DeserializeOwned;
use thin_vec::ThinVec;
use zimra_protocol::codec::{self, DecodeError};

use super::{
    PAGE_CAPACITY, allocate_page, clone_pages, encode_pages, prefetch_counts, reserve_size_class,
};
use crate::checkpoint::{Encoder, Section};
use crate::{PrefetchBatch, prefetch_value, prefetch_values};

/// A search within a page first selects a group of this many keys.
const SEARCH_GROUP_LENGTH: usize = PAGE_CAPACITY.isqrt();

/// A copy-on-write map in key order. An empty table allocates nothing, and takes three words: a cell has
/// about a hundred tables, and most are empty.
///
/// It uses no hash, so users may choose its keys and replicated state may depend on its order.
#[derive(Clone, Debug)]
pub struct Table<K, V> {
    /// `separators[i]` is greater than all keys of `pages[i]`, and at most those of `pages[i + 1]`.
    separators: ThinVec<K>,
    /// No page is empty.
    pages: ThinVec<Arc<Page<K, V>>>,
    len: usize,
}

/// Keys are apart from values, so that a search touches few cache lines.
#[derive(Clone, Debug)]
struct Page<K, V> {
    keys: Vec<K>,
    values: Vec<V>,
}

impl<K, V> Page<K, V> {
    /// Returns the index of `key`, or the index at which to insert it.
    fn find_key<Q: Ord + ?Sized>(&self, key: &Q) -> Result<usize, usize>
    where
        K: Borrow<Q>,
    {
        // The loads of a linear search are independent, so their cache misses overlap.
        let is_below = |other: &&K| (*other).borrow() < key;
        let start = self.list_group_ends().filter(is_below).count() * SEARCH_GROUP_LENGTH;
        let group = self.keys[start..].iter().take(SEARCH_GROUP_LENGTH - 1);
        let index = start + group.filter(is_below).count();
        match self.keys.get(index) {
            Some(other) if other.borrow() == key => Ok(index),
            _ => Err(index),
        }
    }

    fn list_group_ends(&self) -> impl Iterator<Item = &K> {
        self.keys.chunks_exact(SEARCH_GROUP_LENGTH).filter_map(<[K]>::last)
    }
}

/// The index of a page, and an index within that page.
type Position = (usize, usize);

impl<K, V> Default for Table<K, V> {
    fn default() -> Self {
        Self { separators: ThinVec::new(), pages: ThinVec::new(), len: 0 }
    }
}

impl<K: Ord + Clone, V: Clone> Table<K, V> {
    /// Returns the number of entries.
    pub fn len(&self) -> usize {
        self.len
    }

    /// Changes every value.
    pub(crate) fn update_values(&mut self, update_value: impl Fn(&mut V)) {
        for key in Vec::from_iter(self.iter().map(|(key, _)| key.clone())) {
            self.get_mut(&key).map(&update_value);
        }
    }

    /// Returns whether there are no entries.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Returns whether `key` has a value.
    pub fn contains_key<Q: Ord + ?Sized>(&self, key: &Q) -> bool
    where
        K: Borrow<Q>,
    {
        self.find_position(key).is_ok()
    }

    /// Returns the value of `key`.
    pub fn get<Q: Ord + ?Sized>(&self, key: &Q) -> Option<&V>
    where
        K: Borrow<Q>,
    {
        let (page_index, index) = self.find_position(key).ok()?;
        Some(&self.pages[page_index].values[index])
    }

    /// Starts loading the values of those `keys` that have one in their table, and returns them.
    pub(crate) fn prefetch_values<'a>(
        keys: impl Iterator<Item = (&'a Self, K)>,
    ) -> PrefetchBatch<&'a V>
    where
        K: 'a,
    {
        Self::prefetch_selected(keys, Result::ok)
    }

    /// Like [`Self::prefetch_values`], for the results of [`Self::get_floor`]. It may omit a few.
    pub(super) fn prefetch_floors<'a>(
        keys: impl Iterator<Item = (&'a Self, K)>,
    ) -> PrefetchBatch<&'a V>
    where
        K: 'a,
    {
        Self::prefetch_selected(keys, |result| result.map_or_else(|it| it.checked_sub(1), Some))
    }

    /// `select_index` gets the result of [`Page::find_key`].
    fn prefetch_selected<'a>(
        keys: impl Iterator<Item = (&'a Self, K)>,
        select_index: impl Fn(Result<usize, usize>) -> Option<usize>,
    ) -> PrefetchBatch<&'a V>
    where
        K: 'a,
    {
        // The binary searches of the separators advance in lockstep.
        let mut searches = PrefetchBatch::from_iter(
            keys.map(|(table, key)| (table, key, 0..table.separators.len())),
        );
        while searches.iter().any(|(.., range)| !range.is_empty()) {
            for (table, _, range) in &searches {
                table.separators.get(range.start.midpoint(range.end)).map(prefetch_value);
            }
            for (table, key, range) in searches.iter_mut().filter(|(.., range)| !range.is_empty()) {
                let middle = range.start.midpoint(range.end);
                let is_above = table.separators[middle] <= *key;
                *range = select_unpredictable(is_above, middle + 1..range.end, range.start..middle);
            }
        }
        for (table, _, range) in &searches {
            table.pages.get(range.start).map(prefetch_value);
        }
        let pages = PrefetchBatch::from_iter(searches.iter().filter_map(|(table, key, range)| {
            let page = table.pages.get(range.start)?;
            prefetch_counts(page);
            Some((prefetch_value(&**page), key))
        }));
        for (page, _) in &pages {
            prefetch_value(page.keys.as_slice());
        }
        prefetch_values(
            pages
                .into_iter()
                .filter_map(|(page, key)| page.values.get(select_index(page.find_key(key))?)),
        )
    }

    /// Returns the value of `key` for writing.
    pub fn get_mut<Q: Ord + ?Sized>(&mut self, key: &Q) -> Option<&mut V>
    where
        K: Borrow<Q>,
    {
        self.find_position(key).ok().map(|position| self.get_value_mut(position))
    }

    /// Returns the value of `key` for writing, after inserting `create_value()` if there is none.
    pub fn get_or_insert_with(&mut self, key: K, create_value: impl FnOnce() -> V) -> &mut V {
        let position = self
            .find_position(&key)
            .unwrap_or_else(|position| self.insert_entry(position, key, create_value()));
        self.get_value_mut(position)
    }

    /// Returns the value of `key` for writing, after inserting the default if there is none.
    pub(crate) fn get_or_default(&mut self, key: K) -> &mut V
    where
        V: Default,
    {
        self.get_or_insert_with(key, V::default)
    }

    /// Sets the value of `key`, and returns the previous value.
    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        match self.find_position(&key) {
            Ok(position) => Some(std::mem::replace(self.get_value_mut(position), value)),
            Err(position) => {
                self.insert_entry(position, key, value);
                None
            }
        }
    }

    /// Removes `key`, and returns its value.
    pub fn remove<Q: Ord + ?Sized>(&mut self, key: &Q) -> Option<V>
    where
        K: Borrow<Q>,
    {
        let (page_index, index) = self.find_position(key).ok()?;
        let page = Arc::make_mut(&mut self.pages[page_index]);
        page.keys.remove(index);
        let value = page.values.remove(index);
        self.len -= 1;
        if self.len == 0 {
            *self = Self::default();
        } else {
            self.merge_sparse_pages(page_index.saturating_sub(1));
        }
        Some(value)
    }

    /// Iterates over all entries in key order.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (&K, &V)> {
        self.pages.iter().flat_map(|page| page.keys.iter().zip(&page.values))
    }

    /// Iterates over the entries within `bounds` in key order. Inverted bounds select nothing.
    pub fn range<R: RangeBounds<K>>(
        &self,
        bounds: R,
    ) -> impl DoubleEndedIterator<Item = (&K, &V)> + use<'_, K, V, R> {
        self.list_slices(bounds).flat_map(|(keys, values)| keys.iter().zip(values))
    }

    /// Returns the number of entries within `bounds`, without visiting each.
    pub(crate) fn count_range(&self, bounds: impl RangeBounds<K>) -> usize {
        self.list_slices(bounds).map(|(keys, _)| keys.len()).sum()
    }

    /// Returns the entry with the greatest key that is at most `key`.
    pub(super) fn get_floor(&self, key: &K) -> Option<(&K, &V)> {
        let (page_index, index) = self.find_floor(key)?;
        let page = &self.pages[page_index];
        Some((&page.keys[index], &page.values[index]))
    }

    /// Like [`Self::get_floor`], for writing.
    pub(super) fn get_floor_mut(&mut self, key: &K) -> Option<(K, &mut V)> {
        let position @ (page_index, index) = self.find_floor(key)?;
        Some((self.pages[page_index].keys[index].clone(), self.get_value_mut(position)))
    }

    fn find_floor(&self, key: &K) -> Option<Position> {
        match self.find_position(key) {
            Ok(position) => Some(position),
            Err((0, 0)) => None,
            Err((page_index, 0)) => {
                Some((page_index - 1, self.pages[page_index - 1].keys.len() - 1))
            }
            Err((page_index, index)) => Some((page_index, index - 1)),
        }
    }

    /// Lists the current values, which later changes do not affect.
    pub(super) fn copy_values(&self) -> impl Iterator<Item = V> + use<K, V> {
        let pages = clone_pages(&self.pages, |page| page).into_iter();
        pages.flat_map(|page| (0..page.keys.len()).map(move |index| page.values[index].clone()))
    }

    /// Lists the part of each page that is within `bounds`.
    fn list_slices<R: RangeBounds<K>>(
        &self,
        bounds: R,
    ) -> impl DoubleEndedIterator<Item = (&[K], &[V])> + use<'_, K, V, R> {
        let find_boundary = |key, is_after_key| match self.find_position::<K>(key) {
            Ok((page_index, index)) => (page_index, index + usize::from(is_after_key)),
            Err(position) => position,
        };
        let (first_page, start) = match bounds.start_bound() {
            Bound::Included(key) => find_boundary(key, false),
            Bound::Excluded(key) => find_boundary(key, true),
            Bound::Unbounded => (0, 0),
        };
        let (last_page, end) = match bounds.end_bound() {
            Bound::Included(key) => find_boundary(key, true),
            Bound::Excluded(key) => find_boundary(key, false),
            Bound::Unbounded => (self.pages.len(), 0),
        };
        (first_page..self.pages.len().min(last_page + 1)).map(move |page_index| {
            let page = &self.pages[page_index];
            let end = if page_index == last_page { end } else { page.keys.len() };
            let start = if page_index == first_page { start.min(end) } else { 0 };
            (&page.keys[start..end], &page.values[start..end])
        })
    }

    fn find_page<Q: Ord + ?Sized>(&self, key: &Q) -> usize
    where
        K: Borrow<Q>,
    {
        self.separators.partition_point(|separator| separator.borrow() <= key)
    }

    /// Returns the position of `key`, or the position at which to insert it.
    fn find_position<Q: Ord + ?Sized>(&self, key: &Q) -> Result<Position, Position>
    where
        K: Borrow<Q>,
    {
        let page_index = self.find_page(key);
        let page = self.pages.get(page_index).ok_or((0, 0))?;
        let to_position = |index| (page_index, index);
        page.find_key(key).map(to_position).map_err(to_position)
    }

    fn get_value_mut(&mut self, (page_index, index): Position) -> &mut V {
        &mut Arc::make_mut(&mut self.pages[page_index]).values[index]
    }

    /// Inserts an absent key and returns its position, which a page split changes.
    fn insert_entry(
        &mut self,
        (mut page_index, mut index): Position,
        key: K,
        value: V,
    ) -> Position {
        self.len += 1;
        // Ascending keys, as in a checkpoint, start a new page and leave the previous one full.
        if self.pages.is_empty() || (page_index + 1, index) == (self.pages.len(), PAGE_CAPACITY) {
            if !self.pages.is_empty() {
                self.separators.push(key.clone());
            }
            (page_index, index) = (self.pages.len(), 0);
            let page = Page { keys: allocate_page(page_index), values: allocate_page(page_index) };
            self.pages.push(Arc::new(page));
        } else if self.pages[page_index].keys.len() == PAGE_CAPACITY {
            self.split_page(page_index);
            if index > PAGE_CAPACITY / 2 {
                (page_index, index) = (page_index + 1, index - PAGE_CAPACITY / 2);
            }
        }
        let page = Arc::make_mut(&mut self.pages[page_index]);
        let length = page.keys.len() + 1;
        reserve_size_class(&mut page.keys, length);
        reserve_size_class(&mut page.values, length);
        page.keys.insert(index, key);
        page.values.insert(index, value);
        (page_index, index)
    }

    fn split_page(&mut self, page_index: usize) {
        let lower = Arc::make_mut(&mut self.pages[page_index]);
        let keys = lower.keys.split_off(PAGE_CAPACITY / 2);
        let values = lower.values.split_off(PAGE_CAPACITY / 2);
        lower.keys.shrink_to_fit();
        lower.values.shrink_to_fit();
        self.separators.insert(page_index, keys[0].clone());
        self.pages.insert(page_index + 1, Arc::new(Page { keys, values }));
    }

    /// Merges page `lower_index` with the next if one is empty or both fit in half a page.
    fn merge_sparse_pages(&mut self, lower_index: usize) {
        let [lower, upper, ..] = &self.pages[lower_index..] else { return };
        let (lower_len, upper_len) = (lower.keys.len(), upper.keys.len());
        if lower_len.min(upper_len) > 0 && lower_len + upper_len > PAGE_CAPACITY / 2 {
            return;
        }
        self.separators.remove(lower_index);
        let upper = Arc::unwrap_or_clone(self.pages.remove(lower_index + 1));
        let lower = Arc::make_mut(&mut self.pages[lower_index]);
        lower.keys.extend(upper.keys);
        lower.values.extend(upper.values);
    }
}

/// An entry is the tuple of a key and its value.
impl<K, V> Section for Table<K, V>
where
    K: Ord + Clone + Serialize + DeserializeOwned + Send + Sync + 'static,
    V: Clone + Serialize + DeserializeOwned + Send + Sync + 'static,
{
    fn create_encoder(&self) -> Encoder {
        encode_pages(clone_pages(&self.pages, |page| page), |page, index, buffer| {
            let entry = page.keys.get(index).zip(page.values.get(index));
            entry.map(|entry| codec::encode_into(&entry, buffer))
        })
    }

    fn load_entry(&mut self, input: &mut &[u8]) -> Result<(), DecodeError> {
        let (key, value) = codec::decode_next(input)?;
        self.insert(key, value);
        Ok(())
    }

    #[cfg(test)]
    fn add_entry_type(&self, golden: &mut zimra_golden::Golden, name: &str) {
        golden.add_type::<(K, V)>(name);
    }
}
