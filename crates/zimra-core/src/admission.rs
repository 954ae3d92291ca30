//! Admission control: work is refused before it starts, and the number of tasks is bounded.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use zimra_protocol::{Error, ErrorCode};

use crate::worker::Worker;

/// New client work is refused while input waits longer than this. Calls from other workers are
/// not, because they finish requests that were already admitted.
const MAX_BACKLOG: Duration = Duration::from_millis(150);
const REFUSAL_RETRY_DELAY: Duration = Duration::from_millis(250);

#[derive(Clone, Copy)]
pub(crate) enum TaskKind {
    ClientRequest,
    EventStream,
    PeerCall,
}

impl TaskKind {
    const fn get_limit(self) -> usize {
        match self {
            Self::ClientRequest => 32 * 1024,
            // Each event stream of a client attached elsewhere is one waiting call.
            Self::EventStream | Self::PeerCall => 512 * 1024,
        }
    }
}

#[derive(Default)]
pub(crate) struct Admission {
    pub(crate) backlog: Cell<Duration>,
    /// By [`TaskKind`]. Each running task holds one clone.
    permits: [Permit; 3],
}

/// Counts towards the limit of its kind until it is dropped.
#[derive(Clone, Default)]
pub(crate) struct Permit(Rc<()>);

impl Admission {
    pub(crate) fn count_tasks(&self, kind: TaskKind) -> usize {
        Rc::strong_count(&self.permits[kind as usize].0) - 1
    }
}

impl Worker {
    pub(crate) fn check_backlog(&self) -> Result<(), Error> {
        if self.admission.backlog.get() > MAX_BACKLOG { Err(self.refuse_work()) } else { Ok(()) }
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
