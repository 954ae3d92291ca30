//! The password with which a session confirms a write, and the identity that it gives that write.
//!
//! The identity covers the password, because a wrong one may be the right one when a late copy arrives.
//! A fast hash would speed up an offline attack, so it covers an Argon2id output. The cell pins the
//! cost and session of a key's first request, so that a repeat from any session, and at any configured
//! cost, has the same identity.

use zimra_protocol::api::Password;
use zimra_protocol::hash::hash_value;
use zimra_protocol::{Error, ErrorCode};
use zimra_social::accounts::{HashInputs, PasswordCheck, PasswordHash, PinHashInputs};
use zimra_social::{Outcome, Rules, TypedRequest};

use super::passwords::{compute_hash, get_confirmation_hash, verify_password};
use crate::service::require_output;
use crate::writes::{Caller, WriteId};

pub(super) struct Confirmation {
    pub(super) check: PasswordCheck,
    /// Of the password as it was sent. Every copy of a request that has a key gets the same.
    pub(super) hash: PasswordHash,
    /// The session that first sent the key.
    pub(super) first_session_number: u32,
}

/// Verifies and hashes the `password` of the write `id`.
pub(super) async fn confirm_password(
    caller: Caller<'_>,
    id: &WriteId,
    password: &Password,
) -> Result<Confirmation, Error> {
    let Caller { service, account, key, .. } = caller;
    let hash_key =
        |key| hash_value(&(service.shared.cipher.encrypt_original_account(account), key));
    let salt = key.map_or_else(|| service.generate_random_bytes(), hash_key);
    let hash_request = async {
        let HashInputs { session_number, cost: (memory_kib, iteration_count) } =
            pin_inputs(caller, id).await?;
        let parameters = PasswordHash { memory_kib, iteration_count, salt, output: [0; 32] };
        Ok((compute_hash(service, password.clone(), parameters).await?, session_number))
    };
    let verification = verify_password(service, password, get_confirmation_hash(caller)?);
    let ((check, _), (hash, first_session_number)) =
        futures::try_join!(verification, hash_request)?;
    Ok(Confirmation { check, hash, first_session_number })
}

/// Returns the inputs of the first request that had the key of `id`.
async fn pin_inputs(caller: Caller<'_>, id: &WriteId) -> Result<HashInputs, Error> {
    let Caller { service, request, account, session_number, .. } = caller;
    let config = service.cluster.password_hash;
    let inputs = HashInputs { session_number, cost: (config.memory_kib, config.iteration_count) };
    if !id.has_key() || !service.has_rules(account.cell, Rules::V0_7) {
        return Ok(inputs);
    }
    let id = WriteId::new(caller, id.kind, |key| ("inputs", key, request.operation.get_content()));
    require_output(PinHashInputs::extract_output(
        service.propose_write(&id, PinHashInputs(inputs)).await?,
    ))
}

/// Returns `result`, unless the session may guess no more. A repeat or conflict is decided before the
/// verdict, but reveals its password too, so parallel guesses must not outrun the limit with it.
pub(super) fn throttle_repeat(
    caller: Caller<'_>,
    result: Result<Outcome, Error>,
) -> Result<(), Error> {
    if let Ok(Outcome::Repeated) | Err(Error { code: ErrorCode::IdempotencyConflict, .. }) = result
    {
        get_confirmation_hash(caller)?;
    }
    result.map(drop)
}
