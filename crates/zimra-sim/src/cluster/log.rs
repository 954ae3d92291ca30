//! [`SimulatedLog`]: a satellite's write-ahead log, with the semantics of `zimra_storage::Wal`.
//!
//! All waiting submissions are written as one checksummed batch, so a torn batch is lost whole.
//! Marks do not survive a restart. Replay stops at the first damaged batch.

use std::collections::{BTreeMap, BTreeSet};

use zimra_protocol::{GroupId, LogOperation, LogRecord};

use crate::random::Random;

pub(super) struct Submission {
    pub(super) worker: u8,
    pub(super) batch_number: u64,
    pub(super) operations: Vec<LogOperation>,
}

#[derive(Clone)]
enum Entry {
    Batch(Vec<LogOperation>),
    Restart,
}

#[derive(Default)]
pub(crate) struct SimulatedLog {
    /// Nothing is ever deleted from it, so that a fault can roll the log back to any point.
    entries: Vec<Entry>,
    syncing: Vec<Submission>,
    queued: Vec<Submission>,
}

impl SimulatedLog {
    pub(super) fn submit_batch(&mut self, submission: Submission) {
        self.queued.push(submission);
    }

    /// Starts writing the queued submissions. Returns false if there are none, or a sync is running.
    pub(super) fn start_sync(&mut self) -> bool {
        let is_startable = self.syncing.is_empty() && !self.queued.is_empty();
        if is_startable {
            self.syncing = std::mem::take(&mut self.queued);
        }
        is_startable
    }

    pub(super) fn list_syncing(&self) -> impl Iterator<Item = &LogOperation> {
        self.syncing.iter().flat_map(|submission| &submission.operations)
    }

    /// Makes the running sync durable, and returns its submissions.
    pub(super) fn finish_sync(&mut self) -> Vec<Submission> {
        let submissions = std::mem::take(&mut self.syncing);
        let operations: Vec<_> =
            submissions.iter().flat_map(|submission| &submission.operations).cloned().collect();
        if !operations.is_empty() {
            self.entries.push(Entry::Batch(operations));
        }
        submissions
    }

    /// Ends the process's use of the log, and discards what is not synced.
    pub(super) fn discard_unsynced(&mut self) {
        self.syncing.clear();
        self.queued.clear();
        self.entries.push(Entry::Restart);
    }

    /// Returns the records that a starting process finds.
    pub(super) fn replay_records(&self) -> BTreeMap<GroupId, Vec<LogRecord>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        let mut marks = BTreeMap::new();
        for entry in &self.entries {
            let Entry::Batch(operations) = entry else {
                marks.clear();
                continue;
            };
            for operation in operations {
                let records = groups.entry(get_group(operation)).or_default();
                match operation {
                    LogOperation::Append(record) => records.push(record.clone()),
                    LogOperation::Mark(group) => _ = marks.insert(group, records.len()),
                    LogOperation::TruncateToMark(group) => {
                        records.drain(..marks.remove(group).unwrap_or(0));
                    }
                }
            }
        }
        groups.retain(|_, records| !records.is_empty());
        groups
    }

    pub(crate) fn count_entries(&self) -> usize {
        self.entries.len()
    }

    /// Restores the log as it was when it had `entry_count` entries.
    pub(crate) fn truncate_entries(&mut self, entry_count: usize) {
        self.entries.truncate(entry_count);
    }

    /// Returns a log with the synced entries.
    #[cfg(test)]
    pub(crate) fn copy_disk(&self) -> Self {
        Self { entries: self.entries.clone(), ..Self::default() }
    }

    pub(crate) fn clear(&mut self) {
        self.entries.clear();
    }

    /// Restores an earlier copy of the log.
    pub(crate) fn roll_back(&mut self, random: &Random) {
        self.remove_suffix(random);
    }

    /// Damages one batch. A group that was truncated after it may have lost its first segment, in
    /// which case replay omits the group.
    pub(crate) fn corrupt_batch(&mut self, random: &Random) {
        let mut omitted_groups = BTreeSet::new();
        for operation in self.remove_suffix(random) {
            if matches!(operation, LogOperation::TruncateToMark(_)) && random.draw_bool(0.5) {
                omitted_groups.insert(get_group(&operation));
            }
        }
        for entry in &mut self.entries {
            if let Entry::Batch(operations) = entry {
                operations.retain(|operation| !omitted_groups.contains(&get_group(operation)));
            }
        }
    }

    /// Removes a few entries or any number of them, and returns their operations.
    fn remove_suffix(&mut self, random: &Random) -> Vec<LogOperation> {
        let max_count = random.choose_item(&[8, self.entries.len().max(1)]);
        let kept_count = self.entries.len().saturating_sub(random.draw_number(1..=max_count));
        let list_operations = |entry| match entry {
            Entry::Batch(operations) => operations,
            Entry::Restart => Vec::new(),
        };
        self.entries.drain(kept_count..).flat_map(list_operations).collect()
    }
}

pub(super) fn get_group(operation: &LogOperation) -> GroupId {
    let (LogOperation::Append(LogRecord { group, .. })
    | LogOperation::Mark(group)
    | LogOperation::TruncateToMark(group)) = operation;
    *group
}

#[cfg(test)]
mod tests {
    use zimra_protocol::SatelliteId;
    use zimra_storage::{SatelliteDirectory, Wal, WalConfig};

    use super::*;

    fn draw_operation(random: &Random) -> LogOperation {
        let group = GroupId::Directory(random.draw_number(0..3));
        let payload = random.draw_bytes::<4>().to_vec().into();
        match random.draw_number(0..5) {
            0 => LogOperation::Mark(group),
            1 => LogOperation::TruncateToMark(group),
            _ => LogOperation::Append(LogRecord { group, payload }),
        }
    }

    #[test]
    fn replay_equals_that_of_the_real_log() {
        let random = Random::new(0);
        let path = tempfile::tempdir().unwrap();
        let directory = SatelliteDirectory::open(path.path(), "test", SatelliteId(0)).unwrap();
        let mut log = SimulatedLog::default();
        for _ in 0..40 {
            let deleted_text_retention = std::time::Duration::from_secs(86_400);
            let config = WalConfig {
                deleted_text_retention,
                may_erase_text: |_| true,
                verification_interval: deleted_text_retention,
            };
            let (real_log, replay) = Wal::open(&directory, config, drop).unwrap();
            assert_eq!(
                Vec::from_iter(log.replay_records().into_values().flatten()),
                replay.records
            );
            for batch_number in 1..=3 {
                let operations = Vec::from_iter((0..4).map(|_| draw_operation(&random)));
                real_log.submit_batch(0, batch_number, operations.clone());
                log.submit_batch(Submission { worker: 0, batch_number, operations });
                assert!(log.start_sync());
                log.finish_sync();
            }
            log.discard_unsynced();
        }
    }
}
