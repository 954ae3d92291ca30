//! Requests and replies whose transfer takes a large part of their timeout.

use zimra_protocol::api::{Operation, PostRequest, SyncPosition};

use super::harness::{Harness, TIMEOUT};

/// Asks for a feed page of `limit` posts, and returns the `limit` that the satellite gets.
fn request_feed(harness: &mut Harness, limit: u32, is_reply_slow: bool) -> u32 {
    harness.get_network().processing_ms = if is_reply_slow { 5100 } else { 0 };
    let operation = PostRequest::GetFeed { position: SyncPosition::Newest, limit };
    let mut receiver = harness.submit_operation(operation.into(), TIMEOUT);
    let satellite = harness.get_primary();
    harness.run_for(50);
    while receiver.try_recv().is_err() {
        harness.receive_partial_reply(satellite);
        harness.run_for(50);
    }
    match harness.get_network().last_operation.take() {
        Some(Operation::Post(PostRequest::GetFeed { limit, .. })) => limit,
        operation => panic!("the satellite got {operation:?}"),
    }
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
