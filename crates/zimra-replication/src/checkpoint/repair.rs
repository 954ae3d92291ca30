//! [`Repair`]: slows the checkpoints that follow the loss or return of a peer.
//!
//! A lost host takes a voter from many groups at once. At the full rate, their checkpoints would
//! saturate the hosts that have just taken over its leases. So each engine copies the state that it
//! holds at most once per `REPAIR_DURATION`, which loads every host in proportion to its own state.
//! See journal/host-failover.md.

use std::time::Duration;

use zimra_protocol::MonotonicTime;

use crate::Config;

const REPAIR_DURATION: Duration = Duration::from_secs(10);
/// Lets an engine with little state finish sooner.
const MIN_BYTES_PER_SECOND: u64 = 2 << 20;

#[derive(Default)]
pub(crate) struct Repair {
    ends_at: MonotonicTime,
    slowdown: u64,
}

impl Repair {
    /// Starts or prolongs a repair. `held_bytes` is the size of the groups that the engine leads or sends.
    pub(crate) fn record_failure(&mut self, config: &Config, now: MonotonicTime, held_bytes: u64) {
        let bytes_per_second = MIN_BYTES_PER_SECOND.max(held_bytes / REPAIR_DURATION.as_secs());
        self.slowdown = (config.staging_bytes_per_second / bytes_per_second).max(1);
        self.ends_at = now + REPAIR_DURATION;
    }

    /// Returns the divisor of `staging_bytes_per_second`.
    pub(crate) fn get_slowdown(&self, now: MonotonicTime) -> u64 {
        if now < self.ends_at { self.slowdown } else { 1 }
    }
}
