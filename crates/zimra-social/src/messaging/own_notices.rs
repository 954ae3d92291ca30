//! Spares a sender's cell the notice of a message that the send itself has committed there.
//!
//! The outbox still sends that notice, because the send may fail between its two commits. Rows and
//! previews only rise, so a notice that any committed state covers would change nothing.

use zimra_protocol::{AccountKey, ConversationKey};

use super::commands::MergeSend;
use super::delivery::{merge_view, store_preview};
use super::previews::Preview;
use super::view::View;
use crate::{CellState, Effects, outbox};

/// Returns the preview for the [`MergeSend`] of `sender`, whose cell has `view`. It returns none if
/// another member lives in that cell, because their notice brings it.
pub fn build_sender_preview(
    state: &CellState,
    conversation: ConversationKey,
    sender: AccountKey,
    view: &View,
) -> Option<Preview> {
    let mut members = state.messaging.conversations.list_members(conversation, Some(sender.cell));
    members.all(|(member, _)| member == sender || member.cell != sender.cell).then(|| {
        let preview = Preview::from_state(state, conversation);
        preview.restrict_to_spans(view.spans.iter()).omit_foreign_key(sender.cell)
    })
}

pub(super) fn merge_send(state: &mut CellState, command: MergeSend, effects: &mut Effects) {
    let MergeSend { merge, preview } = command;
    store_preview(state, merge.conversation, preview, [merge.index].into_iter());
    merge_view(state, merge, &[], effects);
}

/// Returns whether `notice` is only for the sender of its last record, and `state` has all of it.
pub fn is_notice_merged(state: &CellState, notice: &outbox::Notice) -> bool {
    let Some((notice, preview, pending)) = notice.split_records() else { return false };
    let (update, messaging) = (notice.update, &state.messaging);
    let is_only_recipient =
        |it: &AccountKey| notice.recipients.iter().all(|(index, _)| *index == it.index);
    let Some(sender) = update.sender.filter(is_only_recipient) else { return false };
    let own_sequence = pending.and_then(|it| it.list_own_sequences(sender).next_back());
    let sequence = update.progress.last_sequence.max(own_sequence.unwrap_or(0));
    messaging.inboxes.get_row(sender, update.conversation).is_some_and(|row| {
        row.read_sequence >= sequence
            && row.progress.deletion_count >= update.progress.deletion_count
    }) && preview.is_none_or(|it| !messaging.previews.is_newer(update.conversation, it))
}
