//! A membership that the group has left never serves again, whatever its satellites have forgotten.

use zimra_protocol::SatelliteId;

use super::harness::{Checker, Cluster, GROUP, build_placement, from_ms};
use crate::message::GroupMessage;
use crate::{Config, Role};

/// Returns a group that has moved from nodes 0 to 2 to nodes 3 to 5 while `stop_node` kept node 0
/// from noticing, and the length of each first disk before that.
fn start_with_missed_retirement(
    hosts: [u16; 7],
    stop_node: fn(&mut Cluster, usize),
) -> (Cluster, [usize; 3]) {
    let mut cluster = Cluster::new(hosts.len(), Config::default(), 1);
    cluster.hosts = hosts.into();
    cluster.create_group();
    cluster.wait_for_convergence();
    cluster.run_for(from_ms(1000));
    let operation_counts = [0, 1, 2].map(|node| cluster.count_operations(node));
    stop_node(&mut cluster, 0);
    cluster.set_placement(build_placement(3, [3, 4, 5], &[]));
    cluster.wait_until(from_ms(10_000), |cluster| {
        cluster.is_readable(3) && [1, 2].iter().all(|&node| cluster.get_status(node).is_none())
    });
    (0..50).for_each(|_| cluster.write(3, 0));
    cluster.run_for(from_ms(1000));
    cluster.statistics = Default::default();
    (cluster, operation_counts)
}

/// Of the old voters, node 0 missed the move, node 1 has an empty disk and node 2 an old one.
pub(super) fn revive_old_voters_while_current_ones_are_down() -> Cluster {
    let (mut cluster, operation_counts) = start_with_missed_retirement([0; 7], Cluster::crash);
    (3..6).for_each(|node| cluster.crash(node));
    cluster.restart_with_old_disk(1, 0);
    cluster.restart_with_old_disk(2, operation_counts[2]);
    cluster.restart(0);
    cluster
}

#[track_caller]
fn assert_group_is_undisturbed(cluster: &mut Cluster) {
    cluster.run_for(from_ms(15_000));
    cluster.heal_and_check().unwrap();
    assert_eq!((cluster.count_commands(3), cluster.statistics.election_count), (Some(52), 0));
}

#[test]
fn empty_disk_and_later_old_disk_of_retired_voters_do_not_revive_their_membership() {
    let (mut cluster, operation_counts) = start_with_missed_retirement([0; 7], Cluster::crash);
    cluster.restart_with_old_disk(1, 0);
    cluster.run_for(from_ms(15_000));
    cluster.restart_with_old_disk(2, operation_counts[2]);
    cluster.restart(0);
    assert_group_is_undisturbed(&mut cluster);
}

#[test]
fn rolled_back_replica_removes_itself_although_no_former_voter_knows_the_group() {
    let (mut cluster, operation_counts) = start_with_missed_retirement([0; 7], Cluster::crash);
    cluster.restart_with_old_disk(1, 0);
    cluster.restart_with_old_disk(2, operation_counts[2]);
    cluster.wait_until(from_ms(1000), |cluster| cluster.get_role(2).is_none());
}

#[test]
fn superseded_membership_waits_while_the_current_voters_are_unreachable() {
    let mut cluster = revive_old_voters_while_current_ones_are_down();
    cluster.run_for(from_ms(35_000));
    assert_eq!(cluster.statistics.election_count, 0);
    assert_eq!(cluster.get_status(0).unwrap().waiting_for, [3, 4, 5].map(SatelliteId));
    cluster.heal_and_check().unwrap();
}

#[test]
fn recovery_with_an_empty_disk_tolerates_the_loss_of_another_host() {
    let mut cluster = Cluster::new(7, Config::default(), 1);
    cluster.hosts = vec![0, 1, 2, 3, 3, 3, 0];
    cluster.create_group();
    cluster.wait_for_convergence();
    (0..6).for_each(|node| cluster.crash(node));
    cluster.restart_with_old_disk(0, 0);
    (1..3).for_each(|node| cluster.restart(node));
    cluster.wait_until(from_ms(2000), |cluster| cluster.find_readable().is_some());
}

#[test]
fn evicted_tombstone_and_one_old_disk_do_not_revive_a_membership() {
    let (mut cluster, operation_counts) = start_with_missed_retirement([0; 7], Cluster::crash);
    // An eviction discards all records of the group.
    cluster.restart_with_old_disk(1, 0);
    cluster.crash(2);
    cluster.isolate(0);
    cluster.restart(0);
    cluster.restart_with_old_disk(2, operation_counts[2]);
    cluster.cut_links.clear();
    assert_group_is_undisturbed(&mut cluster);
}

#[test]
fn paused_holder_sends_no_checkpoint_to_emptied_satellites() {
    let (mut cluster, _) = start_with_missed_retirement([0; 7], |cluster, node| {
        cluster.intercept = |frame| frame.to == 0;
        cluster.nodes[node].paused_until = cluster.now + from_ms(20_000);
    });
    (1..3).for_each(|node| cluster.restart_with_old_disk(node, 0));
    cluster.run_for(cluster.nodes[0].paused_until - cluster.now);
    cluster.intercept = |_| false;
    cluster.propose(0, 0).unwrap();
    assert_group_is_undisturbed(&mut cluster);
    assert_eq!(cluster.statistics.installation_count, 0);
}

