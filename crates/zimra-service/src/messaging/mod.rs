//! The handlers of conversation requests and event streams.
//!
//! A request runs in the caller's home cell, which calls the conversation's home cell if that is
//! another. Before the caller learns a newer sequence number or a deletion from there, its own cell
//! commits it ([`commit_view`]), or for a send an [intent](intents). So a user reads their own
//! writes and never reads backward, on any device and across any handoff, without a consistency token.

mod admission;
mod annotations;
mod backlog_cache;
mod backlog_limit;
mod batch_limit;
mod change_archive;
mod conversations;
mod deletions;
mod edit_filter;
mod erasure_order;
mod event_batch;
mod events;
mod groups;
mod intents;
mod invites;
mod lists;
mod message_parts;
mod messages;
mod moderation;
mod notices;
mod page_context;
mod pages;
mod positions;
mod promotions;
mod read_positions;
mod record_cache;
mod recounts;
mod revealed_tombstones;
mod row_checks;
mod row_settings;
mod sender_erasure;
mod stream_credit;
mod stream_passes;
mod stream_position;
mod stream_progress;
mod stream_turns;
#[cfg(test)]
mod tests;
mod views;
mod waiters;
mod withheld;

use std::cell::{Cell, RefCell};
use std::time::Duration;

use zimra_protocol::api::{ConversationRequest, Request, Response};
use zimra_protocol::{AccountKey, CellId, ConversationId, ConversationKey, Error};
use zimra_social::messaging::{
    CloseIntent, Effect, MarkRead, MergeNames, MergeOwnMessages, MergePage, MergeSend,
    PendingRecords, ReadState, Recount, ResolveIntent, SetPreview, View, create_not_found_error,
};
use zimra_social::publishing::CloseDirect;

pub(crate) use admission::confirm_members;
pub use events::StreamRequest;
pub(crate) use events::stream_events;
pub(crate) use intents::handle_lease_acquired;
pub(crate) use moderation::{
    TakeDownMessage, describe_conversation, read_messages, take_down_message,
};
pub(crate) use notices::{
    accept_attachment, build_envelopes, build_series_envelope, complete_notice,
};
pub(crate) use promotions::promote_members;
pub(crate) use recounts::recount_rows;
pub(crate) use sender_erasure::{ERASURE_CALL_INTERVAL, EraseSender, commit_hidden_names};
pub use stream_credit::StreamCredit;
pub use stream_progress::StreamProgress;

use crate::Service;
use crate::accounts::admit_read;
use crate::calls::define_cell_calls;
use crate::writes::{Caller, execute_write};
use admission::GetAdmissions;
pub(crate) use annotations::erase_edited_messages;
use annotations::{
    Annotation, AnnotationWrite, StoreAnnotation, StoredAnnotation, repeat_while_outdated,
    store_annotation,
};
use conversations::{ConversationCreation, GetReadState, ReadPositionUpdate};
use deletions::{DeleteMessage, MessageDeletion, erase_message};
use event_batch::EventBatch;
use events::{PollEvents, PollSchedule};
use groups::{CommitChange, MemberAction, MemberChange, TitleChange};
use intents::FindMessage;
use invites::{FindInvite, InviteAcceptance, InviteChange};
use messages::{AreAllBlocked, MessageSend, StoreDetachedMessage, StoreMessage, StoredMessage};
use pages::{Page, ReadPages};
use positions::PositionsUpdate;
use recounts::BuildRecount;
use views::{ReportedView, commit_view};
pub(crate) use withheld::exclude_withheld;
use withheld::{FindWithheld, ListSenders};
use zimra_social::messaging::Admission;

