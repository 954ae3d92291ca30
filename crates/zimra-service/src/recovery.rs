//! The work that follows a forced recovery.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use zimra_protocol::{CellId, Error, GroupId, SatelliteId, WorkerAddress};
use zimra_social::define_requests;
use zimra_social::recovery::AnnounceRecovery;

use crate::{CallOptions, Service};

/// The directory may need a recovery too, which takes an operator.
const ANNOUNCEMENT_RETRY_DELAY: Duration = Duration::from_secs(1);
const HANDLE_PAGE_LENGTH: u32 = 2048;

/// A replica of a cell that may have been claimed in the directory.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CellReplica {
    /// The cell and its creation attempt.
    pub group: GroupId,
    /// Whether the replica knows that its attempt has won.
    pub is_active: bool,
}

/// Returns the replicas of the called worker.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListReplicas;

define_requests! {
    Recovery: WorkerCall -> WorkerReply {
        ListReplicas -> Vec<CellReplica>,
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

pub(crate) fn handle_worker_call(
    service: &Service,
    WorkerCall::ListReplicas(_): &WorkerCall,
) -> WorkerReply {
    WorkerReply::ListReplicas(service.host.list_replicas())
}

/// Announces a forced recovery of `cell` to all other cells, unless an earlier holder has.
pub(crate) fn handle_lease_acquired(service: &Service, cell: CellId) {
    let is_due = move |service: &Service| {
        service.host.peek_cell(cell).is_some_and(|state| state.has_unannounced_recovery())
    };
    if !is_due(service) {
        return;
    }
    service.spawn_task(async move |service| {
        while is_due(&service) {
            if let Ok(cells) = service.host.list_cells().await {
                let _ = service.propose_command(cell, AnnounceRecovery(cells)).await;
            }
            service.sleep_for(ANNOUNCEMENT_RETRY_DELAY).await;
        }
    });
}

impl Service {
    /// Returns a page of the handles that the accounts of `cell` own. The first has `position` 0.
    pub async fn fetch_handles(&self, cell: CellId, position: u32) -> Result<HandlePage, Error> {
        self.call_cell(cell, ListHandles(position)).await
    }

    /// Returns the replicas of all workers of `satellite`.
    pub async fn fetch_replicas(&self, satellite: SatelliteId) -> Result<Vec<CellReplica>, Error> {
        let mut replicas = Vec::new();
        for worker in 0..self.cluster.get_worker_layout().worker_count {
            let address = WorkerAddress { satellite, worker };
            replicas.extend(self.call_worker(address, ListReplicas, CallOptions::default()).await?);
        }
        Ok(replicas)
    }
}
