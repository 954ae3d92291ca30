//! [`SyncMarker`]: a file beside the log's directory that names the last batch whose sync succeeded.
//!
//! Start-up need not write such a batch again, and so needs no free space. The marker is written
//! after the sync and is never synced itself: one that is old, damaged or missing only costs that write.

use std::fs;
use std::path::{Path, PathBuf};

use memmap2::MmapMut;

use super::format::Checksum;
use crate::mapped_file::map_new_content;

pub(super) struct SyncMarker {
    path: PathBuf,
    memory: Option<MmapMut>,
}

impl SyncMarker {
    pub(super) fn new(log_directory: &Path) -> Self {
        Self { path: log_directory.with_extension("synced"), memory: None }
    }

    pub(super) fn record_batch(&mut self, segment_number: u64, checksum: Checksum) {
        let marker = encode_marker(segment_number, checksum);
        match &mut self.memory {
            Some(memory) => memory.copy_from_slice(&marker),
            None => self.memory = map_new_content(&self.path, &marker).ok(),
        }
    }

    pub(super) fn has_batch(&self, segment_number: u64, checksum: Checksum) -> bool {
        fs::read(&self.path).is_ok_and(|content| content == encode_marker(segment_number, checksum))
    }
}

fn encode_marker(segment_number: u64, checksum: Checksum) -> Vec<u8> {
    [&segment_number.to_le_bytes()[..], &checksum.0.to_le_bytes()].concat()
}
