//! [`CallSender`]: lets tasks make calls, and wait for their results.

use std::cell::{RefCell, RefMut};
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::channel::oneshot;
use rand::Rng;
use zimra_protocol::{
    Error, ErrorCode, LeaseNumber, MonotonicTime, Now, Priority, WorkerAddress, codec,
};
use zimra_service::{CallOptions, WorkerCall};

use crate::directory::{DirectoryCall, DirectoryEntry, DirectoryKey, DirectoryReply};
use crate::groups::Groups;
use crate::health_table::HealthTable;
use crate::ingress::scheduler::Scheduler;
use crate::rpc::calls::{Calls, Context, Destination, NewCall};
use crate::rpc::handlers::Handlers;
use crate::rpc::relay_routes::RelayRoutes;
use crate::rpc::unreachable_targets::UnreachableTargets;
use crate::rpc::wire::{CallTraits, HolderCall, PeerMessage, Reply, Resolution, Target};
use crate::worker::{TaskTicket, Worker};

pub(crate) struct CallSender {
    worker: Rc<Worker>,
    groups: Rc<Groups>,
    scheduler: Rc<Scheduler>,
    handlers: Rc<Handlers>,
    unreachable_targets: RefCell<UnreachableTargets>,
    pub(crate) calls: RefCell<Calls<oneshot::Sender<Result<Reply, Error>>>>,
}

