//! Read-your-writes for a send to another cell, without a second commit in series.
//!
//! The sender's home cell commits an intent while the conversation's cell commits the message, and
//! the send is acknowledged after both. One background command then updates the sender's inbox row
//! and closes the intent. So an acknowledged send is always in its row or has an open intent, and a
//! read of the row first resolves such intents. If it cannot, it reveals no number of that row.
//!
//! An intent is closed without its message only if no acknowledgement can rely on it:
//! - by its own execution, which has failed; or
//! - by the collector, if the conversation's cell lacks the message `COLLECTION_INTERVAL` after the
//!   intent was seen open. An execution relies on its intent only for a message that was committed
//!   within the shorter `FAILOVER_TIMEOUT`, and only if its lease was still the newest then. No other
//!   holder's collector had run, so both durations are measured on the same clock.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::{LocalBoxFuture, join_all, try_join_all};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use zimra_protocol::{AccountKey, CellId, ConversationKey, Error, MonotonicTime};
use zimra_social::CellClock;
use zimra_social::messaging::{
    Barrier, CloseIntent, IntentId, MergeView, OpenIntent, SendIntent, View, encode_text, get_view,
};
use zimra_social::streams::Record;

use super::Membership;
use crate::Service;
use crate::reachability::FAILOVER_TIMEOUT;
use crate::records::KeyLookup;

const COLLECTION_INTERVAL: Duration = Duration::from_secs(2);
const _: () = assert!(FAILOVER_TIMEOUT.as_millis() < COLLECTION_INTERVAL.as_millis());

#[derive(Default)]
pub(super) struct WorkerState {
    /// The intents of the sends that this worker has yet to answer. No read must reflect those.
    unanswered_ids: RefCell<FxHashSet<IntentId>>,
    /// The cells that may have open intents. The collector is running whenever there are any.
    watched_cells: RefCell<BTreeSet<CellId>>,
}

/// Asks a conversation's home cell for the view that ends at a message, if it has the message.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindMessage {
    sender: AccountKey,
    intent: SendIntent,
}

/// One execution of a send to another cell, until it is answered.
pub(super) struct PendingSend<'a> {
    membership: Membership<'a>,
    id: IntentId,
    valid_until: MonotonicTime,
    lease_confirmation: LocalBoxFuture<'static, bool>,
    is_stored: bool,
}

impl<'a> PendingSend<'a> {
    pub(super) fn new(membership: Membership<'a>) -> Self {
        let Membership { service, caller, .. } = membership;
        let nonce = u64::from_le_bytes(service.generate_random_bytes());
        let id = IntentId { index: caller.index, nonce };
        service.messaging.intents.unanswered_ids.borrow_mut().insert(id);
        // A further commit would prolong the stall of a failover.
        let valid_until = service.host.get_time().monotonic + FAILOVER_TIMEOUT;
        let lease_confirmation = service.host.confirm_lease(caller.cell);
        Self { membership, id, valid_until, lease_confirmation, is_stored: false }
    }

    /// Proposes the intent at once, and resolves when it is committed.
    pub(super) fn open_intent(
        &self,
        intent: SendIntent,
    ) -> impl Future<Output = Result<(), Error>> + use<> {
        let Membership { service, caller, .. } = self.membership;
        service.propose_command(caller.cell, OpenIntent { id: self.id, intent })
    }

    /// Closes the intent with the `view` that ends at the stored message. Resolves as soon as the
    /// send may be acknowledged, which is at once if the intent is committed and still valid.
    pub(super) async fn finish_send(mut self, view: View, is_committed: bool) -> Result<(), Error> {
        self.is_stored = true;
        let Membership { service, caller, .. } = self.membership;
        let command = build_close_command(self.membership, self.id, Some(view));
        if is_committed
            && (&mut self.lease_confirmation).await
            && service.host.get_time().monotonic < self.valid_until
        {
            close_in_background(service, caller.cell, command);
            return Ok(());
        }
        service.call_cell(caller.cell, command).await
    }
}

/// A send that fails or is cancelled closes its intent, so that no read waits for the other cell.
impl Drop for PendingSend<'_> {
    fn drop(&mut self) {
        let Membership { service, caller, .. } = self.membership;
        service.messaging.intents.unanswered_ids.borrow_mut().remove(&self.id);
        if !self.is_stored {
            let command = build_close_command(self.membership, self.id, None);
            close_in_background(service, caller.cell, command);
        }
    }
}

fn build_close_command(
    membership: Membership<'_>,
    id: IntentId,
    view: Option<View>,
) -> CloseIntent {
    let (conversation, now) = (membership.conversation, CellClock::UNUSED_WALL_TIME);
    let merge =
        view.map(|view| MergeView { index: id.index, conversation, view, is_sender: true, now });
    CloseIntent { id, merge }
}

/// If `command` is lost, a read or the collector resolves its intent. A list waits for a command that
/// its own holder has queued, so only the call must also change the row.
fn close_in_background(service: &Service, cell: CellId, command: CloseIntent) {
    if service.host.read_cell(cell).is_ok() {
        drop(service.propose_in_background(cell, command));
    } else {
        service.spawn_task(async move |service| drop(service.call_cell(cell, command).await));
    }
}

