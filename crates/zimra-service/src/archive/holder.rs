//! [`Holder`]: one satellite's copies of its partitions. Every method blocks.
//!
//! A batch and its version are written atomically. Sequence numbers are consecutive and values
//! have checksums, so a lost or corrupt record is detected when it is read. The partition's version
//! then drops to 0: it answers no further read, and repair overwrites it batch by batch.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range, RangeInclusive};
use std::sync::{Arc, PoisonError, RwLock};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use zimra_protocol::{KeyValueStore, MediaStore, StoreError, WriteKind, codec};
use zimra_social::streams::{Manifest, Record};

use super::PartitionId;
use super::calls::EraseRecords;
use super::layout::{decode_value, encode_entry, verify_value};
use super::media::{CheckedFiles, MediaHolder, PendingFile};
use super::obsolete_copies::CopyRegistry;
use super::placement::Placement;
use super::reconciliation::Confirmation;
use crate::Service;
use crate::steps::STEP_BYTES;

const MAX_PAGE_PARTITIONS: usize = 1024;

/// A manifest with the records of its ranges.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Batch {
    pub(super) manifest: Manifest,
    pub(super) records: Vec<Record>,
}

/// A store's copy of one partition.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct ListedCopy {
    pub(super) partition: PartitionId,
    pub(super) version: u64,
    placement: Option<Placement>,
}

impl ListedCopy {
    pub(super) fn get_placement(&self, service: &Service) -> Placement {
        self.placement.unwrap_or_else(|| self.partition.get_first_placement(service))
    }
}

/// Consecutive partitions of a store.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct VersionPage {
    pub(super) copies: Vec<ListedCopy>,
    /// The first partition of the next page.
    pub(super) next: Option<PartitionId>,
    /// In the first page of a reply to a peer, the files that no batch has yet.
    pub(super) pending_files: Vec<PendingFile>,
}

#[derive(Debug, thiserror::Error)]
pub(super) enum HolderError {
    #[error("the archive partition has version {stored}, expected at least {required}")]
    Stale { stored: u64, required: u64 },
    #[error("the archive partition follows another forced recovery after version {fork}")]
    Diverged { fork: u64 },
    #[error("the archive partition is being dropped")]
    Dropping,
    #[error("the archive partition has been dropped")]
    Dropped,
    #[error("the archive partition has changed since the files of the batch were checked")]
    UncheckedFile,
    #[error("the archive partition has a missing or corrupt entry")]
    Damaged,
    #[error("the records of the batch do not match its manifest")]
    InvalidBatch,
    #[error(transparent)]
    Store(#[from] StoreError),
}

pub(crate) struct Holder {
    /// A write excludes reads, so that a version and the records read with it belong together.
    store: RwLock<Arc<dyn KeyValueStore>>,
    /// The same store, for a check that must not wait for a write.
    unlocked_store: Arc<dyn KeyValueStore>,
    pub(super) confirmation: Confirmation,
    pub(super) copies: CopyRegistry,
    pub(super) media: MediaHolder,
}

impl Holder {
    pub(crate) fn new(store: Arc<dyn KeyValueStore>, media: Arc<dyn MediaStore>) -> Self {
        Self {
            store: RwLock::new(store.clone()),
            unlocked_store: store,
            confirmation: Confirmation::default(),
            copies: CopyRegistry::default(),
            media: MediaHolder::new(media),
        }
    }

    /// Returns whether the store has found its files to be corrupt. It alone does not block.
    pub(super) fn is_store_corrupt(&self) -> bool {
        self.unlocked_store.is_corrupt()
    }

    /// Lists the partitions from `first`, or from the start. A corrupt version is listed as 0.
    pub(super) fn list_versions(
        &self,
        first: Option<PartitionId>,
    ) -> Result<VersionPage, HolderError> {
        let [first_key, last_key] = [first.unwrap_or(PartitionId::MIN), PartitionId::MAX]
            .map(PartitionId::build_version_key);
        let mut page = VersionPage::default();
        let store = self.store.read().unwrap_or_else(PoisonError::into_inner);
        store.scan_range(&first_key, &last_key, &mut |key, bytes| {
            let partition = PartitionId::from_key(key);
            if page.copies.len() == MAX_PAGE_PARTITIONS && partition.is_some() {
                page.next = partition;
                return ControlFlow::Break(());
            }
            let version = decode_value(key, bytes).unwrap_or(0);
            page.copies.extend(partition.map(|partition| ListedCopy {
                partition,
                version,
                placement: None,
            }));
            ControlFlow::Continue(())
        })?;
        for copy in &mut page.copies {
            let stored = StoredPartition { store: &**store, partition: copy.partition };
            copy.placement = stored.find_placement()?;
        }
        Ok(page)
    }

