//! The refusals that rules before [`Rules::V0_5`] kept for a few minutes. Later rules only read them.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use zimra_protocol::{AccountKey, Error, ErrorCode, Timestamp};

use super::{Record, StreamId};
use crate::checkpoint::checkpoint_fields;
use crate::{CellClock, Rules, Table};

/// Far longer than a copy stays in flight. With the lag of the committed clock, it ends within
/// 10 minutes.
const RETENTION: Duration = Duration::from_secs(500);
/// The same under [`Rules::V0_3`].
const RETENTION_V0_3: Duration = Duration::from_secs(600);
const MAX_REFUSAL_COUNT: usize = 1024;

#[derive(Clone, Serialize, Deserialize)]
struct Refusal {
    stream: StreamId,
    /// Its `created_at` is on the cell's clock.
    tombstone: Record,
    code: ErrorCode,
}

impl Refusal {
    /// Returns whether the refusal has expired when `record` is applied.
    fn is_expired(&self, record: &Record, clock: CellClock) -> bool {
        let retention = if clock.get_rules() == Rules::V0_3 { RETENTION_V0_3 } else { RETENTION };
        clock.resolve_time(record.created_at) - self.tombstone.created_at > retention
    }
}

#[derive(Default)]
pub(crate) struct Refusals {
    /// By sender and number, so that an append by any other sender costs one search and no hash.
    refusals: Table<(AccountKey, u64), Refusal>,
    last_number: u64,
}

checkpoint_fields!(Refusals { refusals, last_number });

/// Returns the error for a copy of a request that was refused with `code`.
pub(super) fn create_repeat_error(code: ErrorCode) -> Error {
    Error::new(code, "a request with this Idempotency-Key was refused; use a new key").into_final()
}

impl Refusals {
    /// Returns `permission`, or an error if an earlier copy of `record` was refused.
    pub(super) fn check_permission(
        &mut self,
        stream: StreamId,
        record: &Record,
        permission: Result<(), Error>,
        clock: CellClock,
    ) -> Result<(), Error> {
        match self.check_earlier_copies(stream, record, clock) {
            Ok(()) => {
                permission.inspect_err(|it| self.insert_refusal(stream, record, it.code, clock))
            }
            refusal => permission.and(refusal),
        }
    }

    /// Returns an error if an earlier copy of `record` was refused.
    pub(crate) fn check_earlier_copies(
        &self,
        stream: StreamId,
        record: &Record,
        clock: CellClock,
    ) -> Result<(), Error> {
        if self.refusals.is_empty() {
            return Ok(());
        }
        let mut refusals = self.refusals.range((record.sender, 0)..=(record.sender, u64::MAX));
        let refusal = refusals.find(|(_, refusal)| {
            refusal.stream == stream
                && refusal.tombstone.has_same_key(record)
                && refusal.tombstone.check_retry(record).is_ok()
                && !refusal.is_expired(record, clock)
        });
        refusal.map_or(Ok(()), |(_, refusal)| Err(create_repeat_error(refusal.code)))
    }

    pub(crate) fn reset_times(&mut self) {
        self.refusals.update_values(|refusal| refusal.tombstone.created_at = Timestamp(0));
    }

    pub(crate) fn insert_refusal(
        &mut self,
        stream: StreamId,
        record: &Record,
        code: ErrorCode,
        clock: CellClock,
    ) {
        self.last_number += 1;
        let obsolete = self.refusals.iter().filter(|((_, number), refusal)| {
            self.last_number.saturating_sub(*number) >= MAX_REFUSAL_COUNT as u64
                || refusal.is_expired(record, clock)
        });
        for key in Vec::from_iter(obsolete.map(|(key, _)| *key)) {
            self.refusals.remove(&key);
        }
        let created_at = clock.resolve_time(record.created_at);
        let mut tombstone = Record { created_at, ..record.clone() };
        tombstone.erase_payload();
        self.refusals
            .insert((record.sender, self.last_number), Refusal { stream, tombstone, code });
    }
}
