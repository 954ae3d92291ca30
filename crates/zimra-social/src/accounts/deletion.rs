//! Deletes an account, and records what remains to be erased.
//!
//! One command closes the account and hides it like a suspension. Its posts, follows and messages can
//! be too many for one command, and the messages are in other cells. So [`Erasures`] lists that work,
//! and whichever satellite holds the cell does it in idempotent steps.

use serde::{Deserialize, Serialize};
use zimra_protocol::{AccountKey, CellId, ConversationKey, Error, ErrorCode};

use super::{Account, PasswordCheck, confirm_password};
use crate::{CellState, Effect, Effects, Rules, Table, messaging, publishing};

const FIRST_ACCOUNT: AccountKey = AccountKey { cell: CellId(0), index: 0 };
const FIRST_CONVERSATION: ConversationKey = ConversationKey::Direct(FIRST_ACCOUNT, FIRST_ACCOUNT);

/// Deletes an account if the password is correct.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeleteAccount {
    /// The account.
    pub index: u32,
    /// The caller's session.
    pub session_number: u32,
    /// The verification of the password.
    pub check: PasswordCheck,
}

/// Erases the next posts and follows of the deleted account with this index.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EraseAccountData(pub u32);

/// Records how far a deleted account's messages in one conversation are erased.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecordErasure {
    /// The account.
    pub index: u32,
    /// The conversation.
    pub conversation: ConversationKey,
    /// No message of the account from this sequence number on has a text. 0 means that none has.
    pub first_erased_sequence: u64,
}

/// What remains to be erased of one cell's deleted accounts. It is empty in almost every cell.
#[derive(Default)]
pub struct Erasures {
    /// By account index, the newest post that is not erased. It is `None` before the first step.
    pub accounts: Table<u32, Option<u32>>,
    /// By account index and conversation, the [`RecordErasure::first_erased_sequence`].
    pub conversations: Table<(u32, ConversationKey), u64>,
    /// Those of `conversations` that the account has joined during their erasure, which then repeats.
    pub(crate) rejoined_conversations: Table<(u32, ConversationKey), ()>,
}

impl Erasures {
    /// Returns whether all deleted accounts are erased.
    pub fn is_empty(&self) -> bool {
        self.accounts.is_empty() && self.conversations.is_empty()
    }

    /// Lists the indexes of the accounts that have an entry in `conversations`.
    pub fn list_senders(&self) -> impl Iterator<Item = u32> {
        let find_next =
            |index| Some(self.conversations.range((index, FIRST_CONVERSATION)..).next()?.0.0);
        std::iter::successors(find_next(0), move |index| find_next(index.checked_add(1)?))
    }

    /// Lists the entries of `conversations` for the account `index`.
    pub fn list_conversations(&self, index: u32) -> impl Iterator<Item = (ConversationKey, u64)> {
        let entries = self.conversations.range((index, FIRST_CONVERSATION)..);
        entries.map_while(move |(key, &sequence)| (key.0 == index).then_some((key.1, sequence)))
    }

    /// Makes a deleted account leave a conversation that it has joined after its deletion.
    pub(crate) fn restart_erasure(
        &mut self,
        key: (u32, ConversationKey),
        rules: Rules,
        effects: &mut Effects,
    ) {
        if rules < Rules::V0_5 {
            return;
        }
        // The `RecordErasure` of a step in flight would overwrite a new start.
        if self.conversations.get(&key).is_some() {
            self.rejoined_conversations.insert(key, ());
        } else {
            self.conversations.insert(key, u64::MAX);
            effects.push(Effect::Publishing(publishing::Effect::ErasurePending));
        }
    }

    pub(super) fn record_erasure(&mut self, command: &RecordErasure) {
        let key = (command.index, command.conversation);
        if command.first_erased_sequence == 0 {
            match self.rejoined_conversations.remove(&key) {
                Some(()) => self.conversations.insert(key, u64::MAX),
                None => self.conversations.remove(&key),
            };
        } else if let Some(sequence) = self.conversations.get_mut(&key) {
            *sequence = command.first_erased_sequence.min(*sequence);
        }
    }
}

pub(super) fn delete_account(
    state: &mut CellState,
    command: &DeleteAccount,
    effects: &mut Effects,
) -> Result<(), Error> {
    let DeleteAccount { index, session_number, check } = *command;
    if let Some(account) = state.accounts.get(index).filter(|it| it.is_deleted()) {
        // The account keeps only the session that deleted it.
        let is_repeat =
            state.clock.get_rules() < Rules::V0_5 || account.get_session(session_number).is_some();
        return is_repeat.then_some(()).ok_or(ErrorCode::Unauthenticated.into());
    }
    confirm_password(state, index, session_number, check)?;
    close_account(state, index, Some(session_number), effects)
}

/// Deletes the account `index`, which keeps only the session `session_number`.
pub(crate) fn close_account(
    state: &mut CellState,
    index: u32,
    session_number: Option<u32>,
    effects: &mut Effects,
) -> Result<(), Error> {
    let account = state.accounts.require_account_mut(index)?;
    *account =
        Account::from_deletion(session_number.and_then(|it| account.get_session(it)).cloned());
    state.recovery_codes.remove(&index);
    state.sign_in_limits.remove_sources(index);
    publishing::set_author_hidden(state, index, true);
    messaging::publish_names(state, index);
    crate::media::expire_account(state, index);
    crate::engagement::start_retraction(state, index, effects);
    state.erasures.accounts.insert(index, None);
    effects.push(Effect::Publishing(publishing::Effect::ErasurePending));
    Ok(())
}

pub(super) fn erase_account_data(state: &mut CellState, index: u32) {
    let Some(&progress) = state.erasures.accounts.get(&index) else { return };
    let account = AccountKey { cell: state.cell, index };
    // The first step follows every command that a request of the account had proposed, so each
    // conversation that it has sent to has a row or an open intent.
    if progress.is_none() {
        let intents = state.send_intents.list_account_intents(index).map(|(_, it)| it.conversation);
        for conversation in state.messaging.inboxes.list_conversations(account).chain(intents) {
            state.erasures.conversations.insert((index, conversation), u64::MAX);
        }
    }
    let next_sequence = publishing::erase_posts(state, account, progress.unwrap_or(u32::MAX));
    if publishing::erase_follows(state, account) || next_sequence > 0 {
        state.erasures.accounts.insert(index, Some(next_sequence));
    } else {
        state.erasures.accounts.remove(&index);
    }
}

/// Repeats the erasure of every deleted account's conversations in the cells that `is_selected`
/// accepts. Rules before [`Rules::V0_5`] let it join them afterwards, and a recovery can lose it.
pub(crate) fn restart_erasures(
    state: &mut CellState,
    is_selected: impl Fn(CellId) -> bool,
    effects: &mut Effects,
) {
    let is_deleted = |&index: &u32| state.accounts.get(index).is_some_and(Account::is_deleted);
    for index in state.accounts.list_indexes().filter(is_deleted) {
        let account = AccountKey { cell: state.cell, index };
        let conversations = state.messaging.inboxes.list_conversations(account);
        for conversation in conversations.filter(|it| is_selected(it.get_home_cell())) {
            state.erasures.restart_erasure((index, conversation), state.clock.get_rules(), effects);
        }
    }
}
