//! Files, uploads and attachments.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use zimra_client::api;

use super::{MediaId, UploadId};

/// What a file is for. A file of a message expires; see `/v1/capabilities`.
#[derive(Clone, Copy, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Purpose {
    Message,
    Post,
    Avatar,
}

impl From<Purpose> for api::MediaPurpose {
    fn from(purpose: Purpose) -> Self {
        Self::ALL[purpose as usize]
    }
}

/// A file that is stored on at least two satellites.
#[derive(Serialize, ToSchema)]
pub(crate) struct Media {
    media_id: MediaId,
    content_type: &'static str,
    byte_count: u32,
}

impl From<api::Media> for Media {
    fn from(api::Media { media_id, media_type, byte_count }: api::Media) -> Self {
        Self { media_id: MediaId(media_id), content_type: media_type.as_str(), byte_count }
    }
}

/// Consecutive bytes of a file.
#[derive(Serialize, ToSchema)]
struct ByteRange {
    offset: u32,
    byte_count: u32,
}

/// The state of an upload.
#[derive(Serialize, ToSchema)]
pub(crate) struct Upload {
    upload_id: UploadId,
    /// The bytes that remain to be sent, in ascending order.
    missing_ranges: Vec<ByteRange>,
    /// The file, once the upload is complete.
    #[schema(required)]
    media: Option<Media>,
}

impl From<api::Upload> for Upload {
    fn from(upload: api::Upload) -> Self {
        let ranges = upload.missing_ranges.into_iter();
        let ranges = ranges.map(|it| ByteRange { offset: it.start, byte_count: it.len() as u32 });
        Self {
            upload_id: UploadId(upload.upload_id),
            missing_ranges: ranges.collect(),
            media: upload.media.map(Media::from),
        }
    }
}

/// A file to attach, which the caller has uploaded for this purpose.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct NewAttachment {
    media_id: MediaId,
    /// In pixels.
    width: Option<u32>,
    height: Option<u32>,
    duration_ms: Option<u32>,
    /// At most 1 KiB, for those who cannot see or hear the file.
    description: Option<String>,
}

impl From<NewAttachment> for api::Attachment<zimra_client::MediaId> {
    fn from(attachment: NewAttachment) -> Self {
        let NewAttachment { media_id, width, height, duration_ms, description } = attachment;
        Self { file: media_id.0, width, height, duration_ms, description }
    }
}

/// A file of a message or post. The optional fields are as its sender has stated them.
#[derive(Serialize, ToSchema)]
pub(crate) struct Attachment {
    #[serde(flatten)]
    media: Media,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    width: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    height: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    duration_ms: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    description: Option<String>,
}

impl From<api::Attachment> for Attachment {
    fn from(attachment: api::Attachment) -> Self {
        let api::Attachment { file, width, height, duration_ms, description } = attachment;
        Self { media: file.into(), width, height, duration_ms, description }
    }
}
