//! [`FlatTable`]: a small ordered map that every command of a kind accesses.

use std::collections::VecDeque;

use serde::Serialize;
use serde::de::DeserializeOwned;
use zimra_protocol::codec::{self, DecodeError};

use crate::checkpoint::{Encoder, Section};

/// A sorted ring of entries, with the checkpoint format of a [`super::Table`]. Reaching its last
/// entry takes one cache miss instead of four, but a checkpoint copies all entries at once.
pub(crate) struct FlatTable<K, V> {
    entries: VecDeque<(K, V)>,
}

impl<K, V> Default for FlatTable<K, V> {
    fn default() -> Self {
        Self { entries: VecDeque::new() }
    }
}

impl<K: Ord, V> FlatTable<K, V> {
    pub(crate) fn len(&self) -> usize {
        self.entries.len()
    }

    pub(crate) fn get(&self, key: &K) -> Option<&V> {
        Some(&self.entries[self.find_key(key).ok()?].1)
    }

    pub(crate) fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.find_key(key).ok().map(|index| &mut self.entries[index].1)
    }

    /// Returns the value of `key` for writing, after inserting the default if there is none.
    pub(crate) fn get_or_default(&mut self, key: K) -> &mut V
    where
        V: Default,
    {
        match self.find_key(&key) {
            Ok(index) => &mut self.entries[index].1,
            Err(index) => &mut self.entries.insert_mut(index, (key, V::default())).1,
        }
    }

    /// Appends an entry. `key` must be greater than all other keys.
    pub(crate) fn push(&mut self, key: K, value: V) {
        debug_assert_eq!(self.find_key(&key), Err(self.entries.len()));
        self.entries.push_back((key, value));
    }

    /// Removes the entries below `key`.
    pub(crate) fn remove_before(&mut self, key: &K) {
        let (Ok(index) | Err(index)) = self.find_key(key);
        self.entries.shrink_to(2 * self.entries.len());
        self.entries.drain(..index);
    }

    /// Keeps the entries whose keys `is_kept` accepts. It sees them in order.
    pub(crate) fn retain(&mut self, mut is_kept: impl FnMut(&K) -> bool) {
        self.entries.retain(|(key, _)| is_kept(key));
    }

    /// Iterates over all entries in key order.
    pub(crate) fn iter(&self) -> impl DoubleEndedIterator<Item = &(K, V)> {
        self.entries.iter()
    }

    /// Iterates over the entries from `key` on.
    pub(crate) fn iter_from(&self, key: K) -> impl Iterator<Item = &(K, V)> {
        let (Ok(index) | Err(index)) = self.find_key(&key);
        self.entries.range(index..)
    }

    fn find_key(&self, key: &K) -> Result<usize, usize> {
        self.entries.binary_search_by(|(other, _)| other.cmp(key))
    }
}

/// An entry is the tuple of a key and its value.
impl<K, V> Section for FlatTable<K, V>
where
    K: Ord + Clone + Serialize + DeserializeOwned + Send + 'static,
    V: Clone + Serialize + DeserializeOwned + Send + 'static,
{
    fn create_encoder(&self) -> Encoder {
        let mut entries = self.entries.clone().into_iter();
        Box::new(move |buffer| entries.next().map(|it| codec::encode_into(&it, buffer)).is_some())
    }

    fn load_entry(&mut self, input: &mut &[u8]) -> Result<(), DecodeError> {
        let (key, value) = codec::decode_next(input)?;
        if self.entries.back().is_some_and(|(last_key, _)| *last_key >= key) {
            return Err(DecodeError("the keys of a table are not ascending".to_owned()));
        }
        self.push(key, value);
        Ok(())
    }

    #[cfg(test)]
    fn add_entry_type(&self, golden: &mut zimra_golden::Golden, name: &str) {
        golden.add_type::<(K, V)>(name);
    }
}
