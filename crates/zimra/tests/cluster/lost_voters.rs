//! Voters that do not return: their replacement, and what `zimra status` says about their group.

use std::fs;

use rustix::process::Signal;
use serde_json::{Value, json};
use zimra_config::ClusterConfig;

use crate::harness::{Environment, Server, copy_directory, wait_until};
use crate::http::{PASSWORD, User};
use crate::operator_faults::{UNLIMITED_MS, kill_satellites, list_replica_ids};

/// Returns the first group in `list` of the cluster's status that has the field `kind`.
fn find_group(environment: &Environment, list: &str, kind: &str) -> Option<Value> {
    let groups = environment.get_status("")[list].as_array().unwrap().clone();
    groups.into_iter().find(|group| group.get(kind).is_some())
}

/// Starts a cluster with one directory shard and the account "ada", and returns the shard's voters.
fn start_cluster(environment: &Environment) -> (Server, User, Vec<Value>) {
    environment.extend_profile("directory_shard_count = 1");
    let server = environment.start_cluster("--time-scale 0.001");
    let ada = User::sign_up_with_retries(&server, "ada");
    environment.expect_success("status --wait-healthy");
    let config = ClusterConfig::load(&environment.get_path("zimra-data/cluster.toml")).unwrap();
    let voters = config.build_schedule().unwrap().get_directory_satellites(0);
    (server, ada, voters.map(|voter| json!(voter)).into())
}

fn wait_for_sign_in(user: &User) {
    let body = json!({"handle": "ada", "password": PASSWORD});
    wait_until("the sign-in succeeds", || {
        user.with_token("").send_request("POST", "/v1/sessions", "", body.clone()).0 == 201
    });
}

fn sort_ids(ids: &[Value]) -> Value {
    let mut ids = ids.to_vec();
    ids.sort_by_key(Value::as_u64);
    ids.into()
}

#[test]
fn directory_shard_replaces_a_lost_voter_and_then_survives_a_restart() {
    let environment = &Environment::new();
    let (_server, ada, voters) = start_cluster(environment);
    kill_satellites(environment, &voters[..1], UNLIMITED_MS);
    wait_until("the voter is replaced", || {
        let status = environment.get_status("");
        let groups = json!([status["unavailable"], status["under_replicated"]]);
        !groups.to_string().contains("directory_shard")
    });
    kill_satellites(environment, &voters[1..2], 1);
    wait_for_sign_in(&ada);
}

#[test]
fn directory_shard_that_has_lost_every_replica_names_its_voters_and_is_recovered() {
    let environment = &Environment::new();
    let (_server, ada, voters) = start_cluster(environment);
    kill_satellites(environment, &voters, UNLIMITED_MS);
    let shard = find_group(environment, "unavailable", "directory_shard").unwrap();
    assert_eq!(shard["unreachable"], sort_ids(&voters));

    for id in &voters {
        fs::remove_dir_all(environment.get_path(&format!("zimra-data/satellites/{id}"))).unwrap();
    }
    kill_satellites(environment, &voters, 1);
    wait_until("the slots are refilled", || environment.get_status("")["unreachable"] == json!([]));
    let shard = find_group(environment, "unavailable", "directory_shard").unwrap();
    assert_eq!(shard["unreachable"], sort_ids(&voters));
    environment.expect_success("recover --directory-shard 0 --accept-data-loss");
    environment.expect_success("status --wait-healthy");
    wait_for_sign_in(&ada);
}

#[test]
fn status_names_the_lost_voters_of_a_cell_after_the_schedule_has_moved_on() {
    let environment = &Environment::new();
    let server = environment.start_cluster("--time-scale 2");
    User::sign_up_with_retries(&server, "ada");
    let mut lost = Vec::new();
    wait_until("the cell has three replicas after a handoff, long before the next", || {
        let cell = environment.get_lagos_status();
        lost = list_replica_ids(&cell);
        cell["lease_number"].as_u64() > Some(1)
            && cell["next_handoff_ms"].as_u64() > Some(2000)
            && lost.len() == 3
    });
    kill_satellites(environment, &lost, UNLIMITED_MS);
    let mut cell = Value::Null;
    wait_until("another satellite is scheduled", || {
        cell = environment.get_lagos_status();
        !lost.contains(&cell["scheduled_owner"])
    });
    assert_eq!((&cell["state"], &cell["unreachable"]), (&json!("unavailable"), &sort_ids(&lost)));
}

#[test]
fn recovery_of_all_groups_fails_for_a_cell_that_waits_for_one_voter() {
    let environment = &Environment::new();
    let (_server, _, _) = start_cluster(environment);
    let voters = list_replica_ids(&environment.get_lagos_status());
    kill_satellites(environment, &voters, UNLIMITED_MS);
    kill_satellites(environment, &voters[1..], 1);
    wait_until("two voters run again", || {
        environment.get_lagos_status()["unreachable"] == json!(voters[..1])
    });
    environment.expect_error("recover --all --accept-data-loss --timeout 3", "still unavailable");
}

/// Cells that share a satellite with the directory keep a newer log, but they cannot all share one.
#[test]
fn status_says_that_a_cell_is_rolled_back_until_its_recovery() {
    let environment = &Environment::new();
    let (server, _, directory_voters) = start_cluster(environment);
    let sign_up_everywhere = |server: &Server, prefix: &str| {
        let user = User::sign_up_with_retries(server, prefix).with_token("");
        for longitude in (-180..180).step_by(45) {
            let handle = format!("{prefix}{}", longitude + 180);
            let body = json!({"handle": handle, "password": PASSWORD, "latitude": 0, "longitude": longitude});
            wait_until("the sign-up succeeds", || {
                user.send_request("POST", "/v1/accounts", "", body.clone()).0 == 201
            });
        }
    };
    sign_up_everywhere(&server, "early");
    server.stop(Signal::TERM);
    let [satellites, backup] =
        ["zimra-data/satellites", "backup"].map(|it| environment.get_path(it));
    copy_directory(&satellites, &backup);
    let server = environment.start_cluster("");
    sign_up_everywhere(&server, "lost");
    let restored = (0..environment.list_pids().len()).map(|id| json!(id));
    let restored = Vec::from_iter(restored.filter(|id| !directory_voters.contains(id)));
    kill_satellites(environment, &restored, UNLIMITED_MS);
    for name in restored.iter().map(Value::to_string) {
        fs::remove_dir_all(satellites.join(&name)).unwrap();
        copy_directory(&backup.join(&name), &satellites.join(&name));
    }
    kill_satellites(environment, &restored, 1);

    let mut cell = String::new();
    wait_until("a cell is listed as rolled back", || {
        let groups = environment.get_status("")["unavailable"].as_array().unwrap().clone();
        let group = groups.iter().find(|group| group["is_rolled_back"] == true);
        group.map(|group| cell = group["cell"].as_str().unwrap().into()).is_some()
    });
    for arguments in ["status".to_owned(), format!("status --cell {cell}")] {
        let output = String::from_utf8(environment.run_command(&arguments).stdout).unwrap();
        assert!(output.contains("rolled back: "), "{output}");
    }
    environment.expect_error("recover --all --accept-data-loss --timeout 5", "is rolled back");
    environment.expect_success(&format!("recover --cell {cell} --accept-data-loss"));
    let status = environment.get_status(&format!("--cell {cell}"));
    assert_eq!((&status["state"], &status["is_rolled_back"]), (&json!("available"), &json!(false)));
}