#[test]
fn host_restored_with_two_voters_does_not_revive_their_membership() {
    let hosts = [0, 1, 1, 0, 1, 2, 2];
    let (mut cluster, operation_counts) = start_with_missed_retirement(hosts, Cluster::crash);
    (1..3).for_each(|node| cluster.restart_with_old_disk(node, operation_counts[node]));
    cluster.restart(0);
    assert_group_is_undisturbed(&mut cluster);
}

#[test]
fn membership_revived_by_two_old_disks_at_once_does_not_overwrite_the_group() {
    let (mut cluster, operation_counts) = start_with_missed_retirement([0; 7], Cluster::crash);
    (1..3).for_each(|node| cluster.restart_with_old_disk(node, operation_counts[node]));
    cluster.restart(0);
    // These faults exceed the fault model, so the revived membership serves stale reads at first.
    cluster.panics_on_violation = false;
    cluster.run_for(from_ms(15_000));
    cluster.wait_for_convergence();
    assert_eq!(cluster.count_commands(3), Some(52));
}

/// Returns a fixed group whose second command was only on nodes 0 and 1, which now have empty disks.
fn start_fixed_with_two_empty_disks() -> Cluster {
    let mut cluster = Cluster::start_fixed(Config::default(), 1);
    cluster.crash(2);
    cluster.wait_until(from_ms(2000), |cluster| cluster.find_readable().is_some());
    cluster.write(cluster.find_readable().unwrap(), 0);
    (0..2).for_each(|node| cluster.restart_with_old_disk(node, 0));
    cluster
}

#[test]
fn fixed_group_with_two_empty_disks_waits_for_a_forced_recovery() {
    let mut cluster = start_fixed_with_two_empty_disks();
    cluster.restart(2);
    cluster.run_for(from_ms(30_000));
    assert_eq!(cluster.get_role(2), Some(Role::Booting));
    assert_eq!(cluster.get_status(2).unwrap().waiting_for, [0, 1].map(SatelliteId));
    cluster.checker = Checker::default();
    cluster.set_placement(build_placement(2, [0, 1, 2], &[]));
    cluster.call_engine(2, |engine, now| engine.force_recovery(now, GROUP));
    cluster.wait_for_convergence();
    assert_eq!(cluster.count_commands(0), Some(2));
}

#[test]
fn empty_disk_of_a_fixed_group_stays_bad_after_it_learns_the_term() {
    let mut cluster = Cluster::start_fixed(Config::default(), 1);
    cluster.crash(2);
    cluster.wait_until(from_ms(2000), |cluster| cluster.find_readable().is_some());
    let holder = cluster.find_readable().unwrap();
    cluster.write(holder, 0);
    cluster.restart_with_old_disk(1 - holder, 0);
    cluster.run_for(from_ms(15_000));
    cluster.restart_with_old_disk(holder, 0);
    cluster.restart(2);
    cluster.run_for(from_ms(30_000));
    let command_count = cluster.find_readable().and_then(|node| cluster.count_commands(node));
    assert!(command_count.is_none_or(|count| count == 2), "it serves {command_count:?} commands");
}

#[test]
fn emptied_voter_of_a_cell_stays_bad_after_it_learns_the_term() {
    let mut cluster = Cluster::start();
    cluster.crash(2);
    cluster.write(0, 0);
    cluster.crash(1);
    cluster.wait_until(from_ms(1000), |cluster| !cluster.is_readable(0));
    cluster.restart_with_old_disk(1, 0);
    cluster.run_for(from_ms(5000));
    let status = cluster.get_status(1).unwrap();
    assert_eq!((status.role, status.lease_number), (Role::Staging, 1));
    cluster.restart_with_old_disk(0, 0);
    cluster.restart(2);
    cluster.run_for(from_ms(30_000));
    assert_eq!(cluster.get_status(2).unwrap().waiting_for, [0, 1].map(SatelliteId));
}

#[test]
fn new_fixed_group_survives_a_restart_at_each_step_of_its_first_election() {
    for (step_count, restarted_count) in (0..120).flat_map(|count| [(count, 1), (count, 3)]) {
        let mut cluster = Cluster::new(4, Config::default(), 1);
        cluster.is_fixed = true;
        cluster.heal();
        for _ in 0..step_count {
            cluster.step(cluster.now + from_ms(1000));
        }
        (3 - restarted_count..3).for_each(|node| cluster.restart(node));
        cluster.heal_and_check().unwrap();
    }
}

