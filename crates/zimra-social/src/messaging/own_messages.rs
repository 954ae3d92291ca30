//! Merges the messages that an account has sent to another cell's conversation into its row.
//!
//! The newest one raises the read position past all others, unless the row is
//! [detached](super::DetachReadPosition). Then each is an exclusion. Every update names all that it
//! passes, as [`super::PendingRecords`], so no row needs a recount.

use serde::{Deserialize, Serialize};
use zimra_protocol::AccountKey;

use super::commands::{MergePage, MergeView};
use super::delivery::{merge_view, store_preview};
use super::request_changes::track_acceptance;
use super::{Effect, Preview, Progress};
use crate::{CellState, Effects, Rules};

/// A [`MergePage`] that also names the account's own messages.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MergeOwnMessages {
    /// The view, without `is_sender`.
    pub page: MergePage,
    /// All messages of the account that the row may lack, in ascending order.
    pub own_sequences: Vec<u64>,
    /// The position to which a send raises the row, within the view.
    pub read_sequence: Option<u64>,
    /// As in a [`super::MergeSend`].
    pub preview: Option<Preview>,
}

pub(super) fn apply_own_messages(
    state: &mut CellState,
    MergeOwnMessages { page, own_sequences, read_sequence, preview }: MergeOwnMessages,
    effects: &mut Effects,
) {
    let MergePage { merge: merge @ MergeView { index, conversation, .. }, excluded_sequences } =
        page;
    if let Some(preview) = preview {
        store_preview(state, conversation, preview, [index].into_iter());
    }
    merge_view(state, merge.clone(), &excluded_sequences, effects);
    merge_own_messages(state, merge, &own_sequences, effects);
    let (owner, rules) = (AccountKey { cell: state.cell, index }, state.clock.get_rules());
    if let Some(sequence) = read_sequence {
        track_acceptance(state, (owner, conversation), effects, |inboxes, effects| {
            inboxes.raise_read_position(owner, conversation, sequence, rules, effects)
        });
        effects.push(crate::Effect::Messaging(Effect::InboxChanged(index)));
    }
}

/// Follows the update of a row to the view of `merge`. `own_sequences` are ascending.
pub(super) fn merge_own_messages(
    state: &mut CellState,
    mut merge: MergeView,
    own_sequences: &[u64],
    effects: &mut Effects,
) {
    let Some(&last_sequence) = own_sequences.last() else { return };
    let owner = AccountKey { cell: state.cell, index: merge.index };
    if state.clock.get_rules() >= Rules::V0_7
        && state.messaging.inboxes.is_read_position_detached(owner, merge.conversation)
    {
        // The row must not advance to a message after the view, whose predecessors are unknown.
        track_acceptance(state, (owner, merge.conversation), effects, |inboxes, _| {
            inboxes.exclude_own_messages(
                owner,
                merge.conversation,
                &merge.view.spans,
                own_sequences,
            )
        });
    } else {
        merge.view.progress = Progress { last_sequence, deletion_count: 0 };
        merge_view(state, MergeView { is_sender: true, ..merge }, &[], effects);
    }
}
