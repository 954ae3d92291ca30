//! An overload stays in the client: it causes few attempts, few packets and no connection.

use tokio::sync::oneshot;
use zimra_protocol::api::{PostRequest, Request};
use zimra_protocol::{ErrorCode, SessionId, Token};

use super::harness::{Harness, TIMEOUT, TOKEN};
use super::network::{Behaviour, ROUND_TRIP_MS};
use crate::dispatcher::{Command, Reply};
use crate::{Client, generate_key};

/// Submits a write in each millisecond of `duration_ms`, to satellites that serve 10 in 100 ms.
fn overload_satellite(harness: &mut Harness, duration_ms: u64) -> Vec<oneshot::Receiver<Reply>> {
    harness.get_network().write_capacity = Some(10);
    Vec::from_iter((0..duration_ms).map(|_| {
        harness.run_for(1);
        harness.submit_write()
    }))
}

#[test]
fn satellite_gets_at_most_twice_what_it_serves_in_few_packets() {
    let harness = &mut Harness::start(0);
    let receivers = overload_satellite(harness, 5000);
    let results = Vec::from_iter(receivers.into_iter().map(|it| harness.wait_for_reply(it).0));
    assert!(
        results.iter().flat_map(|it| it.as_ref().err()).all(|it| it.code == ErrorCode::Overloaded)
    );
    let served_count = results.iter().flatten().count();
    let network = harness.get_network();
    assert!(served_count >= 250, "{served_count} writes were served");
    assert!(network.requests.len() <= 2 * served_count + 30, "{}", network.requests.len());
    assert!(
        network.requests.chunk_by(|first, second| first.time_ms == second.time_ms).count() < 80
    );
    assert_eq!(network.connect_times_ms.len(), 1);
}

#[test]
fn backlog_is_served_and_latency_is_normal_after_an_overload() {
    let harness = &mut Harness::start(0);
    let receivers = overload_satellite(harness, 300);
    harness.get_network().write_capacity = None;
    assert!(receivers.into_iter().all(|it| harness.wait_for_reply(it).0.is_ok()));
    harness.run_for(2100);
    assert_eq!(harness.measure_worst_latency_ms(50, 3), ROUND_TRIP_MS);
}

#[test]
fn write_without_credit_is_refused_in_time_and_never_sent() {
    let harness = &mut Harness::start(0);
    // By then the credit has grown to the capacity, so that every batch has a refusal.
    let _receivers = overload_satellite(harness, 3000);
    let receiver = harness.submit_write_with_timeout(Client::DEFAULT_WRITE_TIMEOUT);
    let start_ms = harness.get_network().now_ms;
    let _newer_writes = [(); 100].map(|()| harness.submit_write());
    let (result, trace) = harness.wait_for_reply(receiver);
    let error = result.unwrap_err();
    assert_eq!((error.code, error.retry_after_ms), (ErrorCode::Overloaded, 1000));
    assert_eq!(trace.signal_count, 0);
    assert!(harness.get_network().now_ms - start_ms <= 410, "it waited for over two batches");
}

#[test]
fn retry_delay_that_has_passed_fails_no_write() {
    let harness = &mut Harness::start(0);
    let _receivers = overload_satellite(harness, 30);
    harness.get_network().write_capacity = None;
    harness.run_for(1200);
    let receivers =
        [(); 100].map(|()| harness.submit_write_with_timeout(Client::DEFAULT_WRITE_TIMEOUT));
    assert!(receivers.into_iter().all(|it| harness.wait_for_reply(it).0.is_ok()));
}

