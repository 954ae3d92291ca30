//! The handlers of account requests, and the authentication of all requests.

mod account_limits;
mod authentication;
mod confirmations;
mod deletion;
mod lookups;
mod passwords;
mod profiles;
mod rate_limiter;
mod recovery_codes;
mod sessions;
mod settings;
mod sign_up_limit;
#[cfg(test)]
mod tests;
mod unfinished_sign_ups;

use serde::{Deserialize, Serialize};
use zimra_protocol::admin::AccountSelector;
use zimra_protocol::api::{AccountRequest, AccountSummary, Profile, Request, Response};
use zimra_protocol::{AccountKey, CellId, Error, IdempotencyKey};
use zimra_social::accounts::{
    AccountLimit, CreateAccount, Effect, IssueRecoveryCode, NormalizePassword, PasswordHash,
    SetSuspended, SourceHash, WriteFingerprint,
};
use zimra_social::define_requests;

pub(crate) use account_limits::{load_buckets, take_account_token};
pub(crate) use authentication::{
    admit_read, admit_write, authenticate_request, check_session, decrypt_session, find_home_cell,
    require_token,
};
use deletion::AccountDeletion;
pub(crate) use deletion::{
    check_erasure_backlog, close_account, erase_accounts, handle_lease_released, list_metrics,
};
pub(crate) use lookups::{list_visible_accounts, take_search_token};
use passwords::PasswordChange;
use profiles::ProfileUpdate;
pub(crate) use rate_limiter::RateLimiter;
pub(crate) use recovery_codes::issue_code;
use recovery_codes::{CheckCode, CodeCreation, CommitRecovery, GetRecoveredHash};
pub(crate) use sessions::list_sessions;
use sessions::{CommitSignIn, SignInSource};
pub(crate) use settings::build_settings;
use sign_up_limit::{CountSignUp, SignUpBuckets};
pub(crate) use unfinished_sign_ups::finish_sign_ups;

use crate::account_versions::AccountVersion;
use crate::block_filter::{BlockPair, FindBlocks};
use crate::calls::define_cell_calls;
use crate::writes::{FenceWrite, execute_write, fence_write};
use crate::{Service, messaging, push};

#[derive(Default)]
pub(crate) struct WorkerState {
    buckets: RateLimiter<(AccountKey, AccountLimit)>,
    sign_ups: SignUpBuckets,
    failing_erasures: deletion::FailingErasures,
}

/// Asks for the password hash of the account with this index, for a sign-in from this source.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetPasswordHash(u32, SourceHash);

/// Asks for the profile of the account with this index, for a reader in this cell. A hidden account has none.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetProfile(u32, CellId);

/// Asks the cell of the first account whether that follows the second, and whether it blocks it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetRelation(AccountKey, AccountKey);

/// Asks for the summaries of the accounts with these indexes, for a reader in this cell.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetSummaries(pub(crate) Vec<u32>, pub(crate) CellId);

/// Asks whether the account with this index is deleted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IsDeleted(pub(crate) u32);

define_cell_calls! {
    Accounts(service, cell, call) {
        CreateAccount -> u32 = sessions::create_account(service, cell, call).await,
        CommitSignIn -> u32 = sessions::commit_sign_in(service, cell, call).await,
        NormalizePassword -> () = service.propose_command(cell, call.clone()).await,
        SetSuspended -> () = service.propose_command(cell, call.clone()).await,
        GetPasswordHash -> PasswordHash = passwords::get_sign_in_hash(service, cell, call),
        GetProfile -> Box<(Option<Profile>, AccountVersion)> =
            profiles::get_versioned_profile(service, cell, call),
        GetSummaries -> Vec<(AccountSummary, AccountVersion)> =
            profiles::get_versioned_summaries(service, cell, call),
        IsDeleted -> bool = service.host.read_cell(cell)
            .map(|state| state.accounts.get(call.0).is_some_and(|it| it.is_deleted())),
        GetRelation -> (bool, bool) = profiles::get_relation(service, call),
        FenceWrite -> bool = Box::pin(fence_write(service, call)).await,
        CheckCode -> () = recovery_codes::check_code(service, cell, call),
        CommitRecovery -> u32 = Box::pin(recovery_codes::commit_recovery(service, cell, call)).await,
        IssueRecoveryCode -> () = {
            service.advance_clock(cell);
            service.propose_command(cell, call.clone()).await
        },
        FindBlocks -> Vec<BlockPair> = crate::block_filter::find_blocks(service, call),
        GetRecoveredHash -> PasswordHash = recovery_codes::get_recovered_hash(service, cell, call),
    }
}

define_requests! {
    Accounts: WorkerCall -> WorkerReply {
        CountSignUp -> Result<(), Error>,
    }
}

pub(crate) fn handle_worker_call(service: &Service, call: &WorkerCall) -> WorkerReply {
    let WorkerCall::CountSignUp(call) = call;
    WorkerReply::CountSignUp(sign_up_limit::count_sign_up(service, call))
}

