//! Classes of work that must not delay one another.

use serde::{Deserialize, Serialize};

/// The class of a frame between satellites, most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Priority {
    /// Heartbeats, votes and log entries.
    Control,
    /// Requests that a user is waiting for, and message delivery.
    Interactive,
    /// Checkpoints, fan-out, cache warming and archiving.
    Bulk,
}

/// The background threads that run a blocking job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum JobPool {
    /// Password hashing.
    PasswordHash,
    /// Reads and writes of the archive store.
    Archive,
    /// Freeing the memory of retired replicas.
    Cleanup,
}
