//! The worker as the service sees it.

use std::cell::Ref;
use std::rc::Rc;
use std::time::Duration;

use futures::future::LocalBoxFuture;
use rand::RngCore;
use zimra_protocol::api::Receipt;
use zimra_protocol::{
    AccountKey, CellId, Error, ErrorCode, JobPool, MonotonicTime, Now, Priority, SatelliteId,
    WorkerAddress, codec,
};
use zimra_service::{CallOptions, CellCall, CellReply, Host, WorkerCall, WorkerReply};
use zimra_social::{CellState, Command, Outcome};

use crate::directory::{DirectoryEntry, DirectoryKey};
use crate::io::{JobFunction, JobResult};
use crate::proposals::ProposalResult;
use crate::wire::{HolderCall, Reply, Target};
use crate::worker::Worker;

type HostFuture<T> = LocalBoxFuture<'static, Result<T, Error>>;

pub(crate) struct WorkerHost(pub(crate) Rc<Worker>);

impl WorkerHost {
    fn find_handle_owner(
        &self,
        handle: &str,
        claim: Option<AccountKey>,
    ) -> HostFuture<Option<AccountKey>> {
        let worker = self.0.clone();
        let key = DirectoryKey::Handle(handle.into());
        Box::pin(async move {
            match worker.call_directory(key, claim.map(DirectoryEntry::Account)).await? {
                None => Ok(None),
                Some(DirectoryEntry::Account(account)) => Ok(Some(account)),
                Some(DirectoryEntry::Attempt(_)) => Err(ErrorCode::Internal.into()),
            }
        })
    }
}

impl Host for WorkerHost {
    fn get_time(&self) -> Now {
        self.0.get_time()
    }

    fn fill_random(&self, buffer: &mut [u8]) {
        self.0.random.borrow_mut().fill_bytes(buffer);
    }

    fn read_cell(&self, cell: CellId) -> Result<Ref<'_, CellState>, Error> {
        self.0.read_cell(cell).ok_or_else(|| ErrorCode::NotHolder.into())
    }

    fn peek_cell(&self, cell: CellId) -> Option<Ref<'_, CellState>> {
        self.0.peek_cell(cell)
    }

    fn prefetch_cells(&self, cells: &mut dyn Iterator<Item = CellId>) {
        let groups = cells.filter_map(|cell| self.0.get_served_group(cell));
        self.0.engine.borrow().prefetch_replicas(groups);
    }

    fn propose(
        &self,
        cell: CellId,
        command: &Command,
        priority: Priority,
    ) -> HostFuture<(Outcome, Receipt)> {
        let group = self.0.get_served_group(cell);
        let proposal =
            group.map(|group| self.0.propose_command(group, codec::encode(command), priority));
        Box::pin(async move {
            match proposal.ok_or(ErrorCode::NotHolder)?.await? {
                ProposalResult::Cell(outcome, receipt) => Ok((outcome, receipt)),
                _ => Err(ErrorCode::Internal.into()),
            }
        })
    }

    fn expedite_round(&self) {
        self.0.expedite_round();
    }

    fn call_cell(
        &self,
        cell: CellId,
        call: CellCall,
        options: CallOptions,
    ) -> HostFuture<CellReply> {
        let worker = self.0.clone();
        let call = HolderCall::Cell(call);
        Box::pin(async move {
            match worker.call_holder(Target::Cell(cell), &call, options).await? {
                Reply::Cell(reply) => Ok(reply),
                _ => Err(ErrorCode::Internal.into()),
            }
        })
    }

    fn call_worker(
        &self,
        to: WorkerAddress,
        call: WorkerCall,
        options: CallOptions,
    ) -> HostFuture<WorkerReply> {
        let worker = self.0.clone();
        Box::pin(async move {
            match worker.call_worker(to, call, options).await? {
                Reply::Worker(reply) => Ok(reply),
                _ => Err(ErrorCode::Internal.into()),
            }
        })
    }

    fn locate_cell(&self, cell: CellId) -> SatelliteId {
        if self.0.get_served_group(cell).is_some() {
            return self.0.address.satellite;
        }
        self.0.router.borrow_mut().guess_holder(self.0.get_time(), Target::Cell(cell), 0)
    }

    fn get_queue_delay(&self) -> Duration {
        self.0.get_queue_delay()
    }

    fn get_longest_queue_delay(&self) -> Duration {
        self.0.reduce_queue_delays(Duration::max)
    }

    fn create_cell(&self, cell: CellId) -> HostFuture<()> {
        let worker = self.0.clone();
        Box::pin(async move { worker.create_cell(cell).await })
    }

    fn claim_handle(&self, handle: &str, account: AccountKey) -> HostFuture<AccountKey> {
        let owner = self.find_handle_owner(handle, Some(account));
        Box::pin(async move { owner.await?.ok_or_else(|| ErrorCode::Internal.into()) })
    }

    fn look_up_handle(&self, handle: &str) -> HostFuture<Option<AccountKey>> {
        self.find_handle_owner(handle, None)
    }

    fn sleep_until(&self, deadline: MonotonicTime) -> LocalBoxFuture<'static, ()> {
        let worker = self.0.clone();
        Box::pin(async move { worker.timers.sleep_until(deadline).await })
    }

    fn spawn_task(&self, task: LocalBoxFuture<'static, ()>) {
        self.0.spawn_task(task);
    }

    fn run_job(&self, pool: JobPool, work: JobFunction) -> HostFuture<JobResult> {
        let receiver = self.0.jobs.borrow_mut().submit_job(pool, work);
        Box::pin(async move { receiver?.await.map_err(|_| ErrorCode::Internal.into()) })
    }
}
