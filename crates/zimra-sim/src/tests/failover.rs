//! The timing of a failover, with and without congestion.

use std::time::Duration;

use zimra_config::ClusterConfig;
use zimra_orbit::Location;
use zimra_protocol::api::{AccountRequest, ClientFrame, Password, Request, ServerFrame};
use zimra_protocol::{CellId, GroupId, SatelliteId, WorkerAddress};
use zimra_replication::Role;

use super::assert_seeds_pass;
use crate::FaultKind;
use crate::cluster::{Cluster, Condition, Hardware, NetworkQuality};
use crate::random::Random;

const FAULT_DURATION: Duration = Duration::from_secs(10);
pub(super) const HARDWARE: Hardware = Hardware {
    max_turn_delay_us: 50,
    turn_step_duration: Duration::ZERO,
    max_sync_delay_us: 200,
    max_clock_drift_ppm: 0,
    pause_stops_clock: false,
};

/// Returns a cluster without cells, whose directory has a holder.
pub(super) fn start_cluster() -> Cluster {
    start_cluster_with(ClusterConfig::load_dev())
}

pub(super) fn start_cluster_with(config: ClusterConfig) -> Cluster {
    start_cluster_on(config, HARDWARE)
}

pub(super) fn start_cluster_on(config: ClusterConfig, hardware: Hardware) -> Cluster {
    let config = ClusterConfig { directory_shard_count: 1, ..config };
    let mut cluster =
        Cluster::new(config.into(), hardware, NetworkQuality::default(), Random::new(0));
    run_for(&mut cluster, Duration::from_secs(2));
    cluster
}

pub(super) fn run_for(cluster: &mut Cluster, duration: Duration) {
    let mut timer = cluster.start_timer(duration);
    while timer.try_recv() == Ok(None) {
        cluster.handle_next_event();
    }
}

fn find_directory_holder(cluster: &Cluster) -> Option<SatelliteId> {
    cluster.list_cores().find_map(|(address, core)| {
        let status = core.get_group_status(GroupId::Directory(0))?;
        (status.role == Role::Holder).then_some(address.satellite)
    })
}

pub(super) fn find_cell_holder(cluster: &Cluster) -> Option<SatelliteId> {
    cluster.list_cores().find_map(|(address, core)| {
        let is_cell = |group: &GroupId| matches!(group, GroupId::Cell { .. });
        let group = core.list_groups().into_iter().find(is_cell)?;
        (core.get_group_status(group)?.role == Role::Holder).then_some(address.satellite)
    })
}

/// Returns a sign-up, which may be repeated, and its cell.
pub(super) fn build_sign_up() -> (CellId, ClientFrame) {
    let (latitude, longitude) = (6.5, 3.4);
    let cell = Location::new(latitude, longitude).unwrap().to_cell();
    let password = Password("password".into());
    let sign_up =
        AccountRequest::SignUp { handle: "lagos".into(), password, latitude, longitude, source: 0 };
    let request = Request { token: None, idempotency_key: None, operation: sign_up.into() };
    (cell, ClientFrame::Request { id: 0, request, elapsed_ms: 0 })
}

#[test]
fn only_a_slow_holder_answers_probes_after_its_read_lease_and_only_until_it_resigns() {
    let [normal_count, slow_count] = [1.0, 4.1].map(|factor| {
        let cluster = &mut start_cluster_with(ClusterConfig {
            time_scale: 0.01,
            ..ClusterConfig::load_dev()
        });
        let token = super::requests::sign_up(cluster, "lagos", 6.5, 3.4).token;
        run_for(cluster, Duration::from_secs(2));
        let satellite = find_cell_holder(cluster).unwrap();
        let worker = build_sign_up().0.select_worker(cluster.config.get_worker_layout());
        let address = WorkerAddress { satellite, worker };
        cluster.set_slowdown(address, zimra_core::Slowdown(factor));
        cluster.add_condition(satellite, Condition::InboundCutoff, FAULT_DURATION);
        let probes = [(); 150].map(|()| {
            run_for(cluster, Duration::from_millis(20));
            cluster.open_connection(address, ClientFrame::Probe { token }).1
        });
        let answers = probes.map(|mut frames| frames.try_recv().ok());
        answers.iter().filter(|it| **it == Some(ServerFrame::Serving)).count()
    });
    assert!(normal_count + 5 <= slow_count && slow_count < 100, "{normal_count}, {slow_count}");
}

