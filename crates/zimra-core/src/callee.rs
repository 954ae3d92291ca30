//! The receiving side of calls between workers: execute, forward, wait for a holder, or refuse.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use zimra_protocol::codec::{self, DecodeError};
use zimra_protocol::{Error, ErrorCode, SatelliteId};
use zimra_service::{WorkerCall, WorkerReply};

use crate::admission::{Permit, TaskKind};
use crate::caller::convert_after_interruption;
use crate::replicas::Resolution;
use crate::wire::{Answer, Caller, PeerMessage, Reply, Route};
use crate::worker::Worker;

/// A slower handler's reply is not deferred, because its caller could time out.
const MAX_DEFERRED_HANDLER_TIME: Duration = Duration::from_millis(600);

impl Worker {
    pub(crate) fn handle_peer_frame(
        self: &Rc<Self>,
        from: SatelliteId,
        frame: &Bytes,
    ) -> Result<(), DecodeError> {
        let now = self.get_time().monotonic;
        self.router.borrow_mut().peers.record_frame(now, from);
        let mut remainder = &frame[..];
        while !remainder.is_empty() {
            let message = codec::decode_next(&mut remainder)?;
            match message {
                PeerMessage::HolderCall(..)
                | PeerMessage::BackupCall(..)
                | PeerMessage::WorkerCall(..) => self.counters.received_calls.increment(),
                PeerMessage::Reply { .. } => self.counters.received_replies.increment(),
                _ => {}
            }
            match message {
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
                PeerMessage::Reply { call_id, answer } => {
                    self.router.borrow_mut().peers.record_reply(now, from);
                    self.pending_calls.borrow_mut().deliver_answer(call_id, from, answer);
                }
                PeerMessage::Elected(target, holder) => self.handle_election(target, holder),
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
        let answer = result.map(Reply::Worker).into();
        if may_wait {
            let reply = caller.build_reply(answer);
            self.outgoing.borrow_mut().defer_message(now, caller.address, &reply);
        } else {
            self.send_reply(caller, answer);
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
            Err(error) => self.send_reply(caller, Err(error).into()),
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
                Resolution::Remote(holder) if route.hop_limit > 0 => {
                    route.hop_limit -= 1;
                    route.lease_number = holder.lease_number;
                    self.failovers.borrow_mut().add_caller(route.target, caller.address);
                    self.counters.forwarded_calls.increment();
                    let message = PeerMessage::HolderCall(caller, route, &body);
                    return self.send_message(
                        self.get_peer_address(holder.satellite),
                        caller.priority,
                        &message,
                    );
                }
                Resolution::Remote(_) | Resolution::Absent => {
                    let refusal = Answer::from(Err(ErrorCode::NotHolder.into()));
                    let answer = Answer { attempt_count: route.attempt_count, ..refusal };
                    return self.send_reply(caller, answer);
                }
                // The caller has started its next attempt, which a refusal would cut short.
                Resolution::Pending => {
                    return self.failovers.borrow_mut().add_caller(route.target, caller.address);
                }
            }
        }
    }

    pub(crate) fn send_reply(&self, caller: Caller, answer: Answer) {
        self.send_message(caller.address, caller.priority, &caller.build_reply(answer));
    }
}
