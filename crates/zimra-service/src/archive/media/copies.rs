//! A member assembles a file from its own blocks and those of the other members.
//!
//! That completes an upload whose parts reached different pairs of holders, and repairs a copy. It runs
//! as a task of its own, because a slow link makes it outlast the call that needs it.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use futures::channel::oneshot;
use futures::future::Shared;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, stream};
use zimra_protocol::{Error, ErrorCode, MediaName, SatelliteId};

use super::StoredFile;
use super::blocks::{BLOCK_BYTES, Blocks, count_blocks, join_blocks, list_runs, merge_blocks};
use super::calls::{ListBlocks, ReadBlocks, run_media_job};
use super::holder::{PendingFile, StoreResult};
use crate::Service;
use crate::archive::PartitionId;
use crate::archive::calls::{BACKGROUND_OPTIONS, call_holder};
use crate::archive::copy_timeout::CopyTimeout;
use crate::archive::holder::Batch;
use crate::archive::placement::Placement;
use crate::archive::reconciliation::register_copy;
use crate::steps::STEP_BYTES;

const MAX_CONCURRENT_COPIES: usize = 8;

type CopyResult = Result<StoreResult, Error>;
type SharedCopy = Shared<oneshot::Receiver<CopyResult>>;

/// The copies that a worker is making.
#[derive(Default)]
pub(in crate::archive) struct RunningCopies(
    RefCell<BTreeMap<(PartitionId, MediaName), SharedCopy>>,
);

/// Starts `task`, which goes on if the receiver of its output is dropped.
pub(super) fn spawn_with_output<T: 'static>(
    service: &Service,
    task: impl AsyncFnOnce(Service) -> T + 'static,
) -> oneshot::Receiver<T> {
    let (sender, receiver) = oneshot::channel();
    service.spawn_task(async |service| _ = sender.send(task(service).await));
    receiver
}

/// Makes this member sync the whole `file`, or joins the attempt that is running.
pub(super) async fn copy_file(service: &Service, file: PendingFile) -> CopyResult {
    let key = (file.0.partition, file.0.name);
    let start_copy = || {
        spawn_with_output(service, async move |service| {
            let result = assemble_file(&service, file).await;
            service.archive.running_copies.0.borrow_mut().remove(&key);
            result
        })
        .shared()
    };
    let copy =
        service.archive.running_copies.0.borrow_mut().entry(key).or_insert_with(start_copy).clone();
    copy.await.map_err(|_| ErrorCode::Unavailable)?
}

async fn assemble_file(service: &Service, (file, placement): PendingFile) -> CopyResult {
    let partition = file.partition;
    let read_blocks = run_media_job(service, partition, Some(placement), move |holder| {
        holder.collect_blocks(&file, 0..count_blocks(&file.descriptor))
    });
    let Some(mut blocks) = read_blocks.await? else { return Ok(StoreResult::Deleted) };
    let peers = placement.list_members().filter(|&member| member != service.address.satellite);
    // No call is sent until its reply is awaited.
    let mut listings = FuturesUnordered::from_iter(peers.map(async |peer| {
        (peer, call_holder(service, partition, peer, ListBlocks(file), BACKGROUND_OPTIONS).await)
    }));
    let mut has_failure = false;
    while let Some(absent_index) = blocks.iter().position(Option::is_none) {
        match listings.next().await {
            Some((_, Ok(None))) => return Ok(StoreResult::Deleted),
            Some((peer, Ok(Some(listing)))) => {
                has_failure |=
                    fetch_blocks(service, file, peer, &listing, &mut blocks).await.is_none();
            }
            // A retired satellite has nothing any more.
            Some((peer, Err(_))) => has_failure |= !service.host.get_slots().is_retired(peer),
            None if has_failure => {
                let detail = "a holder that may have a part of the file is unreachable";
                return Err(Error::new(ErrorCode::Unavailable, detail));
            }
            None => return Ok(StoreResult::Incomplete(absent_index)),
        }
    }
    run_media_job(service, partition, Some(placement), move |holder| {
        holder.write_file((file, placement), &join_blocks(&blocks).unwrap_or_default())
    })
    .await
}

