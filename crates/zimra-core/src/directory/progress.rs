//! Records each cell's progress in the directory, so that the loss of its newest replicas shows.
//!
//! Safety argument: a shard accepts a progress only from the highest lease that it has seen, and only
//! with all accounts that it has seen. A lease creates no account before its first progress is
//! accepted, and an account gets no handle or session before a progress that includes it is. So an
//! account index is given out once, whatever happens to the cell's replicas, while the shard keeps
//! its entry. The commit position in it stops a recovery election from old disks, and the recovery
//! count makes a forced recovery skip other numbers than all earlier ones.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use rustc_hash::{FxHashMap, FxHashSet};
use zimra_protocol::{CellId, Error, ErrorCode, GroupId, Priority, WorkerAddress, codec};
use zimra_service::{CallOptions, CellProgress, Service};
use zimra_social::Command;

use super::{DirectoryEntry, DirectoryKey};
use crate::group_state::GroupState;
use crate::groups::Groups;
use crate::rpc::caller::CallSender;
use crate::rpc::wire::Target;
use crate::worker::Worker;

/// The time from the start of a lease to its first record, which keeps that out of a failover. It
/// doubles after each failure.
const FIRST_RECORD_DELAY: Duration = Duration::from_secs(1);
const MAX_RECORD_DELAY: Duration = Duration::from_secs(16);
/// A lease that came by transfer serves before its first commit.
const COMMIT_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// Covers the longest round trip and a new connection.
const COPY_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) struct ProgressRecorder {
    worker: Rc<Worker>,
    groups: Rc<Groups>,
    sender: Rc<CallSender>,
    /// The last accepted progress of each held group.
    accepted: RefCell<FxHashMap<GroupId, CellProgress>>,
    /// The held groups whose present lease has proposed a skip.
    skipping_groups: RefCell<FxHashSet<GroupId>>,
    /// The groups for whose recovery elections a read is in flight.
    pending_reads: RefCell<FxHashSet<GroupId>>,
}

impl ProgressRecorder {
    pub(crate) fn new(worker: Rc<Worker>, groups: Rc<Groups>, sender: Rc<CallSender>) -> Self {
        groups.engine.borrow_mut().require_recorded_positions();
        let (accepted, skipping_groups, pending_reads) = Default::default();
        Self { worker, groups, sender, accepted, skipping_groups, pending_reads }
    }

    /// Runs on the holder of `cell`, and returns once its lease is recorded.
    pub(crate) async fn record_lease(&self, cell: CellId) {
        let mut delay = FIRST_RECORD_DELAY;
        loop {
            self.worker.timers.sleep_until(self.worker.get_time().monotonic + delay).await;
            if self.record_progress(cell).await.is_ok() {
                return;
            }
            delay = (2 * delay).min(MAX_RECORD_DELAY);
        }
    }

    pub(crate) fn handle_lease_released(&self, group: GroupId) {
        self.accepted.borrow_mut().remove(&group);
        self.skipping_groups.borrow_mut().remove(&group);
    }

    /// Returns once the directory has accepted the present lease and accounts of the held `cell`.
    pub(crate) async fn record_progress(&self, cell: CellId) -> Result<(), Error> {
        let (group, lease_number) =
            self.groups.get_served_lease(Target::Cell(cell)).ok_or(ErrorCode::NotHolder)?;
        let get_progress = || {
            let is_held =
                self.groups.get_served_lease(Target::Cell(cell)) == Some((group, lease_number));
            self.find_local_progress(group).filter(|_| is_held).ok_or(ErrorCode::NotHolder)
        };
        let account_end = get_progress()?.next_account_index;
        let is_sufficient = |it: &CellProgress| {
            it.lease_number == lease_number && it.next_account_index >= account_end
        };
        while !self.accepted.borrow().get(&group).is_some_and(is_sufficient) {
            let progress = get_progress()?;
            if progress.lease_number < lease_number {
                let time = self.worker.get_time().monotonic + COMMIT_POLL_INTERVAL;
                self.worker.timers.sleep_until(time).await;
                continue;
            }
            let recorded = self.call_shard(group, Some(progress)).await?;
            let current = get_progress()?;
            let lacks_accounts = recorded.next_account_index > current.next_account_index;
            if lacks_accounts && recorded.lease_number <= lease_number {
                self.skip_lost_numbers(group).await?;
            }
            if lacks_accounts || recorded > current {
                // After a skip, the next lease starts the work that follows a loss.
                let next_lease_number = recorded.lease_number.max(lease_number + 1);
                self.groups.engine.borrow_mut().end_lease_before(group, next_lease_number);
                return Err(ErrorCode::NotHolder.into());
            }
            self.accepted.borrow_mut().insert(group, recorded);
        }
        get_progress().map(drop).map_err(Error::from)
    }

