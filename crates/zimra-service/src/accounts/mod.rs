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
    Accounts: CellCall -> CellReply {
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
    operation: &AccountRequest,
    terminal: u64,
) -> Result<Response, Error> {
    todo!()
}

pub(crate) fn handle_effect(
    service: &Service,
    cell: CellId,
    effect: zimra_social::accounts::Effect,
) {
}

pub(crate) fn handle_lease_released(service: &Service, cell: CellId) {}

pub(crate) fn find_home_cell(
    service: &Service,
    request: &Request,
) -> Result<Option<CellId>, Error> {
    todo!()
}

pub(crate) async fn suspend_account(
    service: &Service,
    account: admin::AccountSelector,
    is_suspended: bool,
) -> Result<(), Error> {
    todo!()
}
