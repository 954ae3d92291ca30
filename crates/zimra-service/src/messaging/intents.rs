//! Resolves the intents that a cell had open when it was upgraded.
//!
//! Versions up to 0.4.0 acknowledged a send to another cell once the sender's cell had committed an
//! intent, and updated the sender's inbox row afterwards. So a read of the row first resolves its
//! intents. If it cannot, it reveals no number of that row.
//!
//! No satellite of those versions runs beside this one. So if the conversation's cell lacks the message
//! of an intent, that send was never acknowledged.

use futures::future::{join_all, try_join_all};
use serde::{Deserialize, Serialize};
use zimra_protocol::{AccountKey, CellId, ConversationKey, Error};
use zimra_social::CellClock;
use zimra_social::messaging::{
    CloseIntent, IntentId, MergeView, SendIntent, View, encode_text, get_view,
};
use zimra_social::streams::Record;

use crate::records::KeyLookup;
use crate::{RETRY_DELAY, Service};

/// Asks a conversation's home cell for the view that ends at a message, if it has the message.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindMessage {
    sender: AccountKey,
    intent: SendIntent,
}

/// Makes the inbox of `reader` reflect each send to `conversation`, or else to any conversation,
/// that was acknowledged before this call.
pub(super) async fn resolve_own_sends(
    service: &Service,
    reader: AccountKey,
    conversation: Option<ConversationKey>,
) -> Result<(), Error> {
    let intents = list_intents(service, reader, conversation)?.into_iter();
    let resolve = |(id, _)| resolve_intent(service, reader.cell, id);
    try_join_all(intents.map(resolve)).await.map(drop)
}

/// Like [`resolve_own_sends`], but returns the intents whose cells or archives do not answer.
pub(super) async fn resolve_reachable_sends(
    service: &Service,
    reader: AccountKey,
) -> Result<Vec<IntentId>, Error> {
    let intents = list_intents(service, reader, None)?;
    let resolutions = intents.into_iter().map(async |(id, conversation)| {
        let resolution = resolve_intent(service, reader.cell, id);
        let result = service.skip_if_unreachable(conversation.get_home_cell(), resolution).await?;
        Ok::<_, Error>(result.is_none().then_some(id))
    });
    Ok(try_join_all(resolutions).await?.into_iter().flatten().collect())
}

fn list_intents(
    service: &Service,
    reader: AccountKey,
    conversation: Option<ConversationKey>,
) -> Result<Vec<(IntentId, ConversationKey)>, Error> {
    Ok((service.host.read_cell(reader.cell)?.send_intents)
        .list_account_intents(reader.index)
        .map(|(&id, intent)| (id, intent.conversation))
        .filter(|&(_, key)| conversation.is_none_or(|selected| selected == key))
        .collect())
}

/// Asks the conversation's cell about an intent that is still open, and commits the result.
async fn resolve_intent(service: &Service, cell: CellId, id: IntentId) -> Result<(), Error> {
    let Some(intent) = service.host.read_cell(cell)?.send_intents.get_intent(id).cloned() else {
        return Ok(());
    };
    let (sender, conversation) = (AccountKey { cell, index: id.index }, intent.conversation);
    service.messaging.intent_lookup_count.update(|count| count + 1);
    let call = FindMessage { sender, intent };
    let view = service.call_monitored_cell(conversation.get_home_cell(), call).await?;
    let (index, now) = (id.index, CellClock::UNUSED_WALL_TIME);
    let merge = view.map(|view| MergeView { index, conversation, view, is_sender: true, now });
    service.call_cell(cell, CloseIntent { id, merge }).await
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

/// Resolves the open intents of `cell` that no read needs.
pub(crate) fn handle_lease_acquired(service: &Service, cell: CellId) {
    let list_ids = move |service: &Service| {
        let ids = Vec::from_iter(service.host.read_cell(cell).ok()?.send_intents.list_ids());
        (!ids.is_empty()).then_some(ids)
    };
    if list_ids(service).is_some() {
        service.spawn_task(async move |service| {
            loop {
                service.sleep_for(RETRY_DELAY).await;
                let Some(ids) = list_ids(&service) else { break };
                // The next pass repeats a resolution that fails.
                join_all(ids.into_iter().map(|id| resolve_intent(&service, cell, id))).await;
            }
        });
    }
}
