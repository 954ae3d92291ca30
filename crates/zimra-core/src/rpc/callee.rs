//! [`Callee`]: the receiving side of calls: execute, forward, wait for a holder, or refuse.
//!
//! All attempts of a call that arrive while this worker has it share one task, so resending does not
//! multiply the work of a slow holder. The task ends at the caller's deadline. While it runs on the
//! holder, receipts keep the caller from sending further attempts. Those for a call with notices
//! prolong its timeout, because no user waits for it, and a failure would only have it sent again.

use std::cell::RefCell;
use std::collections::hash_map::Entry;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use zimra_protocol::{
    Error, ErrorCode, LeaseNumber, MonotonicTime, Priority, SatelliteId, WorkClass, WorkerAddress,
    codec,
};
use zimra_service::{WorkerCall, WorkerReply};

use crate::groups::Groups;
use crate::ingress::scheduler::Scheduler;
use crate::rpc::calls::{ATTEMPT_MARGIN, HOP_LIMIT, RECEIPT_INTERVAL};
use crate::rpc::handlers::Handlers;
use crate::rpc::outgoing::MAX_DEFERRAL;
use crate::rpc::receipts::{ReceiptSchedule, Receipts};
use crate::rpc::relay_routes::RelayRoutes;
use crate::rpc::wire::{
    Answer, Attempts, Caller, Holder, HolderCall, PeerMessage, Reply, Resolution, Route, Target,
};
use crate::worker::Worker;

/// A call with notices runs for at most this multiple of its timeout.
const NOTICE_TIMEOUT_FACTOR: u32 = 4;

enum Execution {
    Running(Attempts),
    /// The caller is waiting for the refusal of the attempts that were in flight.
    Refused(LeaseNumber, Box<Error>),
}

pub(crate) struct Callee {
    worker: Rc<Worker>,
    groups: Rc<Groups>,
    scheduler: Rc<Scheduler>,
    handlers: Rc<Handlers>,
    executions: RefCell<FxHashMap<Caller, Execution>>,
    receipts: RefCell<Receipts>,
}

impl Callee {
    pub(crate) fn new(
        worker: Rc<Worker>,
        groups: Rc<Groups>,
        scheduler: Rc<Scheduler>,
        handlers: Rc<Handlers>,
    ) -> Self {
        let (executions, receipts) = Default::default();
        Self { worker, groups, scheduler, handlers, executions, receipts }
    }

    /// Sends the receipts that are due. That of a holder call is omitted unless its target is served.
    pub(crate) fn send_receipts(&self) {
        let (now, mut receipts) = (self.worker.get_time().monotonic, self.receipts.borrow_mut());
        while let Some((caller, ReceiptSchedule { lease, .. })) = receipts.take_due_call(now) {
            let resolution =
                lease.map(|(target, number)| self.groups.resolve_target(target, number));
            if let Resolution::Local(lease_number) = resolution.unwrap_or(Resolution::Local(0)) {
                let receipt = PeerMessage::Receipt { call_id: caller.call_id, lease_number };
                RelayRoutes(&self.worker).send_message(caller.address, caller.priority, &receipt);
            }
        }
    }

    pub(crate) fn poll_timeout(&self) -> Option<MonotonicTime> {
        self.receipts.borrow().poll_timeout()
    }

    /// Records how late the current turn is, before its input.
    pub(crate) fn begin_turn(&self, lateness: Duration) {
        self.receipts.borrow_mut().turn_lateness = lateness;
    }

    pub(crate) fn accept_worker_call(
        self: &Rc<Self>,
        caller: Caller,
        timeout_ms: u32,
        call: WorkerCall,
    ) {
        // No reply to such a call names a holder, so this worker would go on relaying its cells' notices.
        if self.groups.impairment_expiry.get().is_some() {
            self.worker.send_message(caller.address, Priority::Interactive, &PeerMessage::Impaired);
        }
        let (callee, now) = (self.clone(), self.worker.get_time().monotonic);
        let timeout = Duration::from_millis(timeout_ms.into());
        let mut deadline = now + timeout;
        if matches!(call, WorkerCall::Outbox(_)) && timeout >= ATTEMPT_MARGIN {
            deadline = now + timeout * NOTICE_TIMEOUT_FACTOR;
            let interval = timeout / 2;
            let schedule = ReceiptSchedule { due_at: now + interval, interval, lease: None };
            self.receipts.borrow_mut().add_call(caller, schedule);
        }
        self.worker.spawn_task(Box::pin(async move {
            let handler = pin!(callee.answer_worker_call(caller, &call, now + timeout, deadline));
            callee.run_call(caller, deadline, handler).await;
        }));
    }

