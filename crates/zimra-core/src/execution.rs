//! Runs a call's handler on the holder, once for all the attempts that arrive meanwhile.

use std::pin::pin;
use std::time::Duration;

use rustc_hash::FxHashMap;
use zimra_protocol::{Error, ErrorCode, GroupId, LeaseNumber, MonotonicTime};

use crate::caller::convert_after_interruption;
use crate::clients::convert_to_retry_signal;
use crate::replicas::Resolution;
use crate::wire::{Answer, Caller, HolderCall, Reply, Route, Target};
use crate::worker::Worker;

/// The calls whose further attempts run no handler, so that resending does not multiply the work
/// of a slow holder.
pub(crate) type ExecutingCalls = FxHashMap<Caller, Execution>;

pub(crate) enum Execution {
    Running {
        attempt_count: u32,
    },
    /// The caller is waiting for the refusal of the attempts that were in flight.
    Refused(Box<Error>),
}

impl Worker {
    /// Adds an attempt to the running execution of its call, and returns whether there is one.
    pub(crate) fn join_execution(&self, caller: Caller, route: Route) -> bool {
        let mut executing_calls = self.executing_calls.borrow_mut();
        let Some(Execution::Running { attempt_count }) = executing_calls.get_mut(&caller) else {
            return false;
        };
        *attempt_count = attempt_count.saturating_add(route.attempt_count);
        true
    }

    /// Answers an attempt that has reached the holder. Returns false if the lease ended first.
    pub(crate) async fn answer_call(
        &self,
        caller: Caller,
        route: &mut Route,
        lease_number: LeaseNumber,
        call: &HolderCall,
    ) -> bool {
        let send_reply = |attempt_count, result| {
            let lease_number = Some(lease_number);
            self.send_reply(caller, Answer { lease_number, attempt_count, result });
        };
        if self.join_execution(caller, *route) {
            return true;
        }
        if let Some(Execution::Refused(error)) = self.executing_calls.borrow().get(&caller) {
            send_reply(route.attempt_count, Err(*error.clone()));
            return true;
        }
        let execution = Execution::Running { attempt_count: route.attempt_count };
        self.executing_calls.borrow_mut().insert(caller, execution);
        let handler = pin!(self.execute_call(route.target, call));
        let result = match route.request_timeout_ms {
            None => handler.await,
            Some(timeout_ms) => {
                let deadline = self.get_time().monotonic + Duration::from_millis(timeout_ms.into());
                let result = self.timers.run_until(deadline, handler).await;
                result.unwrap_or_else(|| Some(Err(ErrorCode::OutcomeUnknown.into())))
            }
        };
        let execution = self.executing_calls.borrow_mut().remove(&caller);
        if let Some(Execution::Running { attempt_count }) = execution {
            route.attempt_count = attempt_count;
        }
        match result {
            None => return false,
            Some(Err(error))
                if !error.code.is_retryable() && !call.is_refusal_final(error.code) =>
            {
                send_reply(route.attempt_count, Err(error.clone()));
                self.executing_calls.borrow_mut().insert(caller, Execution::Refused(error.into()));
                self.timers.sleep_until(self.compute_wait_deadline(route)).await;
                self.executing_calls.borrow_mut().remove(&caller);
            }
            Some(Err(error)) if route.was_interrupted => {
                send_reply(route.attempt_count, Err(convert_after_interruption(error)));
            }
            Some(result) => send_reply(route.attempt_count, result),
        }
        true
    }

    pub(crate) fn compute_wait_deadline(&self, route: &Route) -> MonotonicTime {
        self.get_time().monotonic + Duration::from_millis(route.wait_limit_ms.into())
    }

    /// Runs the handler of `call` on this worker, which serves `target`. Returns `None`, in a later
    /// turn, if the lease ended first, so that the call must be routed again.
    pub(crate) async fn execute_call(
        &self,
        target: Target,
        call: &HolderCall,
    ) -> Option<Result<Reply, Error>> {
        if !self.admission.can_start_handler(call.is_client_request()) {
            return Some(Err(self.refuse_work()));
        }
        let turn_count = self.admission.reserve_handler_start();
        for _ in 0..turn_count {
            self.timers.sleep_until(self.get_time().monotonic).await;
        }
        if turn_count > 0 && !matches!(self.resolve_target(target, 0), Resolution::Local(_)) {
            return None;
        }
        let service = self.get_service();
        let result = match (target, call) {
            (_, HolderCall::Client { request, .. })
                if request.operation.is_write() && !self.has_write_capacity(target) =>
            {
                Err(self.refuse_work())
            }
            (_, HolderCall::Client { request, terminal }) => {
                match service.handle_request(request, *terminal).await {
                    Err(error) if error.code != ErrorCode::NotHolder => {
                        Err(convert_to_retry_signal(error, request.operation.is_write()))
                    }
                    result => result.map(Reply::Client),
                }
            }
            (Target::Cell(cell), HolderCall::Cell(call)) => {
                service.handle_cell_call(cell, call).await.map(Reply::Cell)
            }
            (Target::Cell(_), HolderCall::CreateCell) => Ok(Reply::CellCreated),
            (Target::Directory(shard), HolderCall::Directory(call)) => self
                .execute_directory_call(GroupId::Directory(shard), call)
                .await
                .map(Reply::Directory),
            _ => Err(ErrorCode::Internal.into()),
        };
        if !result.as_ref().is_err_and(|error| error.code == ErrorCode::NotHolder) {
            return Some(result);
        }
        self.timers.sleep_until(self.get_time().monotonic).await;
        None
    }
}
