//! Two hosts lose the frames between them, and both still reach the others.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use zimra_config::ClusterConfig;
use zimra_protocol::api::PostRequest;
use zimra_protocol::{SatelliteId, Token};
use zimra_replication::Role;

use super::failover::{build_sign_up, run_for, start_cluster_with};
use super::forced_recovery::find_cell;
use super::requests::{send_request, sign_up};
use crate::cluster::{Cluster, Condition, NetworkQuality};
use crate::parameters::{FaultMode, Parameters};
use crate::random::Random;
use crate::report::Report;
use crate::scenario::run_scenario;
use crate::simulation::{Simulation, run_simulation};

const SEED_COUNT: u64 = 10;
const PARTITION_START: Duration = Duration::from_secs(6);
const PARTITION_DURATION: Duration = Duration::from_secs(25);
/// The time after the start of the partition from which no request may get a retry signal.
const RELAY_ROUTE_TIMEOUT: Duration = Duration::from_secs(2);

fn list_hosts() -> Vec<String> {
    (0..3).map(|index| format!("host{index}")).collect()
}

/// Runs a workload whose only fault drops the frames of `host_pairs`, each a source and a destination.
fn simulate_partition(seed: u64, start: Duration, host_pairs: &'static [(usize, usize)]) -> Report {
    let random = Random::new(seed);
    let mut parameters = Parameters {
        fault_mode: FaultMode::Single,
        fault_steps: Vec::new(),
        fault_phase_duration: PARTITION_START + PARTITION_DURATION,
        network: NetworkQuality::default(),
        ..Parameters::new(&random)
    };
    let config = Arc::make_mut(&mut parameters.config);
    config.hosts = list_hosts();
    let tenure_s = config.build_schedule().unwrap().get_tenure_length().as_secs_f64();
    // An outbox converges only at a handoff, which must come within 30 s.
    config.time_scale *= tenure_s / random.choose_item(&[10.0, 30.0]);
    run_simulation(seed, parameters, random, async move |simulation| {
        simulation.spawn_task(async move |simulation| {
            simulation.sleep_for(start).await;
            start_partition(&simulation, host_pairs)
        });
        run_scenario(&simulation).await
    })
}

fn start_partition(simulation: &Simulation, host_pairs: &[(usize, usize)]) {
    simulation.checks.borrow_mut().available_since =
        Some(simulation.get_time() + RELAY_ROUTE_TIMEOUT);
    cut_hosts(simulation, host_pairs);
}

fn cut_hosts(simulation: &Simulation, host_pairs: &[(usize, usize)]) {
    let (schedule, mut cluster) = (&simulation.schedule, simulation.cluster.borrow_mut());
    for satellite in schedule.get_constellation().list_satellites() {
        for &(_, host) in host_pairs.iter().filter(|it| it.0 == schedule.get_host(satellite)) {
            cluster.add_condition(satellite, Condition::HostCut { host }, PARTITION_DURATION);
        }
    }
}

fn assert_partition_is_masked(host_pairs: &'static [(usize, usize)]) {
    for seed in 0..SEED_COUNT {
        let report = simulate_partition(seed, PARTITION_START, host_pairs);
        assert!(report.violations.is_empty(), "{report}");
    }
}

#[test]
fn partition_between_two_of_three_hosts_breaks_no_promise() {
    assert_partition_is_masked(&[(0, 1), (1, 0)]);
}

#[test]
fn one_dropped_direction_between_two_of_three_hosts_breaks_no_promise() {
    assert_partition_is_masked(&[(0, 1)]);
}

#[test]
#[ignore = "takes minutes: cargo test -p zimra-sim no_request_in_any_seed -- --ignored"]
#[should_panic(expected = "a retry signal that no fault explains")]
fn one_dropped_direction_fails_no_request_in_any_seed() {
    for report in (0..10_000).map(|seed| simulate_partition(seed, Duration::ZERO, &[(0, 1)])) {
        assert!(report.violations.iter().all(|it| it.contains("reports a slow link")), "{report}");
    }
}

