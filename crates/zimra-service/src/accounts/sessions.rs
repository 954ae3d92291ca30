//! Sign-up, sign-in, and the listing and revocation of sessions.
//!
//! A sign-up commits the account before it claims the handle, so a handle never names a missing
//! account. The account's cell cleans up after one that is interrupted in between, or loses the handle.

use futures::FutureExt;
use serde::{Deserialize, Serialize};
use zimra_orbit::{Location, LocationError};
use zimra_protocol::api::{Credentials, Password, Request, Response, SessionInfo};
use zimra_protocol::hash::hash_value;
use zimra_protocol::{
    AccountKey, CellId, Error, ErrorCode, IdempotencyKey, SessionId, SessionKey, Token,
};
use zimra_social::accounts::{
    AccountLimit, CreateAccount, NormalizePassword, OpenSession, OpenSessionV1, PasswordCheck,
    PasswordHash, RevokeSession, SourceHash,
};
use zimra_social::streams::{ResultKind, ResultQuery};
use zimra_social::{Command, TypedRequest};

use super::authentication::authenticate_revocation_token;
use super::passwords::{create_check, hash_password, normalize_new_password, verify_password};
use super::sign_up_limit::admit_sign_up;
use super::unfinished_sign_ups::{claim_account, claim_if_unfinished};
use super::{GetPasswordHash, take_account_token};
use crate::service::require_output;
use crate::validation::{create_field_error, normalize_handle};
use crate::writes::{Caller, WriteId, WriteOperation, execute_write, is_stored_for_closed_session};
use crate::{CallOptions, Service};

/// Asks an account's home cell to open a session, once for each `key`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CommitSignIn {
    pub(super) command: OpenSession,
    pub(super) key: IdempotencyKey,
}

/// Where a password was entered, and in which request.
#[derive(Clone, Copy)]
pub(super) struct SignInSource<'a> {
    /// The key of the request.
    pub(super) key: Option<&'a IdempotencyKey>,
    /// The sender, as its connection authenticates it.
    pub(super) terminal: u64,
    /// The client of that terminal, as the terminal reports it.
    pub(super) client: u64,
}

impl SignInSource<'_> {
    /// The hash covers the account's id, so stored hashes link no accounts and reveal no address to
    /// someone without the id key.
    fn to_hash(self, service: &Service, account: AccountKey) -> SourceHash {
        let account_id = service.shared.cipher.encrypt_original_account(account);
        hash_value(&(account_id, self.terminal, self.client))
    }
}

impl Service {
    /// Returns a key for a request that opens a session, and has none.
    pub(super) fn generate_key(&self) -> IdempotencyKey {
        IdempotencyKey::Text(SessionId(self.generate_random_bytes()).to_string().into())
    }
}

/// Creates an account. If the handle's owner has the same password, signs in to that account.
pub(super) async fn sign_up(
    service: &Service,
    source: SignInSource<'_>,
    handle: &str,
    password: &Password,
    cell: CellId,
) -> Result<Credentials, Error> {
    let handle = normalize_handle(handle)?;
    let new_password = normalize_new_password(password)?;
    let admission = admit_sign_up(service, source.terminal)?;
    // The lookup shares the round trip of the admission, whose refusal comes first.
    let lookup = service.host.look_up_handle(&handle).map(Ok);
    let ((), owner) = futures::try_join!(admission, lookup)?;
    if let Some(owner) = owner? {
        return repeat_sign_up(service, source, owner, password).await;
    }
    if service.cluster.reserved_handles.iter().any(|it| it.eq_ignore_ascii_case(&handle)) {
        return Err(
            Error::new(ErrorCode::HandleTaken, "the handle is reserved").with_field("handle")
        );
    }
    let hash = hash_password(service, new_password, service.generate_random_bytes());
    let (hash, ()) = futures::try_join!(hash, service.host.create_cell(cell))?;
    let now = service.host.get_time().wall;
    let stored_hash = hash.to_stored(service.get_cluster_rules());
    let command = CreateAccount { handle: handle.clone(), password: stored_hash, now };
    // A handoff restarts the handler, which waits for the directory twice. The request has the time.
    let options = CallOptions::default();
    let options = CallOptions { timeout: 2 * options.timeout, ..options };
    let account = AccountKey { cell, index: service.call_cell_with(cell, command, options).await? };
    let owner = service.host.claim_handle(&handle, account).await?;
    if owner != account {
        // The handle was free during this request, so no earlier one that it retries has claimed it.
        let result = repeat_sign_up(service, source, owner, password).await;
        return result.map_err(|error| refuse_handle_if(ErrorCode::RateLimited, error));
    }
    open_session(service, source, account, create_check(service, Some(hash.salt)), hash).await
}

