//! Appends a message or post that has files: they must exist, and a message's get its reference.

use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, select, try_join_all};
use serde::{Deserialize, Serialize};
use zimra_protocol::api::{Attachment, Response};
use zimra_protocol::{AccountKey, Error, ErrorCode, MediaKey, MediaName, codec};
use zimra_social::file_effects::{
    AttachFile, RefuseAttachments, ReleaseFiles, ShareFile, compute_reference,
};
use zimra_social::media::FileMarker;
use zimra_social::streams::{Body, Record, StreamKey};

use super::files::is_deleted;
use super::has_file_effects;
use crate::Service;

/// This wait and the read of a file's record leave a write the time for its commits.
const ARCHIVE_TIMEOUT: Duration = Duration::from_millis(500);

/// Asks the cell of a stream to refuse a record that has a deleted file. It succeeds for a repeat.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RefuseRecord(StreamKey, Record);

pub(super) async fn refuse_record(service: &Service, call: &RefuseRecord) -> Result<(), Error> {
    service.append_record(call.0, call.1.clone(), None, RefuseAttachments).await.map(drop)
}

/// Runs `append`, which stores `record` with its `attachments` in `stream`, on the holder of the sender's cell.
pub(crate) async fn append_with_files(
    service: &Service,
    (stream, record): (StreamKey, Record),
    attachments: &[Attachment<MediaKey>],
    append: impl Future<Output = Result<Response, Error>>,
) -> Result<Response, Error> {
    let owner = record.sender;
    if !has_file_effects(service, owner.cell)? {
        return append.await;
    }
    let reference = compute_reference(stream, &record);
    let require_repeat = || service.call_cell(stream.get_home_cell(), RefuseRecord(stream, record));
    // An archived file's record needs one archive holder, as its bytes do.
    let checks = attachments.iter().map(|it| is_deleted(service, it.file));
    if try_join_all(checks).await?.contains(&true) {
        require_repeat().await?;
        return append.await;
    }
    if !matches!(stream, StreamKey::Conversation(_)) {
        return append.await;
    }
    let names = Vec::from_iter(attachments.iter().map(|it| it.file.get_name()));
    // A message without its reference would let an admin's deletion of another destroy its file.
    let attached =
        try_join_all(names.iter().map(|&it| attach_file(service, owner, it, reference))).await?;
    let repeat_check =
        async { if attached.contains(&false) { require_repeat().await } else { Ok(()) } };
    let result = async { repeat_check.await.map(|()| append)?.await }.await;
    if result.as_ref().is_err_and(|error| error.is_final) {
        // After a failure, an admin's deletion leaves these files until their expiry.
        let _ = service.propose_command(owner.cell, ReleaseFiles(names, reference)).await;
    }
    result
}

/// Returns `None` if `step` gets no answer from the archive's key index, which a write with a fresh key must not need.
async fn skip_if_archive_is_silent<T>(
    service: &Service,
    step: impl Future<Output = Result<T, Error>>,
) -> Result<Option<T>, Error> {
    match select(pin!(step), service.sleep_for(ARCHIVE_TIMEOUT)).await {
        Either::Left((Err(error), _))
            if matches!(error.code, ErrorCode::Unavailable | ErrorCode::OutcomeUnknown) =>
        {
            Ok(None)
        }
        Either::Left((result, _)) => result.map(Some),
        Either::Right(_) => Ok(None),
    }
}

/// Gives the file `name` the `reference`. Returns `false` if the file has been deleted meanwhile.
async fn attach_file(
    service: &Service,
    owner: AccountKey,
    name: MediaName,
    reference: u64,
) -> Result<bool, Error> {
    let (created_at, body) =
        (service.host.get_time().wall, Body::Payload(codec::encode(&reference)));
    let marker = Record { created_at, body, ..FileMarker::Attachment.build_record(owner, name) };
    let stream = StreamKey::FileMarkers(owner);
    let needs_archive =
        service.host.read_cell(owner.cell)?.streams.may_have_archived_key(stream, &marker);
    let append = service.append_record(stream, marker, None, AttachFile);
    let result = match needs_archive {
        true => skip_if_archive_is_silent(service, append).await,
        false => append.await.map(Some),
    };
    match result {
        Ok(Some(_)) => Ok(true),
        Err(error) if error.code != ErrorCode::IdempotencyConflict => Err(error),
        // If the file had no other reference, this one keeps it until its expiry.
        Ok(None) | Err(_) => service.propose_command(owner.cell, ShareFile(name, reference)).await,
    }
}
