//! Deleting messages.

use futures::future::join;
use serde::{Deserialize, Serialize};
use zimra_protocol::api::Response;
use zimra_protocol::{AccountKey, ConversationId, ConversationKey, Error, ErrorCode};
use zimra_social::Command;
use zimra_social::file_effects::compute_reference;
use zimra_social::messaging::{
    Content, EraseMessage, EraseWithEdits, RequireAdmin, RequireMessage, decode_content,
    require_admin, require_message,
};
use zimra_social::streams::{ResultKind, StreamKey};

use super::annotations::read_message;
use super::message_parts::list_attachments;
use super::revealed_tombstones::record_tombstones;
use super::{Membership, ReportedView, commit_view};
use crate::Service;
use crate::media::{RecordDeletion, has_file_effects};
use crate::outbox::admit_deletion;
use crate::writes::{Caller, WriteId, WriteOperation};

/// Asks a conversation's home cell to delete a message for `caller`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeleteMessage {
    conversation: ConversationKey,
    caller: AccountKey,
    sequence: u64,
    id: WriteId,
}

pub(super) struct MessageDeletion<'a>(Membership<'a>, u64);

impl<'a> WriteOperation<'a> for MessageDeletion<'a> {
    type Input = (ConversationId, u64);
    type Identity = WriteId;

    fn prepare_write(
        caller: Caller<'a>,
        (id, sequence): Self::Input,
    ) -> Result<(Self, WriteId), Error> {
        let membership @ Membership { conversation, .. } = Membership::from_caller(caller, id)?;
        let build_content = |key| (conversation, caller.account, Some(key), sequence);
        let id =
            WriteId::new(caller, ResultKind::Refusals, build_content).in_conversation(conversation);
        Ok((Self(membership, sequence), id))
    }

    async fn apply_write(self, _: Caller<'a>, id: WriteId) -> Result<Response, Error> {
        let Self(membership @ Membership { service, caller, conversation }, sequence) = self;
        let call = DeleteMessage { conversation, caller, sequence, id };
        let view = service.call_cell(conversation.get_home_cell(), call).await?;
        commit_view(membership, &view, vec![sequence])
            .await
            .map_err(Error::into_unknown_outcome)?;
        record_tombstones(membership, &[sequence]);
        Ok(Response::Done)
    }
}

/// Returns the stored refusal of `id`, unless a fence added that after its success.
async fn check_earlier_refusal(service: &Service, id: &WriteId) -> Result<(), Error> {
    let query = service.complete_query(id.to_query(service)).await?;
    match query.as_ref().and_then(|it| it.get_search_result()) {
        Some(result) if !service.has_success(id).await? => result.check_refusal(),
        _ => Ok(()),
    }
}

/// Runs on the holder of the conversation's home cell.
pub(super) async fn erase_message(
    service: &Service,
    call: &DeleteMessage,
) -> Result<ReportedView, Error> {
    let DeleteMessage { conversation, caller, sequence, ref id } = *call;
    let cell = conversation.get_home_cell();
    let requirement = RequireMessage { conversation, reader: caller, sequence };
    if require_message(&*service.host.read_cell(cell)?, &requirement).is_err() {
        // A later message can get this number, so the refusal must be stored.
        service.propose_write(id, requirement).await?;
    }
    // The search for an earlier refusal shares the round trip of an archived record.
    let stream = StreamKey::from(conversation);
    let is_archived =
        sequence <= service.host.read_cell(cell)?.streams.get_archived_sequence(stream);
    let query = id.to_query(service);
    let search = service.complete_query(query.clone().filter(|_| is_archived));
    let (message, completed_query) =
        join(read_message(service, conversation, sequence, true, Some(caller)), search).await;
    let (record, edits) = message?;
    let record = record.ok_or(ErrorCode::NotFound)?;
    // The sender and kind of a record never change.
    let refuse_deletion = |detail| Err(Error::new(ErrorCode::Forbidden, detail).into_final());
    if record.sender != caller {
        if conversation.find_peer(caller).is_some() {
            return refuse_deletion("only its sender can delete a message");
        }
        let requirement = RequireAdmin(conversation, caller);
        if require_admin(&*service.host.read_cell(cell)?, &requirement).is_err()
            && let Err(refusal) = service.propose_write(id, requirement).await
        {
            // An earlier copy may have succeeded while the caller was an admin.
            if refusal.code != ErrorCode::Forbidden || !service.has_success(id).await? {
                return Err(refusal);
            }
            return ReportedView::from_state(&*service.host.read_cell(cell)?, conversation, caller);
        }
    }
    let (content, parts) = decode_content(&record)?;
    let deletion = RecordDeletion { service, stream, sequence, caller: Some(caller) };
    match content {
        Content::Deleted => {
            check_earlier_refusal(service, id).await?;
            service
                .propose_write(&id.with_kind(ResultKind::Successes), Command::NoOperation)
                .await?;
            deletion.repeat_deletion().await?;
        }
        Content::Text(_) => {
            admit_deletion(service, conversation, sequence)?;
            let now = service.host.get_time().wall;
            let command =
                EraseWithEdits { erase: EraseMessage { conversation, sequence, now }, edits };
            service.check_target_capacity(id)?;
            let (attachments, query) = (list_attachments(parts), completed_query?.or(query));
            if !attachments.is_empty() && !has_file_effects(service, cell)? {
                // The copy of a refused deletion must leave the files too.
                check_earlier_refusal(service, id).await?;
            }
            let reference = (record.sender != caller).then(|| compute_reference(stream, &record));
            let propose = async |command| service.propose_with_query(cell, query, command).await;
            deletion.commit_deletion(command.into(), (&attachments, reference), propose).await?;
        }
        _ => return refuse_deletion("only a message can be deleted"),
    }
    ReportedView::from_state(&*service.host.read_cell(cell)?, conversation, caller)
}
