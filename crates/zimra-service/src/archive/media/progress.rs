//! What a member reports of its copies of files, which its version does not show.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use zimra_protocol::{Error, MonotonicTime, SatelliteId};

use super::calls::{ProbeFiles, run_media_job};
use super::pending::PendingFile;
use crate::archive::PartitionId;
use crate::archive::calls::call_holder;
use crate::archive::holder::{Holder, HolderError};
use crate::{CallOptions, Service};

/// The latest events of one partition's copies.
#[derive(Clone, Copy, Default)]
pub(super) struct CopyProgress {
    receive_time: Option<MonotonicTime>,
    has_write_failure: bool,
}

/// The result of [`ProbeFiles`].
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct FileState {
    /// The time since the member last received blocks from another, if it has.
    pub(in crate::archive) idle_time: Option<Duration>,
    /// Whether its last write of a file has failed.
    pub(in crate::archive) has_write_failure: bool,
    /// Whether its disk lacks an indexed file, or has not been checked since the start.
    pub(in crate::archive) may_lack_files: bool,
}

pub(super) fn record_received_blocks(service: &Service, partition: PartitionId) {
    let mut state = service.shared.archive.media.lock_state();
    state.progress.entry(partition).or_default().receive_time =
        Some(service.host.get_time().monotonic);
}

/// Runs `write` on the archive's thread, and records whether it fails.
pub(super) async fn run_write_job<T: Send + 'static>(
    service: &Service,
    (file, placement): PendingFile,
    write: impl FnOnce(&Holder) -> Result<T, HolderError> + Send + 'static,
) -> Result<T, Error> {
    let result = run_media_job(service, file.partition, Some(placement), write).await;
    let mut state = service.shared.archive.media.lock_state();
    state.progress.entry(file.partition).or_default().has_write_failure = result.is_err();
    result
}

pub(super) fn get_file_state(service: &Service, partition: PartitionId) -> FileState {
    let (holder, now) = (&service.shared.archive, service.host.get_time().monotonic);
    let is_store_listed = holder.confirmation.is_store_listed();
    let state = holder.media.lock_state();
    let progress = state.progress.get(&partition).copied().unwrap_or_default();
    FileState {
        idle_time: progress.receive_time.map(|time| now - time),
        has_write_failure: progress.has_write_failure,
        may_lack_files: !is_store_listed || state.missing_files.keys().any(|it| it.0 == partition),
    }
}

/// Returns the state of the files of `member`, or the default until the upgrade to release 7 is finalized.
pub(in crate::archive) async fn probe_files(
    service: &Service,
    partition: PartitionId,
    member: SatelliteId,
) -> Result<FileState, Error> {
    if !super::has_release_7(service) {
        return Ok(FileState::default());
    }
    call_holder(service, partition, member, ProbeFiles(partition), CallOptions::default()).await
}
