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
    Publishing: CellCall -> CellReply {
        Example -> u64,
    }
}

pub(crate) async fn handle_cell_call(
    service: &Service,
    cell: CellId,
    call: &CellCall,
) -> Result<CellReply, Error> {
    todo!()
}

define_requests! {
    Publishing: WorkerCall -> WorkerReply {
        Example -> u64,
    }
}

pub(crate) async fn handle_worker_call(
    service: &Service,
    call: &WorkerCall,
) -> Result<WorkerReply, Error> {
    todo!()
}

pub(crate) async fn handle_request(
    service: &Service,
    request: &Request,
    operation: &PostRequest,
) -> Result<Response, Error> {
    todo!()
}

pub(crate) fn handle_effect(
    service: &Service,
    cell: CellId,
    effect: zimra_social::publishing::Effect,
) {
}

pub(crate) fn handle_lease_released(
    service: &Service,
    cell: CellId,
    successor: Option<SatelliteId>,
) {
}

pub(crate) fn list_metrics(service: &Service) -> Vec<(&'static str, u64)> {
    Vec::new()
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Attachment;

pub(crate) fn build_envelopes(
    service: &Service,
    state: &CellState,
    topic: zimra_social::publishing::Topic,
    versions: zimra_social::outbox::Versions,
    envelopes: &mut Vec<crate::outbox::Envelope>,
) {
}

pub(crate) fn accept_attachment(service: &Service, attachment: &Attachment) {}

pub(crate) fn try_handle_request(service: &Service, request: &Request) -> Option<Response> {
    None
}

pub(crate) fn prepare_handoff(
    service: &Service,
    cell: CellId,
    successor: SatelliteId,
    at: MonotonicTime,
) {
}

pub(crate) struct SatelliteState {}

impl SatelliteState {
    pub(crate) fn new(cluster: &zimra_config::ClusterConfig) -> Self {
        Self {}
    }
}
