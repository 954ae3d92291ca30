//! Gives the allocator's caches and arenas to the threads that gain from them.
//!
//! Each arena keeps partly used slabs of every size, and each thread cache keeps free blocks. So a light
//! satellite has one arena, and only threads that run turns, or free what those allocate, have a cache.
//! See journal/memory-of-light-satellites.md.

use std::cell::Cell;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tikv_jemalloc_ctl::{Access, AsName};

/// The threads that a busy satellite adds take these arenas in turn.
const ADDED_ARENA_COUNT: usize = 4;

/// Gives the calling thread a cache of free blocks, unless it has one.
pub fn enable_thread_cache() {
    thread_local! {
        static HAS_CACHE: Cell<bool> = const { Cell::new(false) };
    }
    if HAS_CACHE.replace(true) {
        return;
    }
    let result = "thread.tcache.enabled\0".name().write(true);
    _ = result.inspect_err(|error| tracing::warn!(%error, "cannot enable the allocator's cache"));
}

/// Moves the calling thread out of the shared arena, whose locks it would contend for.
pub(crate) fn select_added_arena() {
    static ARENAS: [OnceLock<Option<u32>>; ADDED_ARENA_COUNT] =
        [const { OnceLock::new() }; ADDED_ARENA_COUNT];
    static THREAD_COUNT: AtomicUsize = AtomicUsize::new(0);
    let arena = ARENAS[THREAD_COUNT.fetch_add(1, Relaxed) % ADDED_ARENA_COUNT]
        .get_or_init(|| "arenas.create\0".name().read().ok());
    if arena.is_none_or(|arena| "thread.arena\0".name().write(arena).is_err()) {
        tracing::warn!("cannot add an arena to the allocator");
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::thread;

    use super::*;

    #[test]
    fn added_threads_share_a_bounded_number_of_new_arenas() {
        let select_arena = || -> u32 {
            select_added_arena();
            "thread.arena\0".name().read().unwrap()
        };
        let arenas = BTreeSet::from_iter(
            (0..10 * ADDED_ARENA_COUNT).map(|_| thread::spawn(select_arena).join().unwrap()),
        );
        assert_eq!(arenas.len(), ADDED_ARENA_COUNT);
        assert!(arenas.first() >= Some(&tikv_jemalloc_ctl::opt::narenas::read().unwrap()));
    }
}
