//! Finds out whether a write to a conversation is a repeat, without executing it.

use zimra_protocol::api::ConversationRequest;
use zimra_protocol::{AccountKey, Error, IdempotencyKey, Timestamp};
use zimra_social::accounts::WriteFingerprint;
use zimra_social::messaging::{CreateGroup, GroupChange, locate_group};

use super::Membership;
use super::conversations::{build_direct_request, normalize_members};
use super::deletions::SettleDeletion;
use super::groups::{CommitChange, SettleChange};
use super::messages::{SettleMessage, StoreMessage};
use crate::Service;
use crate::results::{KeyScope, WriteRequest};
use crate::validation::check_text;

/// Returns whether the target of `request` has accepted a write of `caller` with `key`. If not, and
/// the target is the conversation's cell, that refuses every call of `request` that is still in flight.
pub(crate) async fn settle_write(
    service: &Service,
    caller: AccountKey,
    key: &IdempotencyKey,
    request: &ConversationRequest,
) -> Result<bool, Error> {
    use ConversationRequest::{AddMember, CreateConversation, RemoveMember, SendMessage, SetTitle};
    let decrypt_id = |id| Membership::from_id(service, caller, id).map(|it| it.conversation);
    let settle_change = async |id, change| {
        let membership = Membership::from_id(service, caller, id)?;
        let call = SettleChange(CommitChange::new(membership, Some(key), change)?);
        service.call_cell(membership.conversation.get_home_cell(), call).await
    };
    match *request {
        SendMessage { conversation_id, ref text } => {
            check_text(text)?;
            let membership = Membership::from_id(service, caller, conversation_id)?;
            let call = SettleMessage(StoreMessage::new(membership, key, text));
            service.call_cell(membership.conversation.get_home_cell(), call).await
        }
        SetTitle { conversation_id, ref title } => {
            settle_change(conversation_id, GroupChange::SetTitle(title.trim().to_owned())).await
        }
        AddMember { conversation_id, account_id, role } => {
            let account = service.decrypt_account(account_id)?;
            settle_change(conversation_id, GroupChange::AddMember(account, role)).await
        }
        RemoveMember { conversation_id, account_id } => {
            let account = service.decrypt_account(account_id)?;
            settle_change(conversation_id, GroupChange::RemoveMember(account)).await
        }
        ConversationRequest::DeleteMessage { conversation_id, sequence } => {
            let conversation = decrypt_id(conversation_id)?;
            let call = SettleDeletion::new(conversation, caller, key, sequence);
            service.call_cell(conversation.get_home_cell(), call).await
        }
        ConversationRequest::MarkRead { conversation_id, sequence } => {
            let write = WriteFingerprint::new(key, &decrypt_id(conversation_id)?, &sequence);
            // Earlier versions stored no success of a read position.
            let is_recent = service
                .host
                .read_cell(caller.cell)?
                .messaging
                .inboxes
                .has_recent_read(caller, write);
            Ok(is_recent
                || service.has_success(WriteRequest::new(caller, Some((key, write)))).await?)
        }
        CreateConversation { ref member_ids, ref title } => {
            if let (&[peer], None) = (&*normalize_members(service, caller, member_ids)?, title) {
                return service.has_success(build_direct_request(caller, peer, Some(key))).await;
            }
            let probe = CreateGroup {
                index: caller.index,
                members: Vec::new(),
                title: String::new(),
                write: KeyScope::GroupCreation.build_fingerprint(key, &()),
                now: Timestamp(0),
            };
            let result = locate_group(&*service.host.read_cell(caller.cell)?, &probe);
            Ok(!matches!(result, Ok((_, false))))
        }
        _ => Ok(false),
    }
}
