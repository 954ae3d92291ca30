//! [`DenseTable`]: a copy-on-write vector.

use std::sync::Arc;

use serde::Serialize;
use serde::de::DeserializeOwned;
use zimra_protocol::codec::{self, DecodeError};

use super::{PAGE_CAPACITY, encode_pages};
use crate::checkpoint::{Encoder, Section};

/// A copy-on-write vector, usually indexed by account index. Its checkpoint holds no keys.
#[derive(Clone, Debug)]
pub struct DenseTable<V> {
    /// Every page but the last is full, and none is empty.
    pages: Vec<Arc<Vec<V>>>,
    len: u32,
}

impl<V> Default for DenseTable<V> {
    fn default() -> Self {
        Self { pages: Vec::new(), len: 0 }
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

    /// Returns the value at `index`.
    pub fn get(&self, index: u32) -> Option<&V> {
        self.pages.get(index as usize / PAGE_CAPACITY)?.get(index as usize % PAGE_CAPACITY)
    }

    /// Returns the value at `index` for writing.
    pub fn get_mut(&mut self, index: u32) -> Option<&mut V> {
        let page = self.pages.get_mut(index as usize / PAGE_CAPACITY)?;
        Arc::make_mut(page).get_mut(index as usize % PAGE_CAPACITY)
    }

    /// Returns the value at `index` after filling the table with default values up to it. The
    /// caller bounds `index`, for example by the number of accounts.
    pub fn get_or_default(&mut self, index: u32) -> &mut V
    where
        V: Default,
    {
        while self.len <= index {
            self.push(V::default());
        }
        self.get_mut(index).expect("the table extends past index")
    }

    /// Appends `value` and returns its index.
    pub fn push(&mut self, value: V) -> u32 {
        match self.pages.last_mut() {
            Some(page) if page.len() < PAGE_CAPACITY => Arc::make_mut(page).push(value),
            _ => self.pages.push(Arc::new(vec![value])),
        }
        self.len += 1;
        self.len - 1
    }

    /// Iterates over the indexes and values in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = (u32, &V)> {
        (0..).zip(self.pages.iter().flat_map(|page| page.iter()))
    }
}

/// An entry is one value.
impl<V> Section for DenseTable<V>
where
    V: Clone + Serialize + DeserializeOwned + Send + Sync + 'static,
{
    fn create_encoder(&self) -> Encoder {
        encode_pages(self.pages.clone(), |page, index, buffer| {
            page.get(index).map(|value| codec::encode_into(value, buffer))
        })
    }

    fn load_entry(&mut self, input: &mut &[u8]) -> Result<(), DecodeError> {
        self.push(codec::decode_next(input)?);
        Ok(())
    }
}