/// Runs on the holder of `cell`, and returns an index that no lost account has had.
pub(super) async fn create_account(
    service: &Service,
    cell: CellId,
    command: &CreateAccount,
) -> Result<u32, Error> {
    // New accounts would hide from the directory that the cell has lost others.
    service.host.record_progress(cell).await?;
    let index = service.propose_command(cell, command.clone()).await?;
    let claim = claim_account(service, AccountKey { cell, index }, command.password);
    futures::try_join!(claim, service.host.record_progress(cell))?;
    Ok(index)
}

/// Returns the home cell of an account that signs up at the coordinates.
pub(super) fn select_home_cell(
    service: &Service,
    latitude: f64,
    longitude: f64,
) -> Result<CellId, Error> {
    let location = Location::new(latitude, longitude).map_err(|error| match error {
        LocationError::Longitude(_) => create_field_error("longitude", error.to_string()),
        _ => create_field_error("latitude", error.to_string()),
    })?;
    service.schedule.find_covered_location(location).map(Location::to_cell).ok_or_else(|| {
        let detail = format!("the constellation does not cover latitude {latitude}");
        Error::new(ErrorCode::OutsideCoverage, detail).with_field("latitude")
    })
}

/// This tests a password like a sign-in, so it counts towards the same limit.
async fn repeat_sign_up(
    service: &Service,
    source: SignInSource<'_>,
    owner: AccountKey,
    password: &Password,
) -> Result<Credentials, Error> {
    let result = sign_in_to_account(service, source, owner, password).await;
    result.map_err(|error| refuse_handle_if(ErrorCode::InvalidCredentials, error))
}

fn refuse_handle_if(code: ErrorCode, error: Error) -> Error {
    if error.code == code {
        Error::from(ErrorCode::HandleTaken).with_field("handle")
    } else {
        error
    }
}

/// An unknown handle is refused without hashing: any user can look handles up anyway. No cell stores
/// that refusal, which the client learns from its field.
pub(super) async fn sign_in(
    service: &Service,
    source: SignInSource<'_>,
    handle: &str,
    password: &Password,
) -> Result<Credentials, Error> {
    let owner = service.host.look_up_handle(&normalize_handle(handle)?).await?;
    let owner =
        owner.ok_or_else(|| Error::from(ErrorCode::InvalidCredentials).with_field("handle"))?;
    sign_in_to_account(service, source, owner, password).await
}

async fn sign_in_to_account(
    service: &Service,
    source: SignInSource<'_>,
    account: AccountKey,
    password: &Password,
) -> Result<Credentials, Error> {
    let call = GetPasswordHash(account.index, source.to_hash(service, account));
    let hash = service.call_cell(account.cell, call).await?;
    let (check, normalized_hash) = verify_password(service, password, hash).await?;
    let credentials = open_session(service, source, account, check, normalized_hash).await?;
    if normalized_hash.to_verifier() != hash.to_verifier() {
        let password = normalized_hash.to_stored(service.get_cluster_rules());
        let command = NormalizePassword { index: account.index, password };
        // The next sign-in makes up for a failure.
        drop(service.call_cell(account.cell, command).await);
    }
    Ok(credentials)
}

/// Every execution of a request derives the same token, from the `hash` of the password that it has.
/// The cell stores only a verifier of that hash, so its data and the id key do not reveal the token.
async fn open_session(
    service: &Service,
    source: SignInSource<'_>,
    account: AccountKey,
    check: PasswordCheck,
    hash: PasswordHash,
) -> Result<Credentials, Error> {
    let cipher = &service.shared.cipher;
    let key = source.key.cloned().unwrap_or_else(|| service.generate_key());
    let secret = hash_value(&(cipher.derive_secret(account), hash.output, &key));
    let check =
        PasswordCheck { attempt: u32::from_le_bytes(hash_value(&("attempt", secret))), ..check };
    let mut token = Token { session_id: SessionId([0; 16]), secret };
    let sign_in = OpenSessionV1 { index: account.index, check, token_hash: token.hash_secret() };
    let command = OpenSession { sign_in, source: source.to_hash(service, account) };
    let number = service.call_cell(account.cell, CommitSignIn { command, key }).await?;
    token.session_id = cipher.encrypt_session(SessionKey { account, number });
    Ok(Credentials { account_id: cipher.encrypt_account(account), token })
}

