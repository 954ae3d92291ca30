//! Commits what a conversation's home cell has reported, before the reader learns any of it.

use serde::{Deserialize, Serialize};
use zimra_protocol::{AccountKey, CellId, ConversationKey, Error};
use zimra_social::messaging::{
    MergeOwnMessages, MergePage, MergeSend, MergeView, PendingRecords, Preview, View, get_view,
};
use zimra_social::{CellClock, CellState, Rules};

use super::Membership;
use super::revealed_tombstones::record_tombstones;
use crate::Service;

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
        let view = get_view(state, conversation, reader)?;
        Ok(Self { pending: find_pending(state, conversation, reader, &view), view })
    }

    /// Returns the last change to the group that the reader's cell may lack, or 0.
    pub(super) fn get_last_change(&self) -> u64 {
        self.pending.changes.last().map_or(0, |range| range.end - 1)
    }
}

/// Returns the records of `view` that the cell of `reader` may take for unread messages. `state` is
/// that of the conversation's home cell.
pub(super) fn find_pending(
    state: &CellState,
    conversation: ConversationKey,
    reader: AccountKey,
    view: &View,
) -> PendingRecords {
    if reader.cell == state.cell {
        return PendingRecords::default();
    }
    let last_sequence = view.progress.last_sequence;
    let mut pending = PendingRecords::from_queue(state, conversation, last_sequence)
        .select_for_cell(state, conversation, reader.cell, last_sequence);
    pending.own_sequences.retain(|&(sender, _)| sender == reader);
    pending
}

/// Returns whether every satellite knows [`MergeOwnMessages`], and the call that it follows in a send.
pub(super) fn can_merge_own_messages(service: &Service) -> bool {
    service.get_cluster_rules() >= Rules::V0_7
}

/// Commits `report` to the caller's inbox. The records `excluded_sequences` are no live messages.
pub(super) async fn commit_view(
    membership: Membership<'_>,
    ReportedView { view, pending }: &ReportedView,
    mut excluded_sequences: Vec<u64>,
) -> Result<(), Error> {
    let Membership { service, caller, .. } = membership;
    excluded_sequences.extend(list_passed_changes(membership, view, pending));
    let own_sequences = Vec::from_iter(pending.list_own_sequences(caller));
    if let Some(&own_sequence) = own_sequences.last() {
        if !can_merge_own_messages(service) {
            let mut view = view.clone();
            view.progress.last_sequence = own_sequence;
            merge_view(membership, &view, Vec::new(), true).await?;
        } else if !has_own_messages(membership, &own_sequences) {
            let page = build_merge(membership, view, excluded_sequences.clone(), false);
            let command =
                MergeOwnMessages { page, own_sequences, read_sequence: None, preview: None };
            service.commit_in_cell(caller.cell, command).await?;
        }
    }
    merge_view(membership, view, excluded_sequences, false).await
}

/// Lists the changes of `pending` that the caller's row passes on its way to `view`.
fn list_passed_changes(
    membership: Membership<'_>,
    view: &View,
    pending: &PendingRecords,
) -> Vec<u64> {
    let passed = get_listed_sequence(membership).unwrap_or(0) + 1..view.progress.last_sequence + 1;
    pending.list_changes(passed).flatten().collect()
}

/// Returns whether the caller's row, in any replica, reflects its messages `sequences`.
fn has_own_messages(
    Membership { service, caller, conversation }: Membership<'_>,
    sequences: &[u64],
) -> bool {
    service.host.peek_cell(caller.cell).is_some_and(|state| {
        let inboxes = &state.messaging.inboxes;
        let is_detached = inboxes.is_read_position_detached(caller, conversation);
        inboxes.get_row(caller, conversation).is_some_and(|row| {
            sequences.iter().all(|&sequence| match is_detached {
                true => !inboxes.is_unread(caller, row, sequence),
                false => sequence <= row.read_sequence,
            })
        })
    })
}

/// Like [`merge_send`], for a detached row, whose position rises to `read_sequence` at most. `pending`
/// has the records after that.
pub(super) async fn merge_detached_send(
    membership: Membership<'_>,
    (view, pending): (&View, &PendingRecords),
    read_sequence: u64,
    preview: Option<Preview>,
) -> Result<(), Error> {
    let (Membership { service, caller, .. }, sequence) = (membership, view.progress.last_sequence);
    let earlier_sequences = pending.list_own_sequences(caller).filter(|&it| it < sequence);
    let command = MergeOwnMessages {
        page: build_merge(membership, view, list_passed_changes(membership, view, pending), false),
        own_sequences: earlier_sequences.chain([sequence]).collect(),
        read_sequence: Some(read_sequence.min(sequence)),
        preview,
    };
    service.commit_in_cell(caller.cell, command).await
}

fn build_merge(
    Membership { service, caller, conversation }: Membership<'_>,
    view: &View,
    excluded_sequences: Vec<u64>,
    is_sender: bool,
) -> MergePage {
    let (view, now) = (view.clone(), service.host.get_time().wall);
    let merge = MergeView { index: caller.index, conversation, view, is_sender, now };
    MergePage { merge, excluded_sequences }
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
    let Membership { service, caller, .. } = membership;
    // The streams of the next holder must learn of the tombstones that the reply shows.
    if is_covered(membership, view, &excluded_sequences, is_sender)
        && (excluded_sequences.is_empty() || service.host.read_cell(caller.cell).is_ok())
    {
        return Ok(());
    }
    service
        .commit_in_cell(caller.cell, build_merge(membership, view, excluded_sequences, is_sender))
        .await
}

/// Runs on the holder of `cell`, for a request that a former holder answers.
pub(super) async fn merge_forwarded_page(
    service: &Service,
    cell: CellId,
    call: &MergePage,
) -> Result<(), Error> {
    let MergeView { index, conversation, .. } = call.merge;
    let membership = Membership { service, caller: AccountKey { cell, index }, conversation };
    record_tombstones(membership, &call.excluded_sequences);
    service.propose_command(cell, call.clone()).await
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
