//! The operator's commands, combined with a fault, a wrong setting or another command.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::time::Duration;
use std::{fs, thread};

use rustix::process::Signal;
use serde_json::{Value, json};
use zimra_config::ClusterConfig;
use zimra_protocol::SatelliteId;
use zimra_protocol::timing::MAX_STANDBY_LAG;

use crate::harness::{DHAKA, Environment, LAGOS, Server, copy_directory, send_signal, wait_until};
use crate::http::{Conversation, PASSWORD, User};
use crate::maintenance::{
    create_three_host_cluster, initialize_cluster, start_healthy_hosts, start_host,
};

fn list_satellites(environment: &Environment) -> Vec<Value> {
    environment.get_status("")["satellites"].as_array().unwrap().clone()
}

fn is_draining(environment: &Environment, host: &str) -> bool {
    list_satellites(environment).iter().any(|it| it["host"] == host && it["is_draining"] == true)
}

fn kill_satellite(environment: &Environment, id: impl Display, duration_ms: u32) {
    environment.expect_success(&format!("fault kill --satellite {id} --duration-ms {duration_ms}"));
}

/// Returns the process ids of those of `ids` that run.
fn pause_satellites(environment: &Environment, ids: &[Value]) -> Vec<u64> {
    let satellites = list_satellites(environment).into_iter().filter(|it| ids.contains(&it["id"]));
    let pids = Vec::from_iter(satellites.filter_map(|it| it["pid"].as_u64()));
    pids.iter().for_each(|&pid| send_signal(pid, Signal::STOP));
    pids
}

pub(crate) fn kill_satellites(environment: &Environment, ids: &[Value], duration_ms: u32) {
    // A paused holder stages no replacement for the replicas that are killed before it.
    pause_satellites(environment, ids);
    ids.iter().for_each(|id| kill_satellite(environment, id, duration_ms));
}

pub(crate) fn list_replica_ids(cell: &Value) -> Vec<Value> {
    let voters = cell["replicas"].as_array().unwrap().iter().chain([&cell["owner"]]);
    let ids = voters.map(|voter| &voter["id"]).chain(cell["learners"].as_array().unwrap());
    ids.filter(|id| !id.is_null()).cloned().collect()
}

const RECOVER_SHARD: &str = "recover --directory-shard 0 --accept-data-loss";
/// The duration of a fault that lasts until the test ends it.
pub(crate) const UNLIMITED_MS: u32 = 600_000;

/// Its cell shares no voter with directory shard 0, so no voter of the shard has an old replica of it.
const SYDNEY: &str = "-33.9,151.2";

/// A cluster whose only directory shard has one voter left, whose disk predates the creation of a cell.
struct LaggingDirectory {
    _server: Server,
    /// The terminal in that cell.
    terminal: Server,
    location: &'static str,
    lost: [SatelliteId; 2],
    survivor: SatelliteId,
    /// The satellites whose disks have a replica of that cell.
    cell_replicas: Vec<Value>,
    environment: Environment,
}

impl LaggingDirectory {
    /// The cell's first owner is a voter of the shard, so the shard's faults move its replicas too.
    fn new() -> Self {
        Self::with_cell(DHAKA, 1)
    }

