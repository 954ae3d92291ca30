//! A start of the whole cluster on a machine on which every turn waits long for a core.

use std::time::Duration;

use zimra_config::ClusterConfig;

use super::failover::{find_cell_holder, run_for, start_cluster_with};
use super::requests::sign_up;
use crate::cluster::Condition;

const START_TIMEOUT_S: u64 = 120;

/// Returns the seconds until a cell has a holder again, unless that takes over [`START_TIMEOUT_S`].
fn measure_start_s(run_queue_delay: Duration) -> Option<u64> {
    let cluster =
        &mut start_cluster_with(ClusterConfig { time_scale: 0.01, ..ClusterConfig::load_dev() });
    sign_up(cluster, "lagos", 6.5, 3.4);
    run_for(cluster, Duration::from_secs(2));
    cluster.stop_all(Duration::from_secs(1));
    for satellite in Vec::from_iter(cluster.satellites.keys().copied()) {
        let duration = Duration::from_secs(2 * START_TIMEOUT_S);
        cluster.add_condition(satellite, Condition::CpuShortage { run_queue_delay }, duration);
    }
    (1..=START_TIMEOUT_S).find(|_| {
        run_for(cluster, Duration::from_secs(1));
        find_cell_holder(cluster).is_some()
    })
}

#[test]
fn cell_gets_a_holder_although_each_turn_waits_400_ms() {
    assert!(measure_start_s(Duration::from_millis(400)).is_some());
}

/// A known issue. A vote needs a few round trips of two turns each, which would take a fraction of the timeout.
#[test]
#[should_panic(expected = "the cell has no holder")]
fn cell_gets_a_holder_after_a_starved_start() {
    // One run can elect a holder by chance.
    let starts_s = [1200, 1201, 1202, 1203, 1204, 1205, 1206, 1207]
        .map(|delay_ms| measure_start_s(Duration::from_millis(delay_ms)));
    let has_holders = starts_s.iter().all(Option::is_some);
    assert!(has_holders, "the cell has no holder after {START_TIMEOUT_S} s: {starts_s:?}");
}
