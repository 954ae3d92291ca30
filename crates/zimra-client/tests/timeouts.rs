//! What a caller gets from a client that reaches no satellite. Tokio's clock is paused.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{self, Instant};
use zimra_client::{AccountId, Client, Cluster, ErrorCode, Location, SessionId, Token};
use zimra_config::ClusterConfig;
use zimra_transport::{Credential, Role, generate_credentials};

const TOKEN: Token = Token { session_id: SessionId([1; 16]), secret: [2; 16] };

/// The ground link is so slow that the client gives up each handshake before it opens a socket.
fn create_cluster() -> Cluster {
    let directory = tempfile::tempdir().unwrap();
    generate_credentials(directory.path()).unwrap();
    let credential = Credential::load(directory.path(), Role::Terminal).unwrap();
    let mut config = ClusterConfig::load_dev();
    config.emulation.ground_delay_ms = 10_000.0;
    Cluster::new(Arc::new(config), credential).unwrap()
}

#[tokio::test(start_paused = true)]
async fn write_gets_a_retry_signal_with_its_key_within_two_seconds() {
    let session = Client::new(&create_cluster(), Location::LAGOS).unwrap().create_session(TOKEN);
    let (start, account_id) = (Instant::now(), AccountId([3; 16]));
    let error = session.set_blocked(account_id, true).await.unwrap_err();
    assert!(start.elapsed() < Duration::from_secs(2));
    assert!(error.code.is_retryable() && error.idempotency_key.is_some());

    for (session, is_repeat) in [(session.with_key_of(&error), true), (session, false)] {
        let key = session.set_blocked(account_id, true).await.unwrap_err().idempotency_key;
        assert_eq!(key == error.idempotency_key, is_repeat);
    }
}

#[tokio::test(start_paused = true)]
async fn reads_sign_ins_and_writes_with_a_longer_timeout_keep_waiting() {
    let client = Client::new(&create_cluster(), Location::LAGOS).unwrap();
    let (session, wait) = (client.create_session(TOKEN), Duration::from_secs(9));
    assert!(time::timeout(wait, session.get_own_profile()).await.is_err());
    assert!(time::timeout(wait, client.sign_in("amara", "password")).await.is_err());
    // The microseconds of the first are a multiple of 2^64.
    for timeout in [Duration::from_secs(1 << 58), Duration::MAX] {
        let session = client.clone().with_timeout(timeout).create_session(TOKEN);
        assert!(time::timeout(wait, session.create_post("a", None, None)).await.is_err());
    }
}

#[tokio::test]
async fn location_that_is_not_a_number_is_refused() {
    let mut location = Location::LAGOS;
    location.longitude = f64::NAN;
    let error = Client::new(&create_cluster(), location).unwrap_err();
    assert_eq!(error.code, ErrorCode::InvalidRequest);
}
