//! The delivery and read positions that the members of a direct conversation share with each other.
//!
//! The peer's cell serves them, and gets them again after its forced recovery. A position travels as the version of an outbox topic, so several
//! updates merge into one notice. Its class is that of posts, whose calls and commands it shares.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use zimra_protocol::api::{PeerPositions, PositionUpdate};
use zimra_protocol::{AccountKey, CellId, ConversationKey, Error, ErrorCode, Timestamp};

use super::delivery::Topic;
use super::request_changes::track_acceptance;
use super::sends::is_blocked_between;
use super::{ChangeKind, Effect};
use crate::accounts::WriteFingerprint;
use crate::checkpoint::checkpoint_fields;
use crate::{CellState, Effects, Rules, Table, outbox};

/// Raises an account's positions, in its home cell.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetPositions {
    /// The account.
    pub index: u32,
    /// It is refused as a whole if a conversation is not listed, or lacks a record.
    pub items: Vec<PositionUpdate<ConversationKey>>,
    /// Detects a reused key.
    pub write: Option<WriteFingerprint>,
}

/// Sets whether an account shares its read positions from now on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetReadSharing {
    /// The account.
    pub index: u32,
    /// `None` keeps the setting.
    pub is_shared: Option<bool>,
    /// Identifies a repeat.
    pub write: Option<WriteFingerprint>,
    /// The holder's time.
    pub now: Timestamp,
}

/// Which position a [`Topic::Position`] shares. A record that is read is delivered too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum PositionKind {
    /// A device has received the record.
    Delivered,
    /// The account has read the record.
    Read,
}

/// What one cell commits about a [`Topic::Position`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PositionNotice {
    /// The recipient.
    index: u32,
    peer: AccountKey,
    kind: PositionKind,
    sequence: u64,
}

/// The shared positions of one cell's accounts.
#[derive(Default)]
pub struct Positions {
    /// By account index and peer, the read position and by how much the delivery position exceeds it.
    received: Table<(u32, AccountKey), (u64, u64)>,
    /// The indexes of the accounts that do not share their read positions.
    private_readers: Table<u32, ()>,
}

checkpoint_fields!(Positions { received, private_readers });

impl Positions {
    /// Returns what the other member of `conversation` has shared with `owner`.
    pub fn get_peer_positions(
        &self,
        owner: AccountKey,
        conversation: ConversationKey,
    ) -> PeerPositions {
        let entry =
            conversation.find_peer(owner).and_then(|it| self.received.get(&(owner.index, it)));
        let (read_sequence, unread_count) = entry.copied().unwrap_or_default();
        PeerPositions { delivered_sequence: read_sequence + unread_count, read_sequence }
    }

    /// Returns whether the account `index` shares its read positions.
    pub fn is_read_shared(&self, index: u32) -> bool {
        !self.private_readers.contains_key(&index)
    }
}

/// Returns the number of the change that logs `positions`. It rises with either of them.
pub fn get_position_version(positions: PeerPositions) -> u64 {
    positions.delivered_sequence + positions.read_sequence
}

/// Returns the notice of `topic` up to `sequence` and its cell, if that is a [`Topic::Position`].
pub fn build_position_notice(
    state: &CellState,
    topic: Topic,
    sequence: u64,
) -> Option<(CellId, outbox::Notice)> {
    let Topic::Position(index, recipient, kind) = topic else { return None };
    let peer = AccountKey { cell: state.cell, index };
    let notice = PositionNotice { index: recipient.index, peer, kind, sequence };
    Some((recipient.cell, outbox::Notice::Position(notice)))
}

/// Returns whether `command` has a position that a setting or block keeps from a peer. A copy of it
/// would share that position once the cause has ended.
pub(crate) fn withholds_position(state: &CellState, command: &crate::Command) -> bool {
    let crate::Command::Messaging(super::Command::SetPositions(command)) = command else {
        return false;
    };
    let owner = AccountKey { cell: state.cell, index: command.index };
    let is_private = !state.messaging.positions.is_read_shared(owner.index);
    command.items.iter().any(|item| {
        item.conversation_id.find_peer(owner).is_some_and(|peer| {
            (is_private && item.read_sequence > 0) || is_blocked_between(state, owner, peer)
        })
    })
}

