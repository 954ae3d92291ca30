//! The global allocator.
//!
//! A satellite fills gigabytes over a city and is idle a few minutes later. jemalloc's background
//! thread returns the freed pages to the operating system then, without involving a worker.
//! See journal/allocator-overhead.md.

use tikv_jemallocator::Jemalloc;
use zimra_node::TaggingAllocator;

#[global_allocator]
static ALLOCATOR: TaggingAllocator<Jemalloc> = TaggingAllocator(Jemalloc);

/// jemalloc's options, as a C string. `_RJEM_MALLOC_CONF` in the environment overrides them.
/// `zimra_node` adds arenas and enables caches. A sleeping thread keeps its cache, so that holds
/// nothing larger than a future or a feed page, and half a slab of each size instead of two.
/// Each slab leaves 128 bytes of metadata behind for good, so record blocks get slabs of 8 pages.
/// The last two options let small blocks use the reserve of `huge_pages.rs`.
#[expect(unsafe_code, reason = "jemalloc declares this symbol as a weak `const char *`")]
#[unsafe(export_name = "_rjem_malloc_conf")]
static OPTIONS: &u8 =
    &c"background_thread:true,max_background_threads:1,narenas:1,tcache:false,tcache_max:8192,\
    tcache_nslots_small_min:8,lg_tcache_nslots_mul:-1,slab_sizes:2048-8192:8,\
    dirty_decay_ms:1000,oversize_threshold:0,lg_extent_max_active_fit:32"
        .to_bytes_with_nul()[0];
