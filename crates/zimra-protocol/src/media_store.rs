//! The contract between an archive holder and the directory of users' files on its disk.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::api::MediaPurpose;
use crate::{CellId, StoreError};

/// The largest unit that a disk writes, and may garble, as a whole. Direct I/O is aligned to it.
pub const DISK_BLOCK_BYTES: usize = 4096;

/// The cell and number of an archive partition.
pub type MediaDirectory = (CellId, u32);

/// Names a file within its cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MediaName {
    /// The index of the account that uploaded the file.
    pub owner: u32,
    /// What the file is for.
    pub purpose: MediaPurpose,
    /// The number of the record that declares the file, in the stream of that owner and purpose.
    pub sequence: u32,
}

/// One of the two files that a [`MediaName`] can have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MediaStage {
    /// The parts of an upload, with zeros between them.
    Partial,
    /// The whole content.
    Complete,
}

/// Durable files in directories. Every method blocks.
pub trait MediaStore: Send + Sync {
    /// Returns the bytes within `range`, which end early if the file does. A file that is absent or that
    /// the disk has lost has none.
    fn read_file(
        &self,
        directory: MediaDirectory,
        name: MediaName,
        stage: MediaStage,
        range: Range<usize>,
    ) -> Result<Vec<u8>, StoreError>;

    /// Like [`Self::read_file`], but bypasses the page cache. `range` starts at a multiple of
    /// [`DISK_BLOCK_BYTES`].
    fn read_file_from_disk(
        &self,
        directory: MediaDirectory,
        name: MediaName,
        stage: MediaStage,
        range: Range<usize>,
    ) -> Result<Vec<u8>, StoreError>;

    /// Syncs `bytes` at `offset` of the partial file.
    fn write_part(
        &self,
        directory: MediaDirectory,
        name: MediaName,
        offset: usize,
        bytes: &[u8],
    ) -> Result<(), StoreError>;

    /// Replaces the complete file atomically, syncs it, and removes the partial one.
    fn write_file(
        &self,
        directory: MediaDirectory,
        name: MediaName,
        bytes: &[u8],
    ) -> Result<(), StoreError>;

    /// Removes a file if it exists. It can reappear after a power loss.
    fn remove_file(
        &self,
        directory: MediaDirectory,
        name: MediaName,
        stage: MediaStage,
    ) -> Result<(), StoreError>;

    /// Lists the directories that may have files.
    fn list_directories(&self) -> Result<Vec<MediaDirectory>, StoreError>;

    /// Lists the names that have a file of either stage.
    fn list_files(&self, directory: MediaDirectory) -> Result<Vec<MediaName>, StoreError>;

    /// Fails if the space that remains is needed for logs, text and repairs.
    fn check_upload_space(&self) -> Result<(), StoreError> {
        Ok(())
    }
}
