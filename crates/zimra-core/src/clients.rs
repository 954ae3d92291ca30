//! Client connections: admits each request, routes it to its home cell and answers it in time.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;
use std::vec;

use rustc_hash::FxHashMap;
use zimra_protocol::api::{
    ClientFrame, ConversationRequest, Operation, Request, Response, ServerFrame,
};
use zimra_protocol::{Cursor, Error, ErrorCode, Token};
use zimra_service::{CallOptions, ReplyWindow};
use zimra_social::PREFETCH_BATCH_LENGTH;

use crate::admission::TaskKind;
use crate::congestion::{MAX_BACKLOG, MAX_TRANSIENT_BACKLOG};
use crate::io::{ConnectionId, Outputs};
use crate::wire::{HolderCall, Reply, Target};
use crate::worker::{TaskHandle, Worker};

/// Leaves time for the ground link within the 2 s in which a write must be answered.
const REQUEST_TIMEOUT: Duration = Duration::from_millis(1800);
/// A write with less time left is refused, because starting it would leave its outcome unknown.
const MIN_REMAINING_TIME: Duration = Duration::from_millis(250);
/// Password operations queue for a hashing thread, and a sign-up may create a cell.
const PASSWORD_REQUEST_TIMEOUT: Duration = Duration::from_secs(8);

/// The open event streams of one connection, by the id that the client chose.
type Streams = Rc<RefCell<BTreeMap<u64, TaskHandle>>>;

struct Connection {
    terminal: u64,
    streams: Streams,
    window: ReplyWindow,
}

pub(crate) struct Clients {
    worker: Rc<Worker>,
    connections: FxHashMap<ConnectionId, Connection>,
}

impl Clients {
    pub(crate) fn new(worker: Rc<Worker>) -> Self {
        Self { worker, connections: FxHashMap::default() }
    }

    pub(crate) fn open_connection(&mut self, connection: ConnectionId, terminal: u64) {
        let worker = self.worker.clone();
        let window = ReplyWindow::new(move |frame| worker.send_to_client(connection, frame));
        self.connections
            .insert(connection, Connection { terminal, streams: Streams::default(), window });
    }

    /// Cancels the connection's event streams. Its requests run to completion.
    pub(crate) fn close_connection(&mut self, connection: ConnectionId) {
        self.connections.remove(&connection);
    }

    pub(crate) fn handle_frames(
        &self,
        mut frames: vec::Drain<'_, (ConnectionId, ClientFrame, Duration)>,
        outputs: &mut impl Outputs,
    ) {
        while let length @ 1.. = frames.len().min(PREFETCH_BATCH_LENGTH) {
            let requests =
                frames.as_slice()[..length].iter().filter_map(|(_, frame, backlog)| match frame {
                    ClientFrame::Request { request, .. } if *backlog <= MAX_BACKLOG => {
                        Some(request)
                    }
                    _ => None,
                });
            self.worker.get_service().prefetch_requests(requests);
            for (connection, frame, backlog) in frames.by_ref().take(length) {
                self.handle_frame(connection, frame, backlog, outputs);
            }
        }
    }

    fn handle_frame(
        &self,
        connection: ConnectionId,
        frame: ClientFrame,
        backlog: Duration,
        outputs: &mut impl Outputs,
    ) {
        let Some(Connection { terminal, streams, window }) = self.connections.get(&connection)
        else {
            return;
        };
        let immediate_answer = match frame {
            ClientFrame::Request { id, request, elapsed_ms } => self
                .start_request(window, id, request, *terminal, backlog, elapsed_ms)
                .transpose()
                .map(|result| ServerFrame::Response { id, result }),
            ClientFrame::Subscribe { id, token, since } => self
                .start_stream(connection, streams, window, id, token, since)
                .err()
                .map(|error| ServerFrame::StreamClosed { id, error }),
            ClientFrame::Unsubscribe { id } => {
                streams.borrow_mut().remove(&id);
                None
            }
            ClientFrame::Acknowledge => {
                window.handle_acknowledgement();
                None
            }
            ClientFrame::Ping => Some(ServerFrame::Pong),
            ClientFrame::WatchLease { cell } => {
                self.worker.watch_lease(cell, connection).then_some(ServerFrame::LeaseHeld)
            }
        };
        if let Some(frame) = immediate_answer {
            outputs.send_to_client(connection, frame);
        }
    }

