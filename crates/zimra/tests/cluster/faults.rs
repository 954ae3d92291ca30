//! Every kind of fault, aimed at a cell that is in use.

use std::fs;
use std::path::Path;

use crate::harness::{Environment, LAGOS, Server, wait_until};
use crate::http::{Conversation, User, get_text};

/// A cluster with one conversation in Lagos. Its orbits are so slow that no planned handoff occurs,
/// so a change of lease is the effect of a fault.
pub(crate) struct Fixture {
    pub(crate) user: User,
    pub(crate) peer: User,
    pub(crate) conversation: Conversation,
    _server: Server,
    pub(crate) environment: Environment,
}

impl Fixture {
    pub(crate) fn new() -> Self {
        let environment = Environment::new();
        let server = environment.start_cluster("--time-scale 0.001");
        let user = User::sign_up(&server, "ada");
        let peer = User::sign_up(&server, "chidi");
        let mut conversation = Conversation::create(&user, &peer);
        conversation.send_message(&user);
        Self { user, peer, conversation, _server: server, environment }
    }

    /// Asserts that writes resume, that the cluster repairs itself, and that nothing is lost.
    pub(crate) fn check_recovery(&mut self) {
        self.conversation.send_message_with_retries(&self.user);
        self.environment.expect_success("status --wait-healthy");
        self.conversation.send_message_with_retries(&self.user);
        self.conversation.check_history(&self.user);
    }
}

fn check_failover(kind: &str) {
    let mut fixture = Fixture::new();
    let lease_number = fixture.environment.get_lagos_status()["lease_number"].as_u64();
    fixture.environment.expect_success(&format!("fault {kind} --at {LAGOS} --duration-ms 3000"));
    fixture.check_recovery();
    assert!(fixture.environment.get_lagos_status()["lease_number"].as_u64() > lease_number);
}

#[test]
fn killed_owner_fails_over() {
    check_failover("kill");
}

#[test]
fn paused_owner_fails_over() {
    check_failover("pause");
}

#[test]
fn owner_that_loses_power_fails_over() {
    check_failover("power-loss");
}

#[test]
fn r10_cut_off_owner_fails_over() {
    check_failover("cutoff");
}

#[test]
fn r9_owner_restarts_with_flipped_bits() {
    check_failover("bit-flip --bit-count 8");
}

#[test]
fn owner_whose_log_sync_fails_fails_over() {
    check_failover("failing-sync");
}

#[test]
fn owner_restarts_with_an_unreadable_log_segment() {
    check_failover("failing-read --store log");
}

#[test]
fn owners_restart_on_an_empty_and_an_old_disk() {
    let mut fixture = Fixture::new();
    let owner = &fixture.environment.get_lagos_status()["owner"];
    let marker = Path::new(&get_text(owner, "data_dir")).join("marker");
    fs::write(&marker, "").unwrap();
    fixture.environment.expect_success(&format!("fault empty-disk --at {LAGOS} --duration-ms 0"));
    assert!(!marker.exists());
    fixture.check_recovery();

    let Fixture { environment, conversation, user, .. } = &mut fixture;
    std::thread::scope(|scope| {
        let arguments = format!("fault old-disk --age-ms 1000 --at {LAGOS} --duration-ms 0");
        let fault = scope.spawn(move || environment.expect_success(&arguments));
        wait_until("the disk is rolled back", || {
            conversation.send_message_with_retries(user);
            fault.is_finished()
        });
    });
    fixture.check_recovery();
}

#[test]
fn degraded_links_disks_and_clocks_lose_nothing() {
    let mut fixture = Fixture::new();
    for kind in [
        "slow-disk",
        "full-disk --successor",
        "link-cut",
        "link-throttle --successor",
        "cutoff --direction inbound",
        "clock-offset --offset-ms -50",
    ] {
        fixture.environment.expect_success(&format!("fault {kind} --at {LAGOS} --duration-ms 500"));
        fixture.check_recovery();
    }
}

#[test]
fn cpu_faults_limit_the_process_and_end_by_themselves() {
    let mut fixture = Fixture::new();
    let pid = fixture.environment.get_lagos_status()["owner"]["pid"].as_u64().unwrap();
    let read_status = |name: &str| {
        let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
        status.lines().find_map(|line| line.strip_prefix(name)).unwrap().trim().to_owned()
    };
    let is_stopped = || read_status("State:").starts_with('T');
    let all_cores = read_status("Cpus_allowed_list:");
    let environment = &fixture.environment;
    environment.expect_error("fault cpu-shortage --core-percent 0", "from 1 to 99");

    environment.expect_success("fault cpu-shortage --core-percent 1 --duration-ms 600000");
    wait_until("the owner has one core", || {
        read_status("Cpus_allowed_list:").parse::<u32>().is_ok()
    });
    let throttle = "fault cpu-throttle --satellite 0 --whole-host --stopped-percent 50";
    environment.expect_success(&format!("{throttle} --duration-ms 600000"));
    wait_until("the owner is stopped", is_stopped);
    wait_until("the owner runs between two stops", || !is_stopped());
    assert_eq!(read_status("Cpus_allowed_list:"), all_cores);
    fixture.conversation.send_message_with_retries(&fixture.user);

    environment.expect_success(&format!("{throttle} --duration-ms 20"));
    fixture.check_recovery();
    wait_until("the owner runs for two whole periods", || {
        (0..20).all(|_| {
            std::thread::sleep(std::time::Duration::from_millis(10));
            !is_stopped()
        })
    });
}

#[test]
fn r1_successor_is_paused_just_before_its_handoff() {
    let environment = Environment::new();
    let server = environment.start_cluster("--time-scale 3");
    let user = User::sign_up(&server, "ada");
    let mut conversation = Conversation::create(&user, &User::sign_up(&server, "chidi"));
    environment.expect_success(&format!(
        "fault pause --at {LAGOS} --successor --handoff-offset-ms -100 --duration-ms 600000"
    ));
    conversation.send_message_with_retries(&user);
    conversation.check_history(&user);
    assert_eq!(environment.run_command("status").status.code(), Some(3));
}

#[test]
fn faults_are_refused_without_emulation() {
    let environment = Environment::new();
    environment.extend_profile("emulation.enabled = false");
    let _server = environment.start_cluster("");
    environment.expect_error("fault kill --satellite 0", "emulation.enabled");
    // The running processes enforce it too, whatever the operator's copy of the file says.
    environment.edit_file("zimra-data/cluster.toml", "enabled = false", "enabled = true");
    environment.expect_error("fault kill --satellite 0", "emulat");
    environment.expect_error("fault cutoff --satellite 0", "emulat");
}

#[test]
fn power_loss_of_the_only_host_succeeds_although_no_satellite_remains_to_hear_of_it() {
    let environment = Environment::new();
    let _server = environment.start_cluster("");
    let host = environment.get_status("")["satellites"][0]["host"].take();
    let host = host.as_str().unwrap();
    environment.expect_success(&format!("fault power-loss --host {host} --duration-ms 600000"));
    wait_until("no satellite runs", || environment.list_pids().is_empty());
}
