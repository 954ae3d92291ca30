//! Uploads: a declaration, parts in any order, and a completion. A small file needs one request.

use std::time::Duration;

use futures::future::try_join_all;
use zimra_protocol::api::{FileBytes, FileDescriptor, MediaPurpose, Response, Upload};
use zimra_protocol::limits::{MAX_MEDIA_PART_BYTES, MEDIA_BLOCK_BYTES};
use zimra_protocol::{AccountKey, Error, ErrorCode, MediaKey, Timestamp, UploadId};
use zimra_social::Command;
use zimra_social::media::{
    CreateUpload, FileMarker, MediaRecord, create_not_found_error, create_purpose_error,
};
use zimra_social::streams::{Record, StreamKey};

use super::files::is_deleted;
use super::has_file_effects;
use crate::Service;
use crate::archive::{OpenUpload, prepare_partition};
use crate::records::KeyLookup;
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

/// Returns the time after which a message's file has expired, unless the setting was longer at its upload.
pub(super) fn compute_max_lifetime(service: &Service) -> Duration {
    let retention = Duration::from_secs(service.cluster.media.message_retention_s.into());
    retention + retention / EXPIRY_PERIOD_COUNT
}

/// Returns the upload of `key` if it is incomplete, `None` if it was completed, and otherwise `NotFound`.
/// A later deletion changes no result of the upload's writes.
async fn find_open_upload(service: &Service, key: MediaKey) -> Result<Option<OpenUpload>, Error> {
    let upload =
        OpenUpload::find_upload(service, &*service.host.read_cell(key.owner.cell)?, key.get_name());
    if upload.is_none() && is_abandoned(service, key).await? {
        return Err(create_not_found_error().into_final());
    }
    Ok(upload)
}

/// Returns whether the upload of `key`, which is not open, was deleted before its completion or is lost.
async fn is_abandoned(service: &Service, key: MediaKey) -> Result<bool, Error> {
    let (cell, stream) = (key.owner.cell, StreamKey::Media(key.owner, key.purpose));
    if !is_deleted(service, key).await? {
        return Ok(false);
    }
    if !has_file_effects(service, cell)?
        || !service.host.read_cell(cell)?.streams.has_record(stream, key.sequence.into())
    {
        return Ok(true);
    }
    let marker = FileMarker::Abandonment.build_record(key.owner, key.get_name());
    Ok(service.find_key(StreamKey::FileMarkers(key.owner), &marker).await?.0.is_some())
}

/// Returns the `result` of a step of an open upload. A concurrent copy may have completed that, and a
/// deletion may have followed.
async fn resolve_deletion(
    service: &Service,
    key: MediaKey,
    result: Result<(), Error>,
) -> Result<(), Error> {
    match result {
        Err(error) if error.code == ErrorCode::NotFound => {
            find_open_upload(service, key).await?.map_or(Ok(()), |_| Err(error))
        }
        result => result,
    }
}

/// Refuses the key of `record` if only an upload for another purpose has it. The cell checks its tail again.
async fn check_purpose(service: &Service, stream: StreamKey, record: &Record) -> Result<(), Error> {
    let has_key = async |stream| {
        Ok::<_, Error>(matches!(service.look_up_key(stream, record).await?, KeyLookup::Found(..)))
    };
    let streams = MediaPurpose::ALL.map(|purpose| StreamKey::Media(record.sender, purpose));
    let lookups = streams.into_iter().filter(|&it| it != stream).map(has_key);
    if try_join_all(lookups).await?.contains(&true) && !has_key(stream).await? {
        return Err(create_purpose_error());
    }
    Ok(())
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
        check_purpose(service, stream, &record).await?;
        Box::pin(prepare_partition(service, owner.cell, stream)).await?;
        let stored = service.append_record(stream, record, None, build_command).await?;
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
            let Some(upload) = find_open_upload(service, key).await? else { return Ok(()) };
            let command = upload.store_file(service, Some(content.clone())).await?;
            service.propose_command(owner.cell, command).await
        };
        match resolve_deletion(service, key, completion.await).await {
            Ok(()) => Ok(build_response(service, key, None)),
            // The upload was deleted before its completion, and every repeat gets this refusal too.
            Err(error) if error.code == ErrorCode::NotFound => Err(error.into_final()),
            Err(error) => Err(error.into_unknown_outcome()),
        }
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
    let key = decrypt_upload(service, owner, upload_id)?;
    let response = describe_upload(service, key).await?;
    if matches!(&response, Response::Upload(it) if it.media.is_some())
        && is_deleted(service, key).await?
    {
        return Err(create_not_found_error().into_final());
    }
    Ok(response)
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
        let completion = async {
            let command = match find_open_upload(service, key).await? {
                Some(upload) => upload.store_file(service, None).await?.into(),
                None => Command::NoOperation,
            };
            service.propose_write(&id, command).await.map(drop)
        };
        resolve_deletion(service, key, completion.await).await?;
        Ok(build_response(service, key, None))
    }
}
