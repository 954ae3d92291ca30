//! Classes of work that must not delay one another.

use serde::{Deserialize, Serialize};

/// The class of a frame between satellites, most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Priority {
    /// Heartbeats, votes, and the log entries that a commit waits for.
    Control,
    /// Requests that a user is waiting for, notices of messages and posts, and other log entries.
    Interactive,
    /// Checkpoints, cache warming and archiving.
    Bulk,
}

/// The background threads that run a blocking job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum JobPool {
    /// Password hashing.
    PasswordHash,
    /// Reads and writes of the archive store.
    Archive,
    /// Freeing the memory of retired replicas, and decoding standby copies.
    Cleanup,
}

/// The classes between which a worker divides its time. Replication precedes them all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WorkClass {
    /// A call that continues work which another worker has admitted.
    Admitted,
    /// A client's write.
    Write,
    /// A feed load, for as long as it needs only the cache.
    CachedRead,
    /// A conversation list, from which a session starts its event stream.
    SessionStart,
    /// The start of an event stream.
    Stream,
    /// A read that may need other cells or the archive: history pages and cache misses.
    Fill,
    /// A request that hashes a password.
    Password,
    /// A cache fill or an archive repair that nobody waits for, and that is repeated if it is needed.
    Prefetch,
    /// One step of a long job that must not be refused, such as a fan-out.
    Background,
}

impl WorkClass {
    /// Every class, most urgent first.
    pub const ALL: [Self; 9] = [
        Self::Admitted,
        Self::Write,
        Self::CachedRead,
        Self::SessionStart,
        Self::Stream,
        Self::Fill,
        Self::Password,
        Self::Prefetch,
        Self::Background,
    ];
}
