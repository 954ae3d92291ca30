//! Sending and listing messages.

use futures::future::Either;
use serde::{Deserialize, Serialize};
use zimra_protocol::api::{Message, MessageContent, MessageRange, Receipt, Response, SendOptions};
use zimra_protocol::{AccountKey, ConversationId, ConversationKey, Error, ErrorCode, Timestamp};
use zimra_social::messaging::{
    AppendMessage, Content, PendingRecords, Preview, RefuseMessage, View, build_sender_preview,
    decode_content, find_peer_names, get_view, list_unchecked_recipients, needs_deletion_check,
};
use zimra_social::streams::{Body, Record};

use super::Membership;
use super::edit_filter::{is_restricted, withhold_edit};
use super::message_parts::{build_details, encode_send, list_attachments};
use super::page_context::Context;
use super::pages::{PageQuery, read_page};
use super::read_positions::{detach_position, is_detached, is_known_detached, raise_position};
use super::record_cache::cache_record;
use super::revealed_tombstones::record_tombstones;
use super::sender_erasure::close_if_deleted;
use super::views::{can_merge_own_messages, find_pending, merge_detached_send, merge_send};
use crate::Service;
use crate::media::append_with_files;
use crate::records::StoredRecord;
use crate::validation::check_limit;
use crate::writes::{Caller, NewRecord, WriteOperation};

/// Asks a conversation's home cell to append a message.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoreMessage(ConversationKey, NewRecord);

/// A [`StoreMessage`] whose sender keeps earlier records unread, and so needs their [`PendingRecords`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoreDetachedMessage(StoreMessage);

/// Asks the home cell of `sender` whether it has a block with each of `recipients`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AreAllBlocked {
    pub(super) sender: AccountKey,
    pub(super) recipients: Vec<AccountKey>,
}

/// The reply to [`StoreMessage`]. It omits the record, which the caller has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoredMessage {
    /// It ends at the message.
    view: View,
    created_at: Timestamp,
    /// Set for a retry of a deleted message.
    tombstone: Option<Body>,
    receipt: Receipt,
    preview: Option<Preview>,
}

pub(super) struct MessageSend<'a> {
    membership: Membership<'a>,
    read_sequence: Option<u64>,
    has_files: bool,
}

impl<'a> WriteOperation<'a> for MessageSend<'a> {
    type Input = (ConversationId, &'a str, Option<&'a SendOptions>);
    type Identity = (ConversationKey, NewRecord);

    fn prepare_write(
        caller: Caller<'a>,
        (id, text, options): Self::Input,
    ) -> Result<(Self, Self::Identity), Error> {
        let membership = Membership::from_caller(caller, id)?;
        let record = NewRecord::new(caller, encode_send(caller, text, options)?)?;
        let read_sequence = options.and_then(|it| it.read_sequence);
        let has_files = options.is_some_and(|it| !it.attachments.is_empty());
        Ok((Self { membership, read_sequence, has_files }, (membership.conversation, record)))
    }

    fn is_proposed_directly(&self) -> bool {
        self.membership.conversation.get_home_cell() == self.membership.caller.cell
    }

    fn apply_write(
        self,
        _: Caller<'a>,
        (conversation, record): Self::Identity,
    ) -> impl Future<Output = Result<Response, Error>> {
        let message = StoreMessage(conversation, record);
        if self.has_files {
            Either::Left(Box::pin(send_with_files(self, message)))
        } else {
            Either::Right(send_message(self, message))
        }
    }
}

async fn send_with_files(send: MessageSend<'_>, message: StoreMessage) -> Result<Response, Error> {
    let (service, stream) = (send.membership.service, message.0.into());
    let record = message.1.clone().into_record(service.host.get_time().wall);
    let attachments = list_attachments(decode_content(&record)?.1);
    append_with_files(service, (stream, record), &attachments, send_message(send, message)).await
}

async fn send_message(
    MessageSend { membership, read_sequence, .. }: MessageSend<'_>,
    message: StoreMessage,
) -> Result<Response, Error> {
    let Membership { service, caller, conversation } = membership;
    if read_sequence.is_some() {
        Box::pin(detach_position(membership)).await?;
    }
    let stored = if conversation.get_home_cell() == caller.cell {
        check_peer_if_needed(membership).await?;
        append_message(service, message).await?
    } else {
        Box::pin(send_to_other_cell(membership, message, read_sequence)).await?
    };
    if is_detached(membership) {
        let sequence = read_sequence.map_or(stored.sequence, |it| it.min(stored.sequence));
        Box::pin(raise_position(membership, sequence)).await?;
    }
    service.messaging.send_count.update(|count| count + 1);
    let message = build_message(membership, stored.sequence, &stored.record)?;
    Ok(Response::Message(message, Some(stored.receipt)))
}

