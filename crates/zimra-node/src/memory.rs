//! Measures the resident memory of each [`MemoryPart`]. See journal/memory-by-part.md.
//!
//! Each block of the address space has one *sample address*. An allocation that contains it records its
//! part in the block's tag. So a resident sample address stands for one block of that part's memory,
//! without a bias in the sizes of allocations. All other allocations cost a few instructions.

use std::alloc::{GlobalAlloc, Layout};
use std::fs;
use std::ops::Range;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

use zimra_protocol::MemoryPart;

const BLOCK_BYTES: usize = 16 * 1024;
/// Blocks that are 256 GiB apart share a tag. Only the pages with a heap's tags become resident.
const TAG_COUNT: usize = 1 << 24;
/// The tag of a sample address that no allocation has ever contained.
const UNUSED_TAG: u8 = 0;
const FREED_TAG: u8 = 1;
const FIRST_PART_TAG: u8 = 2;

/// The largest allocation that a thread's cache serves.
const MAX_CACHED_BYTES: usize = 8192;

static TAGS: [AtomicU8; TAG_COUNT] = [const { AtomicU8::new(UNUSED_TAG) }; TAG_COUNT];

/// Wraps the global allocator of a satellite's process, which then reports its memory by part.
pub struct TaggingAllocator<A>(pub A);

// SAFETY: each method passes its arguments to the inner allocator, and returns its result, or
// reallocates as the trait's default does. Tagging neither allocates nor panics.
#[expect(unsafe_code, reason = "see the comment above")]
unsafe impl<A: GlobalAlloc> GlobalAlloc for TaggingAllocator<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        tag_allocation(unsafe { self.0.alloc(layout) }, layout.size())
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        tag_allocation(unsafe { self.0.alloc_zeroed(layout) }, layout.size())
    }

    #[inline]
    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // Afterwards, another thread may allocate and tag the same addresses.
        set_tags(pointer, layout.size(), || FREED_TAG);
        unsafe { self.0.dealloc(pointer, layout) }
    }

    #[inline]
    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, size_bytes: usize) -> *mut u8 {
        let (min_bytes, max_bytes) = (layout.size().min(size_bytes), layout.size().max(size_bytes));
        // Such a block changes its size class. jemalloc's own method would first load its metadata.
        if max_bytes <= MAX_CACHED_BYTES && max_bytes - min_bytes >= min_bytes / 4 {
            unsafe {
                let moved =
                    self.alloc(Layout::from_size_align_unchecked(size_bytes, layout.align()));
                if !moved.is_null() {
                    moved.copy_from_nonoverlapping(pointer, min_bytes);
                    self.dealloc(pointer, layout);
                }
                return moved;
            }
        }
        set_tags(pointer, layout.size(), || FREED_TAG);
        tag_allocation(unsafe { self.0.realloc(pointer, layout, size_bytes) }, size_bytes)
    }
}

#[inline]
fn tag_allocation(pointer: *mut u8, size_bytes: usize) -> *mut u8 {
    if !pointer.is_null() {
        set_tags(pointer, size_bytes, || FIRST_PART_TAG + MemoryPart::get_current() as u8);
    }
    pointer
}

#[inline]
fn set_tags(pointer: *mut u8, size_bytes: usize, get_tag: fn() -> u8) {
    #[cold]
    fn store_tags(blocks: Range<usize>, tag: u8) {
        blocks.for_each(|block| TAGS[block % TAG_COUNT].store(tag, Relaxed));
    }
    let blocks = list_sampled_blocks(pointer.addr()..pointer.addr() + size_bytes);
    if !blocks.is_empty() {
        store_tags(blocks, get_tag());
    }
}

/// The offsets of consecutive blocks are spread evenly, so that no alignment is favoured.
#[inline]
fn get_sample_address(block: usize) -> usize {
    /// An odd number near the golden section of a block.
    const OFFSET_STEP: usize = 10_125;
    block * BLOCK_BYTES + block.wrapping_mul(OFFSET_STEP) % BLOCK_BYTES
}

