//! Liveness probes between two satellites.

use std::net::UdpSocket;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use zimra_transport::{Network, NetworkFault, ProbeResponder, Prober, read_monotonic_clock};

use crate::harness::{FIRST, SECOND, TIMEOUT, TestCluster, repeat_until};

/// Returns a cluster whose second satellite reports starvation, and the network of that satellite.
fn start_responder() -> (TestCluster, Arc<Network>) {
    // The harness reserves only TCP ports, so another process may have the UDP port.
    let try_start = |_| {
        let mut cluster = TestCluster::new(|_| ());
        let network = cluster.start_links(SECOND).network;
        let responder = ProbeResponder::bind(network.clone()).ok()?;
        thread::spawn(|| responder.serve_probes(|| Some(true)));
        Some((cluster, network))
    };
    (0..100).find_map(try_start).expect("no UDP port is free")
}

fn assert_no_reply(prober: &Prober) {
    let mut probes = vec![(SECOND.satellite, prober.send_probe(SECOND.satellite))];
    thread::sleep(Duration::from_millis(300));
    assert_eq!(prober.take_replies(&mut probes), []);
}

#[test]
fn probe_is_answered_only_while_neither_side_is_cut_off() {
    let start = read_monotonic_clock();
    let (mut cluster, responder_network) = start_responder();
    let networks = [cluster.start_links(FIRST).network, responder_network];
    let prober = Prober::bind(networks[0].clone()).unwrap();
    for (network, inbound) in networks.iter().flat_map(|it| [(it, false), (it, true)]) {
        let fault = NetworkFault::Cutoff { inbound, outbound: !inbound };
        network.inject_fault(fault, TIMEOUT);
        assert_no_reply(&prober);
        network.inject_fault(fault, Duration::ZERO);
    }
    let (mut probes, mut replies) = (Vec::new(), Vec::new());
    repeat_until(|| {
        probes.push((SECOND.satellite, prober.send_probe(SECOND.satellite)));
        thread::sleep(Duration::from_millis(10));
        replies = prober.take_replies(&mut probes);
        !replies.is_empty()
    });
    assert!(replies[0].from == SECOND.satellite && replies[0].is_starved);
    assert!((start..=read_monotonic_clock()).contains(&replies[0].started_at));
}

#[test]
fn datagram_without_the_key_of_the_cluster_gets_no_reply() {
    let (mut cluster, _) = start_responder();
    let port = cluster.config.base_port + SECOND.satellite.0;
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    for length in [0, 31, 40, 2000] {
        socket.send_to(&vec![0; length], ("127.0.0.1", port)).unwrap();
    }
    cluster.credentials = TestCluster::new(|_| ()).credentials;
    assert_no_reply(&Prober::bind(cluster.start_links(FIRST).network).unwrap());
    socket.set_nonblocking(true).unwrap();
    assert!(socket.recv(&mut [0; 128]).is_err());
}
