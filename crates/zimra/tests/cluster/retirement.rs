//! `zimra retire` and `admit`.

use std::fs;

use rustix::process::Signal;
use serde_json::{Value, json};
use zimra_config::ClusterConfig;

use crate::harness::{Environment, Server, copy_directory, is_running, send_signal, wait_until};
use crate::http::{Conversation, User, resume_cluster};
use crate::maintenance::{create_three_host_cluster, start_healthy_hosts, start_host};
use crate::operator_faults::{UNLIMITED_MS, kill_satellites, list_replica_ids};

/// A cluster without handoffs, with one conversation in Lagos.
struct Fixture {
    server: Server,
    user: User,
    conversation: Conversation,
    /// Of the cell, with the holder first.
    voters: Vec<u64>,
    environment: Environment,
}

impl Fixture {
    fn new() -> Self {
        let environment = Environment::new();
        let server = environment.start_cluster("--time-scale 0.001");
        let [user, member] = ["ada", "rafi"].map(|handle| User::sign_up(&server, handle));
        let mut conversation = Conversation::create(&user, &member);
        conversation.send_message(&user);
        environment.expect_success("status --wait-healthy");
        let cell = environment.get_lagos_status();
        let voters = [&cell["owner"]].into_iter().chain(cell["replicas"].as_array().unwrap());
        let voters = voters.map(|voter| voter["id"].as_u64().unwrap()).collect();
        Self { server, user, conversation, voters, environment }
    }
}

fn find_pid(environment: &Environment, satellite: u64) -> Option<u64> {
    environment.get_status("")["satellites"][satellite as usize]["pid"].as_u64()
}

fn wait_until_healthy(environment: &Environment, expected_retired: Value) {
    environment.expect_success("status --wait-healthy");
    assert_eq!(environment.get_status("")["retired"], expected_retired);
}

#[test]
fn retired_holder_and_its_disk_never_return_and_a_new_satellite_takes_the_slot() {
    let Fixture { server, mut user, mut conversation, voters, environment } = Fixture::new();
    let (id, pid) = (voters[0], find_pid(&environment, voters[0]).unwrap());
    environment.expect_error(&format!("admit --satellite {id}"), "is not vacant");
    environment.expect_error("retire --satellite 32", "ids are below 32");
    for _ in 0..2 {
        environment.expect_success(&format!("retire --satellite {id}"));
    }
    wait_until("the process has ended", || !is_running(pid));
    conversation.send_message_with_retries(&user);
    wait_until_healthy(&environment, json!([id]));

    server.stop(Signal::TERM);
    let server = resume_cluster(&environment, &mut user);
    wait_until_healthy(&environment, json!([id]));
    environment.expect_error(&format!("node --satellite {id}"), "`zimra retire` has banned");

    let [disk, copy] =
        [&format!("zimra-data/satellites/{id}"), "copy"].map(|it| environment.get_path(it));
    fs::write(disk.join("marker"), "").unwrap();
    copy_directory(&disk, &copy);
    environment.expect_success(&format!("admit --satellite {id}"));
    wait_until_healthy(&environment, json!([]));
    assert!(!disk.join("marker").exists());

    server.stop(Signal::TERM);
    fs::remove_dir_all(&disk).unwrap();
    copy_directory(&copy, &disk);
    let _server = resume_cluster(&environment, &mut user);
    wait_until_healthy(&environment, json!([]));
    assert!(!disk.join("marker").exists());
    conversation.check_history(&user);
}

#[test]
fn retirement_is_refused_while_the_satellite_may_have_the_only_copy_and_then_ends_the_wait() {
    let Fixture { server: _server, user, mut conversation, voters, environment } = Fixture::new();
    let [lost, restarted, _] = voters[..] else { panic!("{voters:?}") };
    // A paused holder replaces no voter.
    send_signal(find_pid(&environment, lost).unwrap(), Signal::STOP);
    environment.expect_success(&format!("fault kill --satellite {restarted} --duration-ms 600000"));
    environment.expect_success(&format!("fault destroy --satellite {lost}"));
    for id in &voters {
        let command = format!("retire --satellite {id} --timeout 1");
        environment.expect_error(&command, "it may have the only copy of a write of");
    }
    let status = environment.get_status("");
    assert_eq!(status["retired"], json!([]));
    assert!(status["satellites"].as_array().unwrap().iter().all(|it| it["is_draining"] == false));

    environment.expect_success(&format!("fault kill --satellite {restarted} --duration-ms 1"));
    wait_until("the voter runs again", || find_pid(&environment, restarted).is_some());
    assert_eq!(environment.get_lagos_status()["state"], "unavailable");
    environment.expect_success(&format!("retire --satellite {lost}"));
    conversation.send_message_with_retries(&user);
    conversation.check_history(&user);
    wait_until_healthy(&environment, json!([lost]));
}

