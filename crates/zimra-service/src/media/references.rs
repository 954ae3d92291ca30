//! Appends a message or post that has files: they must exist, and a message's get its reference.

use futures::future::{join, try_join_all};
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
    let checks = attachments.iter().map(|it| is_deleted(service, it.file));
    if try_join_all(checks).await?.contains(&true) {
        require_repeat().await?;
        return append.await;
    }
    if !matches!(stream, StreamKey::Conversation(_)) {
        return append.await;
    }
    let names = Vec::from_iter(attachments.iter().map(|it| it.file.get_name()));
    let attaching =
        try_join_all(names.iter().map(|&it| attach_file(service, owner, it, reference)));
    // No other message has an unattached file, so no deletion can precede its reference.
    let (attached, result) = if are_unattached(service, owner, &names)? {
        join(attaching, append).await
    } else {
        let attached = attaching.await?;
        let repeat_check =
            async { if attached.contains(&false) { require_repeat().await } else { Ok(()) } };
        let result = async { repeat_check.await.map(|()| append)?.await }.await;
        (Ok(attached), result)
    };
    match result {
        Ok(response) => attached.map(|_| response).map_err(Error::into_unknown_outcome),
        Err(error) if error.is_final && attached.is_ok() => {
            // After a failure, an admin's deletion leaves these files until their expiry.
            let _ = service.propose_command(owner.cell, ReleaseFiles(names, reference)).await;
            Err(error)
        }
        Err(error) => Err(error),
    }
}

/// Returns `true` only if no file of `names` has a reference.
fn are_unattached(
    service: &Service,
    owner: AccountKey,
    names: &[MediaName],
) -> Result<bool, Error> {
    let (streams, stream) =
        (&service.host.read_cell(owner.cell)?.streams, StreamKey::FileMarkers(owner));
    Ok(names.iter().map(|&name| FileMarker::Attachment.build_record(owner, name)).all(|marker| {
        streams.find_tail_key(stream, &marker).is_none()
            && !streams.may_have_archived_key(stream, &marker)
    }))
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
    match service.append_record(StreamKey::FileMarkers(owner), marker, None, AttachFile).await {
        Err(error) if error.code == ErrorCode::IdempotencyConflict => {
            service.propose_command(owner.cell, ShareFile(name, reference)).await
        }
        result => result.map(|_| true),
    }
}
