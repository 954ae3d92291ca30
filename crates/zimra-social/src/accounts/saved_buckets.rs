//! The token buckets of busy accounts, from which the next holder continues.

use serde::{Deserialize, Serialize};

use super::TokenBucket;
use crate::CellState;

/// A rate limit of each account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum AccountLimit {
    /// All writes but revocations.
    Writes,
    /// New groups and direct conversations.
    NewConversations,
    /// Searches, lookups of handles and pages of followers. It is saved from [`crate::Rules::V0_7`] on.
    Searches,
}

/// Stores a holder's token bucket, and removes those that are full.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SaveBucket {
    /// The account.
    pub index: u32,
    /// The limit.
    pub limit: AccountLimit,
    /// The bucket, on the cell's clock.
    pub bucket: TokenBucket,
}

pub(super) fn save_bucket(
    state: &mut CellState,
    &SaveBucket { index, limit, bucket }: &SaveBucket,
) {
    let (buckets, now) = (&mut state.saved_buckets, state.clock.get_time());
    let full_buckets = buckets.iter().filter(|(_, bucket)| bucket.is_full(now.0));
    for key in Vec::from_iter(full_buckets.map(|(&key, _)| key)) {
        buckets.remove(&key);
    }
    buckets.insert((index, limit), bucket);
}
