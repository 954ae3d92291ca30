//! Attributes allocations to the parts of a satellite. See journal/memory-by-part.md.
//!
//! Each thread has a current [`MemoryPart`]. The satellite's allocator records it for a sample of the
//! allocations, so an allocation belongs to the part that made it, wherever it moves later.

use std::cell::Cell;
use std::marker::PhantomData;

/// What memory is used for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MemoryPart {
    /// The state machines of all replicas, and the versions that checkpoints still read.
    CellState,
    /// The post cache and the record cache.
    Caches,
    /// Log entries, checkpoints in transfer, the state of replication, and the write-ahead log.
    Logs,
    /// The archive store's memtable, indexes and caches.
    Archive,
    /// TLS sessions, and the buffers and queues of sockets.
    Connections,
    /// Tasks, event streams, calls, and what a worker keeps for its cells and their accounts.
    Workers,
    /// The schedule, credentials, password hashes, and whatever else is outside the other parts.
    Unassigned,
}

thread_local! {
    static CURRENT_PART: Cell<MemoryPart> = const { Cell::new(MemoryPart::Unassigned) };
}

impl MemoryPart {
    /// Every part with the name of its gauge, in the order of the discriminants.
    pub const GAUGES: [(Self, &str); 7] = [
        (Self::CellState, "cell_state_memory_bytes"),
        (Self::Caches, "caches_memory_bytes"),
        (Self::Logs, "logs_memory_bytes"),
        (Self::Archive, "archive_memory_bytes"),
        (Self::Connections, "connections_memory_bytes"),
        (Self::Workers, "workers_memory_bytes"),
        (Self::Unassigned, "unassigned_memory_bytes"),
    ];

    /// Returns the part of the calling thread's next allocation.
    #[inline]
    pub fn get_current() -> Self {
        CURRENT_PART.get()
    }

    /// Makes this the calling thread's part until the result is dropped. It must not span an `await`.
    #[inline]
    #[must_use]
    pub fn enter_scope(self) -> MemoryScope {
        MemoryScope { outer_part: CURRENT_PART.replace(self), not_send: PhantomData }
    }
}

/// Restores the previous [`MemoryPart`] when it is dropped.
pub struct MemoryScope {
    outer_part: MemoryPart,
    not_send: PhantomData<*const ()>,
}

impl Drop for MemoryScope {
    #[inline]
    fn drop(&mut self) {
        CURRENT_PART.set(self.outer_part);
    }
}
