//! [`MediaFiles`]: users' files, each in a file of its own.
//!
//! A deletion is one `unlink`, so no compaction or purge ever copies these bytes. A complete file never
//! changes, so a backup can copy or link it while the satellite runs.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{ErrorKind, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, PoisonError};

use zimra_protocol::api::MediaPurpose;
use zimra_protocol::{CellId, MediaDirectory, MediaName, MediaStage, MediaStore, StoreError};

use crate::directory::{remove_if_present, sync_parent};
use crate::error::{IoContext, is_media_error};
use crate::free_space::{COPY_RESERVE_BYTES, UPLOAD_RESERVE_BYTES, measure_available_bytes};
use crate::slots::list_names;
use crate::verification::read_range_from_disk;
use crate::{CurrentSnapshot, StorageError, create_directory};

const MEDIA_DIRECTORY: &str = "media";
/// Holds each complete file until it is synced. A start deletes it.
const TEMPORARY_DIRECTORY: &str = "temporary";
const PARTIAL_SUFFIX: &str = ".part";

/// The `media` directory of a satellite, which its first file creates.
pub struct MediaFiles {
    satellite_path: PathBuf,
    path: PathBuf,
    next_temporary_number: AtomicU64,
    /// The directories whose creation this process has synced.
    synced_directories: Mutex<BTreeSet<PathBuf>>,
    current_snapshot: CurrentSnapshot,
}

/// No failure concerns more than one file, so none makes the store corrupt.
impl From<StorageError> for StoreError {
    fn from(error: StorageError) -> Self {
        Self::Unavailable(error.to_string())
    }
}

impl MediaFiles {
    /// Returns the files of the satellite whose directory is at `satellite_path`.
    pub fn open(satellite_path: &Path) -> Result<Self, StorageError> {
        let path = satellite_path.join(MEDIA_DIRECTORY);
        remove_if_present(&path.join(TEMPORARY_DIRECTORY))?;
        Ok(Self {
            satellite_path: satellite_path.into(),
            path,
            next_temporary_number: AtomicU64::new(0),
            synced_directories: Mutex::default(),
            current_snapshot: CurrentSnapshot::default(),
        })
    }

    /// Makes the store maintain `current_snapshot`.
    pub fn with_snapshots(self, current_snapshot: &CurrentSnapshot) -> Self {
        Self { current_snapshot: current_snapshot.clone(), ..self }
    }

    /// Passes the path of each partial and complete file to `visit`.
    pub(crate) fn visit_files(
        &self,
        mut visit: impl FnMut(&Path) -> Result<(), StorageError>,
    ) -> Result<(), StorageError> {
        for directory_name in list_names(&self.path)?.iter().filter(|it| *it != TEMPORARY_DIRECTORY)
        {
            let directory = self.path.join(directory_name);
            if directory.is_dir() {
                list_names(&directory)?.iter().try_for_each(|name| visit(&directory.join(name)))?;
            }
        }
        Ok(())
    }

    /// Returns the path of a file that is about to be created, changed or removed.
    fn prepare_change(
        &self,
        directory: MediaDirectory,
        name: MediaName,
        stage: MediaStage,
    ) -> PathBuf {
        let path = self.build_path(directory, name, stage);
        self.current_snapshot.get_snapshot().inspect(|snapshot| snapshot.preserve_file(&path));
        path
    }

    fn build_directory_path(&self, (cell, number): MediaDirectory) -> PathBuf {
        self.path.join(format!("{cell}-{number}"))
    }

    fn build_path(&self, directory: MediaDirectory, name: MediaName, stage: MediaStage) -> PathBuf {
        let MediaName { owner, purpose, sequence } = name;
        let suffix = if stage == MediaStage::Partial { PARTIAL_SUFFIX } else { "" };
        let file_name = format!("{owner}-{}-{sequence}{suffix}", purpose.as_str());
        self.build_directory_path(directory).join(file_name)
    }

    /// Durably creates the directory of the file at `path`.
    fn create_parent(&self, path: &Path) -> Result<(), StorageError> {
        let parent = path.parent().unwrap_or(&self.path);
        let mut synced = self.synced_directories.lock().unwrap_or_else(PoisonError::into_inner);
        if !synced.contains(parent) || !parent.exists() {
            create_directory(&self.path)?;
            create_directory(parent)?;
            synced.insert(parent.into());
        }
        Ok(())
    }

    fn check_space(&self, reserve_bytes: u64) -> Result<(), StoreError> {
        match measure_available_bytes(&self.satellite_path)? {
            free_bytes if free_bytes < reserve_bytes => Err(StoreError::Unavailable(format!(
                "the disk has blocks and inodes for {free_bytes} bytes, but a file needs {reserve_bytes}"
            ))),
            _ => Ok(()),
        }
    }
}

/// Returns what `parse_name` accepts of the entries of the directory at `path`, in ascending order.
fn list_entries<T: Ord>(
    path: &Path,
    parse_name: impl Fn(&str) -> Option<T>,
) -> Result<Vec<T>, StoreError> {
    let entries = match fs::read_dir(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        result => result.describe_error("list", path)?,
    };
    let mut values = Vec::new();
    for entry in entries {
        let name = entry.describe_error("list", path)?.file_name();
        values.extend(name.to_str().and_then(&parse_name));
    }
    values.sort_unstable();
    values.dedup();
    Ok(values)
}

