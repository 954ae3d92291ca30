//! A member assembles a file from its own blocks and those of the other members.
//!
//! That completes an upload whose parts reached different pairs of holders, and repairs a copy. It runs
//! as a task of its own, because a slow link makes it outlast the call that needs it.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;
use std::sync::Arc;

use futures::channel::oneshot;
use futures::future::Shared;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, stream};
use zimra_protocol::{Error, ErrorCode, MediaName, SatelliteId, StoreError};

use super::StoredFile;
use super::blocks::{BLOCK_BYTES, Blocks, count_blocks, join_blocks, list_runs, merge_blocks};
use super::calls::{ListBlocks, ProbeLoss, ReadBlocks, call_member, run_media_job};
use super::holder::StoreResult;
use super::pending::{PendingFile, record_pending_file};
use super::progress::{record_received_blocks, run_write_job};
use crate::archive::PartitionId;
use crate::archive::calls::{BACKGROUND_OPTIONS, call_holder};
use crate::archive::candidates::{SearchScope, rank_candidates};
use crate::archive::copy_timeout::CopyTimeout;
use crate::archive::holder::{Batch, HolderError};
use crate::archive::placement::Placement;
use crate::steps::STEP_BYTES;
use crate::{CallOptions, Service};

const MAX_CONCURRENT_COPIES: usize = 8;

type CopyResult = Result<StoreResult, Error>;
type SharedCopy = Shared<oneshot::Receiver<CopyResult>>;

/// For each file of a batch, whether this member has it. Otherwise it is deleted or lost.
pub(in crate::archive) type CheckedFiles = BTreeMap<MediaName, bool>;

/// The satellites that a copy asks for blocks.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Sources {
    Members,
    /// Also the other satellites that the shard prefers, as far as they answer.
    FormerHolders,
}

/// The copies that a worker is making.
#[derive(Default)]
pub(in crate::archive) struct RunningCopies(
    RefCell<BTreeMap<(PartitionId, MediaName, u32, Sources), SharedCopy>>,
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
    copy_from_sources(service, file, Sources::Members).await
}

async fn copy_from_sources(service: &Service, file: PendingFile, sources: Sources) -> CopyResult {
    let key = (file.0.partition, file.0.name, file.0.discard_count, sources);
    let start_copy = || {
        spawn_with_output(service, async move |service| {
            let result = assemble_file(&service, file, sources).await;
            service.archive.running_copies.0.borrow_mut().remove(&key);
            result
        })
        .shared()
    };
    let copy =
        service.archive.running_copies.0.borrow_mut().entry(key).or_insert_with(start_copy).clone();
    copy.await.map_err(|_| ErrorCode::Unavailable)?
}

