//! [`RemoteCall`]: sends the attempts of one call to a holder, and decides how long each may take.
//!
//! The interval between attempts follows measured delays, so that a slow holder gets no further
//! work. It does not grow with the number of attempts: a failed holder yields no measurement, and
//! one of its followers must be reached before the election ends.

use std::time::Duration;

use bytes::Bytes;
use zimra_protocol::{Error, MonotonicTime, SatelliteId, WorkerAddress, codec};
use zimra_service::{CallOptions, CellCall};

use crate::pending_calls::PendingCall;
use crate::wire::{Holder, HolderCall, PeerMessage, Reply, Route, Target};
use crate::worker::Worker;

/// How long an attempt may take beyond its round trip and `handler_time`, without queueing.
pub(crate) const ATTEMPT_MARGIN: Duration = Duration::from_millis(150);
/// The margin as a multiple of the measured delay.
const DELAY_MARGIN_FACTOR: u32 = 4;
/// Leaves time for a second attempt within a request's timeout.
const MAX_ATTEMPT_MARGIN: Duration = Duration::from_millis(750);
/// The 200 ms in which routers detour around a failure, and the commit that precedes a lost reply.
const ROUTE_REPAIR_DELAY: Duration = Duration::from_millis(230);
const HOP_LIMIT: u8 = 3;

/// Where an attempt goes.
#[derive(Clone, Copy)]
pub(crate) struct Attempt {
    pub(crate) holder: Holder,
    /// Whether `holder` is the router's guess, rather than what a replica has reported.
    pub(crate) is_guess: bool,
    /// Whether the local replica follows a holder that sends no frames. A resent call would then be
    /// lost too, and that replica will report the next holder.
    pub(crate) is_holder_silent: bool,
    /// The delay after `NotHolder`.
    pub(crate) backoff: Duration,
    /// Whether an execution of the call may have begun.
    pub(crate) may_have_run: bool,
}

/// A [`HolderCall`] prepared for sending to other workers.
pub(crate) struct RemoteCall<'a> {
    pub(crate) pending: PendingCall<'a>,
    target: Target,
    body: Bytes,
    creates_cell: bool,
    may_have_backup: bool,
    is_background: bool,
    /// The deadline of a client's request.
    request_deadline: Option<MonotonicTime>,
    handler_time: Duration,
    /// The destination and time of the first attempt.
    first_attempt: Option<(Holder, MonotonicTime)>,
    /// Whether the first attempt has timed out, and no other has followed yet.
    is_first_attempt_lost: bool,
}

