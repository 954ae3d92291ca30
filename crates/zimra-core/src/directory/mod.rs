//! The directory: which creation attempt is each cell, and which account owns each handle.
//!
//! Its shards are replication groups on fixed satellites. No send, post or feed load reads it.

mod progress;
mod registration;
mod state;

use serde::{Deserialize, Serialize};

pub(crate) use progress::ProgressRecorder;
pub(crate) use registration::Registration;
pub(crate) use state::{DirectoryEntry, DirectoryKey, DirectoryState};

/// Returns the entry of `key`, after setting it to `claim` if it has none, or a lower progress.
#[derive(Serialize, Deserialize)]
pub(crate) struct DirectoryCall {
    pub(crate) key: DirectoryKey,
    pub(crate) claim: Option<DirectoryEntry>,
}

/// The result of a [`DirectoryCall`].
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct DirectoryReply {
    pub(crate) entry: Option<DirectoryEntry>,
    /// The number of forced recoveries of the shard, and of a lost cell with the same key.
    pub(crate) recovery_count: u8,
}
