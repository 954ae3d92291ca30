//! [`Backups`]: takes the satellite's part of a consistent cut, and serves it to the operator.
//!
//! A satellite takes a [`Snapshot`] when it first sees a backup's number, in the operator's request
//! or on a peer's frame. It does so before any worker gets that frame, and from then on all of its
//! own frames carry the number. So no snapshot has an effect of anything that another one lacks.
//! Together they are the disks that the cluster would have if each satellite had lost power at its
//! instant, and ordinary recovery continues from them.
//!
//! The expiry only frees space and deleted text: the operator uses the snapshots only if all of them
//! existed at once. It counts from the operator's last request, also across restarts. A process that the
//! operator has never asked is in no cut, so it only passes a number on, and keeps no file for it.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use anyhow::Result;
use zimra_config::DataDirectory;
use zimra_protocol::backup::{
    BackupRequest, BackupResponse, BackupStatus, DELETION_CAUSE, SnapshotId,
};
use zimra_protocol::{Error, ErrorCode, JobPool};
use zimra_storage::{MediaFiles, Snapshot};

use crate::satellite::Satellite;

/// A snapshot is deleted when the operator has not asked for it for this long.
const EXPIRY_TIMEOUT: Duration = Duration::from_secs(120);
const EXPIRY_POLL_INTERVAL: Duration = Duration::from_millis(500);
const WAL_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A log links its segments after its current batch, so one that takes this long is stalled.
const WAL_TIMEOUT: Duration = Duration::from_secs(30);

pub(crate) struct Backups {
    media: Arc<MediaFiles>,
    restore_record_path: PathBuf,
    restored_number: Option<u64>,
    /// The highest backup number seen. It rises only once that backup's snapshot is current.
    backup_number: AtomicU64,
    /// What frames carry, or 0. It is set before the snapshot is current.
    frame_number: AtomicU64,
    /// Whether an operator has asked this process, as each backup does before its cut.
    is_known_to_operator: AtomicBool,
    /// The time of the operator's last request. Each change of the numbers holds this lock.
    last_use: Mutex<Instant>,
}

impl Backups {
    pub(crate) fn new(data_directory: &DataDirectory, media: Arc<MediaFiles>) -> Self {
        let restore_record_path = data_directory.get_restore_record_path();
        let record = fs::read_to_string(&restore_record_path);
        Self {
            media,
            restore_record_path,
            restored_number: record.ok().and_then(|text| text.trim().parse().ok()),
            backup_number: AtomicU64::new(0),
            frame_number: AtomicU64::new(0),
            is_known_to_operator: AtomicBool::new(false),
            last_use: Mutex::new(Instant::now()),
        }
    }

    /// Returns the number for the frames that workers have sent up to now.
    pub(crate) fn get_frame_number(&self) -> Option<u64> {
        Some(self.frame_number.load(SeqCst)).filter(|number| *number > 0)
    }

    /// All satellites of this host share the file that it creates.
    fn register_restore(&self, host: u32) -> Result<(), Error> {
        let path = self.restore_record_path.with_extension(format!("host-{host}"));
        let directory = path.parent().expect("the record is inside a data directory");
        let result = File::create_new(&path).and_then(|_| File::open(directory)?.sync_all());
        result.map_err(|error| {
            let code = match error.kind() {
                ErrorKind::AlreadyExists => ErrorCode::InvalidRequest,
                _ => ErrorCode::Unavailable,
            };
            Error::new(code, format!("cannot create {}: {error}", path.display()))
        })
    }

    fn lock_last_use(&self) -> MutexGuard<'_, Instant> {
        self.last_use.lock().expect("no thread panics while it holds the lock")
    }
}

impl Satellite {
    /// Continues with the snapshots of an earlier process. It must precede the first frame.
    pub(crate) fn resume_snapshots(self: &Arc<Self>) -> Result<()> {
        for snapshot in Snapshot::load_all(&self.directory)? {
            let idle_time =
                snapshot.measure_idle_time().map_or(EXPIRY_TIMEOUT, |it| it.min(EXPIRY_TIMEOUT));
            let mut last_use = self.backups.lock_last_use();
            *last_use = Instant::now().checked_sub(idle_time).unwrap_or(*last_use);
            self.install_snapshot(snapshot);
        }
        Ok(())
    }

    /// Takes the snapshot of `backup_number` if that is new. It does no I/O.
    pub(crate) fn observe_backup_number(self: &Arc<Self>, backup_number: u64) {
        let is_new = || backup_number > self.backups.backup_number.load(SeqCst);
        if !is_new() {
            return;
        }
        let mut last_use = self.backups.lock_last_use();
        if is_new() {
            *last_use = Instant::now();
            self.install_snapshot(match self.backups.is_known_to_operator.load(SeqCst) {
                true => Snapshot::new(&self.directory, backup_number),
                false => Snapshot::new_marker(&self.directory, backup_number),
            });
        }
    }

