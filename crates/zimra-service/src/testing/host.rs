//! The [`Host`] of one worker of a [`super::TestCluster`].

use std::cell::Ref;
use std::rc::Rc;
use std::time::Duration;

use futures::channel::{mpsc, oneshot};
use futures::future::{Either, LocalBoxFuture, pending, ready, select};
use futures::{FutureExt, StreamExt, TryFutureExt};
use rand::{Rng, RngCore};
use serde::Serialize;
use serde::de::DeserializeOwned;
use zimra_protocol::api::Receipt;
use zimra_protocol::{
    AccountKey, CellId, Error, ErrorCode, JobPool, MonotonicTime, Now, Priority, SatelliteId,
    WorkClass, WorkerAddress, codec,
};
use zimra_social::{CellState, Command, Outcome};

use super::world::{COMMIT_DELAY, JOB_DELAY, World};
use crate::{CallOptions, CellCall, CellReply, Host, JobOutput, Permit, WorkerCall, WorkerReply};

/// The time after which an unanswered cell call is sent again, beyond its `handler_time`.
const RESEND_INTERVAL: Duration = Duration::from_millis(300);

type Pending<T> = LocalBoxFuture<'static, Result<T, Error>>;

pub(super) struct TestHost {
    pub(super) world: Rc<World>,
    pub(super) address: WorkerAddress,
}

impl TestHost {
    /// Sends `call` to `locate()` now and after each `resend_interval`, until a reply or `timeout`.
    fn send_call<Call, Reply>(
        &self,
        call: Call,
        [resend_interval, timeout]: [Duration; 2],
        locate: impl Fn() -> SatelliteId + 'static,
        handle: impl AsyncFn(Call) -> Result<Reply, Error> + Clone + 'static,
    ) -> Pending<Reply>
    where
        Call: Serialize + DeserializeOwned + 'static,
        Reply: Serialize + DeserializeOwned + 'static,
    {
        let (reply_sender, mut replies) = mpsc::unbounded();
        let from = self.address.satellite;
        let send_attempt = move |world: &Rc<World>| {
            let (to, remote, handle, reply_sender) =
                (locate(), world.clone(), handle.clone(), reply_sender.clone());
            world.transmit_message([from, to], &call, move |call| {
                remote.clone().spawn_task(async move {
                    let deliver = move |reply| drop(reply_sender.unbounded_send(reply));
                    remote.transmit_message([to, from], &handle(call).await, deliver);
                });
            });
        };
        let world = self.world.clone();
        let deadline = world.get_time().monotonic + timeout;
        send_attempt(&world);
        Box::pin(async move {
            loop {
                let timer =
                    world.sleep_for(resend_interval.min(deadline - world.get_time().monotonic));
                match select(replies.next(), timer).await {
                    Either::Left((Some(reply), _)) => return reply,
                    _ if world.get_time().monotonic < deadline => send_attempt(&world),
                    _ => return Err(ErrorCode::OutcomeUnknown.into()),
                }
            }
        })
    }
}

fn locate_cell(world: &World, cell: CellId) -> SatelliteId {
    world.cells.borrow().get(&cell).map_or(SatelliteId(0), |entry| entry.holder.satellite)
}

impl Host for TestHost {
    fn get_time(&self) -> Now {
        self.world.get_time()
    }

    fn fill_random(&self, buffer: &mut [u8]) {
        self.world.random.borrow_mut().fill_bytes(buffer);
    }

