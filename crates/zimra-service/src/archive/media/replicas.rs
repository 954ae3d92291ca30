//! Writes and reads files on the members of their partition, on behalf of a request.

use std::ops::Range;
use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, pending, select};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, Stream, StreamExt};
use serde::{Deserialize, Serialize};
use zimra_protocol::api::FileBytes;
use zimra_protocol::{Error, ErrorCode, MediaName, SatelliteId};
use zimra_social::media::{CompleteUpload, DiscardParts, MediaRecord, create_not_found_error};
use zimra_social::{CellState, TypedRequest};

use super::StoredFile;
use super::blocks::{BLOCK_BYTES, count_blocks, list_runs};
use super::calls::{CompleteFile, ListBlocks, ReadFile, WritePart, call_member};
use super::copies::spawn_with_output;
use super::holder::StoreResult;
use crate::archive::PartitionId;
use crate::archive::calls::BACKGROUND_OPTIONS;
use crate::archive::candidates::is_quorum;
use crate::archive::healing::record_missing_copies;
use crate::archive::placement::Placement;
use crate::archive::reader::{Quorum, estimate_reply_time, query_holders};
use crate::{Service, WorkerCall, WorkerReply};

/// An incomplete upload, and where its cell wants it stored.
pub(crate) struct OpenUpload {
    file: StoredFile,
    placement: Placement,
    membership_number: u64,
    /// The holder that the candidate may replace at any time, so that two other members need the file.
    leaving_holder: Option<SatelliteId>,
}

fn create_quorum_error() -> Error {
    Error::new(ErrorCode::Unavailable, "fewer than two holders of the file are available")
}

/// The caller can correct the cause, so a repeat may succeed.
fn create_content_error(field: &'static str, detail: String) -> Error {
    Error { is_final: false, ..Error::new(ErrorCode::InvalidRequest, detail).with_field(field) }
}

fn create_missing_part_error(offset: usize) -> Error {
    create_content_error("upload_id", format!("the part at offset {offset} is missing"))
}

impl OpenUpload {
    /// Returns `None` unless the upload of `name` is incomplete in `state`.
    pub(crate) fn find_upload(
        service: &Service,
        state: &CellState,
        name: MediaName,
    ) -> Option<Self> {
        let descriptor = state.media.find_upload(name)?;
        let partition = PartitionId::from_media_name(state.cell, name);
        let membership = partition.get_membership(service, state);
        Some(Self {
            file: StoredFile {
                partition,
                name,
                descriptor,
                discard_count: state.count_discards(name),
            },
            placement: partition.get_placement(service, state),
            membership_number: membership.number,
            leaving_holder: (membership.candidate)
                .map(|candidate| membership.holders[usize::from(candidate.holder_index)]),
        })
    }

