//! [`Clients`]: admits each request of the client connections, and answers it in time.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::Duration;

use futures::future::{Either, select};
use rustc_hash::FxHashMap;
use zimra_protocol::admin::WriteStage;
use zimra_protocol::api::{ClientFrame, Flow, Request, RequestTiming, Response, ServerFrame};
use zimra_protocol::{CellId, Error, ErrorCode, MonotonicTime, WorkClass};
use zimra_replication::ReadTicket;
use zimra_service::{
    CallOptions, Permit, REQUEST_TIMEOUT, ReplyWindow, Service, StreamCredit, StreamProgress,
    StreamRequest,
};
use zimra_social::PREFETCH_BATCH_LENGTH;

use crate::groups::Groups;
use crate::ingress::admission::{BURST_DURATION, MAX_STANDING_DELAY, Ticket};
use crate::ingress::frequent_readers::FrequentReaders;
use crate::ingress::scheduler::{ClientRequest, Scheduler, Waiter};
use crate::ingress::unconfirmed_reads::UnconfirmedReads;
use crate::io::{ConnectionId, Outputs};
use crate::placement::leases::Leases;
use crate::rpc::caller::CallSender;
use crate::rpc::handlers::convert_to_retry_signal;
use crate::rpc::wire::{HolderCall, Reply, Resolution, Target};
use crate::worker::{TaskHandle, Worker};

/// Password operations queue for a hashing thread, and a sign-up may create a cell.
pub(crate) const PASSWORD_REQUEST_TIMEOUT: Duration = Duration::from_secs(8);

/// The open event streams of one connection, by the id that the client chose.
type Streams = Rc<RefCell<BTreeMap<u64, (TaskHandle, StreamCredit, StreamProgress)>>>;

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
    admitted: VecDeque<(ClientRequest, Permit)>,
    /// The admitted feed loads, which need no task if they wait for their confirmation here.
    unconfirmed_reads: UnconfirmedReads<(ClientRequest, Permit)>,
    /// Those that have been confirmed, until a turn has time to answer them.
    confirmed_reads: VecDeque<(ClientRequest, Permit)>,
    frequent_readers: FrequentReaders,
}

impl Clients {
    pub(crate) fn new(context: RequestContext, leases: Rc<Leases>) -> Self {
        let (connections, admitted, unconfirmed_reads, confirmed_reads) = Default::default();
        let (context, frequent_readers) = (context.into(), FrequentReaders::default());
        Self {
            context,
            leases,
            connections,
            admitted,
            unconfirmed_reads,
            confirmed_reads,
            frequent_readers,
        }
    }

    pub(crate) fn open_connection(
        &mut self,
        connection: ConnectionId,
        terminal: u64,
        unacknowledged_bytes: Arc<AtomicUsize>,
    ) {
        let worker = self.context.worker.clone();
        let window = ReplyWindow::new(unacknowledged_bytes, move |frame| {
            worker.send_to_client(connection, frame)
        });
        self.connections
            .insert(connection, Connection { terminal, streams: Streams::default(), window });
        if self.context.groups.impairment_expiry.get().is_some() {
            self.context.worker.send_to_client(connection, ServerFrame::SlowLink);
        }
    }

    /// Asks every client to use another satellite, because this one would forward as slowly.
    pub(crate) fn announce_impairment(&self) {
        for &connection in self.connections.keys() {
            self.context.worker.send_to_client(connection, ServerFrame::SlowLink);
        }
    }

