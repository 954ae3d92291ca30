//! The handlers of account requests, and the authentication of all requests.

mod account_limits;
mod authentication;
mod deletion;
mod passwords;
mod profiles;
mod rate_limiter;
mod running_writes;
mod sessions;
mod sign_up_limit;
mod suspension;
#[cfg(test)]
mod tests;
mod unfinished_sign_ups;

use serde::{Deserialize, Serialize};
use zimra_protocol::admin::AccountSelector;
use zimra_protocol::api::{AccountRequest, AccountSummary, Profile, Request, Response};
use zimra_protocol::{AccountKey, CellId, Error, IdempotencyKey};
use zimra_social::accounts::{
    AccountLimit, CreateAccount, Effect, NormalizePassword, PasswordHash, SetSuspended, SourceHash,
    WriteFingerprint,
};
use zimra_social::define_requests;

pub(crate) use account_limits::{load_buckets, take_account_token};
pub(crate) use authentication::{
    admit_request, authenticate_request, check_session, decrypt_session, find_home_cell,
};
pub(crate) use deletion::{
    check_erasure_backlog, erase_accounts, handle_lease_released, list_metrics,
};
use rate_limiter::RateLimiter;
use sessions::{CommitSignIn, SignInSource};
use sign_up_limit::{CountSignUp, SignUpBuckets};
pub(crate) use suspension::{check_suspension, has_suspension};
pub(crate) use unfinished_sign_ups::finish_sign_ups;

use crate::account_versions::AccountVersion;
use crate::{Service, messaging};

#[derive(Default)]
pub(crate) struct WorkerState {
    buckets: RateLimiter<(AccountKey, AccountLimit)>,
    sign_ups: SignUpBuckets,
    failing_erasures: deletion::FailingErasures,
    pub(crate) running_writes: running_writes::RunningWrites,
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

define_requests! {
    Accounts: CellCall -> CellReply {
        CreateAccount -> u32,
        CommitSignIn -> u32,
        NormalizePassword -> (),
        SetSuspended -> (),
        GetPasswordHash -> PasswordHash,
        GetProfile -> Box<(Option<Profile>, AccountVersion)>,
        GetSummaries -> Vec<(AccountSummary, AccountVersion)>,
        IsDeleted -> bool,
        GetRelation -> (bool, bool),
    }
}

pub(crate) async fn handle_cell_call(
    service: &Service,
    cell: CellId,
    call: &CellCall,
) -> Result<CellReply, Error> {
    let read_cell = || service.host.read_cell(cell);
    Ok(match call {
        CellCall::CreateAccount(command) => {
            CellReply::CreateAccount(sessions::create_account(service, cell, command).await?)
        }
        CellCall::CommitSignIn(call) => {
            CellReply::CommitSignIn(sessions::commit_sign_in(service, cell, call).await?)
        }
        CellCall::NormalizePassword(command) => {
            CellReply::NormalizePassword(service.propose_command(cell, command.clone()).await?)
        }
        CellCall::SetSuspended(command) => {
            CellReply::SetSuspended(service.propose_command(cell, command.clone()).await?)
        }
        CellCall::GetPasswordHash(GetPasswordHash(index, source)) => {
            let hash = passwords::get_sign_in_hash(service, &*read_cell()?, *index, *source)?;
            CellReply::GetPasswordHash(hash)
        }
        CellCall::GetProfile(GetProfile(index, reader_cell)) => {
            let state = read_cell()?;
            let profile = profiles::get_local_profile(service, &state, *index).ok();
            CellReply::GetProfile(Box::new((
                profile,
                AccountVersion::from_state(&state, *index, *reader_cell),
            )))
        }
        CellCall::GetSummaries(GetSummaries(indexes, reader_cell)) => {
            let state = read_cell()?;
            let summaries = indexes
                .iter()
                .map(|&index| service.get_versioned_summary(&state, index, *reader_cell));
            CellReply::GetSummaries(summaries.collect())
        }
        &CellCall::GetRelation(GetRelation(caller, account)) => {
            let publishing = &read_cell()?.publishing;
            let is_blocking = publishing.is_blocking(caller.index, account);
            CellReply::GetRelation((publishing.is_following(caller, account), is_blocking))
        }
        CellCall::IsDeleted(IsDeleted(index)) => CellReply::IsDeleted(
            read_cell()?.accounts.get(*index).is_some_and(|it| it.is_deleted()),
        ),
    })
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
    let admit_session = || admit_request(service, request);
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
        AccountRequest::ListSessions => {
            sessions::list_sessions(service, admit_session()?).map(Response::Sessions)
        }
        AccountRequest::RevokeSession { session_id } => {
            sessions::revoke_session(service, request, *session_id).await?;
            Ok(Response::Done)
        }
        AccountRequest::GetProfile { account_id } => {
            let caller = admit_session()?.account;
            let account = account_id.map_or(Ok(caller), |id| service.decrypt_account(id))?;
            profiles::get_profile(service, caller, account).await.map(Response::Profile)
        }
        AccountRequest::LookUpHandle { handle } => {
            let caller = admit_session()?.account;
            let account = profiles::look_up_handle(service, handle).await?;
            profiles::get_profile(service, caller, account).await.map(Response::Profile)
        }
        AccountRequest::UpdateProfile { display_name, bio } => {
            let caller = admit_session()?.account;
            let (display_name, bio) = (display_name.as_deref(), bio.as_deref());
            let profile = profiles::update_profile(service, caller, key, display_name, bio);
            profile.await.map(Response::Profile)
        }
        AccountRequest::DeleteAccount { password } => {
            deletion::delete_account(service, request, password).await.map(|()| Response::Done)
        }
        AccountRequest::ChangePassword { current_password, password } => {
            let session = admit_session()?;
            passwords::change_password(service, session, key, current_password, password).await?;
            Ok(Response::Done)
        }
    }
}

/// Wakes the account's event streams, which authenticate again.
pub(crate) fn handle_effect(service: &Service, cell: CellId, effect: Effect) {
    let Effect::AccessChanged(index) = effect;
    messaging::wake_streams(service, AccountKey { cell, index });
}

pub(crate) async fn suspend_account(
    service: &Service,
    account: AccountSelector,
    is_suspended: bool,
    key: [u8; 16],
) -> Result<(), Error> {
    let AccountKey { cell, index } = match account {
        AccountSelector::Id(account_id) => service.decrypt_account(account_id)?,
        AccountSelector::Handle(handle) => profiles::look_up_handle(service, &handle).await?,
    };
    let key = IdempotencyKey::TimeOrdered(key);
    let write = WriteFingerprint::new(&key, &"suspension", &is_suspended);
    let now = service.host.get_time().wall;
    service.call_cell(cell, SetSuspended { index, is_suspended, write, now }).await
}
