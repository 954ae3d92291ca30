//! Runs the tool on real satellite processes. It needs the `zimra` binary, which
//! `cargo test --workspace` builds.

#[path = "support/ports.rs"]
mod ports;

use std::fs::{self, File};
use std::io::{BufRead, BufReader, BufWriter, Read};
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant, UNIX_EPOCH};

use rustix::process::{Pid, Signal, kill_process};
use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};
use zimra_admin::{Cluster, Launcher};
use zimra_config::ClusterConfig;
use zimra_history::{Call, HistoryReader, HistoryWriter, Operation, Record, Reply};

use crate::ports::reserve_ports;

fn start_cluster(directory: &Path, config: ClusterConfig) -> Launcher {
    start_host(&Cluster::create(directory, config).unwrap(), 0)
}

fn start_host(cluster: &Cluster, host: usize) -> Launcher {
    let executable = Path::new(env!("CARGO_BIN_EXE_zimra-bench")).with_file_name("zimra");
    Launcher::start(cluster, host, &executable).unwrap()
}

/// Runs the tool in `directory`, and returns its exit code and output.
fn run_command(directory: &Path, arguments: &str) -> (Option<i32>, String) {
    fs::write(directory.join("smoke.toml"), include_str!("smoke.toml")).unwrap();
    let mut command = Command::new(std::env::var_os("CARGO_BIN_EXE_zimra-bench").unwrap());
    command.args(arguments.split_whitespace()).current_dir(directory).env("TMPDIR", directory);
    let output = command.output().unwrap();
    (output.status.code(), String::from_utf8([output.stderr, output.stdout].concat()).unwrap())
}

/// Runs the tool in `directory`, and checks its exit code and that it printed `expected_text`.
#[track_caller]
fn assert_command(directory: &Path, arguments: &str, expected_code: i32, expected_text: &str) {
    let (code, text) = run_command(directory, arguments);
    assert_eq!(code, Some(expected_code), "{text}");
    assert!(text.contains(expected_text), "{text}");
}

/// Each kind of failure has its own message, without the output, so that no other passes for it.
fn assert_scenario_passes(directory: &Path, arguments: &str) {
    let (code, text) = run_command(directory, arguments);
    eprintln!("{text}");
    let is_broken = |number| text.lines().any(|line| line.starts_with(&format!("P{number} ")));
    assert!(![1, 2, 3, 4, 6].into_iter().any(is_broken), "the run broke a promise other than P5");
    assert!(!is_broken(5) && !text.contains("behind its schedule"), "the run missed a time limit");
    assert!(code == Some(0) && text.contains("PASSED"), "the run failed with exit code {code:?}");
}

/// Copies a history, with the operations for which `edit_operation` returns true.
fn edit_history(input: &Path, output: &Path, edit_operation: impl Fn(&mut Operation) -> bool) {
    let mut reader = HistoryReader::new(BufReader::new(File::open(input).unwrap())).unwrap();
    let mut writer = HistoryWriter::new(BufWriter::new(File::create(output).unwrap())).unwrap();
    while let Some(mut record) = reader.read_record().unwrap() {
        if let Record::Operation(operation) = &mut record
            && !edit_operation(operation)
        {
            continue;
        }
        writer.write_record(&record).unwrap();
    }
    writer.finish().unwrap();
}

