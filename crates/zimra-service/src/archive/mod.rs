//! The archive: old records, on three satellites for each partition of a cell.
//!
//! On the cell's holder, the `archiver` writes batches, an `audit` checks their holders, and the
//! `reader` fetches records. On an archive satellite, the [`Holder`] stores them, and `repair` copies
//! missing batches from its peers. `reconciliation` finds out which those are after a start or a loss.
//!
//! A holder applies a batch only on top of the batch's base version, so a holder at version N has
//! every batch up to N. The cell trims a batch only after two holders have synced it, and sends the
//! trimmed version with every read. A holder with a lower version, whether it missed a batch, was
//! rolled back or was wiped, refuses to answer and repairs itself.
//!
//! If a holder stays down, `healing` replaces it, and the former holder later drops its copy
//! (`obsolete_copies`). The same holders store the bytes of users' files (`media`).

mod abandoned_chunks;
mod archiver;
mod audit;
mod branches;
mod calls;
mod candidates;
mod capacity;
mod cell_calls;
mod chunks;
mod copy_timeout;
mod early_erasures;
mod first_holders;
mod healing;
mod holder;
mod image;
mod key_index;
mod layout;
mod lost_erasures;
mod lost_records;
mod media;
mod memory_store;
mod monitor;
mod obsolete_copies;
mod placement;
mod prefetch;
mod reader;
mod reconciliation;
mod renumbered_records;
mod repair;
#[cfg(test)]
mod tests;

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;

pub(crate) use archiver::{archive_due_records, handle_lease_acquired, handle_lease_released};
pub(crate) use calls::{IndexMatch, WorkerCall, WorkerReply, handle_worker_call};
pub(crate) use capacity::{check_append_capacity, check_write_capacity};
pub(crate) use cell_calls::{CellCall, CellReply, handle_cell_call};
pub(crate) use first_holders::prepare_partition;
pub(crate) use holder::Holder;
pub use image::PartitionImage;
pub(crate) use lost_erasures::probe_unknown_partitions;
pub(crate) use lost_records::replace_lost_records;
pub(crate) use media::{
    FileLocation, OpenUpload, WorkerCall as MediaCall, WorkerReply as MediaReply,
    handle_worker_call as handle_media_call,
};
pub use memory_store::MemoryStore;
pub use monitor::is_archive_monitor;
pub(crate) use monitor::start_monitor;
pub use placement::{select_archive_shard, select_first_archive_shard};
pub(crate) use prefetch::prefetch_ranges;
pub(crate) use reader::{ArchiveRead, Quorum, count_replies, find_key};

use crate::Service;
use archiver::Archiver;
use placement::PartitionId;

#[derive(Default)]
pub(crate) struct WorkerState {
    archiver: Archiver,
    auditing_partitions: RefCell<BTreeSet<PartitionId>>,
    repairing_partitions: RefCell<BTreeSet<PartitionId>>,
    replacement_lock: futures::lock::Mutex<()>,
    /// Two peers list each partition, and this lock keeps it from being copied twice.
    reconciliation_lock: futures::lock::Mutex<()>,
    /// The partitions that were searched for abandoned chunks since the satellite started.
    swept_partitions: RefCell<BTreeSet<PartitionId>>,
    push_waiters: RefCell<prefetch::Waiters>,
    silent_holders: RefCell<reader::SilentHolders>,
    running_copies: media::RunningCopies,
    batch_count: Cell<u64>,
    record_count: Cell<u64>,
    query_count: Cell<u64>,
    pushed_read_count: Cell<u64>,
    repaired_batch_count: Cell<u64>,
    repaired_file_count: Cell<u64>,
    dropped_copy_count: Cell<u64>,
}

pub(crate) fn list_metrics(service: &Service) -> Vec<(&'static str, u64)> {
    let state = &service.archive;
    vec![
        ("archive_batches_total", state.batch_count.get()),
        ("archive_records_total", state.record_count.get()),
        ("archive_queries_total", state.query_count.get()),
        ("archive_pushed_reads_total", state.pushed_read_count.get()),
        ("archive_repaired_batches_total", state.repaired_batch_count.get()),
        ("archive_repaired_files_total", state.repaired_file_count.get()),
        ("archive_dropped_copies_total", state.dropped_copy_count.get()),
        ("archive_under_replicated_partitions", archiver::count_under_replicated(service)),
        ("archive_stalled_partitions", archiver::count_stalled(service)),
        ("unconfirmed_archive_stores", reconciliation::count_unconfirmed_stores(service)),
    ]
}
