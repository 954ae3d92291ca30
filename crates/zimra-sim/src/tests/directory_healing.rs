//! A directory shard returns to three voters by itself, keeps its one history, and is found.

use std::time::Duration;

use zimra_config::ClusterConfig;
use zimra_orbit::NEAR_CANDIDATE_COUNT;
use zimra_protocol::admin::CoreRequest;
use zimra_protocol::api::{AccountRequest, Password};
use zimra_protocol::{ErrorCode, GroupId, SatelliteId, WorkerAddress};
use zimra_replication::{GroupStatus, Role};

use super::failover::{run_for, start_cluster_with};
use super::requests::{build_sign_up_request, send_request};
use crate::checks::{Subject, list_unconverged};
use crate::cluster::{Cluster, Condition};

const SHARD: GroupId = GroupId::Directory(0);
const FOR_EVER: Duration = Duration::from_secs(1_000_000);
/// The delay before a replacement, a search that times out, and a copy.
const HEALING_DURATION: Duration = Duration::from_secs(14);

/// Returns a cluster on `host_count` hosts in which "ada" has signed up.
fn start_cluster(profile: ClusterConfig, host_count: usize) -> Cluster {
    let hosts = (0..host_count).map(|index| format!("host{index}")).collect();
    let mut cluster = start_cluster_with(ClusterConfig { hosts, worker_count: 1, ..profile });
    send_request(&mut cluster, SatelliteId(0), None, build_sign_up_request("ada", 6.5, 3.4))
        .unwrap();
    cluster
}

fn start_dev_cluster() -> Cluster {
    start_cluster(ClusterConfig::load_dev(), 4)
}

fn list_replicas(cluster: &Cluster) -> Vec<(SatelliteId, GroupStatus)> {
    let cores = cluster.list_cores();
    cores
        .filter_map(|(address, it)| Some((address.satellite, it.get_group_status(SHARD)?)))
        .collect()
}

fn list_holders(cluster: &Cluster) -> Vec<SatelliteId> {
    let replicas = list_replicas(cluster).into_iter();
    replicas.filter(|(_, status)| status.role == Role::Holder).map(|(id, _)| id).collect()
}

/// Runs for `duration`, asserts that the shard has converged, and returns its voters.
#[track_caller]
fn expect_healing(cluster: &mut Cluster, duration: Duration) -> Vec<SatelliteId> {
    run_for(cluster, duration);
    // The followers learn of a cell's latest progress with their next batch.
    for _ in 0..7 {
        if list_unconverged(cluster).contains_key(&Subject::Group(SHARD)) {
            run_for(cluster, Duration::from_millis(100));
        }
    }
    assert_eq!(list_unconverged(cluster).get(&Subject::Group(SHARD)), None);
    list_replicas(cluster).into_iter().map(|(satellite, _)| satellite).collect()
}

/// Stops `satellite`, and starts it on an empty disk after `vacancy`.
fn destroy_satellite(cluster: &mut Cluster, satellite: SatelliteId, vacancy: Duration) {
    cluster.add_condition(satellite, Condition::Stopped, vacancy);
    cluster.get_satellite(satellite).log.clear();
}

/// Returns the error of a sign-in to an unknown handle, which needs the shard and no cell.
fn look_up_unknown_handle(cluster: &mut Cluster, caller: SatelliteId) -> ErrorCode {
    let password = Password("password".into());
    let sign_in = AccountRequest::SignIn { handle: "unknown".into(), password, source: 0 };
    send_request(cluster, caller, None, sign_in).unwrap_err()
}

#[track_caller]
fn assert_history_is_kept(cluster: &mut Cluster, caller: SatelliteId) {
    let mut sign_up = build_sign_up_request("ada", -12.0, -77.0);
    if let AccountRequest::SignUp { password, .. } = &mut sign_up {
        *password = Password("another password".into());
    }
    let mut results = (0..10).map(|_| send_request(cluster, caller, None, sign_up.clone()).err());
    let result = results.find(|error| !error.is_some_and(ErrorCode::is_retryable));
    assert_eq!(result, Some(Some(ErrorCode::HandleTaken)));
}

#[test]
fn new_shard_leaves_the_plane_of_its_founders() {
    for host_count in [1, 2, 3, 5] {
        let cluster = &mut start_cluster(ClusterConfig::load_dev(), host_count);
        let mut expected = cluster.schedule.get_directory_satellites(0);
        expected.sort_unstable();
        assert_eq!(expect_healing(cluster, Duration::from_secs(1)), expected);
        assert_eq!(cluster.schedule.measure_spread(&expected).plane_count, 3);
    }
}

