//! A log in a temporary directory, and a model of what it must contain.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver};
use std::time::Duration;

use bytes::Bytes;
use rand::Rng;
use zimra_protocol::{GroupId, LogOperation, LogRecord, SatelliteId};
use zimra_storage::{Replay, SatelliteDirectory, Wal, WalConfig, WalEvent};

use crate::files::TIMEOUT;
pub(crate) use crate::files::wait_until;

pub(crate) type Contents = BTreeMap<GroupId, Vec<Bytes>>;

pub(crate) struct TestLog {
    pub(crate) wal: Wal,
    pub(crate) replay: Replay,
    pub(crate) events: Receiver<WalEvent>,
    pub(crate) checkpoint_requests: Vec<GroupId>,
    batch_count: u64,
}

impl TestLog {
    pub(crate) fn open(path: &Path) -> Self {
        Self::open_with_retention(path, Duration::from_secs(86_400))
    }

    pub(crate) fn open_with_retention(path: &Path, deleted_text_retention: Duration) -> Self {
        Self::open_with_intervals(path, deleted_text_retention, Duration::from_secs(1 << 40))
    }

    /// Opens a log in which a record erases text if its payload starts with "entry".
    pub(crate) fn open_with_intervals(
        path: &Path,
        deleted_text_retention: Duration,
        verification_interval: Duration,
    ) -> Self {
        let may_erase_text = |payload: &[u8]| payload.starts_with(b"entry");
        let config = WalConfig { deleted_text_retention, may_erase_text, verification_interval };
        let directory = SatelliteDirectory::open(path, "test", SatelliteId(0)).unwrap();
        let (sender, events) = mpsc::channel();
        let (wal, replay) =
            Wal::open(&directory, config, move |event| sender.send(event).unwrap()).unwrap();
        Self { wal, replay, events, checkpoint_requests: Vec::new(), batch_count: 0 }
    }

    pub(crate) fn receive_event(&self) -> WalEvent {
        self.events.recv_timeout(TIMEOUT).unwrap()
    }

    /// Submits `operations` and waits until they are synced.
    pub(crate) fn commit_batch(&mut self, operations: Vec<LogOperation>) {
        self.batch_count += 1;
        self.wal.submit_batch(0, self.batch_count, operations);
        loop {
            match self.receive_event() {
                WalEvent::Synced { batch_number, .. } => {
                    return assert_eq!(batch_number, self.batch_count);
                }
                WalEvent::CheckpointRequested(group) => self.checkpoint_requests.push(group),
                event => panic!("unexpected {event:?}"),
            }
        }
    }

    pub(crate) fn get_replayed_contents(&self) -> Contents {
        let mut contents = Contents::new();
        for record in &self.replay.records {
            contents.entry(record.group).or_default().push(record.payload.clone());
        }
        contents
    }
}

/// The meaning of log operations, without a disk.
#[derive(Default)]
pub(crate) struct Model {
    pub(crate) contents: Contents,
    pub(crate) marks: BTreeMap<GroupId, usize>,
}

impl Model {
    /// Commits a random batch to `log`, and applies it to the model.
    pub(crate) fn commit_random_batch(&mut self, log: &mut TestLog, random: &mut impl Rng) {
        let operations: Vec<_> =
            (0..random.random_range(0..8)).map(|_| generate_operation(random)).collect();
        operations.iter().for_each(|operation| self.apply_operation(operation));
        self.contents.retain(|_, payloads| !payloads.is_empty());
        log.commit_batch(operations);
    }

    fn apply_operation(&mut self, operation: &LogOperation) {
        match operation {
            LogOperation::Append(record) => {
                self.contents.entry(record.group).or_default().push(record.payload.clone())
            }
            LogOperation::Mark(group) => {
                self.marks.insert(*group, self.contents.get(group).map_or(0, Vec::len));
            }
            LogOperation::TruncateToMark(group) => {
                let mark = self.marks.remove(group).unwrap_or(0);
                self.contents.entry(*group).or_default().drain(..mark);
            }
        }
    }
}

fn generate_operation(random: &mut impl Rng) -> LogOperation {
    let group = GroupId::Directory(random.random_range(0..4));
    match random.random_range(0..10) {
        0..2 => LogOperation::Mark(group),
        2..4 => LogOperation::TruncateToMark(group),
        kind => {
            let word_count = random.random_range(0..if kind == 9 { 80_000 } else { 1000 });
            create_append(group, random.random::<[u8; 7]>().repeat(word_count))
        }
    }
}

pub(crate) fn create_append(group: GroupId, payload: impl Into<Bytes>) -> LogOperation {
    LogOperation::Append(LogRecord { group, payload: payload.into() })
}

pub(crate) fn list_segment_paths(path: &Path) -> Vec<PathBuf> {
    let mut paths: Vec<_> =
        fs::read_dir(path.join("wal")).unwrap().map(|entry| entry.unwrap().path()).collect();
    paths.sort();
    paths
}
