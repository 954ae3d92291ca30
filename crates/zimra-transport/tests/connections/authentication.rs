//! Credentials, and who may open which connection.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;

use zimra_orbit::Location;
use zimra_protocol::Priority;
use zimra_transport::{
    Connector, Credential, Endpoint, Event, Refusal, Role, Service, TransportError,
    generate_credentials,
};

use crate::harness::{FIRST, SECOND, TIMEOUT, TestCluster, repeat_until};

fn reject_event(_: &mut Endpoint, event: Event) {
    panic!("unexpected {event:?}");
}

#[test]
fn credential_files_are_private_and_only_terminals_lack_the_id_key() {
    let root = tempfile::tempdir().unwrap();
    let directory = root.path().join("credentials");
    generate_credentials(&directory).unwrap();
    for path in Role::ALL.map(|role| role.get_path(&directory)).iter().chain([&directory]) {
        assert_eq!(fs::metadata(path).unwrap().permissions().mode() & 0o077, 0);
    }
    let get_id_key = |role| Credential::load(&directory, role).unwrap().get_id_key();
    let id_key = get_id_key(Role::Host).unwrap();
    assert_eq!((get_id_key(Role::Admin), get_id_key(Role::Terminal)), (Some(id_key), None));
    assert!(!fs::read_to_string(Role::Terminal.get_path(&directory)).unwrap().contains("ID KEY"));

    assert!(generate_credentials(&directory).is_err());
    assert_eq!(get_id_key(Role::Host), Some(id_key));
}

