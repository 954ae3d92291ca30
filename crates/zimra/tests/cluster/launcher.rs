//! The lifetime of satellite processes, and the start-up errors of `zimra up`.

use std::net::TcpListener;
use std::process::Command;

use rustix::process::Signal;
use zimra_config::ClusterConfig;

use crate::harness::{Environment, SATELLITE_COUNT, is_running, send_signal, wait_until};

#[test]
fn no_satellite_outlives_the_launcher() {
    let environment = Environment::new();
    for signal in [Signal::INT, Signal::TERM, Signal::KILL] {
        let server = environment.start_cluster("");
        let pids = environment.list_pids();
        assert_eq!(
            pids.iter().filter(|pid| is_running(**pid)).count(),
            usize::from(SATELLITE_COUNT)
        );
        send_signal(pids[0], Signal::STOP);
        let have_exited = || !pids.iter().copied().any(is_running);
        let exit_status = server.stop(signal);
        if signal == Signal::KILL {
            wait_until("all satellites have exited", have_exited);
        } else {
            assert!(exit_status.success() && have_exited());
        }
    }
}

#[test]
fn exited_satellite_is_restarted_and_a_missing_one_makes_the_status_unhealthy() {
    let environment = Environment::new();
    let _server = environment.start_cluster("");
    let old_pid = environment.list_pids()[5];
    send_signal(old_pid, Signal::KILL);
    wait_until("the satellite has exited", || !is_running(old_pid));
    environment.expect_success("status --wait-healthy");
    assert_ne!(environment.list_pids()[5], old_pid);

    environment.expect_success("fault kill --satellite 5 --duration-ms 600000");
    assert_eq!(environment.run_command("status").status.code(), Some(3));
    assert_eq!(environment.get_status("")["unreachable"], serde_json::json!([5]));
    assert_eq!(environment.get_lagos_status()["state"], "absent");
}

#[test]
fn busy_ports_name_the_option_to_change() {
    let environment = Environment::new();
    let listener = TcpListener::bind(("127.0.0.1", environment.base_port + 3)).unwrap();
    let address = listener.local_addr().unwrap();
    environment.expect_error(&format!("up --profile profile.toml --http {address}"), "--http");
    environment.expect_error("up --no-terminal", "--base-port");
}

#[test]
fn low_descriptor_limit_is_reported() {
    let environment = Environment::new();
    let output = Command::new("sh")
        .args(["-c", "ulimit -n 128 && exec \"$0\" up --profile profile.toml --no-terminal"])
        .arg(env!("CARGO_BIN_EXE_zimra"))
        .current_dir(environment.get_path(""))
        .env_remove("ZIMRA_DATA_DIR")
        .output()
        .unwrap();
    assert!(String::from_utf8(output.stderr).unwrap().contains("ulimit -n"));
}

#[test]
fn misspelt_key_is_named_and_creates_nothing() {
    let environment = Environment::new();
    environment.edit_file("profile.toml", "memory_kib", "memory_kb");
    environment.expect_error("up --profile profile.toml --no-terminal", "`memory_kb`");
    assert!(!environment.get_path("zimra-data").exists());
}

#[test]
fn used_or_mismatched_data_directory_is_refused() {
    let environment = Environment::new();
    let server = environment.start_cluster("");
    environment.expect_error("up --no-terminal", "another `zimra up`");
    server.stop(Signal::TERM);
    environment.expect_error("up --profile full --no-terminal", "--profile does not match");
    environment.edit_file(
        "zimra-data/cluster.toml",
        "archive_shard_count = 8",
        "archive_shard_count = 9",
    );
    environment.expect_error("up --no-terminal", "`archive_shard_count` is 9");
}

#[test]
fn edit_of_either_the_profile_or_its_copy_survives_a_restart() {
    let environment = Environment::new();
    environment.expect_success("init --profile profile.toml --hosts 127.0.0.1 --output cluster");
    let command = "up --profile cluster/cluster.toml --data-dir host";
    let set_cache_size = |directory: &str, old_mib: u32, new_mib: u32| {
        let [old, new] = [old_mib, new_mib].map(|mib| format!("post_cache_mib = {mib}"));
        environment.edit_file(&format!("{directory}/cluster.toml"), &old, &new);
    };
    let expect_cache_size = |expected_mib: u32| {
        environment.start_server(command).stop(Signal::TERM);
        let config = ClusterConfig::load(&environment.get_path("host/cluster.toml")).unwrap();
        assert_eq!(config.post_cache_mib, expected_mib);
    };
    expect_cache_size(64);
    set_cache_size("cluster", 64, 65);
    expect_cache_size(65);
    set_cache_size("host", 65, 66);
    (0..2).for_each(|_| expect_cache_size(66));
    set_cache_size("cluster", 65, 67);
    environment.expect_error(&format!("{command} --no-terminal"), "have both changed");
}
