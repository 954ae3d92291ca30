//! The handlers of conversation requests and event streams.
//!
//! A request runs in the caller's home cell, which calls the conversation's home cell if that is
//! another. Before the caller learns a newer sequence number or a deletion from there, its own cell
//! commits it ([`commit_view`]), or for a send an [intent](intents). So a user reads their own
//! writes and never reads backward, on any device and across any handoff, without a consistency token.

mod change_archive;
mod conversations;
mod deletions;
mod event_batch;
mod events;
mod groups;
mod intents;
mod lists;
mod messages;
mod notices;
mod pages;
mod promotions;
mod record_cache;
mod recounts;
mod sender_erasure;
mod stream_passes;
mod stream_position;
#[cfg(test)]
mod tests;
mod used_keys;
mod views;
mod waiters;

use std::cell::{Cell, RefCell};
use std::time::Duration;

use zimra_protocol::api::{ConversationRequest, Request, Response};
use zimra_protocol::{AccountKey, CellId, ConversationId, ConversationKey, Error};
use zimra_social::define_requests;
use zimra_social::messaging::{
    CloseIntent, Effect, GroupChange, MergeNames, MergePage, ReadState, Recount, ResolveIntent,
    SetPreview, View, create_not_found_error,
};
use zimra_social::publishing::CloseDirect;

pub use events::StreamRequest;
pub(crate) use events::stream_events;
pub(crate) use intents::handle_lease_acquired;
pub(crate) use notices::{
    accept_attachment, build_envelopes, build_series_envelope, complete_notice,
};
pub(crate) use promotions::promote_members;
pub(crate) use sender_erasure::{ERASURE_CALL_INTERVAL, EraseSender, commit_hidden_names};
pub(crate) use used_keys::settle_write;

use crate::Service;
use crate::accounts::admit_request;
use crate::validation::require_key;
use conversations::GetReadState;
use deletions::{DeleteMessage, SettleDeletion};
use event_batch::EventBatch;
use events::{PollEvents, PollSchedule};
use groups::{CommitChange, FindChange, SettleChange};
use intents::FindMessage;
use messages::{AreAllBlocked, SettleMessage, StoreMessage, StoredMessage};
use pages::{Page, ReadPages};
use recounts::BuildRecount;
use views::{ReportedView, commit_view};

#[derive(Default)]
pub(crate) struct WorkerState {
    waiters: waiters::Waiters,
    erasure_schedule: sender_erasure::ErasureSchedule,
    record_cache: RefCell<record_cache::RecordCache>,
    send_count: Cell<u64>,
    intent_lookup_count: Cell<u64>,
    event_count: Cell<u64>,
    event_fetch_count: Cell<u64>,
    poll_schedule: PollSchedule,
    remote_poll_count: Cell<u64>,
}

define_requests! {
    Messaging: CellCall -> CellReply {
        StoreMessage -> StoredMessage,
        MergePage -> (),
        SetPreview -> (),
        GetReadState -> ReadState,
        CloseIntent -> (),
        FindMessage -> Option<View>,
        DeleteMessage -> ReportedView,
        CommitChange -> ReportedView,
        ReadPages -> Vec<Option<Page>>,
        PollEvents -> EventBatch,
        EraseSender -> u64,
        CloseDirect -> (),
        BuildRecount -> Recount,
        Recount -> (),
        MergeNames -> (),
        FindChange -> Result<bool, Error>,
        SettleMessage -> bool,
        AreAllBlocked -> bool,
        SettleDeletion -> bool,
        SettleChange -> bool,
    }
}

pub(crate) async fn handle_cell_call(
    service: &Service,
    cell: CellId,
    call: &CellCall,
) -> Result<CellReply, Error> {
    // The other calls are boxed, so that they do not enlarge the future of a send.
    match call {
        CellCall::StoreMessage(call) => {
            messages::store_message(service, call).await.map(CellReply::StoreMessage)
        }
        CellCall::MergePage(command) => {
            service.propose_command(cell, command.clone()).await.map(CellReply::MergePage)
        }
        CellCall::SetPreview(command) => {
            service.propose_command(cell, command.clone()).await.map(CellReply::SetPreview)
        }
        CellCall::GetReadState(call) => Box::pin(conversations::get_read_state(service, call))
            .await
            .map(CellReply::GetReadState),
        CellCall::CloseIntent(command) => {
            let command = ResolveIntent(command.clone());
            service.propose_command(cell, command).await.map(CellReply::CloseIntent)
        }
        CellCall::BuildRecount(call) => {
            Box::pin(recounts::build_recount(service, call)).await.map(CellReply::BuildRecount)
        }
        CellCall::MergeNames(command) => {
            service.propose_command(cell, command.clone()).await.map(CellReply::MergeNames)
        }
        CellCall::Recount(command) => {
            service.propose_command(cell, command.clone()).await.map(CellReply::Recount)
        }
        CellCall::FindMessage(call) => {
            Box::pin(intents::find_message(service, call)).await.map(CellReply::FindMessage)
        }
        CellCall::DeleteMessage(call) => {
            Box::pin(deletions::erase_message(service, call)).await.map(CellReply::DeleteMessage)
        }
        CellCall::CommitChange(call) => {
            Box::pin(groups::commit_change(service, call)).await.map(CellReply::CommitChange)
        }
        CellCall::AreAllBlocked(call) => {
            messages::are_all_blocked(service, call).map(CellReply::AreAllBlocked)
        }
        CellCall::FindChange(call) => groups::find_change(service, call).map(CellReply::FindChange),
        CellCall::SettleDeletion(call) => {
            Box::pin(deletions::settle_deletion(service, call)).await.map(CellReply::SettleDeletion)
        }
        CellCall::SettleMessage(call) => {
            Box::pin(messages::settle_message(service, call)).await.map(CellReply::SettleMessage)
        }
        CellCall::SettleChange(call) => {
            Box::pin(groups::settle_change(service, call)).await.map(CellReply::SettleChange)
        }
        CellCall::ReadPages(call) => {
            Box::pin(pages::read_local_pages(service, cell, call)).await.map(CellReply::ReadPages)
        }
        CellCall::EraseSender(call) => {
            Box::pin(sender_erasure::erase_page(service, call)).await.map(CellReply::EraseSender)
        }
        CellCall::CloseDirect(command) => {
            service.propose_command(cell, command.clone()).await.map(CellReply::CloseDirect)
        }
        CellCall::PollEvents(call) => {
            Box::pin(events::answer_poll(service, call)).await.map(CellReply::PollEvents)
        }
    }
}

