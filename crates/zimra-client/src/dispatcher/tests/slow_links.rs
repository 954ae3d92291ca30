//! Requests and replies whose transfer takes a large part of their timeout, on a connection without a scheduler.

use std::time::Duration;

use tokio::sync::oneshot;
use zimra_protocol::MonotonicTime;
use zimra_protocol::api::{Operation, PostRequest, SyncPosition};

use super::harness::{Harness, TIMEOUT};
use super::network::Behaviour;
use crate::Client;
use crate::dispatcher::Reply;
use crate::dispatcher::round_trip::RoundTripEstimator;

/// Asks for a feed page of `limit` posts, and returns the `limit` that the satellite gets.
fn request_feed(harness: &mut Harness, limit: u32, is_reply_slow: bool) -> u32 {
    let operation = PostRequest::GetFeed { position: SyncPosition::Newest, limit };
    execute_read(harness, operation, is_reply_slow);
    match harness.get_network().last_operation.take() {
        Some(Operation::Post(PostRequest::GetFeed { limit, .. })) => limit,
        operation => panic!("the satellite got {operation:?}"),
    }
}

fn execute_read(harness: &mut Harness, operation: PostRequest, is_reply_slow: bool) {
    harness.get_network().processing_ms = if is_reply_slow { 5100 } else { 0 };
    let mut receiver = harness.submit_operation(operation.into(), TIMEOUT);
    let satellite = harness.get_primary();
    harness.run_for(50);
    while receiver.try_recv().is_err() {
        harness.receive_partial_reply(satellite);
        harness.run_for(50);
    }
}

#[test]
fn pages_become_shorter_after_their_references_have_timed_out() {
    let harness = &mut Harness::start(0);
    let post_ids = vec![zimra_protocol::PostId(Default::default()); 20];
    execute_read(harness, PostRequest::GetPosts { post_ids }, true);
    assert_eq!(request_feed(harness, 20, false), 5);
}

#[test]
fn pages_become_shorter_until_one_arrives_within_its_timeout() {
    let harness = &mut Harness::start(0);
    let limits = [false, true, true, false].map(|is_slow| request_feed(harness, 20, is_slow));
    assert_eq!(limits, [20, 20, 5, 2]);
    assert_eq!(request_feed(harness, 201, false), 201, "an invalid limit is accepted");
    harness.run_for(60_000);
    assert_eq!(request_feed(harness, 20, false), 20);
}

fn submit_feed_load(harness: &mut Harness) -> oneshot::Receiver<Reply> {
    let operation = PostRequest::GetFeed { position: SyncPosition::Newest, limit: 20 };
    harness.submit_operation(operation.into(), TIMEOUT)
}

#[test]
fn one_late_reply_delays_neither_a_burst_of_reads_nor_their_failover() {
    for (behaviour, timeout_ms) in [(Behaviour::Healthy, 200), (Behaviour::Paused, 1000)] {
        let harness = &mut Harness::start(0);
        harness.get_network().download_ms = 2100;
        let receiver = submit_feed_load(harness);
        harness.wait_for_reply(receiver).0.unwrap();
        let primary = harness.get_primary();
        harness.get_network().download_ms = 0;
        harness.get_network().set_behaviour(primary, behaviour);
        let receivers = Vec::from_iter((0..1000).map(|_| submit_feed_load(harness)));
        harness.run_for(timeout_ms);
        assert!(receivers.into_iter().all(|mut it| it.try_recv().unwrap().0.is_ok()));
    }
}

fn submit_long_post(harness: &mut Harness) -> oneshot::Receiver<Reply> {
    let operation =
        PostRequest::CreatePost { text: "a".repeat(8000), reply_to: None, attachments: Vec::new() };
    harness.submit_operation(operation.into(), Client::DEFAULT_WRITE_TIMEOUT)
}

#[test]
fn late_replies_of_an_overloaded_cell_limit_no_reads_on_a_fast_link() {
    for near_read_interval in [usize::MAX, 50] {
        let harness = &mut Harness::start(0);
        let receivers = Vec::from_iter((1..2000).map(|index| {
            let far_read_ms = if index < 300 { 2300 } else { 600 };
            let is_near = index % near_read_interval == 0;
            harness.get_network().read_ms = if is_near { 0 } else { far_read_ms };
            harness.run_for(10);
            submit_feed_load(harness)
        }));
        harness.run_for(700);
        let results = receivers.into_iter().map(|mut it| it.try_recv());
        assert_eq!(results.filter(|it| !matches!(it, Ok((Ok(_), _)))).count(), 0);
    }
}

fn check_failover_after_stall(commit_ms: u64) {
    let harness = &mut Harness::start(0);
    let _receivers = [2300, 2200, 2100].map(|stall_ms| {
        harness.get_network().commit_ms = stall_ms;
        let receiver = submit_long_post(harness);
        harness.run_for(100);
        receiver
    });
    harness.run_for(4000);
    harness.get_network().commit_ms = commit_ms;
    let receiver = submit_long_post(harness);
    harness.wait_for_reply(receiver).0.unwrap();
    let primary = harness.get_primary();
    harness.get_network().set_behaviour(primary, Behaviour::CutOff);
    let receiver = submit_long_post(harness);
    harness.wait_for_reply(receiver).0.expect("the write is not hedged");
}

#[test]
fn large_write_fails_over_after_a_stall_of_a_fast_uplink() {
    check_failover_after_stall(300);
}

#[test]
fn large_write_with_high_latency_fails_over_after_a_stall() {
    check_failover_after_stall(600);
}

#[test]
fn cancelled_read_shortens_no_page() {
    let harness = &mut Harness::start(0);
    harness.get_network().read_ms = 2000;
    let receiver = submit_feed_load(harness);
    let satellite = harness.get_primary();
    let receive_slow_frame = |harness: &mut Harness| {
        for _ in 0..15 {
            harness.run_for(50);
            harness.receive_partial_reply(satellite);
        }
    };
    receive_slow_frame(harness);
    drop(receiver);
    receive_slow_frame(harness);
    assert_eq!(request_feed(harness, 20, false), 20);
}

#[test]
fn lost_ping_is_repeated() {
    let (mut estimator, now) = (RoundTripEstimator::default(), MonotonicTime(0));
    let are_sent = [0, 1, 2].map(|it| estimator.try_start_ping(now + Duration::from_secs(it)));
    assert_eq!(are_sent, [true, false, true]);
}
