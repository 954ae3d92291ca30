//! [`Scheduler`]: puts clients' requests and running tasks through the one [`Admission`].

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use futures::channel::oneshot;
use zimra_protocol::api::Request;
use zimra_protocol::{Error, ErrorCode, MonotonicTime, WorkClass};
use zimra_service::{Permit, ReplyWindow};

use crate::admission::{Admission, Ticket};
use crate::io::ConnectionId;
use crate::worker::Worker;

/// A request that has no task yet, so that refusing it is cheap.
pub(crate) struct ClientRequest {
    pub(crate) connection: ConnectionId,
    pub(crate) window: ReplyWindow,
    pub(crate) id: u64,
    pub(crate) request: Request,
    pub(crate) terminal: u64,
    pub(crate) deadline: MonotonicTime,
}

pub(crate) enum Waiter {
    Request(ClientRequest),
    /// Dropping the sender refuses the task.
    Task(oneshot::Sender<Permit>),
}

pub(crate) struct Scheduler {
    worker: Rc<Worker>,
    pub(crate) admission: RefCell<Admission<Waiter>>,
}

impl Scheduler {
    pub(crate) fn new(worker: Rc<Worker>, work_scale: usize) -> Self {
        Self { worker, admission: Admission::new(work_scale).into() }
    }

    /// Waits until the running task may do work of `class` for `flow`, at most until `deadline`.
    pub(crate) async fn admit_task(
        &self,
        class: WorkClass,
        flow: u64,
        deadline: MonotonicTime,
    ) -> Result<Permit, Error> {
        let ticket = Ticket { class, arrived_at: self.worker.get_time().monotonic, deadline };
        if let Some(permit) = self.admission.borrow_mut().try_start(ticket) {
            return Ok(permit);
        }
        let (sender, receiver) = oneshot::channel();
        _ = self.admission.borrow_mut().enqueue(ticket, flow, Waiter::Task(sender));
        receiver.await.map_err(|_| {
            if class != WorkClass::Prefetch {
                self.worker.counters.overload_refusals.increment();
            }
            ErrorCode::Overloaded.into()
        })
    }

    /// Refuses the overdue tasks, and passes the overdue requests and their retry delays to `refuse`.
    pub(crate) fn refuse_overdue(&self, mut refuse: impl FnMut(ClientRequest, Duration)) {
        self.admission.borrow_mut().refuse_overdue(|waiter, retry_delay| {
            if let Waiter::Request(request) = waiter {
                refuse(request, retry_delay);
            }
        });
    }

    /// Wakes the tasks whose turn has come, and appends such requests to `admitted`.
    pub(crate) fn start_queued(&self, admitted: &mut Vec<(ClientRequest, Permit)>) {
        self.admission.borrow_mut().start_queued(|waiter, permit| match waiter {
            Waiter::Request(request) => admitted.push((request, permit)),
            Waiter::Task(sender) => _ = sender.send(permit),
        });
    }
}