/// Adds to `blocks` those that `peer` has, according to its `listing`.
async fn fetch_blocks(
    service: &Service,
    file: StoredFile,
    peer: SatelliteId,
    listing: &[bool],
    blocks: &mut Blocks,
) -> Option<()> {
    let flags = blocks.iter().zip(listing).map(|(block, &is_listed)| block.is_none() && is_listed);
    let read_blocks = async |indexes, options| {
        call_holder(service, file.partition, peer, ReadBlocks(file, indexes), options).await
    };
    let timeout = CopyTimeout::new();
    for indexes in list_runs(flags, STEP_BYTES / BLOCK_BYTES) {
        let read = async |options| read_blocks(indexes.clone(), options).await;
        let probe = async || read_blocks(0..0, BACKGROUND_OPTIONS).await.is_ok();
        let reply = timeout.run_read(service, read, probe).await??;
        merge_blocks(&mut blocks[indexes], reply);
    }
    Some(())
}

/// Fails unless each of `files` is then stored, deleted or lost.
async fn copy_files(service: &Service, files: Vec<PendingFile>) -> Result<(), Error> {
    if files.is_empty() {
        return Ok(());
    }
    let task = spawn_with_output(service, async |service| {
        let copies = stream::iter(files).map(|file| repair_file(&service, file));
        let results = copies.buffer_unordered(MAX_CONCURRENT_COPIES);
        results.fold(Ok(()), async |all, result| all.and(result.map(drop))).await
    });
    task.await.map_err(|_| ErrorCode::Unavailable)?
}

/// Copies a file that has been complete. Returns `false` if it is deleted or lost.
pub(super) async fn repair_file(service: &Service, file: PendingFile) -> Result<bool, Error> {
    match copy_file(service, file).await? {
        StoreResult::Stored => {
            service.archive.repaired_file_count.update(|count| count + 1);
            Ok(true)
        }
        StoreResult::Deleted => Ok(false),
        // Waiting for it would stop the archiving of the partition's text for good.
        StoreResult::Incomplete(_) => {
            let StoredFile { partition: PartitionId { cell, .. }, name, .. } = file.0;
            tracing::warn!(%cell, ?name, "no archive holder has this file");
            Ok(false)
        }
        StoreResult::WrongHash => {
            Err(Error::new(ErrorCode::Unavailable, "a holder had a wrong part of the file"))
        }
    }
}

/// Copies the files that this member needs before it stores `batch`.
pub(in crate::archive) async fn copy_batch_files(
    service: &Service,
    partition: PartitionId,
    placement: Placement,
    batch: &Arc<Batch>,
) -> Result<(), Error> {
    if !batch.has_media() {
        return Ok(());
    }
    let batch = batch.clone();
    let find_missing = run_media_job(service, partition, Some(placement), move |holder| {
        let mut files = holder.read_partition(partition, 0, |stored| {
            // Otherwise the write of the batch is refused, or does nothing.
            let is_next = stored.has_version(batch.manifest.base_version)?
                && stored.get_version()? < batch.manifest.version;
            if is_next { stored.list_batch_files(&batch) } else { Ok(Vec::new()) }
        })?;
        files.retain(|file| !holder.media.has_blocks(file, usize::MAX).unwrap_or(false));
        Ok(Vec::from_iter(files.into_iter().map(|file| (file, placement))))
    });
    copy_files(service, find_missing.await?).await
}

/// Copies the pending `files` of a peer.
pub(in crate::archive) async fn copy_pending_files(
    service: &Service,
    files: Vec<PendingFile>,
) -> Result<(), Error> {
    files.iter().for_each(|&(file, placement)| register_copy(service, file.partition, placement));
    copy_files(service, files).await
}
