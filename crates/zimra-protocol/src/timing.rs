//! The timeouts of failure detection. All derive from the heartbeat interval and the limits of P5.

use std::time::Duration;

/// The time within which a write gets its result or a retry signal.
const ANSWER_LIMIT: Duration = Duration::from_secs(2);
/// The longest time for which a failover stalls a cell, unless CPU time or bandwidth is short.
pub const FAILOVER_TIMEOUT: Duration = Duration::from_millis(1500);
/// The interval between the heartbeats of a holder.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);

/// The least time between two liveness probes of one satellite.
pub const PROBE_INTERVAL: Duration = HEARTBEAT_INTERVAL.saturating_mul(2);
/// The silence after which a peer counts as failed.
pub const ELECTION_TIMEOUT: Duration = HEARTBEAT_INTERVAL.saturating_mul(7);
/// How much earlier than `ELECTION_TIMEOUT` a read lease ends.
pub const LEASE_MARGIN: Duration = HEARTBEAT_INTERVAL.saturating_mul(2);
/// The time that is left for an election and the winner's first commit.
const ELECTION_DURATION: Duration = HEARTBEAT_INTERVAL.saturating_mul(4);
/// The longest silence after which a peer counts as failed, if it is behind a queue or starved.
pub const MAX_FAILURE_TIMEOUT: Duration = ANSWER_LIMIT.saturating_sub(ELECTION_DURATION);
/// The time after which the failover of a cell has normally ended.
pub const USUAL_FAILOVER_DURATION: Duration =
    ELECTION_TIMEOUT.saturating_add(HEARTBEAT_INTERVAL.saturating_mul(3));

/// The longest time between two batches of entries for a cell's standby copy.
pub const STANDBY_INTERVAL: Duration = Duration::from_secs(3);
/// The age of a write that a standby copy may lack in a healthy cluster.
pub const MAX_STANDBY_LAG: Duration = Duration::from_secs(5);

const _: () = {
    assert!(
        STANDBY_INTERVAL.as_millis() + FAILOVER_TIMEOUT.as_millis() < MAX_STANDBY_LAG.as_millis()
    );
    let (heartbeat_ms, election_ms) =
        (HEARTBEAT_INTERVAL.as_millis(), ELECTION_TIMEOUT.as_millis());
    let lease_ms = election_ms - LEASE_MARGIN.as_millis();
    assert!(
        4 * lease_ms <= 3 * election_ms,
        "a clock that is a quarter slower must end the lease first"
    );
    assert!(lease_ms > 4 * heartbeat_ms, "a standby's lease must outlast one lost heartbeat");
    assert!(
        5 * heartbeat_ms / 2 + 2 * PROBE_INTERVAL.as_millis() < election_ms,
        "three probes must precede an election"
    );
    assert!(election_ms + ELECTION_DURATION.as_millis() <= FAILOVER_TIMEOUT.as_millis());
    assert!(USUAL_FAILOVER_DURATION.as_millis() <= FAILOVER_TIMEOUT.as_millis());
    assert!(FAILOVER_TIMEOUT.as_millis() < ANSWER_LIMIT.as_millis());
    assert!(election_ms < MAX_FAILURE_TIMEOUT.as_millis());
};