#[test]
fn renamed_empty_or_missing_credential_is_an_error_that_names_the_file() {
    let cluster = TestCluster::without_emulation();
    let directory = cluster.credentials.path();
    fs::rename(Role::Terminal.get_path(directory), Role::Admin.get_path(directory)).unwrap();
    fs::write(Role::Host.get_path(directory), "").unwrap();
    for (role, expected) in [
        (Role::Admin, "admin.pem: its certificate does not have the admin role"),
        (Role::Host, "host.pem: a CERTIFICATE section is missing"),
        (Role::Terminal, "terminal.pem: No such file"),
    ] {
        let message = Credential::load(directory, role).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn only_the_admin_credential_opens_an_admin_connection() {
    let mut cluster = TestCluster::without_emulation();
    let mut satellite = cluster.start_satellite(FIRST.satellite, Service::Admin, Role::Host);
    for role in Role::ALL {
        let connector = cluster.create_connector(role);
        let client = async move { connector.connect_admin(FIRST.satellite).await.map(drop) };
        match satellite.serve_client(client, reject_event) {
            Ok(()) => assert_eq!(role, Role::Admin),
            Err(TransportError::Refused(refusal)) if role != Role::Admin => {
                assert_eq!(refusal, Refusal::WrongRole(role))
            }
            Err(error) => panic!("{role}: {error}"),
        }
    }
}

#[test]
fn terminal_and_admin_credentials_cannot_act_as_a_satellite() {
    for role in [Role::Terminal, Role::Admin] {
        let mut cluster = TestCluster::without_emulation();
        let mut satellite = cluster.start_links(FIRST);
        let mut impostor = cluster.start_satellite(SECOND.satellite, Service::Peers, role);
        impostor.endpoint.send_to_peer(FIRST, Priority::Control, "vote".into());
        satellite.endpoint.send_to_peer(SECOND, Priority::Control, "log entry".into());
        repeat_until(|| {
            assert_eq!((satellite.run_turn(), impostor.run_turn()), (vec![], vec![]));
            [&satellite, &impostor]
                .iter()
                .all(|each| each.get_metric("failed_handshakes_total") > 0)
        });
    }
}

#[test]
fn credential_of_another_cluster_is_refused() {
    let mut cluster = TestCluster::without_emulation();
    let mut satellite = cluster.start_worker(FIRST);
    let credential = TestCluster::without_emulation().load_credential(Role::Terminal);
    let connector = Connector::new(credential, cluster.config.clone(), cluster.schedule.clone());
    let client = async move { connector.connect_terminal(FIRST, Location::LAGOS).await.map(drop) };
    assert!(matches!(
        satellite.serve_client(client, reject_event),
        Err(TransportError::OtherCluster)
    ));
}

#[test]
fn satellite_refuses_a_foreign_certificate_from_a_client_that_trusts_it() {
    let (mut cluster, other) = (TestCluster::without_emulation(), TestCluster::without_emulation());
    let mut satellite = cluster.start_worker(FIRST);
    let get_path = |cluster: &TestCluster| Role::Terminal.get_path(cluster.credentials.path());
    let read_sections = |cluster| pem::parse_many(fs::read(get_path(cluster)).unwrap()).unwrap();
    let mut sections = read_sections(&other);
    sections[1] = read_sections(&cluster).remove(1);
    fs::write(get_path(&cluster), pem::encode_many(&sections)).unwrap();

    let connector = cluster.create_connector(Role::Terminal);
    let client = async move { connector.connect_terminal(FIRST, Location::LAGOS).await.is_err() };
    assert!(satellite.serve_client(client, reject_event));
    assert_eq!(satellite.get_metric("failed_handshakes_total"), 1);
}

#[test]
fn malformed_and_silent_connections_are_closed() {
    let mut cluster = TestCluster::without_emulation();
    let mut satellite = cluster.start_worker(FIRST);
    let inputs: [&[u8]; 6] = [b"", b"ZM", b"GET ", b"ZMW\xff", b"ZMW\0", b"ZMW\0not a TLS record"];
    let sockets = inputs.map(|input| {
        let mut socket = TcpStream::connect(("127.0.0.1", cluster.config.base_port)).unwrap();
        socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        socket.write_all(input).unwrap();
        socket
    });
    let client =
        async move { sockets.map(|mut socket| socket.read_to_end(&mut Vec::new()).is_ok()) };
    assert_eq!(satellite.serve_client(client, reject_event), [true; 6]);
}

#[test]
fn satellite_of_another_restore_generation_is_refused() {
    assert_peer_is_refused(|config| config.restore_generation += 1);
}

#[test]
fn satellite_with_another_worker_count_is_refused() {
    assert_peer_is_refused(|config| config.worker_count += 1);
}

#[test]
fn satellite_with_another_zone_resolution_is_refused() {
    assert_peer_is_refused(|config| config.zone_resolution = 4);
}

#[test]
fn satellite_with_another_host_assignment_is_refused() {
    assert_peer_is_refused(|config| config.hosts.push("localhost".into()));
}

#[test]
fn satellite_with_another_fixed_key_or_orbit_is_refused() {
    assert_peer_is_refused(|config| config.cluster_id.push('0'));
    assert_peer_is_refused(|config| config.archive_shard_count += 1);
    assert_peer_is_refused(|config| config.directory_shard_count += 1);
    assert_peer_is_refused(|config| config.time_scale = 2.0);
    assert_peer_is_refused(|config| config.epoch_unix_ms += 1);
}

#[test]
fn satellite_of_a_replaced_host_is_refused() {
    assert_peer_is_refused(|config| config.host_generations = vec![1]);
}

#[test]
fn satellite_of_a_replaced_host_accepts_no_peer() {
    let mut cluster = TestCluster::without_emulation();
    Arc::make_mut(&mut cluster.config).host_generations = vec![1];
    assert_receiver_refuses(cluster, |config| config.host_generations.clear());
}

fn assert_peer_is_refused(change_config: fn(&mut zimra_config::ClusterConfig)) {
    assert_receiver_refuses(TestCluster::without_emulation(), change_config);
}

fn assert_receiver_refuses(
    mut cluster: TestCluster,
    change_config: fn(&mut zimra_config::ClusterConfig),
) {
    let mut sender = cluster.start_links(FIRST);
    change_config(Arc::make_mut(&mut cluster.config));
    cluster.schedule = cluster.config.build_schedule().unwrap().into();
    let mut receiver = cluster.start_links(SECOND);
    sender.endpoint.send_to_peer(SECOND, Priority::Control, "frame".into());
    repeat_until(|| {
        assert!(sender.run_turn().is_empty() && receiver.run_turn().is_empty());
        receiver.get_metric("failed_handshakes_total") > 0
    });
}
