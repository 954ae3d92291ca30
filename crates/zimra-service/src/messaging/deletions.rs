//! Deleting messages.

use futures::future::join;
use serde::{Deserialize, Serialize};
use zimra_protocol::api::Response;
use zimra_protocol::{AccountKey, ConversationKey, Error, ErrorCode, IdempotencyKey};
use zimra_social::Command;
use zimra_social::accounts::RefuseWrite;
use zimra_social::messaging::{
    Content, EraseMessage, RequireMessage, decode_content, require_message,
};
use zimra_social::streams::{ResultKind, StreamKey};

use super::{Membership, ReportedView, commit_view};
use crate::Service;
use crate::outbox::admit_deletion;
use crate::results::{WriteRequest, is_accepted};

/// Asks a conversation's home cell to delete a message of `caller`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeleteMessage {
    conversation: ConversationKey,
    caller: AccountKey,
    key: Option<IdempotencyKey>,
    sequence: u64,
}

impl DeleteMessage {
    fn to_write_request(&self) -> WriteRequest<'_, &Self> {
        let owner = StreamKey::from(self.conversation).get_owner();
        WriteRequest { owner, sender: self.caller, identity: self.key.as_ref().zip(Some(self)) }
    }
}

/// Asks a conversation's home cell to refuse this deletion, unless it has accepted it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SettleDeletion(DeleteMessage);

impl SettleDeletion {
    pub(super) fn new(
        conversation: ConversationKey,
        caller: AccountKey,
        key: &IdempotencyKey,
        sequence: u64,
    ) -> Self {
        Self(DeleteMessage { conversation, caller, key: Some(key.clone()), sequence })
    }
}

pub(super) async fn settle_deletion(
    service: &Service,
    call: &SettleDeletion,
) -> Result<bool, Error> {
    let request = call.0.to_write_request();
    is_accepted(service.propose_write(request, RefuseWrite).await)?;
    service.has_success(request).await
}

/// Returns the stored refusal of `call`, unless [`settle_deletion`] added that after its success.
async fn check_earlier_refusal(service: &Service, call: &DeleteMessage) -> Result<(), Error> {
    let request = call.to_write_request();
    let Some(mut query) = request.to_query(service, ResultKind::Refusals) else { return Ok(()) };
    service.search_result(&mut query).await?;
    match query.get_search_result() {
        Some(result) if !service.has_success(request).await? => result.check_refusal(),
        _ => Ok(()),
    }
}

pub(super) async fn delete_message(
    membership: Membership<'_>,
    key: Option<&IdempotencyKey>,
    sequence: u64,
) -> Result<Response, Error> {
    let Membership { service, caller, conversation } = membership;
    let call = DeleteMessage { conversation, caller, key: key.cloned(), sequence };
    let view = service.call_cell(conversation.get_home_cell(), call).await?;
    commit_view(membership, &view, Vec::new()).await.map_err(Error::into_unknown_outcome)?;
    Ok(Response::Done)
}

/// Runs on the holder of the conversation's home cell.
pub(super) async fn erase_message(
    service: &Service,
    call: &DeleteMessage,
) -> Result<ReportedView, Error> {
    let DeleteMessage { conversation, caller, sequence, .. } = *call;
    let (cell, request) = (conversation.get_home_cell(), call.to_write_request());
    let requirement = RequireMessage { conversation, reader: caller, sequence };
    if require_message(&*service.host.read_cell(cell)?, &requirement).is_err() {
        // A later message can get this number, so the refusal must be stored.
        service.propose_write(request, requirement).await?;
    }
    // The search for an earlier refusal shares the round trip of an archived record.
    let stream = StreamKey::from(conversation);
    let is_archived =
        sequence <= service.host.read_cell(cell)?.streams.get_archived_sequence(stream);
    let query = request.to_query(service, ResultKind::Refusals);
    let search = service.complete_query(query.clone().filter(|_| is_archived));
    let (record, completed_query) = join(service.read_record(stream, sequence), search).await;
    let record = record?.ok_or(ErrorCode::NotFound)?;
    if record.sender != caller {
        return Err(Error::new(ErrorCode::Forbidden, "only its sender can delete a message"));
    }
    match decode_content(&record)? {
        Content::Deleted => {
            check_earlier_refusal(service, call).await?;
            service.propose_success(request, Command::NoOperation).await?;
        }
        Content::Text(_) => {
            admit_deletion(service, conversation, sequence)?;
            let now = service.host.get_time().wall;
            let command = EraseMessage { conversation, sequence, now };
            request.check_capacity(service)?;
            service.propose_with_query(cell, completed_query?.or(query), command).await?;
        }
        _ => return Err(Error::new(ErrorCode::Forbidden, "a change to a group cannot be deleted")),
    }
    ReportedView::from_state(&*service.host.read_cell(cell)?, conversation, caller)
}
