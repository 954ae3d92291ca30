//! The work that follows a forced recovery.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use zimra_protocol::{CellId, Error, GroupId, SatelliteId, WorkerAddress};
use zimra_social::define_requests;
use zimra_social::recovery::AnnounceRecovery;

use crate::{CallOptions, Service};

/// The directory may need a recovery too, which takes an operator.
const ANNOUNCEMENT_RETRY_DELAY: Duration = Duration::from_secs(1);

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