    fn with_cell(location: &'static str, shared_voter_count: usize) -> Self {
        let environment = Environment::new();
        environment.extend_profile("directory_shard_count = 1");
        let _server = environment.start_cluster("--time-scale 0.001");
        environment.expect_success("status --wait-healthy");
        let config = ClusterConfig::load(&environment.get_path("zimra-data/cluster.toml")).unwrap();
        let voters @ [lost @ .., survivor] =
            config.build_schedule().unwrap().get_directory_satellites(0);
        let voter_ids = voters.map(|voter| json!(voter));
        let [disk, copy] = [&format!("zimra-data/satellites/{survivor}"), "copy"]
            .map(|it| environment.get_path(it));
        // The voters stop together, because the others would replace one that is down for 10 s.
        let pids = pause_satellites(&environment, &voter_ids);
        copy_directory(&disk, &copy);
        pids.into_iter().for_each(|pid| send_signal(pid, Signal::CONT));
        let terminal = environment.start_terminal(location);
        User::sign_up_with_retries(&terminal, "ada");
        let get_cell = || environment.get_status(&format!("--at {location}"));
        let first_replicas = list_replica_ids(&get_cell());
        let shared_voters = voter_ids.iter().filter(|id| first_replicas.contains(id));
        assert_eq!(shared_voters.count(), shared_voter_count);
        kill_satellites(&environment, &voter_ids, UNLIMITED_MS);
        fs::remove_dir_all(&disk).unwrap();
        fs::rename(copy, disk).unwrap();
        kill_satellite(&environment, survivor, 1);
        let mut cell = Value::Null;
        wait_until("the survivor runs, and the cell has replaced its lost voter", || {
            cell = get_cell();
            let replica_ids = list_replica_ids(&cell);
            cell["owner"].is_object()
                && replica_ids.len() == 3
                && lost.iter().all(|id| !replica_ids.contains(&json!(id)))
                && environment.get_status("")["unreachable"] == json!(lost)
        });
        let mut cell_replicas = list_replica_ids(&cell);
        cell_replicas.retain(|id| !first_replicas.contains(id));
        cell_replicas.extend(first_replicas);
        Self { _server, terminal, location, lost, survivor, cell_replicas, environment }
    }

    fn wait_for_standby(&self) -> Value {
        let arguments = format!("--at {}", self.location);
        let get_standby = || self.environment.get_status(&arguments)["standby"]["satellite"].take();
        wait_until("the cell has a standby", || !get_standby().is_null());
        get_standby()
    }

    fn kill_cell_replicas(&self, duration_ms: u32) {
        kill_satellites(&self.environment, &self.cell_replicas, duration_ms);
    }

    /// Without a reachable replica, only the directory shows that the cell exists.
    fn wait_until_cell_is_unavailable(&self) {
        wait_until("the cell is listed as unavailable", || {
            self.environment.get_status("")["unavailable"].to_string().contains("cell")
        });
    }
}

#[test]
fn recovered_directory_shard_has_the_cell_that_its_voter_missed() {
    let cluster = LaggingDirectory::new();
    cluster.environment.expect_success(RECOVER_SHARD);
    wait_until("the cell is registered", || {
        cluster.environment.get_status("")["unregistered"] == json!([{"directory_shard": 0}])
    });
    cluster.kill_cell_replicas(UNLIMITED_MS);
    cluster.wait_until_cell_is_unavailable();
}

#[test]
fn recovered_directory_shard_gives_nobody_the_handle_that_its_voter_missed() {
    let cluster = LaggingDirectory::new();
    cluster.environment.expect_success(RECOVER_SHARD);
    retire_silent_satellites(&cluster.environment);
    let stranger = User::sign_up_with_retries(&cluster.terminal, "rafi");
    assert_eq!(wait_for_sign_up_result(&stranger, "ada"), 409);
}

/// Retires the satellites that do not answer, for which a recovered directory shard waits. Returns their ids.
pub(crate) fn retire_silent_satellites(environment: &Environment) -> Vec<Value> {
    let ids = environment.get_status("")["unreachable"].as_array().unwrap().clone();
    for id in &ids {
        environment
            .expect_success(&format!("retire --satellite {id} --accept-data-loss --timeout 0"));
    }
    ids
}

/// Returns the first status other than 503 of a sign-up at the terminal of `user`.
fn wait_for_sign_up_result(user: &User, handle: &str) -> u16 {
    let stranger = user.with_token("");
    let mut status = 503;
    wait_until("the sign-up has a result", || {
        let body = json!({"handle": handle, "password": "another password"});
        status = stranger.send_request("POST", "/v1/accounts", "", body).0;
        status != 503
    });
    status
}

#[test]
fn recovered_directory_shard_creates_no_cell_while_one_may_be_unreachable() {
    check_sign_ups_after_directory_recovery(&[]);
}

#[test]
fn cell_that_is_lost_with_its_directory_entry_is_not_created_again() {
    check_sign_ups_after_directory_recovery(&["host-1", "host-2"]);
}

