//! The push subscriptions of a cell's sessions. A subscription ends with its session.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use zimra_protocol::api::PushSubscription;
use zimra_protocol::limits::MAX_PUSH_SUBSCRIPTIONS;
use zimra_protocol::{AccountKey, ConversationKey, Error, ErrorCode, Timestamp};

use crate::accounts::{self, WriteFingerprint};
use crate::messaging::ChangeKind;
use crate::streams::StreamKey;
use crate::{CellState, Effects, Rules, Table, define_requests};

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

/// The [`ExpireRevision`] of the rules before [`Rules::V0_7`], which also removed a later subscription.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExpireSubscription {
    /// The account.
    pub index: u32,
    /// The subscription's endpoint.
    pub endpoint: String,
}

/// Removes a subscription that its push service no longer knows, unless it has been replaced.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExpireRevision {
    /// The account.
    pub index: u32,
    /// The session.
    pub session_number: u32,
    /// The result of [`Subscriptions::get_revision`] before the push.
    pub revision: u64,
}

define_requests! {
    Push: Command -> Outcome {
        SetSubscription -> (),
        ExpireSubscription -> (),
        ExpireRevision -> (),
    }
}

/// An account with a subscription has received an unread message or a notification.
#[derive(Debug)]
pub struct Effect {
    /// The account.
    pub index: u32,
    /// What it has received.
    pub arrival: Box<Arrival>,
}

/// What numbers the records of an [`Arrival`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Source {
    /// A row of the account's inbox.
    Conversation(ConversationKey),
    /// The account's notifications.
    Notifications,
}

/// Consecutive new records of one source.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Arrival {
    /// Their source.
    pub source: Source,
    /// Their numbers.
    pub sequences: Range<u64>,
    /// The positions of the inbox before and after them.
    pub positions: Range<u64>,
}

impl Arrival {
    /// Extends the ranges to those of `other`, which has the same source.
    pub fn merge(&mut self, other: &Self) {
        for (range, other) in
            [(&mut self.sequences, &other.sequences), (&mut self.positions, &other.positions)]
        {
            *range = range.start.min(other.start)..range.end.max(other.end);
        }
    }
}

/// Lists what `owner` has received after `position` of its inbox. If those changes have left the log,
/// that is all notifications, and all records of the rows that have been active since.
pub fn list_arrivals(state: &CellState, owner: AccountKey, position: u64) -> Vec<Arrival> {
    let inboxes = &state.messaging.inboxes;
    let Ok(changes) = inboxes.list_changes(owner, position) else {
        let rows = inboxes.list_active_conversations(owner, position).filter_map(|conversation| {
            let row = inboxes.get_row(owner, conversation)?;
            Some((Source::Conversation(conversation), row.progress.last_sequence))
        });
        let last_notification = state.streams.get_last_sequence(StreamKey::Notifications(owner));
        let build_arrival = |(source, last_sequence)| Arrival {
            source,
            sequences: 1..last_sequence + 1,
            positions: position..inboxes.get_last_position(owner),
        };
        return rows
            .chain([(Source::Notifications, last_notification)])
            .map(build_arrival)
            .collect();
    };
    let mut arrivals = BTreeMap::<_, Arrival>::new();
    for change in changes {
        let source = match change.kind {
            ChangeKind::Message => Source::Conversation(change.conversation),
            ChangeKind::Notification => Source::Notifications,
            _ => continue,
        };
        let sequences = change.sequence..change.sequence + 1;
        let arrival =
            Arrival { source, sequences, positions: change.position - 1..change.position };
        arrivals.entry(source).and_modify(|it| it.merge(&arrival)).or_insert(arrival);
    }
    arrivals.into_values().collect()
}

/// Adds an [`Effect`] for the notification `sequence`, which is the last change of the inbox of `owner`.
pub(crate) fn report_notification(
    state: &CellState,
    owner: AccountKey,
    sequence: u64,
    effects: &mut Effects,
) {
    if state.push.accounts.get(&owner.index).is_some() {
        let position = state.messaging.inboxes.get_last_position(owner);
        let (sequences, positions) = (sequence..sequence + 1, position.saturating_sub(1)..position);
        let arrival = Box::new(Arrival { source: Source::Notifications, sequences, positions });
        effects.push(crate::Effect::Push(Effect { index: owner.index, arrival }));
    }
}

/// The subscriptions of one cell.
#[derive(Default)]
pub struct Subscriptions {
    /// By account index, each session's number and subscription, oldest first. No list is empty.
    pub(crate) accounts: Table<u32, Vec<(u32, PushSubscription)>>,
    /// By account index and session number, for each subscription that was set under [`Rules::V0_7`].
    pub(crate) revisions: Table<(u32, u32), u64>,
    pub(crate) last_revision: Option<u64>,
}

impl Subscriptions {
    /// Lists the session numbers and subscriptions of the account `index`.
    pub fn list_subscriptions(&self, index: u32) -> &[(u32, PushSubscription)] {
        self.accounts.get(&index).map_or(&[], Vec::as_slice)
    }

    /// Returns a number that no later subscription of the session has.
    pub fn get_revision(&self, index: u32, session_number: u32) -> u64 {
        self.revisions.get(&(index, session_number)).copied().unwrap_or(0)
    }

    fn retain_subscriptions(&mut self, index: u32, keep: impl Fn(u32, &PushSubscription) -> bool) {
        let Some(subscriptions) = self.accounts.get_mut(&index) else { return };
        for (number, _) in subscriptions.extract_if(.., |(number, it)| !keep(*number, it)) {
            self.revisions.remove(&(index, number));
        }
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
            if state.clock.get_rules() < Rules::V0_7 {
                state.push.retain_subscriptions(index, |_, it| it.endpoint != endpoint);
            }
            Outcome::ExpireSubscription(())
        }
        Command::ExpireRevision(ExpireRevision { index, session_number, revision }) => {
            if state.push.get_revision(index, session_number) == revision {
                state.push.retain_subscriptions(index, |number, _| number != session_number);
            }
            Outcome::ExpireRevision(())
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
        if let all @ &[(oldest, _), ..] = state.push.list_subscriptions(index)
            && all.len() >= MAX_PUSH_SUBSCRIPTIONS
        {
            state.push.retain_subscriptions(index, |number, _| number != oldest);
        }
        if state.clock.get_rules() >= Rules::V0_7 {
            let revision = state.push.last_revision.get_or_insert(0);
            *revision += 1;
            state.push.revisions.insert((index, session_number), *revision);
        }
        let subscriptions = state.push.accounts.get_or_default(index);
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
            let arrival = Box::new(Arrival {
                source: Source::Conversation(conversation),
                sequences: last_sequence + 1..row.progress.last_sequence + 1,
                positions: position..state.messaging.inboxes.get_last_position(owner),
            });
            effects.push(crate::Effect::Push(Effect { index: owner.index, arrival }));
        }
    }
}
