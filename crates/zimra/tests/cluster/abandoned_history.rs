//! What remains of the time between a backup and its restore: hosts' data, and ids of reports.

use std::fs;
use std::thread;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{Environment, Server, copy_directory};
use crate::http::{User, get_text, resume_cluster};
use crate::maintenance::{create_three_host_cluster, start_healthy_hosts, start_host};

const THIRD_HOST_START: &str = "up --host 127.0.0.3 --data-dir host-3";

/// Restores the host 127.0.0.`number` from the directory `backup`, and starts it.
pub(crate) fn restore_host(environment: &Environment, number: u8) -> Server {
    let options = format!("--host 127.0.0.{number} --data-dir restored-{number}");
    environment.expect_success(&format!("restore backup {options}"));
    environment.start_server(&format!("up {options}"))
}

fn copy_config(environment: &Environment, from: &str, to: &str) {
    let [from, to] = [from, to].map(|it| environment.get_path(it).join("cluster.toml"));
    fs::copy(from, to).unwrap();
}

#[test]
fn host_that_missed_a_restore_starts_only_without_its_data() {
    let environment = &create_three_host_cluster();
    let hosts = start_healthy_hosts::<3>(environment);
    environment.expect_success("backup backup");
    let status = environment.get_status("");
    let mut satellites = status["satellites"].as_array().unwrap().iter();
    let id = &satellites.find(|it| it["host"] == "127.0.0.3").unwrap()["id"];
    hosts.into_iter().for_each(|host| _ = host.stop(Signal::TERM));
    let _hosts = [1, 2].map(|number| restore_host(environment, number));
    copy_config(environment, "restored-1", "host-3");
    environment.expect_refused_start(THIRD_HOST_START, "history that a restore has abandoned");
    let node_start = format!("node --satellite {id} --data-dir host-3");
    environment.expect_error(&node_start, "history that a restore has abandoned");

    fs::remove_dir_all(environment.get_path("host-3/satellites")).unwrap();
    environment.start_server(THIRD_HOST_START).stop(Signal::TERM);
    let _third = environment.start_server(THIRD_HOST_START);
    environment.expect_success("status --wait-healthy --data-dir restored-1");
}

#[test]
fn host_that_was_restored_from_another_backup_and_never_started_is_refused() {
    let environment = &create_three_host_cluster();
    let hosts = start_healthy_hosts::<3>(environment);
    environment.expect_success("backup backup");
    environment.expect_success("backup later");
    hosts.into_iter().for_each(|host| _ = host.stop(Signal::TERM));
    environment.expect_success("restore later --host 127.0.0.1 --data-dir later-1");
    let first = environment.start_server("up --host 127.0.0.1 --data-dir later-1");
    environment.expect_success("restore later --host 127.0.0.3 --data-dir later-3");
    first.stop(Signal::TERM);
    let _first = restore_host(environment, 1);
    copy_config(environment, "restored-1", "later-3");
    let start = "up --host 127.0.0.3 --data-dir later-3";
    environment.expect_refused_start(start, "history that a restore has abandoned");
}

/// Returns a stopped cluster whose first two hosts are restored from copies, and marked.
fn restore_two_copies() -> Environment {
    let environment = create_three_host_cluster();
    let run_hosts = || start_healthy_hosts::<3>(&environment).map(|it| it.stop(Signal::TERM));
    run_hosts();
    for number in [1, 2] {
        let [from, to] =
            ["host", "restored"].map(|it| environment.get_path(&format!("{it}-{number}")));
        copy_directory(&from, &to);
    }
    run_hosts();
    environment.expect_success("mark-restored --data-dir restored-1");
    environment
}

#[test]
fn host_that_ran_on_its_old_data_after_mark_restored_is_refused() {
    let environment = &restore_two_copies();
    // A start within the permitted offset of two clocks may have preceded the mark.
    thread::sleep(Duration::from_millis(1100));
    start_host(environment, 3).stop(Signal::TERM);
    copy_config(environment, "restored-1", "host-3");
    environment.expect_refused_start(THIRD_HOST_START, "history that a restore has abandoned");
}

/// Its files are like those of a file system snapshot, which must start.
#[test]
#[should_panic(expected = "--data-dir host-3` has started")]
fn host_that_missed_the_restore_of_copies_and_has_not_run_since_is_refused() {
    let environment = &restore_two_copies();
    copy_config(environment, "restored-1", "host-3");
    environment.expect_refused_start(THIRD_HOST_START, "history that a restore has abandoned");
}

#[test]
fn report_id_from_before_a_restore_names_no_new_report() {
    let environment = &Environment::new();
    let mut server = environment.start_cluster("");
    let [mut author, mut reporter] = ["ada", "rafi"].map(|it| User::sign_up(&server, it));
    environment.expect_success("backup backup");
    let mut earlier_ids = Vec::new();
    for _ in 0..3 {
        let post_id =
            get_text(&author.post("/v1/posts", "post", json!({"text": "text"})), "post_id");
        reporter.post("/v1/reports", "", json!({"post_id": post_id, "reason": "spam"}));
        for id in &earlier_ids {
            for option in ["", "--delete"] {
                environment.expect_error(&format!("reports resolve {id} {option}"), "restore");
            }
        }
        let report: Value = serde_json::from_str(&environment.read_output("reports list")).unwrap();
        let id = get_text(&report, "report_id");
        environment.expect_success(&format!("reports resolve {id} --delete"));
        earlier_ids.push(id);

        server.stop(Signal::TERM);
        fs::rename(environment.get_path("zimra-data"), environment.get_path("outdated")).unwrap();
        environment.expect_success("restore backup");
        server = resume_cluster(environment, &mut author);
        reporter.set_terminal(&server);
        let command =
            format!("reports resolve {} --data-dir outdated", earlier_ids.last().unwrap());
        environment.expect_error(&command, "restore_generation");
        fs::remove_dir_all(environment.get_path("outdated")).unwrap();
    }
}
