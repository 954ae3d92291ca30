//! [`ArchiveStore`]: the archive's [`KeyValueStore`], a log-structured merge tree with a journal.
//!
//! Damage that any operation finds, in the background too, makes every further one fail until the
//! store is reset. Its holder then copies its partitions from the other holders.

mod database;
mod error;
mod loader;
mod maintenance;
mod migration;
mod old_tree;
mod reservation;
mod tables;
mod tasks;

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, RwLock, RwLockWriteGuard};
use std::time::{Duration, Instant, UNIX_EPOCH};

use rustix::io::Errno;
use zimra_protocol::{EntryVisitor, KeyValueStore, StoreError, WriteKind};

use self::database::Database;
use self::error::Failure;
pub use self::loader::ArchiveLoader;
use self::maintenance::Maintenance;
use crate::error::IoContext;
use crate::free_space::{RESERVED_BYTES, measure_available_bytes};
use crate::{CurrentSnapshot, Snapshot, StorageError, snapshot};

/// The subdirectory of a satellite's disk that holds its archive store.
pub const ARCHIVE_DIRECTORY: &str = "archive";
/// The store is reported as unwritable for this long after a failed write, unless a later one succeeds.
const WRITE_FAILURE_REPORT_DURATION: Duration = Duration::from_secs(60);
/// A removal may use the reserve of the write-ahead log down to this, because it frees the disk.
const REMOVAL_RESERVE_BYTES: u64 = RESERVED_BYTES / 16;

/// An emulated fault of the archive's disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ArchiveFault {
    /// Every sync of a batch fails, after the batch is written.
    FailingSync,
    /// Every read of the present files fails with `EIO`.
    FailingRead,
    /// The store measures at most this many bytes of free space.
    LimitedSpace(u64),
}

/// A satellite's archive shards. It opens no file and starts no thread until it is used, or until
/// its files are due to be verified or purged.
pub struct ArchiveStore(Arc<Store>, CurrentSnapshot);

struct Store {
    directory: PathBuf,
    /// Each operation holds the read lock, so that no two openings use the files at once.
    database: RwLock<Option<Database>>,
    health: Mutex<Health>,
    maintenance: Maintenance,
    /// How often the journal or the list of tables was repaired from memory.
    repair_count: AtomicU64,
}

#[derive(Default)]
struct Health {
    damage: Option<String>,
    unwritable_until: Option<Instant>,
    /// The times at which the emulated faults end.
    failing_sync_until: Option<Instant>,
    failing_read_until: Option<Instant>,
    limited_space_until: Option<Instant>,
    space_limit_bytes: u64,
}

fn is_active(fault_end: Option<Instant>) -> bool {
    fault_end.is_some_and(|end| Instant::now() < end)
}

impl ArchiveStore {
    /// Returns the store in the absolute `directory`, which is created by the first write. An erased
    /// value leaves its files within `deleted_text_retention`. Its files are verified every
    /// `verification_interval`.
    pub fn open(
        directory: &Path,
        deleted_text_retention: Duration,
        verification_interval: Duration,
    ) -> Result<Self, StorageError> {
        let store = Arc::new(Store {
            directory: directory.into(),
            database: RwLock::default(),
            health: Mutex::default(),
            maintenance: Maintenance::new(directory, deleted_text_retention, verification_interval),
            repair_count: AtomicU64::new(0),
        });
        Maintenance::wake_thread(&store)?;
        if directory.join(migration::KEYSPACES_DIRECTORY).exists() {
            // A conversion can outlast a read. The first operation meets its error again.
            drop(store.lock_open_database());
        }
        Ok(Self(store, CurrentSnapshot::default()))
    }

    /// Makes the store maintain `current_snapshot`.
    pub fn with_snapshots(mut self, current_snapshot: &CurrentSnapshot) -> Self {
        self.1 = current_snapshot.clone();
        self
    }

    /// Links the store's files into `snapshot`, unless it has them. Only writes wait meanwhile.
    pub(crate) fn capture_files(&self, snapshot: &Snapshot) {
        snapshot.capture_store(snapshot::Store::Archive, || {
            if self.0.is_absent() {
                return Ok(());
            }
            let link_markers = || self.0.maintenance.link_purge_marker(snapshot);
            // A failure to link is no damage of the store.
            let result = self.0.run_operation(|it| Ok(it.link_files(snapshot, link_markers)));
            result.map_err(|error| error.to_string())?.map_err(|error| error.to_string())
        });
    }

    fn maintain_snapshot(&self) {
        self.1.get_snapshot().inspect(|snapshot| self.capture_files(snapshot));
    }

