//! Accounts, passwords and sessions.
//!
//! A password is verified outside the state machine, but the verdict reaches the user only through
//! a committed [`PasswordCheck`]. So parallel guesses cannot outrun the limit on failed logins, and
//! a verification that a password change has overtaken opens no session.

mod account;
mod commands;
mod deletion;
mod import;
mod recent_writes;
mod recovery_codes;
mod saved_buckets;
mod sign_in;
mod sign_in_limits;
mod sign_ups;
mod token_bucket;

use std::ops::Range;

use zimra_protocol::{Error, ErrorCode, Timestamp};

pub use account::{Account, PasswordHash, Session, TokenHash};
pub use commands::{
    ChangePassword, Command, CreateAccount, HashInputs, NormalizePassword, OpenSession,
    OpenSessionV1, Outcome, PasswordCheck, PinHashInputs, RefuseAppend, RefuseWrite,
    RequireUnsuspended, RevokeSession, SetSuspended, UpdateProfile,
};
pub use deletion::{DeleteAccount, EraseAccountData, Erasures, RecordErasure};
pub(crate) use deletion::{close_account, restart_erasures};
pub(crate) use import::import_batch;
pub(crate) use recent_writes::RecentWrites;
pub use recent_writes::WriteFingerprint;

pub use recovery_codes::{
    CodeHash, CreateRecoveryCode, IssueRecoveryCode, RecoverAccount, RecoveryCodes,
    create_code_error, is_code_known,
};
pub use saved_buckets::{AccountLimit, SaveBucket};
pub(crate) use sign_in::open_session_once;
pub use sign_in_limits::{SignInAttempt, SignInLimits, SourceHash};
pub use sign_ups::FinishSignUp;
pub(crate) use sign_ups::track_sign_ups;
pub use token_bucket::{BucketRate, TokenBucket};

use crate::checkpoint::checkpoint_fields;
use crate::{CellClock, CellState, DenseTable, Effects, Rules, Table, publishing};

/// The newest accounts among which a repeated [`CreateAccount`] is recognized. A later repeat only
/// adds an account for [`FinishSignUp`] to delete.
const CREATION_WINDOW: usize = 256;

/// A change to an account on which the holder acts.
#[derive(Debug)]
pub enum Effect {
    /// Sessions of the account with this index may have lost their access.
    AccessChanged(u32),
}

/// The accounts of one cell, by index.
#[derive(Default)]
pub struct Accounts {
    accounts: DenseTable<Account>,
}

checkpoint_fields!(Accounts { accounts });

impl Accounts {
    /// Returns the number of accounts.
    pub fn get_account_count(&self) -> u32 {
        self.accounts.len()
    }

    pub(crate) fn get_next_index(&self) -> u32 {
        self.accounts.get_next_index()
    }

    pub(crate) fn list_indexes(&self) -> impl Iterator<Item = u32> {
        self.accounts.iter().map(|(index, _)| index)
    }

    pub(crate) fn set_index_gaps(&mut self, gaps: &[Range<u32>]) {
        self.accounts.set_gaps(gaps);
    }

    pub(crate) fn skip_session_numbers(&mut self, index: u32, count: u32) {
        if let Some(account) = self.accounts.get_mut(index) {
            account.next_session_number = account.next_session_number.saturating_add(count);
        }
    }

    pub(crate) fn reset_times(&mut self, index: u32) {
        self.accounts.get_mut(index).map(Account::reset_times);
    }

    /// Returns the account with `index`.
    pub fn get(&self, index: u32) -> Option<&Account> {
        self.accounts.get(index)
    }

    /// Starts loading whether the account with `index` is suspended or deleted.
    pub(crate) fn prefetch_status(&self, index: u32) {
        self.get(index).map(|account| crate::prefetch_value(&account.is_suspended));
    }

    /// Returns the account with `index`, unless it is hidden from other accounts.
    pub fn get_visible(&self, index: u32) -> Option<&Account> {
        self.get(index).filter(|account| !account.is_suspended)
    }