pub(crate) async fn handle_request(
    service: &Service,
    request: &Request,
    operation: &ConversationRequest,
) -> Result<Response, Error> {
    let caller = admit_request(service, request)?.account;
    let key = request.idempotency_key.as_ref();
    let open = |id| Membership::from_id(service, caller, id);
    // The other requests are boxed, so that they do not enlarge the future of a send.
    match *operation {
        ConversationRequest::SendMessage { conversation_id, ref text } => {
            messages::send_message(open(conversation_id)?, require_key(request)?, text).await
        }
        ConversationRequest::ListMessages { conversation_id, range, limit } => {
            Box::pin(messages::list_messages(open(conversation_id)?, range, limit)).await
        }
        ConversationRequest::DeleteMessage { conversation_id, sequence } => {
            Box::pin(deletions::delete_message(open(conversation_id)?, key, sequence)).await
        }
        ConversationRequest::CreateConversation { ref member_ids, ref title } => {
            let title = title.as_deref();
            Box::pin(conversations::create_conversation(
                service, caller, request, member_ids, title,
            ))
            .await
        }
        ConversationRequest::ListConversations { position, limit, allow_unresolved } => {
            Box::pin(lists::list_conversations(service, caller, position, limit, allow_unresolved))
                .await
        }
        ConversationRequest::GetConversation { conversation_id } => {
            Box::pin(conversations::get_conversation(open(conversation_id)?)).await
        }
        ConversationRequest::MarkRead { conversation_id, sequence } => {
            Box::pin(conversations::mark_read(open(conversation_id)?, key, sequence)).await
        }
        ConversationRequest::SetTitle { conversation_id, ref title } => {
            Box::pin(groups::set_title(open(conversation_id)?, key, title)).await
        }
        ConversationRequest::AddMember { conversation_id, account_id, role } => {
            let change = GroupChange::AddMember(service.decrypt_account(account_id)?, role);
            Box::pin(groups::change_group(open(conversation_id)?, key, change)).await
        }
        ConversationRequest::RemoveMember { conversation_id, account_id } => {
            let change = GroupChange::RemoveMember(service.decrypt_account(account_id)?);
            Box::pin(groups::change_group(open(conversation_id)?, key, change)).await
        }
    }
}

/// An authenticated account and a conversation that it claims to be in, on the holder of the
/// account's home cell. The conversation's home cell checks the claim.
#[derive(Clone, Copy)]
struct Membership<'a> {
    service: &'a Service,
    caller: AccountKey,
    conversation: ConversationKey,
}

impl<'a> Membership<'a> {
    fn from_id(
        service: &'a Service,
        caller: AccountKey,
        id: ConversationId,
    ) -> Result<Self, Error> {
        let conversation = service.shared.cipher.decrypt_conversation(id);
        Ok(Self { service, caller, conversation: conversation.ok_or_else(create_not_found_error)? })
    }
}

pub(crate) fn handle_effect(service: &Service, cell: CellId, effect: Effect) {
    match effect {
        Effect::InboxChanged(index) => wake_streams(service, AccountKey { cell, index }),
        Effect::ChangeLogFull(_) => {}
    }
}

pub(crate) fn wake_streams(service: &Service, account: AccountKey) {
    service.messaging.waiters.wake_account(account);
}

pub(crate) fn handle_lease_released(service: &Service, cell: CellId, drain_duration: Duration) {
    waiters::wake_cell_gradually(service, cell, drain_duration, events::MIN_POLL_DURATION);
}

pub(crate) fn list_metrics(service: &Service) -> Vec<(&'static str, u64)> {
    let state = &service.messaging;
    vec![
        ("message_sends_total", state.send_count.get()),
        ("send_intent_lookups_total", state.intent_lookup_count.get()),
        ("events_sent_total", state.event_count.get()),
        ("event_fetches_total", state.event_fetch_count.get()),
        ("event_remote_polls_total", state.remote_poll_count.get()),
        ("event_waiting_accounts", state.waiters.count_accounts() as u64),
    ]
}
