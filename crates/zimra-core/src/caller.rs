//! The calling side of calls between workers.
//!
//! A call to a holder is repeated, through handoffs and failovers, until it is answered or times
//! out. That is safe because every handler is idempotent.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use zimra_protocol::{
    Error, ErrorCode, LeaseNumber, MonotonicTime, SatelliteId, WorkerAddress, codec,
};
use zimra_service::{CallOptions, WorkerCall};

use crate::pending_calls::PendingCall;
use crate::replicas::Resolution;
use crate::wire::{HolderCall, PeerMessage, Reply, Route, Target};
use crate::worker::Worker;

/// How long an attempt may take beyond its round trip and `handler_time`.
const ATTEMPT_MARGIN: Duration = Duration::from_millis(150);
/// The delay after a refusal grows by this with every failed attempt, up to `ATTEMPT_MARGIN`.
const REFUSAL_BACKOFF_STEP: Duration = Duration::from_millis(10);
const HOP_LIMIT: u8 = 3;

impl Worker {
    /// Sends `call` to the worker `to`, once.
    pub(crate) async fn call_worker(
        &self,
        to: WorkerAddress,
        call: WorkerCall,
        options: CallOptions,
    ) -> Result<Reply, Error> {
        let pending = PendingCall::new(self, options.priority);
        self.send_message(to, options.priority, &PeerMessage::WorkerCall(pending.caller, call));
        let answer = pending.receive_answer(to.satellite, options.timeout, Duration::ZERO).await;
        answer.ok_or(ErrorCode::OutcomeUnknown)?.result
    }

    /// Executes `call` on the holder of `target`, at least once.
    pub(crate) async fn call_holder(
        self: &Rc<Self>,
        target: Target,
        call: &HolderCall,
        options: CallOptions,
    ) -> Result<Reply, Error> {
        let deadline = self.get_time().monotonic + options.timeout;
        let attempts = pin!(self.repeat_attempts(target, call, options));
        self.timers.run_until(deadline, attempts).await.ok_or(ErrorCode::OutcomeUnknown)?
    }

    async fn repeat_attempts(
        self: &Rc<Self>,
        target: Target,
        call: &HolderCall,
        options: CallOptions,
    ) -> Result<Reply, Error> {
        // A call that runs locally needs neither an id nor an encoding.
        let mut remote_call = None;
        let mut failure_count = 0;
        let mut guess_count = 0;
        let mut may_have_run = false;
        loop {
            let known_lease_number = self.router.borrow().get_lease_number(target);
            // The local replica may be cut off or retired, so the schedule gets every other attempt.
            let trusts_replica = failure_count % 2 == 0;
            let destination = match self.resolve_target(target, known_lease_number) {
                Resolution::Local(_) => None,
                Resolution::Remote(holder, lease_number) if trusts_replica => {
                    Some((holder, lease_number))
                }
                Resolution::Pending if trusts_replica => {
                    let deadline = self.get_time().monotonic + ATTEMPT_MARGIN;
                    let resolution =
                        self.wait_for_resolution(target, known_lease_number, deadline).await;
                    failure_count += u32::from(matches!(resolution, Resolution::Pending));
                    continue;
                }
                _ => {
                    let guess =
                        self.router.borrow_mut().guess_holder(self.get_time(), target, guess_count);
                    guess_count += 1;
                    Some((guess, known_lease_number))
                }
            };
            let result = match destination {
                None => self.execute_call(target, call).await,
                Some((satellite, lease_number)) => {
                    let remote_call = remote_call
                        .get_or_insert_with(|| RemoteCall::new(self, target, call, options));
                    let backoff = (REFUSAL_BACKOFF_STEP * failure_count).min(ATTEMPT_MARGIN);
                    failure_count += 1;
                    remote_call.send_attempt(satellite, lease_number, backoff).await
                }
            };
            let result = match (result, &remote_call) {
                (Some(Err(error)), Some(remote_call))
                    if is_revocable_refusal(&error) && call.may_write_after_refusal() =>
                {
                    remote_call.pending.confirm_refusal(error).await
                }
                (Some(result), _) => result,
                (None, _) => {
                    may_have_run = true;
                    continue;
                }
            };
            return if may_have_run { result.map_err(convert_after_interruption) } else { result };
        }
    }

    /// Resolves `target`, and waits until `deadline` for a result other than `Pending`.
    pub(crate) async fn wait_for_resolution(
        &self,
        target: Target,
        minimum_lease_number: LeaseNumber,
        deadline: MonotonicTime,
    ) -> Resolution {
        loop {
            let resolution = self.resolve_target(target, minimum_lease_number);
            if !matches!(resolution, Resolution::Pending) || self.get_time().monotonic >= deadline {
                return resolution;
            }
            self.timers.run_until(deadline, self.replica_changed.listen()).await;
        }
    }
}

/// A permission may be granted before another attempt arrives, but a key stays used.
fn is_revocable_refusal(error: &Error) -> bool {
    !error.code.is_retryable() && error.code != ErrorCode::IdempotencyConflict
}

/// Other retry signals say that nothing was written, which an interrupted execution may have done.
pub(crate) fn convert_after_interruption(error: Error) -> Error {
    if error.code.is_retryable() { error.with_code(ErrorCode::OutcomeUnknown) } else { error }
}

/// A [`HolderCall`] prepared for sending to other workers.
struct RemoteCall<'a> {
    pending: PendingCall<'a>,
    target: Target,
    body: Bytes,
    creates_cell: bool,
    is_client_request: bool,
    handler_time: Duration,
}

impl<'a> RemoteCall<'a> {
    fn new(worker: &'a Worker, target: Target, call: &HolderCall, options: CallOptions) -> Self {
        Self {
            pending: PendingCall::new(worker, options.priority),
            target,
            body: codec::encode(call),
            creates_cell: matches!(call, HolderCall::CreateCell),
            is_client_request: matches!(call, HolderCall::Client { .. }),
            handler_time: options.handler_time,
        }
    }

    /// Returns the holder's result, or `None` after a timeout, or `backoff` after a refusal.
    async fn send_attempt(
        &self,
        satellite: SatelliteId,
        lease_number: LeaseNumber,
        backoff: Duration,
    ) -> Option<Result<Reply, Error>> {
        let PendingCall { worker, caller } = self.pending;
        let round_trip = 2 * worker.schedule.estimate_delay(worker.address.satellite, satellite);
        let timeout = round_trip + self.handler_time + ATTEMPT_MARGIN;
        let route = Route {
            target: self.target,
            lease_number,
            hop_limit: HOP_LIMIT,
            wait_limit_ms: timeout.as_millis() as u32,
            creates_cell: self.creates_cell,
            is_client_request: self.is_client_request,
            was_interrupted: false,
            attempt_count: 1,
        };
        let worker_index = self.target.to_group(0).select_worker(worker.cluster.worker_count);
        let to = WorkerAddress { satellite, worker: worker_index };
        worker.send_message(
            to,
            caller.priority,
            &PeerMessage::HolderCall(caller, route, &self.body),
        );
        let Some(answer) = self.pending.receive_answer(satellite, timeout, backoff).await else {
            worker.counters.resent_calls.increment();
            return None;
        };
        if let Some(lease_number) = answer.lease_number {
            worker.router.borrow_mut().record_answer(self.target, lease_number, answer.from);
        }
        Some(answer.result)
    }
}
