//! [`SyncMarker`]: a file beside the log's directory that names the last batch whose sync succeeded.
//!
//! Start-up need not write such a batch again, and so needs no free space. The marker is written
//! after the sync and is never synced itself: one that is old, damaged or missing only costs that write.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use super::format::Checksum;

pub(super) struct SyncMarker {
    path: PathBuf,
    file: Option<File>,
}

impl SyncMarker {
    pub(super) fn new(log_directory: &Path) -> Self {
        Self { path: log_directory.with_extension("synced"), file: None }
    }

    pub(super) fn record_batch(&mut self, segment_number: u64, checksum: Checksum) {
        if self.file.is_none() {
            self.file =
                File::options().write(true).create(true).truncate(false).open(&self.path).ok();
        }
        if let Some(file) = &self.file {
            let _ = file.write_all_at(&encode_marker(segment_number, checksum), 0);
        }
    }

    pub(super) fn has_batch(&self, segment_number: u64, checksum: Checksum) -> bool {
        fs::read(&self.path).is_ok_and(|content| content == encode_marker(segment_number, checksum))
    }
}

fn encode_marker(segment_number: u64, checksum: Checksum) -> Vec<u8> {
    [&segment_number.to_le_bytes()[..], &checksum.0.to_le_bytes()].concat()
}
