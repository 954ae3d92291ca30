//! [`FrequentReaders`]: keeps one account's many reads from delaying those of its cell's other accounts.
//!
//! Cells take turns in admission. The reads of accounts that have lately queued many are a second flow of their cell.

use rustc_hash::FxHashMap;
use zimra_protocol::{AccountKey, MonotonicTime};

use crate::ingress::admission::BURST_DURATION;

/// The reads that one account queues in its cell's flow in each period. A screen of an app makes fewer.
const MAX_SHARED_READ_COUNT: u32 = 8;
/// No cell's id has it.
const SECOND_FLOW_BIT: u64 = 1 << 63;

#[derive(Default)]
pub(crate) struct FrequentReaders {
    /// Of the current period.
    queued_counts: FxHashMap<AccountKey, u32>,
    period_end: MonotonicTime,
}

impl FrequentReaders {
    /// Records that a read of `account` must wait, and returns its flow.
    pub(crate) fn select_flow(&mut self, now: MonotonicTime, account: AccountKey) -> u64 {
        if now >= self.period_end {
            *self = Self { queued_counts: FxHashMap::default(), period_end: now + BURST_DURATION };
        }
        let count = self.queued_counts.entry(account).or_default();
        *count += 1;
        u64::from(account.cell.0) | if *count > MAX_SHARED_READ_COUNT { SECOND_FLOW_BIT } else { 0 }
    }
}
