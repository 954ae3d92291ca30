//! Makes `since` deliver the rows that a follow or a contact policy turns into requests, or out of them.

use std::collections::BTreeSet;

use zimra_protocol::api::ConversationState;
use zimra_protocol::{AccountKey, ConversationKey, Timestamp};

use super::adders::list_unused_rows;
use super::build_status_finder;
use super::row::RowKey;
use crate::{CellState, Effects, Rules};

/// The requests of one account before a command changes what their state follows from.
pub(crate) struct RequestSnapshot {
    owner: AccountKey,
    initiator: Option<AccountKey>,
    requests: BTreeSet<ConversationKey>,
}

impl RequestSnapshot {
    /// Collects the requests of the account `index`: those from `initiator`, or else all.
    pub(crate) fn from_state(state: &CellState, index: u32, initiator: Option<AccountKey>) -> Self {
        let (owner, inboxes) = (AccountKey { cell: state.cell, index }, &state.messaging.inboxes);
        let keys = match initiator {
            _ if state.clock.get_rules() < Rules::V0_7 => Vec::new(),
            Some(account) => list_unused_rows(state, index, account).collect(),
            None => {
                let rows =
                    inboxes.unused_rows.range((index, RowKey::FIRST)..(index + 1, RowKey::FIRST));
                rows.map(|(row_id, ())| row_id.1).collect()
            }
        };
        let conversations = keys.into_iter().map(|key| key.to_conversation(owner));
        // Only a mute depends on the time.
        let find_status = build_status_finder(state, index, Timestamp(0));
        let requests = conversations.filter(|&it| {
            let status = inboxes.get_row(owner, it).map(&find_status);
            status.is_some_and(|it| it.state == ConversationState::Request)
        });
        Self { owner, initiator, requests: requests.collect() }
    }

    /// Changes each row that has become a request since the snapshot, or is none any more.
    pub(crate) fn mark_changed_rows(self, state: &mut CellState, effects: &mut Effects) {
        let current = Self::from_state(state, self.owner.index, self.initiator);
        for &conversation in self.requests.symmetric_difference(&current.requests) {
            state.messaging.inboxes.mark_row_changed(self.owner, conversation, effects);
        }
    }
}
