//! Creating recovery codes, and replacing a forgotten password with one.
//!
//! A code has 128 bits, so guesses need no limit, with which a guesser could lock its owner out. A
//! wrong one is refused before any hashing, and stores nothing.

use serde::{Deserialize, Serialize};
use zimra_protocol::api::{Credentials, Password, Recovery, Response};
use zimra_protocol::hash::hash_value;
use zimra_protocol::{
    AccountKey, CellId, Error, ErrorCode, IdempotencyKey, RecoveryCode, SessionId, SessionKey,
    Token,
};
use zimra_social::accounts::{
    CodeHash, CreateRecoveryCode, IssueRecoveryCode, PasswordHash, RecoverAccount,
    WriteFingerprint, create_code_error, is_code_known,
};
use zimra_social::streams::{ResultKind, ResultQuery};
use zimra_social::{ConflictSource, Rules};

use super::confirmations::{Confirmation, confirm_password, throttle_repeat};
use super::passwords::{compute_hash, hash_password, normalize_new_password, require_hash};
use super::unfinished_sign_ups::claim_if_unfinished;
use crate::Service;
use crate::validation::normalize_handle;
use crate::writes::{Caller, WriteId, WriteOperation};

/// Fails unless the account with this index knows the code.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckCode(u32, CodeHash);

/// Asks for the password hash of an account that knows the code.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetRecoveredHash(CheckCode);

/// Asks an account's home cell to recover it, once for this key, and returns the session's number.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CommitRecovery(RecoverAccount, IdempotencyKey);

/// Every execution of a request derives the same secret. No cell stores `seed`, so a cell's data and
/// the id key do not reveal the secret.
fn derive_secret(
    service: &Service,
    account: AccountKey,
    name: &str,
    seed: impl Serialize,
) -> [u8; 16] {
    hash_value(&(name, service.shared.cipher.derive_secret(account), seed))
}

pub(super) struct CodeCreation<'a>(&'a Password);

impl<'a> WriteOperation<'a> for CodeCreation<'a> {
    type Input = &'a Password;
    type Identity = WriteId;

    fn prepare_write(caller: Caller<'a>, password: Self::Input) -> Result<(Self, WriteId), Error> {
        Ok((Self(password), WriteId::new(caller, ResultKind::Changes, |key| key)))
    }

    async fn apply_write(self, caller: Caller<'a>, id: WriteId) -> Result<Response, Error> {
        let Caller { service, account, session_number, .. } = caller;
        let Confirmation { check, hash, first_session_number } =
            confirm_password(caller, &id, self.0).await?;
        let code = RecoveryCode(derive_secret(service, account, "own code", hash.output));
        // A wrong password must count as one, whatever its key is.
        let conflict_query = check.matched_salt.and(id.to_query(service));
        let query =
            id.with_content(&("recovery code", first_session_number, hash)).to_query(service);
        let command = CreateRecoveryCode {
            index: account.index,
            session_number,
            check,
            code: code.hash_secret(),
        };
        service.advance_clock(account.cell);
        let (queries, source) = ([query, conflict_query], ConflictSource::KeyRecord);
        let result = service.propose_exclusive(account.cell, queries, source, command).await;
        throttle_repeat(caller, result).map(|()| Response::RecoveryCode(code))
    }
}

/// Issues the code of the operator's command with `key`.
pub(crate) async fn issue_code(
    service: &Service,
    account: AccountKey,
    key: [u8; 16],
) -> Result<RecoveryCode, Error> {
    let code = RecoveryCode(derive_secret(service, account, "issued code", key));
    let write = WriteFingerprint::new(&IdempotencyKey::TimeOrdered(key), &"recovery code", &());
    let command = IssueRecoveryCode { index: account.index, code: code.hash_secret(), write };
    service.call_cell(account.cell, command).await.map(|()| code)
}

