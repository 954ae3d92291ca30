//! [`Failure`]: a failed operation of the archive store, classified by what it says of the files.

use std::io::{self, ErrorKind};

use crate::StorageError;
use crate::error::is_media_error;

#[derive(Debug)]
pub(super) enum Failure {
    /// The files have lost data, so the store must be replaced.
    Damage(String),
    /// The files are intact, and the operation may succeed later.
    Temporary(String),
}

impl Failure {
    fn classify(cause: &io::Error, detail: String) -> Self {
        // A truncated or missing file, a corrupt offset, or an interrupted creation.
        let is_inconsistent = matches!(
            cause.kind(),
            ErrorKind::UnexpectedEof
                | ErrorKind::InvalidData
                | ErrorKind::InvalidInput
                | ErrorKind::NotFound
                | ErrorKind::AlreadyExists
        );
        if is_inconsistent || is_media_error(cause) {
            Self::Damage(detail)
        } else {
            Self::Temporary(detail)
        }
    }
}

impl From<lsm_tree::Error> for Failure {
    fn from(error: lsm_tree::Error) -> Self {
        match &error {
            lsm_tree::Error::Io(cause) => Self::classify(cause, cause.to_string()),
            _ => Self::Damage(error.to_string()),
        }
    }
}

impl From<StorageError> for Failure {
    fn from(error: StorageError) -> Self {
        match &error {
            // A journal batch is intact without these, and is written again elsewhere.
            StorageError::Io { action: "write" | "sync", .. } => Self::Temporary(error.to_string()),
            StorageError::Io { cause, .. } => Self::classify(cause, error.to_string()),
            _ => Self::Temporary(error.to_string()),
        }
    }
}
