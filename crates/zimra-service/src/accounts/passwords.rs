//! Password hashing on background threads, and password changes.
//!
//! Keyboards encode the same accented text in different Unicode forms, so a password is hashed in NFC.

use std::collections::BTreeSet;

use argon2::{Algorithm, Argon2, Params, Version};
use futures::FutureExt;
use futures::future::OptionFuture;
use subtle::ConstantTimeEq;
use unicode_normalization::UnicodeNormalization;
use zimra_config::PasswordHashConfig;
use zimra_protocol::api::{Password, Response};
use zimra_protocol::hash::hash_value;
use zimra_protocol::limits::PASSWORD_BYTES;
use zimra_protocol::{CellId, Error, ErrorCode, IdempotencyKey, JobPool};
use zimra_social::accounts::{
    Account, BucketRate, ChangePassword, PasswordCheck, PasswordHash, SignInAttempt,
    WriteFingerprint,
};

use super::GetPasswordHash;
use super::confirmations::{Confirmation, confirm_password, throttle_repeat};
use super::rate_limiter::to_bucket_rate;
use crate::Service;
use crate::writes::{Caller, KeyScope, WriteId, WriteOperation};

/// The target of a change of the password, among the keys of its account.
const PASSWORD_TARGET: &str = "password";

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
    compute_hash(service, password, parameters).await
}

/// Hashes `password` with the salt and cost of `parameters`.
pub(super) async fn compute_hash(
    service: &Service,
    password: Password,
    parameters: PasswordHash,
) -> Result<PasswordHash, Error> {
    let job =
        service.run_job(JobPool::PasswordHash, move || compute_output(&password.0, parameters));
    Ok(PasswordHash { output: job.await??, ..parameters })
}

/// Compares `password` with `expected`. The state machine acts on the result. It also returns the
/// hash of `password` in NFC, with the salt and cost of `expected`.
pub(super) async fn verify_password(
    service: &Service,
    password: &Password,
    expected: PasswordHash,
) -> Result<(PasswordCheck, PasswordHash), Error> {
    let password = password.clone();
    let job = service.run_job(JobPool::PasswordHash, move || compare_forms(&password.0, expected));
    let (is_correct, output) = job.await??;
    Ok((
        create_check(service, is_correct.then_some(expected.salt)),
        PasswordHash { output, ..expected },
    ))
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

/// Returns whether `password` is correct, and its output in NFC. Versions up to 0.3.0 hashed a password
/// as it was sent, so a stored hash can be of any form.
fn compare_forms(password: &str, expected: PasswordHash) -> Result<(bool, [u8; 32]), Error> {
    let mut forms = vec![password.nfc().collect(), password.to_owned(), password.nfd().collect()];
    forms.dedup();
    let normalized_output = compute_output(&forms[0], expected)?;
    let verifier = expected.to_verifier().output;
    let is_match =
        |output| PasswordHash { output, ..expected }.to_verifier().output.ct_eq(&verifier).into();
    let mut is_correct = is_match(normalized_output);
    for form in &forms[1..] {
        is_correct = is_correct || is_match(compute_output(form, expected)?);
    }
    Ok((is_correct, normalized_output))
}

/// Returns the hash for a sign-in from `source`. A throttled one is refused here, before any hashing.
pub(super) fn get_sign_in_hash(
    service: &Service,
    cell: CellId,
    &GetPasswordHash(index, source): &GetPasswordHash,
) -> Result<PasswordHash, Error> {
    let state = service.host.read_cell(cell)?;
    // The handle of an account that a forced recovery lost stays taken.
    let account = state.accounts.get(index).ok_or(ErrorCode::InvalidCredentials)?;
    let (rate, now) = (get_failure_rate(service), service.get_cell_time(&state));
    let attempt = SignInAttempt { index, source, rate, now };
    state.sign_in_limits.check_attempt(attempt, &account.failed_logins)?;
    require_hash(account)
}

/// Like [`get_sign_in_hash`], for a request that confirms the password.
pub(super) fn get_confirmation_hash(caller: Caller<'_>) -> Result<PasswordHash, Error> {
    let Caller { service, account, session_number, .. } = caller;
    let state = service.host.read_cell(account.cell)?;
    let account = state.accounts.require_account(account.index)?;
    let session = account.get_session(session_number).ok_or(ErrorCode::Unauthenticated)?;
    let now = service.get_cell_time(&state);
    session.failed_password_changes.check_token(get_failure_rate(service), now.0)?;
    require_hash(account)
}

pub(super) fn require_hash(account: &Account) -> Result<PasswordHash, Error> {
    Ok(*account.password.as_deref().ok_or(ErrorCode::InvalidCredentials)?)
}

fn get_failure_rate(service: &Service) -> BucketRate {
    to_bucket_rate(service.cluster.limits.account_failed_logins)
}

pub(super) struct PasswordChange<'a> {
    current_password: &'a Password,
    password: &'a Password,
}

