//! Commits what a conversation's home cell has reported, before the reader learns any of it.

use serde::{Deserialize, Serialize};
use zimra_protocol::{AccountKey, ConversationKey, Error};
use zimra_social::messaging::{
    MergePage, MergeSend, MergeView, PendingRecords, Preview, View, get_view,
};
use zimra_social::{CellClock, CellState};

use super::Membership;

/// A view, with its records that the reader's cell may take for unread messages.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportedView {
    pub(super) view: View,
    pending: PendingRecords,
}

impl ReportedView {
    /// Returns what `reader` may read of a conversation whose home is the cell of `state`.
    pub(super) fn from_state(
        state: &CellState,
        conversation: ConversationKey,
        reader: AccountKey,
    ) -> Result<Self, Error> {
        let (view, mut pending) =
            (get_view(state, conversation, reader)?, PendingRecords::default());
        if reader.cell != state.cell {
            let last_sequence = view.progress.last_sequence;
            pending = PendingRecords::from_queue(state, conversation, last_sequence)
                .select_for_cell(state, conversation, reader.cell, last_sequence);
            pending.own_sequences.retain(|&sender, _| sender == reader);
        }
        Ok(Self { view, pending })
    }

    /// Returns the last change to the group that the reader's cell may lack, or 0.
    pub(super) fn get_last_change(&self) -> u64 {
        self.pending.changes.last().map_or(0, |range| range.end - 1)
    }
}

/// Commits `report` to the caller's inbox. The records `excluded_sequences` are no live messages.
pub(super) async fn commit_view(
    membership: Membership<'_>,
    ReportedView { view, pending }: &ReportedView,
    mut excluded_sequences: Vec<u64>,
) -> Result<(), Error> {
    if let Some(&own_sequence) = pending.own_sequences.get(&membership.caller) {
        let mut view = view.clone();
        view.progress.last_sequence = own_sequence;
        merge_view(membership, &view, Vec::new(), true).await?;
    }
    let passed = get_listed_sequence(membership).unwrap_or(0) + 1..view.progress.last_sequence + 1;
    excluded_sequences.extend(pending.list_changes(passed).flatten());
    merge_view(membership, view, excluded_sequences, false).await
}

/// Returns the `last_sequence` of the caller's row, or an earlier one.
pub(super) fn get_listed_sequence(
    Membership { service, caller, conversation }: Membership<'_>,
) -> Option<u64> {
    let state = service.host.peek_cell(caller.cell)?;
    Some(state.messaging.inboxes.get_row(caller, conversation)?.progress.last_sequence)
}

/// Commits the `view` that ends at the caller's new message, like [`merge_view`], and `preview`.
pub(super) async fn merge_send(
    membership: Membership<'_>,
    view: View,
    preview: Option<Preview>,
) -> Result<(), Error> {
    let Membership { service, caller, conversation } = membership;
    let Some(preview) = preview.filter(|_| !is_covered(membership, &view, &[], true)) else {
        return merge_view(membership, &view, Vec::new(), true).await;
    };
    let now = CellClock::UNUSED_WALL_TIME;
    let merge = MergeView { index: caller.index, conversation, view, is_sender: true, now };
    service.commit_in_cell(caller.cell, MergeSend { merge, preview }).await
}

/// Commits `view` to the caller's inbox, unless the inbox already covers it.
///
/// If the home cell was handed off during the call that returned `view`, only this step goes to the
/// next holder. Running the whole request again would repeat a round trip to a far cell.
pub(super) async fn merge_view(
    membership: Membership<'_>,
    view: &View,
    excluded_sequences: Vec<u64>,
    is_sender: bool,
) -> Result<(), Error> {
    if is_covered(membership, view, &excluded_sequences, is_sender) {
        return Ok(());
    }
    let Membership { service, caller, conversation } = membership;
    let (view, now) = (view.clone(), service.host.get_time().wall);
    let merge = MergeView { index: caller.index, conversation, view, is_sender, now };
    service.commit_in_cell(caller.cell, MergePage { merge, excluded_sequences }).await
}

/// A row only rises, so a stale replica that covers `view` proves that the cell does.
fn is_covered(
    Membership { service, caller, conversation }: Membership<'_>,
    view: &View,
    excluded_sequences: &[u64],
    is_sender: bool,
) -> bool {
    service.host.peek_cell(caller.cell).is_some_and(|state| {
        let inboxes = &state.messaging.inboxes;
        inboxes.get_row(caller, conversation).is_some_and(|row| {
            let sequence = if is_sender { row.read_sequence } else { row.progress.last_sequence };
            sequence >= view.progress.last_sequence
                && row.progress.deletion_count >= view.progress.deletion_count
                && !excluded_sequences.iter().any(|&it| inboxes.is_unread(caller, row, it))
        })
    })
}
