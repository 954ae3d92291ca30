//! Failures of the holder, and read leases.

use super::harness::{Cluster, build_placement, from_ms};
use crate::message::GroupMessage;
use crate::{Config, Role};

fn has_failed_over(cluster: &Cluster) -> bool {
    cluster.is_readable(1) || cluster.is_readable(2)
}

#[test]
fn r10_idle_holder_that_is_cut_off_is_replaced_after_the_election_timeout() {
    for seed in 0..50 {
        let mut cluster = Cluster::start_with(3, Config::default(), seed);
        cluster.run_for(from_ms(2 * seed));
        cluster.isolate(0);
        cluster.wait_until(from_ms(750), has_failed_over);
        cluster.wait_until(from_ms(750), |cluster| cluster.get_role(0) != Some(Role::Holder));
    }
}

#[test]
fn r10_idle_holder_with_a_stalled_disk_is_replaced() {
    let mut cluster = Cluster::start();
    cluster.nodes[0].disk.latency = from_ms(60_000);
    cluster.wait_until(from_ms(2300), has_failed_over);
    cluster.run_for(from_ms(5000));
    assert!(has_failed_over(&cluster));
    cluster.heal_and_check().unwrap();
}

#[test]
fn holder_that_sends_but_does_not_receive_resigns() {
    for seed in 0..50 {
        let mut cluster = Cluster::start_with(3, Config::default(), seed);
        cluster.run_for(from_ms(2 * seed));
        cluster.cut_links.extend([(1, 0), (2, 0)]);
        let cut_at = cluster.now;
        // The last proposals make the holder's log the longest.
        while cluster.get_role(0) == Some(Role::Holder) && cluster.now - cut_at < from_ms(750) {
            cluster.propose_everywhere(0);
            cluster.run_for(from_ms(10));
        }
        cluster.wait_until(from_ms(100), has_failed_over);
    }
}

#[test]
fn follower_with_the_longer_log_wins_without_a_retry() {
    for lagging in [1, 2] {
        let mut cluster = Cluster::start();
        cluster.cut_links.insert((0, lagging));
        cluster.write(0, 0);
        cluster.crash(0);
        cluster.wait_until(from_ms(750), |cluster| cluster.is_readable(3 - lagging));
    }
}

#[test]
fn elected_holder_serves_after_one_round_trip_to_a_lagging_voter() {
    let mut cluster = Cluster::start();
    cluster.cut_links.insert((0, 2));
    cluster.write(0, 0);
    cluster.crash(0);
    cluster.latency = from_ms(20);
    cluster.wait_until(from_ms(900), |cluster| cluster.get_role(1) == Some(Role::Holder));
    cluster.wait_until(from_ms(50), has_failed_over);
}

#[test]
fn distant_voters_keep_the_lease_and_fail_over() {
    let mut cluster = Cluster::start();
    cluster.latency = from_ms(150);
    assert!(!cluster.run_until(from_ms(10_000), |cluster| !cluster.is_readable(0)));
    cluster.crash(0);
    cluster.wait_until(from_ms(2500), has_failed_over);
}

#[test]
fn pause_of_all_nodes_causes_no_election() {
    for offset_ms in 0..100 {
        let mut cluster = Cluster::start_with(3, Config::default(), 1);
        cluster.run_for(from_ms(offset_ms));
        for (node, pause_ms) in cluster.nodes.iter_mut().zip([3100, 3000, 3020]) {
            node.paused_until = cluster.now + from_ms(pause_ms);
        }
        cluster.run_for(from_ms(4000));
        assert!(cluster.is_readable(0));
        assert_eq!(
            cluster.statistics.election_count + cluster.statistics.suspicion_change_count,
            0
        );
    }
}

#[test]
fn follower_that_returns_from_a_cutoff_causes_no_election() {
    let mut cluster = Cluster::start();
    cluster.isolate(2);
    cluster.run_for(from_ms(5000));
    cluster.heal();
    cluster.run_for(from_ms(300));
    cluster.isolate(1);
    assert!(!cluster.run_until(from_ms(3000), |cluster| !cluster.is_readable(0)));
}

#[test]
fn r3_restarted_follower_does_not_vote_against_its_old_grant() {
    let mut cluster = Cluster::start();
    cluster.cut_links.extend([(0, 2), (2, 0)]);
    cluster.run_for(from_ms(2000));
    cluster.isolate(0);
    cluster.restart(1);
    assert!(cluster.is_readable(0));
    assert!(!cluster.run_until(from_ms(5000), has_failed_over));
    cluster.heal_and_check().unwrap();
}

