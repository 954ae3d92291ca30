//! The path of every write of a session: [`execute_write`] runs a [`WriteOperation`].

mod closed_sessions;
mod identity;
mod results;
mod running_writes;
mod suspension;
#[cfg(test)]
mod tests;

use zimra_protocol::api::{Operation, Request, Response};
use zimra_protocol::{AccountKey, Error, ErrorCode, IdempotencyKey, SessionKey};
use zimra_social::Rules;

pub(crate) use closed_sessions::{ProofLimits, is_stored_for_closed_session};
pub(crate) use identity::{FenceWrite, KeyScope, NewRecord, WriteId, fence_write};
pub(crate) use running_writes::RunningWrites;

use crate::accounts::{admit_write, decrypt_session, require_token};
use crate::{Service, archive};

/// The sender of a write, on the holder of its home cell.
#[derive(Clone, Copy)]
pub(crate) struct Caller<'a> {
    pub(crate) service: &'a Service,
    pub(crate) request: &'a Request,
    pub(crate) account: AccountKey,
    pub(crate) session_number: u32,
    pub(crate) key: Option<&'a IdempotencyKey>,
}

impl<'a> Caller<'a> {
    /// Returns the sender that the token of `request` names, without authenticating it.
    pub(crate) fn from_request(service: &'a Service, request: &'a Request) -> Result<Self, Error> {
        let SessionKey { account, number } = decrypt_session(service, require_token(request)?)?;
        let key = request.idempotency_key.as_ref();
        Ok(Self { service, request, account, session_number: number, key })
    }

    /// Returns the operation whose content names a new stored result. Holders of 0.6.0 look for the
    /// ids as they are sent, which a restore changes.
    fn normalize_operation(self) -> Operation {
        match self.service.has_rules(self.account.cell, Rules::V0_7) {
            true => self.request.operation.to_original_ids(&self.service.shared.cipher),
            false => self.request.operation.clone(),
        }
    }
}

/// One kind of write. Any copy of its request can run at any time, also beside another.
pub(crate) trait WriteOperation<'a>: Sized {
    /// The fields of the request.
    type Input: Copy;
    /// Where the key is stored: a stream and its [`NewRecord`], or a [`WriteId`].
    type Identity: Into<FenceWrite>;

    /// Validates `input`, and returns the write with its target, key scope and content. Their hashes are
    /// stored, so they never change. It reads no state, so every copy gets the same result.
    fn prepare_write(
        caller: Caller<'a>,
        input: Self::Input,
    ) -> Result<(Self, Self::Identity), Error>;

    /// Returns whether only this handler's own proposal to the caller's cell can store the write, so that
    /// no copy of it outlives the lease in a call.
    fn is_proposed_directly(&self) -> bool {
        false
    }

    /// Commits the write under `identity`, and returns the reply. The error of a step after the commit
    /// must pass through [`Error::into_unknown_outcome`].
    async fn apply_write(
        self,
        caller: Caller<'a>,
        identity: Self::Identity,
    ) -> Result<Response, Error>;
}

/// Authenticates, admits and runs the write `request`, whose fields are `input`.
pub(crate) async fn execute_write<'a, W: WriteOperation<'a>>(
    service: &'a Service,
    request: &'a Request,
    input: W::Input,
) -> Result<Response, Error> {
    let caller = Caller::from_request(service, request)?;
    archive::check_write_capacity(service, caller.account)?;
    if suspension::has_suspension(service, caller.account) {
        let build_fence = move || W::prepare_write(caller, input).map(|(_, id)| id.into());
        Box::pin(suspension::check_suspension(caller, &build_fence)).await?;
    }
    if let Err(error) = admit_write(caller) {
        let direct_write = (error.code == ErrorCode::Unauthenticated)
            .then(|| W::prepare_write(caller, input).ok().filter(|it| it.0.is_proposed_directly()));
        let Some(fence) = direct_write.flatten().map(|(_, id)| id.into()) else {
            return Err(error);
        };
        let is_final = Box::pin(closed_sessions::is_never_stored(caller, fence)).await;
        return Err(Error { is_final, ..error });
    }
    let _running_write =
        caller.key.map(|key| service.running_writes.begin_write(caller.account, key));
    // The block ends before the await, which keeps the future of a send small.
    let result = {
        let (write, identity) = W::prepare_write(caller, input).map_err(Error::into_final)?;
        write.apply_write(caller, identity)
    }
    .await;
    // No cell stores the refusal of a write without a key.
    let has_key = request.idempotency_key.is_some();
    result.map_err(|error| Error { is_final: error.is_final && has_key, ..error })
}