async fn assemble_file(
    service: &Service,
    (file, placement): PendingFile,
    sources: Sources,
) -> CopyResult {
    let (partition, block_count) = (file.partition, count_blocks(&file.descriptor));
    let read_blocks = run_media_job(service, partition, Some(placement), move |holder| {
        holder.prepare_file_write(&file)?;
        match holder.collect_blocks(&file, 0..block_count) {
            Err(HolderError::Store(StoreError::Unavailable(_))) => {
                Ok(Some((vec![None; block_count], true)))
            }
            result => Ok(result?.map(|blocks| (blocks, false))),
        }
    });
    let Some((mut blocks, mut has_failure)) = read_blocks.await? else {
        return Ok(StoreResult::Deleted);
    };
    let mut peers = BTreeSet::from_iter(placement.list_members());
    if sources == Sources::FormerHolders {
        peers.extend(rank_candidates(service, partition, SearchScope::Preferred));
    }
    peers.remove(&service.address.satellite);
    // No call is sent until its reply is awaited.
    let mut listings = FuturesUnordered::from_iter(peers.into_iter().map(async |peer| {
        let is_member = placement.has_member(peer);
        let options = if is_member { BACKGROUND_OPTIONS } else { CallOptions::default() };
        (peer, call_member(service, file, peer, ListBlocks(file), options).await)
    }));
    while let Some(absent_index) = blocks.iter().position(Option::is_none) {
        match listings.next().await {
            Some((_, Ok(None))) => return Ok(StoreResult::Deleted),
            Some((peer, Ok(Some(listing)))) => {
                has_failure |=
                    fetch_blocks(service, file, peer, &listing, &mut blocks).await.is_none();
            }
            // A retired satellite has nothing any more.
            Some((peer, Err(_))) => {
                has_failure |=
                    placement.has_member(peer) && !service.host.get_slots().is_retired(peer)
            }
            None if has_failure => {
                let detail = "a holder that may have a part of the file is unreachable";
                return Err(Error::new(ErrorCode::Unavailable, detail));
            }
            None => return Ok(StoreResult::Incomplete(absent_index)),
        }
    }
    run_write_job(service, (file, placement), move |holder| {
        holder.write_file(&file, &join_blocks(&blocks).unwrap_or_default())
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
        call_member(service, file, peer, ReadBlocks(file, indexes), options).await
    };
    let timeout = CopyTimeout::new();
    for indexes in list_runs(flags, STEP_BYTES / BLOCK_BYTES) {
        let read = async |options| read_blocks(indexes.clone(), options).await;
        let probe = async || read_blocks(0..0, BACKGROUND_OPTIONS).await.is_ok();
        let reply = timeout.run_read(service, read, probe).await??;
        merge_blocks(&mut blocks[indexes], reply);
        record_received_blocks(service, file.partition);
    }
    Some(())
}

/// Runs `copy` on each of `files`, and fails if one does. Returns the results by name.
async fn copy_files(
    service: &Service,
    files: Vec<PendingFile>,
    copy: impl AsyncFn(&Service, PendingFile) -> Result<bool, Error> + 'static,
) -> Result<CheckedFiles, Error> {
    if files.is_empty() {
        return Ok(CheckedFiles::new());
    }
    let task = spawn_with_output(service, async move |service| {
        let copies = stream::iter(files).map(async |it| Ok((it.0.name, copy(&service, it).await?)));
        copies.buffer_unordered(MAX_CONCURRENT_COPIES).collect::<Vec<_>>().await
    });
    task.await.map_err(|_| ErrorCode::Unavailable)?.into_iter().collect()
}

/// Copies a file that has been complete, in a batch up to `version` if there is one. Returns `false` if it
/// is deleted or lost.
pub(super) async fn repair_file(
    service: &Service,
    file: PendingFile,
    version: Option<u64>,
) -> Result<bool, Error> {
    let result = match copy_file(service, file).await {
        Ok(StoreResult::Incomplete(_)) => {
            copy_from_sources(service, file, Sources::FormerHolders).await?
        }
        Ok(StoreResult::WrongHash) => {
            return Err(Error::new(
                ErrorCode::Unavailable,
                "a holder had a wrong part of the file",
            ));
        }
        Err(_) if is_known_as_lost(service, file, version).await => return Ok(false),
        result => result?,
    };
    match result {
        StoreResult::Stored => service.archive.repaired_file_count.update(|count| count + 1),
        StoreResult::Deleted => {}
        // Waiting for it would stop the archiving of the partition's text for good.
        StoreResult::Incomplete(_) | StoreResult::WrongHash => {
            let StoredFile { partition: PartitionId { cell, .. }, name, .. } = file.0;
            tracing::warn!(%cell, ?name, "no archive holder has this file");
        }
    }
    Ok(result == StoreResult::Stored)
}

/// Returns whether another holder with `version` has found `file` to be lost. Every member had answered
/// that holder, so a silent one does not have the file.
async fn is_known_as_lost(
    service: &Service,
    (file, placement): PendingFile,
    version: Option<u64>,
) -> bool {
    let Some(version) = version.filter(|_| super::has_release_7(service)) else { return false };
    let peers = placement.holders.into_iter().filter(|&peer| peer != service.address.satellite);
    let replies = FuturesUnordered::from_iter(peers.map(|peer| {
        let call = ProbeLoss { file, version };
        call_holder(service, file.partition, peer, call, CallOptions::default())
    }));
    replies.any(|reply| ready(reply == Ok(true))).await
}

/// Copies the files that this member needs before it stores `batch`.
pub(in crate::archive) async fn copy_batch_files(
    service: &Service,
    partition: PartitionId,
    placement: Placement,
    batch: &Arc<Batch>,
) -> Result<CheckedFiles, Error> {
    if !batch.has_media() {
        return Ok(CheckedFiles::new());
    }
    let (batch, version) = (batch.clone(), batch.manifest.version);
    let check_files = run_media_job(service, partition, Some(placement), move |holder| {
        let files = holder.read_partition(partition, 0, |stored| {
            // Otherwise the write of the batch is refused, or does nothing.
            let is_next =
                stored.has_version(batch.manifest.base_version)? && stored.get_version()? < version;
            if is_next { stored.list_batch_files(&batch) } else { Ok(Vec::new()) }
        })?;
        Ok(files.into_iter().partition::<Vec<_>, _>(|file| holder.media.has_file(file)))
    });
    let (present, missing) = check_files.await?;
    let missing = missing.into_iter().map(|file| (file, placement)).collect();
    let repair = async move |service: &Service, it| repair_file(service, it, Some(version)).await;
    let mut files = copy_files(service, missing, repair).await?;
    files.extend(present.into_iter().map(|file| (file.name, true)));
    Ok(files)
}

/// Fails unless each of `files`, which no batch may have yet, is then stored, deleted or lost.
pub(in crate::archive) async fn copy_pending_files(
    service: &Service,
    files: Vec<PendingFile>,
) -> Result<(), Error> {
    let copy = async |service: &Service, pending @ (file, _): PendingFile| {
        let has_file =
            run_media_job(service, file.partition, None, move |it| Ok(it.media.has_file(&file)));
        let is_stored = has_file.await? || repair_file(service, pending, None).await?;
        if is_stored {
            record_pending_file(service, pending).await?;
        }
        Ok(is_stored)
    };
    copy_files(service, files, copy).await.map(drop)
}