    /// Sends `call` to every member, also if the caller waits for only some of the replies.
    fn call_members<C: TypedRequest<WorkerCall, WorkerReply> + Clone + 'static>(
        &self,
        service: &Service,
        call: C,
    ) -> impl Stream<Item = (SatelliteId, Option<C::Output>)> + Unpin + use<C> {
        let file = self.file;
        FuturesUnordered::from_iter(self.placement.list_members().map(|member| {
            let call = call.clone();
            let reply = spawn_with_output(service, async move |service| {
                call_member(&service, file, member, call, BACKGROUND_OPTIONS).await.ok()
            });
            reply.map(move |reply| (member, reply.ok().flatten()))
        }))
    }

    /// Returns once two holders have synced `content`, which starts at a block's `offset`.
    pub(crate) async fn write_part(
        &self,
        service: &Service,
        offset: u32,
        content: FileBytes,
    ) -> Result<(), Error> {
        let Self { file, placement, .. } = *self;
        let call =
            WritePart { file, placement, first_index: offset as usize / BLOCK_BYTES, content };
        let (mut replies, mut copies) = (self.call_members(service, call), Vec::new());
        while !is_quorum(service, placement, &copies) {
            let (member, reply) = replies.next().await.ok_or_else(create_quorum_error)?;
            copies.extend(reply.map(|()| member));
        }
        Ok(())
    }

    /// Returns the bytes that two holders both lack. One of any two has each acknowledged part.
    pub(crate) async fn list_missing_ranges(
        &self,
        service: &Service,
    ) -> Result<Vec<Range<u32>>, Error> {
        let mut replies = self.call_members(service, ListBlocks(self.file));
        let (mut is_missing, mut holder_count) =
            (vec![true; count_blocks(&self.file.descriptor)], 0);
        while holder_count < 2 {
            let (member, reply) = replies.next().await.ok_or_else(create_quorum_error)?;
            let Some(listing) = reply.filter(|_| self.placement.holders.contains(&member)) else {
                continue;
            };
            let listing = listing.ok_or_else(create_not_found_error)?;
            is_missing.iter_mut().zip(listing).for_each(|(it, is_listed)| *it &= !is_listed);
            holder_count += 1;
        }
        let to_offset = |index| self.file.descriptor.byte_count.min((index * BLOCK_BYTES) as u32);
        let runs = list_runs(is_missing.into_iter(), usize::MAX).into_iter();
        Ok(runs.map(|run| to_offset(run.start)..to_offset(run.end)).collect())
    }

    /// Makes two holders sync the file, from `content` or else from its parts. Returns the command that
    /// records this.
    pub(crate) async fn store_file(
        &self,
        service: &Service,
        content: Option<FileBytes>,
    ) -> Result<CompleteUpload, Error> {
        let Self { file, placement, membership_number, .. } = *self;
        let reply_times = placement.list_members().map(|member| {
            let worker = file.partition.locate_worker(service, member);
            estimate_reply_time(service, service.address, worker)
        });
        let reply_time = reply_times.fold(Duration::ZERO, Duration::max);
        let (timeout, has_parts) = (service.sleep_for(reply_time), content.is_none());
        let mut replies = self.call_members(service, CompleteFile { file, placement, content });
        // A member waits for every other before it reports a missing part, but two holders can prove one.
        let missing_part = async {
            service.sleep_for(reply_time).await;
            if has_parts
                && let Ok(ranges) = self.list_missing_ranges(service).await
                && let Some(range) = ranges.first()
            {
                return create_missing_part_error(range.start as usize);
            }
            pending().await
        };
        let mut has_wrong_hash = false;
        let result = {
            let quorum = pin!(self.wait_for_copies(service, &mut replies, &mut has_wrong_hash));
            match select(quorum, pin!(missing_part)).await {
                Either::Left((result, _)) => result,
                Either::Right((error, _)) => Err(error),
            }
        };
        if result.is_err() && has_wrong_hash {
            if super::has_release_7(service) {
                let command = DiscardParts(file.name, file.discard_count);
                let discard = service.propose_command(file.partition.cell, command);
                discard.await.map_err(Error::into_unknown_outcome)?;
            }
            let detail = "the parts have another hash than sha256, and must be sent again";
            return Err(create_content_error("sha256", detail.into()));
        }
        let mut copies = result?;
        let other_copies = replies.for_each(|(member, reply)| {
            copies.extend((reply == Some(StoreResult::Stored)).then_some(member));
            std::future::ready(())
        });
        select(pin!(other_copies), timeout).await;
        record_missing_copies(service, file.partition, membership_number, &copies).await?;
        Ok(CompleteUpload {
            name: file.name,
            membership_number,
            is_under_replicated: copies.len() < placement.list_members().count(),
            now: service.host.get_time().wall,
        })
    }

    /// Returns the members that have synced the file, once they are enough.
    async fn wait_for_copies(
        &self,
        service: &Service,
        replies: &mut (impl Stream<Item = (SatelliteId, Option<StoreResult>)> + Unpin),
        has_wrong_hash: &mut bool,
    ) -> Result<Vec<SatelliteId>, Error> {
        let (mut copies, mut error, mut refusal_count) = (Vec::new(), create_quorum_error(), 0);
        while !is_quorum(service, self.placement, &copies)
            || copies.iter().filter(|&&member| Some(member) != self.leaving_holder).count() < 2
        {
            let reply = if refusal_count < 2 { replies.next().await } else { None };
            let Some((member, reply)) = reply else { return Err(error) };
            match reply {
                None => {}
                Some(StoreResult::Stored) => copies.push(member),
                Some(StoreResult::Deleted) => return Err(create_not_found_error()),
                Some(StoreResult::Incomplete(index)) => {
                    error = create_missing_part_error(index * BLOCK_BYTES);
                    refusal_count += 1;
                }
                Some(StoreResult::WrongHash) => {
                    *has_wrong_hash = true;
                    refusal_count += 1;
                }
            }
        }
        Ok(copies)
    }
}

/// What any satellite needs to read a complete file, from the holder of its cell.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FileLocation(ReadFile);

impl FileLocation {
    /// Fails with `NotFound` if `state` shows the file to be deleted or incomplete.
    pub(crate) fn from_state(
        service: &Service,
        state: &CellState,
        name: MediaName,
    ) -> Result<Self, Error> {
        if state.is_media_deleted(name) || state.media.find_upload(name).is_some() {
            return Err(create_not_found_error());
        }
        let partition = PartitionId::from_media_name(state.cell, name);
        let record =
            state.streams.get_tail_record(state.get_media_stream(name), name.sequence.into());
        Ok(Self(ReadFile {
            partition,
            placement: partition.get_placement(service, state),
            version: state.streams.get_partition(partition.number).map_or(0, |it| it.version),
            name,
            descriptor: record.as_ref().and_then(MediaRecord::find_descriptor),
            range: 0..0,
        }))
    }

    /// Returns the bytes in `range` from the nearest holder that has them.
    pub(crate) async fn read_range(
        self,
        service: &Service,
        range: Range<usize>,
    ) -> Result<FileBytes, Error> {
        let call = ReadFile { range, ..self.0 };
        let mut replies =
            query_holders(service, call.partition, call.placement, call, Quorum::Nearest).await?;
        replies.pop().flatten().ok_or_else(create_not_found_error)
    }
}
