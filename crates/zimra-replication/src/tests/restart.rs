//! Restarts on good, old and empty disks; recovery elections; the operator's override.

use bytes::Bytes;
use zimra_protocol::{LogOperation, LogRecord, SatelliteId};

use super::harness::{Checker, Cluster, GROUP, build_placement, from_ms};
use crate::log::Payload;
use crate::message::{CheckpointHeader, GroupMessage};
use crate::record::Record;
use crate::{Config, Defect, Role, set_defect};

fn has_holder(cluster: &Cluster) -> bool {
    (0..cluster.nodes.len()).any(|node| cluster.get_role(node) == Some(Role::Holder))
}

/// Returns a cluster in which only nodes 0 and 1 have the second command, and the length of node
/// 1's disk before that command.
fn start_with_lagging_replica() -> (Cluster, usize) {
    let mut cluster = Cluster::start();
    let operation_count = cluster.count_operations(1);
    cluster.isolate(2);
    cluster.write(0, 0);
    cluster.cut_links.clear();
    (cluster, operation_count)
}

#[test]
fn restarted_follower_rejoins_from_its_disk_without_a_checkpoint() {
    let mut cluster = Cluster::start();
    cluster.crash(2);
    cluster.run_under_load(from_ms(2000), from_ms(100), 0);
    cluster.heal_and_check().unwrap();
    assert_eq!((cluster.statistics.installation_count, cluster.statistics.election_count), (0, 0));
}

#[test]
fn group_created_beside_a_dead_satellite_survives_one_empty_disk() {
    let mut cluster = Cluster::new(4, Config::default(), 1);
    cluster.create_group();
    cluster.crash(2);
    cluster.run_for(from_ms(2000));
    assert_eq!(cluster.get_status(0).unwrap().voters, [SatelliteId(0)]);
    cluster.set_placement(build_placement(0, [0, 1, 3], &[]));
    cluster.wait_for_convergence();
    cluster.restart_with_old_disk(0, 0);
    cluster.restart_all();
    cluster.heal_and_check().unwrap();
}

#[test]
fn first_voter_that_missed_its_promotion_is_not_a_bad_disk() {
    let mut cluster = Cluster::new(3, Config::default(), 1);
    cluster.create_group();
    cluster.wait_until(from_ms(1000), |cluster| cluster.get_status(0).unwrap().is_joint);
    cluster.crash(2);
    cluster.write(0, 0);
    cluster.restart_with_old_disk(0, 0);
    cluster.heal_and_check().unwrap();
    assert_eq!(cluster.count_commands(2), Some(2));
}

#[test]
fn r9_replica_without_its_tail_cannot_elect_a_lagging_replica() {
    let (mut cluster, operation_count) = start_with_lagging_replica();
    cluster.crash(0);
    cluster.restart_with_old_disk(1, operation_count);
    assert!(!cluster.run_until(from_ms(30_000), has_holder));
    assert_eq!(cluster.get_status(1).unwrap().waiting_for, [SatelliteId(0)]);
    cluster.heal_and_check().unwrap();
    assert_eq!(cluster.count_commands(2), Some(3));
}

#[test]
fn r9_recovery_tolerates_damage_to_any_record_of_one_disk() {
    for index in 0..start_with_lagging_replica().0.count_operations(0) {
        for loses_later_records in [false, true] {
            let (mut cluster, _) = start_with_lagging_replica();
            let operations = &mut cluster.nodes[0].disk.operations;
            if loses_later_records {
                operations.truncate(index);
            } else if matches!(operations[index], LogOperation::Append(_)) {
                operations.remove(index);
            }
            cluster.restart_all();
            cluster.wait_for_convergence();
            assert_eq!(cluster.count_commands(0), Some(3));
        }
    }
}

/// Restarts a replica whose log ends with `payloads`, which have valid checksums.
fn restart_with_payloads(payloads: impl IntoIterator<Item = Bytes>) {
    let mut cluster = Cluster::start();
    let records = payloads.into_iter().map(|payload| LogRecord { group: GROUP, payload });
    cluster.nodes[0].disk.operations.extend(records.map(LogOperation::Append));
    cluster.restart(0);
}

#[test]
#[should_panic(expected = "does not decode")]
fn record_that_does_not_decode_prevents_the_start() {
    restart_with_payloads([Record::Term(1).encode().slice(..1)]);
}

