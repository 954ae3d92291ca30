//! Prefetching into the processor's cache.
//!
//! Requests touch random accounts, so their cost is mostly chains of dependent cache misses. A batch
//! follows its chains one step at a time, so that the misses of each step overlap.

use smallvec::SmallVec;

/// The number of operations whose cache misses overlap.
pub const PREFETCH_BATCH_LENGTH: usize = 32;

/// The results of one step of a prefetch. An operation may have two chains.
pub type PrefetchBatch<T> = SmallVec<[T; 2 * PREFETCH_BATCH_LENGTH]>;

const CACHE_LINE_BYTES: usize = 64;
/// The hardware prefetcher continues a longer sequential read by itself.
const MAX_PREFETCH_BYTES: usize = 1536;

/// Starts loading the beginning of `value`, and returns `value`.
#[inline]
pub fn prefetch_value<T: ?Sized>(value: &T) -> &T {
    prefetch_range(std::ptr::from_ref(value).cast(), size_of_val(value));
    value
}

/// Starts loading all of `value`, whose fields are not read in sequence.
#[inline]
pub fn prefetch_whole_value<T>(value: &T) {
    prefetch_whole_range(std::ptr::from_ref(value).cast(), size_of::<T>());
}

/// Starts loading all of the `value` of an `Rc` or `Arc`, and the reference counts that precede it.
#[inline]
pub fn prefetch_shared_value<T>(value: *const T) {
    const COUNT_BYTES: usize = size_of::<[usize; 2]>();
    prefetch_whole_range(
        value.cast::<u8>().wrapping_sub(COUNT_BYTES),
        COUNT_BYTES + size_of::<T>(),
    );
}

#[inline]
fn prefetch_whole_range(start: *const u8, size_bytes: usize) {
    for offset in (0..size_bytes).step_by(MAX_PREFETCH_BYTES) {
        prefetch_range(start.wrapping_add(offset), size_bytes - offset);
    }
}

/// Starts loading each of `values`, and returns them.
#[inline]
pub fn prefetch_values<'a, T>(values: impl Iterator<Item = &'a T>) -> PrefetchBatch<&'a T> {
    values.map(prefetch_value).collect()
}

/// Passes each of `items` to `process`, and each batch of them to `prefetch` before that.
pub fn process_in_batches<Context, T>(
    context: &mut Context,
    items: &mut Vec<T>,
    prefetch: impl Fn(&Context, &[T]),
    mut process: impl FnMut(&mut Context, T),
) {
    let mut items = items.drain(..);
    while let length @ 1.. = items.len().min(PREFETCH_BATCH_LENGTH) {
        prefetch(context, &items.as_slice()[..length]);
        items.by_ref().take(length).for_each(|item| process(context, item));
    }
}

/// Starts loading `size_bytes` from `start` on. The address need not be valid.
#[inline]
pub fn prefetch_range(start: *const u8, size_bytes: usize) {
    let Some(last_offset) = size_bytes.min(MAX_PREFETCH_BYTES).checked_sub(1) else { return };
    for offset in (0..last_offset).step_by(CACHE_LINE_BYTES) {
        prefetch_line(start.wrapping_add(offset));
    }
    prefetch_line(start.wrapping_add(last_offset));
}

/// An ordinary load would do without `unsafe`, but it stalls the instructions that follow it.
#[cfg(target_arch = "x86_64")]
#[expect(unsafe_code, reason = "a prefetch accesses no memory, and every x86-64 processor has SSE")]
#[inline]
fn prefetch_line(address: *const u8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address.cast()) }
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch_line(_address: *const u8) {}
