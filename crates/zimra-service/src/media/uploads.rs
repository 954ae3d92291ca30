//! Uploads: a declaration, parts in any order, and a completion. A small file needs one request.

use std::time::Duration;

use zimra_protocol::api::{FileBytes, FileDescriptor, MediaPurpose, Response, Upload};
use zimra_protocol::limits::{MAX_MEDIA_PART_BYTES, MEDIA_BLOCK_BYTES};
use zimra_protocol::{AccountKey, Error, ErrorCode, MediaKey, Timestamp, UploadId};
use zimra_social::Command;
use zimra_social::media::{CreateUpload, MediaRecord, create_not_found_error};
use zimra_social::streams::StreamKey;

use super::files::is_deleted;
use crate::Service;
use crate::archive::OpenUpload;
use crate::validation::create_field_error;
use crate::writes::{Caller, NewRecord, WriteId, WriteOperation};

/// An upload that is incomplete after this time is deleted.
const UPLOAD_LIFETIME: Duration = Duration::from_secs(86_400);
/// An expiry is rounded up to this fraction of the retention, which bounds an account's entries.
const EXPIRY_PERIOD_COUNT: u32 = 10;

fn decrypt_upload(service: &Service, owner: AccountKey, id: UploadId) -> Result<MediaKey, Error> {
    let key = service.shared.cipher.decrypt_upload(id).filter(|key| key.owner == owner);
    key.ok_or_else(|| Error::new(ErrorCode::NotFound, "the upload does not exist"))
}

/// Returns the upload of `key` if it is incomplete, `None` if it is complete, and otherwise `NotFound`.
async fn find_open_upload(service: &Service, key: MediaKey) -> Result<Option<OpenUpload>, Error> {
    let upload =
        OpenUpload::find_upload(service, &*service.host.read_cell(key.owner.cell)?, key.get_name());
    if upload.is_none() && is_deleted(service, key).await? {
        return Err(create_not_found_error().into_final());
    }
    Ok(upload)
}

/// The upload is complete without `missing_ranges`.
fn build_response(
    service: &Service,
    key: MediaKey,
    missing_ranges: Option<Vec<std::ops::Range<u32>>>,
) -> Response {
    let cipher = &service.shared.cipher;
    let media = missing_ranges.is_none().then(|| cipher.encrypt_media(key));
    let missing_ranges = missing_ranges.unwrap_or_default();
    Response::Upload(Upload { upload_id: cipher.encrypt_upload(key), missing_ranges, media })
}

fn check_part_size(field: &'static str, bytes: &FileBytes) -> Result<(), Error> {
    let size_bytes = bytes.0.len();
    if size_bytes <= MAX_MEDIA_PART_BYTES as usize {
        return Ok(());
    }
    let detail =
        format!("{field} must be at most {MAX_MEDIA_PART_BYTES} bytes, but is {size_bytes}");
    Err(Error::new(ErrorCode::TooLarge, detail).with_field(field))
}

pub(super) struct UploadCreation<'a>(<Self as WriteOperation<'a>>::Input);

