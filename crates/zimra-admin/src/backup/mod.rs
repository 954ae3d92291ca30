//! Backs up a running cluster, and restores it.
//!
//! An attempt takes a [`Cut`], which is a snapshot on each satellite, and then downloads the snapshots.
//! The manifest is written last, so a directory that has it is complete.

mod cut;
mod download;
mod manifest;
mod restore;

use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::time::{self, Instant};
use zimra_protocol::SatelliteId;
use zimra_protocol::admin::{AdminRequest, AdminResponse};
use zimra_protocol::backup::{BackupRequest, BackupResponse, BackupStatus};
use zimra_protocol::{Error, ErrorCode};

use self::cut::Cut;
use self::manifest::Manifest;
pub use self::restore::Backup;
use crate::AdminClient;

/// For how long a backup waits for a satellite to return, or for the cluster to permit a cut.
const FAULT_TIMEOUT: Duration = Duration::from_secs(60);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// A satellite answers from memory.
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_DOWNLOAD_ATTEMPT_COUNT: usize = 3;

/// How a backup loads the cluster.
#[derive(Clone, Copy, Debug)]
pub struct BackupOptions {
    /// The limit on the download from all satellites together.
    pub max_bytes_per_second: u64,
    /// The time between the requests for two satellites' snapshots. Tests raise it from zero, so that
    /// only the numbers in peer frames make the cut consistent.
    pub request_interval: Duration,
}

/// What a running backup reports.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum BackupProgress {
    /// `pending_count` satellites are still linking their files. It is reported once a second.
    Capturing { pending_count: usize },
    /// `copied_bytes` of the snapshots' `total_bytes` are downloaded. It is reported once a second.
    Copying { copied_bytes: u64, total_bytes: u64 },
    /// The backup starts again from a new cut, for this reason.
    Retrying(String),
}

/// A complete backup.
#[derive(Clone, Debug)]
pub struct BackupSummary {
    /// The number of snapshots.
    pub satellite_count: usize,
    /// Their total size.
    pub size_bytes: u64,
    /// The satellites without a snapshot, whose data the others have.
    pub omitted: Vec<SatelliteId>,
}

/// Why an attempt has ended.
enum Failure {
    /// Another attempt may succeed.
    Temporary(String),
    Fatal(anyhow::Error),
}

impl From<anyhow::Error> for Failure {
    fn from(error: anyhow::Error) -> Self {
        Self::Fatal(error)
    }
}

impl AdminClient {
    /// Writes a backup with every write that was acknowledged before this call to `output_directory`,
    /// which must be absent or empty.
    pub async fn create_backup(
        &self,
        output_directory: &Path,
        options: BackupOptions,
        report_progress: impl Fn(BackupProgress),
    ) -> Result<BackupSummary> {
        let mut manifest = Manifest::from_cluster(&self.cluster)?;
        create_empty_directory(output_directory)?;
        let mut attempt_count = 0;
        loop {
            attempt_count += 1;
            let cut = self.retry_cut(options.request_interval, &report_progress).await?;
            let download = self.download_cut(&cut, output_directory, options, &report_progress);
            let result = download.await;
            self.release_snapshots(cut.backup_number).await;
            let failure = match result {
                Ok(files) => {
                    manifest.set_content(&cut, files);
                    manifest.save(output_directory)?;
                    return Ok(manifest.build_summary(&self.cluster));
                }
                Err(failure) => failure,
            };
            manifest::delete_snapshot_files(&self.cluster, output_directory)?;
            match failure {
                Failure::Fatal(error) => return Err(error),
                Failure::Temporary(cause) => {
                    ensure!(attempt_count < MAX_DOWNLOAD_ATTEMPT_COUNT, cause);
                    report_progress(BackupProgress::Retrying(cause));
                }
            }
        }
    }

    async fn retry_cut(
        &self,
        request_interval: Duration,
        report_progress: &impl Fn(BackupProgress),
    ) -> Result<Cut> {
        let mut deadline = None;
        loop {
            match self.take_cut(request_interval, report_progress).await {
                Ok(cut) => return Ok(cut),
                Err(Failure::Fatal(error)) => return Err(error),
                Err(Failure::Temporary(cause)) => {
                    let now = Instant::now();
                    ensure!(now < *deadline.get_or_insert(now + FAULT_TIMEOUT), cause);
                    report_progress(BackupProgress::Retrying(cause));
                    time::sleep(RETRY_INTERVAL).await;
                }
            }
        }
    }

    /// A snapshot that this misses expires.
    async fn release_snapshots(&self, backup_number: u64) {
        let request = BackupRequest::Release { backup_number };
        self.broadcast_backup_request(self.list_satellites(), request).await;
    }

    async fn broadcast_backup_request(
        &self,
        satellites: Vec<SatelliteId>,
        request: BackupRequest,
    ) -> Vec<(SatelliteId, Result<BackupStatus, Error>)> {
        let extract_status = |response| match response {
            AdminResponse::Backup(BackupResponse::Status(status)) => Ok(status),
            _ => Err(Error::new(ErrorCode::Internal, "the reply is not a backup status")),
        };
        let request = AdminRequest::Backup(request);
        let results = self.broadcast_request(satellites, &request, STATUS_TIMEOUT).await;
        results.into_iter().map(|(id, result)| (id, result.and_then(extract_status))).collect()
    }
}

/// Creates a directory that only its owner can read, or accepts an empty one.
fn create_empty_directory(path: &Path) -> Result<()> {
    zimra_storage::create_directory(path)?;
    let entries = fs::read_dir(path).with_context(|| format!("cannot list {}", path.display()))?;
    // The directory may be a mount point.
    let is_empty = entries.flatten().all(|entry| entry.file_name() == "lost+found");
    ensure!(is_empty, "{} is not empty: choose another directory, or move it away", path.display());
    Ok(())
}