    /// Returns the account with `index`, or `NotFound` if there is none or it is deleted.
    pub fn require_account(&self, index: u32) -> Result<&Account, Error> {
        self.get(index).filter(|it| !it.is_deleted()).ok_or_else(create_not_found_error)
    }

    /// Returns whether the account recently made `write`, or `IdempotencyConflict` if it used the
    /// key with other content. A write without a key is never a repeat.
    pub fn is_repeated_write(
        &self,
        index: u32,
        write: Option<WriteFingerprint>,
    ) -> Result<bool, Error> {
        self.require_account(index)?.recent_writes.is_repeat(write)
    }

    /// Remembers a successful write that was not a repeat.
    pub(crate) fn record_write(
        &mut self,
        index: u32,
        write: Option<WriteFingerprint>,
        wall: Timestamp,
        clock: CellClock,
    ) {
        if let Some(account) = self.accounts.get_mut(index) {
            account.recent_writes.record_write(write, wall, clock);
        }
    }

    fn require_account_mut(&mut self, index: u32) -> Result<&mut Account, Error> {
        self.accounts
            .get_mut(index)
            .filter(|it| !it.is_deleted())
            .ok_or_else(create_not_found_error)
    }

    /// Converts the password hashes that rules before [`Rules::V0_7`] stored.
    pub(crate) fn convert_to_verifiers(&mut self) {
        let accounts = self.accounts.iter().filter(|(_, account)| account.password.is_some());
        for index in Vec::from_iter(accounts.map(|(index, _)| index)) {
            if let Some(hash) = self.accounts.get_mut(index).and_then(|it| it.password.as_mut()) {
                **hash = hash.to_verifier();
            }
        }
    }

    fn create_account(&mut self, command: CreateAccount) -> u32 {
        let password = Some(Box::new(command.password));
        let mut newest_indexes = (0..self.get_next_index()).rev().take(CREATION_WINDOW);
        let original = newest_indexes
            .find(|&index| self.get(index).is_some_and(|account| account.password == password));
        original.unwrap_or_else(|| {
            self.accounts.push(Account {
                handle: command.handle.into(),
                created_at: command.now,
                password,
                ..Account::default()
            })
        })
    }

    fn open_session_v1(&mut self, command: &OpenSessionV1) -> Result<u32, Error> {
        let account = self.require_account_mut(command.index)?;
        let is_correct = is_password_correct(account, command.check);
        // The losers of a race for a handle fail to sign in, which must not lock out the winner.
        if !is_correct || account.next_session_number > 0 {
            let Account { failed_logins, last_failed_attempt, .. } = account;
            apply_verdict(failed_logins, last_failed_attempt, command.check, is_correct)?;
        }
        account.check_not_suspended()?;
        Ok(account.open_session(command.token_hash, command.check.now))
    }

    fn normalize_password(&mut self, &NormalizePassword { index, password }: &NormalizePassword) {
        let stored = self.accounts.get_mut(index).and_then(|account| account.password.as_mut());
        if let Some(stored) = stored.filter(|stored| stored.salt == password.salt) {
            **stored = password;
        }
    }

    fn revoke_session(&mut self, command: &RevokeSession) -> Result<(), Error> {
        let account = self.require_account_mut(command.index)?;
        account.sessions.retain(|session| session.number != command.session_number);
        Ok(())
    }