#[derive(Default)]
pub(crate) struct WorkerState {
    waiters: waiters::Waiters,
    erasure_schedule: sender_erasure::ErasureSchedule,
    record_cache: RefCell<record_cache::RecordCache>,
    revealed_tombstones: revealed_tombstones::RevealedTombstones,
    backlog_cache: backlog_cache::BacklogCache,
    batch_budget: batch_limit::BatchBudget,
    send_count: Cell<u64>,
    intent_lookup_count: Cell<u64>,
    event_count: Cell<u64>,
    event_fetch_count: Cell<u64>,
    poll_schedule: PollSchedule,
    remote_poll_count: Cell<u64>,
}

// The calls that are no part of a send are boxed, so that they do not enlarge its future.
define_cell_calls! {
    Messaging(service, cell, call) {
        StoreMessage -> StoredMessage = messages::store_message(service, call).await,
        MergePage -> () = views::merge_forwarded_page(service, cell, call).await,
        MergeSend -> () = service.propose_command(cell, call.clone()).await,
        SetPreview -> () = service.propose_command(cell, call.clone()).await,
        GetReadState -> ReadState = Box::pin(conversations::get_read_state(service, call)).await,
        CloseIntent -> () = service.propose_command(cell, ResolveIntent(call.clone())).await,
        FindMessage -> Option<View> = Box::pin(intents::find_message(service, call)).await,
        DeleteMessage -> ReportedView =
            Box::pin(repeat_while_outdated(async || erase_message(service, call).await)).await,
        CommitChange -> ReportedView = Box::pin(groups::commit_change(service, call)).await,
        ReadPages -> Vec<Option<Page>> =
            Box::pin(pages::read_local_pages(service, cell, call)).await,
        PollEvents -> EventBatch = Box::pin(events::answer_poll(service, call)).await,
        EraseSender -> u64 = Box::pin(sender_erasure::erase_page(service, call)).await,
        CloseDirect -> () = service.propose_command(cell, call.clone()).await,
        BuildRecount -> Recount = Box::pin(recounts::build_recount(service, call)).await,
        Recount -> () = service.propose_command(cell, call.clone()).await,
        MergeNames -> () = service.propose_command(cell, call.clone()).await,
        FindWithheld -> (Vec<u64>, u64) = Box::pin(withheld::find_withheld(service, call)).await,
        AreAllBlocked -> bool = messages::are_all_blocked(service, call),
        StoreAnnotation -> Box<StoredAnnotation> =
            Box::pin(repeat_while_outdated(async || store_annotation(service, call).await))
                .await
                .map(Box::new),
        FindInvite -> Option<(AccountKey, zimra_protocol::api::Invite)> = invites::read_invite(service, call),
        MarkRead -> () = service.propose_command(cell, call.clone()).await,
        GetAdmissions -> Vec<Admission> = admission::get_admissions(service, cell, call),
        StoreDetachedMessage -> Box<(StoredMessage, PendingRecords)> =
            Box::pin(messages::store_detached_message(service, call)).await,
        MergeOwnMessages -> () = service.propose_command(cell, call.clone()).await,
        ListSenders -> (Vec<(u64, AccountKey)>, u64) = Box::pin(recounts::read_live_messages(service, &call.0)).await,
    }
}

