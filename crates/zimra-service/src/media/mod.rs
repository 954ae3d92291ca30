//! Uploads, downloads, attachments and avatars.
//!
//! A file belongs to the cell of the account that uploads it, which decides whether it exists. Its bytes
//! pass through that cell's holder, to and from the [archive's](crate::archive) satellites.

mod attachments;
mod evidence;
mod expiry;
mod files;
#[cfg(test)]
pub(crate) mod tests;
mod uploads;

use zimra_protocol::Error;
use zimra_protocol::api::{MediaRequest, Request, Response};
use zimra_social::media::DeleteMedia;

pub(crate) use attachments::{
    check_text_with_attachments, decrypt_attachments, delete_attachments,
};
use evidence::{HoldFiles, LocateEvidence};
pub(crate) use evidence::{read_evidence, set_files_held};
pub(crate) use expiry::{ExpiringCells, start_expiry};
use files::{AvatarChange, LocateFile, MediaDeletion, locate_file, read_media};
use uploads::{UploadCompletion, UploadCreation, get_upload, write_part};

use crate::Service;
use crate::accounts::admit_read;
use crate::archive::FileLocation;
use crate::calls::define_cell_calls;
use crate::writes::execute_write;

define_cell_calls! {
    Media(service, cell, call) {
        LocateFile -> FileLocation = locate_file(service, call),
        DeleteMedia -> () = service.propose_command(cell, call.clone()).await,
        HoldFiles -> () = evidence::hold_files(service, cell, call).await,
        LocateEvidence -> FileLocation = evidence::locate_evidence(service, cell, call),
    }
}

pub(crate) async fn handle_request(
    service: &Service,
    request: &Request,
    operation: &MediaRequest,
) -> Result<Response, Error> {
    let admit_reader = || admit_read(service, request).map(|session| session.account);
    match *operation {
        MediaRequest::CreateUpload { purpose, file, ref content } => {
            execute_write::<UploadCreation>(service, request, (purpose, file, content.as_ref()))
                .await
        }
        MediaRequest::WritePart { upload_id, offset, ref bytes } => {
            write_part(service, admit_reader()?, upload_id, offset, bytes).await
        }
        MediaRequest::GetUpload { upload_id } => {
            get_upload(service, admit_reader()?, upload_id).await
        }
        MediaRequest::CompleteUpload { upload_id } => {
            execute_write::<UploadCompletion>(service, request, upload_id).await
        }
        MediaRequest::ReadMedia { media_id, offset, limit_bytes } => {
            admit_reader()?;
            read_media(service, media_id, offset, limit_bytes).await
        }
        MediaRequest::DeleteMedia { media_id } => {
            execute_write::<MediaDeletion>(service, request, media_id).await
        }
        MediaRequest::SetAvatar { media_id } => {
            execute_write::<AvatarChange>(service, request, media_id).await
        }
    }
}