#[test]
fn session_that_floods_its_terminal_fails_no_write_of_another() {
    let harness = &mut Harness::start(0);
    let _receivers = overload_satellite(harness, 1000);
    let operation =
        PostRequest::CreatePost { text: "b".into(), reply_to: None, attachments: Vec::new() }
            .into();
    let token = Some(Token { session_id: SessionId([7; 16]), ..TOKEN });
    let request = Request { token, idempotency_key: Some(generate_key()), operation };
    let (reply, mut receiver) = oneshot::channel();
    harness.send_command(Command::Execute { request, timeout: TIMEOUT, reply });
    let _receivers = overload_satellite(harness, 300);
    receiver.try_recv().unwrap().0.unwrap();
}

#[test]
fn satellite_that_fails_during_an_overload_is_left() {
    let harness = &mut Harness::start(0);
    let _receivers = overload_satellite(harness, 1000);
    let owner = harness.tenure.owner;
    harness.get_network().set_behaviour(owner, Behaviour::Paused);
    let _receivers = overload_satellite(harness, 2000);
    assert_ne!(harness.get_primary(), owner);
}

#[test]
fn satellite_whose_thread_is_slow_causes_connections_only_until_it_has_answered() {
    let harness = &mut Harness::start(0);
    (harness.get_network().processing_ms, harness.get_network().commit_ms) = (450, 450);
    harness.measure_worst_latency_ms(3, 1000);
    let connection_count = harness.get_network().connect_times_ms.len();
    harness.measure_worst_latency_ms(10, 3000);
    assert_eq!(harness.get_network().connect_times_ms.len(), connection_count);
}

#[test]
fn write_with_a_raised_timeout_ends_or_is_answered_by_a_satellite_within_two_seconds() {
    let harness = &mut Harness::start(0);
    let _receivers = overload_satellite(harness, 3000);
    let mut receivers = [(); 100].map(|()| harness.submit_write());
    let _newer_writes = overload_satellite(harness, 2000);
    let results = receivers.each_mut().map(|receiver| receiver.try_recv().ok());
    for (receiver, result) in receivers.into_iter().zip(results) {
        let has_ended = result.is_some();
        let (_, trace) = result.unwrap_or_else(|| harness.wait_for_reply(receiver));
        assert_eq!(trace.first_signal.is_some(), trace.signal_count > 0, "{trace:?}");
        let is_signalled = trace.first_signal.is_some_and(|(_, delay)| delay.as_millis() < 2000);
        assert!(has_ended || is_signalled, "{trace:?}");
    }
}

#[test]
fn no_write_fails_while_a_satellite_sheds_all_of_a_normal_load_for_three_seconds() {
    let harness = &mut Harness::start(0);
    harness.measure_worst_latency_ms(500, 20);
    harness.get_network().write_capacity = Some(0);
    let receivers = [(); 150].map(|()| {
        harness.run_for(20);
        harness.submit_write_with_timeout(2 * TIMEOUT)
    });
    harness.get_network().write_capacity = None;
    assert!(receivers.into_iter().all(|it| harness.wait_for_reply(it).0.is_ok()));
}

#[test]
fn long_overload_exhausts_the_credit_and_successes_refill_it() {
    let harness = &mut Harness::start(0);
    let count_attempts = |harness: &mut Harness| {
        harness.get_network().requests.clear();
        harness.get_network().write_capacity = Some(0);
        let mut receivers = vec![harness.submit_write()];
        harness.run_for(ROUND_TRIP_MS);
        receivers.extend((0..1000).map(|_| harness.submit_write()));
        for receiver in receivers {
            assert_eq!(harness.wait_for_reply(receiver).0.unwrap_err().code, ErrorCode::Overloaded);
        }
        harness.get_network().write_capacity = None;
        harness.run_for(2100);
        harness.get_network().requests.len()
    };
    // The first write, and one for each retry delay within the timeout.
    let trickle_count = 1 + TIMEOUT.as_secs() as usize;
    assert!(count_attempts(harness) <= trickle_count);
    harness.measure_worst_latency_ms(20, 1);
    assert!((20..=20 + trickle_count).contains(&count_attempts(harness)));
    assert!(count_attempts(harness) <= trickle_count);
}
