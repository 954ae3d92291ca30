use std::path::Path;
use std::time::Duration;

use zimra_admin::FaultKind;
use zimra_protocol::{CellId, ErrorCode, codec};

use super::timeline::Period;
use super::*;
use crate::samples::{SampleKind, TerminalMove};

const SCENARIO: &str = "scale = 0.00001
    warmup_s = 0
    duration_s = 100
    faults = [{ kind = 'pause', at_s = 50 }]
    criteria = { 'celebrity_posts.0.p99_ms' = { maximum = 1 } }";

fn create_time(offset_ms: u64) -> Timestamp {
    Timestamp(1_000_000_000) + Duration::from_millis(offset_ms)
}

fn create_send(cell: CellId, offset_ms: u64, latency_ms: u64, error: Option<ErrorCode>) -> Sample {
    Sample {
        kind: SampleKind::LocalSend,
        terminal: 0,
        cells: [cell; 2],
        scheduled_at: create_time(offset_ms),
        generator_lag: Duration::ZERO,
        is_generator_stalled: false,
        latency: Duration::from_millis(latency_ms),
        retry_signal: None,
        error,
    }
}

/// Satellite 1 hands `cell` to satellite 2 at 10 s. Satellite 3 takes over at 51 s.
fn create_logs(cell: CellId) -> SatelliteLogs {
    let successor = Some(SatelliteId(2));
    let events = [
        (1, 10_000, LeaseEvent::Released { cell, lease_number: 1, successor }),
        (
            2,
            10_004,
            LeaseEvent::Acquired { cell, lease_number: 2, previous_number: 1, by_transfer: true },
        ),
        (3, 20_000, LeaseEvent::Staged { cell, checkpoint_bytes: 3000, account_count: 2 }),
        (
            3,
            51_000,
            LeaseEvent::Acquired { cell, lease_number: 3, previous_number: 2, by_transfer: false },
        ),
    ];
    let mut logs = SatelliteLogs::new();
    for (satellite, offset_ms, event) in events {
        let log = logs.entry(SatelliteId(satellite)).or_default();
        log.lease_events.push((create_time(offset_ms), event));
    }
    logs
}

fn create_plan(directory: &Path, scenario: &str) -> RunPlan {
    RunPlan {
        scenario: Scenario::parse(scenario, &[]).unwrap(),
        cluster_directory: directory.into(),
        output_directory: directory.into(),
        history_directory: directory.into(),
        part: Parts::default().own,
        generator_count: 1,
        load_start: create_time(0),
    }
}

/// Returns the report of local sends, each given by its start, its latency and its error.
fn build_report(scenario: &str, sends: &[(u64, u64, Option<ErrorCode>)]) -> Report {
    let directory = tempfile::tempdir().unwrap();
    let plan =
        &create_plan(directory.path(), &format!("scale = 0.00001\nwarmup_s = 5\n{scenario}"));
    let schedule = &plan.scenario.build_cluster_config().unwrap().build_schedule().unwrap();
    let population = &Population::new(&plan.scenario, schedule).unwrap();
    let cell = crate::generator::list_terminal_cells(&plan.scenario, population)[0];
    let samples = sends.iter().flat_map(|&(offset_ms, latency_ms, error)| {
        codec::encode(&create_send(cell, offset_ms, latency_ms, error))
    });
    let files = plan.get_files(0);
    std::fs::write(files.samples, Vec::from_iter(samples)).unwrap();
    std::fs::write(files.terminal_moves, []).unwrap();
    std::fs::write(files.cpu_time, codec::encode(&Duration::ZERO)).unwrap();
    let mut satellites = create_logs(cell);
    for (log, steal_time_s) in satellites.values_mut().zip([150, 600, 600]) {
        log.totals.insert("host_steal_time_us_total".into(), steal_time_s * 1_000_000);
        log.totals.insert("wal_syncs_total".into(), 2);
    }
    let (parts, faults, findings) = (&Parts::default(), Vec::new(), Findings::default());
    let unhealthy_group_count = 0;
    Report::new(Observations {
        empty_cluster: SatelliteLogs::new(),
        parts,
        plan,
        population,
        schedule,
        satellites,
        faults,
        unhealthy_group_count,
        findings,
    })
    .unwrap()
}

fn get_verdict(report: &Report, metric: &str) -> Verdict {
    report.criteria.iter().find(|criterion| criterion.metric == metric).unwrap().verdict
}

#[test]
fn timeouts_void_the_handoff_penalty() {
    let timeout = Some(ErrorCode::OutcomeUnknown);
    for (latency_ms, error, expected) in
        [(20, None, Verdict::Met), (1800, timeout, Verdict::Failed), (9000, None, Verdict::Failed)]
    {
        let report = build_report("", &[(10_100, latency_ms, error), (20_000, latency_ms, error)]);
        assert_eq!(get_verdict(&report, "local_send.handoff_penalty_ms"), expected);
        assert_eq!(report.to_string().contains("penalty void"), expected == Verdict::Failed);
    }
}

#[test]
fn unexpected_error_fails_a_run_without_targets() {
    for (error, expected) in
        [(None, Outcome::Passed), (Some(ErrorCode::Overloaded), Outcome::CriterionFailed)]
    {
        let report = build_report("enforce_targets = false", &[(20_000, 500, error)]);
        assert_eq!(report.outcome, expected);
    }
}

