//! A simulated write-ahead log.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use zimra_protocol::{LogOperation, LogRecord, MonotonicTime};

use super::command_log::find_command_ids;

pub(crate) struct SimulatedDisk {
    /// Every synced operation. Truncating it rolls the disk back.
    pub(crate) operations: Vec<LogOperation>,
    pub(crate) latency: Duration,
    /// The commands that were ever synced, whatever happened to the disk afterward.
    pub(super) command_ids: BTreeSet<u32>,
    pub(super) unsynced: VecDeque<(MonotonicTime, u64, Vec<LogOperation>)>,
    /// That of the last `Event::Committing`, which only a crash of the process keeps.
    pub(super) unsynced_record: Option<LogRecord>,
}

impl SimulatedDisk {
    pub(crate) const DEFAULT_LATENCY: Duration = Duration::from_micros(500);

    pub(super) fn new() -> Self {
        Self {
            operations: Vec::new(),
            latency: Self::DEFAULT_LATENCY,
            command_ids: BTreeSet::new(),
            unsynced: VecDeque::new(),
            unsynced_record: None,
        }
    }

    pub(super) fn get_next_sync_time(&self) -> Option<MonotonicTime> {
        self.unsynced.front().map(|&(submitted_at, ..)| submitted_at + self.latency)
    }

    /// Syncs the oldest batch and returns its number.
    pub(super) fn sync_batch(&mut self) -> u64 {
        let (_, batch_number, operations) = self.unsynced.pop_front().unwrap();
        for operation in &operations {
            if let LogOperation::Append(record) = operation {
                self.command_ids.extend(find_command_ids(&record.payload));
            }
        }
        self.operations.extend(operations);
        batch_number
    }

    /// Returns the records that survive the truncations. All belong to the cluster's one group.
    pub(crate) fn read_records(&self) -> Vec<LogRecord> {
        let mut records = Vec::new();
        let mut mark_index = 0;
        for operation in &self.operations {
            match operation {
                LogOperation::Append(record) => records.push(record.clone()),
                LogOperation::Mark(_) => mark_index = records.len(),
                LogOperation::TruncateToMark(_) => {
                    records.drain(..std::mem::take(&mut mark_index));
                }
            }
        }
        records
    }
}
