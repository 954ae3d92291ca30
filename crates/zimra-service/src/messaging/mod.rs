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
    Messaging: CellCall -> CellReply {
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

pub(crate) async fn handle_request(
    service: &Service,
    request: &Request,
    operation: &ConversationRequest,
) -> Result<Response, Error> {
    todo!()
}

pub(crate) fn handle_effect(
    service: &Service,
    cell: CellId,
    effect: zimra_social::messaging::Effect,
) {
}

pub(crate) fn handle_lease_released(service: &Service, cell: CellId) {}

pub(crate) fn list_metrics(service: &Service) -> Vec<(&'static str, u64)> {
    Vec::new()
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Attachment;

pub(crate) fn build_envelopes(
    service: &Service,
    state: &CellState,
    topic: zimra_social::messaging::Topic,
    versions: zimra_social::outbox::Versions,
    envelopes: &mut Vec<crate::outbox::Envelope>,
) {
}

pub(crate) fn accept_attachment(service: &Service, attachment: &Attachment) {}

pub(crate) async fn stream_events(
    service: &Service,
    token: Token,
    since: Option<Cursor>,
    send: impl Fn(Vec<Event>, Cursor),
) -> Error {
    todo!()
}

pub(crate) fn wake_streams(service: &Service, account: AccountKey) {}