    fn read_cell(&self, cell: CellId) -> Result<Ref<'_, CellState>, Error> {
        let is_holder =
            self.world.cells.borrow().get(&cell).is_some_and(|entry| entry.holder == self.address);
        let state =
            is_holder.then(|| Ref::map(self.world.cells.borrow(), |cells| &cells[&cell].state));
        state.ok_or(ErrorCode::NotHolder.into())
    }

    fn sync_standby(
        &self,
        cell: CellId,
        _: Duration,
    ) -> LocalBoxFuture<'static, Result<(), Error>> {
        if self.world.stalled_standby_cell.get() == Some(cell) {
            return pending().boxed_local();
        }
        Box::pin(async { Ok(()) })
    }

    fn confirm_lease(&self, _: CellId) -> LocalBoxFuture<'static, ()> {
        ready(()).boxed_local()
    }

    fn list_directory_voters(&self, shard: u16) -> Vec<SatelliteId> {
        self.world.schedule.get_directory_satellites(shard).into()
    }

    fn peek_cell(&self, cell: CellId) -> Option<Ref<'_, CellState>> {
        if self.world.released_cell.get() == Some(cell) {
            return Some(Ref::map(self.world.cells.borrow(), |cells| &cells[&cell].state));
        }
        self.read_cell(cell).ok().or_else(|| {
            let replica = self.world.lagging_replica.borrow();
            Ref::filter_map(replica, |it| it.as_ref().filter(|state| state.cell == cell)).ok()
        })
    }

    fn propose(
        &self,
        cell: CellId,
        command: &Command,
        priority: Priority,
    ) -> Pending<(Outcome, Receipt)> {
        let probability = self.world.refusal_probability.get();
        if probability > 0.0 && self.world.random.borrow_mut().random_bool(probability) {
            return ready(Err(ErrorCode::Overloaded.into())).boxed_local();
        }
        let (proposer, result) = oneshot::channel();
        if self.read_cell(cell).is_ok() {
            self.world.queue_proposal(cell, codec::encode(command), priority, proposer);
        }
        result.map_err(|_| ErrorCode::NotHolder.into()).boxed_local()
    }

    fn call_cell(&self, cell: CellId, call: CellCall, options: CallOptions) -> Pending<CellReply> {
        let (local, remote) = (self.world.clone(), self.world.clone());
        let handle = async move |call| {
            remote
                .run_on_holder(cell, async |service| service.handle_cell_call(cell, &call).await)
                .await
        };
        let durations = [RESEND_INTERVAL + options.handler_time, options.timeout];
        self.send_call(call, durations, move || locate_cell(&local, cell), handle)
    }

    fn call_worker(
        &self,
        to: WorkerAddress,
        call: WorkerCall,
        options: CallOptions,
    ) -> Pending<WorkerReply> {
        let service = self.world.get_service(to);
        let handle = async move |call| service.handle_worker_call(&call).await;
        self.send_call(call, [options.timeout; 2], move || to.satellite, handle)
    }

    fn is_other_host_running(&self) -> bool {
        let schedule = &self.world.schedule;
        schedule.get_constellation().list_satellites().any(|satellite| {
            schedule.get_host(satellite) != schedule.get_host(self.address.satellite)
                && self.world.get_satellite(satellite).is_reachable.get()
        })
    }

    fn locate_cell(&self, cell: CellId) -> SatelliteId {
        locate_cell(&self.world, cell)
    }

    fn is_worker_responsive(&self, _: WorkerAddress) -> bool {
        true
    }

    fn get_queue_delay(&self) -> Duration {
        self.world.queue_delay.get()
    }

    fn take_hedge_token(&self) -> bool {
        !self.world.is_hedge_budget_empty.get()
    }

    fn admit_work(&self, class: WorkClass, _: CellId) -> Pending<Permit> {
        if class == WorkClass::Background && self.world.is_background_work_stalled.get() {
            return pending().boxed_local();
        }
        if class == WorkClass::Prefetch && !self.world.queue_delay.get().is_zero() {
            return ready(Err(ErrorCode::Overloaded.into())).boxed_local();
        }
        ready(Ok(Permit::default())).boxed_local()
    }

    fn release_permit(&self) {
        self.world.released_permit_count.update(|count| count + 1);
    }

    fn create_cell(&self, cell: CellId) -> Pending<()> {
        let world = self.world.clone();
        self.world
            .sleep_for(COMMIT_DELAY)
            .map(move |()| world.create_cell(cell))
            .map(Ok)
            .boxed_local()
    }

    fn list_cells(&self) -> Pending<Vec<CellId>> {
        ready(Ok(self.world.cells.borrow().keys().copied().collect())).boxed_local()
    }

    fn get_slots(&self) -> std::sync::Arc<zimra_protocol::SlotTable> {
        self.world.slots.borrow().clone()
    }

    fn list_replicas(&self) -> crate::KnownCells {
        unreachable!("only the node core registers cells")
    }

    fn record_progress(&self, _: CellId) -> Pending<()> {
        ready(Ok(())).boxed_local()
    }

    fn claim_account(&self, account: AccountKey, sign_up: u64) -> Pending<()> {
        // The node core would delete the account.
        let claimed = self.world.claimed_accounts.borrow_mut().insert(account, sign_up);
        assert!(claimed.is_none_or(|it| it == sign_up), "another sign-up has claimed {account:?}");
        ready(Ok(())).boxed_local()
    }

    fn peek_progress(&self, _: zimra_protocol::GroupId) -> Option<crate::CellProgress> {
        unreachable!("only the node core recovers cells")
    }

    fn claim_handle(&self, handle: &str, account: AccountKey) -> Pending<AccountKey> {
        let owner = *self.world.handles.borrow_mut().entry(handle.to_owned()).or_insert(account);
        self.world.sleep_for(COMMIT_DELAY).map(move |()| Ok(owner)).boxed_local()
    }

    fn look_up_handle(&self, handle: &str) -> Pending<Option<AccountKey>> {
        if self.world.unreachable_handles.borrow().iter().any(|it| it == handle) {
            let timeout = self.world.sleep_for(CallOptions::default().timeout);
            return timeout.map(|()| Err(ErrorCode::OutcomeUnknown.into())).boxed_local();
        }
        ready(Ok(self.world.handles.borrow().get(handle).copied())).boxed_local()
    }

    fn search_handles(&self, prefix: &str, _: u32) -> Pending<Vec<(String, AccountKey)>> {
        let handles = self.world.handles.borrow().clone().into_iter();
        ready(Ok(handles.filter(|(handle, _)| handle.starts_with(prefix)).collect())).boxed_local()
    }

    fn sleep_until(&self, deadline: MonotonicTime) -> LocalBoxFuture<'static, ()> {
        self.world.sleep_for(deadline - self.get_time().monotonic)
    }

    fn spawn_task(&self, task: LocalBoxFuture<'static, ()>) {
        self.world.spawn_task(task);
    }

    fn run_job(
        &self,
        _: JobPool,
        work: Box<dyn FnOnce() -> JobOutput + Send>,
    ) -> Pending<JobOutput> {
        self.world.sleep_for(JOB_DELAY).map(|()| Ok(work())).boxed_local()
    }
}
