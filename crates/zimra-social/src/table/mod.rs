//! Copy-on-write containers.
//!
//! A checkpoint copies a table's page pointers and releases each page once it is encoded. A write
//! copies a page only while a checkpoint still refers to it.

mod dense;
mod ordered;
#[cfg(test)]
mod tests;

use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use dense::DenseTable;
pub use ordered::Table;

use crate::checkpoint::Encoder;
use crate::prefetch::prefetch_range;

/// The greatest number of entries in a page.
const PAGE_CAPACITY: usize = 64;

/// A table value that is copied when it is itself written, not when its page is.
///
/// Use it for values that own allocations. Mutable access is transparent.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Shared<T>(Arc<T>);

impl<T> Shared<T> {
    /// Moves `value` to the heap.
    pub fn new(value: T) -> Self {
        Self(Arc::new(value))
    }

    /// Starts loading the value, and the reference counts before it, which mutable access checks.
    #[inline]
    pub(crate) fn prefetch_target(&self) -> &T {
        const COUNT_BYTES: usize = 2 * size_of::<usize>();
        let start = Arc::as_ptr(&self.0).wrapping_byte_sub(COUNT_BYTES);
        prefetch_range(start.cast(), COUNT_BYTES + size_of::<T>());
        self
    }
}

impl<T> Deref for Shared<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

impl<T: Clone> DerefMut for Shared<T> {
    fn deref_mut(&mut self) -> &mut T {
        Arc::make_mut(&mut self.0)
    }
}

/// Returns an encoder of `pages`. `encode_entry` returns `None` for an index past a page's end.
fn encode_pages<Page: Send + Sync + 'static>(
    pages: Vec<Arc<Page>>,
    encode_entry: impl Fn(&Page, usize, &mut Vec<u8>) -> Option<()> + Send + 'static,
) -> Encoder {
    let mut pages = pages.into_iter().peekable();
    let mut index = 0;
    Box::new(move |buffer| {
        while let Some(page) = pages.peek() {
            if encode_entry(page, index, buffer).is_some() {
                index += 1;
                return true;
            }
            pages.next();
            index = 0;
        }
        false
    })
}
