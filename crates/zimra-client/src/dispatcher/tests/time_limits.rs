//! The application gets a write's result or a retry signal within 2 s, and a failover stalls it no longer.

use std::collections::VecDeque;

use zimra_orbit::ScheduleParameters;
use zimra_protocol::api::{AccountRequest, Password};
use zimra_protocol::{Error, ErrorCode, SatelliteId};

use super::harness::Harness;
use super::network::{Behaviour, ROUND_TRIP_MS};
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
fn first_answer_leaves_time_for_a_retransmission_unless_the_client_answers_in_time_itself() {
    let mut harness = Harness::start(0);
    let owner = harness.tenure.owner;
    harness.get_network().set_behaviour(owner, Behaviour::TimingOut);
    harness.get_network().default_behaviour = Behaviour::TimingOut;
    let (_, delay) = harness.execute_write().1.first_signal.unwrap();
    let retransmission_ms = 200 + u128::from(ROUND_TRIP_MS);
    assert!(delay.as_millis() + retransmission_ms < 2000, "the answer took {delay:?}");

    let mut harness = Harness::start(0);
    let receiver = harness.submit_write_with_timeout(Client::DEFAULT_WRITE_TIMEOUT);
    harness.wait_for_reply(receiver).0.unwrap();
    assert_eq!(harness.get_network().elapsed_times_ms, [0]);
}

