//! The calls that this worker has sent, and the answers to their attempts.
//!
//! An answer to any attempt is kept until the caller takes it. A refusal is not stored by the
//! holder, so a delayed attempt could still succeed after it. It is therefore final only once every
//! attempt has been refused.

#[cfg(test)]
mod tests;

use std::cell::RefMut;
use std::future::poll_fn;
use std::task::{Poll, Waker};
use std::time::Duration;

use rand::Rng;
use rustc_hash::FxHashMap;
use zimra_protocol::{Error, ErrorCode, LeaseNumber, Priority, SatelliteId};

use crate::wire::{Caller, Reply};
use crate::worker::Worker;

pub(crate) struct Answer {
    pub(crate) from: SatelliteId,
    pub(crate) lease_number: Option<LeaseNumber>,
    /// The number of attempts that `result` answers.
    pub(crate) attempt_count: u32,
    pub(crate) result: Result<Reply, Error>,
}

impl Answer {
    fn is_refusal(&self) -> bool {
        self.result.as_ref().is_err_and(|error| !error.code.is_retryable())
    }
}

#[derive(Default)]
struct CallState {
    /// Never `NotHolder`.
    answer: Option<Answer>,
    /// Whether `NotHolder` has arrived since the last attempt was sent.
    is_misrouted: bool,
    /// The attempts that got neither a refusal nor `NotHolder`.
    unrefused_attempt_count: u32,
    waker: Option<Waker>,
}

impl CallState {
    fn has_final_answer(&self) -> bool {
        self.answer.as_ref().is_some_and(|answer| !answer.is_refusal())
    }
}

pub(crate) struct PendingCalls {
    next_id: u64,
    states: FxHashMap<u64, Box<CallState>>,
}

impl PendingCalls {
    /// Ids start at random, so that a reply to an earlier process matches no call of this one.
    pub(crate) fn new(random: &mut impl Rng) -> Self {
        Self { next_id: random.random_range(0..1 << 55), states: FxHashMap::default() }
    }

    pub(crate) fn deliver_answer(&mut self, call_id: u64, answer: Answer) {
        let Some(state) = self.states.get_mut(&call_id) else { return };
        let is_misrouted = answer.result.as_ref().is_err_and(|it| it.code == ErrorCode::NotHolder);
        if is_misrouted || answer.is_refusal() {
            state.unrefused_attempt_count =
                state.unrefused_attempt_count.saturating_sub(answer.attempt_count);
        }
        state.is_misrouted |= is_misrouted;
        if !is_misrouted && !state.has_final_answer() {
            state.answer = Some(answer);
        }
        if let Some(waker) = state.waker.take() {
            waker.wake();
        }
    }
}

/// The id of one call, which all of its attempts share.
pub(crate) struct PendingCall<'a> {
    pub(crate) worker: &'a Worker,
    pub(crate) caller: Caller,
}

impl<'a> PendingCall<'a> {
    pub(crate) fn new(worker: &'a Worker, priority: Priority) -> Self {
        let mut calls = worker.pending_calls.borrow_mut();
        calls.next_id += 1;
        Self {
            worker,
            caller: Caller { address: worker.address, call_id: calls.next_id, priority },
        }
    }

    /// Counts the attempt that was sent to `satellite` in this turn, and waits for an answer.
    /// Returns `None` after `timeout`, or `backoff` after `NotHolder`.
    pub(crate) async fn receive_answer(
        &self,
        satellite: SatelliteId,
        timeout: Duration,
        backoff: Duration,
    ) -> Option<Answer> {
        let Worker { timers, router, .. } = self.worker;
        let sent_at = timers.get_time().monotonic;
        self.get_state().unrefused_attempt_count += 1;
        self.get_state().is_misrouted = false;
        let response = self.wait_until(|state| state.answer.is_some() || state.is_misrouted);
        if timers.run_until(sent_at + timeout, response).await.is_none() {
            router.borrow_mut().record_timeout(timers.get_time().monotonic, satellite, sent_at);
            return None;
        }
        self.wait_for_answer(backoff).await
    }

    /// Waits up to `timeout` for the answer to any earlier attempt.
    pub(crate) async fn wait_for_answer(&self, timeout: Duration) -> Option<Answer> {
        let timers = &self.worker.timers;
        let answer = self.wait_until(|state| state.answer.is_some());
        timers.run_until(timers.get_time().monotonic + timeout, answer).await;
        self.get_state().answer.take()
    }

    /// Returns `refusal` once all attempts are refused, or else the result of one that is not. If
    /// an attempt was lost, it waits until the whole call times out.
    pub(crate) async fn confirm_refusal(&self, refusal: Error) -> Result<Reply, Error> {
        self.wait_until(|state| state.unrefused_attempt_count == 0 || state.has_final_answer())
            .await;
        let answer = self.get_state().answer.take_if(|answer| !answer.is_refusal());
        answer.map_or(Err(refusal), |answer| answer.result)
    }

    fn get_state(&self) -> RefMut<'_, CallState> {
        let calls = self.worker.pending_calls.borrow_mut();
        RefMut::map(calls, |calls| &mut **calls.states.entry(self.caller.call_id).or_default())
    }

    fn wait_until(&self, is_satisfied: fn(&CallState) -> bool) -> impl Future<Output = ()> + Unpin {
        poll_fn(move |context| {
            let mut state = self.get_state();
            if is_satisfied(&state) {
                return Poll::Ready(());
            }
            state.waker = Some(context.waker().clone());
            Poll::Pending
        })
    }
}

impl Drop for PendingCall<'_> {
    fn drop(&mut self) {
        self.worker.pending_calls.borrow_mut().states.remove(&self.caller.call_id);
    }
}
