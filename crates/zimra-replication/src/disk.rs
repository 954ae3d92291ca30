//! Batches the log operations of all groups, and holds back whatever must wait for their sync.

use std::collections::VecDeque;
use std::time::Duration;

use zimra_protocol::{GroupId, LogOperation, LogRecord, MonotonicTime, SatelliteId};

use crate::log::Position;
use crate::message::GroupMessage;
use crate::record::Record;

/// The number of deferred completions at which the engine stops accepting requests.
const MAX_COMPLETION_COUNT: usize = 1 << 18;

/// What to do when a batch is synced.
pub(crate) enum Completion {
    Send {
        to: SatelliteId,
        group: GroupId,
        message: GroupMessage,
    },
    /// Counts the leader's own copy of the entries up to `last`.
    AcknowledgeLocally {
        group: GroupId,
        last: Position,
    },
}

struct UnsyncedBatch {
    opened_at: MonotonicTime,
    completions: Vec<Completion>,
}

/// Batches are numbered from 1.
#[derive(Default)]
pub(crate) struct Disk {
    /// The operations of the newest batch, until it is polled.
    operations: Option<Vec<LogOperation>>,
    /// The first operations of the next batch, which do not open it.
    postponed_operations: Vec<LogOperation>,
    unsynced: VecDeque<UnsyncedBatch>,
    synced_number: u64,
    completion_count: usize,
    last_opened_at: MonotonicTime,
    /// The newest batch that was passed to `await_batch`.
    awaited_number: u64,
    /// Whether a leader has resigned for a stall, and no sync has been timely since.
    pub(crate) has_failed: bool,
}

impl Disk {
    pub(crate) fn push(&mut self, now: MonotonicTime, operation: LogOperation) {
        self.open_batch(now).push(operation);
    }

    fn open_batch(&mut self, now: MonotonicTime) -> &mut Vec<LogOperation> {
        self.operations.get_or_insert_with(|| {
            self.unsynced.push_back(UnsyncedBatch { opened_at: now, completions: Vec::new() });
            self.last_opened_at = now;
            std::mem::take(&mut self.postponed_operations)
        })
    }

    /// Appends `record` and returns its encoded size.
    pub(crate) fn append(&mut self, now: MonotonicTime, group: GroupId, record: &Record) -> u64 {
        let payload = record.encode();
        let size_bytes = payload.len() as u64;
        self.push(now, LogOperation::Append(LogRecord { group, payload }));
        size_bytes
    }

    /// Appends `record` without a sync of its own. An idle disk's next probe writes it.
    pub(crate) fn append_lazily(&mut self, group: GroupId, record: &Record) {
        let operations = self.operations.as_mut().unwrap_or(&mut self.postponed_operations);
        operations.push(LogOperation::Append(LogRecord { group, payload: record.encode() }));
    }

    /// Returns the number of the batch that contains the latest operation.
    pub(crate) fn get_newest_number(&self) -> u64 {
        self.synced_number + self.unsynced.len() as u64
    }

    pub(crate) fn get_synced_number(&self) -> u64 {
        self.synced_number
    }

    pub(crate) fn is_synced(&self, batch_number: u64) -> bool {
        batch_number <= self.synced_number
    }

    /// Attaches `completion` to a batch that is not synced yet.
    pub(crate) fn defer(&mut self, batch_number: u64, completion: Completion) {
        if matches!(completion, Completion::Send { .. }) {
            self.await_batch(batch_number);
        }
        let offset = (batch_number - self.synced_number - 1) as usize;
        self.unsynced[offset].completions.push(completion);
        self.completion_count += 1;
    }

    /// Records that a message or a commit waits only for the sync of `batch_number`.
    pub(crate) fn await_batch(&mut self, batch_number: u64) {
        self.awaited_number = self.awaited_number.max(batch_number);
    }

    pub(crate) fn is_sync_awaited(&self) -> bool {
        !self.is_synced(self.awaited_number)
    }

    pub(crate) fn is_full(&self) -> bool {
        self.completion_count >= MAX_COMPLETION_COUNT
    }

    pub(crate) fn has_open_batch(&self) -> bool {
        self.operations.is_some()
    }

    pub(crate) fn pop_batch(&mut self) -> Option<(u64, Vec<LogOperation>)> {
        self.operations.take().map(|operations| (self.get_newest_number(), operations))
    }

    /// Marks the oldest unsynced batch as synced, unless it is newer than `batch_number`.
    pub(crate) fn pop_synced(&mut self, batch_number: u64) -> Option<Vec<Completion>> {
        if self.is_synced(batch_number) {
            return None;
        }
        let batch = self.unsynced.pop_front()?;
        self.synced_number += 1;
        self.completion_count -= batch.completions.len();
        Some(batch.completions)
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.unsynced.is_empty()
    }

    /// Keeps a `pause` of this process, in which it could not sync, from counting as a stall.
    pub(crate) fn exclude_pause(&mut self, now: MonotonicTime, pause: Duration) {
        for batch in &mut self.unsynced {
            batch.opened_at = batch.opened_at + pause.min(now - batch.opened_at);
        }
    }

    pub(crate) fn is_stalled(&self, now: MonotonicTime, timeout: Duration) -> bool {
        self.unsynced.front().is_some_and(|batch| now - batch.opened_at >= timeout)
    }

    /// Opens an empty batch after `interval` without one, so that a stall shows without traffic.
    pub(crate) fn probe_if_idle(&mut self, now: MonotonicTime, interval: Duration) {
        if self.is_idle() && now - self.last_opened_at >= interval {
            self.open_batch(now);
        }
    }
}
