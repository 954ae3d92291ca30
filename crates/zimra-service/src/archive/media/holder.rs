//! One satellite's files, and their index in its archive store. Every method that uses a store blocks.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use serde::{Deserialize, Serialize};
use zimra_protocol::api::FileDescriptor;
use zimra_protocol::hash::hash_bytes;
use zimra_protocol::{MediaName, MediaStage, MediaStore};
use zimra_social::media::MediaRecord;
use zimra_social::streams::{Record, RecordId, StreamId};

use super::StoredFile;
use super::blocks::{
    Blocks, STORED_BLOCK_BYTES, count_blocks, decode_blocks, encode_blocks, merge_blocks,
};
use super::copies::CheckedFiles;
use super::pending::PendingFile;
use super::progress::CopyProgress;
use crate::archive::PartitionId;
use crate::archive::holder::{Batch, Holder, HolderError, StoredPartition};
use crate::archive::layout::{Entry, encode_entry};

pub(in crate::archive) struct MediaHolder {
    pub(super) store: Arc<dyn MediaStore>,
    state: Mutex<VolatileState>,
}

#[derive(Default)]
pub(super) struct VolatileState {
    /// Whether the satellite has had a file since it started. No check runs until then.
    pub(super) is_used: bool,
    /// The pending files from before the upgrade to release 7 was finalized. Later ones are in the store.
    pub(super) pending_files: BTreeMap<(PartitionId, MediaName), PendingFile>,
    /// The files of the index that a check has found to be absent or damaged.
    pub(super) missing_files: BTreeMap<(PartitionId, MediaName), StoredFile>,
    pub(super) progress: BTreeMap<PartitionId, CopyProgress>,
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

    /// Returns whether the complete file is readable and intact.
    pub(super) fn has_file(&self, file: &StoredFile) -> bool {
        self.has_blocks(file, usize::MAX).unwrap_or(false)
    }

    /// Returns whether the disk, and not only the page cache, has every block of the complete file.
    pub(super) fn verify_file(&self, file: &StoredFile) -> Result<bool, HolderError> {
        let (directory, block_count) =
            (file.partition.to_directory(), count_blocks(&file.descriptor));
        let range = 0..block_count * STORED_BLOCK_BYTES;
        let stored =
            self.store.read_file_from_disk(directory, file.name, MediaStage::Complete, range)?;
        Ok(decode_blocks(&file.descriptor, 0..block_count, stored.into())
            .iter()
            .all(Option::is_some))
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
        let partial_blocks = self.media.read_parts(&file.to_partial_file(), indexes.clone())?;
        let mut blocks = self.media.read_blocks(file, MediaStage::Complete, indexes)?;
        merge_blocks(&mut blocks, partial_blocks);
        Ok(Some(blocks))
    }

    /// See [`MediaHolder::write_part`].
    pub(super) fn write_part(
        &self,
        file: &StoredFile,
        first_index: usize,
        content: &[u8],
        is_padded: bool,
    ) -> Result<(), HolderError> {
        self.prepare_file_write(file)?;
        if !self.media.has_blocks(file, 1)? {
            self.media.write_part(&file.to_partial_file(), first_index, content, is_padded)?;
        }
        self.remove_if_deleted(file.partition, file.name).map(drop)
    }

    /// Syncs the whole `content`, if it has the declared hash.
    pub(super) fn write_file(
        &self,
        file: &StoredFile,
        content: &[u8],
    ) -> Result<StoreResult, HolderError> {
        let StoredFile { partition, name, ref descriptor, .. } = *file;
        let (store, directory) = (&self.media.store, partition.to_directory());
        if hash_bytes(content) != descriptor.sha256 {
            store.remove_file(directory, name, MediaStage::Partial)?;
            return Ok(StoreResult::WrongHash);
        }
        self.prepare_file_write(file)?;
        store.write_file(directory, name, &encode_blocks(descriptor, 0, content))?;
        let is_deleted = self.remove_if_deleted(partition, name)?;
        Ok(if is_deleted { StoreResult::Deleted } else { StoreResult::Stored })
    }

    pub(super) fn prepare_file_write(&self, file: &StoredFile) -> Result<(), HolderError> {
        self.require_registered_copy(file.partition)?;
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
        let is_deleted =
            self.read_partition(partition, 0, |stored| stored.is_file_deleted(name))?;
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
            self.media.lock_state().progress.remove(&partition);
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

    pub(super) fn is_file_deleted(&self, name: MediaName) -> Result<bool, HolderError> {
        Ok(self.find_declaration(name)?.is_some_and(|record| record.get_payload().is_none()))
    }

    pub(super) fn is_file_indexed(&self, name: MediaName) -> Result<bool, HolderError> {
        Ok(self.store.get(&self.partition.build_file_key(name))?.is_some())
    }

    /// Returns the file `name` unless it is deleted. Without `descriptor`, its declaration must be stored.
    pub(super) fn resolve_file(
        &self,
        name: MediaName,
        descriptor: Option<FileDescriptor>,
    ) -> Result<Option<StoredFile>, HolderError> {
        let descriptor = match descriptor {
            None => MediaRecord::find_descriptor(
                &self.find_declaration(name)?.ok_or(HolderError::Damaged)?,
            ),
            descriptor => descriptor,
        };
        Ok(descriptor.map(|descriptor| StoredFile::new(self.partition, name, descriptor)))
    }

    /// Lists the files that `batch` completes, unless they are deleted.
    pub(super) fn list_batch_files(&self, batch: &Batch) -> Result<Vec<StoredFile>, HolderError> {
        let records = BTreeMap::from_iter(batch.list_media_records());
        let (deleted_names, mut files) = (batch.list_deleted_names(), Vec::new());
        for name in batch.list_completed_names().filter(|name| !deleted_names.contains(name)) {
            match records.get(&name).map(|&record| MediaRecord::find_descriptor(record)) {
                Some(None) => {}
                descriptor => files.extend(self.resolve_file(name, descriptor.flatten())?),
            }
        }
        Ok(files)
    }

    /// Returns the changes of `batch` to the index of files and to the pending ones. The index omits
    /// the lost ones of `files`, which is the record of their loss.
    pub(in crate::archive) fn build_file_entries(
        &self,
        batch: &Batch,
        files: &CheckedFiles,
    ) -> Result<Vec<Entry>, HolderError> {
        let (mut entries, partition) = (Vec::new(), self.partition);
        for file in self.list_batch_files(batch)? {
            if *files.get(&file.name).ok_or(HolderError::UncheckedFile)? {
                entries.push(encode_entry(partition.build_file_key(file.name), &file));
            }
        }
        let mut names = batch.list_deleted_names();
        entries.extend(names.iter().map(|&name| (partition.build_file_key(name), Vec::new())));
        names.extend(batch.list_completed_names());
        for key in names.into_iter().map(|name| partition.build_pending_key(name)) {
            entries.extend(self.store.get(&key)?.map(|_| (key, Vec::new())));
        }
        Ok(entries)
    }
}
