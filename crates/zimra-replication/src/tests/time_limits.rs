//! The duration of a failover under load, and which stalls of disks cause one.

use zimra_protocol::SatelliteId;

use super::harness::{Cluster, from_ms};
use crate::Config;

#[test]
fn failover_takes_under_two_seconds_while_heartbeats_queue() {
    let mut cluster = Cluster::start();
    cluster.nodes[0].engine.as_mut().unwrap().set_queue_delay(from_ms(700));
    cluster.run_for(from_ms(300));
    cluster.crash(0);
    let has_holder = cluster.run_until(from_ms(2000), |cluster| cluster.find_readable().is_some());
    assert!(has_holder, "no follower took over");
}

#[test]
fn stall_of_a_shared_disk_ends_no_lease_and_suspects_no_voter() {
    for seed in 0..60 {
        let mut cluster = Cluster::start_with(3, Config::default(), seed);
        cluster.run_for(from_ms(1000 + 17 * seed));
        let lease_number = cluster.get_status(0).unwrap().lease_number;
        cluster.nodes.iter_mut().for_each(|node| node.disk.latency = from_ms(60_000));
        if seed % 2 == 0 {
            cluster.propose_everywhere(0);
        }
        cluster.run_for(from_ms(1100 + 40 * seed));
        // The disk completes the queued syncs of one satellite after another.
        for index in 0..3 {
            cluster.nodes[(seed as usize + index) % 3].disk.latency = from_ms(1);
            cluster.run_for(from_ms(80));
        }
        cluster.run_for(from_ms(2000));
        assert_eq!(cluster.get_status(0).unwrap().lease_number, lease_number, "seed {seed}");
        assert_eq!(cluster.statistics.suspicion_change_count, 0, "seed {seed}");
        cluster.write(0, 0);
    }
}

#[test]
fn stall_of_one_disk_is_detected_while_the_others_are_idle() {
    let mut cluster = Cluster::start();
    cluster.nodes[0].disk.latency = from_ms(60_000);
    cluster.propose_everywhere(0);
    cluster.wait_until(from_ms(1300), |it| it.find_readable().is_some_and(|node| node != 0));

    let mut cluster = Cluster::start();
    cluster.nodes[1].disk.latency = from_ms(60_000);
    cluster.propose_everywhere(0);
    cluster.wait_until(from_ms(2000), |it| it.get_engine(0).is_suspected(SatelliteId(1)));
}

#[test]
fn holder_that_resigned_for_its_disk_stays_suspected_until_a_sync_is_timely() {
    let mut cluster = Cluster::start();
    cluster.nodes[0].disk.latency = from_ms(1200);
    cluster.propose_everywhere(0);
    cluster.wait_until(from_ms(5000), |it| it.find_readable().is_some_and(|node| node != 0));
    let holder = cluster.find_readable().unwrap();
    for step_index in 0..50 {
        cluster.run_for(from_ms(300));
        assert!(cluster.get_engine(holder).is_suspected(SatelliteId(0)), "step {step_index}");
    }
    cluster.nodes[0].disk.latency = from_ms(1);
    cluster.wait_until(from_ms(3000), |it| !it.get_engine(holder).is_suspected(SatelliteId(0)));
}
