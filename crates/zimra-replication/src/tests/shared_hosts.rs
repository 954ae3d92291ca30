//! Two voters share one of three hosts, or a replica has a slow disk.

use super::harness::{Cluster, build_placement, from_ms};
use super::restart::start_on_two_of_three_hosts;
use crate::Config;

/// Returns a group whose only replica outside host 0, on node 2, answers heartbeats but syncs nothing.
fn start_with_stalled_second_host() -> Cluster {
    let mut cluster = start_on_two_of_three_hosts();
    [3, 5].into_iter().for_each(|node| cluster.crash(node));
    cluster.nodes[2].disk.latency = from_ms(1_000_000);
    cluster
}

#[test]
fn no_command_commits_on_one_host_while_another_answers() {
    let mut cluster = start_with_stalled_second_host();
    let command_count = cluster.count_commands(0);
    cluster.run_under_load(3 * Config::default().host_timeout, from_ms(500), 0);
    assert_eq!(cluster.count_commands(0), command_count);
}

#[test]
fn last_voter_of_a_second_host_stays_while_that_host_answers() {
    let mut cluster = start_with_stalled_second_host();
    cluster.set_placement(build_placement(0, [0, 1, 4], &[]));
    cluster.run_for(3 * Config::default().host_timeout);
    assert!(cluster.get_status(0).unwrap().voters.iter().any(|it| it.0 == 2));
    assert!(cluster.get_status(2).is_some());
}

#[test]
fn no_step_between_placements_on_two_hosts_leaves_all_voters_on_one() {
    let mut cluster = start_on_two_of_three_hosts();
    // The new replica on the holder's host catches up first, while the voter on the other lags.
    [2, 3]
        .into_iter()
        .for_each(|node| cluster.nodes[node].paused_until = cluster.now + from_ms(600));
    cluster.run_for(from_ms(300));
    cluster.set_placement(build_placement(0, [0, 4, 3], &[]));
    for _ in 0..1000 {
        cluster.run_for(from_ms(1));
        let voters = cluster.get_status(0).unwrap().voters;
        assert!(voters.iter().any(|it| cluster.hosts[usize::from(it.0)] != 0), "{voters:?}");
    }
    cluster.wait_for_convergence();
}

#[test]
fn learner_with_the_only_copy_on_a_second_host_is_kept() {
    let mut cluster = start_on_two_of_three_hosts();
    cluster.crash(2);
    cluster.set_placement(build_placement(0, [0, 1, 2], &[3]));
    cluster.write(0, 0);
    cluster.set_placement(build_placement(0, [0, 1, 2], &[]));
    cluster.run_for(from_ms(2000));
    assert_eq!(cluster.count_commands(3), cluster.count_commands(0));
}

#[test]
fn command_commits_on_one_host_once_all_others_are_silent_for_host_timeout() {
    let mut cluster = start_on_two_of_three_hosts();
    let command_count = cluster.count_commands(0);
    [2, 3, 5].into_iter().for_each(|node| cluster.crash(node));
    cluster.propose(0, 0).unwrap();
    cluster.run_for(Config::default().host_timeout - from_ms(300));
    assert_eq!(cluster.count_commands(0), command_count);
    cluster.wait_until(from_ms(400), |it| it.count_commands(0) > command_count);
}

#[test]
fn replica_with_a_slow_disk_replaces_a_lost_voter_under_steady_writes() {
    for replacement in [2, 3] {
        let mut cluster = Cluster::start();
        cluster.crash(2);
        cluster.nodes[replacement].disk.latency = from_ms(75);
        cluster.restart(replacement);
        cluster.set_placement(build_placement(0, [0, 1, replacement], &[]));
        cluster.run_under_load(from_ms(3000), from_ms(5), 0);
        assert_eq!(cluster.get_role(replacement), Some(crate::Role::Follower));
    }
}