pub(super) fn set_positions(
    state: &mut CellState,
    command: &SetPositions,
    effects: &mut Effects,
) -> Result<(), Error> {
    let (owner, inboxes) =
        (AccountKey { cell: state.cell, index: command.index }, &mut state.messaging.inboxes);
    if inboxes.is_repeated_read(owner, command.write)? {
        return Ok(());
    }
    for (item_index, item) in command.items.iter().enumerate() {
        let refuse = |code, reason| {
            Error::new(code, format!("items[{item_index}] {reason}")).with_field("items")
        };
        let row = inboxes.get_row(owner, item.conversation_id);
        let row = row.ok_or_else(|| {
            refuse(ErrorCode::NotFound, "names no conversation of the account".to_owned())
        })?;
        let (sequence, last) =
            (item.delivered_sequence.max(item.read_sequence), row.progress.last_sequence);
        if sequence > last {
            return Err(refuse(
                ErrorCode::InvalidRequest,
                format!("must be at most {last}, but is {sequence}"),
            ));
        }
    }
    inboxes.record_read(owner, command.write);
    let is_read_shared = state.messaging.positions.is_read_shared(owner.index);
    for &PositionUpdate { conversation_id: conversation, delivered_sequence, read_sequence } in
        &command.items
    {
        if read_sequence > 0 {
            let rules = state.clock.get_rules();
            if track_acceptance(state, (owner, conversation), effects, |inboxes, effects| {
                inboxes.raise_read_position(owner, conversation, read_sequence, rules, effects)
            }) {
                effects.push(crate::Effect::Messaging(Effect::InboxChanged(owner.index)));
            }
        }
        let Some(peer) =
            conversation.find_peer(owner).filter(|&it| !is_blocked_between(state, owner, it))
        else {
            continue;
        };
        let shared_read = if is_read_shared { read_sequence } else { 0 };
        let delivered = delivered_sequence.max(read_sequence);
        if shared_read > 0 {
            share_position(state, (owner, peer), PositionKind::Read, shared_read, effects);
        }
        if delivered > shared_read {
            share_position(state, (owner, peer), PositionKind::Delivered, delivered, effects);
        }
    }
    Ok(())
}

fn share_position(
    state: &mut CellState,
    (owner, peer): (AccountKey, AccountKey),
    kind: PositionKind,
    sequence: u64,
    effects: &mut Effects,
) {
    if peer.cell == state.cell {
        let notice = PositionNotice { index: peer.index, peer: owner, kind, sequence };
        apply_position_notice(state, notice, effects);
    } else {
        if state.clock.get_rules() >= Rules::V0_7 {
            let sent = &mut state.messaging.sent_positions.get_or_default((owner.index, peer))
                [kind as usize];
            *sent = sequence.max(*sent);
        }
        let topic = Topic::Position(owner.index, peer, kind);
        state.outbox.publish_topic(outbox::Topic::Messaging(topic), sequence);
    }
}

/// Sends the recovered `cells` the positions that their accounts have been given.
pub(super) fn publish_sent_positions(state: &mut CellState, cells: &BTreeSet<CellId>) {
    for (&(index, peer), sequences) in state.messaging.sent_positions.iter() {
        for kind in [PositionKind::Delivered, PositionKind::Read] {
            if cells.contains(&peer.cell) && sequences[kind as usize] > 0 {
                let topic = outbox::Topic::Messaging(Topic::Position(index, peer, kind));
                state.outbox.publish_topic(topic, sequences[kind as usize]);
            }
        }
    }
}

pub(crate) fn apply_position_notice(
    state: &mut CellState,
    notice: PositionNotice,
    effects: &mut Effects,
) {
    let PositionNotice { index, peer, kind, sequence } = notice;
    let owner = AccountKey { cell: state.cell, index };
    let conversation = ConversationKey::from_pair(owner, peer);
    let previous = state.messaging.positions.get_peer_positions(owner, conversation);
    let read_sequence =
        previous.read_sequence.max(if kind == PositionKind::Read { sequence } else { 0 });
    let positions = PeerPositions {
        delivered_sequence: previous.delivered_sequence.max(sequence),
        read_sequence,
    };
    if positions == previous
        || state.accounts.get(index).is_none()
        || is_blocked_between(state, owner, peer)
    {
        return;
    }
    state
        .messaging
        .positions
        .received
        .insert((index, peer), (read_sequence, positions.delivered_sequence - read_sequence));
    let change = (ChangeKind::PeerPosition, get_position_version(positions));
    state.messaging.inboxes.log_row_change(owner, conversation, change, effects);
}

pub(super) fn set_read_sharing(
    state: &mut CellState,
    command: &SetReadSharing,
) -> Result<(), Error> {
    let SetReadSharing { index, is_shared, write, now } = *command;
    if state.accounts.is_repeated_write(index, write)? {
        return Ok(());
    }
    state.accounts.record_write(index, write, now, state.clock);
    match is_shared {
        Some(true) => state.messaging.positions.private_readers.remove(&index),
        Some(false) => state.messaging.positions.private_readers.insert(index, ()),
        None => None,
    };
    Ok(())
}
