//! The bytes of users' files, on the holders of their owner's partition.
//!
//! Safety argument: an upload is acknowledged once two holders have synced its file (`replicas`). Its
//! records are archived at the next inspection, and a member accepts their batch only after it has the
//! file, which it otherwise `copies` from the others. So a member at a version has every file up to that
//! version, and whatever repairs, replaces or drops a copy of the partition does the same for its files.
//! Until that batch, a holder lists the file as *pending* to each peer that compares its store.
//!
//! A holder removes a file when it stores the tombstone of its declaration. `checks` finds the files that
//! a crash or a recovery has left behind, and those that the disk has lost.

mod blocks;
mod calls;
mod checks;
mod copies;
mod holder;
mod replicas;

use serde::{Deserialize, Serialize};
use zimra_protocol::api::FileDescriptor;
use zimra_protocol::{CellId, MediaDirectory, MediaName};
use zimra_social::streams::StreamId;

pub(crate) use calls::{WorkerCall, WorkerReply, handle_worker_call};
pub(super) use checks::{FindDeletedMedia, check_store, find_deleted_media, run_checks};
pub(super) use copies::{RunningCopies, copy_batch_files, copy_pending_files};
pub(super) use holder::{MediaHolder, PendingFile};
pub(crate) use replicas::{FileLocation, OpenUpload};

use super::PartitionId;

/// A file, with all that a holder needs to store and verify it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct StoredFile {
    partition: PartitionId,
    name: MediaName,
    descriptor: FileDescriptor,
}

impl PartitionId {
    fn from_media_name(cell: CellId, name: MediaName) -> Self {
        Self { cell, number: StreamId::from_media_name(name).get_partition() }
    }

    fn to_directory(self) -> MediaDirectory {
        (self.cell, self.number)
    }
}
