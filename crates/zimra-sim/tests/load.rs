//! Each load scenario passes with its measured capacity, and replays exactly.

use std::sync::LazyLock;

use clap::ValueEnum;
use zimra_sim::{LoadOptions, LoadScenario, simulate_load};

fn assert_seed_passes(scenario: LoadScenario, seed: u64) {
    let load = simulate_load(scenario, seed, LoadOptions::default());
    assert!(load.report.violations.is_empty(), "{}\n{load}", load.format_timeline(&[]));
    assert!(load.report.statistics.read_back_write_count > 1000);
}

#[test]
fn satellite_keeps_its_goodput_at_twice_its_capacity() {
    assert_seed_passes(LoadScenario::SatelliteOverload, 0);
}

#[test]
fn host_that_is_short_of_packets_keeps_its_goodput() {
    assert_seed_passes(LoadScenario::HostOverload, 2);
}

#[test]
fn host_that_is_short_of_cpu_time_keeps_its_goodput() {
    assert_seed_passes(LoadScenario::HostOverload, 1);
}

#[test]
fn burst_of_sessions_leaves_no_overload() {
    assert_seed_passes(LoadScenario::ColdStart, 6);
}

#[test]
fn busy_owner_loses_power_and_no_write_fails() {
    assert_seed_passes(LoadScenario::OwnerPowerLoss, 5);
}

/// The classes of violations after a power loss at 70% of the capacity. Each has its own test, so that
/// an expected failure hides no other class.
#[derive(PartialEq)]
enum ViolationClass {
    FailedWrites,
    /// Refusals or a high latency, 10 s or more after the power loss.
    SlowRecovery,
    Other,
}

fn classify_violation(violation: &str) -> ViolationClass {
    let is_refusal_after_incident = violation.starts_with(r#"errors: {"Overloaded": "#)
        && !violation.contains(',')
        && !violation.contains("in seconds 0..");
    if violation.starts_with("failed writes: ") {
        ViolationClass::FailedWrites
    } else if violation.starts_with("latency: ") || is_refusal_after_incident {
        ViolationClass::SlowRecovery
    } else {
        ViolationClass::Other
    }
}

/// Lists the seed and text of each violation of `class` in seeds 0-15, 37 and 53, which are simulated once.
/// About one seed in seven has a violation, and every change of timing selects other ones.
fn list_violations_at_70_percent(class: &ViolationClass) -> Vec<&'static (u64, String)> {
    static VIOLATIONS: LazyLock<Vec<(u64, String)>> = LazyLock::new(|| {
        let options = LoadOptions { utilization: Some(70), ..LoadOptions::default() };
        let list_violations = |seed| {
            let load = simulate_load(LoadScenario::OwnerPowerLoss, seed, options);
            load.report.violations.into_iter().map(move |violation| (seed, violation))
        };
        map_seeds((0..16).chain([37, 53]), list_violations).into_iter().flatten().collect()
    });
    VIOLATIONS.iter().filter(|(_, violation)| classify_violation(violation) == *class).collect()
}

#[test]
#[should_panic(expected = "writes have failed")]
fn owner_at_70_percent_of_its_capacity_loses_power_and_no_write_fails() {
    let violations = list_violations_at_70_percent(&ViolationClass::FailedWrites);
    assert!(violations.is_empty(), "writes have failed: {violations:#?}");
}

#[test]
#[should_panic(expected = "service is not normal")]
fn owner_at_70_percent_of_its_capacity_loses_power_and_service_is_normal_after_10_s() {
    let violations = list_violations_at_70_percent(&ViolationClass::SlowRecovery);
    assert!(violations.is_empty(), "service is not normal: {violations:#?}");
}

#[test]
fn owner_at_70_percent_of_its_capacity_loses_power_and_every_other_check_passes() {
    let violations = list_violations_at_70_percent(&ViolationClass::Other);
    assert!(violations.is_empty(), "{violations:#?}");
}

