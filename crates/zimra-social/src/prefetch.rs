//! Prefetching without `unsafe`: loads whose results nothing waits for.
//!
//! Requests touch random accounts, so their cost is mostly chains of dependent cache misses. A
//! prefetch follows the chains of a batch one step at a time, in loops that are short enough for the
//! processor to overlap their iterations.

use smallvec::SmallVec;

/// The number of operations whose cache misses overlap.
pub const PREFETCH_BATCH_LENGTH: usize = 32;

/// The results of one step of a prefetch.
pub type PrefetchBatch<T> = SmallVec<[T; PREFETCH_BATCH_LENGTH]>;

const CACHE_LINE_BYTES: usize = 64;
/// The hardware prefetcher continues a longer sequential read by itself.
const PREFETCHED_LINE_COUNT: usize = 5;

/// Starts loading the beginning of `bytes` into the processor's cache. It has no branch on the
/// length, so a misprediction does not discard the loads of the next call.
#[inline]
pub fn prefetch_bytes(bytes: &[u8]) {
    let Some(last_offset) = bytes.len().checked_sub(1) else { return };
    let offsets = (0..PREFETCHED_LINE_COUNT).map(|line| last_offset.min(line * CACHE_LINE_BYTES));
    std::hint::black_box(offsets.fold(0, |union, offset| union | bytes[offset]));
}
