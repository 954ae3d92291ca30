//! Makes the refusal of a suspended account's write hold after its reinstatement.
//!
//! A suspension refuses a request before its handler looks the key up, which may take another cell.
//! So the account's own cell stores the refusal. It may also be that of a repeat whose first copy was
//! accepted before the suspension, so it holds only if the write's target does not know the key.
//!
//! That first copy may also still be in flight. So the refusal is final only once no handler of the
//! write is running, and once each cell that a call of it may yet reach has stored the refusal too.

use zimra_protocol::api::{AccountRequest, Operation, PostRequest, Request};
use zimra_protocol::hash::hash_value;
use zimra_protocol::{AccountKey, Error, ErrorCode, IdempotencyKey};
use zimra_social::accounts::{AccountLimit, RequireUnsuspended};
use zimra_social::messaging::Barrier;
use zimra_social::streams::{ResultKind, ResultQuery, StreamKey};

use super::authentication::authenticate_request;
use super::take_account_token;
use crate::results::{KeyScope, to_write_request};
use crate::{Service, messaging, publishing};

/// Returns whether a write of `account` needs [`check_suspension`].
pub(crate) fn has_suspension(service: &Service, account: AccountKey) -> bool {
    service.host.peek_cell(account.cell).is_some_and(|state| {
        let refusals = StreamKey::Results(account, ResultKind::Suspensions);
        state.accounts.get_visible(account.index).is_none()
            || state.streams.get_last_sequence(refusals) > 0
    })
}

/// Returns `Suspended` if `account` is suspended, or was so for an earlier copy of its write `request`.
/// The handler reports any other fault of the token.
pub(crate) async fn check_suspension(
    service: &Service,
    account: AccountKey,
    request: &Request,
) -> Result<(), Error> {
    let Some(key) = &request.idempotency_key else { return Ok(()) };
    let find_error = || authenticate_request(service, request).err().map(|error| error.code);
    let mut query = build_query(service, account, key, &request.operation);
    if find_error().is_none() {
        let stream = query.get_stream();
        let count_refusals =
            || service.host.read_cell(account.cell).map(|it| it.streams.get_last_sequence(stream));
        // Another copy can be refused while the search waits for the archive.
        let mut searched_count = 0;
        while searched_count < count_refusals()? {
            searched_count = count_refusals()?;
            service.search_result(&mut query).await?;
        }
        if let Some(result) = query.get_search_result()
            && is_refusal_final(service, account, key, request).await?
        {
            // The field tells this refusal, which is final, from that of a suspension that lasts.
            return result.check_refusal().map_err(|error| error.with_field("Idempotency-Key"));
        }
    }
    while find_error() == Some(ErrorCode::Suspended) {
        take_account_token(service, account, AccountLimit::Writes)?;
        let command = RequireUnsuspended(account.index);
        let result = service.propose_with_query(account.cell, Some(query.clone()), command).await;
        result.map_err(|it| if it.code == ErrorCode::Suspended { it.code.into() } else { it })?;
    }
    Ok(())
}

fn build_query(
    service: &Service,
    account: AccountKey,
    key: &IdempotencyKey,
    operation: &Operation,
) -> ResultQuery {
    let content: [u8; 16] = hash_value(&operation.get_content());
    let (location, now) = ((account, ResultKind::Suspensions), service.host.get_time().wall);
    ResultQuery::new(location, account, key, &(key, content), now)
}

/// Returns whether no copy of `request` was accepted or ever will be.
async fn is_refusal_final(
    service: &Service,
    account: AccountKey,
    key: &IdempotencyKey,
    request: &Request,
) -> Result<bool, Error> {
    take_account_token(service, account, AccountLimit::Writes)?;
    let is_running = service.accounts.running_writes.contains_write(account, key);
    // A handler that has ended may have left its command in the queue.
    service.propose_command(account.cell, Barrier).await?;
    match settle_write(service, account, key, request).await? {
        false if is_running => Err(ErrorCode::OutcomeUnknown.into()),
        is_accepted => Ok(!is_accepted),
    }
}

/// Returns whether the target of `request` has accepted a write with `key`. The handler then changes
/// nothing. Otherwise no call between satellites that is still in flight applies the write.
async fn settle_write(
    service: &Service,
    caller: AccountKey,
    key: &IdempotencyKey,
    request: &Request,
) -> Result<bool, Error> {
    let scope = match request.operation {
        Operation::Conversation(ref request) => {
            return messaging::settle_write(service, caller, key, request).await;
        }
        Operation::Post(PostRequest::CreatePost { ref text, reply_to }) => {
            return publishing::settle_post(service, caller, request, text, reply_to).await;
        }
        Operation::Post(PostRequest::DeletePost { .. })
        | Operation::Account(AccountRequest::RevokeSession { .. }) => {
            return service.has_success(to_write_request(caller, request)).await;
        }
        Operation::Post(PostRequest::SetFollowing { account_id, .. }) => {
            KeyScope::Follow(service.decrypt_account(account_id)?)
        }
        Operation::Post(PostRequest::SetBlocked { account_id, .. }) => {
            KeyScope::Block(service.decrypt_account(account_id)?)
        }
        Operation::Account(AccountRequest::UpdateProfile { .. }) => KeyScope::Profile,
        Operation::Account(AccountRequest::ChangePassword { .. }) => KeyScope::Password,
        _ => return Ok(false),
    };
    let (state, probe) = (service.host.read_cell(caller.cell)?, scope.build_fingerprint(key, &()));
    Ok(state.accounts.is_repeated_write(caller.index, Some(probe)) != Ok(false))
}