#[test]
fn successor_loses_power_and_no_write_fails() {
    assert_seed_passes(LoadScenario::SuccessorPowerLoss, 1);
}

#[test]
fn pause_of_every_process_leaves_no_overload() {
    assert_seed_passes(LoadScenario::Pause, 6);
    // Here a neighbour answers a hedge before the holder answers anything.
    assert_seed_passes(LoadScenario::Pause, 3);
}

#[test]
fn host_that_loses_most_of_its_cores_holds_no_election_and_recovers() {
    assert_seed_passes(LoadScenario::CpuShortage, 1);
}

#[test]
fn starved_owner_gives_its_load_to_other_satellites() {
    assert_seed_passes(LoadScenario::CpuThrottle, 2);
}

/// journal/bugs/owners-return-refuses-requests.md has the seeds that fail.
#[test]
#[should_panic(expected = "} in seconds 11..23")]
fn starved_owner_takes_its_load_back_without_a_refusal() {
    assert_seed_passes(LoadScenario::CpuThrottle, 1);
}

#[test]
fn load_that_exceeds_the_capacity_fails_and_replays_exactly() {
    let options = LoadOptions {
        utilization: Some(200),
        capacity: Some(1200),
        cost_scale: Some(40),
        is_heavy: false,
    };
    let [first, second] = [(); 2].map(|()| simulate_load(LoadScenario::Steady, 1, options));
    assert!(first.report.violations.iter().any(|it| it.starts_with("errors:")), "{first}");
    assert_eq!(first.report, second.report);
    assert_eq!(first.format_timeline(&[]), second.format_timeline(&[]));
}

#[test]
#[ignore = "takes minutes; run `cargo test -p zimra-sim every_overload_seed -- --ignored`"]
fn every_overload_seed_passes() {
    let scenarios = [LoadScenario::SatelliteOverload, LoadScenario::HostOverload];
    let failures = describe_failures(&scenarios, LoadOptions::default(), |_| true);
    assert!(failures.is_empty(), "overload seeds fail:\n{failures}");
}

#[test]
#[ignore = "takes minutes; run `cargo test -p zimra-sim every_load_seed -- --ignored`"]
fn every_load_seed_keeps_the_promises() {
    let is_promise = |violation: &str| violation.starts_with("the history has");
    let failures =
        describe_failures(LoadScenario::value_variants(), LoadOptions::default(), is_promise);
    assert!(failures.is_empty(), "seeds break a promise:\n{failures}");
}

#[test]
#[ignore = "takes minutes; run `cargo test -p zimra-sim every_heavy_seed -- --ignored`"]
#[should_panic(expected = "heavy seeds fail")]
fn every_heavy_seed_passes() {
    let options = LoadOptions { is_heavy: true, ..LoadOptions::default() };
    let failures = describe_failures(LoadScenario::value_variants(), options, |_| true);
    assert!(failures.is_empty(), "heavy seeds fail:\n{failures}");
}

/// Describes those of seeds 0-15 of `scenarios` that have a violation for which `is_counted` holds.
fn describe_failures(
    scenarios: &[LoadScenario],
    options: LoadOptions,
    is_counted: fn(&str) -> bool,
) -> String {
    let describe_seed = |seed| {
        let runs = scenarios.iter().map(|&scenario| simulate_load(scenario, seed, options));
        let failures = runs.filter(|load| load.report.violations.iter().any(|it| is_counted(it)));
        String::from_iter(failures.map(|load| format!("{load}\n")))
    };
    map_seeds(0..16, describe_seed).concat()
}

/// Returns the results of `simulate_seed` for `seeds`, each of which has a thread.
fn map_seeds<T: Send>(
    seeds: impl Iterator<Item = u64>,
    simulate_seed: impl Fn(u64) -> T + Copy + Send,
) -> Vec<T> {
    std::thread::scope(|scope| {
        let threads = Vec::from_iter(seeds.map(|seed| scope.spawn(move || simulate_seed(seed))));
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    })
}