pub(super) async fn recover_account(
    service: &Service,
    key: Option<&IdempotencyKey>,
    handle: &str,
    code: RecoveryCode,
    password: &Password,
) -> Result<Recovery, Error> {
    let (handle, password) = (normalize_handle(handle)?, normalize_new_password(password)?);
    let account = service.host.look_up_handle(&handle).await?.ok_or_else(create_code_error)?;
    service.call_cell(account.cell, CheckCode(account.index, code.hash_secret())).await?;
    let key = key.cloned().unwrap_or_else(|| service.generate_key());
    let salt = derive_secret(service, account, "salt", (code, &key));
    let hash = hash_password(service, password.clone(), salt).await?;
    let result = request_recovery(service, account, code, key.clone(), hash).await;
    if result.as_ref().is_err_and(|it| it.code == ErrorCode::InvalidCredentials)
        && service.get_cluster_rules() >= Rules::V0_7
    {
        // An accepted copy may have had another cost, and so another token.
        let call = GetRecoveredHash(CheckCode(account.index, code.hash_secret()));
        let stored_hash = service.call_cell(account.cell, call).await?;
        if stored_hash.salt == salt && stored_hash.get_cost() != hash.get_cost() {
            let hash = compute_hash(service, password, stored_hash).await?;
            return request_recovery(service, account, code, key, hash).await;
        }
    }
    result
}

/// Derives the token and the next code from the hash of the new `password`, and commits them.
async fn request_recovery(
    service: &Service,
    account: AccountKey,
    code: RecoveryCode,
    key: IdempotencyKey,
    password: PasswordHash,
) -> Result<Recovery, Error> {
    let derive_result = |name| derive_secret(service, account, name, (code, &key, password.output));
    let next_code = RecoveryCode(derive_result("next code"));
    let mut token = Token { session_id: SessionId([0; 16]), secret: derive_result("token") };
    let command = RecoverAccount {
        index: account.index,
        code: code.hash_secret(),
        next_code: next_code.hash_secret(),
        password: password.to_stored(service.get_cluster_rules()),
        token_hash: token.hash_secret(),
        now: service.host.get_time().wall,
    };
    let number = service.call_cell(account.cell, CommitRecovery(command, key)).await?;
    let cipher = &service.shared.cipher;
    token.session_id = cipher.encrypt_session(SessionKey { account, number });
    let credentials = Credentials { account_id: cipher.encrypt_account(account), token };
    Ok(Recovery { credentials, code: next_code })
}

pub(super) fn check_code(
    service: &Service,
    cell: CellId,
    &CheckCode(index, code): &CheckCode,
) -> Result<(), Error> {
    is_code_known(&*service.host.read_cell(cell)?, index, code)
        .then_some(())
        .ok_or_else(create_code_error)
}

pub(super) fn get_recovered_hash(
    service: &Service,
    cell: CellId,
    GetRecoveredHash(check): &GetRecoveredHash,
) -> Result<PasswordHash, Error> {
    check_code(service, cell, check)?;
    require_hash(service.host.read_cell(cell)?.accounts.require_account(check.0)?)
}

pub(super) async fn commit_recovery(
    service: &Service,
    cell: CellId,
    CommitRecovery(command, key): &CommitRecovery,
) -> Result<u32, Error> {
    let account = AccountKey { cell, index: command.index };
    claim_if_unfinished(service, account).await?;
    let (location, identity) = ((account, ResultKind::Changes), ("recovery", key, command.code));
    let query =
        ResultQuery::new(location, account, key, &identity, command.now).with_scope(&"sign-in");
    service.advance_clock(cell);
    service.propose_with_query(cell, Some(query), command.clone()).await?;
    // A repeat finds no session if it has another password, or if the session has been revoked.
    let state = service.host.read_cell(cell)?;
    let number = state
        .accounts
        .get(account.index)
        .and_then(|it| it.find_session_number(&command.token_hash));
    number.ok_or_else(create_code_error)
}
