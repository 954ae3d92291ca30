//! Validates the attachments of messages and posts. Only a complete file has a media id.

use zimra_protocol::api::{Attachment, MediaPurpose};
use zimra_protocol::limits::{MAX_ATTACHMENTS, MAX_DESCRIPTION_BYTES};
use zimra_protocol::{Error, MediaId, MediaKey};

use crate::Service;
use crate::validation::{check_size, check_text, create_field_error};
use crate::writes::Caller;

/// Returns the key of `id`, the value of `field`, if `caller` has uploaded that file for `purpose`.
pub(super) fn decrypt_own_media(
    caller: Caller<'_>,
    purpose: MediaPurpose,
    field: &'static str,
    id: MediaId,
) -> Result<MediaKey, Error> {
    let key = caller.service.shared.cipher.decrypt_media(id);
    key.filter(|key| key.owner == caller.account && key.purpose == purpose).ok_or_else(|| {
        let purpose = purpose.as_str();
        let detail =
            format!("media_id must name a file that the caller uploaded for the purpose {purpose}");
        create_field_error(field, detail)
    })
}

/// Like [`check_text`], but the text may be empty beside an attachment.
pub(crate) fn check_text_with_attachments(
    text: &str,
    attachment_count: usize,
) -> Result<(), Error> {
    if text.is_empty() && attachment_count > 0 { Ok(()) } else { check_text(text) }
}

/// Validates the `attachments` of a request, and returns them as a record stores them.
pub(crate) fn decrypt_attachments(
    caller: Caller<'_>,
    purpose: MediaPurpose,
    attachments: &[Attachment<MediaId>],
) -> Result<Vec<Attachment<MediaKey>>, Error> {
    if attachments.len() > MAX_ATTACHMENTS {
        let count = attachments.len();
        let detail =
            format!("attachments must have at most {MAX_ATTACHMENTS} items, but has {count}");
        return Err(create_field_error("attachments", detail));
    }
    let decrypt_attachment = |it: &Attachment<MediaId>| {
        let description = it.description.as_deref().unwrap_or_default();
        check_size("description", description, MAX_DESCRIPTION_BYTES)?;
        Ok(it.with_file(decrypt_own_media(caller, purpose, "attachments", it.file)?))
    };
    attachments.iter().map(decrypt_attachment).collect()
}

impl Service {
    /// Returns the `attachment` of a record as users see it.
    pub(crate) fn encrypt_attachment(&self, attachment: &Attachment<MediaKey>) -> Attachment {
        attachment.with_file(self.shared.cipher.encrypt_media(attachment.file))
    }
}
