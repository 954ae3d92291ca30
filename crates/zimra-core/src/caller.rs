//! The calling side of calls between workers.
//!
//! A call to a holder is repeated, through handoffs and failovers, until it is answered or times
//! out. That is safe because every handler is idempotent.
//!
//! The interval between attempts follows measured delays, so that a slow holder gets no further
//! work. It does not grow with the number of attempts: a failed holder yields no measurement, and
//! its successor must be found quickly.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use zimra_protocol::{
    Error, ErrorCode, LeaseNumber, MonotonicTime, SatelliteId, WorkerAddress, codec,
};
use zimra_service::{CallOptions, CellCall, WorkerCall};

use crate::pending_calls::PendingCall;
use crate::replicas::Resolution;
use crate::wire::{HolderCall, PeerMessage, Reply, Route, Target};
use crate::worker::Worker;

/// How long an attempt may take beyond its round trip and `handler_time`, without queueing.
const ATTEMPT_MARGIN: Duration = Duration::from_millis(150);
/// The margin as a multiple of the measured delay.
const DELAY_MARGIN_FACTOR: u32 = 4;
/// Leaves time for a second attempt within a request's timeout.
const MAX_ATTEMPT_MARGIN: Duration = Duration::from_millis(750);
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
        let timeout = options.timeout + self.get_grace_period();
        let answer = pending.receive_answer(to.satellite, timeout, Duration::ZERO).await;
        answer.ok_or(ErrorCode::OutcomeUnknown)?.result
    }

    /// Executes `call` on the holder of `target`, at least once.
    pub(crate) async fn call_holder(
        self: &Rc<Self>,
        target: Target,
        call: &HolderCall,
        options: CallOptions,
    ) -> Result<Reply, Error> {
        let is_client_request = matches!(call, HolderCall::Client { .. });
        let extension = if is_client_request { Duration::ZERO } else { self.get_grace_period() };
        let deadline = self.get_time().monotonic + options.timeout + extension;
        let attempts = pin!(self.repeat_attempts(target, call, options, deadline));
        self.timers.run_until(deadline, attempts).await.ok_or(ErrorCode::OutcomeUnknown)?
    }

    async fn repeat_attempts(
        self: &Rc<Self>,
        target: Target,
        call: &HolderCall,
        options: CallOptions,
        deadline: MonotonicTime,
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
                    let deadline =
                        self.get_time().monotonic + ATTEMPT_MARGIN + self.get_grace_period();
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
                    let remote_call = remote_call.get_or_insert_with(|| {
                        RemoteCall::new(self, target, call, options, deadline)
                    });
                    let backoff = (REFUSAL_BACKOFF_STEP * failure_count).min(ATTEMPT_MARGIN)
                        + self.get_grace_period();
                    failure_count += 1;
                    remote_call.send_attempt(satellite, lease_number, backoff, may_have_run).await
                }
            };
            let result = match (result, &remote_call) {
                (Some(Err(error)), Some(remote_call))
                    if !error.code.is_retryable() && !call.is_refusal_final(error.code) =>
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
    may_have_backup: bool,
    is_background: bool,
    /// The deadline of a client's request.
    request_deadline: Option<MonotonicTime>,
    handler_time: Duration,
    /// The destination and time of the first attempt.
    first_attempt: Option<(SatelliteId, MonotonicTime)>,
}

impl<'a> RemoteCall<'a> {
    fn new(
        worker: &'a Worker,
        target: Target,
        call: &HolderCall,
        options: CallOptions,
        deadline: MonotonicTime,
    ) -> Self {
        Self {
            pending: PendingCall::new(worker, options.priority),
            target,
            body: codec::encode(call),
            creates_cell: matches!(call, HolderCall::CreateCell),
            is_background: matches!(call, HolderCall::Cell(CellCall::Outbox(_))),
            may_have_backup: !call.may_write_after_refusal(),
            request_deadline: matches!(call, HolderCall::Client { .. }).then_some(deadline),
            handler_time: options.handler_time.max(call.estimate_handler_time()),
            first_attempt: None,
        }
    }

    /// Returns the holder's result, or `None` after a timeout, or `backoff` after a refusal.
    async fn send_attempt(
        &mut self,
        satellite: SatelliteId,
        lease_number: LeaseNumber,
        backoff: Duration,
        may_have_run: bool,
    ) -> Option<Result<Reply, Error>> {
        let PendingCall { worker, caller } = self.pending;
        if self.first_attempt.is_some() && !self.take_resend_token() {
            return self.pending.wait_for_answer(MAX_ATTEMPT_MARGIN).await.map(|it| it.result);
        }
        let now = worker.get_time().monotonic;
        let (first_satellite, first_sent_at) = *self.first_attempt.get_or_insert((satellite, now));
        let timeout = self.compute_timeout(satellite);
        let route = Route {
            target: self.target,
            lease_number,
            hop_limit: HOP_LIMIT,
            wait_limit_ms: timeout.as_millis() as u32,
            creates_cell: self.creates_cell,
            request_timeout_ms: self.request_deadline.map(|it| (it - now).as_millis() as u32),
            was_interrupted: may_have_run,
            attempt_count: 1,
        };
        let worker_index = self.target.to_group(0).select_worker(worker.cluster.worker_count);
        let to = WorkerAddress { satellite, worker: worker_index };
        worker.send_message(
            to,
            caller.priority,
            &PeerMessage::HolderCall(caller, route, &self.body),
        );
        if self.may_have_backup {
            worker.send_backup_call(to, caller, route, &self.body);
        }
        let Some(answer) = self.pending.receive_answer(satellite, timeout, backoff).await else {
            worker.counters.resent_calls.increment();
            return None;
        };
        if let Some(lease_number) = answer.lease_number {
            worker.resend_budget.borrow_mut().record_answer();
            worker.router.borrow_mut().record_answer(self.target, lease_number, answer.from);
        }
        if answer.from == first_satellite && answer.result.is_ok() && self.handler_time.is_zero() {
            let now = worker.get_time().monotonic;
            let delay = now - (first_sent_at + worker.estimate_round_trip(answer.from));
            worker.router.borrow_mut().record_answer_delay(now, answer.from, delay);
        }
        Some(answer.result)
    }

    fn take_resend_token(&self) -> bool {
        let worker = self.pending.worker;
        worker
            .resend_budget
            .borrow_mut()
            .take_token(worker.get_time().monotonic, self.is_background)
    }

    fn compute_timeout(&self, satellite: SatelliteId) -> Duration {
        let worker = self.pending.worker;
        let now = worker.get_time().monotonic;
        let answer_delay = worker.router.borrow().get_answer_delay(now, satellite);
        let margin = DELAY_MARGIN_FACTOR * answer_delay.max(worker.get_queue_delay());
        worker.estimate_round_trip(satellite)
            + self.handler_time
            + margin.clamp(ATTEMPT_MARGIN, MAX_ATTEMPT_MARGIN)
            + worker.get_grace_period()
    }
}