pub(crate) async fn handle_request(
    service: &Service,
    request: &Request,
    operation: &ConversationRequest,
) -> Result<Response, Error> {
    let admit_reader = || admit_read(service, request).map(|session| session.account);
    let open = |id| Membership::from_id(service, admit_reader()?, id);
    // The other requests are boxed, so that they do not enlarge the future of a send.
    match *operation {
        ConversationRequest::SendMessage { conversation_id, ref text, ref options } => {
            let input = (conversation_id, &text[..], options.as_deref());
            execute_write::<MessageSend>(service, request, input).await
        }
        ConversationRequest::ListMessages { conversation_id, range, limit } => {
            Box::pin(messages::list_messages(open(conversation_id)?, range, limit)).await
        }
        ConversationRequest::DeleteMessage { conversation_id, sequence } => {
            let input = (conversation_id, sequence);
            Box::pin(execute_write::<MessageDeletion>(service, request, input)).await
        }
        ConversationRequest::CreateConversation { ref member_ids, ref title } => {
            let input = (&member_ids[..], title.as_deref());
            Box::pin(execute_write::<ConversationCreation>(service, request, input)).await
        }
        ConversationRequest::ListConversations { position, limit, allow_unresolved } => {
            let reader = admit_reader()?;
            Box::pin(lists::list_conversations(
                service,
                reader,
                (position, None),
                limit,
                allow_unresolved,
            ))
            .await
        }
        ConversationRequest::ListConversationsInState {
            state,
            position,
            limit,
            allow_unresolved,
        } => {
            let (reader, selection) = (admit_reader()?, (position, Some(state)));
            Box::pin(lists::list_conversations(service, reader, selection, limit, allow_unresolved))
                .await
        }
        ConversationRequest::UpdateRow { conversation_id, is_hidden, muted_until } => {
            let input = (conversation_id, is_hidden, muted_until);
            Box::pin(execute_write::<row_settings::RowUpdate>(service, request, input)).await
        }
        ConversationRequest::EditMessage { conversation_id, sequence, ref text } => {
            let input = (conversation_id, sequence, Annotation::Edit(text));
            Box::pin(execute_write::<AnnotationWrite>(service, request, input)).await
        }
        ConversationRequest::SetReaction { conversation_id, sequence, ref emoji } => {
            let input = (conversation_id, sequence, Annotation::Reaction(emoji.as_deref()));
            Box::pin(execute_write::<AnnotationWrite>(service, request, input)).await
        }
        ConversationRequest::SetPositions { ref items } => {
            Box::pin(execute_write::<PositionsUpdate>(service, request, items)).await
        }
        ConversationRequest::GetConversation { conversation_id } => {
            Box::pin(conversations::get_conversation(open(conversation_id)?)).await
        }
        ConversationRequest::MarkRead { conversation_id, sequence } => {
            let input = (conversation_id, sequence);
            Box::pin(execute_write::<ReadPositionUpdate>(service, request, input)).await
        }
        ConversationRequest::CreateInvite { conversation_id } => {
            Box::pin(execute_write::<InviteChange>(service, request, (conversation_id, true))).await
        }
        ConversationRequest::RevokeInvite { conversation_id } => {
            Box::pin(execute_write::<InviteChange>(service, request, (conversation_id, false)))
                .await
        }
        ConversationRequest::GetInvite { token } => {
            Box::pin(invites::get_invite(service, admit_reader()?, token)).await
        }
        ConversationRequest::AcceptInvite { token } => {
            Box::pin(execute_write::<InviteAcceptance>(service, request, token)).await
        }
        ConversationRequest::SetTitle { conversation_id, ref title } => {
            Box::pin(execute_write::<TitleChange>(service, request, (conversation_id, title))).await
        }
        ConversationRequest::AddMember { conversation_id, account_id, role } => {
            let input = (conversation_id, account_id, MemberAction::Add(role));
            Box::pin(execute_write::<MemberChange>(service, request, input)).await
        }
        ConversationRequest::RemoveMember { conversation_id, account_id } => {
            let input = (conversation_id, account_id, MemberAction::Remove);
            Box::pin(execute_write::<MemberChange>(service, request, input)).await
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
    fn from_caller(caller: Caller<'a>, id: ConversationId) -> Result<Self, Error> {
        Self::from_id(caller.service, caller.account, id)
    }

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

/// Returns whether an event stream of `account` waits on this worker.
pub(crate) fn has_stream(service: &Service, account: AccountKey) -> bool {
    service.messaging.waiters.has_waiter(account)
}

pub(crate) fn wake_streams(service: &Service, account: AccountKey) {
    service.messaging.waiters.wake_account(account);
}

pub(crate) fn handle_lease_released(service: &Service, cell: CellId, drain_duration: Duration) {
    service.messaging.backlog_cache.remove_cell(cell);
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
