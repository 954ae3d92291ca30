//! Proves that no attempt of a closed session's write was or will be stored, or that one was.
//!
//! Without that proof, a caller that has lost another attempt must report `OutcomeUnknown`.
//!
//! Safety argument: a session never reopens, so no further handler admits the write. Those of earlier
//! leases have ended, and their commands are committed or lost. If none runs here, a barrier follows
//! the last command that can store it. The proof stores no refusal, so another session may use the key.

use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, select};
use zimra_config::RateLimit;
use zimra_protocol::{AccountKey, Error, IdempotencyKey};
use zimra_social::messaging::Barrier;

use super::{Caller, FenceWrite, WriteId};
use crate::accounts::RateLimiter;

/// The sender is not authenticated, so it must neither cause much work nor use the account's own limit.
const PROOF_LIMIT: RateLimit = RateLimit { per_second: 2.0, burst: 20 };
/// The refusal does not wait longer for a slow commit or an unreachable archive.
const PROOF_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct ProofLimits(RateLimiter<AccountKey>);

/// Returns `true` only if the session of `caller` is closed, and never stores the directly proposed `write`.
pub(super) async fn is_never_stored(caller: Caller<'_>, write: FenceWrite) -> bool {
    run_proof(caller, async |key| {
        let Caller { service, account, .. } = caller;
        if service.running_writes.contains_write(account, key) {
            return Ok(false);
        }
        service.propose_command(account.cell, Barrier).await?;
        Ok(!write.is_stored(service).await?)
    })
    .await
}

/// Returns `true` only if the session of `caller` is closed, and the success of `id` is stored. The
/// tokens of a deleted account repeat only its deletion.
pub(crate) async fn is_stored_for_closed_session(caller: Caller<'_>, id: &WriteId) -> bool {
    run_proof(caller, async |_| {
        let Caller { service, account, .. } = caller;
        let is_deleted = service
            .host
            .read_cell(account.cell)?
            .accounts
            .require_account(account.index)?
            .is_deleted();
        Ok(!is_deleted && service.has_success(id).await?)
    })
    .await
}

/// Runs `prove` with the key of `caller`, if its session is closed. An error or a timeout gives `false`.
async fn run_proof(
    caller: Caller<'_>,
    prove: impl AsyncFnOnce(&IdempotencyKey) -> Result<bool, Error>,
) -> bool {
    let Ok(Some(key)) = admit_proof(caller) else { return false };
    let timeout = caller.service.sleep_for(PROOF_TIMEOUT);
    matches!(select(pin!(prove(key)), timeout).await, Either::Left((Ok(true), _)))
}

fn admit_proof(caller: Caller<'_>) -> Result<Option<&IdempotencyKey>, Error> {
    let Caller { service, account, session_number, key, .. } = caller;
    let is_closed = (service.host.read_cell(account.cell)?.accounts)
        .require_account(account.index)?
        .get_session(session_number)
        .is_none();
    let Some(key) = key.filter(|it| is_closed && it.validate().is_ok()) else { return Ok(None) };
    service.proof_limits.0.take_token(account, PROOF_LIMIT, service.host.get_time().monotonic)?;
    Ok(Some(key))
}