#[test]
fn call_from_a_satellite_without_a_replica_is_answered_just_after_the_election() {
    for start_ms in (0..500).step_by(20) {
        let cluster = &mut start_cluster();
        let holder = find_directory_holder(cluster).unwrap();
        cluster.add_condition(holder, Condition::Stopped, FAULT_DURATION);
        run_for(cluster, Duration::from_millis(start_ms));
        let sign_in = AccountRequest::SignIn {
            handle: "unknown".into(),
            password: Password("password".into()),
            source: 0,
        };
        let request = Request { token: None, idempotency_key: None, operation: sign_in.into() };
        let address = WorkerAddress { satellite: SatelliteId(2), worker: 0 };
        let (_, mut frames) = cluster
            .open_connection(address, ClientFrame::Request { id: 0, request, elapsed_ms: 0 });
        while find_directory_holder(cluster).is_none() {
            cluster.handle_next_event();
        }

        run_for(cluster, Duration::from_millis(90));
        let Ok(ServerFrame::Response { result: Err(error), .. }) = frames.try_recv() else {
            panic!("the sign-in at start_ms = {start_ms} was not refused");
        };
        assert!(!error.code.is_retryable(), "{error}");
    }
}

#[test]
fn cpu_shortage_causes_no_election_and_postpones_one_by_less_than_a_second() {
    for (delay_ms, maximum_postponement_ms) in [(4, 0), (15, 100), (40, 400), (100, 900)] {
        let cluster = &mut start_cluster();
        let run_queue_delay = Duration::from_millis(delay_ms);
        for voter in cluster.schedule.get_directory_satellites(0) {
            cluster.add_condition(
                voter,
                Condition::CpuShortage { run_queue_delay },
                FAULT_DURATION,
            );
        }
        let holder = find_directory_holder(cluster);
        run_for(cluster, FAULT_DURATION / 2);
        assert_eq!(find_directory_holder(cluster), holder, "delay_ms = {delay_ms}");
        cluster.add_condition(holder.unwrap(), Condition::Stopped, FAULT_DURATION);

        run_for(cluster, Duration::from_millis(500));
        assert_eq!(find_directory_holder(cluster), None, "delay_ms = {delay_ms}");
        run_for(cluster, Duration::from_millis(600 + maximum_postponement_ms));
        assert!(find_directory_holder(cluster).is_some(), "delay_ms = {delay_ms}");
    }
}

#[test]
fn lease_waits_for_a_successor_that_is_down_at_the_handoff() {
    let cluster = &mut start_cluster();
    let (cell, frame) = build_sign_up();
    let satellite = cluster.schedule.get_tenure(cell, cluster.get_time()).owner;
    let _connection = cluster.open_connection(WorkerAddress { satellite, worker: 0 }, frame);
    let first_end = cluster.schedule.get_tenure(cell, cluster.get_time()).end;
    let tenure = cluster.schedule.get_tenure(cell, first_end);
    let successor = cluster.schedule.get_tenure(cell, tenure.end).owner;

    run_for(cluster, tenure.end - cluster.get_time() - Duration::from_secs(1));
    cluster.add_condition(successor, Condition::Stopped, Duration::from_secs(2));
    run_for(cluster, Duration::from_millis(1900));
    assert_eq!(find_cell_holder(cluster), Some(tenure.owner));
    run_for(cluster, Duration::from_secs(2));
    assert_eq!(find_cell_holder(cluster), Some(successor));
}

