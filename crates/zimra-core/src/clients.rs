//! [`Clients`]: admits each request of the client connections, and answers it in time.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use zimra_protocol::api::{ClientFrame, Request, Response, ServerFrame};
use zimra_protocol::{CellId, Cursor, Error, ErrorCode, MonotonicTime, Token, WorkClass};
use zimra_service::{CallOptions, Permit, REQUEST_TIMEOUT, ReplyWindow, Service};
use zimra_social::PREFETCH_BATCH_LENGTH;

use crate::admission::{MAX_STANDING_DELAY, Ticket};
use crate::caller::CallSender;
use crate::groups::Groups;
use crate::handlers::convert_to_retry_signal;
use crate::io::{ConnectionId, Outputs};
use crate::leases::Leases;
use crate::scheduler::{ClientRequest, Scheduler, Waiter};
use crate::wire::{HolderCall, Reply, Target};
use crate::worker::{TaskHandle, Worker};

/// Password operations queue for a hashing thread, and a sign-up may create a cell.
const PASSWORD_REQUEST_TIMEOUT: Duration = Duration::from_secs(8);

/// The open event streams of one connection, by the id that the client chose.
type Streams = Rc<RefCell<BTreeMap<u64, TaskHandle>>>;

struct Connection {
    terminal: u64,
    streams: Streams,
    window: ReplyWindow,
}

/// What the tasks of clients use.
pub(crate) struct RequestContext {
    pub(crate) worker: Rc<Worker>,
    pub(crate) groups: Rc<Groups>,
    pub(crate) scheduler: Rc<Scheduler>,
    pub(crate) sender: Rc<CallSender>,
    pub(crate) service: Service,
}

pub(crate) struct Clients {
    context: Rc<RequestContext>,
    leases: Rc<Leases>,
    connections: FxHashMap<ConnectionId, Connection>,
    /// The requests that start in this turn.
    admitted: Vec<(ClientRequest, Permit)>,
}

impl Clients {
    pub(crate) fn new(context: RequestContext, leases: Rc<Leases>) -> Self {
        let (connections, admitted) = Default::default();
        Self { context: context.into(), leases, connections, admitted }
    }

    pub(crate) fn open_connection(&mut self, connection: ConnectionId, terminal: u64) {
        let worker = self.context.worker.clone();
        let window = ReplyWindow::new(move |frame| worker.send_to_client(connection, frame));
        self.connections
            .insert(connection, Connection { terminal, streams: Streams::default(), window });
    }

    /// Cancels the connection's event streams. Its requests run to completion.
    pub(crate) fn close_connection(&mut self, connection: ConnectionId) {
        self.connections.remove(&connection);
    }

    /// `age` is the time for which `frame` waited before this turn.
    pub(crate) fn handle_frame(
        &mut self,
        connection: ConnectionId,
        frame: ClientFrame,
        age: Duration,
    ) {
        let Some(Connection { terminal, streams, window }) = self.connections.get(&connection)
        else {
            return;
        };
        let worker = &self.context.worker;
        match frame {
            ClientFrame::Request { id, request, elapsed_ms } => {
                let arrived_at = worker.get_time().monotonic - age;
                let class = request.operation.get_work_class();
                // The request has waited in queues that its age omits, and so will its answer.
                let queue_delay = self.context.scheduler.admission.borrow().get_queue_delay();
                let elapsed = Duration::from_millis(elapsed_ms.into()) + 2 * queue_delay;
                let deadline = match class {
                    WorkClass::Password => arrived_at + PASSWORD_REQUEST_TIMEOUT,
                    _ => arrived_at + REQUEST_TIMEOUT - elapsed,
                };
                let request = ClientRequest {
                    connection,
                    window: window.clone(),
                    id,
                    request,
                    terminal: *terminal,
                    deadline,
                };
                self.admit_request(Ticket { class, arrived_at, deadline }, request);
            }
            ClientFrame::Subscribe { id, token, since } => {
                self.start_stream(connection, streams, window.clone(), id, token, since)
            }
            ClientFrame::Unsubscribe { id } => _ = streams.borrow_mut().remove(&id),
            ClientFrame::Acknowledge => window.handle_acknowledgement(),
            ClientFrame::Ping => worker.send_to_client(connection, ServerFrame::Pong),
            ClientFrame::Probe { token } => {
                let cell = self.context.service.find_token_cell(&token);
                if cell.is_some_and(|cell| self.context.groups.read_cell(cell).is_some()) {
                    worker.send_to_client(connection, ServerFrame::Serving);
                }
            }
            ClientFrame::WatchLease { cell } => {
                if self.leases.watch_lease(cell, connection) {
                    worker.send_to_client(connection, ServerFrame::LeaseHeld);
                }
            }
        }
    }

