//! [`ExclusiveWrite`]: refuses a key with other content for good, without a fingerprint in the cell.

use serde::{Deserialize, Serialize};
use zimra_protocol::{Error, ErrorCode};

use crate::streams::{ResultLookup, ResultQuery, WriteResult};
use crate::{CellState, Effects, Outcome, RecordedWrite};

/// A [`RecordedWrite`] that is refused if its key was accepted with other content.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExclusiveWrite {
    /// The write.
    pub write: RecordedWrite,
    /// Names the result that shows the other content.
    pub conflict_query: ResultQuery,
    /// What that result is.
    pub source: ConflictSource,
}

/// The result by which an [`ExclusiveWrite`] detects other content.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ConflictSource {
    /// That of the only other content that the target has, such as the removal of a like.
    OppositeWrite,
    /// One that depends only on the key and target. The first accepted write stores it.
    KeyRecord,
}

impl ExclusiveWrite {
    pub(crate) fn apply_command(
        self,
        state: &mut CellState,
        effects: &mut Effects,
    ) -> Result<Outcome, Error> {
        let Self { write, conflict_query, source } = self;
        let find_result = |query| state.streams.find_result(query, state.clock);
        let (ResultLookup::Complete(earlier), ResultLookup::Complete(other)) =
            (find_result(&write.query)?, find_result(&conflict_query)?)
        else {
            return Ok(Outcome::NeedsArchiveCheck(Box::new(conflict_query)));
        };
        let own = WriteResult::AcceptedIdentity(write.query.get_identity_hash());
        // Earlier rules may have accepted both contents, whose repeats keep their results.
        if earlier.is_none() && other.as_ref().is_some_and(|it| it.is_accepted() && *it != own) {
            return Err(Error::from(ErrorCode::IdempotencyConflict).with_field("Idempotency-Key"));
        }
        let outcome = write.apply_command(state, effects)?;
        if source == ConflictSource::KeyRecord && other.is_none() {
            state.streams.push_result(&conflict_query, &own);
        }
        Ok(outcome)
    }
}
