//! The global allocator.
//!
//! A satellite fills gigabytes over a city and is idle a few minutes later. jemalloc's background
//! thread returns the freed pages to the operating system then, without involving a worker.

use tikv_jemallocator::Jemalloc;

#[global_allocator]
static ALLOCATOR: Jemalloc = Jemalloc;

/// jemalloc's options, as a C string. `_RJEM_MALLOC_CONF` in the environment overrides them.
/// A sleeping thread keeps its cache, so that holds only small blocks.
#[expect(unsafe_code, reason = "jemalloc declares this symbol as a weak `const char *`")]
#[unsafe(export_name = "_rjem_malloc_conf")]
static OPTIONS: &u8 = &c"background_thread:true,max_background_threads:1,narenas:4,tcache_max:2048"
    .to_bytes_with_nul()[0];
