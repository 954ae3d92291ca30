//! The work that follows a forced recovery.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::time::Duration;

use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use zimra_protocol::limits::MAX_PAGE_ITEMS;
use zimra_protocol::{
    AccountKey, CellId, Error, ErrorCode, GroupId, LeaseNumber, SatelliteId, WorkClass,
    WorkerAddress,
};
use zimra_social::define_requests;
use zimra_social::publishing::{RecountPosts, build_post_finder};
use zimra_social::recovery::AnnounceRecovery;
use zimra_social::streams::StreamKey;

use crate::{CallOptions, Service, archive};

/// The directory or the archive may need a recovery too, which takes an operator.
const JOB_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_CONCURRENT_RECOUNTS: usize = 8;
const HANDLE_PAGE_LENGTH: u32 = 2048;

/// A replica of a cell that may have been claimed in the directory.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CellReplica {
    /// The cell and its creation attempt.
    pub group: GroupId,
    /// Whether the replica knows that its attempt has won.
    pub is_active: bool,
}

/// What workers know of the cells that exist, or have existed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct KnownCells {
    /// Their replicas and standby copies, except those of attempts that cannot have been claimed yet.
    pub replicas: Vec<CellReplica>,
    /// Lower bounds of the number of a cell's forced recoveries. A cell may have several.
    pub recovery_counts: Vec<(CellId, u64)>,
    /// The digest of the slot table of the worker that replies. It is not merged.
    pub slot_digest: u64,
}

impl KnownCells {
    /// Adds the entries of `other`.
    pub fn merge(&mut self, other: Self) {
        self.replicas.extend(other.replicas);
        self.recovery_counts.extend(other.recovery_counts);
    }
}

/// Returns the replicas of the called worker.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListReplicas;

/// What a cell has committed, as its directory shard records it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CellProgress {
    /// The lease number of a committed entry.
    pub lease_number: LeaseNumber,
    /// The log index of that entry.
    pub commit_index: u64,
    /// The index of the next account after that entry.
    pub next_account_index: u32,
    /// The number of ranges of ids that the cell had skipped.
    pub recovery_count: u8,
}

/// Returns the progress of this group in the called worker's copy of its directory shard, if it has one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PeekProgress(GroupId);

define_requests! {
    Recovery: WorkerCall -> WorkerReply {
        ListReplicas -> KnownCells,
        PeekProgress -> Option<CellProgress>,
    }
}

/// Returns the handles of the accounts that follow this many others.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListHandles(u32);

/// The result of [`Service::fetch_handles`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HandlePage {
    /// Account indexes with their handles.
    pub handles: Vec<(u32, Box<str>)>,
    /// The position of the next page.
    pub next_position: Option<u32>,
}

define_requests! {
    Recovery: CellCall -> CellReply {
        ListHandles -> HandlePage,
    }
}

pub(crate) fn handle_cell_call(
    service: &Service,
    cell: CellId,
    &CellCall::ListHandles(ListHandles(position)): &CellCall,
) -> Result<CellReply, Error> {
    let (state, end) = (service.host.read_cell(cell)?, position.saturating_add(HANDLE_PAGE_LENGTH));
    let next_position = Some(end).filter(|&end| end < state.get_account_count());
    Ok(CellReply::ListHandles(HandlePage {
        handles: state.list_claimed_handles(position..end),
        next_position,
    }))
}

pub(crate) fn handle_worker_call(service: &Service, call: &WorkerCall) -> WorkerReply {
    match *call {
        WorkerCall::ListReplicas(_) => WorkerReply::ListReplicas(service.host.list_replicas()),
        WorkerCall::PeekProgress(PeekProgress(group)) => {
            WorkerReply::PeekProgress(service.host.peek_progress(group))
        }
    }
}

/// What a recovery of a cell or of its archive leaves to do. Each is idempotent.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Job {
    Announcement,
    UnknownPartitions,
    PostRecounts,
}

impl Job {
    fn is_due(self, service: &Service, cell: CellId) -> bool {
        service.host.peek_cell(cell).is_some_and(|state| match self {
            Self::Announcement => state.has_unannounced_recovery(),
            Self::UnknownPartitions => state.streams.list_unknown_partitions().next().is_some(),
            Self::PostRecounts => !state.post_recounts.is_empty(),
        })
    }

