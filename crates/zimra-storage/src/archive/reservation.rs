//! [`Reservation`]: the free space that a running purge is going to use.
//!
//! The satellites of a host usually share a file system, and one batch starts their purge timers
//! together. Each publishes its reservation before it reads the others, so of two concurrent purges at
//! least one counts both. A file counts only while it is locked, so a crash releases its space, and
//! no purge ever waits for a paused process while there is room for both.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use crate::StorageError;
use crate::error::IoContext;

const RESERVATION_FILE: &str = "purge-reservation";

pub(super) struct Reservation {
    path: PathBuf,
    file: File,
}

impl Reservation {
    /// Reserves `size_bytes` for the store in `directory`, until the result is dropped.
    pub(super) fn create(directory: &Path, size_bytes: u64) -> Result<Self, StorageError> {
        let path = directory.join(RESERVATION_FILE);
        let mut file = File::create(&path).describe_error("write", &path)?;
        write!(file, "{size_bytes}").and_then(|()| file.lock()).describe_error("write", &path)?;
        Ok(Self { path, file })
    }

    /// Returns the bytes that the stores of sibling satellite directories have reserved on the same
    /// file system.
    pub(super) fn sum_other_reservations(&self) -> u64 {
        let Some(host_directory) = self.path.ancestors().nth(3) else { return 0 };
        let suffix = PathBuf::from_iter(self.path.iter().skip(host_directory.iter().count() + 1));
        let satellites = fs::read_dir(host_directory).into_iter().flatten().flatten();
        let sizes = satellites.filter_map(|it| self.read_other_size(&it.path().join(&suffix)));
        sizes.sum()
    }

    fn read_other_size(&self, path: &Path) -> Option<u64> {
        let file = File::open(path).ok()?;
        let (own, other) = (self.file.metadata().ok()?, file.metadata().ok()?);
        let is_counted = own.dev() == other.dev()
            && own.ino() != other.ino()
            && matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock));
        io::read_to_string(is_counted.then_some(file)?).ok()?.parse().ok()
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        // A file that remains has no lock, and so does not count.
        let _ = fs::remove_file(&self.path);
    }
}
