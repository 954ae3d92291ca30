//! The calls about files that a holder answers.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use zimra_protocol::api::{FileBytes, FileDescriptor};
use zimra_protocol::codec::Encoded;
use zimra_protocol::{Error, ErrorCode, MediaName, MediaStage, SatelliteId};
use zimra_social::media::create_not_found_error;
use zimra_social::{TypedRequest, define_requests};

use super::StoredFile;
use super::blocks::{BLOCK_BYTES, Blocks, count_blocks, join_blocks};
use super::checks::restore_file;
use super::copies::{copy_file, copy_pending_files};
use super::holder::StoreResult;
use super::pending::record_pending_file;
use super::progress::{FileState, get_file_state};
use crate::archive::PartitionId;
use crate::archive::calls::{call_holder, convert_holder_error, run_holder_job};
use crate::archive::holder::{Holder, HolderError};
use crate::archive::placement::Placement;
use crate::archive::reconciliation::register_copy;
use crate::service::require_output;
use crate::{CallOptions, Service};

/// Syncs a part of an upload.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WritePart {
    pub(super) file: StoredFile,
    pub(super) placement: Placement,
    pub(super) first_index: usize,
    pub(super) content: FileBytes,
}

/// Syncs a whole file: `content`, or else the parts that the members have.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CompleteFile {
    pub(super) file: StoredFile,
    pub(super) placement: Placement,
    pub(super) content: Option<FileBytes>,
}

/// Returns whether the holder has each block of a file, or `None` if that is deleted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListBlocks(pub(super) StoredFile);

/// Returns blocks of a file to another holder, or `None` if it is deleted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadBlocks(pub(super) StoredFile, pub(super) Range<usize>);

/// Returns bytes of a complete file, or `None` if it is deleted. It fails with `NotFound` if this holder
/// has nothing of the file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadFile {
    pub(super) partition: PartitionId,
    pub(super) placement: Placement,
    /// The version that has every erasure which the cell no longer lists.
    pub(super) version: u64,
    pub(super) name: MediaName,
    /// The declaration, unless it is archived.
    pub(super) descriptor: Option<FileDescriptor>,
    pub(super) range: Range<usize>,
}

/// Succeeds once the member has each of `files`, other than deleted and lost ones.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CopyFiles {
    pub(super) partition: PartitionId,
    pub(super) placement: Placement,
    /// The version that has the declarations which `files` omits.
    pub(super) version: u64,
    pub(super) files: Vec<(MediaName, Option<FileDescriptor>)>,
}

/// Returns the state of the member's files of a partition.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProbeFiles(pub(super) PartitionId);

/// Returns whether the member has found `file` to be lost.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProbeLoss {
    pub(super) file: StoredFile,
    /// A version that has the completion of the file.
    pub(super) version: u64,
}

/// Returns those of `names` that the member has in a batch, or has completed under a placement before
/// `revision`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindCompletedFiles {
    pub(super) partition: PartitionId,
    pub(super) names: Vec<MediaName>,
    pub(super) revision: u64,
}

/// Answers a call about an upload that has discarded its parts this often.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AfterDiscards(u32, Encoded<crate::WorkerCall>);

/// Sends `call`, which is about `file`, to `member`.
pub(super) async fn call_member<C: TypedRequest<crate::WorkerCall, crate::WorkerReply>>(
    service: &Service,
    StoredFile { partition, discard_count, .. }: StoredFile,
    member: SatelliteId,
    call: C,
    options: CallOptions,
) -> Result<C::Output, Error> {
    if discard_count == 0 {
        return call_holder(service, partition, member, call, options).await;
    }
    let call = AfterDiscards(discard_count, Encoded::new(&call.into()));
    let reply = call_holder(service, partition, member, call, options).await?;
    require_output(reply.decode().ok().and_then(C::extract_output))
}

impl AfterDiscards {
    fn unwrap_call(self) -> Option<WorkerCall> {
        let Ok(crate::WorkerCall::Media(mut call)) = self.1.decode() else { return None };
        let (WorkerCall::WritePart(WritePart { file, .. })
        | WorkerCall::CompleteFile(CompleteFile { file, .. })
        | WorkerCall::ListBlocks(ListBlocks(file))
        | WorkerCall::ReadBlocks(ReadBlocks(file, _))) = &mut call
        else {
            return None;
        };
        file.discard_count = self.0;
        Some(call)
    }
}

define_requests! {
    Media: WorkerCall -> WorkerReply {
        WritePart -> (),
        CompleteFile -> StoreResult,
        ListBlocks -> Option<Vec<bool>>,
        ReadBlocks -> Option<Blocks>,
        ReadFile -> Option<FileBytes>,
        CopyFiles -> (),
        ProbeFiles -> FileState,
        ProbeLoss -> bool,
        FindCompletedFiles -> Vec<MediaName>,
        AfterDiscards -> Encoded<crate::WorkerReply>,
    }
}

/// Runs `work` on the archive's thread. A failure starts the repair of `partition`, if that can help.
pub(super) async fn run_media_job<T: Send + 'static>(
    service: &Service,
    partition: PartitionId,
    placement: Option<Placement>,
    work: impl FnOnce(&Holder) -> Result<T, HolderError> + Send + 'static,
) -> Result<T, Error> {
    let result = run_holder_job(service, Some(partition), work).await?;
    result.map_err(|error| convert_holder_error(service, partition, placement, &error))
}