    async fn run_attempt(self, service: &Service, cell: CellId) -> Result<(), Error> {
        match self {
            Self::Announcement => announce_recovery(service, cell).await,
            Self::UnknownPartitions => archive::probe_unknown_partitions(service, cell).await,
            Self::PostRecounts => recount_posts(service, cell).await,
        }
    }
}

#[derive(Default)]
pub(crate) struct WorkerState {
    running_jobs: RefCell<BTreeSet<(CellId, Job)>>,
}

/// Repeats each due [`Job`] of `cell` until it is done or the lease ends.
pub(crate) fn start_pending_work(service: &Service, cell: CellId) {
    for job in [Job::Announcement, Job::UnknownPartitions, Job::PostRecounts] {
        if job.is_due(service, cell)
            && service.recovery.running_jobs.borrow_mut().insert((cell, job))
        {
            service.spawn_task(async move |service| {
                while job.is_due(&service, cell) {
                    let _ = job.run_attempt(&service, cell).await;
                    service.sleep_for(JOB_RETRY_DELAY).await;
                }
                service.recovery.running_jobs.borrow_mut().remove(&(cell, job));
            });
        }
    }
}

async fn announce_recovery(service: &Service, cell: CellId) -> Result<(), Error> {
    service.propose_command(cell, AnnounceRecovery(service.host.list_cells().await?)).await?;
    // The command takes effect only after the upgrade of the rules, which makes the other jobs due.
    start_pending_work(service, cell);
    Ok(())
}

/// An author whose partition is unreadable holds back no other.
async fn recount_posts(service: &Service, cell: CellId) -> Result<(), Error> {
    let indexes =
        Vec::from_iter(service.host.read_cell(cell)?.post_recounts.iter().map(|it| *it.0));
    let recount = async |index| _ = recount_author(service, AccountKey { cell, index }).await;
    stream::iter(indexes).for_each_concurrent(MAX_CONCURRENT_RECOUNTS, recount).await;
    Ok(())
}

async fn recount_author(service: &Service, author: AccountKey) -> Result<(), Error> {
    let AccountKey { cell, index } = author;
    let find_progress =
        || service.host.read_cell(cell).map(|state| state.post_recounts.get(&index).copied());
    while let Some(progress) = find_progress()? {
        service.host.admit_work(WorkClass::Background, cell).await?;
        let previous = progress.next_sequence.saturating_sub(MAX_PAGE_ITEMS);
        let sequences = u64::from(previous) + 1..=progress.next_sequence.into();
        let records = service.read_records(StreamKey::Posts(author), sequences).await?;
        let live_count = records.iter().filter(|(_, it)| it.get_payload().is_some()).count() as u32;
        let next_sequence = build_post_finder(&*service.host.read_cell(cell)?, author)(previous);
        let command = RecountPosts { index, progress, live_count, next_sequence };
        service.propose_in_background(cell, command).await?;
    }
    Ok(())
}

impl Service {
    /// Returns a page of the handles that the accounts of `cell` own. The first has `position` 0.
    pub async fn fetch_handles(&self, cell: CellId, position: u32) -> Result<HandlePage, Error> {
        self.call_cell(cell, ListHandles(position)).await
    }

    /// Returns the progress of `group` in the copy of its directory shard on `worker`, which may be stale.
    pub async fn fetch_progress_copy(
        &self,
        worker: WorkerAddress,
        group: GroupId,
        options: CallOptions,
    ) -> Result<Option<CellProgress>, Error> {
        self.call_worker(worker, PeekProgress(group), options).await
    }

    /// Returns the replicas of all workers of `satellite`.
    pub async fn fetch_replicas(&self, satellite: SatelliteId) -> Result<KnownCells, Error> {
        let mut cells = KnownCells::default();
        for worker in 0..self.cluster.get_worker_layout().worker_count {
            let address = WorkerAddress { satellite, worker };
            let reply = self.call_worker(address, ListReplicas, CallOptions::default()).await?;
            if !self.host.get_slots().is_confirmed_by(reply.slot_digest) {
                return Err(ErrorCode::Unavailable.into());
            }
            cells.merge(reply);
        }
        Ok(cells)
    }
}