    /// Runs `read` while no job writes the store.
    pub(super) fn read_store<T>(&self, read: impl FnOnce(&dyn KeyValueStore) -> T) -> T {
        read(&**self.store.read().unwrap_or_else(PoisonError::into_inner))
    }

    /// Runs `read` if `partition` has at least `required_version`.
    pub(super) fn read_partition<T>(
        &self,
        partition: PartitionId,
        required_version: u64,
        read: impl FnOnce(&StoredPartition) -> Result<T, HolderError>,
    ) -> Result<T, HolderError> {
        let store = self.store.read().unwrap_or_else(PoisonError::into_inner);
        let stored = StoredPartition { store: &**store, partition };
        stored.require_version(required_version)?;
        read(&stored)
    }

    /// Runs `write` while no other job uses the store.
    pub(super) fn write_partition<T>(
        &self,
        partition: PartitionId,
        write: impl FnOnce(&StoredPartition) -> Result<T, HolderError>,
    ) -> Result<T, HolderError> {
        let store = self.store.write().unwrap_or_else(PoisonError::into_inner);
        write(&StoredPartition { store: &**store, partition })
    }

    /// Syncs `placement`, unless it is the partition's first or the store has a later one.
    pub(super) fn store_placement(
        &self,
        partition: PartitionId,
        placement: Placement,
    ) -> Result<(), HolderError> {
        if placement.revision == 0 {
            return Ok(());
        }
        self.write_partition(partition, |stored| {
            let previous = stored.find_placement()?;
            if previous.is_some_and(|it| it == placement || it.revision > placement.revision) {
                return Ok(());
            }
            let mut entries = vec![encode_entry(partition.build_placement_key(), &placement)];
            // A listing finds a partition by its version.
            if stored.get_version()? == 0 {
                entries.push(encode_entry(partition.build_version_key(), &0_u64));
            }
            Ok(stored.store.write_batch(entries, WriteKind::Update)?)
        })
    }

    /// Syncs `batch`, unless `partition` already has it. `files` must have each of its files.
    pub(super) fn write_batch(
        &self,
        partition: PartitionId,
        batch: &Batch,
        files: &CheckedFiles,
    ) -> Result<(), HolderError> {
        self.write_partition(partition, |stored| {
            self.require_registered_copy(partition)?;
            stored.write_batch(batch, files)
        })?;
        self.finish_media_batch(partition, batch)
    }

    /// Syncs the tombstones of `call`, and leaves the partition's version as it is.
    pub(super) fn erase_records(&self, call: &EraseRecords) -> Result<(), HolderError> {
        self.write_partition(call.partition, |stored| stored.erase_records(call))?;
        self.remove_erased_files(call.partition, &call.ids)
    }

    /// Like [`Self::write_batch`] for a batch from another holder. If the batch is on another branch,
    /// that holder has all of it, so this one returns to the fork instead, and copies from there.
    pub(super) fn copy_batch(
        &self,
        partition: PartitionId,
        batch: &Batch,
        files: &CheckedFiles,
    ) -> Result<ControlFlow<()>, HolderError> {
        let store = self.store.write().unwrap_or_else(PoisonError::into_inner);
        let stored = StoredPartition { store: &**store, partition };
        self.require_registered_copy(partition)?;
        let fork = match stored.write_batch(batch, files) {
            Err(HolderError::Diverged { fork }) => fork,
            result => {
                drop(store);
                result?;
                return self.finish_media_batch(partition, batch).map(ControlFlow::Continue);
            }
        };
        let (stored_version, manifest) = (stored.get_version()?, &batch.manifest);
        if stored_version < manifest.version {
            let mut entries =
                stored.build_void_entries(fork, stored_version, manifest.base_version)?;
            entries.push(encode_entry(partition.build_version_key(), &fork));
            store.write_batch(entries, WriteKind::Erasure)?;
        }
        Ok(ControlFlow::Break(()))
    }