    fn change_password(
        &mut self,
        command: &ChangePassword,
        clock: CellClock,
        former_costs: &mut Table<(u32, u32), ()>,
    ) -> Result<(), Error> {
        let check = PasswordCheck { now: clock.resolve_time(command.check.now), ..command.check };
        let account = self.require_account_mut(command.index)?;
        let is_correct = is_password_correct(account, command.check);
        let session =
            account.sessions.iter_mut().find(|session| session.number == command.session_number);
        let failures = &mut session.ok_or(ErrorCode::Unauthenticated)?.failed_password_changes;
        // A reused key tests a guess at the new password, so a conflict counts as a failure.
        let PasswordCheck { rate, now, .. } = check;
        failures.check_token(rate, now.0)?;
        match account.recent_writes.is_repeat(command.write) {
            Ok(false) => {}
            Ok(true) => return Ok(()),
            Err(conflict) => return failures.take_token(rate, now.0).and(Err(conflict)),
        }
        apply_verdict(failures, &mut account.last_failed_attempt, check, is_correct)
            .map_err(|error| error.with_field("current_password"))?;
        let former = account.password.replace(Box::new(command.password));
        if let Some(cost) = former.map(|hash| hash.get_cost())
            && cost != command.password.get_cost()
            && clock.get_rules() >= Rules::V0_5
        {
            former_costs.insert(cost, ());
        }
        account.sessions.retain(|session| session.number == command.session_number);
        account.recent_writes.record_write(command.write, now, clock);
        Ok(())
    }
}

/// Returns the error for an account that does not exist.
pub fn create_not_found_error() -> Error {
    Error::new(ErrorCode::NotFound, "the account does not exist")
}

fn is_password_correct(account: &Account, check: PasswordCheck) -> bool {
    account.password.as_ref().is_some_and(|hash| check.matched_salt == Some(hash.salt))
}

/// Refuses any verdict while `failures` is empty, because the refusal must not reveal it.
fn apply_verdict(
    failures: &mut TokenBucket,
    last_failed_attempt: &mut u32,
    check: PasswordCheck,
    is_correct: bool,
) -> Result<(), Error> {
    failures.check_token(check.rate, check.now.0)?;
    if is_correct {
        return Ok(());
    }
    if std::mem::replace(last_failed_attempt, check.attempt) != check.attempt {
        failures.take_token(check.rate, check.now.0)?;
    }
    Err(ErrorCode::InvalidCredentials.into())
}

/// Commits the verdict on the password with which a session confirms a request.
fn confirm_password(
    state: &mut CellState,
    index: u32,
    session_number: u32,
    check: PasswordCheck,
) -> Result<(), Error> {
    let account = state.accounts.require_account_mut(index)?;
    account.check_not_suspended()?;
    let is_correct = is_password_correct(account, check);
    let session = account.sessions.iter_mut().find(|session| session.number == session_number);
    let failures = &mut session.ok_or(ErrorCode::Unauthenticated)?.failed_password_changes;
    let check = PasswordCheck { now: state.clock.resolve_time(check.now), ..check };
    apply_verdict(failures, &mut account.last_failed_attempt, check, is_correct)
        .map_err(|error| error.with_field("password"))
}

fn set_suspended(
    state: &mut CellState,
    command: &SetSuspended,
    effects: &mut Effects,
) -> Result<(), Error> {
    let SetSuspended { index, is_suspended, write, now } = *command;
    let account = state.accounts.require_account_mut(index)?;
    if !account.recent_writes.is_repeat(Some(write))? {
        account.is_suspended = is_suspended;
        account.recent_writes.record_write(Some(write), now, state.clock);
        // The upgrade hides the accounts that earlier versions suspended.
        if state.clock.is_running() {
            publishing::set_author_hidden(state, index, is_suspended);
            crate::messaging::publish_names(state, index);
            crate::messaging::handle_suspension_changed(state, index, effects);
        }
    }
    Ok(())
}

fn update_profile(state: &mut CellState, command: UpdateProfile) -> Result<(), Error> {
    let account = state.accounts.require_account_mut(command.index)?;
    if account.recent_writes.is_repeat(command.write)? {
        return Ok(());
    }
    account.recent_writes.record_write(command.write, command.now, state.clock);
    if let Some(bio) = command.bio {
        account.bio = bio.into();
    }
    if let Some(display_name) = command.display_name.filter(|name| **name != *account.display_name)
    {
        account.display_name = display_name.into();
        publishing::handle_display_name_changed(state, command.index);
        if state.clock.is_running() {
            crate::messaging::publish_names(state, command.index);
        }
    }
    Ok(())
}

