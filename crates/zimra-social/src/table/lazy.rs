//! [`Lazy`]: a value of a [`super::DenseTable`] that keeps its checkpoint's encoding until it is used.
//!
//! A replica lives for a few minutes, in which about half of its inboxes are not accessed. An encoding takes a
//! fraction of the memory, and the next checkpoint copies it.

use std::ops::{Deref, DerefMut};
use std::sync::OnceLock;

use serde::Serialize;
use serde::de::DeserializeOwned;
use zimra_protocol::codec::{self, DecodeError};

use super::dense::StoredValue;
use crate::prefetch_value;

/// Access is transparent.
#[derive(Clone)]
pub(crate) struct Lazy<T> {
    /// It is empty once the value was written.
    encoding: Box<[u8]>,
    value: OnceLock<Box<T>>,
}

impl<T> Lazy<T> {
    /// Starts loading what an access reads, and returns the value if it is decoded.
    #[inline]
    pub(crate) fn prefetch_target(&self) -> Option<&T> {
        let value = self.value.get().map(|value| prefetch_value(&**value));
        if value.is_none() {
            prefetch_value(&*self.encoding);
        }
        value
    }
}

impl<T> From<T> for Lazy<T> {
    fn from(value: T) -> Self {
        Self { encoding: Box::default(), value: Box::new(value).into() }
    }
}

impl<T: Default> Default for Lazy<T> {
    fn default() -> Self {
        T::default().into()
    }
}

impl<T: DeserializeOwned> Deref for Lazy<T> {
    type Target = T;

    #[inline]
    fn deref(&self) -> &T {
        self.value.get_or_init(|| {
            let _scope = zimra_protocol::MemoryPart::CellState.enter_scope();
            codec::decode(&self.encoding).expect("the encoding was decoded when it was loaded")
        })
    }
}

impl<T: DeserializeOwned> DerefMut for Lazy<T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut T {
        if !self.encoding.is_empty() {
            _ = Self::deref(self);
            self.encoding = Box::default();
        }
        self.value.get_mut().expect("a value without an encoding is decoded")
    }
}

impl<T: Serialize + DeserializeOwned> StoredValue for Lazy<T> {
    #[cfg(test)]
    type Content = T;

    fn encode_value(&self, buffer: &mut Vec<u8>) {
        match &*self.encoding {
            [] => codec::encode_into(&**self, buffer),
            encoding => buffer.extend_from_slice(encoding),
        }
    }

    fn decode_value(input: &mut &[u8]) -> Result<Self, DecodeError> {
        let start = *input;
        codec::decode_next::<T>(input)?;
        Ok(Self { encoding: start[..start.len() - input.len()].into(), value: OnceLock::new() })
    }
}
