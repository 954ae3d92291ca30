//! The bytes of users' files, on the holders of their owner's partition.
//!
//! Safety argument: an upload is acknowledged once two holders have synced its file (`replicas`). Its
//! records are archived at the next inspection, and a member accepts their batch only after it has the
//! file, which it otherwise `copies` from the others. So a member at a version has every file up to that
//! version, and whatever repairs, replaces or drops a copy of the partition does the same for its files.
//! Until that batch, a holder lists the file as `pending` to each peer that compares its store, and the
//! cell lets no holder go before its successors have the files of the `tail`.
//!
//! A holder removes a file when it stores the tombstone of its declaration. `checks` finds the files that
//! a crash or a recovery has left behind, and those that the disk has lost.

mod blocks;
mod calls;
mod checks;
mod copies;
mod holder;
mod parts;
mod pending;
mod progress;
mod replicas;
mod tail;
mod unindexed;

use serde::{Deserialize, Serialize};
use zimra_protocol::api::FileDescriptor;
use zimra_protocol::{CellId, MediaDirectory, MediaName};
use zimra_social::streams::StreamId;

pub(crate) use calls::{WorkerCall, WorkerReply, handle_worker_call};
pub(super) use checks::{FindDeletedMedia, check_store, find_deleted_media, run_checks};
pub(super) use copies::{CheckedFiles, RunningCopies, copy_batch_files, copy_pending_files};
pub(super) use holder::MediaHolder;
pub(super) use pending::PendingFile;
pub(super) use progress::probe_files;
pub(crate) use replicas::{FileLocation, OpenUpload};
pub(super) use tail::{TailFiles, abort_lost_uploads};
pub(super) use unindexed::{ReportUnindexedFiles, repeat_completions};

use super::PartitionId;
use crate::Service;

/// A file, with all that a holder needs to store and verify it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct StoredFile {
    pub(super) partition: PartitionId,
    name: MediaName,
    descriptor: FileDescriptor,
    /// How often its upload has discarded all parts. Only a [`calls::AfterDiscards`] transmits it.
    #[serde(skip)]
    discard_count: u32,
}

impl StoredFile {
    fn new(partition: PartitionId, name: MediaName, descriptor: FileDescriptor) -> Self {
        Self { partition, name, descriptor, discard_count: 0 }
    }

    /// Returns the file as the checksums of its parts cover it, so that a discarded part is absent.
    fn to_partial_file(mut self) -> Self {
        let hash = self.descriptor.sha256.iter_mut();
        hash.zip(self.discard_count.to_le_bytes()).for_each(|(byte, mask)| *byte ^= mask);
        Self { discard_count: 0, ..self }
    }
}

impl PartitionId {
    fn from_media_name(cell: CellId, name: MediaName) -> Self {
        Self { cell, number: StreamId::from_media_name(name).get_partition() }
    }

    fn to_directory(self) -> MediaDirectory {
        (self.cell, self.number)
    }
}

/// Returns whether the cluster may use the calls and formats that release 7 has added.
fn has_release_7(service: &Service) -> bool {
    service.host.get_slots().get_release() >= 7
}