/// While the third host is down, the cell has all of its voters on the other two.
fn check_sign_ups_after_directory_recovery(lost_directories: &[&str]) {
    let environment = &create_three_host_cluster();
    let [first, second, third] = start_healthy_hosts(environment);
    third.stop(Signal::TERM);
    let mut ada = User::sign_up_with_retries(&first, "ada");
    [first, second].into_iter().for_each(|host| _ = host.stop(Signal::TERM));
    let third = start_host(environment, 3);
    for shard in 0..2 {
        environment
            .expect_success(&format!("recover --directory-shard {shard} --accept-data-loss"));
    }
    ada.set_terminal(&third);
    let body = json!({"handle": "rafi", "password": PASSWORD});
    for _ in 0..3 {
        assert_eq!(
            ada.with_token("").send_request("POST", "/v1/accounts", "", body.clone()).0,
            503
        );
    }
    let shards = json!([{"directory_shard": 0}, {"directory_shard": 1}]);
    assert_eq!(environment.get_status("")["unregistered"], shards);

    lost_directories.iter().for_each(|it| fs::remove_dir_all(environment.get_path(it)).unwrap());
    let _hosts = [1, 2].map(|number| start_host(environment, number));
    environment.expect_success("status --wait-healthy");
    let rafi = User::sign_up_with_retries(&third, "rafi");
    assert_ne!(rafi.account_id, ada.account_id, "the cell was created again");
    User::sign_up_with_retries(&environment.start_terminal(DHAKA), "chidi");
}

/// The cell has one recovery more than its shard, and only the operator's directory records either.
#[test]
fn recovered_cell_that_is_then_lost_entirely_reuses_no_account_id() {
    let environment = &Environment::new();
    environment.extend_profile("directory_shard_count = 1");
    initialize_cluster(environment, 3);
    let [first, second, third] = start_healthy_hosts(environment);
    third.stop(Signal::TERM);
    let ada = User::sign_up_with_retries(&first, "ada");
    [first, second].into_iter().for_each(|host| _ = host.stop(Signal::TERM));
    let recover_cell = || {
        let host = start_host(environment, 1);
        environment.expect_success(&format!("recover --at {LAGOS} --accept-data-loss"));
        host
    };
    recover_cell().stop(Signal::TERM);
    let first = recover_cell();
    environment.expect_success(RECOVER_SHARD);
    retire_silent_satellites(environment);
    let chidi = User::sign_up_with_retries(&first, "chidi");
    first.stop(Signal::TERM);

    let third = start_host(environment, 3);
    environment.expect_success(RECOVER_SHARD);
    let _hosts = [1, 2].map(|number| {
        fs::remove_dir_all(environment.get_path(&format!("host-{number}"))).unwrap();
        start_host(environment, number)
    });
    environment.expect_success("status --wait-healthy");
    for index in 0..5 {
        let id = User::sign_up_with_retries(&third, &format!("rafi{index}")).account_id;
        assert!(id != ada.account_id && id != chidi.account_id, "the account id is reused");
    }
}

#[test]
fn handle_in_an_unreachable_cell_is_not_taken_after_a_directory_recovery() {
    let environment = &create_three_host_cluster();
    let [first, second, third] = start_healthy_hosts(environment);
    let mut stranger = User::sign_up_with_retries(&third, "chidi");
    environment.expect_success("status --wait-healthy");
    third.stop(Signal::TERM);
    User::sign_up_with_retries(&environment.start_terminal(DHAKA), "ada");
    [first, second].into_iter().for_each(|host| _ = host.stop(Signal::TERM));
    let third = start_host(environment, 3);
    for group in ["--directory-shard 0", "--directory-shard 1", &format!("--at {LAGOS}")] {
        environment.expect_success(&format!("recover {group} --accept-data-loss"));
    }
    stranger.set_terminal(&third);
    let body = json!({"handle": "ada", "password": "another password"});
    for _ in 0..2 {
        let status =
            stranger.with_token("").send_request("POST", "/v1/accounts", "", body.clone()).0;
        assert_eq!(status, 503, "the handle has a second owner");
    }
    let _hosts = [1, 2].map(|number| start_host(environment, number));
    assert_eq!(wait_for_sign_up_result(&stranger, "ada"), 409, "the handle has a second owner");
    User::sign_up_with_retries(&third, "rafi");
}