impl CallSender {
    pub(crate) fn borrow_health(&self) -> RefMut<'_, HealthTable> {
        RefMut::map(self.calls.borrow_mut(), |calls| &mut calls.router.peers)
    }

    pub(crate) fn new(
        worker: Rc<Worker>,
        groups: Rc<Groups>,
        scheduler: Rc<Scheduler>,
        handlers: Rc<Handlers>,
        work_scale: usize,
    ) -> Self {
        let Worker { address, cluster, schedule, random, .. } = &*worker;
        let first_id = random.borrow_mut().random_range(0..1 << 55);
        let calls = Calls::new(
            *address,
            cluster.get_worker_layout(),
            schedule.clone(),
            first_id,
            work_scale,
        )
        .into();
        Self { worker, groups, scheduler, handlers, unreachable_targets: RefCell::default(), calls }
    }

    /// Sends the attempts that are due, and wakes the tasks whose calls have ended.
    pub(crate) fn advance_calls(&self) {
        let mut calls = self.calls.borrow_mut();
        calls.advance(self);
        calls.drain_results().for_each(|(sender, result)| _ = sender.send(result));
    }

    /// Sends `call` to the worker `to`, once.
    pub(crate) async fn call_worker(
        &self,
        to: WorkerAddress,
        call: WorkerCall,
        options: CallOptions,
    ) -> Result<Reply, Error> {
        let request = NewCall {
            destination: Destination::Worker(to),
            body: codec::encode(&{ call }),
            traits: CallTraits::default(),
            priority: options.priority,
            deadline: self.compute_deadline(options),
            handler_time: options.handler_time,
            was_interrupted: false,
        };
        self.run_call(request).await
    }

    /// Executes `call` on the holder of `target`, at least once.
    pub(crate) async fn call_holder(
        &self,
        target: Target,
        call: &HolderCall,
        options: CallOptions,
    ) -> Result<Reply, Error> {
        let deadline = self.compute_deadline(options);
        let own_target = self.worker.get_task_ticket().map(|it| it.ticket.group.into());
        if own_target.is_some_and(|it| target != it || !self.is_local(target)) {
            self.confirm_write_ticket(call, deadline).await?;
        }
        // A call that runs locally needs neither an id nor an encoding.
        let is_local = self.is_local(target);
        if is_local {
            let handler = pin!(self.handlers.execute_call(target, call));
            let result = self.worker.run_with_deadline(deadline, handler).await;
            if let Some(result) = result.ok_or(ErrorCode::OutcomeUnknown)? {
                return result;
            }
            self.confirm_write_ticket(call, deadline).await?;
        }
        let request = NewCall {
            destination: Destination::Holder(target),
            body: codec::encode(call),
            traits: call.get_traits(),
            priority: options.priority,
            deadline,
            handler_time: options.handler_time.max(call.estimate_handler_time()),
            was_interrupted: is_local,
        };
        self.run_call(request).await
    }

    /// Waits until a client's write may pass `call` to another holder. That one trusts this one's
    /// checks of the token and the blocks, which a replaced holder makes on an old state.
    async fn confirm_write_ticket(
        &self,
        call: &HolderCall,
        deadline: MonotonicTime,
    ) -> Result<(), Error> {
        if let Some(TaskTicket { ticket, is_client_write: true }) = self.worker.get_task_ticket()
            && !matches!(call, HolderCall::Cell(call) if call.is_preliminary_read())
        {
            let confirmation = Box::pin(self.groups.confirm_ticket(ticket));
            let is_confirmed = self.worker.timers.run_until(deadline, confirmation).await;
            if !is_confirmed.ok_or(ErrorCode::OutcomeUnknown)? {
                return Err(ErrorCode::NotHolder.into());
            }
        }
        Ok(())
    }

    /// Returns the entry of `key`, after setting it to `claim` if it has none.
    pub(crate) async fn call_directory(
        &self,
        key: DirectoryKey,
        claim: Option<DirectoryEntry>,
    ) -> Result<Option<DirectoryEntry>, Error> {
        Ok(self.fetch_directory_reply(key, claim).await?.entry)
    }

    pub(crate) async fn fetch_directory_reply(
        &self,
        key: DirectoryKey,
        claim: Option<DirectoryEntry>,
    ) -> Result<DirectoryReply, Error> {
        let target = Target::Directory(key.select_shard(self.worker.cluster.directory_shard_count));
        let call = HolderCall::Directory(DirectoryCall { key, claim });
        match self.call_holder(target, &call, CallOptions::default()).await? {
            Reply::Directory(reply) => Ok(reply),
            _ => Err(ErrorCode::Internal.into()),
        }
    }

    /// Returns whether a call to `target` has timed out, and none has been answered since.
    pub(crate) fn is_unreachable(&self, target: Target) -> bool {
        self.unreachable_targets.borrow().contains(target)
    }

    fn is_local(&self, target: Target) -> bool {
        let lease_number = self.calls.borrow().router.get_lease_number(target);
        matches!(self.resolve_target(target, lease_number), Resolution::Local(_))
    }

    fn compute_deadline(&self, options: CallOptions) -> MonotonicTime {
        self.worker.get_task_deadline().min(self.worker.get_time().monotonic + options.timeout)
    }

    async fn run_call(&self, request: NewCall) -> Result<Reply, Error> {
        let NewCall { destination, deadline, traits, was_interrupted, .. } = request;
        let _permit = match destination {
            // A refusal must mean that the call has not run.
            Destination::Holder(target) if !was_interrupted => {
                let take_permit = || self.worker.take_task_permit();
                self.unreachable_targets.borrow_mut().exchange_permit(
                    target,
                    traits.is_read,
                    take_permit,
                )?
            }
            _ => None,
        };
        let (sender, receiver) = oneshot::channel();
        let id = self.calls.borrow_mut().start_call(self, request, sender);
        let _guard = CallGuard { sender: self, id, destination, deadline };
        let result = receiver.await.map_err(|_| ErrorCode::OutcomeUnknown)?;
        if let Destination::Holder(target) = destination
            && self.worker.get_time().monotonic < deadline
        {
            self.unreachable_targets.borrow_mut().record_answer(target);
        }
        result
    }
}

impl Context for CallSender {
    fn get_time(&self) -> Now {
        self.worker.get_time()
    }

    fn resolve_target(&self, target: Target, minimum_lease_number: LeaseNumber) -> Resolution {
        self.groups.resolve_target(target, minimum_lease_number)
    }

    fn get_queue_delay(&self) -> Duration {
        self.scheduler.admission.borrow().get_queue_delay()
    }

    fn send_message(&self, to: WorkerAddress, priority: Priority, message: &PeerMessage) {
        RelayRoutes(&self.worker).send_message(to, priority, message);
    }

    fn probe_path(&self, to: WorkerAddress) {
        RelayRoutes(&self.worker).probe_path(to);
    }
}

/// Ends the attempts of a call whose task is cancelled, and records its timeout.
struct CallGuard<'a> {
    sender: &'a CallSender,
    id: u64,
    destination: Destination,
    deadline: MonotonicTime,
}

impl Drop for CallGuard<'_> {
    fn drop(&mut self) {
        self.sender.calls.borrow_mut().cancel_call(self.id);
        if let Destination::Holder(target) = self.destination
            && self.sender.worker.get_time().monotonic >= self.deadline
        {
            self.sender.unreachable_targets.borrow_mut().record_timeout(target);
        }
    }
}
