//! The application gets a write's result or a retry signal within 2 s, and a failover stalls it no longer.

use zimra_protocol::ErrorCode;

use super::harness::Harness;
use super::network::Behaviour;
use crate::Client;

#[test]
fn write_with_the_default_timeout_is_answered_within_two_seconds() {
    let mut harness = Harness::start(0);
    harness.get_network().default_behaviour = Behaviour::CutOff;
    let mut receiver = harness.submit_write_with_timeout(Client::DEFAULT_WRITE_TIMEOUT);
    harness.run_for(2000);
    assert!(receiver.try_recv().is_ok(), "the caller is still waiting");
}

#[test]
fn retry_signal_has_a_delay_while_no_satellite_runs() {
    let mut harness = Harness::start(0);
    let owner = harness.tenure.owner;
    harness.get_network().default_behaviour = Behaviour::Dead;
    harness.get_network().set_behaviour(owner, Behaviour::Dead);
    harness.run_for(10);
    let error = harness.execute_write().0.unwrap_err();
    assert_eq!(error.code, ErrorCode::Unavailable);
    assert_ne!(error.retry_after_ms, 0, "retry_after_ms is 0");
}