#[test]
fn run_keeps_the_promises_and_its_history_can_be_checked() {
    let (directory, reservation) = (tempfile::tempdir().unwrap(), reserve_ports());
    let (directory, port) = (directory.path(), reservation.local_addr().unwrap().port() + 1);
    let arguments = format!("run smoke.toml --base-port {port} --report report --history valid");
    assert_command(directory, &arguments, 0, "PASSED");
    let report = fs::read(directory.join("report")).unwrap();
    let report: serde_json::Value = serde_json::from_slice(&report).unwrap();
    assert!(report["history"]["read_back_write_count"].as_u64().unwrap() > 50);
    for name in ["frames", "context_switches", "syncs", "calls", "tasks"] {
        assert!(report["metrics"][format!("per_operation.{name}")].as_f64() > Some(0.0), "{name}");
    }
    assert!(report["metrics"]["hosts.steal_cores"].is_number());
    let parts = ["cell_state", "caches", "logs", "archive", "connections", "workers", "allocator"];
    let names = [
        "empty_cluster.cores",
        "above_empty.memory.total_mb",
        "thread_lateness.workers.count",
        "thread_lateness.wal.count",
        "confirmation_round_trip.p50_ms",
        "write_stage.batching.p99_ms",
        "write_stage.commit.p50_ms",
        "write_stage.execution.p50_ms",
    ];
    for name in names.map(String::from).into_iter().chain(parts.map(|it| format!("memory.{it}_mb")))
    {
        assert!(report["metrics"][&name].as_f64() > Some(0.0), "{name}");
    }
    let accounted_percent = report["metrics"]["above_empty.memory.accounted_percent"].as_f64();
    assert!((Some(80.0)..Some(110.0)).contains(&accounted_percent), "{accounted_percent:?}");

    assert_command(directory, "check valid", 0, "were kept");
    let (valid, invalid) = (directory.join("valid"), directory.join("invalid"));
    edit_history(&valid, &invalid, |operation| {
        if let Reply::Appended { receipt: Some(receipt), .. } = &mut operation.reply {
            receipt.stored_on.truncate(1);
        }
        true
    });
    assert_command(directory, "check invalid", 3, "P1 SingleCopy");
    edit_history(&valid, &invalid, |it| it.call != Call::StartReadBack);
    assert_command(directory, "check invalid", 5, "UNCHECKED");
    edit_history(&valid, &invalid, |it| it.call != Call::StartSettledReads);
    assert_command(directory, "check invalid", 5, "UNCHECKED");
    edit_history(&valid, &invalid, |it| !matches!(it.call, Call::ReadFile { .. }));
    assert_command(directory, "check invalid", 5, "UNCHECKED");
}

