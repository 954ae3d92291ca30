//! Records each cell's progress in the directory, so that the loss of its newest replicas shows.
//!
//! Safety argument: an account gets no handle or session before its sign-up has claimed its index,
//! and the first claim wins. So an index is given out once, whatever happens to the cell's replicas,
//! while the shard keeps its entries. Accounts from before directory format 6 have no claim. For them,
//! a shard accepts a progress only with all accounts that it has seen, and a lease creates no account
//! before its first progress is accepted. The commit position in a progress stops a recovery election
//! from old disks, and the recovery count makes a forced recovery skip other numbers than all earlier ones.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use rustc_hash::{FxHashMap, FxHashSet};
use zimra_protocol::{
    AccountKey, CellId, Error, ErrorCode, GroupId, Priority, WorkerAddress, codec,
};
use zimra_service::{CallOptions, CellProgress, RETRY_DELAY, Service};
use zimra_social::Command;
use zimra_social::accounts::FinishSignUp;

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
/// How long a recovery election tries to reach a copy of the shard. It is below the engine's
/// `orphan_timeout`, after which the election discards the answer.
const POSITION_READ_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) struct ProgressRecorder {
    worker: Rc<Worker>,
    groups: Rc<Groups>,
    sender: Rc<CallSender>,
    /// The last accepted progress of each held group.
    accepted: RefCell<FxHashMap<GroupId, CellProgress>>,
    /// The account indexes that the present lease of each held group has claimed.
    claimed_indexes: RefCell<FxHashMap<GroupId, FxHashSet<u32>>>,
    /// The held groups whose present lease has proposed a skip.
    skipping_groups: RefCell<FxHashSet<GroupId>>,
    /// The groups for whose recovery elections a read is in flight.
    pending_reads: RefCell<FxHashSet<GroupId>>,
}

impl ProgressRecorder {
    pub(crate) fn new(worker: Rc<Worker>, groups: Rc<Groups>, sender: Rc<CallSender>) -> Self {
        groups.engine.borrow_mut().require_recorded_positions();
        let (accepted, claimed_indexes, skipping_groups, pending_reads) = Default::default();
        Self { worker, groups, sender, accepted, claimed_indexes, skipping_groups, pending_reads }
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
        self.claimed_indexes.borrow_mut().remove(&group);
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

    /// Returns once the directory has assigned the index of `account` to `sign_up`. If another history
    /// of the held cell has given it out, this deletes the account and ends the lease.
    pub(crate) async fn claim_account(
        &self,
        account: AccountKey,
        sign_up: u64,
    ) -> Result<(), Error> {
        let AccountKey { cell, index } = account;
        let get_lease = || self.groups.get_served_lease(Target::Cell(cell));
        let (group, lease_number) = get_lease().ok_or(ErrorCode::NotHolder)?;
        if self.claimed_indexes.borrow().get(&group).is_some_and(|it| it.contains(&index)) {
            return Ok(());
        }
        let claim = Some(DirectoryEntry::SignUp(sign_up));
        let owner = self.sender.call_directory(DirectoryKey::Account(account), claim).await?;
        if get_lease() != Some((group, lease_number)) {
            return Err(ErrorCode::NotHolder.into());
        }
        if owner == claim {
            self.claimed_indexes.borrow_mut().entry(group).or_default().insert(index);
            return Ok(());
        }
        let deletion = codec::encode(&Command::from(FinishSignUp { index, owns_handle: false }));
        self.groups.propose_command(group, deletion, Priority::Interactive).await?;
        self.skip_lost_numbers(group).await?;
        self.groups.engine.borrow_mut().end_lease_before(group, lease_number + 1);
        Err(ErrorCode::NotHolder.into())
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

    /// Starts a task that gives the recorded position to the recovery election of `group`. The cell's
    /// sessions must not depend on the shard, so without any copy of it the position is zero.
    pub(crate) fn start_position_read(self: &Rc<Self>, service: &Service, group: GroupId) {
        if !self.pending_reads.borrow_mut().insert(group) {
            return;
        }
        let (recorder, service) = (self.clone(), service.clone());
        self.worker.spawn_task(Box::pin(async move {
            let get_time = || recorder.worker.get_time().monotonic;
            let deadline = get_time() + POSITION_READ_TIMEOUT;
            let CellProgress { lease_number, commit_index, .. } = loop {
                match recorder.fetch_progress(&service, group).await {
                    None if get_time() < deadline => {
                        recorder.worker.timers.sleep_until(get_time() + RETRY_DELAY).await
                    }
                    progress => break progress.unwrap_or_default(),
                }
            };
            recorder.pending_reads.borrow_mut().remove(&group);
            let mut engine = recorder.groups.engine.borrow_mut();
            engine.handle_recorded_position(get_time(), group, (lease_number, commit_index));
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
