//! Clusters on several hosts, and the operator's commands.

use std::collections::BTreeSet;
use std::time::Duration;
use std::{array, fs, thread};

use rustix::process::Signal;
use serde_json::json;

use crate::faults::Fixture;
use crate::harness::{DHAKA, Environment, LAGOS, Server, wait_until};
use crate::http::{Conversation, User, get_text};
use crate::operator_faults::retire_silent_satellites;

/// Starts the host 127.0.0.`number` with a data directory of its own.
pub(crate) fn start_host(environment: &Environment, number: u8) -> Server {
    environment.start_server(&format!(
        "up --profile zimra-data/cluster.toml --host 127.0.0.{number} --data-dir host-{number}"
    ))
}

fn list_voter_hosts(environment: &Environment) -> BTreeSet<String> {
    let status = environment.get_lagos_status();
    let voters = status["replicas"].as_array().unwrap().iter().chain([&status["owner"]]);
    voters.map(|voter| get_text(voter, "host")).collect()
}

/// Starts the hosts from 127.0.0.1, and waits until the cluster is healthy.
pub(crate) fn start_healthy_hosts<const COUNT: usize>(
    environment: &Environment,
) -> [Server; COUNT] {
    let hosts = array::from_fn(|index| start_host(environment, index as u8 + 1));
    environment.expect_success("status --wait-healthy");
    hosts
}

pub(crate) fn initialize_cluster(environment: &Environment, host_count: u8) {
    let hosts: Vec<_> = (1..=host_count).map(|number| format!("127.0.0.{number}")).collect();
    let hosts = hosts.join(",");
    environment.expect_success(&format!(
        "init --profile profile.toml --hosts {hosts} --output zimra-data"
    ));
}

pub(crate) fn create_three_host_cluster() -> Environment {
    let environment = Environment::new();
    initialize_cluster(&environment, 3);
    environment
}

#[test]
fn rolling_restart_shows_users_no_error() {
    let environment = create_three_host_cluster();
    let hosts = [1, 2, 3].map(|number| (number, start_host(&environment, number)));
    environment.expect_success("status --wait-healthy");
    let lagos = environment.start_terminal(LAGOS);
    let dhaka = environment.start_terminal(DHAKA);
    let users = [User::sign_up(&lagos, "ada"), User::sign_up(&dhaka, "rafi")];
    let mut conversation = Conversation::create(&users[0], &users[1]);
    let restart_host = |(number, host): (u8, Server)| {
        environment.expect_success(&format!("drain --host 127.0.0.{number} --timeout 60"));
        assert!(host.stop(Signal::TERM).success());
        let host = start_host(&environment, number);
        environment.expect_success("status --wait-healthy");
        host
    };
    let _hosts = thread::scope(|scope| {
        let restart = scope.spawn(|| hosts.map(restart_host));
        for user in users.iter().cycle().take_while(|_| !restart.is_finished()) {
            let text = get_text(&conversation.send_message(user), "text");
            user.post("/v1/posts", &text, json!({"text": text}));
            assert_eq!(user.get("/v1/feed")["items"][0]["text"], text);
            user.get("/v1/accounts/lookup?handle=ada");
        }
        restart.join().unwrap()
    });
    users.iter().for_each(|user| conversation.check_history(user));
}