#[test]
fn errors_of_the_warmup_are_counted_apart() {
    let report = build_report("", &[(1000, 10, Some(ErrorCode::Overloaded)), (20_000, 10, None)]);
    let values = ["errors.warmup", "errors.total", "local_send.all.count"];
    assert_eq!(values.map(|name| report.metrics.get_value(name).unwrap()), [1.0, 0.0, 1.0]);
}

#[test]
fn steal_time_counts_once_for_a_host_and_syncs_are_divided_by_the_operations() {
    let report = build_report("duration_s = 300", &[(20_000, 10, None), (21_000, 10, None)]);
    let values = ["hosts.steal_cores", "per_operation.syncs"];
    assert_eq!(values.map(|name| report.metrics.get_value(name).unwrap()), [2.0, 3.0]);
}

#[test]
fn samples_are_split_by_handoffs_and_faults() {
    let directory = tempfile::tempdir().unwrap();
    let plan = &create_plan(directory.path(), SCENARIO);
    let schedule = &plan.scenario.build_cluster_config().unwrap().build_schedule().unwrap();
    let population = &Population::new(&plan.scenario, schedule).unwrap();
    let cell = crate::generator::list_terminal_cells(&plan.scenario, population)[0];
    let steady = [(8_900, 10, None), (11_100, 10, Some(ErrorCode::Internal))];
    let near_lease_change_or_move = [(9_100, 20, None), (10_900, 20, None), (30_500, 40, None)];
    let during_fault = [(50_100, 1000, Some(ErrorCode::OutcomeUnknown))];
    let sends = steady.into_iter().chain(near_lease_change_or_move).chain(during_fault);
    let samples: Vec<_> = sends
        .flat_map(|(offset_ms, latency_ms, error)| {
            codec::encode(&create_send(cell, offset_ms, latency_ms, error))
        })
        .collect();
    std::fs::write(plan.get_files(0).samples, samples).unwrap();
    let change = TerminalMove { terminal: 0, time: create_time(30_000) };
    std::fs::write(plan.get_files(0).terminal_moves, codec::encode(&change)).unwrap();
    std::fs::write(plan.get_files(0).cpu_time, codec::encode(&Duration::from_micros(80))).unwrap();
    let faults = vec![PlannedFault {
        name: "pause".into(),
        kind: FaultKind::Pause,
        satellite: SatelliteId(2),
        start: create_time(50_000),
        end: create_time(53_000),
    }];

    let (satellites, findings) = (create_logs(cell), Findings::default());
    let observations = Observations {
        empty_cluster: SatelliteLogs::new(),
        parts: &Parts::default(),
        plan,
        population,
        schedule,
        satellites,
        faults,
        unhealthy_group_count: 0,
        findings,
    };
    let timeline = Timeline::new(&observations, Vec::new());
    for (start_ms, expected) in [(48_500, Period::Steady), (49_500, Period::Disturbed)] {
        let interval = create_time(start_ms)..create_time(50_500);
        assert_eq!(timeline.classify_interval(&[cell], None, &interval), expected);
    }
    let report = Report::new(observations).unwrap();
    let expected_values = [
        ("local_send.steady.count", 2.0),
        ("local_send.handoff.count", 3.0),
        ("local_send.all.count", 6.0),
        ("local_send.handoff_penalty_ms", 30.0),
        ("operations.total", 4.0),
        ("generators.cpu_per_operation_us", 20.0),
        ("errors.total", 2.0),
        ("errors.unexpected", 1.0),
        ("handoffs.in_plane_pause.p99_ms", 4.0),
        ("handoffs.bytes_per_account", 1500.0),
        ("handoffs.elections", 1.0),
        ("faults.pause.owner_stall.maximum_ms", 1000.0),
        ("faults.stale_owner_writes", 1.0),
        ("faults.error_delay.count", 1.0),
    ];
    for (name, expected) in expected_values {
        assert_eq!(report.metrics.get_value(name).map(f64::round), Some(expected), "{name}");
    }
    let error_delay_ms = report.metrics.get_value("faults.error_delay.maximum_ms").unwrap();
    assert!((1100.0..1102.0).contains(&error_delay_ms), "{error_delay_ms}");
    let failed = report.criteria.iter().filter(|criterion| criterion.verdict == Verdict::Failed);
    assert_eq!(
        failed.map(|criterion| &criterion.metric).collect::<Vec<_>>(),
        [
            "local_send.handoff_penalty_ms",
            "delivery.count",
            "feed_load.count",
            "feed_lag.count",
            "feed_load.handoff.count",
            "errors.unexpected",
            "celebrity_posts.0.p99_ms"
        ]
    );
    assert_eq!(report.outcome, Outcome::CriterionFailed);
    let error = validate_criteria(plan, population, schedule).unwrap_err();
    assert!(error.to_string().contains("celebrity_posts.0.p99_ms"));
}

#[test]
fn shipped_scenarios_are_valid() {
    let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios");
    for entry in std::fs::read_dir(directory).unwrap() {
        let scenario = Scenario::load(&entry.unwrap().path(), &[]).unwrap();
        let schedule = scenario.build_cluster_config().unwrap().build_schedule().unwrap();
        let population = Population::new(&scenario, &schedule).unwrap();
        let (cluster_directory, output_directory, history_directory) = Default::default();
        let load_start = create_time(0);
        let plan = RunPlan {
            part: Parts::default().own,
            scenario,
            cluster_directory,
            output_directory,
            history_directory,
            generator_count: 1,
            load_start,
        };
        validate_criteria(&plan, &population, &schedule).unwrap();
        // Generators receive the plan as JSON.
        serde_json::from_value::<RunPlan>(serde_json::to_value(plan).unwrap()).unwrap();
    }
}