impl<'a> WriteOperation<'a> for PasswordChange<'a> {
    type Input = (&'a Password, &'a Password);
    type Identity = WriteId;

    fn prepare_write(
        caller: Caller<'a>,
        (current_password, password): Self::Input,
    ) -> Result<(Self, WriteId), Error> {
        normalize_new_password(password)?;
        let id = WriteId::in_scope(caller, KeyScope::Account, &PASSWORD_TARGET, &());
        Ok((Self { current_password, password }, id))
    }

    async fn apply_write(self, caller: Caller<'a>, id: WriteId) -> Result<Response, Error> {
        let Caller { service, account, session_number, key, .. } = caller;
        let Confirmation { check, hash: confirmation, first_session_number } =
            confirm_password(caller, &id, self.current_password).await?;
        let stored_hash = get_confirmation_hash(caller)?;
        let normalized = normalize_new_password(self.password)?;
        let keyed_hash = key.map(|_| compute_hash(service, normalized.clone(), confirmation));
        // Codes, verdicts and sign-ins identify a password by its salt, so no key may repeat that.
        let (password, keyed_hash) = futures::try_join!(
            hash_password(service, normalized, service.generate_random_bytes()),
            OptionFuture::from(keyed_hash).map(Option::transpose),
        )?;
        let write = match key.zip(keyed_hash) {
            Some((key, keyed_hash)) => {
                let hashes = [keyed_hash, confirmation, stored_hash];
                Some(self.compute_fingerprint(caller, key, hashes).await?)
            }
            None => None,
        };
        let password = password.to_stored(service.get_cluster_rules());
        let command =
            ChangePassword { index: account.index, session_number, check, password, write };
        service.advance_clock(account.cell);
        let id = id.with_content(&(first_session_number, write));
        throttle_repeat(caller, service.propose_write(&id, command).await)?;
        Ok(Response::Done)
    }
}

impl PasswordChange<'_> {
    /// Returns the fingerprint, which covers both passwords. `new_hash` is that of the new one, and
    /// `confirmation` that of the current one with the same salt.
    ///
    /// The first copy may have had the cost of `stored_hash`, or of a hash before it. Versions up to
    /// 0.4.0 also covered only the new password, with a salt that a restore changed, and those up to
    /// 0.3.0 hashed it as it was sent.
    async fn compute_fingerprint(
        &self,
        Caller { service, account, .. }: Caller<'_>,
        key: &IdempotencyKey,
        [new_hash, confirmation, stored_hash]: [PasswordHash; 3],
    ) -> Result<WriteFingerprint, Error> {
        let Self { current_password, password } = *self;
        let check_key = |write| -> Result<_, Error> {
            let state = service.host.read_cell(account.cell)?;
            Ok(state.accounts.is_repeated_write(account.index, Some(write)))
        };
        let write = WriteFingerprint::new(key, &PASSWORD_TARGET, &(new_hash, confirmation));
        if check_key(write)?.is_ok() {
            return Ok(write);
        }
        let mut costs = BTreeSet::from([new_hash.get_cost(), stored_hash.get_cost()]);
        costs
            .extend(service.host.read_cell(account.cell)?.former_hash_costs.iter().map(|it| *it.0));
        let former_salt = hash_value(&(service.shared.cipher.encrypt_account(account), key));
        let salts = BTreeSet::from([new_hash.salt, former_salt]);
        let parameters = costs.iter().flat_map(|cost| salts.iter().map(move |salt| (*cost, *salt)));
        for ((memory_kib, iteration_count), salt) in parameters {
            let cost = PasswordHash { memory_kib, iteration_count, salt, ..new_hash };
            let [normalized, as_sent, confirmation] =
                [normalize_new_password(password)?, password.clone(), current_password.clone()]
                    .map(|password| compute_hash(service, password, cost));
            let normalized = normalized.await?;
            for candidate in [
                WriteFingerprint::new(key, &PASSWORD_TARGET, &(normalized, confirmation.await?)),
                WriteFingerprint::new(key, &PASSWORD_TARGET, &normalized),
                WriteFingerprint::new(key, &PASSWORD_TARGET, &as_sent.await?),
            ] {
                if check_key(candidate)? == Ok(true) {
                    return Ok(candidate);
                }
            }
        }
        Ok(write)
    }
}