#[test]
#[should_panic(expected = "chunk is not a command")]
fn complete_checkpoint_that_does_not_decode_prevents_the_start() {
    let header = CheckpointHeader { position: Default::default(), membership: Default::default() };
    let records = [
        Record::CheckpointBegin { term: 1, header: header.into() },
        Record::CheckpointChunk("chunk".into()),
        Record::CheckpointEnd { size_bytes: 5 },
    ];
    restart_with_payloads(records.iter().map(Record::encode));
}

#[test]
fn two_empty_disks_block_recovery() {
    let (mut cluster, _) = start_with_lagging_replica();
    cluster.restart_with_old_disk(0, 0);
    cluster.restart_with_old_disk(1, 0);
    assert!(!cluster.run_until(from_ms(30_000), has_holder));
    assert_eq!(cluster.get_status(2).unwrap().waiting_for, [0, 1].map(SatelliteId));
}

#[test]
fn old_disk_and_lagging_replica_do_not_recover_a_superseded_membership() {
    let mut cluster = Cluster::start();
    let operation_count = cluster.count_operations(0);
    cluster.crash(1);
    cluster.set_placement(build_placement(0, [0, 1, 3], &[]));
    cluster.run_for(from_ms(500));
    cluster.write(0, 0);
    cluster.crash(3);
    cluster.restart_with_old_disk(0, operation_count);
    cluster.restart(1);
    cluster.restart(2);
    assert!(!cluster.run_until(from_ms(30_000), has_holder), "node 2's tombstone refuses");
    cluster.heal_and_check().unwrap();
}

/// Returns a group on nodes 3 to 5. Node 2 has been rolled back to a replica of its previous
/// membership, and nodes 0 and 1 to their tombstones from the orbit before that.
fn start_with_tombstones_from_an_earlier_orbit() -> Cluster {
    let mut cluster = Cluster::start();
    let mut operation_counts = Vec::new();
    for voters in [[3, 4, 5], [0, 1, 2], [3, 4, 5]] {
        cluster.set_placement(build_placement(voters[0], voters, &[]));
        cluster.wait_for_convergence();
        operation_counts.push([0, 1, 2].map(|node| cluster.count_operations(node)));
    }
    cluster.restart_with_old_disk(0, operation_counts[0][0]);
    cluster.restart_with_old_disk(1, operation_counts[0][1]);
    cluster.restart_with_old_disk(2, operation_counts[1][2]);
    cluster
}

#[test]
fn tombstones_from_an_earlier_orbit_do_not_support_a_recovery() {
    // The witnesses would prevent the recovery too, and so hide a wrong count of the grants.
    set_defect(Some(Defect::RecoverWithoutWitnesses));
    let mut cluster = start_with_tombstones_from_an_earlier_orbit();
    // So would the holder's announcement, which removes the replica.
    cluster.intercept =
        |frame| frame.contains(|it| matches!(it, GroupMessage::AnnouncementRequest));
    cluster.run_for(from_ms(30_000));
    set_defect(None);
    assert_eq!(cluster.statistics.election_count, 0);
    assert_eq!(cluster.get_status(2).unwrap().waiting_for, [0, 1].map(SatelliteId));
}

#[test]
fn rolled_back_replica_among_tombstones_from_an_earlier_orbit_removes_itself() {
    let mut cluster = start_with_tombstones_from_an_earlier_orbit();
    cluster.run_for(from_ms(30_000));
    assert_eq!((cluster.get_role(2), cluster.statistics.election_count), (None, 0));
    cluster.heal_and_check().unwrap();
}

#[test]
fn tombstone_of_a_voter_that_never_saw_its_promotion_supports_a_recovery() {
    let mut cluster = Cluster::start();
    cluster.set_placement(build_placement(0, [0, 1, 2], &[3]));
    cluster.wait_for_convergence();
    cluster.isolate(3);
    for leader in [0, 1] {
        cluster.set_placement(build_placement(leader, [0, 1, 3], &[]));
        cluster.run_for(cluster.config.orphan_timeout);
    }
    cluster.call_engine(3, |engine, _| engine.expire_orphan(GROUP));
    assert_eq!(cluster.get_role(3), None);
    cluster.restart_with_old_disk(1, 0);
    cluster.heal_and_check().unwrap();
}

