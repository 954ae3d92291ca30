//! Which conversations are requests, hidden or muted, and who may start one.
//!
//! A row's state follows from what its cell stores anyway, and from the settings that its owner has
//! changed. So a notice tests nothing, and an account with the defaults has no entry here.

use std::cell::{Cell, LazyCell};
use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use zimra_protocol::api::{ContactPolicy, ConversationState, RowStatus};
use zimra_protocol::{AccountKey, ConversationKey, Error, Timestamp};

use super::request_changes::RequestSnapshot;
use super::row::{Row, RowKey};
use super::row_checks::{select_inline_groups, select_inline_requests};
use super::unread::RowId;
use super::withheld::{has_withheld_senders, may_show_sender, replace_withheld};
use super::{ChangeKind, SetReadSharing, create_not_found_error};
use crate::accounts::WriteFingerprint;
use crate::checkpoint::checkpoint_fields;
use crate::{CellState, Effects, Rules, Table};

/// Changes the given settings of a row, in its owner's home cell.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UpdateRow {
    /// The account.
    pub index: u32,
    /// The conversation.
    pub conversation: ConversationKey,
    /// `true` hides the row until its next record. `false` shows it, and accepts a request.
    pub is_hidden: Option<bool>,
    /// A time up to `now` unmutes the row.
    pub muted_until: Option<Timestamp>,
    /// Identifies a repeat.
    pub write: Option<WriteFingerprint>,
    /// Versions up to 0.6.0 logged the wall time, which then ended mutes. It is now 0.
    pub now: Timestamp,
}

/// A [`SetReadSharing`] that also sets who may start a conversation with the account.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetContactPolicy(pub SetReadSharing, pub ContactPolicy);

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Choices {
    /// The row is hidden while this is its last record.
    hidden_sequence: Option<u64>,
    muted_until: Option<Timestamp>,
}

/// The settings of one cell's accounts that differ from the defaults.
#[derive(Default)]
pub struct RowSettings {
    rows: Table<RowId, Choices>,
    policies: Table<u32, ContactPolicy>,
}

checkpoint_fields!(RowSettings { rows, policies });

impl RowSettings {
    /// Returns who may start a conversation with the account `index`.
    pub fn get_policy(&self, index: u32) -> ContactPolicy {
        self.policies.get(&index).copied().unwrap_or_default()
    }
}

/// Returns `false` only if no row of the account `index` is hidden.
pub fn may_have_hidden_rows(state: &CellState, index: u32) -> bool {
    let mut rows = state.messaging.row_settings.rows.range((index, RowKey::FIRST)..);
    rows.next().is_some_and(|(row_id, _)| row_id.0 == index)
        || state.publishing.blocks.list_blocked(index).next().is_some()
}

/// Returns a function from a row of the account `index` to its status. A mute that has ended is
/// part of it, because a wrong clock would hide one that `since` never delivers again.
pub fn build_status_finder(state: &CellState, index: u32) -> impl Fn(&Row) -> RowStatus {
    let settings = &state.messaging.row_settings;
    let followed = LazyCell::new(move || {
        BTreeSet::from_iter(
            state.publishing.feeds.get_feed(index).list_active_sources().map(|it| it.1.author),
        )
    });
    // A search of the follows is cheaper than their set, and a notice has only one row.
    let is_first_search = Cell::new(true);
    let is_followed = move |author| match is_first_search.take() {
        true => state.publishing.feeds.get_feed(index).find_active_source(author).is_some(),
        false => followed.contains(&author),
    };
    move |row| {
        let row_id = (index, row.key);
        let get_initiator = || state.messaging.adders.get_initiator(row_id);
        let choices = settings.rows.get(&row_id).copied().unwrap_or_default();
        let row_state = if choices.hidden_sequence >= Some(row.progress.last_sequence) {
            ConversationState::Hidden
        } else if !state.messaging.inboxes.unused_rows.contains_key(&row_id) {
            ConversationState::Active
        } else if state.publishing.is_blocking(index, get_initiator()) {
            ConversationState::Hidden
        } else if settings.get_policy(index) == ContactPolicy::Everyone
            || is_followed(get_initiator())
        {
            ConversationState::Active
        } else {
            ConversationState::Request
        };
        RowStatus { state: row_state, muted_until: choices.muted_until }
    }
}

