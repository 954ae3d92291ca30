//! Uploads, downloads, attachments and avatars.
//!
//! A file belongs to the cell of the account that uploads it, which decides whether it exists. Its bytes
//! pass through that cell's holder, to and from the [archive's](crate::archive) satellites.

mod attachments;
#[cfg(test)]
mod deletion_tests;
mod deletions;
mod evidence;
mod expiry;
mod files;
#[cfg(test)]
mod hold_tests;
mod references;
#[cfg(test)]
mod repeat_tests;
#[cfg(test)]
pub(crate) mod tests;
mod uploads;

use zimra_protocol::api::{MediaRequest, Request, Response};
use zimra_protocol::{CellId, Error};
use zimra_social::Rules;
use zimra_social::media::DeleteMedia;

pub(crate) use attachments::{check_text_with_attachments, decrypt_attachments};
pub(crate) use deletions::RecordDeletion;
use evidence::{HoldFiles, LocateEvidence, ReserveFiles};
pub(crate) use evidence::{Reservation, deliver_holds, read_evidence, set_files_held};
pub(crate) use expiry::{ExpiringCells, start_expiry};
use files::{AvatarChange, LocateFile, MediaDeletion, locate_file, read_media};
use references::RefuseRecord;
pub(crate) use references::append_with_files;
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
        RefuseRecord -> () = references::refuse_record(service, call).await,
        ReserveFiles -> () = evidence::reserve_files(service, cell, call).await,
    }
}

/// Returns whether the rules of `cell` have [`zimra_social::file_effects`].
pub(crate) fn has_file_effects(service: &Service, cell: CellId) -> Result<bool, Error> {
    Ok(service.host.read_cell(cell)?.clock.get_rules() >= Rules::V0_7)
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
