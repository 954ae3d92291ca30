//! Finishes the sign-ups that were interrupted, and deletes the accounts that lost their handles.
//!
//! The holder claims the handle as the sign-up would have. To delete an account whose handle is free
//! instead would let a late claim give that handle to a deleted account, for good.

use futures::{StreamExt, stream};
use zimra_protocol::hash::hash_value;
use zimra_protocol::{AccountKey, Error};
use zimra_social::CellState;
use zimra_social::accounts::{FinishSignUp, PasswordHash};

use crate::Service;
use crate::steps::STEP_ITEM_COUNT;

/// The sign-ups of one call. The next one takes those that remain.
const MAX_SIGN_UP_COUNT: usize = 1024;

/// Starts a task for the unfinished sign-ups of `state`, if it has any.
pub(crate) fn finish_sign_ups(service: &Service, state: &CellState) {
    let indexes = state.unfinished_sign_ups.iter().take(MAX_SIGN_UP_COUNT);
    let sign_ups = Vec::from_iter(indexes.filter_map(|(&index, ())| {
        let account = state.accounts.get(index).filter(|it| it.password.is_some())?;
        Some((AccountKey { cell: state.cell, index }, account.handle.clone()))
    }));
    if !sign_ups.is_empty() {
        let cell = state.cell;
        service.spawn_task(async move |service| {
            if service.host.record_progress(cell).await.is_err() {
                return;
            }
            let finish = async |(account, handle): (_, Box<str>)| {
                drop(finish_sign_up(&service, account, &handle).await);
            };
            stream::iter(sign_ups).for_each_concurrent(STEP_ITEM_COUNT, finish).await;
        });
    }
}

/// Claims the id of `account` for its sign-up, which the random salt of its first `password` identifies.
pub(super) async fn claim_account(
    service: &Service,
    account: AccountKey,
    password: PasswordHash,
) -> Result<(), Error> {
    service.host.claim_account(account, u64::from_le_bytes(hash_value(&password.salt))).await
}

/// Claims the id of `account`, unless its sign-up has finished.
pub(super) async fn claim_if_unfinished(
    service: &Service,
    account: AccountKey,
) -> Result<(), Error> {
    let password = service.host.read_cell(account.cell)?.find_sign_up_hash(account.index);
    let Some(password) = password else { return Ok(()) };
    claim_account(service, account, password).await
}

async fn finish_sign_up(service: &Service, account: AccountKey, handle: &str) -> Result<(), Error> {
    claim_if_unfinished(service, account).await?;
    let owns_handle = service.host.claim_handle(handle, account).await? == account;
    let command = FinishSignUp { index: account.index, owns_handle };
    service.propose_in_background(account.cell, command).await
}
