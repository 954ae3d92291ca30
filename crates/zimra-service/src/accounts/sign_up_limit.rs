//! The limit on the sign-ups of one terminal, whichever workers and satellites it sends them to.
//!
//! The voters of one directory shard each count all sign-ups of a terminal, and the first answer decides. So
//! the limit survives handoffs, and two of the three can fail without delaying a sign-up.

use futures::FutureExt;
use futures::future::select_ok;
use serde::{Deserialize, Serialize};
use zimra_protocol::hash::select_bucket;
use zimra_protocol::{Error, WorkerAddress};

use super::RateLimiter;
use crate::{CallOptions, Service};

/// Takes a token from the bucket of this terminal.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CountSignUp(u64);

/// The buckets by terminal.
#[derive(Default)]
pub(super) struct SignUpBuckets {
    /// Those of the terminals for which this worker is one of the three.
    assigned: RateLimiter<u64>,
    /// Those of the sign-ups that this worker handles. They keep a flood from reaching the three,
    /// and are the only limit while none of them answers.
    local: RateLimiter<u64>,
}

/// Returns `RateLimited` if `terminal` has exceeded its limit: at once if this worker knows that, or
/// else from the future.
pub(super) fn admit_sign_up(
    service: &Service,
    terminal: u64,
) -> Result<impl Future<Output = Result<(), Error>>, Error> {
    take_token(service, &service.accounts.sign_ups.local, terminal)?;
    let shard = select_bucket(terminal, service.cluster.directory_shard_count);
    let calls = service.host.list_directory_voters(shard).into_iter().map(|satellite| {
        let address = WorkerAddress { satellite, worker: 0 };
        Box::pin(service.call_worker(address, CountSignUp(terminal), CallOptions::default()))
    });
    Ok(select_ok(calls).map(|reply| reply.map_or(Ok(()), |(verdict, _)| verdict)))
}

pub(super) fn count_sign_up(service: &Service, call: &CountSignUp) -> Result<(), Error> {
    take_token(service, &service.accounts.sign_ups.assigned, call.0)
}

fn take_token(service: &Service, buckets: &RateLimiter<u64>, terminal: u64) -> Result<(), Error> {
    let (limit, now) = (service.cluster.limits.terminal_sign_ups, service.host.get_time());
    buckets.take_token(terminal, limit, now.monotonic).map(drop)
}
