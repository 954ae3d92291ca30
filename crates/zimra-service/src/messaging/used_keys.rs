//! Finds out whether a write to a conversation is a repeat, without executing it.

use serde::{Deserialize, Serialize};
use zimra_protocol::api::ConversationRequest;
use zimra_protocol::{AccountKey, ConversationKey, Error, IdempotencyKey, Timestamp};
use zimra_social::accounts::WriteFingerprint;
use zimra_social::messaging::{CreateGroup, locate_group};

use super::Membership;
use super::conversations::{build_direct_request, normalize_members};
use super::deletions::HasDeletion;
use super::groups::FindChange;
use crate::Service;
use crate::results::KeyScope;

/// Asks a conversation's home cell whether a message of `sender` has `key`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HasMessageKey {
    conversation: ConversationKey,
    sender: AccountKey,
    key: IdempotencyKey,
}

pub(super) async fn has_message_key(
    service: &Service,
    call: &HasMessageKey,
) -> Result<bool, Error> {
    service.has_record_key(call.conversation.into(), call.sender, &call.key).await
}

/// Returns whether the target of `request` has accepted a write of `caller` with `key`.
pub(crate) async fn is_key_used(
    service: &Service,
    caller: AccountKey,
    key: &IdempotencyKey,
    request: &ConversationRequest,
) -> Result<bool, Error> {
    use ConversationRequest::{AddMember, CreateConversation, RemoveMember, SendMessage, SetTitle};
    let decrypt_id = |id| Membership::from_id(service, caller, id).map(|it| it.conversation);
    match *request {
        SendMessage { conversation_id, .. } => {
            let conversation = decrypt_id(conversation_id)?;
            let call = HasMessageKey { conversation, sender: caller, key: key.clone() };
            service.call_cell(conversation.get_home_cell(), call).await
        }
        SetTitle { conversation_id, .. }
        | AddMember { conversation_id, .. }
        | RemoveMember { conversation_id, .. } => {
            let conversation = decrypt_id(conversation_id)?;
            let probe = KeyScope::GroupChange(caller).build_fingerprint(key, &());
            let call = FindChange(conversation, probe);
            Ok(service.call_cell(conversation.get_home_cell(), call).await? != Ok(false))
        }
        ConversationRequest::DeleteMessage { conversation_id, sequence } => {
            let conversation = decrypt_id(conversation_id)?;
            let call = HasDeletion::new(conversation, caller, key, sequence);
            service.call_cell(conversation.get_home_cell(), call).await
        }
        ConversationRequest::MarkRead { conversation_id, sequence } => {
            let write = WriteFingerprint::new(key, &decrypt_id(conversation_id)?, &sequence);
            Ok(service
                .host
                .read_cell(caller.cell)?
                .messaging
                .inboxes
                .has_recent_read(caller, write))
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