#[test]
fn r4_paused_holder_loses_its_read_lease_a_margin_before_the_election() {
    let mut cluster = Cluster::start();
    cluster.nodes[0].paused_until = cluster.now + from_ms(3000);
    while cluster.is_readable(0) {
        cluster.run_for(from_ms(1));
    }
    let expired_at = cluster.now;
    cluster.wait_until(from_ms(1000), |cluster| cluster.statistics.election_count == 1);
    assert!(cluster.now - expired_at >= cluster.config.lease_margin);
    assert_eq!(cluster.get_role(0), Some(Role::Holder));
    cluster.propose_everywhere(0);
    cluster.heal_and_check().unwrap();
}

#[test]
fn r21_healed_link_does_not_revive_a_deposed_lease() {
    let mut cluster = Cluster::start();
    cluster.isolate(0);
    cluster.wait_until(from_ms(750), has_failed_over);
    let holder = cluster.find_readable().unwrap();
    cluster.write(holder, 0);
    // Only heartbeats pass, so node 0 cannot learn of the new term.
    cluster.intercept = |frame| frame.to == 0 && frame.contains(|_| true);
    cluster.cut_links.retain(|&(from, to)| from == holder || to == holder);
    assert!(!cluster.run_until(from_ms(3000), |cluster| cluster.is_readable(0)));
    assert_eq!(cluster.get_role(0), Some(Role::Holder));
}

#[test]
fn write_commits_soon_after_routes_avoid_a_dead_follower() {
    for offset_ms in (0..100).step_by(5) {
        let mut cluster = Cluster::start();
        cluster.run_for(from_ms(offset_ms));
        cluster.crash(1);
        cluster.isolate(0);
        cluster.propose(0, 0).unwrap();
        cluster.run_for(from_ms(200));
        cluster.cut_links.clear();
        cluster.latency = from_ms(20);
        // One retransmission interval and one round trip.
        cluster.wait_until(from_ms(66), |cluster| cluster.statistics.applied_count == 1);
    }
}

#[test]
fn election_waits_for_no_sync() {
    for seed in 0..200 {
        let mut cluster = Cluster::start_with(3, Config::default(), seed);
        cluster.nodes[seed as usize % 3].disk.latency = from_ms(200);
        cluster.run_under_load(from_ms(500 + seed), from_ms(1 + seed % 70), 0);
        if seed % 2 == 0 {
            cluster.set_placement(build_placement(1, [0, 1, 2], &[]));
            cluster.wait_until(from_ms(1000), |cluster| !cluster.is_readable(0));
            cluster.run_for(from_ms(seed % 14));
        }
        cluster.crash(usize::from(seed % 2 == 0));
        cluster.latency = from_ms(3 + seed % 19);
        cluster.wait_until(from_ms(850), |cluster| cluster.statistics.election_count == 1);
    }
}

#[test]
fn recovery_does_not_reuse_the_term_of_unsynced_votes() {
    let mut cluster = Cluster::start();
    cluster.cut_links.extend([(1, 0), (2, 0)]);
    cluster.wait_until(from_ms(1000), |cluster| cluster.get_role(0) != Some(Role::Holder));
    cluster.nodes.iter_mut().for_each(|node| node.disk.latency = from_ms(500));
    cluster.wait_until(from_ms(100), |cluster| cluster.statistics.election_count == 1);
    let lease_number = cluster.get_status(1).unwrap().lease_number;
    cluster.restart_all();
    cluster.wait_until(from_ms(2000), |cluster| cluster.statistics.election_count == 2);
    assert!(cluster.get_status(1).unwrap().lease_number > lease_number);
}

#[test]
fn uncommitted_promotion_does_not_permit_reusing_the_term_of_an_unsynced_vote() {
    let mut cluster = Cluster::start();
    cluster.nodes[0].paused_until = cluster.now + from_ms(1000);
    cluster.intercept = |frame| frame.to == 0;
    cluster.nodes.iter_mut().for_each(|node| node.disk.latency = from_ms(500));
    cluster.wait_until(from_ms(1000), |cluster| cluster.statistics.election_count == 1);
    let lease_number = cluster.get_status(1).unwrap().lease_number;
    cluster.crash(1);
    cluster.crash(2);
    cluster.run_for(from_ms(10));
    cluster.restart_with_old_disk(2, 0);
    cluster.heal();
    cluster.cut_links.insert((0, 2));
    // The stale holder promotes the new replica, which then misses its resignation.
    cluster.wait_until(from_ms(1000), |cluster| cluster.get_role(1) == Some(Role::Follower));
    cluster.intercept = |frame| {
        frame.from == 0 && !frame.contains(|it| matches!(it, GroupMessage::VoteResponse { .. }))
    };
    cluster.wait_until(from_ms(5000), |cluster| cluster.statistics.election_count == 2);
    assert!(cluster.get_status(1).unwrap().lease_number > lease_number);
}

