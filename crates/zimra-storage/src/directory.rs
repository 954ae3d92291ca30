//! [`SatelliteDirectory`]: exclusive use of a directory that belongs to this satellite.
//!
//! The `identity` file names the format, satellite and cluster. It has a checksum, so that a
//! flipped bit is repaired instead of being mistaken for another owner.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use zimra_protocol::{OLDEST_PEER_RELEASE, SatelliteId};

use crate::error::{IoContext, is_media_error};
use crate::free_space::{RESERVED_BYTES, UPLOAD_RESERVE_BYTES, measure_available_bytes};
use crate::{CurrentSnapshot, FORMAT_VERSION, StorageError};

pub(crate) const IDENTITY_FILE_NAME: &str = "identity";

/// A satellite's directory, locked until the value is dropped or the process ends.
#[derive(Debug)]
pub struct SatelliteDirectory {
    path: PathBuf,
    owner: String,
    current_snapshot: CurrentSnapshot,
    _lock: File,
}

impl SatelliteDirectory {
    /// Opens or creates the directory at `path`. It refuses one that is in use, or that has
    /// another cluster or satellite, or a newer format.
    pub fn open(
        path: &Path,
        cluster_id: &str,
        satellite: SatelliteId,
    ) -> Result<Self, StorageError> {
        let path = std::path::absolute(path).describe_error("resolve", path)?;
        create_directory(&path)?;
        let lock = File::open(&path).describe_error("open", &path)?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => return Err(StorageError::Locked { path }),
            result => result.describe_error("lock", &path)?,
        }
        let owner = format!("satellite {satellite} of cluster {cluster_id:?}");
        let directory =
            Self { path, owner, current_snapshot: CurrentSnapshot::default(), _lock: lock };
        directory.raise_format(OLDEST_PEER_RELEASE)?;
        Ok(directory)
    }

    /// Returns the absolute path.
    pub fn get_path(&self) -> &Path {
        &self.path
    }

    /// Returns the snapshot that the directory's stores maintain.
    pub fn get_current_snapshot(&self) -> &CurrentSnapshot {
        &self.current_snapshot
    }

    /// Returns whether the free space is below the reserve at this moment.
    pub fn is_space_low(&self) -> bool {
        measure_available_bytes(&self.path).is_ok_and(|bytes| bytes < RESERVED_BYTES)
    }

    /// Returns whether the free space is below the reserve that uploads leave.
    pub fn lacks_upload_space(&self) -> bool {
        measure_available_bytes(&self.path).is_ok_and(|bytes| bytes < UPLOAD_RESERVE_BYTES)
    }

    /// Returns whether the disk is so far from counting as full that a snapshot may keep deleted files.
    pub fn has_snapshot_space(&self) -> bool {
        !measure_available_bytes(&self.path).is_ok_and(|bytes| bytes < 2 * RESERVED_BYTES)
    }

    /// Checks the directory's owner, and keeps releases before `version` from opening it.
    pub fn raise_format(&self, version: u32) -> Result<(), StorageError> {
        let (identity_path, owner) = (self.path.join(IDENTITY_FILE_NAME), self.owner.clone());
        let content = match fs::read(&identity_path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                return write_identity(&identity_path, &owner, version);
            }
            Err(error) if is_media_error(&error) => Vec::new(),
            result => result.describe_error("read", &identity_path)?,
        };
        let path = self.path.clone();
        match parse_identity(&content) {
            Some((stored, found))
                if found == owner && (version..=FORMAT_VERSION).contains(&stored) =>
            {
                Ok(())
            }
            // Raising the version keeps an earlier release from taking new records for damage.
            Some((1..FORMAT_VERSION, found)) if found == owner => {
                write_identity(&identity_path, &owner, version)
            }
            Some((1..=FORMAT_VERSION, found)) => {
                Err(StorageError::OtherOwner { path, found: found.to_owned(), expected: owner })
            }
            Some((version, _)) => Err(StorageError::OtherFormat { path, version }),
            None => {
                tracing::warn!(path = %identity_path.display(), "rewriting a damaged identity file");
                write_identity(&identity_path, &owner, version)
            }
        }
    }
}