/// Returns the blocks whose sample addresses are within `addresses`.
#[inline]
fn list_sampled_blocks(addresses: Range<usize>) -> Range<usize> {
    let find_next_block = |address: usize| {
        let block = address / BLOCK_BYTES;
        block + usize::from(get_sample_address(block) < address)
    };
    find_next_block(addresses.start)..find_next_block(addresses.end)
}

/// Returns the gauge of each part, and that of the rest of the heap: free memory, padding and the
/// allocator's own records. Without a [`TaggingAllocator`], all are 0.
pub(crate) fn measure_parts() -> Option<Vec<(&'static str, u64)>> {
    let (page_bytes, mut residency) = (rustix::param::page_size(), Vec::new());
    let mut bytes_by_tag = [0; FIRST_PART_TAG as usize + MemoryPart::GAUGES.len()];
    let get_tag = |block: usize| TAGS[block % TAG_COUNT].load(Relaxed);
    for mapping in fs::read_to_string("/proc/self/maps").ok()?.lines().filter_map(parse_mapping) {
        let blocks = list_sampled_blocks(mapping.clone());
        let is_heap = blocks.clone().any(|block| get_tag(block) != UNUSED_TAG);
        if !is_heap {
            continue;
        }
        residency.resize(mapping.len() / page_bytes, 0_u8);
        let start = std::ptr::without_provenance_mut(mapping.start);
        #[expect(unsafe_code, reason = "it only writes one byte for each page into `residency`")]
        if unsafe { libc::mincore(start, mapping.len(), residency.as_mut_ptr()) } != 0 {
            return None;
        }
        for block in blocks {
            let page = (get_sample_address(block) - mapping.start) / page_bytes;
            let is_resident = residency[page] & 1;
            bytes_by_tag[usize::from(get_tag(block))] +=
                u64::from(is_resident) * BLOCK_BYTES as u64;
        }
    }
    let (free_bytes, part_bytes) = bytes_by_tag.split_at(FIRST_PART_TAG.into());
    let parts = MemoryPart::GAUGES.map(|(part, name)| (name, part_bytes[part as usize]));
    Some([&parts[..], &[("allocator_memory_bytes", free_bytes.iter().sum())]].concat())
}

/// Returns the addresses of a line of `/proc/self/maps`, if it is writable and has no file or name.
fn parse_mapping(line: &str) -> Option<Range<usize>> {
    let [addresses, "rw-p", _, _, _] = Vec::from_iter(line.split_whitespace())[..] else {
        return None;
    };
    let (start, end) = addresses.split_once('-')?;
    Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
}

#[cfg(test)]
mod tests {
    use std::hint::black_box;

    use tikv_jemallocator::Jemalloc;

    use super::*;

    #[global_allocator]
    static ALLOCATOR: TaggingAllocator<Jemalloc> = TaggingAllocator(Jemalloc);
    const MIB: usize = 1 << 20;

    /// The other tests of this process allocate less than a MiB for these parts.
    #[track_caller]
    fn assert_gauge(name: &str, expected_mib: f64) {
        let (_, bytes) = measure_parts().unwrap().into_iter().find(|it| it.0 == name).unwrap();
        let mib = bytes as f64 / MIB as f64;
        assert!((mib - expected_mib).abs() < 1.0 + expected_mib / 16.0, "{name} is {mib} MiB");
    }

    #[test]
    fn part_has_the_resident_bytes_of_its_allocations() {
        for size_bytes in [48, 1024, 4096, 40_000, 16 * MIB] {
            let mut buffers = Vec::with_capacity(64 * MIB / size_bytes);
            let _scope = MemoryPart::Caches.enter_scope();
            buffers.resize_with(buffers.capacity(), || vec![1_u8; size_bytes]);
            let _scope = MemoryPart::CellState.enter_scope();
            // A kernel that always uses huge pages maps up to two of them for this.
            let untouched = black_box(Vec::<u8>::with_capacity(1024 * MIB));
            assert_gauge("caches_memory_bytes", 64.0);
            let gauges = measure_parts().unwrap();
            assert!(gauges[MemoryPart::CellState as usize].1 < 8 * MIB as u64, "{gauges:?}");
            drop((untouched, black_box(buffers)));
            assert_gauge("caches_memory_bytes", 0.0);
        }
    }
}