    /// Emulates `fault` for `duration`, in place of an earlier fault of the same kind.
    pub fn inject_fault(&self, fault: ArchiveFault, duration: Duration) {
        let (mut health, end) = (self.0.lock_health(), Some(Instant::now() + duration));
        match fault {
            ArchiveFault::FailingSync => health.failing_sync_until = end,
            ArchiveFault::FailingRead => health.failing_read_until = end,
            ArchiveFault::LimitedSpace(bytes) => {
                (health.limited_space_until, health.space_limit_bytes) = (end, bytes);
            }
        }
    }

    /// Returns the store's metrics by name. It never waits for the disk.
    pub fn list_metrics(&self) -> Vec<(&'static str, u64)> {
        let is_unwritable = is_active(self.0.lock_health().unwritable_until);
        vec![
            ("damaged_stores", self.is_corrupt().into()),
            ("unwritable_archive_stores", is_unwritable.into()),
            ("repaired_logs_total", self.0.repair_count.load(Relaxed)),
            ("overdue_purges", self.0.maintenance.is_purge_overdue().into()),
        ]
    }

    /// Syncs `entries`, unless the disk has less than `reserve_bytes` free.
    fn write_entries(
        &self,
        entries: Vec<(Vec<u8>, Vec<u8>)>,
        kind: WriteKind,
        reserve_bytes: u64,
    ) -> Result<(), StoreError> {
        self.maintain_snapshot();
        let Store { maintenance, .. } = &*self.0;
        self.0.run_operation(|database| {
            // The last batch may enter the reserve, so that a disk that refuses one counts as full.
            self.0.require_free_bytes(reserve_bytes)?;
            let is_sync_failing = is_active(self.0.lock_health().failing_sync_until);
            let write = || database.write_batch(entries, is_sync_failing);
            let is_erasure = kind != WriteKind::Update;
            let start_time = match kind {
                WriteKind::ErasureSince(time) => Some(UNIX_EPOCH + Duration::from_micros(time.0)),
                _ => None,
            };
            let result =
                if is_erasure { maintenance.run_erasure(start_time, write) } else { write() };
            let needs_flush = database.needs_flush() || database.is_compaction_behind();
            if needs_flush {
                maintenance.request_flush();
            }
            if needs_flush || is_erasure {
                Maintenance::wake_thread(&self.0)?;
            }
            result
        })
    }

    /// Returns the default value, and creates no file, if nothing was ever written.
    fn run_read<T: Default>(
        &self,
        read: impl FnOnce(&Database) -> lsm_tree::Result<T>,
    ) -> Result<T, StoreError> {
        if self.0.is_absent() {
            return Ok(T::default());
        }
        self.0.run_operation(|database| {
            if is_active(self.0.lock_health().failing_read_until) {
                return Err(lsm_tree::Error::Io(Errno::IO.into()).into());
            }
            Ok(read(database)?)
        })
    }
}

impl Drop for ArchiveStore {
    fn drop(&mut self) {
        self.0.maintenance.stop_thread();
    }
}

