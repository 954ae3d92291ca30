//! Keeps the messages that a block withholds in a group out of their reader's unread count.
//!
//! They are a second set of exclusions, which every change of the reader's blocks replaces. The reader's
//! cell has the sender of most records as they arrive. The others are that set's recount, for which a
//! read asks the group's cell. In a large inbox, a [pass](super::row_checks) replaces them later.

use std::collections::BTreeSet;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use zimra_protocol::hash::hash_value;
use zimra_protocol::{AccountKey, ConversationKey};

use super::previews::find_stored_summary;
use super::row::{Row, RowKey};
use super::{Progress, ReadState, find_record, split_title};
use crate::{CellState, Effects, Rules};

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

/// Like [`ExcludeWithheld`], with the sender of each message. The account's current blocks select among them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExcludeBySender {
    /// The account.
    pub index: u32,
    /// The group.
    pub conversation: ConversationKey,
    /// The records that were read.
    pub sequences: Range<u64>,
    /// The number and sender of others' live messages among `sequences`.
    pub messages: Vec<(u64, AccountKey)>,
}

impl ExcludeBySender {
    /// Lists the numbers of the messages that the blocks of `state` withhold.
    pub fn list_withheld(&self, state: &CellState) -> Vec<u64> {
        let messages = self.messages.iter();
        let withheld = messages.filter(|it| state.publishing.blocks.is_withheld(self.index, it.1));
        withheld.map(|it| it.0).collect()
    }
}

/// Identifies a result of [`crate::publishing::Blocks::list_withheld_senders`].
pub fn hash_senders(senders: &[AccountKey]) -> [u8; 16] {
    hash_value(&senders)
}

/// Returns whether a block withholds anybody's messages from the account `index`.
pub(super) fn has_withheld_senders(state: &CellState, index: u32) -> bool {
    state.publishing.blocks.list_withheld_senders(index).next().is_some()
}

/// Returns the last record of the row of `owner` if that is a group in which a block may withhold records.
pub(super) fn find_checked_sequence(
    state: &CellState,
    owner: AccountKey,
    conversation: ConversationKey,
) -> Option<u64> {
    if matches!(conversation, ConversationKey::Direct(..))
        || state.clock.get_rules() < Rules::V0_6
        || !has_withheld_senders(state, owner.index)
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
    let is_withheld = |sender| state.publishing.blocks.is_withheld(owner.index, sender);
    let (sequences, unchecked) = search_senders(state, owner, &row, checked_sequence, is_withheld);
    let (row_id, withheld) = ((owner.index, row.key), &mut state.messaging.inboxes.withheld);
    for &sequence in &sequences {
        withheld.set_bits(row_id, sequence..sequence + 1);
    }
    withheld.extend_recount(row_id, unchecked.clone());
    !sequences.is_empty() || !unchecked.is_empty()
}

/// Searches the newest unread records of `row` after `checked_sequence`, until the cell lacks a sender.
/// Returns those whose sender `is_selected`, and the records that it has not searched.
fn search_senders(
    state: &CellState,
    owner: AccountKey,
    row: &Row,
    checked_sequence: u64,
    is_selected: impl Fn(AccountKey) -> bool,
) -> (Vec<u64>, Range<u64>) {
    let mut unchecked = checked_sequence.max(row.read_sequence) + 1..row.progress.last_sequence + 1;
    let (conversation, mut sequences) = (row.key.to_conversation(owner), Vec::new());
    for sequence in unchecked.clone().rev().take(MAX_LOOKUP_COUNT) {
        if state.messaging.inboxes.is_unread(owner, row, sequence) {
            let progress = Progress { last_sequence: sequence, ..row.progress };
            let Some(record) = find_record(state, conversation, progress) else { break };
            sequences.extend(is_selected(record.sender).then_some(sequence));
        }
        unchecked.end = sequence;
    }
    (sequences, unchecked)
}

/// Returns whether an unread message of `row` may be from a sender that `is_selected`.
pub(super) fn may_count_sender(
    state: &CellState,
    owner: AccountKey,
    row: &Row,
    is_selected: impl Fn(AccountKey) -> bool,
) -> bool {
    let (sequences, unchecked) = search_senders(state, owner, row, 0, is_selected);
    !sequences.is_empty() || !unchecked.is_empty()
}

/// Adds the withheld messages of `row` to `read_state`: the stored ones, or else those that
/// [`check_row`] would store.
pub(super) fn add_withheld(
    state: &CellState,
    owner: AccountKey,
    row: &Row,
    read_state: &mut ReadState,
) {
    let row_id = (owner.index, row.key);
    if !state.messaging.row_checks.is_outdated(row_id) {
        read_state.add_withheld(&state.messaging.inboxes.withheld, row_id);
    } else if row.key.get_peer().is_none() && has_withheld_senders(state, owner.index) {
        let is_withheld = |sender| state.publishing.blocks.is_withheld(owner.index, sender);
        let (sequences, unchecked) = search_senders(state, owner, row, 0, is_withheld);
        sequences.into_iter().for_each(|it| read_state.exclude_sequence(it));
        read_state.unchecked_sequences = Some(unchecked).filter(|it| !it.is_empty());
    }
}

/// Replaces the withheld messages of a row after a change of blocks. Returns whether it had any, or may have any.
fn check_row(state: &mut CellState, owner: AccountKey, conversation: ConversationKey) -> bool {
    let has_blocks = find_checked_sequence(state, owner, conversation).is_some();
    replace_withheld(state, owner, conversation, has_blocks)
}

