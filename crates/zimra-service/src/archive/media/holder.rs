//! One satellite's files, and their index in its archive store. Every method that uses a store blocks.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use serde::{Deserialize, Serialize};
use zimra_protocol::hash::hash_bytes;
use zimra_protocol::{MediaName, MediaStage, MediaStore, SatelliteId};
use zimra_social::media::MediaRecord;
use zimra_social::streams::{Record, RecordId, StreamId};

use super::StoredFile;
use super::blocks::{
    Blocks, STORED_BLOCK_BYTES, count_blocks, decode_blocks, encode_blocks, merge_blocks,
};
use crate::archive::PartitionId;
use crate::archive::holder::{Batch, Holder, HolderError, StoredPartition};
use crate::archive::layout::{Entry, encode_entry};
use crate::archive::placement::Placement;

/// A complete file that no stored batch names yet.
pub(in crate::archive) type PendingFile = (StoredFile, Placement);

pub(in crate::archive) struct MediaHolder {
    pub(super) store: Arc<dyn MediaStore>,
    state: Mutex<VolatileState>,
}

#[derive(Default)]
pub(super) struct VolatileState {
    /// Whether the satellite has had a file since it started. No check runs until then.
    pub(super) is_used: bool,
    pub(super) pending_files: BTreeMap<(PartitionId, MediaName), PendingFile>,
    /// The files of the index that a check has found to be absent or damaged.
    pub(super) missing_files: BTreeMap<(PartitionId, MediaName), StoredFile>,
}

/// The result of an attempt to store a whole file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StoreResult {
    /// The holder has synced the file.
    Stored,
    /// A member has the tombstone of the file.
    Deleted,
    /// Every member has answered, and none has the block with this index.
    Incomplete(usize),
    /// The content has another hash. The holder has discarded its parts.
    WrongHash,
}

impl MediaHolder {
    pub(in crate::archive) fn new(store: Arc<dyn MediaStore>) -> Self {
        Self { store, state: Mutex::default() }
    }

    pub(super) fn lock_state(&self) -> MutexGuard<'_, VolatileState> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(in crate::archive) fn has_missing_files(&self) -> bool {
        !self.lock_state().missing_files.is_empty()
    }

    /// Lists the pending files that `peer` must have too.
    pub(in crate::archive) fn list_pending_files(&self, peer: SatelliteId) -> Vec<PendingFile> {
        let state = self.lock_state();
        state.pending_files.values().filter(|it| it.1.holders.contains(&peer)).copied().collect()
    }

    pub(super) fn read_blocks(
        &self,
        file: &StoredFile,
        stage: MediaStage,
        indexes: Range<usize>,
    ) -> Result<Blocks, HolderError> {
        let range = indexes.start * STORED_BLOCK_BYTES..indexes.end * STORED_BLOCK_BYTES;
        let stored =
            self.store.read_file(file.partition.to_directory(), file.name, stage, range)?;
        Ok(decode_blocks(&file.descriptor, indexes, stored.into()))
    }

    /// Returns whether the first `block_count` blocks of the complete file are intact.
    pub(super) fn has_blocks(
        &self,
        file: &StoredFile,
        block_count: usize,
    ) -> Result<bool, HolderError> {
        let indexes = 0..block_count.min(count_blocks(&file.descriptor));
        Ok(self.read_blocks(file, MediaStage::Complete, indexes)?.iter().all(Option::is_some))
    }

    pub(super) fn remove_file(
        &self,
        partition: PartitionId,
        name: MediaName,
    ) -> Result<(), HolderError> {
        self.lock_state().pending_files.remove(&(partition, name));
        for stage in [MediaStage::Partial, MediaStage::Complete] {
            self.store.remove_file(partition.to_directory(), name, stage)?;
        }
        Ok(())
    }
}

impl Holder {
    /// Returns the intact blocks of either stage, or `None` if the file is deleted.
    pub(super) fn collect_blocks(
        &self,
        file: &StoredFile,
        indexes: Range<usize>,
    ) -> Result<Option<Blocks>, HolderError> {
        if self.remove_if_deleted(file.partition, file.name)? {
            return Ok(None);
        }
        // A completion removes the partial file only after it has written the other.
        let mut blocks = self.media.read_blocks(file, MediaStage::Partial, indexes.clone())?;
        let complete_blocks = self.media.read_blocks(file, MediaStage::Complete, indexes)?;
        let partial_blocks = std::mem::replace(&mut blocks, complete_blocks);
        merge_blocks(&mut blocks, partial_blocks);
        Ok(Some(blocks))
    }

    /// Syncs `content`, which starts at the block `first_index`.
    pub(super) fn write_part(
        &self,
        file: &StoredFile,
        first_index: usize,
        content: &[u8],
    ) -> Result<(), HolderError> {
        self.prepare_file_write(file)?;
        if !self.media.has_blocks(file, 1)? {
            let stored = encode_blocks(&file.descriptor, first_index, content);
            let (directory, offset) =
                (file.partition.to_directory(), first_index * STORED_BLOCK_BYTES);
            self.media.store.write_part(directory, file.name, offset, &stored)?;
        }
        self.remove_if_deleted(file.partition, file.name).map(drop)
    }

