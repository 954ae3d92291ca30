//! Recently refused appends, and the requests of refused [`crate::KeyedWrite`]s.
//!
//! Satellites resend calls, so a copy of a refused append can arrive after an unblock or after its
//! sender has rejoined. It is refused too, because the sender was told that nothing was stored.

use std::ops::RangeInclusive;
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
/// For each sender, so that none evicts another's. Before [`Rules::V0_5`], for the whole cell.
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

fn select_keys(sender: AccountKey) -> RangeInclusive<(AccountKey, u64)> {
    (sender, 0)..=(sender, u64::MAX)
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
        let mut refusals = self.refusals.range(select_keys(record.sender));
        let refusal = refusals.find(|(_, refusal)| {
            refusal.stream == stream
                && refusal.tombstone.has_same_key(record)
                && refusal.tombstone.check_retry(record).is_ok()
                && !refusal.is_expired(record, clock)
        });
        let detail = "a request with this Idempotency-Key was refused; use a new key";
        refusal.map_or(Ok(()), |(_, refusal)| Err(Error::new(refusal.code, detail)))
    }

    pub(crate) fn reset_times(&mut self) {
        self.refusals.update_values(|refusal| refusal.tombstone.created_at = Timestamp(0));
    }

    /// Lists the refusals that the one of `record` removes.
    fn list_obsolete_keys(&self, record: &Record, clock: CellClock) -> Vec<(AccountKey, u64)> {
        let is_limit_shared = clock.get_rules() < Rules::V0_5;
        let mut keys = Vec::new();
        // The insertions into a large table share one scan.
        if self.refusals.len() <= MAX_REFUSAL_COUNT
            || self.last_number.is_multiple_of(MAX_REFUSAL_COUNT as u64)
        {
            let obsolete = self.refusals.iter().filter(|((_, number), refusal)| {
                let later_count = self.last_number.saturating_sub(*number);
                is_limit_shared && later_count >= MAX_REFUSAL_COUNT as u64
                    || refusal.is_expired(record, clock)
            });
            keys.extend(obsolete.map(|(key, _)| *key));
        }
        let own_keys = select_keys(record.sender);
        if !is_limit_shared && self.refusals.count_range(own_keys.clone()) >= MAX_REFUSAL_COUNT {
            keys.extend(self.refusals.range(own_keys).next().map(|(key, _)| *key));
        }
        keys
    }

    pub(crate) fn insert_refusal(
        &mut self,
        stream: StreamId,
        record: &Record,
        code: ErrorCode,
        clock: CellClock,
    ) {
        self.last_number += 1;
        for key in self.list_obsolete_keys(record, clock) {
            self.refusals.remove(&key);
        }
        let created_at = clock.resolve_time(record.created_at);
        let mut tombstone = Record { created_at, ..record.clone() };
        tombstone.erase_payload();
        self.refusals
            .insert((record.sender, self.last_number), Refusal { stream, tombstone, code });
    }
}