pub(crate) fn apply_command(
    state: &mut CellState,
    mut command: Command,
    effects: &mut Effects,
) -> Result<Outcome, Error> {
    if let Command::CreateAccount(CreateAccount { password, .. })
    | Command::ChangePassword(ChangePassword { password, .. })
    | Command::NormalizePassword(NormalizePassword { password, .. })
    | Command::RecoverAccount(RecoverAccount { password, .. }) = &mut command
    {
        *password = password.to_stored(state.clock.get_rules());
    }
    if let Command::OpenSession(OpenSession { sign_in: OpenSessionV1 { index, .. }, .. })
    | Command::RevokeSession(RevokeSession { index, .. })
    | Command::ChangePassword(ChangePassword { index, .. })
    | Command::DeleteAccount(DeleteAccount { index, .. })
    | Command::SetSuspended(SetSuspended { index, .. }) = command
    {
        effects.push(crate::Effect::Accounts(Effect::AccessChanged(index)));
    }
    let (accounts, clock) = (&mut state.accounts, state.clock);
    Ok(match command {
        Command::CreateAccount(command) => {
            let index = accounts.create_account(command);
            sign_ups::track_sign_up(state, index);
            Outcome::CreateAccount(index)
        }
        Command::FinishSignUp(command) => {
            sign_ups::finish_sign_up(state, &command);
            Outcome::FinishSignUp(())
        }
        Command::SaveBucket(command) => {
            saved_buckets::save_bucket(state, &command);
            Outcome::SaveBucket(())
        }
        Command::OpenSession(command) => {
            Outcome::OpenSession(sign_in::open_session(state, &command)?)
        }
        Command::OpenSessionV1(command) => {
            Outcome::OpenSessionV1(accounts.open_session_v1(&command)?)
        }
        Command::RevokeSession(command) => {
            Outcome::RevokeSession(accounts.revoke_session(&command)?)
        }
        Command::ChangePassword(command) => {
            let former_costs = &mut state.former_hash_costs;
            Outcome::ChangePassword(accounts.change_password(&command, clock, former_costs)?)
        }
        Command::SetSuspended(command) => {
            Outcome::SetSuspended(set_suspended(state, &command, effects)?)
        }
        Command::DeleteAccount(command) => {
            Outcome::DeleteAccount(deletion::delete_account(state, &command, effects)?)
        }
        Command::EraseAccountData(EraseAccountData(index)) => {
            deletion::erase_account_data(state, index);
            Outcome::EraseAccountData(())
        }
        Command::RecordErasure(command) => {
            state.erasures.record_erasure(&command);
            Outcome::RecordErasure(())
        }
        Command::NormalizePassword(command) => {
            accounts.normalize_password(&command);
            Outcome::NormalizePassword(())
        }
        Command::RequireUnsuspended(RequireUnsuspended(index)) => {
            Outcome::RequireUnsuspended(accounts.require_account(index)?.check_not_suspended()?)
        }
        Command::CreateRecoveryCode(command) => {
            Outcome::CreateRecoveryCode(recovery_codes::create_code(state, &command)?)
        }
        Command::IssueRecoveryCode(command) => {
            Outcome::IssueRecoveryCode(recovery_codes::issue_code(state, &command)?)
        }
        Command::RecoverAccount(command) => {
            Outcome::RecoverAccount(recovery_codes::recover_account(state, &command, effects)?)
        }
        Command::PinHashInputs(PinHashInputs(inputs)) => Outcome::PinHashInputs(inputs),
        Command::RefuseWrite(RefuseWrite) => return Err(ErrorCode::Suspended.into()),
        Command::RefuseAppend(RefuseAppend(append)) => {
            let refusal = Err(ErrorCode::Suspended.into());
            Outcome::RefuseAppend(state.streams.append_record(append, refusal, state.clock)?)
        }
        Command::UpdateProfile(command) => Outcome::UpdateProfile(update_profile(state, command)?),
    })
}
