//! Retries, and the errors that end them.

use std::time::Duration;

use zimra_protocol::{Error, ErrorCode};

use super::harness::Harness;
use super::network::{Behaviour, ROUND_TRIP_MS};

fn start_with(behaviour: Behaviour) -> Harness {
    let mut harness = Harness::start(0);
    harness.get_network().default_behaviour = behaviour;
    harness
}

fn create_admission_refusal() -> Behaviour {
    Behaviour::Failing(Error { retry_after_ms: 250, ..ErrorCode::Overloaded.into() }.into_shed())
}

#[test]
fn retries_keep_key_and_honour_retry_delay() {
    let error = Error::from(ErrorCode::Overloaded).with_retry_after(Duration::from_millis(300));
    let mut harness = start_with(Behaviour::Failing(error.clone()));
    let (result, trace) = harness.execute_write();
    assert_eq!(result, Err(error));

    let requests = &harness.get_network().requests;
    assert!((3..8).contains(&requests.len()));
    assert_eq!(trace.signal_count as usize, requests.len());
    for pair in requests.windows(2) {
        assert_eq!(pair[0].request, pair[1].request);
        assert!(pair[1].time_ms - pair[0].time_ms >= 300);
    }
}

#[test]
fn rate_limit_and_permanent_errors_are_not_retried() {
    for code in [ErrorCode::RateLimited, ErrorCode::Forbidden] {
        let mut harness = start_with(Behaviour::Failing(code.into()));
        assert_eq!(harness.execute_write().0, Err(code.into()));
        assert_eq!(harness.get_network().requests.len(), 1);
    }
}

#[test]
fn unanswered_write_has_unknown_outcome() {
    let mut harness = start_with(Behaviour::Paused);
    assert_eq!(harness.execute_write().0.unwrap_err().code, ErrorCode::OutcomeUnknown);
}

#[test]
fn part_that_may_be_stored_has_unknown_outcome() {
    use ErrorCode::{OutcomeUnknown, Overloaded, RateLimited, Unavailable};
    use zimra_protocol::api::{FileBytes, MediaRequest};

    for (behaviour, expected) in [
        (Behaviour::Paused, OutcomeUnknown),
        (Behaviour::Failing(Unavailable.into()), OutcomeUnknown),
        (Behaviour::Failing(Overloaded.into()), Overloaded),
        (Behaviour::Failing(RateLimited.into()), RateLimited),
    ] {
        let mut harness = start_with(behaviour);
        let (upload_id, bytes) = (zimra_protocol::UploadId([1; 16]), FileBytes(vec![0].into()));
        let part = MediaRequest::WritePart { upload_id, offset: 0, bytes };
        let receiver = harness.submit_operation(part.into(), super::harness::TIMEOUT);
        assert_eq!(harness.wait_for_reply(receiver).0.unwrap_err().code, expected);
    }
}

#[test]
fn later_refusal_does_not_hide_unknown_outcome() {
    let lost_reply = Behaviour::Failing(ErrorCode::OutcomeUnknown.into());
    for first_attempt in [Behaviour::Dead, Behaviour::Paused, lost_reply] {
        for code in [ErrorCode::RateLimited, ErrorCode::Overloaded, ErrorCode::Blocked] {
            let mut harness = start_with(Behaviour::Failing(code.into()));
            let owner = harness.tenure.owner;
            harness.get_network().set_behaviour(owner, first_attempt.clone());
            assert_eq!(harness.execute_write().0.unwrap_err().code, ErrorCode::OutcomeUnknown);
        }
    }
}

/// A drained host stops with the request in flight, and the cell has stored its refusal.
#[test]
fn stored_refusal_is_reported_after_its_satellite_stops() {
    let detail = "a request with this Idempotency-Key was refused; use a new key";
    let mut harness =
        start_with(Behaviour::Failing(Error::new(ErrorCode::Blocked, detail).into_final()));
    let owner = harness.tenure.owner;
    harness.get_network().set_behaviour(owner, Behaviour::Dead);
    let code = harness.execute_write().0.unwrap_err().code;
    assert_ne!(code, ErrorCode::OutcomeUnknown, "the stored refusal became a retry signal");
    assert_eq!(code, ErrorCode::Blocked);
}

