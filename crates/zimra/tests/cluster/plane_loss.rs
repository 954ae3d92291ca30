//! Standby copies: their health, `zimra recover --plane`, and a cell that has lost its copy too.

use std::thread;

use rustix::process::Signal;
use serde_json::{Value, json};
use zimra_protocol::timing::MAX_STANDBY_LAG;

use crate::harness::{Environment, LAGOS, Server, send_signal, wait_until};
use crate::http::{Conversation, User};
use crate::operator_faults::{UNLIMITED_MS, kill_satellites, list_replica_ids};

/// A cluster without handoffs, with one conversation in Lagos.
struct Fixture {
    server: Server,
    user: User,
    conversation: Conversation,
    environment: Environment,
    /// Of the cell's holder.
    plane: u64,
}

impl Fixture {
    fn new() -> Self {
        let environment = Environment::new();
        environment.extend_profile("archive_tail_age_s = 1");
        let server = environment.start_cluster("--time-scale 0.001");
        let [user, member] = ["ada", "rafi"].map(|handle| User::sign_up(&server, handle));
        let mut conversation = Conversation::create(&user, &member);
        conversation.send_message(&user);
        environment.expect_success("status --wait-healthy");
        let plane = environment.get_lagos_status()["owner"]["plane"].as_u64().unwrap();
        Self { server, user, conversation, environment, plane }
    }

    /// Destroys the satellites that `is_lost` selects. They are paused first, so none replaces another.
    fn destroy_satellites(&self, is_lost: impl Fn(&Value) -> bool) {
        let status = self.environment.get_status("");
        let lost = status["satellites"].as_array().unwrap().iter().filter(|it| is_lost(it));
        lost.clone().for_each(|it| send_signal(it["pid"].as_u64().unwrap(), Signal::STOP));
        for satellite in lost {
            self.environment
                .expect_success(&format!("fault destroy --satellite {}", satellite["id"]));
        }
    }

    fn get_standby(&self) -> Value {
        self.environment.get_lagos_status()["standby"]["satellite"].take()
    }
}

#[test]
fn destroyed_plane_is_recovered_with_every_write_that_was_5_s_old() {
    let mut fixture = Fixture::new();
    let command = format!("recover --plane {}", fixture.plane);
    let confirmed_command = format!("{command} --accept-data-loss");
    fixture.environment.expect_error(&command, "--accept-data-loss");
    fixture.environment.expect_error(&confirmed_command, "is not lost");
    fixture.environment.expect_error("recover --plane 4 --accept-data-loss", "must be below 4");
    fixture.conversation.send_message(&fixture.user);
    thread::sleep(MAX_STANDBY_LAG);
    // The copy must come from its disk.
    let standby = fixture.get_standby();
    fixture.destroy_satellites(|it| it["plane"] == fixture.plane);
    let Fixture { server, user, mut conversation, environment, .. } = fixture;
    environment.expect_success(&format!("fault power-loss --satellite {standby} --duration-ms 1"));
    wait_until("the standby runs again", || {
        environment.get_lagos_status()["standby"] == json!({"satellite": standby, "lag_ms": null})
    });
    environment.expect_error(&format!("retire --satellite {standby} --timeout 0"), "the only copy");

    for _ in 0..2 {
        environment.expect_success(&confirmed_command);
    }
    conversation.skip_sequences_through(1_000_000_000);
    conversation.send_message_with_retries(&user);
    conversation.check_history(&user);
    assert_ne!(User::sign_up_with_retries(&server, "noor").account_id, user.account_id);
    environment.expect_success("status --wait-healthy");
    assert_eq!(environment.get_status("")["retired"].as_array().unwrap().len(), 8);
}

