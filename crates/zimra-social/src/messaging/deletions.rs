//! Deletions of messages, each of which is one event for every account that could read the message,
//! or that was shown the edit or reaction.
//!
//! A member's cell recognizes a repeated notice by its [number](super::applied_numbers).

use serde::{Deserialize, Serialize};
use zimra_protocol::{CellId, ConversationKey, Error, ErrorCode};

use super::commands::{EraseMessage, RequireMessage};
use super::delivery::{Notice, Topic, apply_notice, deliver_topic};
use super::get_view;
use super::view::{Span, list_absences};
use crate::outbox::{self, DeliveryClass};
use crate::{CellState, Effects, Rules};

/// Identifies a deletion among those of its cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DeletionId {
    /// A forced recovery can lower the outbox's positions.
    pub(super) recovery_count: u8,
    /// One more than the position of the outbox entry.
    pub(super) number: u64,
}

impl DeletionId {
    /// Returns the id of a deletion that is the next interactive entry of the outbox.
    pub(super) fn new(state: &CellState) -> Self {
        let number = state.outbox.get_queue(DeliveryClass::Interactive).get_end_position() + 1;
        Self { recovery_count: state.streams.gaps.count_recoveries(), number }
    }
}

/// What one cell needs to apply a [`Topic::Deletion`] once.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Deletion {
    id: DeletionId,
    /// The cell has committed every deletion with a lower number that concerns it.
    first_pending_number: u64,
}

impl Deletion {
    pub(super) fn new(state: &CellState, id: DeletionId, destination: CellId) -> Self {
        let queue = state.outbox.get_queue(DeliveryClass::Interactive);
        let first_queued = queue.list_entries(0).next().map(|(position, ..)| position + 1);
        let lowest = Topic::Deletion(DeletionId { number: 0, ..id }, super::FIRST_CONVERSATION);
        let first_deferred = match queue
            .find_backlog_topic(destination, outbox::Topic::Messaging(lowest))
        {
            Some(outbox::Topic::Messaging(Topic::Deletion(deferred, _))) => Some(deferred.number),
            _ => None,
        };
        let pending_numbers = first_queued.into_iter().chain(first_deferred);
        Self { id, first_pending_number: pending_numbers.fold(id.number, u64::min) }
    }

    /// Records this deletion of the cell `source`, and returns whether it is new.
    pub(super) fn record_if_new(self, state: &mut CellState, source: CellId) -> bool {
        let Self { id: DeletionId { recovery_count, number }, first_pending_number } = self;
        let deletions = &mut state.messaging.applied_deletions;
        deletions.insert_number((source, recovery_count), number, first_pending_number)
    }
}

/// The notice of a [`Topic::DeletionV2`] for one cell.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeletionNoticeV2 {
    pub(super) notice: Notice,
    pub(super) number: u64,
    /// As in a [`Deletion`].
    pub(super) first_pending_number: u64,
}

/// Returns `NotFound` unless the reader of `command` may read its record.
pub fn require_message(state: &CellState, command: &RequireMessage) -> Result<(), Error> {
    if get_view(state, command.conversation, command.reader)?.contains_record(command.sequence) {
        return Ok(());
    }
    Err(Error::new(ErrorCode::NotFound, "the message does not exist"))
}

/// Replaces an edit or reaction with a tombstone, from [`Rules::V0_7`] on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EraseAnnotation {
    /// The annotation.
    pub erase: EraseMessage,
    /// Its message, which the cell cannot read from an archived record or a tombstone.
    pub target_sequence: u64,
}

/// Returns whether pages [show](super::View::add_absences) the annotation `sequence` of the message `target`
/// from an absence between `spans`.
fn is_shown_from_absence(spans: &[Span], sequence: u64, target: u64) -> bool {
    list_absences(spans, sequence..u64::MAX).any(|it| it.contains(&sequence))
        && spans.iter().any(|span| span.contains_record(target))
}

/// Returns whether the erased record `key` was an annotation that was shown from an absence between `spans`.
pub(super) fn was_shown_from_absence(
    state: &CellState,
    key: (ConversationKey, u64),
    spans: &[Span],
) -> bool {
    spans.len() > 1
        && (state.messaging.erased_targets.get(&key))
            .is_some_and(|&target| is_shown_from_absence(spans, key.1, target))
}

pub(super) fn erase_annotation(
    state: &mut CellState,
    EraseAnnotation { erase, target_sequence }: EraseAnnotation,
    effects: &mut Effects,
) {
    let EraseMessage { conversation, sequence, .. } = erase;
    if state.clock.get_rules() >= Rules::V0_7
        && (state.messaging.conversations.list_participants(conversation, None))
            .any(|(_, spans)| is_shown_from_absence(spans, sequence, target_sequence))
    {
        state.messaging.erased_targets.insert((conversation, sequence), target_sequence);
    }
    erase_record(state, &erase, effects);
}

pub(super) fn erase_record(state: &mut CellState, command: &EraseMessage, effects: &mut Effects) {
    let id = state.clock.is_running().then(|| DeletionId::new(state));
    let build_topic = |number| match id {
        Some(id) => Topic::Deletion(id, command.conversation),
        None => Topic::DeletionV2(command.conversation, number),
    };
    erase_message(state, command, build_topic, effects);
}

/// `build_topic` receives the conversation's new deletion count.
pub(super) fn erase_message(
    state: &mut CellState,
    command: &EraseMessage,
    build_topic: impl FnOnce(u64) -> Topic,
    effects: &mut Effects,
) {
    let EraseMessage { conversation, sequence, now } = *command;
    if state.streams.delete_record(conversation.into(), sequence) {
        state.messaging.previews.erase_record(conversation, sequence);
        let floor = state.streams.gaps.get_floor(conversation.into());
        let number = state.messaging.conversations.count_deletion(conversation, floor);
        deliver_topic(state, build_topic(number), sequence, None, now, effects);
    }
}

pub(crate) fn apply_deletion_v2(
    state: &mut CellState,
    deletion: DeletionNoticeV2,
    effects: &mut Effects,
) {
    let DeletionNoticeV2 { notice, number, first_pending_number } = deletion;
    let conversation = notice.update.conversation;
    if state.messaging.applied_deletions_v2.insert_number(
        conversation,
        number,
        first_pending_number,
    ) {
        apply_notice(state, &notice, &[], effects);
    }
}
