//! Decides who makes a request, and whether they may make it now.

use std::cell::Ref;

use zimra_protocol::api::{AccountRequest, Operation, Request};
use zimra_protocol::{CellId, Error, ErrorCode, IdempotencyKey, SessionKey, Token};
use zimra_social::CellState;
use zimra_social::accounts::{AccountLimit, TokenHash};

use super::take_account_token;
use crate::Service;
use crate::writes::Caller;

pub(crate) fn find_home_cell(
    service: &Service,
    request: &Request,
) -> Result<Option<CellId>, Error> {
    match request.operation {
        Operation::Account(
            AccountRequest::SignUp { .. }
            | AccountRequest::SignIn { .. }
            | AccountRequest::Recover { .. },
        ) => Ok(None),
        _ => Ok(Some(decrypt_session(service, require_token(request)?)?.account.cell)),
    }
}

pub(crate) fn require_token(request: &Request) -> Result<&Token, Error> {
    request.token.as_ref().ok_or_else(|| ErrorCode::Unauthenticated.into())
}

/// Returns the session that `token` claims to belong to. It does not check the secret.
pub(crate) fn decrypt_session(service: &Service, token: &Token) -> Result<SessionKey, Error> {
    Ok(service.shared.cipher.decrypt_session(token.session_id).ok_or(ErrorCode::Unauthenticated)?)
}

/// Checks a session against the `state` of its home cell.
pub(crate) fn check_session(
    state: &CellState,
    session: SessionKey,
    token_hash: &TokenHash,
) -> Result<(), Error> {
    let account = state.accounts.get(session.account.index).ok_or(ErrorCode::Unauthenticated)?;
    if account.is_deleted() {
        // At this detail, the web client discards the account's unsent text.
        return Err(Error::new(ErrorCode::Unauthenticated, "the account is deleted"));
    }
    account.check_session(session.number, token_hash)
}

/// Returns the session of `request` if that has its revocation token: the token with the
/// secret replaced by its hash. A device that has signed out keeps only that, until it is revoked.
pub(super) fn authenticate_revocation_token(
    service: &Service,
    request: &Request,
) -> Result<Option<SessionKey>, Error> {
    let token = require_token(request)?;
    let session = decrypt_session(service, token)?;
    let state = service.host.read_cell(session.account.cell)?;
    let is_valid = (state.accounts.get(session.account.index))
        .is_some_and(|account| account.has_revocation_token(session.number, &token.hash_secret()));
    Ok(is_valid.then_some(session))
}

/// Returns the session of `request`, and the state of its home cell, which this worker must hold.
pub(crate) fn authenticate_request<'a>(
    service: &'a Service,
    request: &Request,
) -> Result<(SessionKey, Ref<'a, CellState>), Error> {
    let token = require_token(request)?;
    let session = decrypt_session(service, token)?;
    let state = service.host.read_cell(session.account.cell)?;
    check_session(&state, session, &token.hash_secret())?;
    Ok((session, state))
}

/// Authenticates the read `request`. It refuses a write, which would bypass its stored results.
pub(crate) fn admit_read(service: &Service, request: &Request) -> Result<SessionKey, Error> {
    if request.operation.is_write() {
        return Err(Error::new(ErrorCode::Internal, "a write must run through `execute_write`"));
    }
    check_request(service, request)
}

/// Authenticates the write of `caller`, and counts it against its account's rate limit.
pub(crate) fn admit_write(Caller { service, request, .. }: Caller<'_>) -> Result<(), Error> {
    let session = check_request(service, request)?;
    // A stolen token must not be able to prevent its own revocation by exhausting the limit.
    if matches!(request.operation, Operation::Account(AccountRequest::RevokeSession { .. })) {
        return Ok(());
    }
    take_account_token(service, session.account, AccountLimit::Writes)
}

/// Checks the token and the idempotency key of `request`.
fn check_request(service: &Service, request: &Request) -> Result<SessionKey, Error> {
    let (session, _) = authenticate_request(service, request)?;
    request.idempotency_key.as_ref().map(IdempotencyKey::validate).transpose()?;
    Ok(session)
}