#[test]
fn shard_outlasts_the_loss_of_a_voter_until_a_quarter_is_vacant() {
    for (host_count, voter_index) in [(1, 0), (3, 1), (4, 2), (5, 0)] {
        let cluster = &mut start_cluster(ClusterConfig::load_dev(), host_count);
        let mut voters = expect_healing(cluster, Duration::from_secs(1));
        for _ in 0..8 {
            destroy_satellite(cluster, voters[voter_index], FOR_EVER);
            voters = expect_healing(cluster, HEALING_DURATION + Duration::from_secs(2));
        }
        cluster.add_condition(voters[0], Condition::Stopped, Duration::from_millis(100));
        expect_healing(cluster, Duration::from_secs(3));
        assert_history_is_kept(cluster, voters[0]);
    }
}

#[test]
fn shard_keeps_its_history_while_every_satellite_is_replaced() {
    let cluster = &mut start_dev_cluster();
    // The last eight are vacant, and the founders are among the first to be refilled.
    for satellite in cluster.schedule.list_directory_candidates(0) {
        destroy_satellite(cluster, satellite, 8 * HEALING_DURATION - Duration::from_secs(12));
        expect_healing(cluster, HEALING_DURATION);
    }
    let voters = expect_healing(cluster, 8 * HEALING_DURATION);
    assert_history_is_kept(cluster, voters[0]);
}

#[test]
fn short_outage_moves_nothing() {
    let cluster = &mut start_dev_cluster();
    let voters = expect_healing(cluster, Duration::from_secs(1));
    for condition in [Condition::Stopped, Condition::Paused, Condition::Draining] {
        for &voter in &voters {
            cluster.add_condition(voter, condition, Duration::from_secs(8));
            assert_eq!(expect_healing(cluster, Duration::from_secs(11)), voters);
        }
    }
}

#[test]
fn draining_holder_transfers_the_lease_at_once() {
    let cluster = &mut start_dev_cluster();
    let holder = list_holders(cluster)[0];
    cluster.add_condition(holder, Condition::Draining, FOR_EVER);
    run_for(cluster, Duration::from_millis(200));
    assert!(matches!(list_holders(cluster)[..], [successor] if successor != holder));
    assert!(!expect_healing(cluster, HEALING_DURATION).contains(&holder));
}

#[test]
fn replaced_voter_that_returns_drops_its_copy() {
    for condition in [Condition::Stopped, Condition::Paused] {
        for voter_index in 0..3 {
            let cluster = &mut start_dev_cluster();
            let suspected = expect_healing(cluster, Duration::from_secs(1))[voter_index];
            cluster.add_condition(suspected, condition, HEALING_DURATION);
            assert!(!expect_healing(cluster, 2 * HEALING_DURATION).contains(&suspected));
            assert_history_is_kept(cluster, suspected);
        }
    }
}

#[test]
fn voter_that_returns_at_any_step_of_its_replacement_leaves_three_replicas() {
    for outage_ms in (10_400..12_400).step_by(50) {
        let cluster = &mut start_dev_cluster();
        let suspected = expect_healing(cluster, Duration::from_secs(1))[outage_ms as usize % 3];
        cluster.add_condition(suspected, Condition::Paused, Duration::from_millis(outage_ms));
        expect_healing(cluster, 2 * HEALING_DURATION);
    }
}

#[test]
fn former_voter_drops_its_copy_although_the_other_former_voters_never_return() {
    let cluster = &mut start_dev_cluster();
    let voters = expect_healing(cluster, Duration::from_secs(1));
    for (voter, outage) in voters.iter().zip([3 * HEALING_DURATION, FOR_EVER, FOR_EVER]) {
        cluster.add_condition(*voter, Condition::Stopped, outage);
        run_for(cluster, HEALING_DURATION);
    }
    assert!(!expect_healing(cluster, HEALING_DURATION).contains(&voters[0]));
}

#[test]
fn refilled_founders_start_no_second_shard_while_its_voters_are_down() {
    let cluster = &mut start_dev_cluster();
    let founders = cluster.schedule.get_directory_founders(0);
    founders.into_iter().for_each(|it| destroy_satellite(cluster, it, HEALING_DURATION));
    for voter in expect_healing(cluster, HEALING_DURATION - Duration::from_millis(100)) {
        cluster.add_condition(voter, Condition::Stopped, 2 * HEALING_DURATION);
    }
    for _ in 0..100 {
        run_for(cluster, HEALING_DURATION / 51);
        assert_eq!(list_holders(cluster), []);
    }
    expect_healing(cluster, HEALING_DURATION);
    assert_history_is_kept(cluster, founders[0]);
}

