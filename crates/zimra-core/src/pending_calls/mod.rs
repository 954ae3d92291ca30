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
use zimra_protocol::{Error, ErrorCode, LeaseNumber, MonotonicTime, Priority, SatelliteId};

use crate::wire::{Answer, Caller, Holder, Reply, Target};
use crate::worker::Worker;

fn is_refusal(answer: &Answer) -> bool {
    answer.result.as_ref().is_err_and(|error| !error.code.is_retryable())
}

#[derive(Default)]
struct CallState {
    /// With its sender. Never `NotHolder`.
    answer: Option<(SatelliteId, Answer)>,
    /// Whether `NotHolder` has arrived since the last attempt was sent.
    is_misrouted: bool,
    /// The attempts that got neither a refusal nor `NotHolder`.
    unrefused_attempt_count: u32,
    /// For a call to a holder, its target and the highest lease number of any attempt.
    lease: Option<(Target, LeaseNumber)>,
    /// The holder of a newer lease than that, after a failover.
    elected_holder: Option<Holder>,
    waker: Option<Waker>,
}

impl CallState {
    fn has_final_answer(&self) -> bool {
        self.answer.as_ref().is_some_and(|(_, answer)| !is_refusal(answer))
    }

    fn has_answer_or_election(&self) -> bool {
        self.answer.is_some() || self.elected_holder.is_some()
    }

    fn wake_caller(&mut self) {
        if let Some(waker) = self.waker.take() {
            waker.wake();
        }
    }
}

pub(crate) struct PendingCalls {
    next_id: u64,
    states: FxHashMap<u64, Box<CallState>>,
    /// The elections of this turn, which share one scan of `states`.
    elections: FxHashMap<Target, Holder>,
}

impl PendingCalls {
    /// Ids start at random, so that a reply to an earlier process matches no call of this one.
    pub(crate) fn new(random: &mut impl Rng) -> Self {
        let next_id = random.random_range(0..1 << 55);
        Self { next_id, states: FxHashMap::default(), elections: FxHashMap::default() }
    }

    pub(crate) fn deliver_answer(&mut self, call_id: u64, from: SatelliteId, answer: Answer) {
        let Some(state) = self.states.get_mut(&call_id) else { return };
        let is_misrouted = answer.result.as_ref().is_err_and(|it| it.code == ErrorCode::NotHolder);
        if is_misrouted || is_refusal(&answer) {
            state.unrefused_attempt_count =
                state.unrefused_attempt_count.saturating_sub(answer.attempt_count);
        }
        state.is_misrouted |= is_misrouted;
        if !is_misrouted && !state.has_final_answer() {
            state.answer = Some((from, answer));
        }
        state.wake_caller();
    }

    pub(crate) fn record_election(&mut self, target: Target, holder: Holder) {
        self.elections.insert(target, holder);
    }

    /// Ends the waits of the calls that were sent under a lease before a recorded election.
    pub(crate) fn deliver_elections(&mut self) {
        if self.elections.is_empty() {
            return;
        }
        for state in self.states.values_mut() {
            if let Some((target, lease_number)) = state.lease
                && let Some(&holder) = self.elections.get(&target)
                && holder.lease_number > lease_number
            {
                state.elected_holder = Some(holder);
                state.wake_caller();
            }
        }
        self.elections.clear();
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

    pub(crate) fn get_highest_lease_number(&self) -> LeaseNumber {
        self.get_state().lease.map_or(0, |(_, lease_number)| lease_number)
    }

    pub(crate) fn record_attempt(&self, target: Target, lease_number: LeaseNumber) {
        let highest_lease_number = self.get_highest_lease_number().max(lease_number);
        let mut state = self.get_state();
        state.unrefused_attempt_count += 1;
        state.is_misrouted = false;
        state.lease = Some((target, highest_lease_number));
        state.elected_holder.take_if(|holder| holder.lease_number <= highest_lease_number);
    }

    /// Waits for any reply, even `NotHolder`, or for an election. Returns false, and tells the
    /// router, if the attempt that was sent to `satellite` at `sent_at` times out first.
    pub(crate) async fn wait_for_reply(
        &self,
        satellite: SatelliteId,
        sent_at: MonotonicTime,
        timeout: Duration,
    ) -> bool {
        let Worker { timers, router, .. } = self.worker;
        let reply = self.wait_until(|state| state.has_answer_or_election() || state.is_misrouted);
        let is_in_time = timers.run_until(sent_at + timeout, reply).await.is_some();
        if !is_in_time {
            router.borrow_mut().peers.record_timeout(
                timers.get_time().monotonic,
                satellite,
                sent_at,
            );
        }
        is_in_time
    }

    /// Waits for the answer to any attempt, or for an election. Returns false at `deadline`.
    pub(crate) async fn wait_for_answer(&self, deadline: MonotonicTime) -> bool {
        let answer = self.wait_until(CallState::has_answer_or_election);
        self.worker.timers.run_until(deadline, answer).await.is_some()
    }

    /// Returns the answer that has arrived, with its sender.
    pub(crate) fn take_answer(&self) -> Option<(SatelliteId, Answer)> {
        self.get_state().answer.take()
    }

    pub(crate) fn take_elected_holder(&self) -> Option<Holder> {
        self.get_state().elected_holder.take()
    }

    /// Returns `refusal` once all attempts are refused, or else the result of one that is not. If
    /// an attempt was lost, it waits until the whole call times out.
    pub(crate) async fn confirm_refusal(&self, refusal: Error) -> Result<Reply, Error> {
        self.wait_until(|state| state.unrefused_attempt_count == 0 || state.has_final_answer())
            .await;
        let answer = self.get_state().answer.take_if(|(_, answer)| !is_refusal(answer));
        answer.map_or(Err(refusal), |(_, answer)| answer.result)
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
