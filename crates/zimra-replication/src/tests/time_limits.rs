//! The duration of a failover under load, and read leases whose clock has stopped.

use super::harness::{Cluster, from_ms};

#[test]
fn failover_takes_under_two_seconds_while_heartbeats_queue() {
    let mut cluster = Cluster::start();
    cluster.nodes[0].engine.as_mut().unwrap().set_queue_delay(from_ms(700));
    cluster.run_for(from_ms(300));
    cluster.crash(0);
    let has_holder = cluster.run_until(from_ms(2000), |cluster| cluster.find_readable().is_some());
    assert!(has_holder, "no follower took over");
}