#[test]
fn shard_is_found_beyond_its_near_candidates_and_returns_to_them() {
    let cluster = &mut start_cluster(ClusterConfig::load_full(), 5);
    let candidates = cluster.schedule.list_directory_candidates(0);
    let (vacant, others) = candidates.split_at(3 * NEAR_CANDIDATE_COUNT);
    let refill_time = cluster.get_time() + 6 * HEALING_DURATION;
    for satellites in [&vacant[3..], &vacant[..1], &vacant[1..2], &vacant[2..3]] {
        let vacancy = refill_time - cluster.get_time();
        satellites.iter().for_each(|it| destroy_satellite(cluster, *it, vacancy));
        expect_healing(cluster, HEALING_DURATION + Duration::from_secs(4));
    }
    let caller = others[others.len() - 1];
    // Each attempt continues the search of the last.
    let mut errors = (0..2).map(|_| look_up_unknown_handle(cluster, caller));
    assert!(errors.any(|error| !error.is_retryable()));

    let voters = expect_healing(cluster, refill_time - cluster.get_time() + HEALING_DURATION);
    assert!(voters.iter().all(|voter| vacant[..NEAR_CANDIDATE_COUNT].contains(voter)));
    assert!(!look_up_unknown_handle(cluster, caller).is_retryable());
}

#[test]
fn first_call_of_every_satellite_finds_a_shard_that_has_lost_its_first_voters() {
    let cluster = &mut start_dev_cluster();
    let candidates = cluster.schedule.list_directory_candidates(0);
    let (vacant, callers) = candidates.split_at(8);
    for &satellite in vacant {
        destroy_satellite(cluster, satellite, FOR_EVER);
        run_for(cluster, HEALING_DURATION);
    }
    for &caller in callers {
        let start = cluster.get_time();
        assert!(!look_up_unknown_handle(cluster, caller).is_retryable());
        assert!(cluster.get_time() - start < Duration::from_secs(1), "caller = {caller}");
    }
}

#[test]
fn shard_returns_to_a_host_that_was_down() {
    let cluster = &mut start_cluster(ClusterConfig::load_dev(), 3);
    let schedule = cluster.schedule.clone();
    let host = schedule.get_host(list_holders(cluster)[0]);
    let mut satellites = schedule.list_directory_candidates(0);
    satellites.retain(|it| schedule.get_host(*it) == host);
    // Its nearest satellites never return.
    for (index, satellite) in satellites.into_iter().enumerate() {
        let outage = if index < 6 { FOR_EVER } else { HEALING_DURATION + Duration::from_secs(1) };
        cluster.add_condition(satellite, Condition::Stopped, outage);
    }
    for expected_host_count in [2, 3] {
        let voters = expect_healing(cluster, HEALING_DURATION);
        assert_eq!(schedule.measure_spread(&voters).host_count, expected_host_count);
    }
}

fn send_admin_request(cluster: &mut Cluster, satellite: SatelliteId, request: CoreRequest) {
    let mut reply = cluster.send_admin_request(WorkerAddress { satellite, worker: 0 }, request);
    run_for(cluster, Duration::from_secs(3));
    assert_eq!(reply.try_recv(), Ok(Some(Ok(()))));
}

const RECOVERY: CoreRequest = CoreRequest::ForceRecovery { group: SHARD, previous_lease_number: 0 };

#[test]
fn voters_that_a_forced_recovery_gave_up_drop_their_copies() {
    for condition in [Condition::Stopped, Condition::Paused] {
        let cluster = &mut start_dev_cluster();
        let voters = expect_healing(cluster, Duration::from_secs(1));
        voters[1..].iter().for_each(|it| cluster.add_condition(*it, condition, HEALING_DURATION));
        run_for(cluster, Duration::from_secs(2));
        send_admin_request(cluster, voters[0], RECOVERY);
        let recovered = expect_healing(cluster, 2 * HEALING_DURATION);
        assert!(!voters[1..].iter().any(|voter| recovered.contains(voter)));
    }
}

#[test]
fn shard_without_any_replica_is_recovered_from_the_cells() {
    let cluster =
        &mut start_cluster(ClusterConfig { time_scale: 0.001, ..ClusterConfig::load_dev() }, 4);
    for voter in expect_healing(cluster, Duration::from_secs(1)) {
        destroy_satellite(cluster, voter, Duration::from_secs(1));
    }
    run_for(cluster, HEALING_DURATION);
    assert_eq!(list_holders(cluster), []);
    let satellite = cluster.schedule.list_directory_candidates(0)[7];
    send_admin_request(
        cluster,
        satellite,
        CoreRequest::CreateEmptyReplica { group: GroupId::Directory(0) },
    );
    assert_eq!(list_holders(cluster), []);
    send_admin_request(cluster, satellite, RECOVERY);
    expect_healing(cluster, HEALING_DURATION);
    assert_history_is_kept(cluster, satellite);
}