fn write_identity(path: &Path, owner: &str, version: u32) -> Result<(), StorageError> {
    let body = format!("format {version}\n{owner}\n");
    let content = format!("{body}crc32 {:08x}\n", crc32fast::hash(body.as_bytes()));
    // A new file has new blocks, in case the old ones are unreadable.
    remove_if_present(path)?;
    let mut file = File::create(path).describe_error("create", path)?;
    file.write_all(content.as_bytes()).describe_error("write", path)?;
    file.sync_all().describe_error("sync", path)?;
    sync_parent(path)
}

/// Returns the format version and the owner, or `None` if the content is damaged.
fn parse_identity(content: &[u8]) -> Option<(u32, &str)> {
    let (body, checksum) = str::from_utf8(content).ok()?.rsplit_once("crc32 ")?;
    if u32::from_str_radix(checksum.trim(), 16) != Ok(crc32fast::hash(body.as_bytes())) {
        return None;
    }
    let (version, owner) = body.strip_prefix("format ")?.split_once('\n')?;
    Some((version.parse().ok()?, owner.trim_end()))
}

/// Durably creates the private directory at `path`, and its missing ancestors.
pub fn create_directory(path: &Path) -> Result<(), StorageError> {
    create_directory_with_mode(path, 0o700)
}

/// Like [`create_directory`], with the permissions `mode`, less the umask.
pub fn create_directory_with_mode(path: &Path, mode: u32) -> Result<(), StorageError> {
    let path = &std::path::absolute(path).describe_error("resolve", path)?;
    let missing_count = path.ancestors().take_while(|ancestor| !ancestor.exists()).count();
    DirBuilder::new().recursive(true).mode(mode).create(path).describe_error("create", path)?;
    // An earlier process may have ended between creating `path` and syncing its parent.
    path.ancestors().take(missing_count.max(1)).try_for_each(sync_parent)
}

/// Removes the file or the directory tree at `path`, without a sync.
pub(crate) fn remove_if_present(path: &Path) -> Result<(), StorageError> {
    match if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) } {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result.describe_error("delete", path),
    }
}

/// Makes the creation or removal of `path` durable.
pub(crate) fn sync_parent(path: &Path) -> Result<(), StorageError> {
    sync_directory(path.parent().unwrap_or(path))
}

/// Makes every creation and removal of a file in the directory at `path` durable.
pub(crate) fn sync_directory(path: &Path) -> Result<(), StorageError> {
    #[cfg(test)]
    tests::SYNCED_DIRECTORIES.with_borrow_mut(|paths| paths.push(path.into()));
    File::open(path).and_then(|directory| directory.sync_all()).describe_error("sync", path)
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;
    use std::time::Duration;

    use zimra_protocol::{KeyValueStore, WriteKind};

    use super::*;
    use crate::ArchiveStore;

    thread_local! {
        pub(super) static SYNCED_DIRECTORIES: RefCell<Vec<PathBuf>> = const { RefCell::new(Vec::new()) };
    }

    #[test]
    fn parent_of_every_new_directory_is_synced() {
        let root = tempfile::tempdir().unwrap();
        create_directory(&root.path().join("data/satellites")).unwrap();
        assert_eq!(SYNCED_DIRECTORIES.take(), [root.path().join("data"), root.path().into()]);
    }

    #[test]
    fn parent_of_the_archive_is_synced_by_each_opening() {
        let (root, day) = (tempfile::tempdir().unwrap(), Duration::from_secs(86_400));
        for _ in 0..2 {
            ArchiveStore::open(&root.path().join("archive"), day, day)
                .unwrap()
                .write_batch(Vec::new(), WriteKind::Update)
                .unwrap();
            assert!(SYNCED_DIRECTORIES.take().contains(&root.path().into()));
        }
    }
}
