//! Keeps a conversation whose backlog a stream cannot deliver at once from delaying the others.
//!
//! The conversations that have filled a batch, and would fill many more, yield for one *round*: the
//! stream's [pass](StreamPass) skips them up to the present end of the change log. Others that then
//! fill a batch yield for the rest of that round. So each gets at least one batch a round. The
//! decision needs only the cursor and the cell's state, so it survives a resumption.

use std::collections::BTreeMap;

use zimra_protocol::ConversationKey;
use zimra_social::CellState;
use zimra_social::messaging::StreamPass;

use super::event_batch::Subscription;

/// The size of each conversation's events in one batch.
pub(super) type BatchShares = BTreeMap<ConversationKey, u64>;

/// Returns the pass that skips the conversations that must yield, if there are any. `pass` starts at
/// `position`, after a batch with `shares` that has covered `position_count` positions.
pub(super) fn plan_turn(
    state: &CellState,
    subscription: &Subscription,
    (pass, position): (StreamPass, u64),
    shares: &BatchShares,
    position_count: u64,
) -> Option<StreamPass> {
    let reader = subscription.session.account;
    let (inboxes, largest_share) = (&state.messaging.inboxes, *shares.values().max()?);
    // A conversation with a smaller share must be able to catch up during the round.
    let shares = shares.iter().filter(|(_, share)| 2 * **share >= largest_share);
    let (mut conversations, mut batch_bytes, mut backlog_bytes) = (Vec::new(), 0, 0);
    for (&conversation, &share) in shares {
        let end = inboxes.get_row(reader, conversation).map_or(0, |row| row.change_position);
        conversations.push(conversation);
        batch_bytes += share;
        backlog_bytes += share * end.saturating_sub(position) / position_count.max(1);
    }
    if backlog_bytes < batch_bytes.max(subscription.limit.min_turn_bytes as u64) {
        return None;
    }
    let is_in_round = pass.get_round_end().is_some();
    let pass = pass.yield_conversations(&conversations, inboxes.get_last_position(reader));
    let mut last_changes = inboxes.list_last_changes(reader);
    let is_awaited = is_in_round || last_changes.any(|(it, last)| pass.contains_change(it, last));
    is_awaited.then_some(pass)
}