    /// Returns the response if it needs no waiting. Otherwise starts a task that sends it.
    fn start_request(
        &self,
        window: &ReplyWindow,
        id: u64,
        request: Request,
        terminal: u64,
        backlog: Duration,
        elapsed_ms: u16,
    ) -> Result<Option<Response>, Error> {
        let worker = self.worker.clone();
        worker.counters.client_requests.increment();
        if backlog > MAX_TRANSIENT_BACKLOG || !starts_session(&request) {
            worker.check_backlog(backlog)?;
        }
        if let Some(answer) = window.try_answer_request(&worker.get_service(), id, &request) {
            return Ok(answer);
        }
        worker.check_queue_delay(request.operation.is_write())?;
        // The request and its answer wait in the same queues as heartbeats, and often for longer.
        let elapsed =
            backlog + Duration::from_millis(elapsed_ms.into()) + 3 * worker.get_queue_delay();
        let permit = worker.admit_task(if request.operation.hashes_password() {
            TaskKind::PasswordRequest
        } else {
            TaskKind::ClientRequest
        })?;
        let window = window.clone();
        self.worker.spawn_task(Box::pin(async move {
            let is_write = request.operation.is_write();
            let handler = async |request| {
                worker.execute_request(request, terminal, elapsed).await.map_err(|error| {
                    if error.code == ErrorCode::OutcomeUnknown {
                        worker.counters.request_timeouts.increment();
                    }
                    if is_write { error } else { convert_to_retry_signal(error, false) }
                })
            };
            window.answer_request(&worker.get_service(), id, request, handler).await;
            drop(permit);
        }));
        Ok(None)
    }

    /// A backlog refuses no stream: each handoff opens all of them again, and delivery must go on.
    fn start_stream(
        &self,
        connection: ConnectionId,
        streams: &Streams,
        window: &ReplyWindow,
        id: u64,
        token: Token,
        since: Option<Cursor>,
    ) -> Result<(), Error> {
        let worker = self.worker.clone();
        let permit = worker.admit_task(TaskKind::EventStream)?;
        let (open_streams, window) = (Rc::downgrade(streams), window.clone());
        let task = self.worker.spawn_cancellable_task(async move {
            let error = worker.get_service().stream_events(token, since, id, &window).await;
            let error = convert_to_retry_signal(error, false);
            worker.send_to_client(connection, ServerFrame::StreamClosed { id, error });
            if let Some(streams) = open_streams.upgrade() {
                streams.borrow_mut().remove(&id);
            }
            drop(permit);
        });
        streams.borrow_mut().insert(id, task);
        Ok(())
    }
}

impl Worker {
    async fn execute_request(
        self: &Rc<Self>,
        request: Request,
        terminal: u64,
        elapsed: Duration,
    ) -> Result<Response, Error> {
        let timeout = if request.operation.hashes_password() {
            PASSWORD_REQUEST_TIMEOUT
        } else {
            REQUEST_TIMEOUT.saturating_sub(elapsed)
        };
        let service = self.get_service();
        let Some(cell) = service.find_home_cell(&request)? else {
            let deadline = self.get_time().monotonic + timeout;
            let handler = Box::pin(service.handle_request(&request, terminal));
            let result = self.timers.run_until(deadline, handler).await;
            return (result.ok_or(ErrorCode::OutcomeUnknown)?)
                .map_err(|error| convert_to_retry_signal(error, request.operation.is_write()));
        };
        let forwarding_permit = self.admit_forwarding(cell, request.operation.is_write())?;
        // In a failover, an earlier attempt has used the time, so the outcome is unknown already.
        if timeout < MIN_REMAINING_TIME
            && forwarding_permit.is_none()
            && !self.congestion.borrow().is_failover_period(self.get_time().monotonic)
        {
            return Err(self.refuse_work());
        }
        let call = HolderCall::Client { request, terminal };
        let options = CallOptions { timeout, ..CallOptions::default() };
        match self.call_holder(Target::Cell(cell), &call, options).await? {
            Reply::Client(response) => Ok(response),
            _ => Err(ErrorCode::Internal.into()),
        }
    }

    pub(crate) fn send_to_client(&self, connection: ConnectionId, frame: ServerFrame) {
        self.outgoing.borrow_mut().client_frames.push((connection, frame));
    }
}

/// An application repeats this request until it succeeds, because its event stream starts from the
/// result. Refusing it only postpones the work, and the delivery of messages.
fn starts_session(request: &Request) -> bool {
    matches!(
        request.operation,
        Operation::Conversation(ConversationRequest::ListConversations { .. })
    )
}

/// Makes the code of an admitted request's transient failure true of the whole request. A write may
/// have committed in one cell before a later step was refused, and a read has no outcome.
pub(crate) fn convert_to_retry_signal(error: Error, is_write: bool) -> Error {
    use ErrorCode::{NotHolder, OutcomeUnknown, Overloaded, Unavailable};
    match error.code {
        Overloaded | Unavailable | NotHolder if is_write => error.with_code(OutcomeUnknown),
        OutcomeUnknown | NotHolder if !is_write => error.with_code(Unavailable),
        _ => error,
    }
}
