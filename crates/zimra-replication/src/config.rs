//! The engine's timeouts and bounds.

use std::time::Duration;

use zimra_protocol::timing::{
    ELECTION_TIMEOUT, FAILOVER_TIMEOUT, HEARTBEAT_INTERVAL, LEASE_MARGIN, MAX_FAILURE_TIMEOUT,
};

/// Timeouts and bounds. `election_timeout` and `max_postponement` must be equal on all satellites.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Config {
    /// The interval between heartbeats from a holder's engine to each of its peers.
    pub heartbeat_interval: Duration,
    /// How long after a heartbeat its receiver refuses to elect another holder.
    pub election_timeout: Duration,
    /// The most by which queueing prolongs `election_timeout`. A failover must still end within 2 s.
    pub max_postponement: Duration,
    /// How much earlier than `election_timeout` a read lease ends, to allow for clock rate error.
    pub lease_margin: Duration,
    /// The age from which an uncommitted proposal is reported as abandoned once its lease has been
    /// transferred. A holder abandons none.
    pub proposal_timeout: Duration,
    /// How long all other hosts must be silent before a group of three or more relies on one.
    pub host_timeout: Duration,
    /// How long a log batch may remain unsynced before the disk counts as stalled. An idle disk is
    /// probed at the same interval.
    pub disk_stall_timeout: Duration,
    /// How long a learner without a holder, or a checkpoint stream without traffic, is kept.
    pub orphan_timeout: Duration,
    /// How much longer than a round trip a replica may take to acknowledge and count as caught up.
    pub max_replication_lag: Duration,
    /// How much longer than a round trip a commit may wait for the nearest follower, before the
    /// others receive its entries ahead of their batch. `None` sends to all followers at once, which
    /// avoids that wait but costs a third sync per commit; see journal/peak-batching.md.
    pub hedge_delay: Option<Duration>,
    /// The size of a group's uncommitted entries above which proposals are refused.
    pub max_uncommitted_bytes: u64,
    /// The size of the entries that a group keeps in memory for lagging replicas. A group whose
    /// checkpoint is larger keeps up to the size of its checkpoint.
    pub max_log_bytes: u64,
    /// The size of a group's records on disk at which a new checkpoint replaces them. A group
    /// whose checkpoint is larger waits for three times the size of its checkpoint.
    pub checkpoint_interval_bytes: u64,
    /// The rate at which an engine sends checkpoints, and the rate at which it writes its own.
    pub staging_bytes_per_second: u64,
    /// The rate of one checkpoint whose receiver is not yet needed as a voter. Loading costs several
    /// times as much as sending, and the receiver is serving other groups.
    pub early_staging_bytes_per_second: u64,
    /// The size at which a turn encodes no further part of a checkpoint.
    pub checkpoint_turn_bytes: u64,
    /// The number of tombstones above which the oldest is discarded.
    pub max_tombstone_count: usize,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            heartbeat_interval: HEARTBEAT_INTERVAL,
            election_timeout: ELECTION_TIMEOUT,
            max_postponement: MAX_FAILURE_TIMEOUT - ELECTION_TIMEOUT,
            lease_margin: LEASE_MARGIN,
            proposal_timeout: FAILOVER_TIMEOUT,
            host_timeout: Duration::from_secs(10),
            disk_stall_timeout: 10 * HEARTBEAT_INTERVAL,
            orphan_timeout: Duration::from_secs(10),
            max_replication_lag: HEARTBEAT_INTERVAL / 2,
            hedge_delay: Some(Duration::from_millis(15)),
            max_uncommitted_bytes: 4 << 20,
            max_log_bytes: 16 << 20,
            checkpoint_interval_bytes: 8 << 20,
            staging_bytes_per_second: 64 << 20,
            early_staging_bytes_per_second: 16 << 20,
            checkpoint_turn_bytes: 192 << 10,
            max_tombstone_count: 32_768,
        }
    }
}

impl Config {
    /// Returns the longest time between two turns while a failure timeout runs. It exceeds the
    /// interval of a standby's heartbeats, so that it causes no turn while they arrive.
    pub(crate) fn get_watchdog_interval(&self) -> Duration {
        self.heartbeat_interval * 5 / 2
    }

    /// Returns the time between two turns above which the process counts as having been paused.
    pub(crate) fn get_pause_threshold(&self) -> Duration {
        self.get_watchdog_interval() + self.heartbeat_interval
    }

    /// Returns how long a peer that has `grace_period` may be silent before it counts as failed.
    pub(crate) fn get_failure_timeout(&self, grace_period: Duration) -> Duration {
        self.election_timeout + grace_period.min(self.max_postponement)
    }

    /// Returns the part of `grace_period` by which a grant is prolonged irrevocably.
    pub(crate) fn get_granted_grace(&self, grace_period: Duration) -> Duration {
        (grace_period / 2).min(self.max_postponement)
    }

    /// Returns how long after sending a heartbeat a holder may rely on the grant that answers it.
    /// It includes two thirds of the granted grace, so the relative margin for clock rates only grows.
    pub(crate) fn get_lease_duration(&self, grace_period: Duration) -> Duration {
        self.election_timeout.saturating_sub(self.lease_margin)
            + self.get_granted_grace(grace_period) * 2 / 3
    }
}