    /// Syncs the whole `content`, if it has the declared hash.
    pub(super) fn write_file(
        &self,
        (file, placement): PendingFile,
        content: &[u8],
    ) -> Result<StoreResult, HolderError> {
        let StoredFile { partition, name, ref descriptor } = file;
        let (store, directory) = (&self.media.store, partition.to_directory());
        if hash_bytes(content) != descriptor.sha256 {
            store.remove_file(directory, name, MediaStage::Partial)?;
            return Ok(StoreResult::WrongHash);
        }
        self.prepare_file_write(&file)?;
        store.write_file(directory, name, &encode_blocks(descriptor, 0, content))?;
        self.read_partition(partition, 0, |stored| {
            if stored.store.get(&partition.build_file_key(name))?.is_none() {
                self.media.lock_state().pending_files.insert((partition, name), (file, placement));
            }
            Ok(())
        })?;
        let is_deleted = self.remove_if_deleted(partition, name)?;
        Ok(if is_deleted { StoreResult::Deleted } else { StoreResult::Stored })
    }

    fn prepare_file_write(&self, file: &StoredFile) -> Result<(), HolderError> {
        self.media.lock_state().is_used = true;
        let is_dropping = self.read_partition(file.partition, 0, |stored| stored.is_dropping())?;
        if is_dropping { Err(HolderError::Dropping) } else { Ok(()) }
    }

    /// Removes the file if the store has its tombstone, and returns whether it has. It follows each
    /// write of a file and of a tombstone, so their order does not matter.
    pub(super) fn remove_if_deleted(
        &self,
        partition: PartitionId,
        name: MediaName,
    ) -> Result<bool, HolderError> {
        let record = self.read_partition(partition, 0, |stored| stored.find_declaration(name))?;
        let is_deleted = record.is_some_and(|record| record.get_payload().is_none());
        if is_deleted {
            self.media.remove_file(partition, name)?;
        }
        Ok(is_deleted)
    }

    /// Removes the files among `ids` whose tombstones the store has.
    pub(in crate::archive) fn remove_erased_files(
        &self,
        partition: PartitionId,
        ids: &[RecordId],
    ) -> Result<(), HolderError> {
        let mut names = ids.iter().filter_map(|&(stream, sequence)| stream.to_media_name(sequence));
        names.try_for_each(|name| self.remove_if_deleted(partition, name).map(drop))
    }

    /// Acts on the files of `batch`, which the store has.
    pub(in crate::archive) fn finish_media_batch(
        &self,
        partition: PartitionId,
        batch: &Batch,
    ) -> Result<(), HolderError> {
        for name in batch.list_completed_names() {
            self.media.lock_state().pending_files.remove(&(partition, name));
        }
        let mut names = batch.list_deleted_names().into_iter();
        names.try_for_each(|name| self.remove_if_deleted(partition, name).map(drop))
    }

    /// Removes all files of `partition`, if its drop has started.
    pub(in crate::archive) fn drop_files(&self, partition: PartitionId) -> Result<(), HolderError> {
        if self.read_partition(partition, 0, |stored| stored.is_dropping())? {
            let mut names = self.media.store.list_files(partition.to_directory())?.into_iter();
            names.try_for_each(|name| self.media.remove_file(partition, name))?;
        }
        Ok(())
    }
}

impl Batch {
    pub(super) fn has_media(&self) -> bool {
        self.manifest.ranges.iter().any(|range| range.stream.is_media())
    }

    fn list_media_records(&self) -> impl Iterator<Item = (MediaName, &Record)> {
        let records = self.has_media().then(|| self.manifest.list_ids().zip(&self.records));
        let records = records.into_iter().flatten();
        records.filter_map(|((stream, sequence), it)| Some((stream.to_media_name(sequence)?, it)))
    }

    fn list_completed_names(&self) -> impl Iterator<Item = MediaName> {
        self.list_media_records().filter_map(|(name, record)| {
            match MediaRecord::from_record(record)? {
                MediaRecord::Completion(sequence) => Some(MediaName { sequence, ..name }),
                MediaRecord::Declaration(_) => None,
            }
        })
    }

    fn list_deleted_names(&self) -> BTreeSet<MediaName> {
        let erasures = self.manifest.erasures.iter();
        let tombstones = self.list_media_records().filter(|it| it.1.get_payload().is_none());
        (erasures.filter_map(|&(stream, sequence)| stream.to_media_name(sequence)))
            .chain(tombstones.map(|(name, _)| name))
            .collect()
    }
}

impl StoredPartition<'_> {
    /// Returns the record that declares the file `name`, or its tombstone.
    pub(super) fn find_declaration(&self, name: MediaName) -> Result<Option<Record>, HolderError> {
        let id = (StreamId::from_media_name(name), name.sequence.into());
        Ok(self.find_records(&[id])?.pop().flatten())
    }

    /// Lists the files that `batch` completes, unless they are deleted.
    pub(super) fn list_batch_files(&self, batch: &Batch) -> Result<Vec<StoredFile>, HolderError> {
        let records = BTreeMap::from_iter(batch.list_media_records());
        let (deleted_names, mut files) = (batch.list_deleted_names(), Vec::new());
        for name in batch.list_completed_names().filter(|name| !deleted_names.contains(name)) {
            let record = match records.get(&name) {
                Some(&record) => record.clone(),
                None => self.find_declaration(name)?.ok_or(HolderError::Damaged)?,
            };
            let (partition, descriptor) = (self.partition, MediaRecord::find_descriptor(&record));
            files.extend(descriptor.map(|descriptor| StoredFile { partition, name, descriptor }));
        }
        Ok(files)
    }

    /// Returns the changes of `batch` to the index of files.
    pub(in crate::archive) fn build_file_entries(
        &self,
        batch: &Batch,
    ) -> Result<Vec<Entry>, HolderError> {
        let build_key = |name| self.partition.build_file_key(name);
        let files = self.list_batch_files(batch)?.into_iter();
        let removals = batch.list_deleted_names().into_iter().map(|it| (build_key(it), Vec::new()));
        Ok(files.map(|file| encode_entry(build_key(file.name), &file)).chain(removals).collect())
    }
}