/// Like [`check_row`], for a group. `has_blocks` is the result of [`has_withheld_senders`].
pub(super) fn replace_withheld(
    state: &mut CellState,
    owner: AccountKey,
    conversation: ConversationKey,
    has_blocks: bool,
) -> bool {
    let inboxes = &mut state.messaging.inboxes;
    // An evicted row is checked from its start when it returns.
    let key = RowKey::new(owner, conversation).filter(|_| {
        state.clock.get_rules() >= Rules::V0_7 || inboxes.get_row(owner, conversation).is_some()
    });
    let had_withheld = key.is_some_and(|key| inboxes.withheld.remove_row((owner.index, key)));
    let has_withheld = has_blocks && check_new_records(state, owner, conversation, 0);
    had_withheld || has_withheld
}

/// Applies [`check_row`] to the groups of each account that has a block from before [`Rules::V0_6`].
pub(crate) fn migrate_blocks(state: &mut CellState, effects: &mut Effects) {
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

/// Removes the withheld messages that the rules before [`Rules::V0_7`] left to rows that were evicted
/// during a change of blocks: those that are still evicted, and those of accounts without a block.
pub(super) fn repair_withheld_rows(state: &mut CellState, effects: &mut Effects) {
    let inboxes = &mut state.messaging.inboxes;
    for (index, key) in BTreeSet::from_iter(inboxes.withheld.blocks.iter().map(|it| it.0.0)) {
        let owner = AccountKey { cell: state.cell, index };
        if inboxes.get_row(owner, key.to_conversation(owner)).is_none()
            || state.publishing.blocks.list_withheld_senders(index).next().is_none()
        {
            inboxes.withheld.remove_row((index, key));
            inboxes.mark_row_changed(owner, key.to_conversation(owner), effects);
        }
    }
}

/// Returns whether the title or last message of a group's `row` may be from a sender that `is_selected`.
pub(super) fn may_show_sender(
    state: &CellState,
    owner: AccountKey,
    row: &Row,
    is_selected: impl Fn(AccountKey) -> bool,
) -> bool {
    find_stored_summary(state, owner, row).is_none_or(|it| {
        let group = row.key.to_conversation(owner);
        it.shown_records.iter().any(|(_, record)| is_selected(record.sender))
            || it.title.is_some_and(|title| split_title(group, &title).1.is_some_and(&is_selected))
    })
}

/// Returns whether the row of `group` changes once its unchecked records are checked.
pub fn is_check_deferred(state: &CellState, owner: AccountKey, group: ConversationKey) -> bool {
    let deferred_checks = &state.messaging.inboxes.withheld.deferred_recounts;
    RowKey::new(owner, group).is_some_and(|key| deferred_checks.contains_key(&(owner.index, key)))
}

/// Lists the groups of `owner` whose count a read has shown with unchecked records, and those records.
pub fn list_deferred_checks(
    state: &CellState,
    owner: AccountKey,
) -> impl Iterator<Item = (ConversationKey, Range<u64>)> {
    let inboxes = &state.messaging.inboxes;
    let rows = inboxes.withheld.deferred_recounts.range((owner.index, RowKey::FIRST)..);
    rows.take_while(move |(row, _)| row.0 == owner.index).filter_map(move |(row, _)| {
        let group = row.1.to_conversation(owner);
        // An evicted row changes when it returns.
        inboxes.get_row(owner, group)?;
        Some((group, inboxes.withheld.recounts.get(row)?.clone()))
    })
}

pub(super) fn exclude_withheld(
    state: &mut CellState,
    command: ExcludeWithheld,
    effects: &mut Effects,
) {
    let ExcludeWithheld { index, conversation, senders_hash, sequences, withheld_sequences } =
        command;
    let senders = Vec::from_iter(state.publishing.blocks.list_withheld_senders(index));
    if hash_senders(&senders) == senders_hash {
        store_check(state, (index, conversation), sequences, withheld_sequences, effects);
    }
}

pub(super) fn exclude_by_sender(
    state: &mut CellState,
    command: ExcludeBySender,
    effects: &mut Effects,
) {
    let withheld_sequences = command.list_withheld(state);
    let ExcludeBySender { index, conversation, sequences, .. } = command;
    store_check(state, (index, conversation), sequences, withheld_sequences, effects);
}

/// Records that `withheld_sequences` are all that the current blocks withhold of `sequences`.
fn store_check(
    state: &mut CellState,
    (index, conversation): (u32, ConversationKey),
    sequences: Range<u64>,
    withheld_sequences: Vec<u64>,
    effects: &mut Effects,
) {
    let (owner, inboxes) = (AccountKey { cell: state.cell, index }, &mut state.messaging.inboxes);
    let Some(&row) = inboxes.get_row(owner, conversation) else { return };
    let (row_id, withheld) = ((index, row.key), &mut inboxes.withheld);
    for sequence in withheld_sequences.into_iter().filter(|&it| it > row.read_sequence) {
        withheld.set_bits(row_id, sequence..sequence + 1);
    }
    if withheld.recounts.get(&row_id).is_some_and(|it| sequences.start <= it.start) {
        let was_deferred = withheld.deferred_recounts.contains_key(&row_id);
        withheld.limit_recount(row_id, sequences.end);
        if was_deferred && !withheld.recounts.contains_key(&row_id) {
            inboxes.mark_row_changed(owner, conversation, effects);
        }
    }
}