#[test]
fn votes_for_an_earlier_incarnation_do_not_elect_an_empty_disk() {
    let mut cluster = Cluster::start_fixed(Config::default(), 1);
    cluster.restart_all();
    cluster.intercept =
        |frame| frame.contains(|it| matches!(it, GroupMessage::VoteResponse { .. }));
    cluster.run_for(from_ms(4));
    let mut responses = cluster.intercepted.clone();
    cluster.deliver_intercepted();
    cluster.run_for(from_ms(10));
    responses.append(&mut cluster.intercepted);

    cluster.restart_with_old_disk(2, 0);
    cluster.intercepted = responses;
    cluster.deliver_intercepted();
    assert!(!cluster.run_until(from_ms(1), has_holder));
    cluster.heal_and_check().unwrap();
}

#[test]
fn creator_rolled_back_to_its_first_record_does_not_recover_alone() {
    let mut cluster = Cluster::new(3, Config::default(), 1);
    cluster.create_group();
    cluster.run_for(from_ms(1));
    let operation_count = cluster.count_operations(0);
    cluster.wait_for_convergence();
    cluster.isolate(0);
    cluster.restart_with_old_disk(0, operation_count);
    assert_eq!(cluster.get_role(0), None);
    cluster.heal_and_check().unwrap();
}

#[test]
fn removed_voter_with_the_longest_log_does_not_block_recovery() {
    let mut cluster = Cluster::start();
    cluster.set_placement(build_placement(0, [0, 1, 3], &[]));
    let has_final_membership = |cluster: &Cluster, node| {
        cluster.get_status(node).unwrap().voters == [0, 1, 3].map(SatelliteId)
    };
    cluster.wait_until(from_ms(100), |cluster| has_final_membership(cluster, 0));
    for node in [0, 1, 3] {
        cluster.nodes[node].disk.latency = from_ms(100);
    }
    cluster.run_for(from_ms(10));
    cluster.restart_all();
    assert!(has_final_membership(&cluster, 2) && !has_final_membership(&cluster, 0));
    cluster.wait_until(from_ms(1000), has_holder);
}

#[test]
fn r28_creator_dies_at_each_step() {
    for step_count in 0..60 {
        let mut cluster = Cluster::new(3, Config::default(), 1);
        cluster.create_group();
        cluster.propose(0, 0).unwrap();
        for _ in 0..step_count {
            cluster.step(cluster.now + from_ms(1000));
        }
        let is_acknowledged = cluster.statistics.applied_count == 1;
        cluster.restart(0);
        cluster.run_for(from_ms(15_000));
        if is_acknowledged || (0..3).any(|node| cluster.get_role(node).is_some()) {
            cluster.wait_for_convergence();
        }
    }
}

#[test]
fn r28_cluster_stops_at_each_step_of_a_handoff_and_restarts_half_an_orbit_later() {
    for step_count in 0..90 {
        let mut cluster = Cluster::start();
        cluster.set_placement(build_placement(1, [1, 2, 3], &[]));
        cluster.propose(0, 0).unwrap();
        for _ in 0..step_count {
            cluster.step(cluster.now + from_ms(1000));
        }
        cluster.latency = from_ms(150);
        cluster.restart_all();
        cluster.set_placement(build_placement(4, [4, 5, 6], &[]));
        cluster.wait_for_convergence();
    }
}

#[test]
fn fixed_group_survives_an_empty_disk_on_each_satellite_in_turn() {
    let mut cluster = Cluster::start_fixed(Config::default(), 1);
    for node in 0..3 {
        cluster.restart_with_old_disk(node, 0);
        cluster.wait_for_convergence();
        cluster.nodes[node].disk.operations.clear();
        cluster.restart_all();
        cluster.wait_for_convergence();
    }
    assert_eq!(cluster.count_commands(0), Some(7));
}

#[test]
fn forced_recovery_takes_the_newest_reachable_log() {
    let (mut cluster, _) = start_with_lagging_replica();
    cluster.crash(0);
    cluster.restart(1);
    cluster.set_placement(build_placement(2, [1, 2, 3], &[]));
    assert!(!cluster.run_until(from_ms(5000), has_holder));
    cluster.call_engine(2, |engine, now| engine.force_recovery(now, GROUP));
    cluster.wait_for_convergence();
    assert_eq!((cluster.count_commands(2), cluster.statistics.election_count), (Some(3), 1));
}

