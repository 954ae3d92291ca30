//! Connections between satellites.

use std::time::{Duration, Instant};

use bytes::Bytes;
use zimra_protocol::{Priority, WorkerAddress};
use zimra_transport::{Event, NetworkFault};

use crate::harness::{FIRST, SECOND, TIMEOUT, TestCluster, TestSatellite, repeat_until};

/// Runs both satellites until `receiver` has `event_count` events.
fn receive_events(
    sender: &mut TestSatellite,
    receiver: &mut TestSatellite,
    event_count: usize,
) -> Vec<Event> {
    let mut events = Vec::new();
    repeat_until(|| {
        assert_eq!(sender.run_turn(), []);
        events.extend(receiver.run_turn());
        events.len() >= event_count
    });
    events
}

fn create_event(from: WorkerAddress, worker: u8, frame: impl Into<Bytes>) -> Event {
    Event::PeerFrame { from: from.satellite, worker, frame: frame.into() }
}

#[test]
fn one_connection_to_a_named_host_carries_both_directions_and_any_worker_index() {
    let mut cluster = TestCluster::new(|config| config.hosts = vec!["localhost".into()]);
    let (mut first, mut second) = (cluster.start_links(FIRST), cluster.start_links(SECOND));
    first.endpoint.send_to_peer(
        WorkerAddress { worker: 3, ..SECOND },
        Priority::Interactive,
        "call".into(),
    );
    assert_eq!(receive_events(&mut first, &mut second, 1), [create_event(FIRST, 3, "call")]);
    second.endpoint.send_to_peer(FIRST, Priority::Interactive, "reply".into());
    assert_eq!(receive_events(&mut second, &mut first, 1), [create_event(SECOND, 0, "reply")]);
    assert_eq!(second.get_metric("opened_connections_total"), 1);
}

#[test]
fn turn_sends_one_frame_for_all_workers_of_a_peer() {
    let mut cluster = TestCluster::without_emulation();
    let (mut first, mut second) = (cluster.start_links(FIRST), cluster.start_links(SECOND));
    for worker in 0..4 {
        let to = WorkerAddress { worker, ..SECOND };
        first.endpoint.send_to_peer(to, Priority::Control, vec![worker].into());
    }
    let expected_events = [0, 1, 2, 3].map(|worker| create_event(FIRST, worker, vec![worker]));
    assert_eq!(receive_events(&mut first, &mut second, 4), expected_events);
    assert_eq!(first.get_metric("sent_control_frames_total"), 1);
}

#[test]
fn control_frame_passes_bulk_frames_that_fill_the_socket() {
    let mut cluster = TestCluster::without_emulation();
    let (mut first, mut second) = (cluster.start_links(FIRST), cluster.start_links(SECOND));
    let chunk: Bytes = (0..8_000_000).map(|index| (index % 251) as u8).collect();
    (0..4).for_each(|_| first.endpoint.send_to_peer(SECOND, Priority::Bulk, chunk.clone()));
    let mut events = receive_events(&mut first, &mut second, 1);
    (0..100).for_each(|_| assert_eq!(first.run_turn(), []));
    first.endpoint.send_to_peer(SECOND, Priority::Control, "heartbeat".into());
    events.extend(receive_events(&mut first, &mut second, 4));

    let index =
        events.iter().position(|event| *event == create_event(FIRST, 0, "heartbeat")).unwrap();
    assert!(index < 4);
    events.remove(index);
    assert!(events.iter().all(|event| *event == create_event(FIRST, 0, chunk.clone())));
}

#[test]
fn frames_for_an_absent_peer_are_dropped_and_it_is_reached_once_it_starts() {
    let mut cluster = TestCluster::without_emulation();
    let mut first = cluster.start_links(FIRST);
    let reservation = cluster.reservations[1].as_ref().unwrap();
    reservation.set_nonblocking(true).unwrap();
    first.endpoint.send_to_peer(SECOND, Priority::Control, "stale".into());
    repeat_until(|| {
        drop(reservation.accept());
        first.run_turn();
        first.get_metric("dropped_peer_frames_total") == 1
    });
    let mut second = cluster.start_links(SECOND);
    first.endpoint.send_to_peer(SECOND, Priority::Control, "fresh".into());
    assert_eq!(receive_events(&mut first, &mut second, 1), [create_event(FIRST, 0, "fresh")]);
}

#[test]
fn emulated_link_holds_frames_for_the_route_delay_and_keeps_their_order() {
    let mut cluster = TestCluster::new(|config| config.emulation.hop_delay_ms = 100.0);
    let (mut first, mut second) = (cluster.start_links(FIRST), cluster.start_links(SECOND));
    let start = Instant::now();
    (0..50).for_each(|index| {
        first.endpoint.send_to_peer(SECOND, Priority::Control, vec![index].into())
    });
    let mut events = receive_events(&mut first, &mut second, 1);
    assert!(start.elapsed() >= Duration::from_millis(100));
    events.extend(receive_events(&mut first, &mut second, 50 - events.len()));
    assert_eq!(events, Vec::from_iter((0..50).map(|index| create_event(FIRST, 0, vec![index]))));
}

#[test]
fn cutoff_of_either_end_loses_frames_until_it_ends() {
    let mut cluster = TestCluster::new(|_| {});
    let (mut first, mut second) = (cluster.start_links(FIRST), cluster.start_links(SECOND));
    let faults = [
        (first.network.clone(), NetworkFault::Cutoff { inbound: false, outbound: true }),
        (second.network.clone(), NetworkFault::Cutoff { inbound: true, outbound: false }),
    ];
    for (expected_loss_count, (network, fault)) in (1..).zip(faults) {
        network.inject_fault(fault, TIMEOUT);
        first.endpoint.send_to_peer(SECOND, Priority::Control, "lost".into());
        repeat_until(|| {
            assert_eq!((first.run_turn(), second.run_turn()), (vec![], vec![]));
            let name = "emulated_frame_losses_total";
            first.get_metric(name) + second.get_metric(name) == expected_loss_count
        });
        network.inject_fault(fault, Duration::ZERO);
        first.endpoint.send_to_peer(SECOND, Priority::Control, "delivered".into());
        assert_eq!(
            receive_events(&mut first, &mut second, 1),
            [create_event(FIRST, 0, "delivered")]
        );
    }
}
