//! Delays the reply to a write that revokes or removes something until its cell's standby has synced it.
//!
//! The loss of a plane loses the last seconds of writes. A user notices a lost message, but not a revived
//! token or deleted text. The wait follows the write's last step, and only the written cell's holder times it
//! out. So a standby that is slow or down costs only that protection, but a lost cell acknowledges nothing.

use std::time::Duration;

use zimra_protocol::api::{
    AccountRequest, ConversationRequest, MediaRequest, Operation, PostRequest, Request, Response,
};
use zimra_protocol::{CellId, Error};

use crate::{CallOptions, CellCall, Service};

/// Covers the batch in flight and the next one, each over the longest route.
pub(crate) const STANDBY_TIMEOUT: Duration = Duration::from_secs(1);
/// The wait ends this long before the request's deadline, which leaves the time to forward its reply
/// through the caller's home cell.
const REPLY_MARGIN: Duration = Duration::from_millis(600);

/// Returns whether the reply to `operation` waits for a standby.
#[inline]
pub(crate) fn needs_standby(operation: &Operation) -> bool {
    use AccountRequest::{
        ChangePassword, CreateRecoveryCode, DeleteAccount, Recover, RevokeSession,
    };
    use ConversationRequest::{DeleteMessage, RemoveMember, RevokeInvite};
    matches!(
        operation,
        Operation::Account(
            RevokeSession { .. }
                | ChangePassword { .. }
                | CreateRecoveryCode { .. }
                | Recover { .. }
                | DeleteAccount { .. }
        ) | Operation::Post(
            PostRequest::SetBlocked { is_blocked: true, .. }
                | PostRequest::DeletePost { .. }
                | PostRequest::RemoveReply { .. }
        ) | Operation::Conversation(
            DeleteMessage { .. } | RemoveMember { .. } | RevokeInvite { .. }
        ) | Operation::Media(MediaRequest::DeleteMedia { .. } | MediaRequest::SetAvatar { .. })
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
            Operation::Conversation(
                ConversationRequest::DeleteMessage { conversation_id, .. }
                | ConversationRequest::RemoveMember { conversation_id, .. }
                | ConversationRequest::RevokeInvite { conversation_id },
            ),
            _,
        ) => Some(service.shared.cipher.decrypt_conversation(*conversation_id)?.get_home_cell()),
        (_, Response::Recovery(recovery)) => service.find_token_cell(&recovery.credentials.token),
        _ => service.find_token_cell(request.token.as_ref()?),
    }
}

/// Waits until the holder of `cell` has run [`sync_standby`]. The call follows a handoff. Without an
/// answer the outcome is unknown, because the cell may have been lost with the write.
pub(crate) async fn wait_for_standby(service: &Service, cell: CellId) -> Result<(), Error> {
    if service.host.get_slots().get_release() < 7 || compute_timeout(service).is_zero() {
        return Ok(());
    }
    let call = service.host.call_cell(cell, CellCall::SyncStandby, CallOptions::default());
    call.await.map(drop).map_err(Error::into_unknown_outcome)
}

/// Waits until the standby of the held `cell` has synced every earlier write, has failed or times out.
pub(crate) async fn sync_standby(service: &Service, cell: CellId) -> Result<(), Error> {
    service.host.sync_standby(cell, compute_timeout(service)).await
}

/// Returns how long the running task may wait for a standby.
fn compute_timeout(service: &Service) -> Duration {
    let now = service.host.get_time().monotonic;
    let deadline = service.host.get_deadline().clamp(now, now + STANDBY_TIMEOUT + REPLY_MARGIN);
    (deadline - now).saturating_sub(REPLY_MARGIN)
}
