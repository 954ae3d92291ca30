//! What passes between a core and its driver.

use std::any::Any;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::Duration;

use bytes::Bytes;
use zimra_protocol::admin::AdminResponse;
use zimra_protocol::admin::{CoreRequest, LeaseEvent};
use zimra_protocol::api::{ClientFrame, ServerFrame};
use zimra_protocol::{
    Error, ErrorCode, GroupId, JobPool, LogOperation, LogRecord, Priority, SatelliteId, SlotTable,
    WorkerAddress,
};
use zimra_replication::ProbeAnswer;
use zimra_service::CachedPage;

use crate::ingress::clients::PASSWORD_REQUEST_TIMEOUT;

/// Leaves half of a request's time to the hash and the commit.
const MAX_HASH_QUEUE_DELAY: Duration = PASSWORD_REQUEST_TIMEOUT.checked_div(2).unwrap();

/// A client connection. The driver never reuses an id within one core.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

/// Something that happened outside the core.
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum Input {
    /// A frame from a worker of another satellite, or of this one, which has waited for at least `age`.
    PeerFrame { from: SatelliteId, frame: Bytes, age: Duration },
    /// An [`Outputs::probe_satellite`] has shown a shortage of CPU time.
    ProbeAnswered(ProbeAnswer),
    /// A client connected. Connections with the same `terminal` share the sign-up rate limit. All
    /// workers that the connection reaches have the same `unacknowledged_bytes`, which starts at 0.
    ClientConnected {
        connection: ConnectionId,
        terminal: u64,
        unacknowledged_bytes: Arc<AtomicUsize>,
    },
    /// A client sent a frame, which has waited for `age`.
    ClientFrame { connection: ConnectionId, frame: ClientFrame, age: Duration },
    /// A client's connection closed.
    ClientClosed { connection: ConnectionId },
    /// An operator's request, which [`Outputs::reply_to_admin`] answers with the same `id`.
    Admin { id: u64, request: CoreRequest },
    /// The log batch `batch_number` and all earlier ones are durable.
    LogSynced { batch_number: u64 },
    /// The group's records keep an old log segment from being deleted.
    CheckpointRequested(GroupId),
    /// A background job finished.
    JobFinished(FinishedJob),
    /// Whether the satellite is to give away its cells.
    Draining(bool),
    /// Whether the disk is nearly full.
    DiskFull(bool),
    /// The satellite's slot table, before the first turn and after each change.
    Slots(Arc<SlotTable>),
}

/// The effects that a core asks of its driver.
pub trait Outputs {
    /// Sends a frame, which may be lost. `to` may be any worker, including this one.
    fn send_to_peer(&mut self, to: WorkerAddress, priority: Priority, frame: Bytes);
    /// Sends a frame to a client, unless its connection has closed.
    fn send_to_client(&mut self, connection: ConnectionId, frame: ServerFrame);
    /// Answers the request `id` of a client with `page`. A driver may copy its posts on another thread.
    fn send_page(&mut self, connection: ConnectionId, id: u64, page: CachedPage) {
        let result = Ok(page.into_response());
        self.send_to_client(connection, ServerFrame::Response { id, result });
    }
    /// Answers an [`Input::Admin`].
    fn reply_to_admin(&mut self, id: u64, result: Result<AdminResponse, Error>);
    /// Writes and syncs `operations`, then reports [`Input::LogSynced`].
    fn write_log(&mut self, batch_number: u64, operations: Vec<LogOperation>);
    /// Stores `record` before it returns, in place of its group's previous one. It follows the group's log
    /// at the next start, unless the machine has lost power.
    fn store_unsynced_record(&mut self, _record: &LogRecord) {}
    /// Runs `job` on a background thread, then reports [`Input::JobFinished`]. The core bounds the
    /// number of unfinished jobs.
    fn run_job(&mut self, job: Job);
    /// Hints that frames will soon be sent to `to`.
    fn prepare_connection(&mut self, to: SatelliteId);
    /// Asks whether a thread of `to`, or of this satellite, is late because it waits for a core. If so,
    /// and `to` is reachable, [`Input::ProbeAnswered`] follows. This satellite stands for its log thread.
    fn probe_satellite(&mut self, _to: SatelliteId) {}
    /// Records an event for operators.
    fn record_lease_event(&mut self, event: LeaseEvent);
    /// Returns whether `work_duration` has passed since the first call in this turn. The core asks
    /// before each task and each batch of reads, and leaves the remaining ones to the next turn.
    fn should_yield(&mut self, _work_duration: Duration) -> bool {
        false
    }
}

pub(crate) type JobResult = Box<dyn Any + Send>;
pub(crate) type JobFunction = Box<dyn FnOnce() -> JobResult + Send>;

/// Blocking work for a background thread.
pub struct Job {
    /// The threads that are to run the job.
    pub pool: JobPool,
    pub(crate) id: u64,
    pub(crate) function: JobFunction,
}

impl Job {
    /// Runs the job to completion, after it has waited for a thread for `queue_delay`. A password
    /// hash that has waited too long is refused instead. Otherwise a queue that is longer than the
    /// timeout would spend all its threads on requests that have expired.
    pub fn run_after_delay(self, queue_delay: Duration) -> FinishedJob {
        let Self { pool, id, function } = self;
        let is_overdue = pool == JobPool::PasswordHash && queue_delay > MAX_HASH_QUEUE_DELAY;
        let result = if is_overdue { Err(ErrorCode::Overloaded.into()) } else { Ok(function()) };
        FinishedJob { pool, id, result }
    }
}

/// The result of a [`Job`], for the core that issued it.
pub struct FinishedJob {
    pub(crate) pool: JobPool,
    pub(crate) id: u64,
    pub(crate) result: Result<JobResult, Error>,
}
