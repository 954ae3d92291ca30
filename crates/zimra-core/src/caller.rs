//! The calling side of calls between workers.
//!
//! A call to a holder is repeated, through handoffs and failovers, until it is answered or times
//! out. That is safe because every handler is idempotent.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use zimra_protocol::{Error, ErrorCode, MonotonicTime, WorkerAddress};
use zimra_service::{CallOptions, WorkerCall};

use crate::pending_calls::PendingCall;
use crate::remote_call::{ATTEMPT_MARGIN, Attempt, RemoteCall};
use crate::replicas::Resolution;
use crate::router::Guesses;
use crate::wire::{Holder, HolderCall, PeerMessage, Reply, Target};
use crate::worker::Worker;

/// The delay after a refusal grows by this with every failed attempt, up to `ATTEMPT_MARGIN`.
const REFUSAL_BACKOFF_STEP: Duration = Duration::from_millis(10);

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
        pending.wait_for_reply(to.satellite, self.get_time().monotonic, timeout).await;
        let (_, answer) = pending.take_answer().ok_or(ErrorCode::OutcomeUnknown)?;
        answer.result
    }

    /// Executes `call` on the holder of `target`, at least once.
    pub(crate) async fn call_holder(
        self: &Rc<Self>,
        target: Target,
        call: &HolderCall,
        options: CallOptions,
    ) -> Result<Reply, Error> {
        let extension =
            if call.is_client_request() { Duration::ZERO } else { self.get_grace_period() };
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
        let mut remote_call: Option<RemoteCall> = None;
        let mut search = HolderSearch::default();
        loop {
            let elected = remote_call.as_ref().and_then(|it| it.pending.take_elected_holder());
            let result = match search.plan_attempt(self, target, elected).await {
                None => self.execute_call(target, call).await,
                Some(attempt) => {
                    let create_call = || RemoteCall::new(self, target, call, options, deadline);
                    remote_call.get_or_insert_with(create_call).run_attempt(attempt).await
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
                    search.may_have_run = true;
                    continue;
                }
            };
            return if search.may_have_run {
                result.map_err(convert_after_interruption)
            } else {
                result
            };
        }
    }
}

/// Other retry signals say that nothing was written, which an interrupted execution may have done.
pub(crate) fn convert_after_interruption(error: Error) -> Error {
    if error.code.is_retryable() { error.with_code(ErrorCode::OutcomeUnknown) } else { error }
}

/// The choice of destinations for one call.
#[derive(Default)]
struct HolderSearch {
    /// The attempts and the waits for the local replica that have failed since the last election.
    failure_count: u32,
    guesses: Guesses,
    may_have_run: bool,
}

impl HolderSearch {
    /// Returns the next attempt, or `None` if this worker serves `target`.
    async fn plan_attempt(
        &mut self,
        worker: &Worker,
        target: Target,
        elected: Option<Holder>,
    ) -> Option<Attempt> {
        if elected.is_some() {
            self.failure_count = 0;
        }
        // The local replica may be cut off or retired, so the schedule gets every other attempt.
        let trusts_replica = self.failure_count.is_multiple_of(2);
        let lease_number = worker.router.borrow().get_lease_number(target);
        let mut resolution = worker.resolve_target(target, lease_number);
        if matches!(resolution, Resolution::Pending) && trusts_replica && elected.is_none() {
            let deadline = worker.get_time().monotonic + ATTEMPT_MARGIN + worker.get_grace_period();
            resolution = worker.wait_for_resolution(target, lease_number, deadline).await;
            self.failure_count += u32::from(matches!(resolution, Resolution::Pending));
        }
        let followed = match resolution {
            Resolution::Local(_) => return None,
            Resolution::Remote(holder) => Some(holder),
            Resolution::Pending | Resolution::Absent => None,
        };
        let (now, mut router) = (worker.get_time(), worker.router.borrow_mut());
        let reported = elected.max(followed.filter(|_| trusts_replica));
        let backoff = (REFUSAL_BACKOFF_STEP * self.failure_count).min(ATTEMPT_MARGIN);
        self.failure_count += 1;
        Some(Attempt {
            holder: reported.unwrap_or_else(|| Holder {
                satellite: self.guesses.guess_next(&mut router, now, target),
                lease_number,
            }),
            is_guess: reported.is_none(),
            is_holder_silent: followed.is_some_and(|it| {
                router.peers.is_silent(now.monotonic, it.satellite, ATTEMPT_MARGIN)
            }),
            backoff: backoff + worker.get_grace_period(),
            may_have_run: self.may_have_run,
        })
    }
}