#[test]
fn first_answer_leaves_time_for_a_retransmission_in_each_direction() {
    let mut harness = Harness::start(0);
    harness.execute_write().0.unwrap();
    let answer_ms = 1800 - harness.get_network().elapsed_times_ms[0] + ROUND_TRIP_MS;
    assert!(answer_ms + 2 * (200 + ROUND_TRIP_MS) < 2000, "answer_ms = {answer_ms}");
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

/// No hedge succeeds, because the new holder is overloaded or the writes need a failed far cell.
#[test]
fn satellite_answers_every_write_within_two_seconds_although_no_hedge_succeeds() {
    let refusal = Error { retry_after_ms: 250, ..ErrorCode::Overloaded.into() };
    for behaviour in [Behaviour::Failing(refusal), Behaviour::TimingOut] {
        let mut harness = Harness::start(0);
        let owner = harness.tenure.owner;
        harness.get_network().set_behaviour(owner, Behaviour::Paused);
        harness.get_network().default_behaviour = behaviour.clone();
        let mut receivers = Vec::new();
        for _ in 0..300 {
            receivers.push(harness.submit_write());
            harness.run_for(10);
        }
        for receiver in receivers {
            let (_, trace) = harness.wait_for_reply(receiver);
            let is_in_time = trace.first_signal.is_some_and(|(_, delay)| delay.as_millis() < 2000);
            assert!(is_in_time, "{behaviour:?}: {trace:?}");
        }
    }
}

#[test]
fn writes_are_answered_within_two_seconds_while_the_whole_cluster_restarts() {
    let mut harness = Harness::start(0);
    let owner = harness.tenure.owner;
    let (mut receivers, mut results) = (VecDeque::new(), Vec::new());
    // A satellite that replays its log accepts sockets, but completes no handshake.
    for behaviour in [Behaviour::Dead, Behaviour::Paused, Behaviour::Healthy, Behaviour::Healthy] {
        harness.get_network().default_behaviour = behaviour.clone();
        harness.get_network().set_behaviour(owner, behaviour);
        for _ in 0..40 {
            receivers.push_back(harness.submit_write_with_timeout(Client::DEFAULT_WRITE_TIMEOUT));
            harness.run_for(100);
            if receivers.len() == 20 {
                let reply = receivers.pop_front().unwrap().try_recv();
                results.push(reply.expect("the caller is still waiting after 2 s").0);
            }
        }
    }
    assert!(results.iter().flat_map(|it| it.as_ref().err()).all(|it| it.code.is_retryable()));
    assert!(results[0].is_err() && results.last().unwrap().is_ok());
}

/// Returns a client that suspects every satellite but its primary, although all are healthy again.
fn start_with_one_unsuspected_satellite(seed: u64) -> (Harness, SatelliteId) {
    let fail_primary = |harness: &mut Harness| {
        let primary = harness.get_primary();
        harness.get_network().set_behaviour(primary, Behaviour::Dead);
        harness.run_for(50);
        harness.get_network().set_behaviour(primary, Behaviour::Healthy);
        harness.get_primary()
    };
    let [mut first_run, mut harness] = [seed, seed].map(Harness::start);
    while fail_primary(&mut first_run) != first_run.tenure.owner {
        fail_primary(&mut harness);
    }
    let primary = harness.get_primary();
    (harness, primary)
}

#[test]
fn write_is_hedged_in_time_although_every_other_satellite_has_failed_before() {
    let (mut harness, primary) = start_with_one_unsuspected_satellite(0);
    for satellite in [harness.tenure.owner, primary] {
        harness.get_network().set_behaviour(satellite, Behaviour::Paused);
    }
    assert!(harness.measure_worst_latency_ms(100, 10) < 1500);
}

#[test]
fn write_is_sent_after_the_last_unsuspected_satellite_has_set() {
    for seed in 0..8 {
        let (mut harness, _) = start_with_one_unsuspected_satellite(seed);
        let owner = harness.tenure.owner;
        harness.get_network().set_behaviour(owner, Behaviour::CutOff);
        let write_count = harness.get_handoff_ms() / 100;
        assert!(harness.measure_worst_latency_ms(write_count, 100) < 1500, "seed {seed}");
    }
}

#[test]
fn first_answer_is_requested_earlier_from_a_satellite_whose_pongs_are_slow() {
    let mut harness = Harness::start(0);
    (harness.get_network().processing_ms, harness.get_network().commit_ms) = (450, 450);
    harness.measure_worst_latency_ms(5, 1000);
    harness.get_network().elapsed_times_ms.clear();
    harness.execute_write().0.unwrap();
    let elapsed_ms = harness.get_network().elapsed_times_ms[0];
    assert!(elapsed_ms > 450, "elapsed_ms = {elapsed_ms}");
}

#[test]
fn first_request_of_a_new_client_passes_a_vacant_plane_in_time() {
    let sign_in =
        AccountRequest::SignIn { handle: "ada".into(), password: Password("a".into()), source: 0 };
    for (seed, is_sign_in) in (0..8).flat_map(|seed| [(seed, false), (seed, true)]) {
        let mut harness = Harness::create(seed);
        let constellation = ScheduleParameters::default().constellation;
        let plane = constellation.get_plane(harness.tenure.owner);
        for satellite in
            constellation.list_satellites().filter(|it| constellation.get_plane(*it) == plane)
        {
            harness.get_network().set_behaviour(satellite, Behaviour::Paused);
        }
        let mut reply = if is_sign_in {
            harness.submit_operation(sign_in.clone().into(), Client::DEFAULT_TIMEOUT)
        } else {
            harness.submit_write()
        };
        harness.run_for(1500);
        assert!(
            reply.try_recv().is_ok_and(|it| it.0.is_ok()),
            "seed {seed}, sign-in: {is_sign_in}"
        );
    }
}

#[test]
fn sign_in_that_waits_for_several_handshakes_is_transmitted_once() {
    let mut harness = Harness::create(0);
    (harness.get_network().handshake_delay_ms, harness.get_network().processing_ms) = (900, 1000);
    let sign_in =
        AccountRequest::SignIn { handle: "ada".into(), password: Password("a".into()), source: 0 };
    let mut reply = harness.submit_operation(sign_in.into(), Client::DEFAULT_TIMEOUT);
    harness.run_for(3000);
    assert!(reply.try_recv().is_ok_and(|it| it.0.is_ok()));
    assert!(harness.get_network().connect_times_ms.len() > 1);
    assert_eq!(harness.get_network().requests.len(), 1);
}