#[test]
fn cell_that_is_lost_with_its_entry_is_restored_from_its_standby_copy() {
    let cluster = LaggingDirectory::with_cell(SYDNEY, 0);
    let environment = &cluster.environment;
    cluster.wait_for_standby();
    thread::sleep(MAX_STANDBY_LAG);
    cluster.kill_cell_replicas(UNLIMITED_MS);
    for id in &cluster.cell_replicas {
        fs::remove_dir_all(environment.get_path(&format!("zimra-data/satellites/{id}"))).unwrap();
    }
    cluster.kill_cell_replicas(1);
    environment.expect_success(RECOVER_SHARD);
    cluster.lost.iter().for_each(|id| kill_satellite(environment, id, 1));
    wait_until("all satellites run", || environment.get_status("")["unreachable"] == json!([]));
    environment.expect_success("recover --all --accept-data-loss");
    environment.expect_success("status --wait-healthy");
    let rafi = User::sign_up_with_retries(&cluster.terminal, "rafi");
    let body = json!({"handle": "ada", "password": PASSWORD});
    assert_eq!(rafi.send_request("POST", "/v1/sessions", "", body).0, 201);
}

/// The cell's replicas and standby copy are absent from the registration, as if their disks had been lost.
#[test]
fn cell_that_returns_after_the_registration_claims_its_entry_again() {
    let mut cluster = LaggingDirectory::new();
    cluster.cell_replicas.push(cluster.wait_for_standby());
    let environment = &cluster.environment;
    let move_disks = |from: &str, to: &str| {
        cluster.kill_cell_replicas(UNLIMITED_MS);
        for id in &cluster.cell_replicas {
            let [from, to] = [from, to]
                .map(|it| environment.get_path(&format!("zimra-data/satellites/{id}{it}")));
            if to.exists() {
                fs::remove_dir_all(&to).unwrap();
            }
            fs::rename(from, to).unwrap();
        }
        cluster.kill_cell_replicas(1);
    };
    move_disks("", ".saved");
    environment.expect_success(RECOVER_SHARD);
    cluster.lost.iter().for_each(|id| kill_satellite(environment, id, 1));
    environment.expect_success("status --wait-healthy");
    move_disks(".saved", "");
    environment.expect_success("status --wait-healthy");
    assert_eq!(environment.get_status("")["cell_count"], 1);
    cluster.kill_cell_replicas(UNLIMITED_MS);
    cluster.wait_until_cell_is_unavailable();
}

#[test]
fn recovered_directory_shard_serves_without_its_first_voters() {
    let LaggingDirectory { environment, terminal, survivor, .. } = &LaggingDirectory::new();
    environment.expect_success(RECOVER_SHARD);
    retire_silent_satellites(environment);
    wait_until("the shard has three voters", || {
        !environment.get_status("")["under_replicated"].to_string().contains("directory_shard")
    });
    User::sign_up(terminal, "rafi");
    kill_satellite(environment, survivor, UNLIMITED_MS);
    User::sign_up_with_retries(terminal, "chidi");
}

#[test]
fn directory_shard_that_is_recovered_from_a_new_voter_commits_again() {
    let LaggingDirectory { environment, terminal, survivor, .. } = &LaggingDirectory::new();
    environment.expect_success(RECOVER_SHARD);
    let find_shard = |list: &str| {
        let groups = environment.get_status("")[list].as_array().unwrap().clone();
        groups.into_iter().find(|group| group["directory_shard"] == 0)
    };
    wait_until("the shard has three voters", || find_shard("under_replicated").is_none());
    kill_satellite(environment, survivor, UNLIMITED_MS);
    let mut holder = Value::Null;
    wait_until("a new voter holds the lease", || {
        holder = find_shard("under_replicated").unwrap_or_default()["holder"].take();
        holder.is_u64() && holder != json!(survivor)
    });
    kill_satellite(environment, holder, UNLIMITED_MS);
    wait_until("the shard is unavailable", || find_shard("unavailable").is_some());
    environment.expect_success(RECOVER_SHARD);
    retire_silent_satellites(environment);
    User::sign_up_with_retries(terminal, "rafi");
}