    /// Refuses the overdue work of this turn, and starts the admitted work.
    pub(crate) fn dispatch_work(&mut self, outputs: &mut impl Outputs) {
        let RequestContext { scheduler, service, .. } = &*self.context;
        scheduler.refuse_overdue(|request, delay| self.context.refuse_request(request, delay));
        scheduler.start_queued(&mut self.admitted);
        let mut admitted = self.admitted.drain(..);
        while let length @ 1.. = admitted.len().min(PREFETCH_BATCH_LENGTH) {
            let batch = &admitted.as_slice()[..length];
            service.prefetch_requests(batch.iter().map(|(it, _)| &it.request));
            for (request, permit) in admitted.by_ref().take(length) {
                let ClientRequest { connection, id, ref window, .. } = request;
                match window.try_answer_request(service, id, &request.request) {
                    Some(Some(response)) => {
                        let frame = ServerFrame::Response { id, result: Ok(response) };
                        outputs.send_to_client(connection, frame);
                    }
                    Some(None) => {}
                    // A queue is not in the order of deadlines, so it can yield an expired request.
                    None if request.deadline <= self.context.worker.get_time().monotonic => {
                        self.context.refuse_request(request, MAX_STANDING_DELAY)
                    }
                    None => {
                        let task = self.context.clone().answer_request(request, permit);
                        self.context.worker.spawn_task(Box::pin(task));
                    }
                }
            }
        }
    }

    fn admit_request(&mut self, ticket: Ticket, request: ClientRequest) {
        let context = &self.context;
        context.worker.counters.client_requests.increment();
        let mut admission = context.scheduler.admission.borrow_mut();
        if let Some(permit) = admission.try_start(ticket) {
            return self.admitted.push((request, permit));
        }
        let flow =
            context.find_cell(&request.request).map_or(request.terminal, |cell| cell.0.into());
        if let Err(Waiter::Request(request)) =
            admission.enqueue(ticket, flow, Waiter::Request(request))
        {
            context.refuse_request(request, MAX_STANDING_DELAY);
        }
    }

    fn start_stream(
        &self,
        connection: ConnectionId,
        streams: &Streams,
        window: ReplyWindow,
        id: u64,
        token: Token,
        since: Option<Cursor>,
    ) {
        let (context, open_streams) = (self.context.clone(), Rc::downgrade(streams));
        let task = self.context.worker.spawn_cancellable_task(async move {
            let RequestContext { worker, scheduler, service, .. } = &*context;
            let deadline = worker.get_time().monotonic + REQUEST_TIMEOUT;
            let flow = service.find_token_cell(&token).map_or(0, |cell| cell.0.into());
            let error = match scheduler.admit_task(WorkClass::Stream, flow, deadline).await {
                Ok(_permit) => service.stream_events(token, since, id, &window).await,
                Err(error) => error,
            };
            let error = convert_to_retry_signal(error, false);
            worker.send_to_client(connection, ServerFrame::StreamClosed { id, error });
            if let Some(streams) = open_streams.upgrade() {
                streams.borrow_mut().remove(&id);
            }
        });
        streams.borrow_mut().insert(id, task);
    }
}

impl RequestContext {
    fn find_cell(&self, request: &Request) -> Option<CellId> {
        self.service.find_home_cell(request).ok()?
    }

    /// `Overloaded` tells a client that this satellite works, so that it stays. A satellite that is
    /// cut off has full queues too, so it takes a read lease to say that, or a machine or network that
    /// is slow rather than silent. The delay makes the client batch its requests.
    fn refuse_request(
        &self,
        ClientRequest { connection, id, request, .. }: ClientRequest,
        retry_delay: Duration,
    ) {
        self.worker.counters.overload_refusals.increment();
        let is_serving = match self.find_cell(&request) {
            Some(cell) => self.groups.read_cell(cell).is_some(),
            None => !self.groups.replicas.borrow().served.is_empty(),
        };
        let run_queue_delay = self.worker.slowdown.get().estimate_queue_delay();
        let is_congested =
            self.groups.measure_network_delay().max(run_queue_delay) > MAX_STANDING_DELAY;
        let code =
            if is_serving || is_congested { ErrorCode::Overloaded } else { ErrorCode::Unavailable };
        let result = Err(Error::from(code).with_retry_after(retry_delay));
        self.worker.send_to_client(connection, ServerFrame::Response { id, result });
    }

    async fn answer_request(self: Rc<Self>, request: ClientRequest, permit: Permit) {
        let ClientRequest { window, id, request, terminal, deadline, .. } = request;
        let is_write = request.operation.is_write();
        let handler = async |request| {
            self.execute_request(request, terminal, deadline).await.map_err(|error| {
                if error.code == ErrorCode::OutcomeUnknown {
                    self.worker.counters.request_timeouts.increment();
                }
                if is_write { error } else { convert_to_retry_signal(error, false) }
            })
        };
        let release_permit = || drop(self.worker.take_task_permit());
        let answer =
            pin!(window.answer_request(&self.service, id, request, release_permit, handler));
        self.worker.run_with_permit(&mut Some(permit), answer).await;
    }

    async fn execute_request(
        &self,
        request: Request,
        terminal: u64,
        deadline: MonotonicTime,
    ) -> Result<Response, Error> {
        let timeout = deadline - self.worker.get_time().monotonic;
        let Some(cell) = self.service.find_home_cell(&request)? else {
            let handler = Box::pin(self.service.handle_request(&request, terminal));
            let result = self.worker.run_with_deadline(deadline, handler).await;
            return (result.ok_or(ErrorCode::OutcomeUnknown)?)
                .map_err(|error| convert_to_retry_signal(error, request.operation.is_write()));
        };
        let call = HolderCall::Client { request, terminal };
        let options = CallOptions { timeout, ..CallOptions::default() };
        match self.sender.call_holder(Target::Cell(cell), &call, options).await? {
            Reply::Client(response) => Ok(response),
            _ => Err(ErrorCode::Internal.into()),
        }
    }
}
