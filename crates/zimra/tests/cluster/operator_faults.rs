//! The operator's commands, combined with a fault, a wrong setting or another command.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::time::Duration;
use std::{fs, thread};

use rustix::process::Signal;
use serde_json::Value;
use zimra_config::ClusterConfig;

use crate::harness::{DHAKA, Environment, LAGOS, Server, copy_directory, send_signal, wait_until};
use crate::http::{Conversation, User, get_text};
use crate::maintenance::{create_three_host_cluster, start_healthy_hosts, start_host};

fn list_satellites(environment: &Environment) -> Vec<Value> {
    environment.get_status("")["satellites"].as_array().unwrap().clone()
}

fn is_draining(environment: &Environment, host: &str) -> bool {
    list_satellites(environment).iter().any(|it| it["host"] == host && it["is_draining"] == true)
}

fn kill_satellite(environment: &Environment, id: impl Display, duration_ms: u32) {
    environment.expect_success(&format!("fault kill --satellite {id} --duration-ms {duration_ms}"));
}

/// Recovers the only directory shard from a voter that missed the creation of the cell of Dhaka.
/// Returns the cluster and its terminal in Dhaka, and the id of that voter.
fn recover_lagging_directory(environment: &Environment) -> ([Server; 2], impl Display) {
    environment.extend_profile("directory_shard_count = 1");
    let server = environment.start_cluster("--time-scale 0.001");
    environment.expect_success("status --wait-healthy");
    let text = fs::read_to_string(environment.get_path("zimra-data/cluster.toml")).unwrap();
    let schedule = ClusterConfig::parse(&text).unwrap().build_schedule().unwrap();
    let [lost @ .., survivor] = schedule.get_directory_satellites(0);
    kill_satellite(environment, survivor, 600_000);
    let terminal = environment.start_terminal(DHAKA);
    User::sign_up_with_retries(&terminal, "ada");
    lost.iter().for_each(|id| kill_satellite(environment, id, 600_000));
    kill_satellite(environment, survivor, 1);
    wait_until("the shard is recovered", || {
        environment.run_command("recover --directory-shard 0 --accept-data-loss").status.success()
    });
    ([server, terminal], survivor)
}

#[test]
fn recovered_directory_shard_has_the_cell_that_its_voter_missed() {
    let environment = &Environment::new();
    let _cluster = recover_lagging_directory(environment);
    let mut cell = Value::Null;
    wait_until("the cell has a holder", || {
        cell = environment.get_status(&format!("--at {DHAKA}"));
        cell["owner"].is_object()
    });
    // Without a reachable replica, only the directory shows that the cell exists.
    let voters = cell["replicas"].as_array().unwrap().iter().chain([&cell["owner"]]);
    voters.clone().for_each(|voter| send_signal(voter["pid"].as_u64().unwrap(), Signal::STOP));
    let ids = voters.map(|voter| &voter["id"]).chain(cell["learners"].as_array().unwrap());
    ids.for_each(|id| kill_satellite(environment, id, 600_000));
    wait_until("the cell is listed as unavailable", || {
        environment.get_status("")["unavailable"].to_string().contains(&get_text(&cell, "cell"))
    });
}

#[test]
#[should_panic(expected = "timed out waiting until a sign-up")]
fn recovered_directory_shard_serves_without_its_own_satellites() {
    let environment = &Environment::new();
    let ([_server, terminal], survivor) = recover_lagging_directory(environment);
    wait_until("the shard has three voters", || {
        !environment.get_status("")["under_replicated"].to_string().contains("directory_shard")
    });
    User::sign_up(&terminal, "rafi");
    kill_satellite(environment, survivor, 600_000);
    User::sign_up_with_retries(&terminal, "chidi");
}

#[test]
fn concurrent_drains_leave_at_most_one_of_three_hosts_draining() {
    let environment = &create_three_host_cluster();
    let hosts = start_healthy_hosts::<3>(environment);
    User::sign_up(&hosts[0], "ada");
    let names = ["127.0.0.2", "127.0.0.3"];
    thread::scope(|scope| {
        for name in names {
            scope.spawn(move || {
                environment.run_command(&format!("drain --host {name} --timeout 5"))
            });
        }
    });
    assert!(!names.iter().all(|name| is_draining(environment, name)));
}

#[test]
#[should_panic(expected = "a satellite is still draining")]
fn successful_undo_ends_the_drain_of_a_paused_satellite() {
    let environment = &create_three_host_cluster();
    let _hosts = start_healthy_hosts::<3>(environment);
    environment.expect_success("drain --host 127.0.0.3 --timeout 60");
    let satellite = list_satellites(environment).into_iter().find(|it| it["is_draining"] == true);
    let pid = satellite.unwrap()["pid"].as_u64().unwrap();
    send_signal(pid, Signal::STOP);
    let output = environment.run_command("drain --host 127.0.0.3 --undo");
    send_signal(pid, Signal::CONT);
    environment.expect_success("status --wait-healthy");
    let is_undone = !is_draining(environment, "127.0.0.3");
    assert!(is_undone || !output.status.success(), "a satellite is still draining");
}

#[test]
#[should_panic(expected = "\"corrected\" \"--receipts\"")]
fn new_host_starts_after_its_fixed_key_is_corrected() {
    let environment = create_three_host_cluster();
    let _hosts = [2, 3].map(|number| start_host(&environment, number));
    let [correct, wrong] = ["archive_shard_count = 8", "archive_shard_count = 9"];
    copy_directory(&environment.get_path("zimra-data"), &environment.get_path("new"));
    environment.edit_file("new/cluster.toml", correct, wrong);
    environment.start_server("up --host 127.0.0.1 --data-dir new").stop(Signal::TERM);
    environment.edit_file("new/cluster.toml", wrong, correct);
    fs::rename(environment.get_path("new"), environment.get_path("corrected")).unwrap();
    let _host = environment.start_server("up --host 127.0.0.1 --data-dir corrected");
    environment.expect_success("status --wait-healthy");
}

#[test]
#[ignore = "takes minutes: cargo test -p zimra --test cluster repeated_rolling -- --ignored"]
#[should_panic(expected = "503")]
fn repeated_rolling_restarts_show_users_no_error() {
    let environment = create_three_host_cluster();
    let mut hosts = BTreeMap::from_iter((1..).zip(start_healthy_hosts::<3>(&environment)));
    let terminals =
        [LAGOS, DHAKA, "40.7,15.0", "35.7,139.7"].map(|it| environment.start_terminal(it));
    let mut users = [0, 1, 2, 3].map(|it| User::sign_up(&terminals[it], &format!("user{it}")));
    users.iter_mut().for_each(|user| user.set_terminal(&terminals[0]));
    let mut conversations =
        [0, 1, 2, 3].map(|it| Conversation::create(&users[it], &users[(it + 1) % 4]));
    for (index, number) in (0..60).zip((1..=3).cycle()) {
        thread::scope(|scope| {
            let restart = scope.spawn(|| {
                environment.expect_success(&format!("drain --host 127.0.0.{number}"));
                hosts.remove(&number).unwrap().stop(Signal::TERM);
                thread::sleep(Duration::from_secs(index % 2 * 3));
                hosts.insert(number, start_host(&environment, number));
                environment.expect_success("status --wait-healthy");
            });
            for user_index in (0..4).cycle().take_while(|_| !restart.is_finished()) {
                conversations[user_index].send_message(&users[user_index]);
            }
        });
    }
}