impl Store {
    fn lock_health(&self) -> MutexGuard<'_, Health> {
        self.health.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn lock_database(&self) -> RwLockWriteGuard<'_, Option<Database>> {
        self.database.write().unwrap_or_else(PoisonError::into_inner)
    }

    fn close_database(&self) {
        *self.lock_database() = None;
    }

    fn is_corrupt(&self) -> bool {
        self.lock_health().damage.is_some()
    }

    fn is_absent(&self) -> bool {
        let database = self.database.read().unwrap_or_else(PoisonError::into_inner);
        database.is_none()
            && !self.is_corrupt()
            && self.directory.symlink_metadata().is_err_and(|it| it.kind() == ErrorKind::NotFound)
    }

    /// Fails unless `size_bytes` are free beside the reserve of the write-ahead log.
    fn require_space(&self, size_bytes: u64) -> Result<(), Failure> {
        self.require_free_bytes(RESERVED_BYTES + size_bytes)
    }

    /// The files of a corrupt store are deleted early if they keep the disk from having `required_bytes`,
    /// or count as full.
    fn require_free_bytes(&self, required_bytes: u64) -> Result<(), Failure> {
        let mut available_bytes = measure_available_bytes(&self.directory)?;
        let health = self.lock_health();
        if is_active(health.limited_space_until) {
            available_bytes = available_bytes.min(health.space_limit_bytes);
        }
        drop(health);
        if available_bytes < required_bytes + RESERVED_BYTES {
            self.maintenance.expire_corrupt_files();
        }
        if available_bytes < required_bytes {
            return Err(Failure::Temporary(format!(
                "the disk has blocks and inodes for {available_bytes} bytes, expected at least {required_bytes}"
            )));
        }
        Ok(())
    }

    /// Closes the corrupt store, and moves its files away. It stays corrupt until it is reset.
    fn discard_corrupt_files(
        self: &Arc<Self>,
        database: &mut Option<Database>,
    ) -> Result<(), StorageError> {
        *database = None;
        self.maintenance.move_corrupt_files()?;
        Maintenance::wake_thread(self)
    }

    /// Opens the database unless it is open, and returns its exclusive lock.
    fn lock_open_database(
        self: &Arc<Self>,
    ) -> Result<RwLockWriteGuard<'_, Option<Database>>, StoreError> {
        let mut database = self.lock_database();
        if database.is_none() {
            *database = Some(self.run_unless_damaged(|| {
                let database = self.open_database()?;
                self.maintenance.schedule_verification();
                Maintenance::wake_thread(self)?;
                Ok(database)
            })?);
        }
        Ok(database)
    }

    fn run_operation<T>(
        self: &Arc<Self>,
        operation: impl FnOnce(&Database) -> Result<T, Failure>,
    ) -> Result<T, StoreError> {
        // Damage is recorded under the lock, so that it never refers to files that were replaced.
        let mut guard = self.database.read().unwrap_or_else(PoisonError::into_inner);
        if guard.is_none() {
            drop(guard);
            guard = RwLockWriteGuard::downgrade(self.lock_open_database()?);
        }
        self.run_unless_damaged(|| operation(guard.as_ref().expect("the database is open")))
    }

    /// Like [`Self::run_operation`], while no other operation runs. `operation` owns the database, and
    /// returns it unless it is to be opened again.
    fn run_exclusive_operation(
        self: &Arc<Self>,
        operation: impl FnOnce(Database) -> Result<Option<Database>, Failure>,
    ) -> Result<(), StoreError> {
        let mut guard = self.lock_open_database()?;
        *guard =
            self.run_unless_damaged(|| operation(guard.take().expect("the database is open")))?;
        Ok(())
    }

    fn run_unless_damaged<T>(
        &self,
        operation: impl FnOnce() -> Result<T, Failure>,
    ) -> Result<T, StoreError> {
        if let Some(detail) = &self.lock_health().damage {
            return Err(StoreError::Corrupt(detail.clone()));
        }
        operation().map_err(|failure| match failure {
            Failure::Damage(cause) => {
                let detail = format!("{}: {cause}", self.directory.display());
                StoreError::Corrupt(self.lock_health().damage.insert(detail).clone())
            }
            Failure::Temporary(cause) => {
                StoreError::Unavailable(format!("{}: {cause}", self.directory.display()))
            }
        })
    }

    fn open_database(&self) -> Result<Database, Failure> {
        let old_path = self.directory.join(migration::KEYSPACES_DIRECTORY);
        if old_path.try_exists().describe_error("find", &old_path)? {
            return self.maintenance.run_erasure(None, || {
                migration::migrate_store(&self.directory)?;
                Database::open(&self.directory)
            });
        }
        Database::open(&self.directory)
    }
}

impl KeyValueStore for ArchiveStore {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        self.run_read(|database| database.get_value(key))
    }

    fn get_cached(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        self.run_read(|database| database.get_cached_value(key))
    }

    fn scan_range(
        &self,
        first: &[u8],
        last: &[u8],
        visit: &mut EntryVisitor<'_>,
    ) -> Result<(), StoreError> {
        self.run_read(|database| database.scan_range(first, last, visit))
    }

    fn write_batch(
        &self,
        entries: Vec<(Vec<u8>, Vec<u8>)>,
        kind: WriteKind,
    ) -> Result<(), StoreError> {
        let result = self.write_entries(entries, kind, RESERVED_BYTES);
        self.0.lock_health().unwritable_until = matches!(result, Err(StoreError::Unavailable(_)))
            .then(|| Instant::now() + WRITE_FAILURE_REPORT_DURATION);
        result
    }

    fn write_removal(
        &self,
        entries: Vec<(Vec<u8>, Vec<u8>)>,
        kind: WriteKind,
    ) -> Result<(), StoreError> {
        self.write_entries(entries, kind, REMOVAL_RESERVE_BYTES)
    }

    fn is_corrupt(&self) -> bool {
        self.0.is_corrupt()
    }

    /// Does nothing unless the store is corrupt, so that two reports of one fault reset it once.
    fn reset(&self) -> Result<(), StoreError> {
        let store = &self.0;
        if !store.is_corrupt() {
            return Ok(());
        }
        self.maintain_snapshot();
        let mut database = store.lock_database();
        if store.is_corrupt() {
            store
                .discard_corrupt_files(&mut database)
                .map_err(|error| StoreError::Unavailable(error.to_string()))?;
            let mut health = store.lock_health();
            (health.damage, health.failing_read_until) = (None, None);
        }
        Ok(())
    }
}
