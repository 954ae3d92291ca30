//! Without a fault, a standby copy never lags by more than is promised, and has each acknowledged deletion.

use std::time::Duration;

use zimra_config::ClusterConfig;
use zimra_protocol::SatelliteId;
use zimra_protocol::admin::ReplicaFilter;
use zimra_protocol::api::{AccountRequest, Operation, PostRequest, Response};
use zimra_protocol::timing::MAX_STANDBY_LAG;

use super::creation::assert_sign_up_succeeds;
use super::failover::{find_cell_holder, run_for, start_cluster_with};
use super::forced_recovery::{build_post, find_cell};
use super::requests::{send_request, sign_up};
use crate::cluster::{Cluster, Condition};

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

/// Returns the satellite of the newest standby copy, and the index of its last entry.
fn find_newest_copy(cluster: &Cluster) -> (SatelliteId, u64) {
    let copies = cluster.list_cores().flat_map(|(address, core)| {
        let copies = core.list_standby_copies(&ReplicaFilter::All).into_iter();
        copies.map(move |copy| (address.satellite, copy.position.1))
    });
    copies.max_by_key(|copy| copy.1).unwrap()
}

#[test]
fn deletions_blocks_and_sign_outs_wait_for_the_standby_unless_it_is_down() {
    for is_standby_down in [false, true] {
        let config = ClusterConfig { time_scale: 0.01, ..ClusterConfig::load_dev() };
        let cluster = &mut start_cluster_with(config);
        let [user, other] = ["ada", "rafi"].map(|it| sign_up(cluster, it, 6.5, 3.4));
        let (token, account_id) = (user.token, other.account_id);
        run_for(cluster, MAX_STANDBY_LAG);
        let (address, group) = find_cell(cluster);
        let result = send_request(cluster, address.satellite, Some(token), build_post("text"));
        let Ok(Response::Post(post, _)) = result else { panic!("expected a post, got {result:?}") };
        let get_last_index = |cluster: &Cluster| {
            let status = cluster.find_core(address).unwrap().get_group_status(group).unwrap();
            status.last_position.unwrap().1
        };
        assert!(find_newest_copy(cluster).1 < get_last_index(cluster), "a post waits too");
        if is_standby_down {
            let standby = find_newest_copy(cluster).0;
            cluster.add_condition(standby, Condition::Stopped, Duration::from_secs(60));
        }
        let operations: [Operation; 3] = [
            PostRequest::DeletePost { post_id: post.decode().unwrap().post_id }.into(),
            PostRequest::SetBlocked { account_id, is_blocked: true }.into(),
            AccountRequest::RevokeSession { session_id: token.session_id }.into(),
        ];
        for operation in operations {
            let previous_index = get_last_index(cluster);
            let result = send_request(cluster, address.satellite, Some(token), operation);
            assert_eq!(result, Ok(Response::Done));
            assert!(is_standby_down || find_newest_copy(cluster).1 > previous_index);
        }
    }
}

/// Each lease starts without knowing that the first candidate is down.
#[test]
fn block_after_a_handoff_waits_for_the_replacement_of_a_stopped_standby() {
    let cluster = &mut start_cluster_with(ClusterConfig::load_dev());
    let [user, other] = ["ada", "rafi"].map(|it| sign_up(cluster, it, 6.5, 3.4));
    run_for(cluster, MAX_STANDBY_LAG);
    let standby = find_newest_copy(cluster).0;
    cluster.add_condition(standby, Condition::Stopped, Duration::from_secs(600));
    run_for(cluster, Duration::from_secs(20));
    for _ in 0..3 {
        let previous = find_cell_holder(cluster);
        while find_cell_holder(cluster).is_none_or(|holder| Some(holder) == previous) {
            run_for(cluster, POLL_INTERVAL);
        }
        let (address, group) = find_cell(cluster);
        let status = cluster.find_core(address).unwrap().get_group_status(group).unwrap();
        let block = PostRequest::SetBlocked { account_id: other.account_id, is_blocked: true };
        let result = send_request(cluster, address.satellite, Some(user.token), block);
        assert_eq!(result, Ok(Response::Done));
        assert!(find_newest_copy(cluster).1 > status.last_position.unwrap().1);
    }
}

#[test]
fn former_standby_drops_its_copy_soon_after_its_queries_arrive_again() {
    let cluster =
        &mut start_cluster_with(ClusterConfig { time_scale: 0.001, ..ClusterConfig::load_dev() });
    sign_up(cluster, "lagos", 6.5, 3.4);
    run_for(cluster, MAX_STANDBY_LAG);
    let former = find_newest_copy(cluster).0;
    // It declines replicas, so the copy stays on its replacement.
    cluster.add_condition(former, Condition::Draining, Duration::from_secs(100));
    cluster.add_condition(former, Condition::OutboundCutoff, Duration::from_secs(60));
    run_for(cluster, Duration::from_secs(65));
    let mut cores = cluster.list_cores().filter(|(address, _)| address.satellite == former);
    assert!(cores.all(|(_, core)| core.list_standby_copies(&ReplicaFilter::All).is_empty()));
}
