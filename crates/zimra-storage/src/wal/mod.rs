//! The write-ahead log that all workers of a satellite share.
//!
//! One thread writes everything that the workers have submitted as one checksummed batch, syncs
//! it, and only then reports it. After a failed sync the state of the file is unknown, so the
//! thread stops and reports nothing further as synced.

mod loader;
mod queue;
mod replay;
mod retention;
mod sync_meter;
mod verifier;
mod writer;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

pub use replay::Replay;
pub use sync_meter::SchedulerClock;
use zimra_protocol::{GroupId, Histogram, LogOperation, MemoryPart};

pub use self::loader::WalLoader;
use self::queue::Queue;
pub use self::queue::Submission;
use self::writer::{Metrics, Writer};
use crate::error::IoContext;
use crate::{SatelliteDirectory, StorageError};

const WAL_DIRECTORY: &str = "wal";

/// What the log's thread reports.
#[derive(Debug)]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum WalEvent {
    /// The submissions of `worker` up to `batch_number` are durable.
    Synced { worker: u8, batch_number: u64 },
    /// The group's oldest records prevent the deletion of segments that are mostly garbage, or that
    /// may hold deleted text, or that are damaged.
    CheckpointRequested(GroupId),
    /// The disk became nearly full, or stopped being so.
    DiskFull(bool),
    /// The log has stopped, and the process must exit.
    Failed(StorageError),
}

/// An emulated fault of the disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskFault {
    /// Delays every sync by this much.
    Slow(Duration),
    /// Reports the disk as nearly full.
    Full,
    /// Writes a random prefix of the operations that are not synced, and fails the log.
    PowerLoss,
    /// Writes the operations that are not synced, and fails their sync and thereby the log.
    FailingSync,
}

/// How long the log may keep deleted text, and undetected damage.
#[derive(Clone, Copy, Debug)]
pub struct WalConfig {
    /// The time after which the log's files hold nothing that was discarded or overwritten.
    pub deleted_text_retention: Duration,
    /// Returns whether a record's payload may overwrite text of its group's earlier records.
    pub may_erase_text: fn(&[u8]) -> bool,
    /// The time between two verifications of all of the log's files.
    pub verification_interval: Duration,
}

/// The handle of a running log. Dropping it waits until everything submitted is written.
pub struct Wal {
    queue: Arc<Queue>,
    metrics: Arc<Metrics>,
    thread: Option<JoinHandle<()>>,
}

impl Wal {
    /// Replays the log in `directory` and starts its thread, which calls `on_event`.
    pub fn open(
        directory: &SatelliteDirectory,
        config: WalConfig,
        on_event: impl Fn(WalEvent) + Send + 'static,
    ) -> Result<(Self, Replay), StorageError> {
        let _scope = MemoryPart::Logs.enter_scope();
        let path = directory.get_path().join(WAL_DIRECTORY);
        let (log, retention, replay) = replay::replay_log(&path)?;
        let (queue, metrics) = (Arc::<Queue>::default(), Arc::<Metrics>::default());
        let writer =
            Writer::new(log, retention, config, queue.clone(), metrics.clone(), Box::new(on_event));
        let current_snapshot = directory.get_current_snapshot().clone();
        let thread = thread::Builder::new().name("wal".into()).spawn(move || {
            let _scope = MemoryPart::Logs.enter_scope();
            writer.run(&current_snapshot)
        });
        let thread = thread.describe_error("start the thread that writes", &path)?;
        Ok((Self { queue, metrics, thread: Some(thread) }, replay))
    }

    /// Queues `operations`, which become durable together and after all earlier submissions. It
    /// blocks only while the queue is full.
    pub fn submit_batch(&self, worker: u8, batch_number: u64, operations: Vec<LogOperation>) {
        self.submit_batches(&mut vec![Submission { worker, batch_number, operations }]);
    }

    /// Like [`Self::submit_batch`] for each of `submissions`, which it removes. They share one sync.
    pub fn submit_batches(&self, submissions: &mut Vec<Submission>) {
        self.queue.push_submissions(submissions);
    }

    /// Makes an idle log link its segments into a new snapshot.
    pub fn wake_thread(&self) {
        self.queue.wake_writer();
    }

    /// Emulates `fault` for `duration`, in place of an earlier fault of the same kind.
    pub fn inject_fault(&self, fault: DiskFault, duration: Duration) {
        self.queue.set_fault(fault, Instant::now() + duration);
    }

    /// Returns the times from the first submission of each batch until the log's thread took it.
    pub fn get_lateness(&self) -> Histogram {
        self.queue.get_lateness()
    }

    /// Returns the number of syncs, and their total duration without waits for a core.
    pub fn get_sync_totals(&self) -> (u64, Duration) {
        (self.metrics.sync_count.load(Relaxed), self.metrics.sync_meter.get_disk_time())
    }

    /// Returns the log's metrics by name.
    pub fn list_metrics(&self) -> Vec<(&'static str, u64)> {
        self.metrics.list_values()
    }
}

impl Drop for Wal {
    fn drop(&mut self) {
        self.queue.close();
        if let Some(thread) = self.thread.take() {
            // The panic hook has already reported a panic of the thread.
            let _ = thread.join();
        }
    }
}
