//! Compares a satellite's files with its index of them, when it starts and then at intervals.
//!
//! A file that the index lacks is an upload, or was left behind by a crash before its removal, a stalled
//! batch or a forced recovery. Only its cell can tell. A file that the disk lacks or has damaged is copied
//! from the other members, and the store counts as unconfirmed until then.

use std::ops::ControlFlow;
use std::time::Duration;

use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use zimra_protocol::{CellId, Error, MediaName, WorkClass, WriteKind};

use super::StoredFile;
use super::calls::run_media_job;
use super::copies::{copy_file, repair_file};
use super::pending::PendingFile;
use super::unindexed::report_unindexed_files;
use crate::Service;
use crate::archive::PartitionId;
use crate::archive::audit::get_audit_interval;
use crate::archive::calls::{BACKGROUND_OPTIONS, run_holder_job};
use crate::archive::holder::{Holder, HolderError};
use crate::archive::layout::decode_value;
use crate::archive::placement::Placement;
use crate::steps::STEP_ITEM_COUNT;

/// Verification reads this much at each expiry tick, which is 1 MiB a second.
const VERIFIED_BYTES_PER_TICK: usize = 20 * 1024 * 1024;
/// What opening a file counts as.
const FILE_OVERHEAD_BYTES: usize = 4096;
const MAX_CONCURRENT_REPAIRS: usize = 8;

/// Returns those of a cell's files that are deleted or lost.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindDeletedMedia(Vec<MediaName>);

pub(in crate::archive) fn find_deleted_media(
    service: &Service,
    cell: CellId,
    FindDeletedMedia(names): &FindDeletedMedia,
) -> Result<Vec<MediaName>, Error> {
    let state = service.host.read_cell(cell)?;
    Ok(names.iter().copied().filter(|&name| state.is_media_deleted(name)).collect())
}

impl Holder {
    /// Checks `block_count` blocks of each indexed file from `first_key`, and records the missing ones.
    /// A check of all blocks reads the disk. Returns the bytes read, and where to continue.
    fn check_files(
        &self,
        first_key: Vec<u8>,
        block_count: usize,
    ) -> Result<(usize, Option<Vec<u8>>), HolderError> {
        let [_, last_key] = PartitionId::MAX.build_file_range();
        let (mut files, mut size_bytes, mut next_key) = (Vec::<StoredFile>::new(), 0, None);
        self.read_store(|store| {
            store.scan_range(&first_key, &last_key, &mut |key, bytes| {
                if files.len() == STEP_ITEM_COUNT || size_bytes >= VERIFIED_BYTES_PER_TICK {
                    next_key = Some(key.to_vec());
                    return ControlFlow::Break(());
                }
                if let Some(file) = decode_value::<StoredFile>(key, bytes) {
                    let content_bytes = block_count.saturating_mul(super::blocks::BLOCK_BYTES);
                    size_bytes += FILE_OVERHEAD_BYTES
                        + content_bytes.min(file.descriptor.byte_count as usize);
                    files.push(file);
                }
                ControlFlow::Continue(())
            })
        })?;
        for file in files {
            let result = match block_count {
                usize::MAX => self.media.verify_file(&file),
                _ => self.media.has_blocks(&file, block_count),
            };
            // A copy replaces an unreadable file too.
            let is_intact = result.unwrap_or(false);
            let mut state = self.media.lock_state();
            state.is_used = true;
            if !is_intact {
                state.missing_files.insert((file.partition, file.name), file);
            }
        }
        Ok((size_bytes, next_key))
    }

    /// Removes the deleted ones of `names`, and returns those that the archive does not know to be complete.
    fn filter_unknown_files(
        &self,
        partition: PartitionId,
        names: Vec<MediaName>,
    ) -> Result<Vec<MediaName>, HolderError> {
        let mut unknown_names = Vec::new();
        for name in names {
            // The batch of an indexed file may have been lost by a forced recovery.
            let is_known = self.read_partition(partition, 0, |stored| {
                Ok(stored.is_file_indexed(name)? && stored.find_declaration(name)?.is_some())
            })?;
            if !self.remove_if_deleted(partition, name)? && !is_known {
                unknown_names.push(name);
            }
        }
        Ok(unknown_names)
    }

    /// Removes a file that no member needs, and its entries.
    fn forget_file(&self, partition: PartitionId, name: MediaName) -> Result<(), HolderError> {
        self.write_partition(partition, |stored| {
            for key in [partition.build_file_key(name), partition.build_pending_key(name)] {
                if stored.store.get(&key)?.is_some() {
                    stored.store.write_removal(vec![(key, Vec::new())], WriteKind::Update)?;
                }
            }
            Ok(())
        })?;
        self.media.remove_file(partition, name)
    }
}

/// Runs [`Holder::check_files`] from `cursor` until it has read `limit_bytes`, and returns the next cursor.
async fn check_index(
    service: &Service,
    mut cursor: Option<Vec<u8>>,
    block_count: usize,
    mut limit_bytes: usize,
) -> Option<Option<Vec<u8>>> {
    while let Some(first_key) = cursor.take_if(|_| limit_bytes > 0) {
        let step = run_holder_job(service, None, move |it| it.check_files(first_key, block_count));
        let (size_bytes, next_key) = step.await.ok()?.ok()?;
        (cursor, limit_bytes) = (next_key, limit_bytes.saturating_sub(size_bytes));
    }
    Some(cursor)
}

fn build_first_key() -> Option<Vec<u8>> {
    PartitionId::MIN.build_file_range().into_iter().next()
}