/// Returns whether a new message in `conversation` may interrupt `owner` at the wall time `now`: its
/// row is active and not muted.
pub fn should_notify(
    state: &CellState,
    owner: AccountKey,
    conversation: ConversationKey,
    now: Timestamp,
) -> bool {
    let row = state.messaging.inboxes.get_row(owner, conversation);
    let status = row.map(build_status_finder(state, owner.index));
    status
        .is_some_and(|it| it.state == ConversationState::Active && it.find_mute_end(now).is_none())
}

pub(super) fn update_row(
    state: &mut CellState,
    command: &UpdateRow,
    effects: &mut Effects,
) -> Result<(), Error> {
    let UpdateRow { index, conversation, is_hidden, muted_until, write, now } = *command;
    if state.accounts.is_repeated_write(index, write)? {
        return Ok(());
    }
    let (owner, inboxes) = (AccountKey { cell: state.cell, index }, &mut state.messaging.inboxes);
    let row = *inboxes.get_row(owner, conversation).ok_or_else(create_not_found_error)?;
    state.accounts.record_write(index, write, now, state.clock);
    let (rows, last_sequence) =
        (&mut state.messaging.row_settings.rows, row.progress.last_sequence);
    let previous = rows.get(&(index, row.key)).copied().unwrap_or_default();
    let was_hidden = previous.hidden_sequence >= Some(last_sequence);
    let choices = Choices {
        hidden_sequence: is_hidden.unwrap_or(was_hidden).then_some(last_sequence),
        muted_until: muted_until.or(previous.muted_until).filter(|&it| it > now),
    };
    match choices == Choices::default() {
        true => rows.remove(&(index, row.key)),
        false => rows.insert((index, row.key), choices),
    };
    if is_hidden == Some(false) {
        inboxes.mark_row_used(owner, conversation);
    }
    inboxes.log_row_change(owner, conversation, (ChangeKind::Settings, 0), effects);
    Ok(())
}

pub(super) fn set_contact_policy(
    state: &mut CellState,
    SetContactPolicy(sharing, policy): &SetContactPolicy,
    effects: &mut Effects,
) -> Result<(), Error> {
    if !state.accounts.is_repeated_write(sharing.index, sharing.write)? {
        let requests = RequestSnapshot::from_state(state, sharing.index, None);
        let policies = &mut state.messaging.row_settings.policies;
        match *policy == ContactPolicy::default() {
            true => policies.remove(&sharing.index),
            false => policies.insert(sharing.index, *policy),
        };
        requests.mark_changed_rows(state, effects);
    }
    super::positions::set_read_sharing(state, sharing)
}

/// Makes `since` deliver the rows that `other` has started with the account `index`. The start or end
/// of a block between the two changes their state, and the name of a peer. It also changes
/// each group's title, last message and unread messages from `other`. Beyond a few rows, it leaves
/// that to [`super::RowChecks`].
pub(crate) fn handle_block_changed(
    state: &mut CellState,
    index: u32,
    other: AccountKey,
    is_own_block: bool,
    effects: &mut Effects,
) {
    if state.clock.get_rules() < Rules::V0_6 {
        return;
    }
    let (owner, has_blocks) =
        (AccountKey { cell: state.cell, index }, has_withheld_senders(state, index));
    let requests = select_inline_requests(state, index, other, is_own_block);
    let mut keys =
        BTreeSet::from_iter(requests.iter().copied().chain([RowKey::Direct { peer: other }]));
    let groups = select_inline_groups(state, owner, other, is_own_block);
    for group in groups.into_iter().map(|it| it.to_conversation(owner)) {
        let may_change_count = replace_withheld(state, owner, group, has_blocks);
        let may_show_other = |row: &Row| may_show_sender(state, owner, row, |it| it == other);
        let row = state.messaging.inboxes.get_row(owner, group);
        keys.extend(row.filter(|row| may_change_count || may_show_other(row)).map(|row| row.key));
    }
    let inboxes = &mut state.messaging.inboxes;
    for key in keys {
        // Only the blocker's requests change their state.
        let has_new_state = is_own_block && requests.contains(&key);
        let kind = if has_new_state { ChangeKind::Settings } else { ChangeKind::RowChanged };
        inboxes.log_row_change(owner, key.to_conversation(owner), (kind, 0), effects);
    }
}
