//! Proposing writes whose results the cell stores, so that no copy of one has another result.

use futures::future::{Either, try_join_all};
use zimra_protocol::api::Receipt;
use zimra_protocol::{CellId, Error, Priority};
use zimra_social::streams::{ResultKind, ResultQuery, WriteResult};
use zimra_social::{Command, ConflictSource, ExclusiveWrite, Outcome, RecordedWrite, Rules};

use super::WriteId;
use crate::Service;
use crate::costs::Payer;

impl Service {
    /// Proposes `command` to the target of `id`, which stores what the [`ResultKind`] of `id` requires.
    pub(crate) async fn propose_write(
        &self,
        id: &WriteId,
        command: impl Into<Command>,
    ) -> Result<Outcome, Error> {
        self.check_target_capacity(id)?;
        let (cell, query) = (id.get_owner().cell, id.to_query(self));
        let outcome =
            self.propose_until_checked(cell, Some(id.sender), query, command.into()).await?;
        debug_assert!(
            matches!(outcome, Outcome::Repeated) || !id.lacks_account_fingerprint(self),
            "a command in `KeyScope::Account` must pass its fingerprint to `record_write`"
        );
        Ok(outcome)
    }

    /// Checks the partition of the target. That of the sender was checked when the request arrived.
    pub(crate) fn check_target_capacity(&self, id: &WriteId) -> Result<(), Error> {
        if id.get_owner() == id.sender {
            return Ok(());
        }
        crate::archive::check_write_capacity(self, id.get_owner())
    }

    /// Returns whether the target of `id` has stored its success.
    pub(crate) async fn has_success(&self, id: &WriteId) -> Result<bool, Error> {
        let kind = if id.kind == ResultKind::Changes { id.kind } else { ResultKind::Successes };
        let query = self.complete_query(id.with_kind(kind).to_query(self)).await?;
        Ok(query.is_some_and(|it| it.get_search_result().is_some_and(WriteResult::is_accepted)))
    }

    /// Proposes `command` with `query`, and again after each search of the archive that it needs.
    pub(crate) async fn propose_with_query(
        &self,
        cell: CellId,
        query: Option<ResultQuery>,
        command: impl Into<Command>,
    ) -> Result<Outcome, Error> {
        let payer = query.as_ref().map(ResultQuery::get_sender);
        self.propose_until_checked(cell, payer, query, command.into()).await
    }

    async fn propose_until_checked(
        &self,
        cell: CellId,
        payer: Payer,
        query: Option<ResultQuery>,
        command: Command,
    ) -> Result<Outcome, Error> {
        let mut query = query.map(Box::new);
        loop {
            match self.propose_once(cell, payer, query.as_deref(), || command.clone()).await?.0 {
                Outcome::NeedsArchiveCheck(needed_query) => {
                    Box::pin(self.search_result(query.insert(needed_query))).await?
                }
                outcome => return Ok(outcome),
            }
        }
    }

    /// Like [`Self::propose_with_query`] with the first of `queries`, but refuses the key if the second
    /// finds it accepted with other content. Both are `None` for a write without a key.
    pub(crate) async fn propose_exclusive(
        &self,
        cell: CellId,
        queries: [Option<ResultQuery>; 2],
        source: ConflictSource,
        command: impl Into<Command>,
    ) -> Result<Outcome, Error> {
        let (mut query, mut conflict_query) = match queries {
            [Some(query), Some(other)] if self.has_rules(cell, Rules::V0_7) => (query, other),
            [query, _] => return self.propose_with_query(cell, query, command).await,
        };
        let command = command.into();
        loop {
            let build_command = || {
                let (write, conflict_query) =
                    (RecordedWrite::new(query.clone(), &command), conflict_query.clone());
                Command::Exclusive(ExclusiveWrite { write, conflict_query, source })
            };
            match self.propose_once(cell, Some(query.get_sender()), None, build_command).await?.0 {
                Outcome::NeedsArchiveCheck(_) => {
                    let searches =
                        [&mut query, &mut conflict_query].map(|it| self.search_result(it));
                    try_join_all(searches).await?;
                }
                outcome => return Ok(outcome),
            }
        }
    }

    /// Proposes a command with the last search for its earlier result. The outcome can ask for another.
    /// A costly command first waits for a turn of `payer`, and is then built again.
    pub(crate) async fn propose_once(
        &self,
        cell: CellId,
        payer: Payer,
        query: Option<&ResultQuery>,
        build_command: impl Fn() -> Command,
    ) -> Result<(Outcome, Receipt), Error> {
        let propose = move |command: Command| {
            let command = match query {
                Some(query) => RecordedWrite::new(query.clone(), &command).into(),
                None => command,
            };
            self.host.propose(cell, &command, Priority::Interactive)
        };
        let proposal = {
            let command = build_command();
            match self.estimate_command_cost(cell, &command) {
                None => Either::Left(propose(command)),
                Some(cost) => Either::Right(Box::pin(async move {
                    let _charge = self.admit_command(cell, payer, cost).await?;
                    propose(build_command()).await
                })),
            }
        };
        match proposal.await? {
            (Outcome::Refused(error), _) => Err(error),
            result => Ok(result),
        }
    }

    /// Returns the query of `id`, with the search that its proposal would otherwise ask for.
    pub(crate) async fn search_archived_result(
        &self,
        id: &WriteId,
    ) -> Result<Option<ResultQuery>, Error> {
        let Some(mut query) = id.to_query(self) else { return Ok(None) };
        let may_be_archived = (self.host.read_cell(id.get_owner().cell)?.streams)
            .may_have_archived_key(query.get_stream(), &query.build_probe());
        if may_be_archived {
            Box::pin(self.search_result(&mut query)).await?;
        }
        Ok(Some(query))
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