/// Finds out which files the satellite has, and which of them the disk has lost.
pub(in crate::archive) async fn check_store(service: &Service) -> Option<()> {
    let list_directories = run_holder_job(service, None, |holder| {
        let has_directories = !holder.media.store.list_directories()?.is_empty();
        holder.media.lock_state().is_used |= has_directories;
        Ok(())
    });
    list_directories.await.ok()?.ok()?;
    check_index(service, build_first_key(), 1, usize::MAX).await?;
    service.spawn_task(async |service| repair_missing_files(&service).await);
    Some(())
}

/// Runs on one worker of the satellite, and uses no store while that has had no file.
pub(in crate::archive) async fn run_checks(service: &Service) {
    // That leaves time for the check of a former holder's copy, which the sweep can start.
    let sweep_interval = Duration::from_secs(service.cluster.deleted_text_retention_s.into()) / 4;
    let (mut sweep_time, mut verification_time) = Default::default();
    let mut cursor = None;
    loop {
        service.wait_for_expiry_tick().await;
        if !service.shared.archive.media.lock_state().is_used {
            continue;
        }
        let now = service.host.get_time().monotonic;
        if cursor.is_none() && now >= verification_time {
            (cursor, verification_time) =
                (build_first_key(), now + get_audit_interval(&service.cluster));
        }
        let step = check_index(service, cursor.clone(), usize::MAX, VERIFIED_BYTES_PER_TICK);
        cursor = step.await.unwrap_or(cursor);
        repair_missing_files(service).await;
        if now >= sweep_time {
            // An unreachable cell must not make the satellite list all files at every tick.
            let is_complete = sweep_directories(service).await.is_some();
            let retry_delay = sweep_interval.min(get_audit_interval(&service.cluster));
            sweep_time = now + if is_complete { sweep_interval } else { retry_delay };
        }
    }
}

async fn repair_missing_files(service: &Service) {
    let media = &service.shared.archive.media;
    let files = Vec::from_iter(media.lock_state().missing_files.values().copied());
    let repair = async |file: StoredFile| {
        if repair_missing_file(service, file).await.is_some() {
            media.lock_state().missing_files.remove(&(file.partition, file.name));
        }
    };
    stream::iter(files).for_each_concurrent(MAX_CONCURRENT_REPAIRS, repair).await;
}

async fn repair_missing_file(service: &Service, file: StoredFile) -> Option<()> {
    let placement = read_placement(service, file.partition).await?;
    repair_indexed_file(service, (file, placement)).await.ok().map(drop)
}

/// Copies a file that a read has found to be absent or damaged.
pub(super) async fn restore_file(service: &Service, file: PendingFile) -> Result<(), Error> {
    // The loss of any other file is known, or is found by its batch.
    if !repair_indexed_file(service, file).await? {
        copy_file(service, file).await?;
    }
    Ok(())
}

/// Copies `file`, or records its loss. Returns `false`, and does nothing, if the index lacks it.
async fn repair_indexed_file(service: &Service, file: PendingFile) -> Result<bool, Error> {
    let StoredFile { partition, name, .. } = file.0;
    let find_version = run_media_job(service, partition, None, move |holder| {
        holder.read_partition(partition, 0, |stored| {
            // A damaged copy returns to version 0, but keeps the manifests and index of later ones.
            let version = stored.get_version()?;
            let is_current =
                version > 0 && stored.scan_manifests(version + 1..=u64::MAX, 1)?.is_empty();
            Ok(stored.is_file_indexed(name)?.then_some(is_current.then_some(version)))
        })
    });
    let Some(version) = find_version.await? else { return Ok(false) };
    if !repair_file(service, file, version).await? {
        run_media_job(service, partition, None, move |it| it.forget_file(partition, name)).await?;
    }
    Ok(true)
}

async fn read_placement(service: &Service, partition: PartitionId) -> Option<Placement> {
    let job = run_media_job(service, partition, None, move |holder| {
        holder.read_partition(partition, 0, |stored| stored.find_placement())
    });
    Some(job.await.ok()?.unwrap_or_else(|| partition.get_first_placement(service)))
}

/// Returns `None` if a directory could not be swept.
async fn sweep_directories(service: &Service) -> Option<()> {
    let list_directories =
        run_holder_job(service, None, |holder| Ok(holder.media.store.list_directories()?));
    let mut result = Some(());
    for (cell, number) in list_directories.await.ok()?.ok()? {
        result = sweep_directory(service, PartitionId { cell, number }).await.and(result);
    }
    result
}

async fn sweep_directory(service: &Service, partition: PartitionId) -> Option<()> {
    let list_files = run_media_job(service, partition, None, move |holder| {
        Ok(holder.media.store.list_files(partition.to_directory())?)
    });
    let names = list_files.await.ok()?;
    if !names.is_empty() {
        // A former holder may have nothing of the partition but files.
        let placement = read_placement(service, partition).await?;
        service.shared.archive.copies.insert_unchecked(partition, placement);
    }
    let mut result = Some(());
    for names in names.chunks(STEP_ITEM_COUNT).map(<[_]>::to_vec) {
        let _permit = service.host.admit_work(WorkClass::Prefetch, partition.cell).await.ok()?;
        let filter_names = run_media_job(service, partition, None, move |holder| {
            holder.filter_unknown_files(partition, names)
        });
        let unknown_names = filter_names.await.ok()?;
        if unknown_names.is_empty() {
            continue;
        }
        let call = FindDeletedMedia(unknown_names.clone());
        let names = service.call_cell_with(partition.cell, call, BACKGROUND_OPTIONS).await.ok()?;
        let remove_files = run_media_job(service, partition, None, move |holder| {
            names.into_iter().try_for_each(|name| holder.forget_file(partition, name))
        });
        remove_files.await.ok()?;
        result = report_unindexed_files(service, partition, unknown_names).await.ok().and(result);
    }
    result
}