#[test]
fn forced_recovery_overwrites_a_replica_that_returns_with_lost_writes() {
    let (mut cluster, _) = start_with_lagging_replica();
    cluster.isolate(2);
    cluster.write(0, 0);
    cluster.crash(0);
    cluster.crash(1);
    cluster.cut_links.clear();
    cluster.run_for(from_ms(2000));
    // The operator accepts the loss of what the checker has seen.
    cluster.checker = Checker::default();
    cluster.set_placement(build_placement(2, [2, 3, 0], &[]));
    cluster.call_engine(2, |engine, now| engine.force_recovery(now, GROUP));
    cluster.run_for(from_ms(2000));
    cluster.write(2, 0);

    cluster.panics_on_violation = false;
    cluster.heal();
    cluster.wait_for_convergence();
    let get_commands = |node| &cluster.get_engine(node).get_state(GROUP).unwrap().commands;
    assert_eq!(get_commands(0), get_commands(2));
}

#[test]
fn forced_recovery_yields_to_a_reachable_holder() {
    let mut cluster = Cluster::start();
    cluster.cut_links.insert((0, 2));
    cluster.run_for(from_ms(1000));
    cluster.call_engine(2, |engine, now| engine.force_recovery(now, GROUP));
    cluster.run_for(from_ms(5000));
    assert_eq!(cluster.statistics.election_count, 0);
}

#[test]
fn holder_reports_a_restarted_follower_until_it_votes_again() {
    let mut cluster = Cluster::start();
    cluster.crash(2);
    cluster.run_under_load(from_ms(2000), from_ms(100), 0);
    cluster.restart(2);
    cluster.wait_until(from_ms(10_000), |cluster| {
        !cluster.get_engine(0).is_suspected(SatelliteId(2))
            && cluster.get_status(0).unwrap().waiting_for.is_empty()
    });
    assert_eq!(cluster.get_role(2), Some(Role::Follower));
}

#[test]
fn orphaned_new_voters_accept_the_checkpoint_of_a_winner_with_an_older_commit_index() {
    let mut cluster = Cluster::start();
    cluster.set_placement(build_placement(0, [0, 1, 2], &[3, 4]));
    cluster.wait_for_convergence();
    cluster.run_for(from_ms(1000));
    // Only nodes 0 and 1 sync the joint entry, and do so before the last write is committed.
    cluster.intercept = |frame| {
        frame.to > 1
            && frame.contains(|message| {
                let GroupMessage::Append(append) = message else { return false };
                append.entries.iter().any(|entry| matches!(entry.payload, Payload::Membership(_)))
            })
    };
    // A full batch is sent to the learners at once.
    cluster.propose(0, 32 << 10).unwrap();
    cluster.set_placement(build_placement(0, [0, 3, 4], &[]));
    cluster.run_for(from_ms(500));
    (0..3).for_each(|node| cluster.crash(node));
    cluster.run_for(cluster.config.orphan_timeout);
    (3..5).for_each(|node| cluster.call_engine(node, |engine, _| engine.expire_orphan(GROUP)));
    cluster.heal_and_check().unwrap();
}

#[test]
fn host_loses_its_disk_at_each_step_of_a_handoff_within_that_host() {
    for step_count in 0..90 {
        let mut cluster = Cluster::new(4, Config::default(), 1);
        cluster.hosts = vec![0, 1, 2, 0];
        cluster.create_group();
        cluster.wait_for_convergence();
        cluster.set_placement(build_placement(1, [1, 2, 3], &[]));
        for _ in 0..step_count {
            cluster.step(cluster.now + from_ms(1000));
        }
        [0, 3].into_iter().for_each(|node| cluster.nodes[node].disk.operations.clear());
        cluster.restart_all();
        cluster.heal_and_check().unwrap();
    }
}

#[test]
fn write_of_a_holder_that_shares_its_host_is_acknowledged_by_the_other_host() {
    let mut cluster = Cluster::new(3, Config::default(), 1);
    cluster.hosts = vec![0, 0, 1];
    cluster.create_group();
    cluster.wait_for_convergence();
    cluster.run_for(from_ms(1000));
    cluster.write(0, 0);
    cluster.cut_links.insert((0, 2));
    (0..2).for_each(|node| cluster.restart_with_old_disk(node, 0));
    cluster.run_for(from_ms(1000));
    cluster.call_engine(2, |engine, now| engine.force_recovery(now, GROUP));
    cluster.run_for(from_ms(1000));
    assert_eq!(cluster.count_commands(2), Some(2));
}

