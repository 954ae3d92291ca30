//! The worker as the service sees it.

use std::cell::Ref;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::future::LocalBoxFuture;
use rand::RngCore;
use zimra_protocol::api::Receipt;
use zimra_protocol::{
    AccountKey, CellId, Error, ErrorCode, GroupId, JobPool, MemoryPart, MonotonicTime, Now,
    Priority, SatelliteId, SlotTable, WorkClass, WorkerAddress, codec,
};
use zimra_service::{
    CallOptions, CellCall, CellProgress, CellReplica, CellReply, Host, KnownCells, Permit,
    WorkerCall, WorkerReply,
};
use zimra_social::{CellState, Command, Outcome};

use crate::directory::{DirectoryEntry, DirectoryKey, ProgressRecorder};
use crate::groups::Groups;
use crate::ingress::scheduler::Scheduler;
use crate::io::{JobFunction, JobResult};
use crate::placement::creation::Creation;
use crate::proposals::ProposalResult;
use crate::rpc::caller::CallSender;
use crate::rpc::wire::{HolderCall, Reply, Target};
use crate::worker::Worker;

type HostFuture<T> = LocalBoxFuture<'static, Result<T, Error>>;

pub(crate) struct WorkerHost {
    pub(crate) worker: Rc<Worker>,
    pub(crate) groups: Rc<Groups>,
    pub(crate) scheduler: Rc<Scheduler>,
    pub(crate) sender: Rc<CallSender>,
    pub(crate) creation: Rc<Creation>,
    pub(crate) progress: Rc<ProgressRecorder>,
}

impl WorkerHost {
    fn find_handle_owner(
        &self,
        handle: &str,
        claim: Option<AccountKey>,
    ) -> HostFuture<Option<AccountKey>> {
        let sender = self.sender.clone();
        let key = DirectoryKey::Handle(handle.into());
        Box::pin(async move {
            match sender.call_directory(key, claim.map(DirectoryEntry::Account)).await? {
                None => Ok(None),
                Some(DirectoryEntry::Account(account)) => Ok(Some(account)),
                Some(_) => Err(ErrorCode::Internal.into()),
            }
        })
    }
}

impl Host for WorkerHost {
    fn get_time(&self) -> Now {
        self.worker.get_time()
    }

    fn fill_random(&self, buffer: &mut [u8]) {
        self.worker.random.borrow_mut().fill_bytes(buffer);
    }