/// Runs on the holder of the account's home cell, and returns the number of the session.
pub(super) async fn commit_sign_in(
    service: &Service,
    cell: CellId,
    CommitSignIn { command, key }: &CommitSignIn,
) -> Result<u32, Error> {
    let account = AccountKey { cell, index: command.sign_in.index };
    // A handle may name this index, although another history of the cell gave it out.
    claim_if_unfinished(service, account).await?;
    let (location, now) = ((account, ResultKind::Changes), service.host.get_time().wall);
    service.advance_clock(cell);
    // Anybody can send a wrong password, which must not make the owner's writes search the archive.
    let query =
        ResultQuery::new(location, account, key, &("sign-in", key), now).with_scope(&"sign-in");
    let outcome = service.propose_with_query(cell, Some(query), command.clone()).await?;
    require_output(<OpenSession as TypedRequest<Command, _>>::extract_output(outcome))
}

pub(crate) fn list_sessions(
    service: &Service,
    caller: SessionKey,
) -> Result<Vec<SessionInfo>, Error> {
    let state = service.host.read_cell(caller.account.cell)?;
    let sessions = &state.accounts.require_account(caller.account.index)?.sessions;
    let cipher = &service.shared.cipher;
    let descriptions = sessions.iter().map(|session| SessionInfo {
        session_id: cipher.encrypt_session(SessionKey { number: session.number, ..caller }),
        created_at: session.created_at,
        is_current: session.number == caller.number,
    });
    Ok(descriptions.collect())
}

/// Revokes `session_id`. A sign-out revokes its own token, so only its stored result identifies a repeat.
pub(super) async fn revoke_session(
    service: &Service,
    request: &Request,
    session_id: SessionId,
) -> Result<Response, Error> {
    if request.token.is_some_and(|token| token.session_id == session_id) {
        let caller = Caller::from_request(service, request)?;
        let id = WriteId::from_request(caller);
        if let Some(session) = authenticate_revocation_token(service, request)? {
            caller.key.map(IdempotencyKey::validate).transpose()?;
            return service
                .propose_write(&id, build_revocation(session))
                .await
                .map(|_| Response::Done);
        }
        if is_stored_for_closed_session(caller, &id).await {
            return Ok(Response::Done);
        }
    }
    execute_write::<SessionRevocation>(service, request, session_id).await
}

fn build_revocation(session: SessionKey) -> RevokeSession {
    RevokeSession { index: session.account.index, session_number: session.number }
}

/// Session numbers are never reused, so a repeat at any age changes nothing.
struct SessionRevocation(SessionKey);

impl<'a> WriteOperation<'a> for SessionRevocation {
    type Input = SessionId;
    type Identity = WriteId;

    fn prepare_write(
        caller: Caller<'a>,
        session_id: Self::Input,
    ) -> Result<(Self, WriteId), Error> {
        let Caller { service, request, account, session_number: number, .. } = caller;
        // A token keeps the id of its sign-in, which may be of an earlier restore generation.
        let is_own = request.token.is_some_and(|token| token.session_id == session_id);
        (is_own.then_some(SessionKey { account, number }))
            .or_else(|| service.shared.cipher.decrypt_current_session(session_id))
            .filter(|session| session.account == account)
            .map(|session| (Self(session), WriteId::from_request(caller)))
            .ok_or_else(|| Error::new(ErrorCode::NotFound, "the session does not exist"))
    }

    async fn apply_write(self, caller: Caller<'a>, id: WriteId) -> Result<Response, Error> {
        let (Caller { service, account, .. }, Self(session)) = (caller, self);
        let is_open =
            (service.host.read_cell(account.cell)?.accounts.require_account(account.index)?)
                .get_session(session.number)
                .is_some();
        if !is_open {
            // `admit_write` exempts revocations, but one without effect stores a result too.
            take_account_token(service, account, AccountLimit::Writes)?;
        }
        service.propose_write(&id, build_revocation(session)).await.map(|_| Response::Done)
    }
}