#[test]
fn unknown_handle_is_a_refusal_only_if_no_other_attempt_is_unanswered() {
    let refusal = zimra_protocol::Error::from(ErrorCode::InvalidCredentials);
    let start = || start_with(Behaviour::Failing(refusal.clone().with_field("handle")));
    assert_eq!(start().execute_write().0, Err(refusal.clone()));
    let mut harness = start();
    let owner = harness.tenure.owner;
    harness.get_network().set_behaviour(owner, Behaviour::Paused);
    assert_eq!(harness.execute_write().0.unwrap_err().code, ErrorCode::OutcomeUnknown);
}

#[test]
fn write_that_was_never_transmitted_is_refused() {
    let mut harness = start_with(Behaviour::Dead);
    let owner = harness.tenure.owner;
    harness.get_network().set_behaviour(owner, Behaviour::Dead);
    harness.run_for(10);
    assert_eq!(harness.execute_write().0.unwrap_err().code, ErrorCode::Unavailable);

    harness.get_network().default_behaviour = Behaviour::Healthy;
    harness.run_for(2000);
    assert!(harness.get_network().requests.is_empty());
}

#[test]
fn cancelled_request_is_not_retried() {
    let mut harness = start_with(Behaviour::Failing(ErrorCode::Unavailable.into()));
    drop(harness.submit_write());
    harness.run_for(2000);
    assert_eq!(harness.get_network().requests.len(), 1);
}

#[test]
fn refusals_by_a_far_cell_delay_no_other_request() {
    let mut harness = start_with(Behaviour::Failing(ErrorCode::Overloaded.into()));
    let _refused_writes: Vec<_> = (0..20).map(|_| harness.submit_write()).collect();
    harness.run_for(ROUND_TRIP_MS);
    harness.get_network().default_behaviour = Behaviour::Healthy;
    assert_eq!(harness.measure_worst_latency_ms(50, 3), ROUND_TRIP_MS);
}

#[test]
fn batching_does_not_delay_a_timeout() {
    let mut harness = start_with(create_admission_refusal());
    // Four refusals put the batches 200 ms apart.
    let _refused_writes: Vec<_> = (0..4).map(|_| harness.submit_write()).collect();
    harness.run_for(ROUND_TRIP_MS);
    harness.get_network().default_behaviour = Behaviour::Paused;
    let mut unsent_write = harness.submit_write_with_timeout(Duration::from_millis(30));
    harness.run_for(40);
    let (result, _) = unsent_write.try_recv().unwrap();
    assert_eq!(result.unwrap_err().code, ErrorCode::Unavailable);
}

#[test]
fn write_outlasts_an_overload_that_ends_within_the_retry_period() {
    for seed in 0..20 {
        let mut harness = Harness::start(seed);
        let (owner, overload) = (harness.tenure.owner, ErrorCode::Overloaded.into());
        harness.get_network().set_behaviour(owner, Behaviour::Failing(overload));
        let receiver = harness.submit_write();
        harness.run_for(1800);
        harness.get_network().set_behaviour(owner, Behaviour::Healthy);
        assert!(harness.wait_for_reply(receiver).0.is_ok(), "seed {seed}");
    }
}

#[test]
fn write_with_unknown_outcome_outlasts_an_overload_that_ends_other_retries() {
    let mut harness = start_with(Behaviour::Failing(ErrorCode::OutcomeUnknown.into()));
    let interrupted_write = harness.submit_write();
    harness.get_network().default_behaviour = Behaviour::Failing(ErrorCode::Overloaded.into());
    let refused_write = harness.submit_write();
    harness.run_for(2250);
    harness.get_network().default_behaviour = Behaviour::Healthy;
    assert_eq!(harness.wait_for_reply(refused_write).0, Err(ErrorCode::Overloaded.into()));
    assert!(harness.wait_for_reply(interrupted_write).0.is_ok());
}

#[test]
fn unknown_outcome_keeps_the_retry_delay_of_the_satellite() {
    let error = Error::from(ErrorCode::OutcomeUnknown).with_retry_after(Duration::from_millis(250));
    let mut harness = start_with(Behaviour::Failing(error));
    assert_eq!(harness.execute_write().0.unwrap_err().retry_after_ms, 250);
}