    /// Passes the result of `request` to `reply`, on any thread.
    pub(crate) fn handle_backup_request(
        self: &Arc<Self>,
        request: BackupRequest,
        reply: impl FnOnce(Result<BackupResponse, Error>) + Send + 'static,
    ) {
        self.backups.is_known_to_operator.store(true, SeqCst);
        match request {
            BackupRequest::GetStatus => {}
            BackupRequest::Start { backup_number } => {
                self.observe_backup_number(backup_number);
                *self.backups.lock_last_use() = Instant::now();
            }
            BackupRequest::Read { id, offset } => {
                let satellite = self.clone();
                let read_chunk = move || reply(satellite.read_snapshot(id, offset));
                return self.jobs.run_task(JobPool::Archive, read_chunk);
            }
            BackupRequest::Release { backup_number } => self.release_snapshot(backup_number),
            BackupRequest::RegisterRestore { host } => {
                if let Err(error) = self.backups.register_restore(host) {
                    return reply(Err(error));
                }
            }
        }
        let _guard = self.backups.lock_last_use();
        let snapshot = self.directory.get_current_snapshot().get_snapshot();
        reply(Ok(BackupResponse::Status(BackupStatus {
            pid: std::process::id(),
            backup_number: self.backups.backup_number.load(SeqCst),
            snapshot: snapshot.map(|it| (it.get_id(), it.get_state())),
            restore_generation: self.cluster.restore_generation,
            restored_number: self.backups.restored_number,
        })));
    }

    /// The caller holds the lock of `last_use`.
    fn install_snapshot(self: &Arc<Self>, snapshot: Snapshot) {
        let (backup_number, snapshot) = (snapshot.get_id().backup_number, Arc::new(snapshot));
        self.backups.frame_number.store(backup_number, SeqCst);
        self.directory.get_current_snapshot().replace_snapshot(Some(snapshot.clone()));
        self.backups.backup_number.store(backup_number, SeqCst);
        let satellite = self.clone();
        self.threads.spawn_finite_thread("snapshot", move || {
            satellite.maintain_snapshot(&snapshot);
            Ok(())
        });
    }

    fn release_snapshot(&self, backup_number: u64) {
        let _guard = self.backups.lock_last_use();
        if self.backups.backup_number.fetch_max(backup_number, SeqCst) <= backup_number {
            self.directory.get_current_snapshot().replace_snapshot(None);
            self.backups.frame_number.store(0, SeqCst);
        }
    }

    fn find_snapshot(&self, id: SnapshotId) -> Option<Arc<Snapshot>> {
        self.directory.get_current_snapshot().get_snapshot().filter(|it| it.get_id() == id)
    }

    /// Completes `snapshot`, and deletes it once it is released, superseded or expired, or its space is needed.
    fn maintain_snapshot(&self, snapshot: &Snapshot) {
        let id = snapshot.get_id();
        tracing::info!(id.backup_number, "keeping a snapshot for a backup");
        self.wal.wake_thread();
        let started_at = Instant::now();
        while snapshot.is_wal_pending() && self.find_snapshot(id).is_some() {
            // The log's thread may be waiting for space, or for a hung disk.
            if self.is_disk_full() || started_at.elapsed() > WAL_TIMEOUT {
                snapshot.abandon_capture("its disk is full or does not respond");
            }
            thread::sleep(WAL_POLL_INTERVAL);
        }
        snapshot.complete_capture(&self.archive, &self.backups.media);
        let mut recorded_use = None;
        while self.find_snapshot(id).is_some() {
            let last_use = *self.backups.lock_last_use();
            if recorded_use.replace(last_use) != Some(last_use)
                && let Err(error) = snapshot.record_use(SystemTime::now() - last_use.elapsed())
            {
                tracing::debug!(%error, "a restart may delete the snapshot early");
            }
            thread::sleep(EXPIRY_POLL_INTERVAL);
            let idle_time = self.backups.lock_last_use().elapsed();
            let is_space_low = self.is_disk_full() || !self.directory.has_snapshot_space();
            if idle_time > EXPIRY_TIMEOUT || is_space_low {
                tracing::info!(?idle_time, is_space_low, "deleting a backup's snapshot");
                self.release_snapshot(id.backup_number);
            }
        }
        if let Err(error) = snapshot.delete_files() {
            tracing::warn!(%error, "cannot delete a snapshot; the next start tries again");
        }
    }

    fn read_snapshot(&self, id: SnapshotId, offset: u64) -> Result<BackupResponse, Error> {
        let snapshot = self.find_snapshot(id).ok_or_else(|| DELETION_CAUSE.to_owned());
        let chunk = snapshot.and_then(|snapshot| snapshot.read_chunk(offset));
        chunk.map(BackupResponse::SnapshotChunk).map_err(|cause| {
            let detail = format!("the snapshot of satellite {} is lost: {cause}", self.id);
            Error::new(ErrorCode::NotFound, detail)
        })
    }
}
