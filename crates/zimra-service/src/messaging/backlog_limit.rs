//! Omits the older records of a stream's backlog, so that new ones do not wait for them on a slow link.
//!
//! A record is omitted if its conversation has at least `backlog_limit` later ones. That needs only
//! the reader's row, so an omitted record is never fetched. It stays true once it is, so the first
//! omitted record of a conversation can report all of them.

use std::collections::BTreeMap;

use zimra_protocol::api::{Event, EventBody};
use zimra_protocol::limits::MAX_PAGE_ITEMS;
use zimra_protocol::{ConversationId, Error};
use zimra_social::CellState;
use zimra_social::messaging::{Change, ChangeKind};

use super::event_batch::Subscription;
use crate::validation::create_field_error;

pub(super) fn check_backlog_limit(limit: Option<u32>) -> Result<(), Error> {
    let Some(limit) = limit.filter(|&it| it > MAX_PAGE_ITEMS) else { return Ok(()) };
    let detail = format!("backlog_limit must be 0 to {MAX_PAGE_ITEMS}, but is {limit}");
    Err(create_field_error("backlog_limit", detail))
}

/// Returns the first record of its conversation that is not omitted, if `change` is omitted.
pub(super) fn find_gap_end(
    state: &CellState,
    subscription: &Subscription,
    change: Change,
) -> Option<u64> {
    let limit = subscription.backlog_limit.filter(|_| change.kind == ChangeKind::Message)?;
    let row = state.messaging.inboxes.get_row(subscription.session.account, change.conversation)?;
    let before = (row.progress.last_sequence + 1).saturating_sub(limit.into());
    (change.sequence < before).then_some(before)
}

/// The last record of each conversation that a stream has reported as omitted.
#[derive(Default)]
pub(super) struct ReportedGaps(BTreeMap<ConversationId, u64>);

impl ReportedGaps {
    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Removes from `events`, which are about to be sent, what earlier batches have reported.
    pub(super) fn remove_repeats(&mut self, events: &mut Vec<Event>) {
        events.retain_mut(|event| {
            let EventBody::Gap { conversation_id, after, before } = &mut event.body else {
                return true;
            };
            let last_sequence = self.0.entry(*conversation_id).or_default();
            *after = (*after).max(*last_sequence);
            *last_sequence = (*before - 1).max(*last_sequence);
            *after + 1 < *before
        });
    }
}
