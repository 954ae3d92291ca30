//! [`Permissions`]: whether a send, reply or follow could have been refused at all.
//!
//! A refusal that a faulty satellite cannot confirm is reported as `OutcomeUnknown`. That explains
//! the error only if the run revoked a permission that the write needs. The revoking request may
//! end later than the write, so the check runs at the end.

use std::collections::BTreeSet;

use zimra_protocol::api::{ConversationRequest, Operation, PostRequest, Request};
use zimra_protocol::{AccountKey, ConversationKey, ErrorCode, IdCipher, PostKey};

use super::Attempt;

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Permission {
    /// Neither account of the direct conversation blocks the other.
    Contact(ConversationKey),
    Membership(ConversationKey, AccountKey),
    ReplyTo(PostKey),
}

#[derive(Default)]
pub(super) struct Permissions {
    revoked: BTreeSet<Permission>,
    /// Each violation with the permissions whose revocation would explain it.
    conditional_violations: Vec<(String, Vec<Permission>)>,
}

impl Permissions {
    pub(super) fn record_attempt(&mut self, cipher: &IdCipher, attempt: &Attempt) {
        self.revoked.extend(find_revoked(cipher, &attempt.request));
        // The sender may never have been a member.
        if matches!(&attempt.result, Some(Err(error)) if error.code == ErrorCode::NotFound) {
            self.revoked.extend(list_required(cipher, &attempt.request).into_iter().flatten());
        }
    }

    /// Makes `attempt` a violation unless the run revokes a permission that it needs.
    pub(super) fn require_revocation(
        &mut self,
        cipher: &IdCipher,
        attempt: &Attempt,
        reason: &str,
    ) {
        if let Some(permissions) = list_required(cipher, &attempt.request) {
            self.conditional_violations.push((format!("{reason}: {attempt:?}"), permissions));
        }
    }

    pub(super) fn list_violations(&self) -> impl Iterator<Item = String> {
        (self.conditional_violations.iter())
            .filter(|(_, required)| !required.iter().any(|each| self.revoked.contains(each)))
            .map(|(violation, _)| violation.clone())
    }
}

/// Returns the permission that is absent after `request`, or before it for a new member.
fn find_revoked(cipher: &IdCipher, request: &Request) -> Option<Permission> {
    use ConversationRequest::{AddMember, RemoveMember};
    let caller = cipher.decrypt_session(request.token?.session_id)?.account;
    Some(match request.operation {
        Operation::Post(PostRequest::SetBlocked { account_id, is_blocked: true }) => {
            build_contact(caller, cipher.decrypt_account(account_id)?)
        }
        Operation::Post(PostRequest::DeletePost { post_id }) => {
            Permission::ReplyTo(cipher.decrypt_post(post_id)?)
        }
        Operation::Conversation(
            AddMember { conversation_id, account_id, .. }
            | RemoveMember { conversation_id, account_id },
        ) => Permission::Membership(
            cipher.decrypt_conversation(conversation_id)?,
            cipher.decrypt_account(account_id)?,
        ),
        _ => return None,
    })
}

/// Returns `None` unless `request` is a send, reply or follow.
fn list_required(cipher: &IdCipher, request: &Request) -> Option<Vec<Permission>> {
    let caller = cipher.decrypt_session(request.token?.session_id)?.account;
    Some(match request.operation {
        Operation::Post(PostRequest::SetFollowing { account_id, .. }) => {
            vec![build_contact(caller, cipher.decrypt_account(account_id)?)]
        }
        Operation::Post(PostRequest::CreatePost { reply_to: Some(post_id), .. }) => {
            let parent = cipher.decrypt_post(post_id)?;
            vec![Permission::ReplyTo(parent), build_contact(caller, parent.author)]
        }
        Operation::Conversation(ConversationRequest::SendMessage { conversation_id, .. }) => {
            match cipher.decrypt_conversation(conversation_id)? {
                pair @ ConversationKey::Direct(..) => vec![Permission::Contact(pair)],
                group => vec![Permission::Membership(group, caller)],
            }
        }
        _ => return None,
    })
}

fn build_contact(first: AccountKey, second: AccountKey) -> Permission {
    Permission::Contact(ConversationKey::from_pair(first, second))
}