pub(crate) async fn handle_worker_call(
    service: &Service,
    call: &WorkerCall,
) -> Result<WorkerReply, Error> {
    match call.clone() {
        WorkerCall::WritePart(WritePart { file, placement, first_index, content }) => {
            register_copy(service, file.partition, placement);
            let is_padded = super::has_release_7(service);
            let job = run_media_job(service, file.partition, Some(placement), move |holder| {
                holder.media.store.check_upload_space()?;
                holder.write_part(&file, first_index, &content.0, is_padded)
            });
            job.await.map(WorkerReply::WritePart)
        }
        WorkerCall::CompleteFile(call) => {
            complete_file(service, call).await.map(WorkerReply::CompleteFile)
        }
        WorkerCall::ListBlocks(ListBlocks(file)) => {
            let job = run_media_job(service, file.partition, None, move |holder| {
                let blocks = holder.collect_blocks(&file, 0..count_blocks(&file.descriptor))?;
                Ok(blocks.map(|blocks| blocks.iter().map(Option::is_some).collect()))
            });
            job.await.map(WorkerReply::ListBlocks)
        }
        WorkerCall::ReadBlocks(ReadBlocks(file, indexes)) => {
            let job = run_media_job(service, file.partition, None, move |holder| {
                holder.collect_blocks(&file, indexes)
            });
            job.await.map(WorkerReply::ReadBlocks)
        }
        WorkerCall::ReadFile(call) => read_file(service, call).await.map(WorkerReply::ReadFile),
        WorkerCall::CopyFiles(CopyFiles { partition, placement, version, files }) => {
            register_copy(service, partition, placement);
            let job = run_media_job(service, partition, Some(placement), move |holder| {
                holder.read_partition(partition, version, |stored| {
                    let resolve_file = |(name, it)| stored.resolve_file(name, it).transpose();
                    files.into_iter().filter_map(resolve_file).collect::<Result<Vec<_>, _>>()
                })
            });
            let files = job.await?.into_iter().map(|file| (file, placement)).collect();
            copy_pending_files(service, files).await.map(WorkerReply::CopyFiles)
        }
        WorkerCall::AfterDiscards(call) => {
            let call = call.unwrap_call().ok_or(ErrorCode::Internal)?;
            let reply = Box::pin(handle_worker_call(service, &call)).await?;
            Ok(WorkerReply::AfterDiscards(Encoded::new(&crate::WorkerReply::Media(reply))))
        }
        WorkerCall::ProbeFiles(ProbeFiles(partition)) => {
            Ok(WorkerReply::ProbeFiles(get_file_state(service, partition)))
        }
        WorkerCall::ProbeLoss(ProbeLoss { file, version }) => {
            let job = run_media_job(service, file.partition, None, move |holder| {
                holder.read_partition(file.partition, 0, |stored| {
                    Ok(stored.has_version(version)? && !stored.is_file_indexed(file.name)?)
                })
            });
            job.await.map(WorkerReply::ProbeLoss)
        }
        WorkerCall::FindCompletedFiles(FindCompletedFiles { partition, names, revision }) => {
            let job = run_media_job(service, partition, None, move |holder| {
                holder.filter_completed_files(partition, names, revision)
            });
            job.await.map(WorkerReply::FindCompletedFiles)
        }
    }
}

async fn complete_file(service: &Service, call: CompleteFile) -> Result<StoreResult, Error> {
    let CompleteFile { file, placement, content } = call;
    register_copy(service, file.partition, placement);
    let result = match content {
        None => copy_file(service, (file, placement)).await?,
        Some(FileBytes(content)) => {
            let job = run_media_job(service, file.partition, Some(placement), move |holder| {
                holder.media.store.check_upload_space()?;
                holder.write_file(&file, &content)
            });
            job.await?
        }
    };
    if result == StoreResult::Stored {
        record_pending_file(service, (file, placement)).await?;
    }
    Ok(result)
}

async fn read_file(service: &Service, call: ReadFile) -> Result<Option<FileBytes>, Error> {
    let ReadFile { partition, placement, version, name, descriptor, range } = call;
    let indexes = range.start / BLOCK_BYTES..range.end.div_ceil(BLOCK_BYTES);
    let job = run_media_job(service, partition, Some(placement), move |holder| {
        let file = match descriptor {
            Some(descriptor) => Some(StoredFile::new(partition, name, descriptor)),
            None => holder.read_partition(partition, version, |it| it.resolve_file(name, None))?,
        };
        let Some(file) = file else { return Ok(None) };
        let content =
            join_blocks(&holder.media.read_blocks(&file, MediaStage::Complete, indexes)?);
        let read_file = || {
            holder.media.read_blocks(&file, MediaStage::Complete, 0..count_blocks(&file.descriptor))
        };
        let is_absent = content.is_none() && read_file()?.iter().all(Option::is_none);
        Ok(Some((file, content, is_absent)))
    });
    let Some((file, content, is_absent)) = job.await? else { return Ok(None) };
    let Some(content) = content else {
        service
            .spawn_task(async move |service| _ = restore_file(&service, (file, placement)).await);
        let error = Error::new(ErrorCode::Unavailable, "the file has a damaged block");
        return Err(if is_absent { create_not_found_error() } else { error });
    };
    let start = range.start % BLOCK_BYTES;
    match start + range.len() {
        end if end <= content.len() => {
            Ok(Some(FileBytes(bytes::Bytes::from(content).slice(start..end))))
        }
        // The key is that of a lost file of the same name.
        _ => Ok(None),
    }
}
