//! Reports the rows that a follow, a contact policy, a read or a send turns into requests, or out of them.

use std::collections::BTreeSet;

use zimra_protocol::api::{ContactPolicy, ConversationState};
use zimra_protocol::{AccountKey, ConversationKey};

use super::adders::select_unused_rows;
use super::inbox::Inboxes;
use super::row::RowKey;
use super::row_checks::MAX_INLINE_ROW_COUNT;
use super::{ChangeKind, build_status_finder};
use crate::{CellState, Effects, Rules};

/// The requests of one account before a command changes what their state follows from.
pub(crate) struct RequestSnapshot {
    owner: AccountKey,
    initiator: Option<AccountKey>,
    policy: ContactPolicy,
    /// It is `None` if more than [`MAX_INLINE_ROW_COUNT`] rows may be requests.
    requests: Option<BTreeSet<ConversationKey>>,
}

impl RequestSnapshot {
    /// Collects the requests of the account `index`: those from `initiator`, or else all.
    pub(crate) fn from_state(state: &CellState, index: u32, initiator: Option<AccountKey>) -> Self {
        let (owner, inboxes) = (AccountKey { cell: state.cell, index }, &state.messaging.inboxes);
        let (policy, max_count) =
            (state.messaging.row_settings.get_policy(index), MAX_INLINE_ROW_COUNT + 1);
        let keys = match initiator {
            _ if state.clock.get_rules() < Rules::V0_7 || policy == ContactPolicy::Everyone => {
                BTreeSet::new()
            }
            Some(account) => select_unused_rows(state, index, account, RowKey::FIRST, max_count),
            None => {
                let rows = inboxes.unused_rows.range((index, RowKey::FIRST)..).take(max_count);
                rows.map_while(|(row_id, ())| (row_id.0 == index).then_some(row_id.1)).collect()
            }
        };
        let find_status = build_status_finder(state, index);
        let requests = keys.iter().map(|key| key.to_conversation(owner)).filter(|&it| {
            let status = inboxes.get_row(owner, it).map(&find_status);
            status.is_some_and(|it| it.state == ConversationState::Request)
        });
        let requests = (keys.len() < max_count).then(|| requests.collect());
        Self { owner, initiator, policy, requests }
    }

    /// Changes each row that has become a request since the snapshot, or is none any more. If there may
    /// be many, it leaves them to [`super::RowChecks`].
    pub(crate) fn mark_changed_rows(self, state: &mut CellState, effects: &mut Effects) {
        let Self { owner, initiator, policy, requests } = self;
        let current = Self::from_state(state, owner.index, initiator);
        if let Some((previous, current)) = requests.zip(current.requests) {
            for &conversation in previous.symmetric_difference(&current) {
                state.messaging.inboxes.mark_row_changed(owner, conversation, effects);
            }
        } else if initiator.is_some() || policy != current.policy {
            state.messaging.row_checks.defer_requests(owner.index, initiator);
        }
    }
}

/// A row that is not active, before a read or a send that may accept it.
pub(super) struct UnacceptedRow {
    owner: AccountKey,
    key: RowKey,
}

impl UnacceptedRow {
    /// Returns `None` if the owner has accepted the row, or it is active without that.
    pub(super) fn from_state(
        state: &CellState,
        owner: AccountKey,
        conversation: ConversationKey,
    ) -> Option<Self> {
        let (inboxes, key) = (&state.messaging.inboxes, RowKey::new(owner, conversation)?);
        if state.clock.get_rules() < Rules::V0_7
            || !inboxes.unused_rows.contains_key(&(owner.index, key))
        {
            return None;
        }
        let status = build_status_finder(state, owner.index)(inboxes.get_row(owner, conversation)?);
        (status.state != ConversationState::Active).then_some(Self { owner, key })
    }

    /// Logs a `settings` event if the owner has accepted the row since.
    pub(super) fn log_acceptance(self, state: &mut CellState, effects: &mut Effects) {
        let (Self { owner, key }, inboxes) = (self, &mut state.messaging.inboxes);
        if !inboxes.unused_rows.contains_key(&(owner.index, key)) {
            let change = (ChangeKind::Settings, 0);
            inboxes.log_row_change(owner, key.to_conversation(owner), change, effects);
        }
    }
}

/// Applies `change` to the inboxes, and logs whether `owner` has thereby accepted `conversation`.
pub(super) fn track_acceptance<T>(
    state: &mut CellState,
    (owner, conversation): (AccountKey, ConversationKey),
    effects: &mut Effects,
    change: impl FnOnce(&mut Inboxes, &mut Effects) -> T,
) -> T {
    let unaccepted = UnacceptedRow::from_state(state, owner, conversation);
    let result = change(&mut state.messaging.inboxes, effects);
    if let Some(row) = unaccepted {
        row.log_acceptance(state, effects);
    }
    result
}
