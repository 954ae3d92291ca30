//! Deletes an account, and then erases its posts, follows and messages in the background.
//!
//! The remaining work is replicated, and each step is idempotent, so every holder continues it.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use futures::future::try_join_all;
use futures::{StreamExt, stream};
use rustc_hash::FxHashMap;
use zimra_protocol::api::{Password, Request, Response};
use zimra_protocol::{AccountKey, CellId, Error, ErrorCode, MonotonicTime};
use zimra_social::CellState;
use zimra_social::accounts::{DeleteAccount, EraseAccountData, RecordErasure};
use zimra_social::moderation::CloseAccount;
use zimra_social::streams::ResultKind;

use super::confirmations::{Confirmation, confirm_password};
use super::decrypt_session;
use crate::messaging::{ERASURE_CALL_INTERVAL, EraseSender, commit_hidden_names};
use crate::steps::{STEP_ITEM_COUNT, run_jobs};
use crate::writes::{Caller, WriteId, WriteOperation};
use crate::{RETRY_DELAY, Service};

/// A cell erases no more of a deleted account while this many erasures wait for the archive.
const MAX_PENDING_ERASURES: usize = 16_384;
/// The steps through one account's posts and follows that may await their commit.
const MAX_LOCAL_STEPS: usize = 32;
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

pub(super) struct AccountDeletion<'a>(&'a Password);

impl<'a> WriteOperation<'a> for AccountDeletion<'a> {
    type Input = &'a Password;
    type Identity = WriteId;

    fn prepare_write(caller: Caller<'a>, password: Self::Input) -> Result<(Self, WriteId), Error> {
        Ok((Self(password), WriteId::new(caller, ResultKind::Refusals, |key| key)))
    }

    async fn apply_write(self, caller: Caller<'a>, id: WriteId) -> Result<Response, Error> {
        let Caller { service, account, session_number, .. } = caller;
        let Confirmation { check, hash, first_session_number } =
            confirm_password(caller, &id, self.0).await?;
        let id = id.with_content(&(first_session_number, hash));
        service.advance_clock(account.cell);
        service
            .propose_write(&id, DeleteAccount { index: account.index, session_number, check })
            .await?;
        finish_deletion(service, account).await.map(|()| Response::Done)
    }
}

/// Deletes an account for an operator, on the holder of `cell`.
pub(crate) async fn close_account(
    service: &Service,
    cell: CellId,
    command: &CloseAccount,
) -> Result<(), Error> {
    service.propose_command(cell, command.clone()).await?;
    finish_deletion(service, AccountKey { cell, index: command.0 }).await
}

async fn finish_deletion(service: &Service, account: AccountKey) -> Result<(), Error> {
    if let Some(state) = service.host.peek_cell(account.cell) {
        crate::media::start_expiry(service, &state);
    }
    commit_hidden_names(service, account).await
}

/// Returns the account of `request`, if the session of `request` has already deleted it.
pub(super) fn find_deleted_account(
    service: &Service,
    request: &Request,
) -> Result<Option<AccountKey>, Error> {
    let Some(token) = &request.token else { return Ok(None) };
    let session = decrypt_session(service, token)?;
    let state = service.host.read_cell(session.account.cell)?;
    let account = state.accounts.get(session.account.index);
    Ok(account
        .filter(|it| it.is_deleted() && it.has_token(session.number, &token.hash_secret()))
        .map(|_| session.account))
}

/// Returns `Overloaded` while the archive is behind with the erasures of `cell`, which the cell stores.
pub(crate) fn check_erasure_backlog(service: &Service, cell: CellId) -> Result<(), Error> {
    match service.host.read_cell(cell)?.streams.count_pending_erasures() {
        ..MAX_PENDING_ERASURES => Ok(()),
        _ => Err(ErrorCode::Overloaded.into()),
    }
}

/// A part of the erasure of the account with this index.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum ErasureJob {
    PostsAndFollows(u32),
    Conversations(u32),
}