/// Runs the smoke scenario, and calls `disturb` with one of its generators during the measurement.
/// Returns the exit code and output of the run, and that of the check of its kept histories.
fn run_with_disturbed_generator(disturb: impl FnOnce(Pid)) -> [(Option<i32>, String); 2] {
    let (directory, reservation) = (tempfile::tempdir().unwrap(), reserve_ports());
    let (directory, port) = (directory.path(), reservation.local_addr().unwrap().port() + 1);
    let mut command = Command::new(std::env::var_os("CARGO_BIN_EXE_zimra-bench").unwrap());
    command.args(["run", "tests/smoke.toml", "--set=empty_cluster_s=0", "--duration=12"]);
    command.args(["--base-port", &port.to_string(), "--temp-dir"]).arg(directory);
    let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(child.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(lines.any(|line| line.contains("measuring")));
    let children = fs::read_to_string(format!("/proc/{0}/task/{0}/children", child.id())).unwrap();
    let generator = children.split_whitespace().find(|pid| {
        fs::read_to_string(format!("/proc/{pid}/cmdline")).is_ok_and(|it| it.contains("generate"))
    });
    disturb(Pid::from_raw(generator.unwrap().parse().unwrap()).unwrap());
    let (text, output) = (Vec::from_iter(lines).join("\n"), child.wait_with_output().unwrap());
    let paths = list_kept_histories(directory).join(" ");
    let text = text + str::from_utf8(&output.stdout).unwrap();
    [(output.status.code(), text), run_command(directory, &format!("check {paths}"))]
}

/// Asserts that `directory` has only a directory of histories, and returns their paths.
fn list_kept_histories(directory: &Path) -> Vec<String> {
    let list_paths =
        |it: &Path| Vec::from_iter(it.read_dir().unwrap().map(|it| it.unwrap().path()));
    let [kept] = &list_paths(directory)[..] else { panic!("{:?}", list_paths(directory)) };
    assert_eq!(kept.extension().unwrap(), "history");
    list_paths(kept).iter().map(|it| it.display().to_string()).collect()
}

#[test]
fn generator_that_falls_behind_stops_its_load_and_reads_its_writes_back() {
    let [run, check] = run_with_disturbed_generator(|pid| {
        kill_process(pid, Signal::STOP).unwrap();
        std::thread::sleep(Duration::from_secs(6));
        kill_process(pid, Signal::CONT).unwrap();
    });
    let is_stop_reported =
        |it: &str| it.starts_with("generators.stopped") && it.ends_with("FAILED");
    assert!(run.1.lines().any(is_stop_reported), "{}", run.1);
    assert!(run.1.contains("generator_lag.stalled"), "{}", run.1);
    // A write that was in flight during the pause does not break P5.
    for ((code, text), expected_code) in [(run, 4), (check, 0)] {
        assert_eq!(code, Some(expected_code), "{text}");
        assert!(text.contains("Read back") && !text.contains("no final read"), "{text}");
    }
}

#[test]
fn run_with_a_dead_generator_is_unchecked_and_the_others_read_their_writes_back() {
    for (code, text) in run_with_disturbed_generator(|it| kill_process(it, Signal::KILL).unwrap()) {
        assert_eq!(code, Some(5), "{text}");
        assert!(text.contains("1 histories are truncated"), "{text}");
        assert!(text.contains("Read back") && !text.contains("Read back 0 "), "{text}");
    }
}

/// The rate limit refuses the celebrity's second post for longer than the client's timeout.
#[test]
fn phase_multiplies_one_kind_and_followers_find_a_refused_post() {
    let (directory, reservation) = (tempfile::tempdir().unwrap(), reserve_ports());
    let (directory, port) = (directory.path(), reservation.local_addr().unwrap().port() + 1);
    let scenario = "profile = 'dev'
        scale = 0.00002
        warmup_s = 1
        duration_s = 4
        empty_cluster_s = 0
        criteria.'generators.stalled_percent'.maximum = 25
        cluster.limits.account_writes = { per_second = 0.08, burst = 1 }
        load.phases = [{ at_s = 0, duration_s = 4, multipliers = { sends = 0, feed_loads = 4 } }]
        [population]
        centres = [{ location = { latitude = 23.8, longitude = 90.4 }, cell_count = 2, weight = 1 }]
        [[population.celebrities]]
        location = { latitude = 23.8, longitude = 90.4 }
        follower_count = 4
        cell_count = 1
        post_times_s = [0.5, 1]";
    fs::write(directory.join("scenario.toml"), scenario).unwrap();
    let arguments = format!(
        "run scenario.toml --base-port {port} --report report --set load.posts_per_s=0 \
         --set load.follow_changes_per_s=0"
    );
    assert_command(directory, &arguments, 4, "FAILED CRITERIA");
    let report = fs::read(directory.join("report")).unwrap();
    let metrics = &serde_json::from_slice::<serde_json::Value>(&report).unwrap()["metrics"];
    let get_value = |name: &str| metrics[name].as_f64().unwrap();
    assert_eq!(["errors.rate_limited", "errors.not_found"].map(get_value), [1.0, 0.0]);
    // Without the phase, there are about 32 sends and 160 feed loads.
    assert_eq!(get_value("send.all.count"), 0.0);
    assert!(get_value("feed_load.all.count") > 400.0);
}

/// The history goes to a pipe that is read only once, so the run blocks after its load.
#[test]
fn interrupt_ends_a_run_that_is_processing_its_history() {
    let (directory, reservation) = (tempfile::tempdir().unwrap(), reserve_ports());
    let (directory, port) = (directory.path(), reservation.local_addr().unwrap().port() + 1);
    fs::write(directory.join("smoke.toml"), include_str!("smoke.toml")).unwrap();
    fs::create_dir(directory.join("temporary")).unwrap();
    assert!(Command::new("mkfifo").arg(directory.join("pipe")).status().unwrap().success());
    let arguments =
        format!("run smoke.toml --base-port {port} --history pipe --temp-dir temporary");
    let mut command = Command::new(std::env::var_os("CARGO_BIN_EXE_zimra-bench").unwrap());
    let command = command.args(arguments.split_whitespace()).current_dir(directory);
    let mut child = command.stderr(Stdio::null()).spawn().unwrap();
    let mut pipe = File::open(directory.join("pipe")).unwrap();
    pipe.read_exact(&mut [0]).unwrap();
    kill_process(Pid::from_child(&child), Signal::INT).unwrap();
    let deadline = Instant::now() + Duration::from_secs(60);
    while child.try_wait().unwrap().is_none() && Instant::now() < deadline {
        std::thread::sleep(Duration::from_millis(20));
    }
    child.kill().unwrap();
    assert_eq!(child.wait().unwrap().code(), Some(1));
    let paths = list_kept_histories(&directory.join("temporary")).join(" ");
    assert_command(directory, &format!("check {paths}"), 0, "were kept");
}

#[test]
fn killed_run_is_reported_and_its_files_are_removed() {
    let (directory, reservation) = (tempfile::tempdir().unwrap(), reserve_ports());
    let (directory, port) = (directory.path(), reservation.local_addr().unwrap().port() + 1);
    let mut command = Command::new(std::env::var_os("CARGO_BIN_EXE_zimra-bench").unwrap());
    command.args(["run", "tests/smoke.toml", "--base-port", &port.to_string(), "--temp-dir"]);
    let mut child = command.arg(directory).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(child.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(lines.any(|line| line.contains("waiting for the cluster")));
    child.kill().unwrap();
    child.wait().unwrap();
    assert!(lines.any(|line| line.contains("error: the run was killed")));
    assert_eq!(directory.read_dir().unwrap().count(), 0);
}

#[test]
fn run_joins_hosts_that_were_preloaded_separately() {
    let (directory, reservation) = (tempfile::tempdir().unwrap(), reserve_ports());
    let (directory, base_port) = (directory.path(), reservation.local_addr().unwrap().port() + 1);
    let hosts = Vec::from_iter((1..=3).map(|number| format!("127.0.0.{number}")));
    let config = ClusterConfig { base_port, hosts, time_scale: 2.0, ..ClusterConfig::load_dev() };
    let cluster = Cluster::create(&directory.join("operator"), config).unwrap();
    // The cells have moved on by several tenures when the hosts start.
    let start_time = UNIX_EPOCH.elapsed().unwrap().as_secs() - 20;
    // The final reads do not cover the preloaded messages of a hot group.
    let scenario = "smoke.toml --set population.hot_groups=[]";
    let preload_host = |(host, name): (usize, &String)| {
        let copy = cluster.copy_to(&directory.join(name)).unwrap();
        let arguments = format!("preload {scenario} --data-dir {name} --host {name}");
        assert_command(directory, &arguments, 1, "--start-time are required");
        let arguments = format!("{arguments} --start-time {start_time}");
        assert_command(directory, &arguments, 0, "preloading");
        assert_command(directory, &arguments, 1, "cannot preload a cluster that has data");
        (copy, host)
    };
    let copies = Vec::from_iter(cluster.config.hosts.iter().enumerate().map(preload_host));
    let start_hosts = || Vec::from_iter(copies.iter().map(|(copy, host)| start_host(copy, *host)));
    let launchers = start_hosts();

    let arguments =
        &format!("run {scenario} --join operator --set read_back_preload=true --report report");
    assert_command(directory, &format!("{arguments} --set seed=2"), 1, "has other cells");
    assert_scenario_passes(directory, arguments);
    let report = fs::read(directory.join("report")).unwrap();
    let metrics = &serde_json::from_slice::<serde_json::Value>(&report).unwrap()["metrics"];
    assert!(metrics["read_back.preload.total"].as_f64() > Some(5000.0));
    assert_eq!(metrics["read_back.preload.missing"].as_f64(), Some(0.0));
    assert_command(directory, arguments, 1, "needs an unused cluster");
    drop(launchers);
    let _launchers = start_hosts();
    assert_command(directory, arguments, 1, "needs an unused cluster");
}

#[test]
fn run_reports_different_start_times_of_hosts_that_start_after_it() {
    let (directory, reservation) = (tempfile::tempdir().unwrap(), reserve_ports());
    let (directory, base_port) = (directory.path(), reservation.local_addr().unwrap().port() + 1);
    let hosts = Vec::from_iter((1..=3).map(|number| format!("127.0.0.{number}")));
    let config = ClusterConfig { base_port, hosts, ..ClusterConfig::load_dev() };
    let cluster = Cluster::create(&directory.join("operator"), config).unwrap();
    let mut command = Command::new(std::env::var_os("CARGO_BIN_EXE_zimra-bench").unwrap());
    command.args(["run", "tests/smoke.toml", "--join"]).arg(directory.join("operator"));
    let mut child = command.stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(child.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(lines.any(|line| line.contains("waiting for the cluster")));

    let first_time = UNIX_EPOCH.elapsed().unwrap().as_secs();
    let _launchers = Vec::from_iter(cluster.config.hosts.iter().enumerate().map(|(host, name)| {
        let (copy, time) =
            (cluster.copy_to(&directory.join(name)).unwrap(), first_time + host as u64);
        let arguments =
            format!("preload smoke.toml --data-dir {name} --host {name} --start-time {time}");
        assert_command(directory, &arguments, 0, "preloading");
        start_host(&copy, host)
    }));
    assert!(lines.any(|line| line.contains("preloaded with different --start-time")));
    assert_eq!(child.wait().unwrap().code(), Some(1));
}

#[test]
fn failed_preload_leaves_data_from_which_no_satellite_starts() {
    let (directory, reservation) = (tempfile::tempdir().unwrap(), reserve_ports());
    let (directory, base_port) = (directory.path(), reservation.local_addr().unwrap().port() + 1);
    let config = ClusterConfig { base_port, ..ClusterConfig::load_dev() };
    let cluster = Cluster::create(&directory.join("host"), config).unwrap();
    // SIGXFSZ ends the process when a file passes 4 KiB.
    let script = r#"ulimit -c 0; ulimit -f 8; exec "$0" preload tests/smoke.toml --data-dir "$1""#;
    let executable = Path::new(env!("CARGO_BIN_EXE_zimra-bench"));
    let mut command = Command::new("sh");
    command.args(["-c", script]).arg(executable).arg(directory.join("host"));
    assert!(!command.output().unwrap().status.success());

    let expected_text = "`zimra-bench preload` has not finished";
    let launcher_result = Launcher::start(&cluster, 0, &executable.with_file_name("zimra"));
    for result in [launcher_result.map(drop), cluster.wait_for_satellite_data()] {
        assert!(result.unwrap_err().to_string().contains(expected_text));
    }
    assert_command(directory, "preload smoke.toml --data-dir host", 1, expected_text);
    fs::remove_dir_all(cluster.directory.get_satellites_directory()).unwrap();
    assert_command(directory, "preload smoke.toml --data-dir host", 0, "preloading");
    start_host(&cluster, 0);
}

/// The parts join through a directory without a launcher, so a satellite must relay the kill.
#[test]
fn two_parts_share_a_run() {
    let (directory, reservation) = (tempfile::tempdir().unwrap(), reserve_ports());
    let (directory, port) = (directory.path(), reservation.local_addr().unwrap().port());
    let config =
        ClusterConfig { base_port: port + 1, time_scale: 2.0, ..ClusterConfig::load_dev() };
    let _launcher = start_cluster(&directory.join("host"), config);
    for name in ["cluster.toml", "credentials"] {
        std::os::unix::fs::symlink(directory.join("host").join(name), directory.join(name))
            .unwrap();
    }
    let run_parts = |options: [&str; 2], expected_code, expected_text| {
        std::thread::scope(|scope| {
            for (index, options) in options.into_iter().enumerate() {
                let arguments = format!(
                    "run smoke.toml --join . --parts 127.0.0.2:{port},127.0.0.3:{port} \
                     --part {index} {options}"
                );
                scope.spawn(move || {
                    assert_command(directory, &arguments, expected_code, expected_text)
                });
            }
        });
    };
    run_parts(["--set seed=1", "--set seed=2"], 1, "differ in scenario");
    run_parts(["--history first --report report", "--history second"], 0, "checking the history");

    let report = fs::read(directory.join("report")).unwrap();
    let history = &serde_json::from_slice::<serde_json::Value>(&report).unwrap()["history"];
    let totals = format!(
        "Checked {} operations, {} receipts and {} leases. Read back {} of {} ",
        history["operation_count"],
        history["receipt_count"],
        history["lease_count"],
        history["read_back_write_count"],
        history["acknowledged_write_count"],
    );
    assert_command(directory, "check first second", 0, &totals);
}

#[test]
#[ignore = "takes minutes; run `cargo test --release --workspace saturated_core -- --ignored`"]
#[should_panic(expected = "the run missed a time limit")]
fn satellites_on_one_saturated_core_keep_the_time_limits() {
    let (directory, reservation) = (tempfile::tempdir().unwrap(), reserve_ports());
    let (directory, base_port) = (directory.path(), reservation.local_addr().unwrap().port() + 1);
    let (all_cores, mut one_core) = (sched_getaffinity(None).unwrap(), CpuSet::new());
    one_core.set(sched_getcpu());
    // The satellites inherit the affinity of this thread.
    sched_setaffinity(None, &one_core).unwrap();
    let config = ClusterConfig { base_port, worker_count: 1, ..ClusterConfig::load_dev() };
    let _launcher = start_cluster(&directory.join("host"), config);
    sched_setaffinity(None, &all_cores).unwrap();
    let scenario = include_str!("../../../scenarios/saturation.toml");
    fs::write(directory.join("saturation.toml"), scenario).unwrap();
    assert_scenario_passes(directory, "run saturation.toml --join host");
}

/// The whole peak needs many machines, each of which must serve its share. After the preload,
/// the run breaks P5 or its generators fall behind.
#[test]
#[ignore = "needs the whole machine; run `cargo test --release --workspace share_of_the_peak -- --ignored`"]
#[should_panic(expected = "the run missed a time limit")]
fn machine_serves_its_share_of_the_peak() {
    const PEAK_RATE: f64 = 2_450_000.0;
    /// The design has 20,000 operations a second for each core, and the generators need as many cores.
    const RATE_PER_CORE: f64 = 10_000.0;
    let core_count = std::thread::available_parallelism().unwrap().get();
    let scale = core_count as f64 * RATE_PER_CORE / PEAK_RATE;
    let directory = tempfile::tempdir().unwrap();
    let scenario = include_str!("../../../scenarios/peak.toml");
    fs::write(directory.path().join("peak.toml"), scenario).unwrap();
    // A tenth of the accounts fits into the memory.
    let arguments = format!(
        "run peak.toml --scale {scale} --duration 10 --base-port 3000 \
         --set population.account_count=4000000"
    );
    assert_scenario_passes(directory.path(), &arguments);
}

#[test]
fn compare_and_routes_check_every_answer_and_print_their_tables() {
    let (directory, reservation) = (tempfile::tempdir().unwrap(), reserve_ports());
    let (directory, port) = (directory.path(), reservation.local_addr().unwrap().port() + 1);
    // The first batch misses the post cache, so its pages need an acknowledgement.
    let arguments = format!(
        "compare --system zimra,bare-socket --keys 1000 --connections 4 --runs 1 --duration 0.1 \
         --batch 128,1,16 --base-port {port}"
    );
    assert_command(directory, &arguments, 0, "| page | 16 | bare-socket |");
    let arguments = format!("routes --small-only --samples 1 --base-port {port}");
    assert_command(directory, &arguments, 0, "| `zimra status` |");
}

#[test]
fn invalid_input_is_named_before_a_cluster_starts() {
    let directory = tempfile::tempdir().unwrap();
    let cases = [
        ("run absent.toml", "absent.toml"),
        ("run smoke.toml --set load.send_rate=1", "send_rate"),
        ("run smoke.toml --set criteria.latency.maximum=1", "unknown metric `latency`"),
        ("run smoke.toml --report absent/report.json", "absent/report.json"),
        ("compare --system nats --operation page", "no selected --system supports"),
        ("check smoke.toml", "not a Zimra history"),
    ];
    for (arguments, expected_text) in cases {
        assert_command(directory.path(), arguments, 1, expected_text);
    }
}