#[test]
fn no_satellite_is_retired_while_a_stopped_cell_may_have_its_archive_there() {
    let environment = &Environment::new();
    environment.extend_profile("archive_shard_count = 1");
    environment.extend_profile("archive_tail_age_s = 1");
    let server = environment.start_cluster("--time-scale 0.001");
    let [user, member] = ["ada", "rafi"].map(|handle| User::sign_up(&server, handle));
    Conversation::create(&user, &member).send_message(&user);
    environment.expect_success("status --wait-healthy");
    let cell = environment.get_lagos_status();
    let mut stopped = list_replica_ids(&cell);
    kill_satellites(environment, &stopped, UNLIMITED_MS);
    stopped.push(cell["standby"]["satellite"].clone());
    let config = ClusterConfig::load(&environment.get_path("zimra-data/cluster.toml")).unwrap();
    let holders = config.build_schedule().unwrap().get_archive_satellites(0);
    let holder = holders.into_iter().find(|it| !stopped.contains(&json!(it))).unwrap();
    let command = format!("retire --satellite {holder} --timeout 20");
    environment.expect_error(&command, "the archive behind the unavailable");
    assert_eq!(environment.get_status("")["retired"], json!([]));
}

/// The outdated holder has not restarted, so it still reports its store as compared with the others.
#[test]
fn archive_holder_is_not_retired_while_another_one_lacks_a_batch() {
    let environment = Environment::new();
    environment.extend_profile("archive_shard_count = 1");
    environment.extend_profile("archive_tail_age_s = 8");
    let server = environment.start_cluster("--time-scale 0.001");
    let [user, member] = ["ada", "rafi"].map(|handle| User::sign_up(&server, handle));
    let mut conversation = Conversation::create(&user, &member);
    environment.expect_success("status --wait-healthy");
    let config = ClusterConfig::load(&environment.get_path("zimra-data/cluster.toml")).unwrap();
    let [outdated, current, _] = config.build_schedule().unwrap().get_archive_satellites(0);
    environment
        .expect_success(&format!("fault cutoff --satellite {outdated} --duration-ms 600000"));
    wait_until("two holders have stored a batch", || {
        conversation.send_message_with_retries(&user);
        environment.get_status("")["metrics"]["archive_batches_total"].as_u64() > Some(0)
    });
    let command = format!("retire --satellite {current} --timeout 3");
    environment.expect_error(&command, "the only copy of a write of archive shard 0");
    environment.expect_success(&format!("retire --satellite {outdated}"));
    wait_until_healthy(&environment, json!([outdated]));
    conversation.check_history(&user);
}

/// Destroys the first holder of a file, restarts the next ones by `faults`, and tries to retire it.
fn retire_after_restarts(faults: &[&str], timeout_s: u32) -> Result<(), String> {
    let environment = Environment::new();
    environment.extend_profile("archive_shard_count = 1");
    let server = environment.start_cluster("--time-scale 0.001");
    let user = User::sign_up(&server, "ada");
    assert_eq!(crate::media::upload_file(&user, "file", "image/png", "content").0, 201);
    environment.expect_success("status --wait-healthy");
    let config = ClusterConfig::load(&environment.get_path("zimra-data/cluster.toml")).unwrap();
    let [destroyed, others @ ..] = config.build_schedule().unwrap().get_archive_satellites(0);
    environment.expect_success(&format!("fault destroy --satellite {destroyed}"));
    for (other, fault) in others.iter().zip(faults) {
        let get_pid = || find_pid(&environment, other.0.into());
        let pid = get_pid();
        environment.expect_success(&format!("fault {fault} --satellite {other} --duration-ms 100"));
        wait_until("the holder has restarted", || get_pid().is_some_and(|it| Some(it) != pid));
    }
    let output =
        environment.run_command(&format!("retire --satellite {destroyed} --timeout {timeout_s}"));
    output.status.success().then_some(()).ok_or(String::from_utf8_lossy(&output.stderr).into())
}

#[test]
fn destroyed_archive_holder_is_retired_after_another_has_restarted() {
    retire_after_restarts(&["kill"], 30).unwrap();
}

#[test]
#[should_panic(expected = "the only copy of a write of archive shard 0")]
fn destroyed_archive_holder_is_retired_after_both_others_have_restarted() {
    retire_after_restarts(&["kill"; 2], 10).unwrap();
}

#[test]
fn silent_archive_holder_is_not_retired_after_both_others_have_lost_their_disks() {
    let error = retire_after_restarts(&["empty-disk"; 2], 10).unwrap_err();
    assert!(error.contains("it may have the only copy"), "{error}");
}

#[test]
fn host_that_missed_a_retirement_does_not_start_the_satellite_and_can_be_drained() {
    let environment = create_three_host_cluster();
    let [first, _second, third] = start_healthy_hosts(&environment);
    let [user, member] = ["ada", "rafi"].map(|handle| User::sign_up(&first, handle));
    let mut conversation = Conversation::create(&user, &member);
    let status = environment.get_status("");
    let mut satellites = status["satellites"].as_array().unwrap().iter();
    let id = satellites.find(|it| it["host"] == "127.0.0.3").unwrap()["id"].as_u64().unwrap();
    third.stop(Signal::TERM);
    environment.expect_success(&format!("retire --satellite {id}"));
    let identity_path = environment.get_path(&format!("host-3/satellites/{id}/identity"));
    fs::remove_file(&identity_path).unwrap();

    let _third = start_host(&environment, 3);
    wait_until_healthy(&environment, json!([id]));
    environment.expect_success("drain --host 127.0.0.3 --timeout 60");
    environment.expect_success("drain --host 127.0.0.3 --undo");
    assert!(!identity_path.exists(), "a process has opened the retired disk");
    environment.expect_success(&format!("admit --satellite {id}"));
    wait_until_healthy(&environment, json!([]));
    conversation.send_message_with_retries(&user);
    conversation.check_history(&user);
}
