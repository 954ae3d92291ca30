//! [`Snapshot`]: a satellite's disk at one instant, as hard links in a subdirectory of that disk.
//!
//! The instant is that of [`CurrentSnapshot::replace_snapshot`]. Each store reads the current snapshot
//! before it changes a file, and first links what the change would affect. So a snapshot has every
//! write that was complete at that instant, and none that began later, like a disk after a power loss.
//!
//! The directory is synced before any later write. A satellite that restarts with such a write therefore
//! finds the backup's number too.

mod stream;

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use rustc_hash::FxHashSet;
use zimra_protocol::backup::{SnapshotId, SnapshotState};

use self::stream::Index;
pub use self::stream::unpack_snapshot;
use crate::directory::{IDENTITY_FILE_NAME, create_directory, remove_if_present};
use crate::error::IoContext;
use crate::slots::{GENERATION_PREFIX, list_names};
use crate::{ArchiveStore, MediaFiles, SatelliteDirectory, StorageError};

const DIRECTORY_PREFIX: &str = "snapshot-";
/// The directory of a marker, which is empty.
const MARKER_PREFIX: &str = "cut-";

/// The snapshot that a satellite's stores must maintain. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct CurrentSnapshot(Arc<Mutex<Option<Arc<Snapshot>>>>);

impl CurrentSnapshot {
    /// Returns the snapshot, if there is one.
    pub fn get_snapshot(&self) -> Option<Arc<Snapshot>> {
        lock_mutex(&self.0).clone()
    }

    /// Fixes the content of `snapshot`, and abandons the previous one. It does no I/O.
    pub fn replace_snapshot(&self, snapshot: Option<Arc<Snapshot>>) {
        *lock_mutex(&self.0) = snapshot;
    }
}

/// A store whose files are linked all at once.
#[derive(Clone, Copy)]
pub(crate) enum Store {
    Wal,
    Archive,
}

/// The links for one backup.
#[derive(Debug)]
pub struct Snapshot {
    id: SnapshotId,
    satellite_path: PathBuf,
    path: PathBuf,
    is_marker: bool,
    creation: OnceLock<()>,
    /// By [`Store`].
    captures: [OnceLock<()>; 2],
    /// The users' files that have changed since the snapshot's instant; `None` once all are linked.
    changed_files: Mutex<Option<FxHashSet<PathBuf>>>,
    /// The index, or the first failure.
    result: OnceLock<Result<Index, String>>,
}

impl Snapshot {
    /// Returns a new snapshot of `directory`. It does no I/O.
    pub fn new(directory: &SatelliteDirectory, backup_number: u64) -> Self {
        Self::from_id(directory, SnapshotId { backup_number, nonce: rand::random() }, false)
    }

    /// Returns a snapshot that only makes `backup_number` durable. It links no file, and fails.
    pub fn new_marker(directory: &SatelliteDirectory, backup_number: u64) -> Self {
        Self::from_id(directory, SnapshotId { backup_number, nonce: 0 }, true)
    }

    fn from_id(directory: &SatelliteDirectory, id: SnapshotId, is_marker: bool) -> Self {
        let prefix = if is_marker { MARKER_PREFIX } else { DIRECTORY_PREFIX };
        let name = format!("{prefix}{}-{}", id.backup_number, id.nonce);
        Self {
            id,
            satellite_path: directory.get_path().into(),
            path: directory.get_path().join(name),
            is_marker,
            creation: OnceLock::new(),
            captures: Default::default(),
            changed_files: Mutex::new(Some(FxHashSet::default())),
            result: OnceLock::new(),
        }
    }

    /// Returns the snapshots that earlier processes left in `directory`, oldest first. One that was
    /// incomplete has failed.
    pub fn load_all(directory: &SatelliteDirectory) -> Result<Vec<Self>, StorageError> {
        let parse_id = |name: &String| {
            let marker_id = name.strip_prefix(MARKER_PREFIX);
            let (number, nonce) =
                marker_id.or(name.strip_prefix(DIRECTORY_PREFIX))?.split_once('-')?;
            let id = SnapshotId { backup_number: number.parse().ok()?, nonce: nonce.parse().ok()? };
            Some((id, marker_id.is_some()))
        };
        let names = list_names(directory.get_path())?;
        let mut snapshots =
            Vec::from_iter(names.iter().filter_map(parse_id).map(|(id, is_marker)| {
                let snapshot = Self::from_id(directory, id, is_marker);
                let result =
                    Index::load(&snapshot.path).ok_or("a restart interrupted it".to_owned());
                Self { result: result.into(), ..snapshot }
            }));
        snapshots.sort_by_key(|snapshot| snapshot.id.backup_number);
        Ok(snapshots)
    }

    /// Returns the snapshot's id.
    pub fn get_id(&self) -> SnapshotId {
        self.id
    }

    /// Returns the snapshot's progress. It never waits for the disk.
    pub fn get_state(&self) -> SnapshotState {
        match self.result.get() {
            None => SnapshotState::Capturing,
            Some(Ok(index)) => SnapshotState::Complete(index.get_stream_bytes()),
            Some(Err(cause)) => SnapshotState::Failed(cause.clone()),
        }
    }

