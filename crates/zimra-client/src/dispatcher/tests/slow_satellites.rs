//! A satellite that is slow, but serves, keeps its clients, and causes little further work.

use zimra_protocol::api::ServerFrame;

use super::harness::Harness;
use super::network::Behaviour;
use super::streams::Reader;

#[test]
fn streams_stay_while_every_satellite_is_silent_for_seconds() {
    const STREAM_COUNT: u64 = 20;
    let mut harness = Harness::start(0);
    let mut readers = Vec::from_iter((0..STREAM_COUNT).map(|key| Reader::open(&mut harness, key)));
    (harness.get_network().processing_ms, harness.get_network().batch_ms) = (3000, 3000);
    harness.run_for(5000);
    (harness.get_network().processing_ms, harness.get_network().batch_ms) = (0, 0);
    harness.run_for(15_000);
    harness.get_network().event_count = 1;
    harness.run_for(100);

    assert!(readers.iter_mut().all(|reader| reader.read_events(&mut harness) == Ok(1)));
    assert_eq!(harness.get_statistics().failover_count, 0);
    let (owner, network) = (harness.tenure.owner, harness.get_network());
    assert!(network.subscriptions.keys().all(|(satellite, _)| *satellite == owner));
    assert!(network.resumed_count <= 3, "resumed_count = {}", network.resumed_count);
}

#[test]
fn all_streams_leave_a_paused_satellite_within_two_seconds() {
    let mut harness = Harness::start(0);
    let mut readers = Vec::from_iter((0..20).map(|key| Reader::open(&mut harness, key)));
    let owner = harness.tenure.owner;
    harness.get_network().set_behaviour(owner, Behaviour::Paused);
    harness.get_network().event_count = 1;
    harness.run_for(2000);
    assert!(readers.iter_mut().all(|reader| reader.read_events(&mut harness) == Ok(1)));
}

#[test]
fn winning_hedge_moves_no_client_whose_satellite_has_answered_since() {
    let mut harness = Harness::start(0);
    let owner = harness.tenure.owner;
    harness.get_network().set_behaviour(owner, Behaviour::Paused);
    harness.get_network().commit_ms = 1000;
    let receiver = harness.submit_write();
    harness.run_for(700);
    harness.receive_frame(owner, ServerFrame::Serving);
    harness.wait_for_reply(receiver).0.unwrap();
    assert_eq!(harness.get_statistics().failover_count, 0);
}

#[test]
fn later_hedges_need_no_further_handshake() {
    let mut harness = Harness::start(0);
    harness.get_network().processing_ms = 1700;
    let [(first_hedge_count, first_connection_count), (hedge_count, connection_count)] = [(); 2]
        .map(|()| {
            harness.execute_write().0.unwrap();
            harness.run_for(10_000);
            (harness.get_statistics().hedge_count, harness.get_statistics().connection_count)
        });
    assert!(hedge_count > first_hedge_count);
    assert_eq!(connection_count, first_connection_count);
}

#[test]
fn only_one_read_at_a_time_is_hedged() {
    let mut harness = Harness::start(0);
    harness.get_network().processing_ms = 1200;
    let _receivers = [(); 10].map(|()| harness.submit_read());
    harness.run_for(800);
    assert_eq!(harness.get_statistics().hedge_count, 1);
}
