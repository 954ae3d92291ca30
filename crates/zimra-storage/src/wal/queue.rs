//! [`Queue`]: passes submissions and injected faults to the log's thread.

use std::mem;
use std::sync::{Condvar, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use zimra_protocol::{Histogram, LogOperation};

use super::DiskFault;

/// Replication refuses writes long before this, so only a disk that hangs blocks a worker.
const MAX_QUEUED_BYTES: usize = 512 * 1024 * 1024;
const NOT_POISONED: &str = "no thread panics while it holds the lock";

/// The log operations of one worker's turn.
pub struct Submission {
    /// The index of the worker.
    pub worker: u8,
    /// The number that the worker is told once `operations` are durable.
    pub batch_number: u64,
    /// They become durable together.
    pub operations: Vec<LogOperation>,
}

/// The emulated faults, each with the time at which it ends.
#[derive(Clone, Copy, Default)]
pub(super) struct Faults {
    sync_delay: Option<(Duration, Instant)>,
    /// The part of `sync_delay` for which the current batch has waited.
    pub(super) emulated_delay: Duration,
    pub(super) full_until: Option<Instant>,
    pub(super) has_lost_power: bool,
    pub(super) is_sync_failing: bool,
}

impl Faults {
    /// Returns whether the next batch is the last, and is written without waiting for a submission.
    pub(super) fn is_fatal(&self) -> bool {
        self.has_lost_power || self.is_sync_failing
    }
}

#[derive(Default)]
struct State {
    submissions: Vec<Submission>,
    queued_bytes: usize,
    first_submitted_at: Option<Instant>,
    lateness: Histogram,
    faults: Faults,
    is_wake_requested: bool,
    is_closed: bool,
    /// Lets a submission skip the system call that wakes the writer.
    is_writer_waiting: bool,
}

#[derive(Default)]
pub(super) struct Queue {
    state: Mutex<State>,
    has_work: Condvar,
    has_space: Condvar,
}

impl Queue {
    pub(super) fn push_submissions(&self, submissions: &mut Vec<Submission>) {
        let measure_size = |operation: &LogOperation| match operation {
            LogOperation::Append(record) => size_of::<LogOperation>() + record.payload.len(),
            LogOperation::Mark(_) | LogOperation::TruncateToMark(_) => size_of::<LogOperation>(),
        };
        let operation_bytes: usize =
            submissions.iter().flat_map(|it| &it.operations).map(measure_size).sum();
        let is_full = |state: &mut State| state.queued_bytes >= MAX_QUEUED_BYTES;
        let mut state = self.has_space.wait_while(self.lock_state(), is_full).expect(NOT_POISONED);
        state.queued_bytes += size_of_val(&submissions[..]) + operation_bytes;
        state.submissions.append(submissions);
        state.first_submitted_at.get_or_insert_with(Instant::now);
        let is_writer_waiting = mem::take(&mut state.is_writer_waiting);
        drop(state);
        if is_writer_waiting {
            self.has_work.notify_one();
        }
    }

    pub(super) fn set_fault(&self, fault: DiskFault, end: Instant) {
        let mut state = self.lock_state();
        match fault {
            DiskFault::Slow(delay) => state.faults.sync_delay = Some((delay, end)),
            DiskFault::Full => state.faults.full_until = Some(end),
            DiskFault::PowerLoss => state.faults.has_lost_power = true,
            DiskFault::FailingSync => state.faults.is_sync_failing = true,
        }
        state.is_wake_requested = true;
        self.has_work.notify_one();
    }

    pub(super) fn wake_writer(&self) {
        self.lock_state().is_wake_requested = true;
        self.has_work.notify_one();
    }

    pub(super) fn get_lateness(&self) -> Histogram {
        self.lock_state().lateness.clone()
    }

    pub(super) fn close(&self) {
        self.lock_state().is_closed = true;
        self.has_work.notify_one();
    }

    /// Waits for a submission or fault, for at most `timeout`, then moves all submissions into the
    /// empty `submissions`. Returns `None` once the queue is closed and empty.
    pub(super) fn take_submissions(
        &self,
        submissions: &mut Vec<Submission>,
        timeout: Duration,
    ) -> Option<Faults> {
        let mut state = self.emulate_slow_disk(self.wait_for_work(timeout));
        mem::swap(&mut state.submissions, submissions);
        if let Some(submitted_at) = state.first_submitted_at.take() {
            state.lateness.add_sample(submitted_at.elapsed());
        }
        if mem::take(&mut state.queued_bytes) >= MAX_QUEUED_BYTES {
            self.has_space.notify_all();
        }
        state.is_wake_requested = false;
        (!state.is_closed || !submissions.is_empty()).then_some(state.faults)
    }

    fn wait_for_work(&self, timeout: Duration) -> MutexGuard<'_, State> {
        let is_idle = |state: &mut State| {
            state.is_writer_waiting =
                state.submissions.is_empty() && !state.is_wake_requested && !state.is_closed;
            state.is_writer_waiting
        };
        self.has_work.wait_timeout_while(self.lock_state(), timeout, is_idle).expect(NOT_POISONED).0
    }

    /// Waits before the write, not after it, so that a kill during the delay loses the batch.
    fn emulate_slow_disk<'a>(&self, mut state: MutexGuard<'a, State>) -> MutexGuard<'a, State> {
        let start = Instant::now();
        while let Some((delay, end)) = state.faults.sync_delay
            && !(state.submissions.is_empty() || state.faults.is_fatal())
            && let Some(timeout) = end.min(start + delay).checked_duration_since(Instant::now())
        {
            state = self.has_work.wait_timeout(state, timeout).expect(NOT_POISONED).0;
        }
        state.faults.emulated_delay = start.elapsed();
        state
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect(NOT_POISONED)
    }
}
