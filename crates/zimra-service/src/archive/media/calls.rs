//! The calls about files that a holder answers.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use zimra_protocol::api::{FileBytes, FileDescriptor};
use zimra_protocol::{Error, ErrorCode, MediaName, MediaStage};
use zimra_social::define_requests;
use zimra_social::media::{MediaRecord, create_not_found_error};

use super::StoredFile;
use super::blocks::{BLOCK_BYTES, Blocks, count_blocks, join_blocks};
use super::copies::copy_file;
use super::holder::StoreResult;
use crate::Service;
use crate::archive::PartitionId;
use crate::archive::calls::{convert_holder_error, run_holder_job};
use crate::archive::holder::{Holder, HolderError};
use crate::archive::placement::Placement;
use crate::archive::reconciliation::register_copy;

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

define_requests! {
    Media: WorkerCall -> WorkerReply {
        WritePart -> (),
        CompleteFile -> StoreResult,
        ListBlocks -> Option<Vec<bool>>,
        ReadBlocks -> Option<Blocks>,
        ReadFile -> Option<FileBytes>,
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
            let job = run_media_job(service, file.partition, Some(placement), move |holder| {
                holder.media.store.check_upload_space()?;
                holder.write_part(&file, first_index, &content.0)
            });
            job.await.map(WorkerReply::WritePart)
        }
        WorkerCall::CompleteFile(CompleteFile { file, placement, content }) => {
            register_copy(service, file.partition, placement);
            let Some(FileBytes(content)) = content else {
                return copy_file(service, (file, placement)).await.map(WorkerReply::CompleteFile);
            };
            let job = run_media_job(service, file.partition, Some(placement), move |holder| {
                holder.media.store.check_upload_space()?;
                holder.write_file((file, placement), &content)
            });
            job.await.map(WorkerReply::CompleteFile)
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
    }
}

async fn read_file(service: &Service, call: ReadFile) -> Result<Option<FileBytes>, Error> {
    let ReadFile { partition, placement, version, name, descriptor, range } = call;
    let indexes = range.start / BLOCK_BYTES..range.end.div_ceil(BLOCK_BYTES);
    let job = run_media_job(service, partition, Some(placement), move |holder| {
        let read_descriptor = || {
            holder.read_partition(partition, version, |stored| {
                let record = stored.find_declaration(name)?.ok_or(HolderError::Damaged)?;
                Ok(MediaRecord::find_descriptor(&record))
            })
        };
        let Some(descriptor) = descriptor.map_or_else(read_descriptor, |it| Ok(Some(it)))? else {
            return Ok(None);
        };
        let file = StoredFile { partition, name, descriptor };
        let content =
            join_blocks(&holder.media.read_blocks(&file, MediaStage::Complete, indexes)?);
        let read_file =
            || holder.media.read_blocks(&file, MediaStage::Complete, 0..count_blocks(&descriptor));
        let is_absent = content.is_none() && read_file()?.iter().all(Option::is_none);
        Ok(Some((file, content, is_absent)))
    });
    let Some((file, content, is_absent)) = job.await? else { return Ok(None) };
    let Some(content) = content else {
        service.spawn_task(async move |service| _ = copy_file(&service, (file, placement)).await);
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
