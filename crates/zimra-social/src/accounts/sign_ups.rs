//! The accounts whose sign-ups have not finished.
//!
//! An account is committed before its handle is claimed in the directory. If the sign-up is interrupted
//! or loses the handle, nobody can reach the account to delete its password hash. So the cell lists
//! it until it has a session, or until the holder has learnt who owns the handle.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{Account, PasswordHash};
use crate::{CellState, Rules};

/// Ends an unfinished sign-up. A handle never changes its owner, so this may be applied twice, or late.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FinishSignUp {
    /// The account.
    pub index: u32,
    /// Whether the account owns its handle. Otherwise it is deleted.
    pub owns_handle: bool,
}

impl CellState {
    /// Returns the password hash of the sign-up of the account `index`, unless that has finished.
    /// Under rules before [`Rules::V0_7`], a recovery replaces the hash and leaves the account listed.
    pub fn find_sign_up_hash(&self, index: u32) -> Option<PasswordHash> {
        let account = self.unfinished_sign_ups.get(&index).and(self.accounts.get(index))?;
        let is_recovered = !account.sessions.is_empty()
            || self.recovery_codes.get(&index).is_some_and(|it| it.has_own_code());
        account.password.as_deref().copied().filter(|_| !is_recovered)
    }

    /// Lists the indexes and handles of those accounts at `positions`, in the order of their creation,
    /// that have claimed their handles. An imported account has no password, and claims none.
    pub fn list_claimed_handles(&self, positions: Range<u32>) -> Vec<(u32, Box<str>)> {
        (self.accounts.accounts.iter_positions(positions))
            .filter(|(index, it)| {
                it.password.is_some() && !self.unfinished_sign_ups.contains_key(index)
            })
            .map(|(index, account)| (index, account.handle.clone()))
            .collect()
    }
}

/// Lists the account `index` if it has a password and has never had a session.
pub(super) fn track_sign_up(state: &mut CellState, index: u32) {
    let is_unused = |it: &Account| it.password.is_some() && it.next_session_number == 0;
    if state.clock.get_rules() >= Rules::V0_5 && state.accounts.get(index).is_some_and(is_unused) {
        state.unfinished_sign_ups.insert(index, ());
    }
}

/// Lists the sign-ups that earlier rules left unfinished.
pub(crate) fn track_sign_ups(state: &mut CellState) {
    for index in Vec::from_iter(state.accounts.list_indexes()) {
        track_sign_up(state, index);
    }
}

pub(super) fn finish_sign_up(state: &mut CellState, command: &FinishSignUp) {
    if state.unfinished_sign_ups.remove(&command.index).is_some()
        && !command.owns_handle
        && let Some(account) = state.accounts.accounts.get_mut(command.index)
    {
        *account = Account { is_suspended: true, ..Account::default() };
    }
}