/// Makes the inbox of `reader` reflect each send to `conversation`, or else to any conversation,
/// that was acknowledged before this call.
pub(super) async fn resolve_own_sends(
    service: &Service,
    reader: AccountKey,
    conversation: Option<ConversationKey>,
) -> Result<(), Error> {
    let intents = list_answered_intents(service, reader, conversation).await?.into_iter();
    let resolve = |(id, _)| resolve_intent(service, reader.cell, id, false);
    try_join_all(intents.map(resolve)).await.map(drop)
}

/// Like [`resolve_own_sends`], but returns the intents whose cells or archives do not answer.
pub(super) async fn resolve_reachable_sends(
    service: &Service,
    reader: AccountKey,
) -> Result<Vec<IntentId>, Error> {
    let intents = list_answered_intents(service, reader, None).await?;
    let resolutions = intents.into_iter().map(async |(id, conversation)| {
        let resolution = resolve_intent(service, reader.cell, id, false);
        let result = service.skip_if_unreachable(conversation.get_home_cell(), resolution).await?;
        Ok::<_, Error>(result.is_none().then_some(id))
    });
    Ok(try_join_all(resolutions).await?.into_iter().flatten().collect())
}

/// Lists the open intents of `reader` whose sends may have been acknowledged before this call. It
/// does not wait if there is none.
async fn list_answered_intents(
    service: &Service,
    reader: AccountKey,
    conversation: Option<ConversationKey>,
) -> Result<Vec<(IntentId, ConversationKey)>, Error> {
    let unanswered_ids = &service.messaging.intents.unanswered_ids;
    let mut intents: Vec<_> = (service.host.read_cell(reader.cell)?.send_intents)
        .list_account_intents(reader.index)
        .map(|(&id, intent)| (id, intent.conversation))
        .filter(|&(_, key)| conversation.is_none_or(|selected| selected == key))
        .filter(|(id, _)| !unanswered_ids.borrow().contains(id))
        .collect();
    if !intents.is_empty() {
        // Unless the lease has just moved, the commands that close them are queued on this worker.
        service.propose_command(reader.cell, Barrier).await?;
        let state = service.host.read_cell(reader.cell)?;
        intents.retain(|&(id, _)| state.send_intents.get_intent(id).is_some());
    }
    Ok(intents)
}

/// Asks the conversation's cell about an intent that is still open, and commits the result. If the
/// message is absent, it may yet be stored and acknowledged unless the intent `has_expired`.
async fn resolve_intent(
    service: &Service,
    cell: CellId,
    id: IntentId,
    has_expired: bool,
) -> Result<(), Error> {
    let Some(intent) = service.host.read_cell(cell)?.send_intents.get_intent(id).cloned() else {
        return Ok(());
    };
    let (sender, conversation) = (AccountKey { cell, index: id.index }, intent.conversation);
    service.messaging.intent_lookup_count.update(|count| count + 1);
    let call = FindMessage { sender, intent };
    let view = service.call_monitored_cell(conversation.get_home_cell(), call).await?;
    if view.is_some() || has_expired {
        let membership = Membership { service, caller: sender, conversation };
        service.call_cell(cell, build_close_command(membership, id, view)).await?;
    }
    Ok(())
}

/// Runs on the holder of the conversation's home cell.
pub(super) async fn find_message(
    service: &Service,
    call: &FindMessage,
) -> Result<Option<View>, Error> {
    let FindMessage { sender, intent: SendIntent { conversation, ref key } } = *call;
    let (idempotency_key, created_at) = (Some(key.clone()), service.host.get_time().wall);
    let probe = Record { sender, idempotency_key, created_at, body: encode_text("") };
    let KeyLookup::Found(sequence, _) = service.look_up_key(conversation.into(), &probe).await?
    else {
        return Ok(None);
    };
    let state = service.host.read_cell(conversation.get_home_cell())?;
    let mut view = get_view(&state, conversation, sender)?;
    view.progress.last_sequence = sequence;
    Ok(Some(view))
}

/// Lets the collector resolve the intents that the previous holder of `cell` left open.
pub(crate) fn handle_lease_acquired(service: &Service, cell: CellId) {
    if has_open_intents(service, cell) {
        watch_cell(service, cell);
    }
}

fn has_open_intents(service: &Service, cell: CellId) -> bool {
    service.host.peek_cell(cell).is_some_and(|state| state.send_intents.list_ids().next().is_some())
}

/// Makes the collector visit `cell` until it has no open intent.
pub(super) fn watch_cell(service: &Service, cell: CellId) {
    let mut cells = service.messaging.intents.watched_cells.borrow_mut();
    if cells.insert(cell) && cells.len() == 1 {
        service.spawn_task(async |service| run_collector(&service).await);
    }
}

/// Resolves each intent that stays open for a whole `COLLECTION_INTERVAL`.
async fn run_collector(service: &Service) {
    let cells = &service.messaging.intents.watched_cells;
    while !cells.borrow().is_empty() {
        let mut intents = Vec::new();
        for state in cells.borrow().iter().filter_map(|&cell| service.host.peek_cell(cell)) {
            intents.extend(state.send_intents.list_ids().map(|id| (state.cell, id)));
        }
        service.sleep_for(COLLECTION_INTERVAL).await;
        // The next pass repeats a resolution that fails.
        join_all(intents.into_iter().map(|(cell, id)| resolve_intent(service, cell, id, true)))
            .await;
        cells.borrow_mut().retain(|&cell| has_open_intents(service, cell));
    }
}
