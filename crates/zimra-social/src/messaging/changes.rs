//! An account's changes as event streams read them, from its change log or from the archive.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use zimra_protocol::{AccountKey, CellId, ConversationKey, codec};

use super::change_log::{ChangeKind, ChangeLog, LoggedChange};
use super::commands::ArchiveChanges;
use super::row::RowKey;
use crate::streams::{Body, Record, StreamKey};
use crate::{CellClock, CellState, Effect, Effects};

/// One position of an account's event stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    /// The position.
    pub position: u64,
    /// The conversation that changed. A change of none names that of the account with itself.
    pub conversation: ConversationKey,
    /// What happened.
    pub kind: ChangeKind,
    /// The sequence number that `kind` refers to.
    pub sequence: u64,
}

impl Change {
    /// Returns the home cell of the conversation.
    pub fn get_cell(&self) -> CellId {
        self.conversation.get_home_cell()
    }

    pub(super) fn new(change: LoggedChange, key: RowKey, owner: AccountKey) -> Self {
        let LoggedChange { position, kind, sequence, .. } = change;
        Self { position, conversation: key.to_conversation(owner), kind, sequence }
    }
}

/// Consecutive changes that have left a log: one record of a [`StreamKey::Changes`].
#[derive(Serialize, Deserialize)]
pub struct OldChanges {
    /// By the row indexes of `log`.
    pub(super) keys: BTreeMap<u32, RowKey>,
    pub(super) log: ChangeLog,
}

impl OldChanges {
    /// Returns the position of the last change.
    pub fn get_last_position(&self) -> u64 {
        self.log.get_last_position()
    }

    /// Lists the changes after `position`, or none unless the first of those is among these.
    pub fn list_changes(&self, owner: AccountKey, position: u64) -> impl Iterator<Item = Change> {
        let changes = self.log.list_changes(position).into_iter().flatten();
        changes.map_while(move |it| Some(Change::new(it, *self.keys.get(&it.row_index)?, owner)))
    }
}

/// Archives the change logs that the command with `effects` has filled.
pub(crate) fn archive_full_logs(state: &mut CellState, effects: &Effects) {
    for effect in effects {
        if let Effect::Messaging(super::Effect::ChangeLogFull(index)) = *effect {
            archive_changes(state, ArchiveChanges { index, now: CellClock::UNUSED_WALL_TIME });
        }
    }
}

pub(super) fn archive_changes(
    state: &mut CellState,
    ArchiveChanges { index, now }: ArchiveChanges,
) {
    let sender = AccountKey { cell: state.cell, index };
    while let Some(changes) = state.messaging.inboxes.take_old_changes(sender) {
        let body = Body::Payload(codec::encode(&changes));
        let record = Record { sender, idempotency_key: None, created_at: now, body };
        state.streams.push_record(StreamKey::Changes(sender), &record);
    }
}
