//! Makes the refusal of a suspended account's write hold after its reinstatement.
//!
//! A suspension refuses a request before its handler looks the key up, which may take another cell.
//! So the account's own cell stores the refusal. It may also be that of a repeat whose first copy was
//! accepted before the suspension, so it holds only if the write's target does not know the key.
//!
//! That first copy may also still be in flight. So the refusal is final only once no handler of the
//! write is running, and once each cell that a call of it may yet reach has stored the refusal too.

use futures::future::try_join_all;
use zimra_protocol::hash::hash_value;
use zimra_protocol::{AccountKey, Error, ErrorCode, IdempotencyKey};
use zimra_social::accounts::{AccountLimit, RequireUnsuspended};
use zimra_social::messaging::Barrier;
use zimra_social::streams::{ResultKind, ResultQuery, StreamKey};

use super::{Caller, FenceWrite};
use crate::Service;
use crate::accounts::{authenticate_request, take_account_token};

/// Returns whether a write of `account` needs [`check_suspension`].
pub(super) fn has_suspension(service: &Service, account: AccountKey) -> bool {
    service.host.peek_cell(account.cell).is_some_and(|state| {
        let refusals = StreamKey::Results(account, ResultKind::Suspensions);
        state.accounts.get_visible(account.index).is_none()
            || state.streams.get_last_sequence(refusals) > 0
    })
}

/// Returns `Suspended` if the caller is suspended, or was so for an earlier copy of its write `request`.
/// The admission that follows reports any other fault of the token.
pub(super) async fn check_suspension(
    caller @ Caller { service, request, account, key, .. }: Caller<'_>,
    build_fence: &dyn Fn() -> Result<FenceWrite, Error>,
) -> Result<(), Error> {
    let Some(key) = key else { return Ok(()) };
    let find_error = || authenticate_request(service, request).err().map(|error| error.code);
    let (location, now) = ((account, ResultKind::Suspensions), service.host.get_time().wall);
    // Earlier rules stored the ids as they were sent. The forms differ only after a restore.
    let original = request.operation.to_original_ids(&service.shared.cipher);
    let mut contents: Vec<[u8; 16]> = Vec::from_iter(
        [&caller.normalize_operation(), &original, &request.operation]
            .map(|it| hash_value(&it.get_content())),
    );
    contents.dedup();
    let mut queries = Vec::from_iter(
        contents.iter().map(|it| ResultQuery::new(location, account, key, &(key, it), now)),
    );
    if find_error().is_none() {
        let stream = queries[0].get_stream();
        let count_refusals =
            || service.host.read_cell(account.cell).map(|it| it.streams.get_last_sequence(stream));
        // Another copy can be refused while the search waits for the archive.
        let mut searched_count = 0;
        while searched_count < count_refusals()? {
            searched_count = count_refusals()?;
            try_join_all(queries.iter_mut().map(|it| service.search_result(it))).await?;
        }
        if let Some(result) = queries.iter().find_map(ResultQuery::get_search_result)
            && confirm_refusal(service, account, key, build_fence()).await?
        {
            // The field tells this refusal, which is final, from that of a suspension that lasts.
            return result
                .check_refusal()
                .map_err(|error| Error { is_final: true, ..error.with_field("Idempotency-Key") });
        }
    }
    while find_error() == Some(ErrorCode::Suspended) {
        take_account_token(service, account, AccountLimit::Writes)?;
        let command = RequireUnsuspended(account.index);
        let result =
            service.propose_with_query(account.cell, Some(queries[0].clone()), command).await;
        result.map_err(|it| if it.code == ErrorCode::Suspended { it.code.into() } else { it })?;
    }
    Ok(())
}

/// Returns whether no copy of the write was accepted or ever will be.
async fn confirm_refusal(
    service: &Service,
    account: AccountKey,
    key: &IdempotencyKey,
    fence: Result<FenceWrite, Error>,
) -> Result<bool, Error> {
    // Every copy of an invalid write is refused before it reaches its target.
    let Ok(fence) = fence else { return Ok(true) };
    take_account_token(service, account, AccountLimit::Writes)?;
    let is_running = service.running_writes.contains_write(account, key);
    // A handler that has ended may have left its command in the queue.
    service.propose_command(account.cell, Barrier).await?;
    match service.call_cell(fence.get_cell(), fence).await? {
        false if is_running => Err(ErrorCode::OutcomeUnknown.into()),
        is_accepted => Ok(!is_accepted),
    }
}
