//! Recovery codes, each of which replaces the password once.
//!
//! A code belongs to the password that the account had when it was created. So a password change, which
//! must lock an intruder out, also ends any code that the intruder has created.

use serde::{Deserialize, Serialize};
use zimra_protocol::hash::hash_value;
use zimra_protocol::limits::ISSUED_CODE_LIFETIME;
use zimra_protocol::{Error, ErrorCode, Timestamp};

use super::{Account, Effect, PasswordCheck, PasswordHash, TokenHash, WriteFingerprint};
use crate::{CellState, Effects, Rules, Table};

/// The hash of a [`zimra_protocol::RecoveryCode`].
pub type CodeHash = [u8; 16];

/// Replaces the code that a user keeps, if the password is correct.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CreateRecoveryCode {
    /// The account.
    pub index: u32,
    /// The caller's session.
    pub session_number: u32,
    /// The verification of the password.
    pub check: PasswordCheck,
    /// The new code.
    pub code: CodeHash,
}

/// Replaces the code that an operator has issued. The user's own stays valid.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IssueRecoveryCode {
    /// The account.
    pub index: u32,
    /// The new code.
    pub code: CodeHash,
    /// Identifies a repeat.
    pub write: WriteFingerprint,
}

/// Replaces the password, all sessions and all codes, if `code` is valid.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecoverAccount {
    /// The account.
    pub index: u32,
    /// The code that the user has entered.
    pub code: CodeHash,
    /// The code that replaces it.
    pub next_code: CodeHash,
    /// The hash of the new password.
    pub password: PasswordHash,
    /// The hash of the new token.
    pub token_hash: TokenHash,
    /// The holder's time.
    pub now: Timestamp,
}

/// The codes of one password.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Codes {
    password_version: [u8; 8],
    own: Option<CodeHash>,
    /// An operator's code, with its expiry on the cell's clock.
    issued: Option<(CodeHash, Timestamp)>,
    /// The code that set the password. It permits only the repeat of that request.
    used: Option<CodeHash>,
}

impl Codes {
    /// Returns whether the codes prove that their account has had a session.
    pub(super) fn has_own_code(&self) -> bool {
        self.own.is_some()
    }
}

/// By account index. An account that has never asked for a code has no entry.
pub type RecoveryCodes = Table<u32, Codes>;

fn get_password_version(account: &Account) -> [u8; 8] {
    hash_value(&account.password.as_ref().map(|hash| hash.salt))
}

fn find_codes(state: &CellState, index: u32) -> Option<&Codes> {
    let version = get_password_version(state.accounts.require_account(index).ok()?);
    state.recovery_codes.get(&index).filter(|codes| codes.password_version == version)
}

fn update_codes(
    state: &mut CellState,
    index: u32,
    update: impl FnOnce(&mut Codes),
) -> Result<(), Error> {
    let password_version = get_password_version(state.accounts.require_account(index)?);
    let mut codes =
        Codes { password_version, ..find_codes(state, index).cloned().unwrap_or_default() };
    update(&mut codes);
    state.recovery_codes.insert(index, codes);
    Ok(())
}

/// Returns the error for a code that is wrong, used, replaced or expired.
pub fn create_code_error() -> Error {
    let detail = "the handle or recovery_code is wrong, or the code is no longer valid";
    Error::new(ErrorCode::InvalidCredentials, detail).with_field("recovery_code")
}

/// Returns whether a [`RecoverAccount`] with `code` may succeed, or may repeat one that has.
pub fn is_code_known(state: &CellState, index: u32, code: CodeHash) -> bool {
    find_codes(state, index)
        .is_some_and(|it| [it.own, it.issued.map(|it| it.0), it.used].contains(&Some(code)))
}

pub(super) fn create_code(
    state: &mut CellState,
    command: &CreateRecoveryCode,
) -> Result<(), Error> {
    let CreateRecoveryCode { index, session_number, check, code } = *command;
    super::confirm_password(state, index, session_number, check)?;
    update_codes(state, index, |codes| codes.own = Some(code))
}

pub(super) fn issue_code(state: &mut CellState, command: &IssueRecoveryCode) -> Result<(), Error> {
    let (IssueRecoveryCode { index, code, write }, now) = (command.clone(), state.clock.get_time());
    if state.accounts.is_repeated_write(index, Some(write))? {
        return Ok(());
    }
    state.accounts.record_write(index, Some(write), now, state.clock);
    update_codes(state, index, |codes| codes.issued = Some((code, now + ISSUED_CODE_LIFETIME)))
}

pub(super) fn recover_account(
    state: &mut CellState,
    command: &RecoverAccount,
    effects: &mut Effects,
) -> Result<(), Error> {
    let RecoverAccount { index, code, next_code, password, token_hash, now } = *command;
    let codes = find_codes(state, index).ok_or_else(create_code_error)?;
    let issued = codes.issued.filter(|&(_, expiry)| state.clock.get_time() < expiry);
    if ![codes.own, issued.map(|it| it.0)].contains(&Some(code)) {
        return Err(create_code_error());
    }
    let account = state.accounts.require_account_mut(index)?;
    account.check_not_suspended()?;
    account.password = Some(Box::new(password));
    account.failed_logins = Default::default();
    account.sessions.clear();
    account.open_session(token_hash, now);
    if state.clock.get_rules() >= Rules::V0_7 {
        state.unfinished_sign_ups.remove(&index);
    }
    // The guesses at the forgotten password must not delay a sign-in with the new one.
    state.sign_in_limits.remove_sources(index);
    effects.push(crate::Effect::Accounts(Effect::AccessChanged(index)));
    update_codes(state, index, |codes| {
        (codes.own, codes.issued, codes.used) = (Some(next_code), None, Some(code));
    })
}
