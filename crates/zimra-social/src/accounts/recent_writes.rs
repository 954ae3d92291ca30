//! Deduplication of writes that append no stream record, such as a profile change or a follow.
//!
//! A copy of a write can arrive after later writes. Remembering the latest fingerprints makes that
//! copy change nothing, and detects a key that is reused with other content.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use zimra_protocol::hash::hash_value;
use zimra_protocol::{Error, ErrorCode, IdempotencyKey, Timestamp};

use crate::{CellClock, Rules};

/// The writes of an account that are remembered at any age.
const MIN_ACCOUNT_WRITE_COUNT: usize = 64;
const MAX_ACCOUNT_WRITE_COUNT: usize = 16_384;
/// The least time for which an account's write is remembered, up to `MAX_ACCOUNT_WRITE_COUNT`. The
/// hour beyond the promised 24 covers the lag of the committed clock.
const RETENTION: Duration = Duration::from_secs(25 * 3600);
/// The same under [`Rules::V0_3`].
const RETENTION_V0_3: Duration = Duration::from_secs(24 * 3600);

/// The hashes of a write's scoped idempotency key and of its content.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteFingerprint {
    pub(crate) key_hash: [u8; 8],
    content_hash: [u8; 4],
}

impl WriteFingerprint {
    /// Hashes a write. `scope` names its target: equal keys in different scopes are unrelated.
    pub fn new(key: &IdempotencyKey, scope: &impl Serialize, content: &impl Serialize) -> Self {
        Self { key_hash: hash_value(&(key, scope)), content_hash: hash_value(content) }
    }

    /// Returns whether this write repeats `earlier`, or an error if only their keys are equal.
    pub(crate) fn is_repeat_of(&self, earlier: &Self) -> Result<bool, Error> {
        if self.key_hash == earlier.key_hash && self.content_hash != earlier.content_hash {
            return Err(Error::from(ErrorCode::IdempotencyConflict).with_field("Idempotency-Key"));
        }
        Ok(self == earlier)
    }
}

/// The fingerprints of the last `CAPACITY` writes, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct RecentWrites<const CAPACITY: usize>(Vec<WriteFingerprint>);

impl<const CAPACITY: usize> RecentWrites<CAPACITY> {
    /// Returns whether `write` was recorded, or an error if its key was used with other content.
    pub(crate) fn is_repeat(&self, write: Option<WriteFingerprint>) -> Result<bool, Error> {
        let Some(write) = write else { return Ok(false) };
        let earlier = self.0.iter().find(|earlier| earlier.key_hash == write.key_hash);
        earlier.map_or(Ok(false), |earlier| write.is_repeat_of(earlier))
    }

    /// Remembers a write that is not a repeat.
    pub(crate) fn record_write(&mut self, write: Option<WriteFingerprint>) {
        let Some(write) = write else { return };
        if self.0.len() >= CAPACITY {
            self.0.remove(0);
        }
        self.0.push(write);
    }
}

/// The fingerprints of one account, whose number follows its rate of writes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct AccountWrites {
    writes: RecentWrites<MAX_ACCOUNT_WRITE_COUNT>,
    period_start: Timestamp,
    /// The writes recorded since `period_start`.
    period_write_count: u16,
}

impl AccountWrites {
    pub(super) fn is_repeat(&self, write: Option<WriteFingerprint>) -> Result<bool, Error> {
        self.writes.is_repeat(write)
    }

    pub(super) fn reset_times(&mut self) {
        self.period_start = Timestamp(0);
    }

    /// Once per `RETENTION`, also forgets the writes before the period that has just ended.
    pub(super) fn record_write(
        &mut self,
        write: Option<WriteFingerprint>,
        wall: Timestamp,
        clock: CellClock,
    ) {
        let now = clock.resolve_time(wall);
        let retention = if clock.get_rules() == Rules::V0_3 { RETENTION_V0_3 } else { RETENTION };
        if now - self.period_start >= retention {
            let kept_count = MIN_ACCOUNT_WRITE_COUNT.max(self.period_write_count.into());
            let writes = &mut self.writes.0;
            writes.drain(..writes.len().saturating_sub(kept_count));
            writes.shrink_to(kept_count);
            (self.period_start, self.period_write_count) = (now, 0);
        }
        self.writes.record_write(write);
        self.period_write_count = self.period_write_count.saturating_add(1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn account_writes_expire_after_a_full_retention_period() {
        let key = IdempotencyKey::Text("key".into());
        let to_write = |number: u32| Some(WriteFingerprint::new(&key, &number, &()));
        let (mut writes, clock) = (AccountWrites::default(), CellClock::default());
        (0..1000).for_each(|number| writes.record_write(to_write(number), Timestamp(0), clock));
        writes.record_write(to_write(1000), Timestamp(0) + RETENTION, clock);
        assert_eq!(writes.is_repeat(to_write(0)), Ok(true));
        writes.record_write(to_write(1001), Timestamp(0) + 2 * RETENTION, clock);
        assert_eq!(writes.is_repeat(to_write(0)), Ok(false));
        assert_eq!(writes.is_repeat(to_write(950)), Ok(true));
    }
}
