//! The global allocator.
//!
//! Each request of a generator touches a different session and connection. Huge pages keep that
//! from costing a page table walk per object.

use tikv_jemallocator::Jemalloc;

#[global_allocator]
static ALLOCATOR: Jemalloc = Jemalloc;

/// jemalloc's options, as a C string.
#[expect(unsafe_code, reason = "jemalloc declares this symbol as a weak `const char *`")]
#[unsafe(export_name = "_rjem_malloc_conf")]
static OPTIONS: &u8 = &c"thp:always,metadata_thp:always".to_bytes_with_nul()[0];