    /// Skips one range of ids in each lease, however many tasks find that accounts are lost.
    async fn skip_lost_numbers(&self, group: GroupId) -> Result<(), Error> {
        if !self.skipping_groups.borrow_mut().insert(group) {
            return Err(ErrorCode::Unavailable.into());
        }
        tracing::error!(
            ?group,
            "the cell lacks accounts that the directory records: skipping their ids"
        );
        let command = codec::encode(&Command::SkipLostNumbers);
        self.groups.propose_command(group, command, Priority::Interactive).await.map(drop)
    }

    fn find_local_progress(&self, group: GroupId) -> Option<CellProgress> {
        let engine = self.groups.engine.borrow();
        let (lease_number, commit_index) = engine.get_commit_position(group)?;
        let state = engine.get_state(group)?.as_cell()?;
        Some(CellProgress {
            lease_number,
            commit_index,
            next_account_index: state.get_next_account_index(),
            recovery_count: state.streams.gaps.count_recoveries(),
        })
    }

    /// Returns the recorded progress of `group`, after offering `progress` to the shard's holder.
    async fn call_shard(
        &self,
        group: GroupId,
        progress: Option<CellProgress>,
    ) -> Result<CellProgress, Error> {
        let claim = progress.map(DirectoryEntry::Progress);
        match self.sender.call_directory(DirectoryKey::Progress(group), claim).await? {
            Some(DirectoryEntry::Progress(recorded)) => Ok(recorded),
            Some(_) => Err(ErrorCode::Internal.into()),
            None => Ok(CellProgress::default()),
        }
    }

    /// Starts a task that gives the recorded position to the recovery election of `group`. While
    /// the shard has no holder, its copies answer, so that the cell's sessions do not wait for it.
    pub(crate) fn start_position_read(self: &Rc<Self>, service: &Service, group: GroupId) {
        if !self.pending_reads.borrow_mut().insert(group) {
            return;
        }
        let (recorder, service) = (self.clone(), service.clone());
        self.worker.spawn_task(Box::pin(async move {
            let progress = recorder.fetch_progress(&service, group).await;
            recorder.pending_reads.borrow_mut().remove(&group);
            if let Some(CellProgress { lease_number, commit_index, .. }) = progress {
                let now = recorder.worker.get_time().monotonic;
                let mut engine = recorder.groups.engine.borrow_mut();
                engine.handle_recorded_position(now, group, (lease_number, commit_index));
            }
        }));
    }

    /// Returns the progress of `group` from the holder of its shard, or else the highest in the
    /// reachable copies, if there are any.
    pub(crate) async fn fetch_progress(
        &self,
        service: &Service,
        group: GroupId,
    ) -> Option<CellProgress> {
        if let Ok(progress) = self.call_shard(group, None).await {
            return Some(progress);
        }
        let shard = self.select_shard(group);
        let worker =
            GroupId::Directory(shard).select_worker(self.worker.cluster.get_worker_layout());
        let options = CallOptions { timeout: COPY_TIMEOUT, ..CallOptions::default() };
        // The failed call to the holder has searched for the voters.
        let satellites = self.sender.calls.borrow().router.list_directory_voters(shard);
        let calls = satellites.into_iter().map(|satellite| {
            service.fetch_progress_copy(WorkerAddress { satellite, worker }, group, options)
        });
        join_all(calls).await.into_iter().flatten().max()?
    }

    /// Returns the progress of `group` in the local copy of its shard, if there is one.
    pub(crate) fn peek_progress(&self, group: GroupId) -> Option<CellProgress> {
        match self.groups.engine.borrow().get_state(GroupId::Directory(self.select_shard(group)))? {
            GroupState::Directory(state) => Some(state.get_progress(group)),
            _ => None,
        }
    }

    fn select_shard(&self, group: GroupId) -> u16 {
        DirectoryKey::Progress(group).select_shard(self.worker.cluster.directory_shard_count)
    }
}
