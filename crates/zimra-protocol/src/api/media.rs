//! Files: their uploads and downloads, and the attachments and avatars that refer to them.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::content::declare_writes;
use crate::hash::hash_bytes;
use crate::limits::MAX_MEDIA_BYTES;
use crate::{Error, ErrorCode, MediaId, UploadId};

/// A request about files.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum MediaRequest {
    /// Starts an upload, and completes it if `content` is the whole file. Returns the `Upload`.
    CreateUpload { purpose: MediaPurpose, file: FileDescriptor, content: Option<FileBytes> },
    /// Stores the bytes at `offset` on two satellites. Returns `Done`. It changes nothing that another
    /// user can see and any copy has the same effect, so it counts as a read and needs no key.
    WritePart { upload_id: UploadId, offset: u32, bytes: FileBytes },
    /// Returns an `Upload`.
    GetUpload { upload_id: UploadId },
    /// Verifies the hash of the parts. Returns the complete `Upload`.
    CompleteUpload { upload_id: UploadId },
    /// Returns the `MediaPart` of a file from `offset`, with at most `limit_bytes`.
    ReadMedia { media_id: MediaId, offset: u32, limit_bytes: u32 },
    /// Deletes one of the caller's files. Returns `Done`.
    DeleteMedia { media_id: MediaId },
    /// Replaces or removes the caller's avatar, and deletes the previous one. Returns `Done`.
    SetAvatar { media_id: Option<MediaId> },
}

declare_writes! {
    MediaRequest {
        reads: WritePart, GetUpload, ReadMedia;
        CreateUpload { purpose, file, content: _ } => ([3_u8, 0], purpose, file),
        CompleteUpload { upload_id } => ([3_u8, 3], upload_id),
        DeleteMedia { media_id } => ([3_u8, 5], media_id),
        SetAvatar { media_id } => ([3_u8, 6], media_id),
    }
}

/// Bytes of a user's file. Their `Debug` form omits them.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileBytes(pub Bytes);

impl fmt::Debug for FileBytes {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "FileBytes({} bytes)", self.0.len())
    }
}

/// What a file is for. Ids contain the discriminant, so it never changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum MediaPurpose {
    /// An attachment of a message. It expires after the cluster's `media.message_retention_s`.
    Message = 0,
    /// An attachment of a post.
    Post = 1,
    /// A profile's image.
    Avatar = 2,
}

impl MediaPurpose {
    /// Every purpose, in the order of the discriminants.
    pub const ALL: [Self; 3] = [Self::Message, Self::Post, Self::Avatar];

    /// Returns the name in the HTTP API.
    pub fn as_str(self) -> &'static str {
        ["message", "post", "avatar"][self as usize]
    }
}

/// One of [`MediaType::NAMES`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct MediaType(pub(crate) u8);

impl MediaType {
    /// The accepted content types. No browser runs a script in any of them. Their indexes are stored, so
    /// a new one comes last.
    pub const NAMES: [&str; 14] = [
        "application/octet-stream",
        "image/jpeg",
        "image/png",
        "image/webp",
        "image/gif",
        "image/avif",
        "audio/ogg",
        "audio/webm",
        "audio/mp4",
        "audio/mpeg",
        "audio/aac",
        "audio/wav",
        "video/mp4",
        "video/webm",
    ];

    /// Returns the content type. An index that a peer has made up is that of arbitrary bytes.
    pub fn as_str(self) -> &'static str {
        Self::NAMES.get(usize::from(self.0)).unwrap_or(&Self::NAMES[0])
    }
}

/// Ignores letter case, and parameters such as `codecs`.
impl FromStr for MediaType {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let name = text.split(';').next().unwrap_or_default().trim();
        let index = Self::NAMES.iter().position(|it| it.eq_ignore_ascii_case(name));
        index.map(|index| Self(index as u8)).ok_or_else(|| {
            let detail = format!("content_type must be one of {}", Self::NAMES.join(", "));
            Error::new(ErrorCode::InvalidRequest, detail).with_field("content_type")
        })
    }
}

/// What an upload declares about its file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileDescriptor {
    /// The content type.
    pub media_type: MediaType,
    /// The size.
    pub byte_count: u32,
    /// The SHA-256 hash of the content.
    pub sha256: [u8; 32],
}

impl FileDescriptor {
    /// Describes the file with `content`.
    pub fn new(media_type: MediaType, content: &[u8]) -> Self {
        let byte_count = content.len().try_into().unwrap_or(u32::MAX);
        Self { media_type, byte_count, sha256: hash_bytes(content) }
    }

    /// Returns an error that names the field unless such a file can be uploaded for `purpose`.
    pub fn validate(&self, purpose: MediaPurpose) -> Result<(), Error> {
        let Self { media_type, byte_count, .. } = *self;
        let is_valid_type = usize::from(media_type.0) < MediaType::NAMES.len()
            && (purpose != MediaPurpose::Avatar || media_type.as_str().starts_with("image/"));
        if !is_valid_type {
            let (name, purpose) = (media_type.as_str(), purpose.as_str());
            let detail = format!("content_type {name} is not accepted for the purpose {purpose}");
            return Err(Error::new(ErrorCode::InvalidRequest, detail).with_field("content_type"));
        }
        let code = match byte_count {
            0 => ErrorCode::InvalidRequest,
            1..=MAX_MEDIA_BYTES => return Ok(()),
            _ => ErrorCode::TooLarge,
        };
        let detail = format!("byte_count must be 1 to {MAX_MEDIA_BYTES}, but is {byte_count}");
        Err(Error::new(code, detail).with_field("byte_count"))
    }
}

/// A file that is stored on at least two satellites.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Media {
    /// The file. Any account that knows the id can read it.
    pub media_id: MediaId,
    /// The content type.
    pub media_type: MediaType,
    /// The size.
    pub byte_count: u32,
}

/// The state of an upload.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Upload {
    /// The upload.
    pub upload_id: UploadId,
    /// The bytes that remain to be sent, in ascending order.
    pub missing_ranges: Vec<Range<u32>>,
    /// The file, once the upload is complete.
    pub media: Option<Media>,
}

/// A file in a message or post. A request names it by its id, and a record by its key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attachment<File = Media> {
    /// The file.
    pub file: File,
    /// The width of an image or video in pixels, as the sender has stated it.
    pub width: Option<u32>,
    /// Likewise, the height.
    pub height: Option<u32>,
    /// Likewise, the duration of a recording.
    pub duration_ms: Option<u32>,
    /// A text for those who cannot see or hear the file.
    pub description: Option<String>,
}

impl<File> Attachment<File> {
    /// Returns an attachment that has only its file.
    pub fn new(file: File) -> Self {
        Self { file, width: None, height: None, duration_ms: None, description: None }
    }

    /// Returns the same attachment with another name of its file.
    pub fn with_file<Other>(&self, file: Other) -> Attachment<Other> {
        let Self { width, height, duration_ms, ref description, .. } = *self;
        Attachment { file, width, height, duration_ms, description: description.clone() }
    }
}
