//! A client's task and its handles end together, whichever is dropped first.

use std::sync::Arc;

use futures::FutureExt;
use tokio::runtime::{Builder, Runtime};
use zimra_client::{Client, Cluster, ErrorCode, Location};
use zimra_config::ClusterConfig;
use zimra_transport::{Credential, Role, generate_credentials};

/// The ground link is so slow that the client opens no socket during a test.
fn start_client() -> (Runtime, Client) {
    let directory = tempfile::tempdir().unwrap();
    generate_credentials(directory.path()).unwrap();
    let credential = Credential::load(directory.path(), Role::Terminal).unwrap();
    let mut config = ClusterConfig::load_dev();
    config.emulation.ground_delay_ms = 1000.0;
    let cluster = Cluster::new(Arc::new(config), credential).unwrap();
    let runtime = Builder::new_current_thread().enable_all().build().unwrap();
    let client = runtime.block_on(async { Client::new(&cluster, Location::LAGOS) }).unwrap();
    runtime.block_on(tokio::task::yield_now());
    (runtime, client)
}

#[test]
fn task_ends_with_the_last_handle() {
    let (runtime, client) = start_client();
    for (handle, expected_task_count) in [(client.clone(), 1), (client, 0)] {
        drop(handle);
        runtime.block_on(tokio::task::yield_now());
        assert_eq!(runtime.metrics().num_alive_tasks(), expected_task_count);
    }
}

#[test]
fn queued_and_later_requests_fail_when_the_runtime_shuts_down() {
    let (runtime, client) = start_client();
    let start_request = || client.sign_in("alice", "password").boxed();
    let mut queued = start_request();
    assert!((&mut queued).now_or_never().is_none());
    drop(runtime);
    for request in [queued, start_request()] {
        assert_eq!(request.now_or_never().unwrap().unwrap_err().code, ErrorCode::OutcomeUnknown);
    }
}