impl<'a> RemoteCall<'a> {
    pub(crate) fn new(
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
            request_deadline: call.is_client_request().then_some(deadline),
            handler_time: options.handler_time.max(call.estimate_handler_time()),
            first_attempt: None,
            is_first_attempt_lost: false,
        }
    }

    /// Returns the result of this or an earlier attempt. Returns `None` after a timeout, the backoff
    /// after `NotHolder`, or an election. An attempt that may not be sent only waits.
    pub(crate) async fn run_attempt(&mut self, attempt: Attempt) -> Option<Result<Reply, Error>> {
        let (worker, satellite) = (self.pending.worker, attempt.holder.satellite);
        let (now, is_first) = (worker.get_time().monotonic, self.first_attempt.is_none());
        let (first_holder, first_sent_at) =
            *self.first_attempt.get_or_insert((attempt.holder, now));
        let is_sent = is_first || self.may_resend(attempt);
        let timeout = self.compute_timeout(satellite);
        if is_sent {
            self.send_call(attempt.holder, timeout, attempt.may_have_run);
        }
        let repaired_at = first_sent_at + ROUTE_REPAIR_DELAY;
        if std::mem::take(&mut self.is_first_attempt_lost) && now < repaired_at {
            self.repeat_first_attempt(first_holder, repaired_at).await;
        }
        if !is_sent {
            self.pending.wait_for_answer(now + timeout - self.handler_time).await;
        } else if self.pending.wait_for_reply(satellite, now, timeout).await {
            self.pending.wait_for_answer(worker.get_time().monotonic + attempt.backoff).await;
        } else {
            self.is_first_attempt_lost = is_first;
        }
        self.take_result()
    }

    /// One route outage can drop two attempts that are close together, although the first had the
    /// right destination. Further guesses would come later, and could choose the failed router.
    async fn repeat_first_attempt(&mut self, holder: Holder, repaired_at: MonotonicTime) {
        if !self.pending.wait_for_answer(repaired_at).await && self.take_resend_token(true) {
            self.send_call(holder, self.compute_timeout(holder.satellite), true);
        }
    }

    /// A lease change is rare and makes the earlier attempts useless, so following it costs no token.
    fn may_resend(&self, attempt: Attempt) -> bool {
        (!attempt.is_guess && attempt.holder.lease_number > self.pending.get_highest_lease_number())
            || (!attempt.is_holder_silent && self.take_resend_token(self.is_background))
    }

    fn take_resend_token(&self, is_optional: bool) -> bool {
        let Worker { resend_budget, counters, timers, .. } = self.pending.worker;
        let has_token =
            resend_budget.borrow_mut().take_token(timers.get_time().monotonic, is_optional);
        if has_token { &counters.resent_calls } else { &counters.postponed_resends }.increment();
        has_token
    }

    fn send_call(&mut self, holder: Holder, timeout: Duration, was_interrupted: bool) {
        let PendingCall { worker, caller } = self.pending;
        let now = worker.get_time().monotonic;
        let route = Route {
            target: self.target,
            lease_number: holder.lease_number,
            hop_limit: HOP_LIMIT,
            wait_limit_ms: timeout.as_millis() as u32,
            creates_cell: self.creates_cell,
            request_timeout_ms: self.request_deadline.map(|it| (it - now).as_millis() as u32),
            was_interrupted,
            attempt_count: 1,
        };
        let worker_index = self.target.to_group(0).select_worker(worker.cluster.worker_count);
        let to = WorkerAddress { satellite: holder.satellite, worker: worker_index };
        let message = PeerMessage::HolderCall(caller, route, &self.body);
        worker.send_message(to, caller.priority, &message);
        if self.may_have_backup {
            worker.send_backup_call(to, caller, route, &self.body);
        }
        self.pending.record_attempt(self.target, holder.lease_number);
    }

    /// Returns the result that has arrived, and records what it shows about its sender.
    fn take_result(&self) -> Option<Result<Reply, Error>> {
        let (satellite, answer) = self.pending.take_answer()?;
        let (worker, (first_holder, first_sent_at)) = (self.pending.worker, self.first_attempt?);
        let (now, mut router) = (worker.get_time().monotonic, worker.router.borrow_mut());
        if let Some(lease_number) = answer.lease_number {
            worker.resend_budget.borrow_mut().record_answer();
            router.record_holder(self.target, Holder { satellite, lease_number });
        }
        if satellite == first_holder.satellite
            && answer.result.is_ok()
            && self.handler_time.is_zero()
        {
            let delay = now - (first_sent_at + worker.estimate_round_trip(satellite));
            router.peers.record_answer_delay(now, satellite, delay);
        }
        Some(answer.result)
    }

    fn compute_timeout(&self, satellite: SatelliteId) -> Duration {
        let worker = self.pending.worker;
        let now = worker.get_time().monotonic;
        let answer_delay = worker.router.borrow().peers.get_answer_delay(now, satellite);
        let margin = DELAY_MARGIN_FACTOR * answer_delay.max(worker.get_queue_delay());
        worker.estimate_round_trip(satellite)
            + self.handler_time
            + margin.clamp(ATTEMPT_MARGIN, MAX_ATTEMPT_MARGIN)
            + worker.get_grace_period()
    }
}
