//! Bounds the rows that one block, follow or contact policy visits, although it may change all of them.
//!
//! Other accounts decide how many rows an inbox has. So such a command visits at most
//! [`MAX_INLINE_ROW_COUNT`], and otherwise only records here what has changed. Each reader of the rows
//! completes what it depends on, and an account that reads nothing causes no further work:
//!
//! - A count ignores the withheld messages that a row has stored before a pending [`Pass`], and finds them again.
//! - A list by `since` runs the passes, which give each affected row a position in the change log.
//! - A stream or such a list logs the events of the requests that an own block has hidden or shown.
//!
//! A change never restarts a pass that has begun. It joins the next one, so a reader waits for at most two.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use zimra_protocol::AccountKey;

use super::adders::select_unused_rows;
use super::row::RowKey;
use super::unread::RowId;
use super::withheld::{has_withheld_senders, may_count_sender, may_show_sender, replace_withheld};
use super::{ChangeKind, FIRST_ACCOUNT};
use crate::checkpoint::checkpoint_fields;
use crate::{CellState, Effects, Rules, Table};

/// The rows that the command which changes a block, follow or policy visits itself.
pub(crate) const MAX_INLINE_ROW_COUNT: usize = 64;
/// The rows of one [`CheckRows`] or [`LogRequestEvents`].
const STEP_ROW_COUNT: usize = 1024;
/// The accounts that an [`AccountSet`] distinguishes.
const MAX_ACCOUNT_COUNT: usize = 64;

/// Runs the next step of an account's first pass. It does nothing if another has run since it was built.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CheckRows {
    index: u32,
    pass_number: u64,
    first_key: RowKey,
}

/// Logs the next events of the requests from `initiator`. It does nothing if another has since it was built.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LogRequestEvents {
    index: u32,
    initiator: AccountKey,
    first_key: RowKey,
}

/// Some accounts, or all once there are more than [`MAX_ACCOUNT_COUNT`].
#[derive(Clone, Default, Serialize, Deserialize)]
struct AccountSet {
    accounts: BTreeSet<AccountKey>,
    has_all: bool,
}

impl AccountSet {
    /// Adds `account`, or all for `None`.
    fn insert_account(&mut self, account: Option<AccountKey>) {
        self.accounts.extend(account);
        if self.has_all || account.is_none() || self.accounts.len() > MAX_ACCOUNT_COUNT {
            *self = Self { accounts: BTreeSet::new(), has_all: true };
        }
    }

    fn contains_account(&self, account: AccountKey) -> bool {
        self.has_all || self.accounts.contains(&account)
    }

    fn is_empty(&self) -> bool {
        !self.has_all && self.accounts.is_empty()
    }
}

/// One visit of all rows of an account, including the evicted ones, in key order.
#[derive(Clone, Serialize, Deserialize)]
struct Pass {
    next_key: RowKey,
    /// The accounts with which a block has started or ended.
    senders: AccountSet,
    /// The accounts whose unused rows may have become requests, or ceased to be.
    initiators: AccountSet,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Passes {
    finished_count: u64,
    /// The number after that of the last pass that a write of the account itself has joined.
    own_end_number: u64,
    /// At most two, of which only the first may have begun.
    pending: Vec<Pass>,
}

/// The visits of rows that commands have left to readers. An account with few rows has no entry.
#[derive(Default)]
pub struct RowChecks {
    passes: Table<u32, Passes>,
    /// By account index and initiator, the key from which requests lack the event of an own block.
    request_keys: Table<(u32, AccountKey), RowKey>,
}

checkpoint_fields!(RowChecks { passes, request_keys });

impl RowChecks {
    /// Returns the number after that of the last pending pass of the account `index`.
    pub fn get_end_number(&self, index: u32) -> u64 {
        self.passes.get(&index).map_or(0, |it| it.finished_count + it.pending.len() as u64)
    }

    /// Returns the number after that of the last pass that the account `index` needs to read its own writes.
    pub fn get_own_end_number(&self, index: u32) -> u64 {
        self.passes.get(&index).map_or(0, |it| it.own_end_number)
    }

    /// Returns the next step of the account `index`, until its passes before `end_number` have finished.
    pub fn find_step(&self, index: u32, end_number: u64) -> Option<CheckRows> {
        let passes = self.passes.get(&index).filter(|it| it.finished_count < end_number)?;
        let first_key = passes.pending.first()?.next_key;
        Some(CheckRows { index, pass_number: passes.finished_count, first_key })
    }

    /// Returns the next step of the account `index`, if an own block has events that are not logged.
    pub fn find_request_step(&self, index: u32) -> Option<LogRequestEvents> {
        let (&(owner_index, initiator), &first_key) =
            self.request_keys.range((index, FIRST_ACCOUNT)..).next()?;
        (owner_index == index).then_some(LogRequestEvents { index, initiator, first_key })
    }

    /// Returns whether a block has changed since the withheld messages of the row were stored.
    pub(super) fn is_outdated(&self, (index, key): RowId) -> bool {
        let is_unchecked = |pass: &Pass| key >= pass.next_key && !pass.senders.is_empty();
        self.passes.get(&index).is_some_and(|it| it.pending.iter().any(is_unchecked))
    }

    /// Makes a pass change the unused rows of the account `index` after its own write: those from
    /// `initiator`, or else all.
    pub(super) fn defer_requests(&mut self, index: u32, initiator: Option<AccountKey>) {
        self.get_next_pass(index, true).initiators.insert_account(initiator);
    }

