//! The operator's requests for a backup. `zimra-node/src/backup.rs` has the safety argument.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// The most bytes that one [`BackupRequest::Read`] returns.
pub const MAX_CHUNK_BYTES: usize = 512 * 1024;
/// Why a satellite no longer has the snapshot of the current backup.
pub const DELETION_CAUSE: &str =
    "its disk is nearly full or was replaced, or the backup was silent for 2 minutes";

/// Names one satellite's snapshot of its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotId {
    /// The number of the backup. Each attempt has a higher one.
    pub backup_number: u64,
    /// It is random, because a satellite that loses its disk takes another snapshot for the same backup.
    pub nonce: u64,
}

/// Each request returns a [`BackupStatus`], unless it names another result.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum BackupRequest {
    /// Changes nothing.
    GetStatus,
    /// Takes the snapshot of `backup_number` unless the satellite has seen that number or a higher
    /// one. A repeat postpones the snapshot's expiry.
    Start { backup_number: u64 },
    /// Returns the `SnapshotChunk` at `offset`, or fails with `NotFound` if the snapshot is lost.
    Read { id: SnapshotId, offset: u64 },
    /// Deletes the snapshot of `backup_number`, and takes none for it later.
    Release { backup_number: u64 },
    /// Records that the host with index `host` is restored into this `restore_generation`, or fails with
    /// `InvalidRequest` if that has happened before.
    RegisterRestore { host: u32 },
}

/// What a satellite knows of backups.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BackupStatus {
    /// The process id.
    pub pid: u32,
    /// The highest backup number that the process has seen, or 0.
    pub backup_number: u64,
    /// The snapshot of that backup, unless it was released or has expired.
    pub snapshot: Option<(SnapshotId, SnapshotState)>,
    /// The satellite's `restore_generation`.
    pub restore_generation: u64,
    /// The number of the backup from which `zimra restore` created the host's data directory.
    pub restored_number: Option<u64>,
}

/// The progress of a snapshot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SnapshotState {
    /// Its content is decided, and its files are being linked.
    Capturing,
    /// It can be read, and has this many bytes.
    Complete(u64),
    /// It is unusable, for this reason.
    Failed(String),
}

/// The result of a [`BackupRequest`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum BackupResponse {
    /// The satellite's state after the request.
    Status(BackupStatus),
    /// At most [`MAX_CHUNK_BYTES`] of a snapshot.
    SnapshotChunk(Bytes),
}