    pub(crate) fn accept_holder_call(self: &Rc<Self>, caller: Caller, route: Route, body: Bytes) {
        if let Target::Cell(cell) = route.target {
            self.worker.request_counters.count_call(cell);
        }
        // The caller probes only the path to the forwarder, which the answer does not take.
        if route.hop_limit < HOP_LIMIT && route.attempts.newest > 1 {
            RelayRoutes(&self.worker).probe_path(caller.address);
        }
        match self.executions.borrow_mut().entry(caller) {
            Entry::Vacant(entry) => _ = entry.insert(Execution::Running(route.attempts)),
            Entry::Occupied(entry) => {
                return match entry.into_mut() {
                    Execution::Running(attempts) => attempts.merge(route.attempts),
                    Execution::Refused(lease_number, error) => {
                        let result = Err(*error.clone());
                        self.send_answer(caller, Some(*lease_number), route.attempts, result)
                    }
                };
            }
        }
        let (callee, now) = (self.clone(), self.worker.get_time().monotonic);
        let deadline = now + Duration::from_millis(route.timeout_ms.into());
        let schedule = ReceiptSchedule {
            due_at: now + Duration::from_millis(route.receipt_delay_ms.into()),
            interval: RECEIPT_INTERVAL,
            lease: Some((route.target, route.lease_number)),
        };
        self.receipts.borrow_mut().add_call(caller, schedule);
        self.worker.spawn_task(Box::pin(async move {
            let call = pin!(callee.route_call(caller, route, &body, deadline));
            callee.run_call(caller, deadline, call).await;
            callee.executions.borrow_mut().remove(&caller);
        }));
    }

    /// Accepts the copy of an attempt if the local replica shows that `destination` may have lost it.
    pub(crate) fn accept_backup_call(
        self: &Rc<Self>,
        destination: SatelliteId,
        caller: Caller,
        route: Route,
        body: Bytes,
    ) {
        match self.groups.resolve_target(route.target, route.lease_number) {
            Resolution::Remote(holder) if holder.satellite == destination => {
                self.groups.failovers.borrow_mut().add_caller(route.target, caller.address);
            }
            Resolution::Absent => {}
            _ => self.accept_holder_call(caller, route, body),
        }
    }

    /// Tells `caller` what is known here about the voters and the holder of `target`.
    pub(crate) fn answer_voter_query(&self, caller: WorkerAddress, target: Target) {
        let send = |message| {
            RelayRoutes(&self.worker).send_message(caller, Priority::Interactive, &message)
        };
        send(PeerMessage::VoterReport {
            target,
            voters: self.groups.find_known_voters(target),
            is_accepting_replicas: self.groups.is_accepting_replicas(),
        });
        match self.groups.resolve_target(target, 0) {
            Resolution::Local(lease_number) => {
                let satellite = self.worker.address.satellite;
                send(PeerMessage::Elected(target, Holder { satellite, lease_number }));
            }
            Resolution::Remote(_) | Resolution::Pending => {
                self.groups.failovers.borrow_mut().add_caller(target, caller);
            }
            Resolution::Absent => {}
        }
    }

    async fn run_call(
        &self,
        caller: Caller,
        deadline: MonotonicTime,
        handler: impl Future + Unpin,
    ) {
        if self.worker.run_with_deadline(deadline, handler).await.is_none() {
            self.worker.counters.expired_calls.increment();
        }
        self.receipts.borrow_mut().remove_call(caller);
    }

    /// `due_at` is when the caller needs the answer or a receipt.
    async fn answer_worker_call(
        &self,
        caller: Caller,
        call: &WorkerCall,
        due_at: MonotonicTime,
        deadline: MonotonicTime,
    ) {
        let flow = caller.address.satellite.0.into();
        let result = match self.scheduler.admit_task(WorkClass::Admitted, flow, deadline).await {
            Ok(_permit) => self.handlers.get_service().handle_worker_call(call).await,
            Err(error) => Err(error),
        };
        let now = self.worker.get_time().monotonic;
        let may_wait = result.as_ref().is_ok_and(WorkerReply::is_deferrable)
            && caller.address.satellite != self.worker.address.satellite
            && RelayRoutes(&self.worker).find_relay(caller.address.satellite).is_none()
            && now + 3 * MAX_DEFERRAL / 2 < due_at;
        let reply = caller.build_reply(result.map(Reply::Worker).into());
        if may_wait {
            self.worker.outgoing.borrow_mut().defer_message(now, caller.address, &reply);
        } else {
            RelayRoutes(&self.worker).send_message(caller.address, caller.priority, &reply);
        }
    }

