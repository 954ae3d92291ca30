//! Password hashing on background threads, and password changes.
//!
//! Keyboards encode the same accented text in different Unicode forms, so a password is hashed in NFC.

use argon2::{Algorithm, Argon2, Params, Version};
use subtle::ConstantTimeEq;
use unicode_normalization::UnicodeNormalization;
use zimra_config::PasswordHashConfig;
use zimra_protocol::api::Password;
use zimra_protocol::hash::hash_value;
use zimra_protocol::limits::PASSWORD_BYTES;
use zimra_protocol::{AccountKey, Error, ErrorCode, IdempotencyKey, JobPool, SessionKey};
use zimra_social::CellState;
use zimra_social::accounts::{
    Account, BucketRate, ChangePassword, PasswordCheck, PasswordHash, SignInAttempt, SourceHash,
    WriteFingerprint,
};

use super::rate_limiter::to_bucket_rate;
use crate::Service;

/// Returns `password` in NFC, or an error if that has an invalid length.
pub(super) fn normalize_new_password(password: &Password) -> Result<Password, Error> {
    // Composition divides a length by 3.5 at most, so a longer input need not occupy the worker.
    let normalized = match password.0.len() <= 4 * PASSWORD_BYTES.end() {
        true => password.0.nfc().collect(),
        false => password.0.clone(),
    };
    Error::check_length("password", &normalized, PASSWORD_BYTES)?;
    Ok(Password(normalized))
}

/// Hashes `password` at the configured cost. A new one must come from [`normalize_new_password`].
pub(super) async fn hash_password(
    service: &Service,
    password: Password,
    salt: [u8; 16],
) -> Result<PasswordHash, Error> {
    let PasswordHashConfig { memory_kib, iteration_count } = service.cluster.password_hash;
    let parameters = PasswordHash { memory_kib, iteration_count, salt, output: [0; 32] };
    let job =
        service.run_job(JobPool::PasswordHash, move || compute_output(&password.0, parameters));
    Ok(PasswordHash { output: job.await??, ..parameters })
}

/// Compares `password` with `expected`. The state machine acts on the result.
pub(super) async fn verify_password(
    service: &Service,
    password: &Password,
    expected: PasswordHash,
) -> Result<PasswordCheck, Error> {
    let password = password.clone();
    let job =
        service.run_job(JobPool::PasswordHash, move || is_any_form_correct(&password.0, expected));
    Ok(create_check(service, job.await??.then_some(expected.salt)))
}

pub(super) fn create_check(service: &Service, matched_salt: Option<[u8; 16]>) -> PasswordCheck {
    PasswordCheck {
        matched_salt,
        attempt: u32::from_le_bytes(service.generate_random_bytes()),
        rate: get_failure_rate(service),
        now: service.host.get_time().wall,
    }
}

fn compute_output(password: &str, parameters: PasswordHash) -> Result<[u8; 32], Error> {
    let mut output = [0; 32];
    Params::new(parameters.memory_kib, parameters.iteration_count, 1, None)
        .map(|cost| Argon2::new(Algorithm::Argon2id, Version::V0x13, cost))
        .and_then(|it| it.hash_password_into(password.as_bytes(), &parameters.salt, &mut output))
        .map_err(|error| Error::new(ErrorCode::Internal, format!("Argon2id failed: {error}")))?;
    Ok(output)
}

/// Versions up to 0.3.0 hashed a password as it was sent, so a stored hash can be of any form.
fn is_any_form_correct(password: &str, expected: PasswordHash) -> Result<bool, Error> {
    let forms = [password.nfc().collect(), password.to_owned(), password.nfd().collect()];
    for (index, form) in forms.iter().enumerate() {
        if !forms[..index].contains(form)
            && compute_output(form, expected)?.ct_eq(&expected.output).into()
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Returns the hash for a sign-in from `source`. A throttled one is refused here, before any hashing.
pub(super) fn get_sign_in_hash(
    service: &Service,
    state: &CellState,
    index: u32,
    source: SourceHash,
) -> Result<PasswordHash, Error> {
    // The handle of an account that a forced recovery lost stays taken.
    let account = state.accounts.get(index).ok_or(ErrorCode::InvalidCredentials)?;
    let (rate, now) = (get_failure_rate(service), service.get_cell_time(state));
    let attempt = SignInAttempt { index, source, rate, now };
    state.sign_in_limits.check_attempt(attempt, &account.failed_logins)?;
    require_hash(account)
}

/// Like [`get_sign_in_hash`], for a request of `session` that confirms the password.
pub(super) fn get_confirmation_hash(
    service: &Service,
    session: SessionKey,
) -> Result<PasswordHash, Error> {
    let state = service.host.read_cell(session.account.cell)?;
    let account = state.accounts.require_account(session.account.index)?;
    let session = account.get_session(session.number).ok_or(ErrorCode::Unauthenticated)?;
    let now = service.get_cell_time(&state);
    session.failed_password_changes.check_token(get_failure_rate(service), now.0)?;
    require_hash(account)
}

fn require_hash(account: &Account) -> Result<PasswordHash, Error> {
    Ok(*account.password.as_deref().ok_or(ErrorCode::InvalidCredentials)?)
}

fn get_failure_rate(service: &Service) -> BucketRate {
    to_bucket_rate(service.cluster.limits.account_failed_logins)
}

/// A retry derives the same salt, so a request's stored hash can cover an Argon2id output. A fast
/// hash of the password itself would speed up an offline attack.
fn derive_salt(service: &Service, account: AccountKey, key: Option<&IdempotencyKey>) -> [u8; 16] {
    let hash_key =
        |key| hash_value(&(service.shared.cipher.encrypt_original_account(account), key));
    key.map_or_else(|| service.generate_random_bytes(), hash_key)
}

/// Returns what the cell remembers of a request that it refuses for a wrong `password`. That password
/// may be the right one when a late copy arrives. The same `key` with another one is a new request.
pub(super) async fn identify_confirmation(
    service: &Service,
    session: SessionKey,
    key: Option<&IdempotencyKey>,
    password: &Password,
) -> Result<Option<(u32, PasswordHash)>, Error> {
    if key.is_none() {
        return Ok(None);
    }
    let salt = derive_salt(service, session.account, key);
    Ok(Some((session.number, hash_password(service, password.clone(), salt).await?)))
}

pub(super) async fn change_password(
    service: &Service,
    session: SessionKey,
    key: Option<&IdempotencyKey>,
    current_password: &Password,
    password: &Password,
) -> Result<(), Error> {
    let password = normalize_new_password(password)?;
    let SessionKey { account, number: session_number } = session;
    let current_hash = get_confirmation_hash(service, session)?;
    let password = hash_password(service, password, derive_salt(service, account, key)).await?;
    let identity = identify_confirmation(service, session, key, current_password).await?;
    let check = verify_password(service, current_password, current_hash).await?;
    let write = key.map(|key| WriteFingerprint::new(key, &"password", &password));
    let command = ChangePassword { index: account.index, session_number, check, password, write };
    service.advance_clock(account.cell);
    service.propose_write(account.cell, account, identity.zip(write), command).await
}
