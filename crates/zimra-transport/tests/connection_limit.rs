//! The limit on terminal connections. It has its own process, whose descriptor limit it lowers.

#[expect(dead_code, reason = "the other tests use the rest")]
#[path = "connections/harness.rs"]
mod harness;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use zimra_transport::{Refusal, Role, TransportError};

use crate::harness::{FIRST, TestCluster};

const DESCRIPTOR_LIMIT: u64 = 128;

#[test]
fn terminal_is_refused_before_descriptors_run_out_and_accepted_once_others_have_left() {
    let limit = Rlimit { current: Some(DESCRIPTOR_LIMIT), ..getrlimit(Resource::Nofile) };
    setrlimit(Resource::Nofile, limit).unwrap();
    let mut cluster = TestCluster::without_emulation();
    let (connector, location) =
        (cluster.create_connector(Role::Terminal), cluster.locate_first_satellite());
    let client = async move {
        let mut connections = Vec::new();
        let error = loop {
            match connector.connect_terminal(FIRST, location).await {
                Ok(connection) => connections.push(connection),
                Err(error) => break error,
            }
        };
        assert!(matches!(error, TransportError::Refused(Refusal::TooManyConnections)), "{error}");
        // Both ends of each connection are in this process.
        let descriptor_count = 2 * connections.len() as u64;
        assert!((DESCRIPTOR_LIMIT / 2..DESCRIPTOR_LIMIT * 3 / 4).contains(&descriptor_count));
        drop(connections);
        while connector.connect_terminal(FIRST, location).await.is_err() {}
    };
    cluster.start_worker(FIRST).serve_client(client, |_, _| {});
}
