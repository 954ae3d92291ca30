//! Deletes an account, and then erases its posts, follows and messages in the background.
//!
//! The remaining work is replicated, and each step is idempotent, so every holder continues it.

use std::cell::RefCell;
use std::time::Duration;

use futures::future::join;
use futures::{FutureExt, StreamExt, stream};
use rustc_hash::FxHashMap;
use zimra_protocol::api::{Password, Request};
use zimra_protocol::{AccountKey, CellId, Error, ErrorCode, MonotonicTime};
use zimra_social::accounts::{DeleteAccount, EraseAccountData, RecordErasure};

use super::passwords::{get_confirmation_hash, hash_confirmation, verify_password};
use super::{admit_request, decrypt_session};
use crate::Service;
use crate::messaging::{ERASURE_CALL_INTERVAL, EraseSender};
use crate::results::WriteRequest;
use crate::steps::STEP_ITEM_COUNT;

/// A cell erases no more of a deleted account while this many erasures wait for the archive.
const MAX_PENDING_ERASURES: usize = 16_384;
/// An erasure whose steps have all failed for this long is reported. A tenure is longer.
const STALL_DURATION: Duration = Duration::from_secs(30);

/// For each cell, since when all steps of its erasures have failed.
#[derive(Default)]
pub(super) struct FailingErasures(RefCell<FxHashMap<CellId, MonotonicTime>>);

pub(crate) fn handle_lease_released(service: &Service, cell: CellId) {
    service.accounts.failing_erasures.0.borrow_mut().remove(&cell);
}

pub(crate) fn list_metrics(service: &Service) -> Vec<(&'static str, u64)> {
    let start_times = service.accounts.failing_erasures.0.borrow();
    let now = service.host.get_time().monotonic;
    let stall_count = start_times.values().filter(|&&start| now - start > STALL_DURATION).count();
    vec![("stalled_account_erasures", stall_count as u64)]
}

pub(super) async fn delete_account(
    service: &Service,
    request: &Request,
    password: &Password,
) -> Result<(), Error> {
    if is_repeat(service, request)? {
        return Ok(());
    }
    let session = admit_request(service, request)?;
    let (check, _) =
        verify_password(service, password, get_confirmation_hash(service, session)?).await?;
    let key = request.idempotency_key.as_ref();
    let identity =
        (session.number, hash_confirmation(service, session.account, key, password).await?);
    let AccountKey { cell, index } = session.account;
    service.advance_clock(cell);
    let command = DeleteAccount { index, session_number: session.number, check };
    service
        .propose_write(WriteRequest::new(session.account, key.zip(Some(identity))), command)
        .await
}

/// Returns whether the session of `request` has already deleted its account.
fn is_repeat(service: &Service, request: &Request) -> Result<bool, Error> {
    let Some(token) = &request.token else { return Ok(false) };
    let session = decrypt_session(service, token)?;
    let state = service.host.read_cell(session.account.cell)?;
    let account = state.accounts.get(session.account.index);
    Ok(account
        .is_some_and(|it| it.is_deleted() && it.has_token(session.number, &token.hash_secret())))
}

/// Returns `Overloaded` while the archive is behind with the erasures of `cell`, which the cell stores.
pub(crate) fn check_erasure_backlog(service: &Service, cell: CellId) -> Result<(), Error> {
    match service.host.read_cell(cell)?.streams.count_pending_erasures() {
        ..MAX_PENDING_ERASURES => Ok(()),
        _ => Err(ErrorCode::Overloaded.into()),
    }
}

/// Takes one step for each deleted account of `cell` and each of its conversations. So the newest
/// messages of all conversations go first, and a failure holds back no other step.
pub(crate) async fn erase_accounts(service: &Service, cell: CellId) -> Result<(), Error> {
    let conversations = {
        let erasures = &service.host.read_cell(cell)?.erasures;
        Vec::from_iter(erasures.conversations.iter().map(|(&key, &next)| (key, next)))
    };
    let call_count = conversations.len().min(STEP_ITEM_COUNT) as u32;
    let calls = conversations.into_iter().map(|((index, conversation), end_sequence)| {
        let sender = AccountKey { cell, index };
        EraseSender { conversation, sender, end_sequence, call_count }
    });
    let start = service.host.get_time().monotonic;
    let steps = stream::iter(calls.zip(0..)).map(async |(call, index)| {
        service.host.sleep_until(start + ERASURE_CALL_INTERVAL * index).await;
        erase_page(service, call).await
    });
    let page_results = steps.buffer_unordered(STEP_ITEM_COUNT).collect::<Vec<_>>().shared();
    // Follower counts are due within 10 s, so the local steps go on while the conversations wait.
    let local_steps = async {
        while erase_local_data(service, cell).await? && page_results.peek().is_none() {}
        Ok(())
    };
    let has_local_data = !service.host.read_cell(cell)?.erasures.accounts.is_empty();
    let (local_result, mut results) = join(local_steps, page_results.clone()).await;
    results.extend(has_local_data.then_some(local_result));
    // `Overloaded` waits for an archiver or an outbox, each of which reports its own stall.
    let is_failure =
        |it: &Result<(), Error>| it.as_ref().is_err_and(|it| it.code != ErrorCode::Overloaded);
    let mut start_times = service.accounts.failing_erasures.0.borrow_mut();
    if results.iter().all(is_failure) {
        start_times.entry(cell).or_insert(service.host.get_time().monotonic);
    } else {
        start_times.remove(&cell);
    }
    results.into_iter().collect()
}

/// Takes one step for each account that has posts or follows left. Returns whether there was any.
async fn erase_local_data(service: &Service, cell: CellId) -> Result<bool, Error> {
    let indexes =
        Vec::from_iter(service.host.read_cell(cell)?.erasures.accounts.iter().map(|it| *it.0));
    for &index in &indexes {
        check_erasure_backlog(service, cell)?;
        service.propose_in_background(cell, EraseAccountData(index)).await?;
    }
    Ok(!indexes.is_empty())
}

async fn erase_page(service: &Service, call: EraseSender) -> Result<(), Error> {
    let EraseSender { conversation, sender, .. } = call;
    let home_cell = conversation.get_home_cell();
    let call = service.call_monitored_cell(home_cell, call);
    let first_erased_sequence =
        service.skip_if_unreachable(home_cell, call).await?.ok_or(ErrorCode::Unavailable)?;
    let command = RecordErasure { index: sender.index, conversation, first_erased_sequence };
    service.propose_in_background(sender.cell, command).await
}