#[test]
fn queueing_prolongs_a_read_lease_which_still_ends_a_margin_before_the_election() {
    for latency_ms in (20..340).step_by(20) {
        let mut cluster = Cluster::start();
        let latency = std::mem::replace(&mut cluster.latency, from_ms(latency_ms));
        cluster.run_for(from_ms(2000));
        for _ in 0..50 {
            cluster.run_for(from_ms(10));
            assert!(cluster.is_readable(0), "latency_ms = {latency_ms}");
        }
        // The newest grants arrive at once, so they gain nothing from their time in transit.
        cluster.latency = latency;
        cluster.run_for(from_ms(110));
        cluster.isolate(0);
        while cluster.is_readable(0) {
            cluster.run_for(from_ms(1));
        }
        cluster.run_for(from_ms(200));
        assert_eq!(cluster.statistics.election_count, 0, "latency_ms = {latency_ms}");
        cluster.wait_until(from_ms(2000), has_failed_over);
    }
}

#[test]
fn queueing_postpones_a_failover() {
    let mut cluster = Cluster::start();
    let latency = std::mem::replace(&mut cluster.latency, from_ms(220));
    cluster.run_for(from_ms(2000));
    cluster.isolate(0);
    cluster.run_for(from_ms(1200));
    cluster.heal();
    cluster.latency = latency;
    cluster.wait_until(from_ms(300), |cluster| cluster.is_readable(0));
    cluster.run_for(from_ms(1000));
    assert_eq!(cluster.statistics.election_count, 0);

    cluster.isolate(0);
    cluster.wait_until(from_ms(750), has_failed_over);
}

#[test]
fn pause_of_all_satellites_causes_no_suspicion() {
    for pause_ms in (100..3000).step_by(70) {
        let mut cluster = Cluster::start();
        cluster.propose_everywhere(0);
        let suspicion_change_count = cluster.statistics.suspicion_change_count;
        // The holder resumes last, so that no heartbeat waits for the others.
        for (node, delay_ms) in cluster.nodes.iter_mut().zip([200, 0, 0]) {
            node.paused_until = cluster.now + from_ms(pause_ms + delay_ms);
        }
        cluster.run_for(from_ms(pause_ms + 2000));
        assert_eq!(cluster.statistics.election_count, 0, "pause_ms = {pause_ms}");
        assert_eq!(cluster.statistics.suspicion_change_count, suspicion_change_count);
    }
}

#[test]
fn reported_queue_delay_lets_a_holder_survive_a_pause_that_no_round_trip_announced() {
    let mut cluster = Cluster::start();
    cluster.nodes[0].engine.as_mut().unwrap().set_queue_delay(from_ms(250));
    cluster.run_for(from_ms(300));
    cluster.nodes[0].paused_until = cluster.now + from_ms(1400);
    cluster.run_for(from_ms(3000));
    assert_eq!(cluster.statistics.election_count, 0);
}

#[test]
fn longest_read_lease_keeps_its_margin_after_the_queueing_has_ended() {
    let mut cluster = Cluster::start();
    for queue_delay_ms in [700, 0] {
        cluster.nodes[0].engine.as_mut().unwrap().set_queue_delay(from_ms(queue_delay_ms));
        cluster.run_for(from_ms(300));
    }
    cluster.nodes[0].paused_until = cluster.now + from_ms(5000);
    while cluster.is_readable(0) {
        cluster.run_for(from_ms(1));
    }
    // A clock that is a quarter slower adds a third to the lease of 1,433 ms.
    cluster.run_for(from_ms(478));
    assert_eq!(cluster.statistics.election_count, 0);
    cluster.wait_until(from_ms(750), has_failed_over);
}

#[test]
fn commit_notice_that_arrives_between_two_grants_is_repeated() {
    let mut cluster = Cluster::start();
    cluster.run_for(from_ms(2000));
    cluster.intercept =
        |frame| frame.to == 1 && frame.contains(|it| matches!(it, GroupMessage::Append(_)));
    cluster.propose(0, 0).unwrap();
    let append = cluster.intercepted[0].clone();
    cluster.send_frame(append.clone(), from_ms(1));
    cluster.wait_until(from_ms(50), |cluster| cluster.statistics.applied_count == 1);
    cluster.cut_links.insert((0, 1));
    cluster.run_for(from_ms(1000));
    cluster.cut_links.clear();
    cluster.run_for(from_ms(1000));
    // A late copy of the append binds the follower again, and so ends the holder's probes.
    cluster.send_frame(append, from_ms(1));
    cluster.run_for(from_ms(50));
    cluster.intercept = |_| false;
    let get_commit_index = |cluster: &Cluster, node| cluster.get_status(node).unwrap().commit_index;
    cluster.wait_until(from_ms(2000), |it| get_commit_index(it, 1) == get_commit_index(it, 0));
}
