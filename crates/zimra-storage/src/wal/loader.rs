//! [`WalLoader`]: writes the write-ahead log of a satellite that has never run.

use zimra_protocol::{LogOperation, LogRecord};

use super::WAL_DIRECTORY;
use super::replay::replay_log;
use super::retention::Retention;
use super::writer::compute_segment_limit;
use crate::log::SegmentLog;
use crate::{SatelliteDirectory, StorageError};

/// Appends to a log on the caller's thread.
pub struct WalLoader {
    log: SegmentLog,
    retention: Retention,
}

impl WalLoader {
    /// Opens or creates the log in `directory`.
    pub fn open(directory: &SatelliteDirectory) -> Result<Self, StorageError> {
        let (mut log, retention, _) = replay_log(&directory.get_path().join(WAL_DIRECTORY))?;
        log.uses_page_cache = true;
        Ok(Self { log, retention })
    }

    /// Writes and syncs `records` as one batch.
    pub fn write_records(&mut self, records: Vec<LogRecord>) -> Result<(), StorageError> {
        let segment = self.log.get_current().number;
        let entries = Vec::from_iter(records.into_iter().filter_map(|record| {
            self.retention.apply_operation(LogOperation::Append(record), segment)
        }));
        self.log.encode_batch(&entries);
        self.log.write_batch(|| false)?;
        let limit_bytes = compute_segment_limit(self.retention.get_live_bytes());
        if self.log.get_current().length_bytes > limit_bytes {
            self.log.seal_current();
        }
        Ok(())
    }
}
