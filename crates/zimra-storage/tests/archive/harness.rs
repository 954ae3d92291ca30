//! [`Fixture`]: an archive store in a temporary directory.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use tempfile::TempDir;
use zimra_protocol::{KeyValueStore, StoreError, WriteKind};
use zimra_storage::ArchiveStore;

use crate::files::{Snapshot, wait_until};

pub(crate) const DAY: Duration = Duration::from_secs(86_400);

pub(crate) struct Fixture {
    store: Option<ArchiveStore>,
    pub(crate) directory: PathBuf,
    pub(crate) retention: Duration,
    pub(crate) verification_interval: Duration,
    pub(crate) root: TempDir,
    host_directory: Arc<TempDir>,
}

impl Fixture {
    pub(crate) fn new() -> Self {
        Self::create_on_host(Arc::new(tempfile::tempdir().unwrap()))
    }

    /// Returns the store of another satellite of the same host.
    pub(crate) fn create_sibling(&self) -> Self {
        Self::create_on_host(self.host_directory.clone())
    }

    fn create_on_host(host_directory: Arc<TempDir>) -> Self {
        let root = tempfile::tempdir_in(host_directory.path()).unwrap();
        let directory = root.path().join("archive");
        let mut fixture = Self {
            store: None,
            directory,
            retention: DAY,
            verification_interval: Duration::from_secs(1 << 40),
            root,
            host_directory,
        };
        fixture.restart_store();
        fixture
    }

    pub(crate) fn get_store(&self) -> &ArchiveStore {
        self.store.as_ref().unwrap()
    }

    /// The new store opens its files when it is first used.
    pub(crate) fn restart_store(&mut self) {
        self.store = None;
        self.store = Some(
            ArchiveStore::open(&self.directory, self.retention, self.verification_interval)
                .unwrap(),
        );
    }

    pub(crate) fn write_value(&self, key: &str, value: &str) -> Result<(), StoreError> {
        self.get_store().write_batch(vec![(key.into(), value.into())], WriteKind::Update)
    }

    pub(crate) fn erase_value(&self, key: &str) {
        let entries = vec![(key.into(), "tombstone".into())];
        self.get_store().write_batch(entries, WriteKind::Erasure).unwrap();
    }

    pub(crate) fn read_value(&self, key: &str) -> Result<Option<String>, StoreError> {
        Ok(self.get_store().get(key.as_bytes())?.map(|value| String::from_utf8(value).unwrap()))
    }

    /// Writes a batch that exceeds the memtable.
    pub(crate) fn write_filler(&self, round: usize) -> Result<(), StoreError> {
        let build_entry =
            |index| (format!("filler {index}").into(), round.to_string().repeat(10_000).into());
        self.get_store().write_batch((0..200).map(build_entry).collect(), WriteKind::Update)
    }

    /// Moves all batches so far into a table.
    pub(crate) fn fill_table(&self, round: usize) {
        self.write_filler(round).unwrap();
        wait_until(|| Snapshot::take(&self.directory.join("journal")).0.is_empty());
    }

    pub(crate) fn wait_for_metric(&self, name: &str, value: u64) {
        wait_until(|| self.get_store().list_metrics().contains(&(name, value)));
    }

    /// Waits for a whole pass over the tables, which must take more than one verification.
    pub(crate) fn wait_for_complete_verification(&self) {
        let cursor_path = self.directory.join("verification-cursor");
        for is_present in [false, true, false] {
            wait_until(|| cursor_path.exists() == is_present);
        }
    }

    pub(crate) fn take_snapshot(&self) -> Snapshot {
        Snapshot::take(self.root.path())
    }
}
