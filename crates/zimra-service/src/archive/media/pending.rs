//! A holder's *pending* files: the complete ones that no stored batch names yet.
//!
//! No version covers them, so the holder lists them to each peer that compares its store. Their entries
//! are synced before the acknowledgement, and removed atomically with their batch.

use std::ops::ControlFlow;

use zimra_protocol::{Error, MediaName, WriteKind};

use super::StoredFile;
use super::progress::run_write_job;
use crate::Service;
use crate::archive::PartitionId;
use crate::archive::holder::{Holder, HolderError};
use crate::archive::layout::{decode_value, encode_entry};
use crate::archive::placement::Placement;

/// A complete file that no stored batch names yet.
pub(in crate::archive) type PendingFile = (StoredFile, Placement);

/// Records that `pending`, which this member has, is to be listed until its batch.
pub(super) async fn record_pending_file(
    service: &Service,
    pending: PendingFile,
) -> Result<(), Error> {
    let is_durable = super::has_release_7(service);
    run_write_job(service, pending, move |holder| holder.add_pending_file(pending, is_durable))
        .await
}

impl Holder {
    fn add_pending_file(&self, pending: PendingFile, is_durable: bool) -> Result<(), HolderError> {
        let StoredFile { partition, name, .. } = pending.0;
        // The read lock excludes the file's batch, and lets reads continue during the sync.
        self.read_partition(partition, 0, |stored| {
            let key = partition.build_pending_key(name);
            if stored.is_file_indexed(name)?
                || stored.is_file_deleted(name)?
                || stored.store.get(&key)?.is_some()
            {
                return Ok(());
            }
            self.require_registered_copy(partition)?;
            if is_durable {
                stored.store.write_batch(vec![encode_entry(key, &pending)], WriteKind::Update)?;
            } else {
                self.media.lock_state().pending_files.insert((partition, name), pending);
            }
            Ok(())
        })
    }

    /// Lists the pending files, each with the latest placement of its partition.
    pub(in crate::archive) fn list_pending_files(&self) -> Result<Vec<PendingFile>, HolderError> {
        let mut files = Vec::from_iter(self.media.lock_state().pending_files.values().copied());
        let [[first_key, _], [_, last_key]] =
            [PartitionId::MIN, PartitionId::MAX].map(PartitionId::build_pending_range);
        self.read_store(|store| {
            store.scan_range(&first_key, &last_key, &mut |key, bytes| {
                files.extend(decode_value::<PendingFile>(key, bytes));
                ControlFlow::Continue(())
            })
        })?;
        for (file, placement) in &mut files {
            let stored = self.read_partition(file.partition, 0, |it| it.find_placement())?;
            *placement = stored.filter(|it| it.revision > placement.revision).unwrap_or(*placement);
        }
        Ok(files)
    }

    /// Returns those of `names` that are in a batch, or were completed under a placement before `revision`.
    pub(super) fn filter_completed_files(
        &self,
        partition: PartitionId,
        names: Vec<MediaName>,
        revision: u64,
    ) -> Result<Vec<MediaName>, HolderError> {
        let mut completed_names = Vec::new();
        for name in names {
            let is_completed = self.read_partition(partition, 0, |stored| {
                let key = partition.build_pending_key(name);
                let pending = stored.store.get(&key)?.and_then(|it| decode_value(&key, &it));
                Ok(pending.is_some_and(|(_, placement): PendingFile| placement.revision < revision)
                    || stored.is_file_indexed(name)?)
            })?;
            completed_names.extend(is_completed.then_some(name));
        }
        Ok(completed_names)
    }
}
