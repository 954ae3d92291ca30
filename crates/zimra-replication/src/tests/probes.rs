//! A satellite that lacks CPU time is not treated as failed.

use super::harness::{Cluster, GROUP, build_placement, from_ms};

fn start_starved_cluster() -> Cluster {
    let mut cluster = Cluster::start();
    cluster.nodes.iter_mut().for_each(|node| node.is_starved = true);
    cluster
}

fn assert_no_failure_detected(cluster: &Cluster, description: &str) {
    assert_eq!(cluster.statistics.election_count, 0, "{description}");
    assert_eq!(cluster.statistics.suspicion_change_count, 0, "{description}");
}

#[test]
fn turns_that_are_seconds_late_on_a_saturated_machine_cause_no_election() {
    for delays_ms in [[9000, 0, 0], [0, 9000, 9000], [5000, 900, 400], [900, 3000, 7000]] {
        let mut cluster = start_starved_cluster();
        for _ in 0..2000 {
            for (node, delay_ms) in cluster.nodes.iter_mut().zip(delays_ms) {
                if node.paused_until < cluster.now {
                    node.paused_until = cluster.now + from_ms(delay_ms);
                }
            }
            cluster.run_for(from_ms(10));
        }
        cluster.run_for(from_ms(10_000));
        assert_no_failure_detected(&cluster, &format!("delays_ms = {delays_ms:?}"));
        cluster.write(0, 0);
    }
}

#[test]
fn starved_holder_is_replaced_in_time_once_it_dies_restarts_or_is_cut_off() {
    for inject_fault in [Cluster::crash, Cluster::restart, Cluster::isolate] {
        let mut cluster = start_starved_cluster();
        cluster.nodes[0].paused_until = cluster.now + from_ms(60_000);
        cluster.run_for(from_ms(5000));
        inject_fault(&mut cluster, 0);
        cluster.nodes[0].paused_until = cluster.now + from_ms(60_000);
        cluster.wait_until(from_ms(1650), |it| it.is_readable(1) || it.is_readable(2));
    }
}

#[test]
fn starved_holder_that_only_probes_reach_is_replaced() {
    let mut cluster = start_starved_cluster();
    cluster.intercept = |frame| frame.from == 0 || frame.to == 0;
    cluster.wait_until(from_ms(12_000), |it| it.is_readable(1) || it.is_readable(2));
}

#[test]
fn followers_with_spare_cpu_wait_only_for_the_longest_failure_timeout() {
    let mut cluster = Cluster::start();
    cluster.nodes[0].is_starved = true;
    cluster.nodes[0].paused_until = cluster.now + from_ms(60_000);
    cluster.run_for(from_ms(1350));
    assert_no_failure_detected(&cluster, "after 1,350 ms");
    cluster.wait_until(from_ms(300), |it| it.is_readable(1) || it.is_readable(2));
}

#[test]
fn transfer_to_a_starved_successor_causes_no_election() {
    let mut cluster = start_starved_cluster();
    cluster.set_placement(build_placement(1, [0, 1, 2], &[]));
    cluster.wait_until(from_ms(1000), |cluster| !cluster.is_readable(0));
    cluster.nodes[1].paused_until = cluster.now + from_ms(5000);
    cluster.wait_until(from_ms(5100), |cluster| cluster.is_readable(1));
    cluster.run_for(from_ms(2000));
    assert_no_failure_detected(&cluster, "after the transfer");
}

#[test]
fn log_thread_that_waits_for_a_core_is_no_stalled_disk() {
    let mut cluster = start_starved_cluster();
    cluster.nodes[0].disk.latency = from_ms(4000);
    cluster.propose_everywhere(0);
    cluster.run_for(from_ms(6000));
    assert_no_failure_detected(&cluster, "after the sync");
}

#[test]
fn holder_keeps_its_state_while_its_grants_lapse_but_confirms_no_read() {
    let mut cluster = start_starved_cluster();
    let resumes_at = cluster.now + from_ms(3000);
    cluster.nodes[1..].iter_mut().for_each(|node| node.paused_until = resumes_at);
    cluster.run_for(from_ms(2000));
    assert!(!cluster.is_readable(0) && cluster.get_engine(0).get_held_state(GROUP).is_some());
    let ticket = cluster.nodes[0].engine.as_mut().unwrap().create_ticket(GROUP).unwrap();
    cluster.call_engine(0, |engine, _| engine.request_confirmation(ticket));
    cluster.run_for(from_ms(900));
    assert_eq!(cluster.get_engine(0).check_ticket(ticket), None);
    cluster.wait_until(from_ms(300), |it| it.get_engine(0).check_ticket(ticket) == Some(true));
}