#[test]
#[ignore = "takes minutes: cargo test -p zimra-sim no_slow_link_in_any_seed -- --ignored"]
#[should_panic(expected = "reports a slow link")]
fn one_dropped_direction_passes_for_no_slow_link_in_any_seed() {
    for report in (0..1000).map(|seed| simulate_partition(seed, Duration::ZERO, &[(0, 1)])) {
        assert!(report.violations.is_empty(), "{report}");
    }
}

#[test]
#[should_panic(expected = "two voters share a host")]
fn cell_keeps_its_voters_on_three_hosts_during_a_partition() {
    let (mut cluster, ..) = start_partitioned_cell();
    run_for(&mut cluster, Duration::from_secs(10));
    let group = find_cell(&cluster).1;
    let statuses = cluster.list_cores().filter_map(|(_, core)| core.get_group_status(group));
    let voters = statuses.into_iter().find(|it| it.role == Role::Holder).unwrap().voters;
    let hosts = BTreeSet::from_iter(voters.iter().map(|it| cluster.schedule.get_host(*it)));
    assert_eq!(hosts.len(), 3, "two voters share a host");
}

#[test]
fn cell_survives_a_restart_during_a_partition() {
    assert_cell_survives_outage_of_third_voter(Duration::from_millis(1500));
}

#[test]
fn cell_survives_the_loss_of_a_voter_during_a_partition() {
    assert_cell_survives_outage_of_third_voter(PARTITION_DURATION);
}

/// Returns a cluster with one cell whose first two voters are partitioned, a token, and the voters.
fn start_partitioned_cell() -> (Cluster, Option<Token>, [SatelliteId; 3]) {
    let config =
        ClusterConfig { hosts: list_hosts(), time_scale: 0.01, ..ClusterConfig::load_dev() };
    let mut cluster = start_cluster_with(config);
    let token = Some(sign_up(&mut cluster, "lagos", 6.5, 3.4).token);
    run_for(&mut cluster, Duration::from_secs(2));
    let schedule = cluster.schedule.clone();
    let [holder, second, third] =
        schedule.select_voters(build_sign_up().0, cluster.get_time(), |_| true);
    for (satellite, peer) in [(holder, second), (second, holder)] {
        let condition = Condition::HostCut { host: schedule.get_host(peer) };
        cluster.add_condition(satellite, condition, PARTITION_DURATION);
    }
    (cluster, token, [holder, second, third])
}

fn assert_cell_survives_outage_of_third_voter(outage_duration: Duration) {
    let (mut cluster, token, [holder, second, third]) = start_partitioned_cell();
    let cluster = &mut cluster;
    let build_post =
        || PostRequest::CreatePost { text: "text".into(), reply_to: None, attachments: Vec::new() };
    cluster.add_condition(third, Condition::Stopped, outage_duration);
    // This gives the holder the newest log, so only it can win the recovery election.
    send_request(cluster, holder, token, build_post()).unwrap();
    run_for(cluster, Duration::from_secs(10));
    let is_running = outage_duration < PARTITION_DURATION;
    send_request(cluster, if is_running { third } else { second }, token, build_post())
        .expect("the cell waits for the partition's end");
}

#[test]
fn other_faults_during_a_partition_break_no_promise() {
    for seed in 0..SEED_COUNT {
        let random = Random::new(seed);
        let mut parameters = Parameters {
            fault_mode: FaultMode::Overlapping,
            fault_phase_duration: PARTITION_DURATION,
            ..Parameters::new(&random)
        };
        Arc::make_mut(&mut parameters.config).hosts = list_hosts();
        let report = run_simulation(seed, parameters, random, async |simulation| {
            cut_hosts(&simulation, &[(0, 1), (1, 0)]);
            run_scenario(&simulation).await
        });
        assert!(report.violations.is_empty(), "{report}");
    }
}
