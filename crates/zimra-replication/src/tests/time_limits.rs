//! The duration of a failover under load, and read leases whose clock has stopped.

use super::harness::{Cluster, GROUP, from_ms};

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
#[should_panic(expected = "the replaced holder serves its old state")]
fn holder_whose_clock_stopped_during_a_pause_serves_no_stale_read() {
    let mut cluster = Cluster::start();
    let stopped_time = cluster.now;
    cluster.nodes[0].paused_until = stopped_time + from_ms(5000);
    cluster.wait_until(from_ms(2000), |cluster| cluster.find_readable() > Some(0));
    cluster.write(cluster.find_readable().unwrap(), 0);
    let state = cluster.get_engine(0).read_state(stopped_time, GROUP);
    assert!(state.is_none(), "the replaced holder serves its old state");
}