    /// Returns the pass of the account `index` that has not begun, and creates it if necessary.
    fn get_next_pass(&mut self, index: u32, is_own_write: bool) -> &mut Pass {
        let Passes { finished_count, own_end_number, pending } = self.passes.get_or_default(index);
        if pending.last().is_none_or(|it| it.next_key != RowKey::FIRST) {
            let (senders, initiators) = Default::default();
            pending.push(Pass { next_key: RowKey::FIRST, senders, initiators });
        }
        if is_own_write {
            *own_end_number = *finished_count + pending.len() as u64;
        }
        pending.last_mut().expect("there is at least one pass")
    }
}

fn get_max_inline_count(rules: Rules) -> usize {
    if rules >= Rules::V0_7 { MAX_INLINE_ROW_COUNT } else { usize::MAX - 1 }
}

/// Returns the groups that a change of the block between `owner` and `other` checks in its own command.
/// That is all of them, or none if a pass does so.
pub(super) fn select_inline_groups(
    state: &mut CellState,
    owner: AccountKey,
    other: AccountKey,
    is_own_block: bool,
) -> BTreeSet<RowKey> {
    let (inboxes, checks) = (&state.messaging.inboxes, &mut state.messaging.row_checks);
    let first_key = RowKey::Group { creator: FIRST_ACCOUNT, number: 0 };
    let max_count = get_max_inline_count(state.clock.get_rules());
    let keys = inboxes.select_keys(owner, first_key, max_count + 1);
    if keys.len() <= max_count {
        return keys;
    }
    checks.get_next_pass(owner.index, is_own_block).senders.insert_account(Some(other));
    BTreeSet::new()
}

/// Returns the requests from `other` that a change of its block with the account `index` logs in its own
/// command. An own block leaves the others to [`LogRequestEvents`]. An incoming one has no events, but
/// may end a follow, so it leaves them to a pass.
pub(super) fn select_inline_requests(
    state: &mut CellState,
    index: u32,
    other: AccountKey,
    is_own_block: bool,
) -> BTreeSet<RowKey> {
    let max_count = get_max_inline_count(state.clock.get_rules());
    if is_own_block {
        return take_requests(state, (index, other), RowKey::FIRST, max_count);
    }
    let keys = select_unused_rows(state, index, other, RowKey::FIRST, max_count + 1);
    if keys.len() > max_count {
        state
            .messaging
            .row_checks
            .get_next_pass(index, false)
            .initiators
            .insert_account(Some(other));
    }
    keys
}

/// Returns up to `max_count` requests from `initiator`, from `first_key` on, whose events the caller logs.
/// The others are left to [`LogRequestEvents`].
fn take_requests(
    state: &mut CellState,
    id @ (index, initiator): (u32, AccountKey),
    first_key: RowKey,
    max_count: usize,
) -> BTreeSet<RowKey> {
    let mut keys = select_unused_rows(state, index, initiator, first_key, max_count + 1);
    let request_keys = &mut state.messaging.row_checks.request_keys;
    match (keys.len() > max_count).then(|| keys.pop_last()).flatten() {
        Some(next_key) => request_keys.insert(id, next_key),
        None => request_keys.remove(&id),
    };
    keys
}

pub(super) fn log_request_events(
    state: &mut CellState,
    LogRequestEvents { index, initiator, first_key }: LogRequestEvents,
    effects: &mut Effects,
) {
    if state.messaging.row_checks.request_keys.get(&(index, initiator)) != Some(&first_key) {
        return;
    }
    let owner = AccountKey { cell: state.cell, index };
    for key in take_requests(state, (index, initiator), first_key, STEP_ROW_COUNT) {
        let (conversation, change) = (key.to_conversation(owner), (ChangeKind::Settings, 0));
        state.messaging.inboxes.log_row_change(owner, conversation, change, effects);
    }
}

pub(super) fn check_rows(state: &mut CellState, command: CheckRows, effects: &mut Effects) {
    let CheckRows { index, pass_number, first_key } = command;
    let passes = state.messaging.row_checks.passes.get_mut(&index);
    let Some(Passes { finished_count, pending, .. }) = passes.filter(|it| {
        it.finished_count == pass_number
            && it.pending.first().is_some_and(|pass| pass.next_key == first_key)
    }) else {
        return;
    };
    let (owner, Pass { senders, initiators, .. }) =
        (AccountKey { cell: state.cell, index }, pending[0].clone());
    let mut keys = state.messaging.inboxes.select_keys(owner, first_key, STEP_ROW_COUNT + 1);
    match (keys.len() > STEP_ROW_COUNT).then(|| keys.pop_last()).flatten() {
        Some(next_key) => pending[0].next_key = next_key,
        None => {
            pending.remove(0);
            *finished_count += 1;
        }
    }
    let has_blocks = has_withheld_senders(state, index);
    for key in keys {
        let (row_id, conversation) = ((index, key), key.to_conversation(owner));
        let mut has_changed = state.messaging.inboxes.unused_rows.contains_key(&row_id)
            && initiators.contains_account(state.messaging.adders.get_initiator(row_id));
        if key.get_peer().is_none() && !senders.is_empty() {
            replace_withheld(state, owner, conversation, has_blocks);
            // A read may have shown the row during a block that has ended before this step.
            let is_selected = |sender| senders.contains_account(sender);
            has_changed = has_changed
                || state.messaging.inboxes.get_row(owner, conversation).is_some_and(|row| {
                    may_show_sender(state, owner, row, is_selected)
                        || may_count_sender(state, owner, row, is_selected)
                });
        }
        if has_changed {
            state.messaging.inboxes.mark_row_changed(owner, conversation, effects);
        }
    }
}