/// Returns a group whose voters 0 and 1 share one of three hosts. Node 3 is on the host of voter 2.
pub(super) fn start_on_two_of_three_hosts() -> Cluster {
    let mut cluster = Cluster::new(6, Config::default(), 1);
    cluster.hosts = vec![0, 0, 1, 1, 0, 2];
    cluster.create_group();
    cluster.wait_for_convergence();
    cluster.run_for(from_ms(1000));
    cluster
}

#[test]
fn on_three_hosts_no_command_is_acknowledged_before_a_second_host_has_it() {
    for successor in [0, 1] {
        let mut cluster = start_on_two_of_three_hosts();
        let command_count = cluster.count_commands(0);
        cluster.crash(2);
        cluster.propose(0, 0).unwrap();
        cluster.set_placement(build_placement(successor, [0, 1, 2], &[]));
        cluster.run_for(from_ms(500));
        assert_eq!([0, 1].map(|node| cluster.count_commands(node)), [command_count; 2]);
        cluster.set_placement(build_placement(successor, [0, 1, 3], &[]));
        cluster.wait_until(from_ms(500), |it| it.count_commands(successor) > command_count);
        cluster.wait_for_convergence();
    }
}

#[test]
fn group_that_awaits_a_second_host_moves_to_the_only_running_one() {
    let mut cluster = start_on_two_of_three_hosts();
    [2, 3, 5].into_iter().for_each(|node| cluster.crash(node));
    cluster.propose(0, 0).unwrap();
    cluster.set_placement(build_placement(0, [0, 1, 4], &[]));
    cluster.wait_for_convergence();
    cluster.write(0, 0);
}

/// Returns the number of commands that the group loses, or `None` if it stays unavailable, when
/// nodes 0 and 1 are rolled back to before one write. Node 2 loses power `delay_ms` after that write.
fn count_losses_of_two_old_disks(delay_ms: u64) -> Option<usize> {
    let mut cluster = Cluster::start();
    cluster.run_for(from_ms(1000));
    let operation_counts = [0, 1].map(|node| cluster.count_operations(node));
    cluster.write(0, 0);
    let command_count = cluster.count_commands(0).unwrap();
    cluster.run_for(from_ms(delay_ms));
    (0..3).for_each(|node| cluster.crash(node));
    cluster.run_for(from_ms(1000));
    cluster.panics_on_violation = false;
    (0..2).for_each(|node| cluster.restart_with_old_disk(node, operation_counts[node]));
    cluster.restart(2);
    cluster.run_for(from_ms(5000));
    Some(command_count - cluster.count_commands(cluster.find_readable()?)?)
}

#[test]
fn write_that_the_third_voter_has_survives_two_old_disks() {
    assert_eq!(count_losses_of_two_old_disks(1000), Some(0));
}

/// All disks equal those after a power loss just before the write, from which the group must recover.
#[test]
#[should_panic(expected = "the group serves without an acknowledged write")]
fn loss_of_both_copies_of_a_write_is_detected() {
    let is_safe = count_losses_of_two_old_disks(0).is_none_or(|count| count == 0);
    assert!(is_safe, "the group serves without an acknowledged write");
}

/// Restarts node 2, crashes the holder when `wait` returns, and checks the failover.
fn assert_failover_after_restart(wait: impl FnOnce(&mut Cluster)) {
    let mut cluster = Cluster::start();
    cluster.restart(2);
    wait(&mut cluster);
    cluster.isolate(0);
    cluster.crash(0);
    let has_holder = cluster.run_until(from_ms(2000), |it| it.find_readable().is_some());
    assert!(has_holder, "the group waits for its holder");
}

#[test]
fn holder_lists_a_restarted_voter_until_a_failover_is_possible() {
    let is_waiting = |cluster: &Cluster| !cluster.get_status(0).unwrap().waiting_for.is_empty();
    assert_failover_after_restart(|cluster| {
        cluster.wait_until(from_ms(1000), is_waiting);
        cluster.wait_until(from_ms(1000), |cluster| !is_waiting(cluster));
    });
}

/// The restarted voter may have an old disk, and then only the holder has the last write.
#[test]
#[should_panic(expected = "the group waits for its holder")]
fn group_fails_over_before_a_restarted_voter_has_rejoined() {
    assert_failover_after_restart(|_| {});
}