impl MediaStore for MediaFiles {
    fn read_file(
        &self,
        directory: MediaDirectory,
        name: MediaName,
        stage: MediaStage,
        range: Range<usize>,
    ) -> Result<Vec<u8>, StoreError> {
        let path = self.build_path(directory, name, stage);
        let result = File::open(&path).and_then(|mut file| {
            let mut bytes = Vec::with_capacity(range.len());
            file.seek(SeekFrom::Start(range.start as u64))?;
            file.take(range.len() as u64).read_to_end(&mut bytes).map(|_| bytes)
        });
        match result {
            Err(it) if it.kind() == ErrorKind::NotFound || is_media_error(&it) => Ok(Vec::new()),
            result => Ok(result.describe_error("read", &path)?),
        }
    }

    fn read_file_from_disk(
        &self,
        directory: MediaDirectory,
        name: MediaName,
        stage: MediaStage,
        range: Range<usize>,
    ) -> Result<Vec<u8>, StoreError> {
        let (path, mut bytes) = (self.build_path(directory, name, stage), Vec::new());
        let range = range.start as u64..range.end as u64;
        read_range_from_disk(&path, range, |chunk| bytes.extend_from_slice(chunk))?;
        Ok(bytes)
    }

    fn write_part(
        &self,
        directory: MediaDirectory,
        name: MediaName,
        offset: usize,
        bytes: &[u8],
    ) -> Result<(), StoreError> {
        let path = self.prepare_change(directory, name, MediaStage::Partial);
        self.create_parent(&path)?;
        let file = File::options().create(true).truncate(false).write(true).open(&path);
        let file = file.describe_error("open", &path)?;
        file.write_all_at(bytes, offset as u64).describe_error("write", &path)?;
        file.sync_data().describe_error("sync", &path)?;
        Ok(sync_parent(&path)?)
    }

    fn write_file(
        &self,
        directory: MediaDirectory,
        name: MediaName,
        bytes: &[u8],
    ) -> Result<(), StoreError> {
        self.check_space(COPY_RESERVE_BYTES)?;
        let path = self.prepare_change(directory, name, MediaStage::Complete);
        let number = self.next_temporary_number.fetch_add(1, Relaxed);
        let temporary_path = self.path.join(TEMPORARY_DIRECTORY).join(number.to_string());
        self.create_parent(&temporary_path)?;
        self.create_parent(&path)?;
        let result = File::create(&temporary_path).and_then(|mut file| {
            file.write_all(bytes)?;
            file.sync_data()?;
            fs::rename(&temporary_path, &path)
        });
        if result.is_err() {
            remove_if_present(&temporary_path)?;
        }
        result.describe_error("write", &path)?;
        sync_parent(&path)?;
        self.remove_file(directory, name, MediaStage::Partial)
    }

    fn remove_file(
        &self,
        directory: MediaDirectory,
        name: MediaName,
        stage: MediaStage,
    ) -> Result<(), StoreError> {
        Ok(remove_if_present(&self.prepare_change(directory, name, stage))?)
    }

    fn list_directories(&self) -> Result<Vec<MediaDirectory>, StoreError> {
        list_entries(&self.path, |name| {
            let (cell, number) = name.split_once('-')?;
            Some((CellId::from_h3(u64::from_str_radix(cell, 16).ok()?), number.parse().ok()?))
        })
    }

    fn list_files(&self, directory: MediaDirectory) -> Result<Vec<MediaName>, StoreError> {
        list_entries(&self.build_directory_path(directory), |name| {
            let (owner, remainder) = name.trim_end_matches(PARTIAL_SUFFIX).split_once('-')?;
            let (purpose, sequence) = remainder.split_once('-')?;
            let purpose = MediaPurpose::ALL.into_iter().find(|it| it.as_str() == purpose)?;
            Some(MediaName {
                owner: owner.parse().ok()?,
                purpose,
                sequence: sequence.parse().ok()?,
            })
        })
    }

    fn check_upload_space(&self) -> Result<(), StoreError> {
        self.check_space(UPLOAD_RESERVE_BYTES)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DIRECTORY: MediaDirectory = (CellId::from_h3(0x0852_8347_3fff_ffff), 3);
    const NAME: MediaName = MediaName { owner: 7, purpose: MediaPurpose::Post, sequence: 9 };

    #[test]
    fn complete_file_replaces_its_parts_and_has_its_documented_path() {
        let root = tempfile::tempdir().unwrap();
        let store = MediaFiles::open(root.path()).unwrap();
        assert_eq!(store.list_directories(), Ok(Vec::new()));
        assert!(!root.path().join("media").exists());
        let read_file = |stage| store.read_file(DIRECTORY, NAME, stage, 1..100).unwrap();
        store.write_part(DIRECTORY, NAME, 3, b"de").unwrap();
        store.write_part(DIRECTORY, NAME, 0, b"ab").unwrap();
        assert_eq!(read_file(MediaStage::Partial), b"b\0de");
        assert_eq!(store.list_files(DIRECTORY), Ok(vec![NAME]));
        store.write_file(DIRECTORY, NAME, b"abcde").unwrap();
        assert_eq!(read_file(MediaStage::Partial), b"");
        assert_eq!(read_file(MediaStage::Complete), b"bcde");
        let on_disk = store.read_file_from_disk(DIRECTORY, NAME, MediaStage::Complete, 0..100);
        assert_eq!(on_disk.unwrap(), b"abcde");
        assert!(root.path().join("media/85283473fffffff-3/7-post-9").exists());
        assert_eq!(store.list_directories(), Ok(vec![DIRECTORY]));
        store.remove_file(DIRECTORY, NAME, MediaStage::Complete).unwrap();
        assert_eq!(store.list_files(DIRECTORY), Ok(Vec::new()));
    }

    #[test]
    fn start_deletes_the_file_of_an_interrupted_write() {
        let root = tempfile::tempdir().unwrap();
        let path = root.path().join("media/temporary/0");
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(&path, b"content").unwrap();
        MediaFiles::open(root.path()).unwrap();
        assert!(!path.exists());
    }
}
