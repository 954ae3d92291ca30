//! [`Scheduler`]: puts clients' requests and running tasks through the one [`Admission`].

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use futures::channel::oneshot;
use zimra_protocol::api::Request;
use zimra_protocol::{Error, ErrorCode, MonotonicTime, WorkClass};
use zimra_service::{Permit, ReplyWindow};

use crate::ingress::admission::{Admission, MAX_STANDING_DELAY, Ticket};
use crate::io::ConnectionId;
use crate::worker::Worker;

/// A request that has no task yet, so that refusing it is cheap.
pub(crate) struct ClientRequest {
    pub(crate) connection: ConnectionId,
    pub(crate) window: ReplyWindow,
    pub(crate) id: u64,
    pub(crate) request: Request,
    pub(crate) terminal: u64,
    pub(crate) arrived_at: MonotonicTime,
    pub(crate) deadline: MonotonicTime,
    /// The time in queues to and from the client for which `deadline` allows.
    pub(crate) transit_time: Duration,
}

#[expect(clippy::large_enum_variant, reason = "a box would cost each request an allocation")]
pub(crate) enum Waiter {
    Request(ClientRequest),
    /// A refused task gets its retry delay.
    Task(oneshot::Sender<Result<Permit, Duration>>),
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
        // A queue is not in the order of deadlines, so it can yield an expired task.
        let retry_delay = match receiver.await {
            Ok(Ok(permit)) if self.worker.get_time().monotonic < deadline => return Ok(permit),
            Ok(Err(retry_delay)) => retry_delay,
            _ => MAX_STANDING_DELAY,
        };
        if class != WorkClass::Prefetch {
            self.worker.counters.overload_refusals.increment();
        }
        let error = Error::from(ErrorCode::Overloaded);
        Err(match class {
            WorkClass::Admitted => error,
            _ => error.with_retry_after(retry_delay).into_shed(),
        })
    }

    /// Refuses the overdue tasks, and passes the overdue requests and their retry delays to `refuse`.
    pub(crate) fn refuse_overdue(&self, mut refuse: impl FnMut(ClientRequest, Duration)) {
        self.admission.borrow_mut().refuse_overdue(|waiter, retry_delay| match waiter {
            Waiter::Request(request) => refuse(request, retry_delay),
            Waiter::Task(sender) => _ = sender.send(Err(retry_delay)),
        });
    }

    /// Wakes the tasks whose turn has come, and appends such requests to `admitted`.
    pub(crate) fn start_queued(&self, admitted: &mut VecDeque<(ClientRequest, Permit)>) {
        self.admission.borrow_mut().start_queued(|waiter, permit| match waiter {
            Waiter::Request(request) => admitted.push_back((request, permit)),
            Waiter::Task(sender) => _ = sender.send(Ok(permit)),
        });
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use futures::FutureExt;
    use rand::SeedableRng;
    use zimra_config::ClusterConfig;
    use zimra_protocol::{Now, SatelliteId, WorkerAddress};

    use super::*;

    fn create_scheduler() -> (Rc<Worker>, Scheduler) {
        let cluster = Arc::new(ClusterConfig::load_dev());
        let schedule = cluster.build_schedule().unwrap().into();
        let address = WorkerAddress { satellite: SatelliteId(0), worker: 0 };
        let (random, spawner) = (SeedableRng::seed_from_u64(0), Default::default());
        let worker = Rc::new(Worker::new(address, cluster, schedule, random, spawner));
        (worker.clone(), Scheduler::new(worker, 1))
    }

    #[test]
    fn refusal_of_a_forwarded_request_has_the_retry_delay_of_a_direct_one() {
        let (_, scheduler) = create_scheduler();
        let mut task =
            scheduler.admit_task(WorkClass::Write, 0, MonotonicTime::NEVER).boxed_local();
        assert!((&mut task).now_or_never().is_none());
        let (now, network_delay) = (MonotonicTime(200_000), Duration::from_millis(300));
        scheduler.admission.borrow_mut().begin_turn(now, Duration::ZERO, network_delay);
        scheduler.refuse_overdue(|_, _| {});
        let error = task.now_or_never().unwrap().err().unwrap();
        assert_eq!((error.is_shed, error.retry_after_ms), (true, 600));
    }

    #[test]
    fn task_that_expires_behind_one_with_a_later_deadline_is_refused() {
        let (worker, scheduler) = create_scheduler();
        let mut tasks = [2000, 1000]
            .map(|it| scheduler.admit_task(WorkClass::Write, 0, MonotonicTime(it)).boxed_local());
        assert!(tasks.iter_mut().all(|task| task.now_or_never().is_none()));

        let monotonic = MonotonicTime(1000);
        worker.timers.set_time(Now { monotonic, ..Now::default() });
        scheduler.admission.borrow_mut().begin_turn(monotonic, Duration::ZERO, Duration::ZERO);
        scheduler.refuse_overdue(|_, _| {});
        scheduler.start_queued(&mut VecDeque::new());
        assert_eq!(tasks.map(|task| task.now_or_never().unwrap().is_ok()), [true, false]);
    }
}
