//! Copies the snapshots of a cut to this machine, within a rate limit.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Context;
use futures::{StreamExt, stream};
use tokio::fs::File;
use tokio::io::AsyncWriteExt;
use tokio::time::{self, Instant};
use xxhash_rust::xxh3::Xxh3;
use zimra_protocol::admin::{AdminRequest, AdminResponse};
use zimra_protocol::backup::{BackupRequest, BackupResponse, MAX_CHUNK_BYTES, SnapshotId};
use zimra_protocol::{ErrorCode, SatelliteId};

use super::cut::{Cut, select_snapshot};
use super::manifest::{SnapshotFile, get_snapshot_path};
use super::{
    BackupOptions, BackupProgress, FAULT_TIMEOUT, Failure, PROGRESS_INTERVAL, RETRY_INTERVAL,
};
use crate::AdminClient;
use crate::maintenance::REQUEST_TIMEOUT;

/// Each has one chunk in flight.
const MAX_CONCURRENT_DOWNLOAD_COUNT: usize = 32;
/// A satellite deletes its snapshot after 12 times as long without a request.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(10);

/// What the downloads share.
struct Meter {
    max_bytes_per_second: u64,
    next_read_at: Mutex<Instant>,
    copied_bytes: AtomicU64,
}

impl Meter {
    async fn wait_for_allowance(&self, size_bytes: u64) {
        let cost = Duration::from_secs_f64(size_bytes as f64 / self.max_bytes_per_second as f64);
        let start = {
            let mut next_read_at = self.next_read_at.lock().expect("no holder of the lock panics");
            let start = Instant::now().max(*next_read_at);
            *next_read_at = start + cost;
            start
        };
        time::sleep_until(start).await;
    }
}

impl AdminClient {
    /// Returns the files that it has written. It omits a lost snapshot if `cut` permits that.
    pub(super) async fn download_cut(
        &self,
        cut: &Cut,
        output_directory: &Path,
        options: BackupOptions,
        report_progress: &impl Fn(BackupProgress),
    ) -> Result<BTreeMap<SatelliteId, SnapshotFile>, Failure> {
        let meter = &Meter {
            max_bytes_per_second: options.max_bytes_per_second.max(1),
            next_read_at: Mutex::new(Instant::now()),
            copied_bytes: AtomicU64::new(0),
        };
        let total_bytes = cut.snapshots.values().map(|(_, size_bytes)| size_bytes).sum();
        let report_bytes = async {
            loop {
                let copied_bytes = meter.copied_bytes.load(Relaxed);
                report_progress(BackupProgress::Copying { copied_bytes, total_bytes });
                time::sleep(PROGRESS_INTERVAL).await;
            }
        };
        let download_all = async {
            let mut downloads = stream::iter(cut.snapshots.clone())
                .map(|(satellite, snapshot)| async move {
                    let path = get_snapshot_path(&self.cluster, output_directory, satellite);
                    (satellite, self.download_snapshot(satellite, snapshot, &path, meter).await)
                })
                .buffer_unordered(MAX_CONCURRENT_DOWNLOAD_COUNT);
            let (mut files, mut omitted) = (BTreeMap::new(), cut.omitted.clone());
            while let Some((satellite, result)) = downloads.next().await {
                match result {
                    Ok(file) => _ = files.insert(satellite, file),
                    Err(Failure::Temporary(cause)) => {
                        self.refresh_snapshots(cut).await?;
                        omitted.insert(satellite, cause);
                        cut.check_omissions(&omitted)?;
                    }
                    Err(failure) => return Err(failure),
                }
            }
            Ok(files)
        };
        let keep_snapshots = async {
            loop {
                time::sleep(KEEPALIVE_INTERVAL).await;
                self.refresh_snapshots(cut).await?;
            }
        };
        tokio::select! {
            result = download_all => result,
            result = keep_snapshots => result,
            never = report_bytes => never,
        }
    }

    /// Postpones the expiry of the snapshots, and fails if another backup has replaced them.
    async fn refresh_snapshots(
        &self,
        Cut { backup_number, snapshots, .. }: &Cut,
    ) -> Result<(), Failure> {
        let request = BackupRequest::Start { backup_number: *backup_number };
        let results = self.broadcast_backup_request(snapshots.keys().copied().collect(), request);
        let mut statuses = results.await.into_iter().filter_map(|(_, result)| result.ok());
        statuses.try_for_each(|status| select_snapshot(status, *backup_number).map(drop))
    }

    async fn download_snapshot(
        &self,
        satellite: SatelliteId,
        (id, size_bytes): (SnapshotId, u64),
        path: &Path,
        meter: &Meter,
    ) -> Result<SnapshotFile, Failure> {
        let describe_failure = || format!("cannot write {}", path.display());
        let directory = path.parent().expect("a snapshot is in its host's directory");
        zimra_storage::create_directory(directory).with_context(describe_failure)?;
        let file = File::options().write(true).create_new(true).mode(0o600).open(path).await;
        let mut file = file.with_context(describe_failure)?;
        let (mut hasher, mut offset) = (Xxh3::new(), 0);
        while offset < size_bytes {
            meter.wait_for_allowance((size_bytes - offset).min(MAX_CHUNK_BYTES as u64)).await;
            let chunk = match self.fetch_chunk(satellite, id, offset).await {
                Ok(chunk) => chunk,
                Err(cause) => {
                    tokio::fs::remove_file(path).await.with_context(describe_failure)?;
                    meter.copied_bytes.fetch_add(size_bytes - offset, Relaxed);
                    return Err(Failure::Temporary(cause));
                }
            };
            hasher.update(&chunk);
            file.write_all(&chunk).await.with_context(describe_failure)?;
            offset += chunk.len() as u64;
            meter.copied_bytes.fetch_add(chunk.len() as u64, Relaxed);
        }
        let sync_file = async {
            // A sync does not report the failure of the last write.
            file.flush().await?;
            file.sync_all().await?;
            File::open(directory).await?.sync_all().await
        };
        sync_file.await.with_context(describe_failure)?;
        // This frees the files that only the snapshot keeps.
        let request = BackupRequest::Release { backup_number: id.backup_number };
        self.broadcast_backup_request(vec![satellite], request).await;
        Ok(SnapshotFile::new(size_bytes, &hasher))
    }

    /// Waits for a satellite that restarts, because its snapshot is on its disk.
    async fn fetch_chunk(
        &self,
        satellite: SatelliteId,
        id: SnapshotId,
        offset: u64,
    ) -> Result<bytes::Bytes, String> {
        let start = Instant::now();
        loop {
            let request = AdminRequest::Backup(BackupRequest::Read { id, offset });
            match self.send_request(satellite, request, REQUEST_TIMEOUT).await {
                Ok(AdminResponse::Backup(BackupResponse::SnapshotChunk(chunk)))
                    if !chunk.is_empty() =>
                {
                    return Ok(chunk);
                }
                Ok(_) => return Err(format!("its reply has no bytes at offset {offset}")),
                Err(error)
                    if error.code == ErrorCode::NotFound || start.elapsed() > FAULT_TIMEOUT =>
                {
                    return Err(error.detail.to_string());
                }
                Err(_) => time::sleep(RETRY_INTERVAL).await,
            }
        }
    }
}
