//! Reads and deletes complete files, and sets avatars.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use zimra_protocol::api::{MediaPurpose, Response};
use zimra_protocol::limits::MAX_MEDIA_PART_BYTES;
use zimra_protocol::{Error, ErrorCode, MediaId, MediaKey};
use zimra_social::media::{DeleteMedia, SetAvatar, create_not_found_error};
use zimra_social::streams::StreamKey;

use super::attachments::decrypt_own_media;
use crate::Service;
use crate::archive::FileLocation;
use crate::validation::create_field_error;
use crate::writes::{Caller, KeyScope, WriteId, WriteOperation};

/// Asks the cell of its owner where a file can be read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LocateFile(MediaKey);

/// A suspension hides an account's profile and posts, but not its messages.
pub(super) fn locate_file(
    service: &Service,
    &LocateFile(key): &LocateFile,
) -> Result<FileLocation, Error> {
    let state = service.host.read_cell(key.owner.cell)?;
    let owner = match key.purpose {
        MediaPurpose::Message => state.accounts.require_account(key.owner.index).ok(),
        MediaPurpose::Post | MediaPurpose::Avatar => state.accounts.get_visible(key.owner.index),
    };
    let is_deleted = state.media_holds.is_evidence_only(key.get_name());
    owner.filter(|_| !is_deleted).ok_or_else(create_not_found_error)?;
    FileLocation::from_state(service, &state, key.get_name())
}

/// Returns whether the file is deleted or has expired. It runs on the holder of its cell.
pub(super) async fn is_deleted(service: &Service, key: MediaKey) -> Result<bool, Error> {
    if service.host.read_cell(key.owner.cell)?.media_holds.is_evidence_only(key.get_name()) {
        return Ok(true);
    }
    let stream = StreamKey::Media(key.owner, key.purpose);
    let record = service.read_record(stream, key.sequence.into()).await?;
    Ok(record.is_none_or(|record| record.get_payload().is_none()))
}

/// Returns the range of up to `limit_bytes` from `offset` that the file `key` has.
pub(super) fn select_range(key: MediaKey, offset: u32, limit_bytes: u32) -> Range<usize> {
    let [start, end] =
        [offset, offset.saturating_add(limit_bytes)].map(|it| it.min(key.byte_count) as usize);
    start..end
}

pub(super) async fn read_media(
    service: &Service,
    media_id: MediaId,
    offset: u32,
    limit_bytes: u32,
) -> Result<Response, Error> {
    let cipher = &service.shared.cipher;
    let key = cipher.decrypt_media(media_id).ok_or_else(create_not_found_error)?;
    if !(1..=MAX_MEDIA_PART_BYTES).contains(&limit_bytes) {
        let detail =
            format!("limit_bytes must be 1 to {MAX_MEDIA_PART_BYTES}, but is {limit_bytes}");
        return Err(create_field_error("limit_bytes", detail));
    }
    let location = service.call_cell(key.owner.cell, LocateFile(key)).await?;
    let bytes = location.read_range(service, select_range(key, offset, limit_bytes)).await?;
    Ok(Response::MediaPart(cipher.encrypt_media(key), bytes))
}

pub(super) struct MediaDeletion(MediaKey);

impl<'a> WriteOperation<'a> for MediaDeletion {
    type Input = MediaId;
    type Identity = WriteId;

    fn prepare_write(caller: Caller<'a>, id: MediaId) -> Result<(Self, WriteId), Error> {
        let key =
            caller.service.shared.cipher.decrypt_media(id).ok_or_else(create_not_found_error)?;
        if key.owner != caller.account {
            return Err(Error::new(ErrorCode::Forbidden, "only its owner may delete a file"));
        }
        Ok((Self(key), WriteId::from_request(caller)))
    }

    async fn apply_write(self, caller: Caller<'a>, id: WriteId) -> Result<Response, Error> {
        let command = DeleteMedia(vec![self.0.get_name()]);
        caller.service.propose_write(&id, command).await.map(|_| Response::Done)
    }
}

pub(super) struct AvatarChange(Option<MediaKey>);

impl<'a> WriteOperation<'a> for AvatarChange {
    type Input = Option<MediaId>;
    type Identity = WriteId;

    fn prepare_write(caller: Caller<'a>, id: Option<MediaId>) -> Result<(Self, WriteId), Error> {
        let decrypt_id = |id| decrypt_own_media(caller, MediaPurpose::Avatar, "media_id", id);
        let avatar = id.map(decrypt_id).transpose()?;
        Ok((Self(avatar), WriteId::in_scope(caller, KeyScope::Account, &"avatar", &avatar)))
    }

    async fn apply_write(self, caller: Caller<'a>, id: WriteId) -> Result<Response, Error> {
        let (service, Self(avatar)) = (caller.service, self);
        let is_deleted = match avatar {
            Some(key) => is_deleted(service, key).await?,
            None => false,
        };
        let (index, write) = (caller.account.index, id.get_fingerprint());
        let command = SetAvatar { index, avatar, is_deleted, write };
        service.propose_write(&id, command).await.map(|_| Response::Done)
    }
}