pub(crate) async fn handle_request(
    service: &Service,
    request: &Request,
    operation: &AccountRequest,
    terminal: u64,
) -> Result<Response, Error> {
    let admit_session = || admit_read(service, request);
    let key = request.idempotency_key.as_ref();
    key.filter(|_| request.token.is_none()).map(IdempotencyKey::validate).transpose()?;
    match operation {
        AccountRequest::SignUp { handle, password, latitude, longitude, source } => {
            let cell = sessions::select_home_cell(service, *latitude, *longitude)?;
            let source = SignInSource { key, terminal, client: *source };
            let credentials = sessions::sign_up(service, source, handle, password, cell);
            credentials.await.map(Response::Credentials)
        }
        AccountRequest::SignIn { handle, password, source } => {
            let source = SignInSource { key, terminal, client: *source };
            sessions::sign_in(service, source, handle, password).await.map(Response::Credentials)
        }
        AccountRequest::GetAccounts { account_ids, handles } => {
            let lookup =
                lookups::get_accounts(service, admit_session()?.account, account_ids, handles);
            Box::pin(lookup).await.map(Response::Accounts)
        }
        AccountRequest::SearchAccounts { prefix, limit } => {
            let search =
                lookups::search_accounts(service, admit_session()?.account, prefix, *limit);
            Box::pin(search).await.map(Response::Accounts)
        }
        AccountRequest::Recover { handle, code, password } => {
            recovery_codes::recover_account(service, key, handle, *code, password)
                .await
                .map(Response::Recovery)
        }
        AccountRequest::CreateRecoveryCode { password } => {
            execute_write::<CodeCreation>(service, request, password).await
        }
        AccountRequest::Report { target, reason, comment } => {
            execute_write::<crate::moderation::ReportWrite>(
                service,
                request,
                (target, *reason, comment),
            )
            .await
        }
        &AccountRequest::Export { cursor } => {
            let session = admit_session()?;
            crate::moderation::export_page(service, session.account, Some(session.number), cursor)
                .await
                .map(Response::Export)
        }
        AccountRequest::ListSessions => {
            sessions::list_sessions(service, admit_session()?).map(Response::Sessions)
        }
        &AccountRequest::RevokeSession { session_id } => {
            sessions::revoke_session(service, request, session_id).await
        }
        AccountRequest::GetProfile { account_id } => {
            let caller = admit_session()?.account;
            let account = account_id.map_or(Ok(caller), |id| service.decrypt_account(id))?;
            profiles::read_profile(service, caller, account).await
        }
        AccountRequest::GetSettings => settings::get_settings(service, admit_session()?.account),
        &AccountRequest::UpdateSettings { share_read_position, conversations_from } => {
            let input = (share_read_position, conversations_from);
            execute_write::<settings::SettingsUpdate>(service, request, input).await
        }
        AccountRequest::GetPushStatus => push::get_status(service, admit_session()?),
        AccountRequest::SetPushSubscription { subscription } => {
            let subscription = subscription.as_deref();
            execute_write::<push::SubscriptionChange>(service, request, subscription).await
        }
        AccountRequest::LookUpHandle { handle } => {
            let caller = admit_session()?.account;
            let account = profiles::look_up_handle(service, handle).await?;
            profiles::read_profile(service, caller, account).await
        }
        AccountRequest::UpdateProfile { display_name, bio } => {
            let input = (display_name.as_deref(), bio.as_deref());
            execute_write::<ProfileUpdate>(service, request, input).await
        }
        AccountRequest::DeleteAccount { password } => {
            if let Some(account) = deletion::find_deleted_account(service, request)? {
                return messaging::commit_hidden_names(service, account)
                    .await
                    .map(|()| Response::Done);
            }
            execute_write::<AccountDeletion>(service, request, password).await
        }
        AccountRequest::ChangePassword { current_password, password } => {
            execute_write::<PasswordChange>(service, request, (current_password, password)).await
        }
    }
}

/// Wakes the account's event streams, which authenticate again.
pub(crate) fn handle_effect(service: &Service, cell: CellId, effect: Effect) {
    let Effect::AccessChanged(index) = effect;
    messaging::wake_streams(service, AccountKey { cell, index });
}

pub(crate) async fn resolve_account(
    service: &Service,
    account: &AccountSelector,
) -> Result<AccountKey, Error> {
    match account {
        AccountSelector::Id(account_id) => service.decrypt_account(*account_id),
        AccountSelector::Handle(handle) => profiles::look_up_handle(service, handle).await,
    }
}

pub(crate) async fn suspend_account(
    service: &Service,
    AccountKey { cell, index }: AccountKey,
    is_suspended: bool,
    key: [u8; 16],
) -> Result<(), Error> {
    let key = IdempotencyKey::TimeOrdered(key);
    let write = WriteFingerprint::new(&key, &"suspension", &is_suspended);
    let now = service.host.get_time().wall;
    service.call_cell(cell, SetSuspended { index, is_suspended, write, now }).await
}
