//! The methods of a [`Session`] for files. They divide each file into parts that suit the link.

use std::ops::Range;
use std::pin::pin;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesOrdered;
use zimra_protocol::api::{
    FileBytes, FileDescriptor, Flow, Media, MediaPurpose, MediaRequest, MediaType, Upload,
};
use zimra_protocol::limits::{MAX_MEDIA_BYTES, MEDIA_BLOCK_BYTES};
use zimra_protocol::{Error, ErrorCode, IdempotencyKey, MediaId, UploadId};

use crate::file_parts::{FileParts, FlowSemaphore, Permits};
use crate::{Session, generate_key};

/// The size of the downloads that a client assembles at a time. Further ones wait.
const MAX_DOWNLOAD_BYTES: usize = 256 * 1024 * 1024;
/// The same for one account.
const MAX_ACCOUNT_DOWNLOAD_BYTES: usize = 4 * MAX_MEDIA_BYTES as usize;
/// With these, the writes of an upload outlast a failover, as its parts do.
const WRITE_ATTEMPT_COUNT: u32 = 4;

/// What the transfers of one client share.
pub(crate) struct Transfers {
    uplink: FileParts,
    downlink: FileParts,
    download_permits: FlowSemaphore,
}

impl Default for Transfers {
    fn default() -> Self {
        let (uplink, downlink) = Default::default();
        let download_permits = FlowSemaphore::new(MAX_ACCOUNT_DOWNLOAD_BYTES, MAX_DOWNLOAD_BYTES);
        Self { uplink, downlink, download_permits }
    }
}

/// One direction of a session's transfers.
#[derive(Clone, Copy)]
struct Direction<'a> {
    session: &'a Session,
    parts: &'a FileParts,
    /// Among the client's windows.
    index: usize,
}

impl<'a> Direction<'a> {
    fn get_window(self) -> Option<u32> {
        Some(self.session.get_client().get_windows()?[self.index])
    }

    fn get_part_size(self) -> u32 {
        self.parts.get_part_size(self.get_window())
    }

    fn get_request_limit(self) -> u32 {
        self.parts.get_request_limit(self.get_window())
    }

    async fn reserve_part(self, size_bytes: Option<u32>) -> Permits<'a> {
        self.parts.reserve_part(self.session.get_flow(), size_bytes, self.get_window()).await
    }

    /// Runs `transfer`, which carries `size_bytes` if it succeeds.
    async fn measure_transfer<T>(
        self,
        _permits: Permits<'a>,
        size_bytes: u32,
        transfer: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        transfer.await.inspect(|_| self.parts.record_part(size_bytes as usize))
    }

    /// Divides `ranges` into parts, and returns the outputs of `transfer_part` in order.
    async fn transfer_parts<T, F: Future<Output = Result<T, Error>>>(
        self,
        ranges: impl IntoIterator<Item = Range<u32>>,
        transfer_part: impl Fn(Range<u32>) -> F,
    ) -> Result<Vec<T>, Error> {
        let (mut transfers, mut outputs) = (FuturesOrdered::new(), Vec::new());
        for Range { mut start, end } in ranges {
            while start < end {
                let size_bytes = self.get_part_size().min(end - start);
                let mut permits = pin!(self.reserve_part(Some(size_bytes)));
                let permits = loop {
                    tokio::select! {
                        biased;
                        Some(result) = transfers.next() => outputs.push(result?),
                        permits = &mut permits => break permits,
                    }
                };
                let transfer = transfer_part(start..start + size_bytes);
                transfers.push_back(self.measure_transfer(permits, size_bytes, transfer));
                start += size_bytes;
            }
        }
        while let Some(result) = transfers.next().await {
            outputs.push(result?);
        }
        Ok(outputs)
    }
}

/// Converts the error of a step that follows one which may have stored something. Only a final refusal
/// shows that nothing of the request remains.
fn qualify_later_error(error: Error) -> Error {
    if error.is_final { error } else { error.into_unknown_outcome() }
}

/// Files and avatars.
impl Session {
    fn get_flow(&self) -> Flow {
        self.get_client().get_flow(self.get_token())
    }

