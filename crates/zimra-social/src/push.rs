//! The push subscriptions of a cell's sessions. A subscription ends with its session.

use serde::{Deserialize, Serialize};
use zimra_protocol::api::PushSubscription;
use zimra_protocol::limits::MAX_PUSH_SUBSCRIPTIONS;
use zimra_protocol::{AccountKey, ConversationKey, Error, ErrorCode, Timestamp};

use crate::accounts::{self, WriteFingerprint};
use crate::checkpoint::checkpoint_fields;
use crate::{CellState, Effects, Table, define_requests};

/// Replaces or removes the subscription of a session.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetSubscription {
    /// The account.
    pub index: u32,
    /// The session.
    pub session_number: u32,
    /// It leaves any other session of the account. At the limit, it replaces the oldest one.
    pub subscription: Option<Box<PushSubscription>>,
    /// Identifies a repeat.
    pub write: Option<WriteFingerprint>,
    /// The holder's time.
    pub now: Timestamp,
}

/// Removes a subscription that its push service no longer knows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExpireSubscription {
    /// The account.
    pub index: u32,
    /// The subscription's endpoint.
    pub endpoint: String,
}

define_requests! {
    Push: Command -> Outcome {
        SetSubscription -> (),
        ExpireSubscription -> (),
    }
}

/// An account with a subscription has received an unread message or a notification.
#[derive(Debug)]
pub struct Effect {
    /// The account.
    pub index: u32,
    /// The position of its inbox before that message.
    pub position: u64,
}

/// The subscriptions of one cell.
#[derive(Default)]
pub struct Subscriptions {
    /// By account index, each session's number and subscription, oldest first. No list is empty.
    accounts: Table<u32, Vec<(u32, PushSubscription)>>,
}

checkpoint_fields!(Subscriptions { accounts });

impl Subscriptions {
    /// Lists the session numbers and subscriptions of the account `index`.
    pub fn list_subscriptions(&self, index: u32) -> &[(u32, PushSubscription)] {
        self.accounts.get(&index).map_or(&[], Vec::as_slice)
    }

    fn retain_subscriptions(&mut self, index: u32, keep: impl Fn(u32, &PushSubscription) -> bool) {
        let Some(subscriptions) = self.accounts.get_mut(&index) else { return };
        subscriptions.retain(|(session_number, subscription)| keep(*session_number, subscription));
        if subscriptions.is_empty() {
            self.accounts.remove(&index);
        }
    }
}

pub(crate) fn apply_command(state: &mut CellState, command: Command) -> Result<Outcome, Error> {
    Ok(match command {
        Command::SetSubscription(command) => {
            Outcome::SetSubscription(set_subscription(state, command)?)
        }
        Command::ExpireSubscription(ExpireSubscription { index, endpoint }) => {
            state.push.retain_subscriptions(index, |_, it| it.endpoint != endpoint);
            Outcome::ExpireSubscription(())
        }
    })
}

fn set_subscription(state: &mut CellState, command: SetSubscription) -> Result<(), Error> {
    let SetSubscription { index, session_number, subscription, write, now } = command;
    if state.accounts.is_repeated_write(index, write)? {
        return Ok(());
    }
    let account = state.accounts.require_account(index)?;
    account.get_session(session_number).ok_or(ErrorCode::Unauthenticated)?;
    state.accounts.record_write(index, write, now, state.clock);
    let endpoint = subscription.as_ref().map(|it| &it.endpoint);
    state.push.retain_subscriptions(index, |number, it| {
        number != session_number && Some(&it.endpoint) != endpoint
    });
    if let Some(subscription) = subscription {
        let subscriptions = state.push.accounts.get_or_default(index);
        subscriptions.drain(..(subscriptions.len() + 1).saturating_sub(MAX_PUSH_SUBSCRIPTIONS));
        subscriptions.reserve_exact(1);
        subscriptions.push((session_number, *subscription));
    }
    Ok(())
}

/// Removes the subscriptions of the sessions that the command with `effects` has closed.
pub(crate) fn remove_closed_sessions(state: &mut CellState, effects: &Effects) {
    for effect in effects {
        if let &crate::Effect::Accounts(accounts::Effect::AccessChanged(index)) = effect {
            let account = state.accounts.require_account(index).ok();
            let is_open = |number| account.is_some_and(|it| it.get_session(number).is_some());
            state.push.retain_subscriptions(index, |number, _| is_open(number));
        }
    }
}

/// The row of an account with a subscription, before an update.
pub(crate) struct RowSnapshot {
    owner: AccountKey,
    conversation: ConversationKey,
    position: u64,
    last_sequence: u64,
}

impl RowSnapshot {
    /// Returns `None` if `owner` has no subscription.
    pub(crate) fn from_state(
        state: &CellState,
        owner: AccountKey,
        conversation: ConversationKey,
    ) -> Option<Self> {
        state.push.accounts.get(&owner.index)?;
        let inboxes = &state.messaging.inboxes;
        let row = inboxes.get_row(owner, conversation);
        let last_sequence = row.map_or(0, |it| it.progress.last_sequence);
        Some(Self {
            owner,
            conversation,
            position: inboxes.get_last_position(owner),
            last_sequence,
        })
    }

    /// Returns the snapshot from before the record `sequence`, for a row that may notify only now.
    pub(crate) fn before_record(
        state: &CellState,
        owner: AccountKey,
        conversation: ConversationKey,
        sequence: u64,
    ) -> Option<Self> {
        let position = state.messaging.inboxes.get_row(owner, conversation)?.activity_position;
        let current = Self::from_state(state, owner, conversation)?;
        let last_sequence = current.last_sequence.min(sequence - 1);
        Some(Self { position: position.saturating_sub(1), last_sequence, ..current })
    }

    /// Adds an [`Effect`] if the row has gained an unread message since the snapshot.
    pub(crate) fn report_unread_message(self, state: &CellState, effects: &mut Effects) {
        let Self { owner, conversation, position, last_sequence } = self;
        let Some(row) = state.messaging.inboxes.get_row(owner, conversation) else { return };
        let read_state = crate::messaging::get_read_state(state, owner, row);
        if read_state.count_unread(row.progress.last_sequence)
            > read_state.count_unread(last_sequence)
        {
            effects.push(crate::Effect::Push(Effect { index: owner.index, position }));
        }
    }
}
