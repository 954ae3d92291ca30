//! Password hashing on background threads, and password changes.

use argon2::{Algorithm, Argon2, Params, Version};
use subtle::ConstantTimeEq;
use zimra_config::PasswordHashConfig;
use zimra_protocol::api::Password;
use zimra_protocol::hash::hash_value;
use zimra_protocol::limits::PASSWORD_BYTES;
use zimra_protocol::{Error, ErrorCode, IdempotencyKey, JobPool, SessionKey};
use zimra_social::CellState;
use zimra_social::accounts::{
    Account, ChangePassword, PasswordCheck, PasswordHash, TokenBucket, WriteFingerprint,
};

use super::rate_limiter::to_bucket_rate;
use crate::Service;

/// Hashes a new password at the configured cost.
pub(super) async fn hash_password(
    service: &Service,
    password: &Password,
    salt: [u8; 16],
) -> Result<PasswordHash, Error> {
    let PasswordHashConfig { memory_kib, iteration_count } = service.cluster.password_hash;
    let parameters = PasswordHash { memory_kib, iteration_count, salt, output: [0; 32] };
    Ok(PasswordHash { output: run_argon2(service, password, parameters).await?, ..parameters })
}

/// Compares `password` with `expected`. The state machine acts on the result.
pub(super) async fn verify_password(
    service: &Service,
    password: &Password,
    expected: PasswordHash,
) -> Result<PasswordCheck, Error> {
    let is_correct = run_argon2(service, password, expected).await?.ct_eq(&expected.output);
    Ok(create_check(service, bool::from(is_correct).then_some(expected.salt)))
}

pub(super) fn create_check(service: &Service, matched_salt: Option<[u8; 16]>) -> PasswordCheck {
    PasswordCheck {
        matched_salt,
        attempt: u32::from_le_bytes(service.generate_random_bytes()),
        rate: to_bucket_rate(service.cluster.limits.account_failed_logins),
        now: service.host.get_time().wall,
    }
}

async fn run_argon2(
    service: &Service,
    password: &Password,
    parameters: PasswordHash,
) -> Result<[u8; 32], Error> {
    let password = password.clone();
    let compute_output = move || -> argon2::Result<_> {
        let cost = Params::new(parameters.memory_kib, parameters.iteration_count, 1, None)?;
        let hasher = Argon2::new(Algorithm::Argon2id, Version::V0x13, cost);
        let mut output = [0; 32];
        hasher.hash_password_into(password.0.as_bytes(), &parameters.salt, &mut output)?;
        Ok(output)
    };
    let output = service.run_job(JobPool::PasswordHash, compute_output).await?;
    output.map_err(|error| Error::new(ErrorCode::Internal, format!("Argon2id failed: {error}")))
}

/// Returns the hash to verify against. An empty bucket of `failures` is refused here, before any
/// hashing.
pub(super) fn get_password_hash(
    service: &Service,
    state: &CellState,
    account: &Account,
    failures: &TokenBucket,
) -> Result<PasswordHash, Error> {
    let rate = to_bucket_rate(service.cluster.limits.account_failed_logins);
    failures.check_token(rate, service.get_cell_time(state).0)?;
    Ok(*account.password.as_deref().ok_or(ErrorCode::InvalidCredentials)?)
}

pub(super) async fn change_password(
    service: &Service,
    session: SessionKey,
    key: Option<&IdempotencyKey>,
    current_password: &Password,
    password: &Password,
) -> Result<(), Error> {
    Error::check_length("password", &password.0, PASSWORD_BYTES)?;
    let SessionKey { account, number: session_number } = session;
    let current_hash = {
        let state = service.host.read_cell(account.cell)?;
        let account = state.accounts.require_account(account.index)?;
        let session = account.get_session(session_number).ok_or(ErrorCode::Unauthenticated)?;
        get_password_hash(service, &state, account, &session.failed_password_changes)?
    };
    // A retry derives the same salt, so the fingerprint can cover the Argon2id output. A fast hash
    // of the password itself would speed up an offline attack.
    let derive_salt = |key| hash_value(&(service.shared.cipher.encrypt_account(account), key));
    let salt = key.map_or_else(|| service.generate_random_bytes(), derive_salt);
    let password = hash_password(service, password, salt).await?;
    let check = verify_password(service, current_password, current_hash).await?;
    let write = key.map(|key| WriteFingerprint::new(key, &"password", &password));
    let command = ChangePassword { index: account.index, session_number, check, password, write };
    service.advance_clock(account.cell);
    service.propose_command(account.cell, command).await
}