impl<'a> WriteOperation<'a> for UploadCreation<'a> {
    type Input = (MediaPurpose, FileDescriptor, Option<&'a FileBytes>);
    type Identity = (StreamKey, NewRecord);

    fn prepare_write(
        caller: Caller<'a>,
        input @ (purpose, file, content): Self::Input,
    ) -> Result<(Self, Self::Identity), Error> {
        file.validate(purpose)?;
        if let Some(content) = content {
            check_part_size("content", content)?;
            if FileDescriptor::new(file.media_type, &content.0) != file {
                let detail = "content must have the declared byte_count and sha256";
                return Err(create_field_error("content", detail));
            }
        }
        let record = NewRecord::new(caller, MediaRecord::Declaration(file).to_body())?;
        Ok((Self(input), (StreamKey::Media(caller.account, purpose), record)))
    }

    async fn apply_write(
        self,
        Caller { service, account: owner, .. }: Caller<'a>,
        (stream, record): Self::Identity,
    ) -> Result<Response, Error> {
        let Self((purpose, FileDescriptor { media_type, byte_count, .. }, content)) = self;
        let (now, previous_sequence) = {
            let state = service.host.read_cell(owner.cell)?;
            (service.get_cell_time(&state), state.streams.get_last_sequence(stream))
        };
        let config = service.cluster.media;
        let retention = Duration::from_secs(config.message_retention_s.into());
        let period_us = (retention / EXPIRY_PERIOD_COUNT).as_micros() as u64;
        let file_expiry = (purpose == MediaPurpose::Message)
            .then(|| Timestamp((now + retention).0.next_multiple_of(period_us)));
        let quota_bytes = u64::from(config.account_mib_per_day) << 20;
        let upload_expiry = now + UPLOAD_LIFETIME;
        let build_command =
            |append| CreateUpload { append, now, quota_bytes, upload_expiry, file_expiry };
        let record = record.into_record(service.host.get_time().wall);
        let stored = service.append_record(stream, record, None, build_command).await?;
        if stored.record.get_payload().is_none() {
            return Err(create_not_found_error().into_final());
        }
        let key =
            MediaKey { owner, purpose, sequence: stored.sequence as u32, media_type, byte_count };
        let Some(content) = content else {
            if stored.sequence <= previous_sequence {
                return describe_upload(service, key).await;
            }
            let whole_file = 0..byte_count;
            return Ok(build_response(service, key, Some(vec![whole_file])));
        };
        let completion = async {
            if let Some(upload) = find_open_upload(service, key).await? {
                let command = upload.store_file(service, Some(content.clone())).await?;
                service.propose_command(owner.cell, command).await?;
            }
            Ok(build_response(service, key, None))
        };
        completion.await.map_err(|error: Error| match error.code {
            // The file was deleted while this attempt ran, and every repeat gets this refusal too.
            ErrorCode::NotFound => error.into_final(),
            _ => error.into_unknown_outcome(),
        })
    }
}

pub(super) async fn write_part(
    service: &Service,
    owner: AccountKey,
    upload_id: UploadId,
    offset: u32,
    bytes: &FileBytes,
) -> Result<Response, Error> {
    let key = decrypt_upload(service, owner, upload_id)?;
    check_part_size("bytes", bytes)?;
    let (end, byte_count) = (offset.saturating_add(bytes.0.len() as u32), key.byte_count);
    let is_aligned = |offset: u32| offset.is_multiple_of(MEDIA_BLOCK_BYTES) || offset == byte_count;
    if !(offset < end && end <= byte_count && is_aligned(offset) && is_aligned(end)) {
        let detail = format!(
            "a part must start and end at multiples of {MEDIA_BLOCK_BYTES} or at byte_count \
             {byte_count}, but is from {offset} to {end}"
        );
        return Err(create_field_error("offset", detail));
    }
    if let Some(upload) = find_open_upload(service, key).await? {
        upload.write_part(service, offset, bytes.clone()).await?;
    }
    Ok(Response::Done)
}

pub(super) async fn get_upload(
    service: &Service,
    owner: AccountKey,
    upload_id: UploadId,
) -> Result<Response, Error> {
    describe_upload(service, decrypt_upload(service, owner, upload_id)?).await
}

async fn describe_upload(service: &Service, key: MediaKey) -> Result<Response, Error> {
    let missing_ranges = match find_open_upload(service, key).await? {
        Some(upload) => Some(upload.list_missing_ranges(service).await?),
        None => None,
    };
    Ok(build_response(service, key, missing_ranges))
}

pub(super) struct UploadCompletion(MediaKey);

impl<'a> WriteOperation<'a> for UploadCompletion {
    type Input = UploadId;
    type Identity = WriteId;

    fn prepare_write(caller: Caller<'a>, id: UploadId) -> Result<(Self, WriteId), Error> {
        let key = decrypt_upload(caller.service, caller.account, id)?;
        Ok((Self(key), WriteId::from_request(caller)))
    }

    async fn apply_write(self, caller: Caller<'a>, id: WriteId) -> Result<Response, Error> {
        let (service, Self(key)) = (caller.service, self);
        let command = match find_open_upload(service, key).await? {
            Some(upload) => upload.store_file(service, None).await?.into(),
            None => Command::NoOperation,
        };
        service.propose_write(&id, command).await?;
        Ok(build_response(service, key, None))
    }
}
