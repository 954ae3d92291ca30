//! An edit has the whole text of its message, so only a reader of that message gets the text.
//!
//! Copies of records are shared by a cell's accounts, so only a reply is filtered.

use zimra_protocol::api::{Message, MessageContent};
use zimra_protocol::{AccountKey, ConversationKey};
use zimra_social::CellState;
use zimra_social::messaging::{Content, View, decode_annotation};
use zimra_social::streams::Record;

fn find_edit_target(record: &Record<impl AsRef<[u8]>>) -> Option<u64> {
    match decode_annotation(record)? {
        Content::Edit { target_sequence, .. } => Some(target_sequence),
        _ => None,
    }
}

/// Returns whether `record` is the edit of a message outside `view`.
pub(super) fn is_restricted(record: &Record, view: &View) -> bool {
    find_edit_target(record).is_some_and(|it| !view.contains_record(it))
}

pub(super) fn withhold_edit(message: &mut Message) {
    if let MessageContent::Edit { text, .. } = &mut message.content {
        text.clear();
        message.details.get_or_insert_default().is_withheld = true;
    }
}

/// Returns whether the cell of `reader`, which stores no views, knows that `record` is not
/// [restricted](is_restricted).
pub(super) fn is_unrestricted(
    state: &CellState,
    reader: AccountKey,
    conversation: ConversationKey,
    record: &Record<impl AsRef<[u8]>>,
) -> bool {
    matches!(conversation, ConversationKey::Direct(..))
        || record.sender == reader
        || find_edit_target(record)
            .is_none_or(|it| state.messaging.inboxes.is_recently_logged(reader, conversation, it))
}
