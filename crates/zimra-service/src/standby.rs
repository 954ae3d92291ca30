//! Delays the reply to a write that revokes or removes something until its cell's standby has synced it.
//!
//! The loss of a plane loses the last seconds of writes. A user notices a lost message, but not a revived
//! token or deleted text. The wait follows the write's last step and never fails it, so a standby that is
//! slow or down costs only that protection.

use std::pin::pin;
use std::time::Duration;

use futures::future::select;
use zimra_protocol::CellId;
use zimra_protocol::api::{
    AccountRequest, ConversationRequest, MediaRequest, Operation, PostRequest, Request, Response,
};

use crate::{CallOptions, CellCall, Service};

/// Covers the batch in flight and the next one, each over the longest route.
pub(crate) const STANDBY_TIMEOUT: Duration = Duration::from_secs(1);
/// The wait ends this long before the request's deadline, which leaves the time to forward its reply.
const REPLY_MARGIN: Duration = Duration::from_millis(400);

/// Returns whether the reply to `operation` waits for a standby.
#[inline]
pub(crate) fn needs_standby(operation: &Operation) -> bool {
    use AccountRequest::{
        ChangePassword, CreateRecoveryCode, DeleteAccount, Recover, RevokeSession,
    };
    matches!(
        operation,
        Operation::Account(
            RevokeSession { .. }
                | ChangePassword { .. }
                | CreateRecoveryCode { .. }
                | Recover { .. }
                | DeleteAccount { .. }
        ) | Operation::Post(
            PostRequest::SetBlocked { is_blocked: true, .. } | PostRequest::DeletePost { .. }
        ) | Operation::Conversation(ConversationRequest::DeleteMessage { .. })
            | Operation::Media(MediaRequest::DeleteMedia { .. })
    )
}

/// Returns the cell that has stored `request`, which [`needs_standby`] and has got `response`.
pub(crate) fn find_written_cell(
    service: &Service,
    request: &Request,
    response: &Response,
) -> Option<CellId> {
    match (&request.operation, response) {
        (
            Operation::Conversation(ConversationRequest::DeleteMessage { conversation_id, .. }),
            _,
        ) => Some(service.shared.cipher.decrypt_conversation(*conversation_id)?.get_home_cell()),
        (_, Response::Recovery(recovery)) => service.find_token_cell(&recovery.credentials.token),
        _ => service.find_token_cell(request.token.as_ref()?),
    }
}

/// Waits until the standby of `cell` has synced every earlier write, or until the time for that has passed.
/// The call follows a handoff.
pub(crate) async fn wait_for_standby(service: &Service, cell: CellId) {
    let (host, now) = (&service.host, service.host.get_time().monotonic);
    let remaining_time =
        host.get_deadline().min(now + STANDBY_TIMEOUT + REPLY_MARGIN).max(now) - now;
    if host.get_slots().get_release() >= 7 && remaining_time > REPLY_MARGIN {
        let call = host.call_cell(cell, CellCall::SyncStandby, CallOptions::default());
        select(call, pin!(service.sleep_for(remaining_time - REPLY_MARGIN))).await;
    }
}
