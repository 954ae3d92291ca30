//! The work that follows a forced recovery.

use serde::{Deserialize, Serialize};
use zimra_protocol::{Error, GroupId, SatelliteId, WorkerAddress};
use zimra_social::define_requests;

use crate::{CallOptions, Service};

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
