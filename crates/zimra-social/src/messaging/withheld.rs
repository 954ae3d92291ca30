//! Keeps the messages that a block withholds in a group out of their reader's unread count.
//!
//! They are a second set of exclusions, which every change of the reader's blocks replaces. The reader's
//! cell has the sender of most records as they arrive. The others are that set's recount, for which a
//! read asks the group's cell.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use zimra_protocol::hash::hash_value;
use zimra_protocol::{AccountKey, ConversationKey};

use super::row::Row;
use super::{Progress, find_record};
use crate::CellState;

/// The newest records of a row whose senders one command looks up.
const MAX_LOOKUP_COUNT: usize = 64;

/// Stores what a group's cell has reported about the first records of a row's
/// [`super::ReadState::unchecked_sequences`]. It does nothing if the account's blocks have changed since.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExcludeWithheld {
    /// The account.
    pub index: u32,
    /// The group.
    pub conversation: ConversationKey,
    /// The [`hash_senders`] of the accounts whose messages were searched for.
    pub senders_hash: [u8; 16],
    /// The records that were searched.
    pub sequences: Range<u64>,
    /// Those of `sequences` that are withheld.
    pub withheld_sequences: Vec<u64>,
}

/// Identifies a result of [`crate::publishing::Blocks::list_withheld_senders`].
pub fn hash_senders(senders: &[AccountKey]) -> [u8; 16] {
    hash_value(&senders)
}

/// Returns the last record of the row of `owner` if that is a group in which a block may withhold records.
pub(super) fn find_checked_sequence(
    state: &CellState,
    owner: AccountKey,
    conversation: ConversationKey,
) -> Option<u64> {
    if matches!(conversation, ConversationKey::Direct(..))
        || state.clock.get_rules() < crate::Rules::V0_6
        || state.publishing.blocks.list_withheld_senders(owner.index).next().is_none()
    {
        return None;
    }
    Some(
        state
            .messaging
            .inboxes
            .get_row(owner, conversation)
            .map_or(0, |it| it.progress.last_sequence),
    )
}

/// Excludes the withheld messages of a row after `checked_sequence`. Returns whether it may have any.
pub(super) fn check_new_records(
    state: &mut CellState,
    owner: AccountKey,
    conversation: ConversationKey,
    checked_sequence: u64,
) -> bool {
    let Some(&row) = state.messaging.inboxes.get_row(owner, conversation) else { return false };
    let mut unchecked = checked_sequence.max(row.read_sequence) + 1..row.progress.last_sequence + 1;
    let mut has_withheld = false;
    for sequence in unchecked.clone().rev().take(MAX_LOOKUP_COUNT) {
        let Some(is_withheld) = find_withholding(state, owner, &row, sequence) else { break };
        if is_withheld {
            state
                .messaging
                .inboxes
                .withheld
                .set_bits((owner.index, row.key), sequence..sequence + 1);
        }
        (unchecked.end, has_withheld) = (sequence, has_withheld || is_withheld);
    }
    state.messaging.inboxes.withheld.extend_recount((owner.index, row.key), unchecked.clone());
    has_withheld || !unchecked.is_empty()
}

/// Returns whether the record `sequence` is unread and withheld, or `None` if the cell lacks its sender.
fn find_withholding(
    state: &CellState,
    owner: AccountKey,
    row: &Row,
    sequence: u64,
) -> Option<bool> {
    if !state.messaging.inboxes.is_unread(owner, row, sequence) {
        return Some(false);
    }
    let progress = Progress { last_sequence: sequence, ..row.progress };
    let record = find_record(state, row.key.to_conversation(owner), progress)?;
    Some(state.publishing.blocks.is_withheld(owner.index, record.sender))
}

/// Replaces the withheld messages of a row after a change of blocks. Returns whether it had any, or may have any.
pub(super) fn check_row(
    state: &mut CellState,
    owner: AccountKey,
    conversation: ConversationKey,
) -> bool {
    let inboxes = &mut state.messaging.inboxes;
    let row_id = inboxes.get_row(owner, conversation).map(|row| (owner.index, row.key));
    let had_withheld = row_id.is_some_and(|it| inboxes.withheld.remove_row(it));
    let has_withheld = find_checked_sequence(state, owner, conversation).is_some()
        && check_new_records(state, owner, conversation, 0);
    had_withheld || has_withheld
}

/// Applies [`check_row`] to the groups of each account that has a block from before [`crate::Rules::V0_6`].
pub(crate) fn migrate_blocks(state: &mut CellState, effects: &mut crate::Effects) {
    for index in Vec::from_iter(state.accounts.list_indexes()) {
        let owner = AccountKey { cell: state.cell, index };
        if state.publishing.blocks.list_withheld_senders(index).next().is_none() {
            continue;
        }
        for conversation in Vec::from_iter(state.messaging.inboxes.list_conversations(owner)) {
            if check_row(state, owner, conversation) {
                state.messaging.inboxes.mark_row_changed(owner, conversation, effects);
            }
        }
    }
}

pub(super) fn exclude_withheld(state: &mut CellState, command: ExcludeWithheld) {
    let ExcludeWithheld { index, conversation, senders_hash, sequences, withheld_sequences } =
        command;
    let senders = Vec::from_iter(state.publishing.blocks.list_withheld_senders(index));
    let inboxes = &mut state.messaging.inboxes;
    let row = inboxes.get_row(AccountKey { cell: state.cell, index }, conversation);
    let Some(&row) = row.filter(|_| hash_senders(&senders) == senders_hash) else { return };
    let (row_id, withheld) = ((index, row.key), &mut inboxes.withheld);
    for sequence in withheld_sequences.into_iter().filter(|&it| it > row.read_sequence) {
        withheld.set_bits(row_id, sequence..sequence + 1);
    }
    if withheld.recounts.get(&row_id).is_some_and(|it| sequences.start <= it.start) {
        withheld.limit_recount(row_id, sequences.end);
    }
}
