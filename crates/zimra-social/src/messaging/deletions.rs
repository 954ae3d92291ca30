//! Deletions of messages, each of which is one event for every account that could read the message.
//!
//! A conversation numbers its deletions, and a member's cell records which numbers it has applied.
//! It never receives those of messages that its accounts could not read. So each notice also names
//! the lowest number that the outbox still holds for that cell. An entry leaves the outbox only after
//! its destinations have committed it, so all lower numbers are final and one watermark covers them.

use serde::{Deserialize, Serialize};
use zimra_protocol::{CellId, ConversationKey, Error, ErrorCode};

use super::commands::{EraseMessage, RequireMessage};
use super::delivery::{Notice, Topic, apply_notice, deliver_topic};
use super::get_view;
use crate::checkpoint::checkpoint_fields;
use crate::{CellState, Effects, Table, outbox};

/// The notice of a [`Topic::Deletion`] for one cell.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeletionNotice {
    notice: Notice,
    number: u64,
    /// The cell has committed every deletion with a lower number that concerns it.
    first_pending_number: u64,
}

/// The numbers of the deletions in other cells' conversations that this cell has applied.
#[derive(Default)]
pub struct AppliedDeletions {
    /// No number up to the watermark is new.
    watermarks: Table<ConversationKey, u64>,
    /// The numbers above the watermark, which have overtaken a pending one.
    later_numbers: Table<(ConversationKey, u64), ()>,
}

checkpoint_fields!(AppliedDeletions { watermarks, later_numbers });

impl AppliedDeletions {
    /// Records `number`, and returns whether it is new.
    fn insert_number(
        &mut self,
        key: ConversationKey,
        number: u64,
        first_pending_number: u64,
    ) -> bool {
        let watermark = self.watermarks.get_or_default(key);
        let is_new = number > *watermark && self.later_numbers.insert((key, number), ()).is_none();
        *watermark = first_pending_number.saturating_sub(1).max(*watermark);
        loop {
            let mut covered =
                self.later_numbers.range((key, 0)..=(key, watermark.saturating_add(1)));
            let Some((&(_, lowest), ())) = covered.next() else { return is_new };
            drop(covered);
            self.later_numbers.remove(&(key, lowest));
            *watermark = lowest.max(*watermark);
        }
    }
}

/// Returns `NotFound` unless the reader of `command` may read its record.
pub fn require_message(state: &CellState, command: &RequireMessage) -> Result<(), Error> {
    if get_view(state, command.conversation, command.reader)?.contains_record(command.sequence) {
        return Ok(());
    }
    Err(Error::new(ErrorCode::NotFound, "the message does not exist"))
}

/// `build_topic` receives the number of the deletion.
pub(super) fn erase_message(
    state: &mut CellState,
    command: &EraseMessage,
    build_topic: impl FnOnce(u64) -> Topic,
    effects: &mut Effects,
) {
    let EraseMessage { conversation, sequence, now } = *command;
    if state.streams.delete_record(conversation.into(), sequence) {
        let floor = state.streams.gaps.get_floor(conversation.into());
        let number = state.messaging.conversations.count_deletion(conversation, floor);
        deliver_topic(state, build_topic(number), sequence, None, now, effects);
    }
}

/// Returns a function that completes the notice of the deletion `number` for one destination.
pub(super) fn create_notice_builder(
    state: &CellState,
    conversation: ConversationKey,
    number: u64,
) -> impl Fn(CellId, Notice) -> DeletionNotice {
    let to_number = move |topic| match topic {
        outbox::Topic::Messaging(Topic::Deletion(key, number)) if key == conversation => {
            Some(number)
        }
        _ => None,
    };
    let lowest_topic = Topic::Deletion(conversation, 0);
    let queue = state.outbox.get_queue(lowest_topic.get_delivery_class());
    let first_queued = queue.list_entries(0).find_map(|(_, topic, _)| to_number(topic));
    move |cell, notice| {
        let deferred = queue.find_backlog_topic(cell, outbox::Topic::Messaging(lowest_topic));
        let pending_numbers = first_queued.into_iter().chain(deferred.and_then(to_number));
        DeletionNotice {
            notice,
            number,
            first_pending_number: pending_numbers.fold(number, u64::min),
        }
    }
}

pub(crate) fn apply_deletion(
    state: &mut CellState,
    deletion: DeletionNotice,
    effects: &mut Effects,
) {
    let DeletionNotice { notice, number, first_pending_number } = deletion;
    let conversation = notice.update.conversation;
    if state.applied_deletions.insert_number(conversation, number, first_pending_number) {
        apply_notice(state, notice, effects);
    }
}

#[cfg(test)]
mod tests {
    use zimra_protocol::AccountKey;

    use super::*;

    #[test]
    fn numbers_are_new_once_in_any_order_and_leave_only_a_watermark() {
        let creator = AccountKey { cell: CellId(1), index: 0 };
        let conversation = ConversationKey::Group { creator, number: 0 };
        let mut deletions = AppliedDeletions::default();
        // Numbers 1 and 4 are not sent to this cell, and 2 arrives late.
        let notices = [(5, 2), (3, 2), (2, 2), (6, 6)];
        for (index, &(number, first_pending_number)) in notices.iter().enumerate() {
            assert!(deletions.insert_number(conversation, number, first_pending_number));
            for &(number, first_pending_number) in &notices[..=index] {
                assert!(!deletions.insert_number(conversation, number, first_pending_number));
            }
        }
        assert!(deletions.later_numbers.is_empty());
    }
}
