//! The verdict on a sign-in, and the session that it opens once.

use zimra_protocol::hash::hash_value;
use zimra_protocol::{Error, ErrorCode};

use super::{Account, Effect, OpenSession, OpenSessionV1, SignInAttempt, is_password_correct};
use crate::streams::{ResultQuery, WriteResult};
use crate::{CellState, Effects, Rules};

/// Returns an error unless the sign-in has the correct password and may open a session.
fn admit_sign_in(state: &mut CellState, command: &OpenSession) -> Result<(), Error> {
    let OpenSession { sign_in: OpenSessionV1 { index, check, .. }, source } = *command;
    if state.clock.get_rules() >= Rules::V0_5
        && state.accounts.get(index).is_some_and(Account::is_deleted)
    {
        return Err(ErrorCode::InvalidCredentials.into());
    }
    let attempt = SignInAttempt { index, source, rate: check.rate, now: state.clock.get_time() };
    let (account, limits) = (state.accounts.require_account_mut(index)?, &mut state.sign_in_limits);
    let is_correct = is_password_correct(account, check);
    // The losers of a race for a handle fail to sign in, which must not lock out the winner.
    if !is_correct || account.next_session_number > 0 {
        limits.check_attempt(attempt, &account.failed_logins)?;
    }
    if !is_correct {
        if std::mem::replace(&mut account.last_failed_attempt, check.attempt) != check.attempt {
            limits.record_failure(attempt, &mut account.failed_logins)?;
        }
        return Err(ErrorCode::InvalidCredentials.into());
    }
    account.check_not_suspended()?;
    limits.record_success(attempt);
    Ok(())
}

pub(super) fn open_session(state: &mut CellState, command: &OpenSession) -> Result<u32, Error> {
    admit_sign_in(state, command)?;
    let OpenSessionV1 { index, check, token_hash } = command.sign_in;
    state.unfinished_sign_ups.remove(&index);
    Ok(state.accounts.require_account_mut(index)?.open_session(token_hash, check.now))
}

/// Opens a session, unless the `earlier` result of the sign-in's key decides otherwise.
///
/// A result does not identify the password that was sent, because that would take a second Argon2id
/// hash. While the account's password stays the same, a copy gets the same verdict anyway, and the key
/// of a wrong password works with the correct one. After a change, the key opens no session.
pub(crate) fn open_session_once(
    state: &mut CellState,
    command: &OpenSession,
    query: &ResultQuery,
    earlier: Option<WriteResult>,
    effects: &mut Effects,
) -> Result<u32, Error> {
    let index = command.sign_in.index;
    let password = state.accounts.get(index).and_then(|account| account.password.as_ref());
    let password_version = hash_value(&password.map(|hash| hash.salt));
    let earlier_result = match earlier {
        Some(WriteResult::SignIn(_, version)) if version != password_version => {
            Some(Err(ErrorCode::IdempotencyConflict))
        }
        Some(WriteResult::SignIn(result, _)) if result != Err(ErrorCode::InvalidCredentials) => {
            Some(result)
        }
        _ => None,
    };
    if let Some(result) = earlier_result {
        admit_sign_in(state, command)?;
        let detail = "an earlier sign-in had this Idempotency-Key; use a new key";
        return result.map_err(|code| Error::new(code, detail).with_field("Idempotency-Key"));
    }
    effects.push(crate::Effect::Accounts(Effect::AccessChanged(index)));
    let result = open_session(state, command);
    let summary = result.as_ref().copied().map_err(|error| error.code);
    let stored = WriteResult::SignIn(summary, password_version);
    if !summary.is_err_and(ErrorCode::is_retryable) && earlier.as_ref() != Some(&stored) {
        state.streams.push_result(query, &stored);
    }
    result
}