/// Precedes an append to a direct conversation whose home is the caller's cell.
pub(super) async fn check_peer_if_needed(
    Membership { service, caller, conversation }: Membership<'_>,
) -> Result<(), Error> {
    if let Some(peer) = conversation.find_peer(caller).filter(|peer| peer.cell != caller.cell)
        && conversation.get_home_cell() == caller.cell
        && (service.host.peek_cell(caller.cell))
            .is_some_and(|state| needs_deletion_check(&state, caller, peer))
    {
        Box::pin(check_peer(service, caller, peer)).await?;
    }
    Ok(())
}

/// Closes the conversation with `peer` if that is deleted, and fetches its names if the cell of
/// `sender` lacks them, so that later sends need no check.
async fn check_peer(service: &Service, sender: AccountKey, peer: AccountKey) -> Result<(), Error> {
    let check = close_if_deleted(service, sender, peer);
    service.skip_if_unreachable(peer.cell, check).await?.ok_or(ErrorCode::Unavailable)?;
    if service.host.peek_cell(sender.cell).is_some_and(|it| find_peer_names(&it, peer).is_none()) {
        service
            .spawn_task(async move |service| drop(service.read_summaries(sender, &[peer]).await));
    }
    Ok(())
}

async fn send_to_other_cell(
    membership: Membership<'_>,
    message: StoreMessage,
    read_sequence: Option<u64>,
) -> Result<StoredRecord, Error> {
    let (service, conversation) = (membership.service, membership.conversation);
    let (cell, mut pending) = (conversation.get_home_cell(), None);
    let StoredMessage { view, created_at, tombstone, receipt, preview } =
        if read_sequence.is_some() && can_merge_own_messages(service) {
            let call = service.call_cell(cell, StoreDetachedMessage(message.clone()));
            let (stored, records) = *Box::pin(call).await?;
            pending = Some(records);
            stored
        } else {
            service.call_cell(cell, message.clone()).await?
        };
    if read_sequence.is_none() && is_known_detached(membership) && can_merge_own_messages(service) {
        // The position passes every earlier record.
        pending = Some(PendingRecords::default());
    }
    let mut record = message.1.into_record(created_at);
    if let Some(tombstone) = tombstone {
        record.body = tombstone;
    }
    let (sequence, deletion_count) = (view.progress.last_sequence, view.progress.deletion_count);
    // The sender's own event streams need the record as soon as the view commits.
    cache_record(service, conversation, sequence, &record, deletion_count);
    // A list must reflect the send even if the conversation's cell is unreachable by then.
    match &pending {
        Some(pending) => {
            let read_sequence = read_sequence.unwrap_or(sequence);
            Box::pin(merge_detached_send(membership, (&view, pending), read_sequence, preview))
                .await
        }
        None => merge_send(membership, view, preview).await,
    }
    .map_err(Error::into_unknown_outcome)?;
    Ok(StoredRecord { sequence, record, receipt })
}

/// Runs on the holder of the conversation's home cell, whose clock dates all of its messages.
fn append_message(
    service: &Service,
    StoreMessage(conversation, record): StoreMessage,
) -> impl Future<Output = Result<StoredRecord, Error>> {
    let record = record.into_record(service.host.get_time().wall);
    service.append_record(conversation.into(), record, None, AppendMessage)
}

/// Like [`append_message`], but first asks the sender's cell for its blocks with `recipients`.
async fn append_unless_blocked(
    service: &Service,
    message: StoreMessage,
    recipients: Vec<AccountKey>,
) -> Result<StoredRecord, Error> {
    let (conversation, sender) = (message.0, message.1.sender);
    if !service.call_cell(sender.cell, AreAllBlocked { sender, recipients }).await? {
        return append_message(service, message).await;
    }
    let record = message.1.into_record(service.host.get_time().wall);
    service.append_record(conversation.into(), record, None, RefuseMessage).await
}

pub(super) fn are_all_blocked(service: &Service, call: &AreAllBlocked) -> Result<bool, Error> {
    let publishing = &service.host.read_cell(call.sender.cell)?.publishing;
    Ok(call.recipients.iter().all(|&it| publishing.is_blocked_between(call.sender.index, it)))
}

