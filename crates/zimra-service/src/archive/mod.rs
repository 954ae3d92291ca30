//! Placeholder, to be replaced by the module's owner.
#![allow(unused)]

use serde::{Deserialize, Serialize};
use zimra_protocol::api::*;
use zimra_protocol::*;
use zimra_social::{CellState, define_requests};

use crate::Service;

#[derive(Default)]
pub(crate) struct WorkerState {}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Example;

define_requests! {
    Archive: WorkerCall -> WorkerReply {
        Example -> u64,
    }
}

pub(crate) async fn handle_worker_call(
    service: &Service,
    call: &WorkerCall,
) -> Result<WorkerReply, Error> {
    todo!()
}

pub(crate) fn handle_lease_acquired(service: &Service, cell: CellId) {}

pub(crate) fn handle_lease_released(service: &Service, cell: CellId) {}

pub(crate) fn list_metrics(service: &Service) -> Vec<(&'static str, u64)> {
    Vec::new()
}

pub(crate) struct Holder {}

impl Holder {
    pub(crate) fn new(store: std::sync::Arc<dyn KeyValueStore>) -> Self {
        Self {}
    }
}