#[test]
fn block_that_a_recovery_lost_ends_in_the_other_cell() {
    let environment = &Environment::new();
    let server = environment.start_cluster("--time-scale 0.001");
    let terminal = environment.start_terminal(DHAKA);
    let [ada, rafi] = [User::sign_up(&server, "ada"), User::sign_up(&terminal, "rafi")];
    environment.expect_success("status --wait-healthy");
    let survivor = environment.get_lagos_status()["replicas"][0]["id"].take();
    kill_satellite(environment, &survivor, UNLIMITED_MS);
    let block_path = format!("/v1/blocks/{}", rafi.account_id);
    wait_until("the block is stored", || {
        ada.send_request("PUT", &block_path, "", Value::Null).0 == 204
    });
    let follow_path = format!("/v1/following/{}", ada.account_id);
    let follow_ada = || rafi.send_request("PUT", &follow_path, "", Value::Null).0;
    wait_until("the block is enforced", || follow_ada() == 403);

    let mut lost = Vec::new();
    wait_until("the survivor is replaced", || {
        lost = list_replica_ids(&environment.get_lagos_status());
        lost.len() >= 3 && !lost.contains(&survivor)
    });
    // The standby copy has the block too.
    lost.push(environment.get_lagos_status()["standby"]["satellite"].take());
    kill_satellites(environment, &lost, UNLIMITED_MS);
    kill_satellite(environment, &survivor, 1);
    let recover = format!("recover --at {LAGOS} --accept-data-loss");
    wait_until("the cell is recovered", || environment.run_command(&recover).status.success());
    kill_satellites(environment, &lost, 1);
    wait_until("the lost block has ended", || follow_ada() == 204);
}

#[test]
fn status_reports_a_stuck_outbox_until_it_is_delivered() {
    let environment = &Environment::new();
    let server = environment.start_cluster("--time-scale 0.001");
    let terminal = environment.start_terminal(DHAKA);
    let ada = User::sign_up_with_retries(&server, "ada");
    let rafi = User::sign_up_with_retries(&terminal, "rafi");
    let follow_path = format!("/v1/following/{}", rafi.account_id);
    wait_until("the follow is stored", || {
        ada.send_request("PUT", &follow_path, "", Value::Null).0 == 204
    });
    environment.expect_success("status --wait-healthy");
    let lost = list_replica_ids(&environment.get_lagos_status());
    kill_satellites(environment, &lost, UNLIMITED_MS);
    wait_until("the post is stored", || {
        rafi.send_request("POST", "/v1/posts", "key", json!({"text": "text"})).0 == 201
    });
    let is_stuck = || environment.get_status("")["outbox_age_ms"].as_u64().unwrap() > 10_000;
    wait_until("the outbox is reported as stuck", is_stuck);
    kill_satellites(environment, &lost, 1);
    environment.expect_success("status --wait-healthy");
    assert!(!is_stuck());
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
fn paused_satellite_prevents_a_drain_a_replacement_and_a_restore() {
    let environment = &create_three_host_cluster();
    let _hosts = start_healthy_hosts::<3>(environment);
    let satellites = list_satellites(environment);
    let list_pids = |hosts: &[&str]| {
        let selected = satellites.iter().filter(|it| hosts.iter().any(|host| it["host"] == *host));
        Vec::from_iter(selected.map(|it| it["pid"].as_u64().unwrap()))
    };
    send_signal(list_pids(&["127.0.0.3"])[0], Signal::STOP);
    environment.expect_error("drain --host 127.0.0.3 --timeout 1", "still draining");
    let pids = list_pids(&["127.0.0.1", "127.0.0.2", "127.0.0.3"]);
    pids.into_iter().for_each(|pid| send_signal(pid, Signal::STOP));
    environment.expect_error("replace --host 127.0.0.3 --with 127.0.0.4", "still runs satellites");
    environment.expect_error("mark-restored", "stop every host");
}

#[test]
fn new_host_starts_after_its_fixed_key_is_corrected() {
    let environment = create_three_host_cluster();
    let _hosts = [2, 3].map(|number| start_host(&environment, number));
    let [correct, wrong] = ["archive_shard_count = 8", "archive_shard_count = 9"];
    copy_directory(&environment.get_path("zimra-data"), &environment.get_path("new"));
    environment.edit_file("new/cluster.toml", correct, wrong);
    let command = "up --host 127.0.0.1 --data-dir new";
    environment.expect_refused_start(command, "another `archive_shard_count` than host");
    environment.edit_file("new/cluster.toml", wrong, correct);
    let _host = environment.start_server(command);
    environment.expect_success("status --wait-healthy");
}

#[test]
#[ignore = "takes minutes: cargo test -p zimra --test cluster repeated_rolling -- --ignored"]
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