#[test]
fn recovery_of_a_plane_leaves_the_cell_of_another_stopped_plane_alone() {
    let Fixture { server: _server, user, mut conversation, environment, plane } = Fixture::new();
    let cell = environment.get_lagos_status();
    let (status, voters) = (environment.get_status(""), list_replica_ids(&cell));
    let satellites = status["satellites"].as_array().unwrap();
    let standby = satellites.iter().find(|it| it["id"] == cell["standby"]["satellite"]).unwrap();
    let lost_plane = (0..4).find(|it| *it != plane && standby["plane"] != *it).unwrap();
    let lost = satellites.iter().filter(|it| it["plane"] == lost_plane).map(|it| it["id"].clone());
    kill_satellites(&environment, &Vec::from_iter(lost.chain(voters.clone())), UNLIMITED_MS);
    let output =
        environment.read_output(&format!("recover --plane {lost_plane} --accept-data-loss"));
    assert!(!output.contains("Recovered cell"), "{output}");
    kill_satellites(&environment, &voters, 1);
    conversation.send_message_with_retries(&user);
    conversation.check_history(&user);
}

#[test]
fn recovery_from_a_killed_holder_keeps_the_number_of_its_last_message() {
    let Fixture { server: _server, user, mut conversation, environment, .. } = Fixture::new();
    let cell = environment.get_lagos_status();
    let (holder, replicas) = (&cell["owner"], list_replica_ids(&cell));
    let message = conversation.send_message(&user);
    for replica in [holder].into_iter().chain(cell["replicas"].as_array().unwrap()) {
        send_signal(replica["pid"].as_u64().unwrap(), Signal::STOP);
    }
    kill_satellites(&environment, &replicas, UNLIMITED_MS);
    kill_satellites(&environment, &[cell["standby"]["satellite"].clone()], UNLIMITED_MS);
    kill_satellites(&environment, &[holder["id"].clone()], 1);
    wait_until("the holder runs again", || {
        environment.get_status("")["satellites"][holder["id"].as_u64().unwrap() as usize]["pid"]
            .is_u64()
    });
    environment.expect_success(&format!("recover --at {LAGOS} --accept-data-loss"));
    conversation.check_history(&user);
    assert_eq!(user.get("/v1/conversations")["items"][0]["last_sequence"], message["sequence"]);
}

#[test]
fn cluster_is_unhealthy_until_a_cut_off_standby_is_replaced() {
    let fixture = Fixture::new();
    let (environment, standby) = (&fixture.environment, fixture.get_standby());
    environment.expect_success(&format!("fault cutoff --satellite {standby} --duration-ms 600000"));
    wait_until("the copy lags", || {
        let status = environment.get_status("");
        status["lagging_standbys"][0]["standby"]["satellite"] == standby
            && status["healthy"] == false
    });
    wait_until("no copy lags", || environment.get_status("")["lagging_standbys"] == json!([]));
    assert_ne!(fixture.get_standby(), standby);
}

#[test]
fn cell_without_any_copy_is_created_again_with_new_ids() {
    let fixture = Fixture::new();
    let mut lost = list_replica_ids(&fixture.environment.get_lagos_status());
    lost.push(fixture.get_standby());
    fixture.destroy_satellites(|it| lost.contains(&it["id"]));
    let Fixture { server, user, environment, .. } = fixture;
    for selection in ["--all".to_owned(), format!("--at {LAGOS}")] {
        let command = format!("recover {selection} --accept-data-loss");
        environment.expect_error(&command, "pass --create-empty");
    }
    environment.expect_success("recover --all --accept-data-loss --create-empty");
    let newcomer = User::sign_up_with_retries(&server, "noor");
    let path = format!("/v1/accounts/{}", user.account_id);
    assert_eq!(newcomer.send_request("GET", &path, "", Value::Null).0, 404);
    assert_eq!(user.send_request("GET", "/v1/accounts/me", "", Value::Null).0, 401);
    let peer = User::sign_up(&server, "tariq");
    let mut conversation = Conversation::create(&newcomer, &peer);
    conversation.send_message(&newcomer);
    conversation.check_history(&peer);
}
