//! Every host of a cluster, or every satellite, is replaced by an empty one, under load.

use std::sync::Mutex;
use std::thread;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{DHAKA, Environment, LAGOS, SATELLITE_COUNT, Server, wait_until};
use crate::http::{Conversation, PASSWORD, User, get_text};
use crate::maintenance::{initialize_cluster, start_healthy_hosts, start_host};

/// Keeps the users within their rate limit.
const WRITE_INTERVAL: Duration = Duration::from_millis(50);
const LOCATIONS: [&str; 4] = [LAGOS, DHAKA, "40.7,15.0", "35.7,139.7"];
const HANDLES: [&str; 4] = ["ada", "rafi", "gina", "yuki"];

/// Two users in different cells, and all of their acknowledged writes.
struct Workload {
    users: [User; 2],
    conversation: Conversation,
    posts: Vec<Value>,
}

impl Workload {
    fn new(terminals: [&Server; 2], handles: [&str; 2]) -> Self {
        let users = [0, 1].map(|it| User::sign_up_with_retries(terminals[it], handles[it]));
        Self { conversation: Conversation::create(&users[0], &users[1]), users, posts: Vec::new() }
    }

    fn set_terminal(&mut self, terminal: &Server) {
        self.users.iter_mut().for_each(|user| user.set_terminal(terminal));
    }

    fn write_records(&mut self) {
        for user in &self.users {
            self.conversation.send_message_with_retries(user);
            let text = format!("post-{}", self.posts.len());
            wait_until("a post is acknowledged", || {
                let (status, post) =
                    user.send_request("POST", "/v1/posts", &text, json!({"text": text}));
                assert!(matches!(status, 201 | 503), "{status}: {post}");
                self.posts.extend((status == 201).then_some(post));
                status == 201
            });
        }
    }

    fn check_records(&self) {
        self.users.iter().for_each(|user| self.conversation.check_history(user));
        for (index, post) in self.posts.iter().enumerate() {
            let path = format!("/v1/posts/{}", get_text(post, "post_id"));
            wait_until("a post is read within the rate limit", || {
                let (status, post) =
                    self.users[index % 2].send_request("GET", &path, "", Value::Null);
                assert!(status == 429 || post["text"] == format!("post-{index}"), "{post}");
                status == 200
            });
        }
    }
}

/// Returns two workloads whose records are archived. It needs `archive_tail_age_s = 0`.
fn archive_first_records(environment: &Environment, terminals: &[Server; 4]) -> [Workload; 2] {
    let mut workloads = [0, 2].map(|index| {
        Workload::new(
            [&terminals[index], &terminals[index + 1]],
            [HANDLES[index], HANDLES[index + 1]],
        )
    });
    for _ in 0..10 {
        workloads.iter_mut().for_each(Workload::write_records);
    }
    for user in workloads.iter().flat_map(|workload| &workload.users) {
        // This size makes a batch due.
        user.post("/v1/posts", "long", json!({"text": "x".repeat(5000)}));
    }
    wait_until("the records are archived", || {
        environment.get_status("")["metrics"]["archive_records_total"].as_u64() >= Some(84)
    });
    workloads
}

/// Runs `procedure` on another thread, and writes records to `workload` until it ends.
fn write_during(workload: &Mutex<Workload>, procedure: impl FnOnce() + Send) {
    thread::scope(|scope| {
        let procedure = scope.spawn(procedure);
        while !procedure.is_finished() {
            workload.lock().unwrap().write_records();
            thread::sleep(WRITE_INTERVAL);
        }
    });
}

#[test]
fn replacing_every_host_as_fast_as_the_status_permits_loses_nothing() {
    let environment = Environment::new();
    // The idle users' records are archived first, and no request touches their cells until the end.
    environment.extend_profile("archive_tail_age_s = 0");
    initialize_cluster(&environment, 3);
    let hosts = start_healthy_hosts::<3>(&environment);
    let terminals = LOCATIONS.map(|it| environment.start_terminal(it));
    let [mut active, idle] = archive_first_records(&environment, &terminals);
    drop(terminals);
    hosts.into_iter().for_each(|host| _ = host.stop(Signal::TERM));
    // Audits are now 10 minutes apart, so they do not repair a holder between two replacements.
    environment.edit_file("zimra-data/cluster.toml", "tail_age_s = 0", "tail_age_s = 60");

    let mut hosts = Vec::from_iter((1..).zip(start_healthy_hosts::<3>(&environment)));
    active.set_terminal(&hosts[2].1);
    let active = Mutex::new(active);
    let replace_hosts = || {
        for new_number in 4..=6 {
            let (old_number, old_host) = hosts.remove(0);
            let [old, new] = [old_number, new_number].map(|it| format!("127.0.0.{it}"));
            environment.expect_success(&format!("drain --host {old} --timeout 60"));
            old_host.stop(Signal::TERM);
            environment.expect_success(&format!("replace --host {old} --with {new}"));
            let new_host = start_host(&environment, new_number);
            active.lock().unwrap().set_terminal(&new_host);
            for (number, host) in std::mem::take(&mut hosts) {
                host.stop(Signal::TERM);
                hosts.push((number, start_host(&environment, number)));
            }
            hosts.push((new_number, new_host));
            environment.expect_success("status --wait-healthy");
        }
    };
    write_during(&active, replace_hosts);
    for mut workload in [idle, active.into_inner().unwrap()] {
        workload.set_terminal(&hosts[2].1);
        workload.check_records();
    }
}

#[test]
fn destroying_every_satellite_in_turn_with_a_quarter_of_the_slots_vacant_loses_nothing() {
    let environment = Environment::new();
    environment.extend_profile("archive_tail_age_s = 0");
    let _server = environment.start_cluster("");
    let terminals = LOCATIONS.map(|it| environment.start_terminal(it));
    let [active, idle] = archive_first_records(&environment, &terminals);
    let active = Mutex::new(active);
    // With this stride, the vacant slots never split the grid.
    let ids = Vec::from_iter((0..SATELLITE_COUNT).map(|index| 5 * index % SATELLITE_COUNT));
    write_during(&active, || {
        for (index, id) in ids.iter().enumerate() {
            if let Some(vacant_index) = index.checked_sub(ids.len() / 4) {
                environment.expect_success(&format!("admit --satellite {}", ids[vacant_index]));
            }
            environment.expect_success("status --wait-healthy");
            environment.expect_success(&format!("fault destroy --satellite {id}"));
            environment.expect_success(&format!("retire --satellite {id}"));
        }
        environment.expect_success("status --wait-healthy");
    });
    let workloads = [active.into_inner().unwrap(), idle];
    workloads.iter().for_each(Workload::check_records);
    for (user, handle) in workloads.iter().flat_map(|it| &it.users).zip(HANDLES) {
        let session =
            user.post("/v1/sessions", handle, json!({"handle": handle, "password": PASSWORD}));
        assert_eq!(session["account_id"], user.get("/v1/accounts/me")["account_id"]);
    }
}
