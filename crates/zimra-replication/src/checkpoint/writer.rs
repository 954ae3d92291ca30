//! Writes checkpoints of local replicas to the write-ahead log, one at a time, so that their older
//! records can be discarded.
//!
//! Each turn's chunks wait for the sync of the previous turn's, so a checkpoint adds little to the
//! latency of the entries that share its batches.

use std::collections::VecDeque;

use bytes::Bytes;
use zimra_protocol::{GroupId, MonotonicTime};

use super::pacer::Pacer;
use crate::Config;
use crate::disk::Disk;

pub(crate) struct CheckpointWriter {
    /// The groups that need a checkpoint. The first is being written.
    queue: VecDeque<GroupId>,
    pacer: Pacer,
    last_batch_number: u64,
}

impl CheckpointWriter {
    pub(crate) fn new(config: &Config) -> Self {
        let pacer = Pacer::new(config.staging_bytes_per_second, config.checkpoint_turn_bytes);
        Self { queue: VecDeque::new(), pacer, last_batch_number: 0 }
    }

    pub(crate) fn enqueue(&mut self, group: GroupId) {
        self.queue.push_back(group);
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.queue.is_empty()
    }

    pub(crate) fn get_deadline(&self, disk: &Disk) -> Option<MonotonicTime> {
        (!self.queue.is_empty() && disk.is_synced(self.last_batch_number))
            .then(|| self.pacer.get_wake_time())
    }

    /// Returns whether anything may be written in this turn.
    pub(crate) fn begin_turn(&mut self, disk: &Disk) -> bool {
        self.pacer.begin_turn();
        self.get_deadline(disk).is_some()
    }

    /// Returns the group that may write its next chunk now.
    pub(crate) fn get_next_group(&self, now: MonotonicTime) -> Option<GroupId> {
        self.queue.front().copied().filter(|_| self.pacer.is_ready(now))
    }

    /// Accounts for the `chunk` that the group wrote. `None` means that it has finished.
    pub(crate) fn record_step(&mut self, now: MonotonicTime, disk: &Disk, chunk: Option<Bytes>) {
        self.last_batch_number = disk.get_newest_number();
        if chunk.is_none() {
            self.queue.pop_front();
        }
        self.pacer.consume(now, chunk.map_or(0, |chunk| chunk.len() as u64));
    }
}