    async fn route_call(&self, caller: Caller, route: Route, body: &[u8], deadline: MonotonicTime) {
        let Route { target, class, .. } = route;
        if route.creates_cell {
            self.groups.start_creation_attempt(target);
        }
        let (mut permit, mut wait_end) = (None, None);
        loop {
            let (lease_number, result) =
                match self.groups.resolve_target(target, route.lease_number) {
                    Resolution::Pending => {
                        // A replica that has missed its retirement never learns of a holder.
                        let now = self.worker.get_time().monotonic;
                        let end = *wait_end.get_or_insert(now + 2 * ATTEMPT_MARGIN);
                        let change = self.groups.replica_changed.listen();
                        if self.worker.timers.run_until(end, change).await.is_some() {
                            continue;
                        }
                        self.groups.failovers.borrow_mut().add_caller(target, caller.address);
                        (None, Err(ErrorCode::NotHolder.into()))
                    }
                    Resolution::Local(lease_number) if permit.is_none() => {
                        let flow = match (class, target) {
                            (WorkClass::Admitted, _) | (_, Target::Directory(_)) => {
                                caller.address.satellite.0.into()
                            }
                            (_, Target::Cell(cell)) => cell.0.into(),
                        };
                        match self.scheduler.admit_task(class, flow, deadline).await {
                            Ok(granted) => permit = Some(granted),
                            Err(error) => {
                                break self.finish_call(caller, Some(lease_number), Err(error));
                            }
                        }
                        continue;
                    }
                    Resolution::Local(lease_number) => {
                        let Ok(call) = codec::decode(body) else {
                            return self.worker.counters.malformed_frames.increment();
                        };
                        let handler = pin!(self.handlers.execute_call(target, &call));
                        let request_permit =
                            if class == WorkClass::Admitted { &mut None } else { &mut permit };
                        match self.worker.run_with_permit(request_permit, handler).await {
                            Some(Err(error)) => {
                                break self.refuse_call(caller, lease_number, &call, error).await;
                            }
                            Some(result) => (Some(lease_number), result),
                            None => {
                                self.update_attempts(caller, |it| it.was_interrupted = true);
                                continue;
                            }
                        }
                    }
                    Resolution::Remote(holder) if route.hop_limit > 0 => {
                        let route = Route {
                            lease_number: holder.lease_number,
                            hop_limit: route.hop_limit - 1,
                            timeout_ms: (deadline - self.worker.get_time().monotonic).as_millis()
                                as u32,
                            attempts: self.update_attempts(caller, |_| {}),
                            ..route
                        };
                        break self.forward_call(holder.satellite, caller, route, body);
                    }
                    Resolution::Remote(_) | Resolution::Absent => {
                        (None, Err(ErrorCode::NotHolder.into()))
                    }
                };
            break self.finish_call(caller, lease_number, result);
        }
    }

    fn forward_call(&self, holder: SatelliteId, caller: Caller, route: Route, body: &[u8]) {
        self.groups.failovers.borrow_mut().add_caller(route.target, caller.address);
        self.worker.counters.forwarded_calls.increment();
        let (relay_routes, to) = (RelayRoutes(&self.worker), self.worker.get_peer_address(holder));
        // A follower can hear a holder that it cannot reach.
        if route.attempts.newest > 1 {
            relay_routes.probe_path(to);
        }
        relay_routes.send_message(
            to,
            caller.priority,
            &PeerMessage::HolderCall(caller, route, body),
        );
    }

    /// Sends `error`. If another attempt could contradict it, this worker refuses those too, until
    /// the deadline cancels the task.
    async fn refuse_call(
        &self,
        caller: Caller,
        lease_number: LeaseNumber,
        call: &HolderCall,
        error: Error,
    ) {
        self.finish_call(caller, Some(lease_number), Err(error.clone()));
        if call.get_traits().may_contradict(&error) {
            let refusal = Execution::Refused(lease_number, error.into());
            self.executions.borrow_mut().insert(caller, refusal);
            self.receipts.borrow_mut().remove_call(caller);
            self.worker.timers.sleep_until(self.worker.get_task_deadline()).await;
        }
    }

    fn finish_call(
        &self,
        caller: Caller,
        lease_number: Option<LeaseNumber>,
        result: Result<Reply, Error>,
    ) {
        self.send_answer(caller, lease_number, self.update_attempts(caller, |_| {}), result);
    }

    /// Returns the attempts that have joined the call of `caller`, after `update`.
    fn update_attempts(&self, caller: Caller, update: impl FnOnce(&mut Attempts)) -> Attempts {
        match self.executions.borrow_mut().get_mut(&caller) {
            Some(Execution::Running(attempts)) => {
                update(attempts);
                *attempts
            }
            _ => unreachable!("a call runs until its own task has refused it"),
        }
    }

    fn send_answer(
        &self,
        caller: Caller,
        lease_number: Option<LeaseNumber>,
        attempts: Attempts,
        result: Result<Reply, Error>,
    ) {
        let reply = caller.build_reply(Answer { lease_number, attempts, result });
        RelayRoutes(&self.worker).send_message(caller.address, caller.priority, &reply);
    }
}
