//! The ways in which a satellite's disk fails.

use std::io;
use std::path::{Path, PathBuf};

use rustix::io::Errno;

use crate::FORMAT_VERSION;

/// A failure that stops the satellite.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each message describes its variant and fields")]
pub enum StorageError {
    #[error("cannot {action} {}: {cause}", path.display())]
    Io { action: &'static str, path: PathBuf, cause: io::Error },
    #[error("another process is using {}; stop it, or choose another --data-dir", path.display())]
    Locked { path: PathBuf },
    #[error(
        "{} holds the data of {found}, but this is {expected}; choose the matching --data-dir, or \
         move the directory away to start with an empty disk",
        path.display()
    )]
    OtherOwner { path: PathBuf, found: String, expected: String },
    #[error(
        "{} has disk format {version}, but this version of Zimra reads up to {FORMAT_VERSION}; \
         run the version that wrote it, or a newer one",
        path.display()
    )]
    OtherFormat { path: PathBuf, version: u32 },
    #[error("an injected fault cut the power")]
    PowerLoss,
}

/// Adds the action and path to an I/O error.
pub(crate) trait IoContext<T> {
    fn describe_error(self, action: &'static str, path: &Path) -> Result<T, StorageError>;
}

impl<T, E: Into<io::Error>> IoContext<T> for Result<T, E> {
    fn describe_error(self, action: &'static str, path: &Path) -> Result<T, StorageError> {
        self.map_err(|cause| StorageError::Io { action, path: path.into(), cause: cause.into() })
    }
}

/// Returns whether `error` says that the disk or the file system has lost data. An error of
/// permissions or resources does not, and must never cause data to be discarded.
pub(crate) fn is_media_error(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::IO | Errno::BADMSG | Errno::UCLEAN))
}