    fn get_uplink(&self) -> Direction<'_> {
        Direction { session: self, parts: &self.get_client().get_transfers().uplink, index: 0 }
    }

    /// Uploads a file, and returns once it is on two satellites.
    ///
    /// It takes as long as the link needs, and delays the client's other requests by under a second. A
    /// repeat with the same `key`, or through [`Self::with_key_of`], sends only what is missing.
    pub async fn upload_media(
        &self,
        purpose: MediaPurpose,
        media_type: MediaType,
        content: impl Into<Bytes>,
        key: Option<IdempotencyKey>,
    ) -> Result<Media, Error> {
        let content = content.into();
        let key = key.or_else(|| self.get_default_key()).unwrap_or_else(generate_key);
        let file = FileDescriptor::new(media_type, &content);
        let upload = async {
            file.validate(purpose)?;
            let (mut attempt_count, mut may_be_stored) = (1, false);
            loop {
                let error = match self.try_upload(purpose, file, &content, &key).await {
                    Ok(media) => return Ok(media),
                    Err(error) => error,
                };
                may_be_stored |= error.code == ErrorCode::OutcomeUnknown;
                if !matches!(error.code, ErrorCode::OutcomeUnknown | ErrorCode::Unavailable)
                    || attempt_count == WRITE_ATTEMPT_COUNT
                {
                    return Err(if may_be_stored { qualify_later_error(error) } else { error });
                }
                attempt_count += 1;
            }
        };
        let result = upload.await;
        result.map_err(|error| Error { idempotency_key: Some(Box::new(key)), ..error })
    }

    async fn try_upload(
        &self,
        purpose: MediaPurpose,
        file: FileDescriptor,
        content: &Bytes,
        key: &IdempotencyKey,
    ) -> Result<Media, Error> {
        let uplink = self.get_uplink();
        let mut upload: Upload = if file.byte_count <= uplink.get_request_limit() {
            let permits = uplink.reserve_part(Some(file.byte_count)).await;
            let content = Some(FileBytes(content.clone()));
            let request = MediaRequest::CreateUpload { purpose, file, content };
            let creation = self.execute_with_key(request, Some(key.clone()));
            uplink.measure_transfer(permits, file.byte_count, creation).await?
        } else {
            self.create_upload(purpose, file, Some(key.clone())).await?
        };
        let upload_id = upload.upload_id;
        if upload.media.is_none() {
            let transfer = async {
                self.write_ranges(upload_id, upload.missing_ranges, 0, content).await?;
                let request = MediaRequest::CompleteUpload { upload_id };
                self.execute_with_key(request, Some(generate_key())).await
            };
            // The upload exists, and has taken its share of the quota.
            upload = transfer.await.map_err(qualify_later_error)?;
        }
        upload.media.ok_or_else(|| Error::new(ErrorCode::Internal, "the upload is incomplete"))
    }

    /// Starts an upload whose parts the application sends. A repeat names the parts that are missing.
    pub async fn create_upload(
        &self,
        purpose: MediaPurpose,
        file: FileDescriptor,
        key: Option<IdempotencyKey>,
    ) -> Result<Upload, Error> {
        self.execute_with_key(MediaRequest::CreateUpload { purpose, file, content: None }, key)
            .await
    }

    /// Stores `content` at `offset` of an upload. Both its ends must be multiples of 1,024, or the file's end.
    /// After any error but `OutcomeUnknown` or `Internal`, no byte of the upload has changed.
    pub async fn write_part(
        &self,
        upload_id: UploadId,
        offset: u32,
        content: impl Into<Bytes>,
    ) -> Result<(), Error> {
        let content = content.into();
        let end = u32::try_from(content.len()).ok().and_then(|size| offset.checked_add(size));
        let Some(end) = end.filter(|&end| end > offset) else {
            let detail = format!("a part at offset {offset} cannot have {} bytes", content.len());
            return Err(Error::new(ErrorCode::InvalidRequest, detail).with_field("offset"));
        };
        let create_range_error = || {
            let detail = format!(
                "a part must start and end at multiples of {MEDIA_BLOCK_BYTES} or at the file's \
                 byte_count, and not exceed that, but is from {offset} to {end}"
            );
            Error::new(ErrorCode::InvalidRequest, detail).with_field("offset")
        };
        if !offset.is_multiple_of(MEDIA_BLOCK_BYTES) {
            return Err(create_range_error());
        }
        // Only the satellite knows the file's size, so it accepts the last piece before any other is sent.
        let uplink = self.get_uplink();
        let last_start = (end.saturating_sub(uplink.get_part_size()))
            .next_multiple_of(MEDIA_BLOCK_BYTES)
            .max(offset);
        let permits = uplink.reserve_part(Some(end - last_start)).await;
        let bytes = FileBytes(content.slice((last_start - offset) as usize..));
        let last_piece =
            self.execute::<()>(MediaRequest::WritePart { upload_id, offset: last_start, bytes });
        uplink.measure_transfer(permits, end - last_start, last_piece).await.map_err(|error| {
            match error.field.as_deref() {
                Some("offset") => create_range_error(),
                _ => error,
            }
        })?;
        self.write_ranges(upload_id, std::iter::once(offset..last_start), offset, &content)
            .await
            .map_err(qualify_later_error)
    }

    /// Sends the `ranges` of a file. `content` has its bytes from `content_offset`.
    async fn write_ranges(
        &self,
        upload_id: UploadId,
        ranges: impl IntoIterator<Item = Range<u32>>,
        content_offset: u32,
        content: &Bytes,
    ) -> Result<(), Error> {
        let write_part = |Range { start, end }| {
            let [first, last] = [start, end].map(|it: u32| (it - content_offset) as usize);
            let bytes = FileBytes(content.slice(first..last));
            self.execute::<()>(MediaRequest::WritePart { upload_id, offset: start, bytes })
        };
        self.get_uplink().transfer_parts(ranges, write_part).await.map(drop)
    }

    /// Returns the state of an upload.
    pub async fn get_upload(&self, upload_id: UploadId) -> Result<Upload, Error> {
        self.execute(MediaRequest::GetUpload { upload_id }).await
    }

    /// Verifies the parts of an upload, and returns it with its `media`.
    pub async fn complete_upload(&self, upload_id: UploadId) -> Result<Upload, Error> {
        self.execute(MediaRequest::CompleteUpload { upload_id }).await
    }

    /// Returns a file, and those of its bytes that are within `range`. Pass `0..u32::MAX` for all.
    pub async fn download_media(
        &self,
        media_id: MediaId,
        range: Range<u32>,
    ) -> Result<(Media, Bytes), Error> {
        let Transfers { downlink, download_permits, .. } = self.get_client().get_transfers();
        let downlink = Direction { session: self, parts: downlink, index: 1 };
        let read_part = |part: Range<u32>| {
            let (offset, limit_bytes) = (part.start, part.len() as u32);
            self.execute::<(Media, Bytes)>(MediaRequest::ReadMedia {
                media_id,
                offset,
                limit_bytes,
            })
        };
        let size_bytes = downlink.get_request_limit().min(range.len() as u32).max(1);
        let permits = downlink.reserve_part(None).await;
        let start = range.start.min(u32::MAX - size_bytes);
        let (media, mut first_part) = read_part(start..start + size_bytes).await?;
        downlink.parts.record_part(first_part.len());
        drop(permits);
        first_part.truncate(range.len());
        let remainder = range.start + first_part.len() as u32..range.end.min(media.byte_count);
        if remainder.is_empty() {
            return Ok((media, first_part));
        }
        let (flow, size_bytes) = (self.get_flow(), remainder.len() as u32);
        let _permits = download_permits.acquire_permits(flow, size_bytes, size_bytes).await;
        let parts = downlink.transfer_parts(std::iter::once(remainder), read_part).await?;
        let mut content = Vec::from(first_part);
        parts.iter().for_each(|(_, bytes)| content.extend_from_slice(bytes));
        Ok((media, content.into()))
    }

    /// Deletes one of the account's files.
    pub async fn delete_media(&self, media_id: MediaId) -> Result<(), Error> {
        self.execute(MediaRequest::DeleteMedia { media_id }).await
    }

    /// Replaces or removes the account's avatar, and deletes the previous one.
    pub async fn set_avatar(&self, media_id: Option<MediaId>) -> Result<(), Error> {
        self.execute(MediaRequest::SetAvatar { media_id }).await
    }
}
