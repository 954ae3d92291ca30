//! What reports, exports and takedowns need of conversations.

use serde::{Deserialize, Serialize};
use zimra_protocol::api::{Message, MessageRange, Response};
use zimra_protocol::{AccountKey, ConversationKey, Error, ErrorCode};
use zimra_social::messaging::{EraseMessage, EraseWithEdits, decode_content, is_erasable};

use super::annotations::{build_annotation_erasure, read_message, repeat_while_outdated};
use super::message_parts::list_attachments;
use super::{Membership, conversations, messages};
use crate::Service;
use crate::media::RecordDeletion;
use crate::outbox::admit_deletion;
use crate::validation::create_field_error;

/// Asks a conversation's home cell to delete a message, edit or reaction, for an operator.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TakeDownMessage(pub(crate) ConversationKey, pub(crate) u64);

pub(crate) async fn take_down_message(
    service: &Service,
    &TakeDownMessage(conversation, sequence): &TakeDownMessage,
) -> Result<(), Error> {
    let deletion = RecordDeletion { service, stream: conversation.into(), sequence, caller: None };
    repeat_while_outdated(async || {
        let (record, edits) = read_message(service, conversation, sequence, true, None).await?;
        let record =
            record.ok_or_else(|| Error::new(ErrorCode::NotFound, "the message does not exist"))?;
        if record.get_payload().is_none() {
            return deletion.repeat_deletion().await;
        }
        if !is_erasable(&record) {
            return Err(create_field_error("sequence", "a change to a group cannot be deleted"));
        }
        admit_deletion(service, conversation, sequence)?;
        let (content, parts) = decode_content(&record)?;
        let attachments = list_attachments(parts);
        let erase = EraseMessage { conversation, sequence, now: service.host.get_time().wall };
        let command = build_annotation_erasure(service, &erase, content.get_target())
            .map_or_else(|| EraseWithEdits { erase, edits }.into(), Into::into);
        let cell = conversation.get_home_cell();
        let propose = async |command| service.propose_with_query(cell, None, command).await;
        deletion.commit_deletion(command, (&attachments, None), propose).await
    })
    .await
}

/// Returns a page that `caller` can read, without regard to blocks, and whether more records follow.
pub(crate) async fn read_messages(
    service: &Service,
    caller: AccountKey,
    conversation: ConversationKey,
    range: MessageRange,
    limit: u32,
) -> Result<(Vec<Message>, bool), Error> {
    messages::read_unfiltered(Membership { service, caller, conversation }, range, limit).await
}

/// Returns the `Conversation` as `caller` sees it.
pub(crate) async fn describe_conversation(
    service: &Service,
    caller: AccountKey,
    conversation: ConversationKey,
) -> Result<Response, Error> {
    conversations::get_conversation(Membership { service, caller, conversation }).await
}