    /// Invalidates the data that `error` shows to be wrong.
    pub(super) fn discard_damage(
        &self,
        partition: Option<PartitionId>,
        error: &HolderError,
    ) -> Result<(), StoreError> {
        let lock_store = || {
            tracing::warn!(?partition, %error, "repairing the archive");
            let store = self.store.write().unwrap_or_else(PoisonError::into_inner);
            self.confirmation.revoke();
            store
        };
        match (error, partition) {
            (HolderError::Damaged, Some(partition)) => {
                let entry = encode_entry(partition.build_version_key(), &0_u64);
                lock_store().write_batch(vec![entry], WriteKind::Update)
            }
            (HolderError::Store(StoreError::Corrupt(_)), _) => lock_store().reset(),
            _ => Ok(()),
        }
    }
}

/// One partition of a locked store.
pub(super) struct StoredPartition<'a> {
    pub(super) store: &'a dyn KeyValueStore,
    pub(super) partition: PartitionId,
}

impl StoredPartition<'_> {
    pub(super) fn get_version(&self) -> Result<u64, HolderError> {
        let key = self.partition.build_version_key();
        let bytes = self.store.get_cached(&key)?;
        bytes.map_or(Ok(0), |bytes| decode_value(&key, &bytes).ok_or(HolderError::Damaged))
    }

    /// Returns `None` for the first placement. The next audit replaces a corrupt entry.
    pub(super) fn find_placement(&self) -> Result<Option<Placement>, HolderError> {
        let key = self.partition.build_placement_key();
        Ok(self.store.get_cached(&key)?.and_then(|bytes| decode_value(&key, &bytes)))
    }

    /// Returns the batches that follow `version`, up to the first damaged one or until they exceed
    /// `limit_bytes`.
    pub(super) fn read_intact_batches(
        &self,
        mut version: u64,
        limit_bytes: usize,
    ) -> Result<Vec<Batch>, HolderError> {
        let (mut batches, mut size_bytes) = (Vec::new(), 0);
        while size_bytes < limit_bytes {
            let batch = match self.read_next_batch(version) {
                Ok(Some(batch)) => batch,
                Err(error) if batches.is_empty() => return Err(error),
                Ok(None) | Err(_) => break,
            };
            version = batch.manifest.version;
            size_bytes += codec::measure_size(&batch);
            batches.push(batch);
        }
        Ok(batches)
    }

    /// Returns whether the batch that follows `version` is stored and intact.
    pub(super) fn has_next_batch(&self, version: u64) -> Result<bool, HolderError> {
        match self.read_next_batch(version) {
            Err(HolderError::Damaged) => Ok(false),
            result => Ok(result?.is_some()),
        }
    }

    /// Rebuilds the batch after `version` from the current records, so it has no erased payload.
    fn read_next_batch(&self, version: u64) -> Result<Option<Batch>, HolderError> {
        match self.scan_manifests(version.saturating_add(1)..=u64::MAX, 1)?.pop() {
            Some(manifest) if manifest.base_version <= version => {
                let records = self.read_records(&manifest.list_ids().collect::<Vec<_>>())?;
                Ok(Some(Batch { manifest, records }))
            }
            _ if version < self.get_version()? => Err(HolderError::Damaged),
            _ => Ok(None),
        }
    }

    fn write_batch(&self, batch: &Batch, files: &CheckedFiles) -> Result<(), HolderError> {
        let Batch { manifest, records } = batch;
        let stored_version = self.require_version(manifest.base_version)?;
        if stored_version >= manifest.version {
            return Ok(());
        }
        if stored_version == 0 && self.is_dropping()? {
            return Err(HolderError::Dropping);
        }
        if manifest.list_ids().take(records.len() + 1).count() != records.len() {
            return Err(HolderError::InvalidBatch);
        }
        let mut entries = vec![
            encode_entry(self.partition.build_version_key(), &manifest.version),
            encode_entry(self.partition.build_manifest_key(manifest.version), manifest),
        ];
        let has_lost_batches = stored_version > manifest.base_version;
        entries.extend(self.build_erased_entries(&manifest.erasures)?);
        if !manifest.erasures.is_empty() {
            entries.push(self.build_erasure_entry(&manifest.erasures)?);
        }
        if has_lost_batches {
            let fork = manifest.base_version;
            entries.extend(self.build_void_entries(fork, stored_version, fork)?);
        }
        entries.extend(self.build_chunk_entries(batch));
        entries.extend(self.build_index_entries(batch));
        entries.extend(self.build_file_entries(batch, files)?);
        if has_lost_batches {
            // A new chunk replaces the empty one with its key.
            let mut unique_entries = BTreeMap::new();
            unique_entries.extend(entries);
            entries = Vec::from_iter(unique_entries);
        }
        // A copy from another holder has tombstones already, so its old erasures are not overdue.
        let erased_records = self.find_records(&manifest.erasures)?;
        let kind = if erased_records.iter().flatten().any(|it| it.get_payload().is_some()) {
            WriteKind::ErasureSince(manifest.get_seal_time())
        } else if !erased_records.is_empty() || has_lost_batches {
            WriteKind::Erasure
        } else {
            WriteKind::Update
        };
        Ok(self.store.write_batch(entries, kind)?)
    }

    /// Returns the first manifest within `versions` that has erasures.
    pub(super) fn find_erasures(
        &self,
        mut versions: Range<u64>,
    ) -> Result<Option<Manifest>, HolderError> {
        while !versions.is_empty() {
            match self.scan_manifests(versions.start..=versions.end - 1, 1)?.pop() {
                Some(manifest) if manifest.erasures.is_empty() => {
                    versions.start = manifest.version + 1
                }
                manifest => return Ok(manifest),
            }
        }
        Ok(None)
    }

    /// Verifies the manifests, records and index entries after `version`, and returns the last
    /// version verified.
    pub(super) fn verify_batches(&self, mut version: u64) -> Result<u64, HolderError> {
        let mut size_bytes = 0;
        while size_bytes < STEP_BYTES
            && let Some(batch) = self.read_next_batch(version)?
        {
            size_bytes += codec::measure_size(&batch);
            for (key, _) in self.build_index_entries(&batch) {
                if self.store.get(&key)?.is_none_or(|bytes| verify_value(&key, &bytes).is_none()) {
                    return Err(HolderError::Damaged);
                }
            }
            version = batch.manifest.version;
        }
        Ok(version)
    }

    pub(super) fn require_version(&self, required: u64) -> Result<u64, HolderError> {
        let stored = self.get_version()?;
        if stored < required {
            return Err(HolderError::Stale { stored, required });
        }
        self.find_fork(required, stored)?
            .map_or(Ok(stored), |fork| Err(HolderError::Diverged { fork }))
    }

    /// Returns whether the partition has every batch up to `version`.
    pub(super) fn has_version(&self, version: u64) -> Result<bool, HolderError> {
        match self.require_version(version) {
            Err(HolderError::Stale { .. } | HolderError::Diverged { .. }) => Ok(false),
            result => result.map(|_| true),
        }
    }

    pub(super) fn scan_manifests(
        &self,
        versions: RangeInclusive<u64>,
        limit: usize,
    ) -> Result<Vec<Manifest>, HolderError> {
        let [first_key, last_key] =
            [*versions.start(), *versions.end()].map(|it| self.partition.build_manifest_key(it));
        self.scan_values(&first_key, &last_key, limit)
    }

    pub(super) fn get_value<T: DeserializeOwned>(
        &self,
        key: &[u8],
    ) -> Result<Option<T>, HolderError> {
        let bytes = self.store.get(key)?;
        bytes.map(|bytes| decode_value(key, &bytes).ok_or(HolderError::Damaged)).transpose()
    }

    pub(super) fn scan_values<T: DeserializeOwned>(
        &self,
        first_key: &[u8],
        last_key: &[u8],
        limit: usize,
    ) -> Result<Vec<T>, HolderError> {
        let mut values = Vec::new();
        self.store.scan_range(first_key, last_key, &mut |key, bytes| {
            values.push(decode_value(key, bytes).ok_or(HolderError::Damaged));
            if values.len() < limit { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        values.into_iter().collect()
    }
}
