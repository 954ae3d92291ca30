//! The rate limits of each account, across handoffs.
//!
//! The holder keeps the buckets in memory. It commits one that takes more than `SAVE_INTERVAL` to
//! fill, once for each such interval of tokens. So a handoff grants no more tokens than two intervals do.

use std::time::Duration;

use zimra_config::RateLimit;
use zimra_protocol::{AccountKey, CellId, Error};
use zimra_social::Rules;
use zimra_social::accounts::{AccountLimit, SaveBucket};

use super::rate_limiter::to_bucket_rate;
use crate::Service;

const SAVE_INTERVAL: Duration = Duration::from_secs(1);
const SEARCH_LIMIT: RateLimit = RateLimit { per_second: 2.0, burst: 30 };

/// Takes a token from a bucket of `account`, whose cell this worker holds, or returns `RateLimited`.
pub(crate) fn take_account_token(
    service: &Service,
    account: AccountKey,
    limit: AccountLimit,
) -> Result<(), Error> {
    let rate = match limit {
        AccountLimit::Writes => service.cluster.limits.account_writes,
        AccountLimit::NewConversations => service.cluster.limits.account_new_conversations,
        AccountLimit::Searches => SEARCH_LIMIT,
    };
    let now = service.host.get_time().monotonic;
    let bucket = service.accounts.buckets.take_token((account, limit), rate, now)?;
    let full_time_us = bucket.get_full_time_us();
    if !bucket.is_full((now + SAVE_INTERVAL).0)
        && full_time_us % (SAVE_INTERVAL.as_micros() as u64) < to_bucket_rate(rate).interval_us
        && (limit != AccountLimit::Searches || service.has_rules(account.cell, Rules::V0_7))
        && let Some(time) =
            service.host.peek_cell(account.cell).map(|it| service.get_cell_time(&it))
    {
        let bucket = bucket.change_clock(now.0, time.0);
        service.advance_clock(account.cell);
        let command = SaveBucket { index: account.index, limit, bucket };
        drop(service.propose_in_background(account.cell, command));
    }
    Ok(())
}

/// Continues from the buckets that earlier holders of `cell` have saved.
pub(crate) fn load_buckets(service: &Service, cell: CellId) {
    let Some(state) = service.host.peek_cell(cell) else { return };
    let (time, now) = (state.clock.get_time(), service.host.get_time().monotonic);
    for (&(index, limit), bucket) in state.saved_buckets.iter() {
        let key = (AccountKey { cell, index }, limit);
        service.accounts.buckets.set_bucket(key, bucket.change_clock(time.0, now.0));
    }
}