/// The earliest start of the next step of the jobs that share a rate.
struct SharedSchedule(Cell<MonotonicTime>);

impl SharedSchedule {
    async fn wait_for_slot(&self, service: &Service) {
        let start = self.0.get().max(service.host.get_time().monotonic);
        self.0.set(start + ERASURE_CALL_INTERVAL);
        service.host.sleep_until(start).await;
    }
}

/// Erases the deleted accounts of `cell`. Their jobs take turns, so none waits for the end of another.
pub(crate) async fn erase_accounts(service: &Service, cell: CellId) -> Result<(), Error> {
    let now = service.host.get_time().monotonic;
    let [local_schedule, call_schedule] = &[(); 2].map(|()| SharedSchedule(Cell::new(now)));
    let list_jobs = |state: &CellState| {
        let local_jobs =
            state.erasures.accounts.iter().map(|it| ErasureJob::PostsAndFollows(*it.0));
        local_jobs.chain(state.erasures.list_senders().map(ErasureJob::Conversations)).collect()
    };
    run_jobs(service, cell, list_jobs, |job| async move {
        let results = match job {
            ErasureJob::PostsAndFollows(index) => {
                vec![erase_local_data(service, AccountKey { cell, index }, local_schedule).await]
            }
            ErasureJob::Conversations(index) => {
                erase_pages(service, AccountKey { cell, index }, call_schedule).await
            }
        };
        record_results(service, cell, &results);
        if results.iter().any(Result::is_err) {
            service.sleep_for(RETRY_DELAY).await;
        }
        Ok(())
    })
    .await
}

fn record_results(service: &Service, cell: CellId, results: &[Result<(), Error>]) {
    // `Overloaded` waits for an archiver or an outbox, each of which reports its own stall.
    let is_failure =
        |it: &Result<(), Error>| it.as_ref().is_err_and(|it| it.code != ErrorCode::Overloaded);
    let mut start_times = service.accounts.failing_erasures.0.borrow_mut();
    if !results.is_empty() && results.iter().all(is_failure) {
        start_times.entry(cell).or_insert(service.host.get_time().monotonic);
    } else {
        start_times.remove(&cell);
    }
}

/// Follower counts are due within 10 s, so the steps of one commit double while any work remains.
async fn erase_local_data(
    service: &Service,
    AccountKey { cell, index }: AccountKey,
    schedule: &SharedSchedule,
) -> Result<(), Error> {
    let mut step_count = 1;
    while service.host.read_cell(cell)?.erasures.accounts.contains_key(&index) {
        try_join_all((0..step_count).map(async |_| {
            schedule.wait_for_slot(service).await;
            check_erasure_backlog(service, cell)?;
            service.propose_in_background(cell, EraseAccountData(index)).await
        }))
        .await?;
        step_count = (2 * step_count).min(MAX_LOCAL_STEPS);
    }
    Ok(())
}

/// Takes one step in each conversation of `sender`. So the newest messages of all go first, and a
/// failure holds back no other step.
async fn erase_pages(
    service: &Service,
    sender: AccountKey,
    schedule: &SharedSchedule,
) -> Vec<Result<(), Error>> {
    let calls = service.host.read_cell(sender.cell).map(|state| {
        let call_count = state.erasures.conversations.len().min(STEP_ITEM_COUNT) as u32;
        let conversations = state.erasures.list_conversations(sender.index);
        Vec::from_iter(conversations.map(|(conversation, end_sequence)| EraseSender {
            conversation,
            sender,
            end_sequence,
            call_count,
        }))
    });
    let calls = match calls {
        Ok(calls) => stream::iter(calls),
        Err(error) => return vec![Err(error)],
    };
    let due_calls = calls.then(async |call| {
        if !service.check_unreachable(call.conversation.get_home_cell()) {
            schedule.wait_for_slot(service).await;
        }
        call
    });
    due_calls
        .map(|call| erase_page(service, call))
        .buffer_unordered(STEP_ITEM_COUNT)
        .collect()
        .await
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