    fn read_cell(&self, cell: CellId) -> Result<Ref<'_, CellState>, Error> {
        self.groups.read_cell(cell).ok_or_else(|| ErrorCode::NotHolder.into())
    }

    fn confirm_lease(&self, cell: CellId) -> LocalBoxFuture<'static, ()> {
        let groups = self.groups.clone();
        Box::pin(async move { _ = groups.confirm_lease(Target::Cell(cell)).await })
    }

    fn sync_standby(&self, cell: CellId, timeout: Duration) -> HostFuture<()> {
        let (worker, groups) = (self.worker.clone(), self.groups.clone());
        let deadline = worker.get_time().monotonic + timeout;
        Box::pin(async move {
            let sync = pin!(groups.sync_standby(Target::Cell(cell)));
            worker.timers.run_until(deadline, sync).await.unwrap_or(Ok(()))
        })
    }

    fn get_deadline(&self) -> MonotonicTime {
        self.worker.get_task_deadline()
    }

    fn list_directory_voters(&self, shard: u16) -> Vec<SatelliteId> {
        self.sender.calls.borrow().router.list_directory_voters(shard)
    }

    fn peek_cell(&self, cell: CellId) -> Option<Ref<'_, CellState>> {
        self.groups.peek_cell(cell)
    }

    fn prefetch_cells(&self, cells: &mut dyn Iterator<Item = CellId>) {
        let groups = cells.filter_map(|cell| self.groups.get_served_group(cell));
        self.groups.engine.borrow().prefetch_replicas(groups);
    }

    fn propose(
        &self,
        cell: CellId,
        command: &Command,
        priority: Priority,
    ) -> HostFuture<(Outcome, Receipt)> {
        let group = self.groups.get_served_group(cell);
        let proposal = group.map(|group| {
            let _scope = MemoryPart::Logs.enter_scope();
            self.groups.propose_command(group, codec::encode(command), priority)
        });
        Box::pin(async move {
            match proposal.ok_or(ErrorCode::NotHolder)?.await? {
                ProposalResult::Cell(outcome, receipt) => Ok((outcome, receipt)),
                _ => Err(ErrorCode::Internal.into()),
            }
        })
    }

    fn call_cell(
        &self,
        cell: CellId,
        call: CellCall,
        options: CallOptions,
    ) -> HostFuture<CellReply> {
        let sender = self.sender.clone();
        let call = HolderCall::Cell(call);
        Box::pin(async move {
            match sender.call_holder(Target::Cell(cell), &call, options).await? {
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
        let sender = self.sender.clone();
        Box::pin(async move {
            match sender.call_worker(to, call, options).await? {
                Reply::Worker(reply) => Ok(reply),
                _ => Err(ErrorCode::Internal.into()),
            }
        })
    }

    fn locate_cell(&self, cell: CellId) -> SatelliteId {
        if self.groups.get_served_group(cell).is_some() {
            return self.worker.address.satellite;
        }
        self.sender.calls.borrow_mut().locate_cell(&*self.sender, cell)
    }

    fn is_worker_responsive(&self, worker: WorkerAddress) -> bool {
        self.sender.borrow_health().is_worker_responsive(self.worker.get_time().monotonic, worker)
    }

    fn admit_work(&self, class: WorkClass, cell: CellId) -> HostFuture<Permit> {
        let (scheduler, deadline) = (self.scheduler.clone(), self.worker.get_task_deadline());
        Box::pin(async move { scheduler.admit_task(class, cell.0.into(), deadline).await })
    }

    fn release_permit(&self) {
        drop(self.worker.take_task_permit());
    }

    fn get_queue_delay(&self) -> Duration {
        self.scheduler.admission.borrow().get_queue_delay()
    }

    fn take_hedge_token(&self) -> bool {
        self.sender.calls.borrow_mut().take_hedge_token(self.worker.get_time().monotonic)
    }

    fn create_cell(&self, cell: CellId) -> HostFuture<()> {
        let creation = self.creation.clone();
        Box::pin(async move { creation.create_cell(cell).await })
    }

    fn list_cells(&self) -> HostFuture<Vec<CellId>> {
        let (sender, shard_count) =
            (self.sender.clone(), self.worker.cluster.directory_shard_count);
        Box::pin(async move {
            let mut cells = Vec::new();
            for target in (0..shard_count).map(Target::Directory) {
                let call =
                    sender.call_holder(target, &HolderCall::ListCells, CallOptions::default());
                let Reply::Cells(groups) = call.await? else {
                    return Err(ErrorCode::Internal.into());
                };
                cells.extend(groups.into_iter().filter_map(|group| match group {
                    GroupId::Cell { cell, .. } => Some(cell),
                    GroupId::Directory(_) => None,
                }));
            }
            Ok(cells)
        })
    }

    fn list_replicas(&self) -> KnownCells {
        let groups = self.groups.engine.borrow().list_groups().into_iter();
        let cells = groups.filter(|group| matches!(group, GroupId::Cell { .. }));
        let has_grown = |group| self.groups.get_status(group).is_some_and(|it| it.voters.len() > 1);
        let copies = self
            .groups
            .engine
            .borrow()
            .list_standby_copies(self.worker.get_time().monotonic)
            .map(|copy| CellReplica { group: copy.group, is_active: true })
            .collect::<Vec<_>>();
        let replicas = cells
            .map(|group| CellReplica { group, is_active: self.groups.is_active(group) })
            .filter(|replica| replica.is_active || has_grown(replica.group))
            .chain(copies)
            .collect();
        let mut recovery_counts = Vec::new();
        for (group, count) in self.groups.engine.borrow().list_recorded_recoveries() {
            if let GroupId::Cell { cell, .. } = group {
                recovery_counts.push((cell, count));
            }
        }
        KnownCells { replicas, recovery_counts, slot_digest: self.worker.get_slots().get_digest() }
    }

    fn is_other_host_running(&self) -> bool {
        self.groups.engine.borrow().is_other_host_running()
    }

    fn get_slots(&self) -> Arc<SlotTable> {
        self.worker.get_slots()
    }

    fn record_progress(&self, cell: CellId) -> HostFuture<()> {
        let progress = self.progress.clone();
        Box::pin(async move { progress.record_progress(cell).await })
    }

    fn claim_account(&self, account: AccountKey, sign_up: u64) -> HostFuture<()> {
        let progress = self.progress.clone();
        Box::pin(async move { progress.claim_account(account, sign_up).await })
    }

    fn peek_progress(&self, group: GroupId) -> Option<CellProgress> {
        self.progress.peek_progress(group)
    }

    fn claim_handle(&self, handle: &str, account: AccountKey) -> HostFuture<AccountKey> {
        let owner = self.find_handle_owner(handle, Some(account));
        Box::pin(async move { owner.await?.ok_or_else(|| ErrorCode::Internal.into()) })
    }

    fn look_up_handle(&self, handle: &str) -> HostFuture<Option<AccountKey>> {
        self.find_handle_owner(handle, None)
    }

    fn search_handles(&self, prefix: &str, limit: u32) -> HostFuture<Vec<(String, AccountKey)>> {
        let (sender, shard_count) =
            (self.sender.clone(), self.worker.cluster.directory_shard_count);
        let call = HolderCall::SearchHandles { prefix: prefix.into(), limit };
        Box::pin(async move {
            let searches = (0..shard_count).map(async |shard| {
                match sender
                    .call_holder(Target::Directory(shard), &call, CallOptions::default())
                    .await?
                {
                    Reply::Handles(entries) => Ok(entries),
                    _ => Err(Error::from(ErrorCode::Internal)),
                }
            });
            Ok(futures::future::try_join_all(searches).await?.concat())
        })
    }

    fn sleep_until(&self, deadline: MonotonicTime) -> LocalBoxFuture<'static, ()> {
        let worker = self.worker.clone();
        Box::pin(async move { worker.timers.sleep_until(deadline).await })
    }

    fn spawn_task(&self, task: LocalBoxFuture<'static, ()>) {
        self.worker.spawn_task(task);
    }

    fn run_job(&self, pool: JobPool, work: JobFunction) -> HostFuture<JobResult> {
        let receiver = self.worker.jobs.borrow_mut().submit_job(pool, work);
        Box::pin(async move { receiver?.await.map_err(|_| ErrorCode::Internal)? })
    }
}
