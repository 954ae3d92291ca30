//! The receiving side of calls between workers: execute, forward, wait for a holder, or refuse.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use zimra_protocol::codec::{self, DecodeError};
use zimra_protocol::{Error, ErrorCode, GroupId, LeaseNumber, MonotonicTime, SatelliteId};
use zimra_service::{WorkerCall, WorkerReply};

use crate::admission::{Permit, TaskKind};
use crate::caller::convert_after_interruption;
use crate::clients::convert_to_retry_signal;
use crate::pending_calls::Answer;
use crate::replicas::Resolution;
use crate::wire::{Caller, HolderCall, PeerMessage, Reply, Route, Target};
use crate::worker::Worker;

/// A slower handler's reply is not deferred, because its caller could time out.
const MAX_DEFERRED_HANDLER_TIME: Duration = Duration::from_millis(600);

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
    pub(crate) fn handle_peer_frame(
        self: &Rc<Self>,
        from: SatelliteId,
        frame: &Bytes,
    ) -> Result<(), DecodeError> {
        let now = self.get_time().monotonic;
        self.router.borrow_mut().record_frame(now, from);
        let mut remainder = &frame[..];
        while !remainder.is_empty() {
            match codec::decode_next(&mut remainder)? {
                PeerMessage::Replication(message) => {
                    self.engine.borrow_mut().handle_message(now, from, frame.slice_ref(message))?;
                }
                PeerMessage::HolderCall(caller, route, body) => {
                    self.accept_holder_call(caller, route, frame.slice_ref(body));
                }
                PeerMessage::BackupCall(destination, caller, route, body) => {
                    if self.is_backup_needed(destination, &route) {
                        self.accept_holder_call(caller, route, frame.slice_ref(body));
                    }
                }
                PeerMessage::WorkerCall(caller, call) => {
                    let permit = self.admit_task(TaskKind::PeerCall);
                    self.spawn_call(caller, permit, async move |worker| {
                        worker.answer_worker_call(caller, &call).await
                    });
                }
                PeerMessage::Reply { call_id, lease_number, attempt_count, result } => {
                    let answer = Answer { from, lease_number, attempt_count, result };
                    self.pending_calls.borrow_mut().deliver_answer(call_id, answer);
                }
                PeerMessage::ExpectedPeers(satellites) => {
                    self.router.borrow_mut().expected_peers.extend(satellites);
                }
            }
        }
        Ok(())
    }

    async fn answer_worker_call(&self, caller: Caller, call: &WorkerCall) {
        let started_at = self.get_time().monotonic;
        let result = self.get_service().handle_worker_call(call).await;
        let now = self.get_time().monotonic;
        let may_wait = result.as_ref().is_ok_and(WorkerReply::is_deferrable)
            && caller.address.satellite != self.address.satellite
            && now - started_at < MAX_DEFERRED_HANDLER_TIME;
        let (call_id, result) = (caller.call_id, result.map(Reply::Worker));
        let message = PeerMessage::Reply { call_id, lease_number: None, attempt_count: 1, result };
        if may_wait {
            self.outgoing.borrow_mut().defer_message(now, caller.address, &message);
        } else {
            self.send_message(caller.address, caller.priority, &message);
        }
    }

    /// Under overload most calls are resent or refused, and neither costs a task.
    fn accept_holder_call(self: &Rc<Self>, caller: Caller, route: Route, body: Bytes) {
        if self.join_execution(caller, route) {
            return;
        }
        let is_client_request = route.request_timeout_ms.is_some();
        let admit_task = || {
            if is_client_request {
                // The request is not decoded yet, so it counts as a write.
                self.check_queue_delay(true)?;
            }
            if !self.admission.can_start_handler(is_client_request) {
                return Err(self.refuse_work());
            }
            self.admit_task(TaskKind::PeerCall)
        };
        let permit = if route.was_interrupted {
            admit_task().map_err(convert_after_interruption)
        } else if is_client_request {
            self.check_backlog(self.admission.backlog.get()).and_then(|()| admit_task())
        } else {
            admit_task()
        };
        self.spawn_call(caller, permit, async move |worker| {
            worker.route_call(caller, route, body).await
        });
    }

    /// Adds an attempt to the running execution of its call, and returns whether there is one.
    fn join_execution(&self, caller: Caller, route: Route) -> bool {
        let mut executing_calls = self.executing_calls.borrow_mut();
        let Some(Execution::Running { attempt_count }) = executing_calls.get_mut(&caller) else {
            return false;
        };
        *attempt_count = attempt_count.saturating_add(route.attempt_count);
        true
    }

    fn spawn_call(
        self: &Rc<Self>,
        caller: Caller,
        permit: Result<Permit, Error>,
        handle_call: impl AsyncFnOnce(Rc<Self>) + 'static,
    ) {
        match permit {
            Ok(permit) => {
                let worker = self.clone();
                self.spawn_task(Box::pin(async move {
                    handle_call(worker).await;
                    drop(permit);
                }));
            }
            Err(error) => self.send_reply(caller, None, 1, Err(error)),
        }
    }

    async fn route_call(self: Rc<Self>, caller: Caller, mut route: Route, body: Bytes) {
        if route.creates_cell && matches!(self.resolve_target(route.target, 0), Resolution::Absent)
        {
            self.start_creation_attempt(route.target);
        }
        loop {
            let deadline = self.compute_wait_deadline(&route);
            match self.wait_for_resolution(route.target, route.lease_number, deadline).await {
                Resolution::Local(lease_number) => {
                    let Ok(call) = codec::decode(&body) else {
                        return self.counters.malformed_frames.increment();
                    };
                    if self.answer_call(caller, &mut route, lease_number, &call).await {
                        return;
                    }
                    route.was_interrupted = true;
                }
                Resolution::Remote(holder, lease_number) if route.hop_limit > 0 => {
                    route.hop_limit -= 1;
                    route.lease_number = lease_number;
                    self.counters.forwarded_calls.increment();
                    let message = PeerMessage::HolderCall(caller, route, &body);
                    return self.send_message(
                        self.get_peer_address(holder),
                        caller.priority,
                        &message,
                    );
                }
                Resolution::Remote(..) | Resolution::Absent => {
                    let refusal = Err(ErrorCode::NotHolder.into());
                    return self.send_reply(caller, None, route.attempt_count, refusal);
                }
                // The caller has started its next attempt, which a refusal would cut short.
                Resolution::Pending => return,
            }
        }
    }

    /// Answers an attempt that has reached the holder. Returns false if the lease ended first.
    async fn answer_call(
        &self,
        caller: Caller,
        route: &mut Route,
        lease_number: LeaseNumber,
        call: &HolderCall,
    ) -> bool {
        let send_reply = |count, result| self.send_reply(caller, Some(lease_number), count, result);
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

    fn compute_wait_deadline(&self, route: &Route) -> MonotonicTime {
        self.get_time().monotonic + Duration::from_millis(route.wait_limit_ms.into())
    }

    /// Runs the handler of `call` on this worker, which serves `target`. Returns `None`, in a later
    /// turn, if the lease ended first, so that the call must be routed again.
    pub(crate) async fn execute_call(
        &self,
        target: Target,
        call: &HolderCall,
    ) -> Option<Result<Reply, Error>> {
        if !self.admission.can_start_handler(matches!(call, HolderCall::Client { .. })) {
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

    fn send_reply(
        &self,
        caller: Caller,
        lease_number: Option<LeaseNumber>,
        attempt_count: u32,
        result: Result<Reply, Error>,
    ) {
        let message =
            PeerMessage::Reply { call_id: caller.call_id, lease_number, attempt_count, result };
        self.send_message(caller.address, caller.priority, &message);
    }
}