#[test]
fn fixed_group_whose_first_entry_is_only_on_its_holder_survives_a_restart() {
    let mut cluster = Cluster::new(4, Config::default(), 1);
    cluster.is_fixed = true;
    cluster.heal();
    cluster.intercept = |frame| frame.contains(|it| matches!(it, GroupMessage::Append(_)));
    cluster.wait_until(from_ms(2000), |cluster| cluster.statistics.election_count == 1);
    cluster.run_for(from_ms(10));
    cluster.restart_all();
    cluster.heal_and_check().unwrap();
}

#[test]
fn voter_that_knows_no_commit_does_not_recover_beside_two_empty_disks() {
    let mut cluster = Cluster::new(4, Config::default(), 1);
    cluster.is_fixed = true;
    cluster.heal();
    cluster.wait_until(from_ms(2000), |cluster| cluster.statistics.election_count == 1);
    let lagging_node = (0..3).find(|&node| cluster.get_role(node) != Some(Role::Holder)).unwrap();
    cluster.crash(lagging_node);
    cluster.wait_until(from_ms(2000), |cluster| cluster.find_readable().is_some());
    cluster.write(cluster.find_readable().unwrap(), 0);
    for node in (0..3).filter(|&node| node != lagging_node) {
        cluster.restart_with_old_disk(node, 0);
    }
    cluster.restart(lagging_node);
    cluster.run_for(from_ms(30_000));
    assert_eq!(cluster.statistics.election_count, 1);
}

#[test]
fn first_holder_that_stopped_before_its_first_commit_is_not_a_bad_disk() {
    let mut cluster = Cluster::new(4, Config::default(), 1);
    cluster.is_fixed = true;
    cluster.heal();
    cluster.wait_until(from_ms(2000), |cluster| cluster.statistics.election_count == 1);
    let first_holder = (0..3).find(|&node| cluster.get_role(node) == Some(Role::Holder)).unwrap();
    cluster.run_for(from_ms(1));
    cluster.crash(first_holder);
    cluster.run_under_load(from_ms(3000), from_ms(100), 0);
    let holder = cluster.find_readable().unwrap();
    // A checkpoint moves the membership's position into the current term.
    cluster.call_engine(3 - holder - first_holder, |engine, _| engine.request_checkpoint(GROUP));
    cluster.run_for(from_ms(100));
    cluster.nodes[holder].disk.operations.clear();
    cluster.restart_all();
    cluster.heal_and_check().unwrap();
}

/// Returns a group with two voters on host 1, while hosts 2 and 3 are down.
fn start_with_two_hosts_down() -> Cluster {
    let mut cluster = Cluster::new(5, Config::default(), 1);
    cluster.hosts = vec![0, 1, 1, 2, 3];
    cluster.create_group();
    cluster.wait_for_convergence();
    (3..5).for_each(|node| cluster.crash(node));
    cluster
}

#[test]
fn voters_that_share_a_host_recover_while_two_hosts_are_down() {
    let mut cluster = start_with_two_hosts_down();
    (1..3).for_each(|node| cluster.restart(node));
    cluster.run_for(from_ms(3000));
    assert!(cluster.find_readable().is_some(), "the voters wait for other hosts");
}

/// The voters cannot tell this from the next test, in which a recovery would lose writes.
#[test]
#[should_panic(expected = "the voters wait for other hosts")]
fn all_voters_restart_and_recover_while_two_hosts_are_down() {
    let mut cluster = start_with_two_hosts_down();
    (0..3).for_each(|node| cluster.restart(node));
    cluster.run_for(from_ms(30_000));
    assert!(cluster.find_readable().is_some(), "the voters wait for other hosts");
}

#[test]
fn host_restored_with_two_voters_waits_for_the_hosts_of_the_current_voters() {
    let hosts = [0, 1, 1, 2, 3, 3, 0];
    let (mut cluster, operation_counts) = start_with_missed_retirement(hosts, Cluster::crash);
    (3..6).for_each(|node| cluster.crash(node));
    (1..3).for_each(|node| cluster.restart_with_old_disk(node, operation_counts[node]));
    cluster.restart(0);
    cluster.run_for(from_ms(30_000));
    assert_eq!(cluster.statistics.election_count, 0);
    cluster.heal_and_check().unwrap();
}

#[test]
fn shard_recovers_from_one_bad_disk_beside_a_voter_without_its_first_entry() {
    let mut cluster = Cluster::new(4, Config::default(), 1);
    cluster.is_fixed = true;
    cluster.heal();
    cluster.wait_until(from_ms(2000), |cluster| cluster.statistics.election_count == 1);
    let holder = (0..3).find(|&node| cluster.get_role(node) == Some(Role::Holder)).unwrap();
    cluster.crash((holder + 1) % 3);
    cluster.wait_until(from_ms(2000), |cluster| cluster.is_readable(holder));
    cluster.write(holder, 0);
    cluster.nodes[(holder + 2) % 3].disk.operations.clear();
    (0..4).for_each(|node| cluster.crash(node));
    cluster.run_for(from_ms(1000));
    cluster.restart_all();
    let has_holder = cluster.run_until(from_ms(30_000), |it| it.find_readable().is_some());
    assert!(has_holder, "the shard waits for a forced recovery");
}