#[test]
fn next_owner_wins_the_election_of_an_idle_cell_in_every_tenure() {
    let cluster = &mut start_cluster();
    let (cell, frame) = build_sign_up();
    let satellite = cluster.schedule.get_tenure(cell, cluster.get_time()).owner;
    let _connection = cluster.open_connection(WorkerAddress { satellite, worker: 0 }, frame);
    for _ in 0..16 {
        let tenure_end = cluster.schedule.get_tenure(cell, cluster.get_time()).end;
        run_for(cluster, tenure_end - cluster.get_time() + Duration::from_secs(3));
        let [owner, successor, _] =
            cluster.schedule.select_voters(cell, cluster.get_time(), |_| true);
        cluster.add_condition(owner, Condition::Stopped, Duration::from_secs(2));
        while find_cell_holder(cluster).is_none() {
            cluster.handle_next_event();
        }
        assert_eq!(find_cell_holder(cluster), Some(successor), "owner = {owner}");
    }
}

#[test]
fn learner_of_a_failed_holder_delays_no_request() {
    let cluster = &mut start_cluster();
    let (cell, frame) = build_sign_up();
    let first = cluster.schedule.get_tenure(cell, cluster.get_time());
    let address = WorkerAddress { satellite: first.owner, worker: 0 };
    let _connection = cluster.open_connection(address, frame);
    let tenure = cluster.schedule.get_tenure(cell, first.end);
    let successor = cluster.schedule.get_tenure(cell, tenure.end).owner;
    run_for(cluster, tenure.end - cluster.get_time() + Duration::from_millis(400));
    cluster.add_condition(successor, Condition::Stopped, FAULT_DURATION);
    run_for(cluster, Duration::from_secs(2));
    let learner = cluster.list_cores().find(|(address, core)| {
        let is_learner = |group| core.get_group_status(group).unwrap().role == Role::Learner;
        address.satellite == tenure.owner && core.list_groups().into_iter().any(is_learner)
    });
    let address = learner.expect("the previous holder is a learner").0;

    // The first request finds out that the scheduled owner has failed.
    for timeout_ms in [1800, 300] {
        let (_, mut frames) = cluster.open_connection(address, build_sign_up().1);
        run_for(cluster, Duration::from_millis(timeout_ms));
        let is_success =
            matches!(frames.try_recv(), Ok(ServerFrame::Response { result: Ok(_), .. }));
        assert!(is_success, "no success within timeout_ms = {timeout_ms}");
    }
}

#[test]
fn call_finds_a_cell_whose_next_eight_owners_are_draining() {
    let cluster = &mut start_cluster();
    let (cell, frame) = build_sign_up();
    let tenures = Vec::from_iter(cluster.schedule.list_tenures(cell, cluster.get_time()).take(8));
    let address = WorkerAddress { satellite: tenures[0].owner, worker: 0 };
    let _connection = cluster.open_connection(address, frame);
    run_for(cluster, Duration::from_secs(1));
    for tenure in &tenures {
        cluster.add_condition(tenure.owner, Condition::Draining, 6 * FAULT_DURATION);
    }
    run_for(cluster, tenures[1].start - cluster.get_time() + Duration::from_secs(5));
    let holder = find_cell_holder(cluster).unwrap();
    assert!(tenures.iter().all(|tenure| tenure.owner != holder));

    let (_, mut frames) = cluster.open_connection(address, build_sign_up().1);
    run_for(cluster, Duration::from_millis(1800));
    let frame = frames.try_recv();
    assert!(matches!(frame, Ok(ServerFrame::Response { result: Ok(_), .. })), "{frame:?}");
}

#[test]
fn failovers_under_congestion_break_no_promise() {
    use FaultKind::{CpuShortage, Cutoff, Kill, LinkThrottle, Pause};
    let fault_count = assert_seeds_pass(12, |parameters| {
        parameters.fault_kinds = vec![CpuShortage, CpuShortage, LinkThrottle, Kill, Pause, Cutoff];
    });
    assert!(fault_count > 50);
}