#[test]
fn satellite_refuses_data_that_another_placement_wrote() {
    let environment = create_three_host_cluster();
    environment.start_server("up --host 127.0.0.1").stop(Signal::TERM);
    for (old, new, expected) in [
        (r#"1", "127.0.0.2""#, r#"2", "127.0.0.1""#, "`hosts.127.0.0.1` is index 1"),
        (r#""127.0.0.3""#, r#""127.0.0.3", "127.0.0.4""#, "`hosts` is a list of 4"),
        ("slots_per_plane = 8", "slots_per_plane = 9", "`constellation.slots_per_plane` is 9"),
        ("archive_shard_count = 8", "archive_shard_count = 9", "`archive_shard_count` is 9"),
        ("directory_shard_count = 2", "directory_shard_count = 3", "`directory_shard_count` is 3"),
    ] {
        environment.edit_file("zimra-data/cluster.toml", old, new);
        environment.expect_error("node --satellite 0", expected);
        environment.expect_error("up --host 127.0.0.1 --no-terminal", expected);
        environment.edit_file("zimra-data/cluster.toml", new, old);
    }
}

#[test]
fn host_is_drained_and_replaced_without_losing_a_message() {
    let environment = create_three_host_cluster();
    environment.expect_error("up --profile zimra-data/cluster.toml --no-terminal", "pass --host");
    let [first, second, third] = [1, 2, 3].map(|number| start_host(&environment, number));
    environment.expect_success("status --wait-healthy");
    let mut ada = User::sign_up(&first, "ada");
    let mut conversation = Conversation::create(&ada, &User::sign_up(&second, "chidi"));
    conversation.send_message(&ada);
    assert_eq!(list_voter_hosts(&environment).len(), 3);

    environment.expect_error("replace --host 127.0.0.3 --with 127.0.0.4", "still runs satellites");
    environment.expect_success("drain --host 127.0.0.3 --timeout 60");
    assert!(!list_voter_hosts(&environment).contains("127.0.0.3"));
    environment.expect_success("status --wait-healthy 20");
    third.stop(Signal::TERM);
    conversation.send_message(&ada);

    environment.expect_success("replace --host 127.0.0.3 --with 127.0.0.4");
    let fourth = start_host(&environment, 4);
    let _restarted = [(1, first), (2, second)].map(|(number, host)| {
        host.stop(Signal::TERM);
        start_host(&environment, number)
    });
    environment.expect_success("status --wait-healthy");
    ada.set_terminal(&fourth);
    conversation.send_message(&ada);
    conversation.check_history(&ada);
    assert_eq!(ada.get("/v1/accounts/lookup?handle=ada")["account_id"], ada.account_id);
}

#[test]
fn credential_of_another_cluster_is_refused() {
    let environment = Environment::new();
    let _server = environment.start_cluster("");
    environment.expect_success("init --profile profile.toml --hosts 127.0.0.1 --output other");
    let status = environment.get_status("--data-dir other");
    assert!(get_text(&status["satellites"][0], "error").contains("another cluster"), "{status}");
    fs::remove_file(environment.get_path("zimra-data/credentials/admin.pem")).unwrap();
    environment.expect_error("fault kill --satellite 0", "admin.pem");
}

#[test]
fn cell_that_lost_two_replicas_serves_again_after_an_explicit_override() {
    let Fixture { environment, user, conversation, .. } = &mut Fixture::new();
    let recover = format!("recover --at {LAGOS}");
    environment.expect_error(&format!("{recover} --accept-data-loss"), "needs no recovery");
    for replica in environment.get_lagos_status()["replicas"].as_array().unwrap() {
        environment.expect_success(&format!(
            "fault kill --satellite {} --duration-ms 600000",
            replica["id"]
        ));
    }
    wait_until("the cell is unavailable", || {
        environment.get_lagos_status()["state"] == "unavailable"
    });
    environment.expect_error(&recover, "--accept-data-loss");
    environment.expect_success(&format!("{recover} --accept-data-loss"));
    conversation.skip_sequences_through(1_000_000_000);
    conversation.send_message_with_retries(user);
    conversation.check_history(user);
}

#[test]
fn recovery_continues_from_the_newest_log_and_not_from_a_retired_replica() {
    let Fixture { environment, user, conversation, .. } = &mut Fixture::new();
    let kill_satellite = |id: u64, duration_ms: u32| {
        environment
            .expect_success(&format!("fault kill --satellite {id} --duration-ms {duration_ms}"));
    };
    let list_followers = || -> BTreeSet<_> {
        let status = environment.get_lagos_status();
        status["replicas"].as_array().unwrap().iter().map(|it| it["id"].as_u64().unwrap()).collect()
    };
    environment.expect_success("status --wait-healthy");
    let first_followers = list_followers();
    let retired = *first_followers.first().unwrap();
    kill_satellite(retired, 600_000);
    wait_until("the follower is replaced", || !list_followers().contains(&retired));
    let survivor = *list_followers().difference(&first_followers).last().unwrap();
    let slow_follower = first_followers.last().unwrap();
    environment.expect_success(&format!(
        "fault slow-disk --satellite {slow_follower} --duration-ms 600000"
    ));
    wait_until("the survivor has an acknowledged message", || {
        let message = conversation.send_message(user);
        message["receipt"]["stored_on"].as_array().unwrap().contains(&json!(survivor))
    });
    let status = environment.get_lagos_status();
    let learners = status["learners"].as_array().unwrap().iter().map(|id| id.as_u64().unwrap());
    let lost = list_followers().into_iter().chain(learners).chain(status["owner"]["id"].as_u64());
    lost.filter(|id| ![survivor, retired].contains(id)).for_each(|id| kill_satellite(id, 600_000));
    kill_satellite(retired, 1);
    wait_until("the retired satellite answers, and the cell is unavailable", || {
        environment.get_status("")["satellites"][retired as usize]["pid"].is_u64()
            && environment.get_lagos_status()["state"] == "unavailable"
    });
    environment.expect_success(&format!("recover --at {LAGOS} --accept-data-loss"));
    conversation.skip_sequences_through(1_000_000_000);
    conversation.send_message_with_retries(user);
    conversation.check_history(user);
}

/// Stops the first two of three hosts, recovers all groups on the third, and returns that.
fn recover_on_the_last_host(environment: &Environment) -> Server {
    let [first, second, third] = start_healthy_hosts(environment);
    // A recovered shard permits no new cell while the other hosts are down.
    User::sign_up(&third, "chidi");
    environment.expect_success("status --wait-healthy");
    [first, second].into_iter().for_each(|host| _ = host.stop(Signal::TERM));
    wait_until("both directory shards and the cell are unavailable", || {
        environment.get_status("")["unavailable"].as_array().unwrap().len() == 3
    });
    for shard in 0..2 {
        environment
            .expect_success(&format!("recover --directory-shard {shard} --accept-data-loss"));
    }
    environment.expect_success(&format!("recover --at {LAGOS} --accept-data-loss"));
    third
}

#[test]
fn recovered_directory_shard_commits_once_the_lost_hosts_return_on_empty_disks() {
    let environment = create_three_host_cluster();
    recover_on_the_last_host(&environment).stop(Signal::TERM);
    let third = start_host(&environment, 3);
    let _hosts = [1, 2].map(|number| {
        fs::remove_dir_all(environment.get_path(&format!("host-{number}"))).unwrap();
        start_host(&environment, number)
    });
    environment.expect_success("status --wait-healthy");
    let ada = User::sign_up_with_retries(&third, "ada");
    assert_eq!(ada.get("/v1/accounts/lookup?handle=ada")["account_id"], ada.account_id);
}

#[test]
fn recovered_directory_shard_commits_and_survives_a_restart_on_the_last_host() {
    let environment = create_three_host_cluster();
    let third = recover_on_the_last_host(&environment);
    retire_silent_satellites(&environment);
    let mut ada = User::sign_up_with_retries(&third, "ada");

    third.stop(Signal::TERM);
    let third = start_host(&environment, 3);
    ada.set_terminal(&third);
    let path = "/v1/accounts/lookup?handle=ada";
    wait_until("the shard is served", || ada.send_request("GET", path, "", json!(null)).0 != 503);
    assert_eq!(ada.get(path)["account_id"], ada.account_id);
}

#[test]
fn suspended_account_cannot_write_until_it_is_reinstated() {
    let Fixture { environment, user, peer, conversation, .. } = &mut Fixture::new();
    environment.expect_error("suspend nobody", "not_found");
    environment.expect_success("suspend @Ada");
    let (status, problem) = user.send_request("POST", "/v1/posts", "key", json!({"text": "text"}));
    assert_eq!((status, &problem["code"]), (403, &json!("suspended")));
    // The account is the group's only admin, so the other member's promotion is the next record.
    let sequence = conversation.wait_for_promotion(peer);
    conversation.skip_sequences_through(sequence);
    environment.expect_success(&format!("suspend --undo --account-id {}", user.account_id));
    conversation.send_message(user);
}

#[test]
fn status_lists_a_cell_without_any_reachable_replica() {
    let Fixture { environment, .. } = &Fixture::new();
    let cell = environment.get_lagos_status();
    for voter in cell["replicas"].as_array().unwrap().iter().chain([&cell["owner"]]) {
        environment.expect_success(&format!(
            "fault kill --satellite {} --duration-ms 600000",
            voter["id"]
        ));
    }
    wait_until("the cell is listed as unavailable", || {
        environment.get_status("")["unavailable"].to_string().contains(&get_text(&cell, "cell"))
    });
}

#[test]
fn second_host_is_not_safe_to_stop_while_a_directory_shard_needs_it() {
    let environment = create_three_host_cluster();
    let _hosts = [1, 2, 3].map(|number| start_host(&environment, number));
    environment.expect_success("status --wait-healthy");
    environment.expect_success("drain --host 127.0.0.3 --timeout 60");
    environment.expect_error("drain --host 127.0.0.2 --timeout 3", "directory shard");
}

#[test]
fn drain_of_one_of_two_hosts_is_refused_at_once() {
    let environment = Environment::new();
    initialize_cluster(&environment, 2);
    environment.expect_error("drain --host 127.0.0.1 --timeout 1", "has only two hosts");
}

#[test]
fn second_drain_of_three_hosts_leaves_the_voters_on_two() {
    let environment = create_three_host_cluster();
    let hosts = start_healthy_hosts::<3>(&environment);
    User::sign_up(&hosts[0], "ada");
    environment.expect_success("drain --host 127.0.0.3 --timeout 60");
    environment.expect_error("drain --host 127.0.0.2 --timeout 3", "the drain has not started");
    environment.expect_success("status --wait-healthy");
    assert_eq!(list_voter_hosts(&environment).len(), 2);
}

#[test]
fn second_of_five_hosts_is_not_safe_to_stop_while_an_archive_shard_needs_it() {
    let environment = Environment::new();
    initialize_cluster(&environment, 5);
    let [first, _others @ ..] = start_healthy_hosts::<5>(&environment);
    environment.expect_success("drain --host 127.0.0.1 --timeout 60");
    first.stop(Signal::TERM);
    wait_until("only archive shards depend on the host", || {
        let output = environment.run_command("drain --host 127.0.0.3 --timeout 1");
        assert!(!output.status.success(), "the host is reported as safe to stop");
        String::from_utf8(output.stderr).unwrap().contains("1s: archive shard")
    });
}

#[test]
fn cell_with_two_voters_on_one_host_is_under_replicated_once_the_drain_ends() {
    let environment = create_three_host_cluster();
    let hosts = start_healthy_hosts::<3>(&environment);
    User::sign_up(&hosts[0], "ada");
    environment.expect_success("drain --host 127.0.0.3 --timeout 60");
    environment.expect_success("status --wait-healthy");
    let status = environment.get_status("");
    // A full disk declines replicas, which prolongs the time before the host has a voter again.
    let fill_disks = |duration_ms: u32| {
        let satellites = status["satellites"].as_array().unwrap().iter();
        for satellite in satellites.filter(|satellite| satellite["host"] == "127.0.0.3") {
            let target = format!("--satellite {} --duration-ms {duration_ms}", satellite["id"]);
            environment.expect_success(&format!("fault full-disk {target}"));
        }
    };
    fill_disks(600_000);
    environment.expect_success("drain --host 127.0.0.3 --undo");
    wait_until("the cell is listed with three reachable voters", || {
        let status = environment.get_status("");
        let mut groups = status["under_replicated"].as_array().unwrap().iter();
        groups.any(|group| group["cell"].is_string() && group["unreachable"] == json!([]))
    });
    fill_disks(0);
    environment.expect_success("status --wait-healthy");
    assert_eq!(list_voter_hosts(&environment).len(), 3);
}

#[test]
fn cell_that_lost_every_replica_is_unavailable_and_not_absent() {
    let environment = Environment::new();
    let server = environment.start_cluster("--time-scale 0.001");
    User::sign_up(&server, "ada");
    environment.expect_success("status --wait-healthy");
    let status = environment.get_lagos_status();
    server.stop(Signal::TERM);
    let voters = status["replicas"].as_array().unwrap().iter().chain([&status["owner"]]);
    let ids = voters.map(|voter| &voter["id"]).chain(status["learners"].as_array().unwrap());
    for id in ids {
        fs::remove_dir_all(environment.get_path(&format!("zimra-data/satellites/{id}"))).unwrap();
    }
    let _server = environment.start_server("up");
    assert_eq!(environment.get_lagos_status()["state"], "unavailable");
    assert_eq!(environment.get_status(&format!("--at {DHAKA}"))["state"], "absent");
}

#[test]
fn second_recovery_on_another_host_issues_no_number_of_the_first_again() {
    check_two_recoveries(Environment::expect_success);
}

#[test]
fn second_recovery_counts_a_first_one_whose_command_was_killed() {
    check_two_recoveries(|environment, command| {
        let mut run_duration = Duration::ZERO;
        wait_until("a killed command has recovered the cell", || {
            run_duration += Duration::from_millis(500);
            let mut process = environment.build_command(command).spawn().unwrap();
            thread::sleep(run_duration);
            process.kill().and_then(|()| process.wait()).unwrap();
            thread::sleep(Duration::from_secs(4));
            environment.get_lagos_status()["state"] != "unavailable"
        });
    });
}

fn check_two_recoveries(run_command: impl Fn(&Environment, &str)) {
    let environment = create_three_host_cluster();
    let [first, second, third] = start_healthy_hosts(&environment);
    let mut ada = User::sign_up(&first, "ada");
    let mut conversation = Conversation::create(&ada, &User::sign_up(&first, "chidi"));
    conversation.send_message(&ada);
    let get_lease_number = || environment.get_lagos_status()["lease_number"].as_u64().unwrap();
    let lease_number = get_lease_number();
    wait_until("every voter has the message", || get_lease_number() >= lease_number + 3);
    environment.expect_success("status --wait-healthy");
    let mut recover_on = |host: &Server, sequence_floor| {
        wait_until("the cell is unavailable", || {
            environment.get_lagos_status()["state"] == "unavailable"
        });
        run_command(&environment, &format!("recover --at {LAGOS} --accept-data-loss"));
        ada.set_terminal(host);
        conversation.skip_sequences_through(sequence_floor);
        conversation.send_message_with_retries(&ada);
    };
    [second, third].into_iter().for_each(|host| _ = host.stop(Signal::KILL));
    recover_on(&first, 1_000_000_000);
    first.stop(Signal::TERM);
    recover_on(&start_host(&environment, 2), 2_000_000_000);
}
