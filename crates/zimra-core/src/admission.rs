//! Admission control: work is refused before it starts, and the number of tasks is bounded.
//!
//! The signal is the time for which a request has waited, which needs no model of its cost. Only
//! clients' requests are refused for it. Other calls finish work that was already admitted.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use zimra_protocol::api::Request;
use zimra_protocol::{Error, ErrorCode};

use crate::jobs::MAX_PASSWORD_HASH_COUNT;
use crate::wire::Target;
use crate::worker::Worker;

/// A read that has waited longer is refused. That keeps the wait below [`MAX_WRITE_BACKLOG`] until
/// writes alone saturate the worker.
const MAX_READ_BACKLOG: Duration = Duration::from_millis(75);
/// The same for writes and new event streams.
pub(crate) const MAX_WRITE_BACKLOG: Duration = Duration::from_millis(200);
const REFUSAL_RETRY_DELAY: Duration = Duration::from_millis(250);

#[derive(Clone, Copy)]
pub(crate) enum TaskKind {
    ClientRequest,
    /// A client request that hashes a password.
    PasswordRequest,
    EventStream,
    PeerCall,
}

impl TaskKind {
    const fn get_limit(self) -> usize {
        match self {
            Self::ClientRequest => 32 * 1024,
            Self::PasswordRequest => MAX_PASSWORD_HASH_COUNT,
            // Each event stream of a client attached elsewhere is one waiting call.
            Self::EventStream | Self::PeerCall => 512 * 1024,
        }
    }
}

#[derive(Default)]
pub(crate) struct Admission {
    pub(crate) backlog: Cell<Duration>,
    /// By [`TaskKind`]. Each running task holds one clone.
    permits: [Permit; 4],
}

/// Counts towards the limit of its kind until it is dropped.
#[derive(Clone, Default)]
pub(crate) struct Permit(Rc<()>);

impl Admission {
    pub(crate) fn count_tasks(&self, kind: TaskKind) -> usize {
        Rc::strong_count(&self.permits[kind as usize].0) - 1
    }
}

pub(crate) fn get_backlog_limit(request: &Request) -> Duration {
    if request.operation.is_write() { MAX_WRITE_BACKLOG } else { MAX_READ_BACKLOG }
}

impl Worker {
    pub(crate) fn check_backlog(&self, backlog: Duration, limit: Duration) -> Result<(), Error> {
        if backlog > limit { Err(self.refuse_work()) } else { Ok(()) }
    }

    /// Returns whether the disk and the log of `target`, which is served here, take a new write.
    pub(crate) fn has_write_capacity(&self, target: Target) -> bool {
        let is_backlogged = |(group, _): &_| self.engine.borrow().is_backlogged(*group);
        !self.is_disk_full.get()
            && !self.replicas.borrow().served.get(&target).is_some_and(is_backlogged)
    }

    pub(crate) fn admit_task(&self, kind: TaskKind) -> Result<Permit, Error> {
        if self.admission.count_tasks(kind) >= kind.get_limit() {
            return Err(self.refuse_work());
        }
        Ok(self.admission.permits[kind as usize].clone())
    }

    pub(crate) fn refuse_work(&self) -> Error {
        self.counters.overload_refusals.increment();
        Error::from(ErrorCode::Overloaded).with_retry_after(REFUSAL_RETRY_DELAY)
    }
}