pub(super) async fn store_message(
    service: &Service,
    message: &StoreMessage,
) -> Result<StoredMessage, Error> {
    let (conversation, cell, sender) = (message.0, message.0.get_home_cell(), message.1.sender);
    let deletion_count =
        service.host.read_cell(cell)?.messaging.conversations.get_deletion_count(conversation);
    let recipients =
        list_unchecked_recipients(&*service.host.read_cell(cell)?, conversation, sender);
    let StoredRecord { sequence, record, receipt } = if recipients.is_empty() {
        append_message(service, message.clone()).await?
    } else {
        Box::pin(append_unless_blocked(service, message.clone(), recipients)).await?
    };
    // The view ends at the committed message, so it needs no read lease, which a handoff would end.
    // Only a tombstone does, because a later holder may have committed its deletion.
    let state = match record.get_payload() {
        Some(_) => service.host.peek_cell(cell).ok_or(ErrorCode::NotHolder)?,
        None => service.host.read_cell(cell)?,
    };
    let mut view = get_view(&state, conversation, sender)?;
    view.progress.last_sequence = sequence;
    let tombstone = record.get_payload().is_none().then_some(record.body);
    if tombstone.is_none() {
        // The state may already count the deletion of this very record, which the caller caches.
        view.progress.deletion_count = deletion_count;
    }
    let preview = build_sender_preview(&state, conversation, sender, &view);
    Ok(StoredMessage { view, created_at: record.created_at, tombstone, receipt, preview })
}

pub(super) async fn store_detached_message(
    service: &Service,
    StoreDetachedMessage(message): &StoreDetachedMessage,
) -> Result<Box<(StoredMessage, PendingRecords)>, Error> {
    let stored = store_message(service, message).await?;
    // A replica that has the message names at least the records that are still pending.
    let state = service.host.peek_cell(message.0.get_home_cell()).ok_or(ErrorCode::NotHolder)?;
    let pending = find_pending(&state, message.0, message.1.sender, &stored.view);
    Ok(Box::new((stored, pending)))
}

pub(super) async fn list_messages(
    membership: Membership<'_>,
    range: MessageRange,
    limit: u32,
) -> Result<Response, Error> {
    let (items, has_more) = read_unfiltered(membership, range, limit).await?;
    let response = Response::Messages { items, has_more };
    membership.service.apply_blocks(membership.caller, response).await
}

/// Returns a page without regard to blocks, and whether more records follow.
pub(super) async fn read_unfiltered(
    membership: Membership<'_>,
    range: MessageRange,
    limit: u32,
) -> Result<(Vec<Message>, bool), Error> {
    let query = PageQuery::new(membership.conversation, range, check_limit(limit)?);
    let page = read_page(membership, PageQuery { context: Context::Annotations, ..query }).await?;
    let mut records = Vec::from_iter(page.records.iter().chain(&page.context));
    records.sort_by_key(|(sequence, _)| *sequence);
    let mut items = build_messages(membership, records)?;
    items.retain(|item| page.context.binary_search_by_key(&item.sequence, |it| it.0).is_err());
    for (item, (_, record)) in items.iter_mut().zip(&page.records) {
        if is_restricted(record, page.get_view()) {
            withhold_edit(item);
        }
    }
    Ok((items, page.has_more))
}

/// Returns the ascending `records` as the caller sees them, each with the edits and reactions among them.
pub(super) fn build_messages<'a>(
    membership: Membership<'_>,
    records: impl IntoIterator<Item = &'a (u64, Record)>,
) -> Result<Vec<Message>, Error> {
    let mut messages = Vec::<Message>::new();
    for (sequence, record) in records {
        let message = build_message(membership, *sequence, record)?;
        if let Some(target) = message.content.get_target()
            && let Ok(index) = messages.binary_search_by_key(&target, |it| it.sequence)
        {
            messages[index].apply_annotation(&message);
        }
        messages.push(message);
    }
    Ok(messages)
}

/// Returns a record as the caller sees it.
pub(super) fn build_message(
    membership: Membership<'_>,
    sequence: u64,
    record: &Record,
) -> Result<Message, Error> {
    let cipher = &membership.service.shared.cipher;
    if record.get_payload().is_none() {
        record_tombstones(membership, &[sequence]);
    }
    let (content, parts) = decode_content(record)?;
    let content = match content {
        Content::Text(text) => MessageContent::Text(text),
        Content::Deleted => MessageContent::Deleted,
        Content::TitleChanged(title) => MessageContent::TitleChanged(title),
        Content::Edit { target_sequence, text } => MessageContent::Edit { target_sequence, text },
        Content::Reaction { target_sequence, emoji } => {
            MessageContent::Reaction { target_sequence, emoji }
        }
        Content::DeletedAnnotation => MessageContent::DeletedAnnotation,
        Content::MemberAdded { account, role } => {
            MessageContent::MemberAdded { account: cipher.encrypt_account(account), role }
        }
        Content::MemberRemoved { account } => {
            MessageContent::MemberRemoved { account: cipher.encrypt_account(account) }
        }
        Content::RoleChanged { account, role } => {
            MessageContent::RoleChanged { account: cipher.encrypt_account(account), role }
        }
    };
    let key = record.idempotency_key.as_ref().filter(|_| record.sender == membership.caller);
    Ok(Message {
        conversation_id: cipher.encrypt_conversation(membership.conversation),
        sequence,
        sender_id: cipher.encrypt_account(record.sender),
        content,
        created_at: record.created_at,
        idempotency_key: key.cloned(),
        details: build_details(membership.service, parts),
    })
}
