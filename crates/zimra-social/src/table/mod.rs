//! Copy-on-write containers.
//!
//! A checkpoint copies a table's page pointers and releases each page once it is encoded. A write
//! copies something only while a checkpoint still refers to its page.

mod dense;
mod flat;
mod lazy;
mod ordered;
mod packed;
#[cfg(test)]
mod tests;

use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use dense::DenseTable;
pub(crate) use flat::FlatTable;
pub(crate) use lazy::Lazy;
pub use ordered::Table;
pub(crate) use packed::{PackedTable, PackedValue};

use crate::checkpoint::Encoder;
use crate::prefetch::{PREFETCH_BATCH_LENGTH, prefetch_range, prefetch_value};

/// The greatest number of entries in a page.
const PAGE_CAPACITY: usize = 64;
/// A table with this many pages allocates its next one at once. Most tables are shorter, and the
/// unused part of that page would be a large share of them.
const LONG_TABLE_PAGE_COUNT: usize = 16;
/// The reference counts that precede the value of an `Arc`.
const COUNT_BYTES: usize = 2 * size_of::<usize>();
/// The allocator's smallest size classes are this far apart.
const MIN_CLASS_STEP_BYTES: usize = 16;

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
        prefetch_counts(&self.0);
        prefetch_value(&*self.0)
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

/// Gives `values` a capacity of at least `length`. Unlike doubling, it stops at the next size class.
#[inline]
pub(crate) fn reserve_size_class<T>(values: &mut Vec<T>, length: usize) {
    if length > values.capacity() {
        let capacity = round_to_size_class(length * size_of::<T>()) / size_of::<T>();
        values.reserve_exact(capacity - values.len());
    }
}

/// Returns what the allocator takes for `size_bytes`. It has four sizes for each power of two.
fn round_to_size_class(size_bytes: usize) -> usize {
    let size_bytes = size_bytes.max(MIN_CLASS_STEP_BYTES * 4);
    size_bytes.next_multiple_of(1 << (size_bytes.ilog2() - 2))
}

/// Returns the empty vector of the page that follows `page_count` full ones.
fn allocate_page<T>(page_count: usize) -> Vec<T> {
    Vec::with_capacity(if page_count < LONG_TABLE_PAGE_COUNT { 0 } else { PAGE_CAPACITY })
}

/// Starts loading the reference counts of `pointer`, which precede its value.
#[inline]
fn prefetch_counts<T>(pointer: &Arc<T>) {
    prefetch_range(Arc::as_ptr(pointer).wrapping_byte_sub(COUNT_BYTES).cast(), COUNT_BYTES);
}

/// Clones `pages`. The cache misses of atomic increments overlap only if they are prefetched.
fn clone_pages<Page: Clone, T>(pages: &[Page], get_pointer: fn(&Page) -> &Arc<T>) -> Vec<Page> {
    let mut clones = Vec::with_capacity(pages.len());
    for batch in pages.chunks(PREFETCH_BATCH_LENGTH) {
        batch.iter().for_each(|page| prefetch_counts(get_pointer(page)));
        clones.extend_from_slice(batch);
    }
    clones
}

/// Returns an encoder of `pages`. `encode_entry` returns `None` for an index past a page's end.
fn encode_pages<Page: Send + 'static>(
    pages: Vec<Page>,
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