    /// Cancels the connection's event streams, whose readers may lack any of their events. Its requests run to completion.
    pub(crate) fn close_connection(&mut self, connection: ConnectionId) {
        let Some(Connection { streams, .. }) = self.connections.remove(&connection) else { return };
        for (_, _, progress) in streams.take().into_values() {
            progress.finish_stream(&self.context.service, None);
        }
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
                let transit_time = self.context.estimate_transit_time(class);
                let elapsed = Duration::from_millis(elapsed_ms.into()) + transit_time;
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
                    arrived_at,
                    deadline,
                    transit_time,
                };
                self.admit_request(Ticket { class, arrived_at, deadline }, request);
            }
            ClientFrame::Subscribe {
                id,
                token,
                since,
                is_resumed,
                credit_bytes,
                backlog_limit,
            } => {
                let (credit, progress) =
                    (StreamCredit::new(credit_bytes), StreamProgress::default());
                let request =
                    StreamRequest { id, token, since, is_resumed, credit, progress, backlog_limit };
                self.start_stream(connection, streams, window.clone(), request)
            }
            ClientFrame::Unsubscribe { id } => _ = streams.borrow_mut().remove(&id),
            ClientFrame::AddCredit { id, credit_bytes } => {
                if let Some((_, credit, _)) = streams.borrow().get(&id) {
                    credit.add_bytes(credit_bytes);
                }
            }
            ClientFrame::ReportCursor { id, cursor } => {
                let stream = streams.borrow_mut().remove(&id);
                if let Some((_, _, progress)) = stream {
                    progress.finish_stream(&self.context.service, Some(cursor));
                }
            }
            ClientFrame::Acknowledge => window.handle_acknowledgement(),
            ClientFrame::Link(_) => {}
            ClientFrame::GetFlow { session_id } => {
                let cipher = self.context.service.get_cipher();
                if let Some(session) = cipher.decrypt_session(session_id) {
                    let flow = Flow::from_id(cipher.encrypt_account(session.account).0);
                    worker.send_to_client(connection, ServerFrame::Flow { session_id, flow });
                }
            }
            ClientFrame::Ping => worker.send_to_client(connection, ServerFrame::Pong),
            ClientFrame::Probe { token } => {
                let cell = self.context.service.find_token_cell(&token);
                // A client that returned for a lease that is leaving would not be sent away again.
                if self.context.groups.impairment_expiry.get().is_none()
                    && cell.is_some_and(|cell| self.context.groups.is_serving(cell))
                {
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
    pub(crate) fn dispatch_work(&mut self) {
        let context = &self.context;
        context.scheduler.refuse_overdue(|request, delay| context.refuse_request(request, delay));
        context.scheduler.start_queued(&mut self.admitted);
        while !self.admitted.is_empty() {
            for (request, permit) in context.take_prefetched(&mut self.admitted, false) {
                match context.create_feed_ticket(&request.request) {
                    Some(ticket) => {
                        let mut engine = context.groups.engine.borrow_mut();
                        self.unconfirmed_reads.insert(&mut engine, ticket, (request, permit));
                    }
                    None => context.start_request(request, permit),
                }
            }
        }
    }

    /// Queues or starts the feed loads whose tickets have a result. Returns whether there was any.
    pub(crate) fn start_decided_reads(&mut self) -> bool {
        let (context, mut unconfirmed) = (&self.context, Vec::new());
        let is_any_decided = self.unconfirmed_reads.remove_decided(
            &context.groups.engine.borrow(),
            |(request, _)| request.deadline <= context.worker.get_time().monotonic,
            |(request, permit), is_confirmed| match is_confirmed {
                true => self.confirmed_reads.push_back((request, permit)),
                false => unconfirmed.push((request, permit)),
            },
        );
        unconfirmed
            .into_iter()
            .for_each(|(request, permit)| context.start_request(request, permit));
        is_any_decided
    }

    /// Returns whether it has answered all confirmed feed loads before the turn had to yield.
    pub(crate) fn answer_confirmed_reads(
        &mut self,
        outputs: &mut impl Outputs,
        work_duration: Duration,
    ) -> bool {
        let context = &self.context;
        while !self.confirmed_reads.is_empty() && !outputs.should_yield(work_duration) {
            for (request, permit) in context.take_prefetched(&mut self.confirmed_reads, true) {
                let ClientRequest { connection, id, ref window, arrived_at, .. } = request;
                if let Some(frame) =
                    context.build_timing(id, arrived_at, context.worker.get_time().monotonic)
                {
                    outputs.send_to_client(connection, frame);
                }
                match window.try_answer_request(&context.service, id, &request.request) {
                    Some(Some(page)) => outputs.send_page(connection, id, page),
                    Some(None) => {}
                    None => context.start_request(request, permit),
                }
            }
        }
        self.confirmed_reads.is_empty()
    }

    pub(crate) fn release_memory(&mut self) {
        self.admitted.shrink_to_fit();
        self.confirmed_reads.shrink_to_fit();
    }

    fn admit_request(&mut self, ticket: Ticket, request: ClientRequest) {
        let context = &self.context;
        context.worker.counters.client_requests.increment();
        let token = request.request.token;
        let find_account =
            || Some(context.service.get_cipher().decrypt_session(token?.session_id)?.account);
        context.worker.request_counters.count_request(find_account);
        let mut admission = context.scheduler.admission.borrow_mut();
        if let Some(permit) = admission.try_start(ticket) {
            return self.admitted.push_back((request, permit));
        }
        let flow = match (ticket.class == WorkClass::Fill).then(find_account).flatten() {
            Some(account) => {
                self.frequent_readers.select_flow(context.worker.get_time().monotonic, account)
            }
            None => {
                context.find_cell(&request.request).map_or(request.terminal, |cell| cell.0.into())
            }
        };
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
        request: StreamRequest,
    ) {
        let (id, token, credit) = (request.id, request.token, request.credit.clone());
        let progress = request.progress.clone();
        let (context, open_streams) = (self.context.clone(), Rc::downgrade(streams));
        let task = self.context.worker.spawn_cancellable_task(async move {
            let RequestContext { worker, groups, scheduler, service, .. } = &*context;
            let deadline = worker.get_time().monotonic + REQUEST_TIMEOUT;
            let cell = service.find_token_cell(&token);
            let flow = cell.map_or(0, |cell| cell.0.into());
            let error = match scheduler.admit_task(WorkClass::Stream, flow, deadline).await {
                Ok(_permit) => {
                    // If the lease ends instead, the stream polls the next holder.
                    if let Some(cell) = cell {
                        groups.confirm_lease(Target::Cell(cell)).await;
                    }
                    service.stream_events(request, &window).await
                }
                Err(error) => error,
            };
            let error = convert_to_retry_signal(error, false);
            worker.send_to_client(connection, ServerFrame::StreamClosed { id, error });
            if let Some(streams) = open_streams.upgrade() {
                streams.borrow_mut().remove(&id);
            }
        });
        streams.borrow_mut().insert(id, (task, credit, progress));
    }
}

impl RequestContext {
    /// Removes the next batch of `requests`, and prefetches their state.
    fn take_prefetched<'a>(
        &self,
        requests: &'a mut VecDeque<(ClientRequest, Permit)>,
        is_confirmed: bool,
    ) -> impl Iterator<Item = (ClientRequest, Permit)> + use<'a> {
        let batch = ..requests.len().min(PREFETCH_BATCH_LENGTH);
        self.service
            .prefetch_requests(requests.range(batch).map(|(it, _)| &it.request), is_confirmed);
        requests.drain(batch)
    }

    /// Returns a ticket if `request` is a feed load whose cell this worker serves.
    fn create_feed_ticket(&self, request: &Request) -> Option<ReadTicket> {
        if request.operation.get_work_class() != WorkClass::CachedRead {
            return None;
        }
        let cell = self.find_cell(request).filter(|&cell| self.groups.read_cell(cell).is_some())?;
        self.groups.create_ticket(Target::Cell(cell))
    }

    fn start_request(self: &Rc<Self>, request: ClientRequest, permit: Permit) {
        // A queue is not in the order of deadlines, so it can yield an expired request.
        if request.deadline <= self.worker.get_time().monotonic {
            return self.refuse_request(request, MAX_STANDING_DELAY);
        }
        self.worker.spawn_task(Box::pin(self.clone().answer_request(request, permit)));
    }

    fn estimate_transit_time(&self, class: WorkClass) -> Duration {
        self.scheduler.admission.borrow().estimate_transit_time(class)
    }

    /// Waits until an answer must leave to reach its client by `due_at`. The queues that it passes
    /// may have grown since its request arrived.
    async fn wait_until_answer_is_due(&self, due_at: MonotonicTime) {
        let mut check_at = due_at - BURST_DURATION;
        loop {
            self.worker.timers.sleep_until(check_at).await;
            let (now, send_at) = (
                self.worker.get_time().monotonic,
                due_at - self.estimate_transit_time(WorkClass::Write),
            );
            if now >= send_at {
                return;
            }
            check_at = send_at.min(now + MAX_STANDING_DELAY / 2);
        }
    }

    fn find_cell(&self, request: &Request) -> Option<CellId> {
        self.service.find_home_cell(request).ok()?
    }

    /// `Overloaded` tells a client that this satellite works, so that it stays. A satellite that is
    /// cut off has full queues too, so it takes a read lease to say that, or a machine or network that
    /// is slow while the home cell still answers. The delay makes the client batch its requests.
    fn refuse_request(
        &self,
        ClientRequest { connection, id, request, .. }: ClientRequest,
        retry_delay: Duration,
    ) {
        self.worker.counters.overload_refusals.increment();
        let run_queue_delay = self.worker.slowdown.get().estimate_queue_delay();
        let is_congested =
            self.groups.measure_network_delay().max(run_queue_delay) > MAX_STANDING_DELAY;
        let is_serving = match self.find_cell(&request) {
            Some(cell) => {
                self.groups.is_serving(cell)
                    || is_congested && !self.sender.is_unreachable(Target::Cell(cell))
            }
            None => self.groups.is_any_serving(),
        };
        let code = if is_serving { ErrorCode::Overloaded } else { ErrorCode::Unavailable };
        let result = Err(Error::from(code).with_retry_after(retry_delay).into_shed());
        self.worker.send_to_client(connection, ServerFrame::Response { id, result });
    }

    /// Returns the frame that reports the time of request `id`, which ends now, if that was long.
    fn build_timing(
        &self,
        id: u64,
        arrived_at: MonotonicTime,
        started_at: MonotonicTime,
    ) -> Option<ServerFrame> {
        let now = self.worker.get_time().monotonic;
        (now - arrived_at >= RequestTiming::THRESHOLD).then(|| {
            let [queue_ms, execution_ms] =
                [started_at - arrived_at, now - started_at].map(|it| it.as_millis() as u32);
            ServerFrame::Timing { id, timing: RequestTiming { queue_ms, execution_ms } }
        })
    }

    async fn answer_request(self: Rc<Self>, request: ClientRequest, permit: Permit) {
        let ClientRequest {
            connection,
            window,
            id,
            request,
            terminal,
            arrived_at,
            deadline,
            transit_time,
        } = request;
        let is_write = request.operation.is_write();
        let handler = async |request| {
            let execution = pin!(self.execute_request(request, terminal, deadline));
            let admitted_at = self.worker.get_time().monotonic;
            let result = if is_write {
                let timeout = pin!(self.wait_until_answer_is_due(deadline + transit_time));
                let stages = &self.worker.counters.write_stages;
                stages.add_sample(WriteStage::Admission, admitted_at - arrived_at);
                let result = match select(execution, timeout).await {
                    Either::Left((result, _)) => result,
                    Either::Right(_) => Err(ErrorCode::OutcomeUnknown.into()),
                };
                stages.add_sample(
                    WriteStage::Execution,
                    self.worker.get_time().monotonic - admitted_at,
                );
                result
            } else {
                execution.await
            };
            if let Some(frame) = self.build_timing(id, arrived_at, admitted_at) {
                self.worker.send_to_client(connection, frame);
            }
            result.map_err(|error| {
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
        match self.sender.call_holder(Target::Cell(cell), &call, options).await {
            Ok(Reply::Client(response)) => Ok(response),
            Ok(_) => Err(ErrorCode::Internal.into()),
            // The far home of a roaming account must not slow the other accounts of its terminal.
            Err(error) if error.is_shed => {
                let resolution = self.groups.resolve_target(Target::Cell(cell), 0);
                Err(Error { is_shed: !matches!(resolution, Resolution::Absent), ..error })
            }
            Err(error) => Err(error),
        }
    }
}