    /// Returns whether the log's thread has yet to link its segments; see [`crate::Wal::wake_thread`].
    pub fn is_wal_pending(&self) -> bool {
        self.result.get().is_none() && self.captures[Store::Wal as usize].get().is_none()
    }

    /// Fails the snapshot with `cause`, unless it has a result. It never waits for the disk.
    pub fn abandon_capture(&self, cause: &str) {
        _ = self.result.set(Err(cause.to_owned()));
    }

    /// Stores the time of the operator's latest request, for the next process.
    pub fn record_use(&self, time: SystemTime) -> Result<(), StorageError> {
        let result = File::open(&self.path).and_then(|directory| directory.set_modified(time));
        result.describe_error("set the time of", &self.path)
    }

    /// Returns the age of that time, or `None` if it is unreadable or in the future.
    pub fn measure_idle_time(&self) -> Option<Duration> {
        self.path.metadata().ok()?.modified().ok()?.elapsed().ok()
    }

    /// Links all that no write has linked yet, and writes the index.
    pub fn complete_capture(&self, archive: &ArchiveStore, media: &MediaFiles) {
        archive.capture_files(self);
        self.run_step(|| {
            if self.is_wal_pending() {
                return Err("it was abandoned".to_owned());
            }
            let link_remainder = || {
                media.visit_files(|path| self.link_unchanged_file(path, false))?;
                let is_copied = |name: &&String| {
                    *name == IDENTITY_FILE_NAME || name.starts_with(GENERATION_PREFIX)
                };
                let names = list_names(&self.satellite_path)?;
                let mut paths =
                    names.iter().filter(is_copied).map(|it| self.satellite_path.join(it));
                paths.try_for_each(|path| self.link_file(&path))?;
                *lock_mutex(&self.changed_files) = None;
                Index::create(&self.path)
            };
            let index = link_remainder().map_err(|error| error.to_string())?;
            _ = self.result.set(Ok(index));
            Ok(())
        });
        *lock_mutex(&self.changed_files) = None;
    }

    /// Returns the part of the complete snapshot's stream that starts at `offset`.
    pub fn read_chunk(&self, offset: u64) -> Result<Bytes, String> {
        let index = self.result.get().ok_or("it is incomplete")?.as_ref()?;
        index.read_chunk(&self.path, offset).map_err(|error| error.to_string())
    }

    /// Deletes the links.
    pub fn delete_files(&self) -> Result<(), StorageError> {
        remove_if_present(&self.path)
    }

    /// Calls `link_files` unless `store` is captured, and waits for any concurrent call.
    pub(crate) fn capture_store(
        &self,
        store: Store,
        link_files: impl FnOnce() -> Result<(), String>,
    ) {
        self.captures[store as usize].get_or_init(|| self.run_step(link_files));
    }

    /// Must precede each creation, change or removal of the user's file at `path`.
    pub(crate) fn preserve_file(&self, path: &Path) {
        self.run_step(|| self.link_unchanged_file(path, true).map_err(|error| error.to_string()));
    }

    /// Adds the file at `path`, which is below the satellite's directory and never shrinks.
    pub(crate) fn link_file(&self, path: &Path) -> Result<(), StorageError> {
        fs::hard_link(path, self.prepare_target(path)?).describe_error("link", path)
    }

    /// Adds an empty file in place of that at `path`.
    pub(crate) fn add_empty_file(&self, path: &Path) -> Result<(), StorageError> {
        let target = self.prepare_target(path)?;
        File::create(&target).map(drop).describe_error("create", &target)
    }

    /// A failure of `step` fails the snapshot, and never the write that waits for it.
    fn run_step(&self, step: impl FnOnce() -> Result<(), String>) {
        let record_failure = |cause| _ = self.result.set(Err(cause));
        self.creation.get_or_init(|| {
            if self.result.get().is_none() {
                create_directory(&self.path).unwrap_or_else(|it| record_failure(it.to_string()));
            }
            if self.is_marker {
                record_failure("the satellite has started after the backup".to_owned());
            }
        });
        if self.result.get().is_none() {
            step().unwrap_or_else(record_failure);
        }
    }

    fn link_unchanged_file(&self, path: &Path, is_changing: bool) -> Result<(), StorageError> {
        let mut guard = lock_mutex(&self.changed_files);
        let Some(changed_files) = guard.as_mut().filter(|it| !it.contains(path)) else {
            return Ok(());
        };
        if is_changing {
            changed_files.insert(path.into());
        }
        match self.link_file(path) {
            Err(StorageError::Io { cause, .. })
                if matches!(cause.kind(), ErrorKind::NotFound | ErrorKind::AlreadyExists) =>
            {
                Ok(())
            }
            result => result,
        }
    }

    fn prepare_target(&self, path: &Path) -> Result<PathBuf, StorageError> {
        let relative_path = path.strip_prefix(&self.satellite_path).map_err(std::io::Error::other);
        let target = self.path.join(relative_path.describe_error("link", path)?);
        let parent = target.parent().unwrap_or(&self.path);
        fs::create_dir_all(parent).describe_error("create", parent)?;
        Ok(target)
    }
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
