//! Proposing writes whose results the cell stores, so that no copy of one has another result.

use serde::Serialize;
use zimra_protocol::api::{Receipt, Request};
use zimra_protocol::{AccountKey, CellId, Error, ErrorCode, IdempotencyKey, Priority};
use zimra_social::accounts::WriteFingerprint;
use zimra_social::streams::{ResultKind, ResultQuery, WriteResult};
use zimra_social::{Command, Outcome, RecordedWrite, TypedRequest};

use crate::Service;
use crate::service::require_output;

/// The target of a write that appends no record with its key. Equal keys in two scopes are unrelated.
#[derive(Clone, Copy)]
pub(crate) enum KeyScope {
    Profile,
    Password,
    Follow(AccountKey),
    Block(AccountKey),
    GroupCreation,
    /// The changes that this account makes to one group.
    GroupChange(AccountKey),
}

impl KeyScope {
    pub(crate) fn build_fingerprint(
        self,
        key: &IdempotencyKey,
        content: &impl Serialize,
    ) -> WriteFingerprint {
        match self {
            Self::Profile => WriteFingerprint::new(key, &"profile", content),
            Self::Password => WriteFingerprint::new(key, &"password", content),
            Self::Follow(author) => WriteFingerprint::new(key, &("follow", author), content),
            Self::Block(target) => WriteFingerprint::new(key, &("block", target), content),
            Self::GroupCreation => WriteFingerprint::new(key, &(), content),
            Self::GroupChange(actor) => WriteFingerprint::new(key, &actor, content),
        }
    }
}

/// The request behind a command.
#[derive(Clone, Copy)]
pub(crate) struct WriteRequest<'a, I> {
    /// The account under which the result is stored. Its cell applies the command.
    pub(crate) owner: AccountKey,
    pub(crate) sender: AccountKey,
    /// The key, and a value that covers the key, target and content. Without them no result is stored.
    pub(crate) identity: Option<(&'a IdempotencyKey, I)>,
}

impl<'a, I: Serialize> WriteRequest<'a, I> {
    /// Returns a request that the cell of `sender` applies.
    pub(crate) fn new(sender: AccountKey, identity: Option<(&'a IdempotencyKey, I)>) -> Self {
        Self { owner: sender, sender, identity }
    }

    /// Checks the partition of the owner. That of the sender was checked when the request arrived.
    pub(crate) fn check_capacity(&self, service: &Service) -> Result<(), Error> {
        if self.owner == self.sender {
            return Ok(());
        }
        crate::archive::check_write_capacity(service, self.owner)
    }

    pub(crate) fn to_query(&self, service: &Service, kind: ResultKind) -> Option<ResultQuery> {
        let ((key, identity), now) = (self.identity.as_ref()?, service.host.get_time().wall);
        Some(ResultQuery::new((self.owner, kind), self.sender, key, identity, now))
    }
}

/// Returns `request` of `sender`, identified by its key and operation.
pub(crate) fn to_write_request(
    sender: AccountKey,
    request: &Request,
) -> WriteRequest<'_, impl Serialize> {
    let key = request.idempotency_key.as_ref();
    WriteRequest::new(sender, key.map(|key| (key, (key, request.operation.get_content()))))
}

/// Returns whether the `result` of proposing a refusal shows that a write with its key was accepted.
pub(crate) fn is_accepted(result: Result<(), Error>) -> Result<bool, Error> {
    match result {
        Ok(()) => Ok(true),
        Err(error) if error.code.is_retryable() || error.code == ErrorCode::Internal => Err(error),
        Err(error) => Ok(error.code == ErrorCode::IdempotencyConflict),
    }
}

impl Service {
    /// Like [`Self::propose_command`], for a `command` whose success is safe to repeat, but which the
    /// cell's state can refuse. Every later copy of a refused `request` is refused too.
    pub(crate) async fn propose_write<C: TypedRequest<Command, Outcome>>(
        &self,
        request: WriteRequest<'_, impl Serialize>,
        command: C,
    ) -> Result<C::Output, Error> {
        let outcome = self.propose_request(request, ResultKind::Refusals, command).await?;
        require_output(C::extract_output(outcome))
    }

    /// Like [`Self::propose_write`], and no later copy of an accepted `request` is applied.
    pub(crate) async fn propose_change(
        &self,
        request: WriteRequest<'_, impl Serialize>,
        command: impl TypedRequest<Command, Outcome, Output = ()>,
    ) -> Result<(), Error> {
        self.propose_request(request, ResultKind::Changes, command).await.map(drop)
    }

    /// Proposes a `command` that is safe to repeat, and stores its result for [`Self::has_success`].
    pub(crate) async fn propose_success(
        &self,
        request: WriteRequest<'_, impl Serialize>,
        command: impl Into<Command>,
    ) -> Result<(), Error> {
        self.propose_request(request, ResultKind::Successes, command).await.map(drop)
    }

    /// Returns whether `request` is among the [`ResultKind::Successes`].
    pub(crate) async fn has_success(
        &self,
        request: WriteRequest<'_, impl Serialize>,
    ) -> Result<bool, Error> {
        let Some(mut query) = request.to_query(self, ResultKind::Successes) else {
            return Ok(false);
        };
        self.search_result(&mut query).await?;
        Ok(query.get_search_result() == Some(&WriteResult::Accepted))
    }

    async fn propose_request(
        &self,
        request: WriteRequest<'_, impl Serialize>,
        kind: ResultKind,
        command: impl Into<Command>,
    ) -> Result<Outcome, Error> {
        request.check_capacity(self)?;
        self.propose_with_query(request.owner.cell, request.to_query(self, kind), command).await
    }

    pub(crate) async fn propose_with_query(
        &self,
        cell: CellId,
        query: Option<ResultQuery>,
        command: impl Into<Command>,
    ) -> Result<Outcome, Error> {
        let (mut query, command) = (query.map(Box::new), command.into());
        loop {
            match self.propose_once(cell, query.as_deref(), || command.clone()).await?.0 {
                Outcome::NeedsArchiveCheck(needed_query) => {
                    Box::pin(self.search_result(query.insert(needed_query))).await?
                }
                outcome => return Ok(outcome),
            }
        }
    }

    /// Proposes a command with the last search for its earlier result. The outcome can ask for another.
    pub(crate) async fn propose_once(
        &self,
        cell: CellId,
        query: Option<&ResultQuery>,
        build_command: impl FnOnce() -> Command,
    ) -> Result<(Outcome, Receipt), Error> {
        let proposal = {
            let command = match query {
                Some(query) => RecordedWrite::new(query.clone(), &build_command()).into(),
                None => build_command(),
            };
            self.host.propose(cell, &command, Priority::Interactive)
        };
        match proposal.await? {
            (Outcome::Refused(error), _) => Err(error),
            result => Ok(result),
        }
    }

    /// Returns `query` after [`Self::search_result`].
    pub(crate) async fn complete_query(
        &self,
        query: Option<ResultQuery>,
    ) -> Result<Option<ResultQuery>, Error> {
        let Some(mut query) = query else { return Ok(None) };
        self.search_result(&mut query).await?;
        Ok(Some(query))
    }

    /// Searches the tail and the archive for the result of `query`, and adds it to `query`.
    pub(crate) async fn search_result(&self, query: &mut ResultQuery) -> Result<(), Error> {
        let (found, last_sequence) =
            self.find_key(query.get_stream(), &query.build_probe()).await?;
        query.set_search_result(found.and_then(|(_, record)| record).as_ref(), last_sequence);
        Ok(())
    }
}
