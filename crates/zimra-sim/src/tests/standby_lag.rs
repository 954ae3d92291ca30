//! Without a fault, a standby copy never lags by more than is promised.

use std::time::Duration;

use zimra_config::ClusterConfig;
use zimra_protocol::SatelliteId;
use zimra_protocol::admin::ReplicaFilter;
use zimra_protocol::timing::MAX_STANDBY_LAG;

use super::creation::assert_sign_up_succeeds;
use super::failover::{find_cell_holder, run_for, start_cluster_with};
use crate::cluster::Cluster;

/// The cell's copy moves twice within this many handoffs.
const HANDOFF_COUNT: usize = 20;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Covers a new connection and a round trip.
const FIRST_BATCH_TIMEOUT: Duration = Duration::from_millis(600);

#[track_caller]
fn assert_lag_is_within(cluster: &Cluster, max_lag: Duration) {
    let copies =
        cluster.list_cores().flat_map(|(_, it)| it.list_standby_copies(&ReplicaFilter::All));
    let lag = copies.filter_map(|copy| copy.age).min();
    assert!(
        lag.is_some_and(|lag| lag <= max_lag),
        "the lag is {lag:?}, expected at most {max_lag:?}"
    );
}

/// A batch that is due during a handoff is sent by neither holder, so each lease must begin with one.
#[test]
fn copy_stays_current_through_handoffs_and_moves() {
    let cluster = &mut start_cluster_with(ClusterConfig::load_dev());
    assert_sign_up_succeeds(cluster, SatelliteId(0), Duration::from_secs(5));
    run_for(cluster, MAX_STANDBY_LAG);
    for _ in 0..HANDOFF_COUNT {
        let previous = find_cell_holder(cluster);
        while find_cell_holder(cluster).is_none_or(|holder| Some(holder) == previous) {
            run_for(cluster, POLL_INTERVAL);
            assert_lag_is_within(cluster, MAX_STANDBY_LAG);
        }
        run_for(cluster, FIRST_BATCH_TIMEOUT);
        assert_lag_is_within(cluster, FIRST_BATCH_TIMEOUT + POLL_INTERVAL);
    }
}
